//! A replica's point of a backup's cut.

use super::StorageNode;
use crate::env::Env;
use crate::sim_hooks::{Bug, planted};
use crate::{CutPoint, RecutState};

impl StorageNode {
    /// The point is the last batch that has been handed to the host. Nothing that was logged since has been acted on.
    ///
    /// A replica has none unless it could be restored from there. One that has voted for a recut admits no founding, and a
    /// restore would hide that a held shard has yet to be reconciled with what came before the backup.
    pub fn cut_point(&self, env: &Env, number: u64) -> Option<CutPoint> {
        let identity = &self.lifecycle.identity;
        let has_all = self.lifecycle.is_caught_up(&self.group_progress()) && !identity.is_unvetted;
        let is_open = matches!(self.recut_state(env), RecutState::Open | RecutState::Refused { .. });
        (has_all && is_open && env.held.is_none()).then(|| CutPoint {
            number,
            position: if planted(Bug::CutAtLastCheckpoint) {
                self.disk.last_checkpoint()
            } else {
                self.disk.appended()
            },
            boot_id: self.lifecycle.progress(&self.disk).boot_id,
            incarnations: identity.incarnations,
            founding: identity.founding.nonce,
            recuts: env.config.layout.recuts.len(),
        })
    }
}
