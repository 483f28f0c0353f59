//! Reports a rollback that was exposed too late.
//!
//! A replica that is exposed on probation has told nobody anything, and only catches up. But if every witness that knew better
//! was away, it has counted towards majorities without writes that it had acknowledged. Catching up brings those back, and
//! cannot undo an answer or a seal that lacked them. So the replica reports that until an operator acknowledges it.

use super::Lifecycle;
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::storage::{Disk, Record};
use crate::stored::record::Rollback;

impl Lifecycle {
    /// Logs whether this replica serves without the word of some peer. A restart must not hide that it has.
    pub(super) fn note_unheard_peers(&mut self, disk: &mut Disk) {
        let lacks_a_peer = self.silent_witnesses().any(|node| self.peers.iter().any(|peer| peer.1 == node));
        match self.rollback {
            Rollback::NoSign if lacks_a_peer && self.is_serving() => self.set_rollback(disk, Rollback::Unchecked),
            _ if !lacks_a_peer && !self.is_waiting() => self.end_unchecked(disk),
            _ => {}
        }
    }

    pub(super) fn end_unchecked(&mut self, disk: &mut Disk) {
        if self.rollback == Rollback::Unchecked {
            self.set_rollback(disk, Rollback::NoSign);
        }
    }

    /// Must be called before the incarnation that a witness has contradicted is ended.
    pub(super) fn note_exposure(&mut self, env: &mut Env, disk: &mut Disk) {
        if self.is_serving() || self.rollback == Rollback::Unchecked {
            covered("rollback exposed after its replica had served");
            env.notice("has served with data that was rolled back, so its shard may have given wrong answers");
            self.set_rollback(disk, Rollback::Exposed);
        }
    }

    /// Returns whether there is nothing left to acknowledge. A replica that waits may write nothing, and so cannot.
    pub fn acknowledge_rollback(&mut self, disk: &mut Disk) -> bool {
        if self.rollback == Rollback::Exposed && !self.is_waiting() {
            self.set_rollback(disk, Rollback::NoSign);
        }
        self.rollback != Rollback::Exposed
    }

    fn set_rollback(&mut self, disk: &mut Disk, rollback: Rollback) {
        self.rollback = rollback;
        disk.log(&Record::Rollback(rollback));
    }
}
