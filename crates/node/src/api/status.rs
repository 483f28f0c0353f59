//! What a node says of itself.

use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// A replica: it counts towards majorities. A gateway: it has heard from a majority of every shard, since it
    /// started, and from a leader in each that needs one.
    pub ready: bool,
    pub disk_failed: bool,
    /// The replicas of this node's shard, itself included; none for a gateway.
    pub shard: Vec<NodeId>,
    /// Whether the shard needs a leader.
    pub coordinated: bool,
    pub leader: bool,
    /// The shard's consensus group has stopped for good, and only this replica has its state.
    pub last_member: bool,
    /// Nothing is under way, and nothing is known to differ from a peer.
    pub settled: bool,
    /// A digest of all lattice state, equal on replicas that have converged.
    pub digest: u64,
    /// Peers that have been silent, or whose consensus log is far behind this leader's.
    pub lagging: Vec<NodeId>,
    pub stuck_calls: Vec<StuckCall>,
    /// The counters that this leader has lately been asked for most: table, key as hex, and takes a second.
    pub hot_keys: Vec<(String, String, u64)>,
    /// Totals since the start, by name.
    pub counters: Vec<(String, u64)>,
    /// Present sizes, by name.
    pub gauges: Vec<(String, u64)>,
}

/// An outside call that has gone unsettled for over a minute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StuckCall {
    pub workflow: u64,
    pub idempotency_key: String,
    pub seconds: u64,
    /// Retries have stopped, and only an operator can settle it.
    pub expired: bool,
}
