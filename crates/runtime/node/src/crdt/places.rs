//! Counting the places of a key that has reservations, at a cost that hardly depends on the key's size.

use super::large::{LargeValues, without_paths_of};
use crate::storage::Cache;
use crate::{Facts, FactsRef};

/// What a key has, and what some new facts would add to that.
#[derive(PartialEq)]
pub struct Places {
    pub facts: usize,
    pub new_facts: usize,
    /// The reservations that are not facts yet.
    pub pending: Facts,
    pub newly_taken: usize,
}

impl Places {
    /// `reserved` is the stored key of the reservations of `key`.
    pub fn of(
        large: &mut LargeValues,
        cache: &mut Cache,
        [key, reserved]: [&[u8]; 2],
        new: FactsRef,
        large_bytes: usize,
    ) -> Places {
        let pending = large.unmatched(cache, reserved, key, large_bytes);
        let (facts, new) = large.lacking(cache, key, new, large_bytes);
        let newly_taken = without_paths_of(new.view(), pending.view()).len();
        Places { facts, new_facts: new.len(), pending, newly_taken }
    }

    pub fn fit(&self, limit: usize) -> bool {
        self.newly_taken == 0 || self.facts + self.pending.len() + self.newly_taken <= limit
    }
}

#[cfg(test)]
mod tests {
    use super::super::StoredValue;
    use super::super::large::is_large;
    use super::*;
    use crate::Store;
    use crate::storage::key::{Key, Keys};
    use crate::wire::Phase;

    struct NoStore;

    impl Store for NoStore {
        fn get(&self, _: &[u8]) -> Option<Vec<u8>> {
            None
        }

        fn scan(&self, _: &[u8], _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {}
    }

    const LARGE_BYTES: usize = 40;
    const OF_BYTES: crate::ValueOrder = crate::ValueOrder::OF_BYTES;

    /// A key and its reservations, which change as a replica changes them.
    struct Values {
        large: LargeValues,
        cache: Cache,
        keys: [Key; 2],
        expected: [Facts; 2],
    }

    impl Values {
        fn new() -> Values {
            let keys = Keys::of_one_shard();
            let (large, cache) = (LargeValues::default(), Cache::new(keys, Box::new(NoStore), usize::MAX));
            Values { large, cache, keys: [1, 0].map(|table| keys.lattice(table, b"k")), expected: Default::default() }
        }

        fn replace(&mut self, which: usize, phase: Phase, facts: Facts) {
            self.large.release(&mut self.cache, &self.keys[which]);
            let mut bytes = Vec::new();
            StoredValue::default().write_changed(
                StoredValue { phase, facts: facts.view(), payload: &[] },
                OF_BYTES,
                &mut bytes,
            );
            self.cache.put(&self.keys[which], &bytes);
            self.expected[which] = facts;
        }

        fn merge(&mut self, which: usize, facts: &Facts) {
            let (key, union) = (&self.keys[which], self.expected[which].view().union(facts.view(), OF_BYTES));
            let stored = self.cache.get(key);
            if !is_large(stored, LARGE_BYTES) {
                return self.replace(which, Phase::default(), union);
            }
            let large = self.large.indexed(key, stored);
            let change = large.change(stored, facts.view());
            large.apply(&mut self.cache, key, &change);
            self.expected[which] = union;
        }

        fn places(&mut self, new: &Facts) -> Places {
            Places::of(&mut self.large, &mut self.cache, [&self.keys[0], &self.keys[1]], new.view(), LARGE_BYTES)
        }
    }

    #[test]
    fn places_by_the_indexes_are_those_that_whole_unions_give() {
        let mut state = 1u64;
        let mut below = |bound: u64| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state >> 33) % bound
        };
        for run in 0..300 {
            let (mut values, paths) = (Values::new(), 5 + below(150));
            for step in 0..400 {
                let facts = Vec::from_iter((0..below(4)).map(|_| (below(paths).to_string(), [below(4) as u8])));
                let new = Facts::of(facts.iter().map(|(path, value)| (path.as_bytes(), &value[..])));
                let which = below(2) as usize;
                match below(100) {
                    0 => values.large.release_all(&mut values.cache),
                    1 => values.large.write_back_all(&mut values.cache),
                    // Vetting and sealing take facts away.
                    2..=4 => {
                        let kept = Facts::of_sorted(values.expected[which].iter().filter(|_| below(8) > 0));
                        let phase = if which == 0 && below(2) == 0 { Phase::SEALED } else { Phase::default() };
                        values.replace(which, phase, kept);
                    }
                    5..=59 => values.merge(which, &new),
                    _ => {
                        let places = values.places(&new);
                        let [facts, reserved] = [0, 1].map(|which| values.expected[which].view());
                        let taken = facts.union(reserved, OF_BYTES);
                        let [new_facts, newly_taken] =
                            [facts, taken.view()].map(|it| it.union_into(new.view(), OF_BYTES, &mut Vec::new()));
                        let pending = Facts::of(reserved.iter().filter(|it| facts.iter().all(|fact| fact.0 != it.0)));
                        let expected = Places { facts: facts.iter().count(), new_facts, pending, newly_taken };
                        assert!(places == expected, "run {run}, step {step}");
                        for limit in taken.len().saturating_sub(1)..taken.len() + 4 {
                            assert_eq!(places.fit(limit), newly_taken == 0 || taken.len() + newly_taken <= limit);
                        }
                    }
                }
            }
        }
    }

    /// Whatever goes through a whole value must write its buffer back first, and so would show in the cached bytes.
    #[test]
    fn counting_the_places_of_a_key_that_workflows_have_filled_goes_through_neither_whole_value() {
        let fact = |n: u32| Facts::of([(&n.to_be_bytes()[..], &[][..])]);
        let mut values = Values::new();
        (0..1000).for_each(|n| [1, 0].into_iter().for_each(|which| values.merge(which, &fact(n))));
        values.large.release_all(&mut values.cache);
        assert_eq!(values.places(&fact(0)).facts, 1000);
        let cached = |values: &mut Values| [0, 1].map(|which| values.cache.get(&values.keys[which]).len());
        let before = cached(&mut values);
        for n in 1000..1010 {
            values.merge(1, &fact(n));
            assert!(values.places(&fact(n)).pending == fact(n));
            values.merge(0, &fact(n));
            assert!(values.places(&fact(n)).pending.is_empty());
        }
        assert_eq!(cached(&mut values), before);
    }
}
