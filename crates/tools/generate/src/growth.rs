//! Monotone uses of lattices: walking over their facts, thresholds, merges and rules.

use becalm_ir::{Lattice, StateId, Type};

use crate::Generator;
use crate::types::{INT, is_scalar};

/// Clauses that let more through as a lattice grows.
#[derive(Default)]
pub(crate) struct Walk {
    pub clauses: Vec<String>,
    /// A value that the clauses lead to, and the `Max` or `Min` that it can be merged into though it still moves.
    moving: Option<(String, Lattice)>,
}

impl Generator {
    /// Down to one leaf of the lattice. The keys and elements on the way are in scope afterwards.
    pub(crate) fn walk(&mut self, value: &str, lattice: &Lattice) -> Walk {
        let (clause, moving) = match lattice {
            Lattice::Record(fields) => {
                let (name, field) = self.dice.pick(fields);
                return self.walk(&format!("{value}.{name}"), &field);
            }
            Lattice::Map(key, inner) => {
                let (key, entry) = (self.bind(key), self.local_name());
                let mut walk = self.walk(&entry, inner);
                walk.clauses.insert(0, format!("for {key}, {entry} in {value}"));
                return walk;
            }
            Lattice::Set(item) => {
                (format!("for {} in {value}", self.bind(item)), (format!("count({value})"), Lattice::Max(INT)))
            }
            Lattice::Max(item) | Lattice::Min(item) => {
                let (bound, test) = (self.local_name(), if let Lattice::Max(_) = lattice { ">=" } else { "<=" });
                let mut clauses = vec![format!("for {bound} in {value}")];
                clauses.extend(self.dice.percent(40).then(|| format!("if {bound} {test} {}", self.value(item))));
                let longer = *item == INT && self.dice.percent(50) && (test == "<=" || !self.recursive);
                // In a rule, a number may not move towards an overflow.
                let sign = if self.in_rule && test == ">=" { '-' } else { '+' };
                let moving = if longer { format!("({bound} {sign} 1)") } else { bound };
                return Walk { clauses, moving: Some((moving, lattice.clone())) };
            }
            Lattice::Flag => (format!("if {value}"), (value.to_owned(), Lattice::Flag)),
            Lattice::Counter => {
                (format!("if {value} >= {}", self.dice.between(1, 4)), (value.to_owned(), Lattice::Max(INT)))
            }
        };
        // In a cycle, a count could feed itself for ever.
        Walk { clauses: vec![clause], moving: Some(moving).filter(|_| !self.recursive) }
    }

    /// A walk over one of the growing variables, if there is one.
    pub(crate) fn walk_any(&mut self) -> Option<Walk> {
        let (name, lattice) = self.dice.among(&self.growing)?.clone();
        Some(self.walk(&name, &lattice))
    }

    /// A test that can turn true as the value grows, and never false again. It should be likely to: an event that
    /// waits for ever tests none of its later steps.
    pub(crate) fn threshold(&mut self, value: &str, lattice: &Lattice) -> String {
        match lattice {
            Lattice::Record(fields) => {
                let mut parts = fields.iter().map(|(name, field)| self.threshold(&format!("{value}.{name}"), field));
                let first = parts.next().expect("a record has a field");
                parts.next().map_or(first.clone(), |second| format!("({first} or {second})"))
            }
            Lattice::Flag => value.to_owned(),
            Lattice::Counter => format!("{value} >= {}", self.dice.between(1, 4)),
            Lattice::Set(item) | Lattice::Map(item, _) if is_scalar(item) && self.dice.percent(40) => {
                format!("{} in {value}", self.expr(item, 0))
            }
            Lattice::Max(item) if self.dice.percent(50) => format!("{value} >= some({})", self.expr(item, 0)),
            _ => self.scoped(|this| format!("count([1 {}]) > 0", this.walk(value, lattice).clauses.join(" "))),
        }
    }

    /// Something to answer with that is a lower bound of what it will be.
    pub(crate) fn lower_bound(&mut self, value: &str, lattice: &Lattice) -> String {
        if self.dice.percent(65) {
            return value.to_owned();
        }
        self.scoped(|this| {
            let (clauses, item) = (this.walk(value, lattice).clauses.join(" "), this.common_type());
            let items = format!("[{} {clauses}]", this.value(&item));
            match this.dice.pick(&["", "count", "set", "sorted", "max"]) {
                "" => items,
                builtin => format!("{builtin}({items})"),
            }
        })
    }

    /// `merge … into state[key].path [by …]`, without clauses, and the lattice at the end of its path.
    /// `id` is some data of the event.
    pub(crate) fn merge(&mut self, state: StateId, index: &str, id: &str, walk: &Walk) -> (String, Lattice) {
        let state = self.states[state].clone();
        let (path, leaf) = self.path(state.lattice().unwrap_or(&Lattice::Counter));
        let value = match (&leaf, &walk.moving) {
            (_, Some((moving, fits))) if *fits == leaf => moving.clone(),
            (Lattice::Set(item) | Lattice::Max(item) | Lattice::Min(item), _) => self.expected(item),
            (Lattice::Flag, _) => self.value(&Type::Bool),
            _ => self.amount(),
        };
        let mut merge = format!("merge {value} into {}{index}{path}", state.name);
        if leaf == Lattice::Counter {
            let more = self.dice.percent(60).then(|| self.common_type()).map(|ty| self.value(&ty));
            merge += &more.map_or(format!(" by {id}"), |more| format!(" by {{ id: {id}, more: {more} }}"));
        }
        (merge, leaf)
    }

    /// A way to one of the lattice's leaves.
    pub(crate) fn path(&mut self, lattice: &Lattice) -> (String, Lattice) {
        let (step, inner) = match lattice {
            Lattice::Record(fields) => {
                let (name, field) = self.dice.pick(fields);
                (format!(".{name}"), field)
            }
            Lattice::Map(key, inner) => (format!("[{}]", self.value(key)), (**inner).clone()),
            leaf => return (String::new(), leaf.clone()),
        };
        let (rest, leaf) = self.path(&inner);
        (step + &rest, leaf)
    }

    pub(crate) fn rule(&mut self, watched: StateId, target: StateId) -> String {
        (self.in_rule, self.recursive) = (true, self.reaches(target, watched));
        self.hidden = if self.states[target].counts() { self.fixed.len() } else { 0 };
        let [watched_key, target_key] = [watched, target].map(|state| self.key_type(state));
        let state = self.states[watched].clone();
        let (key, name) = (self.bind(&watched_key), self.local_name());
        let lattice = state.lattice().expect("only a lattice is watched");
        let mut walk = self.walk(&name, lattice);
        if self.dice.percent(25) {
            walk.clauses.extend(self.walk(&name, lattice).clauses);
        }
        walk.clauses.extend(self.several(0, 1, Self::filter_or_let));
        let mut steps = vec![format!("watch {}[{key}] as {name}", state.name)];
        steps.extend(walk.clauses.iter().map(|clause| match clause.split_once(' ') {
            Some(("for", rest)) => format!("each {rest}"),
            Some(("if", rest)) => format!("filter {rest}"),
            _ => clause.clone(),
        }));
        let index = format!("[{}]", self.value(&target_key));
        steps.push(self.merge(target, &index, &key, &walk).0);
        (self.in_rule, self.recursive) = (false, false);
        steps.join("\n  |> ")
    }
}
