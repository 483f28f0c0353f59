//! A small, fixed share of what `verify/fuzz/fuzz_targets/packets.rs` does: a peer's damaged packet never stops a node.

use std::cell::Cell;
use std::rc::Rc;

use becalm_node::{Cx, Flow, Op, Program, SECOND, WaitsFor};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::{Cluster, Data, FLOWS, UNITS};
use crate::edits::run;
use crate::program::{role, show};
use crate::stocked;

#[test]
fn no_node_panics_at_a_damaged_packet_or_at_what_it_logged_from_one() {
    for seed in 0..300u64 {
        let (mut cluster, packets) = (stocked(1), Cell::new(0));
        cluster.stuck = Some("k");
        cluster.tamper = Some(Box::new(move |packet| {
            let random = xxh3_64(&(seed << 32 | packets.replace(packets.get() + 1)).to_le_bytes()) as usize;
            // Damage can set two nodes arguing for ever, and here packets take no time.
            if packets.get() > 5_000 {
                packet.clear();
            } else if packets.get() < 200 && random.is_multiple_of(5) {
                // The header is left alone, or most of the damage would only end incarnations.
                let at = (random >> 8) % (packet.len() - usize::from(packet[packet.len() - 1]));
                packet[at] = [0, 1, packet[at].wrapping_add(1), (random >> 40) as u8][random >> 62];
            }
        }));
        _ = ["buy k 1", "increment u 2", "buy j 1"].map(|request| cluster.send(request));
        cluster.wait(SECOND / 2);
        cluster.kill(FLOWS[0]);
        cluster.kill(UNITS[0]);
        cluster.wait(2 * SECOND);
        _ = ["buy j 1", "count u"].map(|request| cluster.send(request));
        cluster.wait(SECOND / 2);
    }
}

/// Runs `scene` once for each way of damaging one byte of one packet: the first that has `needle` in it.
fn with_each_byte_damaged(prepare: fn() -> Cluster, needle: &'static [u8], scene: fn(&mut Cluster)) {
    for at in 0.. {
        let is_struck = Rc::new(Cell::new(false));
        for damage in [|_| 0, |byte: u8| byte.wrapping_add(1)] {
            let (mut cluster, is_struck, mut is_first) = (prepare(), is_struck.clone(), true);
            cluster.tamper = Some(Box::new(move |packet| {
                let messages = packet.len() - 1 - usize::from(packet[packet.len() - 1]);
                if packet.windows(needle.len()).any(|it| it == needle) && std::mem::take(&mut is_first) && at < messages
                {
                    packet[at] = damage(packet[at]);
                    is_struck.set(true);
                }
            }));
            scene(&mut cluster);
        }
        if !is_struck.get() {
            return assert!(at > needle.len(), "no packet had the marker");
        }
    }
}

#[test]
fn no_member_panics_at_a_snapshot_with_any_byte_damaged_or_when_it_comes_to_lead() {
    let prepare = || {
        let mut cluster = Cluster::tuned(|tuning| tuning.chunk_bytes = 10_000);
        assert_eq!(cluster.ask("increment u marker"), "Done");
        cluster
    };
    with_each_byte_damaged(prepare, b"marker", |cluster| {
        cluster.restart_with(UNITS[1], Data::default());
        cluster.wait(2 * SECOND);
        cluster.kill(UNITS[0]);
        cluster.send("count u");
        cluster.wait(2 * SECOND);
    });
}

#[test]
fn no_member_panics_at_an_ordered_value_with_any_byte_of_its_entry_damaged() {
    // The stored value: its length, and in that the word's length and the word.
    with_each_byte_damaged(Cluster::new, b"\x05\x04word", |cluster| {
        cluster.ask("say word");
        cluster.kill(UNITS[0]);
        cluster.send("hear word");
        cluster.wait(2 * SECOND);
    });
}

#[test]
fn a_journal_with_a_call_that_the_flow_does_not_ask_for_blocks_one_workflow_and_stops_no_node() {
    /// Under the version of the usual program, this reads at the step where that one calls.
    static READS_INSTEAD: Program = role(1, &[(30, 1, read)]);
    fn read(cx: Cx, _: &[u8]) -> Flow {
        Box::pin(async move { show(cx.perform(31, Op::Read { table: 0, keys: Vec::new(), may_give_up: false }).await) })
    }
    let mut cluster = Cluster::new();
    cluster.stuck = Some("k");
    cluster.send("order k 1");
    cluster.wait(SECOND);
    run(&mut cluster, Some(&READS_INSTEAD));
    let workflows = cluster.workflows(cluster.leader(FLOWS));
    assert_eq!(Vec::from_iter(workflows.iter().map(|it| it.waits_for)), [WaitsFor::Program]);
}
