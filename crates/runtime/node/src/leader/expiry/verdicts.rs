//! A group's answers to the [audit](crate::crdt) of a replica.
//!
//! Each is made from the store, after a commit. So it has every erasure that began before the question came, under any leader.

use super::idle_keys::{decision_of, end_of_seal};
use crate::bytes::{decode, encode, try_decode};
use crate::crdt::{verdict_of_fence, verdict_of_seal};
use crate::leader::Context;
use crate::leader::scheduler::stored_lock;
use crate::leader::workflow::was_sealed;
use crate::storage::key::{Hashes, Space, in_space, partition_of, split};
use crate::stored::{Marker, Name};
use crate::wire::{LeaderRequest, ListedLock};
use crate::{Bytes, Outcome};

/// An answer reads about this much of the store.
const BYTES_PER_PAGE: usize = 128 << 10;

impl Context<'_> {
    pub fn answer_audit(&self, request: LeaderRequest) -> Outcome {
        match request {
            LeaderRequest::AuditErasure { table, key, span } => {
                let is_old = |role| self.is_key_erased(table, &key) && self.may_be_erased_for(role, &key, span);
                if self.env.eraser_of(table).is_some_and(is_old) { Outcome::Expired } else { Outcome::Done }
            }
            LeaderRequest::AuditKey { table, key } if self.is_key_erased(table, &key) => Outcome::Expired,
            LeaderRequest::AuditKey { table, key } if self.has_expired(table, &key) => Outcome::Late,
            LeaderRequest::AuditKey { table, key } => {
                if self.marker(&end_of_seal(self, &(table, key.clone()))).is_some() {
                    Outcome::Late
                } else if was_sealed(self, self.disk.keys.partition(&key), table, &key) {
                    Outcome::Sealed
                } else if let Some(Marker::Expiring(token)) = self.marker(&decision_of(self, &(table, key.clone()))) {
                    Outcome::InDoubt { table, key, token: token.0 }
                } else {
                    Outcome::Done
                }
            }
            _ => unreachable!("an audit asks nothing else"),
        }
    }

    pub fn list_verdicts(
        &self,
        hashes: Hashes,
        with_seals: bool,
        other_locks: impl Fn(&Hashes) -> Vec<ListedLock>,
        is_locked: impl Fn(&ListedLock) -> bool,
    ) -> Outcome {
        let is_wanted = |key: &[u8], _, value: &[u8]| match split(Space::Group, key) {
            _ if value.is_empty() => false,
            Some((_, [Name::SEALED | Name::LOCK, ..])) => with_seals,
            Some((_, [Name::MARKER, ..])) => match decode(value) {
                Marker::Erased(_) | Marker::ErasedAt(..) => true,
                Marker::Sealed | Marker::Expired(..) | Marker::Expiring(_) => with_seals,
                Marker::Gone | Marker::Condemned(_) | Marker::ErasedInNamedStates(_) | Marker::ErasedAndSpared(_) => {
                    false
                }
            },
            _ => false,
        };
        let hashes = hashes.start..hashes.end.min(hashes.start + self.disk.hashes_per_search());
        let (found, end) = self.disk.cache.search_hashes(Space::Group, hashes.clone(), BYTES_PER_PAGE, is_wanted);
        let mut verdicts = Vec::new();
        let mut locks = if with_seals { other_locks(&(hashes.start..end)) } else { Vec::new() };
        for key in found {
            match split(Space::Group, &key) {
                // The key may be of another partition than the workflow that sealed it.
                Some((table, [Name::SEALED, name @ ..])) => {
                    match try_decode(name).map(|own| ListedLock { home: partition_of(&key), table, key: own }) {
                        // The replica learns of an operator's mark once the lock has gone.
                        Some(lock) if is_locked(&lock) => locks.push(lock),
                        Some(it) => verdicts.push(verdict_of_seal(self.disk, &self.disk.keys.lattice(table, &it.key))),
                        None => {}
                    }
                }
                Some((_, [Name::LOCK, ..])) => locks.extend(stored_lock(&key)),
                _ => {
                    let marker: Marker = decode(&self.disk.cache.get_uncached(&key));
                    let verdict = marker.tombstone().unwrap_or_else(|| in_space(Space::Lattice, &key));
                    verdicts.extend(marker.condemning_token().map(|token| verdict_of_fence(&verdict, token)));
                    verdicts.push(verdict);
                }
            }
        }
        let verdicts = verdicts.iter().map(|it| Bytes::from(&it[..]));
        Outcome::Values(vec![Some(encode(&(Vec::from_iter(verdicts), end, locks)).into())])
    }
}
