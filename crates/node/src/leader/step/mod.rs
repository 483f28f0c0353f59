//! One workflow, from step to step.
//!
//! A step is first *planned*, which touches nothing outside the journal. Once the journal is committed up to there, it
//! is begun. Its outcome is then journalled, and the flow resumed. A new leader plans the same steps again from the
//! journal, which rebuilds the workflow's holds, and begins the first that has no outcome.

mod holds;
mod plan;

use std::collections::VecDeque;

use holds::{Chore, Claims, Hold};
use plan::Doing;
use smallvec::SmallVec;

use super::Context;
use super::journal::{Note, fits, outcome_note};
use super::proposer::Then;
use crate::client::{JobId, Owner, Work};
use crate::disk::key::Key;
use crate::env::{Env, HashMap};
use crate::group::Change;
use crate::probe::mark;
use crate::wire::Tag;
use crate::{
    CallId, Coroutine, MILLISECOND, Next, NodeId, Op, Outcome, PARTING, Reply, Run, SECOND, Shard, StepId, StuckCall,
    Time, Trace, Verdict,
};

/// How long a step that may give up waits for a shard. It is longer than an election.
const GIVE_UP: Time = 3 * SECOND;
/// How long a commit or release waits for counters to hear of it. They are told later if need be.
const GRACE: Time = SECOND;
/// How often a seal tries again for a lock whose owner is about to hold the key, or to let go of it.
const LOCK_POLL: Time = 5 * MILLISECOND;
/// The earliest are forgotten; they ask again.
const MAX_WAITERS: usize = 64;

/// What the workflows of a shard have in common.
pub struct Shared {
    pub shard: Shard,
    /// Numbers workflows and rounds. The term is in the high bits, so they grow from leader to leader.
    pub last_number: u64,
    /// Keys that a workflow is fencing, holding or settling; and of those, the ones that it is holding.
    locks: Claims,
    cuts: Claims,
    pub calls: HashMap<CallId, (u64, StepId)>,
    pub journal_bytes: usize,
}

impl Shared {
    pub fn new(env: &Env, shard: Shard, term: u64) -> Shared {
        let (locks, cuts) = (Claims::new(env), Claims::new(env));
        Shared { shard, last_number: term << 36, locks, cuts, calls: env.new_map(), journal_bytes: 0 }
    }

    pub fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }
}

pub struct Workflow {
    number: u64,
    /// The key under which its answer is stored.
    pub name: Key,
    flow: Coroutine,
    waiters: SmallVec<[(NodeId, Tag); 1]>,
    /// The part of an inherited journal that the flow has not reached.
    recalled: VecDeque<Note>,
    inherited: bool,
    journal_bytes: usize,
    /// What the flow asks for next, between `replay` and `go_on`.
    next: Option<Next>,
    step: StepId,
    doing: Doing,
    /// The step's work, until it is begun; then its job.
    work: Option<Work>,
    job: Option<JobId>,
    pub wake_at: Time,
    rests: u32,
    /// How long it has waited for a lock.
    queued: Time,
    holds: Vec<(StepId, Hold)>,
    /// To begin once the journal is committed; then counted until they are done.
    owed: Vec<Chore>,
    chores: usize,
    urgent_chores: usize,
    /// The answer of a flow that ended with holds, while they are released.
    parting: Option<Reply>,
}

impl Workflow {
    pub fn new(number: u64, name: Key, flow: Coroutine) -> Workflow {
        Workflow {
            number,
            name,
            flow,
            waiters: SmallVec::new(),
            recalled: VecDeque::new(),
            inherited: false,
            journal_bytes: 0,
            next: None,
            step: 0,
            doing: Doing::Parked,
            work: None,
            job: None,
            wake_at: Time::MAX,
            rests: 0,
            queued: 0,
            holds: Vec::new(),
            owed: Vec::new(),
            chores: 0,
            urgent_chores: 0,
            parting: None,
        }
    }

    pub fn recall(&mut self, shared: &mut Shared, notes: VecDeque<Note>, bytes: usize) {
        (self.recalled, self.inherited, self.journal_bytes) = (notes, true, bytes);
        shared.journal_bytes += bytes;
    }

    pub fn add_waiter(&mut self, node: NodeId, tag: Tag) {
        if !self.waiters.contains(&(node, tag)) {
            if self.waiters.len() == MAX_WAITERS {
                self.waiters.remove(0);
            }
            self.waiters.push((node, tag));
        }
    }

    pub fn note(&mut self, cx: &mut Context, shared: &mut Shared, note: &[u8]) {
        self.journal_bytes += note.len();
        shared.journal_bytes += note.len();
        cx.proposer.change(&Change::Note(self.number, note));
    }

    /// Runs the flow from its start to the end of its journal.
    pub fn replay(&mut self, cx: &mut Context, shared: &mut Shared) {
        let mut next = self.resume(None);
        while let Some(note) = self.recalled.pop_front() {
            let (intent, logged) = match note {
                Note::Intent(intent) => (Some(intent), self.recalled.pop_front()),
                note => (None, Some(note)),
            };
            match (next, logged) {
                (Next::Perform(step, op), None) if fits(&op, intent.as_ref(), None) => {
                    self.trace_began(cx.env, shared, step, &op);
                    return self.plan(cx, shared, step, op, intent);
                }
                (Next::Perform(step, op), Some(Note::Outcome(logged, outcome)))
                    if step == logged && fits(&op, intent.as_ref(), Some(&outcome)) =>
                {
                    self.plan_again(cx, shared, step, op, intent);
                    self.conclude(shared, &outcome);
                    next = self.resume(Some(outcome));
                }
                _ => {
                    self.doing = Doing::Parked;
                    return cx.env.notice(format!(
                        "workflow {} was begun by a program that took other steps; it waits for that program",
                        self.number
                    ));
                }
            }
        }
        self.next = Some(next);
    }

    /// After `replay`.
    pub fn go_on(&mut self, cx: &mut Context, shared: &mut Shared) {
        match self.next.take() {
            Some(next) => self.take_up(cx, shared, next),
            None => cx.proposer.then(Then::Proceed(self.number)),
        }
    }

    fn resume(&mut self, outcome: Option<Outcome>) -> Next {
        match self.parting.take().map_or_else(|| self.flow.resume(outcome), Next::Reply) {
            Next::Reply(reply) if !self.holds.is_empty() => {
                mark("fault released its holds");
                self.parting = Some(reply);
                let holds = self.holds.iter().map(|(step, _)| (*step, Verdict::Release)).collect();
                Next::Perform(PARTING, Op::Settle { holds })
            }
            next => next,
        }
    }

    fn take_up(&mut self, cx: &mut Context, shared: &mut Shared, next: Next) {
        let (step, op) = match next {
            Next::Reply(reply) => return self.answer(cx, reply),
            Next::Perform(step, op) => (step, op),
        };
        self.trace_began(cx.env, shared, step, &op);
        self.set_off(cx, shared, step, op);
    }

    fn set_off(&mut self, cx: &mut Context, shared: &mut Shared, step: StepId, op: Op) {
        self.plan(cx, shared, step, op, None);
        match self.doing {
            Doing::Locked { table, ref key } if shared.cuts.has(table, key) => {
                self.finish_step(cx, shared, Outcome::Busy)
            }
            // The key may be sealed already, or open again, and then `busy` would be untrue.
            Doing::Locked { .. } => self.wake_at = cx.env.now + LOCK_POLL,
            // These change nothing, so it does not matter if the journal is lost behind them.
            Doing::Reading { .. } | Doing::Resting if self.owed.is_empty() => self.proceed(cx, shared),
            _ => cx.proposer.then(Then::Proceed(self.number)),
        }
    }

    /// Begins what has been planned.
    pub fn proceed(&mut self, cx: &mut Context, shared: &mut Shared) {
        self.begin_chores(cx, shared);
        self.job = self.work.take().map(|work| cx.client.begin(cx.env, Owner::Step(self.number), work));
        match self.doing {
            Doing::Reading { may_give_up: true } | Doing::Sealing(_) | Doing::Taking(_) => {
                self.wake_at = cx.env.now + GIVE_UP;
            }
            Doing::Resting => {
                self.rests += 1;
                self.wake_at = cx.env.now + ((10 * MILLISECOND) << self.rests.min(6));
            }
            Doing::Calling(_) => self.wake(cx, shared),
            Doing::Settling { ref mut begun, .. } => {
                (*begun, self.wake_at) = (true, cx.env.now + GRACE);
                self.finish_settling(cx, shared);
            }
            _ => {}
        }
    }

    pub fn wake(&mut self, cx: &mut Context, shared: &mut Shared) {
        self.wake_at = Time::MAX;
        match &mut self.doing {
            Doing::Calling(calling) => {
                shared.calls.extend(calling.attempt(cx.env).map(|id| (id, (self.number, self.step))));
            }
            Doing::Settling { .. } => self.finish_settling(cx, shared),
            Doing::Resting => self.finish_step(cx, shared, Outcome::Done),
            Doing::Locked { table, key } if self.queued < GIVE_UP => {
                mark("seal waited for a lock");
                self.queued += LOCK_POLL;
                let op = Op::Seal { table: *table, key: std::mem::take(key) };
                self.set_off(cx, shared, self.step, op);
            }
            _ => {
                mark("step gave up");
                self.job.take().into_iter().for_each(|job| cx.client.cancel(job));
                self.finish_step(cx, shared, Outcome::Unavailable);
            }
        }
    }

    pub fn called(&mut self, cx: &mut Context, shared: &mut Shared, step: StepId, response: Option<(u16, Vec<u8>)>) {
        if step == self.step
            && !response.is_some_and(|(status, body)| self.hear_response(cx, shared, status, body))
            && let Doing::Calling(calling) = &self.doing
        {
            self.wake_at = cx.env.now + calling.backoff(cx.env);
        }
    }

    /// Whether it settled a call. A call that is planned but not yet begun is not one that anybody can have heard of.
    pub fn hear_response(&mut self, cx: &mut Context, shared: &mut Shared, status: u16, body: Vec<u8>) -> bool {
        let Doing::Calling(calling) = &self.doing else { return false };
        let settled = calling.attempts > 0 && (calling.settles)(status, &body);
        if settled {
            self.finish_step(cx, shared, Outcome::Response { status, body: body.into() });
        }
        settled
    }

    pub fn finish_step(&mut self, cx: &mut Context, shared: &mut Shared, outcome: Outcome) {
        let (run, step) = (self.run(shared), self.step);
        if step != PARTING {
            cx.env.trace(|| Trace::Ended { run, step, outcome: outcome.clone() });
        }
        let note = (!matches!(self.doing, Doing::Resting)).then(|| outcome_note(step, &outcome));
        self.conclude(shared, &outcome);
        let next = self.resume(Some(outcome));
        if let Some(note) = note.filter(|_| !matches!(next, Next::Perform(_, Op::Again))) {
            self.note(cx, shared, &note);
        }
        self.take_up(cx, shared, next);
    }

    fn answer(&mut self, cx: &mut Context, mut reply: Reply) {
        // An earlier leader may have answered, and an answer is final even if the program has since been edited.
        match self.inherited.then(|| cx.proposer.get(cx.disk, &self.name)).filter(|stored| !stored.is_empty()) {
            Some(stored) => reply = crate::bytes::decode(stored),
            None => cx.proposer.put(self.name.clone(), &reply),
        }
        for (node, tag) in self.waiters.drain(..) {
            cx.proposer.then(Then::Tell(node, tag, Outcome::Answer(reply.clone())));
        }
        self.doing = Doing::Answered;
        if !self.owed.is_empty() {
            cx.proposer.then(Then::Proceed(self.number));
        }
    }

    pub fn is_answered(&self) -> bool {
        matches!(self.doing, Doing::Answered)
    }

    /// A workflow ends when it has answered and owes nothing. Only then may its markers elsewhere be dropped.
    pub fn end_if_done(&self, cx: &mut Context, shared: &mut Shared) -> bool {
        let done = self.is_answered() && self.owed.is_empty() && self.chores == 0;
        if done {
            shared.journal_bytes -= self.journal_bytes;
            cx.proposer.change(&Change::End(self.number));
        }
        done
    }

    pub fn stuck_call(&self, env: &Env, now: Time) -> Option<StuckCall> {
        let Doing::Calling(calling) = &self.doing else { return None };
        calling.stuck(env, now, self.number)
    }

    fn run(&self, shared: &Shared) -> Run {
        Run::Workflow { shard: shared.shard, number: self.number }
    }

    fn trace_began(&self, env: &mut Env, shared: &Shared, step: StepId, op: &Op) {
        if step != PARTING {
            env.trace(|| Trace::Began { run: self.run(shared), step, op: op.clone() });
        }
    }
}
