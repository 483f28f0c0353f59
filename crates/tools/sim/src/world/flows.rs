//! The little that the world itself needs to know of what flows are doing. Judging them is for the oracle.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use becalm_node::{
    Bytes, Call, GroupId, MAX_GROUPS, Micros, NodeId, Op, Outcome, RequestId, Run, SECOND, StepId, Trace,
};

use super::expiry::Timekeeper;
use super::limits::Limits;

#[derive(Default)]
pub struct Flows {
    /// Runs that have been told to read again at this step, and have not got past it.
    waiting: BTreeMap<Run, StepId>,
    /// The waits for which workflows have logged deadlines.
    deadlines: BTreeSet<(Run, StepId)>,
    /// Attempts that were handed to a workflow.
    handed_on: BTreeSet<RequestId>,
    admitted: BTreeSet<(Run, StepId, [Bytes; 3])>,
    /// What has reached the log, of each workflow whose event has.
    logged: BTreeMap<Run, BTreeMap<StepId, Outcome>>,
    /// Counts the entries in `logged`.
    pub progress: u64,
    pub limits: Limits,
    /// Calls that workflows have begun. They tell which service a call is for.
    pub calls: Vec<BegunCall>,
    cancelled: BTreeSet<Run>,
    pub versions: BTreeMap<Run, becalm_node::Version>,
}

/// A call, as it was first begun.
pub struct BegunCall {
    pub run: Run,
    pub step: StepId,
    pub call: Call,
    /// See [`digest_of`].
    pub digest: u64,
    pub at: Micros,
    pub retry_for: Micros,
    pub is_sent: bool,
    /// Whether the operator has halted it, having found that it was rightly given up.
    pub is_halted_by_hand: bool,
    pub timekeepers: Option<Vec<Timekeeper>>,
}

/// Tells most calls apart. An overload has thousands, and each attempt is compared with them all.
pub fn digest_of(call: &Call) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((&call.url, &call.body))
}

/// The group that began a workflow, which the low bits of its number name.
pub fn group_of(run: Run) -> Option<GroupId> {
    let Run::Workflow { shard, number } = run else { return None };
    Some(GroupId { shard, index: (number % MAX_GROUPS as u64) as u8 })
}

impl Flows {
    /// Says whether the trace is news: every replica reports what it finds in the log, and again after a restart.
    pub fn follow(&mut self, now: Micros, node: NodeId, trace: &Trace, is_isolated: bool) -> bool {
        // A leader that is cut off runs its workflows for a while longer, but its successor decides where they stand.
        if !is_isolated {
            self.limits.follow(node, trace);
        }
        match trace {
            Trace::Began { run, step, op } => self.began(now, *run, *step, op),
            Trace::Supplied { .. } | Trace::Ended { .. } | Trace::Errored { .. } | Trace::Finished { .. } => {}
            Trace::MergeGranted { .. } | Trace::CommittedByOperator { .. } => {}
            Trace::Testified { .. } | Trace::Looked { .. } | Trace::ReadJointly { .. } => {}
            Trace::MergeIntended { .. } | Trace::FencedToExpire(_) => return false,
            Trace::DeadlineSet { run, step } => return self.deadlines.insert((*run, *step)),
            Trace::Cancelled { run, .. } if !self.cancelled.insert(*run) => return false,
            Trace::Cancelled { run, .. } => {
                self.waiting.remove(run);
                self.progress += 1;
            }
            Trace::Admitted { run, step, key, identity, event, version } => {
                self.versions.insert(*run, *version);
                // Another event under the same number is news, which the oracle will not accept.
                if !self.admitted.insert((*run, *step, [key, identity, event].map(Bytes::clone))) {
                    return false;
                }
                self.logged.entry(*run).or_default();
                self.progress += 1;
            }
            Trace::Logged { run, step, outcome } => {
                if self.logged.entry(*run).or_default().insert(*step, outcome.clone()).as_ref() == Some(outcome) {
                    return false;
                }
                self.waiting.retain(|waiter, at| (waiter, &*at) != (run, step));
                self.progress += 1;
            }
        }
        true
    }

    fn began(&mut self, now: Micros, run: Run, step: StepId, op: &Op) {
        if matches!(run, Run::Request(_)) && self.waiting.get(&run) != Some(&step) {
            self.waiting.remove(&run);
        }
        let is_at_step = |logged: &BTreeMap<StepId, Outcome>| !logged.contains_key(&step);
        match (run, op) {
            (Run::Request(attempt), Op::Once { .. }) => _ = self.handed_on.insert(attempt),
            (Run::Request(_), Op::Poll) => _ = self.waiting.insert(run, step),
            (_, Op::Poll) if self.cancelled.contains(&run) => {}
            (_, Op::Poll) if self.logged.get(&run).is_some_and(is_at_step) => _ = self.waiting.insert(run, step),
            (_, Op::Call { call, .. })
                if self.calls.iter().any(|it| (it.run, it.step) == (run, step) && it.call == **call) => {}
            (_, Op::Call { call, retry_seconds, .. }) => {
                let (call, retry_for) = ((**call).clone(), retry_seconds.saturating_mul(SECOND));
                let (is_sent, is_halted_by_hand, timekeepers) = (false, false, None);
                self.calls.push(BegunCall {
                    run,
                    step,
                    digest: digest_of(&call),
                    call,
                    at: now,
                    retry_for,
                    is_sent,
                    is_halted_by_hand,
                    timekeepers,
                });
            }
            _ => {}
        }
    }

    pub fn note_decision(&mut self, run: Run) {
        self.limits.decided.insert(run);
    }

    pub fn is_admitted(&self, run: Run) -> bool {
        self.logged.contains_key(&run)
    }

    /// Whether the attempt, or the workflow that it was handed to, may be at a threshold.
    pub fn is_waiting(&self, attempt: RequestId) -> bool {
        self.waiting.contains_key(&Run::Request(attempt))
            || self.handed_on.contains(&attempt) && self.some_workflow_waits()
    }

    /// Whether the attempt, or its own workflow, is known to be at a threshold.
    pub fn is_at_threshold(&self, attempt: RequestId) -> bool {
        self.waiting.contains_key(&self.limits.workflow_of(attempt).unwrap_or(Run::Request(attempt)))
    }

    pub fn waiting(&self) -> impl Iterator<Item = Run> {
        self.waiting.keys().copied()
    }

    /// A workflow that is at a threshold, and must go on whether or not its data comes.
    pub fn awaiting_a_deadline(&self) -> Option<Run> {
        self.deadlines.iter().find(|(run, step)| self.waiting.get(run) == Some(step)).map(|it| it.0)
    }

    pub fn workflows(&self) -> Vec<Run> {
        self.logged.keys().copied().collect()
    }

    /// The key at a workflow's `once`, if it has been admitted.
    pub fn key_of(&self, run: Run) -> Option<&Bytes> {
        let (found, _, [key, ..]) = self.admitted.range((run, 0, Default::default())..).next()?;
        (*found == run).then_some(key)
    }

    pub fn some_workflow_waits(&self) -> bool {
        self.waiting.keys().any(|run| matches!(run, Run::Workflow { .. }))
    }
}
