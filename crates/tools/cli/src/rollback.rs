//! `becalm rollback`: serves the version from before the last `becalm upgrade` again. The new binaries stay, since they
//! finish the workflows that the new version has begun, and know what it has stored.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use becalm_cluster::guards::Credential;
use becalm_cluster::{Cluster, Deployed, SettingValue};
use becalm_operate::admin::{Admin, TIMEOUT};

use crate::load::Loaded;
pub use crate::rollout::Args;
use crate::rollout::{Running, check_settings};

pub fn run(rollout: Args) -> Result<()> {
    let cluster = rollout.load_cluster()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let running = Running::ask(&admin, &cluster)?;
    let builds = Vec::from_iter(running.nodes.iter().map(|(_, it)| (&it.carries[..], it.serves)));
    let (index, previous) = way_back(&builds, rollout.way_back()?)?;
    let latest @ Deployed { consent, .. } = &running.nodes[index].1;
    let (newest, others) = running.build_of(latest)?;
    check_settings(&cluster, &newest, &others, previous)?;
    let earlier = running.load(previous)?;
    let guards = running.guards();
    if let Some(state) = earlier.program.states.iter().find(|it| guards.has_deleted(it.table)) {
        bail!(
            "nothing was changed, because version {previous:016x} has the state `{}`, whose keys have been deleted. Its requests \
             would stop at those. Mend the program, and run `becalm upgrade` instead",
            state.name
        );
    }
    let shortfalls = running.shortfalls(&cluster, &earlier, consent.clone());
    let (of_durations, of_tokens): (Vec<_>, Vec<_>) = shortfalls.into_iter().partition(|it| it.term.is_a_duration());
    let mut refusals = Vec::from_iter(of_tokens.into_iter().map(|it| it.difference));
    let notes = Vec::from_iter(of_durations.iter().map(|it| format!("{}. The nodes keep that promise", it.difference)));
    let at_gateways = running.nodes.iter().filter(|(node, _)| node.http.is_some()).map(|(_, it)| it.serves);
    for version in BTreeSet::from_iter(at_gateways) {
        refusals.extend(reopened(&cluster, &running.load(version)?, &earlier));
    }
    if let Some(refusal) = refusals.first() {
        bail!(
            "nothing was changed, because one user could speak for another: after a rollback, {refusal}. Mend the program, and run `becalm upgrade` instead"
        );
    }
    notes.iter().for_each(|note| println!("- {note}"));
    let build = rollout.build(&newest, &others, consent.clone())?;
    println!("Having every node serve version {previous:016x}");
    rollout.pass(&admin, &cluster, &build, previous)?;
    println!("Every node serves version {previous:016x}.");
    Ok(())
}

/// The requests that the `earlier` version would open to clients whom the `present` one refuses.
pub fn reopened(cluster: &Cluster, present: &Loaded, earlier: &Loaded) -> Vec<String> {
    let setting = |name: &str| match cluster.settings.get(name)? {
        // Only a node can read its own files and environment.
        SettingValue::File { file } => Some(format!("the file {}", file.display())),
        SettingValue::Env { env } => Some(format!("the variable {env}")),
        value => value.read().ok(),
    };
    let [present, earlier] = [present, earlier].map(|it| becalm_launch::terms::credentials(it.to_emit()));
    let refusal = |now: &Credential| {
        let before = earlier.iter().find(|before| now.shuts_out(before, &setting))?;
        Some(if before.first_name == now.first_name || before.route == now.route {
            format!("request `{}` takes a token with another secret, other keys or another audience", now.request)
        } else {
            format!("request `{}` serves paths of `{}` without the same token", before.request, now.request)
        })
    };
    present.iter().filter_map(refusal).collect()
}

/// Gives the index of the latest build, and the version to go back to. Each build comes with the version that its node serves.
fn way_back(builds: &[(&[u64], u64)], noted: Option<u64>) -> Result<(usize, u64)> {
    // An upgrade may have been interrupted. The latest build carries the newest version of every other.
    let lateness = |carries: &[u64]| {
        (builds.iter().filter(|other| carries.contains(&other.0[0])).count(), carries.get(1) == noted.as_ref())
    };
    let index = (0..builds.len()).max_by_key(|&index| lateness(builds[index].0)).expect("some node has answered");
    let latest = builds[index].0;
    // After a restore, nodes may serve an older version than the one that their build was made to follow.
    let served = builds[index].1;
    if builds.iter().all(|it| it.1 == served) && latest.iter().skip(2).any(|&older| older == served) {
        return Ok((index, served));
    }
    // An upgrade that has failed at its first machine has left no trace in any node that answers.
    let has_failed_early = noted == Some(latest[0]);
    Ok((index, *latest.get(usize::from(!has_failed_early)).context("the nodes' build carries no earlier version")?))
}

#[test]
fn a_rollback_goes_to_no_version_that_was_not_served() {
    let (restored, upgraded): (&[u64], &[u64]) = (&[3, 2, 1], &[3, 1, 2]);
    assert_eq!(way_back(&[(restored, 3)], Some(2)).unwrap(), (0, 2));
    assert_eq!(way_back(&[(restored, 1)], None).unwrap(), (0, 1));
    assert_eq!(way_back(&[(upgraded, 3), (restored, 1)], Some(1)).unwrap(), (0, 1));
}
