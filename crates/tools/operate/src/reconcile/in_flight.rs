//! Ends, in bulk, the workflows that were in flight at a backup or a forced recovery. A busy cluster has thousands.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::Node;
use becalm_node::{
    Abandonment, LastingEffect, NodeId, ResolveRefusal, SECOND, StuckCall, Tuning, WaitsFor, WorkflowSummary,
};

use super::TIME_LIMIT;
use crate::admin::{Admin, at_once};
use crate::decisions::Fate;
use crate::founding::shards;
use crate::workflows::look_until;

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);
/// A key is listed as in doubt only once a workflow has tried to release it.
const TIME_TO_FIND_A_KEY: Duration = Duration::from_secs(1);

/// What became of an operator's answer to a call.
#[derive(Clone, Copy)]
pub enum Answered {
    Logged,
    Refused(ResolveRefusal),
    /// The call has ended meanwhile, but perhaps not by this answer.
    Unconfirmed,
}

impl Admin<'_> {
    /// The calls from before a recovery, once their quiet time is over. `report` is told the seconds that are left.
    pub fn restored_calls(&self, patience: Duration, mut report: impl FnMut(u64)) -> Result<Vec<StuckCall>> {
        let deadline = Instant::now() + patience;
        loop {
            let workflows = self.examined_workflows();
            // No quiet time passes, and no call is listed, until every shard can serve.
            if let (Err(error), true) = (&workflows, self.lacks_a_majority()) {
                bail!(
                    "no call was listed, since most replicas of some shard do not answer. Start them, and run this again: {error}"
                );
            }
            if let Some((_, it)) = workflows.iter().flatten().find(|it| it.1.waits_for == WaitsFor::Program) {
                bail!(
                    "workflow {} may have a call that cannot be listed, since the binaries lack its code, {:016x}. Repeat each \
                     `becalm upgrade` since the backup, or restart the nodes on a build that was given that version with `--keep`",
                    it.workflow,
                    it.version
                );
            }
            let listed = workflows.map(|all| {
                Vec::from_iter(
                    all.into_iter().filter_map(|it| it.1.stuck_call).filter(|call| call.may_have_been_decided),
                )
            });
            let of_calls = listed.iter().flatten().filter_map(|call| call.quiet_seconds_left);
            let left = of_calls.fold(self.quiet_seconds_left(), u64::max);
            match listed {
                Ok(calls) if left == 0 && calls.iter().all(|call| !call.may_be_in_flight) => return Ok(calls),
                listed if Instant::now() >= deadline => {
                    return listed.and(Err(anyhow::anyhow!("the quiet time is not over: see `becalm status --ready`")));
                }
                _ => (left > 0).then(|| report(left)),
            };
            std::thread::sleep(
                BETWEEN_LOOKS
                    .max(Duration::from_secs(left.min(30)).min(deadline.saturating_duration_since(Instant::now()))),
            );
        }
    }

    /// Whether some replica that does not answer is in no shard of which a majority does.
    fn lacks_a_majority(&self) -> bool {
        let answers = self.ask_all();
        let has_a_majority = |shard: &&[NodeId]| {
            2 * shard.iter().filter(|&&id| answers.get(id as usize).is_some_and(Result::is_ok)).count() > shard.len()
        };
        let served = Vec::from_iter(shards(&answers).into_iter().filter(has_a_majority).flatten().copied());
        let mut silent = self.cluster.nodes.iter().zip(&answers).zip(0..).filter(|((_, answer), _)| answer.is_err());
        silent.any(|((node, _), id)| node.keeps_data() && !served.contains(&id))
    }

    /// What is left of the quiet time since the last founding. The cluster knows nothing of the calls that were sent after its backup.
    /// Each replica gives the least time that has passed since its own, so the longest of a founding's replicas counts.
    pub(super) fn quiet_seconds_left(&self) -> u64 {
        let quiet = self.cluster.quiet_seconds.map_or(Tuning::default().quiet_time / SECOND, |it| it.get().into());
        let mut ages = BTreeMap::new();
        for status in self.ask_all().iter().flatten().filter(|it| it.founding.is_some()) {
            let age = status.gauges.iter().find(|it| it.0 == "founded_for_seconds").map_or(0, |it| it.1);
            let longest = ages.entry(status.founding).or_insert(age);
            *longest = age.max(*longest);
        }
        quiet.saturating_sub(ages.into_values().min().unwrap_or(0))
    }

    /// Gives stuck calls these statuses and bodies, by their idempotency keys. The result lacks each that is not stuck.
    pub fn answer_calls(&self, answers: &BTreeMap<&str, (u16, &str)>) -> Result<BTreeMap<String, Answered>> {
        let (mut keys, mut decisions) = (Vec::new(), Vec::new());
        for (leader, listed) in self.examined_workflows()? {
            if let Some((key, &answer)) =
                listed.stuck_call.as_ref().and_then(|it| answers.get_key_value(&*it.idempotency_key))
            {
                keys.push(key.to_string());
                decisions.push(self.answering(leader, listed, answer)?);
            }
        }
        let answered = |fate| match fate {
            Fate::Counted => Ok(Answered::Logged),
            Fate::Refused(refusal) => Ok(Answered::Refused(refusal)),
            Fate::Unconfirmed => Ok(Answered::Unconfirmed),
            Fate::Overtaken(now) | Fate::Waiting(now) => bail!("{}", self.why_it_has_not_ended(&now)),
        };
        let all =
            self.decide(&decisions, TIME_LIMIT).and_then(|it| it.into_iter().map(answered).collect::<Result<Vec<_>>>());
        Ok(keys
            .into_iter()
            .zip(all.context("some answers may not have been given. It is safe to run this again")?)
            .collect())
    }

    /// Reopens each key in doubt, and abandons each workflow that has no known effect and is between two steps or at a take.
    /// Returns those.
    ///
    /// Their takes are released, although they may have been sold. That is sound only after a restore, while all is still to be
    /// recounted. So once the cluster is resumed, those that hold takes stay.
    pub fn abandon_untouched(&self) -> Result<Vec<WorkflowSummary>> {
        let answers = self.ask_all();
        let replicas = || answers.iter().flatten().filter(|it| !it.shard.is_empty());
        let has_joined = |shard: &&[NodeId]| replicas().any(|it| it.shard == *shard && it.founding.is_some());
        ensure!(
            replicas().all(|it| it.is_founded_by_restore || it.founding.is_none())
                && shards(&answers).iter().all(has_joined)
                && (replicas().all(|it| it.held.is_some()) || replicas().all(|it| it.held.is_none())),
            "nothing was abandoned, since this is only for a cluster that has just been restored, and of which no shard has \
             been forced to recover since. Use `becalm cancel`"
        );
        let (mut ended, mut moved_at) = (BTreeMap::new(), Instant::now());
        let id = |leader: &Node, it: &WorkflowSummary| (leader.role.clone(), it.workflow, it.partition);
        let (mut was_over, is_held) = (false, replicas().all(|it| it.held.is_some()));
        // A workflow that is abandoned stays until its key is reopened, and only then is that key listed.
        loop {
            let listed = self.examined_workflows()?;
            let (count, mut decisions) = (ended.len(), Vec::new());
            let mut bars = Vec::new();
            for (leader, it) in listed.iter().filter(|it| is_held && it.1.effects == [LastingEffect::Forgotten]) {
                if let Some(bar) = &it.bar {
                    bars.push(bar.clone());
                    ended.insert(id(leader, it), it.clone());
                }
            }
            self.correct(&[], &bars, |_, _| Ok(()))?;
            for (leader, it) in listed.iter().filter(|it| is_untouched(&it.1) && (is_held || it.1.takes.is_empty())) {
                let abandonment = it.effects_digest.clone().map(|effects_digest| Abandonment {
                    effects_digest,
                    commits: vec![false; it.takes.len()],
                    marks_sealed: false,
                });
                decisions.push(self.ending(leader, it.clone(), abandonment.as_ref())?);
                ended.insert(id(leader, it), it.clone());
            }
            let left = listed.iter().find(|(leader, it)| ended.contains_key(&id(leader, it)));
            if std::mem::replace(&mut was_over, left.is_none()) && was_over {
                return Ok(ended.into_values().collect());
            }
            let outcome = self.decide(&decisions, Duration::ZERO);
            if ended.len() > count || outcome.iter().flatten().any(|it| matches!(it, Fate::Counted)) {
                moved_at = Instant::now();
            } else if let Some((_, it)) = left.filter(|_| moved_at.elapsed() >= TIME_LIMIT) {
                outcome?;
                bail!("{}", self.why_it_has_not_ended(it));
            }
            std::thread::sleep(if was_over { TIME_TO_FIND_A_KEY } else { BETWEEN_LOOKS });
        }
    }

    /// Every workflow, after its leader. It fails unless every group has one, which has looked at all of its workflows.
    pub(super) fn examined_workflows(&self) -> Result<Vec<(&Node, WorkflowSummary)>> {
        let look = || {
            let leaders = Some(self.leaders()).filter(|it| it.leaderless.is_empty() && self.are_all_examined());
            let leaders = leaders
                .context("every group must have a leader that has examined its workflows: see `becalm status`")?;
            let lists = at_once(&leaders.nodes, |(leader, groups)| {
                Ok(Vec::from_iter(self.workflows_twice(leader, groups)?.into_values().map(|it| (*leader, it))))
            });
            Ok(lists.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
        };
        look_until(look, Result::is_ok)
    }
}

/// Whether this is a key in doubt, or a workflow that has no known effect and is between two steps.
fn is_untouched(it: &WorkflowSummary) -> bool {
    let is_a_key = it.identity.is_empty() && it.units.is_empty() && it.waits_for == WaitsFor::Operator;
    let is_between_steps = it.may_be_abandoned && ![WaitsFor::Data, WaitsFor::Program].contains(&it.waits_for);
    is_a_key && it.may_be_cancelled || is_between_steps && it.effects == [LastingEffect::Forgotten]
}
