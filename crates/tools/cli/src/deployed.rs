//! Finds the program by which a command reads or corrects a running cluster's data.

use crate::load::{Loaded, load_leniently};
use crate::rollout::Running;
use anyhow::{Context, Result};
use becalm_ir::Program;
use becalm_operate::admin::Admin;
use std::collections::BTreeSet;
use std::path::Path;

/// The program at `path`, which some node must carry; or without that, the newest version that any node does.
///
/// That is not always the one that is served. After a rollback, only the newest has every field of the stored values.
pub fn program(admin: &Admin, path: Option<&Path>) -> Result<Loaded> {
    if let Some(path) = path {
        // The nodes may have this text with a number.
        let running = Running::even_while_moving(admin).ok();
        let carried = BTreeSet::from_iter(running.iter().flat_map(|it| &it.nodes).flat_map(|(_, it)| &it.carries));
        let texts =
            Vec::from_iter(carried.into_iter().filter_map(|&it| Some(running.as_ref()?.load(it).ok()?.source.text)));
        let loaded = crate::versions::numbered_like(load_leniently(path)?, texts.iter().map(String::as_str));
        admin.expect_program(becalm_emit::version(loaded.to_emit()))?;
        return Ok(loaded);
    }
    let running = Running::even_while_moving(admin)?;
    let builds = Vec::from_iter(running.nodes.iter().map(|(_, deployed)| &deployed.carries[..]));
    running.load(newest(&builds).context("the nodes differ in their newest version: name it with `--program`")?)
}

/// Like [`program`], but with no `path` it is the newest version that can still act and that `fits`, if any does.
pub fn program_that(admin: &Admin, path: Option<&Path>, fits: impl Fn(&Program) -> bool) -> Result<Loaded> {
    let newest = program(admin, path)?;
    if path.is_some() || fits(&newest.program) {
        return Ok(newest);
    }
    let acting = crate::acting::versions(&Running::even_while_moving(admin)?)?;
    Ok(acting.into_iter().find(|it| fits(&it.program)).unwrap_or(newest))
}

/// The version by which to read or correct the state of this name.
pub fn program_with_state(admin: &Admin, path: Option<&Path>, name: &str) -> Result<Loaded> {
    program_that(admin, path, |program| program.states.iter().any(|state| state.name == name))
}

/// The nodes' newest version, for a command that only shows keys, and can show their bytes instead.
pub fn program_if_any(admin: &Admin) -> Option<Program> {
    Some(program(admin, None).ok()?.program)
}

/// Each build lists its versions, the newest first. Half way through an upgrade, one build has the newest of all the others.
pub fn newest(builds: &[&[u64]]) -> Option<u64> {
    let has_all = |build: &&&[u64]| builds.iter().all(|other| other.first().is_some_and(|it| build.contains(it)));
    let mut candidates = builds.iter().filter(has_all).map(|build| build[0]);
    candidates.next().filter(|&first| candidates.all(|other| other == first))
}

#[test]
fn the_newest_version_is_that_of_the_build_which_follows_all_the_others() {
    assert_eq!(newest(&[&[2, 1], &[2, 1]]), Some(2));
    assert_eq!(newest(&[&[2, 1], &[3, 2], &[2, 1]]), Some(3));
    assert_eq!(newest(&[&[2, 1], &[3, 1]]), None);
    assert_eq!(newest(&[&[2, 1], &[1, 2]]), None);
}
