//! Flows, and the steps that need no agreement.

use becalm_ir::{Lattice, StateId, Type};

use crate::growth::Walk;
use crate::ordered::MARK;
use crate::types::{INT, TEXT, is_scalar, map, set};
use crate::{Generator, Kind, OncePlace};

/// What a request does first. The rest of it is left to chance.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Merge(StateId),
    Read(StateId),
    Coordinate(StateId),
}

/// What limits the next step on one path through a flow.
#[derive(Clone, Default)]
pub(crate) struct Path {
    /// The request's. They begin with a key of each role, by `RoleId`.
    pub params: Vec<(String, Type)>,
    pub once: Option<OncePlace>,
    /// The name of each open hold, with the type of its note if it is a seal.
    pub holds: Vec<(String, Option<Type>)>,
    /// The states of which a racy read was taken. Merging into them afterwards would be check-then-act.
    pub racy_reads: Vec<StateId>,
    /// Whether a retry might have gone another way by now.
    pub racy: bool,
    /// Whether settings are used before `once`. Nothing is counted there then, and no `once` is left to chance.
    uses_settings: bool,
    /// Whether a merge that was turned away may have counted all the same, so that no increment or `once` may follow.
    may_have_counted: bool,
    /// Whether a merge was turned away, after which there can be no success to report.
    refused: bool,
    /// How many arms deep it is.
    depth: usize,
}

impl Path {
    pub(crate) fn new(params: Vec<(String, Type)>, uses_settings: bool) -> Path {
        Path { params, uses_settings, ..Path::default() }
    }

    pub(crate) fn holds_a_seal(&self) -> bool {
        self.holds.iter().any(|(_, note)| note.is_some())
    }
}

impl Generator {
    pub(crate) fn flow(&mut self, mut path: Path, purpose: Purpose) -> Vec<String> {
        let mut steps = self.steps(&mut path, 1, |this, path| this.dice.percent(40).then(|| this.local_step(path)));
        match purpose {
            Purpose::Merge(state) => steps.push(self.merge_step(&mut path, state)),
            Purpose::Read(state) => steps.push(self.read(&mut path, state)),
            Purpose::Coordinate(state) => {
                let once_place =
                    self.states[state].seal().map(|seal| seal.once_place).unwrap_or_else(|| self.once_place());
                steps.push(self.once(&mut path, once_place));
                steps.extend(self.steps(&mut path, 1, Self::any_step));
                steps.extend(self.coordinate(&mut path, state));
                steps.extend(self.trap(&path));
            }
        }
        steps.extend(self.rest(path, 5));
        steps
    }

    /// A fault for some events. One must release what is held, and chance alone seldom puts one there.
    fn trap(&mut self, path: &Path) -> Option<String> {
        let (param, ty) = self.dice.among(path.params.iter().filter(|(_, ty)| is_scalar(ty)))?;
        let unlucky = match ty {
            Type::Int(_) => "2",
            Type::Text(_) => "\"b\"",
            _ => "true",
        };
        let wanted = !path.holds.is_empty() && self.dice.percent(35);
        wanted.then(|| format!("let {} = 6 / (if {param} == {unlucky} then 0 else 2)", self.bind(&INT)))
    }

    /// Up to `most` steps, then whatever settles the holds, then an answer.
    fn rest(&mut self, mut path: Path, most: usize) -> Vec<String> {
        let mut steps = self.steps(&mut path, most, Self::any_step);
        while let Some(step) = self.settle(&mut path) {
            steps.push(step);
        }
        steps.push(self.answer(&path));
        steps
    }

    fn steps(
        &mut self,
        path: &mut Path,
        most: usize,
        one: impl Fn(&mut Self, &mut Path) -> Option<String>,
    ) -> Vec<String> {
        self.several(0, most, |this| one(this, path)).into_iter().flatten().collect()
    }

    /// Gives nothing if the kind of step that it chose is not allowed here.
    fn any_step(&mut self, path: &mut Path) -> Option<String> {
        let state = self.dice.below(self.states.len());
        let may_repeat =
            path.once.is_none() && (path.uses_settings || path.may_have_counted || path.racy && self.has_effect);
        let may_touch = self.states[state].seal().is_none() || path.holds.is_empty();
        match self.dice.below(if path.once.is_some() { 16 } else { 10 }) {
            0 | 1 => Some(self.local_step(path)),
            2..5 => {
                let is_stale = path.racy_reads.iter().any(|&seen| path.once.is_none() || self.reaches(state, seen));
                let mergeable = !matches!(self.states[state].kind, Kind::Ordered(_));
                let may_count_twice = may_repeat && self.states[state].counts();
                (may_touch && mergeable && !is_stale && !may_count_twice).then(|| self.merge_step(path, state))
            }
            5..8 => may_touch.then(|| self.read(path, state)),
            8 => self.close(path, state),
            9 if path.once.is_some() => self.settle(path),
            9 if may_repeat => None,
            9 => {
                let once_place = self.once_place();
                Some(self.once(path, once_place))
            }
            10 | 11 => self.call(path),
            _ => self.coordinate(path, state),
        }
    }

    /// `else outcome[(name)] => …`, or the one arm of a step whose outcome is `""`.
    pub(crate) fn arm(&mut self, path: &Path, outcome: &str, binds: Option<&Type>) -> String {
        let indent = " ".repeat(7 + 4 * path.depth);
        format!("\n{indent}else {}", self.branch(path, outcome, binds).trim_start())
    }

    fn branch(&mut self, path: &Path, outcome: &str, binds: Option<&Type>) -> String {
        self.scoped(|this| {
            let name = binds.filter(|_| this.dice.percent(80)).map(|ty| format!("({})", this.bind(ty)));
            let most = if path.depth < 2 && this.dice.percent(25) { 3 } else { 0 };
            let steps = this.rest(Path { depth: path.depth + 1, ..path.clone() }, most);
            format!("{outcome}{} => {}", name.unwrap_or_default(), steps.join(" |> "))
        })
    }

    fn local_step(&mut self, path: &mut Path) -> String {
        path.racy |= !path.racy_reads.is_empty();
        match self.dice.below(4) {
            0 => format!("if {}{}", self.expr(&Type::Bool, 1), self.branch(path, "", None)),
            1 => {
                let (ty, variants) = self.sum_type();
                let (value, arm) = (self.value(&ty), self.arm(path, "", None));
                let variant = variants.last().expect("there is a variant");
                format!("let {} = {value}{arm}", self.pattern(variant))
            }
            _ => {
                let ty = if self.dice.percent(50) { self.common_type() } else { self.new_type() };
                let value = self.expr(&ty, 3);
                let kept = path.params.iter().map(|(name, _)| name).chain(path.holds.iter().map(|(name, _)| name));
                format!("let {} = {value}", self.rebind(&ty, &kept.collect::<Vec<_>>()))
            }
        }
    }

    /// Usually the request's own key for the state's role.
    fn key(&mut self, path: &Path, state: StateId) -> String {
        if self.dice.percent(75) {
            path.params[self.states[state].role].0.clone()
        } else {
            self.value(&self.key_type(state))
        }
    }

    /// `[key]`. If the state has a leader, the key has the request's own in it, or else is `global`.
    fn indexed(&mut self, path: &Path, state: StateId, key: &str) -> String {
        let role = self.states[state].role;
        let own = &path.params[role].0;
        if self.states[state].lattice().is_some() || key == own {
            format!("[{key}]")
        } else if self.dice.percent(20) {
            self.place(path, OncePlace { role, global: true })
        } else {
            format!("[if {} then {own} else {key}]", self.expr(&Type::Bool, 1))
        }
    }

    fn merge_step(&mut self, path: &mut Path, state: StateId) -> String {
        self.has_effect |= path.racy && self.states[state].counts();
        let (mut step, counts, has_clauses) = self.scoped(|this| {
            let mut walk = if this.dice.percent(70) { this.walk_any().unwrap_or_default() } else { Walk::default() };
            walk.clauses.extend(this.dice.percent(25).then(|| this.clauses(&this.key_type(state), 0)));
            let key = if walk.clauses.is_empty() { this.key(path, state) } else { this.value(&this.key_type(state)) };
            let (index, id) = (this.indexed(path, state, &key), this.dice.pick(&path.params).0);
            let (merge, leaf) = this.merge(state, &index, &id, &walk);
            let has_clauses = !walk.clauses.is_empty();
            ([vec![merge], walk.clauses].concat().join(" "), leaf == Lattice::Counter, has_clauses)
        });
        let refusals = [("sealed", self.states[state].seal().is_some()), ("full", self.states[state].is_limited())];
        for (outcome, _) in refusals.into_iter().filter(|(_, can_happen)| *can_happen) {
            path.racy = true;
            let may_have_counted = path.may_have_counted || counts && (outcome == "full" || has_clauses);
            step += &self.arm(&Path { refused: true, may_have_counted, ..path.clone() }, outcome, None);
        }
        step
    }

    fn read(&mut self, path: &mut Path, id: StateId) -> String {
        let (state, key_type) = (self.states[id].clone(), self.key_type(id));
        let is_plural = state.seal().is_none() && self.dice.percent(25);
        let (clauses, index) = self.scoped(|this| {
            let (clauses, key) = match is_plural {
                true => (format!(" {}", this.clauses(&key_type, 0)), this.expr(&key_type, 0)),
                false => (String::new(), this.key(path, id)),
            };
            (clauses, this.indexed(path, id, &key))
        });
        let name = self.local_name();
        let mut step = format!("read {}{index}{clauses} as {name}", state.name);

        let lattice = state.lattice().cloned();
        let lattice = lattice.map(|it| if is_plural { Lattice::Map(key_type.clone(), Box::new(it)) } else { it });
        let ty = match (&lattice, &state.kind) {
            (Some(lattice), _) => lattice.value_type(),
            (_, Kind::Ordered(ty)) if is_plural => map(&key_type, ty),
            (_, Kind::Ordered(ty)) => ty.clone(),
            _ if is_plural => map(&key_type, &INT),
            _ => INT,
        };
        if let Some(lattice) = lattice.as_ref().filter(|_| !is_plural && path.holds.is_empty() && self.dice.percent(25))
        {
            step += &format!(" until {}", self.threshold(&name, lattice));
        }
        let growing = lattice.filter(|_| self.dice.percent(65));
        if growing.is_none() {
            step += " ordered \"a racy read\"";
            path.racy_reads.push(id);
        }
        if let Some(seal) = state.seal() {
            path.racy = true;
            step += &self.scoped(|this| {
                this.fixed.push((name.clone(), ty.clone()));
                this.arm(path, "sealed", Some(&seal.note))
            });
        }
        if path.once.is_some() && self.dice.percent(40) && growing.is_none() {
            step += &self.arm(path, "unavailable", None);
        }
        match growing {
            Some(lattice) => self.growing.push((name, lattice)),
            None => self.fixed.push((name, ty)),
        }
        step
    }

    fn close(&mut self, path: &mut Path, id: StateId) -> Option<String> {
        let state = self.states[id].clone();
        let lattice = state.lattice().filter(|_| state.seal().is_none() && path.holds.is_empty())?;
        let (within, Lattice::Set(element)) = self.path(lattice) else { return None };
        let (item, identity, ty) = self.scoped(|this| {
            let item = this.bind(&element);
            match is_scalar(&element) && this.dice.percent(60) {
                true => (item.clone(), item, element.clone()),
                false => (item.clone(), format!("({item} < {})", this.expr(&element, 0)), Type::Bool),
            }
        });
        path.racy = true;
        let (key, manifest, arm) = (self.key(path, id), self.expr(&set(&ty), 0), self.arm(path, "conflict", None));
        let name = self.bind(&set(&element));
        let place = format!("{}[{key}]{within}", state.name);
        let step = format!("close {place} by {item} => {identity} expecting {manifest} as {name}");
        Some(if identity == item { step } else { format!("{step} {MARK}{arm}") })
    }

    /// Shows the newest variables, so that a wrong value reaches a client.
    fn answer(&mut self, path: &Path) -> String {
        if path.refused || self.dice.percent(10) {
            let (status, code) = self.dice.pick(&[(409, "taken"), (404, "not_found"), (418, "self")]);
            return format!("error {status} \"{code}\" {}", self.expr(&TEXT, 1));
        }
        let mut shown: Vec<_> = self.fixed.iter().rev().take(3).map(|(name, _)| name.clone()).collect();
        let bounds: Vec<_> = self.growing.clone().iter().map(|(name, it)| self.lower_bound(name, it)).collect();
        shown.extend(bounds.iter().cloned());
        let ty = self.common_type();
        shown.push(self.value(&ty));
        let status = self.dice.pick(&["", "", "", "201 "]);
        let reply = |grows: bool| format!("reply {status}{}", if grows { "so far " } else { "" });
        if self.dice.percent(15) {
            let one = self.dice.pick(&shown);
            return format!("{}({one})", reply(bounds.contains(&one)));
        }
        let fields: Vec<_> = self.field_names(shown.len()).into_iter().zip(shown).collect();
        reply(!bounds.is_empty()) + &self.record(&fields, |_, value| value.clone())
    }
}
