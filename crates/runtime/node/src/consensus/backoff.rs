//! Longer election timeouts on slow disks, and after elections that have failed.
//!
//! An election waits for the candidate's sync and then for a voter's, so on slow disks it outlasts any fixed timeout. A
//! member therefore allows for its own disk from the start. In case its peers' are slower, each term that passes without a
//! working leader makes the next wait longer. A term begins only after a majority has granted a pre-vote, so a member that
//! is merely cut off does not back off.

use raft::StateRole;

use super::{ELECTION_TICKS, Group, TICK};
use crate::storage::Disk;

/// The longest timeout, as a multiple of the usual one, unless this member's own syncs need more. It bounds how long an
/// outage can outlast its cause.
const MAX_STRETCH: u64 = 16;
/// The candidate's sync and a voter's may each wait for one that has begun.
const SYNCS_PER_ELECTION: u64 = 4;

#[derive(Default)]
pub struct Backoff {
    term: u64,
    /// The terms that this member has seen begin since it last applied an entry of the current one.
    fruitless_terms: u64,
}

impl Group {
    /// Whether Raft should count this tick. While an election is under way, it counts only some.
    pub(super) fn counts_tick(&mut self, disk: &Disk) -> bool {
        let (raft, backoff) = (&self.raft.raft, &mut self.backoff);
        backoff.fruitless_terms += u64::from(std::mem::replace(&mut backoff.term, raft.term) != raft.term);
        if self.raft.store().applied_term() == raft.term {
            backoff.fruitless_terms = 0;
        }
        let is_electing = raft.leader_id == raft::INVALID_ID && raft.state != StateRole::PreCandidate;
        let for_syncs = SYNCS_PER_ELECTION * disk.last_wait() / (ELECTION_TICKS as u64 * TICK);
        !is_electing
            || self.ticks.is_multiple_of((backoff.fruitless_terms.max(1) + for_syncs).min(MAX_STRETCH.max(for_syncs)))
    }
}
