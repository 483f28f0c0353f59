//! Long messages, which travel in pieces at their receivers' pace.
//!
//! Only a [window](super::pace) of a message is on its link at a time, so heartbeats, votes and short answers never wait behind more.
//! The rest stays here, where it is on the account of memory, and where a second copy can be told from the first. Each node
//! has a [`Lane`] for each kind of message, so that none holds up another.
//! [`crate::assembly`] is the receiving side.

use std::collections::{BTreeMap, VecDeque};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Packet;
use super::pace::{MAX_WINDOW, PIECE, PIECE_IN_SHARD, Pace};
use crate::bytes::put;
use crate::flow_control::{Charge, LONGEST_WAIT};
use crate::sim_hooks::covered;
use crate::wire::{CorrelationId, GroupMessage, Lane, Message, PeerMessage, Piece};
use crate::{MILLISECOND, Micros, NodeId, Time};

/// A window that is not acknowledged in this time is sent again, since the host would have dropped it by now.
pub const RESEND: Micros = 500 * MILLISECOND;
/// After this many sends of one window, all that is in the lane is lost.
const ATTEMPTS: u8 = 3;
/// With this much waiting in a lane, further messages are lost.
const MAX_WAITING: usize = 16 << 20;

/// The lanes that have something in them.
pub struct Lanes {
    busy: BTreeMap<(NodeId, Lane), Traffic>,
    last_id: u64,
    /// The replicas of this node's shard.
    shard: Vec<NodeId>,
}

/// An encoded message that is kept apart from the others.
pub struct Parcel {
    pub to: NodeId,
    pub lane: Lane,
    pub bytes: Vec<u8>,
    /// The sub-request that it is a copy of, if it is a request.
    pub request: Option<CorrelationId>,
    /// An answer has this, and no other message does.
    pub charge: Option<Charge>,
}

/// Where a message stands among those that must not overtake each other. One that is no further says nothing new.
#[derive(Clone, Copy)]
pub struct Place {
    pub sequence: u8,
    pub reaches: (u64, u64),
}

#[derive(Default)]
struct Traffic {
    /// The first of these is under way.
    messages: VecDeque<Long>,
    /// Its id, once it has been begun.
    id: Option<u64>,
    sent: usize,
    acknowledged: usize,
    pace: Pace,
    attempts: u8,
    resend_at: Option<Time>,
}

struct Long {
    parcel: Parcel,
    /// When the lane first had the chance to send it.
    since: Option<Time>,
    /// Its place, or that of the last of `followers`.
    place: Option<Place>,
    /// Short messages of the same sequence, which go when this one has arrived.
    followers: Vec<Vec<u8>>,
}

impl Lanes {
    pub fn new(shard: Vec<NodeId>, seed: u64) -> Lanes {
        Lanes { busy: BTreeMap::new(), last_id: seed, shard }
    }

    pub fn push(&mut self, parcel: Parcel, place: Option<Place>) {
        let traffic = self.busy.entry((parcel.to, parcel.lane)).or_default();
        if traffic.has_room() && traffic.messages.iter().all(|long| long.parcel.bytes != parcel.bytes) {
            covered("long message sent in pieces");
            traffic.messages.push_back(Long { parcel, since: None, place, followers: Vec::new() });
        }
    }

    pub fn is_busy(&self, to: NodeId, lane: Lane) -> bool {
        self.busy.contains_key(&(to, lane))
    }

    pub fn has_any_for(&self, to: NodeId) -> bool {
        self.busy.keys().any(|lane| lane.0 == to)
    }

    /// The long requests in the lanes whose receivers are taking what they are sent.
    pub fn moving_requests(&self) -> impl Iterator<Item = CorrelationId> {
        let moving = self.busy.values().filter(|traffic| traffic.attempts == 0);
        moving.flat_map(|traffic| &traffic.messages).filter_map(|long| long.parcel.request)
    }

    pub fn uncharged_bytes(&self) -> usize {
        self.busy.values().flat_map(|traffic| &traffic.messages).map(|long| long.parcel.uncharged_bytes()).sum()
    }

    pub fn clear(&mut self) {
        self.busy.clear();
    }

    /// How far a sequence reaches, if a long message of it has yet to arrive.
    pub fn reach_of(&mut self, to: NodeId, sequence: u8) -> Option<(u64, u64)> {
        Some(self.busy.get_mut(&(to, Lane::Log))?.last_of(sequence)?.place?.reaches)
    }

    /// Keeps a short message until the long ones of its sequence have arrived.
    pub fn follow(&mut self, to: NodeId, place: Place, message: Vec<u8>) {
        let traffic = self.busy.get_mut(&(to, Lane::Log)).filter(|traffic| traffic.has_room());
        if let Some(long) = traffic.and_then(|traffic| traffic.last_of(place.sequence)) {
            long.place = Some(place);
            long.followers.push(message);
        }
    }

    /// Handles a receiver's word that it needs nothing before `end`. Returns the short messages that may now go.
    pub fn acknowledge(&mut self, now: Time, from: NodeId, lane: Lane, id: u64, end: usize) -> Vec<Vec<u8>> {
        let traffic = self.busy.get_mut(&(from, lane)).filter(|it| it.id == Some(id) && end > it.acknowledged);
        let Some(traffic) = traffic else { return Vec::new() };
        traffic.pace.acknowledged(now, end.min(traffic.sent) - traffic.acknowledged);
        (traffic.acknowledged, traffic.sent) = (end, traffic.sent.max(end));
        (traffic.attempts, traffic.resend_at) = (0, None);
        let Some(arrived) = traffic.messages.pop_front_if(|long| end >= long.parcel.bytes.len()) else {
            return Vec::new();
        };
        (traffic.id, traffic.acknowledged, traffic.sent) = (None, 0, 0);
        if traffic.messages.is_empty() {
            self.busy.remove(&(from, lane));
        }
        arrived.followers
    }

    pub fn fire_timers(&mut self, now: Time) {
        self.busy.retain(|_, traffic| {
            if traffic.resend_at.take_if(|at| now >= *at).is_some() {
                (traffic.sent, traffic.attempts) = (traffic.acknowledged, traffic.attempts + 1);
            }
            traffic.attempts < ATTEMPTS
        });
    }

    /// Adds a packet for each piece that may go now.
    pub fn take_pieces(&mut self, now: Time, packets: &mut Vec<Packet>) {
        self.busy.retain(|&(to, lane), traffic| {
            if lane != Lane::Log {
                traffic.drop_stale(now);
            }
            let Some(Long { parcel, .. }) = traffic.messages.front() else { return false };
            let id = *traffic.id.get_or_insert_with(|| {
                // Only the time tells a process that was restored with its memory from the original.
                self.last_id = xxh3_64_with_seed(&now.0.to_le_bytes(), self.last_id);
                self.last_id
            });
            let (length, piece) = (parcel.bytes.len(), if self.shard.contains(&to) { PIECE_IN_SHARD } else { PIECE });
            // Until the receiver has said that it has room, it takes only the least window.
            let window =
                if traffic.acknowledged == 0 { 2 * piece } else { traffic.pace.window(now, piece).min(MAX_WINDOW) };
            while traffic.sent < length && traffic.sent + piece <= traffic.acknowledged + window {
                let bytes = &parcel.bytes[traffic.sent..length.min(traffic.sent + piece)];
                // The packet's header must fit too.
                let mut packet = Vec::with_capacity(bytes.len() + 1024);
                put(&mut packet, &Message::Piece(Piece { lane, id, length, offset: traffic.sent, bytes }));
                packets.push((to, packet));
                traffic.sent += bytes.len();
            }
            traffic.resend_at.get_or_insert(now + RESEND);
            true
        });
    }

    pub fn next_timer(&self) -> Time {
        self.busy.values().filter_map(|traffic| traffic.resend_at).fold(Time::MAX, Time::min)
    }
}

impl Parcel {
    pub fn new(to: NodeId, message: &Message, bytes: Vec<u8>, charge: Option<Charge>) -> Parcel {
        let (lane, request) = match *message {
            Message::ToReplica(id, ..) | Message::ToLeader(id, _) | Message::Forward(id, _) => {
                (Lane::Requests, Some(id))
            }
            Message::Peer(ref message) if let PeerMessage::Group(_, GroupMessage::Raft(_)) = **message => {
                (Lane::Log, None)
            }
            Message::Peer(_) => (Lane::Copies, None),
            _ => (Lane::Answers, None),
        };
        Parcel { to, lane, bytes, request, charge }
    }

    pub fn uncharged_bytes(&self) -> usize {
        if self.charge.is_some() { 0 } else { self.bytes.len() }
    }
}

impl Traffic {
    fn has_room(&self) -> bool {
        let size = |long: &Long| long.parcel.bytes.len() + long.followers.iter().map(Vec::capacity).sum::<usize>();
        let under_way = self.messages.front().map_or(0, |long| long.parcel.bytes.len());
        self.messages.iter().map(size).sum::<usize>() - under_way < MAX_WAITING
    }

    fn last_of(&mut self, sequence: u8) -> Option<&mut Long> {
        self.messages.iter_mut().rfind(|long| long.place.is_some_and(|place| place.sequence == sequence))
    }

    /// Drops the messages that have waited long without being begun. Otherwise a slow link could carry nothing but what
    /// nobody waits for any more.
    fn drop_stale(&mut self, now: Time) {
        let mut is_begun = self.id.is_some();
        self.messages.retain_mut(|long| {
            let is_stale = now >= *long.since.get_or_insert(now) + LONGEST_WAIT;
            std::mem::take(&mut is_begun) || !is_stale
        });
    }
}
