//! Ten nodes go through every protocol while the input damages their packets.
//!
//! Damage can also turn a message into a well-formed lie, such as that an entry is committed. A node may then give a
//! wrong answer, since it trusts its peers, but any panic is a bug.

#![no_main]

#[allow(dead_code)]
#[path = "../../../crates/runtime/node/tests/protocols/cluster.rs"]
mod cluster;
#[path = "../../../crates/runtime/node/tests/protocols/program.rs"]
#[allow(dead_code)]
mod program;
#[allow(dead_code)]
#[path = "../../../crates/runtime/node/tests/protocols/resolving.rs"]
mod resolving;

use std::alloc::{GlobalAlloc, Layout, System};

use becalm_node::{MILLISECOND, SECOND};
use cluster::{Cluster, Data, FLOWS, SETS, UNITS};
use libfuzzer_sys::fuzz_target;

/// Ten times as many as an undamaged run has. A lie can set two nodes arguing, and here packets take no time.
const MOST_PACKETS: usize = 12_000;

/// No packet here is over a few kilobytes.
const LARGEST_ALLOCATION: usize = 32 << 20;

struct Modest;

// SAFETY: it is the system's allocator, but for failing more often.
unsafe impl GlobalAlloc for Modest {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > LARGEST_ALLOCATION { std::ptr::null_mut() } else { unsafe { System.alloc(layout) } }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Modest = Modest;

// Four bytes make an edit: how many packets to let by first, where, how, and with what.
fuzz_target!(|bytes: &[u8]| {
    let mut edits: Vec<[u8; 4]> = bytes.as_chunks().0.iter().rev().copied().collect();
    let (mut cluster, mut packets) = (Cluster::new(), 0);
    cluster.tamper = Some(Box::new(move |packet| {
        packets += 1;
        if packets > MOST_PACKETS {
            return packet.clear();
        }
        while let Some(edit) = edits.pop_if(|[wait, ..]| *wait == 0) {
            damage(packet, edit);
        }
        edits.last_mut().into_iter().for_each(|[wait, ..]| *wait -= 1);
    }));
    play(&mut cluster);
});

fn damage(packet: &mut Vec<u8>, [_, at, how, byte]: [u8; 4]) {
    let at = (usize::from(at) + 256 * usize::from(how / 8)) % (packet.len() + 1);
    let end = |length: u8| packet.len().min(at + usize::from(length));
    let (range, new) = match how % 8 {
        0 | 1 => (at..end(1), vec![byte]),
        2 => (at..end(1), vec![byte % 8]),
        3 => (at..at, vec![byte]),
        4 => (at..end(byte % 16), vec![]),
        5 => (at..at, packet[at..end(byte)].to_vec()),
        // A large number, as the wire writes it.
        6 => (at..end(1), [vec![0xFF; usize::from(byte % 10)], vec![1]].concat()),
        _ => (at..end(1), packet[at..end(1)].iter().map(|old| old ^ 1 << (byte % 8)).collect()),
    };
    packet.splice(range, new);
}

/// Sends requests through partitions, lost disks and restarts. It waits for no answer, since damage may cost any of
/// them.
fn play(cluster: &mut Cluster) {
    let work = |cluster: &mut Cluster, key: &str| {
        for command in ["increment u K", "add K a", "add K b", "read K", "buy K 1", "add K c", "count u", "read K"] {
            cluster.send(&command.replace('K', key));
            cluster.wait(5 * MILLISECOND);
        }
    };
    let isolated = [SETS[2], cluster.leader(FLOWS), cluster.leader(UNITS)];
    work(cluster, "first");
    cluster.cut_off.extend(isolated);
    cluster.wait(SECOND);
    work(cluster, "second");
    cluster.cut_off.clear();
    cluster.wait(SECOND);
    [SETS[0], FLOWS[1], UNITS[1]].into_iter().for_each(|node| cluster.restart_with(node, Data::default()));
    work(cluster, "third");
    cluster.wait(SECOND);
    // What was stored must also be fit to start from.
    [SETS, FLOWS, UNITS].concat().into_iter().for_each(|node| cluster.start(node));
    work(cluster, "first");
}
