//! The forced recovery with which each shard of a restored cluster goes on.

use std::time::Duration;

use anyhow::{Result, ensure};
use becalm_node::{NodeId, Status};

use crate::admin::{Admin, Answer};
use crate::founding::{Cause, Stall, force_recovery};

impl Admin<'_> {
    /// Recovers the shard if these `answers` show that it waits for that. Its replicas' anchors are blank, so only a
    /// majority with data is sure to have all that the copy had.
    pub fn recover_restored(&self, shard: &[NodeId], answers: &[Answer], patience: Duration) -> Result<()> {
        let Some(stall) = Stall::of(shard, answers) else { return Ok(()) };
        let says = |id: NodeId, test: fn(&Status) -> bool| answers[id as usize].as_ref().is_ok_and(test);
        let name = &self.cluster.nodes[stall.founder as usize].name;
        ensure!(
            shard.iter().all(|&id| says(id, |it| it.data_missing || it.held.is_some())),
            "the shard of `{name}` has served since it was restored, and has lost data since: see `becalm status`"
        );
        ensure!(
            2 * shard.iter().filter(|&&id| says(id, |it| !it.blank)).count() > shard.len(),
            "no majority of the shard of `{name}` has the backup's data. Stop its blank replicas, delete their data \
             folders, and run `becalm restore data` for them, or copy them again"
        );
        force_recovery(self, stall.founder, Cause::Restore, patience)
    }
}
