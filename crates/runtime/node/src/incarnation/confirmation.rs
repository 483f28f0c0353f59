//! Confirmation: a replica that has no proof that its disk did not go back counts only once it has all that its peers have.
//!
//! A disk that is reverted in place has an anchor that agrees with its data, so after a boot it looks just like an intact one.
//! Nor is it enough that no peer contradicts it, since a peer that has lost power may remember no later position. But each
//! acknowledged write is also on some peer. So an *unconfirmed* replica pulls the lattices from all of them, and elects no
//! leader whose log ends before any of theirs. A majority would not do, since a peer that is left out may still be counting
//! a lost acknowledgement or vote. It keeps its incarnation, because after a power cut every replica is unconfirmed, and
//! none could admit another.
//!
//! A bucket grows with the data, and a few seconds' writes make many differ. So a first lap pulls only the entries that have
//! changed since this replica last heard from the peer. That is only a short cut: a bucket counts as pulled once its digests
//! agree, or the second lap has pulled it whole. See `journal/power-cuts.md`.
//!
//! No timeout ends this, but an operator may vouch for the disk. `journal/old-disks.md` has the reasons and the cost.

use super::Lifecycle;
use crate::env::Env;
use crate::last_seen::RollbackDetector;
use crate::sim_hooks::covered;
use crate::storage::{Disk, Record};
use crate::wire::{Header, Heartbeat, LogEnd, MAX_REPLICAS, PerGroup};
use crate::{Continuity, Incarnation, Micros, Position, SECOND, Term, Time};

/// A replica that has an operator's word from before its start gives its peers this long to appear, in case that word is false.
const WAIT_DESPITE_A_WORD: Micros = SECOND;

pub struct Confirmation {
    /// What the replica has had from each peer, by replica index.
    pub words: [Option<PeerWord>; MAX_REPLICAS],
    /// How far each peer's log had got when the data last heard from it.
    seen: [Position; MAX_REPLICAS],
    /// From when it does without peers that are away or lack their data.
    vouched_from: Time,
}

/// What a peer that has its data has told this process.
pub struct PeerWord {
    incarnation: Incarnation,
    log_ends: PerGroup<LogEnd>,
    pub terms: PerGroup<Term>,
    /// The buckets before this one have been pulled from the peer.
    pub bucket: u32,
    /// The first lap has reached this bucket, and asks for what has changed `since` this position of the peer's log.
    pub skimmed: u32,
    pub since: Position,
    /// The number of the pull that awaits its answer.
    pub number: u64,
    pub send_at: Time,
}

impl Lifecycle {
    /// Decides whether a replica that has just started is unconfirmed. That is logged in its first batch, since the host's
    /// proof at the next start covers only what has happened from that batch on.
    pub fn judge_continuity(
        &mut self,
        now: Time,
        disk: &mut Disk,
        observed: &RollbackDetector,
        was_unconfirmed: bool,
        continuity: Continuity,
    ) {
        let mut seen = [Position(0); MAX_REPLICAS];
        self.peers.iter().for_each(|&(peer, node)| seen[peer] = observed.last_seen(node).position);
        let is_unconfirmed = was_unconfirmed || continuity != Continuity::Proven && !self.is_waiting();
        let vouched_from = if continuity == Continuity::Vouched { now + WAIT_DESPITE_A_WORD } else { Time::MAX };
        self.confirmation =
            is_unconfirmed.then(|| Box::new(Confirmation { words: Default::default(), seen, vouched_from }));
        if is_unconfirmed != was_unconfirmed {
            covered("started with no proof of its disk");
            disk.log(&Record::Unconfirmed(is_unconfirmed));
        }
    }

    pub fn is_unconfirmed(&self) -> bool {
        self.confirmation.is_some() && !self.is_waiting()
    }

    /// Takes a peer's word, if it has its data and has heard from this process. An earlier heartbeat may be older than the
    /// writes that this replica has lost.
    pub(super) fn take_word(&mut self, env: &mut Env, peer: usize, header: &Header, heartbeat: &Heartbeat) {
        let is_usable = !self.is_waiting() && heartbeat.founding.is(&self.identity.founding);
        let Some(confirmation) = self.confirmation.as_mut().filter(|_| is_usable) else { return };
        let (word, incarnation) = (&mut confirmation.words[peer], header.incarnations[peer]);
        let is_new = word.as_ref().is_none_or(|word| word.incarnation != incarnation);
        if is_new && heartbeat.has_its_data && header.last_seen.boot_id == self.boot.0 {
            let (log_ends, terms, number) = (heartbeat.log_ends, heartbeat.terms, env.random());
            let since = confirmation.seen[peer];
            *word =
                Some(PeerWord { incarnation, log_ends, terms, bucket: 0, skimmed: 0, since, number, send_at: env.now });
        }
    }

    /// The words that still count. A peer that has begun another incarnation may answer a pull with less.
    pub fn words(&self) -> impl Iterator<Item = &PeerWord> {
        let all = self.confirmation.iter().flat_map(|it| it.words.iter().flatten());
        all.filter(|word| self.identity.incarnations[word.incarnation.replica_index()] == word.incarnation)
    }

    /// Whether a peer may pull from this replica. One that has lost its data must not go on from what may be an old disk.
    pub fn may_be_pulled_by(&self, peer: Incarnation) -> bool {
        self.confirmation.is_none() || self.words().any(|word| word.incarnation == peer)
    }

    /// Whether this replica is still pulling a peer's recent entries, and so is about to agree with it on many more buckets.
    pub fn is_skimming(&self, peer: Incarnation, buckets: u32) -> bool {
        !self.identity.is_unvetted && self.words().any(|word| word.incarnation == peer && word.skimmed < buckets)
    }

    /// Where the log of any leader that this replica elects in a group must reach, or `None` while that is not known.
    pub fn least_log_end(&self, group: u8) -> Option<LogEnd> {
        let furthest =
            self.words().filter_map(|word| word.log_ends.get(usize::from(group)).copied()).max().unwrap_or_default();
        (self.confirmation.is_none() || self.words().count() == self.peers.len()).then_some(furthest)
    }

    /// Ends the confirmation if this replica has pulled from all peers, and its logs, which end at `log_ends`, reach theirs.
    pub fn confirm_if_due(&mut self, env: &mut Env, disk: &mut Disk, log_ends: impl Iterator<Item = LogEnd>) {
        let Some(vouched_from) = self.confirmation.as_ref().map(|it| it.vouched_from) else { return };
        let can_confirm = |peer: usize| !self.is_silent(env.now, peer) && self.heard[peer].heartbeat.has_its_data;
        if env.now >= vouched_from && !self.peers.iter().all(|it| can_confirm(it.0)) {
            return self.trust_disk(env, disk);
        }
        let pulled = self.words().filter(|word| word.bucket >= disk.keys.buckets());
        let reaches = |(end, group)| self.least_log_end(group).is_some_and(|least| end >= least);
        if pulled.count() == self.peers.len() && log_ends.zip(0..).all(reaches) {
            covered("confirmed by its peers");
            env.notice("has all that its peers have, and counts again");
            self.end_confirmation(env, disk);
        }
    }

    /// Takes an operator's word that this replica's disk did not go back.
    pub fn trust_disk(&mut self, env: &mut Env, disk: &mut Disk) {
        if self.is_unconfirmed() {
            covered("an operator vouched for a disk");
            env.notice("counts again, since an operator has vouched for its disk");
            self.end_confirmation(env, disk);
            self.note_unheard_peers(disk);
        }
    }

    pub(super) fn end_confirmation(&mut self, env: &Env, disk: &mut Disk) {
        if self.confirmation.take().is_some() {
            disk.log(&Record::Unconfirmed(false));
            self.heartbeat_at = env.now;
        }
    }
}
