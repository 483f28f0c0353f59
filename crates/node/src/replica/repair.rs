//! Anti-entropy: brings a peer that missed some writes up to date.
//!
//! For each peer, a replica queues the buckets that have changed since the two last agreed on them. It offers their
//! digests. For those that differ it asks for a short fingerprint of each of the peer's cells, and sends the cells that
//! the peer lacks. An idle shard sends nothing, and the cost follows what has changed, not what is stored.

use std::collections::{BTreeSet, VecDeque};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Replica, Source};
use crate::client::Reply;
use crate::disk::Disk;
use crate::disk::key::Space;
use crate::env::Env;
use crate::life::Life;
use crate::probe::{Bug, planted};
use crate::wire::{Entries, Message, PeerMessage, Prints};
use crate::{Bytes, MILLISECOND, NodeId, SECOND, Time};

const OFFER_EVERY: Time = 200 * MILLISECOND;
const MAX_OFFER: usize = 8192;
/// Between bulk messages, so that they leave most of both nodes' time to requests.
pub const BULK_PAUSE: Time = 3 * MILLISECOND;
const GIVE_UP: Time = SECOND;
/// Looking a bucket up costs about as much as reading this many bytes.
const SEEK: usize = 8192;
/// Buckets that are this near each other are read in one scan, with those between them.
const NEAR: u32 = 4;
const MAX_COMPARE: usize = 512;

pub struct Repair {
    /// By slot.
    peers: Vec<Option<Debts>>,
    next_number: u64,
}

/// What one peer may lack.
struct Debts {
    /// Buckets to offer, oldest first.
    queue: VecDeque<u32>,
    queued: Bits,
    /// Buckets that differed at the last offer. Once may be a write in flight; twice is worth a repair.
    suspect: Bits,
    /// Buckets to send. They go in order, round and round, so that after a long absence they come in runs.
    differing: BTreeSet<u32>,
    next_differing: u32,
    offer: Option<(u64, Vec<u32>)>,
    offer_at: Time,
    push: Option<Push>,
    push_at: Time,
}

/// An exchange about some of the differing buckets, with its number.
#[derive(PartialEq)]
enum Push {
    Comparing(u64, Vec<u32>),
    Sent(u64),
}

impl Repair {
    /// What the peers had agreed to is not kept across a restart, so everything is offered once.
    pub(super) fn new(env: &Env, digests: &[u64]) -> Repair {
        let (shard, own) = env.place_of(env.config.node).expect("a replica is in a shard");
        let peers = (0..env.replicas(shard).len()).map(|slot| (slot != own).then(|| Debts::new(digests.len())));
        let mut repair = Repair { peers: peers.collect(), next_number: env.config.seed >> 8 };
        digests.iter().zip(0..).filter(|(digest, _)| **digest != 0).for_each(|(_, bucket)| repair.changed(bucket));
        repair
    }

    pub(super) fn changed(&mut self, bucket: u32) {
        self.peers.iter_mut().flatten().for_each(|debts| debts.enqueue(bucket));
    }

    pub fn hear_differences(&mut self, env: &Env, slot: usize, number: u64, differing: &[u32]) {
        let Some(debts) = &mut self.peers[slot] else { return };
        let Some((_, offered)) = debts.offer.take_if(|offer| offer.0 == number) else { return };
        debts.offer_at = env.now + if debts.queue.len() > MAX_OFFER { BULK_PAUSE } else { OFFER_EVERY };
        let mut differing = differing.iter().peekable();
        for bucket in offered {
            let differs = differing.next_if_eq(&&bucket).is_some();
            let suspect = debts.suspect.replace(bucket, false);
            if differs && !suspect {
                debts.suspect.replace(bucket, true);
                debts.enqueue(bucket);
            } else if differs {
                debts.differing.insert(bucket);
            }
        }
    }

    pub fn hear_prints(&mut self, env: &mut Env, disk: &Disk, from: &Reply, number: u64, prints: &[Prints]) {
        let Some(debts) = &mut self.peers[from.slot] else { return };
        let is_awaited = |push: &mut Push| matches!(push, Push::Comparing(asked, _) if *asked == number);
        if let Some(Push::Comparing(_, buckets)) = debts.push.take_if(is_awaited) {
            debts.push(env, disk, from.node, number, &buckets[..prints.len().min(buckets.len())], prints);
        }
    }

    pub fn hear_receipt(&mut self, env: &Env, slot: usize, number: u64) {
        if let Some(debts) = self.peers[slot].as_mut().filter(|debts| debts.push == Some(Push::Sent(number))) {
            (debts.push, debts.push_at) = (None, env.now + BULK_PAUSE);
        }
    }

    pub fn next_timer(&self, now: Time, life: &Life) -> Time {
        let serving = self.peers.iter().enumerate().filter(|(slot, _)| life.peer_is_serving(now, *slot));
        let timers = serving.flat_map(|(_, debts)| debts).flat_map(|debts| {
            let offering = debts.offer.is_some() || !debts.queue.is_empty();
            [offering.then_some(debts.offer_at), (!debts.differing.is_empty()).then_some(debts.push_at)]
        });
        timers.flatten().min().filter(|_| !planted(Bug::NoAntiEntropy)).unwrap_or(Time::MAX)
    }

    /// The buckets that peers are not yet known to have.
    pub fn backlog(&self) -> usize {
        let size = |debts: &Debts| debts.queue.len() + debts.differing.len() + usize::from(debts.offer.is_some());
        self.peers.iter().flatten().map(size).sum()
    }
}

impl Replica {
    pub fn repair_peers(&mut self, env: &mut Env, life: &Life) {
        for &(slot, node) in &life.peers {
            let Some(debts) = &mut self.repair.peers[slot] else { continue };
            if !life.peer_is_serving(env.now, slot) || planted(Bug::NoAntiEntropy) {
                continue;
            }
            self.repair.next_number += 1;
            if env.now >= debts.offer_at {
                debts.offer(env, node, self.repair.next_number, &self.digests);
            }
            if env.now >= debts.push_at && !debts.differing.is_empty() {
                debts.compare(env, node, self.repair.next_number);
            }
        }
    }

    pub fn hear_offer(&self, env: &mut Env, from: NodeId, number: u64, digests: &[(u32, u64)]) {
        let differing = digests.iter().filter(|(bucket, digest)| self.digests.get(*bucket as usize) != Some(digest));
        let buckets = differing.map(|offer| offer.0).collect();
        env.outbox.send_durably(from, &Message::Peer(PeerMessage::Differ { number, buckets }));
    }

    /// Answers for as many of the buckets as it has time for.
    pub fn hear_compare(&self, env: &mut Env, disk: &Disk, from: NodeId, number: u64, buckets: &[u32]) {
        let mut prints = Vec::new();
        let exist = buckets.iter().take_while(|&&bucket| bucket < disk.keys.buckets()).count();
        for cells in cells(env, disk, &buckets[..exist]) {
            let mut mine: Prints = cells.iter().map(|(key, value)| fingerprint(disk, number, key, value)).collect();
            mine.sort_unstable();
            env.counts.repair_bytes += size_of_val(&mine[..]) as u64;
            prints.push(mine);
        }
        env.outbox.send(from, &Message::Peer(PeerMessage::Compared { number, prints }));
    }

    pub fn hear_repair(&mut self, env: &mut Env, disk: &mut Disk, from: NodeId, number: u64, entries: &Entries) {
        self.absorb_entries(disk, entries, Source::Repair);
        env.outbox.send_durably(from, &Message::Peer(PeerMessage::Repaired { number }));
    }
}

/// Repairs one key now, on the replicas in a mask of slots. No push has the number 0, so the receipt is ignored.
pub(super) fn pass_on(env: &mut Env, disk: &mut Disk, key: &[u8], slots: u8) {
    let (shard, own) = env.place_of(env.config.node).expect("a replica is in a shard");
    let entries = vec![(key.into(), disk.cache.get(key).into())];
    let repair = Message::Peer(PeerMessage::Repair { number: 0, entries });
    for (slot, &node) in env.config.layout.replicas(shard).iter().enumerate() {
        if slots & 1 << slot != 0 && slot != own {
            env.outbox.send_durably(node, &repair);
        }
    }
}

impl Debts {
    fn new(buckets: usize) -> Debts {
        Debts {
            queue: VecDeque::new(),
            queued: Bits::new(buckets),
            suspect: Bits::new(buckets),
            differing: BTreeSet::new(),
            next_differing: 0,
            offer: None,
            offer_at: 0,
            push: None,
            push_at: 0,
        }
    }

    fn enqueue(&mut self, bucket: u32) {
        if !self.queued.replace(bucket, true) {
            self.queue.push_back(bucket);
        }
    }

    fn offer(&mut self, env: &mut Env, to: NodeId, number: u64, digests: &[u64]) {
        let unanswered = self.offer.take().map(|offer| offer.1).unwrap_or_default();
        unanswered.into_iter().for_each(|bucket| self.enqueue(bucket));
        if self.queue.is_empty() {
            return;
        }
        let buckets: Vec<u32> = self.queue.drain(..self.queue.len().min(MAX_OFFER)).collect();
        buckets.iter().for_each(|&bucket| _ = self.queued.replace(bucket, false));
        let digests = buckets.iter().map(|&bucket| (bucket, digests[bucket as usize])).collect();
        env.outbox.send_durably(to, &Message::Peer(PeerMessage::Offer { number, digests }));
        (self.offer, self.offer_at) = (Some((number, buckets)), env.now + GIVE_UP);
    }

    fn compare(&mut self, env: &mut Env, to: NodeId, number: u64) {
        let in_turn = self.differing.range(self.next_differing..).chain(self.differing.range(..self.next_differing));
        let buckets: Vec<u32> = in_turn.take(MAX_COMPARE).copied().collect();
        env.outbox.send(to, &Message::Peer(PeerMessage::Compare { number, buckets: buckets.clone() }));
        (self.push, self.push_at) = (Some(Push::Comparing(number, buckets)), env.now + GIVE_UP);
    }

    /// Each bucket is then offered again, so a lost repair is noticed.
    fn push(&mut self, env: &mut Env, disk: &Disk, to: NodeId, number: u64, buckets: &[u32], theirs: &[Prints]) {
        let mut entries = Entries::new();
        for ((cells, &bucket), theirs) in cells(env, disk, buckets).into_iter().zip(buckets).zip(theirs) {
            let lacking =
                |(key, value): &(Bytes, Bytes)| theirs.binary_search(&fingerprint(disk, number, key, value)).is_err();
            entries.extend(cells.into_iter().filter(lacking));
            self.differing.remove(&bucket);
            self.next_differing = bucket + 1;
            self.enqueue(bucket);
        }
        env.counts.repair_bytes += size(&entries) as u64;
        env.outbox.send_durably(to, &Message::Peer(PeerMessage::Repair { number, entries }));
        (self.push, self.push_at) = (Some(Push::Sent(number)), env.now + GIVE_UP);
    }
}

/// The cells of each of the first buckets: of one at least, and of as many as there is time for.
fn cells(env: &Env, disk: &Disk, buckets: &[u32]) -> Vec<Entries> {
    let (mut found, mut budget) = (Vec::new(), env.config.tuning.chunk_bytes);
    for run in buckets.chunk_by(|&a, &b| a < b && b - a <= NEAR) {
        let (entries, end) = disk.cache.scan(Space::Lattice, run[0]..run[run.len() - 1] + 1, budget);
        budget = budget.saturating_sub(SEEK + size(&entries));
        let (first, reached) = (found.len(), &run[..run.partition_point(|&bucket| bucket < end)]);
        found.resize(first + reached.len(), Entries::new());
        for (key, value) in entries {
            if let Ok(at) = reached.binary_search(&disk.keys.bucket(&key)) {
                found[first + at].push((key, value));
            }
        }
        if budget == 0 || reached.len() < run.len() {
            break;
        }
    }
    found
}

fn size(entries: &Entries) -> usize {
    entries.iter().map(|(key, value)| key.len() + value.len()).sum()
}

/// It depends on the exchange, so cells that collide in one are told apart in the next.
fn fingerprint(disk: &Disk, number: u64, key: &[u8], value: &[u8]) -> [u8; 3] {
    let [print @ .., _, _, _, _, _] =
        xxh3_64_with_seed(&disk.keys.digest(key, value).to_le_bytes(), number).to_le_bytes();
    print
}

struct Bits(Vec<u64>);

impl Bits {
    fn new(count: usize) -> Bits {
        Bits(vec![0; count.div_ceil(64)])
    }

    /// Gives the old value.
    fn replace(&mut self, index: u32, value: bool) -> bool {
        let (word, bit) = (&mut self.0[index as usize / 64], 1 << (index % 64));
        let old = *word & bit != 0;
        *word = if value { *word | bit } else { *word & !bit };
        old
    }
}
