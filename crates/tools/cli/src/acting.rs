//! Which versions of a running cluster's program can still act on its data.
//!
//! A version can if some node serves it, if an upgrade or a rollback may serve it next, or if it has workflows in flight. A group
//! that does not answer may have workflows of any version, and so may have had the time that a held shard has forgotten.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use becalm_ir::{Op, Program, Step};
use becalm_node::{TableId, Version};
use becalm_operate::reconcile::held_shards;

use crate::load::Loaded;
use crate::reconcile::onces_of;
use crate::rollout::Running;

/// How long to wait for a count that a command cannot do without. A new leader must first read its suspended workflows.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// How long to wait for one that can only rule versions out.
pub const BRIEF_PATIENCE: Duration = Duration::from_secs(2);

/// The versions that can still act, the newest first. After a rollback, only the newest has every field of the stored values.
pub fn versions(running: &Running) -> Result<Vec<Loaded>> {
    let builds = || running.nodes.iter().map(|(_, it)| &it.carries[..]);
    // A rollback goes to the second version of a build.
    let servable = &running.served() | &BTreeSet::from_iter(builds().flat_map(|it| it.iter().take(2).copied()));
    let mut in_flight = None;
    let count = || {
        let is_held = !held_shards(&running.admin.ask_all()).is_empty();
        (!is_held).then(|| running.admin.workflow_versions(BRIEF_PATIENCE).ok()).flatten()
    };
    let (mut acting, mut covered) = (Vec::new(), BTreeSet::new());
    for version in carried(running) {
        let loaded = running.load(version)?;
        // A node runs a workflow under the first version that has its code.
        let own = &workflows_of(&loaded.program) - &covered;
        let mut has_workflows =
            || in_flight.get_or_insert_with(count).as_ref().is_none_or(|all| !all.is_disjoint(&own));
        if servable.contains(&version) || !own.is_empty() && has_workflows() {
            covered.extend(own);
            acting.push(loaded);
        }
    }
    Ok(acting)
}

/// Every version that some node carries, the newest first.
fn carried(running: &Running) -> Vec<Version> {
    let (builds, mut seen) = (Vec::from_iter(running.nodes.iter().map(|(_, it)| &it.carries[..])), BTreeSet::new());
    let all = crate::deployed::newest(&builds).into_iter().chain(builds.iter().copied().flatten().copied());
    all.filter(|&it| seen.insert(it)).collect()
}

fn workflows_of(program: &Program) -> BTreeSet<Version> {
    becalm_emit::workflow_versions(program).iter().map(|it| it.1).collect()
}

/// Whether a version that not every node serves may yet change this state, so that a copy of it made now could lack something.
pub fn may_be_changed_by_another_version(running: &Running, table: TableId, patience: Duration) -> Result<bool> {
    let (served, mut of_served, mut writers) = (running.served(), BTreeSet::new(), BTreeSet::new());
    for version in carried(running) {
        let program = running.load(version)?.program;
        let mut steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
        if !served.contains(&version) {
            writers.extend(workflows_changing(&program, table));
        } else if served.len() > 1 && steps.any(|step| changes(&program, step, table)) {
            return Ok(true);
        } else {
            of_served.extend(workflows_of(&program));
        }
    }
    has_any_workflow(running, &(&writers - &of_served), patience)
}

/// Whether any workflow in flight may yet change this state, whatever its version.
pub fn may_be_changed_by_a_workflow(running: &Running, table: TableId, patience: Duration) -> Result<bool> {
    let mut writers = BTreeSet::new();
    for version in carried(running) {
        writers.extend(workflows_changing(&running.load(version)?.program, table));
    }
    has_any_workflow(running, &writers, patience)
}

fn has_any_workflow(running: &Running, versions: &BTreeSet<Version>, patience: Duration) -> Result<bool> {
    Ok(!versions.is_empty() && !running.admin.workflow_versions(patience)?.is_disjoint(versions))
}

/// The versions of the workflows of each request that can change this state after a `once`.
fn workflows_changing(program: &Program, table: TableId) -> Vec<Version> {
    let onces = onces_of(program).filter(|(_, once)| once.later.iter().any(|step| changes(program, step, table)));
    let requests = BTreeSet::from_iter(onces.map(|(request, _)| &*request.name));
    becalm_emit::workflow_versions(program).into_iter().filter(|it| requests.contains(it.0)).map(|it| it.1).collect()
}

/// Whether a step changes this state, by itself or through rules.
fn changes(program: &Program, step: &Step, table: TableId) -> bool {
    let mut reached = match step.op {
        Op::Merge(ref merge) => vec![merge.state],
        Op::Take { state, .. } | Op::Fold { state, .. } | Op::Seal { state, .. } => vec![state],
        _ => return false,
    };
    while let Some(rule) =
        program.rules.iter().find(|it| reached.contains(&it.state) && !reached.contains(&it.merge.state))
    {
        reached.push(rule.merge.state);
    }
    reached.into_iter().any(|state| program.states[state].table == table)
}

#[test]
fn a_workflow_changes_what_it_takes_from_or_merges_into_and_what_rules_derive_from_that() {
    let program = becalm_resolve::resolve(
        r#"role Line by line: Text, replicas 3
        state minutes at Line: Bounded  state calls at Line: Set<Text>  state seen at Line: Set<Text>  state notes at Line: Set<Text>
        request dial(line: Text, id: Text) = POST "/{line}"
        dial |> merge id into notes[line] |> once id at Line[line] |> merge id into calls[line]
          |> take 1 from minutes[line] as held ordered "a race" else short, busy, unavailable => reply 0
          |> commit held |> reply 1
        watch calls[line] as all |> merge it into seen[line] for it in all"#,
    )
    .unwrap();
    let changed = program.states.iter().filter(|it| !workflows_changing(&program, it.table).is_empty());
    assert_eq!(BTreeSet::from_iter(changed.map(|it| &*it.name)), ["calls", "minutes", "seen"].into());
}
