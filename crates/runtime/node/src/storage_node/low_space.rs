//! What a nearly full disk does not take.
//!
//! Gateways refuse new writes to a shard that is low on space. But workflows and rules write too, and one replica may be low
//! alone. So the margin is also checked where a write lands. There it is put off, and its caller sends it again. Whatever
//! settles, erases or reads data still passes, and so does the copying of facts on which a read depends.

use super::StorageNode;
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::{CorrelationId, FromReplica, LeaderRequest, Message, Origin, ToReplica};
use crate::{NodeId, Op};

pub fn adds_facts(request: &ToReplica) -> bool {
    use ToReplica::{Claim, Merge, MergeIfHeld, Reserve};
    matches!(
        request,
        Merge { suppliers: None, .. }
            | MergeIfHeld { .. }
            | Claim { suppliers: None, .. }
            | Reserve { forced: None, .. }
    )
}

/// A `once` is left to its gateway, since it may be a retry that only wants its answer. What an operator has cancelled must
/// be able to end.
pub fn adds_data(request: &LeaderRequest) -> bool {
    let LeaderRequest::Perform { op: Op::Increment { .. } | Op::Take { .. } | Op::Fold { .. }, origin, .. } = request
    else {
        return false;
    };
    !origin.is_some_and(|it| it.version == Origin::VOID || it.is_barred)
}

impl StorageNode {
    /// Says nothing if the other replicas can take the write. Otherwise it tells the caller that the write waits for the disk,
    /// so that it holds no credits, which reads and settlements need.
    pub(super) fn put_off_for_space(&self, env: &mut Env, (to, id): (NodeId, CorrelationId)) {
        covered("write put off for want of space");
        if self.lifecycle.most_are_low_on_space(&self.disk) {
            env.outbox.send(to, &Message::FromReplica(id, FromReplica::Fetching));
        }
    }
}
