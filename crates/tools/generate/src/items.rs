//! The items of a program, each of which may use those before it.

use becalm_ir::{Enum, Span, StateId, Type};

use crate::flow::{Path, Purpose};
use crate::types::{INT, TEXT, is_scalar, list, map, option, set};
use crate::{Generator, Kind, OncePlace, Role, Seal, Service, Signature, State};

impl Generator {
    pub(crate) fn program(&mut self) {
        self.items(0, 2, Self::enumeration);
        self.items(2, 4, Self::alias);
        self.items(1, 3, Self::role);
        self.items(2, 5, Self::state);
        self.items(0, 3, Self::function);
        self.items(0, 2, Self::setting);
        self.items(0, 1, Self::secret);
        self.items(0, 1, Self::service);

        // Whether a rule is recursive depends on all of the others.
        let is_open = |state: &State| state.lattice().is_some() && state.seal().is_none();
        for _ in 0..self.dice.pick(&[0, 0, 1, 2, 3]) {
            let watched = self.state_where(|this, id| is_open(&this.states[id]));
            let target = self.state_where(|this, id| is_open(&this.states[id]) && !this.states[id].is_limited());
            self.feeds.extend(watched.zip(target));
        }
        for (watched, target) in self.feeds.clone() {
            self.item(|this| this.scoped(|this| this.rule(watched, target)));
        }

        // Every state is written, and every state that can be contended for is.
        let mut purposes = Vec::new();
        for (id, state) in self.states.iter().enumerate() {
            purposes.extend((!matches!(state.kind, Kind::Ordered(_))).then_some(Purpose::Merge(id)));
            purposes.extend((state.lattice().is_none() || state.seal().is_some()).then_some(Purpose::Coordinate(id)));
        }
        purposes.extend(self.several(1, 3, |this| Purpose::Read(this.dice.below(this.states.len()))));
        for (number, purpose) in purposes.into_iter().enumerate() {
            self.item(|this| this.scoped(|this| this.request(number, purpose)));
        }
        self.item(|this| this.scoped(Self::calculator));
    }

    fn items(&mut self, least: usize, most: usize, one: fn(&mut Self) -> String) {
        self.several(least, most, |this| this.item(one));
    }

    fn item(&mut self, write: impl FnOnce(&mut Self) -> String) {
        let item = write(self);
        self.text += &format!("\n{item}\n");
        self.forget_local_names();
    }

    fn enumeration(&mut self) -> String {
        let name = self.type_name();
        let variants =
            self.several(1, 3, |this| (this.global_name(), this.dice.percent(50).then(|| this.common_type())));
        let spell = |(name, payload): &(String, Option<Type>)| match payload {
            Some(payload) => format!("{name}({})", self.spell(payload)),
            None => name.clone(),
        };
        let text = format!("enum {name} {{ {} }}", variants.iter().map(spell).collect::<Vec<_>>().join(", "));
        self.palette.push(Type::Enum(self.enums.len()));
        self.enums.push(Enum { name, variants, span: Span::default() });
        text
    }

    fn alias(&mut self) -> String {
        let (name, ty) = (self.type_name(), self.new_type());
        let text = format!("type {name} = {}", self.spell(&ty));
        self.palette.push(ty.clone());
        self.aliases.extend(self.dice.percent(70).then_some((name, ty)));
        text
    }

    fn role(&mut self) -> String {
        let name = self.role_name();
        let key = if self.dice.percent(80) { self.dice.pick(&[INT, TEXT]) } else { self.common_type() };
        let replicas = self.dice.pick(&[3, 3, 5]);
        let text = format!("role {name} by {}: {}, replicas {replicas}", self.local_name(), self.spell(&key));
        // A constant must be the same expression each time, so it cannot bind variables.
        let constant = match key {
            Type::Int(_) => Some("1"),
            Type::Text(_) => Some("\"a\""),
            _ => None,
        };
        self.roles.push(Role { name, key, constant });
        text
    }

    fn state(&mut self) -> String {
        let (name, role) = (self.item_name("state"), self.dice.below(self.roles.len()));
        let (kind, text) = match self.dice.below(10) {
            0 | 1 => (Kind::Bounded, "Bounded".to_owned()),
            2 | 3 => {
                let [item, key] = [self.scalar(), self.scalar()];
                let choices = [INT, list(&item), set(&item), map(&key, &item), option(&item), self.common_type()];
                let ty = self.dice.pick(&choices);
                (Kind::Ordered(ty.clone()), format!("Ordered<{}> = {}", self.spell(&ty), self.literal(&ty, 0)))
            }
            _ => self.lattice_state(role),
        };
        self.states.push(State { name: name.clone(), role, kind });
        format!("state {name} at {}: {text}", self.roles[role].name)
    }

    fn lattice_state(&mut self, role: usize) -> (Kind, String) {
        let (lattice, limited) = (self.lattice(2), self.dice.percent(20));
        let mut text = self.spell_lattice(&lattice);
        if limited {
            text += &format!(" limit {} ordered \"first come\"", self.dice.between(1, 4));
        }
        let seal = self.dice.percent(30).then(|| {
            let note = self.common_type();
            text += &format!(" sealed with {}", self.spell(&note));
            let once_place = self.once_place();
            let can_decide = once_place.global || self.roles[once_place.role].key == self.roles[role].key;
            Seal { note, once_place: if can_decide { once_place } else { OncePlace { role, global: false } } }
        });
        (Kind::Lattice { lattice, limited, seal }, text)
    }

    pub(crate) fn once_place(&mut self) -> OncePlace {
        let role = self.dice.below(self.roles.len());
        OncePlace { role, global: self.roles[role].constant.is_some() && self.dice.percent(15) }
    }

    fn function(&mut self) -> String {
        self.scoped(|this| {
            let (signature, head) = this.signature();
            let text = format!("fn {head} -> {} = {}", this.spell(&signature.result), this.expr(&signature.result, 3));
            this.functions.push(signature);
            text
        })
    }

    /// Generates a signature and its text, `name(params)`. The parameters are then in scope.
    fn signature(&mut self) -> (Signature, String) {
        let (name, params) = (self.global_name(), self.several(0, 3, Self::common_type));
        let written: Vec<_> = params.iter().map(|ty| format!("{}: {}", self.bind(ty), self.spell(ty))).collect();
        let head = format!("{name}({})", written.join(", "));
        (Signature { name, params, result: self.common_type() }, head)
    }

    fn setting(&mut self) -> String {
        let name = self.global_name();
        let (ty, text) = self.dice.pick(&[(INT, "Int = 2"), (TEXT, "Text = \"b\""), (Type::Bool, "Bool = true")]);
        self.fixed.push((name.clone(), ty));
        format!("setting {name}: {text}")
    }

    fn secret(&mut self) -> String {
        let name = self.global_name();
        format!("setting {}: Secret", self.secret.insert(name))
    }

    fn bearer(&mut self, chance: usize) -> String {
        self.secret.as_ref().filter(|_| self.dice.percent(chance)).map_or(String::new(), |it| format!(" bearer {it}"))
    }

    fn service(&mut self) -> String {
        let (mut signature, mut text) = self.scoped(|this| {
            let (signature, head) = this.signature();
            let (method, number) = (this.dice.pick(&["POST", "PUT"]), this.value(&INT));
            let (encoding, fields) = if this.dice.percent(50) {
                ("json", this.fields(Self::common_type))
            } else {
                ("form", this.fields(Self::form_type))
            };
            let (bearer, body) = (this.bearer(60), this.record(&fields, Self::value));
            let url = format!("\"http://service.test/{{{number}}}\"");
            (signature, format!("service {head} = {method} {url} {{{bearer}\n  {encoding} {body}\n  retry for 1 day"))
        });
        let mut answers = Vec::new();
        for status in [200, 402, 409].into_iter().take(self.dice.between(1, 3)) {
            let (name, ty) = (self.global_name(), self.dice.pick(&[Self::new_type, Self::common_type])(self));
            text += &format!("\n  answer {status} {name}: {}", self.spell(&ty));
            if self.dice.percent(30) {
                let outside = std::mem::take(&mut self.fixed);
                let unlike = self.literal(&ty, 0);
                self.fixed = outside;
                // No response could meet the condition otherwise.
                if !self.has_one_value(&ty) {
                    text += &format!(" if it != {unlike}");
                }
            }
            text += &self.provisos(&ty);
            answers.push((name, ty));
        }
        signature.result = answers.remove(0).1;
        self.services.push(Service { signature, other_answers: answers });
        text + "\n}"
    }

    fn form_type(&mut self) -> Type {
        let flat = self.dice.pick(&[INT, TEXT, Type::Bool, option(&INT), option(&TEXT)]);
        let record = Type::Record(vec![("inner".to_owned(), flat.clone())]);
        match self.dice.below(10) {
            0 => Type::List(Box::new(flat)),
            1 => option(&Type::List(Box::new(record))),
            2 => record,
            _ => flat,
        }
    }

    /// Perhaps an `unless` and a `when in doubt` for an answer of this type.
    fn provisos(&mut self, ty: &Type) -> String {
        let test = |field| format!("{{ {field}: Int }} if it.{field} % 2 == 0");
        let unless = format!("\n    unless {}", test("too_busy"));
        let in_doubt = "\n    when in doubt needs \"Replayed: true\"";
        match self.dice.below(10) {
            0 => unless,
            1 => in_doubt.to_owned(),
            2 => format!("{unless}{in_doubt} or {}", test("always")),
            3 => format!("{in_doubt} or {}", self.spell(ty)),
            _ => String::new(),
        }
    }

    /// Every request has a key of every role among its parameters.
    fn request(&mut self, number: usize, purpose: Purpose) -> String {
        let name = self.item_name("stream");
        let counts = matches!(purpose, Purpose::Merge(state) if self.states[state].counts());
        let uses_settings = !counts && !self.fixed.is_empty() && self.dice.percent(40);
        self.hidden = if uses_settings { 0 } else { self.fixed.len() };
        let mut types: Vec<_> = self.roles.iter().map(|role| role.key.clone()).collect();
        types.extend(self.several(1, 2, Self::common_type));
        let params: Vec<_> = types.into_iter().map(|ty| (self.bind(&ty), ty)).collect();

        let fits_a_query = |ty: &Type| match ty {
            Type::Option(item) => is_scalar(item),
            _ => is_scalar(ty),
        };
        let methods = if params.iter().all(|(_, ty)| fits_a_query(ty)) { 5 } else { 3 };
        let method = self.dice.pick(&["POST", "PUT", "PATCH", "GET", "DELETE"][..methods]);
        let mut route = format!("/r{number}");
        for (name, ty) in &params {
            if [INT, TEXT].contains(ty) && self.dice.percent(40) {
                route += &format!("/{{{name}}}");
            }
        }
        let written: Vec<_> = params.iter().map(|(name, ty)| format!("{name}: {}", self.spell(ty))).collect();
        let head = format!("request {name}({}) = {method} \"{route}\"{}", written.join(", "), self.bearer(15));

        self.has_effect = false;
        let steps = self.flow(Path::new(params, uses_settings), purpose);
        // Some pipelines are written in two parts.
        let cut = self.dice.below(steps.len() * 4);
        if (1..steps.len()).contains(&cut) {
            let (stream, [before, after]) =
                (self.item_name("stream"), [&steps[..cut], &steps[cut..]].map(|it| it.join("\n  |> ")));
            return format!("{head}\nstream {stream} = {name}\n  |> {before}\n{stream}\n  |> {after}");
        }
        format!("{head}\n{name}\n  |> {}", steps.join("\n  |> "))
    }

    /// A request that only applies operators to its parameters, and shows each result. In other requests, most
    /// expressions have operands too dull, or results too hidden, for a wrong operator to be noticed.
    fn calculator(&mut self) -> String {
        let (name, item) = (self.item_name("stream"), self.common_type());
        let types = [list(&INT), list(&item), set(&item), map(&item, &INT), item.clone()];
        let mut params: Vec<_> = types.iter().map(|ty| format!("{}: {}", self.bind(ty), self.spell(ty))).collect();
        params.extend(["Int", "Int(-3..3)"].map(|range| format!("{}: {range}", self.bind(&INT))));
        let results = [&types[..], &[INT, INT, INT, Type::Bool, option(&INT), option(&item), map(&INT, &INT)]].concat();
        let fields: Vec<_> = self.field_names(results.len()).into_iter().zip(results).collect();
        let shown = self.record(&fields, |this, ty| this.of_this_type(ty, 0));
        format!("request {name}({}) = POST \"/calculator\"\n{name} |> reply {shown}", params.join(", "))
    }

    pub(crate) fn key_type(&self, state: StateId) -> Type {
        self.roles[self.states[state].role].key.clone()
    }
}
