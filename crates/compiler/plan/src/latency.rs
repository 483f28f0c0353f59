//! How many hops and syncs a request waits for in sequence, worked out from the plan's commits, messages and waits.
//!
//! The count runs from a gateway's receiving the request to its answering, and leaves out the hops of the client and
//! of external services. It is for a healthy cluster without coordinators or hubs, whose replicas agree, and for the
//! first copy of a request, which finds the data that it waits for. Every message that may write is counted with a sync,
//! unless the path's outcome says that it did not. A check for room is counted without the read that it may need near a limit.

use std::ops::Add;

use becalm_ir::{End, Outcome, Step};
use serde::Serialize;

use crate::Mechanism::{Fold, Increment, LeaderRead, MajorityMerge, MajorityRead, Settle, Take};
use crate::{Action, Awaited, Block, Commit, Handler, Message, Operation, Pass, Plan, Sent};

/// The most hops on any chain of events that each wait for the one before, and the most syncs on any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Latency {
    pub hops: u32,
    pub syncs: u32,
}

/// A leader sends an entry to its followers, which sync it while the leader does, and acknowledge it.
pub(crate) const COMMIT: Latency = Latency { hops: 2, syncs: 1 };

/// A leader asks its followers for their clocks before it admits a workflow with a parameter `from now`.
const CLOCKS: Latency = Latency { hops: 2, syncs: 0 };

/// A joint read goes to a follower, from there to the leader, and back.
const JOINT_READ: Latency = Latency { hops: 3, syncs: 0 };

/// One way through a request's flow.
#[derive(Clone)]
pub struct Path<'a> {
    /// The steps that the path leaves by an arm, each with that arm's outcome. Empty for the main line.
    pub turns: Vec<(&'a Step, &'a Outcome)>,
    pub answer: &'a End,
    pub latency: Latency,
}

impl<'a> Plan<'a> {
    /// Every way through a request, in the order of the source. So the main line is the last.
    pub fn paths(&self, handler: &Handler<'a>) -> Vec<Path<'a>> {
        let mut paths = Vec::new();
        self.follow(&handler.body, Timeline::default(), &[], &mut paths);
        paths
    }

    fn follow(
        &self,
        block: &Block<'a>,
        mut time: Timeline,
        turns: &[(&'a Step, &'a Outcome)],
        paths: &mut Vec<Path<'a>>,
    ) {
        for operation in &block.operations {
            if let Action::Early(answer) = operation.action {
                return paths.push(Path { turns: turns.to_vec(), answer, latency: time.early_answer() });
            }
            let before = time.clone();
            time.perform(operation, None);
            for arm in &operation.arms {
                let mut time = before.clone();
                if !arm.is_local {
                    time.perform(operation, Some(&arm.source.outcome));
                }
                time.unsent.extend(arm.undo);
                self.follow(&arm.body, time, &[turns, &[(operation.step, &arm.source.outcome)]].concat(), paths);
            }
            if let Action::Once { role, workflow, .. } = operation.action {
                let workflow = &self.roles[role].workflows[workflow];
                let has_a_time = workflow.request.flow.all_steps().iter().any(|it| it.op.reads_the_clock());
                let now = if has_a_time { time.now + CLOCKS } else { time.now };
                let time = Timeline { now, answer_needs_commit: true, ..time.clone() };
                self.follow(&workflow.body, time, turns, paths);
            }
        }
        paths.extend(block.answer.map(|answer| Path { turns: turns.to_vec(), answer, latency: time.answer() }));
    }
}

/// Where one path has got to. Times count from the request's arrival. Both hops of a `once` are counted at its start,
/// which makes no difference to the sum.
#[derive(Clone, Default)]
struct Timeline {
    now: Latency,
    /// The messages that wait for the next commit.
    unsent: Vec<Message>,
    /// When the last reply will come that is awaited before the answer.
    outstanding: Latency,
    answer_needs_commit: bool,
}

impl Timeline {
    /// `outcome` is that of the arm by which the path leaves the operation, if it does.
    fn perform(&mut self, operation: &Operation, outcome: Option<&Outcome>) {
        if operation.rewrites.contains(&Pass::JointReads) {
            self.now = self.now + operation.then_reads.map_or(Latency::default(), |_| JOINT_READ);
            return;
        }
        // With several keys, the others may still be written.
        let outcome = outcome.filter(|_| operation.action.place().is_some_and(|place| place.clauses.is_empty()));
        let is_in_a_workflow = operation.commit != Commit::Nothing;
        let has_ended = matches!(outcome, Some(Outcome::Sealed | Outcome::Expired));
        if operation.checks_for_end && (has_ended || !operation.checks_for_room) {
            self.check_for_room(MajorityRead.round_trip());
            if has_ended && !is_in_a_workflow {
                return;
            }
        } else if operation.checks_for_room {
            // One replica that has the key sealed ends a check or a reservation, and the leader may be that replica.
            let is_own_key = operation.messages.iter().any(|message| message.is_for_own_key);
            let (check, reservation) = match outcome {
                Some(Outcome::Sealed) if is_own_key => Default::default(),
                Some(Outcome::Sealed) => (MajorityRead.round_trip(), MajorityRead.round_trip()),
                _ => (MajorityRead.round_trip(), MajorityMerge.round_trip()),
            };
            self.check_for_room(check);
            match outcome {
                Some(Outcome::Full) => return,
                _ if is_in_a_workflow => self.reserve(reservation),
                Some(Outcome::Sealed) => return,
                _ => {}
            }
        }
        // No message overtakes one that is waiting for a commit.
        let is_held_back = !operation.messages.is_empty() && !self.unsent.is_empty();
        // An intent that no message waits for is committed no later than whatever the workflow next waits to commit.
        if is_held_back || operation.messages.iter().any(|message| message.sent == Sent::AfterCommit) {
            self.commit();
        }
        let start = self.now;
        operation.messages.iter().for_each(|&message| self.send(message, start, outcome));
        match operation.action {
            Action::Settle { .. } => self.wait_until(self.outstanding),
            Action::Close { second_read: Some(_), .. } if outcome.is_none() => {
                self.now = self.now + MajorityRead.round_trip()
            }
            _ => {}
        }
        self.answer_needs_commit &= operation.commit != Commit::IntentAndAnswer;
    }

    /// A check is a read: it needs no commit of its own, but overtakes no message that is waiting for one.
    fn check_for_room(&mut self, round_trip: Latency) {
        if !self.unsent.is_empty() {
            self.commit();
        }
        self.now = self.now + round_trip;
    }

    /// A reservation follows the commit of the merge's intent, and is stored like a merge, unless the key is sealed. Its
    /// result is committed too.
    fn reserve(&mut self, round_trip: Latency) {
        self.commit();
        self.now = self.now + round_trip;
    }

    fn answer(mut self) -> Latency {
        if self.unsent.iter().any(|message| message.awaited == Awaited::BeforeAnswer) {
            self.commit();
        }
        self.wait_until(self.outstanding);
        if self.answer_needs_commit { self.now + COMMIT } else { self.now }
    }

    fn early_answer(mut self) -> Latency {
        self.commit();
        self.now.later(self.outstanding)
    }

    /// Waits for a commit, and sends what was waiting for it.
    fn commit(&mut self) {
        let committed = self.now + COMMIT;
        self.now = committed;
        std::mem::take(&mut self.unsent).into_iter().for_each(|message| self.send(message, committed, None));
    }

    fn send(&mut self, message: Message, at: Latency, outcome: Option<&Outcome>) {
        let replied = at + round_trip(message, outcome);
        match message.awaited {
            Awaited::BeforeNextStep => self.wait_until(replied),
            Awaited::BeforeAnswer => self.outstanding = self.outstanding.later(replied),
            Awaited::Never => {}
        }
    }

    fn wait_until(&mut self, time: Latency) {
        self.now = self.now.later(time);
    }
}

/// The time from sending a message to having a reply, which has this outcome if that is known.
fn round_trip(message: Message, outcome: Option<&Outcome>) -> Latency {
    let usual = message.mechanism.round_trip();
    match (message.mechanism, outcome) {
        (_, Some(Outcome::Sealed | Outcome::Full)) => Latency { syncs: 0, ..usual },
        // A leader needs no hop to reach itself, or to reply.
        (Take | Fold | Settle | Increment | LeaderRead, _) if message.is_for_own_key => {
            Latency { hops: usual.hops - 2, ..usual }
        }
        _ => usual,
    }
}

impl Latency {
    fn later(self, other: Latency) -> Latency {
        Latency { hops: self.hops.max(other.hops), syncs: self.syncs.max(other.syncs) }
    }
}

impl Add for Latency {
    type Output = Latency;

    fn add(self, other: Latency) -> Latency {
        Latency { hops: self.hops + other.hops, syncs: self.syncs + other.syncs }
    }
}
