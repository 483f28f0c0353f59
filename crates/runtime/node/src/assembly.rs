//! Puts long messages together from their pieces, which may come twice or out of order.
//!
//! A sender has one message under way in each of its lanes, and sends only a window of it until that is acknowledged. So
//! a message for which there is no room is simply not acknowledged yet.

use std::collections::BTreeMap;

use crate::env::Env;
use crate::flow_control::{Charge, Holder, Room};
use crate::outbox::{FIRST_WINDOW, MAX_WINDOW, RESEND};
use crate::sim_hooks::covered;
use crate::wire::{Lane, Message, Piece};
use crate::{Micros, NodeId, Time};

/// A message is given up when no piece of it has come for this long.
const PATIENCE: Micros = 3 * RESEND;
/// The most memory that is set aside for bytes that have not come.
const MOST_RESERVED: usize = 64 << 20;

pub struct Assembly {
    partials: BTreeMap<(NodeId, Lane), Partial>,
    room: Room,
}

struct Partial {
    id: u64,
    length: usize,
    /// The message as far as its first gap, and the pieces beyond that by their offsets.
    bytes: Vec<u8>,
    early: BTreeMap<usize, Vec<u8>>,
    /// `None` while it waits for room.
    charge: Option<Charge>,
    began: Time,
    expires: Time,
}

impl Assembly {
    pub fn new(env: &Env) -> Assembly {
        Assembly { partials: BTreeMap::new(), room: Room::new(&env.config.layout, env.config.tuning.flow_bytes) }
    }

    pub fn follow_layout(&self, env: &Env) {
        self.room.follow_layout(&env.config.layout);
    }

    /// Returns the encoded message, if this piece completes it.
    pub fn handle_piece(&mut self, env: &mut Env, from: NodeId, piece: Piece) -> Option<Vec<u8>> {
        let Piece { lane, id, length, offset, .. } = piece;
        if self.partials.get(&(from, lane)).is_none_or(|partial| partial.id != id) {
            if offset >= FIRST_WINDOW {
                // The message is complete, or its beginning is gone. Either way its sender may stop.
                env.outbox.send(from, &Message::Received { lane, id, end: length });
                return None;
            }
            self.partials.insert((from, lane), Partial::new(env.now, id, length));
            self.admit(env);
        }
        let partial = self.partials.get_mut(&(from, lane)).expect("there is one now");
        partial.add(env.now, piece);
        partial.acknowledge(env, from, lane);
        if partial.bytes.len() < partial.length {
            return None;
        }
        self.partials.remove(&(from, lane)).map(|partial| partial.bytes)
    }

    pub fn flush(&mut self, env: &mut Env) {
        self.partials.retain(|_, partial| env.now < partial.expires);
        self.room.resize(env.memory.allowance(Holder::Pieces));
        self.admit(env);
        env.memory.set(Holder::Pieces, self.room.held());
    }

    /// Gives room to the messages that wait for it, the oldest first. What only the few replicas of this node's own
    /// shard can send never waits.
    fn admit(&mut self, env: &mut Env) {
        let mut waiting = Vec::from_iter(self.partials.iter_mut().filter(|(_, partial)| partial.charge.is_none()));
        waiting.sort_by_key(|(_, partial)| partial.began);
        for (&(from, lane), partial) in waiting {
            partial.charge = match lane {
                Lane::Log | Lane::Copies => Some(self.room.force(from, partial.length)),
                Lane::Requests | Lane::Answers => self.room.take(from, partial.length),
            };
            match partial.charge {
                Some(_) => partial.bytes.reserve_exact(partial.length.min(MOST_RESERVED) - partial.bytes.len()),
                None => covered("long message waited for room"),
            }
            partial.acknowledge(env, from, lane);
        }
    }

    pub fn next_timer(&self) -> Time {
        self.partials.values().map(|partial| partial.expires).fold(Time::MAX, Time::min)
    }
}

impl Partial {
    fn new(now: Time, id: u64, length: usize) -> Partial {
        // No length that a faulty peer gives may overflow the account.
        let length = length.min(u32::MAX as usize);
        Partial { id, length, bytes: Vec::new(), early: BTreeMap::new(), charge: None, began: now, expires: now }
    }

    fn add(&mut self, now: Time, Piece { offset, bytes, .. }: Piece) {
        self.expires = now + PATIENCE;
        let window_ends = if self.charge.is_some() { self.bytes.len() + MAX_WINDOW } else { FIRST_WINDOW };
        if offset < self.bytes.len() || offset.saturating_add(bytes.len()) > window_ends.min(self.length) {
            return;
        } else if offset > self.bytes.len() {
            self.early.insert(offset, bytes.to_vec());
            return;
        }
        self.bytes.extend_from_slice(bytes);
        while let Some(next) = self.early.remove(&self.bytes.len()) {
            self.bytes.extend_from_slice(&next);
        }
    }

    fn acknowledge(&self, env: &mut Env, to: NodeId, lane: Lane) {
        if self.charge.is_some() && !self.bytes.is_empty() {
            env.outbox.send(to, &Message::Received { lane, id: self.id, end: self.bytes.len() });
        }
    }
}
