//! Halting a stuck call, which begins the quiet time that must pass before it is resolved.

use anyhow::{Context, Result, ensure};
use becalm_node::{StuckCall, WorkflowSummary};
use serde_json::json;

use crate::admin::Admin;
use crate::workflows::is_stuck_at;

impl Admin<'_> {
    /// Stops the attempts at the stuck call that has this idempotency key, and gives the call as it is listed then.
    pub fn halt(&self, key: &str) -> Result<StuckCall> {
        let (leader, WorkflowSummary { workflow, group, partition, .. }) = self.find_call(key)?;
        let command = json!({ "workflow": workflow, "group": group, "partition": partition, "idempotency_key": key });
        self.tell(leader, "/halt", &command.to_string())?;
        let listed = self.workflows(leader, &[group])?.into_values().find(|it| is_stuck_at(it, key));
        let call = listed.and_then(|it| it.stuck_call);
        let call = call.context("the call is no longer listed. Its service may have answered it")?;
        ensure!(call.expired, "the call has not been halted. Try again");
        Ok(call)
    }
}
