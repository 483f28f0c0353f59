//! Ends, in bulk, the workflows that were in flight when a backup was taken. A busy cluster has thousands.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use becalm_cluster::Node;
use becalm_node::{
    Abandonment, LastingEffect, REMEMBERED_DECISIONS, ResolveRefusal, SECOND, StuckCall, Tuning, WaitsFor,
    WorkflowSummary,
};
use serde_json::json;

use super::TIME_LIMIT;
use crate::admin::Admin;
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
    /// The calls from before a recovery from old data, once their quiet time is over. `report` is told the seconds that are left.
    pub fn restored_calls(&self, patience: Duration, mut report: impl FnMut(u64)) -> Result<Vec<StuckCall>> {
        let deadline = Instant::now() + patience;
        loop {
            let listed = self.at_each_leader(|leader, groups| {
                let calls = self.list_twice(leader, groups)?.filter_map(|it| it.stuck_call);
                Ok(calls.filter(|call| call.may_have_been_decided).collect())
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

    /// What is left of the quiet time since the last founding. The cluster knows nothing of the calls that were sent after its backup.
    /// Each replica gives the least time that has passed since its own, so the longest of a founding's replicas counts.
    fn quiet_seconds_left(&self) -> u64 {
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
        let answered = self.at_each_leader(|leader, groups| {
            let command = |it: WorkflowSummary| {
                let key = it.stuck_call?.idempotency_key;
                let (status, body) = answers.get(&*key)?;
                let command = json!({ "workflow": it.workflow, "group": it.group, "partition": it.partition,
                    "idempotency_key": key, "status": status, "body": body });
                Some((key, command.to_string()))
            };
            let mut answered = Vec::new();
            for some in
                Vec::from_iter(self.list_twice(leader, groups)?.filter_map(command)).chunks(REMEMBERED_DECISIONS)
            {
                let refusals =
                    some.iter().map(|(_, command)| self.propose(leader, command)).collect::<Result<Vec<_>>>()?;
                self.repeat_while_listed(leader, groups, |it| Ok(it.decision_waits_for.is_some()))?;
                for ((key, command), refusal) in some.iter().zip(refusals) {
                    answered.push((
                        key.clone(),
                        match refusal {
                            Some(refusal) => Answered::Refused(refusal),
                            None if self.confirms(leader, command)? => Answered::Logged,
                            None => Answered::Unconfirmed,
                        },
                    ));
                }
            }
            Ok(answered)
        });
        Ok(answered
            .context("some answers may not have been given. It is safe to run this again")?
            .into_iter()
            .collect())
    }

    /// Reopens each key in doubt, and abandons each workflow that has no known effect and is between two steps. Returns those.
    ///
    /// Their takes are released, although they may have been sold. That is sound only after a restore, when all is recounted.
    pub fn abandon_untouched(&self) -> Result<Vec<WorkflowSummary>> {
        let answers = self.ask_all();
        let replicas = || answers.iter().flatten().filter(|it| !it.shard.is_empty());
        ensure!(
            self.cluster.restore.is_some()
                && (replicas().all(|it| it.held.is_some()) || replicas().all(|it| it.held.is_none())),
            "nothing was abandoned, since this is only for a cluster that has just been restored. Use `becalm cancel`"
        );
        let mut ended = self.abandon_those_listed()?;
        loop {
            std::thread::sleep(TIME_TO_FIND_A_KEY);
            match self.abandon_those_listed()? {
                more if more.is_empty() => return Ok(ended),
                more => ended.extend(more),
            }
        }
    }

    /// Begins again if a lead moves meanwhile, which is harmless since each command names the effects that it is about.
    fn abandon_those_listed(&self) -> Result<Vec<WorkflowSummary>> {
        let all = Mutex::new(BTreeMap::new());
        let abandon = |leader: &Node, groups: &[u8]| {
            let mut ended = BTreeMap::new();
            let outcome =
            self.repeat_while_listed(leader, groups, |it| {
                let is_a_key = it.identity.is_empty() && it.units.is_empty() && it.waits_for == WaitsFor::Operator;
                let is_untouched = it.effects == [LastingEffect::Forgotten] && it.waits_for != WaitsFor::Data;
                let abandonment = it.effects_digest.clone().map(|effects_digest| Abandonment {
                    effects_digest,
                    commits: vec![false; it.takes.len()],
                    marks_sealed: false,
                });
                let is_to_end = is_a_key && it.may_be_cancelled || is_untouched && it.may_be_abandoned;
                if is_to_end && it.waits_for != WaitsFor::Program && ended.insert((it.workflow, it.partition), it.clone()).is_none() {
                    let command = json!({ "workflow": it.workflow, "group": it.group, "partition": it.partition, "abandonment": abandonment });
                    self.tell(leader, "/cancel", &command.to_string())?;
                }
                Ok(ended.contains_key(&(it.workflow, it.partition)))
            });
            all.lock()
                .expect("no thread panics")
                .extend(ended.into_iter().map(|(id, it)| ((leader.role.clone(), id), it)));
            outcome.map(|()| Vec::<()>::new())
        };
        look_until(|| self.at_each_leader(abandon), Result::is_ok)?;
        Ok(all.into_inner().expect("no thread panics").into_values().collect())
    }

    /// Does the work at every leader at once. It fails unless every group has one, which has looked at all of its workflows.
    fn at_each_leader<T: Send>(&self, work: impl Fn(&Node, &[u8]) -> Result<Vec<T>> + Sync) -> Result<Vec<T>> {
        let are_examined = || !self.ask_all().iter().flatten().any(|it| it.workflows_unexamined);
        let leaders = look_until(
            || Some(self.leaders()).filter(|it| it.leaderless.is_empty() && are_examined()),
            Option::is_some,
        )
        .context("every group must have a leader that has examined its workflows: see `becalm status`")?;
        let groups = BTreeMap::from_iter(leaders.nodes.iter().map(|(leader, groups)| (&leader.name, groups)));
        let done = self.with_each(|node| groups.get(&node.name).map_or(Ok(Vec::new()), |groups| work(node, groups)));
        Ok(done.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    }

    /// One list misses a workflow that is suspended between two of its pages.
    fn list_twice(&self, leader: &Node, groups: &[u8]) -> Result<impl Iterator<Item = WorkflowSummary> + use<>> {
        let mut listed = self.workflows(leader, groups)?;
        listed.append(&mut self.workflows(leader, groups)?);
        Ok(listed.into_values())
    }

    /// Shows `is_awaited` all of a leader's workflows over and over, until it awaits none, or their number stops changing.
    fn repeat_while_listed(
        &self,
        leader: &Node,
        groups: &[u8],
        mut is_awaited: impl FnMut(&WorkflowSummary) -> Result<bool>,
    ) -> Result<()> {
        let (mut before, mut changed_at) = (0, Instant::now());
        loop {
            let mut awaited = Vec::new();
            for summary in self.list_twice(leader, groups)? {
                awaited.extend(is_awaited(&summary)?.then_some(summary));
            }
            let Some(first) = awaited.first() else { return Ok(()) };
            if std::mem::replace(&mut before, awaited.len()) != awaited.len() {
                changed_at = Instant::now();
            }
            ensure!(changed_at.elapsed() < TIME_LIMIT, "{}", self.why_it_has_not_ended(first));
            std::thread::sleep(BETWEEN_LOOKS);
        }
    }
}
