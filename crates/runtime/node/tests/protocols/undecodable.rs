//! Stored data that does not decode stops the node. It is never skipped, and no peer can put it there.

use std::cell::Cell;
use std::rc::Rc;

use becalm_node::{NodeId, SECOND, expect_panics};

use crate::cluster::{Cluster, Data, FLOWS, SETS};
use crate::suspension::{begin, cramped, suspended};

/// The first byte of a stored key, and the first of the name that follows its hash and its table.
type Kind = (u8, u8);
const LOCK: Kind = (2, 5);
const JOURNAL: Kind = (2, 4);
const REMINDER: Kind = (2, 7);
const LATTICE_K: Kind = (1, b'k');

/// A cluster in which a suspended workflow holds the key `stuck` at its call. Its nodes contain panics, as real ones do.
fn with_a_suspended_call() -> Cluster {
    expect_panics();
    let mut cluster = cramped(1);
    cluster.stuck = Some("stuck");
    begin(&mut cluster, ["buy stuck 1".into()].into_iter());
    assert_eq!(suspended(&cluster), 1);
    cluster
}

/// A cluster whose last checkpoints have the key `k`.
fn with_a_stored_key() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.ask("add k precious");
    (0..40).for_each(|n| _ = cluster.ask(&format!("add other{n} x")));
    cluster
}

fn restart_after(cluster: &mut Cluster, nodes: [NodeId; 3], edit: impl Fn(&mut Data)) {
    let data = nodes.map(|node| cluster.data(node));
    nodes.into_iter().for_each(|node| cluster.kill(node));
    for (node, mut data) in nodes.into_iter().zip(data) {
        edit(&mut data);
        cluster.restart_with(node, data);
    }
    cluster.wait(20 * SECOND);
}

/// Edits the stored values of a kind, of which there must be one.
fn each(kind: Kind, edit: fn(&mut Vec<u8>)) -> impl Fn(&mut Data) {
    move |data| {
        let values = data.store.iter_mut().filter(|(key, _)| key.len() > 7 && (key[0], key[7]) == kind);
        assert!(values.map(|(_, value)| edit(value)).count() > 0, "the store has no such key");
    }
}

#[test]
#[should_panic(expected = "stored data does not decode")]
fn a_lock_that_does_not_decode_does_not_let_its_key_be_sealed_again() {
    let mut cluster = with_a_suspended_call();
    restart_after(&mut cluster, FLOWS, each(LOCK, |lock| *lock.last_mut().unwrap() = 99));
    cluster.ask("buy stuck 2");
}

#[test]
#[should_panic(expected = "stored data does not decode")]
fn a_journal_whose_last_entry_does_not_decode_is_not_replayed_without_it() {
    let mut cluster = with_a_suspended_call();
    restart_after(&mut cluster, FLOWS, each(JOURNAL, |journal| *journal.last_mut().unwrap() = 99));
}

#[test]
#[should_panic(expected = "stored data does not decode")]
fn a_value_with_more_fields_than_this_release_knows_is_not_read_without_them() {
    let mut cluster = with_a_suspended_call();
    restart_after(&mut cluster, FLOWS, each(LOCK, |lock| lock.push(0)));
    cluster.ask("buy stuck 2");
}

#[test]
#[should_panic(expected = "stored data does not decode")]
fn a_lattices_value_that_does_not_decode_is_not_read_as_empty() {
    let mut cluster = with_a_stored_key();
    restart_after(&mut cluster, SETS, each(LATTICE_K, |value| *value = vec![0xff]));
    cluster.ask("read k");
}

#[test]
#[should_panic(expected = "stored data does not decode")]
fn a_fact_that_does_not_decode_is_not_passed_over_by_a_merge() {
    let mut cluster = with_a_stored_key();
    restart_after(&mut cluster, SETS, each(LATTICE_K, |value| _ = value.pop()));
    cluster.ask("add k z");
}

#[test]
fn no_follower_stores_a_damaged_lock_or_reminder_at_which_it_would_stop_when_it_leads() {
    for kind in [LOCK, REMINDER] {
        let mut cluster = cramped(1);
        cluster.stuck = Some("stuck");
        let struck = Rc::new(Cell::new(0));
        let count = struck.clone();
        // A write is the variant 0, a key's length, the key, a value's length and the value.
        cluster.tamper = Some(Box::new(move |packet| {
            let last_byte_of_value = |at: usize| {
                let [0, length, space, _, _, _, _, _, _, name, ..] = packet[at..] else { return None };
                let value = at + 2 + usize::from(length);
                let size = usize::from(*packet.get(value).filter(|&&size| (space, name) == kind && size > 0)?);
                Some(value + size).filter(|&last| last < packet.len())
            };
            // Both followers are given the damage. The leader's next attempt is whole.
            if let Some(last) = (0..packet.len()).find_map(last_byte_of_value).filter(|_| count.get() < 2) {
                packet[last] = 0xff;
                count.update(|count| count + 1);
            }
        }));
        let leader = cluster.leader(FLOWS);
        cluster.send("buy stuck 1");
        cluster.run_until(|_| struck.get() == 2);
        cluster.wait(SECOND / 2);
        cluster.kill(leader);
        cluster.wait(10 * SECOND);
        assert_eq!(cluster.ask("buy stuck 2"), "Busy");
    }
}
