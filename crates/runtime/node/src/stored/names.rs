//! The keys and values that a group stores. The leader makes them, and a follower only checks their form.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::OperationId;
use super::frozen::RequestName;
use super::journal::SecretDigest;
use super::key::{Key, Keys, Space, split};
use crate::bytes::{decode, decode_all, encode, put};
use crate::{
    Bytes, FencingToken, GroupId, HeldUnits, Increment, Outcome, Partition, StepId, TableId, TierId, WorkflowNumber,
};

/// The group's stored keys. Each is in the partition of the program's key that it belongs to. A variant that does not
/// name that key is given the partition.
///
/// `is_stored`, in `consensus/validate.rs`, must check the value of each variant that is ever decoded.
#[derive(Serialize)]
pub enum Name<'a> {
    /// A bounded counter or an ordered value.
    Value(&'a Bytes),
    Increment(&'a Increment),
    Answer {
        step: StepId,
        key: &'a Bytes,
        identity: &'a Bytes,
    },
    /// The units of one counter that a take holds, while its workflow is suspended.
    Hold(OperationId, &'a Bytes),
    /// A suspended workflow's journal, and a key that it has locked, in the partition of its answer.
    Journal(#[serde(skip)] Partition, WorkflowNumber),
    Lock(#[serde(skip)] Partition, &'a Bytes),
    /// The directory's entries for the suspended workflows with this number, one for each partition that has one. This and
    /// the calendar are in the group's first partition, and follow from the journals.
    Suspended(#[serde(skip)] Partition, WorkflowNumber),
    /// An entry of the calendar, by its second and its number; and how many entries a second has.
    Due(#[serde(skip)] Partition, u64, u32),
    DueCount(#[serde(skip)] Partition, u64),
    /// How many suspended workflows await a fold at this group that format 18 or 19 began. It is in the first partition too.
    OldSuspendedFolds(#[serde(skip)] Partition, GroupId),
    /// The outcome of a fold of this key, whose workflow may have been suspended before it heard that.
    Folded(OperationId, &'a Bytes),
    /// The outcome that goes with a [`DedupRecord::FoldedLarge`], for as long as that record is kept; or for good, if a
    /// suspended workflow may still ask for it then.
    LargeOutcome(OperationId, &'a Bytes),
    /// That a workflow of this group has sealed the key for good. A forced recovery of the key's own shard may forget that.
    /// Like the lock before it, this is in the partition of the workflow's answer.
    Sealed(#[serde(skip)] Partition, &'a Bytes),
    /// All that a take holds while it has keys of [`Name::Hold`]. This is in the first partition, so that it can be listed.
    StoredHold(#[serde(skip)] Partition, OperationId),
    /// That an operator has barred the request whose answer would have this stored key, in this partition.
    Barred(#[serde(skip)] Partition, &'a Bytes),
    /// The units that were left when an operator lowered a counter from `seen` towards `to`, while the founding with this
    /// nonce was held.
    Lowered {
        key: &'a Bytes,
        founding: u64,
        seen: u64,
        to: u64,
    },
    /// The group's [`Findings`], in its first partition.
    Findings(#[serde(skip)] Partition),
    /// Each [`Pairing`] that a leader of the group has taken to be sound, in its first partition.
    Pairings(#[serde(skip)] Partition),
    /// Whether the last attempt to lower a counter was refused, while the founding with this nonce was held.
    RefusedLine {
        key: &'a Bytes,
        founding: u64,
    },
    /// How many of the group's counters have that. It is in the first partition.
    RefusedLines(#[serde(skip)] Partition, u64),
    /// The [`FoldCounts`](super::suspended::FoldCounts) for this block of a tier's partitions, in the group's first.
    SuspendedFolds(#[serde(skip)] Partition, TierId, u16),
    /// The [`Marker`](super::Marker) for another stored key of this partition, by a digest of that.
    Marker(#[serde(skip)] Partition, [u8; 10]),
    /// That a role's key is erased. Only its marker is ever stored.
    Erased(crate::RoleId, &'a [u8]),
    /// That an operator has recounted this counter, after some forced recovery.
    Recounted(&'a Bytes),
    /// The [`Checklist`] of the hold of the founding with this nonce. It is in its shard's first partition.
    Checklist(#[serde(skip)] Partition, u64),
    /// The partition of the workflow whose wait an operator's decision with this digest has ended. It is in the group's first.
    Decided(#[serde(skip)] Partition, u64),
    /// How much of the quiet time has passed for every halted call, since the forced recovery of this term. It is in the first too.
    QuietTime(#[serde(skip)] Partition, crate::Term),
    /// The group's last [`Handover`](super::suspended::Handover), in its first partition.
    Handover(#[serde(skip)] Partition),
}

/// How far an operator has got with a held shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checklist {
    pub done: BTreeSet<Reconciliation>,
    /// Whether the cluster whose backup this is has answered since the restore, and no quiet time has been waited for since.
    pub has_met_old_cluster: bool,
}

/// One kind of thing that a held shard may have forgotten, and that only an operator can tell it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reconciliation {
    /// The requests that have passed this `once`.
    Bars(StepId),
    /// The keys of this state that were sealed.
    Marks(TableId),
    /// The units of this state that were sold; or, if it is ordered, its values that say so.
    Counts(TableId),
    /// The keys of this role that were erased.
    Erasures(crate::RoleId),
    /// The increments that the count of this state includes.
    Increments(TableId),
    /// The increments of this state that a count lacked, at every counter that a forgotten request may have reached.
    UncountedIncrements(TableId),
}

/// A service's key and the base of its address, as a node has had them together. Each is a digest.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pairing {
    pub service: String,
    pub key: SecretDigest,
    pub address: SecretDigest,
}

impl Pairing {
    /// Whether the two have the same key or the same address, but not both.
    pub fn is_half_of(&self, other: &Pairing) -> bool {
        self.service == other.service && (self.key == other.key) != (self.address == other.address)
    }
}

/// What a leader has found for an operator, which its successor could not see in the group's own state.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// The first of the keys in doubt, each after the token that froze it.
    pub keys_in_doubt: Vec<(FencingToken, TableId, Bytes)>,
    /// The groups whose audits for forgotten takes have not ended.
    pub audited: Vec<GroupId>,
}

impl Name<'_> {
    /// The first byte of each of these variants when it is encoded.
    pub const VALUE: u8 = 0;
    pub const INCREMENT: u8 = 1;
    pub const ANSWER: u8 = 2;
    pub const HOLD: u8 = 3;
    pub const JOURNAL: u8 = 4;
    pub const LOCK: u8 = 5;
    pub const SUSPENDED: u8 = 6;
    pub const DUE: u8 = 7;
    pub const DUE_COUNT: u8 = 8;
    pub const OLD_SUSPENDED_FOLDS: u8 = 9;
    pub const FOLDED: u8 = 10;
    pub const LARGE_OUTCOME: u8 = 11;
    pub const SEALED: u8 = 12;
    pub const STORED_HOLD: u8 = 13;
    pub const BARRED: u8 = 14;
    pub const LOWERED: u8 = 15;
    pub const FINDINGS: u8 = 16;
    pub const PAIRINGS: u8 = 17;
    pub const REFUSED_LINE: u8 = 18;
    pub const REFUSED_LINES: u8 = 19;
    pub const SUSPENDED_FOLDS: u8 = 20;
    pub const MARKER: u8 = 21;
    pub const ERASED: u8 = 22;
    pub const RECOUNTED: u8 = 23;
    pub const CHECKLIST: u8 = 24;
    pub const DECIDED: u8 = 25;
    pub const QUIET_TIME: u8 = 26;
    pub const HANDOVER: u8 = 27;

    pub fn key(&self, keys: &impl AsRef<Keys>, table: TableId) -> Key {
        let keys = keys.as_ref();
        let partition = match *self {
            Name::Value(key)
            | Name::Increment(Increment { key, .. })
            | Name::Answer { key, .. }
            | Name::Lowered { key, .. }
            | Name::RefusedLine { key, .. }
            | Name::Recounted(key)
            | Name::Hold(_, key)
            | Name::Folded(_, key)
            | Name::LargeOutcome(_, key) => keys.partition(key),
            Name::Erased(_, key) => keys.partition(key),
            Name::Journal(partition, _)
            | Name::Lock(partition, _)
            | Name::Sealed(partition, _)
            | Name::StoredHold(partition, _)
            | Name::Barred(partition, _)
            | Name::Marker(partition, _)
            | Name::Findings(partition)
            | Name::Pairings(partition)
            | Name::RefusedLines(partition, _)
            | Name::Checklist(partition, _)
            | Name::Decided(partition, _)
            | Name::QuietTime(partition, _)
            | Name::Handover(partition)
            | Name::Suspended(partition, _)
            | Name::Due(partition, ..)
            | Name::DueCount(partition, _)
            | Name::OldSuspendedFolds(partition, _)
            | Name::SuspendedFolds(partition, ..) => partition,
        };
        match postcard::to_slice(self, &mut [0; size_of::<Key>()]) {
            Ok(name) => keys.of_group(partition, table, name),
            Err(_) => keys.of_group(partition, table, &encode(self)),
        }
    }

    /// The stored key of the marker for another stored key.
    pub fn marker_of(keys: Keys, stored: &[u8]) -> Key {
        let (partition, digest) = (super::key::partition_of(stored), keys.name_digest(stored));
        Name::Marker(partition, std::array::from_fn(|at| digest[at])).key(&keys, 0)
    }

    /// The key and the identity in the stored key of an answer.
    pub fn of_answer(stored: &Key) -> (&[u8], &[u8]) {
        let RequestName { key, identity, .. } = Name::request_of(stored);
        (key, identity)
    }

    /// The request whose answer has this stored key.
    pub fn request_of(stored: &Key) -> RequestName<'_> {
        let (_, name) = split(Space::Group, stored).expect("it is one of the group's keys");
        let (_, once, key, identity): (u8, _, _, _) = decode(name);
        RequestName { once, key, identity }
    }

    /// The program's key in a stored key, if that is a key of [`Name::Value`] in this table.
    pub fn of_value(stored: &[u8], table: TableId) -> Option<Bytes> {
        split(Space::Group, stored).filter(|it| it.0 == table)?.1.strip_prefix(&[Name::VALUE]).map(decode)
    }

    /// The increment in a stored key, if that is a key of [`Name::Increment`] in this table.
    pub fn of_increment(stored: &[u8], table: TableId) -> Option<Increment> {
        split(Space::Group, stored).filter(|it| it.0 == table)?.1.strip_prefix(&[Name::INCREMENT]).map(decode)
    }

    /// The number that a stored key is for, if it is a key of [`Name::Suspended`].
    pub fn of_suspended(stored: &[u8]) -> Option<WorkflowNumber> {
        split(Space::Group, stored)?.1.strip_prefix(&[Name::SUSPENDED]).map(decode)
    }

    /// The fold and the program's key that a stored key is for, if it is a key of [`Name::Folded`] or [`Name::LargeOutcome`].
    pub fn of_fold_outcome(stored: &[u8]) -> Option<(OperationId, Bytes)> {
        let [Name::FOLDED | Name::LARGE_OUTCOME, name @ ..] = split(Space::Group, stored)?.1 else { return None };
        crate::bytes::try_decode(name)
    }

    /// The take that a stored key is for, if it is a key of [`Name::StoredHold`].
    pub fn of_stored_hold(stored: &[u8]) -> Option<OperationId> {
        split(Space::Group, stored)?.1.strip_prefix(&[Name::STORED_HOLD]).map(decode)
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Counter {
    /// The units that have been added, less those of committed takes.
    pub units: u128,
    /// The units that takes are holding until they are settled. There are never more than `units`.
    pub held: u128,
}

/// What has been done for an operation id. A record names its keys, and says nothing of any other.
#[derive(Serialize, Deserialize)]
pub enum DedupRecord {
    Held(HeldUnits),
    /// The hold was released, or committed by a release that had no `Committed`. A settlement that found no hold leaves this too.
    Settled(TableId, Vec<Bytes>),
    Folded(TableId, Bytes, Outcome),
    /// The fold's outcome is in the store, since every replica would keep a second's worth of them in memory.
    FoldedLarge(TableId, Bytes),
    Committed(TableId, Vec<Bytes>),
}

/// What has been done for each key of a take.
#[derive(Default)]
pub struct TakeRecords {
    /// The keys that are held, if any are.
    pub hold: Option<HeldUnits>,
    /// The keys that are settled and not known to be committed, with their table, if any are.
    pub settled: Option<(TableId, Vec<Bytes>)>,
    /// The keys whose holds were committed, with their table, if any were.
    pub committed: Option<(TableId, Vec<Bytes>)>,
}

impl TakeRecords {
    /// Reads an operation's records. Returns `None` if they are a fold's.
    pub fn decode(records: &[u8]) -> Option<TakeRecords> {
        let mut all = TakeRecords::default();
        for record in decode_all(records) {
            match record {
                DedupRecord::Held(hold) => all.add_hold(hold),
                DedupRecord::Settled(table, keys) => all.add_settled(table, keys),
                DedupRecord::Committed(table, keys) => all.add_committed(table, keys),
                DedupRecord::Folded(..) | DedupRecord::FoldedLarge(..) => return None,
            }
        }
        Some(all)
    }

    pub fn encode(self) -> Vec<u8> {
        let held = self.hold.filter(|hold| !hold.amounts.is_empty()).map(DedupRecord::Held);
        let mut out = Vec::with_capacity(128);
        held.into_iter().for_each(|record| put(&mut out, &record));
        self.settled.into_iter().for_each(|(table, keys)| put(&mut out, &DedupRecord::Settled(table, keys)));
        self.committed.into_iter().for_each(|(table, keys)| put(&mut out, &DedupRecord::Committed(table, keys)));
        out
    }

    pub fn add_hold(&mut self, more: HeldUnits) {
        match &mut self.hold {
            Some(hold) => hold.amounts.extend(more.amounts),
            None => self.hold = Some(more),
        }
    }

    pub fn add_settled(&mut self, table: TableId, more: Vec<Bytes>) {
        add_keys(&mut self.settled, table, more)
    }

    pub fn add_committed(&mut self, table: TableId, more: Vec<Bytes>) {
        add_keys(&mut self.committed, table, more)
    }

    pub fn held_keys(&self) -> BTreeSet<&Bytes> {
        self.hold.iter().flat_map(|hold| &hold.amounts).map(|(key, _)| key).collect()
    }

    /// The keys that are settled either way.
    pub fn settled_keys(&self) -> BTreeSet<&Bytes> {
        self.settled.iter().chain(&self.committed).flat_map(|(_, keys)| keys).collect()
    }
}

fn add_keys(all: &mut Option<(TableId, Vec<Bytes>)>, table: TableId, more: Vec<Bytes>) {
    match all {
        Some((_, keys)) => keys.extend(more),
        None => *all = Some((table, more)),
    }
}

impl Counter {
    pub fn is_valid(self) -> bool {
        self.held <= self.units
    }
}
