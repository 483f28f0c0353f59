//! The functions whose results must never change, in any format, since no conversion could reach what depends on them.
//! Each spells out its own input, so a change to a stored type or to the layout of keys leaves it alone.
//!
//! The tests have the values that commit 6791b508 gave. Never record them again.

use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::journal::SecretDigest;
use crate::bytes::put_varint;
use crate::{StepId, Verdict};

/// A request as its `once` knows it.
#[derive(Clone, Copy)]
pub struct RequestName<'a> {
    /// The step of the `once`.
    pub once: StepId,
    pub key: &'a [u8],
    pub identity: &'a [u8],
}

/// Places a key: its partition is the first 14 bits of this. Another function would hide every key in the wrong shard.
pub fn hash_key(seed: u64, key: &[u8]) -> u32 {
    xxh3_64_with_seed(key, seed) as u32
}

/// Derives a call's idempotency key from the cluster, the request's identity and the step alone, so that every leader
/// gets the same one. Clients choose identities, so the hash must be one that they cannot make collide.
///
/// Another function would have every call in flight carried out a second time. The request is spelt as format 18 spelt
/// the stored key of its answer.
pub fn idempotency_key(cluster: &str, seed: u64, request: RequestName, call: StepId) -> String {
    const LOW_BITS: u32 = (1 << 18) - 1;
    let mut name = Vec::with_capacity(request.key.len() + request.identity.len() + 16);
    name.push(2);
    put_varint(&mut name, request.once.into());
    put_bytes(&mut name, request.key);
    put_bytes(&mut name, request.identity);
    let place = (hash_key(seed, request.key) & !LOW_BITS) | (hash_key(seed, &name) & LOW_BITS);
    let parts = [cluster.as_bytes(), &[0], &call.to_le_bytes(), &[2], &place.to_be_bytes(), &[0, 0], &name];
    hex(&parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize()[..16])
}

/// Tells one settlement of a workflow from another that it might have made. A sealed key keeps it, and by that a workflow
/// knows its own commit after a forced recovery.
pub fn decision_digest(holds: &[(StepId, Verdict)]) -> u64 {
    let mut bytes = Vec::with_capacity(1024);
    put_varint(&mut bytes, holds.len() as u64);
    for (step, verdict) in holds {
        put_varint(&mut bytes, (*step).into());
        match verdict {
            Verdict::Commit { payload } => {
                bytes.push(0);
                put_bytes(&mut bytes, payload);
            }
            Verdict::Release => bytes.push(1),
        }
    }
    xxh3_64(&bytes)
}

/// Stands for a service's key or account in a journal. Another function would withhold every call in flight.
pub fn secret_digest(seed: u64, service: &str, secret: &str) -> SecretDigest {
    let mut bytes = Vec::new();
    put_varint(&mut bytes, seed);
    put_bytes(&mut bytes, service.as_bytes());
    put_bytes(&mut bytes, secret.as_bytes());
    *Sha256::digest(bytes).first_chunk().expect("a hash is longer than a digest")
}

/// Stands for a name that has expired. Another function would bring back every such key, and run its requests again. It is
/// keyed, so it says nothing of the name, and no client can make two collide.
pub fn name_digest(seed: u64, table: u16, name: &[u8]) -> [u8; 32] {
    [&seed.to_le_bytes(), &table.to_be_bytes()[..], name]
        .iter()
        .fold(Sha256::new(), Sha256::chain_update)
        .finalize()
        .into()
}

fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

pub fn hex(bytes: &[u8]) -> String {
    let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    let mut text = String::with_capacity(2 * bytes.len());
    text.extend(digits.map(|digit| char::from(b"0123456789abcdef"[digit as usize])));
    text
}

#[cfg(test)]
mod tests;
