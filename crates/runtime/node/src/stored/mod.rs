//! Every type that a node stores: in its log, in its store, or inside Raft's entries and snapshots.
//!
//! What any release since format 18 has stored must decode, and mean what it did. The encoding is positional, so the only
//! changes that need no conversion are a new last variant, a new last [`key::Space`] and a new [`Meta`] tag. A new field is
//! not one of them. CONTRIBUTING.md says how to make a change.
//!
//! Messages may carry these types, but nothing here may depend on a message, so an edit to `wire` never changes a disk.

mod answer;
mod checkpoint;
mod dedup;
mod expiry;
pub mod frozen;
mod group;
pub mod journal;
mod journals;
pub mod key;
mod names;
pub mod op;
mod operation;
mod packed;
pub mod parts;
mod phase;
pub mod raft;
pub mod record;
pub mod recut;
mod replica;
pub mod suspended;
mod value;

pub use answer::Answer;
pub use checkpoint::{DIGEST_PARTS, Entries, Meta, SavedSweep};
pub use dedup::DedupTable;
pub use expiry::{Expiring, GONE, Marker, OrderedValue, Stamp, SweepProgress};
pub use group::{CalendarState, Change, DeadlineLeads, Recoveries, Resident, Unused};
pub use names::{Checklist, Counter, DedupRecord, Findings, Name, Pairing, Reconciliation, TakeRecords};
pub use operation::{OperationId, Sender, Senders, Watermark};
pub use phase::{Phase, SealPayload};
pub use replica::{
    ClockReadings, ClockState, Founding, FoundingKind, Incarnations, LastSeen, MAX_REPLICAS, PerGroup, Reading,
};
pub use value::StoredValue;

/// The disk format: that of all that a node writes to its data folder and its anchor. It rises with any change to those,
/// even one that needs no conversion, so that earlier releases refuse the folder.
pub const DISK: u32 = 27;
