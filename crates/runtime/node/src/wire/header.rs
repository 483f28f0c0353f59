//! The header that ends every packet: what the sender knows of itself and its shard.

use serde::{Deserialize, Serialize};

use super::{Incarnations, Message, PerGroup};
use crate::bytes::{decode_each, put};
use crate::clocks::ClockState;
use crate::last_seen::{LastSeen, LogProgress};
use crate::{Credits, Incarnation, Term};

/// What the sender knows of itself and its shard. A gateway sends the default, but for the version and the `last_seen`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    /// The version of the layout under which the packet's keys were routed and its groups are numbered.
    pub layout_version: u64,
    pub incarnations: Incarnations,
    /// Whether the sender counts towards majorities.
    pub serving: bool,
    /// Whether the sender's shard is held after a forced recovery, so that nothing irreversible may rest on its word.
    pub is_held: bool,
    pub replicas: ReplicaTroubles,
    /// Whether the sender should be passed over where another replica will do, as a reader or a coordinator. It is
    /// draining, has only just come back, or has a slow disk.
    pub last_resort: bool,
    /// How many credits the receiver may have in use at the sender, in each of its windows.
    pub credits: Credits,
    /// Whether the sender has no room for new writes.
    pub overloaded: bool,
    /// The groups, as a mask, that the sender leads and that have no room for new workflows. Such a leader still takes
    /// other requests, which may be what its workflows are waiting for.
    pub workflow_backpressure: u8,
    /// A term of each of the shard's Raft groups, and the replica index of its leader.
    pub leaders: PerGroup<Option<(Term, u8)>>,
    /// The incarnation that the sender would begin, if it is waiting. Then nothing but its heartbeats is believed.
    pub offer: Option<Incarnation>,
    pub progress: LogProgress,
    /// The sender's clock, which is used to time external calls. See [`crate::clocks`].
    pub clock: ClockState,
    /// The furthest log position that the sender has seen from the receiver. A receiver whose log is shorter has been
    /// rolled back, and must start a new incarnation.
    pub last_seen: LastSeen,
}

/// Three masks of replica indexes, which usually take one byte together.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaTroubles(u32);

impl ReplicaTroubles {
    pub fn new(absent: u8, behind: u8, lagging: u8) -> ReplicaTroubles {
        ReplicaTroubles(u32::from_le_bytes([absent, behind, lagging, 0]))
    }

    /// The sender's peers that are silent or not serving.
    pub fn absent(self) -> u8 {
        self.0.to_le_bytes()[0]
    }

    /// The replicas that were away while some key filled, and may still find room in it.
    pub fn behind(self) -> u8 {
        self.0.to_le_bytes()[1]
    }

    /// The replicas that have been away, and may lack any facts from that time.
    pub fn lagging(self) -> u8 {
        self.0.to_le_bytes()[2]
    }
}

pub fn close_packet(packet: &mut Vec<u8>, header: &Header) {
    let start = packet.len();
    put(packet, header);
    packet.push((packet.len() - start) as u8);
}

pub fn open_packet(packet: &[u8]) -> Option<(Header, impl Iterator<Item = Message<'_>>)> {
    let (&length, rest) = packet.split_last()?;
    let (messages, header) = rest.split_at(rest.len().checked_sub(length as usize)?);
    Some((postcard::from_bytes(header).ok()?, decode_each(messages)))
}
