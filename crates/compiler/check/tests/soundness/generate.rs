//! Well-typed random expressions, as source text.

use std::fmt;

#[derive(Clone, Debug, PartialEq)]
pub enum Ty {
    Int,
    Bool,
    Text,
    Pair,
    Choice,
    Option(Box<Ty>),
    List(Box<Ty>),
    Set(Box<Ty>),
    Map(Box<Ty>),
}

impl fmt::Display for Ty {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Ty::Option(item) => write!(f, "Option<{item}>"),
            Ty::List(item) => write!(f, "List<{item}>"),
            Ty::Set(item) => write!(f, "Set<{item}>"),
            Ty::Map(value) => write!(f, "Map<Int, {value}>"),
            plain => write!(f, "{plain:?}"),
        }
    }
}

pub fn of(wrap: fn(Box<Ty>) -> Ty, item: &Ty) -> Ty {
    wrap(Box::new(item.clone()))
}

pub struct Generator<'a> {
    /// When they run out, every choice is the first, which is always a leaf. So shrinking them shrinks the program.
    choices: std::slice::Iter<'a, u8>,
    scope: Vec<(String, Ty)>,
    names: usize,
    pub functions: String,
}

impl<'a> Generator<'a> {
    pub fn new(choices: &'a [u8], scope: Vec<(String, Ty)>) -> Self {
        Generator { choices: choices.iter(), scope, names: 0, functions: String::new() }
    }

    fn below(&mut self, bound: usize) -> usize {
        self.choices.next().map_or(0, |&choice| usize::from(choice) % bound)
    }

    fn one_of<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    fn name(&mut self) -> String {
        self.names += 1;
        format!("x{}", self.names)
    }

    fn item_type(&mut self) -> Ty {
        self.one_of(&[Ty::Int, Ty::Int, Ty::Int, Ty::Int, Ty::Pair, Ty::Pair, Ty::Bool, of(Ty::Set, &Ty::Int)])
    }

    pub fn any_type(&mut self) -> Ty {
        match self.below(5) {
            0 | 1 => self.one_of(&[Ty::Int, Ty::Int, Ty::Int, Ty::Bool, Ty::Bool, Ty::Pair, Ty::Text, Ty::Choice]),
            _ => of(self.one_of(&[Ty::Option, Ty::List, Ty::Set, Ty::Map]), &self.item_type()),
        }
    }

    pub fn expr(&mut self, ty: &Ty, depth: usize) -> String {
        let Some(depth) = depth.checked_sub(1) else { return self.leaf(ty) };
        let text = match self.below(16) {
            0..=2 => return self.leaf(ty),
            3 => format!("if {} then {} else {}", self.expr(&Ty::Bool, depth), self.expr(ty, depth), self.leaf(ty)),
            4 => self.matching(ty, depth),
            5 => self.binding(ty, depth),
            6 if !matches!(ty, Ty::Option(_)) => {
                format!("{} ?? {}", self.expr(&of(Ty::Option, ty), depth), self.leaf(ty))
            }
            _ => self.operation(ty, depth),
        };
        format!("({text})")
    }

    /// Recent variables are preferred, so that what is bound gets used.
    fn leaf(&mut self, ty: &Ty) -> String {
        let fitting = self.scope.iter().rev().filter(|(_, other)| other == ty);
        let names: Vec<_> = fitting.map(|(name, _)| name.clone()).collect();
        match (self.below(4), ty) {
            (0 | 1, _) if !names.is_empty() => names[0].clone(),
            (2, _) if !names.is_empty() => self.one_of(&names),
            (_, Ty::Int) => self.one_of(&["0", "0", "1", "2", "(-1)"]).to_owned(),
            (_, Ty::Bool) => self.one_of(&["false", "true"]).to_owned(),
            (_, Ty::Text) => "\"a\"".to_owned(),
            (_, Ty::Pair) => format!("({{ a: {}, b: {} }})", self.leaf(&Ty::Int), self.leaf(&Ty::Int)),
            (_, Ty::Choice) => "neither".to_owned(),
            _ => {
                let (name, least) = (self.name(), if matches!(ty, Ty::Option(_)) { "none" } else { "[]" });
                format!("(let {name}: {ty} = {least}; {name})")
            }
        }
    }

    fn with(&mut self, name: &str, bound: Ty, ty: &Ty, depth: usize) -> String {
        let outer = self.scope.len();
        self.bind(name, bound);
        let body = self.expr(ty, depth);
        self.scope.truncate(outer);
        body
    }

    /// A pair's fields are leaves too, or they would hardly ever be used.
    fn bind(&mut self, name: &str, ty: Ty) {
        if ty == Ty::Pair {
            self.scope.extend(["a", "b"].map(|field| (format!("{name}.{field}"), Ty::Int)));
        }
        self.scope.push((name.to_owned(), ty));
    }

    fn matching(&mut self, ty: &Ty, depth: usize) -> String {
        let (name, other) = (self.name(), self.leaf(ty));
        if self.below(4) == 0 {
            let value = self.expr(&Ty::Choice, depth);
            return format!(
                "match {value} {{ left({name}) => {}, _ => {other} }}",
                self.with(&name, Ty::Int, ty, depth)
            );
        }
        let item = self.item_type();
        let (value, some) = (self.expr(&of(Ty::Option, &item), depth), self.with(&name, item, ty, depth));
        match self.below(2) {
            0 => format!("match {value} {{ some({name}) => {some}, none => {other} }}"),
            _ => format!("match {value} {{ none => {}, _ => {other} }}", self.leaf(ty)),
        }
    }

    /// A `let`, or a function that is called twice.
    fn binding(&mut self, ty: &Ty, depth: usize) -> String {
        let (name, bound) = (self.name(), self.any_type());
        let value = self.expr(&bound, depth);
        if self.below(2) == 0 {
            return format!("let {name} = {value}; {}", self.with(&name, bound, ty, depth));
        }
        let outer = std::mem::take(&mut self.scope);
        let body = self.with(&name, bound.clone(), ty, depth);
        self.scope = outer;
        self.functions += &format!("fn f{name}({name}: {bound}) -> {ty} = {body}\n");
        format!("let {} = f{name}({}); f{name}({value})", self.name(), self.leaf(&bound))
    }

    fn operation(&mut self, ty: &Ty, depth: usize) -> String {
        let (int, item) = (Ty::Int, self.item_type());
        let collection = self.one_of(&[Ty::List, Ty::Set]);
        let (template, operands) = match (ty, self.below(8)) {
            (Ty::Int, 0 | 1) => (self.one_of(&["$ + $", "$ - $", "$ * $", "$ / $", "$ % $"]), vec![int.clone(), int]),
            (Ty::Int, 2) => ("-($)", vec![int]),
            (Ty::Int, 3) => ("count($)", vec![self.one_of(&[of(Ty::Map, &item), Ty::Text])]),
            (Ty::Int, 4) => ("count($)", vec![of(collection, &item)]),
            (Ty::Int, 5 | 6) => ("sum($)", vec![of(collection, &int)]),
            (Ty::Int, _) => (self.one_of(&["$.a", "$.b"]), vec![Ty::Pair]),
            (Ty::Bool, 0) => ("not $", vec![Ty::Bool]),
            (Ty::Bool, 1) => (self.one_of(&["$ and $", "$ or $"]), vec![Ty::Bool; 2]),
            (Ty::Bool, 2) => ("$ in $", vec![item.clone(), of(collection, &item)]),
            (Ty::Bool, 3) => ("$ in $", vec![int, of(Ty::Map, &item)]),
            (Ty::Bool, _) => {
                (self.one_of(&["$ == $", "$ != $", "$ < $", "$ <= $", "$ > $", "$ >= $"]), vec![self.any_type(); 2])
            }
            (Ty::Text, _) => return format!("\"{{{}}}\"", self.leaf(&int)),
            (Ty::Pair, _) => ("{ a: $, b: $ }", vec![int; 2]),
            (Ty::Choice, 0..=4) => ("left($)", vec![int]),
            (Ty::Choice, _) => ("right($)", vec![of(Ty::Set, &int)]),
            (Ty::Option(item), 0) => ("some($)", vec![(**item).clone()]),
            (Ty::Option(item), 1..=4) => (self.one_of(&["max($)", "min($)"]), vec![of(collection, item)]),
            (Ty::Option(item), _) => ("get($, $)", vec![of(self.one_of(&[Ty::List, Ty::Map]), item), int]),
            (Ty::List(_) | Ty::Set(_), 0) => ("concat($, $)", vec![ty.clone(); 2]),
            (Ty::List(item), 1) => ("[$, $]", vec![(**item).clone(); 2]),
            (Ty::List(item), 2) => ("sorted($)", vec![of(collection, item)]),
            (Ty::List(item), 3) => ("values($)", vec![of(Ty::Map, item)]),
            (Ty::List(_), 4) => ("tail($, $)", vec![ty.clone(), int]),
            (Ty::List(item), _) => return self.comprehension("[$ @]", &[(**item).clone()], depth),
            (Ty::Set(key), 1 | 2) if **key == int => ("keys($)", vec![of(Ty::Map, &item)]),
            (Ty::Set(item), _) => ("set($)", vec![of(Ty::List, item)]),
            (Ty::Map(value), 0) => ("put($, $, $)", vec![ty.clone(), int, (**value).clone()]),
            (Ty::Map(value), 1..=3) if **value == int => {
                return self.comprehension("tally [$ => $ @]", &[Ty::Int, Ty::Int], depth);
            }
            (Ty::Map(value), _) => return self.comprehension("[$ => $ @]", &[int, (**value).clone()], depth),
        };
        self.fill(template, &operands, depth)
    }

    /// Puts an expression of each type in the place of each `$`.
    fn fill(&mut self, template: &str, operands: &[Ty], depth: usize) -> String {
        operands.iter().fold(template.to_owned(), |text, ty| text.replacen('$', &self.expr(ty, depth), 1))
    }

    fn comprehension(&mut self, template: &str, operands: &[Ty], depth: usize) -> String {
        let outer = self.scope.len();
        let mut clauses = self.each(depth);
        for _ in 0..self.below(3) {
            let clause = match self.below(4) {
                0 => self.each(0),
                1 => format!("if {} {}", self.leaf(&Ty::Int), self.one_of(&[">= 0", "> 1", "> -2", "< 2"])),
                2 => format!("if {} <= {}.{}", self.leaf(&Ty::Int), self.leaf(&Ty::Pair), self.one_of(&["a", "b"])),
                _ => format!("if {}", self.expr(&Ty::Bool, depth)),
            };
            clauses = format!("{clauses} {clause}");
        }
        let text = self.fill(template, operands, depth.min(1)).replace('@', &clauses);
        self.scope.truncate(outer);
        text
    }

    fn each(&mut self, depth: usize) -> String {
        let (name, item) = (self.name(), self.item_type());
        let ty = of(self.one_of(&[Ty::Set, Ty::Set, Ty::List, Ty::Option, Ty::Map]), &item);
        let source = self.expr(&ty, depth);
        self.bind(&name, item);
        if !matches!(ty, Ty::Map(_)) {
            return format!("for {name} in {source}");
        }
        let key = self.name();
        self.scope.push((key.clone(), Ty::Int));
        format!("for {key}, {name} in {source}")
    }
}
