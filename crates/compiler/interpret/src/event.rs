//! One event on its way through a flow, as a machine without I/O.
//!
//! ```text
//! let mut event = Event::start(context, routed);
//! while let Next::Action { step, action } = event.next() {
//!     event.resume(/* what the world did with the action */);
//! }
//! ```
//!
//! An event is deterministic: its request and the outcomes that it is given decide its actions and its answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use becalm_ir::{self as ir, End, Flow, Op, Step, StepId, VarId};

use crate::budget::gathered;
use crate::eval::tally;
use crate::facts::by_key;
use crate::{
    Action, Answer, Arrival, Context, EVENT_BUDGET, ExternalCall, Fault, Held, Outcome, Place, Routed, Scope, Value,
};

#[derive(Clone, Debug)]
pub struct Event<'p> {
    scope: Scope<'p>,
    /// The whole of its budget, which is renewed at each outcome.
    budget: usize,
    /// What is left of the flow that the event is in.
    steps: &'p [Step],
    end: &'p End,
    holds: BTreeMap<VarId, Held>,
    /// Set while the holds of an event that errored are being released.
    fault: Option<Fault>,
    has_called: bool,
    /// Whether the event may have changed some state since its `once`, or since it began if it has passed none.
    has_changed: bool,
    /// Whether it may have before its `once`. A workflow knows nothing of that, so only its client is told.
    changed_before_once: bool,
    /// The answer that the event came to, whatever its client is told.
    own_answer: Option<Answer>,
    /// The early answer, once it may be told.
    early_answer: Option<Answer>,
    /// The id of the second read of the `close` that the event is at, once the first has met the manifest.
    second_read: Option<StepId>,
    /// Set at a `once` if what follows it uses more than the budget can hand over.
    too_large: Option<Fault>,
    next: Next,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Next {
    Action {
        step: StepId,
        action: Action,
    },
    Answer(Answer),
    /// The event errored after a call or an early answer, or with a hold after a change. It keeps its holds and gets no
    /// further answer, since an error would pass for a refusal.
    Errored(Fault),
}

/// What became of an outcome. Unless it `Moved`, the event still asks for the same action.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Resumed {
    Moved,
    /// What was read is below the threshold of an `until`, or lacks part of the manifest of a `close`.
    NotYet,
    /// The step cannot have this outcome.
    Impossible,
}

/// Where a step sends its event.
enum Turn {
    Onward,
    /// The step begins again.
    Again,
    /// The step takes the arm for this outcome, with the value that the arm may bind.
    Arm(ir::Outcome, Option<Value>),
    Ask(Action),
    Answer(Answer),
    Stay(Resumed),
}

impl<'p> Event<'p> {
    pub fn start(context: Context<'p>, routed: Routed) -> Event<'p> {
        Event::start_with(context, routed, Arrival::default())
    }

    pub fn start_with(context: Context<'p>, routed: Routed, arrival: Arrival) -> Event<'p> {
        let request = &context.program.requests[routed.request];
        let budget = context.program.budget_factor() * EVENT_BUDGET;
        let mut scope = Scope::new(context);
        (scope.budget, scope.arrival) = (budget, arrival);
        for (param, arg) in request.params.iter().zip(routed.args) {
            scope.bind(*param, arg);
        }
        let Flow { steps, end } = &request.flow;
        let next = Next::Answer(Answer::unknown());
        let mut event = Event {
            scope,
            budget,
            steps,
            end,
            holds: BTreeMap::new(),
            fault: None,
            has_called: false,
            has_changed: false,
            changed_before_once: false,
            own_answer: None,
            early_answer: None,
            second_read: None,
            too_large: None,
            next,
        };
        let turn = event.begin_step();
        event.next = event.follow(turn);
        event
    }

    pub fn next(&self) -> &Next {
        &self.next
    }

    /// The step whose action is asked for.
    pub fn step(&self) -> Option<&'p Step> {
        self.steps.first().filter(|_| matches!(self.next, Next::Action { .. }))
    }

    /// How long the event may wait at its step, if that has a deadline.
    pub fn longest_wait(&self) -> Option<Duration> {
        let ir::Deadline { count, unit, .. } = self.step()?.op.deadline()?;
        let count = match count.kind {
            ir::ExprKind::Var(name) => self.scope.get(name)?.int(),
            _ => Scope::new(self.scope.context).eval(count).expect("it is a literal or a setting").int(),
        };
        Some(Duration::from_secs(count.saturating_mul(unit.seconds()).clamp(1, ir::Duration::MAX_SECONDS) as u64))
    }

    /// The end of the flow that the event is in. Once it has an answer, this tells which path it took.
    pub fn end(&self) -> &'p End {
        self.end
    }

    /// Whether the workflow has done something, or may have, that ending it would not undo. A call counts whatever its
    /// response was.
    pub fn has_effects(&self) -> bool {
        self.has_called || self.has_changed || self.early_answer.is_some()
    }

    /// What the event's client and its repeats are told, if the event has gone on past that.
    pub fn early_answer(&self) -> Option<&Answer> {
        self.early_answer.as_ref()
    }

    /// The answer that its `once` keeps, which repeats are given.
    pub fn own_answer(&self) -> Option<&Answer> {
        self.own_answer.as_ref()
    }

    /// Ends the event as a runtime error in its present step does.
    pub fn fail(&mut self, fault: Fault) {
        self.next = self.follow(Err(fault));
    }

    /// Ends the event at a merge whose key is gone, and which may have stored its facts. Only a split program can fail to know.
    pub fn fail_in_doubt(&mut self) {
        self.has_changed = true;
        self.fail(Fault::Expired);
    }

    /// The values that the event has bound so far.
    pub fn scope(&self) -> &Scope<'p> {
        &self.scope
    }

    /// How much of its budget the event has spent since its last outcome.
    pub fn spent(&self) -> usize {
        self.budget - self.scope.budget
    }

    /// What the `fold` that the event is at makes of a value. After a fault the state stays as it was.
    pub fn folded(&self, value: &Value) -> Result<Value, Fault> {
        let Some(Op::Fold { before, update, .. }) = self.step().map(|step| &step.op) else {
            panic!("the event is not at a fold")
        };
        let mut scope = self.scope.clone();
        scope.budget = self.budget;
        scope.bind(*before, value.clone());
        scope.send(update)
    }

    /// Takes the outcome of the action that was asked for, and goes on to the next action or the answer.
    pub fn resume(&mut self, outcome: Outcome) -> Resumed {
        let Next::Action { action, .. } = self.next.clone() else { return Resumed::Impossible };
        self.scope.budget = self.budget;
        let is_a_change = may_have_changed(&action, &outcome);
        let turn = match (self.fault, outcome) {
            (None, outcome) => self.finish_step(action, outcome),
            (Some(fault), Outcome::Done) => Ok(Turn::Answer(fault.into())),
            (Some(_), _) => return Resumed::Impossible,
        };
        match &turn {
            Ok(Turn::Stay(why)) => return *why,
            Ok(Turn::Arm(outcome, _)) if self.steps[0].arm(outcome).is_none() => return Resumed::Impossible,
            _ => self.has_changed |= is_a_change && matches!(turn, Ok(_) | Err(Fault::Expired)),
        }
        self.next = self.follow(turn);
        Resumed::Moved
    }

    /// Takes this turn and the following ones, until one needs the world or ends the event.
    fn follow(&mut self, mut turn: Result<Turn, Fault>) -> Next {
        loop {
            match turn {
                Ok(Turn::Onward) => self.steps = &self.steps[1..],
                Ok(Turn::Again) => {}
                Ok(Turn::Arm(outcome, value)) => {
                    let arm = self.steps[0].arm(&outcome).expect("every outcome that can happen has an arm");
                    if let (Some(name), Some(value)) = (arm.binds, value) {
                        self.scope.bind(name, value);
                    }
                    (self.steps, self.end) = (&arm.flow.steps, &arm.flow.end);
                }
                Ok(Turn::Ask(action)) => {
                    return Next::Action { step: self.second_read.unwrap_or(self.steps[0].id), action };
                }
                Ok(Turn::Answer(answer)) => return self.tell(answer),
                Ok(Turn::Stay(_)) => unreachable!("only an outcome can leave an event where it is"),
                Err(fault) if self.has_called || self.early_answer.is_some() => return Next::Errored(fault),
                Err(_) if self.has_changed && self.holds.is_empty() => return self.tell(Answer::partly_done()),
                Err(fault) if self.has_changed => return Next::Errored(fault),
                Err(fault) if self.holds.is_empty() => return self.tell(fault.into()),
                Err(fault) => {
                    self.fault = Some(fault);
                    let holds = std::mem::take(&mut self.holds).into_values().collect();
                    return Next::Action { step: self.steps[0].id, action: Action::Release(holds) };
                }
            }
            turn = self.begin_step();
        }
    }

    fn tell(&mut self, answer: Answer) -> Next {
        self.own_answer = Some(answer.clone());
        Next::Answer(if self.changed_before_once && answer.denies_effects { Answer::partly_done() } else { answer })
    }

    /// Evaluates the next step as far as that can be done without the world.
    fn begin_step(&mut self) -> Result<Turn, Fault> {
        let Some(step) = self.steps.first() else { return self.answer(self.end).map(Turn::Answer) };
        let scope = &mut self.scope;
        let divert = |leaves| if leaves { Turn::Arm(ir::Outcome::Diverted, None) } else { Turn::Onward };
        Ok(Turn::Ask(match &step.op {
            Op::Let { name, value } => {
                let value = scope.eval(value)?;
                scope.bind(*name, value);
                return Ok(Turn::Onward);
            }
            Op::Narrow { pattern, value } => {
                let value = scope.eval(value)?;
                return Ok(divert(!scope.matches(pattern, &value)));
            }
            Op::If { condition } => return Ok(divert(scope.eval(condition)?.bool())),
            Op::Merge(merge) => {
                let facts =
                    scope.collect(&merge.clauses, ir::Expr::size_of(merge.expressions()), |scope| scope.fact(merge))?;
                Action::Merge { state: merge.state, facts: by_key(facts.into_iter().flatten()) }
            }
            Op::Read { state, key, clauses, .. } => {
                let size = ir::Clause::size_of_loop(clauses, &[&key.value]);
                let keys = scope.collect(clauses, size, |scope| scope.send(&key.value))?;
                Action::Read { state: *state, keys: keys.into_iter().collect() }
            }
            Op::Close { state, key, .. } => Action::Read { state: *state, keys: [scope.send(&key.value)?].into() },
            Op::Once { identity, role, key, .. } => {
                let identity = identity.iter().map(|part| scope.send(part)).collect::<Result<_, _>>()?;
                let key = scope.send(&key.value)?;
                self.too_large = scope.send_values_for(&ir::expressions(&self.steps[1..], self.end)).err();
                self.changed_before_once = std::mem::take(&mut self.has_changed);
                Action::Once { identity, role: *role, key }
            }
            Op::Seal { state, key, .. } => Action::Seal { state: *state, key: scope.send(&key.value)? },
            Op::Take { amount, state, key, clauses, .. } => {
                let size = ir::Clause::size_of_loop(clauses, &[&key.value, amount]);
                let amounts =
                    scope.collect(clauses, size, |scope| Ok((scope.send(&key.value)?, scope.send(amount)?)))?;
                if amounts.iter().any(|(_, amount)| amount.int() < 0) {
                    return Err(Fault::NegativeAmount);
                }
                let amounts = tally(amounts)?.into_iter().map(|(key, amount)| (key, amount.int())).collect();
                Action::Take { state: *state, amounts }
            }
            Op::Fold { state, key, update, .. } => {
                scope.send_values_for(&[update])?;
                Action::Fold { state: *state, key: scope.send(&key.value)? }
            }
            Op::Call { service, args, .. } => {
                scope.send_values_for(&ir::expressions_after(self.steps, self.end))?;
                let call = ExternalCall::new(scope, *service, args)?;
                self.has_called = true;
                Action::Call(call)
            }
            Op::Commit { holds } => {
                // Every note comes first, so that a fault in one finds all of the holds still to be released.
                let notes = holds.iter().map(|(_, note)| note.as_ref().map(|note| scope.send(note)).transpose());
                let notes = notes.collect::<Result<Vec<_>, _>>()?;
                Action::Commit(holds.iter().map(|(hold, _)| self.give_up(hold)).zip(notes).collect())
            }
            Op::Erase { role, key, .. } => Action::Erase { role: *role, key: scope.send(&key.value)? },
            Op::Early(answer) => Action::Early(self.answer(answer)?),
            Op::Release { holds } => Action::Release(holds.iter().map(|hold| self.give_up(hold)).collect()),
        }))
    }

    fn finish_step(&mut self, action: Action, outcome: Outcome) -> Result<Turn, Fault> {
        let step = &self.steps[0];
        let (name, value) = match (&step.op, action, outcome) {
            (Op::Merge(_) | Op::Commit { .. } | Op::Release { .. } | Op::Erase { .. }, _, Outcome::Done) => {
                return Ok(Turn::Onward);
            }
            (_, Action::Early(answer), Outcome::Done) => {
                self.early_answer = Some(answer);
                return Ok(Turn::Onward);
            }
            (Op::Once { .. }, _, Outcome::Done) => return self.too_large.map_or(Ok(Turn::Onward), Err),
            (Op::Once { .. }, _, Outcome::Repeat(answer)) => return Ok(Turn::Answer(answer)),
            (op, _, Outcome::Expired) => {
                let program = self.scope.context.program;
                if !program.may_lose_its_answer(op) && program.expiring_state(op).is_none() {
                    return Ok(Turn::Stay(Resumed::Impossible));
                } else if let Op::Once { .. } = op {
                    return Ok(Turn::Answer(Answer::gone()));
                }
                self.second_read = None;
                return step
                    .arm(&ir::Outcome::Expired)
                    .map(|_| Turn::Arm(ir::Outcome::Expired, None))
                    .ok_or(Fault::Expired);
            }
            (_, Action::Read { keys, .. }, Outcome::Values(values)) if values.keys().eq(&keys) => {
                return self.finish_read(values);
            }
            (Op::Read { name, .. }, _, Outcome::Final { contents, note }) => {
                self.scope.bind(*name, contents);
                return Ok(Turn::Arm(ir::Outcome::Sealed, Some(note)));
            }
            (Op::Seal { name, .. }, Action::Seal { state, key }, Outcome::Value(contents)) => {
                self.holds.insert(*name, Held::Key { step: step.id, state, key });
                (name, contents)
            }
            (Op::Take { name, .. }, Action::Take { state, amounts }, Outcome::Done) => {
                let held = amounts.iter().map(|(key, amount)| (key.clone(), Value::Int(*amount))).collect();
                self.holds.insert(*name, Held::Units { step: step.id, state, amounts });
                (name, Value::Map(held))
            }
            (Op::Fold { before, after, .. }, _, Outcome::Value(value)) => {
                let folded = self.folded(&value)?;
                self.scope.bind(*before, value);
                (after, folded)
            }
            (Op::Call { service, name, .. }, _, Outcome::Answered { name: given, body }) => {
                if given != self.scope.context.program.services[*service].answers[0].name {
                    return Ok(Turn::Arm(ir::Outcome::Answer(given), Some(body)));
                }
                (name, body)
            }
            (Op::Merge(_) | Op::Seal { .. }, _, Outcome::Sealed) => return Ok(Turn::Arm(ir::Outcome::Sealed, None)),
            (_, _, Outcome::Short(keys)) => return Ok(Turn::Arm(ir::Outcome::Short, Some(Value::Set(keys)))),
            (_, _, Outcome::Full | Outcome::AllFull) => return Ok(Turn::Arm(ir::Outcome::Full, None)),
            (_, _, Outcome::Late) => return Ok(Turn::Arm(ir::Outcome::Late, None)),
            (_, _, Outcome::Busy) => return Ok(Turn::Arm(ir::Outcome::Busy, None)),
            (_, _, Outcome::Unavailable) => return Ok(Turn::Arm(ir::Outcome::Unavailable, None)),
            _ => return Ok(Turn::Stay(Resumed::Impossible)),
        };
        self.scope.bind(*name, value);
        Ok(Turn::Onward)
    }

    fn finish_read(&mut self, values: BTreeMap<Value, Value>) -> Result<Turn, Fault> {
        let only = |values: BTreeMap<Value, Value>| values.into_values().next().expect("one key was read");
        let scope = &mut self.scope;
        match &self.steps[0].op {
            Op::Read { clauses, name, until, .. } => {
                scope.bind(*name, if clauses.is_empty() { only(values) } else { gathered(Value::Map(values))? });
                match until {
                    Some(threshold) if !scope.eval(threshold)?.bool() => Ok(Turn::Stay(Resumed::NotYet)),
                    _ => Ok(Turn::Onward),
                }
            }
            Op::Close { path, item, identity, manifest, name, .. } => {
                let path = scope.path(path, Scope::eval)?;
                let manifest = scope.eval(manifest.as_ref().expect("`check` asks for a manifest"))?;
                let manifest = manifest.elements();
                let (mut found, mut named) = (BTreeSet::new(), BTreeSet::new());
                for element in elements_at(&only(values), &path) {
                    scope.turn(ir::Expr::size_of([identity]))?;
                    scope.bind(*item, element.clone());
                    let identity = scope.keep(identity)?;
                    if manifest.contains(&&identity) {
                        found.insert(identity);
                        named.insert(element.clone());
                    }
                }
                if found.len() < manifest.len() {
                    return Ok(Turn::Stay(Resumed::NotYet));
                }
                let is_first_read = self.second_read.take().is_none();
                if named.len() > found.len() {
                    return Ok(Turn::Arm(ir::Outcome::Conflict, None));
                }
                if is_first_read && let Some(id) = scope.context.program.second_read(&self.steps[0]) {
                    self.second_read = Some(id);
                    return Ok(Turn::Again);
                }
                scope.bind(*name, Value::Set(named));
                Ok(Turn::Onward)
            }
            _ => unreachable!("no other step reads"),
        }
    }

    fn give_up(&mut self, hold: &ir::Hold) -> Held {
        self.holds.remove(&hold.name).expect("`check` lets each hold be settled once")
    }

    fn answer(&mut self, end: &'p End) -> Result<Answer, Fault> {
        Ok(match end {
            End::Done { .. } => self.early_answer.clone().expect("`check` lets only a path that has answered end so"),
            End::Reply { status, body, .. } => {
                Answer::new(*status, self.scope.reply(body)?.to_json(&body.ty, self.scope.context.program))
            }
            End::Error { status, code, detail, .. } => Answer::problem(*status, code, self.scope.send(detail)?.text()),
        })
    }
}

/// Whether a step that has had this outcome without a fault may have changed some state for good.
fn may_have_changed(action: &Action, outcome: &Outcome) -> bool {
    let is_empty = |held: &Held| matches!(held, Held::Units { amounts, .. } if amounts.is_empty());
    match (action, outcome) {
        (Action::Merge { facts, .. }, Outcome::Done) => !facts.is_empty(),
        (Action::Merge { facts, .. }, Outcome::Sealed | Outcome::Full | Outcome::Expired) => facts.len() > 1,
        (Action::Fold { .. }, _) => *outcome != Outcome::Expired,
        (Action::Erase { .. }, _) => true,
        (Action::Commit(holds), _) => !holds.iter().all(|(held, _)| is_empty(held)),
        _ => false,
    }
}

/// The elements of the set at the end of a path. There are none under a key that a map lacks.
fn elements_at<'v>(value: &'v Value, path: &[Place]) -> Vec<&'v Value> {
    let set = path.iter().try_fold(value, |value, place| match place {
        Place::Field(index) => Some(&value.fields()[*index]),
        Place::Entry(key) => value.map().get(key),
    });
    set.map(Value::elements).unwrap_or_default()
}
