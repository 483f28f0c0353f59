//! One exchange with a majority of one key's replicas: a merge, a read, a fence or an announcement.
//!
//! This is the caller's half of `models/seal.rs`, in its variant where a frozen replica counts for fences and nothing
//! else. That variant lets one sealed replica speak for all, and needs no muting after a catch-up.

use super::peers::Peers;
use super::{Progress, Reply};
use crate::env::Env;
use crate::probe::{Bug, mark, planted};
use crate::wire::{FromReplica, KeyRef, Lives, Message, Phase, Tag, ToReplica};
use crate::{Bytes, Facts, FactsRef, MILLISECOND, NodeId, Outcome, Shard, TableId, Time};

/// How long a read waits for the rest of its majority, once one has answered, before it asks the other replicas.
const HEDGE: Time = 4 * MILLISECOND;
const FROZEN_POLL: Time = 30 * MILLISECOND;

pub struct Quorum {
    shard: Shard,
    table: TableId,
    key: Bytes,
    stage: Stage,
    /// What is being written; for a read or a fence, the union of the replies so far.
    facts: Facts,
    /// The latest open phase that a replica has been in, and its slot as a mask.
    open: (Phase, u8),
    /// The latest lives that any reply has named. A vote from an earlier life counts for nothing.
    lives: Lives,
    /// The lives that this node had heard of when it began.
    first_lives: Lives,
    /// Masks of slots.
    asked: u8,
    votes: u8,
    /// For a merge, those that are full; for a read, those that hold all of `facts`.
    noted: u8,
    /// Those that said they were frozen, and have not been thawed since.
    frozen: u8,
    frozen_at: Phase,
    /// The replica that was asked to do all this instead.
    relay: Option<NodeId>,
    /// This is that replica's part. It may be one of several, so what to do at a limit is left to the owner.
    relayed: bool,
    /// The owner is a gateway, which can answer that it does not know what became of a merge.
    pub may_stay_unknown: bool,
}

pub enum Stage {
    Merge {
        repair: bool,
    },
    Read,
    /// A read whose replies differed may show their union only once a majority holds it.
    WriteBack,
    Fence {
        round: u64,
    },
    Announce {
        phase: Phase,
        note: Bytes,
    },
}

impl Quorum {
    pub fn new(env: &Env, table: TableId, key: Bytes, stage: Stage, facts: Facts) -> Quorum {
        let (shard, lives) = (env.shard_of(table, &key), Lives::default());
        Quorum {
            shard,
            table,
            key,
            stage,
            facts,
            open: Default::default(),
            lives,
            first_lives: lives,
            asked: 0,
            votes: 0,
            noted: 0,
            frozen: 0,
            frozen_at: Phase::default(),
            relay: None,
            relayed: false,
            may_stay_unknown: false,
        }
    }

    /// For a request that another node has handed over.
    pub fn relayed(env: &Env, key: KeyRef, request: ToReplica) -> Option<Quorum> {
        let (stage, facts) = match request {
            ToReplica::Merge { facts, repair } => (Stage::Merge { repair }, facts),
            ToReplica::Read => (Stage::Read, FactsRef::default()),
            ToReplica::Fence { round } => (Stage::Fence { round }, FactsRef::default()),
            ToReplica::Announce { phase, cut, note } => (Stage::Announce { phase, note: note.into() }, cut),
            ToReplica::Thaw { .. } => return None,
        };
        env.table(key.table)?;
        Some(Quorum { relayed: true, ..Quorum::new(env, key.table, key.key.into(), stage, facts.to_facts()) })
    }

    pub fn shard(&self) -> Shard {
        self.shard
    }

    pub fn bytes(&self) -> usize {
        self.facts.view().bytes().len()
    }

    pub fn begin(&mut self, env: &mut Env, peers: &Peers, tag: Tag) {
        self.first_lives.iter_mut().zip(env.replicas(self.shard)).for_each(|(life, &node)| *life = peers.life(node));
        self.relay = peers.relay(env, self.shard);
        if let Some(relay) = self.relay {
            let key = KeyRef { table: self.table, key: &self.key };
            return env.outbox.send(relay, &Message::Relay(tag, key, self.request()));
        }
        let slots = match self.stage {
            Stage::Read => peers.readers(env, self.shard, tag.job as usize),
            _ => u8::MAX,
        };
        self.send(env, tag, slots);
    }

    /// A relay gets one chance. After that nothing depends on any one replica, or on their reaching each other.
    pub fn retry(&mut self, env: &mut Env, peers: &mut Peers, tag: Tag) {
        if let Some(relay) = self.relay.take() {
            mark("went around a relay");
            // If it is finishing other parts, this one is more likely waiting for a frozen key.
            if !peers.is_working(env, relay) {
                peers.lagged(env, relay);
            }
        } else if let Stage::Read = self.stage {
            let silent = self.asked & !self.votes & !self.frozen;
            let slots = env.replicas(self.shard).iter().enumerate();
            slots.filter(|(slot, _)| silent & 1 << slot != 0).for_each(|(_, &node)| peers.lagged(env, node));
        }
        self.send(env, tag, !self.votes);
    }

    fn request(&self) -> ToReplica<'_> {
        let facts = self.facts.view();
        match &self.stage {
            &Stage::Merge { repair } => ToReplica::Merge { facts, repair },
            Stage::WriteBack => ToReplica::Merge { facts, repair: true },
            Stage::Read => ToReplica::Read,
            &Stage::Fence { round } => ToReplica::Fence { round },
            Stage::Announce { phase, note } => ToReplica::Announce { phase: *phase, cut: facts, note },
        }
    }

    fn send(&mut self, env: &mut Env, tag: Tag, slots: u8) {
        self.post(env, tag, slots, self.request());
        self.asked |= slots;
    }

    fn post(&self, env: &mut Env, tag: Tag, slots: u8, request: ToReplica) {
        let message = Message::ToReplica(tag, KeyRef { table: self.table, key: &self.key }, request);
        for (slot, &node) in env.config.layout.replicas(self.shard).iter().enumerate() {
            if slots & 1 << slot != 0 {
                env.outbox.send(node, &message);
            }
        }
    }

    pub fn hear(&mut self, env: &mut Env, tag: Tag, from: &Reply, reply: FromReplica) -> Progress {
        // Only a logged commit seals a replica, so one is enough, and from any life.
        if let FromReplica::Final(facts, note) = reply {
            return self.hear_sealed(facts, note);
        }
        if !self.learn_lives(from) {
            mark("reply from an ended life");
            return Progress::Waiting;
        }
        let voter = 1 << from.slot;
        match (reply, &self.stage) {
            (FromReplica::Frozen(phase), _) => {
                self.frozen |= voter;
                self.frozen_at = self.frozen_at.max(phase);
                self.send(env, tag, !self.asked);
            }
            (FromReplica::Stored(phase), Stage::Merge { .. } | Stage::WriteBack | Stage::Announce { .. }) => {
                self.learn_phase(phase, voter);
                self.votes |= voter;
            }
            (FromReplica::Full(phase), Stage::Merge { .. }) => {
                self.learn_phase(phase, voter);
                self.noted |= voter;
            }
            (FromReplica::Facts(phase, facts), Stage::Read | Stage::Fence { .. }) => {
                self.learn_phase(phase, voter);
                self.gather(voter, facts);
            }
            _ => return Progress::Waiting,
        }
        self.judge(env, tag)
    }

    fn hear_sealed(&mut self, facts: FactsRef, note: &[u8]) -> Progress {
        Progress::Done(match self.stage {
            Stage::Merge { .. } if facts.covers(self.facts.view()) => Outcome::Done,
            Stage::Merge { .. } | Stage::Fence { .. } => Outcome::Sealed,
            Stage::Read | Stage::WriteBack => Outcome::Final { facts: facts.to_facts(), note: note.into() },
            Stage::Announce { .. } => return Progress::Waiting,
        })
    }

    /// Whether the reply's own life is the latest.
    fn learn_lives(&mut self, from: &Reply) -> bool {
        for (slot, (known, &life)) in self.lives.iter_mut().zip(&from.header.lives).enumerate() {
            if life > *known {
                *known = life;
                self.votes &= if planted(Bug::EndedLifeKeepsItsVote) { u8::MAX } else { !(1 << slot) };
                self.noted &= !(1 << slot);
            }
        }
        from.header.lives[from.slot] == self.lives[from.slot]
    }

    fn learn_phase(&mut self, phase: Phase, voter: u8) {
        if phase.is_open() {
            self.open = self.open.max((phase, voter));
        }
    }

    fn gather(&mut self, voter: u8, facts: FactsRef) {
        self.votes |= voter;
        if !self.facts.view().covers(facts) {
            self.facts = if self.facts.is_empty() { facts.to_facts() } else { self.facts.view().union(facts) };
            self.noted = 0;
        }
        if facts == self.facts.view() {
            self.noted |= voter;
        }
    }

    fn judge(&mut self, env: &mut Env, tag: Tag) -> Progress {
        let replicas = env.replicas(self.shard).len() as u32;
        let majority = |mask: u8| mask.count_ones() > replicas / 2;
        let enough = majority(self.votes) || self.votes != 0 && self.trusts_one_replica();
        match self.stage {
            Stage::Merge { .. } | Stage::Announce { .. } if enough => return Progress::Done(Outcome::Done),
            Stage::Fence { .. } if enough => return Progress::Done(Outcome::Cut(std::mem::take(&mut self.facts))),
            Stage::Read if enough && !majority(self.noted) && !planted(Bug::ReadWithoutWriteBack) => {
                mark("read wrote back");
                env.counts.write_backs += 1;
                (self.stage, self.votes) = (Stage::WriteBack, self.noted);
                self.send(env, tag, !self.votes);
            }
            Stage::Read | Stage::WriteBack if enough => {
                return Progress::Done(Outcome::Facts(vec![std::mem::take(&mut self.facts)]));
            }
            Stage::Merge { .. } if self.relayed => {}
            // Anything less than all of them, and a late copy could still land. And a life that has ended may have
            // stored the facts, and shown them to a read that is about to write them back.
            Stage::Merge { repair: false } if self.noted.count_ones() == replicas && !self.outlived() => {
                return Progress::Done(Outcome::Full);
            }
            Stage::Merge { .. } if self.noted != 0 && planted(Bug::FullOnOneReplica) => {
                return Progress::Done(Outcome::Full);
            }
            Stage::Merge { repair: false } if self.noted != 0 && (self.votes != 0 || self.must_force()) => {
                mark("merge passed a limit to repair");
                self.stage = Stage::Merge { repair: true };
                self.send(env, tag, !self.votes);
            }
            _ => {}
        }
        self.wait(env, tag)
    }

    fn wait(&mut self, env: &mut Env, tag: Tag) -> Progress {
        if self.frozen != 0 && self.open.0 > self.frozen_at {
            mark("thawed a replica that missed a release");
            let slots = std::mem::take(&mut self.frozen);
            self.post(env, tag, self.open.1, ToReplica::Thaw { slots });
            return Progress::RetryIn(HEDGE);
        }
        match self.stage {
            _ if self.frozen != 0 => Progress::RetryIn(FROZEN_POLL),
            Stage::Read if self.asked != u8::MAX => Progress::RetryIn(HEDGE),
            _ => Progress::Waiting,
        }
    }

    /// A merge that has outlived a replica cannot be called full. A gateway leaves it unknown, since any number of
    /// clients' merges may be waiting. A workflow or a rule has no such outcome, and so passes the limit.
    fn must_force(&self) -> bool {
        self.outlived() && !self.may_stay_unknown
    }

    /// Whether a life may have ended since this began.
    fn outlived(&self) -> bool {
        self.first_lives != self.lives
    }

    fn trusts_one_replica(&self) -> bool {
        match self.stage {
            Stage::Merge { .. } => planted(Bug::AckOnOneCopy),
            Stage::Fence { .. } => planted(Bug::CutFromOneReplica),
            _ => false,
        }
    }
}
