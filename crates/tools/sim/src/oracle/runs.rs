//! Sorts a history into its runs: attempts at gateways, and workflows.
//!
//! An attempt does each step once. A workflow's step may be begun by several leaders, and an outcome counts only if
//! it reached the log. Its steps here are those that did, each spanning every leader's go at it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use becalm_interpret::Arrival;
use becalm_node::{Bytes, CLEANUP_STEP, Op, Outcome, Reply, RequestId, Run, StepId, TableId, Trace, Version};

use super::joint_reads::JointReads;
use super::ledger::NEVER;
use super::require;
use crate::Violation;
use crate::history::{Entry, History, Moment, Process};
use crate::release::Release;
use crate::scenario::Http;
use crate::trace::name;

pub struct Runs<'h> {
    pub attempts: BTreeMap<RequestId, Attempt<'h>>,
    pub workflows: BTreeMap<Run, Workflow<'h>>,
    /// The workflows that may have had effects which a forced recovery forgot, and from when that could be known.
    pub in_doubt: BTreeMap<Run, Moment>,
    /// When a shard that had been founded was first founded again.
    pub first_recovery: Moment,
    foundings: Vec<(becalm_node::Shard, Moment)>,
    pub settled: Vec<Moment>,
    pub liveness_requests: Range<Moment>,
    pub end: Moment,
}

pub struct Attempt<'h> {
    pub http: &'h Http,
    pub release: Release,
    pub steps: Vec<Performed<'h>>,
    pub reply: Option<&'h Reply>,
    pub arrival: Arrival,
}

pub struct Workflow<'h> {
    pub admission: Admission<'h>,
    pub admitted: Moment,
    pub steps: Vec<Performed<'h>>,
    /// When some leader had first seen each of those steps end, up to any early answer.
    pub all_ended: Moment,
    /// When the last of its outcomes reached the log.
    pub last_logged: Moment,
    /// Every read that any leader made for it, whether or not that reached the log.
    pub reads: Vec<Performed<'h>>,
    /// Steps that are not in the log, though a leader came to them by way of outcomes that are.
    pub unexpected_steps: Vec<Performed<'h>>,
    /// When a leader last said that it was over.
    pub finished: Moment,
    /// When an operator's cancellation reached the log.
    pub cancelled: Option<Moment>,
    /// Whether the operator abandoned it, and the steps of the takes that the operator committed.
    pub is_abandoned: bool,
    pub committed_by_operator: Vec<StepId>,
    /// Whether the operator ended it because its version was missing.
    pub was_stranded: bool,
    /// The steps of its merges for which some key had room.
    pub granted: Vec<StepId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Admission<'h> {
    pub step: StepId,
    pub version: Version,
    pub key: &'h Bytes,
    pub identity: &'h Bytes,
    pub event: &'h Bytes,
}

#[derive(Clone, Copy, Debug)]
pub struct Performed<'h> {
    pub step: StepId,
    pub op: &'h Op,
    pub outcome: Option<&'h Outcome>,
    pub began: Moment,
    pub ended: Moment,
    /// Whether it is a seal that ended `Sealed` or `Expired` after another seal of its key had, in its process and while it waited.
    shares_an_outcome: bool,
}

/// See [`Entry::EndedAgain`]. It comes before all else that its process does for the workflow.
struct SecondEnd<'h> {
    process: Process,
    step: StepId,
    outcome: &'h Outcome,
}

impl Runs<'_> {
    /// Whether a workflow's shard, or one that has taken over its keys, was forced to recover in this period.
    pub fn was_recovered_within(&self, workflow: Run, period: Range<Moment>) -> bool {
        let Run::Workflow { shard, .. } = workflow else { return false };
        self.foundings
            .iter()
            .any(|(founded, at)| *founded == shard && *at >= self.first_recovery && period.contains(at))
    }
}

impl<'h> Admission<'h> {
    pub fn identity(self) -> (StepId, &'h Bytes, &'h Bytes) {
        (self.step, self.key, self.identity)
    }
}

impl<'h> Performed<'h> {
    fn begin(step: StepId, op: &'h Op, moment: Moment) -> Self {
        Performed { step, op, outcome: None, began: moment, ended: NEVER, shares_an_outcome: false }
    }

    pub fn reads(&self) -> bool {
        matches!(self.op, Op::Read { .. } | Op::LeaderRead { .. })
    }

    pub fn answers(&self) -> bool {
        matches!(self.op, Op::EarlyAnswer(_))
    }

    /// Whether it is a seal or a take that got what it asked for.
    pub fn holds(&self) -> bool {
        matches!(
            (self.op, self.outcome),
            (Op::Seal { .. }, Some(Outcome::SealedValue(_))) | (Op::Take { .. }, Some(Outcome::Done))
        )
    }

    /// Whether a workflow's step got as far as only one whose intent is in the committed log can.
    fn was_committed(&self, fenced_at_once: &[TableId]) -> bool {
        match self.op {
            Op::Seal { table, .. } if fenced_at_once.contains(table) => false,
            // A seal that waits for another's lock ends without an intent.
            Op::Seal { .. } if self.shares_an_outcome => false,
            Op::Seal { .. } => self.outcome.is_some_and(|it| !matches!(it, Outcome::Busy | Outcome::Unavailable)),
            // So does a merge whose check finds no room.
            Op::Merge { .. } if self.outcome == Some(&Outcome::Full) => false,
            _ => self.outcome.is_some() && !self.reads(),
        }
    }

    /// Whether it is known to have stored something.
    pub fn wrote(&self) -> bool {
        self.outcome.is_some()
            && match self.op {
                Op::Read { .. } | Op::LeaderRead { .. } | Op::Poll => false,
                Op::Merge { writes, .. } => !writes.is_empty() && self.outcome == Some(&Outcome::Done),
                Op::Increment { increments, .. } => !increments.is_empty(),
                _ => true,
            }
    }
}

impl<'h> Runs<'h> {
    /// A seal of a state that is `fenced_at_once` may be carried out though its intent is never committed.
    pub fn of(history: &'h History, fenced_at_once: &[TableId]) -> Result<Runs<'h>, Violation> {
        let (attempts, workflows, in_doubt, settled) = Default::default();
        let mut runs = Runs {
            attempts,
            workflows,
            in_doubt,
            first_recovery: NEVER,
            foundings: Vec::new(),
            settled,
            liveness_requests: NEVER..NEVER,
            end: history.len(),
        };
        let mut performed = BTreeMap::<Run, Vec<(Process, Performed)>>::new();
        let mut second_ends = BTreeMap::<Run, Vec<SecondEnd>>::new();
        let mut last_found_sealed = BTreeMap::new();
        let mut joint_reads = JointReads::default();
        let (mut founded_shards, mut stranded) = (BTreeSet::new(), BTreeSet::new());
        for (moment, (_, entry)) in history.iter().enumerate() {
            match entry {
                Entry::Asked { attempt, http, release, .. } => {
                    runs.attempts.insert(
                        *attempt,
                        Attempt {
                            http,
                            release: *release,
                            steps: Vec::new(),
                            reply: None,
                            arrival: Arrival::default(),
                        },
                    );
                }
                Entry::Replied { attempt, reply } => {
                    _ = runs.attempts.entry(*attempt).and_modify(|it| it.reply = Some(reply))
                }
                Entry::Traced(_, Trace::Supplied { run, supplied }) => {
                    let Run::Request(attempt) = run else { unreachable!("only a gateway supplies values") };
                    let arrival = Arrival { now: supplied.now.unwrap_or(0), ids: supplied.ids.clone(), seed: 0 };
                    runs.attempts.entry(*attempt).and_modify(|it| it.arrival = arrival);
                }
                Entry::Traced(process, Trace::Began { run, step, op }) => {
                    let begun = Performed::begin(*step, op, moment);
                    performed.entry(*run).or_default().push((*process, begun));
                }
                Entry::Traced(process, Trace::Ended { run, step, outcome }) => {
                    let last = performed.entry(*run).or_default().iter_mut().rfind(|(by, _)| by == process);
                    let Some((_, last)) = last.filter(|(_, last)| last.step == *step && last.ended == NEVER) else {
                        return Err(Violation::new("a step ends once", format!("@{moment}, of {}", name(*run))));
                    };
                    (last.outcome, last.ended) = (Some(outcome), moment);
                    if let (Op::Seal { table, key }, Outcome::Sealed | Outcome::Expired) = (last.op, outcome) {
                        last.shares_an_outcome =
                            last_found_sealed.insert((process, table, key), moment) > Some(last.began);
                    }
                }
                Entry::Traced(_, Trace::Testified { rpc }) => joint_reads.testified(*rpc, moment),
                Entry::Traced(_, Trace::Looked { rpc, needs_round }) => joint_reads.looked(*rpc, moment, *needs_round),
                // The first read must have been over at that moment, and the second must have come after it.
                Entry::Traced(_, Trace::ReadJointly { run, rpc }) => {
                    let step = performed.get_mut(run).and_then(|steps| steps.last_mut());
                    let Some(((_, step), (first, last))) = step.zip(joint_reads.moment_between(*rpc)) else {
                        return Err(Violation::new("a joint read has a testimony and a look", format!("@{moment}")));
                    };
                    match step.op {
                        Op::Read { .. } => step.ended = last,
                        _ => step.began = first,
                    }
                }
                Entry::Traced(_, Trace::Admitted { run, step, version, key, identity, event }) => {
                    let workflow =
                        Workflow::new(Admission { step: *step, version: *version, key, identity, event }, moment);
                    require!(runs.workflows.insert(*run, workflow).is_none(), ONE_LOG, "@{moment}, of {}", name(*run));
                }
                Entry::Traced(_, Trace::Logged { run, step, outcome }) => {
                    let tries = performed.get(run).into_iter().flatten().map(|(_, it)| *it).collect();
                    let logged = runs.workflows.get_mut(run).and_then(|it| it.log(moment, *step, outcome, tries));
                    require!(logged.is_some(), ONE_LOG, "@{moment}, of {}", name(*run));
                }
                Entry::Traced(_, Trace::Finished { run }) => {
                    _ = runs.workflows.entry(*run).and_modify(|it| it.finished = moment)
                }
                Entry::Traced(_, Trace::Cancelled { run, is_abandoned }) => {
                    _ = runs.workflows.entry(*run).and_modify(|it| {
                        (it.cancelled, it.last_logged, it.is_abandoned) = (Some(moment), moment, *is_abandoned)
                    })
                }
                Entry::Traced(_, Trace::CommittedByOperator { run, take }) => {
                    _ = runs.workflows.entry(*run).and_modify(|it| it.committed_by_operator.push(*take))
                }
                Entry::Traced(_, Trace::MergeGranted { run, step }) => {
                    _ = runs.workflows.entry(*run).and_modify(|it| it.granted.push(*step))
                }
                Entry::EndedAgain { process, run, step, outcome } => {
                    second_ends.entry(*run).or_default().push(SecondEnd { process: *process, step: *step, outcome })
                }
                Entry::Founded(founded) => {
                    let is_there = |run: &&Run| matches!(run, Run::Workflow { shard, .. } if shard == founded);
                    performed.keys().filter(is_there).for_each(|run| _ = runs.in_doubt.entry(*run).or_insert(moment));
                    runs.foundings.push((*founded, moment));
                    if !founded_shards.insert(founded) {
                        runs.first_recovery = runs.first_recovery.min(moment);
                    }
                }
                Entry::Stranded(run) => _ = stranded.insert(run),
                Entry::MetDoubt(run) => _ = runs.in_doubt.entry(*run).or_insert(moment),
                Entry::Quiescent => runs.settled.push(moment),
                Entry::LivenessPhase => runs.liveness_requests.start = moment,
                Entry::TargetedScenario => runs.liveness_requests.end = moment,
                Entry::Traced(_, Trace::Errored { .. } | Trace::MergeIntended { .. } | Trace::FencedToExpire(_))
                | Entry::Traced(_, Trace::DeadlineSet { .. })
                | Entry::Served { .. }
                | Entry::FirstServed(_)
                | Entry::ClockUpset(..)
                | Entry::ClockLeapt(..)
                | Entry::HeardLate(..)
                | Entry::MergeTimed { .. }
                | Entry::Remark(_) => {}
            }
        }
        for (run, mut all) in performed {
            all.retain(|(_, it)| !matches!(it.op, Op::Poll));
            let second_ends = second_ends.remove(&run).unwrap_or_default();
            match run {
                Run::Request(id) => {
                    _ = runs.attempts.entry(id).and_modify(|it| it.steps = all.into_iter().map(|(_, it)| it).collect())
                }
                _ if let Some(workflow) = runs.workflows.get_mut(&run) => {
                    workflow.note_tries(&all, &second_ends, fenced_at_once);
                    if stranded.contains(&run) && workflow.cancelled.is_some() {
                        workflow.note_stranding();
                    }
                }
                _ => {
                    let done = all.iter().find(|(_, it)| it.was_committed(fenced_at_once));
                    require!(
                        done.is_none(),
                        "a workflow that is not admitted has no effect",
                        "{}: {done:?}",
                        name(run)
                    );
                }
            }
        }
        Ok(runs)
    }
}

/// An operation may hold a function, so it has no equality of its own.
fn is_same(one: &Op, other: &Op) -> bool {
    postcard::to_stdvec(one) == postcard::to_stdvec(other)
}

const ONE_LOG: &str = "replicas apply one log, of steps that were taken";

impl<'h> Workflow<'h> {
    fn new(admission: Admission<'h>, admitted: Moment) -> Workflow<'h> {
        let (steps, reads, unexpected_steps) = Default::default();
        Workflow {
            admission,
            admitted,
            steps,
            all_ended: admitted,
            last_logged: admitted,
            reads,
            unexpected_steps,
            finished: NEVER,
            cancelled: None,
            is_abandoned: false,
            committed_by_operator: Vec::new(),
            was_stranded: false,
            granted: Vec::new(),
        }
    }

    /// A fold that was pending is sent again as void. If it had not happened, it is logged as an error, and is no step.
    fn note_stranding(&mut self) {
        self.was_stranded = true;
        self.steps.pop_if(|it| matches!((it.op, it.outcome), (Op::Fold { .. }, Some(Outcome::RuntimeError))));
    }

    /// A flow is deterministic, so a leader that has had only logged outcomes must be at a logged step. One that has
    /// had another is on a path that was lost with its term, and what it plans there is never begun.
    fn note_tries(
        &mut self,
        tries: &[(Process, Performed<'h>)],
        second_ends: &[SecondEnd],
        fenced_at_once: &[TableId],
    ) {
        self.reads = tries.iter().map(|(_, it)| *it).filter(Performed::reads).collect();
        let is_logged =
            |end: &SecondEnd| self.steps.iter().any(|it| (it.step, it.outcome) == (end.step, Some(end.outcome)));
        let mut left_the_log_at: BTreeMap<_, _> =
            second_ends.iter().filter(|end| !is_logged(end)).map(|end| (end.process, end.step)).collect();
        for &(process, tried) in tries {
            if left_the_log_at.get(&process).is_some_and(|step| *step != tried.step)
                && !tried.was_committed(fenced_at_once)
            {
                continue;
            }
            let logged = self.steps.iter().find(|it| it.step == tried.step && is_same(it.op, tried.op));
            self.unexpected_steps.extend(logged.is_none().then_some(tried));
            match tried.outcome.is_some() && tried.outcome != logged.and_then(|it| it.outcome) {
                true => left_the_log_at.insert(process, tried.step),
                false => left_the_log_at.remove(&process),
            };
        }
    }

    /// `None` if the step has another outcome already, or if no leader had this one.
    fn log(&mut self, moment: Moment, step: StepId, outcome: &Outcome, mut tries: Vec<Performed<'h>>) -> Option<()> {
        self.last_logged = moment;
        if step == CLEANUP_STEP {
            return Some(());
        }
        tries.retain(|it| it.step == step && !matches!(it.op, Op::Poll));
        let alike = || tries.iter().filter(|it| it.outcome == Some(outcome));
        let last = *alike().max_by_key(|it| it.ended)?;
        if !self.steps.iter().any(Performed::answers) {
            self.all_ended = self.all_ended.max(alike().map(|it| it.ended).min()?);
        }
        // An earlier try at a write may be the one that took effect.
        let first = tries.iter().find(|it| !last.reads() || it.outcome == Some(outcome))?;
        self.steps.iter().all(|it| it.step != step).then(|| self.steps.push(Performed { began: first.began, ..last }))
    }
}

#[cfg(test)]
mod tests {
    use becalm_node::Shard;

    use super::*;

    const RUN: Run = Run::Workflow { shard: Shard { tier: 0, index: 0 }, number: 1 };

    const FENCED_AT_ONCE: TableId = 1;

    fn seal(step: StepId, table: TableId) -> Vec<Trace> {
        let began = Trace::Began { run: RUN, step, op: Op::Seal { table, key: Bytes::default() } };
        vec![began, ended(step, Outcome::SealedValue(Default::default()))]
    }

    fn take(step: StepId, amount: u64) -> Trace {
        Trace::Began { run: RUN, step, op: Op::Take { table: 0, amounts: vec![(Bytes::default(), amount)] } }
    }

    fn ended(step: StepId, outcome: Outcome) -> Trace {
        Trace::Ended { run: RUN, step, outcome }
    }

    /// The steps that a first leader began unexpectedly, if a second then takes 1 unit at step 1, and that is all of
    /// the log.
    fn unexpected_steps(first: Vec<Trace>) -> Vec<StepId> {
        let (key, identity, event) = Default::default();
        let admitted = Trace::Admitted { run: RUN, step: 0, version: 0, key, identity, event };
        let second = [take(1, 1), ended(1, Outcome::Done), Trace::Logged { run: RUN, step: 1, outcome: Outcome::Done }];
        let traces = [admitted].into_iter().chain(first).map(|it| (0, it)).chain(second.map(|it| (1, it)));
        let history = traces.map(|(node, it)| (0, Entry::Traced(Process { node, starts: 0 }, it))).collect();
        Runs::of(&history, &[FENCED_AT_ONCE]).unwrap().workflows[&RUN]
            .unexpected_steps
            .iter()
            .map(|it| it.step)
            .collect()
    }

    #[test]
    fn a_step_that_the_log_does_not_account_for_is_unexpected() {
        assert_eq!(unexpected_steps(vec![take(2, 1)]), [2], "another branch");
        assert_eq!(unexpected_steps(vec![take(1, 5)]), [1], "another amount");
        assert_eq!(unexpected_steps(vec![take(1, 1), ended(1, Outcome::Done), take(2, 1)]), [2], "a step further");
    }

    #[test]
    fn a_step_after_an_outcome_that_was_lost_is_not() {
        assert_eq!(unexpected_steps(vec![take(1, 1), ended(1, Outcome::Busy), take(2, 1)]).len(), 0);
    }

    #[test]
    fn but_it_is_if_it_was_carried_out() {
        assert_eq!(
            unexpected_steps(vec![take(1, 1), ended(1, Outcome::Busy), take(2, 1), ended(2, Outcome::Done)]),
            [2]
        );
    }

    #[test]
    fn only_a_fence_that_goes_at_once_may_be_carried_out_after_an_outcome_that_was_lost() {
        let after_a_loss =
            |then: Vec<Trace>| unexpected_steps([vec![take(1, 1), ended(1, Outcome::Busy)], then].concat());
        assert_eq!(after_a_loss(seal(2, FENCED_AT_ONCE)).len(), 0);
        assert_eq!(after_a_loss(seal(2, FENCED_AT_ONCE + 1)), [2]);
        assert_eq!(after_a_loss([seal(2, FENCED_AT_ONCE), vec![take(3, 1), ended(3, Outcome::Done)]].concat()), [3]);
    }

    #[test]
    fn a_workflow_that_is_not_admitted_may_carry_out_only_such_a_fence() {
        let passes = |traces: Vec<Trace>| {
            let history = traces.into_iter().map(|it| (0, Entry::Traced(Process { node: 0, starts: 0 }, it))).collect();
            Runs::of(&history, &[FENCED_AT_ONCE]).is_ok()
        };
        assert!(passes(seal(1, FENCED_AT_ONCE)));
        assert!(!passes(seal(1, FENCED_AT_ONCE + 1)));
        assert!(!passes(vec![take(1, 1), ended(1, Outcome::Done)]));
    }

    #[test]
    fn a_workflow_that_is_not_admitted_may_find_a_key_sealed_only_behind_another() {
        const OTHER: Run = Run::Workflow { shard: Shard { tier: 0, index: 0 }, number: 2 };
        let begin = |run| Trace::Began { run, step: 1, op: Op::Seal { table: 0, key: Bytes::default() } };
        let end = |run| Trace::Ended { run, step: 1, outcome: Outcome::Sealed };
        let passes = |traces: [Trace; 4]| {
            let (key, identity, event) = Default::default();
            let admitted = Trace::Admitted { run: OTHER, step: 0, version: 0, key, identity, event };
            let traces = [admitted].into_iter().chain(traces);
            Runs::of(&traces.map(|it| (0, Entry::Traced(Process { node: 0, starts: 0 }, it))).collect(), &[]).is_ok()
        };
        assert!(passes([begin(OTHER), begin(RUN), end(OTHER), end(RUN)]));
        assert!(!passes([begin(OTHER), begin(RUN), end(RUN), end(OTHER)]));
        assert!(!passes([begin(OTHER), end(OTHER), begin(RUN), end(RUN)]));
    }

    /// A leader takes 1 unit at step 1, which is logged. It is then resumed from a VM image that was made during that
    /// step, ends the step again, and goes on with `then`. Gives the unexpected steps, or the promise that was broken.
    fn unexpected_after_resuming(outcome: Outcome, then: Vec<Trace>) -> Result<Vec<StepId>, &'static str> {
        let (key, identity, event) = Default::default();
        let [first, resumed] = [0, 1].map(|starts| Process { node: 0, starts });
        let admitted = Trace::Admitted { run: RUN, step: 0, version: 0, key, identity, event };
        let logged = Trace::Logged { run: RUN, step: 1, outcome: Outcome::Done };
        let before = [admitted, take(1, 1), ended(1, Outcome::Done), logged].map(|it| Entry::Traced(first, it));
        let again = Entry::EndedAgain { process: resumed, run: RUN, step: 1, outcome };
        let after = then.into_iter().map(|it| Entry::Traced(resumed, it));
        let history = before.into_iter().chain([again]).chain(after).map(|entry| (0, entry)).collect();
        let runs = Runs::of(&history, &[]).map_err(|violation| violation.promise)?;
        Ok(runs.workflows[&RUN].unexpected_steps.iter().map(|it| it.step).collect())
    }

    #[test]
    fn a_resumed_leader_that_ends_its_step_in_another_way_may_plan_another_step() {
        assert_eq!(unexpected_after_resuming(Outcome::Unavailable, vec![take(2, 1)]), Ok(vec![]));
    }

    #[test]
    fn a_resumed_leader_has_no_other_exemption() {
        assert_eq!(unexpected_after_resuming(Outcome::Done, vec![take(2, 1)]), Ok(vec![2]), "the logged outcome");
        let carried_out = vec![take(2, 1), ended(2, Outcome::Done)];
        assert_eq!(unexpected_after_resuming(Outcome::Unavailable, carried_out), Ok(vec![2]));
        let logged = vec![Trace::Logged { run: RUN, step: 1, outcome: Outcome::Unavailable }];
        assert_eq!(unexpected_after_resuming(Outcome::Unavailable, logged), Err(ONE_LOG));
    }
}
