//! Halting a stuck call, which begins the quiet time that must pass before it is resolved.

use anyhow::{Context, Result, bail, ensure};
use becalm_node::StuckCall;
use serde_json::json;

use crate::admin::Admin;

impl Admin<'_> {
    /// Stops the attempts at the stuck call that has this idempotency key, and gives the call as it is listed then.
    pub fn halt(&self, key: &str) -> Result<StuckCall> {
        for (leader, groups) in self.leaders().nodes {
            let find = || {
                let listed = self.workflows(leader, &groups)?.into_values();
                anyhow::Ok(
                    listed.filter_map(|it| Some((it.group, it.stuck_call?))).find(|it| it.1.idempotency_key == key),
                )
            };
            let Some((group, StuckCall { workflow, partition, .. })) = find()? else { continue };
            let command =
                json!({ "workflow": workflow, "group": group, "partition": partition, "idempotency_key": key });
            self.tell(leader, "/halt", &command.to_string())?;
            let (_, call) = find()?.context("the call is no longer listed. Its service may have answered it")?;
            ensure!(call.expired, "the call has not been halted. Try again");
            return Ok(call);
        }
        bail!("no node that answers has a stuck call with the key {key}. It may have ended, or not be stuck yet")
    }
}
