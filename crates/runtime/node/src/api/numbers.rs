//! A newtype for each kind of number that the protocols compare and pass around, so that none is taken for another.

use std::fmt;
use std::ops::{Add, AddAssign, RangeInclusive, Sub};

use serde::{Deserialize, Serialize};

use crate::Partition;

macro_rules! numbers {
    ($($(#[$doc:meta])* $visibility:vis $name:ident,)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        $visibility struct $name(pub u64);

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Debug::fmt(&self.0, f)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(&self.0, f)
            }
        }
    )*};
}

numbers! {
    /// A moment by a node's own clock, in microseconds since 1970. The clock never goes back while the node runs.
    /// Nothing needs it to be right, except that retries of an external call must stop before the service forgets their
    /// key.
    pub Time,
    /// The place of a batch of records in a node's write-ahead log. Batches are counted from 1, with no gaps.
    pub Position,
    /// A replica's identity between two losses of its data, and its id in Raft. A later one is greater. The high 32
    /// bits are an epoch, the lowest three are the replica's index in its shard, and the rest are random.
    pub Incarnation,
    /// A Raft term.
    pub Term,
    /// Tells one take or fold from all others that have the same sender.
    pub(crate) OperationNumber,
    /// Tells one attempt to seal a key from the others. A replica obeys only the greatest that it has seen.
    pub FencingToken,
    /// Tells a workflow from all others of its partition, for ever. Operators name it by this.
    pub(crate) WorkflowNumber,
}

/// Tells a workflow from all others of its tier, whichever group runs it. What is stored in its own partition, beside its
/// answer, has only the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct WorkflowId {
    pub number: WorkflowNumber,
    /// The partition of the workflow's key.
    pub partition: Partition,
}

/// The numbers that a leader gives out have its term above this many bits.
pub(crate) const TERM_SHIFT: u32 = 36;

/// A length of time, in microseconds.
pub type Micros = u64;
pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

impl Time {
    /// Earlier than any reading of a clock, so a timer that is set to this is due at once.
    pub const MIN: Time = Time(0);
    /// Later than any reading of a clock, so a timer that is set to this never fires.
    pub const MAX: Time = Time(u64::MAX);

    /// The time from `earlier` until this moment, or 0 if that is not earlier.
    pub fn since(self, earlier: Time) -> Micros {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Micros> for Time {
    type Output = Time;

    fn add(self, span: Micros) -> Time {
        Time(self.0.saturating_add(span))
    }
}

impl AddAssign<Micros> for Time {
    fn add_assign(&mut self, span: Micros) {
        *self = *self + span;
    }
}

impl Sub for Time {
    type Output = Micros;

    fn sub(self, earlier: Time) -> Micros {
        self.0 - earlier.0
    }
}

impl WorkflowId {
    /// The ids that have this number, in any partition.
    pub fn all_with(number: WorkflowNumber) -> RangeInclusive<WorkflowId> {
        WorkflowId { number, partition: 0 }..=WorkflowId { number, partition: Partition::MAX }
    }
}

impl Position {
    /// The positions after this one, up to and including `last`.
    pub fn after_through(self, last: Position) -> impl Iterator<Item = Position> {
        (self.0 + 1..=last.0).map(Position)
    }
}

impl Add<u64> for Position {
    type Output = Position;

    fn add(self, batches: u64) -> Position {
        Position(self.0 + batches)
    }
}

impl AddAssign<u64> for Position {
    fn add_assign(&mut self, batches: u64) {
        self.0 += batches;
    }
}

impl Incarnation {
    /// Stands for a replica that has had no incarnation, or of which none is known.
    pub const NONE: Incarnation = Incarnation(0);
    const RANDOM_BITS: u64 = 0xffff_fff8;

    /// An incarnation that a replica may take.
    pub(crate) fn new(epoch: u64, random: u64, replica_index: usize) -> Incarnation {
        Incarnation(Incarnation::vacant(epoch, replica_index).0 | (random & Incarnation::RANDOM_BITS).max(8))
    }

    /// An incarnation that no replica ever takes. A founder supersedes its peers' incarnations with such numbers, which
    /// tell them that they may join with nobody else's word.
    pub(crate) fn vacant(epoch: u64, replica_index: usize) -> Incarnation {
        Incarnation(epoch << 32 | replica_index as u64)
    }

    pub(crate) fn epoch(self) -> u64 {
        self.0 >> 32
    }

    pub(crate) fn replica_index(self) -> usize {
        self.0 as usize & 7
    }

    /// Whether some replica has had this incarnation, or may have it: it is neither `NONE` nor vacant.
    pub(crate) fn is_real(self) -> bool {
        self.0 & Incarnation::RANDOM_BITS != 0
    }

    pub(crate) fn is_vacant(self) -> bool {
        self != Incarnation::NONE && !self.is_real()
    }
}

/// The unit in which work is counted. One credit is an ordinary request to one replica, or some microseconds of a core.
pub type Credits = u32;
