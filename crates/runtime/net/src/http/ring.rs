//! A map for keys that rise one by one, and mostly leave in the order in which they came.
//!
//! Such keys have neighbouring slots, so the next one can be fetched ahead, where a hash table would miss. An entry that
//! is still there when its slot is needed again moves to a hash table, so no choice of keys is worse than that.

use std::collections::HashMap;

use foldhash::fast::RandomState;

/// An insert prefetches the slot of the key that comes so many later. The CPU sees no pattern in accesses that are microseconds apart.
const AHEAD: u64 = 4;

/// Keys that follow each other differ by `STEP`.
pub struct Ring<V, const STEP: u64> {
    /// There are a power of two, and between two and eight for each entry.
    slots: Vec<Option<(u64, V)>>,
    overtaken: HashMap<u64, V, RandomState>,
    len: usize,
}

impl<V, const STEP: u64> Default for Ring<V, STEP> {
    fn default() -> Self {
        Ring { slots: Vec::new(), overtaken: HashMap::default(), len: 0 }
    }
}

impl<V, const STEP: u64> Ring<V, STEP> {
    /// The ring must not have the key yet.
    pub fn insert(&mut self, key: u64, value: V) {
        debug_assert!(self.get(key).is_none(), "a key is in the ring once");
        self.len += 1;
        if 2 * self.len > self.slots.len() {
            self.resize();
        }
        self.place(key, value);
        becalm_node::prefetch(&self.slots[self.index(key.wrapping_add(AHEAD * STEP))]);
    }

    pub fn get(&self, key: u64) -> Option<&V> {
        match self.slots.get(self.index(key))? {
            Some((found, value)) if *found == key => Some(value),
            _ => self.overtaken.get(&key),
        }
    }

    pub fn get_mut(&mut self, key: u64) -> Option<&mut V> {
        let index = self.index(key);
        match self.slots.get_mut(index)? {
            Some((found, value)) if *found == key => Some(value),
            _ => self.overtaken.get_mut(&key),
        }
    }

    pub fn remove(&mut self, key: u64) -> Option<V> {
        let index = self.index(key);
        let in_slot = self.slots.get_mut(index)?.take_if(|(found, _)| *found == key);
        let value = in_slot.map(|(_, value)| value).or_else(|| self.overtaken.remove(&key))?;
        self.len -= 1;
        if 8 * self.len < self.slots.len() {
            self.resize();
            self.overtaken.shrink_to_fit();
        }
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        let overtaken = self.overtaken.iter().map(|(&key, value)| (key, value));
        self.slots.iter().flatten().map(|(key, value)| (*key, value)).chain(overtaken)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    fn index(&self, key: u64) -> usize {
        (key / STEP) as usize & self.slots.len().wrapping_sub(1)
    }

    fn place(&mut self, key: u64, value: V) {
        let index = self.index(key);
        if let Some((key, value)) = self.slots[index].replace((key, value)) {
            self.overtaken.insert(key, value);
        }
    }

    #[cold]
    fn resize(&mut self) {
        let size = if self.len == 0 { 0 } else { (2 * self.len).next_power_of_two() };
        let old = std::mem::replace(&mut self.slots, std::iter::repeat_with(|| None).take(size).collect());
        old.into_iter().flatten().for_each(|(key, value)| self.place(key, value));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn a_ring_has_what_a_map_has_whatever_the_keys_and_keeps_no_slot_once_it_is_empty() {
        for longest_gap in [1, 7, 1 << 20] {
            let (mut ring, mut map, mut last) = (Ring::<u64, 2>::default(), BTreeMap::new(), 1);
            for turn in 0..20_000u64 {
                let luck = xxh3_64(&turn.to_le_bytes());
                // It grows for a thousand turns, and then shrinks for as many.
                if luck % 4 < [3, 1][turn as usize / 1000 % 2] {
                    last += 2 * (1 + (luck >> 8) % longest_gap);
                    ring.insert(last, turn);
                    map.insert(last, turn);
                } else {
                    let key = map.keys().nth((luck >> 8) as usize % (map.len() + 1)).copied().unwrap_or(last + 2);
                    assert_eq!(ring.get_mut(key), map.get_mut(&key));
                    assert_eq!(ring.remove(key), map.remove(&key));
                }
                assert_eq!((ring.len(), ring.get(last), ring.get(last + 1)), (map.len(), map.get(&last), None));
                assert!(ring.slots.len() <= 8 * ring.len());
                if turn % 100 == 0 {
                    assert_eq!(BTreeMap::from_iter(ring.iter().map(|(key, &value)| (key, value))), map);
                }
            }
        }
    }
}
