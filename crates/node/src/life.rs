//! Lives, or incarnations: how a node that has lost data is kept from vouching for what it no longer has.
//!
//! A node keeps its *life* for as long as its disk is intact. If its data falls short of its anchor, or a witness
//! remembers it further on, it takes a new one. It then counts towards no majority until every peer has recorded the
//! new life and sent its state. A life is also a member id in the consensus group, so none is ever used twice.
//!
//! To end a life cannot be undone, and the data may only be on a volume that is not mounted. So a node whose data falls
//! short of its anchor first waits, and writes nothing, until it knows that its shard can do without what it had.

use crate::clocks::Clocks;
use crate::disk::{Disk, Identity, Record};
use crate::env::Env;
use crate::probe::{Bug, planted};
use crate::wire::{Beat, Header, Lives, MAX_REPLICAS, Message, PeerMessage};
use crate::witness::{Progress, Sighting};
use crate::{Anchor, MILLISECOND, NodeId, Position, SECOND, Shard, Time};

const BEAT_EVERY: Time = 250 * MILLISECOND;
/// A node that is not called on for longer than this has been paused, or restored with its memory.
pub const LONGEST_REST: Time = 3 * BEAT_EVERY;
/// A node that has just started calls on absent peers this many times, this far apart, in case they remember more of it.
const PROBATION: (u32, Time) = (5, 50 * MILLISECOND);

pub struct Life {
    pub shard: Shard,
    pub slot: usize,
    /// The other replicas: their slots and nodes.
    pub peers: Vec<(usize, NodeId)>,
    pub identity: Identity,
    standing: Standing,
    /// Where this process found the log.
    start: Position,
    /// Tells this unbroken stretch of running from others, and where the log was when it began.
    stretch: (u32, Position),
    seen: [Seen; MAX_REPLICAS],
    beat_at: Time,
}

#[derive(Clone, Copy)]
enum Standing {
    /// Its data is not that of the life in its anchor, which has not been ended yet. If it is, the next will be this.
    AwaitingData {
        anchored: u64,
        next: u64,
    },
    /// It counts calls and not time, so that neither a long replay of the log nor a pause can use the probation up.
    Probation {
        calls_left: u32,
        call_at: Time,
    },
    Trusted,
}

/// What is known of a peer's present life.
#[derive(Clone, Copy, Default)]
struct Seen {
    heard_at: Time,
    boot: u32,
    /// The latest reading of its clock, and the `boot` of the process that gave it.
    clock: (u32, Time),
    serving: bool,
    lost_data: bool,
    /// It is awaiting its data, and this would be its next life.
    next_life: Option<u64>,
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
        let life = identity.lives[slot];
        assert!(life == 0 || slot_of(life) == slot, "the data is that of another replica");
        env.clocks = Clocks::resume(env.now, slot, identity.clock);
        Life {
            shard,
            slot,
            peers: env.replicas(shard).iter().copied().enumerate().filter(|peer| peer.0 != slot).collect(),
            identity,
            standing: Standing::Probation { calls_left: PROBATION.0, call_at: env.now },
            start: disk.position(),
            stretch: (env.random() as u32, disk.position()),
            seen: Default::default(),
            beat_at: env.now,
        }
    }

    pub fn own(&self) -> u64 {
        self.identity.lives[self.slot]
    }

    pub fn progress(&self, disk: &Disk) -> Progress {
        Progress { boot: self.stretch.0, start: self.stretch.1, position: disk.synced() }
    }

    /// It speaks as a new process would, in case it is about to write other things in places that have been seen.
    pub fn begin_stretch(&mut self, env: &mut Env, disk: &Disk) {
        self.stretch = (env.random() as u32, disk.appended());
    }

    /// Whether the disk holds everything that this node ever vouched for.
    pub fn reaches(&self, anchor: Option<Anchor>) -> bool {
        // A life that began with no anchor to go by may have a lower number than the one on an older disk.
        let reached = |anchor: Anchor| anchor.life == self.own() && anchor.position <= self.start;
        self.own() != 0 && (anchor.is_some_and(reached) || planted(Bug::TrustOldDisk))
    }

    /// Whether a witness remembers more of this life than the disk does.
    pub fn is_rolled_back(&self, disk: &Disk, sighting: &Sighting) -> bool {
        sighting.life == self.own() && sighting.is_beyond(&self.progress(disk)) && !planted(Bug::TrustOldDisk)
    }

    /// The clock only makes it likely that this is later than every life before; peers make sure.
    pub fn successor(&self, env: &mut Env, after: u64) -> u64 {
        let epoch = ((self.own().max(after) >> 32) + 1).max((env.now / SECOND).min(1 << 31));
        epoch << 32 | env.random() & 0xffff_fff8 | self.slot as u64
    }

    pub fn begin_anew(&mut self, env: &Env, disk: &mut Disk, life: u64) {
        assert!(life > self.own() && slot_of(life) == self.slot, "a replica's lives only rise");
        self.identity.lost_data |= self.awaits_data();
        (self.identity.lives[self.slot], self.identity.caught_up) = (life, false);
        self.seen.iter_mut().for_each(|seen| seen.fresh = false);
        (self.standing, self.beat_at) = (Standing::Trusted, env.now);
        self.save(disk);
    }

    pub fn save(&self, disk: &mut Disk) {
        disk.log(&Record::Identity(self.identity));
    }

    pub fn await_data(&mut self, env: &mut Env, anchor: Anchor) {
        self.standing = Standing::AwaitingData { anchored: anchor.life, next: self.successor(env, anchor.life) };
    }

    /// The life that it would begin.
    pub fn next_life(&self) -> Option<u64> {
        if let Standing::AwaitingData { next, .. } = self.standing { Some(next) } else { None }
    }

    pub fn awaits_data(&self) -> bool {
        self.next_life().is_some()
    }

    /// For a node that awaits its data: the life to begin, if a majority has its own data, or the last has been ended.
    pub fn stop_waiting(&mut self, env: &mut Env, slot: usize, header: &Header, beat: &Beat) -> Option<u64> {
        let Standing::AwaitingData { anchored, next } = self.standing else { return None };
        // A beat that does not know of this wait may be from before its sender lost its own data.
        if beat.your_life == next {
            self.seen[slot] = Seen { heard_at: env.now, lost_data: header.lost_data, ..Seen::default() };
        }
        match header.lives[self.slot] {
            known if known == next => Some(next),
            known if known > anchored => Some(self.successor(env, known)),
            _ => Some(next).filter(|_| self.is_majority(self.peers_with_data(env.now)) || planted(Bug::NoWaitForData)),
        }
    }

    fn peers_with_data(&self, now: Time) -> usize {
        self.peers.iter().filter(|peer| !self.is_silent(now, peer.0) && !self.seen[peer.0].lost_data).count()
    }

    fn is_majority(&self, replicas: usize) -> bool {
        2 * replicas > self.peers.len() + 1
    }

    pub fn hear_of_wait(&mut self, now: Time, slot: usize, next_life: u64) {
        if next_life > self.identity.lives[slot] && slot_of(next_life) == slot {
            if self.seen[slot].next_life != Some(next_life) {
                self.beat_at = now;
            }
            self.seen[slot] = Seen { heard_at: now, lost_data: true, next_life: Some(next_life), ..Seen::default() };
        }
    }

    /// The replicas' lives, if those that await their data were to give it up.
    pub fn lives_after_loss(&self) -> Lives {
        std::array::from_fn(|slot| self.seen[slot].next_life.unwrap_or(self.identity.lives[slot]))
    }

    /// Whether peers await their data, and too few others have theirs for them ever to go on by themselves.
    pub fn peers_wait_in_vain(&self, now: Time) -> bool {
        self.is_serving()
            && self.lives_after_loss() != self.identity.lives
            && !self.peers.iter().any(|peer| self.is_silent(now, peer.0))
            && !self.is_majority(self.peers_with_data(now) + 1)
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

    /// A process's clock never goes back, so a lower reading is a late one. The next would look like a leap.
    pub fn hear_clock(&mut self, env: &mut Env, slot: usize, header: &Header) {
        let (boot, latest) = self.seen[slot].clock;
        // A node sends packets to itself too.
        if slot != self.slot && (boot != header.progress.boot || header.clock >= latest) {
            self.seen[slot].clock = (header.progress.boot, header.clock);
            env.clocks.hear(env.now, slot, header.clock);
        }
    }

    pub fn hear_beat(&mut self, env: &mut Env, slot: usize, header: &Header, beat: &Beat) {
        let before = self.seen[slot];
        self.seen[slot] = Seen {
            heard_at: env.now,
            boot: header.progress.boot,
            clock: before.clock,
            serving: header.serving,
            lost_data: header.lost_data,
            next_life: None,
            fresh: beat.your_life == self.own() && !beat.had_group,
            // A life never loses that state, whatever a late beat says.
            has_group: before.has_group || beat.has_group,
            low_on_space: beat.low_on_space,
        };
        if before.boot != header.progress.boot {
            // It is on probation until it hears from here.
            self.beat_at = env.now;
        }
        if self.peers.iter().all(|peer| self.seen[peer.0].heard_at > 0) {
            self.standing = Standing::Trusted;
        }
    }

    pub fn flush(&mut self, env: &mut Env, disk: &Disk, has_group: bool) {
        if let Standing::Probation { calls_left, call_at } = self.standing
            && env.now >= call_at
        {
            // Beats wait for the disk, so until its first sync no call has gone out.
            let calls_left = calls_left.checked_sub(u32::from(disk.synced() > self.start));
            let call_at = env.now + PROBATION.1;
            self.standing =
                calls_left.map_or(Standing::Trusted, |calls_left| Standing::Probation { calls_left, call_at });
            self.beat_at = env.now;
        }
        if env.now < self.beat_at {
            return;
        }
        self.beat_at = env.now + BEAT_EVERY;
        for &(slot, node) in &self.peers {
            let beat = Beat {
                your_life: self.lives_after_loss()[slot],
                had_group: self.identity.had_group,
                has_group,
                low_on_space: disk.is_low,
            };
            env.outbox.send_durably(node, &Message::Peer(PeerMessage::Beat(beat)));
        }
    }

    pub fn next_timer(&self) -> Time {
        if let Standing::Probation { call_at, .. } = self.standing { call_at.min(self.beat_at) } else { self.beat_at }
    }

    /// Until it is, it only exchanges beats.
    pub fn is_trusted(&self) -> bool {
        matches!(self.standing, Standing::Trusted)
    }

    pub fn is_serving(&self) -> bool {
        self.identity.caught_up && self.is_trusted()
    }

    pub fn is_silent(&self, now: Time, slot: usize) -> bool {
        self.seen[slot].heard_at == 0 || now > self.seen[slot].heard_at + 4 * BEAT_EVERY
    }

    pub fn peer_is_serving(&self, now: Time, slot: usize) -> bool {
        self.seen[slot].serving && !self.is_silent(now, slot)
    }

    /// A caller may hear only from this replica, as a leader or a relay, so it speaks for the shard.
    pub fn most_are_low_on_space(&self, disk: &Disk) -> bool {
        self.is_majority(self.seen.iter().filter(|seen| seen.low_on_space).count() + usize::from(disk.is_low))
    }

    pub fn peers_have_no_group(&self, now: Time) -> bool {
        self.peers.iter().all(|&(slot, _)| !self.is_silent(now, slot) && !self.seen[slot].has_group)
    }

    /// Only the first replica founds the group, and only once no earlier life of it can have done so to any effect.
    pub fn may_found_group(&self) -> bool {
        self.slot == 0
            && !self.identity.had_group
            && !self.identity.lost_data
            && self.peers.iter().all(|peer| self.seen[peer.0].fresh)
    }
}
