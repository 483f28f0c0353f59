//! A new incarnation's first task: to pull, from every peer in turn, whatever it lacks.
//!
//! A peer records the new incarnation before it answers, so every acknowledgement that it gives afterwards exposes any
//! that the old incarnation gave. Those that it gave before are in the state that it sends.
//!
//! Data for which another incarnation has stood in is first [vetted](crate::crdt::anti_entropy::vetting), with the same messages.
//! Where a state has a limit, the replica ends by [handing](crate::crdt::anti_entropy::handing) each peer what that lacks.

use std::ops::Range;

use crate::crdt::anti_entropy::repair::BULK_PAUSE;
use crate::crdt::anti_entropy::vetting::Evidence;
use crate::crdt::{Replica, Source};
use crate::env::Env;
use crate::incarnation::Lifecycle;
use crate::sim_hooks::{Bug, planted};
use crate::storage::{Disk, Stage};
use crate::wire::{Entries, Incarnations, Message, PeerMessage, Pulled, Scope};
use crate::{MILLISECOND, Micros, Time};

/// The digests in one request.
const WINDOW: u32 = 2048;
/// What each scan of a pull counts for, in bytes.
const SEEK: usize = 1024;
const RESEND: Micros = 300 * MILLISECOND;

#[derive(Default)]
pub struct CatchUp {
    /// The incarnations with which the laps so far were made.
    incarnations: Incarnations,
    /// A *lap* goes through all of the buckets with one peer. The peers take turns, in the order of `Lifecycle::peers`.
    lap: usize,
    bucket: u32,
    /// The number of the request that awaits its answer.
    number: Option<u64>,
    pub send_at: Time,
    /// While the data is being vetted, what the peers before this one have said of the buckets from `bucket` on.
    evidence: Option<Evidence>,
    /// The stand-ins that the peer has named in every answer of this lap.
    inherited: Option<Incarnations>,
    /// What the peer lacks in the buckets before `bucket`, until it has acknowledged that.
    handing: Option<Entries>,
}

impl CatchUp {
    pub fn flush(&mut self, env: &mut Env, lifecycle: &Lifecycle, replica: &Replica) {
        if self.incarnations != lifecycle.identity.incarnations {
            // What a peer has said, or has been handed, may have gone with its disk.
            *self = CatchUp { incarnations: lifecycle.identity.incarnations, ..CatchUp::default() };
        }
        if env.now < self.send_at {
            return;
        }
        self.send_at = env.now + RESEND;
        let (peer, to) = lifecycle.peers[self.lap % lifecycle.peers.len()];
        let number = *self.number.get_or_insert_with(|| env.random());
        let digests = &replica.digests[self.bucket as usize..];
        let message = match &self.handing {
            Some(_) if env.outbox.is_copying_to(to) => return,
            Some(entries) => {
                let (receiver, is_last) = (self.incarnations[peer], digests.is_empty());
                PeerMessage::Hand { receiver, number, entries: entries.clone(), is_last }
            }
            None => {
                let digests = digests.iter().take(WINDOW as usize).copied().collect();
                PeerMessage::Pull {
                    incarnation: lifecycle.own(),
                    number,
                    first: self.bucket,
                    digests,
                    scope: Scope::All,
                }
            }
        };
        env.outbox.send_durably(to, &Message::from(message));
    }

    pub fn awaits(&self, lifecycle: &Lifecycle, number: u64) -> bool {
        self.number == Some(number) && self.incarnations == lifecycle.identity.incarnations
    }

    pub fn handle_pulled(
        &mut self,
        env: &Env,
        disk: &mut Disk,
        lifecycle: &mut Lifecycle,
        replica: &mut Replica,
        pulled: &Pulled,
    ) {
        (self.number, self.send_at) = (None, env.now + if pulled.entries.is_empty() { 0 } else { BULK_PAUSE });
        if lifecycle.identity.is_unvetted {
            return self.vet(env, disk, lifecycle, replica, pulled);
        }
        lifecycle.note_pull(disk);
        replica.merge_entries(disk, &pulled.entries, Source::CatchUp);
        replica.adopt_ages(disk, &pulled.entries, &pulled.ages);
        let so_far = self.inherited.unwrap_or(pulled.stand_ins);
        self.inherited = Some(std::array::from_fn(|index| so_far[index].min(pulled.stand_ins[index])));
        self.bucket = pulled.end;
        // In these laps the replica has pulled from every other peer already.
        if !replica.limits.is_empty() && self.lap + 1 >= lifecycle.peers.len() {
            let (entries, end) = replica.lacked_by(env, disk, pulled);
            self.bucket = end.min(disk.keys.buckets());
            self.handing = Some(entries).filter(|entries| !entries.is_empty() || end >= disk.keys.buckets());
        }
        if self.handing.is_none() {
            self.go_on(disk, lifecycle);
        }
    }

    pub fn handle_handed(&mut self, env: &Env, disk: &mut Disk, lifecycle: &mut Lifecycle) {
        let is_bulk = self.handing.take().is_some_and(|entries| !entries.is_empty());
        (self.number, self.send_at) = (None, env.now + if is_bulk { BULK_PAUSE } else { 0 });
        self.go_on(disk, lifecycle);
    }

    /// Begins the next lap, if this one is over.
    fn go_on(&mut self, disk: &mut Disk, lifecycle: &mut Lifecycle) {
        if self.bucket >= disk.keys.buckets() {
            self.inherited.take().into_iter().flatten().for_each(|it| lifecycle.note_stand_in(disk, it));
            (self.lap, self.bucket) = (self.lap + 1, 0);
        }
    }

    /// Goes on to ask the next peer about the same buckets, and after the last peer, to the next buckets.
    fn vet(&mut self, env: &Env, disk: &mut Disk, lifecycle: &mut Lifecycle, replica: &mut Replica, pulled: &Pulled) {
        let window = self.bucket..disk.keys.buckets().min(self.bucket + WINDOW);
        let evidence = self.evidence.get_or_insert_with(|| Evidence::new(window));
        evidence.add(disk.keys, &replica.orders, pulled);
        evidence.is_superseded |= lifecycle.is_superseded_by(&pulled.stand_ins);
        self.lap = (self.lap + 1) % lifecycle.peers.len();
        let Some(evidence) = self.evidence.take_if(|_| self.lap == 0) else { return };
        if !lifecycle.is_majority(evidence.complete) && !evidence.is_superseded {
            self.send_at = env.now + RESEND;
            return;
        }
        self.bucket = replica.vet(env, disk, &evidence);
        if self.bucket >= disk.keys.buckets() {
            (self.bucket, lifecycle.identity.is_unvetted) = (0, false);
            lifecycle.save(disk);
        }
    }

    /// If the last lap is over, logs that the replica has caught up, and returns true.
    pub fn finish(&self, disk: &mut Disk, lifecycle: &mut Lifecycle, replica: &mut Replica) -> bool {
        let (peers, hands) = (lifecycle.peers.len(), !replica.limits.is_empty());
        let is_hasty = self.lap == 1 && planted(Bug::CatchUpFromOnePeer) && !lifecycle.identity.is_unvetted;
        if self.lap < if hands { 2 * peers - 1 } else { peers } && !is_hasty {
            return false;
        }
        if hands {
            lifecycle.note_stand_in(disk, lifecycle.own());
        }
        lifecycle.identity.stage = Stage::CaughtUp;
        replica.frozen.mute_all();
        lifecycle.save(disk);
        true
    }
}

impl Replica {
    /// The entries of the first buckets that differ. They are given even while this replica is catching up itself, or a
    /// new cluster could never start. One whose data is not vetted yet answers as if it were blank.
    pub fn pull(
        &mut self,
        env: &mut Env,
        disk: &mut Disk,
        lifecycle: &Lifecycle,
        first: u32,
        theirs: &[u64],
        scope: Scope,
    ) -> Pulled {
        self.large.write_back_all(&mut disk.cache);
        let Some(mine) = self.digests.get(first as usize..first as usize + theirs.len()) else {
            return Pulled { end: first, ..Pulled::default() };
        };
        let mine = if lifecycle.identity.is_unvetted { &vec![0; mine.len()] } else { mine };
        let (mut entries, mut budget, mut at) = (Entries::new(), env.config.tuning.chunk_bytes, 0);
        // A search among the recent entries seldom has any table to look in.
        let (since, seek) = if let Scope::Recent(since) = scope { (Some(since), SEEK / 8) } else { (None, SEEK) };
        let mut is_partial = false;
        while at < mine.len() && budget > 0 {
            let Some(run) = next_run(mine, theirs, at) else {
                at = mine.len();
                break;
            };
            let (found, end) =
                disk.cache.scan_buckets_since(since, first + run.start as u32..first + run.end as u32, budget);
            is_partial = since.is_some();
            let size: usize = found.iter().map(|(key, value)| key.len() + value.len()).sum();
            env.counts.repair_bytes += size as u64;
            budget = budget.saturating_sub(size + seek);
            entries.extend(found);
            at = (end - first) as usize;
        }
        let empty = (0..at).filter(|&at| mine[at] == 0 && theirs[at] != 0).map(|at| first + at as u32).collect();
        let stand_ins = if lifecycle.identity.is_unvetted { Default::default() } else { lifecycle.identity.stand_ins };
        let ages = self.ages_of(disk, &entries);
        Pulled {
            end: first + at as u32,
            entries,
            is_partial,
            ages,
            empty,
            is_complete: lifecycle.is_serving(),
            stand_ins,
        }
    }

    /// The ranges of buckets that a pull of whole buckets may scan.
    pub(in crate::crdt) fn scans_for_pull(&self, env: &Env, first: u32, theirs: &[u64]) -> Vec<Range<u32>> {
        let mine = self.digests.get(first as usize..first as usize + theirs.len()).unwrap_or_default();
        let runs = std::iter::successors(next_run(mine, theirs, 0), |run| next_run(mine, theirs, run.end));
        let runs = runs.take(env.config.tuning.chunk_bytes.div_ceil(SEEK));
        runs.map(|run| first + run.start as u32..first + run.end as u32).collect()
    }
}

/// The first run of digests from this one on whose buckets a pull must read.
fn next_run(mine: &[u64], theirs: &[u64], from: usize) -> Option<Range<usize>> {
    let start = (from..mine.len()).find(|&at| mine[at] != theirs[at] && mine[at] != 0)?;
    // Empty buckets cost nothing to include, and one long scan is cheaper than many short ones.
    Some(start..(start..mine.len()).find(|&at| mine[at] == theirs[at] && mine[at] != 0).unwrap_or(mine.len()))
}

/// The pulls of a replica that is unconfirmed. It has lost no incarnation, so it has nothing to vet or to hand over.
impl Replica {
    pub fn pull_to_confirm(&self, env: &mut Env, lifecycle: &mut Lifecycle) {
        let (incarnation, is_vetted) = (lifecycle.own(), !lifecycle.identity.is_unvetted);
        let Some(confirmation) = lifecycle.confirmation.as_mut().filter(|_| is_vetted) else { return };
        for &(peer, to) in &lifecycle.peers {
            let Some(word) = confirmation.words[peer].as_mut().filter(|word| word.send_at <= env.now) else { continue };
            word.send_at = env.now + RESEND;
            let (first, scope) = match (word.skimmed as usize) < self.digests.len() {
                true => (word.skimmed, Scope::Recent(word.since)),
                false => (word.bucket, Scope::Rest),
            };
            let digests = self.digests[first as usize..].iter().take(WINDOW as usize).copied().collect();
            let pull = PeerMessage::Pull { incarnation, number: word.number, first, digests, scope };
            env.outbox.send_durably(to, &Message::from(pull));
        }
    }

    pub fn take_confirming(
        &mut self,
        env: &mut Env,
        disk: &mut Disk,
        lifecycle: &mut Lifecycle,
        number: u64,
        pulled: &Pulled,
    ) {
        let mut words = lifecycle.confirmation.iter_mut().flat_map(|it| it.words.iter_mut().flatten());
        let Some(word) = words.find(|word| word.number == number) else { return };
        self.merge_entries(disk, &pulled.entries, Source::CatchUp);
        self.frozen.mute_all();
        let (buckets, before) = (disk.keys.buckets(), (word.bucket, word.skimmed));
        let is_skimming = word.skimmed < buckets;
        if !is_skimming || word.bucket == word.skimmed && !pulled.is_partial {
            word.bucket = pulled.end;
        }
        (word.skimmed, word.number) = (word.skimmed.max(pulled.end), env.random());
        // Only a peer that serves has requests for which to leave time.
        let pauses = (word.bucket, word.skimmed) == before || pulled.is_complete && !pulled.entries.is_empty();
        word.send_at = match pauses {
            _ if word.bucket >= buckets => Time::MAX,
            true => env.now + BULK_PAUSE,
            false => env.now,
        };
    }
}
