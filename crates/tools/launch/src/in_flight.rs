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
/// Groups that have just started have yet to elect their leaders.
const PATIENCE: Duration = Duration::from_secs(3);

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

/// Asks the running nodes, and returns whether a later look could shorten the notes. Unless every group answers, the last notes
/// stand. No workflow of another version than the served one can begin, so they then only have too many.
pub fn note(served: Source, dir: &Path) -> bool {
    let attempt = || {
        let cluster = Cluster::load(&dir.join(CLUSTER_FILE))?;
        let versions = Admin::new(&cluster, TIMEOUT)?.workflow_versions(PATIENCE)?;
        let others = &versions - &workflows_of(served);
        assume_in_flight(dir, &others)?;
        anyhow::Ok(crate::inherited::note(dir, versions)? || !others.is_empty())
    };
    attempt().unwrap_or(true)
}
