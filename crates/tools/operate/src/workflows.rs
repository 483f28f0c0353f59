//! The workflows that are in flight at shards' leaders, and the two ways in which an operator can end a wait.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::Node;
use becalm_node::{WorkflowPage, WorkflowSummary};
use serde_json::json;

use crate::admin::Admin;

/// How long to wait for a cancelled workflow to release its holds and store its answer.
const ENDING_LIMIT: Duration = Duration::from_secs(10);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

pub struct Leaders<'a> {
    pub nodes: Vec<&'a Node>,
    /// Replicas whose shard may have workflows, but has no leader that answers.
    pub leaderless: Vec<&'a Node>,
}

impl<'a> Admin<'a> {
    pub fn leaders(&self) -> Leaders<'a> {
        let (answers, mut leaders) = (self.ask_all(), Leaders { nodes: Vec::new(), leaderless: Vec::new() });
        let statuses = || answers.iter().flatten();
        for (node, id) in self.cluster.nodes.iter().zip(0..).filter(|(node, _)| node.keeps_data()) {
            if answers[id as usize].as_ref().is_ok_and(|status| status.leader) {
                leaders.nodes.push(node);
            } else if !statuses().any(|it| it.shard.contains(&id) && (it.leader || it.groups == 0)) {
                leaders.leaderless.push(node);
            }
        }
        leaders
    }

    /// Lists a leader's workflows by their numbers. One that leaves or enters memory while the pages are read may be
    /// missed.
    pub fn workflows(&self, leader: &Node) -> Result<BTreeMap<u64, WorkflowSummary>> {
        let (mut workflows, mut next) = (BTreeMap::new(), Some(0));
        while let Some(from) = next {
            let page: WorkflowPage = self
                .get(leader, &format!("/workflows?from={from}"))
                .with_context(|| format!("cannot list the workflows of `{}`", leader.name))?;
            workflows.extend(page.workflows.into_iter().map(|summary| (summary.workflow, summary)));
            next = page.next;
        }
        Ok(workflows)
    }

    /// Gives the stuck call that has this idempotency key the response that its service would have given.
    pub fn resolve(&self, key: &str, status: u16, body: &str) -> Result<&'a Node> {
        // A status names only so many stuck calls, so it is the lists that are searched.
        let find = |leader| {
            let has_key = |it: &WorkflowSummary| it.stuck_call.as_ref().is_some_and(|call| call.idempotency_key == key);
            anyhow::Ok(self.workflows(leader)?.into_values().find(has_key).map(|it| it.workflow))
        };
        for leader in self.leaders().nodes {
            let Some(workflow) = find(leader)? else { continue };
            let command = json!({ "workflow": workflow, "idempotency_key": key, "status": status, "body": body });
            self.tell(leader, "/resolve", &command.to_string())?;
            let resolved = find(leader)?.is_none();
            ensure!(
                resolved,
                "the call is still stuck: that status and body match no `answer` of the program's service"
            );
            return Ok(leader);
        }
        bail!("no node that answers has a stuck call with the key {key}")
    }

    /// Cancels these workflows of the shard that `replica` is in, and waits for them to end. None is cancelled unless
    /// all may be.
    pub fn cancel(&self, replica: &Node, numbers: &[u64]) -> Result<()> {
        let id = self.cluster.node_id(&replica.name)?;
        let mut answers = self.cluster.nodes.iter().zip(self.ask_all());
        let found = answers.find(|(_, answer)| answer.as_ref().is_ok_and(|it| it.leader && it.shard.contains(&id)));
        let (leader, _) = found.with_context(|| format!("`{}` is in no shard whose leader answers", replica.name))?;

        let listed = self.workflows(leader)?;
        for number in numbers {
            let summary = listed.get(number).with_context(|| format!("`{}` has no workflow {number}", leader.name))?;
            ensure!(
                summary.may_be_cancelled,
                "workflow {number} has made an external call and may yet finish, or is not waiting"
            );
        }
        numbers
            .iter()
            .try_for_each(|number| self.tell(leader, "/cancel", &json!({ "workflow": number }).to_string()))?;

        let deadline = Instant::now() + ENDING_LIMIT;
        loop {
            let listed = self.workflows(leader)?;
            let Some(number) = numbers.iter().find(|number| listed.contains_key(number)) else { return Ok(()) };
            ensure!(Instant::now() < deadline, "workflow {number} has not ended yet: see `becalm workflows`");
            std::thread::sleep(BETWEEN_LOOKS);
        }
    }
}
