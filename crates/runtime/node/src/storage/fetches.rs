//! The cold keys that the host is fetching, and the messages that wait for them.
//!
//! A message that needs a cold key is *deferred*: it is kept as a packet, and arrives a second time once its keys are in
//! the cache. To the protocols that is only a delay on the network, so it may also be dropped. See `journal/cold-keys.md`.

use smallvec::SmallVec;

use super::key::{Hashes, Key, Space, bound};
use crate::env::HashMap;
use crate::sim_hooks::covered;
use crate::{Bytes, Effect, FETCHES_AT_ONCE, MILLISECOND, Micros, NodeId, Time};

/// While the fetches and their messages take this many bytes, no more are added.
const MAX_BYTES: usize = 4 << 20;
/// What a fetch or a message costs besides its bytes.
const OVERHEAD: usize = 96;
/// A message that has come back this often gets its keys for itself. One key may lead to another, or have been evicted
/// meanwhile, but by then the system has their pages.
const MOST_ROUNDS: u8 = 3;
/// Fetches are aged in ticks of this length, so a pause of the whole node counts as only one.
const TICK: Micros = 100 * MILLISECOND;
/// A fetch of this age hangs.
const TICKS_OF_A_HANG: u8 = 12;
/// The name under which a range is fetched is this byte, with which no key begins, and the range's two bounds.
const RANGE: u8 = 0xfe;

/// Cold keys, each with the index of the row or message that needs it.
pub type ColdKeys = Vec<(usize, Key)>;

#[derive(Default)]
pub struct Fetches {
    under_way: HashMap<Vec<u8>, Fetch>,
    /// The keys for which the host has yet to be asked.
    unsent: Vec<Bytes>,
    deferred: HashMap<u64, Deferred>,
    next_id: u64,
    bytes: usize,
    /// How often the packet that is being handled has come back.
    pub round: u8,
    /// The number of the last tick, and the age of the oldest fetch then.
    tick: u64,
    oldest: u8,
    /// Whether a fetch has ended since then, while others may have been waiting for their turn at the host.
    has_queue_moved: bool,
}

#[derive(Default)]
pub struct Fetch {
    /// The ticks for which it has waited, since it began or the host's queue last moved.
    age: u8,
    /// Whether the key has entered the cache meanwhile. It may then have changed, and even have left again.
    pub is_outdated: bool,
    waiters: SmallVec<[u64; 2]>,
}

pub struct Deferred {
    pub from: NodeId,
    pub packet: Vec<u8>,
    pub round: u8,
    /// How many fetches it still waits for.
    awaited: usize,
}

/// What stands for a range of the lattices among [`ColdKeys`].
pub fn name_of_range(hashes: Hashes) -> Key {
    [RANGE].into_iter().chain([hashes.start, hashes.end].into_iter().flat_map(|it| bound(Space::Lattice, it))).collect()
}

/// The effects that ask the host for these keys and ranges.
pub fn effects_for(mut keys: Vec<Bytes>) -> impl Iterator<Item = Effect> {
    let ranges = Vec::from_iter(keys.extract_if(.., |key| key[0] == RANGE));
    let warm = |name: Bytes| {
        let (from, to) = name[1..].split_at(name.len() / 2);
        Effect::Warm { range: from.into()..to.into(), name }
    };
    ranges.into_iter().map(warm).chain((!keys.is_empty()).then_some(Effect::Fetch(keys)))
}

impl Fetches {
    pub fn may_defer(&self) -> bool {
        self.round < MOST_ROUNDS
    }

    pub fn has(&self, key: &[u8]) -> bool {
        !self.under_way.is_empty() && self.under_way.contains_key(key)
    }

    /// Notes that a key enters the cache.
    #[inline]
    pub fn outdate(&mut self, key: &[u8]) {
        if !self.under_way.is_empty() {
            self.under_way.get_mut(key).into_iter().for_each(|fetch| fetch.is_outdated = true);
        }
    }

    /// Keeps a packet until these keys have been fetched, unless too much is waiting already.
    pub fn defer<'a>(&mut self, from: NodeId, packet: Vec<u8>, keys: impl IntoIterator<Item = &'a Key>) {
        if self.bytes >= MAX_BYTES {
            return covered("message dropped for want of room among the fetches");
        }
        self.next_id += 1;
        self.bytes += packet.capacity() + OVERHEAD;
        let awaited = keys.into_iter().map(|key| self.join(key, self.next_id)).count();
        assert!(awaited > 0, "a deferred message waits for some key");
        self.deferred.insert(self.next_id, Deferred { from, packet, round: self.round + 1, awaited });
    }

    fn join(&mut self, key: &[u8], waiter: u64) {
        let fetch = self.under_way.entry_ref(key).or_insert_with(|| {
            self.unsent.push(key.into());
            self.bytes += 2 * key.len() + OVERHEAD;
            Fetch::default()
        });
        fetch.waiters.push(waiter);
    }

    pub fn take_unsent(&mut self) -> Option<Vec<Bytes>> {
        (!self.unsent.is_empty()).then(|| std::mem::take(&mut self.unsent))
    }

    /// Takes a fetch whose value has come. It must be given to [`Fetches::finish`].
    pub fn take(&mut self, key: &[u8]) -> Option<Fetch> {
        self.has_queue_moved |= self.under_way.len() > FETCHES_AT_ONCE;
        self.under_way.remove(key).inspect(|_| self.bytes -= 2 * key.len() + OVERHEAD)
    }

    /// Has a fetch's messages wait for the `further` keys that its value has led to, and returns those that wait no more.
    /// Unless the value `is_cacheable`, another round would not help them.
    pub fn finish(&mut self, fetch: Fetch, further: &[Key], is_cacheable: bool) -> SmallVec<[Deferred; 2]> {
        let mut ready = SmallVec::new();
        for id in fetch.waiters {
            further.iter().for_each(|key| self.join(key, id));
            let deferred = self.deferred.get_mut(&id).expect("a message stays until its last fetch has ended");
            deferred.awaited = deferred.awaited + further.len() - 1;
            deferred.round = if is_cacheable { deferred.round } else { MOST_ROUNDS };
            if deferred.awaited == 0 {
                self.bytes -= deferred.packet.capacity() + OVERHEAD;
                ready.extend(self.deferred.remove(&id));
            }
        }
        ready
    }

    /// Ages the fetches. A wait in a queue that moves does not count, since a healthy disk can be asked for too much.
    pub fn time(&mut self, now: Time) {
        if std::mem::replace(&mut self.tick, now.0 / TICK) == self.tick {
            return;
        }
        let has_queue_moved = std::mem::take(&mut self.has_queue_moved);
        let ages = self.under_way.values_mut().map(|fetch| {
            fetch.age = if has_queue_moved { 0 } else { fetch.age.saturating_add(1) };
            fetch.age
        });
        self.oldest = ages.max().unwrap_or(0);
    }

    pub fn hang(&self) -> bool {
        self.oldest >= TICKS_OF_A_HANG
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
