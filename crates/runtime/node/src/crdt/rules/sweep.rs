//! Makes rules run again on every key, once a shard that they merge into may have forgotten what they saved there.
//!
//! A forced recovery forgets facts whose causes live on in other shards, and no later change would derive them again.
//! A saved fact is lost only with all of the majority that acknowledged it. So when a majority of a target shard has
//! new incarnations, a *sweep* goes through this replica's keys, and lists each for its rules to run on all of it.
//!
//! This state is checkpointed with the backlog, and is not logged. A crash can only make a sweep go back.

use std::collections::BTreeSet;

use super::spilled::next_look;
use crate::env::Env;
use crate::last_seen::RollbackDetector;
use crate::sim_hooks::covered;
use crate::storage::Disk;
use crate::storage::key::Space;
pub use crate::stored::SavedSweep;
use crate::wire::Message;
use crate::{Bytes, Micros, NodeId, Rule, SECOND, Shard, Time};

const PING_EVERY: Micros = SECOND;

pub struct Sweep {
    pub saved: SavedSweep,
    /// The shards of the roles that the rules merge into.
    targets: Vec<Shard>,
    /// The replicas of those shards, but for this node's own, in the order in which they are pinged.
    strangers: Vec<NodeId>,
    ping_at: Time,
}

impl Sweep {
    pub fn recover(env: &Env, rules: &[&Rule], mut saved: SavedSweep) -> Sweep {
        crate::lineage::extend_baseline(&env.config.layout, &mut saved.baseline);
        let is_target =
            |&shard: &Shard| rules.iter().any(|it| env.config.layout.hosts(shard, env.known_table(it.target).role));
        let targets = Vec::from_iter(env.config.layout.shards().filter(is_target));
        let others = targets.iter().map(|&shard| env.replicas(shard)).filter(|it| !it.contains(&env.config.node));
        // Each shard has a turn before any has a second.
        let by_index = BTreeSet::from_iter(others.flat_map(|replicas| replicas.iter().copied().enumerate()));
        Sweep { saved, strangers: by_index.into_iter().map(|(_, node)| node).collect(), targets, ping_at: env.now }
    }

    /// Begins a sweep if a target has changed. Incarnations are learnt from packets, of which an idle replica would get
    /// none, so it also pings its targets in turn.
    pub fn watch_targets(&mut self, env: &mut Env, disk: &Disk, observed: &RollbackDetector) {
        let is_due = env.now >= self.ping_at;
        if is_due || observed.has_unlogged() {
            for &shard in &self.targets {
                self.saved.review(env.replicas(shard), disk, observed);
            }
        }
        if is_due {
            self.ping_at = env.now + PING_EVERY;
            if let Some(&node) = self.strangers.first() {
                env.outbox.send(node, &Message::Ping);
                self.strangers.rotate_left(1);
            }
        }
    }

    pub fn is_under_way(&self) -> bool {
        self.saved.next_hash.is_some()
    }

    /// The next keys of the lattices, which take about `budget` bytes with their values. There may be none in this look.
    pub fn take(&mut self, disk: &Disk, budget: usize) -> Vec<Bytes> {
        let Some(from) = self.saved.next_hash else { return Vec::new() };
        let (entries, end) = disk.cache.scan_hashes(Space::Lattice, next_look(disk.keys, from), budget);
        self.saved.next_hash = Some(end).filter(|end| disk.keys.hashes().contains(end));
        entries.into_iter().map(|(key, _)| key).collect()
    }
}

impl SavedSweep {
    fn review(&mut self, replicas: &[NodeId], disk: &Disk, observed: &RollbackDetector) {
        if observed.take_renewal(replicas, &mut self.baseline) {
            covered("rules began a sweep");
            self.next_hash = Some(disk.keys.hashes().start);
        }
    }
}
