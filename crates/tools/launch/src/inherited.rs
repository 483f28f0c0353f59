//! Notes which workflows of earlier releases may be in flight, for the next `up`, which finds the nodes stopped.
//!
//! No more of them can begin, so a note that is out of date only has too many.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use becalm_cluster::Cluster;
use becalm_operate::admin::Admin;

use crate::files;
use crate::nodes::CLUSTER_FILE;

const FILE: &str = "versions/inherited";
const TIMEOUT: Duration = Duration::from_secs(1);

/// The workflow versions that have been in flight at every look since this release first ran here. `None` before the first look.
pub fn inherited_workflows(dir: &Path) -> Option<BTreeSet<u64>> {
    serde_json::from_slice(&std::fs::read(dir.join(FILE)).ok()?).ok()
}

/// Asks the running nodes. Unless every group answers, the last note stands.
pub fn note(dir: &Path) {
    let before = inherited_workflows(dir);
    let attempt = || {
        let cluster = Cluster::load(&dir.join(CLUSTER_FILE))?;
        let listing = Admin::new(&cluster, TIMEOUT)?.listing()?;
        anyhow::ensure!(listing.leaderless.is_empty());
        let mut versions = BTreeSet::from_iter(listing.workflows.iter().map(|(_, it)| it.version));
        versions.retain(|it| before.as_ref().is_none_or(|before| before.contains(it)));
        files::write_durably(&dir.join(FILE), &serde_json::to_vec(&versions)?, files::PRIVATE)
    };
    if before.as_ref().is_none_or(|it| !it.is_empty()) {
        _ = attempt();
    }
}
