//! The heartbeats between a shard's replicas, and what a replica concludes from them: whether a peer is there, whether a
//! waiting replica may begin its life, and whether the shard needs an operator.

use std::cmp::Reverse;

use super::{Life, Standing, is_vacant, slot_of};
use crate::disk::Disk;
use crate::env::Env;

use crate::probe::{Bug, planted};
use crate::wire::{Beat, Header, Message, PeerMessage};
use crate::{MILLISECOND, Time};

const BEAT_EVERY: Time = 250 * MILLISECOND;
/// A node that is not called on for longer than this has been paused, or restored with its memory.
pub const LONGEST_REST: Time = 3 * BEAT_EVERY;
/// A replica that has just started sends absent peers this many heartbeats, this far apart, before it serves.
pub(super) const PROBATION_BEATS: u32 = 5;
const PROBATION_PAUSE: Time = 50 * MILLISECOND;

/// How far a replica is in its shard's Raft group. Where there is none, every replica counts as a member.
#[derive(Clone, Copy)]
pub struct GroupProgress {
    pub is_member: bool,
    pub log_end: (u64, u64),
}

/// The last heartbeat from a peer's present life, or from its wait for the next.
#[derive(Clone, Copy, Default)]
pub(super) struct Heard {
    at: Time,
    boot: u32,
    serving: bool,
    offer: Option<u64>,
    beat: Beat,
}

impl Heard {
    pub(super) fn offer(&self) -> Option<u64> {
        self.offer
    }

    pub(super) fn forget_echo(&mut self) {
        self.beat.your_life = 0;
    }
}

impl Life {
    pub fn send_heartbeats(&mut self, env: &mut Env, disk: &Disk, group: GroupProgress) {
        if let Standing::Probation { beats_left, beat_at } = self.standing
            && env.now >= beat_at
        {
            // Heartbeats wait for the disk, so until its first sync none has gone out.
            let beats_left = beats_left.checked_sub(u32::from(disk.synced() > self.start));
            let beat_at = env.now + PROBATION_PAUSE;
            self.standing =
                beats_left.map_or(Standing::Trusted, |beats_left| Standing::Probation { beats_left, beat_at });
            self.beat_at = env.now;
        }
        if env.now < self.beat_at {
            return;
        }
        self.beat_at = env.now + BEAT_EVERY;
        env.clocks.count_heartbeat();
        for &(slot, node) in &self.peers {
            let beat = Beat {
                your_life: self.heard[slot].offer.unwrap_or(self.identity.lives[slot]),
                caught_up: self.is_caught_up(group),
                log_end: group.log_end,
                highest_term: self.identity.highest_term,
                readings: env.clocks.latest(env.now),
                low_on_space: disk.is_low,
            };
            env.outbox.send_durably(node, &Message::Peer(PeerMessage::Beat(beat)));
        }
    }

    pub fn next_timer(&self) -> Time {
        if let Standing::Probation { beat_at, .. } = self.standing { beat_at.min(self.beat_at) } else { self.beat_at }
    }

    pub fn hear_heartbeat(&mut self, env: &mut Env, disk: &mut Disk, slot: usize, header: &Header, beat: Beat) {
        // An offer that is no later than a known life is a late one, or its sender is about to learn better.
        if header.offer.is_some_and(|offer| offer <= self.identity.lives[slot] || slot_of(offer) != slot) {
            return;
        }
        let (boot, serving, offer) = (header.progress.boot, header.serving, header.offer);
        let before = std::mem::replace(&mut self.heard[slot], Heard { at: env.now, boot, serving, offer, beat });
        if (before.boot, before.offer) != (boot, offer) {
            // The peer is on probation, or waiting, until it hears from here.
            self.beat_at = env.now;
        }
        self.hear_term(disk, beat.highest_term);
        env.clocks.hear_of(beat.readings);
        if matches!(self.standing, Standing::Probation { .. }) && self.peers.iter().all(|it| self.heard[it.0].at > 0) {
            self.standing = Standing::Trusted;
        }
    }

    /// Whether this replica is waiting, and may begin the life that it offers. `header` came with the last heartbeat,
    /// from the peer in `slot`.
    pub fn is_admitted(&self, now: Time, slot: usize, header: &Header) -> bool {
        let is_invited = self.says_caught_up(now, slot) && is_vacant(header.lives[self.slot]);
        let is_hasty = planted(Bug::NoWaitForData) && self.knows_this_replica(now, slot) && self.own() == 0;
        self.is_waiting() && (is_invited || self.is_majority(self.peers_caught_up(now)) || is_hasty && self.is_anchored)
    }

    /// Whether the shard can go on only if an operator founds it, and this is the replica to do it. That is the one whose
    /// Raft log is furthest on, as in an election, so that nothing is lost which any replica still has.
    pub fn needs_founding(&self, now: Time, group: GroupProgress) -> bool {
        let is_caught_up = self.is_caught_up(group);
        let is_stuck =
            |slot: usize| self.heard[slot].offer.is_some() && !(is_caught_up && is_vacant(self.identity.lives[slot]));
        let rank = (group.log_end, self.is_serving(), Reverse(self.slot));
        let ranks_lower = |slot: usize| (self.heard[slot].beat.log_end, self.heard[slot].serving, Reverse(slot)) < rank;
        self.peers.iter().all(|&(slot, _)| self.knows_this_replica(now, slot) && ranks_lower(slot))
            && (self.is_waiting() || self.peers.iter().any(|&(slot, _)| is_stuck(slot)))
            && !self.is_majority(self.peers_caught_up(now) + usize::from(is_caught_up))
    }

    /// Whether this replica has the shard's lattices, and is a voter with its group's state.
    pub fn is_caught_up(&self, group: GroupProgress) -> bool {
        self.is_serving() && group.is_member
    }

    /// A heartbeat that does not echo this replica's offer may be from before its sender lost its own data.
    fn knows_this_replica(&self, now: Time, slot: usize) -> bool {
        !self.is_silent(now, slot) && self.heard[slot].beat.your_life == self.offer().unwrap_or(self.own())
    }

    fn says_caught_up(&self, now: Time, slot: usize) -> bool {
        self.knows_this_replica(now, slot) && self.heard[slot].beat.caught_up
    }

    fn peers_caught_up(&self, now: Time) -> usize {
        self.peers.iter().filter(|&&(slot, _)| self.says_caught_up(now, slot)).count()
    }

    pub fn is_majority(&self, replicas: usize) -> bool {
        2 * replicas > self.peers.len() + 1
    }

    pub fn is_silent(&self, now: Time, slot: usize) -> bool {
        self.heard[slot].at == 0 || now > self.heard[slot].at + 4 * BEAT_EVERY
    }

    pub fn peer_is_serving(&self, now: Time, slot: usize) -> bool {
        self.heard[slot].serving && !self.is_silent(now, slot)
    }

    /// A caller may hear only from this replica, as a leader or a relay, so it speaks for the shard.
    pub fn most_are_low_on_space(&self, disk: &Disk) -> bool {
        self.is_majority(self.heard.iter().filter(|it| it.beat.low_on_space).count() + usize::from(disk.is_low))
    }
}
