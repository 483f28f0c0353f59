//! What a caller asks of a group's leader, and what leaders tell each other.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::stored::journal::SecretDigest;
use crate::stored::{OperationId, Sender, Senders};
use crate::{
    Bytes, Correction, Increment, Micros, Op, OpenTake, OperationNumber, Partition, RoleId, StepId, TableId, TierId,
    Time, Version, WorkflowNumber,
};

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

/// What only a group's leader can answer. It ignores a request with any key that is not the group's.
#[derive(Debug, Serialize, Deserialize)]
pub enum LeaderRequest {
    /// The part of a step's operation that has this group's keys. A read has one key. A take or a fold needs an origin.
    /// A `once` comes with the digests of its gateway's secrets, and with the time that it has for a parameter `from now`.
    Perform { step: StepId, op: Op, origin: Option<Origin>, secrets: Vec<SecretDigest>, time: Option<Time> },
    /// Ends a take's hold on these keys.
    Settle { operation_id: OperationId, table: TableId, keys: Vec<Bytes>, commit: bool },
    /// Asks for a page of the holds of these senders that have numbers `below` this one. Gives `Holds`.
    ListHolds { senders: Vec<Senders>, below: OperationNumber, from: u64 },
    /// Asks for the answer of a `once`, and starts no workflow. Gives `Unavailable` if the request has neither.
    Inquire { step: StepId, key: Bytes, identity: Bytes },
    /// An operator's correction, with the founding by which the operator takes the shard to be held.
    Reconcile { correction: Correction, founding: Option<u64> },
    /// Asks whether a take still holds its units. Gives `Done`, or `Sealed` if it is known to have been committed, or else
    /// `HoldLost`.
    Confirm(OpenTake),
    /// Asks for the low watermark of a sender, on behalf of a group that has these partitions of this tier. Gives `Watermark`.
    Watermark { of: Sender, tier: TierId, partitions: Range<Partition> },
    /// Asks for the counters or the ordered values from a hash on. Gives an encoded `ExportPage` as its one value.
    ListValues { table: TableId, from: u64 },
    /// Asks whether a workflow from before a forced recovery may make this increment. Gives `Done`, or else `HoldLost` if an
    /// operator's count may have it already. A held shard lets the caller wait.
    ConfirmIncrement { table: TableId, increment: Increment },
    /// Undoes a take whose units may have been sold. A shard that is not held keeps its hold, and gives `Busy` if it has one.
    UndoInDoubt { operation_id: OperationId, table: TableId, keys: Vec<Bytes> },
    /// Asks the group that decides on a key's end what became of a merge that found the key open, and then gone. The merge
    /// `is_young` if it had begun less than a lifetime before. Gives `Done`, `Sealed`, `Expired` or `MaybeMerged`.
    JudgeMerge { role: RoleId, table: TableId, key: Bytes, facts: crate::Facts, is_young: bool },
    /// Asks what the group has decided of a key. Gives `Expired` if it is erased, `Late` if its lifetime has passed, or else as
    /// `AuditLock` does.
    AuditKey { table: TableId, key: Bytes },
    /// Asks for the verdicts of the first of these hashes: those of erased keys, and perhaps of sealed and expired ones. Gives them,
    /// the hash at which they end, and with seals each [`ListedLock`], encoded as its one value.
    ListVerdicts { hashes: Range<u64>, with_seals: bool },
    /// Asks for the answers and the workflows at a role's key, from a hash on. Gives what [`super::Lookup::Requests`] does.
    ListRequests { role: RoleId, key: Bytes, from: u64 },
    /// Gives `Expired` if the key may have been erased for this long, and otherwise `Done`.
    AuditErasure { table: TableId, key: Bytes, span: Micros },
    /// Asks what has become of a lock that an audit has met. Gives `Sealed`, `Busy` while the key is locked, or else `Done`.
    AuditLock { home: Partition, table: TableId, key: Bytes },
}

/// A key that some workflow of the partition `home` has locked.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListedLock {
    pub home: Partition,
    pub table: TableId,
    pub key: Bytes,
}

/// Which effect of which workflow an operation is, and the version of that workflow, which has a fold's update.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Origin {
    /// A seal has no use for the sender. Its number is the fencing token.
    pub id: OperationId,
    pub workflow: WorkflowNumber,
    pub version: Version,
    /// Whether the workflow has been suspended at this effect, so that a watermark may have passed `id` too soon.
    pub was_suspended: bool,
    /// Whether this is the fold of a barred request, which even a held shard gives, since nothing will follow from it.
    pub is_barred: bool,
}

impl Origin {
    /// The version of a fold that must never happen, unless it has already.
    pub const VOID: Version = 0;
}
