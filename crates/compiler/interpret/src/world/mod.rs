//! Every key of every state, in one place.
//!
//! Nothing here is atomic across keys. An event's turn touches one [`stored_value`], so a step on several keys takes a
//! turn for each of its [`parts`], and other events may take theirs in between. Some work is left for the
//! [`background`].

mod background;
mod expiry;
mod parts;
mod stored_value;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use becalm_ir::{self as ir, StateId, StateKind, StepId};

use crate::{Action, Anomaly, Answer, Context, Event, Facts, Next, Outcome, Resumed, Schedule, Scope, Value};
use background::Task;
use expiry::Calendar;
use parts::InFlight;
use stored_value::{Phase, StoredValue, UNTOUCHED};

#[derive(Clone, Debug)]
pub struct World<'p> {
    context: Context<'p>,
    stored_values: BTreeMap<Address, StoredValue>,
    answers: BTreeMap<OnceKey, Kept>,
    /// The key of each event that is past its `once` and has not ended, and how long its answer will be kept.
    running: BTreeMap<u64, (OnceKey, Option<ir::Duration>)>,
    calendar: Calendar,
    /// Each key that is erased at a role, with the `once` of each event that erased it and keeps its answer.
    erased: BTreeMap<(ir::RoleId, Value), Vec<OnceKey>>,
    /// The step that each event is in the middle of.
    in_flight: BTreeMap<u64, InFlight>,
    tasks: Vec<Task>,
    /// Keys that have grown since the rules last saw them.
    grown: BTreeSet<Address>,
    /// The states on which a rule has gone over its budget, and that have yet to be reported.
    over_budget: BTreeSet<StateId>,
    /// How often a key has grown, been unlocked or gone.
    changes: u64,
    /// Events that read too little to go on, with the count of changes at which they began to. Only another change
    /// makes it worth reading again.
    waiting: BTreeMap<u64, u64>,
    /// The deadline of each event's wait, or `None` once it has begun a read after that.
    deadlines: BTreeMap<u64, Option<Duration>>,
}

/// One key of one state.
type Address = (StateId, Value);

/// The step, key and identity of a `once`.
type OnceKey = (StepId, Value, Vec<Value>);

/// What a `once` has of the first event that came through it.
#[derive(Clone, Debug)]
enum Kept {
    Running,
    Answer(Answer),
    Gone,
}

impl<'p> World<'p> {
    pub fn new(context: Context<'p>) -> World<'p> {
        let (stored_values, answers, running, in_flight, tasks, grown, over_budget, waiting) = Default::default();
        let (calendar, erased, changes) = Default::default();
        World {
            context,
            stored_values,
            answers,
            running,
            calendar,
            erased,
            in_flight,
            tasks,
            grown,
            over_budget,
            changes,
            waiting,
            deadlines: BTreeMap::new(),
        }
    }

    /// Gives the event one turn, and resumes it if that ends its step. `id` tells it from all others that are under
    /// way.
    ///
    /// Says whether it could use the turn. It cannot if its answer can be given, if an error has stopped it, if it
    /// is at a call, which the caller must make, or if it must wait: for a threshold, a manifest, a held key, or the
    /// answer of the event that it repeats.
    pub fn advance(&mut self, id: u64, event: &mut Event<'p>, schedule: &mut dyn Schedule) -> bool {
        let (step, action) = match event.next() {
            Next::Action { step, action } => (*step, action),
            Next::Errored(_) => return self.give_back(id, schedule),
            Next::Answer(_) if self.give_back(id, schedule) => return true,
            Next::Answer(_) => {
                if let Some((once_key, kept_for)) = self.running.remove(&id) {
                    let answer = event.own_answer().expect("the event has its answer");
                    self.answers.insert(once_key.clone(), Kept::Answer(answer.clone()));
                    self.stamp_answer(once_key, kept_for);
                }
                return false;
            }
        };
        let outcome = match action {
            Action::Once { role, key, identity } => self.once(id, event, *role, (step, key.clone(), identity.clone())),
            Action::Seal { .. } if gives_up(event, schedule) => Some(Outcome::Unavailable),
            Action::Seal { state, key } => Some(self.seal((*state, key.clone()))),
            Action::Fold { state, key } => Some(self.fold(event, (*state, key.clone()))),
            Action::Erase { role, key } if self.is_held_at(*role, key) => None,
            Action::Erase { role, key } if self.erase_a_part(id, *role, key) => return true,
            Action::Erase { .. } => Some(Outcome::Done),
            Action::Call(_) => None,
            Action::Early(_) if self.give_back(id, schedule) => return true,
            Action::Early(answer) => {
                self.answers.insert(self.running[&id].0.clone(), Kept::Answer(answer.clone()));
                Some(Outcome::Done)
            }
            _ => return self.advance_by_a_part(id, event, schedule),
        };
        outcome.map(|outcome| resume(event, outcome, schedule)).is_some()
    }

    /// Drops an event wherever it has got to, as a gateway does that crashes or runs out of time. A merge stays in the
    /// keys that it has reached. Says `false`, and does nothing, if the event is past its `once` and so must finish.
    pub fn cut_short(&mut self, id: u64) -> bool {
        if self.running.contains_key(&id) {
            return false;
        }
        self.waiting.remove(&id);
        if let Some(mut step) = self.in_flight.remove(&id) {
            self.give_up(id, &mut step);
        }
        true
    }

    /// Every key that has facts.
    pub fn all_facts(&self) -> impl Iterator<Item = (StateId, &Value, &Facts)> {
        let all = self.stored_values.iter().map(|((state, key), stored_value)| (*state, key, &stored_value.facts));
        all.filter(|(_, _, facts)| !facts.is_empty())
    }

    /// What a `read` of the key gives if nothing else is going on. One that is gone has no more than an untouched one.
    pub fn value(&self, state: StateId, key: &Value) -> Value {
        let stored_value = self.stored_value(&(state, key.clone()));
        match &self.context.program.states[state].kind {
            StateKind::Lattice { lattice, .. } => stored_value.facts.value(lattice),
            StateKind::Bounded => Value::Int(stored_value.free().try_into().unwrap_or(i64::MAX)),
            StateKind::Ordered { initial, .. } => (stored_value.folded.clone())
                .unwrap_or_else(|| Scope::new(self.context).eval(initial).expect("an initial value has no fault")),
        }
    }

    fn advance_by_a_part(&mut self, id: u64, event: &mut Event<'p>, schedule: &mut dyn Schedule) -> bool {
        let Next::Action { action, .. } = event.next() else { unreachable!("the event is at a step") };
        if let Some(duration) = event.longest_wait().filter(|_| matches!(action, Action::Read { .. })) {
            self.note_deadline(id, duration);
        }
        if self.waiting.get(&id) == Some(&self.changes) {
            return false;
        }
        self.waiting.remove(&id);
        let mut step = self.in_flight.remove(&id).unwrap_or_else(|| self.split(id, action));
        let mut has_moved = false;
        if !step.parts.is_empty() && gives_up(event, schedule) {
            self.give_up(id, &mut step);
        } else if let Some(index) = schedule.ready_index(step.parts.len(), |it| !self.must_wait(&step.parts[it])) {
            let part = step.parts.swap_remove_front(index).expect("the step has this part");
            self.do_part(id, &mut step, part, schedule);
            has_moved = true;
        }
        if !step.parts.is_empty() {
            self.in_flight.insert(id, step);
            return has_moved;
        }
        if step.outcome == Outcome::Full && !step.has_merged && self.running.contains_key(&id) {
            step.outcome = Outcome::AllFull;
        }
        if resume(event, step.outcome, schedule) == Resumed::NotYet {
            if self.deadlines.get(&id) != Some(&None) {
                self.waiting.insert(id, step.since);
                return true;
            }
            let _ = resume(event, Outcome::Late, schedule);
        }
        self.deadlines.remove(&id);
        true
    }

    /// Begins the time of an event's wait, or lets it begin its last read once that has passed.
    fn note_deadline(&mut self, id: u64, duration: Duration) {
        let now = self.calendar.now;
        let deadline = self.deadlines.entry(id).or_insert(Some(now + duration));
        if !self.in_flight.contains_key(&id) && deadline.take_if(|deadline| now >= *deadline).is_some() {
            self.waiting.remove(&id);
        }
    }

    /// The time from which this event can use a turn even if nothing changes, if it waits with a deadline.
    pub fn deadline_of(&self, id: u64) -> Option<Duration> {
        *self.deadlines.get(&id)?
    }

    fn once(&mut self, id: u64, event: &Event, role: ir::RoleId, once_key: OnceKey) -> Option<Outcome> {
        let is_erased =
            self.erased.get(&(role, once_key.1.clone())).is_some_and(|erasers| !erasers.contains(&once_key));
        match self.answers.get(&once_key) {
            Some(Kept::Running) => return None,
            None if is_erased => return Some(Outcome::Repeat(crate::Fault::Expired.into())),
            _ if is_erased => return Some(Outcome::Expired),
            Some(Kept::Answer(answer)) => return Some(Outcome::Repeat(answer.clone())),
            Some(Kept::Gone) => return Some(Outcome::Expired),
            None => {}
        }
        self.answers.insert(once_key.clone(), Kept::Running);
        self.running.insert(id, (once_key, event.step().and_then(|step| step.op.kept_for())));
        Some(Outcome::Done)
    }

    fn seal(&mut self, address: Address) -> Outcome {
        match self.stored_value(&address).phase {
            Phase::Held => Outcome::Busy,
            Phase::Sealed(_) => Outcome::Sealed,
            Phase::Gone => Outcome::Expired,
            Phase::Open => {
                self.stamp_if_new(&address);
                self.stored_value_mut(&address).phase = Phase::Held;
                Outcome::Value(self.value(address.0, &address.1))
            }
        }
    }

    fn fold(&mut self, event: &Event, address: Address) -> Outcome {
        if self.stored_value(&address).phase == Phase::Gone {
            return Outcome::Expired;
        }
        let before = self.value(address.0, &address.1);
        if let Ok(after) = event.folded(&before) {
            self.stored_value_mut(&address).folded = Some(after);
            self.stamp(&address);
        }
        Outcome::Value(before)
    }

    fn stored_value(&self, address: &Address) -> &StoredValue {
        self.stored_values.get(address).unwrap_or(&UNTOUCHED)
    }

    fn stored_value_mut(&mut self, address: &Address) -> &mut StoredValue {
        self.stored_values.entry(address.clone()).or_default()
    }
}

fn gives_up(event: &Event, schedule: &mut dyn Schedule) -> bool {
    // An event that has errored is still at its step while it releases what it holds, and that it never gives up.
    let is_releasing = matches!(event.next(), Next::Action { action: Action::Release(_), .. });
    let has_arm = event.step().is_some_and(|step| step.arm(&ir::Outcome::Unavailable).is_some());
    has_arm && !is_releasing && schedule.allows(Anomaly::GiveUp)
}

fn resume(event: &mut Event, outcome: Outcome, schedule: &mut dyn Schedule) -> Resumed {
    schedule.observe(event, &outcome);
    let resumed = event.resume(outcome);
    assert_ne!(resumed, Resumed::Impossible, "the world gave an outcome that the step cannot have");
    resumed
}
