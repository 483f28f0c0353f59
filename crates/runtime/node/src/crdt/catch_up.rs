//! A new incarnation's first task: to pull, from every peer in turn, whatever it lacks.
//!
//! A peer records the new incarnation before it answers, so every acknowledgement that it gives afterwards exposes any
//! that the old incarnation gave. Those that it gave before are in the state that it sends.
//!
//! Data for which another incarnation has stood in is first [vetted](super::vetting), with the same messages.

use super::repair::BULK_PAUSE;
use super::vetting::Evidence;
use super::{Replica, Source};
use crate::env::Env;
use crate::incarnation::Lifecycle;
use crate::sim_hooks::{Bug, planted};
use crate::storage::Disk;

use crate::wire::{Entries, Message, PeerMessage, Pulled};
use crate::{MILLISECOND, Micros, Time};

/// The digests in one request.
const WINDOW: u32 = 2048;
const RESEND: Micros = 300 * MILLISECOND;

#[derive(Default)]
pub struct CatchUp {
    /// The peer that is being pulled from, as an index into `Lifecycle::peers`.
    peer: usize,
    bucket: u32,
    pub send_at: Time,
    /// While the data is being vetted, what the peers before this one have said of the buckets from `bucket` on.
    evidence: Option<Evidence>,
}

impl CatchUp {
    pub fn flush(&mut self, env: &mut Env, lifecycle: &Lifecycle, replica: &Replica) {
        if env.now >= self.send_at {
            self.send_at = env.now + RESEND;
            let digests = replica.digests[self.bucket as usize..].iter().take(WINDOW as usize).copied().collect();
            let pull = PeerMessage::Pull { incarnation: lifecycle.own(), first: self.bucket, digests };
            env.outbox.send_durably(lifecycle.peers[self.peer].1, &Message::Peer(pull));
        }
    }

    pub fn awaits(&self, lifecycle: &Lifecycle, replica_index: usize, first: u32) -> bool {
        lifecycle.peers[self.peer].0 == replica_index && first == self.bucket
    }

    pub fn handle_pulled(
        &mut self,
        env: &Env,
        disk: &mut Disk,
        lifecycle: &mut Lifecycle,
        replica: &mut Replica,
        pulled: &Pulled,
    ) {
        self.send_at = env.now + if pulled.entries.is_empty() { 0 } else { BULK_PAUSE };
        if lifecycle.identity.is_unvetted {
            return self.vet(env, disk, lifecycle, replica, pulled);
        }
        replica.merge_entries(disk, &pulled.entries, Source::CatchUp);
        self.bucket = pulled.end;
        if self.bucket >= disk.keys.buckets() {
            (self.peer, self.bucket) = (self.peer + 1, 0);
        }
    }

    /// Goes on to ask the next peer about the same buckets, and after the last peer, to the next buckets.
    fn vet(&mut self, env: &Env, disk: &mut Disk, lifecycle: &mut Lifecycle, replica: &mut Replica, pulled: &Pulled) {
        let window = self.bucket..disk.keys.buckets().min(self.bucket + WINDOW);
        self.evidence.get_or_insert_with(|| Evidence::new(window)).add(disk.keys, pulled);
        self.peer = (self.peer + 1) % lifecycle.peers.len();
        let Some(evidence) = self.evidence.take_if(|_| self.peer == 0) else { return };
        if !lifecycle.is_majority(evidence.complete) {
            self.send_at = env.now + RESEND;
            return;
        }
        self.bucket = replica.vet(env, disk, &evidence);
        if self.bucket >= disk.keys.buckets() {
            (self.bucket, lifecycle.identity.is_unvetted) = (0, false);
            lifecycle.save(disk);
        }
    }

    pub fn is_finished(&self, lifecycle: &Lifecycle) -> bool {
        self.peer == lifecycle.peers.len() || self.peer == 1 && planted(Bug::CatchUpFromOnePeer)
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
    ) -> Pulled {
        self.large.write_back_all(&mut disk.cache);
        let Some(mine) = self.digests.get(first as usize..first as usize + theirs.len()) else {
            return Pulled { end: first, ..Pulled::default() };
        };
        let mine = if lifecycle.identity.is_unvetted { &vec![0; mine.len()] } else { mine };
        let agreed = |at: usize| mine[at] == theirs[at];
        let (mut entries, mut budget, mut at) = (Entries::new(), env.config.tuning.chunk_bytes, 0);
        while at < mine.len() && budget > 0 {
            if agreed(at) || mine[at] == 0 {
                at += 1;
                continue;
            }
            // Empty buckets cost nothing to include, and one long scan is cheaper than many short ones.
            let run = (at..mine.len()).take_while(|&at| !agreed(at) || mine[at] == 0).count();
            let start = first + at as u32;
            let (found, end) = disk.cache.scan_buckets(start..start + run as u32, budget);
            let size: usize = found.iter().map(|(key, value)| key.len() + value.len()).sum();
            env.counts.repair_bytes += size as u64;
            budget = budget.saturating_sub(size + 1024);
            entries.extend(found);
            at = (end - first) as usize;
        }
        let empty = (0..at).filter(|&at| mine[at] == 0 && !agreed(at)).map(|at| first + at as u32).collect();
        Pulled { end: first + at as u32, entries, empty, is_complete: lifecycle.is_serving() }
    }
}
