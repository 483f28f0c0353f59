//! Incarnations: how a replica that has lost data is kept from acknowledging what it no longer has.
//!
//! A replica keeps its *incarnation* for as long as its data and its anchor agree, and no observer contradicts them. An
//! incarnation is also a member id in the Raft groups, so none is ever used twice. It counts at once only with proof
//! that the two did not go back together, and otherwise after a [confirmation].
//!
//! Any other replica *waits*, whether it is blank, old, damaged or rolled back. It cannot tell which, and its real data
//! may only be on a volume that is not mounted, so it writes nothing. It offers its peers a new incarnation, and begins
//! that only when they answer that the shard can do without what it had. It then counts towards no majority until every
//! peer has recorded the new incarnation and sent its state. If they cannot say so, only an operator can
//! [`Lifecycle::found`] the shard, which is then [held](hold) until an operator resumes it.
//!
//! `journal/starting.md` has the rules in full.

mod cadence;
mod committed;
mod confirmation;
mod exposure;
mod founding;
mod heartbeat;
mod history;
mod hold;
mod predecessor;
mod probation;

use confirmation::Confirmation;
use heartbeat::Heard;
pub use heartbeat::{GroupProgress, PAUSE_THRESHOLD};
pub use history::checkpoint_if_refounded;
pub use hold::note_hold;
use probation::Witnesses;

use crate::clocks::Clocks;
use crate::env::Env;
use crate::last_seen::{LastSeen, LogProgress};
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::{Disk, Identity, Record, Stage};
use crate::stored::record::Rollback;
use crate::wire::{Founding, Header, LogEnd, MAX_REPLICAS, PerGroup};
use crate::{Anchor, FoundingKind, Incarnation, NodeId, Position, SECOND, Shard, Term, Time};

pub struct Lifecycle {
    pub shard: Shard,
    pub replica_index: usize,
    /// The other replicas: their replica indexes and nodes.
    pub peers: Vec<(usize, NodeId)>,
    pub identity: Identity,
    pub rollback: Rollback,
    old_recovery: Option<hold::OldRecovery>,
    startup_state: StartupState,
    pub confirmation: Option<Box<Confirmation>>,
    /// Whether this process found an anchor that had ever been written, or has written one since.
    is_anchored: bool,
    /// The position at which this process found the log.
    start: Position,
    /// The boot id, which tells this unbroken run of the process from others, and the log position at which the run
    /// began.
    boot: (u32, Position),
    /// See [`crate::eras`]. It begins at random, and counts the processes that have pulled.
    pub era: u32,
    /// The boot id under which each peer last pulled from this process, by replica index.
    pullers: [Option<u32>; MAX_REPLICAS],
    /// The position that makes this incarnation durable. Until then the replica sends nothing, since a peer that learnt
    /// of an incarnation which a crash then undid would count on a member that never comes.
    begins_at: Position,
    /// The position that makes the end of this process's probation durable.
    trusted_at: Position,
    witnesses: Witnesses,
    /// Each peer's last heartbeat, by replica index.
    heard: [Heard; MAX_REPLICAS],
    /// How often each peer's packets come, by replica index.
    pub cadences: [cadence::Cadence; MAX_REPLICAS],
    heartbeat_at: Time,
    /// See [`committed`].
    committed: PerGroup<LogEnd>,
    /// The nonce under which this replica asks its peers to stop, while it is about to found the shard.
    intent: Option<u64>,
    /// The nonce of the last request to stop that this replica has obeyed.
    last_obeyed: Option<u64>,
    /// What the operator's last command to found the shard said of it.
    intended_kind: FoundingKind,
    /// Whether the replica has data of format 18, and has yet to find out if its shard was forced to recover.
    is_hold_unknown: bool,
    pub is_draining: bool,
}

#[derive(Clone, Copy)]
enum StartupState {
    /// The replica has no incarnation that it may count in, and would begin this one.
    Waiting {
        offer: Incarnation,
    },
    /// The replica has just started, and gives others a chance to say that they remember more of it.
    Probation,
    Trusted,
}

impl Lifecycle {
    pub fn recover(env: &mut Env, disk: &Disk, mut identity: Identity, anchor: Option<Anchor>) -> Lifecycle {
        let (shard, replica_index) = env.shard_and_index(env.config.node).expect("a node with a disk is in a shard");
        let own = identity.incarnations[replica_index];
        assert!(
            own == Incarnation::NONE || own.replica_index() == replica_index,
            "the data is that of another replica"
        );
        env.clocks = Clocks::resume(env.now, replica_index, own, identity.clock, identity.peer_clocks);
        identity.clock = env.clocks.state(env.now);
        let boot = (env.random() as u32, *identity.probation_from.get_or_insert(disk.position()));
        let mut lifecycle = Lifecycle {
            shard,
            replica_index,
            peers: env.replicas(shard).iter().copied().enumerate().filter(|peer| peer.0 != replica_index).collect(),
            identity,
            rollback: Rollback::NoSign,
            old_recovery: None,
            startup_state: StartupState::Probation,
            confirmation: None,
            is_anchored: anchor.is_some(),
            start: disk.position(),
            boot,
            era: boot.0,
            pullers: Default::default(),
            begins_at: Position(0),
            trusted_at: Position(0),
            witnesses: Witnesses::new(env, boot.0),
            heard: Default::default(),
            cadences: Default::default(),
            heartbeat_at: env.now,
            committed: Default::default(),
            intent: None,
            last_obeyed: None,
            intended_kind: FoundingKind::Forced,
            is_hold_unknown: false,
            is_draining: false,
        };
        // The incarnations must be equal. A later one in the data shows only that this is not the anchor that went with
        // it.
        let is_intact = anchor.is_some_and(|anchor| anchor.incarnation == own && anchor.position <= lifecycle.start);
        if identity.stage == Stage::Ended || !(is_intact || planted(Bug::TrustOldDisk)) {
            lifecycle.offer_after(env, anchor.map_or(Incarnation::NONE, |anchor| anchor.incarnation));
        }
        lifecycle
    }

    /// A replica's place in the order in which the group with this index prefers its leaders, from 0.
    pub fn rank(&self, group: u8, replica_index: usize) -> usize {
        let replicas = self.peers.len() + 1;
        (replica_index + replicas - usize::from(group) % replicas) % replicas
    }

    pub fn own(&self) -> Incarnation {
        self.identity.incarnations[self.replica_index]
    }

    /// The incarnation that this replica would begin, if it is waiting.
    pub fn offer(&self) -> Option<Incarnation> {
        if let StartupState::Waiting { offer } = self.startup_state { Some(offer) } else { None }
    }

    pub fn is_waiting(&self) -> bool {
        self.offer().is_some()
    }

    /// Whether the replica is neither waiting nor on probation. Until then it only exchanges heartbeats.
    pub fn is_trusted(&self) -> bool {
        matches!(self.startup_state, StartupState::Trusted)
    }

    pub fn is_serving(&self) -> bool {
        self.identity.stage == Stage::CaughtUp && self.is_trusted() && self.confirmation.is_none()
    }

    /// Whether nothing on this replica's disk shows that it was ever part of a working shard.
    pub fn is_blank(&self) -> bool {
        !self.is_anchored
            && self.peers.iter().all(|&(replica_index, _)| !self.identity.incarnations[replica_index].is_real())
    }

    pub fn may_send(&self, disk: &Disk) -> bool {
        disk.synced() >= self.begins_at
    }

    pub fn progress(&self, disk: &Disk) -> LogProgress {
        let (boot_id, start) = self.boot;
        LogProgress { boot_id, start, position: if self.may_resume_probation(disk) { start } else { disk.synced() } }
    }

    /// Takes a new boot id after a long pause. The process may have been resumed from a VM image, and may be about to
    /// reuse log positions that peers have already seen. A new boot id lets them detect that.
    pub fn renew_boot_id(&mut self, env: &mut Env, disk: &Disk) {
        self.boot = (env.random() as u32, if self.may_resume_probation(disk) { self.boot.1 } else { disk.appended() });
    }

    /// Must be called before a peer's pull is answered.
    pub fn note_puller(&mut self, replica_index: usize, boot_id: u32) {
        if self.pullers[replica_index].replace(boot_id) != Some(boot_id) {
            self.era = self.era.wrapping_add(1);
        }
    }

    /// The latest incarnation of this replica's that the sender of a packet knows of.
    fn known_to(&self, header: &Header, is_peer: bool) -> Incarnation {
        header.last_seen.incarnation.max(if is_peer {
            header.incarnations[self.replica_index]
        } else {
            Incarnation::NONE
        })
    }

    /// Whether the sender knows of a later incarnation than this one, or remembers more of this one than the disk does.
    fn is_contradicted(&self, disk: &Disk, known: Incarnation, last_seen: &LastSeen) -> bool {
        let is_rolled_back = last_seen.incarnation == self.own() && last_seen.is_beyond(&self.progress(disk));
        known > self.own() || is_rolled_back && !planted(Bug::TrustOldDisk)
    }

    /// Compares what a packet says of this replica with its own log. Returns true if that ends its incarnation, so that
    /// it now waits.
    pub fn check_for_rollback(&mut self, env: &mut Env, disk: &mut Disk, header: &Header, is_peer: bool) -> bool {
        let known = self.known_to(header, is_peer);
        let has_ended = !self.is_waiting() && self.is_contradicted(disk, known, &header.last_seen);
        if has_ended {
            self.note_exposure(env, disk);
            self.end_incarnation(disk);
        }
        if has_ended || self.offer().is_some_and(|offer| offer <= known) {
            self.offer_after(env, known);
        }
        has_ended
    }

    /// The end is logged, because whoever called for it may not be there after a restart.
    fn end_incarnation(&mut self, disk: &mut Disk) {
        self.identity.stage = Stage::Ended;
        self.save(disk);
    }

    /// Ends the incarnation of a replica that runs, which then waits.
    fn stop(&mut self, env: &mut Env, disk: &mut Disk) {
        self.end_incarnation(disk);
        self.offer_after(env, Incarnation::NONE);
    }

    fn offer_after(&mut self, env: &mut Env, incarnation: Incarnation) {
        let offer = Incarnation::new(self.epoch_after(env, incarnation), env.random(), self.replica_index);
        (self.startup_state, self.heartbeat_at) = (StartupState::Waiting { offer }, env.now);
        self.heard.iter_mut().for_each(Heard::forget_echo);
        self.intent = None;
        self.witnesses.have_seen_it_serve = false;
    }

    /// Chooses the epoch of a new incarnation. The clock only makes it likely to be later than those of incarnations
    /// that nobody reachable remembers; whoever does remember one makes sure.
    fn epoch_after(&self, env: &Env, after: Incarnation) -> u64 {
        (self.own().max(after).epoch() + 1).max((env.now.0 / SECOND).min(1 << 31))
    }

    /// Begins the incarnation that this replica has offered, in which it must first catch up with the history of this
    /// founding.
    pub fn begin(&mut self, env: &mut Env, disk: &mut Disk, founding: Founding) {
        let offer = self.offer().expect("only a replica that waits begins an incarnation");
        assert!(
            offer > self.own() && offer.replica_index() == self.replica_index,
            "a replica's incarnations only rise"
        );
        checkpoint_if_refounded(disk, &self.identity, &founding);
        (self.identity.incarnations[self.replica_index], self.identity.stage) = (offer, Stage::CatchingUp);
        (self.identity.delegated, self.identity.founding) = (Default::default(), founding);
        env.clocks.begin_incarnation(offer);
        self.end_unchecked(disk);
        self.publish(env, disk);
    }

    fn publish(&mut self, env: &mut Env, disk: &mut Disk) {
        env.outbox.clear();
        self.end_confirmation(env, disk);
        self.become_trusted(env, disk);
        (self.begins_at, self.is_anchored, self.intent) = (disk.position(), true, None);
        self.is_hold_unknown = false;
    }

    /// Records the later incarnations of peers that a peer's header names.
    pub fn learn(&mut self, env: &Env, disk: &mut Disk, header: &Header) {
        for index in 0..self.peers.len() {
            let replica_index = self.peers[index].0;
            if header.incarnations[replica_index] > self.identity.incarnations[replica_index]
                && header.incarnations[replica_index].replica_index() == replica_index
            {
                self.identity.incarnations[replica_index] = header.incarnations[replica_index];
                (self.heard[replica_index], self.heartbeat_at) = (Heard::default(), env.now);
                self.save_unless_waiting(disk);
            }
        }
    }

    /// Records a Raft term of any shard. A shard that is founded again must go on from above its old terms.
    pub fn handle_term(&mut self, disk: &mut Disk, term: Term) {
        if term > self.identity.highest_term {
            covered("term saved");
            self.identity.highest_term = term;
            self.save_unless_waiting(disk);
        }
    }

    pub fn save(&self, disk: &mut Disk) {
        disk.log(&Record::Identity(Box::new(self.identity)));
    }

    fn save_unless_waiting(&self, disk: &mut Disk) {
        if !self.is_waiting() {
            self.save(disk);
        }
    }
}
