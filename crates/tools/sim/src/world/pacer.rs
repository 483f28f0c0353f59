//! The pacing of the server's driver, around a node whose work takes time.

use becalm_node::pacing::{BatchInterval, EpochLength, Intake, SyncInterval};
use becalm_node::{Effect, Micros, Node, Time};

pub struct Pacer {
    batch_interval: BatchInterval,
    sync_interval: SyncInterval,
    epoch_length: EpochLength,
    is_shared: bool,
    began: Time,
    pub intake: Intake,
    /// No iteration begins before this, unless a sync has ended.
    pub sleeps_until: Time,
}

impl Pacer {
    pub fn new(has_only_lattices: bool, is_shared: bool) -> Pacer {
        Pacer {
            batch_interval: BatchInterval::new(None, has_only_lattices),
            sync_interval: SyncInterval::default(),
            epoch_length: EpochLength::default(),
            is_shared,
            began: Time::MIN,
            intake: Intake::default(),
            sleeps_until: Time::MIN,
        }
    }

    pub fn begin_iteration(&mut self, now: Time, node: &mut Node) {
        self.began = now;
        node.space_proposals(self.batch_interval.between_proposals(self.is_shared));
        node.keep_epochs(self.epoch_length.current);
    }

    /// Takes the batches out of the iteration's `effects`, and adds those whose sync is due.
    pub fn end_iteration(&mut self, now: Time, node: &Node, round_trip: Micros, effects: &mut Vec<Effect>) {
        for effect in std::mem::take(effects) {
            match effect {
                Effect::Append { anchor, batch } => self.sync_interval.hold(anchor, batch),
                other => effects.push(other),
            }
        }
        if !node.expects_entries() {
            let due = self.sync_interval.take_due(now, self.batch_interval.current());
            effects.extend(due.into_iter().flatten().map(|(anchor, batch)| Effect::Append { anchor, batch }));
        }
        self.batch_interval.follow(round_trip);
        let intake = std::mem::take(&mut self.intake);
        let earliest = self.batch_interval.next_iteration(self.began, now, intake, node.leads_alone());
        self.epoch_length.end_iteration(self.began, now, node.has_several_groups() && self.batch_interval.is_full());
        self.sleeps_until = earliest.min(node.next_epoch());
    }

    pub fn next_sync(&self) -> Time {
        self.sync_interval.next_iteration()
    }
}
