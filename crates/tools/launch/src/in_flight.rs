//! Notes which workflows of earlier versions are in flight, so that the next `up`, which finds the nodes stopped, carries those versions.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant};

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

/// Notes that workflows of these versions may be in flight, until the nodes are next asked.
pub fn assume_in_flight(dir: &Path, versions: &BTreeSet<u64>) -> Result<()> {
    files::write_durably(&dir.join(FILE), &serde_json::to_vec(versions)?, files::PRIVATE)
}

fn workflows_of(version: Source) -> BTreeSet<u64> {
    becalm_emit::workflow_versions(version.program).iter().map(|it| it.1).collect()
}

/// Notes the workflows that an edit takes over from the version which has served. `up` may be killed before it can ask.
pub fn expect(source: Source, earlier: &[Source], dir: &Path) -> Result<()> {
    let served = std::fs::read_to_string(dir.join(crate::SERVED_FILE)).unwrap_or_default();
    let Some(&replaced) = earlier.iter().find(|it| it.text == served) else { return Ok(()) };
    assume_in_flight(dir, &(&workflows_in_flight(dir)? | &(&workflows_of(replaced) - &workflows_of(source))))
}

/// Asks the running nodes, and returns whether such workflows may remain. Unless every group answers, the last note stands.
pub fn note(source: Source, earlier: &[Source], dir: &Path) -> bool {
    let attempt = || {
        let own = workflows_of(source);
        if earlier.iter().all(|&it| workflows_of(it).is_subset(&own)) && workflows_in_flight(dir)?.is_empty() {
            return Ok(false);
        }
        let cluster = Cluster::load(&dir.join(CLUSTER_FILE))?;
        let listing = Admin::new(&cluster, TIMEOUT)?.listing()?;
        anyhow::ensure!(listing.leaderless.is_empty());
        let others = &BTreeSet::from_iter(listing.workflows.iter().map(|(_, it)| it.version)) - &own;
        assume_in_flight(dir, &others)?;
        Ok(!others.is_empty())
    };
    // Groups that have just started have yet to elect their leaders.
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(TIMEOUT / 10),
            outcome => return outcome.unwrap_or(true),
        }
    }
}
