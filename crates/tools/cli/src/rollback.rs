//! `becalm rollback`: serves the version from before the last `becalm upgrade` again. The new binaries stay, since they
//! finish the workflows that the new version has begun, and know what it has stored.

use anyhow::{Context, Result, bail};
use becalm_operate::admin::{Admin, TIMEOUT};

pub use crate::rollout::Args;
use crate::rollout::{Running, check_settings};

pub fn run(rollout: Args) -> Result<()> {
    let cluster = rollout.cluster.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let running = Running::ask(&admin, &cluster)?;
    // An upgrade may have been interrupted. The latest build carries the newest version of every other.
    let builds = || running.nodes.iter().map(|(_, it)| &it.carries);
    let latest = builds().max_by_key(|build| builds().filter(|other| build.contains(&other[0])).count());
    let latest = latest.expect("some node has answered");
    // One that has failed at its first machine has left no trace in any node that answers.
    let has_failed_early = rollout.way_back()? == Some(latest[0]);
    let previous =
        *latest.get(usize::from(!has_failed_early)).context("the nodes' build carries no earlier version")?;
    let versions = latest.iter().map(|&it| running.load(it)).collect::<Result<Vec<_>>>()?;
    keep_tokens(&running, previous)?;
    check_settings(&cluster, &versions, previous)?;
    let bin = rollout.build(&versions)?;
    println!("Having every node serve version {previous:016x}");
    rollout.pass(&admin, &bin, latest[0], previous)?;
    println!("Every node serves version {previous:016x}.");
    Ok(())
}

/// Refuses to open a route that needs a signed token. While some node still serves the `previous` version, it is open already.
fn keep_tokens(running: &Running, previous: u64) -> Result<()> {
    let (served, earlier) = (running.served(), running.load(previous)?);
    for &version in served.iter().filter(|_| !served.contains(&previous)) {
        let present = running.load(version)?;
        if let Some(error) =
            becalm_edits::opened_routes(&present.to_emit().edition(), &earlier.to_emit().edition()).first()
        {
            bail!(
                "nothing was changed, because one user could speak for another: after a rollback, {}. Mend the program, and run `becalm upgrade` instead",
                error.title
            );
        }
    }
    Ok(())
}
