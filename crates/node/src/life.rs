//! Lives: how a node that has lost data is kept from vouching for what it no longer has.
//!
//! A node keeps its *life* for as long as its disk is intact. If its data falls short of its anchor, or a peer
//! remembers it further on, it takes a new one. It then counts towards no majority until every peer has recorded the
//! new life and sent its state. A life is also a member id in the consensus group, so none is ever used twice.

use serde::{Deserialize, Serialize};

use crate::clocks::{Clocks, SavedClock};
use crate::disk::{Disk, Record};
use crate::env::Env;
use crate::probe::{Bug, mark, planted};
use crate::wire::{Beat, Lives, MAX_REPLICAS, Message, PeerMessage, Progress};
use crate::{Anchor, MILLISECOND, NodeId, SECOND, Shard, Time};

const BEAT_EVERY: Time = 250 * MILLISECOND;
/// How long a node that has just started gives absent peers to say that they remember more of it.
const PROBATION: Time = 200 * MILLISECOND;

/// The durable part.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Identity {
    pub lives: Lives,
    pub caught_up: bool,
    /// Survives a new life, so that a group that once existed is never founded again.
    pub had_group: bool,
    /// Its anchor showed that it had data which is gone, and it has not caught up since.
    pub bereft: bool,
    pub clock: SavedClock,
}

pub struct Life {
    pub shard: Shard,
    pub slot: usize,
    /// The other replicas: their slots and nodes.
    pub peers: Vec<(usize, NodeId)>,
    pub identity: Identity,
    /// Where this process began.
    start: Progress,
    seen: [Seen; MAX_REPLICAS],
    probation_until: Time,
    beat_at: Time,
}

/// What is known of a peer's present life.
#[derive(Clone, Copy, Default)]
struct Seen {
    heard_at: Time,
    serving: bool,
    /// Of its latest start, and the furthest of any other: a rollback shows as that being ahead of the latest.
    progress: [Progress; 2],
    /// It has said, knowing of this node's life, that it has never had the group's state.
    fresh: bool,
    has_group: bool,
    low_on_space: bool,
}

pub fn slot_of(life: u64) -> usize {
    life as usize & 7
}

impl Life {
    pub fn new(env: &mut Env, disk: &Disk, identity: Identity) -> Life {
        let (shard, slot) = env.place_of(env.config.node).expect("a node with a disk is in a shard");
        env.clocks = Clocks::resume(env.now, slot, identity.clock);
        Life {
            shard,
            slot,
            peers: env.replicas(shard).iter().copied().enumerate().filter(|peer| peer.0 != slot).collect(),
            identity,
            start: Progress { boot: env.random(), position: disk.position() },
            seen: Default::default(),
            probation_until: env.now + PROBATION,
            beat_at: env.now,
        }
    }

    pub fn own(&self) -> u64 {
        self.identity.lives[self.slot]
    }

    /// Whether the disk holds everything that this node ever vouched for.
    pub fn reaches(&self, anchor: Option<Anchor>) -> bool {
        // A life that began with no anchor to go by may have a lower number than the one on an older disk.
        let reached = |anchor: Anchor| anchor.life == self.own() && anchor.position <= self.start.position;
        self.own() != 0 && (anchor.is_some_and(reached) || planted(Bug::TrustOldDisk))
    }

    /// The clock only makes it likely that the first try is later than every life before; peers make sure.
    pub fn begin_anew(&mut self, env: &mut Env, disk: &mut Disk, after: u64) {
        let epoch = ((self.own().max(after) >> 32) + 1).max(env.now / SECOND);
        self.identity.lives[self.slot] = epoch << 32 | env.random() & 0xffff_fff8 | self.slot as u64;
        self.identity.caught_up = false;
        self.seen.iter_mut().for_each(|seen| seen.fresh = false);
        (self.probation_until, self.beat_at) = (0, env.now);
        self.save(disk);
    }

    pub fn save(&self, disk: &mut Disk) {
        disk.log(&Record::Identity(self.identity));
    }

    /// Records the later lives of peers. If this node's own life has ended, gives the one that must be surpassed.
    pub fn learn(&mut self, env: &Env, disk: &mut Disk, lives: &Lives) -> Option<u64> {
        for &(slot, _) in &self.peers {
            if lives[slot] > self.identity.lives[slot] && slot_of(lives[slot]) == slot {
                self.identity.lives[slot] = lives[slot];
                self.seen[slot] = Seen::default();
                self.beat_at = env.now;
                self.save(disk);
            }
        }
        Some(lives[self.slot]).filter(|&life| life > self.own())
    }

    /// Whether the peer remembers more of this life than the disk does.
    pub fn hear_beat(&mut self, env: &mut Env, slot: usize, serving: bool, beat: &Beat) -> bool {
        env.clocks.hear(env.now, slot, beat.clock);
        let about_this_life = beat.your_life == self.own();
        let seen = &mut self.seen[slot];
        (seen.heard_at, seen.serving, seen.low_on_space) = (env.now, serving, beat.low_on_space);
        // A life never loses that state, whatever a late beat says.
        seen.has_group |= beat.has_group;
        seen.fresh = about_this_life && !beat.had_group;
        match seen.progress.iter_mut().find(|known| known.boot == beat.progress.boot) {
            Some(known) => known.position = known.position.max(beat.progress.position),
            None => {
                // A late beat from an early start must not push out the furthest position.
                let furthest = std::cmp::max_by_key(seen.progress[1], seen.progress[0], |known| known.position);
                seen.progress = [beat.progress, furthest];
                self.beat_at = env.now;
            }
        }
        if self.peers.iter().all(|peer| self.seen[peer.0].heard_at > 0) {
            self.probation_until = 0;
        }
        let ahead = |known: &Progress| known.boot != self.start.boot && known.position > self.start.position;
        let rolled_back = about_this_life && beat.your_progress.iter().any(ahead) && !planted(Bug::TrustOldDisk);
        if rolled_back {
            mark("a peer remembered a later position");
        }
        rolled_back
    }

    pub fn flush(&mut self, env: &mut Env, disk: &Disk, has_group: bool) {
        if env.now >= self.probation_until {
            self.probation_until = 0;
        }
        if env.now < self.beat_at {
            return;
        }
        self.beat_at = env.now + BEAT_EVERY;
        for &(slot, node) in &self.peers {
            let beat = Beat {
                progress: Progress { boot: self.start.boot, position: disk.position() },
                your_life: self.identity.lives[slot],
                your_progress: self.seen[slot].progress,
                had_group: self.identity.had_group,
                has_group,
                low_on_space: disk.is_low,
                clock: env.clocks.own(env.now),
            };
            env.outbox.send_durably(node, &Message::Peer(PeerMessage::Beat(beat)));
        }
    }

    pub fn next_timer(&self) -> Time {
        if self.on_probation() { self.beat_at.min(self.probation_until) } else { self.beat_at }
    }

    pub fn on_probation(&self) -> bool {
        self.probation_until > 0
    }

    pub fn is_serving(&self) -> bool {
        self.identity.caught_up && !self.on_probation()
    }

    pub fn is_silent(&self, now: Time, slot: usize) -> bool {
        now > self.seen[slot].heard_at + 4 * BEAT_EVERY
    }

    pub fn peer_is_serving(&self, now: Time, slot: usize) -> bool {
        self.seen[slot].serving && !self.is_silent(now, slot)
    }

    /// A caller may hear only from this replica, as a leader or a relay, so it speaks for the shard.
    pub fn most_are_low_on_space(&self, disk: &Disk) -> bool {
        self.seen.iter().filter(|seen| seen.low_on_space).count() + usize::from(disk.is_low) > self.peers.len() / 2
    }

    pub fn peers_have_no_group(&self, now: Time) -> bool {
        self.peers.iter().all(|&(slot, _)| !self.is_silent(now, slot) && !self.seen[slot].has_group)
    }

    /// Only the first replica founds the group, and only once no earlier life of it can have done so to any effect.
    pub fn may_found_group(&self) -> bool {
        self.slot == 0
            && !self.identity.had_group
            && !self.identity.bereft
            && self.peers.iter().all(|peer| self.seen[peer.0].fresh)
    }
}
