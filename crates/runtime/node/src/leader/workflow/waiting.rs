//! Workflows that wait for something that may never come: how they leave memory, and what an operator can do.

use super::call::{Attempt, idempotency_key};
use super::operator::effects::Keys;
use super::steps::GIVE_UP;
use super::{Body, ReplayedWorkflow, SchedulerState, State, Workflow, hex};
use crate::consensus::Answer;
use crate::consensus::Name;
use crate::consensus::journal::Intent;
use crate::env::Env;
use crate::leader::Context;
use crate::leader::suspended::{Notes, Reminder, StoredJournal, last_deadline};
use crate::sim_hooks::covered;
use crate::{LastRead, Micros, Next, Op, Reply, SECOND, StuckCall, Time, WaitsFor, WorkflowSummary};

/// How long a workflow has gone without progress, and how far its retries have backed off.
#[derive(Clone, Copy)]
pub struct WaitHistory {
    pub since: Time,
    /// The number of attempts that have failed since then.
    failures: u32,
    /// Whether it waits for a shard that has been found dead, and so is given no time to answer.
    is_in_vain: bool,
}

/// A number of failures that is enough to take any backoff to its limit.
const MANY_FAILURES: u32 = 16;
/// What takes longer than this is waiting for a frozen key or an operator, or for a shard that is down.
pub const TIME_TO_ANSWER: Micros = 3 * SECOND;

const ONE_TRY: Micros = SECOND / 10;

const MOST_BYTES_LISTED: usize = 1000;

impl WaitHistory {
    pub(super) fn new(now: Time, is_long: bool) -> WaitHistory {
        let failures = if is_long { MANY_FAILURES } else { 0 };
        WaitHistory { since: now, failures, is_in_vain: false }
    }

    /// Counts a failure, and returns the pause before the next attempt, by exponential backoff.
    pub(super) fn next_pause(&mut self, first: Micros, longest: Micros) -> Micros {
        let pause = (first << self.failures).min(longest);
        self.failures = MANY_FAILURES.min(self.failures + 1);
        pause
    }
}

impl Workflow {
    /// Whether the workflow could be dropped from memory and replayed later, with nothing lost or left undone. A call
    /// may be in flight, since its response resumes the workflow. Whatever else it has sent, a look sends again.
    pub fn can_be_dropped(&self) -> bool {
        let only_waits = match &self.state {
            State::Calling(_, calling) => !matches!(calling.attempt, Attempt::Timing { .. }),
            // A watermark would pass the id of a take that was suspended. One that gives up has no need to be.
            State::Working { give_up_at, .. } => give_up_at.is_none() || self.journal.suspended,
            State::Settling { until, .. } => *until == Time::MAX,
            State::Checking { .. }
            | State::Confirming { .. }
            | State::Doubting { .. }
            | State::Held { .. }
            | State::HeldAnswer { .. }
            | State::Watching { .. }
            | State::Answering(_)
            | State::Answered => true,
            State::Blocked => self.journal.suspended || !self.awaits_a_missing_state(),
            State::Running
            | State::Ready { .. }
            | State::Logging(_)
            | State::Queued { .. }
            | State::Peeking { .. }
            | State::AwaitingRoom { .. }
            | State::Retiming(..) => false,
        };
        only_waits && self.obligations.unsent.is_empty() && !self.has_forced_intent
    }

    /// Whether the workflow needs an answer from some shard, which it would have to ask for again if it were dropped.
    pub fn awaits_a_shard(&self) -> bool {
        let has_asked = matches!(self.state, State::Working { .. } | State::Checking { .. } | State::Confirming { .. });
        let is_probing = matches!(&self.state, State::Calling(_, calling) if calling.probe().is_some());
        has_asked || is_probing || !self.has_no_settlements()
    }

    /// A shard is given time to answer, or a slow one never could.
    fn may_be_suspended(&self, now: Time) -> bool {
        let will_give_up = matches!(self.state, State::Working { give_up_at: Some(_), .. });
        let has_had_time = self.wait.is_in_vain || now >= self.wait.since + TIME_TO_ANSWER;
        self.can_be_dropped() && !will_give_up && (!self.awaits_a_shard() || has_had_time)
    }

    /// Whether the workflow waits for a shard that has answered nobody for as long as a step would wait for it. A step gets
    /// one try of its own first.
    pub fn awaits_a_dead_shard(&self, cx: &mut Context) -> bool {
        let now = cx.env.now;
        let rpcs = match &self.state {
            State::Working { rpc, .. } if now >= self.wait.since + ONE_TRY => std::slice::from_ref(rpc),
            State::Settling { .. } | State::Answering(_) | State::Answered => &self.settlement_rpcs,
            _ => &[],
        };
        !self.journal.suspended && rpcs.iter().any(|&rpc| cx.caller.awaits_a_receiver_failing_for(rpc, GIVE_UP, now))
    }

    /// Gives up the step that waits for a dead shard if it may, and otherwise lets the workflow be suspended.
    pub fn lose_patience(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        covered("no time given to a dead shard");
        match self.state {
            State::Working { give_up_at: Some(_), .. } if !self.must_await_bars(cx, shared) => self.give_up(cx, shared),
            _ => self.wait.is_in_vain = true,
        }
    }

    /// Whether what the workflow has asked of other shards is getting done, however slowly. A look begins that afresh, so if
    /// it were cut short now, it might be each time.
    pub fn is_advancing(&self, cx: &mut Context) -> bool {
        let step = match self.state {
            State::Working { rpc, .. } | State::Checking { rpc, .. } => Some(rpc),
            _ => None,
        };
        let mut rpcs = step.iter().chain(&self.settlement_rpcs);
        rpcs.any(|&rpc| cx.caller.has_advanced_within(rpc, TIME_TO_ANSWER, cx.env.now))
    }

    /// Whether the workflow should leave memory now. One that is only being looked at leaves as soon as it may.
    ///
    /// A merge leaves only if memory `is_short`, because one that is begun again needs every replica to say `full`.
    pub fn should_be_suspended(&self, now: Time, suspend_after: Micros, is_short: bool) -> bool {
        let suspend_after =
            if self.has_answered_early() && self.is_idle() { suspend_after.min(SECOND) } else { suspend_after };
        let has_waited = now >= self.wait.since + suspend_after && !self.is_merging();
        (is_short && !self.is_holding_up() || has_waited || self.journal.suspended && self.waiters.is_empty())
            && self.may_be_suspended(now)
    }

    fn is_merging(&self) -> bool {
        matches!(self.obligations.pending, Some((_, Intent::Op { op: Op::Merge { .. }, .. })))
    }

    /// An estimate of the work that it takes to replay the workflow.
    pub fn work_estimate(&self) -> usize {
        self.journal.bytes + self.body.memory_estimate()
    }

    /// The read that fell short, if the workflow waits at a threshold.
    pub fn watched(&self) -> Option<&LastRead> {
        if let (State::Watching { .. }, Body::Flow(flow)) = (&self.state, &self.body) {
            Some(flow.last_read())
        } else {
            None
        }
    }

    /// The keys of the read at which the flow stands, even if a held shard keeps it from being made.
    fn reading(&self) -> Option<Keys> {
        let Body::Flow(flow) = &self.body else { return None };
        let LastRead { table, seen, .. } = flow.last_read();
        (!seen.is_empty()).then(|| Keys::new(*table, seen.iter().map(|it| (&it.key, None))))
    }

    /// Whether the workflow's last attempt has failed, and no client is waiting for the next.
    pub fn is_idle(&self) -> bool {
        let between_attempts = match &self.state {
            State::Calling(_, calling) => matches!(calling.attempt, Attempt::BackingOff { .. }),
            state => {
                matches!(
                    state,
                    State::Watching { .. }
                        | State::Doubting { .. }
                        | State::Held { .. }
                        | State::HeldAnswer { .. }
                        | State::Blocked
                )
            }
        };
        between_attempts && self.waiters.is_empty() && self.has_no_settlements()
    }

    /// Prepares the workflow to be dropped from memory, moving its journal to the store. `journal` is needed unless it
    /// is suspended already.
    pub fn suspend(&self, cx: &mut Context, shared: &mut SchedulerState, journal: Option<&[u8]>) {
        assert!(self.can_be_dropped() && self.journal.suspended == journal.is_none());
        self.stop_waiting(cx, shared);
        self.settlement_rpcs.iter().for_each(|&rpc| cx.caller.cancel(cx.env, rpc));
        cx.env.services.end_promises(self.id);
        let claims = self.obligations.claims(cx.env);
        claims.locks.iter().for_each(|(key, _)| shared.locks.leave_to_store(key));
        if let Some(journal) = journal {
            covered("workflow suspended");
            let reminder = Reminder {
                workflow: self.id.number,
                journal_bytes: journal.len(),
                work: self.work_estimate(),
                is_calling: self.is_at_a_call(),
                deadline: match self.state {
                    State::Watching { step, .. } => self.deadline_at(step),
                    _ => self.obligations.deadline.and_then(|_| last_deadline(journal)),
                },
                // A clock that has leapt would say days, and the long pause that follows could outlast a call's retries.
                waited: cx.env.now.since(self.wait.since).min(cx.env.config.tuning.suspend_after) / SECOND,
            };
            let notes = Notes {
                owes: !self.has_no_settlements(),
                has_lost_a_hold: self.has_lost_a_hold,
                call: self.call_note(shared),
            };
            shared.suspended.put(cx, reminder, &self.name, StoredJournal { bytes: journal.into(), notes }, claims);
            if !self.is_answered() {
                let withheld = self.untold_answer().map(|reply| Answer::Withheld(self.id.number, reply));
                let answer = withheld.or_else(|| self.early_answer_to_store());
                cx.proposer.put(self.name.clone(), &answer.unwrap_or(Answer::Suspended(self.id.number)));
            }
        }
        shared.suspended.note(self.summary(cx.env, shared, cx.env.now));
    }

    /// Moves a suspended workflow's journal back into memory. This must come before anything is added to the journal.
    ///
    /// Its answer key may say "suspended" until it replies. That is harmless, because `admit` looks among the running
    /// workflows before it reads that key.
    pub(super) fn unsuspend(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        if std::mem::take(&mut self.journal.suspended) {
            covered("workflow unsuspended");
            shared.suspended.take(cx, self.id, self.obligations.claims(cx.env));
            if let Some(reply) = self.untold_answer() {
                self.store_answer(cx, &reply);
            }
        }
    }

    /// The answer that was stored with a decision, until it is told.
    fn untold_answer(&self) -> Option<Reply> {
        match &self.body {
            Body::Ending(reply) if self.is_answer_stored && !self.is_answered() => Some(reply.clone()),
            _ => None,
        }
    }

    /// Whether an operator may cancel or abandon the workflow now. Nothing can undo an external call, so a workflow that has made
    /// one is left to finish unless it never can. Any other effect that has begun is finished first, which takes no
    /// operator.
    pub(super) fn may_be_ended(&self, env: &Env, shared: &SchedulerState) -> bool {
        let is_waiting = matches!(
            self.state,
            State::Working { .. }
                | State::Checking { .. }
                | State::Confirming { .. }
                | State::Queued { .. }
                | State::AwaitingRoom { .. }
                | State::Watching { .. }
                | State::Blocked
        );
        let is_held = matches!(self.state, State::Held { .. }) && self.obligations.unsent.is_empty();
        (is_waiting || is_held) && self.has_nothing_to_finish(env, shared)
    }

    /// Whether an operator should hear of this workflow.
    pub fn is_in_trouble(&self, env: &Env, now: Time) -> bool {
        match &self.state {
            State::Calling(_, calling) => calling.stuck(env, now, self).is_some(),
            state => matches!(state, State::Blocked),
        }
    }

    pub fn summary(&self, env: &Env, shared: &SchedulerState, now: Time) -> WorkflowSummary {
        let (waits_for, stuck_call) = match &self.state {
            State::Calling(_, calling) | State::Retiming(_, calling) => (WaitsFor::Call, calling.stuck(env, now, self)),
            State::Logging(Some((_, Op::Call { .. }))) => (WaitsFor::Call, None),
            // Until its halt is committed, the next leader may find another outcome, and go on.
            _ if self.may_have_an_unlogged_stop() => (WaitsFor::Shard, None),
            _ if matches!(self.body, Body::Errored) => (WaitsFor::Operator, None),
            State::Blocked => (WaitsFor::Program, None),
            State::Working { .. } if self.is_stranded_at_a_fold(env) => (WaitsFor::Program, None),
            State::Watching { .. } | State::Checking { .. } => (WaitsFor::Data, None),
            State::Working { .. } if self.obligations.pending.is_none() => (WaitsFor::Data, None),
            _ => (WaitsFor::Shard, None),
        };
        self.summary_of(env, shared, waits_for, stuck_call, self.may_be_ended(env, shared))
    }

    fn summary_of(
        &self,
        env: &Env,
        shared: &SchedulerState,
        waits_for: WaitsFor,
        stuck_call: Option<StuckCall>,
        may_be_ended: bool,
    ) -> WorkflowSummary {
        let (key, identity) = Name::of_answer(&self.name);
        WorkflowSummary {
            workflow: self.id.number.0,
            partition: self.id.partition,
            group: shared.group.index,
            version: self.version,
            key: abridged(key),
            identity: abridged(identity),
            waits_for,
            holds: self.obligations.holds().count(),
            units: Vec::new(),
            open_takes: self.open_takes(env),
            calls: self
                .obligations
                .calls
                .iter()
                .map(|&step| {
                    idempotency_key(&env.config.cluster, env.config.layout.seed, Name::request_of(&self.name), step)
                })
                .collect(),
            suspended: self.journal.suspended,
            effects: self.listed_effects(env, shared),
            takes: self.obligations.takes().map(|keys| keys.listed(env)).collect(),
            seals: self.obligations.seals().map(|keys| keys.listed(env)).collect(),
            pending_take: self.obligations.pending_take().map(|it| Keys::of_take(it).listed(env)),
            next_increment: self.next_increment.as_ref().map(|keys| keys.listed(env)),
            reading: self.reading().map(|keys| keys.listed(env)),
            increments: self.begun_increments(),
            is_changing_a_counter: self.is_changing_a_counter(shared),
            may_have_an_unlogged_stop: self.may_have_an_unlogged_stop(),
            may_be_storing_old_tags: !self.obligations.reads_old_tags && self.obligations.is_storing(),
            effects_digest: self.effects_digest(shared),
            may_be_cancelled: may_be_ended && !self.has_effects(shared),
            may_be_abandoned: may_be_ended && self.has_effects(shared),
            stuck_call: stuck_call.or_else(|| self.stranded_call(env, shared).filter(|_| waits_for != WaitsFor::Shard)),
            decision_waits_for: None,
            bar: self.bar_at_its_take(env, shared),
        }
    }
}

/// The hex of a key or an identity, cut short if it is long. Clients choose them, and a page of a listing is sent whole.
pub fn abridged(bytes: &[u8]) -> String {
    if bytes.len() > MOST_BYTES_LISTED { hex(&bytes[..MOST_BYTES_LISTED]) + "..." } else { hex(bytes) }
}

impl ReplayedWorkflow {
    /// Summarises a suspended workflow without resuming it.
    pub fn summary(self, cx: &Context, shared: &SchedulerState, now: Time) -> WorkflowSummary {
        let (env, workflow) = (&*cx.env, &self.workflow);
        let (waits_for, stuck_call) = match self.next {
            Some(Next::Perform(_, op)) if workflow.obligations.pending.is_some() => {
                match workflow.calling(env, shared, op, Attempt::Inherited) {
                    Some(calling) => (WaitsFor::Call, calling.stuck(env, now, workflow)),
                    _ => (WaitsFor::Shard, None),
                }
            }
            Some(Next::Reply(_) | Next::RuntimeError(_)) => {
                return workflow.summary_of(env, shared, WaitsFor::Shard, None, false);
            }
            Some(_) => (WaitsFor::Data, None),
            None if matches!(workflow.body, Body::Errored) => (WaitsFor::Operator, None),
            None => (WaitsFor::Program, None),
        };
        // Without its version, only the store shows that a workflow has answered and merely owes a settlement.
        let has_answered = || {
            let stored = cx.answer_in(&workflow.name, cx.proposer.read_once(cx.disk, &workflow.name));
            matches!(stored, Some(Answer::Given(..) | Answer::Withheld(..))) && !workflow.is_at_a_call()
        };
        let may_be_ended =
            workflow.has_nothing_to_finish(env, shared) && !(waits_for == WaitsFor::Program && has_answered());
        workflow.summary_of(env, shared, waits_for, stuck_call, may_be_ended)
    }
}
