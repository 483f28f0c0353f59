//! `becalm reconcile delete` and `spare`: the operator's word on a retired state's keys, and on the erasures of earlier releases.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use becalm_ir::{ItemKind, Program};
use becalm_operate::admin::{Admin, TIMEOUT};

use super::corrections::no_such;
use crate::cluster::Existing;
use crate::rollout::Running;

pub fn delete(existing: &Existing, name: &str) -> Result<()> {
    let cluster = existing.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let (running, table) = (Running::ask(&admin, &cluster)?, becalm_resolve::table_id(name));
    let mut without_it = BTreeSet::new();
    for version in BTreeSet::from_iter(running.nodes.iter().flat_map(|(_, it)| it.carries.iter().copied())) {
        let program = running.load(version)?.program;
        let retired = || program.history.retired.iter().filter(|it| it.kind == ItemKind::State).map(|it| &*it.name);
        let is_in_use =
            running.served().contains(&version) || running.nodes.iter().any(|it| it.1.carries[0] == version);
        ensure!(
            !is_in_use || retired().any(|it| it == name),
            "nothing was deleted, since in version {version:016x} {}",
            no_such("retired state", name, retired())
        );
        if program.states.iter().all(|it| it.table != table) {
            without_it.extend(becalm_emit::workflow_versions(&program).iter().map(|it| it.1));
        }
    }
    let listing = admin.listing().context("nothing was deleted")?;
    ensure!(
        listing.leaderless.is_empty() && listing.workflows.iter().all(|(_, it)| without_it.contains(&it.version)),
        "nothing was deleted, since workflows that may use `{name}` may be in flight: see `becalm workflows`"
    );
    let count = admin.delete_retired(table).context("it is safe to run this again")?;
    println!("The retired state `{name}` is deleted. Copies of its keys that were found: {count}.");
    Ok(())
}

pub fn spare(existing: &Existing) -> Result<()> {
    let count = Admin::new(&existing.load()?, TIMEOUT)?.spare_old_erasures().context("it is safe to run this again")?;
    println!("Keys that were erased before 0.5.0, and stay in any state that has become erasable since: {count}.");
    Ok(())
}

/// Fails if the edit adds a state to an `erase`, and that state would keep keys which an earlier release has erased.
pub fn allow_edit(admin: &Admin, old: &Program, new: &Program) -> Result<()> {
    let erasable = |program: &Program| {
        let states = program.erasures().flat_map(|(role, _)| program.erased_states(role));
        BTreeSet::from_iter(states.map(|state| program.states[state].table))
    };
    let (before, after) = (erasable(old), erasable(new));
    let added = old.states.iter().find(|it| after.contains(&it.table) && !before.contains(&it.table));
    let Some(state) = added.filter(|_| old.erasures().next().is_some()) else { return Ok(()) };
    let count = admin.old_erasures().context("nothing was changed")?;
    ensure!(
        count == 0,
        "nothing was changed, because `{}` would keep the keys that were erased before 0.5.0 ({count}). First give them to \
         `becalm reconcile erase`. If some are not in your records, or may stay, then run `becalm reconcile spare`",
        state.name
    );
    Ok(())
}
