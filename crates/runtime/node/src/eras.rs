//! Eras: how a caller knows that the votes which it has are still on their voters' disks.
//!
//! A replica may vote, go back to an old disk, and take from its peers what it has lost, all while the caller waits for a
//! second vote. A peer that stores the request only after that pull has not passed it on, so the two votes are no majority.
//! A replica therefore begins a new *era* when another process pulls from it, and at each start, since it may have forgotten
//! such a pull. Each header names its sender's era. A vote counts only if the caller had heard of that era before it asked,
//! and otherwise the exchange starts again.
//!
//! A forced write rests on a vote too, so it names its receiver's era as it was then, and is refused in any other.

use crate::NodeId;

/// Each node's era in its last packet, by node id.
#[derive(Default)]
pub struct HeardEras(Vec<u32>);

impl HeardEras {
    pub fn observe(&mut self, node: NodeId, era: u32) {
        let node = node as usize;
        if self.0.len() <= node {
            self.0.resize(node + 1, 0);
        }
        self.0[node] = era;
    }

    /// By replica index.
    pub fn of<const N: usize>(&self, replicas: &[NodeId]) -> [u32; N] {
        std::array::from_fn(|index| replicas.get(index).and_then(|&it| self.0.get(it as usize)).copied().unwrap_or(0))
    }
}
