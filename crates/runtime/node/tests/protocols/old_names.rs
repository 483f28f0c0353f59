//! Recorded disks of clusters whose takes and folds are named by their workflows' group, as in formats 18 and 19.
//!
//! No release writes such names any more, so the files must never change. Each cluster runs the usual program.

use std::collections::BTreeMap;

use becalm_node::{Anchor, Incarnation, Micros, NodeId, Position};
use serde_bytes::ByteBuf;

use crate::cluster::{Cluster, Data, FLOWS, GATE, UNITS};

/// A replica's anchor, its store, the position of that, and its log.
type Disk = ((u64, u64), BTreeMap<ByteBuf, ByteBuf>, u64, BTreeMap<u64, ByteBuf>);

/// Starts every node on its recorded disk, at the time of the recording. `prepare` comes before the starts.
fn start_on(name: &str, prepare: impl FnOnce(&mut Cluster)) -> Cluster {
    let recording = std::fs::read(format!("tests/protocols/old_names/{name}.bin")).unwrap();
    let (now, disks): (Micros, BTreeMap<NodeId, Disk>) = postcard::from_bytes(&recording).unwrap();
    let mut cluster = Cluster::blank(|_| {});
    cluster.now = now;
    prepare(&mut cluster);
    for (node, ((incarnation, position), store, checkpoint, log)) in disks {
        let store = store.into_iter().map(|(key, value)| (key.into_vec(), value.into_vec())).collect();
        let log = log.into_iter().map(|(position, batch)| (Position(position), batch.into_vec())).collect();
        cluster.anchors.insert(node, Anchor { incarnation: Incarnation(incarnation), position: Position(position) });
        cluster.restart_with(node, Data { store, checkpoint: Position(checkpoint), log, ..Data::default() });
    }
    cluster.start(GATE);
    cluster
}

/// `book old 1` has taken one of three units a second ago, and has not heard so.
pub fn with_an_unanswered_take() -> Cluster {
    start_on("unanswered_take", |_| {})
}

/// `book old 1` has taken one of three units a second ago, and waits for `go` in the key `old`.
pub fn with_a_held_take() -> Cluster {
    start_on("held_take", |_| {})
}

/// `book forgotten 1` holds the only unit, and has been unknown to the last of `FLOWS` for 3 s. That is still cut off.
pub fn with_a_take_that_a_replica_lacks() -> Cluster {
    start_on("lacked_take", |cluster| _ = cluster.cut_off.insert(FLOWS[2]))
}

/// Likewise, but `book known 1` holds a second unit, which every replica knows. Each waited for 1 s, or until it was suspended.
pub fn with_a_known_take_and_one_that_a_replica_lacks(are_suspended: bool) -> Cluster {
    let name = if are_suspended { "two_suspended_takes" } else { "two_takes" };
    start_on(name, |cluster| _ = cluster.cut_off.insert(FLOWS[2]))
}

/// What [`crate::partitions::with_suspended_folds`] makes, with 300 folds.
pub fn with_suspended_folds() -> Cluster {
    start_on("suspended_folds", |cluster| {
        cluster.disconnect(&UNITS, &FLOWS);
        cluster.disconnect(&FLOWS, &UNITS);
        cluster.tune = Some(|tuning| tuning.flow_bytes = 8 * 4096);
    })
}
