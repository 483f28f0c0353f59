//! What `becalm show` asks about one key, and what a leader tells of the requests that have passed a `once` there.

use serde::{Deserialize, Serialize};

use crate::bytes::try_decode;
use crate::{Bytes, Reply, RoleId, StepId, TableId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Lookup {
    /// Gives what a read gives; or `Busy` if that waits for a seal to end, or `Unavailable` if it meets a hold.
    Value { table: TableId, key: Bytes },
    /// Gives an encoded [`RequestPage`] as its one value, or `Unavailable` if it meets a hold.
    Requests { role: RoleId, key: Bytes, from: u64 },
}

/// The requests at one key whose answers are stored in a run of hashes, or will be.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RequestPage {
    pub requests: Vec<StoredRequest>,
    pub is_erased: bool,
    pub next: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StoredRequest {
    pub once: StepId,
    /// `None` if the request is erased, and only its workflow is left.
    pub identity: Option<Bytes>,
    /// What a repeat would be told now, if anything.
    pub answer: Option<Reply>,
    pub workflow: Option<InFlight>,
}

/// A few fields of a [`WorkflowSummary`](crate::WorkflowSummary).
#[derive(Debug, Serialize, Deserialize)]
pub struct InFlight {
    pub number: u64,
    pub waits_for: String,
    pub holds: usize,
    pub calls: Vec<String>,
}

impl RequestPage {
    pub fn decode(bytes: &[u8]) -> Option<RequestPage> {
        try_decode(bytes)
    }
}
