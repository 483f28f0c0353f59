//! A call to an external service: sent again under one idempotency key, with one body, until a response resolves it.
//!
//! Once the service may have forgotten the key, another attempt could take effect a second time. So two of the shard's
//! clocks must have only just said that the call is still *young*: that its age is below `retry_for`. For the first
//! attempt, the packet that committed it usually does; any other waits for a ReadIndex round.
//!
//! An attempt also needs a place in its service's window. It waits for that first, and asks the clocks only once it has
//! one, so nothing comes between their readings and the sending.
//!
//! A call is *in doubt* unless it is known to be [unsent](super::unsent). A refusal may then speak only of the
//! attempt that got it, so the program can demand a header which shows that it is the saved result for the key.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{SchedulerState, State, Workflow};
use crate::bytes::encode;
use crate::caller::{RpcId, WAIT_LEASE};
use crate::calls::services::{Ticket, Urgency};
use crate::clocks::{ClockReadings, slack};
use crate::consensus::Name;
use crate::consensus::journal::{Intent, JournalEntry};
use crate::env::Env;
use crate::leader::Context;
use crate::leader::proposer::Then;
use crate::sim_hooks::{Bug, covered, planted};
pub use crate::stored::frozen::{hex, idempotency_key};
use crate::{
    Call, CallId, Effect, LackedKey, MILLISECOND, Micros, Op, Outcome, SECOND, StepId, StuckCall, Time, Unresolved,
    WorkflowId,
};

const FIRST_BACKOFF: Micros = 50 * MILLISECOND;
/// The first pause is cut to this if no response came. One broken connection says nothing of a service's load, and a client waits.
const BACKOFF_AFTER_ONE_LOSS: Micros = 5 * MILLISECOND;
/// After this long, what the clocks said in a ReadIndex round is out of date.
const ROUND_LIMIT: Micros = SECOND;
/// How often a call that waits for a handover looks whether that has been called off.
const HANDOVER_PAUSE: Micros = 100 * MILLISECOND;
const STUCK_AFTER: Micros = 60 * SECOND;

pub struct Calling {
    pub call: Call,
    id: CallId,
    pub key: String,
    /// The keys of other calls that the workflow may have made, in what a forced recovery forgot.
    forgotten_calls: Vec<String>,
    may_have_been_decided: bool,
    pub resolves: fn(u16, &[u8]) -> bool,
    pub since: ClockReadings,
    /// The readings that this leader had when it last asked for a ReadIndex round.
    pub asked: ClockReadings,
    pub retry_for: Micros,
    /// Why this node makes no attempt, if it has no key for the call's account and address.
    pub lacks: Option<Box<LackedKey>>,
    /// Whether no attempt is made, because the workflow is halted, has lost a hold in a forced recovery, or has logged
    /// a call to an address that may not be sent.
    pub is_left_to_operator: bool,
    /// Whether the journal says that the workflow is halted.
    is_halted: bool,
    pub attempt: Attempt,
    /// Whether the service may have yet to hear of the call, so that its next attempt counts as the first.
    may_be_unsent: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Attempt {
    /// No leader has made an attempt yet.
    First {
        timer_restarted: bool,
    },
    /// The attempt waits to hear that the workflow's keys were not released in what a forced recovery forgot.
    Probing {
        rpc: RpcId,
    },
    /// The attempt waits for a place in its service's window.
    Queued,
    /// The attempt has a place, and waits for clock readings from this ReadIndex round or a later one.
    Timing {
        round: u64,
        until: Time,
    },
    /// An earlier leader, or this one before it suspended the workflow, may have made an attempt.
    Inherited,
    Sent,
    BackingOff {
        until: Time,
    },
}

impl Attempt {
    pub(super) fn deadline(self) -> Time {
        match self {
            Attempt::Timing { until, .. } | Attempt::BackingOff { until } => until,
            Attempt::First { .. } | Attempt::Inherited | Attempt::Probing { .. } | Attempt::Queued | Attempt::Sent => {
                Time::MAX
            }
        }
    }
}

impl Workflow {
    /// Puts the pending call together from its intent and from `op`, which the body asks for. `None` if no call is pending.
    pub(super) fn calling(&self, env: &Env, shared: &SchedulerState, op: Op, attempt: Attempt) -> Option<Calling> {
        let Some((step, Intent::Call { since })) = self.obligations.pending else { return None };
        let Op::Call { mut call, retry_seconds, resolves } = op else { return None };
        let request = Name::request_of(&self.name);
        let key_of = |step| idempotency_key(&env.config.cluster, env.config.layout.seed, request, step);
        let lacks = env.credentials.authorize(&mut call, &self.secrets, &shared.pairings).err();
        let may_have_been_decided = self.may_have_forgotten_decisions(shared);
        let is_unsent = matches!(attempt, Attempt::First { .. });
        Some(Calling {
            call: *call,
            id: shared.call_id(self.id, step),
            key: key_of(step),
            forgotten_calls: self.forgotten_calls(shared).into_iter().map(key_of).collect(),
            may_have_been_decided,
            resolves,
            since,
            asked: since,
            retry_for: retry_seconds.saturating_mul(SECOND),
            lacks,
            // A suspended workflow is listed before a look has halted it.
            is_left_to_operator: self.obligations.is_halted
                || may_have_been_decided
                || self.has_forced_intent
                || self.body.leaves_call_to_operator()
                || self.was_released == Some(true),
            is_halted: self.obligations.is_halted,
            attempt,
            // The last leader may have queued it. It would not have suspended it then.
            may_be_unsent: is_unsent || !self.journal.suspended,
        })
    }

    /// Begins a call whose intent is committed.
    pub(super) fn call(&mut self, cx: &mut Context, shared: &mut SchedulerState, step: StepId, calling: Box<Calling>) {
        if planted(Bug::InheritedCallIsNotInDoubt) {
            self.note_new_call(shared, step);
        }
        shared.unsent_calls.has_calls = true;
        if calling.looks_old_already(cx.env) {
            return self.restart_call_timer(cx, shared, step, calling);
        }
        self.state = State::Calling(step, calling);
        self.attempt_call(cx, shared);
    }

    /// Logs a new start time for a call that has not been sent yet. A leader that has just woken may have taken the
    /// first from stale clock readings, which makes the call look old. This is done at most once: with a fast clock
    /// every new start would look old too, and the call would never be sent.
    fn restart_call_timer(
        &mut self,
        cx: &mut Context,
        shared: &mut SchedulerState,
        step: StepId,
        mut calling: Box<Calling>,
    ) {
        covered("call timer restarted");
        (calling.since, calling.attempt) = (cx.env.clocks.latest(cx.env.now), Attempt::First { timer_restarted: true });
        self.log_start(cx, shared, calling.since);
        self.state = State::Retiming(step, calling);
        cx.proposer.then(Then::Committed(self.id));
    }

    fn log_start(&mut self, cx: &mut Context, shared: &mut SchedulerState, since: ClockReadings) {
        self.log(cx, shared, &encode(&JournalEntry::TimerRestarted(since)));
        self.obligations.restart_timer(since).expect("the call is pending");
    }

    /// Begins an attempt at a call that is in the committed journal. An expired or withheld call only backs off.
    pub(super) fn attempt_call(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        // As a retry it could keep its holds for long, in the queue of a service that has not heard of it.
        if let State::Calling(_, calling) = &mut self.state
            && cx.env.services.has_never_sent(calling.id)
        {
            covered("unsent attempt made again as the first");
            calling.may_be_unsent = true;
        }
        let (must_probe_before_call, may_be_postponed) = (self.must_probe_before_call(shared), self.may_be_postponed());
        let must_await_handover = self.must_await_handover(shared);
        let State::Calling(step, calling) = &mut self.state else { return };
        let (env, id) = (&mut *cx.env, shared.call_id(self.id, *step));
        let has_a_client = self.obligations.early_answer.is_none();
        let has_holds = has_a_client && self.obligations.holds().next().is_some();
        let is_holding_up = has_holds && calling.may_be_unsent;
        let is_first = matches!(calling.attempt, Attempt::First { .. }) || self.unsent.is_some_and(|it| !it.was_tried);
        let urgency = match () {
            _ if is_holding_up => Urgency::First,
            // Calls that follow an answer leave at least half of their window's places to other services.
            _ if is_first && !has_a_client => Urgency::Awaited,
            _ if !has_a_client => env.services.failures.urgency_in_background(id),
            _ if is_first => Urgency::First,
            // A caller that is still waiting asks again before its lease is over.
            _ if env.now < self.asked_at + 3 * WAIT_LEASE => Urgency::Awaited,
            _ => env.services.failures.urgency_in_background(id),
        };
        let (service, resolves, body_bytes) = (calling.call.service, calling.resolves, calling.call.body.len());
        let (workflow, abridger, half_over_at) = (self.id, self.body.abridger(), calling.half_over_at(env));
        let ticket = Ticket {
            id,
            workflow,
            step: *step,
            service,
            urgency,
            is_holding_up,
            resolves,
            abridger,
            provisos: self.body.provisos(),
            is_in_doubt: true,
            took: 0,
            half_over_at,
            body_bytes,
        };
        if has_holds {
            let first_call = (!self.obligations.has_failed_before_calling).then(|| self.obligations.calls[0]);
            shared.called_with_holds.insert((self.step, first_call, service));
        }
        if !has_a_client {
            env.services.start_slowly(service);
        }
        let needs_no_round = calling.needs_no_round(env);
        if env.services.is_in_flight(id) || shared.responses.has_one_for(self.id) {
            // It was sent before the workflow was suspended.
            calling.attempt = Attempt::Sent;
        } else if calling.is_left_to_operator {
            self.back_off(env, shared);
        } else if calling.lacks.is_some() {
            covered("secret withheld");
            self.back_off(env, shared);
        } else if !needs_no_round && !may_be_postponed && calling.is_expired(env, env.now) {
            covered("call expired");
            self.back_off(env, shared);
        } else if let Some(until) = calling.paused_until(env) {
            calling.attempt = Attempt::BackingOff { until };
        } else if must_await_handover {
            self.await_handover(env, shared);
        } else if must_probe_before_call {
            self.probe_before_call(cx, shared);
        } else if !env.services.request(env.now, ticket) {
            calling.attempt = Attempt::Queued;
            // A look would end before its turn came.
            if is_holding_up {
                self.unsuspend(cx, shared);
            }
        } else if needs_no_round {
            self.send(cx, shared);
        } else {
            covered(if urgency == Urgency::First { "first attempt timed" } else { "retry timed" });
            self.ask_the_clocks(cx, shared);
        }
    }

    /// Whether the workflow has holds, and its call has yet to be sent. Were it suspended, that would count as a retry.
    pub(super) fn is_holding_up(&self) -> bool {
        let is_first = |calling: &Calling| calling.may_be_unsent && calling.attempt == Attempt::Queued;
        matches!(&self.state, State::Calling(_, calling) if is_first(calling))
            && self.obligations.holds().next().is_some()
            && self.obligations.early_answer.is_none()
    }

    pub fn is_queued_at(&self, step: StepId) -> bool {
        matches!(&self.state, State::Calling(at, calling) if *at == step && calling.attempt == Attempt::Queued)
    }

    /// Goes on with an attempt that was queued. If it has been given no place, it counts as having failed.
    pub fn dequeue_call(&mut self, cx: &mut Context, shared: &mut SchedulerState, has_place: bool) {
        match has_place {
            true if self.must_await_handover(shared) => self.await_handover(cx.env, shared),
            true => self.ask_the_clocks(cx, shared),
            false => self.back_off(cx.env, shared),
        }
    }

    fn await_handover(&mut self, env: &mut Env, shared: &SchedulerState) {
        let State::Calling(step, calling) = &mut self.state else { return };
        covered("call waited for a handover");
        env.services.give_back(shared.call_id(self.id, *step));
        calling.attempt = Attempt::BackingOff { until: env.now + HANDOVER_PAUSE };
    }

    fn ask_the_clocks(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        self.postpone_if_old(cx, shared);
        let State::Calling(_, calling) = &mut self.state else { return };
        calling.attempt = Attempt::Timing { round: cx.read_index.request(), until: cx.env.now + ROUND_LIMIT };
        calling.asked = cx.env.clocks.latest(cx.env.now);
        shared.timing.push(self.id);
    }

    /// Retries the call if fresh clock readings show that it is young enough. Returns whether it is still waiting for
    /// readings.
    pub fn handle_clocks(&mut self, cx: &mut Context, shared: &mut SchedulerState) -> bool {
        let State::Calling(_, calling) = &mut self.state else { return false };
        let Attempt::Timing { round, until } = calling.attempt else { return false };
        let (clocks, now) = (&cx.env.clocks, cx.env.now);
        let age = clocks.with_own(now, cx.read_index.readings_since(round)).age_at_most(&calling.since);
        // A clock whose start is stale must not be the only one to answer, or that start would never be corrected.
        let expected = clocks.reachable(now).age_at_most(&calling.since).min(age);
        if now >= until || age >= calling.retry_for || age > expected + slack(expected) {
            return true;
        }
        // The age was bounded after the round was asked for, so it holds for readings from before then, and no others.
        // The old start is as safe as the new one, so nothing waits for the commit.
        if let Some(since) = calling.since.corrected(calling.asked, age) {
            covered("start of a call corrected");
            let wait = self.wait;
            calling.since = since;
            self.log_start(cx, shared, since);
            self.wait = wait;
        }
        covered("call retried");
        self.send(cx, shared);
        false
    }

    fn send(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        let is_in_doubt = !self.take_unsent(cx, shared);
        let State::Calling(_, calling) = &mut self.state else { unreachable!("only a call has attempts") };
        calling.send(cx.env, shared, self.id, is_in_doubt);
    }

    /// Handles the end of an attempt, with its response if that resolves the call.
    pub fn called(
        &mut self,
        cx: &mut Context,
        shared: &mut SchedulerState,
        step: StepId,
        response: Option<(u16, Vec<u8>)>,
    ) {
        if matches!(&self.state, State::Calling(at, _) if *at == step) {
            self.stop_waiting(cx, shared);
            // This also gives back the place of a further attempt that has not been sent.
            self.back_off(cx.env, shared);
            if let Some((status, body)) = response {
                self.end_step(cx, shared, Outcome::Response { status, body: body.into() });
            } else if cx.env.services.has_never_sent(shared.call_id(self.id, step)) {
                // Its wait for a connection was its pause. In another, new workflows would be admitted for its place.
                self.attempt_call(cx, shared);
            }
        }
    }

    /// Halts the workflow if it is at the call with this key. An attempt that is in flight may still resolve the call.
    pub fn halt_call(&mut self, cx: &mut Context, shared: &mut SchedulerState, key: &str) {
        if matches!(self.state, State::Blocked)
            && self.stranded_call(cx.env, shared).is_some_and(|it| it.idempotency_key == key)
        {
            return self.log_halt(cx, shared);
        }
        let State::Calling(_, calling) = &mut self.state else { return };
        if calling.key == key {
            (calling.is_halted, calling.is_left_to_operator) = (true, true);
            let is_sent = calling.attempt == Attempt::Sent;
            self.stop_waiting(cx, shared);
            self.log_halt(cx, shared);
            if !is_sent {
                self.back_off(cx.env, shared);
            }
        }
    }

    /// Schedules the next attempt. The pause doubles up to 2 s, and later grows with the call's age, up to a minute.
    pub(super) fn back_off(&mut self, env: &mut Env, shared: &SchedulerState) {
        let State::Calling(step, calling) = &mut self.state else { return };
        env.services.give_back(shared.call_id(self.id, *step));
        let longest = (env.clocks.latest(env.now).agreed_age(&calling.since) / 30).clamp(2 * SECOND, 60 * SECOND);
        let was_lost = || env.services.failures.last(calling.id).is_some_and(|it| it.reason == Unresolved::NoResponse);
        let pause = match self.wait.next_pause(FIRST_BACKOFF, longest) {
            FIRST_BACKOFF if was_lost() => BACKOFF_AFTER_ONE_LOSS,
            pause => pause,
        };
        calling.attempt = Attempt::BackingOff { until: env.now + pause };
    }
}

impl Calling {
    pub(super) fn probe(&self) -> Option<RpcId> {
        if let Attempt::Probing { rpc } = self.attempt { Some(rpc) } else { None }
    }

    /// Whether this is a first attempt that the clock readings of this very iteration show to be young. Older readings
    /// will not do: if it was this node's own disk that completed the commit, the peers may have spoken long ago, and a
    /// successor may have made the call since.
    fn needs_no_round(&self, env: &Env) -> bool {
        if planted(Bug::RetryByOwnClock) {
            return env.clocks.own_age(env.now, &self.since).unwrap_or(0) < self.retry_for;
        }
        matches!(self.attempt, Attempt::First { .. })
            && env.clocks.just_heard(env.now).age_at_most(&self.since) < self.retry_for
    }

    /// Whether a call that has not been sent is already over 1 s old by some clock. A leader that wakes with a stopped
    /// clock logs a call's start from stale readings, and learns the time from the peers that commit that entry.
    fn looks_old_already(&self, env: &Env) -> bool {
        self.attempt == Attempt::First { timer_restarted: false }
            && env.clocks.latest(env.now).ages(&self.since).any(|age| age > SECOND)
    }

    fn send(&mut self, env: &mut Env, shared: &SchedulerState, workflow: WorkflowId, is_in_doubt: bool) {
        let id = self.id;
        assert!(!env.services.is_in_flight(id), "a call has one attempt in flight at a time");
        assert!(!shared.responses.has_one_for(workflow), "no attempt follows an accepted response");
        let idempotency_key = if planted(Bug::NewKeyOnRetry) { env.random().to_string() } else { self.key.clone() };
        (self.attempt, self.may_be_unsent) = (Attempt::Sent, false);
        let headers = env.services.mark_sent(env.now, id, is_in_doubt);
        env.counts.calls += 1;
        env.effects.push_back(Effect::Call { id, idempotency_key, call: self.call.clone(), headers });
    }

    /// The end of the pause that the service has asked for with `Retry-After`, if that is still to come.
    fn paused_until(&self, env: &Env) -> Option<Time> {
        let left = || self.retry_for.saturating_sub(env.clocks.latest(env.now).agreed_age(&self.since));
        env.services.failures.paused_until(env.now, self.id, left)
    }

    /// When half of the time for retries may be over. That is now, if the clocks cannot tell.
    fn half_over_at(&self, env: &Env) -> Time {
        let age = env.clocks.reachable(env.now).age_at_most(&self.since);
        Time(env.now.0.saturating_add((self.retry_for / 2).saturating_sub(age)))
    }

    /// Whether a peer is reachable, and no two of the reachable clocks can say that the call is young.
    fn is_expired(&self, env: &Env, now: Time) -> bool {
        let readings = env.clocks.reachable(now);
        readings.clocks() >= 2 && readings.age_at_most(&self.since) >= self.retry_for
    }

    /// What is left of the call's quiet time, if that has begun.
    fn quiet_time_left(&self, env: &Env, workflow: WorkflowId) -> Option<Micros> {
        let quiet_times =
            env.services.quiet_times.get(&env.group_at(workflow.partition).index).filter(|_| self.is_halted)?;
        quiet_times.left(workflow, &env.clocks.sure)
    }

    pub(super) fn may_be_in_flight(&self, env: &Env, workflow: WorkflowId) -> bool {
        env.services.is_in_flight(self.id) || self.quiet_time_left(env, workflow) != Some(0)
    }

    pub fn stuck(&self, env: &Env, now: Time, of: &Workflow) -> Option<StuckCall> {
        if self.attempt == (Attempt::First { timer_restarted: false }) {
            return None;
        }
        let (workflow, (_, waited_unsent)) = (of.id, of.obligations.postponed);
        let age = env.clocks.latest(now).agreed_age(&self.since).saturating_add(waited_unsent);
        let expired = self.is_left_to_operator || !of.may_be_postponed() && self.is_expired(env, now);
        let (seconds, withheld) = (age / SECOND, self.lacks.is_some());
        let stuck = || StuckCall {
            workflow: workflow.number.0,
            partition: workflow.partition,
            idempotency_key: self.key.clone(),
            seconds,
            expired,
            withheld,
            lacks: self.lacks.clone(),
            forgotten_calls: self.forgotten_calls.clone(),
            may_have_been_decided: self.may_have_been_decided,
            may_be_in_flight: self.may_be_in_flight(env, workflow),
            quiet_seconds_left: self.quiet_time_left(env, workflow).map(|left| left.div_ceil(SECOND)),
            service: self.call.service.to_owned(),
            head: Some(
                format!("{} {}\r\n{}", self.call.method, self.call.url, self.call.headers.lines)
                    .trim_end()
                    .replace("\r\n", "; "),
            ),
            body: Some(String::from_utf8_lossy(&self.call.body).into()),
            last_attempt: env.services.failures.last(self.id),
        };
        (age > STUCK_AFTER.min(self.retry_for) || expired || withheld).then(stuck)
    }
}

impl SchedulerState {
    /// The services that workflows of this `once` step have been seen to call while they had holds, each after the step
    /// of such a workflow's first call. That is `None` if a failed step led to it, which may happen to any workflow.
    pub fn services_of(&self, step: StepId) -> impl Iterator<Item = (Option<StepId>, &'static str)> {
        self.called_with_holds.range((step, None, "")..).take_while(move |it| it.0 == step).map(|it| (it.1, it.2))
    }

    /// Whether this attempt is of this leader's term.
    pub fn has_made(&self, ticket: Ticket) -> bool {
        ticket.id == self.call_id(ticket.workflow, ticket.step)
    }

    /// The id of a step's attempt. A step has one attempt in flight at a time. An attempt from an earlier term may be
    /// too, so the id differs by term.
    fn call_id(&self, workflow: WorkflowId, step: StepId) -> CallId {
        let name = u128::from(workflow.partition) << 96 | u128::from(workflow.number.0) << 32 | u128::from(step);
        xxh3_64_with_seed(&name.to_le_bytes(), self.term.0)
    }
}
