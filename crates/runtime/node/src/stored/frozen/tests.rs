//! What commit 6791b508 computed. If one of these tests fails, the code is wrong, and not the value.

use super::*;

const SEED: u64 = 0x0123_4567_89ab_cdef;
const LONG: &[u8] = &[b'k'; 200];

#[test]
fn idempotency_keys_never_change() {
    let key = |cluster, seed, once, key, identity, call| {
        idempotency_key(cluster, seed, RequestName { once, key, identity }, call)
    };
    assert_eq!(key("shop", 0, 0, b"", b"", 0), "b773796ddc76c19f9e48fe76adfc1e04");
    assert_eq!(key("shop", SEED, 3_000_000_000, b"c1\0", b"k1\0", 77), "ac6d412799586a78f7c1d2a205f81c3b");
    assert_eq!(key("", u64::MAX, 128, LONG, b"\xff", u32::MAX), "f19f69ef9e4c71e65aa95dcd1ae3cc81");
}

#[test]
fn the_hashes_that_place_keys_never_change() {
    let hashes = [hash_key(0, b""), hash_key(SEED, b"c1\0"), hash_key(u64::MAX, LONG)];
    assert_eq!(hashes, [0x38d3_94c2, 0x6a61_d166, 0x5f7f_44f5]);
}

#[test]
fn the_digests_of_decisions_never_change() {
    let commit = |payload: &[u8]| Verdict::Commit { payload: payload.into() };
    assert_eq!(decision_digest(&[]), 0xc44b_dff4_074e_ecdb);
    assert_eq!(decision_digest(&[(1, Verdict::Release)]), 0x0236_d868_6262_5904);
    assert_eq!(decision_digest(&[(3_000_000_000, commit(b"")), (7, commit(LONG))]), 0xbe49_21dd_c421_6838);
}

#[test]
fn the_digests_of_secrets_never_change() {
    assert_eq!(secret_digest(SEED, "charge", "sk_test"), [185, 242, 206, 91, 147, 221, 129, 213]);
}

/// This is what format 20 computed.
#[test]
fn the_digests_that_stand_for_expired_names_never_change() {
    assert_eq!(hex(&name_digest(SEED, 2154, b"c1\0")[..10]), "f69b21e387532cc7376e");
}

/// This is what format 21 stores. No fixture has these.
#[test]
fn the_bytes_of_early_answers_and_deadlines_never_change() {
    use crate::bytes::encode;
    use crate::stored::{Answer, journal::JournalEntry};
    use crate::{Op, Outcome, Reply, WorkflowNumber};
    let reply = Reply { status: 202, body: b"{}"[..].into() };
    assert_eq!(encode(&JournalEntry::Deadline(7, 300)), [10, 7, 0xac, 2]);
    assert_eq!(encode(&JournalEntry::Ended(7, Outcome::Late)), [2, 7, 24]);
    assert_eq!(encode(&Op::EarlyAnswer(reply.clone())), *b"\x0b\xca\x01\x02{}");
    assert_eq!(encode(&Answer::Early(WorkflowNumber(9), reply, Vec::new())), *b"\x05\x09\xca\x01\x02{}\x00");
}
