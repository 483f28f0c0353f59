//! `becalm rollback`: serves the version from before the last `becalm upgrade` again. The new binaries stay, since they
//! finish the workflows that the new version has begun, and know what it has stored.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use becalm_cluster::{Cluster, Deployed, SettingValue};
use becalm_ir::{ExprKind, Program, Request, Setting, SettingId};
use becalm_operate::admin::{Admin, TIMEOUT};

pub use crate::rollout::Args;
use crate::rollout::{Running, check_settings};

pub fn run(rollout: Args) -> Result<()> {
    let cluster = rollout.load_cluster()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let running = Running::ask(&admin, &cluster)?;
    // An upgrade may have been interrupted. The latest build carries the newest version of every other.
    let builds = || running.nodes.iter().map(|(_, it)| it);
    let latest =
        builds().max_by_key(|build| builds().filter(|other| build.carries.contains(&other.carries[0])).count());
    let Deployed { carries: latest, consent, .. } = latest.expect("some node has answered");
    // One that has failed at its first machine has left no trace in any node that answers.
    let has_failed_early = rollout.way_back()? == Some(latest[0]);
    let previous =
        *latest.get(usize::from(!has_failed_early)).context("the nodes' build carries no earlier version")?;
    let versions = latest.iter().map(|&it| running.load(it)).collect::<Result<Vec<_>>>()?;
    check_settings(&cluster, &versions, previous)?;
    let earlier = running.load(previous)?;
    let shortfalls = running.shortfalls(&cluster, &earlier, consent.clone());
    let (of_durations, of_tokens): (Vec<_>, Vec<_>) = shortfalls.into_iter().partition(|it| it.term.is_a_duration());
    let mut refusals = Vec::from_iter(of_tokens.into_iter().map(|it| it.difference));
    let mut notes =
        Vec::from_iter(of_durations.iter().map(|it| format!("{}. The nodes keep that promise", it.difference)));
    let at_gateways = running.nodes.iter().filter(|(node, _)| node.http.is_some()).map(|(_, it)| it.serves);
    for version in BTreeSet::from_iter(at_gateways) {
        compare_tokens(&cluster, &running.load(version)?.program, &earlier.program, &mut refusals, &mut notes);
    }
    if let Some(refusal) = refusals.first() {
        bail!(
            "nothing was changed, because one user could speak for another: after a rollback, {refusal}. Mend the program, and run `becalm upgrade` instead"
        );
    }
    notes.iter().for_each(|note| println!("- {note}"));
    let build = rollout.build(&versions, consent.clone())?;
    println!("Having every node serve version {previous:016x}");
    rollout.pass(&admin, &cluster, &build, previous)?;
    println!("Every node serves version {previous:016x}.");
    Ok(())
}

/// An edit may give a route other keys, another audience or another secret, so no guard has those. But a rollback names no such
/// change, so it may not take signed tokens that the `present` version refuses, and it says where a secret changes.
fn compare_tokens(
    cluster: &Cluster,
    present: &Program,
    earlier: &Program,
    refusals: &mut Vec<String>,
    notes: &mut Vec<String>,
) {
    let setting = |program: &Program, id: SettingId| {
        let Setting { name, default, .. } = &program.settings[id];
        cluster.settings.get(name).cloned().or(default.clone().map(SettingValue::Text))
    };
    let signed = |program: &Program, request: &Request| {
        let token = &program.tokens[request.token?];
        let audience = match &token.audience.kind {
            ExprKind::Text(text) => Some(SettingValue::Text(text.to_string())),
            ExprKind::Setting(id) => setting(program, *id),
            _ => unreachable!("an audience is a literal or a setting"),
        };
        Some((setting(program, token.keys), audience))
    };
    let secret = |program: &Program, request: &Request| request.bearer.map(|id| setting(program, id));
    for now in &present.requests {
        let route = becalm_launch::terms::route_of(now);
        let is_same = |it: &&Request| {
            becalm_launch::terms::route_of(it) == route
                || earlier.first_name_of_request(it) == present.first_name_of_request(now)
        };
        for before in earlier.requests.iter().filter(is_same) {
            if now.token.is_some() && signed(present, now) != signed(earlier, before) {
                refusals
                    .push(format!("request `{}` takes a signed token with other keys or another audience", now.name));
            } else if now.bearer.is_some() && secret(present, now) != secret(earlier, before) {
                notes.push(format!("request `{}` will no longer need the `bearer` token that it needs now", now.name));
            }
        }
    }
}
