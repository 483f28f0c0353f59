//! Which work gives way on a node that coordinated and uncoordinated roles share: new workflows do, before requests to lattices.
//!
//! Credits cannot decide this. A workflow gives its credit back once it is admitted, and nearly all of its cost comes
//! later. So a node that is short of time tells its callers to keep new workflows back, unless these have had no more than
//! their share. They then wait where they can still be refused for nothing.

use crate::{MILLISECOND, Micros, SECOND, Time};

/// The share of workflows, as a leaky bucket: one in each millisecond, and one more for every 32 messages from clients.
const PER_WORKFLOW: Micros = MILLISECOND;
const PER_MESSAGE: Micros = PER_WORKFLOW / 32;
/// Workflows may be this far ahead of their share, and no more than `MOST_AHEAD` is held against later ones.
const BURST: Micros = 64 * PER_WORKFLOW;
const MOST_AHEAD: Micros = SECOND / 2;

#[derive(Default)]
pub struct Precedence {
    /// How far workflows were ahead of their share when the last was admitted, less what clients have had since.
    ahead: Micros,
    admitted_at: Time,
}

impl Precedence {
    /// Counts work that a client has asked for, and that no workflow has caused.
    pub fn serve_client(&mut self) {
        self.ahead = self.ahead.saturating_sub(PER_MESSAGE);
    }

    pub fn admit_workflow(&mut self, now: Time) {
        *self = Precedence { ahead: (self.ahead(now) + PER_WORKFLOW).min(MOST_AHEAD), admitted_at: now };
    }

    pub fn are_workflows_ahead(&self, now: Time) -> bool {
        self.ahead(now) > BURST
    }

    fn ahead(&self, now: Time) -> Micros {
        self.ahead.saturating_sub(now.since(self.admitted_at))
    }
}
