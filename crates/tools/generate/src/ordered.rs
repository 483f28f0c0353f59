//! `once`, and the steps that may only follow it.

use becalm_ir::{StateId, Type};

use crate::flow::Path;
use crate::types::{INT, map, set};
use crate::{Generator, Kind, OncePlace};

pub(crate) const MARK: &str = "ordered \"any order will do\"";
const GLOBAL: &str = "global \"one queue will do\"";

impl Generator {
    pub(crate) fn once(&mut self, path: &mut Path, once_place: OncePlace) -> String {
        (path.once, self.has_effect, self.hidden) = (Some(once_place), true, 0);
        // Mostly every parameter but the keys, so that many events are new and yet some bodies differ.
        let mut identity: Vec<_> = path.params[self.roles.len()..].iter().map(|(name, _)| name.clone()).collect();
        identity.extend(self.dice.percent(50).then(|| self.dice.pick(&path.params).0));
        let role = self.roles[once_place.role].clone();
        let place = self.place(path, once_place);
        let step = format!("once {} at {}{place}", identity.join(", "), role.name);
        let is_named = |(name, _): &(String, Type)| identity.contains(name) || place == format!("[{name}]");
        if path.params.iter().all(is_named) { step } else { format!("{step} {MARK}") }
    }

    /// `[key]`, which is the request's key for the role or else the role's constant.
    pub(crate) fn place(&self, path: &Path, at: OncePlace) -> String {
        match self.roles[at.role].constant.filter(|_| at.global) {
            Some(constant) => format!("[{constant}] {GLOBAL}"),
            None => format!("[{}]", path.params[at.role].0),
        }
    }

    /// A seal, a take or a fold, whichever the state allows.
    pub(crate) fn coordinate(&mut self, path: &mut Path, id: StateId) -> Option<String> {
        let state = self.states[id].clone();
        let global = self.dice.percent(10);
        let place = format!("{}{}", state.name, self.place(path, OncePlace { role: state.role, global }));
        match &state.kind {
            Kind::Bounded => Some(self.take(path, id, &place)),
            Kind::Ordered(ty) => Some(self.fold(&place, ty)),
            Kind::Lattice { lattice, seal, .. } => {
                let seal = seal.as_ref().filter(|seal| path.once == Some(seal.once_place) && !path.holds_a_seal())?;
                // The key that is sealed is the key of the `once`, unless that is a constant.
                let place = if seal.once_place.global {
                    place
                } else {
                    state.name.clone() + &self.place(path, seal.once_place)
                };
                let arms = ["sealed", "busy", "unavailable"].map(|outcome| self.arm(path, outcome, None)).concat();
                let name = self.bind(&lattice.value_type());
                path.holds.push((name.clone(), Some(seal.note.clone())));
                path.racy_reads.push(id);
                Some(format!("seal {place} as {name} {MARK}{arms}"))
            }
        }
    }

    fn take(&mut self, path: &mut Path, id: StateId, place: &str) -> String {
        let key_type = self.key_type(id);
        let what = self.scoped(|this| {
            if this.dice.percent(50) {
                return format!("{} from {place}", this.amount());
            }
            let (own, other) = (&path.params[this.states[id].role].0, this.value(&key_type));
            let (key, amount) = (this.bind(&key_type), this.amount());
            format!("{amount} from {}[{key}] for {key} in [{own}, {other}]", this.states[id].name)
        });
        let short = self.arm(path, "short", Some(&set(&key_type)));
        let others = ["busy", "unavailable"].map(|outcome| self.arm(path, outcome, None)).concat();
        let name = self.bind(&map(&key_type, &INT));
        path.holds.push((name.clone(), None));
        format!("take {what} as {name} {MARK}{short}{others}")
    }

    /// The updates depend on order, and none lets the value double in size.
    fn fold(&mut self, place: &str, ty: &Type) -> String {
        if let Type::Option(item) = ty {
            let (which, value) = (self.dice.pick(&["first", "last"]), self.value(item));
            return format!("{which} {value} into {place} as {} {MARK}", self.bind(ty));
        }
        let before = self.local_name();
        let update = match ty {
            Type::Int(_) => format!("({before} * 3 + {}) % 1000", self.value(&INT)),
            Type::List(item) => format!("tail(concat({before}, [{}]), 4)", self.value(item)),
            Type::Set(item) => format!("concat({before}, set([{}]))", self.value(item)),
            Type::Map(key, value) => format!("put({before}, {}, {})", self.value(key), self.value(value)),
            _ => format!("if {before} == {} then {before} else {}", self.value(ty), self.expr(ty, 0)),
        };
        self.fixed.push((before.clone(), ty.clone()));
        format!("fold {place} from {before} to {} = {update} {MARK}", self.bind(ty))
    }

    pub(crate) fn call(&mut self, path: &Path) -> Option<String> {
        let service = self.dice.among(&self.services)?.clone();
        let args: Vec<_> = service.signature.params.iter().map(|param| self.expected(param)).collect();
        let arms: String = service.other_answers.iter().map(|(name, ty)| self.arm(path, name, Some(ty))).collect();
        let name = self.bind(&service.signature.result);
        Some(format!("call {}({}) as {name}{arms}", service.signature.name, args.join(", ")))
    }

    /// Commits or releases some of the holds, if there are any.
    pub(crate) fn settle(&mut self, path: &mut Path) -> Option<String> {
        let kept = self.dice.among(0..path.holds.len())?;
        self.dice.0.shuffle(&mut path.holds);
        let commits = self.dice.percent(65);
        let spell = |(name, note): (String, Option<Type>)| match note {
            Some(note) if commits => format!("{name} with {}", self.expected(&note)),
            _ => name,
        };
        let holds: Vec<_> = path.holds.drain(kept..).map(spell).collect();
        Some(format!("{} {}", if commits { "commit" } else { "release" }, holds.join(", ")))
    }
}
