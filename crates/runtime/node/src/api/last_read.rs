//! What a flow's last read saw. If that falls short of a threshold, the flow waits for it to change.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Bytes, FactsRef, Op, Outcome, TableId};

#[derive(Default)]
pub struct LastRead {
    pub table: TableId,
    pub seen: Vec<Seen>,
    /// How many times in a row the read has been made again, and has seen the same.
    pub repeats: u32,
}

/// What a read saw under one key.
#[derive(Clone)]
pub struct Seen {
    pub key: Bytes,
    pub digest: u64,
}

impl Seen {
    pub fn digest(facts: FactsRef, is_sealed: bool) -> u64 {
        xxh3_64_with_seed(facts.bytes(), is_sealed.into())
    }
}

impl LastRead {
    /// Notes the flow's next operation.
    pub fn go_on_to(&mut self, op: &Op) {
        match op {
            Op::Poll => {}
            Op::Read { table, keys, .. } if *table == self.table && self.seen.iter().map(|it| &it.key).eq(keys) => {}
            Op::Read { table, keys, .. } => {
                let seen = keys.iter().map(|key| Seen { key: key.clone(), digest: 0 }).collect();
                *self = LastRead { table: *table, seen, repeats: 0 }
            }
            _ => *self = LastRead::default(),
        }
    }

    /// Notes the outcome of the flow's operation.
    #[inline]
    pub fn note(&mut self, outcome: &Outcome) {
        match outcome {
            Outcome::Facts(values) => self.saw(values.iter().map(|it| Seen::digest(it.view(), false))),
            Outcome::Final { facts, .. } => self.saw([Seen::digest(facts.view(), true)]),
            Outcome::Reduced(keys) => self.saw(keys.iter().map(|key| key.digest)),
            _ => {}
        }
    }

    fn saw(&mut self, digests: impl IntoIterator<Item = u64>) {
        self.repeats = self.repeats.saturating_add(1);
        for (seen, digest) in self.seen.iter_mut().zip(digests) {
            if std::mem::replace(&mut seen.digest, digest) != digest {
                self.repeats = 0;
            }
        }
    }
}
