//! `becalm upgrade`: rolls an edited program out in two passes. The first gives every node the new version, and the second
//! has every node serve it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Cluster, Deployed};
use becalm_edits::Terms;
use becalm_operate::admin::{Admin, TIMEOUT};

use crate::load::{Loaded, Source, load_sparing};
use crate::reconcile::needed;
use crate::rollout::{self, Running, check_settings};
use crate::versions::{self, Bygone, Fate, REMEMBERED, version_of};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    rollout: rollout::Args,
    /// The edited program: a .calm file, or a folder with exactly one
    path: PathBuf,
    #[command(flatten)]
    consent: versions::Consent,
}

pub fn run(Args { rollout, path, consent }: Args) -> Result<()> {
    let cluster = rollout.load_cluster()?;
    let edited = load_sparing(&path, |it| is_served(&cluster, it).unwrap_or(false))?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let (running, new) = (Running::ask(&admin, &cluster)?, version_of(&edited));
    let old = match Vec::from_iter(running.served().into_iter().filter(|&it| it != new))[..] {
        [] => None,
        [old] => Some(old),
        _ => bail!("the nodes serve several other versions: finish that upgrade first, or run `becalm rollback`"),
    };
    let own = |(_, it): &&(_, Deployed)| is_for_the_upgrade(&it.carries, old, new);
    // After a rollback to this version, the nodes' build has a newer one too.
    let begun = running.nodes.iter().find(own).or(running.nodes.first().filter(|_| old.is_none())).map(|(_, it)| it);
    let terms = consent.terms();
    let consent = choose_consent(&running, &cluster, &edited, begun, terms.accepts_expiry);
    let mut shortfalls = running.shortfalls(&cluster, &edited, consent.clone());
    // The nodes' own environment may accept a setting, and without that they lose nothing by it.
    shortfalls.retain(|it| it.is_up_to_the_build || !it.term.is_a_duration());
    let (versions, history) = match (begun, old) {
        (Some(deployed), None) if deployed.carries[0] != new && deployed.consent == consent => {
            println!("The nodes serve version {new:016x} already.");
            return Ok(());
        }
        (Some(deployed), _) => {
            // Its consents were given when it was built, but a build by hand may only have meant to carry the old version.
            let given = Terms { accepts_repeats: true, accepts_expiry: true, ..terms };
            old.iter().try_for_each(|&old| versions::allow_edit(&running.load(old)?, &edited, given))?;
            (deployed.carries.iter().map(|&it| running.load(it)).collect::<Result<_>>()?, running.history()?)
        }
        (None, old) => plan(&running, &rollout.builds()?, edited, old.expect("another version is served"), terms)?,
    };
    old.iter().chain([&new]).try_for_each(|&served| check_settings(&cluster, &versions, served))?;
    check_new_roles(&cluster, &versions[0])?;
    becalm_launch::terms::refuse(&shortfalls)?;
    old.iter().try_for_each(|&old| rollout.note_way_back(old))?;
    if cluster.restore.is_some() {
        let is_held = admin.ask_all().iter().flatten().any(|status| status.held.is_some());
        let awaited = is_held.then(|| needed::later_version(&rollout.cluster, &running)).transpose()?;
        rollout.note_awaited(awaited.flatten())?;
    }
    let build = rollout.build(&versions, &history, consent)?;
    if let Some(old) = old.filter(|_| !running.served().contains(&new)) {
        println!("Giving every node version {new:016x}, while {old:016x} is served");
        rollout.pass(&admin, &cluster, &build, old)?;
    }
    println!("Having every node serve version {new:016x}");
    rollout.pass(&admin, &cluster, &build, new)?;
    println!("Every node serves version {new:016x}.");
    Ok(())
}

/// Whether a build was judged as the `new` version's way out from the `old` one. After a restore, nodes may serve a much older one.
fn is_for_the_upgrade(carries: &[u64], old: Option<u64>, new: u64) -> bool {
    carries[0] == new && old.is_none_or(|old| carries.get(1) == Some(&old))
}

fn is_served(cluster: &Cluster, version: &Loaded) -> Result<bool> {
    Ok(Running::ask(&Admin::new(cluster, TIMEOUT)?, cluster)?.served().contains(&version_of(version)))
}

/// The consent for the build. An upgrade that has `begun` keeps its own for as long as that will do, and so its binaries.
fn choose_consent(
    running: &Running,
    cluster: &Cluster,
    edited: &Loaded,
    begun: Option<&Deployed>,
    accepts_expiry: bool,
) -> Option<String> {
    let will_do =
        |it: &Deployed| running.shortfalls(cluster, edited, it.consent.clone()).iter().all(|it| !it.is_up_to_the_build);
    match begun {
        // A consent that no node has served may be that of an upgrade which was rolled back.
        _ if !accepts_expiry && !running.served().contains(&version_of(edited)) => None,
        Some(deployed) if !accepts_expiry || will_do(deployed) => deployed.consent.clone(),
        _ => accepts_expiry.then(|| running.guards().fresh_consent(version_of(edited))),
    }
}

/// Judges the edit, and gives the versions to build: the edited one, the `old` one that is served, and earlier ones.
/// With them come all that have served before.
fn plan(
    running: &Running,
    builds: &Path,
    edited: Loaded,
    old: u64,
    terms: Terms,
) -> Result<(Vec<Loaded>, Vec<Loaded>)> {
    let served = running.load(old)?;
    let changes = becalm_edits::changes(&served.to_emit().edition(), &edited.to_emit().edition());
    let bygone = versions::with_the_forgotten(builds, &served, bygone(running, &served)?)?;
    let sources = bygone.iter().filter(|it| it.fate != Fate::Built).map(|it| &it.version.source);
    let history =
        sources.filter_map(|it| Source { path: it.path.clone(), text: it.text.clone() }.load_quietly()).collect();
    let rolled_back = bygone.iter().filter(|it| it.fate == Fate::RolledBack);
    let order = Vec::from_iter([old].into_iter().chain(rolled_back.map(|it| version_of(&it.version))).chain([old]));
    let mut versions = versions::choose(&edited, vec![served], bygone, workflows_in_flight(running.admin)?, terms)?;
    let (newest, carried) = (crate::deployed::program(running.admin, None)?, versions.iter().map(|it| &it.program));
    becalm_launch::old_data::allow_upgrade(running.admin, &newest.program, &Vec::from_iter(carried), &edited.program)?;
    versions::list_returns(&mut versions, &order);
    versions.insert(0, edited);
    let own = versions::clauses(&versions[0]);
    for (node, stored) in running.nodes.iter().map(|(node, it)| (node, it.clauses.clone().without_values())) {
        ensure!(
            own.covers(&stored),
            "this program cannot run on the data of `{}`: {}",
            node.name,
            own.differences(&stored)
        );
    }
    changes.iter().for_each(|change| println!("- {change}"));
    Ok((versions, history))
}

/// The other versions that the nodes carry, and then those of their history.
fn bygone(running: &Running, served: &Loaded) -> Result<Vec<Bygone>> {
    let mut seen = BTreeSet::from([version_of(served)]);
    let others = running.nodes.iter().flat_map(|(_, it)| &it.carries).filter(|&&it| seen.insert(it));
    let builds = || running.nodes.iter().map(|(_, it)| it);
    let describe = |(age, &name): (usize, &u64)| {
        let version = running.load(name)?;
        let clauses = versions::clauses(&version);
        let returns = Vec::from_iter(builds().filter_map(|it| returned_to(&it.carries, name)));
        let fate = match builds().any(|it| it.carries[0] == name) || returns.contains(&version_of(served)) {
            _ if !builds().any(|it| it.clauses.covers(&clauses)) => Fate::Built,
            true => Fate::RolledBack,
            false if returns.is_empty() => Fate::Replaced,
            false => Fate::RolledBackEarlier,
        };
        Ok(Bygone {
            version,
            fate,
            is_recent: fate == Fate::RolledBack || age + 1 < REMEMBERED,
            has_its_settings: true,
        })
    };
    let mut all = others.enumerate().map(describe).collect::<Result<Vec<_>>>()?;
    // A restore can bring back the workflows of a version that has been dropped since.
    let uncarried = |version: Loaded| {
        let needed = becalm_launch::needed_when_carried(&version.program);
        let has_its_settings = needed.iter().all(|it| running.admin.cluster.settings.contains_key(&it.name));
        Bygone { has_its_settings, ..Bygone::uncarried(version) }
    };
    all.extend(running.history()?.into_iter().filter(|it| seen.insert(version_of(it))).map(uncarried));
    // The first node may have an older build than the others.
    all.sort_by_key(|it| it.fate != Fate::RolledBack);
    Ok(all)
}

/// The version that this one was rolled back to before a build was made. The build lists that on both sides of it.
fn returned_to(carries: &[u64], version: u64) -> Option<u64> {
    let (later, earlier) = carries.split_at(carries.iter().position(|&it| it == version)?);
    later.iter().copied().find(|it| earlier.contains(it))
}

fn workflows_in_flight(admin: &Admin) -> Result<BTreeSet<u64>> {
    let listing = admin.listing().context("nothing was changed")?;
    if let Some(node) = listing.leaderless.first() {
        bail!("a group of `{}` has no leader, so its workflows cannot be listed: see `becalm status`", node.name);
    }
    Ok(listing.workflows.iter().map(|(_, it)| it.version).collect())
}

/// A new role joins the first role's nodes, which would refuse to start if it needed Raft groups and they had none.
fn check_new_roles(cluster: &Cluster, edited: &Loaded) -> Result<()> {
    let roles = Vec::from_iter(edited.program.roles.iter().map(|role| (role.name.as_str(), role.replicas)));
    let (founded, plan) = (cluster.founding_roles(&roles).len(), edited.to_emit().plan());
    let is_with_the_first =
        |id: usize| cluster.nodes.iter().any(|it| it.has_role(roles[0].0) && it.has_role(roles[id].0));
    let has_groups = (0..founded).any(|id| is_with_the_first(id) && plan.needs_consensus(id));
    if let Some(id) = (founded..roles.len()).find(|&id| plan.needs_consensus(id) && !has_groups) {
        bail!(
            "the new role `{}` joins the nodes of `{}`, which have no Raft groups: put its `once`, `Bounded`, `Ordered` or expiry at a role that has one",
            roles[id].0,
            roles[0].0
        );
    }
    Ok(())
}

#[test]
fn a_build_is_kept_only_for_the_edit_that_it_was_judged_for() {
    assert!(is_for_the_upgrade(&[3, 2, 1], Some(2), 3) && is_for_the_upgrade(&[3, 2, 1], None, 3));
    assert!(!is_for_the_upgrade(&[3, 2, 1], Some(1), 3) && !is_for_the_upgrade(&[2, 1], Some(2), 3));
}

#[test]
fn a_build_tells_which_of_its_versions_were_rolled_back() {
    let returns = [5, 4, 3, 2, 1].map(|version| returned_to(&[5, 2, 4, 3, 2, 1], version));
    assert_eq!(returns, [None, Some(2), Some(2), None, None]);
}
