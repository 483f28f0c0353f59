//! Lives, or incarnations: how a replica that has lost data is kept from vouching for what it no longer has.
//!
//! A replica keeps its *life* for as long as its data and its anchor agree, and no witness contradicts them. A life is
//! also a member id in the Raft group, so none is ever used twice.
//!
//! Any other replica *waits*, whether it is blank, old, damaged or rolled back. It cannot tell which, and its real data
//! may only be on a volume that is not mounted, so it writes nothing. It offers its peers a new life, and begins that
//! only when they answer that the shard can do without what it had. It then counts towards no majority until every peer
//! has recorded the new life and sent its state. If they cannot say so, only an operator can [`Life::found`] the shard.
//!
//! `journal/starting.md` has the rules in full.

mod heartbeat;

pub use heartbeat::{GroupProgress, LONGEST_REST};
use heartbeat::{Heard, PROBATION_BEATS};

use crate::clocks::Clocks;
use crate::disk::{Disk, Identity, Record, Stage};
use crate::env::Env;
use crate::probe::{Bug, planted};
use crate::wire::{Header, MAX_REPLICAS};
use crate::witness::{Progress, Sighting};
use crate::{Anchor, NodeId, Position, SECOND, Shard, Time};

/// A life is an epoch in its high 32 bits, then these random bits, and its replica's slot in the lowest three.
const RANDOM_BITS: u64 = 0xffff_fff8;

pub struct Life {
    pub shard: Shard,
    pub slot: usize,
    /// The other replicas: their slots and nodes.
    pub peers: Vec<(usize, NodeId)>,
    pub identity: Identity,
    standing: Standing,
    /// Whether this process found an anchor that had ever been written, or has written one since.
    is_anchored: bool,
    /// The position at which this process found the log.
    start: Position,
    /// Tells this unbroken stretch of running from others, and where the log was when it began.
    stretch: (u32, Position),
    /// The position that makes this life durable. Until then the replica sends nothing, since a peer that learnt of a
    /// life which a crash then undid would count on a member that never comes.
    begins_at: Position,
    /// By slot: each peer's last heartbeat.
    heard: [Heard; MAX_REPLICAS],
    beat_at: Time,
}

#[derive(Clone, Copy)]
enum Standing {
    /// The replica has no life that it may count in, and would begin this one.
    Waiting {
        offer: u64,
    },
    /// The replica has just started, and gives its peers a chance to say that they remember more of it. It counts
    /// heartbeats and not time, so that neither a long replay of the log nor a pause can use the probation up.
    Probation {
        beats_left: u32,
        beat_at: Time,
    },
    Trusted,
}

pub fn slot_of(life: u64) -> usize {
    life as usize & 7
}

/// Whether this is a life that no replica ever takes. A founder supersedes its peers' lives with such numbers, which
/// tell them that they may join with nobody else's word.
pub fn is_vacant(life: u64) -> bool {
    life != 0 && life & RANDOM_BITS == 0
}

impl Life {
    pub fn recover(env: &mut Env, disk: &Disk, identity: Identity, anchor: Option<Anchor>) -> Life {
        let (shard, slot) = env.place_of(env.config.node).expect("a node with a disk is in a shard");
        let own = identity.lives[slot];
        assert!(own == 0 || slot_of(own) == slot, "the data is that of another replica");
        env.clocks = Clocks::resume(env.now, slot, own, identity.clock);
        let mut life = Life {
            shard,
            slot,
            peers: env.replicas(shard).iter().copied().enumerate().filter(|peer| peer.0 != slot).collect(),
            identity,
            standing: Standing::Probation { beats_left: PROBATION_BEATS, beat_at: env.now },
            is_anchored: anchor.is_some(),
            start: disk.position(),
            stretch: (env.random() as u32, disk.position()),
            begins_at: 0,
            heard: Default::default(),
            beat_at: env.now,
        };
        // The lives must be equal. A later one in the data shows only that this is not the anchor that went with it.
        let is_intact = anchor.is_some_and(|anchor| anchor.life == own && anchor.position <= life.start);
        if identity.stage == Stage::Ended || !(is_intact || planted(Bug::TrustOldDisk)) {
            life.offer_after(env, anchor.map_or(0, |anchor| anchor.life));
        }
        life
    }

    pub fn own(&self) -> u64 {
        self.identity.lives[self.slot]
    }

    /// The life that this replica would begin, if it is waiting.
    pub fn offer(&self) -> Option<u64> {
        if let Standing::Waiting { offer } = self.standing { Some(offer) } else { None }
    }

    pub fn is_waiting(&self) -> bool {
        self.offer().is_some()
    }

    /// Until a replica is trusted, it only exchanges heartbeats.
    pub fn is_trusted(&self) -> bool {
        matches!(self.standing, Standing::Trusted)
    }

    pub fn is_serving(&self) -> bool {
        self.identity.stage == Stage::CaughtUp && self.is_trusted()
    }

    /// Whether nothing on this replica's disk shows that it was ever part of a working shard.
    pub fn is_blank(&self) -> bool {
        let is_unknown = |life: u64| life == 0 || is_vacant(life);
        !self.is_anchored && self.peers.iter().all(|&(slot, _)| is_unknown(self.identity.lives[slot]))
    }

    pub fn may_send(&self, disk: &Disk) -> bool {
        disk.synced() >= self.begins_at
    }

    pub fn progress(&self, disk: &Disk) -> Progress {
        Progress { boot: self.stretch.0, start: self.stretch.1, position: disk.synced() }
    }

    /// Takes a new boot id after a long pause. The process may have been resumed from a VM image, and may be about to
    /// reuse log positions that peers have already seen. A new boot id lets them detect that.
    pub fn begin_stretch(&mut self, env: &mut Env, disk: &Disk) {
        self.stretch = (env.random() as u32, disk.appended());
    }

    /// The latest life of this replica's that the sender of a packet knows of.
    fn known_to(&self, header: &Header, is_peer: bool) -> u64 {
        header.sighting.life.max(if is_peer { header.lives[self.slot] } else { 0 })
    }

    /// Whether the sender knows of a later life than this one, or remembers more of this one than the disk does.
    fn is_contradicted(&self, disk: &Disk, known: u64, sighting: &Sighting) -> bool {
        let is_rolled_back = sighting.life == self.own() && sighting.is_beyond(&self.progress(disk));
        known > self.own() || is_rolled_back && !planted(Bug::TrustOldDisk)
    }

    /// Takes in what any packet says of this replica. Gives true if that ends its life, so that it now waits.
    pub fn hear_of_itself(&mut self, env: &mut Env, disk: &mut Disk, header: &Header, is_peer: bool) -> bool {
        let known = self.known_to(header, is_peer);
        let has_ended = !self.is_waiting() && self.is_contradicted(disk, known, &header.sighting);
        if has_ended {
            // The witness may not be there after a restart.
            self.identity.stage = Stage::Ended;
            self.save(disk);
        }
        if has_ended || self.offer().is_some_and(|offer| offer <= known) {
            self.offer_after(env, known);
        }
        has_ended
    }

    fn offer_after(&mut self, env: &mut Env, life: u64) {
        let offer = self.successor(env, life) | (env.random() & RANDOM_BITS).max(8) | self.slot as u64;
        (self.standing, self.beat_at) = (Standing::Waiting { offer }, env.now);
        self.heard.iter_mut().for_each(Heard::forget_echo);
    }

    /// An epoch, in the high bits. The clock only makes it likely to be later than those of lives that nobody in reach
    /// remembers; whoever does remember one makes sure.
    fn successor(&self, env: &Env, after: u64) -> u64 {
        ((self.own().max(after) >> 32) + 1).max((env.now / SECOND).min(1 << 31)) << 32
    }

    /// Begins the life that this replica has offered, in which it must first catch up.
    pub fn begin(&mut self, env: &mut Env, disk: &mut Disk) {
        let offer = self.offer().expect("only a replica that waits begins a life");
        assert!(offer > self.own() && slot_of(offer) == self.slot, "a replica's lives only rise");
        (self.identity.lives[self.slot], self.identity.stage) = (offer, Stage::CatchingUp);
        env.clocks.begin_life(offer);
        self.announce(env, disk);
    }

    /// Makes this replica the only one of its shard that counts. The others' lives and offers are superseded.
    pub fn found(&mut self, env: &mut Env, disk: &mut Disk) {
        env.clocks.trust_own(env.now);
        if self.is_waiting() {
            self.begin(env, disk);
        }
        for &(slot, _) in &self.peers {
            let latest = self.identity.lives[slot].max(self.heard[slot].offer().unwrap_or(0));
            self.identity.lives[slot] = self.successor(env, latest) | slot as u64;
        }
        (self.identity.stage, self.heard) = (Stage::CaughtUp, Default::default());
        self.announce(env, disk);
    }

    fn announce(&mut self, env: &mut Env, disk: &mut Disk) {
        env.outbox.clear();
        self.save(disk);
        (self.standing, self.is_anchored) = (Standing::Trusted, true);
        (self.begins_at, self.beat_at) = (disk.position(), env.now);
    }

    /// Records the later lives of peers that a peer's header names.
    pub fn learn(&mut self, env: &Env, disk: &mut Disk, header: &Header) {
        for index in 0..self.peers.len() {
            let slot = self.peers[index].0;
            if header.lives[slot] > self.identity.lives[slot] && slot_of(header.lives[slot]) == slot {
                self.identity.lives[slot] = header.lives[slot];
                (self.heard[slot], self.beat_at) = (Heard::default(), env.now);
                self.save_unless_waiting(disk);
            }
        }
    }

    /// Records a Raft term of any shard. A shard that is founded again must go on from above its old terms.
    pub fn hear_term(&mut self, disk: &mut Disk, term: u64) {
        if term > self.identity.highest_term {
            self.identity.highest_term = term;
            self.save_unless_waiting(disk);
        }
    }

    pub fn save(&self, disk: &mut Disk) {
        disk.log(&Record::Identity(self.identity));
    }

    fn save_unless_waiting(&self, disk: &mut Disk) {
        if !self.is_waiting() {
            self.save(disk);
        }
    }
}
