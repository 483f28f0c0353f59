//! The pacing of the server's driver, around a node whose work takes time.

use becalm_node::pacing::{self, BatchInterval, Intake};
use becalm_node::{Effect, Micros, Node, Time};

pub struct Pacer {
    pacer: pacing::Pacer,
    began: Time,
    pub intake: Intake,
    /// No iteration begins before this, unless a sync cuts the interval short.
    pub sleeps_until: Time,
}

impl Pacer {
    pub fn new(has_only_lattices: bool, is_shared: bool) -> Pacer {
        let pacer = pacing::Pacer::new(BatchInterval::new(None, has_only_lattices), is_shared);
        Pacer { pacer, began: Time::MIN, intake: Intake::default(), sleeps_until: Time::MIN }
    }

    pub fn begin_iteration(&mut self, now: Time) {
        self.began = now;
    }

    /// Takes the batches out of the iteration's `effects`, and adds those whose sync is due.
    pub fn end_iteration(&mut self, now: Time, node: &mut Node, round_trip: Micros, effects: &mut Vec<Effect>) {
        for effect in std::mem::take(effects) {
            match effect {
                Effect::Append { anchor, batch } => self.pacer.sync_interval.hold(anchor, batch),
                other => effects.push(other),
            }
        }
        let due = self.pacer.take_due_batches(now, node);
        effects.extend(due.into_iter().flatten().map(|(anchor, batch)| Effect::Append { anchor, batch }));
        self.pacer.batch_interval.follow(round_trip);
        self.sleeps_until = self.pacer.end_iteration(self.began, now, std::mem::take(&mut self.intake), node);
    }

    pub fn handle_synced(&mut self) {
        if self.pacer.batch_interval.ends_at_a_sync() {
            self.sleeps_until = Time::MIN;
        }
    }

    pub fn next_sync(&self) -> Time {
        self.pacer.sync_interval.next_iteration()
    }
}
