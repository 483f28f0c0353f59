//! Eras: how a caller knows that the votes which it has are still on their voters' disks.
//!
//! A replica may vote, go back to an old disk, and take from its peers what it has lost, all while the caller waits for a
//! second vote. A peer that stores the request only after that pull has not passed it on, so the two votes are no majority.
//! A replica therefore begins a new *era* when another process pulls from it, and at each start, since it may have forgotten
//! such a pull. Each header names its sender's era. A vote counts only if the caller had heard of that era before it asked,
//! and otherwise the exchange starts again.

use crate::NodeId;

/// How many changes of era a node had heard of at some moment.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EraChanges(u32);

#[derive(Default)]
pub struct Eras {
    /// Each node's era in its last packet, and the change that brought it, by node id.
    heard: Vec<(u32, EraChanges)>,
    changes: EraChanges,
}

impl Eras {
    pub fn observe(&mut self, node: NodeId, era: u32) {
        let node = node as usize;
        if self.heard.len() <= node {
            self.heard.resize(node + 1, Default::default());
        }
        if self.heard[node].0 != era {
            self.changes.0 += 1;
            self.heard[node] = (era, self.changes);
        }
    }

    pub fn changes(&self) -> EraChanges {
        self.changes
    }

    pub fn has_changed_since(&self, node: NodeId, then: EraChanges) -> bool {
        self.heard.get(node as usize).is_some_and(|&(_, change)| change > then)
    }
}
