//! Notes which workflows of earlier versions are in flight, so that the next `up`, which finds the nodes stopped, carries those versions.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use becalm_cluster::Cluster;
use becalm_emit::Source;
use becalm_operate::admin::Admin;

use crate::files;
use crate::nodes::CLUSTER_FILE;

const FILE: &str = "versions/in-flight";
const TIMEOUT: Duration = Duration::from_secs(1);

/// The versions of the workflows that were last seen in flight, other than those of the program that was then served.
pub fn workflows_in_flight(dir: &Path) -> Result<BTreeSet<u64>> {
    let read = || match std::fs::read(dir.join(FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeSet::new()),
        bytes => anyhow::Ok(serde_json::from_slice(&bytes?)?),
    };
    read().with_context(|| format!("cannot read {}", dir.join(FILE).display()))
}

/// Asks the running nodes, and returns whether such workflows may remain. Unless every group answers, the last note stands.
pub fn note(source: Source, earlier: &[Source], dir: &Path) -> bool {
    let workflows = |it: &Source| BTreeSet::from_iter(becalm_emit::workflow_versions(it.program).iter().map(|it| it.1));
    let attempt = || {
        let own = workflows(&source);
        if earlier.iter().all(|version| workflows(version).is_subset(&own)) && workflows_in_flight(dir)?.is_empty() {
            return Ok(false);
        }
        let cluster = Cluster::load(&dir.join(CLUSTER_FILE))?;
        let listing = Admin::new(&cluster, TIMEOUT)?.listing()?;
        anyhow::ensure!(listing.leaderless.is_empty());
        let others = &BTreeSet::from_iter(listing.workflows.iter().map(|(_, it)| it.version)) - &own;
        files::write_durably(&dir.join(FILE), &serde_json::to_vec(&others)?, files::PRIVATE)?;
        Ok(!others.is_empty())
    };
    attempt().unwrap_or(true)
}
