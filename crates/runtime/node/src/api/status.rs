//! What a node says of itself.

use serde::{Deserialize, Serialize};

use crate::{NodeId, Term, Version};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// A replica: it counts towards majorities. A gateway: it has heard from a majority of every shard, since it
    /// started, and from a leader in each that needs one.
    pub ready: bool,
    pub disk_failed: bool,
    /// Its disk is nearly full, so it asks not to be sent new writes.
    pub disk_low: bool,
    /// Its data is blank, old or contradicted, and it writes nothing until its peers say that they can do without it.
    pub data_missing: bool,
    /// Two peers agree that its clock has all but stopped. It does not lead meanwhile.
    pub clock_is_slow: bool,
    /// Since it started, a rule has gone over its budget on some key, so what follows from that key is incomplete.
    pub rules_stopped: bool,
    /// It leads, and has no room for new workflows.
    pub full: bool,
    /// The replicas of this node's shard, itself included; none for a gateway.
    pub shard: Vec<NodeId>,
    /// Whether the shard needs a leader.
    pub coordinated: bool,
    pub leader: bool,
    /// The shard can go on only if an operator founds it, and this replica is the one that would lose the least.
    pub needs_founding: bool,
    /// Neither its data nor its anchor shows that it was ever part of a working shard.
    pub blank: bool,
    /// The highest Raft term that it has heard of, in any shard.
    pub highest_term: Term,
    /// The term and index of the last entry in its Raft log.
    pub log_end: (Term, u64),
    /// Nothing is in flight, and nothing is known to differ from a peer.
    pub quiescent: bool,
    /// A digest of all lattice state, equal on replicas that have converged.
    pub digest: u64,
    /// Peers that have been silent, or whose consensus log is far behind this leader's.
    pub lagging: Vec<NodeId>,
    /// The first thousand, like `awaiting_version`.
    pub stuck_calls: Vec<StuckCall>,
    /// Workflows whose version this leader lacks.
    pub awaiting_version: Vec<u64>,
    /// Workflows that met a runtime error after an external call. Only an operator can end them.
    pub errored: Vec<u64>,
    /// A version of a workflow that this leader lacks, and has been asked to run in the last few seconds.
    pub lacks_version: Option<Version>,
    /// The counters that this leader has lately been asked for most: table, key as hex, and takes a second.
    pub hot_keys: Vec<(String, String, u64)>,
    /// Totals since the start, by name.
    pub counters: Vec<(String, u64)>,
    /// Present sizes, by name.
    pub gauges: Vec<(String, u64)>,
}

impl Status {
    /// What makes the service unhealthy and needs an operator, each by the name of its metric, with its number of cases.
    pub fn problems(&self) -> [(&'static str, u64); 10] {
        [
            ("disk_failed", self.disk_failed.into()),
            ("disk_low", self.disk_low.into()),
            ("data_missing", self.data_missing.into()),
            ("clock_is_slow", self.clock_is_slow.into()),
            ("shard_full", self.full.into()),
            ("workflows_awaiting_version", self.awaiting_version.len() as u64),
            ("errored_workflows", self.errored.len() as u64),
            ("lacks_version", self.lacks_version.is_some().into()),
            ("rules_stopped", self.rules_stopped.into()),
            ("stuck_calls", self.stuck_calls.len() as u64),
        ]
    }
}

/// An external call that has gone unresolved for over a minute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StuckCall {
    pub workflow: u64,
    pub idempotency_key: String,
    pub seconds: u64,
    /// Retries have stopped, because no two reachable clocks can say that the call is young. They go on if a replica
    /// comes back whose clock can; otherwise an operator must resolve it.
    pub expired: bool,
}

/// A part of the list of a leader's workflows. One that moves meanwhile may be missed, or be listed twice.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkflowPage {
    pub workflows: Vec<WorkflowSummary>,
    /// Where the list goes on.
    pub next: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkflowSummary {
    pub workflow: u64,
    /// The version of the workflow's code that its gateway named.
    pub version: Version,
    /// Of its `once`, encoded, as hex.
    pub key: String,
    pub identity: String,
    pub waits_for: WaitsFor,
    pub holds: usize,
    /// It has left memory, and is brought back from time to time.
    pub suspended: bool,
    /// The idempotency keys of the external calls that it has begun.
    pub calls: Vec<String>,
    /// It is waiting, and either has made no external call or has errored.
    pub may_be_cancelled: bool,
    pub stuck_call: Option<StuckCall>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitsFor {
    /// A read, most likely one with a threshold or a manifest.
    Data,
    Call,
    /// Its own shard or another, to store something.
    Shard,
    /// The version that admitted it: it is awaiting its version.
    Program,
    /// An operator, because it met a runtime error after an external call.
    Operator,
}
