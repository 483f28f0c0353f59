//! Long values of lattices, which the store is given in parts.
//!
//! A store that merges its tables holds one entry of each, and one that seeks a key reads the entries beside it. A key of
//! tens of MB would make the first take many times its size, and the second slow. So the key itself has only a *head*,
//! which says how many parts there are. One checkpoint writes them all, so they cannot come apart.

use std::ops::Range;

use super::key::{Key, Space, in_space};
use crate::Store;
use crate::bytes::{decode, put};

/// How a head begins. No stored value does, since that begins with a number in its shortest form.
const MARK: [u8; 2] = [0x80, 0];

#[derive(Clone, Copy)]
pub struct Head {
    pub length: usize,
    pub parts: usize,
}

impl Head {
    /// The head for a value of this length, which has no parts if it is short enough to be stored whole.
    pub fn new(length: usize, part_bytes: usize) -> Head {
        Head { length, parts: if length > part_bytes { length.div_ceil(part_bytes) } else { 0 } }
    }

    /// Reads what the store has under a key, if that is a head.
    pub fn decode(key: &[u8], stored: &[u8]) -> Option<Head> {
        let (length, parts) = decode(stored.strip_prefix(&MARK).filter(|_| key[0] == Space::Lattice as u8)?);
        Some(Head { length, parts })
    }

    pub fn encode(self) -> Vec<u8> {
        let mut out = MARK.to_vec();
        put(&mut out, &(self.length, self.parts));
        out
    }

    /// The bytes of the value that a part has. One beyond the last has none, which deletes it.
    pub fn range_of(self, index: usize) -> Range<usize> {
        match index < self.parts {
            true => index * self.length / self.parts..(index + 1) * self.length / self.parts,
            false => 0..0,
        }
    }

    /// Appends the whole value. No checkpoint that has the key may be under way.
    pub fn read(self, store: &dyn Store, key: &[u8], out: &mut Vec<u8>) {
        out.reserve_exact(self.length);
        for index in 0..self.parts {
            let part = store.get(&key_of_part(key, index)).unwrap_or_default();
            assert_eq!(part.len(), self.range_of(index).len(), "the store has each part of a long value");
            out.extend_from_slice(&part);
        }
    }
}

pub fn key_of_part(key: &[u8], index: usize) -> Key {
    let mut key = in_space(Space::Parts, key);
    key.extend_from_slice(&(index as u32).to_be_bytes());
    key
}
