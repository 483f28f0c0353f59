//! Halting a stuck call, which begins the quiet time that must pass before it is resolved.

use anyhow::{Context, Result, ensure};
use becalm_cluster::Node;
use becalm_node::{StuckCall, WorkflowSummary};
use serde_json::json;

use crate::admin::Admin;
use crate::workflows::{is_stuck_at, look_until};

impl Admin<'_> {
    /// Stops the attempts at the stuck call that has this idempotency key, and gives the call as it is listed then.
    pub fn halt(&self, key: &str) -> Result<StuckCall> {
        let halt = || self.find_call(key).map(|(leader, listed)| self.halt_at(leader, &listed, key));
        look_until(halt, |it| !matches!(it, Ok(Err(_))))?
    }

    fn halt_at(&self, leader: &Node, listed: &WorkflowSummary, key: &str) -> Result<StuckCall> {
        let WorkflowSummary { workflow, group, partition, .. } = *listed;
        let command = json!({ "workflow": workflow, "group": group, "partition": partition, "idempotency_key": key });
        self.tell(leader, "/halt", &command.to_string())?;
        let listed = self.workflows(leader, &[group])?.into_values().find(|it| is_stuck_at(it, key));
        let call = listed.and_then(|it| it.stuck_call);
        let call = call.context("the call is no longer listed. Its service may have answered it")?;
        ensure!(call.expired, "the call has not been halted. Try again");
        Ok(call)
    }
}
