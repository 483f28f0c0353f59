//! What a caller asks of a group's leader, and what leaders tell each other.

use serde::{Deserialize, Serialize};

use crate::calls::credentials::SecretDigest;
use crate::{Bytes, GroupId, Op, OperationNumber, StepId, TableId, Version, WorkflowId};

/// The indexes of a group of the sender's shard, and of one of the receiver's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Route {
    pub from: u8,
    pub to: u8,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ToLeader<'a> {
    /// The index of the group in the receiver's shard.
    pub group: u8,
    /// An encoded [`LeaderRequest`].
    #[serde(with = "serde_bytes")]
    pub request: &'a [u8],
}

/// One step of one workflow: what makes a take or a fold happen once, however often it is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperationId {
    pub sender: GroupId,
    pub number: OperationNumber,
}

/// What only a group's leader can answer. It ignores a request with any key that is not the group's.
#[derive(Debug, Serialize, Deserialize)]
pub enum LeaderRequest {
    /// The part of a step's operation that has this group's keys. A read has one key. A take or a fold needs an origin.
    /// A `once` comes with the digests of its gateway's secrets.
    Perform { step: StepId, op: Op, origin: Option<Origin>, secrets: Vec<SecretDigest> },
    /// Ends a take's hold on these keys.
    Settle { operation_id: OperationId, table: TableId, keys: Vec<Bytes>, commit: bool },
    /// Asks for a page of the holds of that operation's sender that have lower numbers. Gives `Holds`.
    ListHolds { below: OperationId, from: u64 },
}

/// Which effect of which workflow an operation is, and the version of that workflow, which has a fold's update.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub id: OperationId,
    pub workflow: WorkflowId,
    pub version: Version,
    /// Whether the workflow has been suspended at this effect, so that a watermark may have passed `id` too soon.
    pub was_suspended: bool,
}

/// An event at a `once`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admission {
    pub step: StepId,
    /// The version of the workflow that `event` was built for. It is no part of the event's identity.
    pub version: Version,
    pub key: Bytes,
    pub identity: Bytes,
    pub event: Bytes,
    /// The secrets that the gateway had, which go with the addresses in `event`. See [`crate::calls::credentials`].
    pub secrets: Vec<SecretDigest>,
}

/// A low watermark. Each operation id of the sender's with a number `below` it, except those in `live`, has had its
/// outcome, and has been settled if its take failed. So nothing that bears it need be done now, unless it settles a
/// hold, or its workflow is suspended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Watermark {
    pub below: OperationNumber,
    /// The numbers that are still in use, in ascending order.
    pub live: Vec<OperationNumber>,
    /// Whether some suspended workflow awaits a fold at the receiver. The records of folds that this watermark passes
    /// must then be moved to the store, and not dropped.
    pub keeps_folds: bool,
}
