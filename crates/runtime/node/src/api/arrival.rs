//! What a gateway gives to a request's parameters `from now` and `from random`.

use sha2::{Digest, Sha256};

/// What a flow has been given, from which the reference interpreter can run it again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Supplied {
    /// In milliseconds since 1970.
    pub now: Option<i64>,
    pub ids: Vec<String>,
}

/// A UUID that follows from the cluster's seed and the event. So a request that a restore has forgotten gets the same one
/// again, and a call that sends it matches its idempotency key. This is part of the format of stored data.
pub(super) fn id(seed: u64, event: &[u8]) -> String {
    let hash = Sha256::new().chain_update(b"becalm random").chain_update(seed.to_be_bytes()).chain_update(event);
    uuid(u128::from_be_bytes(*hash.finalize().first_chunk().expect("it has 32 bytes")))
}

/// These bits, but for the six that say that it is of version 4.
pub fn uuid(bits: u128) -> String {
    let hex = format!("{:032x}", bits & !(0xF << 76 | 0x3 << 62) | 0x4 << 76 | 0x2 << 62);
    [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
}
