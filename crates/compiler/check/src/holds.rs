//! Holds: each is settled exactly once on every path, and none is kept through a wait that might not end.

use becalm_ir::{Hold, Key, Merge, Op, Role, RoleId, Span, StateId, StateKind, Step, VarId};
use becalm_syntax::Diagnostic;

use crate::flow::Path;
use crate::misuse::Need;
use crate::values::Number;
use crate::{Bound, Checker, Location, StreamType};

#[derive(Clone)]
pub struct HoldState {
    pub name: VarId,
    pub is_seal: bool,
    pub fate: Fate,
    taken: Span,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Held,
    Committed(Span),
    Released(Span),
}

/// Where a state's seals are decided. A key's lock lives in the group that runs the sealing event, so all events that
/// can seal one key must run in one group: that of the key itself, or one that is the same for every event.
#[derive(Clone, Copy)]
pub struct Lock {
    pub first: Span,
    pub role: RoleId,
    by_own_key: bool,
    constant: Option<Number>,
}

impl Lock {
    /// The deciding role, if the sealed key is enough to find the deciding group.
    pub fn sealed_at(self) -> Option<RoleId> {
        self.by_own_key.then_some(self.role)
    }
}

impl HoldState {
    pub fn new(step: &Step, name: VarId) -> Self {
        HoldState { name, is_seal: matches!(step.op, Op::Seal { .. }), fate: Fate::Held, taken: step.span }
    }
}

impl Checker<'_> {
    pub(crate) fn seal(&mut self, step: &Step, state: StateId, key: &Key, stream: &StreamType) {
        const TWO_DECIDERS: &str = "Two groups could each seal the same key, with different contents.";
        let Location::Role { role, key: home } = stream.location else { return };
        let by_own_key = self.values.number(&key.value) == home.number;
        let constant = home.is_constant.then_some(home.number);
        if !by_own_key && constant.is_none() {
            let Role { name, key: key_type, .. } = &self.program.roles[role];
            let hint = if key_type.erased() == key.value.ty.erased() {
                "give `once` the key that is sealed, and put the other among its identity".to_owned()
            } else {
                format!(
                    "keys of two types always differ: give `{name}` the sealed key's type, and give `once` that key"
                )
            };
            let error = Diagnostic::new("sealing by one key and deciding by another", key.value.span, "this is sealed")
                .also(home.span, "but the event runs in the group of this key")
                .explain(TWO_DECIDERS)
                .hint(hint);
            return self.errors.push(error);
        }
        let here = Lock { first: step.span, role, by_own_key, constant };
        let lock = self.locks.entry(state).or_insert(here);
        let by_own_key = lock.by_own_key && by_own_key;
        let constant = constant.filter(|_| lock.constant == constant);
        if lock.role == role && (by_own_key || constant.is_some()) {
            *lock = Lock { by_own_key, constant, ..*lock };
            return;
        }
        let (first, role) = (lock.first, &self.program.roles[lock.role].name);
        let title = format!("the seals of `{}` are decided in different places", self.state_name(state));
        let error = Diagnostic::new(title, step.span, "this seal is decided elsewhere")
            .also(first, format!("this one is decided at `{role}`"))
            .explain(TWO_DECIDERS)
            .hint("put every seal of a state after a `once` at the same role, keyed in the same way");
        self.errors.push(error);
    }

    /// A take never waits for a hold and a seal answers `busy`, so with this rule no holder waits for another for ever.
    pub(crate) fn may_wait(&mut self, step: &Step, path: &Path) {
        let mut held = path.holds.iter().filter(|hold| hold.fate == Fate::Held);
        let is_sealable =
            |state: StateId| matches!(self.program.states[state].kind, StateKind::Lattice { seal_note: Some(_), .. });
        let (hold, label, explanation) = match &step.op {
            op if op.waits_for_data() && op.deadline().is_none() => (
                held.next(),
                "this may wait for ever",
                "If the data never comes, the hold is never settled and all who need it are stuck.",
            ),
            Op::Merge(Merge { state, .. }) | Op::Read { state, .. } if is_sealable(*state) => (
                held.next(),
                "this waits while any event holds a seal on its key",
                "That can last as long as an external call, or for ever if the seal is this event's own.",
            ),
            Op::Erase { .. } => (
                held.next(),
                "this waits while any event holds a seal on its key",
                "That can last as long as an external call, or for ever if the seal is this event's own.",
            ),
            Op::Seal { .. } => (
                held.find(|hold| hold.is_seal),
                "this asks for a second seal",
                "It could meet this event's own seal, or that of an event which needs this one's.",
            ),
            op if op.waits_for_data() => (
                held.find(|hold| hold.is_seal),
                "only a take may be held until a deadline",
                "Every writer of the sealed key would wait as long, and this may be waiting for one of them.",
            ),
            _ => return,
        };
        let Some(hold) = hold else { return };
        let name = self.variable_name(hold.name);
        let error = Diagnostic::new(format!("a wait that may not end while `{name}` is held"), step.span, label)
            .also(hold.taken, "the hold is taken here")
            .explain(explanation)
            .hint(format!("do this before taking `{name}`, or after it is committed or released"));
        self.errors.push(error);
    }

    pub(crate) fn settle(&mut self, step: &Step, path: &mut Path) {
        match &step.op {
            Op::Commit { holds } => {
                for (hold, note) in holds {
                    note.iter().for_each(|note| self.require_fixed(note, Need::Note));
                    self.settle_one(hold, Fate::Committed(hold.span), path);
                }
            }
            Op::Release { holds } => {
                holds.iter().for_each(|hold| self.settle_one(hold, Fate::Released(hold.span), path));
            }
            _ => {}
        }
    }

    fn settle_one(&mut self, hold: &Hold, fate: Fate, path: &mut Path) {
        let name = self.variable_name(hold.name);
        let Some(state) = path.holds.iter_mut().find(|state| state.name == hold.name) else {
            let error = Diagnostic::new(format!("`{name}` is not a hold"), hold.span, "there is nothing to settle")
                .also(self.program.variables[hold.name].span, "it is bound here")
                .hint("name what `seal … as` or `take … as` bound, on that step's main line");
            return self.errors.push(error);
        };
        let (earlier, label) = match state.fate {
            Fate::Committed(earlier) => (earlier, "it is committed here"),
            Fate::Released(earlier) => (earlier, "it is released here"),
            Fate::Held => {
                state.fate = fate;
                if state.is_seal && matches!(fate, Fate::Released(_)) {
                    path.stream.bounds.insert(hold.name, Bound::Reopened(hold.span));
                }
                return;
            }
        };
        let error = Diagnostic::new(format!("the hold `{name}` is settled twice"), hold.span, "and again here")
            .also(earlier, label)
            .explain("Others may already have acted on the first decision, so it cannot be changed.")
            .hint("decide first, and then commit on one branch and release on the other");
        self.errors.push(error);
    }

    pub(crate) fn no_leaks(&mut self, end: Span, path: &Path) {
        for hold in path.holds.iter().filter(|hold| hold.fate == Fate::Held) {
            let name = self.variable_name(hold.name);
            let explanation = if hold.is_seal {
                "The key would stay frozen for ever, and its writers would wait for ever."
            } else {
                "The units would be neither taken nor free, for ever."
            };
            let error = Diagnostic::new(format!("the hold `{name}` is leaked"), end, "this path ends while it is held")
                .also(hold.taken, "the hold is taken here")
                .explain(explanation)
                .hint(format!("put `release {name}` or `commit {name}` before the answer"));
            self.errors.push(error);
        }
    }
}
