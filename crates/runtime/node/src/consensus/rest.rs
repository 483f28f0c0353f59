//! What a recut needs of a group: a log that is at rest at its sources, and a prompt first election at its heirs.

use raft::StateRole;

use super::Group;
use crate::Term;
use crate::storage::{Disk, GroupRecord, Record};

impl Group {
    /// Whether the stored keys and the resident state are exactly those at the end of the log.
    pub fn is_at_rest(&self) -> bool {
        self.applied() == self.raft.raft.raft_log.last_index() && self.transfer.is_none() && !self.undo.is_pending
    }

    /// Logs the commit index, which no peer will repeat once it has retired, or has lost its disk.
    pub fn log_commit(&self, disk: &mut Disk) {
        disk.log(&Record::Group(self.id.index, GroupRecord::HardState(self.raft.store().hard_state)));
    }

    /// Asks for pre-votes, if the group is still in the term in which it was made. Returns whether it is.
    pub fn stand_if_in(&mut self, first: Term) -> bool {
        let is_new =
            self.term() == first && matches!(self.raft.raft.state, StateRole::Follower | StateRole::PreCandidate);
        if is_new && self.raft.raft.promotable() && !self.must_sync_before_standing() {
            _ = self.raft.campaign();
        }
        is_new
    }
}
