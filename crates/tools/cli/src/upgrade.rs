//! `becalm upgrade`: rolls an edited program out in two passes. The first gives every node the new version, and the second
//! has every node serve it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Cluster, Deployed};
use becalm_edits::Terms;
use becalm_operate::admin::{Admin, TIMEOUT};

use crate::load::{Loaded, load_sparing};
use crate::reconcile::needed;
use crate::rollout::{self, Running, check_settings};
use crate::versions::{self, Bygone, Earlier, Fate, REMEMBERED, version_of};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    rollout: rollout::Args,
    /// The edited program: a .calm file, or a folder with exactly one
    path: PathBuf,
    #[command(flatten)]
    unknown: versions::Unknown,
    #[command(flatten)]
    consent: versions::Consent,
}

pub fn run(Args { rollout, path, unknown, consent }: Args) -> Result<()> {
    let cluster = rollout.load_cluster()?;
    let edited = load_sparing(&path, |it| is_served(&cluster, it).unwrap_or(false))?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let running = Running::ask(&admin, &cluster)?;
    let (guards, served) = (running.guards(), served_texts(&running)?);
    if guards.lacks_the_word_on_rollbacks() {
        crate::old_warnings::say(&crate::old_warnings::under(&guards, [&edited.program]));
    }
    let edited = versions::numbered(edited, &Vec::from_iter(served.iter().map(String::as_str)), &guards.served());
    let new = version_of(&edited);
    let old = match Vec::from_iter(running.served().into_iter().filter(|&it| it != new))[..] {
        [] => None,
        [old] => Some(old),
        _ => bail!("the nodes serve several other versions: finish that upgrade first, or run `becalm rollback`"),
    };
    let own =
        |(_, it): &&(_, Deployed)| is_for_the_upgrade(it, old, new) && guards.objection(new, &it.judgement).is_none();
    // After a rollback to this version, the nodes' build has a newer one too.
    let begun = running.nodes.iter().find(own).or(running.nodes.first().filter(|_| old.is_none())).map(|(_, it)| it);
    let terms = consent.terms();
    let consent = choose_consent(&running, &cluster, &edited, begun, terms.accepts_expiry);
    let mut shortfalls = running.shortfalls(&cluster, &edited, consent.clone());
    // The nodes' own environment may accept a setting, and without that they lose nothing by it.
    shortfalls.retain(|it| it.is_up_to_the_build || !it.term.is_a_duration());
    let (newest, earlier) = match (begun, old) {
        (Some(deployed), None) if deployed.carries[0] != new && deployed.consent == consent => {
            println!("The nodes serve version {new:016x} already.");
            return Ok(());
        }
        // Its consents were given when it was built.
        (Some(deployed), _) => running.build_of(deployed)?,
        (None, old) => {
            let served = running.load(old.expect("another version is served"))?;
            let earlier = plan(&running, &rollout.builds()?, &edited, served, &unknown, terms)?;
            (edited, earlier)
        }
    };
    old.iter().chain([&new]).try_for_each(|&served| check_settings(&cluster, &newest, &earlier, served))?;
    newest.layout_in(&cluster)?;
    for &old in old.iter().filter(|_| !running.served().contains(&new)) {
        becalm_launch::old_data::allow_erasing(&admin, &running.load(old)?.program, &newest.program)?;
    }
    becalm_launch::terms::refuse(&shortfalls)?;
    old.iter().try_for_each(|&old| rollout.note_way_back(old))?;
    if cluster.restore.is_some() {
        let is_held = admin.ask_all().iter().flatten().any(|status| status.held.is_some());
        let awaited = is_held.then(|| needed::later_version(&rollout.cluster, &running)).transpose()?;
        rollout.note_awaited(awaited.flatten())?;
    }
    let build = rollout.build(&newest, &earlier, consent)?;
    versions::announce_number(&newest);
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
fn is_for_the_upgrade(build: &Deployed, old: Option<u64>, new: u64) -> bool {
    build.carries[0] == new && old.is_none_or(|old| build.judgement.follows.first() == Some(&old))
}

fn served_texts(running: &Running) -> Result<Vec<String>> {
    running.served().into_iter().map(|it| Ok(running.load(it)?.source.text)).collect()
}

fn is_served(cluster: &Cluster, version: &Loaded) -> Result<bool> {
    let texts = served_texts(&Running::ask(&Admin::new(cluster, TIMEOUT)?, cluster)?)?;
    Ok(texts.iter().any(|it| versions::is_same_text(it, &version.source.text)))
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

/// Judges the edit of the version that is `served`, and chooses the earlier versions of its build.
fn plan(
    running: &Running,
    builds: &Path,
    edited: &Loaded,
    served: Loaded,
    unknown: &versions::Unknown,
    terms: Terms,
) -> Result<Earlier> {
    let changes = becalm_edits::changes(&served.to_emit().edition(), &edited.to_emit().edition());
    let (guards, of_nodes) = (running.guards(), bygone(running, &served)?);
    let bygone = versions::with_the_folder(builds, [&served, edited], of_nodes, &guards, unknown)?;
    let in_flight = running.admin.workflow_versions(crate::acting::PATIENCE).context("nothing was changed")?;
    let before = bygone.iter().map(|it| &it.version);
    versions::allow_takeovers(edited, [&served].into_iter().chain(before), Some(&in_flight), terms)?;
    let mut earlier = versions::choose(edited, vec![served], bygone, in_flight, terms)?;
    earlier.satisfy(&guards, edited, unknown)?;
    // The latest version that has served may have been rolled back. A draft has stored nothing.
    let place = |it: &&Loaded| guards.served().iter().position(|&listed| listed == version_of(it));
    let latest = earlier.carried.iter().rev().max_by_key(place).expect("the served version is carried");
    let carried = Vec::from_iter(earlier.carried.iter().map(|it| &it.program));
    becalm_launch::old_data::allow_upgrade(running.admin, &latest.program, &carried, &edited.program)?;
    let own = versions::clauses(edited);
    for (node, stored) in running.nodes.iter().map(|(node, it)| (node, it.clauses.clone().without_values())) {
        ensure!(
            own.covers(&stored),
            "this program cannot run on the data of `{}`: {}",
            node.name,
            own.differences(&stored)
        );
    }
    changes.iter().for_each(|change| println!("- {change}"));
    Ok(earlier)
}

/// The other versions that the nodes carry, and then those of their history.
fn bygone(running: &Running, served: &Loaded) -> Result<Vec<Bygone>> {
    let mut seen = BTreeSet::from([version_of(served)]);
    let others = running.nodes.iter().flat_map(|(_, it)| &it.carries).filter(|&&it| seen.insert(it));
    let builds = || running.nodes.iter().map(|(_, it)| it);
    let listed = running.guards().served();
    let describe = |(age, &name): (usize, &u64)| {
        let version = running.load(name)?;
        // The list lacks what served before 0.6.0, whose versions a build that is no edit carries.
        let vouches = |it: &Deployed| {
            it.judgement.covers(name) || it.judgement.follows.is_empty() && it.carries[1..].contains(&name)
        };
        let is_stored = || builds().any(|it| it.clauses.covers(&versions::clauses(&version)));
        let has_served = listed.contains(&name) || builds().any(vouches) && is_stored();
        let fate = if has_served { Fate::Replaced } else { Fate::Built };
        Ok(Bygone { version, fate, is_recent: age + 1 < REMEMBERED, has_its_settings: true })
    };
    let mut all = others.enumerate().map(describe).collect::<Result<Vec<_>>>()?;
    // A restore can bring back the workflows of a version that has been dropped since.
    let uncarried = |version: Loaded| {
        let needed = becalm_launch::needed_when_carried(&version.program);
        let has_its_settings = needed.iter().all(|it| running.admin.cluster.settings.contains_key(&it.name));
        Bygone { has_its_settings, ..Bygone::uncarried(version) }
    };
    all.extend(running.history()?.into_iter().filter(|it| seen.insert(version_of(it))).map(uncarried));
    Ok(all)
}

#[test]
fn a_build_is_kept_only_for_the_edit_that_it_was_judged_for() {
    let build = |follows: &[u64]| {
        let judgement = becalm_cluster::guards::Judgement { follows: follows.into(), ..Default::default() };
        Deployed { carries: vec![3, 2, 1], judgement, ..Deployed::default() }
    };
    assert!(is_for_the_upgrade(&build(&[2]), Some(2), 3) && is_for_the_upgrade(&build(&[2]), None, 3));
    assert!(!is_for_the_upgrade(&build(&[2]), Some(1), 3) && !is_for_the_upgrade(&build(&[2]), Some(2), 4));
    assert!(!is_for_the_upgrade(&build(&[]), Some(2), 3), "a version that was only carried passes for judged");
}
