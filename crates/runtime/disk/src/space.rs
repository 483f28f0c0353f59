//! Free space. The node is told that space is low while there is still enough to finish what has begun. If the disk
//! fills all the same, writers wait for space.

use std::io;
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use becalm_cluster::{Cluster, Node};

use super::errors::is_full;
use super::leftovers::Leftovers;
use super::{DiskEvent, DiskState, Options};
use becalm_net::os;

/// How long free space must stay just above the margin before a node resumes.
const STEADY: Duration = Duration::from_secs(10);

/// How many threads are waiting for free space.
#[derive(Default)]
pub struct Waiting(AtomicUsize);

impl DiskState {
    /// Tries `write` until it no longer finds the disk full. A failed attempt must leave things fit for the next.
    pub fn retry_while_full<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let (mut began, mut outcome) = (Instant::now(), write());
        if outcome.as_ref().is_err_and(is_full) {
            tracing::warn!(thread = std::thread::current().name(), "the disk is full; waiting for space");
            self.metrics.waits_for_space.fetch_add(1, Relaxed);
            self.waiting.0.fetch_add(1, Relaxed);
            while outcome.as_ref().is_err_and(is_full) {
                // A long attempt takes what space there is while it lasts, so it must not be made all the time.
                std::thread::sleep(self.options.look_every.max(began.elapsed()));
                (began, outcome) = (Instant::now(), write());
            }
            self.waiting.0.fetch_sub(1, Relaxed);
        }
        outcome
    }

    /// Measures the free space, and tells the node when it becomes low or stops being low, until the sender of `closed`
    /// is dropped.
    pub fn monitor_space(&self, closed: &Receiver<()>) {
        let mut shortage = Shortage::default();
        loop {
            // A quota, or a lack of inodes, shows only in a write that fails.
            let low = self.is_short(&mut shortage) || self.waiting.0.load(Relaxed) > 0;
            self.tree.conditions.is_low_on_space.store(low, Relaxed);
            if self.is_low.swap(low, Relaxed) != low {
                let (free, margin) = (self.metrics.free_bytes.load(Relaxed), self.metrics.margin_bytes.load(Relaxed));
                let what = if low { "is nearly full; new writes are refused" } else { "has space again" };
                tracing::warn!(free, margin, "the disk {what}");
                self.post(DiskEvent::Space { low });
            }
            self.metrics.damaged.store(self.folder.aside.exists().into(), Relaxed);
            self.metrics.leftovers.store(Leftovers::of(&self.options.storage.data).exist().into(), Relaxed);
            self.make_room(low);
            if self.options.erased_within.is_some() {
                self.look_for_other_copies();
            }
            if closed.recv_timeout(self.options.look_every) != Err(RecvTimeoutError::Timeout) {
                return;
            }
        }
    }

    /// Deletes data that was set aside, and leftovers, if the node allows it, and there is no room above the margin for as much again.
    /// Waiting until space is low would be too late: a node whose disk is full may not hear from its peers. A node that can
    /// have erased keys needs no such reason once it has caught up, since no purge reaches that data.
    fn make_room(&self, is_low: bool) {
        let incarnation = *self.dispensable.lock().expect("no holder panics");
        let founding = *self.dispensable_leftovers.lock().expect("no holder panics");
        let (free, margin) = (self.metrics.free_bytes.load(Relaxed), self.metrics.margin_bytes.load(Relaxed));
        let lacks_room = |bytes| is_low || self.deletes_to_erase.load(Relaxed) || margin > 0 && free < margin + bytes;
        if let Some(Err(error)) = incarnation.map(|it| self.folder.aside.make_room(it, lacks_room)) {
            tracing::warn!(%error, "cannot delete the data that was set aside");
        }
        let leftovers = Leftovers::of(&self.options.storage.data);
        if let Some(Err(error)) = founding.map(|it| leftovers.make_room(it, lacks_room)) {
            tracing::warn!(%error, "cannot delete the leftovers");
        }
    }

    fn is_short(&self, shortage: &mut Shortage) -> bool {
        let Some((free, capacity)) = os::free_space(&self.options.storage.data) else { return false };
        let margin = margin(&self.options, self.tree.largest_compaction(), capacity);
        self.metrics.free_bytes.store(free, Relaxed);
        self.metrics.margin_bytes.store(margin, Relaxed);
        shortage.update(Instant::now(), free, margin)
    }
}

/// When free space was last below the margin, for as long as that still counts.
#[derive(Default)]
struct Shortage(Option<Instant>);

impl Shortage {
    /// Whether space is short. Resuming takes a quarter more, or a steady spell, so that the node neither changes its mind
    /// with every table nor refuses writes for ever after one dip.
    fn update(&mut self, now: Instant, free: u64, margin: u64) -> bool {
        let still_counts = |&at: &Instant| free < margin + margin / 4 && now < at + STEADY;
        self.0 = if free < margin { Some(now) } else { self.0.filter(still_counts) };
        self.0.is_some()
    }
}

/// How many nodes keep data on the machine of `own`. All loopback addresses are one machine, as under `becalm up`.
pub fn nodes_on_disk(cluster: &Cluster, own: &Node) -> u64 {
    let is_local = |node| cluster.machine_of(node).address.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    let beside = cluster.nodes.iter().filter(|node| node.machine == own.machine || is_local(node) && is_local(own));
    beside.filter(|node| node.keeps_data()).count() as u64
}

/// What the nodes on this disk may still write once they refuse new work. Each is taken to be like this one.
fn margin(options: &Options, largest_compaction: u64, capacity: u64) -> u64 {
    // One is being written and the next is gathering, each of up to an eighth of the budget.
    let checkpoints = options.memory as u64 / 4;
    // For the records of the work that is in flight.
    let log = 2 * options.segment_bytes;
    // A disk that is too small for the worst case must still be of use.
    ((checkpoints + log + largest_compaction) * options.nodes_on_disk).min(capacity / 2)
}

#[cfg(test)]
mod tests {
    use becalm_cluster::Machine;
    use serde_json::json;

    use super::*;

    #[test]
    fn a_disk_that_has_dipped_below_its_margin_resumes_once_it_stays_above() {
        let (start, mut shortage) = (Instant::now(), Shortage::default());
        let looks = [(0, 101), (1, 50), (2, 101), (9, 99), (18, 101), (19, 101), (20, 101), (21, 99), (22, 125)];
        let short = looks.map(|(second, free)| shortage.update(start + Duration::from_secs(second), free, 100));
        assert_eq!(short, [false, true, true, true, true, false, false, true, false]);
    }

    #[test]
    fn replicas_share_a_disk_if_they_share_a_machine_or_loopback() {
        let cluster = |addresses: [&str; 2]| {
            let mut cluster: Cluster =
                serde_json::from_str(r#"{"name": "test", "version": 1, "machine": [], "node": []}"#).unwrap();
            for (name, address) in ["near", "far"].into_iter().zip(addresses) {
                cluster.machines.push(Machine {
                    name: name.into(),
                    address: address.into(),
                    zone: name.into(),
                    cores: None,
                });
            }
            for (role, machine) in [("store", "near"), ("store", "near"), ("gateway", "near"), ("store", "far")] {
                let node = json!({ "name": "any", "role": role, "machine": machine, "peer_port": 1, "admin_port": 2 });
                cluster.nodes.push(serde_json::from_value(node).unwrap());
            }
            nodes_on_disk(&cluster, &cluster.nodes[0])
        };
        let pairs = [["10.0.0.1", "10.0.0.2"], ["127.0.0.1", "10.0.0.2"], ["127.0.0.1", "127.0.0.2"]];
        assert_eq!(pairs.map(cluster), [2, 2, 3]);
    }
}
