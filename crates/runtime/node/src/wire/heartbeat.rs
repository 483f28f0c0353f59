//! What the replicas of a shard tell each other of themselves, several times a second.

use serde::{Deserialize, Serialize};

use super::{Founding, Incarnations, LogEnd, PerGroup};
use crate::clocks::ClockReadings;
use crate::{Incarnation, Term};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The receiver's incarnation as the sender knows it, or the incarnation that it offers if it is waiting.
    pub your_incarnation: Incarnation,
    /// Whether the sender has the shard's lattices, and is a voter with the state of each of its groups.
    pub caught_up: bool,
    /// The same, but that the sender may be on probation or unconfirmed.
    pub has_its_data: bool,
    /// Where each of the sender's logs ends. Term 0 stands for no log, and comes with how much of a snapshot it has.
    pub log_ends: PerGroup<LogEnd>,
    /// The sender's term in each group.
    pub terms: PerGroup<Term>,
    /// The groups that the sender, as the shard's founder, asks the receiver to found, each with the least log for that.
    pub delegated: PerGroup<Option<LogEnd>>,
    pub founding: Founding,
    /// Whether the sender takes that founding to be held, if it knows.
    pub hold: Option<HoldState>,
    /// The stand-ins that have handed over to the sender's data.
    pub stand_ins: Incarnations,
    /// A digest of the sender's data, if it is waiting.
    pub digest: Option<u64>,
    /// The nonce under which the sender, which is about to found the shard, asks the receiver to end its incarnation.
    pub asks_to_stop: Option<u64>,
    /// The nonce of the receiver's request, if the sender has obeyed it. Its logs then grow no more.
    pub stopped_for: Option<u64>,
    pub fitness: Fitness,
    pub pace: Pace,
    /// The highest Raft term that the sender has heard of, in any shard.
    pub highest_term: Term,
    /// The last reading that the sender has had from each replica's clock.
    pub readings: ClockReadings,
    pub low_on_space: bool,
    /// Whether a part of the sender's store cannot be read.
    pub is_unreadable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldState {
    NotHeld,
    Held,
    /// The shard is resumed, but the sender still owes an audit of seals. A new replica then makes one too.
    OwesSeals,
}

impl Heartbeat {
    pub fn is_held(&self) -> Option<bool> {
        self.hold.map(|it| it == HoldState::Held)
    }
}

/// How a replica keeps up with its shard. See [`crate::lag::Verdict`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    pub is_behind: bool,
    /// The percentage of the last quarter of a second for which its loop was busy, or waited for a core.
    pub load: u8,
}

/// How good a leader a replica would make, from worst to best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fitness {
    /// The replica is draining, catching up or cut off, or its clock has stopped.
    #[default]
    Unable,
    /// A read of its store hangs, so it can answer only for what it has in memory.
    ReadsHang,
    LowOnSpace,
    /// Its witnesses find it well behind another replica.
    Lagging,
    /// Its disk is slow, as the others' may be too.
    Slow,
    Fit,
}
