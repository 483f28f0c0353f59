//! Anti-entropy: brings a peer that missed some writes up to date.
//!
//! For each peer, a replica queues the buckets that have changed since the two last agreed on them. It offers their
//! digests. For those that differ it asks for a short fingerprint of each of the peer's stored values, and sends the
//! stored values that the peer lacks. An idle shard sends nothing, and the cost follows what has changed, not what is
//! stored.
//!
//! A busy bucket always differs, by the writes in flight, and a repair goes through its values whole. So that cost is
//! amortised: a bucket with large values is repaired again once it has stopped changing, or has changed often enough to
//! pay for the last time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::caller::Responder;
use crate::crdt::large::is_large;
use crate::crdt::{Replica, Source, StoredValue};
use crate::env::Env;
use crate::incarnation::Lifecycle;
use crate::sim_hooks::{Bug, planted};
use crate::storage::Disk;
use crate::wire::{Entries, Fingerprints, Incarnations, Message, PeerMessage};
use crate::{Bytes, MILLISECOND, Micros, NodeId, SECOND, Time};

const OFFER_EVERY: Micros = 200 * MILLISECOND;
const MAX_OFFER: usize = 8192;
/// The pause between bulk messages, which leaves most of both nodes' time to requests.
pub const BULK_PAUSE: Micros = 3 * MILLISECOND;
const GIVE_UP: Micros = SECOND;
/// Looking a bucket up costs about as much as reading this many bytes.
const SEEK: usize = 8192;
/// Buckets that are this near each other are read in one scan, with those between them.
const NEAR: u32 = 4;
const MAX_COMPARE: usize = 512;
/// The changes that pay for the repair of the smallest large value. With the usual tuning, each pays for 256 bytes.
const CHANGES_PER_LARGE_VALUE: usize = 8;

pub struct Repair {
    /// What each peer may lack, by replica index.
    peers: Vec<Option<PeerBacklog>>,
    next_number: u64,
    /// The shard's incarnations, to which alone the peers' agreement applies.
    incarnations: Incarnations,
}

/// What one peer may lack.
struct PeerBacklog {
    /// Buckets to offer, oldest first.
    queue: VecDeque<u32>,
    queued: Bits,
    /// Buckets that differed at the last offer. Once may be a write in flight; twice is worth a repair.
    suspect: Bits,
    /// Buckets in which a key may have changed at its size limit since the peer last agreed on them; and since they were
    /// last offered.
    filled: [Bits; 2],
    /// Buckets to send. They go in order, round and round, so that after a long absence they come in runs.
    differing: BTreeSet<u32>,
    next_differing: u32,
    /// Buckets whose last repair has not been paid for yet.
    debts: BTreeMap<u32, Debt>,
    offer: Option<(u64, Vec<u32>)>,
    offer_at: Time,
    push: Option<Push>,
    push_at: Time,
}

struct Debt {
    /// The changes to the bucket that are still to come.
    changes: usize,
    /// Whether the bucket has changed since its repair was last put off.
    is_busy: bool,
}

/// An exchange about some of the differing buckets, with its number.
enum Push {
    Comparing(u64, Vec<u32>),
    Sent(u64),
}

impl Repair {
    /// Starts with every bucket that is not empty queued. What the peers had agreed to is not kept across a restart.
    pub(in crate::crdt) fn new(env: &Env, digests: &[u64]) -> Repair {
        let (shard, own) = env.shard_and_index(env.config.node).expect("a replica is in a shard");
        let peers = (0..env.replicas(shard).len())
            .map(|replica_index| (replica_index != own).then(|| PeerBacklog::new(digests.len())));
        let mut repair =
            Repair { peers: peers.collect(), next_number: env.config.seed >> 8, incarnations: Incarnations::default() };
        digests.iter().zip(0..).filter(|(digest, _)| **digest != 0).for_each(|(_, bucket)| repair.changed(bucket));
        repair
    }

    pub(in crate::crdt) fn prefetch(&self, bucket: u32) {
        self.peers.iter().flatten().filter_map(|it| it.queued.0.get(bucket as usize / 64)).for_each(crate::prefetch);
    }

    pub(in crate::crdt) fn changed(&mut self, bucket: u32) {
        self.peers.iter_mut().flatten().for_each(|backlog| backlog.changed(bucket));
    }

    /// Records that a change has left a key in this bucket at its size limit, or past that.
    pub(in crate::crdt) fn filled(&mut self, bucket: u32) {
        for backlog in self.peers.iter_mut().flatten() {
            backlog.filled.iter_mut().for_each(|filled| _ = filled.replace(bucket, true));
        }
    }

    /// The peers that have durably held each of this bucket's full keys just as it is here, as a mask of replica indexes.
    /// They can admit nothing new to those keys, so this replica can *vouch* for them.
    pub(in crate::crdt) fn as_full(&self, bucket: u32) -> u8 {
        let has_agreed = |backlog: &Option<PeerBacklog>| backlog.as_ref().is_some_and(|it| !it.filled[0].get(bucket));
        self.peers.iter().enumerate().filter(|it| has_agreed(it.1)).fold(0, |mask, (index, _)| mask | 1 << index)
    }

    pub fn handle_differences(&mut self, env: &Env, replica_index: usize, number: u64, differing: &[u32]) {
        let Some(backlog) = &mut self.peers[replica_index] else { return };
        let Some((_, offered)) = backlog.offer.take_if(|offer| offer.0 == number) else { return };
        backlog.offer_at = env.now + if backlog.queue.len() > MAX_OFFER { BULK_PAUSE } else { OFFER_EVERY };
        let mut differing = differing.iter().peekable();
        for bucket in offered {
            let differs = differing.next_if_eq(&&bucket).is_some();
            let suspect = backlog.suspect.replace(bucket, false);
            if !differs && !backlog.filled[1].get(bucket) {
                backlog.filled[0].replace(bucket, false);
            }
            if differs && (!suspect || backlog.puts_off_repair(bucket)) {
                backlog.suspect.replace(bucket, true);
                backlog.enqueue(bucket);
            } else if differs {
                backlog.differing.insert(bucket);
            }
        }
    }

    /// The buckets whose fingerprints the exchange with this number has asked for, if it still awaits them.
    pub(in crate::crdt) fn compared_by(&self, number: u64) -> Option<&[u32]> {
        self.peers.iter().flatten().find_map(|backlog| match &backlog.push {
            Some(Push::Comparing(asked, buckets)) if *asked == number => Some(&buckets[..]),
            _ => None,
        })
    }

    pub fn handle_receipt(&mut self, env: &Env, replica_index: usize, number: u64) {
        let Some(backlog) = &mut self.peers[replica_index] else { return };
        let is_awaited = |push: &mut Push| matches!(push, Push::Sent(sent) if *sent == number);
        if backlog.push.take_if(is_awaited).is_some() {
            backlog.push_at = env.now + BULK_PAUSE;
        }
    }

    pub fn next_timer(&self, now: Time, lifecycle: &Lifecycle) -> Time {
        let serving =
            self.peers.iter().enumerate().filter(|(replica_index, _)| lifecycle.peer_is_serving(now, *replica_index));
        let timers = serving.flat_map(|(_, backlog)| backlog).flat_map(|backlog| {
            let offering = backlog.offer.is_some() || !backlog.queue.is_empty();
            [offering.then_some(backlog.offer_at), (!backlog.differing.is_empty()).then_some(backlog.push_at)]
        });
        timers.flatten().min().filter(|_| !planted(Bug::NoAntiEntropy)).unwrap_or(Time::MAX)
    }

    /// The buckets that peers are not yet known to have.
    pub fn backlog(&self) -> usize {
        let size = |backlog: &PeerBacklog| {
            backlog.queue.len() + backlog.differing.len() + usize::from(backlog.offer.is_some())
        };
        self.peers.iter().flatten().map(size).sum()
    }
}

impl Replica {
    /// Has the peers agree on full keys again, if an incarnation has ended, or this replica has just started.
    pub fn follow_incarnations(&mut self, incarnations: &Incarnations) {
        if std::mem::replace(&mut self.repair.incarnations, *incarnations) == *incarnations || self.limits.is_empty() {
            return;
        }
        for backlog in self.repair.peers.iter_mut().flatten() {
            backlog.filled.iter_mut().for_each(Bits::set_all);
            self.digests.iter().zip(0..).filter(|it| *it.0 != 0).for_each(|(_, bucket)| backlog.enqueue(bucket));
        }
    }

    pub fn repair_peers(&mut self, env: &mut Env, lifecycle: &Lifecycle) {
        self.follow_incarnations(&lifecycle.identity.incarnations);
        for &(replica_index, node) in &lifecycle.peers {
            let Some(backlog) = &mut self.repair.peers[replica_index] else { continue };
            if !lifecycle.peer_is_serving(env.now, replica_index) || planted(Bug::NoAntiEntropy) {
                continue;
            }
            self.repair.next_number += 1;
            if env.now >= backlog.offer_at {
                backlog.offer(env, node, self.repair.next_number, &self.digests);
            }
            if env.now >= backlog.push_at && !backlog.differing.is_empty() {
                backlog.compare(env, node, self.repair.next_number);
            }
        }
    }

    pub fn handle_offer(&self, env: &mut Env, from: NodeId, number: u64, digests: &[(u32, u64)]) {
        let differing = digests.iter().filter(|(bucket, digest)| self.digests.get(*bucket as usize) != Some(digest));
        let buckets = differing.map(|offer| offer.0).collect();
        env.outbox.send_durably(from, &Message::from(PeerMessage::Differ { number, buckets }));
    }

    /// Replies with the fingerprints of the first of `buckets`, as many as the read budget allows.
    pub fn handle_compare(&mut self, env: &mut Env, disk: &mut Disk, from: NodeId, number: u64, buckets: &[u32]) {
        self.large.write_back_all(&mut disk.cache);
        let mut fingerprints = Vec::new();
        let exist = buckets.iter().take_while(|&&bucket| bucket < disk.keys.buckets()).count();
        for stored_values in stored_values(env, disk, &buckets[..exist]) {
            let mut mine: Fingerprints =
                stored_values.iter().map(|(key, value)| fingerprint(disk, number, key, value)).collect();
            mine.sort_unstable();
            env.counts.repair_bytes += size_of_val(&mine[..]) as u64;
            fingerprints.push(mine);
        }
        env.outbox.send(from, &Message::from(PeerMessage::Compared { number, fingerprints }));
    }

    pub fn handle_fingerprints(
        &mut self,
        env: &mut Env,
        disk: &mut Disk,
        from: &Responder,
        number: u64,
        fingerprints: &[Fingerprints],
    ) {
        let Some(backlog) = &mut self.repair.peers[from.replica_index] else { return };
        let is_awaited = |push: &mut Push| matches!(push, Push::Comparing(asked, _) if *asked == number);
        if let Some(Push::Comparing(_, buckets)) = backlog.push.take_if(is_awaited) {
            self.large.write_back_all(&mut disk.cache);
            backlog.push(env, disk, from.node, number, &buckets[..fingerprints.len().min(buckets.len())], fingerprints);
        }
    }

    /// A nearly full disk takes only what has no facts, such as a tombstone. With no receipt, the sender goes on slowly.
    pub fn handle_repair(&mut self, env: &mut Env, disk: &mut Disk, from: NodeId, number: u64, entries: &Entries) {
        let has_facts =
            |(_, value): &(Bytes, Bytes)| StoredValue::received(value).is_some_and(|it| !it.facts.bytes().is_empty());
        if disk.is_low && entries.iter().any(has_facts) {
            let others = entries.iter().filter(|entry| !has_facts(entry)).cloned().collect();
            return self.merge_entries(disk, &others, Source::Repair);
        }
        self.merge_entries(disk, entries, Source::Repair);
        env.outbox.send_durably(from, &Message::from(PeerMessage::Repaired { number }));
    }
}

impl PeerBacklog {
    fn new(buckets: usize) -> PeerBacklog {
        PeerBacklog {
            queue: VecDeque::new(),
            queued: Bits::new(buckets),
            suspect: Bits::new(buckets),
            filled: [Bits::new(buckets), Bits::new(buckets)],
            differing: BTreeSet::new(),
            next_differing: 0,
            debts: BTreeMap::new(),
            offer: None,
            offer_at: Time::MIN,
            push: None,
            push_at: Time::MIN,
        }
    }

    fn changed(&mut self, bucket: u32) {
        self.enqueue(bucket);
        match self.debts.get_mut(&bucket) {
            Some(Debt { changes: 1, .. }) => _ = self.debts.remove(&bucket),
            Some(debt) => *debt = Debt { changes: debt.changes - 1, is_busy: true },
            None => {}
        }
    }

    fn puts_off_repair(&mut self, bucket: u32) -> bool {
        self.debts.get_mut(&bucket).is_some_and(|debt| std::mem::take(&mut debt.is_busy))
    }

    fn charge(&mut self, bucket: u32, stored_values: &Entries, large_bytes: usize) {
        let large = stored_values.iter().filter(|(_, value)| is_large(value, large_bytes));
        let changes = large.map(|(_, value)| value.len() * CHANGES_PER_LARGE_VALUE / large_bytes.max(1)).sum();
        if changes > 0 {
            self.debts.insert(bucket, Debt { changes, is_busy: false });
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
        for &bucket in &buckets {
            self.queued.replace(bucket, false);
            self.filled[1].replace(bucket, false);
        }
        let digests = buckets.iter().map(|&bucket| (bucket, digests[bucket as usize])).collect();
        env.outbox.send_durably(to, &Message::from(PeerMessage::Offer { number, digests }));
        (self.offer, self.offer_at) = (Some((number, buckets)), env.now + GIVE_UP);
    }

    fn compare(&mut self, env: &mut Env, to: NodeId, number: u64) {
        let in_turn = self.differing.range(self.next_differing..).chain(self.differing.range(..self.next_differing));
        let buckets: Vec<u32> = in_turn.take(MAX_COMPARE).copied().collect();
        env.outbox.send(to, &Message::from(PeerMessage::Compare { number, buckets: buckets.clone() }));
        (self.push, self.push_at) = (Some(Push::Comparing(number, buckets)), env.now + GIVE_UP);
    }

    /// Sends the stored values whose fingerprints the peer lacks. Each bucket is then offered again, so a lost repair
    /// is noticed.
    fn push(&mut self, env: &mut Env, disk: &Disk, to: NodeId, number: u64, buckets: &[u32], theirs: &[Fingerprints]) {
        let mut entries = Entries::new();
        for ((stored_values, &bucket), theirs) in stored_values(env, disk, buckets).into_iter().zip(buckets).zip(theirs)
        {
            self.charge(bucket, &stored_values, env.config.tuning.large_bytes);
            let lacking =
                |(key, value): &(Bytes, Bytes)| theirs.binary_search(&fingerprint(disk, number, key, value)).is_err();
            entries.extend(stored_values.into_iter().filter(lacking));
            self.differing.remove(&bucket);
            self.next_differing = bucket + 1;
            self.enqueue(bucket);
        }
        env.counts.repair_bytes += size(&entries) as u64;
        env.outbox.send_durably(to, &Message::from(PeerMessage::Repair { number, entries }));
        (self.push, self.push_at) = (Some(Push::Sent(number)), env.now + GIVE_UP);
    }
}

/// The stored values of each of the first buckets: of one at least, and of as many as the read budget allows.
pub(in crate::crdt) fn stored_values(env: &Env, disk: &Disk, buckets: &[u32]) -> Vec<Entries> {
    let (mut found, mut budget) = (Vec::new(), env.config.tuning.chunk_bytes);
    for run in runs_of(buckets) {
        let (entries, end) = disk.cache.scan_buckets(run[0]..run[run.len() - 1] + 1, budget);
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

/// The buckets that are read by each scan.
fn runs_of(buckets: &[u32]) -> impl Iterator<Item = &[u32]> {
    buckets.chunk_by(|&a, &b| a < b && b - a <= NEAR)
}

/// The ranges of buckets that [`stored_values`] may scan.
pub(in crate::crdt) fn scans_for(env: &Env, disk: &Disk, buckets: &[u32]) -> Vec<Range<u32>> {
    let exist = buckets.iter().take_while(|&&bucket| bucket < disk.keys.buckets()).count();
    let runs = runs_of(&buckets[..exist]).take(env.config.tuning.chunk_bytes.div_ceil(SEEK));
    runs.map(|run| run[0]..run[run.len() - 1] + 1).collect()
}

fn size(entries: &Entries) -> usize {
    entries.iter().map(|(key, value)| key.len() + value.len()).sum()
}

/// A 3-byte hash of one stored value. It is seeded with the exchange's number, so values that collide in one exchange
/// are told apart in the next.
fn fingerprint(disk: &Disk, number: u64, key: &[u8], value: &[u8]) -> [u8; 3] {
    let [prefix @ .., _, _, _, _, _] =
        xxh3_64_with_seed(&disk.keys.digest(key, value).to_le_bytes(), number).to_le_bytes();
    prefix
}

struct Bits(Vec<u64>);

impl Bits {
    fn new(count: usize) -> Bits {
        Bits(vec![0; count.div_ceil(64)])
    }

    fn get(&self, index: u32) -> bool {
        self.0[index as usize / 64] & 1 << (index % 64) != 0
    }

    fn set_all(&mut self) {
        self.0.fill(u64::MAX);
    }

    /// Sets a bit, and returns its old value.
    fn replace(&mut self, index: u32, value: bool) -> bool {
        let (word, bit) = (&mut self.0[index as usize / 64], 1 << (index % 64));
        let old = *word & bit != 0;
        *word = if value { *word | bit } else { *word & !bit };
        old
    }
}
