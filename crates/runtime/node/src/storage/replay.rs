//! The batches of the log, for a replay that would otherwise wait for the disk at each key in turn.

use std::collections::VecDeque;

use super::{Cache, Record};
use crate::bytes::decode_all;

/// The keys of this much of the log, some hundreds, are read side by side.
const AHEAD_BYTES: usize = 32 << 10;

pub struct Replay {
    batches: std::iter::Fuse<Box<dyn Iterator<Item = Vec<u8>>>>,
    ahead: VecDeque<Vec<u8>>,
}

impl Replay {
    pub fn new(batches: Box<dyn Iterator<Item = Vec<u8>>>) -> Replay {
        Replay { batches: batches.fuse(), ahead: VecDeque::new() }
    }

    pub fn next(&mut self, cache: &mut Cache) -> Option<Vec<u8>> {
        if self.ahead.is_empty() {
            let mut bytes = 0;
            while bytes < AHEAD_BYTES
                && let Some(batch) = self.batches.next()
            {
                bytes += batch.len();
                self.ahead.push_back(batch);
            }
            let key_of = |record| if let Record::Lattice { key, .. } = record { Some(key) } else { None };
            cache.read_ahead(self.ahead.iter().flat_map(|batch| decode_all(batch)).filter_map(key_of));
        }
        self.ahead.pop_front()
    }
}
