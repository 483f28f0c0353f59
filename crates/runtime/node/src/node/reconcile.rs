//! An operator's corrections, which any node takes to their groups' leaders as it would a step's requests.

use std::collections::VecDeque;

use super::Node;
use crate::caller::{Owner, RpcId, Work};
use crate::{Corrections, Finding, Outcome, Time};

/// The batches that are remembered. An older one is dropped even if it is not over, since its command has given up.
const MOST_BATCHES: usize = 16;

#[derive(Default)]
pub struct Batches(VecDeque<Batch>);

struct Batch {
    id: u64,
    rpc: RpcId,
    findings: Option<Vec<Finding>>,
}

impl Batches {
    pub fn finish(&mut self, rpc: RpcId, outcome: Outcome) {
        let (Some(batch), Outcome::Values(values)) = (self.0.iter_mut().find(|it| it.rpc == rpc), outcome) else {
            return;
        };
        batch.findings = values.into_iter().map(|value| postcard::from_bytes(&value?).ok()).collect();
    }
}

impl Node {
    /// Begins a batch of corrections, unless it has begun already. Returns false, and begins none, if one does not fit this
    /// node's program.
    pub fn reconcile(&mut self, now: Time, corrections: Corrections) -> bool {
        self.set_time(now);
        let (id, batches) = (corrections.id, &mut self.corrections.0);
        if batches.iter().all(|batch| batch.id != id) {
            let Some(work) = Work::reconcile(&self.env, corrections) else { return false };
            if batches.len() == MOST_BATCHES {
                batches.pop_front().into_iter().for_each(|oldest| self.caller.cancel(&mut self.env, oldest.rpc));
            }
            let rpc = self.caller.begin(&mut self.env, Owner::Operator, work);
            batches.push_back(Batch { id, rpc, findings: None });
        }
        true
    }

    /// What has come of each correction of this batch, once all are committed.
    pub fn findings(&self, id: u64) -> Option<&[Finding]> {
        self.corrections.0.iter().find(|batch| batch.id == id)?.findings.as_deref()
    }

    /// The founding by which this replica's shard is held, if it is.
    pub fn held(&self) -> Option<u64> {
        self.env.held
    }
}
