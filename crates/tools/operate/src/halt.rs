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
                let mut calls = self.workflows(leader, &groups)?.into_values().filter_map(|it| it.stuck_call);
                anyhow::Ok(calls.find(|call| call.idempotency_key == key))
            };
            let Some(StuckCall { workflow, .. }) = find()? else { continue };
            self.tell(leader, "/halt", &json!({ "workflow": workflow, "idempotency_key": key }).to_string())?;
            let call = find()?.context("the call is no longer listed. Its service may have answered it")?;
            ensure!(call.expired, "the call has not been halted. Try again");
            return Ok(call);
        }
        bail!("no node that answers has a stuck call with the key {key}. It may have ended, or not be stuck yet")
    }
}
