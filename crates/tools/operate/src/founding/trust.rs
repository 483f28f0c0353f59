//! An operator's word for a replica's disk, with which a shard goes on and loses nothing.

use anyhow::{Context, Result, ensure};
use becalm_cluster::Node;
use becalm_node::Status;

use crate::admin::Admin;

impl Admin<'_> {
    /// Tells a replica that its disk did not go back. Returns whether it was waiting for that.
    pub fn trust_disk(&self, node: &Node) -> Result<bool> {
        let status = self.ask(node).with_context(|| format!("cannot ask `{}`", node.name))?;
        ensure!(
            !status.data_missing,
            "`{}` has found its data or its anchor to be blank, old or damaged, so no word can make it count. \
             `becalm status` says more",
            node.name
        );
        if status.disk_unconfirmed {
            self.tell(node, "/trust-disk", "")?;
        }
        Ok(status.disk_unconfirmed)
    }
}

/// Whether a shard whose replicas say this may need only an operator's word to have a majority with its data.
pub(super) fn may_be_enough(replicas: &[&Status]) -> bool {
    let with_data = replicas.iter().filter(|status| !status.data_missing).count();
    2 * with_data > replicas.len() && replicas.iter().any(|status| status.disk_unconfirmed)
}
