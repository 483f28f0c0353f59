//! Runs the reference interpreter beside each attempt and each workflow, and gives it the outcomes that they had.

mod edits;

use std::collections::BTreeMap;

use super::expiry::{FOR_GOOD, NEVER_EARLY};
use becalm_interpret::{self as reference, Action, Answer, Arrival, Event, Fault, Next, Resumed};
use becalm_ir as ir;
use becalm_node::{Bytes, Op, Outcome, Reply, RequestId, Run, StepId, Verdict};

use super::ledger::{Access, AccessKind, Ending, Ledger, NEVER, Span, StateKey};
use super::runs::{Admission, Attempt, Performed, Runs, Workflow};
use super::tally::Tally;
use super::translate::{is_same_answer, translation};
use super::{Judge, require};
use crate::history::{Moment, is_definite, is_refusal};
use crate::trace::name;
use crate::under_test::state_of;
use crate::{Counts, Violation};

const NEVER_REFUSED: &str = "a workflow that has changed something is never refused";

pub struct Replayed<'s> {
    pub ledger: Ledger<'s>,
    /// Where each run answered, unless it did so at a runtime error or passed on a workflow's answer.
    pub ends: BTreeMap<Run, &'s ir::End>,
    /// Workflows that never answered, which is right only if they are still below a threshold.
    waiting: Vec<(Run, Event<'s>)>,
    end: Moment,
    last_quiescent: Moment,
}

struct Replay<'r, 's, 'h> {
    judge: &'r Judge<'s>,
    runs: &'r Runs<'h>,
    counts: &'r mut Counts,
    replayed: Replayed<'s>,
    /// The attempts that reached a `once` and were not refused: when, and the reference's event at that point.
    offered: BTreeMap<Admission<'h>, (Moment, Event<'s>)>,
    /// What attempts were told by the workflow of this step, key and identity.
    told: Vec<(Span, Admission<'h>, &'h Reply)>,
    /// When each of those workflows' answers first reached a gateway.
    told_at: BTreeMap<(StepId, &'h Bytes, &'h Bytes), Moment>,
    /// The steps that have erased each key at each role, with their workflows.
    erasures: BTreeMap<(ir::RoleId, &'h Bytes), Vec<(Span, Admission<'h>)>>,
}

pub fn replay<'s>(judge: &Judge<'s>, runs: &Runs, counts: &mut Counts) -> Result<Replayed<'s>, Violation> {
    let mut replay = Replay::new(judge, runs, counts);
    for (id, attempt) in &runs.attempts {
        replay.attempt(*id, attempt).map_err(|violation| violation.at(name(Run::Request(*id))))?;
    }
    if !judge.variant.mixes_freely() {
        Replay::new(judge, runs, &mut Counts::default()).repeats_across_edits()?;
    } else if !judge.variant.edits.is_empty() {
        Replay::new(judge, runs, &mut Counts::default()).attempts_under_the_other_version()?;
    }
    let mut answers = BTreeMap::new();
    for (run, workflow) in &runs.workflows {
        let mut answer = replay.workflow(*run, workflow).map_err(|violation| violation.at(name(*run)))?;
        // Unless it had answered before the recovery, its runtime error is no refusal.
        let is_in_doubt = runs.in_doubt.get(run).is_some_and(|&since| since < replay.told_at(workflow));
        if is_in_doubt && answer.as_ref().is_some_and(is_fault) {
            let told = replay.told.iter().find(|it| it.1.identity() == workflow.admission.identity());
            if told.is_some_and(|it| it.2.status == 500) {
                answer = Some(Answer::partly_done());
            }
        }
        if let Some((first, _)) = answers.insert(workflow.admission.identity(), (*run, answer)) {
            return Err(Violation::new(
                "one workflow for each identity",
                format!("{} and {}", name(first), name(*run)),
            ));
        }
    }
    let mut first_told = BTreeMap::new();
    for &(span, admission, reply) in &replay.told {
        let run = span.run.expect("only an attempt is told");
        let answer = answers.get(&admission.identity()).and_then(|(_, answer)| answer.as_ref());
        if replay.is_answer_erased(span, admission, reply)? {
            continue;
        }
        if answer.is_some() && *reply == Reply::gone() {
            replay.check_expired_answer(&runs.workflows[&answers[&admission.identity()].0], span, reply)?;
            continue;
        }
        // A forced recovery loses an answer that its founder does not know to be committed.
        let offered = replay.offered.iter().filter(|it| it.0.identity() == admission.identity()).map(|it| it.1.0);
        if *reply == Reply::answer_lost()
            && let Some(((workflow, _), offered)) = answers.get(&admission.identity()).zip(offered.min())
            && runs.was_recovered_within(*workflow, offered..span.ended)
        {
            continue;
        }
        same_answer(answer, reply).map_err(|violation| violation.at(name(run)))?;
        let first = *first_told.entry(admission.identity()).or_insert(reply);
        require!(first == reply, "one answer for each identity", "{} got {reply:?} after {first:?}", name(run));
    }
    Ok(replay.replayed)
}

impl<'r, 's, 'h> Replay<'r, 's, 'h> {
    fn new(judge: &'r Judge<'s>, runs: &'r Runs<'h>, counts: &'r mut Counts) -> Self {
        let replayed = Replayed {
            ledger: Ledger::default(),
            ends: BTreeMap::new(),
            waiting: Vec::new(),
            end: runs.end,
            last_quiescent: runs.settled.last().copied().unwrap_or(0),
        };
        let (offered, told, told_at, erasures) = Default::default();
        Replay { judge, runs, counts, replayed, offered, told, told_at, erasures }
    }

    /// An attempt is a run of the version that its gateway serves, and so is any workflow that it is admitted as.
    fn attempt(&mut self, id: RequestId, attempt: &Attempt<'h>) -> Result<(), Violation> {
        let context = self.judge.variant.context(attempt.release);
        let (http, reply) = (attempt.http, attempt.reply);
        let refused = reply.is_some_and(is_refusal);
        if self.is_for_a_newer_version(attempt)? {
            return Ok(());
        }
        let routed = match crate::tokens::route(context, http) {
            Ok(routed) => routed,
            Err(answer) => {
                self.counts.add("answer: not a valid request", 1);
                let same = attempt.steps.is_empty() && reply.is_none_or(|reply| is_same_answer(&answer, reply, false));
                require!(same, "the same answer as the reference", "got {reply:?}, not {answer:?}");
                return Ok(());
            }
        };
        let request = &context.program.requests[routed.request].name;
        let status = reply.map_or("no reply".to_owned(), |reply| reply.status.to_string());
        self.counts.add(format!("answer: {request} {status}"), 1);

        let stored = attempt.steps.iter().find(|it| refused && it.wrote());
        require!(stored.is_none(), "a refused attempt leaves nothing", "it had done {stored:?}");
        let mut event =
            Event::start_with(context, routed, Arrival { seed: self.judge.layout.seed, ..attempt.arrival.clone() });
        self.follow(Run::Request(id), &mut event, &attempt.steps, refused)?;
        self.enter(Run::Request(id), &attempt.steps, refused, NEVER);
        match reply {
            Some(reply) if is_definite(reply) => same_answer(answer_of(&event), reply),
            _ => Ok(()),
        }
    }

    /// Gives the reference's answer, if the workflow got that far.
    fn workflow(&mut self, run: Run, workflow: &Workflow<'h>) -> Result<Option<Answer>, Violation> {
        let offer = self.offered.get(&workflow.admission).filter(|(began, _)| *began < workflow.admitted);
        let Some((_, event)) = offer else {
            return Err(Violation::new(
                "a workflow has an attempt that was not refused",
                format!("{:?}", workflow.admission),
            ));
        };
        for &Performed { op, began, ended, .. } in &workflow.steps {
            if let Op::Erase { role, key, .. } = op {
                let erasure = (Span { run: Some(run), began, ended }, workflow.admission);
                self.erasures.entry((usize::from(*role), key)).or_default().push(erasure);
            }
        }
        let mut event = event.clone();
        self.count_versions_outlived(workflow, &event);
        assert_eq!(event.resume(reference::Outcome::Done), Resumed::Moved, "the event was at a `once`");
        if self.follow(run, &mut event, &workflow.steps, false)? {
            event.fail(Fault::Overflow);
        }
        // The reference asks to release what it holds at a fault, and the runtime does so unasked.
        let is_release = |step: &ir::Step| matches!(step.op, ir::Op::Release { .. });
        if matches!(event.next(), Next::Action { action: Action::Release(_), .. })
            && !event.step().is_some_and(is_release)
        {
            self.counts.add("workflow: released its holds at a fault", 1);
            let _ = event.resume(reference::Outcome::Done);
        }
        let answer = event.own_answer().cloned();
        let waits_at = match event.next() {
            Next::Action { step, .. } if answer.is_none() => Some(*step),
            _ => None,
        };
        let answer = if matches!(event.next(), Next::Errored(_)) {
            Some(self.abandonment(workflow)?)
        } else if workflow.cancelled.is_some() {
            Some(self.cancellation(workflow, event.has_effects(), answer)?)
        } else {
            answer
        };
        if !workflow.committed_by_operator.is_empty() {
            self.counts.add("workflow: had a take committed by an operator", 1);
        }
        let unexpected = workflow.unexpected_steps.iter().find(|it| Some(it.step) != waits_at);
        require!(
            unexpected.is_none(),
            "a workflow does only what its log accounts for",
            "some leader began {unexpected:?}"
        );
        if workflow.was_stranded && workflow.is_abandoned {
            self.counts.add("workflow: abandoned for want of its version", 1);
            if let Some(&Performed { op: Op::Call { call, .. }, began, .. }) = workflow.unexpected_steps.first() {
                self.counts.add("workflow: abandoned with its call pending", 1);
                self.replayed.ledger.abandoned_calls.push((began, (**call).clone()));
            }
        }
        // An answer may be stored before the last step has ended, but not told.
        let told_at = self.told_at(workflow);
        require!(
            workflow.all_ended < told_at,
            "an answer follows its last step",
            "told at @{told_at}, before @{}",
            workflow.all_ended
        );
        self.enter(run, &workflow.steps, false, if answer.is_some() { workflow.last_logged } else { NEVER });
        self.enter(run, &workflow.reads, false, NEVER);
        let early_answer = event.early_answer().cloned();
        if early_answer.is_some() && workflow.is_abandoned {
            self.counts.add("workflow: abandoned after its early answer", 1);
        }
        if answer.is_none() {
            self.counts.add("workflow: waits for ever at a threshold", 1);
            self.replayed.waiting.push((run, event));
        }
        Ok(early_answer.or(answer))
    }

    /// A workflow that faults after a call, or with a hold after a change, has no answer but the one that an
    /// operator gives it. The simulated operator ends every such workflow that a node shows.
    fn abandonment(&mut self, workflow: &Workflow) -> Result<Answer, Violation> {
        let last = workflow.steps.last();
        require!(
            workflow.cancelled.is_some(),
            "a fault after an effect is left to an operator",
            "it came after {last:?}"
        );
        require!(workflow.is_abandoned, NEVER_REFUSED, "it was cancelled after {last:?}");
        let stage = match last.map(|it| it.op) {
            Some(Op::Settle { holds }) if holds.iter().all(|it| it.1 == Verdict::Release) => "after its release",
            Some(Op::Settle { .. }) => "after its commit",
            _ if workflow.steps.iter().any(Performed::holds) => "with its holds",
            _ => "without holds",
        };
        self.counts.add(format!("workflow: abandoned {stage}"), 1);
        Ok(abandoned())
    }

    /// Replays a cancelled workflow. The workflow stops where it was, and its holds are judged as settled there.
    fn cancellation(
        &mut self,
        workflow: &Workflow,
        has_effects: bool,
        answer: Option<Answer>,
    ) -> Result<Answer, Violation> {
        // A leader that lacks the version can log the last step's outcome, but cannot work out the answer.
        require!(answer.is_none() || workflow.was_stranded, "an answer is final", "it was cancelled after {answer:?}");
        let call = workflow.steps.iter().find(|it| matches!(it.op, Op::Call { .. }));
        let may_have_called = workflow.was_stranded && workflow.is_abandoned;
        require!(call.is_none() || may_have_called, "nothing is cancelled after a call", "it had done {call:?}");
        let has_held = workflow.steps.iter().any(|it| matches!(it.op, Op::Seal { .. } | Op::Take { .. }));
        self.counts.add(if has_held { "workflow: cancelled after a seal or a take" } else { "workflow: cancelled" }, 1);
        // The reference counts a call from when it comes to that. A leader that lacks the version never does.
        let only_reads_or_holds = |it: &Performed| it.reads() || matches!(it.op, Op::Seal { .. } | Op::Take { .. });
        let has_effects = has_effects && !(workflow.was_stranded && workflow.steps.iter().all(only_reads_or_holds));
        require!(workflow.is_abandoned || !has_effects, NEVER_REFUSED, "it was cancelled after {:?}", workflow.steps);
        if workflow.is_abandoned {
            let why = if has_effects { "while it waited" } else { "after a forced recovery" };
            self.counts.add(format!("workflow: abandoned {why}"), 1);
            return Ok(abandoned());
        }
        Ok(Answer::cancelled())
    }

    fn enter(&mut self, run: Run, steps: &[Performed], refused: bool, answered: Moment) {
        for performed @ &Performed { op, outcome, began, ended, .. } in steps {
            let (span, ending) = (Span { run: Some(run), began, ended }, self.ending(run, performed, steps, answered));
            self.replayed.ledger.enter(self.judge, Tally { span, op, outcome, refused, ending });
        }
    }

    /// Takes the event through the steps. Says whether a fold errored, which ends the
    /// event in a way that the reference can only be shown with the value that it errored on.
    fn follow(
        &mut self,
        run: Run,
        event: &mut Event<'s>,
        steps: &[Performed<'h>],
        refused: bool,
    ) -> Result<bool, Violation> {
        let (judge, mut errored) = (self.judge.under(event.scope().context), false);
        for performed in steps {
            let Performed { step, op, outcome, began, ended, .. } = *performed;
            let span = Span { run: Some(run), began, ended };
            let expected = event.next().clone();
            let action = match (&expected, event.step()) {
                (Next::Action { step: id, action }, Some(source)) if *id == step && !errored => {
                    Some(action).filter(|action| judge.is_same_operation(source, action, op))
                }
                _ => None,
            };
            let Some(action) = action else {
                let detail = format!("@{began} asked for {op:?} at step {step}, and the reference for {expected:?}");
                return Err(Violation::new("the same operations as the reference", detail));
            };
            if let Some(ir::Op::Early(answer)) = event.step().map(|step| &step.op) {
                self.replayed.ends.insert(run, answer);
            }
            if let Op::Once { version, key, identity, event: bytes, .. } = op {
                let admission = Admission { step, version: *version, key, identity, event: bytes };
                if !refused {
                    let offer = self.offered.entry(admission).or_insert_with(|| (began, event.clone()));
                    offer.0 = offer.0.min(began);
                }
                if let Some(Outcome::Answer(reply)) = outcome {
                    self.told.push((span, admission, reply));
                    let told_at = self.told_at.entry(admission.identity()).or_insert(NEVER);
                    *told_at = performed.ended.min(*told_at);
                }
            }
            match (op, outcome) {
                (Op::Fold { table, key, .. }, Some(Outcome::RuntimeError)) => {
                    let access = Access { span, kind: AccessKind::Errored(Box::new(event.clone())) };
                    if !self.judge.is_retired(*table) {
                        self.replayed
                            .ledger
                            .folds
                            .entry((self.judge.state(*table), key.clone()))
                            .or_default()
                            .push(access);
                    }
                    self.counts.add("workflow: a fold errored", 1);
                    errored = true;
                }
                (Op::Merge { .. }, Some(Outcome::MaybeMerged)) => {
                    self.counts.add("workflow: a merge was left in doubt", 1);
                    event.fail_in_doubt();
                }
                (_, Some(outcome)) => self.resume(run, event, action, performed, outcome)?,
                (_, None) => {}
            }
        }
        let is_handed_on = steps.iter().any(|it| matches!(it.op, Op::Once { .. }));
        if answer_of(event).is_some_and(|answer| !is_fault(answer)) && !is_handed_on {
            self.replayed.ends.entry(run).or_insert(event.end());
        }
        Ok(errored)
    }

    fn resume(
        &mut self,
        run: Run,
        event: &mut Event<'s>,
        action: &Action,
        performed: &Performed,
        outcome: &Outcome,
    ) -> Result<(), Violation> {
        let had_no_room = self.runs.workflows.get(&run).is_some_and(|it| !it.granted.contains(&performed.step));
        let judge = self.judge.under(event.scope().context);
        let translated = match judge.outcome(action, outcome) {
            Some(reference::Outcome::Full) if had_no_room => Some(reference::Outcome::AllFull),
            translated => translated,
        };
        if let (
            Action::Fold { state, .. },
            Outcome::Folded { before: stored, after },
            Some(reference::Outcome::Value(before)),
        ) = (action, outcome, &translated)
        {
            let (expected, after) = (event.folded(before), judge.ordered(*state, Some(after)));
            require!(expected.clone().ok() == after, "the same update as the reference", "{after:?}, not {expected:?}");
            let is_whole = stored
                .as_ref()
                .zip(judge.ordered_type(*state))
                .is_none_or(|(it, ty)| judge.wire.decode(it, ty).is_some());
            require!(is_whole, "a fold drops no field that it does not know", "{performed:?}");
        }
        if let (Action::Call(call), Outcome::Response { body, .. }) = (action, outcome)
            && translation(body).is_some()
        {
            let alike = self.judge.responses.iter().filter(|it| call.outcome(judge.context, it.0, &it.1) == translated);
            self.replayed.ledger.originals.insert((run, body.clone()), alike.map(|it| it.1.clone()).collect());
        }
        if let (Outcome::Late, Some(workflow)) = (outcome, self.runs.workflows.get(&run)) {
            crate::oracle::deadlines::check(
                &self.judge.under(event.scope().context),
                workflow,
                event,
                action,
                performed,
            )?;
        }
        let label = match &translated {
            Some(reference::Outcome::Answered { name, .. }) => name.clone(),
            _ => variant_name(outcome).to_owned(),
        };
        let mut resumed = translated.map_or(Resumed::Impossible, |outcome| event.resume(outcome));
        // Another version may have ended a key that this one would keep for ever. The ledger judges whether it could.
        let is_judged = matches!(
            performed.op,
            Op::Merge { .. } | Op::Read { .. } | Op::LeaderRead { .. } | Op::Seal { .. } | Op::Fold { .. }
        );
        if resumed == Resumed::Impossible
            && *outcome == Outcome::Expired
            && is_judged
            && !self.judge.variant.edits.is_empty()
        {
            match action {
                Action::Merge { facts, .. } if facts.len() > 1 => event.fail_in_doubt(),
                _ => event.fail(Fault::Expired),
            }
            self.counts.add("step: met a key that only another version ends", 1);
            resumed = Resumed::Moved;
        }
        require!(resumed != Resumed::Impossible, "an outcome is one that its step can have", "{performed:?}");
        let calm = *outcome != Outcome::Unavailable || !self.runs.liveness_requests.contains(&performed.began);
        require!(calm, "a majority is enough", "{performed:?}");
        let label = if resumed == Resumed::NotYet { "not yet" } else { &label };
        self.counts.add(format!("step: line {:3} {label}", self.judge.under_test.line_of(performed.step)), 1);
        if let Some(spread) = judge.spread(performed.op) {
            self.counts.add(format!("{spread} {label}"), 1);
        }
        Ok(())
    }

    /// Whether an attempt was rightly `told` 410 because its key is erased. One that began after an erasure must be, unless it
    /// repeats a request that has erased the key too.
    fn is_answer_erased(&self, span: Span, admission: Admission, told: &Reply) -> Result<bool, Violation> {
        let ir::Op::Once { role, .. } = self.judge.under_test.step(admission.step).op else { unreachable!() };
        let Some(erasures) = self.erasures.get(&(role, admission.key)) else { return Ok(false) };
        let mut of_others = erasures.iter().filter(|it| it.1.identity() != admission.identity()).map(|it| it.0);
        let is_its_own = |it: &Workflow| it.admission.identity() == admission.identity();
        let has_had_a_workflow = self.runs.workflows.values().any(is_its_own);
        // One 410 denies any effect, and the other does not. A group that has been recovered cannot tell which is true.
        let may_have_had_one = has_had_a_workflow || self.runs.first_recovery < span.ended;
        let denies_rightly = *told == becalm_node::Fault::Expired.reply() && !has_had_a_workflow;
        if denies_rightly || *told == Reply::gone() && may_have_had_one {
            return Ok(of_others.any(|erasure| erasure.began < span.ended));
        }
        let Some(erased) = of_others.map(|it| it.ended).min().filter(|&ended| ended < span.began) else {
            return Ok(false);
        };
        let has_erased = erasures.iter().any(|it| it.1.identity() == admission.identity() && it.0.began < span.ended);
        require!(has_erased, FOR_GOOD, "{span:?} got {told:?}, though its key was erased by @{erased}");
        Ok(false)
    }

    /// Judges an attempt that was `told` that its workflow's answer has expired.
    fn check_expired_answer(&self, workflow: &Workflow, span: Span, told: &Reply) -> Result<(), Violation> {
        let Workflow { admission, steps, .. } = workflow;
        let ended = steps.iter().map(|step| step.began).fold(self.offered[admission].0, Moment::max);
        require!(
            self.judge.outlasts(becalm_node::Expiring::Answers(admission.step), ended, span.ended),
            NEVER_EARLY,
            "{span:?}, of an answer after @{ended}"
        );
        let mut later =
            self.told.iter().filter(|it| it.1.identity() == admission.identity() && it.0.began > span.ended);
        let revived = later.find(|it| it.2 != told);
        require!(revived.is_none(), FOR_GOOD, "{span:?} found its answer gone, unlike {revived:?}");
        Ok(())
    }

    fn told_at(&self, workflow: &Workflow) -> Moment {
        self.told_at.get(&workflow.admission.identity()).copied().unwrap_or(NEVER)
    }

    /// What became of the hold that this step took, if it took one.
    fn ending(&self, run: Run, hold: &Performed, steps: &[Performed], answered: Moment) -> Ending {
        let settles = |performed: &Performed| {
            let Op::Settle { holds } = performed.op else { return None };
            let committed = match &holds.iter().find(|(step, _)| *step == hold.step)?.1 {
                Verdict::Commit { payload } => Some(payload.clone()),
                Verdict::Release => None,
            };
            Some((performed.began, performed.ended, committed))
        };
        // What is left at a fault is released some time after the last step has begun.
        let last = steps.last().filter(|_| answered != NEVER).map_or(NEVER, |last| last.began);
        // A workflow that an operator ended had kept its holds until then.
        let last = self.runs.workflows.get(&run).and_then(|it| it.cancelled).filter(|_| hold.holds()).unwrap_or(last);
        let is_committed =
            self.runs.workflows.get(&run).is_some_and(|it| it.committed_by_operator.contains(&hold.step));
        let (began, ended, committed) =
            steps.iter().find_map(settles).unwrap_or((last, answered, is_committed.then(Bytes::default)));
        // Of a workflow that never answered, only a leader that had been deposed can have said that it was over.
        let workflow = self.runs.workflows.get(&run).filter(|_| answered != NEVER);
        let up_to_answer = steps.split(Performed::answers).next().unwrap_or_default();
        let ends_it = |it: &Performed| if hold.holds() { settles(it).is_some() } else { it.step == hold.step };
        let outlasts_answer = up_to_answer.len() < steps.len() && !up_to_answer.iter().any(ends_it);
        // A successor may end a step again after its answer has been told, and that must not excuse anything.
        let told_at = workflow.filter(|_| !outlasts_answer).map_or(NEVER, |workflow| self.told_at(workflow));
        let ended = ended.min(told_at);
        // A take that fails begins to give back at once, whatever its workflow goes on to.
        let since = if hold.outcome == Some(&Outcome::Done) { ended } else { hold.ended };
        let settled = self.runs.settled.iter().copied().find(|&moment| moment > since).unwrap_or(NEVER);
        let gone = settled.min(workflow.map_or(NEVER, |workflow| workflow.finished));
        // What is given back is back before the answer.
        let gone = if committed.is_none() { gone.min(told_at) } else { gone };
        // An operator's release gives nothing back if a commit from before the recovery has reached the counter.
        let recovered = self.runs.in_doubt.get(&run).copied().unwrap_or(0);
        let unlogged = workflow.filter(|it| it.is_abandoned).into_iter().flat_map(|it| &it.unexpected_steps);
        let commits = unlogged.filter_map(settles).filter(|it| it.2.is_some() && it.0 < recovered);
        let withdrawn_commit = commits.map(|it| it.0).min().unwrap_or(NEVER);
        Ending { span: Span { run: Some(run), began, ended }, committed, withdrawn_commit, gone }
    }
}

impl<'s> Replayed<'s> {
    /// Enters the last reads, and makes sure that they show no threshold for which a workflow is still waiting.
    pub fn finish(&mut self, judge: &Judge<'s>, last: BTreeMap<StateKey, Outcome>) -> Result<(), Violation> {
        let span = Span { run: None, began: self.end, ended: self.end + 1 };
        for (state_key, outcome) in &last {
            self.ledger.read(judge, span, [state_key.clone()].into_iter(), outcome);
        }
        for (run, event) in &mut self.waiting {
            let next = event.next().clone();
            let mut values = BTreeMap::new();
            if let Next::Action { action: Action::Read { state, keys }, .. } = &next {
                let Some(newest) = state_of(judge.wire.0, event.scope().context.program.states[*state].table) else {
                    continue;
                };
                let judge = judge.under(event.scope().context);
                // A key may have expired since the history ended, and the workflow's end is then not in it.
                let keys_read = Vec::from_iter(keys.iter().map(|key| (newest, judge.wire.key(*state, key).into())));
                let found_gone =
                    self.ledger.expired.iter().filter(|(_, gone)| gone.iter().all(|it| keys_read.contains(it)));
                if found_gone.map(|(span, _)| span.ended).min().is_some_and(|first| first > self.last_quiescent) {
                    continue;
                }
                for key in keys {
                    let one = Action::Read { state: *state, keys: [key.clone()].into() };
                    let outcome = last.get(&(newest, judge.wire.key(*state, key).into()));
                    if let Some(reference::Outcome::Values(value)) = outcome.and_then(|it| judge.outcome(&one, it)) {
                        values.extend(value);
                    }
                }
            }
            let waits =
                event.longest_wait().is_none() && event.resume(reference::Outcome::Values(values)) == Resumed::NotYet;
            require!(waits, "workflows finish", "{} is stuck at {next:?}", name(*run));
        }
        Ok(())
    }
}

fn is_fault(answer: &Answer) -> bool {
    answer.denies_effects && matches!(answer.status, 410 | 422) || *answer == Answer::partly_done()
}

fn answer_of<'e>(event: &'e Event) -> Option<&'e Answer> {
    match event.next() {
        Next::Answer(answer) => Some(answer),
        Next::Action { .. } | Next::Errored(_) => None,
    }
}

fn same_answer(expected: Option<&Answer>, reply: &Reply) -> Result<(), Violation> {
    let same = expected.is_some_and(|answer| {
        answer.denies_effects == reply.denies_effects() && is_same_answer(answer, reply, !is_fault(answer))
    });
    require!(same, "the same answer as the reference", "got {reply:?}, not {expected:?}");
    Ok(())
}

fn variant_name(outcome: &Outcome) -> &'static str {
    match outcome {
        Outcome::Sealed | Outcome::Final { .. } => "sealed",
        Outcome::Full => "full",
        Outcome::Busy => "busy",
        Outcome::Late => "late",
        Outcome::Expired => "expired",
        Outcome::Unavailable => "unavailable",
        Outcome::Short(_) => "short",
        _ => "done",
    }
}

fn abandoned() -> Answer {
    let detail = "Some of this request may have taken effect. It could not finish, and an operator has ended it.";
    Answer::problem(500, "abandoned", detail)
}
