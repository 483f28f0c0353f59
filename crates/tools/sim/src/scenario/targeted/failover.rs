//! The theme in which leaders change without an election timeout: by hints, for slow or full disks, and by draining.

use becalm_node::{MILLISECOND, SECOND};

use super::Builder;
use crate::scenario::{FaultKind, Victim};

impl Builder<'_> {
    pub(super) fn change_leaders(&mut self) {
        self.requests(2 * SECOND, 8 * SECOND, None);
        if self.random.chance(0.5) {
            self.background();
        } else {
            self.fair_weather();
        }
        for _ in 0..self.random.pick(&[2, 6, 16]) {
            let (shard, at) = (self.random.pick(&self.shards), self.moment());
            let (node, lasts) = (self.some_replicas()[0], self.random.span(10 * MILLISECOND, 3 * SECOND));
            let victim = if self.random.chance(0.7) { Victim::Leader(shard) } else { Victim::Node(node) };
            match self.random.below(5) {
                0 => self.add(at, lasts, FaultKind::Hint { victim, dies: true }),
                1 => self.add(at, lasts, FaultKind::Hint { victim, dies: false }),
                2 => self.add(at, lasts, FaultKind::Drain(victim)),
                3 => self.add(at, lasts, FaultKind::DiskRunsLow(node)),
                // A slow disk is one that stalls again and again.
                _ => {
                    let stall = self.random.span(50 * MILLISECOND, 400 * MILLISECOND);
                    for at in (at..self.fault_phase.lasts.min(at + SECOND + lasts)).step_by(stall as usize) {
                        self.add(at, stall, FaultKind::DiskStalls(Victim::Node(node)));
                    }
                }
            }
        }
    }
}
