//! The workflows that are in flight at groups' leaders, and an operator's answer to a stuck call.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::Node;
use becalm_node::{Partition, ResolveRefusal, Status, WorkflowPage, WorkflowSummary};

use crate::admin::{Admin, Answer};
use crate::decisions::Fate;

/// How long to wait for a decision to reach every replica, and for a cancelled workflow to release its holds.
pub(crate) const ENDING_LIMIT: Duration = Duration::from_secs(10);
/// How long to wait for a group whose lead is moving. A sync that takes half a second is enough to move it.
const ELECTION_LIMIT: Duration = Duration::from_secs(5);
pub(crate) const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

pub struct Leaders<'a> {
    /// Each leader, with the indexes of the groups that it leads.
    pub nodes: Vec<(&'a Node, Vec<u8>)>,
    /// Replicas whose shard may have workflows, in a group that has no leader that answers.
    pub leaderless: Vec<&'a Node>,
}

/// The workflows of every group that has a leader.
pub struct Listing<'a> {
    /// Each with its group's leader.
    pub workflows: Vec<(&'a Node, WorkflowSummary)>,
    pub leaderless: Vec<&'a Node>,
}

impl<'a> Admin<'a> {
    /// Begins again if a lead moves meanwhile.
    pub fn listing(&self) -> Result<Listing<'a>> {
        let look = || {
            let (Leaders { nodes, leaderless }, mut workflows) = (self.leaders(), Vec::new());
            for (leader, groups) in nodes {
                workflows.extend(self.workflows(leader, &groups)?.into_values().map(|it| (leader, it)));
            }
            Ok(Listing { workflows, leaderless })
        };
        look_until(look, Result::is_ok)
    }

    /// Every node's status, once each shard whose majority answers has its leaders, or has had the time to elect them.
    fn ask_after_elections(&self) -> Vec<Answer> {
        let is_electing = |answers: &[Answer], Status { shard, groups, .. }: &Status| {
            let members = Vec::from_iter(shard.iter().filter_map(|&id| answers.get(id as usize)?.as_ref().ok()));
            let is_led = |group| members.iter().any(|it| it.leads.contains(&group));
            2 * members.len() > shard.len() && !(0..*groups).all(is_led)
        };
        look_until(|| self.ask_all(), |answers| !answers.iter().flatten().any(|it| is_electing(answers, it)))
    }

    pub fn leaders(&self) -> Leaders<'a> {
        self.leaders_in(&self.ask_after_elections())
    }

    pub(crate) fn leaders_in(&self, answers: &[Answer]) -> Leaders<'a> {
        let mut leaders = Leaders { nodes: Vec::new(), leaderless: Vec::new() };
        let statuses = || answers.iter().flatten();
        for (node, id) in self.cluster.nodes.iter().zip(0..).filter(|(node, _)| node.keeps_data()) {
            if let Ok(Status { leader: true, leads, .. }) = &answers[id as usize] {
                leaders.nodes.push((node, leads.clone()));
            }
            let shard = || statuses().filter(|it| it.shard.contains(&id));
            let is_led = |group| shard().any(|it| it.leads.contains(&group));
            if !shard().any(|it| (0..it.groups).all(is_led)) {
                leaders.leaderless.push(node);
            }
        }
        leaders
    }

    /// Lists the workflows of the groups that a node leads, by their numbers and partitions. One that leaves or enters memory while the pages are read may be
    /// missed.
    pub fn workflows(&self, leader: &Node, groups: &[u8]) -> Result<BTreeMap<(u64, Partition), WorkflowSummary>> {
        let (mut workflows, mut next) = (BTreeMap::new(), Some(0));
        while let Some(from) = next {
            let page: WorkflowPage = self
                .get(leader, &format!("/workflows?from={from}"))
                .with_context(|| format!("cannot list the workflows of `{}`", leader.name))?;
            workflows
                .extend(page.workflows.into_iter().map(|summary| ((summary.workflow, summary.partition), summary)));
            next = page.next;
        }
        // A node lists only what it leads, so the workflows of a group that it has handed over would seem to have ended.
        let Status { leads, .. } = self.get(leader, "/status")?;
        ensure!(
            groups.iter().all(|it| leads.contains(it)),
            "`{}` has just lost the lead of a group. Try again",
            leader.name
        );
        Ok(workflows)
    }

    /// One list misses a workflow that is suspended between two of its pages.
    pub(crate) fn workflows_twice(
        &self,
        leader: &Node,
        groups: &[u8],
    ) -> Result<BTreeMap<(u64, Partition), WorkflowSummary>> {
        let mut listed = self.workflows(leader, groups)?;
        listed.append(&mut self.workflows(leader, groups)?);
        Ok(listed)
    }

    /// Whether every leader has replayed its workflows, and found its forgotten takes.
    pub(crate) fn are_all_examined(&self) -> bool {
        !self.ask_after_elections().iter().flatten().any(|it| it.workflows_unexamined)
    }

    /// The workflow of the stuck call that has this idempotency key, after its leader.
    pub(crate) fn find_call(&self, key: &str) -> Result<(&'a Node, WorkflowSummary)> {
        // A status names only so many stuck calls, so it is the lists that are searched.
        let find = || self.listing().map(|all| all.workflows.into_iter().find(|(_, it)| is_stuck_at(it, key)));
        let (_, found) = look_until(|| (self.are_all_examined(), find()), |it| !matches!(it, (false, Ok(None))));
        found?.with_context(|| {
            format!("no node that answers has a stuck call with the key {key}. It may have ended, or not be stuck yet")
        })
    }

    /// Gives the stuck call that has this idempotency key the response that its service would have given.
    pub fn resolve(&self, key: &str, status: u16, body: &str) -> Result<&'a Node> {
        let (leader, listed) = self.find_call(key)?;
        match self.decide(&[self.answering(leader, listed, (status, body))?], ENDING_LIMIT)?.remove(0) {
            Fate::Counted => Ok(leader),
            Fate::Refused(refusal) => {
                bail!("{}. If an earlier `resolve` of it was still waiting, that is withdrawn", explain(refusal))
            }
            Fate::Overtaken(_) => {
                bail!("the call is still stuck, and your answer is not waiting. Another command may have withdrawn it")
            }
            Fate::Waiting(listed) => bail!("{}", self.why_it_has_not_ended(&listed)),
            Fate::Unconfirmed => bail!(
                "the call has ended, but `{}` does not confirm that it was by your answer. The service's own, or another \
                 command's, may have come first. Ask the service what became of {key} before you act on your answer",
                leader.name
            ),
        }
    }

    pub(crate) fn why_it_has_not_ended(
        &self,
        WorkflowSummary { workflow, decision_waits_for, .. }: &WorkflowSummary,
    ) -> String {
        let name = |&node| format!("`{}`", self.cluster.nodes[node as usize].name);
        let awaited = Vec::from_iter(decision_waits_for.iter().flatten().map(name)).join(" and ");
        if awaited.is_empty() {
            return format!("workflow {workflow} has not ended yet: see `becalm status` and `becalm workflows`");
        }
        format!(
            "workflow {workflow} is halted, and your decision takes effect once every replica has logged that. It waits \
             for {awaited}. When `becalm status --ready` passes, repeat this command if the workflow is still listed"
        )
    }
}

pub(crate) fn is_stuck_at(workflow: &WorkflowSummary, key: &str) -> bool {
    workflow.stuck_call.as_ref().is_some_and(|call| call.idempotency_key == key)
}

/// Repeats a look, which must be harmless to repeat, until it `is_settled` or a lead has had the time to move.
pub fn look_until<T>(look: impl Fn() -> T, is_settled: impl Fn(&T) -> bool) -> T {
    let mut unsettled_since = None;
    loop {
        let seen = look();
        if is_settled(&seen) || unsettled_since.get_or_insert_with(Instant::now).elapsed() >= ELECTION_LIMIT {
            return seen;
        }
        std::thread::sleep(BETWEEN_LOOKS);
    }
}

fn explain(refusal: ResolveRefusal) -> &'static str {
    match refusal {
        ResolveRefusal::FitsNoAnswer => {
            "the call is still stuck: that status and body match no `answer` of the program's service"
        }
        ResolveRefusal::MayBeInFlight => {
            "your answer was not taken, because an attempt at this call may still be open at its service. The call is \
             halted, and its quiet time must pass: five minutes, or the cluster file's `quiet_seconds`, from when every \
             replica has logged the halt. `becalm resolve --halt` says what is left. \
             Ask the service only after that, and then repeat this command"
        }
    }
}
