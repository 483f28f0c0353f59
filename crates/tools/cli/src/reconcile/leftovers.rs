//! `becalm reconcile delete` and `spare`: the operator's word on a retired state's keys, and on the erasures of earlier releases.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use becalm_ir::ItemKind;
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
    let in_flight = admin.workflow_versions(crate::acting::PATIENCE).context("nothing was deleted")?;
    ensure!(
        in_flight.is_subset(&without_it),
        "nothing was deleted, since workflows that may use `{name}` may be in flight: see `becalm workflows`"
    );
    let count = admin.delete_retired(table).context("it is safe to run this again")?;
    println!("The retired state `{name}` is deleted. Copies of its keys that were found: {count}.");
    Ok(())
}

pub fn spare(existing: &Existing) -> Result<()> {
    let count = Admin::new(&existing.load()?, TIMEOUT)?.spare_old_erasures().context("it is safe to run this again")?;
    println!("Keys that were erased before 0.5.0, and stay in any state that has become erasable since: {count}.");
    becalm_launch::old_data::note_no_old_erasures(&existing.file()?)
}
