//! Writes a program that merges into random lattices and shows them in random ways, for `tests/emitted/ends.rs`.

use fastrand::Rng;

const SCALARS: [&str; 3] = ["Text", "Int", "Bool"];
const VIEWS_OF_EACH_STATE: usize = 4;

enum Type {
    Named(&'static str),
    Record(Vec<Type>),
}

enum Lattice {
    /// `Set`, `Max` or `Min`.
    Of(&'static str, Type),
    Flag,
    Counter,
    Map(&'static str, Box<Lattice>),
    Record(Vec<Lattice>),
}

struct Writer {
    rng: Rng,
    text: String,
    names: usize,
    /// The scalars that are in scope, and the sets of scalars. Each is an expression and a type.
    scalars: Vec<(String, &'static str)>,
    sets: Vec<(String, &'static str)>,
}

pub fn program(seed: u64, states: usize) -> String {
    let text = "role Shelf by key: Int, replicas 3\n".to_owned();
    let mut writer = Writer { rng: Rng::with_seed(seed), text, names: 0, scalars: Vec::new(), sets: Vec::new() };
    (0..states).for_each(|n| writer.state(&format!("state{n}")));
    writer.text
}

fn record<T>(fields: &[T], mut spell: impl FnMut(usize, &T) -> String) -> String {
    let fields = fields.iter().enumerate().map(|(index, it)| format!("f{index}: {}", spell(index, it)));
    format!("{{ {} }}", Vec::from_iter(fields).join(", "))
}

impl Type {
    fn spelt(&self) -> String {
        match self {
            Type::Named(name) => (*name).into(),
            Type::Record(fields) => record(fields, |_, it| it.spelt()),
        }
    }
}

impl Lattice {
    fn spelt(&self) -> String {
        match self {
            Lattice::Of(kind, ty) => format!("{kind}<{}>", ty.spelt()),
            Lattice::Flag => "Flag".into(),
            Lattice::Counter => "Counter".into(),
            Lattice::Map(key, value) => format!("Map<{key}, {}>", value.spelt()),
            Lattice::Record(fields) => record(fields, |_, it| it.spelt()),
        }
    }
}

impl Writer {
    fn name(&mut self, word: &str) -> String {
        self.names += 1;
        format!("{word}{}", self.names)
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())].clone()
    }

    fn ty(&mut self, depth: usize) -> Type {
        match self.rng.usize(..20) {
            0 => Type::Named("Option<Int>"),
            1..9 if depth > 0 => Type::Record((0..self.rng.usize(1..4)).map(|_| self.ty(depth - 1)).collect()),
            _ => Type::Named(self.pick(&["Text", "Text", "Text", "Int", "Int", "Bool"])),
        }
    }

    fn lattice(&mut self, depth: usize) -> Lattice {
        match self.rng.usize(..16) {
            0 => Lattice::Flag,
            1 => Lattice::Counter,
            2 => Lattice::Of(self.pick(&["Max", "Max", "Min"]), self.ty(1)),
            3..5 => Lattice::Map("Text", Box::new(Lattice::Of("Max", self.ty(1)))),
            5..8 if depth > 0 => Lattice::Map(self.pick(&["Text", "Text", "Int"]), Box::new(self.lattice(depth - 1))),
            8 if depth > 0 => Lattice::Record(vec![self.lattice(depth - 1), self.lattice(depth - 1)]),
            _ => Lattice::Of("Set", self.ty(2)),
        }
    }

    fn state(&mut self, state: &str) {
        let set_of = |ty| Lattice::Of("Set", Type::Named(ty));
        let lattice = Lattice::Record(vec![set_of("Int"), self.lattice(2), self.lattice(2), set_of("Text")]);
        self.text += &format!("state {state} at Shelf: {}\n", lattice.spelt());
        self.merges(&format!("{state}[key]"), "key: Int(0..3)", &lattice);
        let Lattice::Record(fields) = &lattice else { unreachable!() };
        for _ in 0..VIEWS_OF_EACH_STATE {
            self.scalars = SCALARS.map(|ty| (format!("given_{}", ty.to_lowercase()), ty)).into();
            self.sets = vec![("all.f0".into(), "Int"), ("all.f3".into(), "Text")];
            let (name, index) = (self.name("view"), self.rng.usize(1..3));
            let (shown, test) = (self.view(&format!("all.f{index}"), &fields[index]), self.condition(1));
            self.text += &format!(
                "request {name}(key: Int(0..3), given_text: Text, given_int: Int, given_bool: Bool) = POST \"/{name}\"\n\
                 {name} |> read {state}[key] as all ordered \"it is only shown\" |> reply {{ shown: {shown}, test: {test} }}\n"
            );
        }
    }

    /// A request for each lattice of facts at or below this place.
    fn merges(&mut self, place: &str, params: &str, lattice: &Lattice) {
        let (value, identity) = match lattice {
            Lattice::Record(fields) => {
                return fields.iter().zip(0..).for_each(|(it, at)| self.merges(&format!("{place}.f{at}"), params, it));
            }
            Lattice::Map(ty, value) => {
                let key = self.name("key");
                return self.merges(&format!("{place}[{key}]"), &format!("{params}, {key}: {ty}"), value);
            }
            Lattice::Of(_, ty) => (ty.spelt(), ""),
            Lattice::Flag => ("Bool".into(), ""),
            Lattice::Counter => ("Int, id: Text".into(), " by id"),
        };
        let name = self.name("put");
        self.text += &format!(
            "request {name}({params}, value: {value}) = POST \"/{name}\"\n\
             {name} |> merge value into {place}{identity} |> reply 201 {{ value }}\n"
        );
    }

    fn view(&mut self, place: &str, lattice: &Lattice) -> String {
        let (choice, in_scope) = (self.rng.usize(..8), self.scalars.len());
        let (names, item) = match lattice {
            Lattice::Record(fields) if choice > 1 => {
                return record(fields, |at, it| self.view(&format!("{place}.f{at}"), it));
            }
            Lattice::Of("Set", _) | Lattice::Map(..) if choice == 2 => return format!("count({place})"),
            Lattice::Of("Set", ty) if choice > 2 => {
                let item = self.name("item");
                self.bind(&item, ty);
                let other = self.pick(&self.scalars.clone()).0;
                (item.clone(), self.pick(&[item, other]))
            }
            Lattice::Map(ty, lattice) if choice > 2 => {
                let (key, value) = (self.name("key"), self.name("value"));
                self.scalars.push((key.clone(), ty));
                (format!("{key}, {value}"), format!("{{ {key}, value: {} }}", self.view(&value, lattice)))
            }
            _ => return place.into(),
        };
        let filter = if self.rng.bool() { format!(" if {}", self.condition(1)) } else { String::new() };
        // The first scalar of an element rises from one turn to the next, and so is searched for by a merge join.
        let first = self.scalars.get(in_scope).cloned();
        let test = first.and_then(|it| self.is_in(&it)).unwrap_or_else(|| self.condition(1));
        self.scalars.truncate(in_scope);
        format!("[{{ item: {item}, test: {test}, word: \"é\" }} for {names} in {place}{filter}]")
    }

    fn bind(&mut self, place: &str, ty: &Type) {
        match ty {
            Type::Named(ty) => self.scalars.extend(SCALARS.contains(ty).then(|| (place.into(), *ty))),
            Type::Record(fields) => {
                fields.iter().zip(0..).for_each(|(it, at)| self.bind(&format!("{place}.f{at}"), it))
            }
        }
    }

    fn is_in(&self, (scalar, ty): &(String, &str)) -> Option<String> {
        self.sets.iter().find(|set| set.1 == *ty).map(|(set, _)| format!("({scalar} in {set})"))
    }

    fn condition(&mut self, depth: usize) -> String {
        let scalar @ (_, ty) = &self.pick(&self.scalars.clone());
        match (self.rng.usize(..10), self.is_in(scalar)) {
            (0, _) if depth > 0 => format!("(not {})", self.condition(depth - 1)),
            (1..3, _) if depth > 0 => {
                format!("({} {} {})", self.condition(depth - 1), self.pick(&["and", "or"]), self.condition(depth - 1))
            }
            (3..5, Some(is_in)) => is_in,
            _ => {
                let mut others = Vec::from_iter(self.scalars.iter().filter(|it| it.1 == *ty).map(|it| it.0.clone()));
                others
                    .push([r#""a\"""#, "1", "true"][SCALARS.iter().position(|it| it == ty).expect("it is one")].into());
                format!("({} {} {})", scalar.0, self.pick(&["==", "!=", "<", "<=", ">", ">="]), self.pick(&others))
            }
        }
    }
}
