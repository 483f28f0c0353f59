//! Which replicas are sent a merge that a size limit may stop.
//!
//! `full` promises that no copy of the facts can ever land, so it needs the word of every replica that a copy may have
//! gone to. Such a merge therefore goes to no replica that is unlikely to answer. Anti-entropy reaches those later.

use super::peers::Peers;
use crate::env::Env;
use crate::{Shard, Time};

/// On whose behalf a merge is sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Merger {
    /// A request at a gateway, or a rule that has derived the facts.
    Ordinary,
    /// A workflow, whose check for room ended at this time. It would wait for a replica that had gone silent, so it
    /// leaves out any that has yet to answer the check.
    Checked(Time),
    /// A workflow that may have sent the merge before, from another leader or before it was suspended.
    Inherited,
    /// A workflow that has found no room in this key, which may have been frozen. It sends nothing, and only waits to
    /// learn whether the key is sealed or merely full.
    Refused,
    /// The same, if only its check has said so. That may have counted a fact of a frozen key which no read will show, so the
    /// key is checked again once it is open.
    Unreserved,
    /// A rule that spreads facts which its own replica has. They may never be admitted elsewhere as new, since their
    /// client may be told `full` if this replica loses them. So it alone is asked, and they are forced on its word.
    Holder,
    /// Another node, which has asked this one to coordinate, and counts the replicas in this mask as having a copy.
    Forwarder(u8),
}

impl Merger {
    /// The replicas that may be sent the merge now, as a mask of replica indexes.
    pub(super) fn recipients(self, env: &mut Env, peers: &mut Peers, shard: Shard) -> u8 {
        match self {
            Merger::Ordinary => peers.present(env, shard, Time::MIN),
            Merger::Checked(at) => peers.present(env, shard, at),
            Merger::Inherited => u8::MAX,
            Merger::Refused | Merger::Unreserved => 0,
            Merger::Holder => env.shard_and_index(env.config.node).map_or(0, |(_, replica_index)| 1 << replica_index),
            Merger::Forwarder(mask) => mask,
        }
    }
}
