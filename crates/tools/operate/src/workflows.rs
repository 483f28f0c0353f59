//! The workflows that are in flight at groups' leaders, and an operator's answer to a stuck call.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::Node;
use becalm_node::{Partition, ResolveRefusal, Status, WorkflowPage, WorkflowSummary};
use serde_json::json;

use crate::admin::Admin;

/// How long to wait for a decision to reach every replica, and for a cancelled workflow to release its holds.
pub(crate) const ENDING_LIMIT: Duration = Duration::from_secs(10);
pub(crate) const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
pub(crate) const IF_INTERRUPTED: &str = "your decision may not have taken effect. When `becalm status --ready` passes, repeat it for \
                              whatever `becalm workflows` still lists, but ask the service again before a `resolve`. \
                              This command was interrupted";

pub struct Leaders<'a> {
    /// Each leader, with the indexes of the groups that it leads.
    pub nodes: Vec<(&'a Node, Vec<u8>)>,
    /// Replicas whose shard may have workflows, in a group that has no leader that answers.
    pub leaderless: Vec<&'a Node>,
}

impl<'a> Admin<'a> {
    pub fn leaders(&self) -> Leaders<'a> {
        let (answers, mut leaders) = (self.ask_all(), Leaders { nodes: Vec::new(), leaderless: Vec::new() });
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

    /// Gives the stuck call that has this idempotency key the response that its service would have given.
    pub fn resolve(&self, key: &str, status: u16, body: &str) -> Result<&'a Node> {
        // A status names only so many stuck calls, so it is the lists that are searched.
        let find = |leader, groups: &[u8]| {
            let has_key = |it: &WorkflowSummary| it.stuck_call.as_ref().is_some_and(|call| call.idempotency_key == key);
            anyhow::Ok(self.workflows(leader, groups)?.into_values().find(has_key))
        };
        for (leader, groups) in self.leaders().nodes {
            let Some(WorkflowSummary { workflow, group, partition, .. }) = find(leader, &groups)? else { continue };
            let command = json!({ "workflow": workflow, "group": group, "partition": partition,
                "idempotency_key": key, "status": status, "body": body });
            if let Some(refusal) = self.propose(leader, &command.to_string()).context(IF_INTERRUPTED)? {
                bail!("{}. If an earlier `resolve` of it was still waiting, that is withdrawn", explain(refusal));
            }
            let deadline = Instant::now() + ENDING_LIMIT;
            while let Some(listed) = look_twice(|| find(leader, &[group])).context(IF_INTERRUPTED)? {
                ensure!(
                    listed.decision_waits_for.is_some(),
                    "the call is still stuck, and your answer is not waiting. Another command may have withdrawn it"
                );
                ensure!(Instant::now() < deadline, "{}", self.why_it_has_not_ended(&listed));
                std::thread::sleep(BETWEEN_LOOKS);
            }
            ensure!(
                self.confirms(leader, &command.to_string()).context(IF_INTERRUPTED)?,
                "the call has ended, but `{}` does not confirm that it was by your answer. The service's own, or another \
                 command's, may have come first. Ask the service what became of {key} before you act on your answer",
                leader.name
            );
            return Ok(leader);
        }
        bail!("no node that answers has a stuck call with the key {key}. It may have ended, or not be stuck yet")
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

fn explain(refusal: ResolveRefusal) -> &'static str {
    match refusal {
        ResolveRefusal::FitsNoAnswer => {
            "the call is still stuck: that status and body match no `answer` of the program's service"
        }
        ResolveRefusal::MayBeInFlight => {
            "your answer was not taken, because an attempt at this call may still be open at its service. The call is \
             halted, and its quiet time must pass: five minutes, or the cluster file's `quiet_seconds`, from when every \
             replica has logged the halt, and again after a change of leader. `becalm resolve --halt` says what is left. \
             Ask the service only after that, and then repeat this command"
        }
    }
}

/// A list misses a workflow that is suspended between two of its pages, so one look cannot show that it has gone.
pub(crate) fn look_twice<T>(look: impl Fn() -> Result<Option<T>>) -> Result<Option<T>> {
    look()?.map_or_else(look, |found| Ok(Some(found)))
}
