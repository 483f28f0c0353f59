//! Which work gives way on a node that several roles share: new workflows do, before requests to lattices.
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
    /// How far workflows were ahead of their share at `updated_at`, by when so many had been `admitted`.
    ahead: Micros,
    updated_at: Time,
    admitted: u64,
}

impl Precedence {
    /// Counts work that a client has asked for, and that no workflow has caused.
    pub fn serve_client(&mut self) {
        self.ahead = self.ahead.saturating_sub(PER_MESSAGE);
    }

    /// `admitted` is the number of workflows that the node has ever admitted.
    pub fn end_iteration(&mut self, now: Time, admitted: u64) {
        let left = self.ahead.saturating_sub(now.since(self.updated_at));
        let ahead = (left + (admitted - self.admitted) * PER_WORKFLOW).min(MOST_AHEAD);
        *self = Precedence { ahead, updated_at: now, admitted };
    }

    pub fn are_workflows_ahead(&self) -> bool {
        self.ahead > BURST
    }
}
