//! How a host paces its node: when it begins an iteration, when it syncs the log, and whether leaders keep epochs.
//!
//! These read no clock, so the server and the simulator share them.

mod batch_interval;
mod epoch_length;
mod sync_interval;

pub use batch_interval::{BatchInterval, Intake};
use epoch_length::EpochLength;
pub use sync_interval::SyncInterval;

use crate::{Anchor, Micros, Node, Time};

pub struct Pacer {
    pub batch_interval: BatchInterval,
    pub sync_interval: SyncInterval,
    epoch_length: EpochLength,
    /// Whether several roles share the node.
    is_shared: bool,
}

impl Pacer {
    pub fn new(batch_interval: BatchInterval, is_shared: bool) -> Pacer {
        Pacer {
            batch_interval,
            sync_interval: SyncInterval::default(),
            epoch_length: EpochLength::default(),
            is_shared,
        }
    }

    /// It is zero while the node keeps no epochs.
    pub fn epoch_length(&self) -> Micros {
        self.epoch_length.current
    }

    /// Is called once in each iteration, after the node's batches have been held. Returns those to sync now.
    pub fn take_due_batches(&mut self, now: Time, node: &Node) -> Option<Vec<(Anchor, Vec<u8>)>> {
        if node.expects_entries() { None } else { self.sync_interval.take_due(now, self.batch_interval.current()) }
    }

    /// Records an iteration that `began` and is over `now`, and sets the pace of the node's leaders. Returns the earliest start of
    /// the next.
    pub fn end_iteration(&mut self, began: Time, now: Time, intake: Intake, node: &mut Node) -> Time {
        let earliest = self.batch_interval.next_iteration(began, now, intake, node.leads_alone());
        self.epoch_length.end_iteration(began, now, node.has_several_groups() && self.batch_interval.is_full());
        node.keep_epochs(self.epoch_length.current);
        node.space_proposals(self.batch_interval.between_proposals(self.is_shared));
        // Aligned iterations keep the leaders of a shard in step already, so an epoch can wait for the next.
        if self.batch_interval.is_aligned() { earliest } else { earliest.min(node.next_epoch()) }
    }
}
