//! Merging into a large stored value, at a cost that hardly depends on its size.
//!
//! The stored value stays one buffer, which reads send as it is. Beside it is an index of where its facts begin, and
//! its digest is a sum over its facts. So a merge is a binary search, and a hash of the new facts. Those wait in a small
//! write buffer, since putting them in their place moves the bytes behind. **Whatever takes a whole value from the cache
//! must first have its buffer written back.**

use std::ops::Range;

use smallvec::SmallVec;

use super::{StoredValue, ValueOrders};
use crate::env::{Env, HashMap};
use crate::sim_hooks::{Bug, planted};
use crate::storage::key::Keys;
use crate::storage::{Cache, HEAVY};
use crate::{Fact, Facts, FactsRef, ValueOrder, prefetch};

/// Into how many runs one round of a search divides the facts that are left.
const PIVOTS: usize = 12;

/// The large stored values that have been merged into or counted since the last checkpoint.
#[cfg_attr(test, derive(Default))]
pub struct LargeValues {
    values: HashMap<Vec<u8>, LargeValue>,
    orders: ValueOrders,
    /// How many indexes have been made.
    made: u64,
    /// The size that those since the last checkpoint had at first. A heavy value counts for itself, so its index does not.
    pub bytes: usize,
}

pub struct LargeValue {
    index: Index,
    order: ValueOrder,
    /// No other index has this number. A value loses no path for as long as it keeps its index.
    number: u64,
    /// The number of another value's index, and some of this value's facts. The other has the paths of all the rest.
    unmatched: Option<(u64, Facts)>,
    /// The facts that are logged and digested, but not yet in the cached bytes.
    buffered: Facts,
    /// The number of facts in the value, and its length in bytes, counting those that are buffered.
    pub facts: usize,
    pub length: usize,
}

/// What a merge would change.
pub struct Change {
    /// The incoming facts that the value does not cover.
    pub new: Facts,
    /// The facts that those take the place of.
    pub replaced: Facts,
}

impl LargeValues {
    pub fn new(env: &Env, orders: ValueOrders) -> LargeValues {
        LargeValues { values: env.new_map(), orders, made: 0, bytes: 0 }
    }

    pub fn indexed(&mut self, key: &[u8], stored: &[u8]) -> &mut LargeValue {
        self.values.entry_ref(key).or_insert_with(|| {
            self.made += 1;
            let large = LargeValue { number: self.made, ..LargeValue::of(stored, self.orders.at(key)) };
            self.bytes += if stored.len() > HEAVY {
                0
            } else {
                key.len() + size_of::<LargeValue>() + size_of_val(&large.index.0[..])
            };
            large
        })
    }

    /// How many facts a key has, and how many paths `facts` would add to those. `stored` is what the cache has.
    pub fn count(&mut self, stored: &[u8], key: &[u8], facts: FactsRef, large_bytes: usize) -> (usize, usize) {
        if !is_large(stored, large_bytes) {
            let own = StoredValue::decode(stored).facts;
            return (own.iter().count(), with_other_paths(facts, own).count());
        }
        let large = self.indexed(key, stored);
        (large.facts, large.change(stored, facts).added())
    }

    /// How many facts a key has, and those of `facts` whose paths it lacks. The key's value need not be large.
    pub fn lacking(&mut self, cache: &mut Cache, key: &[u8], facts: FactsRef, large_bytes: usize) -> (usize, Facts) {
        let stored = cache.get(key);
        if !is_large(stored, large_bytes) {
            let own = StoredValue::decode(stored).facts;
            return (own.iter().count(), without_paths_of(facts, own));
        }
        let large = self.indexed(key, stored);
        let change = large.change(stored, facts);
        (large.facts, without_paths_of(change.new.view(), change.replaced.view()))
    }

    /// The facts of `key` whose paths `other` lacks. If both values are large, the next call looks only at those, and at
    /// the facts that `key` has gained since.
    pub fn unmatched(&mut self, cache: &mut Cache, key: &[u8], other: &[u8], large_bytes: usize) -> Facts {
        let [own_number, number] = [key, other].map(|key| {
            let stored = cache.get(key);
            is_large(stored, large_bytes).then(|| self.indexed(key, stored).number)
        });
        let known = self.values.get_mut(key).and_then(|large| large.unmatched.take());
        let candidates = match known {
            Some((against, facts)) if Some(against) == number => facts,
            _ => {
                self.write_back(cache, key);
                StoredValue::decode(cache.get(key)).facts.to_facts()
            }
        };
        let (_, unmatched) = self.lacking(cache, other, candidates.view(), large_bytes);
        if let Some(number) = own_number.and(number) {
            self.values.get_mut(key).expect("it is indexed").unmatched = Some((number, unmatched.clone()));
        }
        unmatched
    }

    /// A key's facts whose paths begin with `prefix`. The key's value need not be large.
    pub fn facts_under(&self, cache: &mut Cache, key: &[u8], prefix: &[u8]) -> Facts {
        let stored = cache.get(key);
        match self.values.get(key) {
            Some(large) => large.facts_under(stored, prefix),
            None => StoredValue::decode(stored).facts.under(prefix).to_facts(),
        }
    }

    pub fn write_back(&mut self, cache: &mut Cache, key: &[u8]) {
        self.values.get_mut(key).into_iter().for_each(|large| large.write_back(cache, key));
    }

    pub fn write_back_all(&mut self, cache: &mut Cache) {
        self.values.iter_mut().for_each(|(key, large)| large.write_back(cache, key));
    }

    /// Leaves a key's value to the cache alone, so that it can be changed there.
    pub fn release(&mut self, cache: &mut Cache, key: &[u8]) {
        self.values.remove(key).into_iter().for_each(|mut large| large.write_back(cache, key));
    }

    pub fn release_all(&mut self, cache: &mut Cache) {
        self.bytes = 0;
        if !planted(Bug::CheckpointLacksBufferedFacts) {
            self.write_back_all(cache);
            self.values.clear();
        }
    }
}

impl LargeValue {
    fn of(stored: &[u8], order: ValueOrder) -> LargeValue {
        let facts = StoredValue::decode(stored).facts;
        let index = Index(starts(facts, stored.len() - facts.bytes().len()).chain([stored.len() as u32]).collect());
        let (facts, length) = (index.facts(), stored.len());
        LargeValue { index, order, number: 0, unmatched: None, buffered: Facts::default(), facts, length }
    }

    fn facts_under(&self, stored: &[u8], prefix: &[u8]) -> Facts {
        self.index.under(stored, prefix).union(self.buffered.view().under(prefix), self.order)
    }

    pub fn change(&self, stored: &[u8], incoming: FactsRef) -> Change {
        prefetch(self.buffered.view().bytes());
        let (mut buffered, mut at) = (self.buffered.iter().peekable(), 0);
        let (mut new, mut replaced) = (Facts::default(), Facts::default());
        for (path, value) in incoming.iter() {
            while buffered.next_if(|mine| mine.0 < path).is_some() {}
            at = self.index.search(stored, at, |mine| mine < path);
            let in_cache = || FactsRef::trusted(&stored[self.index.0[at] as usize..]).iter().next();
            let mine = buffered.next_if(|mine| mine.0 == path).or_else(in_cache).filter(|mine| mine.0 == path);
            if mine.is_none_or(|mine| self.order.beats(path, value, mine.1)) {
                new.push((path, value));
                mine.into_iter().for_each(|mine| replaced.push(mine));
            }
        }
        Change { new, replaced }
    }

    pub fn apply(&mut self, cache: &mut Cache, key: &[u8], change: &Change) {
        if self.buffered.is_empty() {
            // The value counts as changed from now on, and so towards the next checkpoint.
            cache.splice(key, 0..0, &[]);
        }
        self.buffer(change);
        // Each merge goes through the buffer, and each write-back through the value. The square root balances the two.
        if self.buffered.len() > self.facts.isqrt() {
            self.write_back(cache, key);
        }
    }

    fn buffer(&mut self, change: &Change) {
        (self.facts, self.length) = (self.facts + change.added(), change.length_after(self.length));
        self.buffered = self.buffered.view().union(change.new.view(), self.order);
        if let Some((_, unmatched)) = &mut self.unmatched {
            *unmatched = unmatched.view().union(change.new.view(), self.order);
        }
    }

    fn write_back(&mut self, cache: &mut Cache, key: &[u8]) {
        if !self.buffered.is_empty() {
            let (bytes, merged) = self.drain(cache.get(key));
            cache.splice(key, bytes, merged.view().bytes());
        }
    }

    /// Empties the buffer. The facts that it returns must take the place of that range of the cached bytes.
    fn drain(&mut self, stored: &[u8]) -> (Range<usize>, Facts) {
        let buffered = std::mem::take(&mut self.buffered);
        let (first, last) = buffered.iter().next().zip(buffered.iter().last()).unwrap_or_default();
        let from = self.index.search(stored, 0, |path| path < first.0);
        let among = from..self.index.search(stored, from, |path| path <= last.0);
        let bytes = self.index.bytes_of(&among);
        let merged = FactsRef::trusted(&stored[bytes.clone()]).union(buffered.view(), self.order);
        self.index.replace(among, merged.view());
        assert_eq!(self.index.facts(), self.facts, "the buffered facts have been counted");
        (bytes, merged)
    }
}

impl Change {
    /// The number of new paths.
    pub fn added(&self) -> usize {
        self.new.len() - self.replaced.len()
    }

    pub fn length_after(&self, length: usize) -> usize {
        length + self.new.view().bytes().len() - self.replaced.view().bytes().len()
    }

    /// What the replaced facts and the new ones add to the digest of a large value.
    pub fn digests(&self, keys: Keys, key: &[u8]) -> [u64; 2] {
        [&self.replaced, &self.new].map(|facts| sum_of_digests(facts.view(), keys.digester(key)))
    }
}

/// Where each fact in the cached bytes of one stored value begins, and then where the last ends.
struct Index(Vec<u32>);

impl Index {
    fn facts(&self) -> usize {
        self.0.len() - 1
    }

    /// The first fact, from `from` on, whose path is not before. A search that goes on from an earlier one is exponential,
    /// so that looking for many paths in their order costs no more than one pass over the value.
    fn search(&self, stored: &[u8], from: usize, is_before: impl Fn(&[u8]) -> bool) -> usize {
        let fact_at = |start: u32| FactsRef::trusted(&stored[start as usize..]).iter().next();
        let is_before = |&start: &u32| fact_at(start).is_some_and(|fact| is_before(fact.0));
        let (mut first, mut end) = (from, self.0.len());
        if from > 0 {
            let mut step = 1;
            while from + step < end && is_before(&self.0[from + step]) {
                step *= 2;
            }
            (first, end) = (from + step / 2, end.min(from + step));
        }
        // A binary search would wait for memory at each step. This fetches the facts of several steps at once.
        while first < end {
            let step = (end - first).div_ceil(PIVOTS);
            let pivots: SmallVec<[u32; PIVOTS]> = self.0[first..end].iter().copied().step_by(step).collect();
            pivots.iter().filter_map(|&start| stored.get(start as usize)).for_each(prefetch);
            let Some(last_before) = pivots.partition_point(is_before).checked_sub(1) else { break };
            let at = first + last_before * step;
            (first, end) = (at + 1, end.min(at + step));
        }
        first
    }

    fn under<'a>(&self, stored: &'a [u8], prefix: &[u8]) -> FactsRef<'a> {
        let from = self.search(stored, 0, |path| path < prefix);
        let to = self.search(stored, from, |path| path.starts_with(prefix));
        FactsRef::trusted(&stored[self.bytes_of(&(from..to))])
    }

    fn bytes_of(&self, facts: &Range<usize>) -> Range<usize> {
        self.0[facts.start] as usize..self.0[facts.end] as usize
    }

    /// Notes that `facts` have taken the place of the facts in this range.
    fn replace(&mut self, range: Range<usize>, facts: FactsRef) {
        let bytes = self.bytes_of(&range);
        let growth = (facts.bytes().len() as u32).wrapping_sub(bytes.len() as u32);
        self.0[range.end..].iter_mut().for_each(|start| *start = start.wrapping_add(growth));
        self.0.splice(range, starts(facts, bytes.start));
    }
}

/// Where each of these facts begins, if the first does at `next`.
fn starts(facts: FactsRef, mut next: usize) -> impl Iterator<Item = u32> {
    facts.singly().map(move |fact| {
        let start = next;
        next += fact.bytes().len();
        start as u32
    })
}

/// Those of `facts` whose paths are not in `others`.
pub fn without_paths_of(facts: FactsRef, others: FactsRef) -> Facts {
    Facts::of_sorted(with_other_paths(facts, others))
}

fn with_other_paths<'a>(facts: FactsRef<'a>, others: FactsRef) -> impl Iterator<Item = Fact<'a>> {
    let mut others = others.iter().peekable();
    facts.iter().filter(move |fact| {
        while others.next_if(|other| other.0 < fact.0).is_some() {}
        others.peek().is_none_or(|other| other.0 != fact.0)
    })
}

/// Whether a stored value is indexed, and digested fact by fact. Only an open one takes a few facts at a time, so only
/// for that is the slower digest worth it.
pub fn is_large(stored: &[u8], large_bytes: usize) -> bool {
    stored.len() >= large_bytes && StoredValue::decode(stored).phase.is_open()
}

/// What a stored value adds to its bucket's digest.
pub fn digest(keys: Keys, key: &[u8], stored: &[u8], large_bytes: usize) -> u64 {
    if !is_large(stored, large_bytes) {
        return keys.digest(key, stored);
    }
    let (facts, digest) = (StoredValue::decode(stored).facts, keys.digester(key));
    let phase = digest(&stored[..stored.len() - facts.bytes().len()]);
    // Rotated, since a phase may have the bytes of a fact.
    phase.rotate_left(1).wrapping_add(sum_of_digests(facts, digest))
}

fn sum_of_digests(facts: FactsRef, digest: impl Fn(&[u8]) -> u64) -> u64 {
    facts.singly().fold(0, |sum, fact| sum.wrapping_add(digest(fact.bytes())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merge_by_the_index_is_a_union() {
        let inverse = |(_, value): Fact| Some(value.iter().map(|byte| !byte).collect());
        [ValueOrder::OF_BYTES, ValueOrder { present_bytes: Some(inverse) }].into_iter().for_each(merge_by_the_index);
    }

    fn merge_by_the_index(order: ValueOrder) {
        let mut stored = Vec::new();
        StoredValue::default().write_changed(StoredValue::default(), order, &mut stored);
        let (mut large, mut expected) = (LargeValue::of(&stored, order), stored.clone());
        let fact = |n: usize| ((n * 7919 % 301).to_string(), vec![(n % 11) as u8; n * 31 % 200 / 50 * 50]);
        for step in 0..3000usize {
            let facts = Vec::from_iter((0..=step % 3).map(|more| fact(step + more * 977)));
            let incoming = Facts::of(facts.iter().map(|(path, value)| (path.as_bytes(), &value[..])));
            let bytes = std::mem::take(&mut expected);
            let before = StoredValue::decode(&bytes);
            before.write_changed(
                StoredValue { facts: incoming.view(), ..StoredValue::default() },
                order,
                &mut expected,
            );
            let after = StoredValue::decode(&expected).facts;

            let change = large.change(&stored, incoming.view());
            let lost = Facts::of(before.facts.iter().filter(|old| !after.iter().any(|fact| fact == *old)));
            assert!(change.new == after.minus(before.facts, order) && change.replaced == lost, "round {step}");
            large.buffer(&change);
            assert_eq!((large.facts, large.length), (after.iter().count(), expected.len()), "round {step}");
            let prefix = &facts[0].0.as_bytes()[..step % 2];
            let under = Facts::of(after.iter().filter(|fact| fact.0.starts_with(prefix)));
            assert!(large.facts_under(&stored, prefix) == under && after.under(prefix) == under.view(), "round {step}");

            if step % 7 < 3 {
                let (bytes, merged) = large.drain(&stored);
                stored.splice(bytes, merged.view().bytes().iter().copied());
                assert!(stored == expected && large.index.0 == LargeValue::of(&stored, order).index.0, "round {step}");
            }
        }
        assert_eq!(large.facts, 301);
    }
}
