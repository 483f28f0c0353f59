//! Refuses the three edits that could change the meaning of what earlier releases stored.
//!
//! - Up to format 25, a workflow that stopped for an operator did not log that. A larger budget would set it going, until a
//!   leader has replayed it and logged its halt.
//! - In formats 20 and 21, a `?` field after an enum had the tag of a payload's field. A new field of the payload would show it.
//! - Up to format 23, an erasure reached only the states that were erasable then. One that is added would keep its key.
//!
//! `upgrade` asks the nodes. `up` finds them stopped, so it goes by what it noted when they last ran. `build` needs the
//! operator's word.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::Cluster;
use becalm_emit::{Source, workflow_versions};
use becalm_ir::{Program, State};
use becalm_node::{TableId, WorkflowSummary};
use becalm_operate::admin::{Admin, TIMEOUT};
use serde::{Deserialize, Serialize};

use crate::nodes::CLUSTER_FILE;
use crate::{SERVED_FILE, files};

const FILE: &str = "old-data";

pub const ABOUT_OLD_TAGS: &str = "Release 0.3.0 or 0.4.0 stored a `?` field after an enum in them, which rules do not see: \
                                  read \"Old tags\" in docs/operations/upgrades.md";

/// What a cluster is not known to be rid of.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Doubts {
    has_unlogged_stops: bool,
    has_old_erasures: bool,
    states_with_old_tags: BTreeSet<TableId>,
}

/// Judges an edit of a running cluster. `newest` is the newest version that its nodes carry, and `carried` has the served one first.
pub fn allow_upgrade(admin: &Admin, newest: &Program, carried: &[&Program], edited: &Program) -> Result<()> {
    if raises_a_budget(carried, edited) {
        ensure!(
            !has_any_workflow(admin, |it| it.may_have_an_unlogged_stop)?,
            "{RAISES}. Try again once `becalm status` shows no leader that has yet to examine its workflows"
        );
    }
    for state in reusing_old_tags(newest, edited) {
        let mut first = None;
        scan(admin, newest, state, |key| _ = first.get_or_insert(key))?;
        if let Some(key) = first {
            bail!("{}, which `{}[{key}]` has. {ELSEWHERE}", reuse_in(state), state.name);
        }
    }
    Ok(())
}

/// Judges an edit of a cluster that this command cannot ask. `carried` has the served version first. One consent covers all that
/// is in doubt, so all of that is named, with the consent or without.
pub fn allow_build(carried: &[&Program], edited: &Program, has_consent: bool) -> Result<()> {
    let Some(served) = carried.first() else { return Ok(()) };
    let budget = raises_a_budget(carried, edited).then(|| {
        format!("{RAISES}. It has once it runs the unedited program, and `becalm status` shows no leader that has yet to examine its workflows")
    });
    let tags = reusing_old_tags(served, edited)
        .map(|state| format!("{}. `becalm old-tags` must list no key of that state. {ELSEWHERE}", reuse_in(state)));
    let erasures = made_erasable(served, edited).map(|state| format!("{}. {ERASE_AGAIN}", kept_in(state)));
    let doubts = String::from_iter(budget.into_iter().chain(tags).chain(erasures).map(|it| format!("\n- {it}.")));
    ensure!(
        has_consent || doubts.is_empty(),
        "a build cannot see what earlier releases have left. Give `--no-old-data` if the cluster has never run one before 0.6.0, \
         or once you have seen to each of these:{doubts}"
    );
    if !doubts.is_empty() {
        eprintln!("warning: `--no-old-data` is your word that you have seen to each of these:{doubts}");
    }
    Ok(())
}

/// Fails if the edit of a running cluster adds a state to an `erase`, and it would keep keys which an earlier release has erased.
pub fn allow_erasing(admin: &Admin, served: &Program, edited: &Program) -> Result<()> {
    let Some(state) = made_erasable(served, edited) else { return Ok(()) };
    let count = admin.old_erasures().context("nothing was changed")?;
    ensure!(count == 0, "nothing was changed, because {} ({count}). {ERASE_AGAIN}", kept_in(state));
    Ok(())
}

/// Judges the program that `up` is to run on the data in `dir`. `earlier` has the version that it last served first.
pub(crate) fn allow_start(edited: Source, earlier: &[Source], dir: &Path) -> Result<()> {
    const RUN_FIRST: &str = "First run `becalm up` once with the program as it was, which looks for that";
    let is_served = std::fs::read_to_string(dir.join(SERVED_FILE)).is_ok_and(|served| served == edited.text);
    let (Some(served), false) = (earlier.first(), is_served) else { return Ok(()) };
    let doubts = noted(served.program, dir)?;
    let carried = Vec::from_iter(earlier.iter().map(|it| it.program));
    ensure!(!(doubts.has_unlogged_stops && raises_a_budget(&carried, edited.program)), "{RAISES}. {RUN_FIRST}");
    if let Some(state) = made_erasable(served.program, edited.program).filter(|_| doubts.has_old_erasures) {
        bail!("{}, which this folder may have. {RUN_FIRST}. {ERASE_AGAIN}", kept_in(state));
    }
    match reusing_old_tags(served.program, edited.program).find(|it| doubts.states_with_old_tags.contains(&it.table)) {
        Some(state) => bail!("{}, which this folder may have. {RUN_FIRST}. {ELSEWHERE}", reuse_in(state)),
        None => Ok(()),
    }
}

/// Asks the running nodes of `up` about whatever is still in doubt. What they cannot answer stays so.
pub(crate) fn note(program: &Program, dir: &Path) -> Result<()> {
    if crate::terms::guards_in(dir).has_old_data() {
        warn_of_ambiguous_tags(program);
    }
    let mut doubts = noted(program, dir)?;
    if doubts == Doubts::default() {
        return Ok(());
    }
    let cluster = Cluster::load(&dir.join(CLUSTER_FILE))?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let has_workflows = !workflow_versions(program).is_empty();
    doubts.has_unlogged_stops = doubts.has_unlogged_stops
        && has_workflows
        && has_any_workflow(&admin, |it| it.may_have_an_unlogged_stop).unwrap_or(true);
    if doubts.has_old_erasures && program.erasures().next().is_some() {
        // The replicas may not be ready yet.
        let count = becalm_operate::workflows::look_until(|| admin.old_erasures(), Result::is_ok);
        doubts.has_old_erasures = !count.is_ok_and(|count| count == 0);
    }
    doubts.states_with_old_tags.retain(|&table| {
        let Some(state) = program.states.iter().find(|it| it.table == table) else { return false };
        let mut count = 0;
        let is_whole = scan(&admin, program, state, |_| count += 1).is_ok();
        if count > 0 {
            eprintln!(
                "Keys of `{}` with old tags, which `becalm old-tags` lists: {count}. {ABOUT_OLD_TAGS}.",
                state.name
            );
        }
        count > 0 || !is_whole
    });
    write(&doubts, dir)
}

/// Names the states in which no scan can tell an old tag from a payload's field. It is for data of a release before 0.6.0.
pub fn warn_of_ambiguous_tags(program: &Program) {
    warning_of_ambiguous_tags(program).inspect(|warning| eprintln!("warning: {warning}"));
}

pub fn warning_of_ambiguous_tags(program: &Program) -> Option<String> {
    let states = program.states.iter().filter(|it| program.may_have_ambiguous_old_tags(it));
    let names = Vec::from_iter(states.map(|it| format!("`{}`", it.name))).join(", ");
    (!names.is_empty()).then(|| {
        format!(
            "if release 0.3.0 or 0.4.0 stored a `?` field after an enum in {names}, it may show as a field of the enum's payload, \
             and no scan can tell. Compare those with your own records: read \"Old tags\" in docs/operations/upgrades.md. \
             `status --despite-old-tags` does not say this"
        )
    })
}

/// Notes that an operator has dealt with every old erasure, if this is the cluster file of a folder of `up`.
pub fn note_no_old_erasures(cluster_file: &Path) -> Result<()> {
    let dir = cluster_file.with_file_name(".");
    match read(&dir)?.filter(|it| it.has_old_erasures && cluster_file.ends_with(CLUSTER_FILE)) {
        Some(doubts) => write(&Doubts { has_old_erasures: false, ..doubts }, &dir),
        None => Ok(()),
    }
}

/// Notes that no earlier release has used this folder.
pub(crate) fn note_new_folder(dir: &Path) -> Result<()> {
    write(&Doubts::default(), dir)
}

/// Calls `found` with each key of the state that has old tags. It fails if a workflow may be about to store some.
pub fn scan(admin: &Admin, program: &Program, state: &State, found: impl FnMut(serde_json::Value)) -> Result<()> {
    let is_storing =
        !workflow_versions(program).is_empty() && has_any_workflow(admin, |it| it.may_be_storing_old_tags)?;
    ensure!(!is_storing, "a workflow of an earlier release is storing a value: try again once it has");
    becalm_operate::old_tags::scan(admin, program, state, found)
}

fn noted(program: &Program, dir: &Path) -> Result<Doubts> {
    let states = program.states.iter().filter(|it| program.may_have_old_tags(it));
    Ok(read(dir)?.unwrap_or_else(|| Doubts {
        has_unlogged_stops: true,
        has_old_erasures: true,
        states_with_old_tags: states.map(|it| it.table).collect(),
    }))
}

fn read(dir: &Path) -> Result<Option<Doubts>> {
    let path = dir.join(FILE);
    let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
    let doubts = path.try_exists()?.then(read).transpose();
    doubts.with_context(|| format!("cannot read {}, which is safe to delete", path.display()))
}

fn write(doubts: &Doubts, dir: &Path) -> Result<()> {
    files::write_durably(&dir.join(FILE), &serde_json::to_vec(doubts)?, files::PRIVATE)
}

/// New leaders get a few seconds to take such workflows up.
fn has_any_workflow(admin: &Admin, is_it: fn(&WorkflowSummary) -> bool) -> Result<bool> {
    let look = || {
        let listing = admin.listing()?;
        ensure!(listing.leaderless.is_empty(), "a group has no leader to list its workflows: see `becalm status`");
        Ok(listing.workflows.iter().any(|(_, it)| is_it(it)))
    };
    becalm_operate::workflows::look_until(look, |found| matches!(found, Ok(false)))
}

const RAISES: &str = "this edit raises the budget, and would set going any workflow that an earlier release stopped for an \
                      operator, unless this release has logged that";
const ELSEWHERE: &str = "Otherwise put the new field in the outer record, or in a new variant";
const ERASE_AGAIN: &str = "Give any such keys to `becalm reconcile erase`, and then run `becalm reconcile spare`, which lets \
                           all others stay";

fn kept_in(state: &State) -> String {
    format!("this edit adds `{}` to an `erase`, and it would keep the keys that were erased before 0.5.0", state.name)
}

/// A state that may have keys already, and that the edit adds to an `erase` which may have run.
fn made_erasable<'a>(served: &'a Program, edited: &Program) -> Option<&'a State> {
    let erasable = |program: &Program| {
        let states = program.erasures().flat_map(|(role, _)| program.erased_states(role));
        BTreeSet::from_iter(states.map(|state| program.states[state].table))
    };
    let (before, after) = (erasable(served), erasable(edited));
    let added = served.states.iter().find(|it| after.contains(&it.table) && !before.contains(&it.table));
    added.filter(|_| served.erasures().next().is_some())
}

fn reuse_in(state: &State) -> String {
    format!(
        "this edit gives a payload in `{}` a `?` field, and releases 0.3.0 and 0.4.0 stored another field under its tag",
        state.name
    )
}

/// Whether the edit takes over some workflow from a program with a smaller budget. A node runs the first that has its version.
fn raises_a_budget(carried: &[&Program], edited: &Program) -> bool {
    let versions = |program| BTreeSet::from_iter(workflow_versions(program).iter().map(|it| it.1));
    let carried = Vec::from_iter(carried.iter().map(|&it| (versions(it), it.budget_factor())));
    let budget_of = |version| carried.iter().find(|it| it.0.contains(&version)).map(|it| it.1);
    versions(edited).into_iter().filter_map(budget_of).any(|before| before < edited.budget_factor())
}

fn reusing_old_tags<'a>(before: &'a Program, edited: &'a Program) -> impl Iterator<Item = &'a State> {
    before.states.iter().filter(|state| before.has_old_tag_reused_by(state, edited))
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROGRAM: &str = r#"
        enum Method { cash, card({ last4: Int }) }
        type Payment = { method: Method, note?: Text }
        role Shop by shop: Int, replicas 3
        state basket at Shop: Set<Payment>
        request count(shop: Int) = POST "/counts"
        count |> once shop at Shop[shop] |> reply 1
        state names at Shop: Set<Text> expires after 1 day at Shop ordered "a race"
        state visits at Shop: Set<Text>
        request forget(shop: Int) = DELETE "/{shop}"
        forget |> once shop at Shop[shop] for 1 day |> erase Shop[shop] within 1 day ordered "a race" |> reply {}
    "#;
    const LIMIT: &str = "state tags at Shop: Set<Int> limit 9 ordered \"the first stay\"\n";

    /// Why `up` refuses this text on a folder that has served [`PROGRAM`], if it does.
    fn refusal(text: &str, is_from_this_release: bool) -> Option<String> {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join(SERVED_FILE), PROGRAM).unwrap();
        if is_from_this_release {
            note_new_folder(dir.path()).unwrap();
        }
        refusal_in(dir.path(), text)
    }

    fn refusal_in(dir: &Path, text: &str) -> Option<String> {
        let programs = [PROGRAM, text].map(|text| becalm_resolve::resolve(text).unwrap());
        let checked = programs.each_ref().map(|it| becalm_check::check(it).unwrap());
        let [served, edited] = [(0, PROGRAM), (1, text)].map(|(at, text)| Source {
            name: "test",
            text,
            program: &programs[at],
            checked: &checked[at],
            passes: becalm_emit::Passes::ALL,
        });
        allow_start(edited, &[served], dir).err().map(|error| error.to_string())
    }

    #[test]
    fn only_an_edit_that_gives_an_old_workflow_a_larger_budget_waits_for_its_replay() {
        let raised = format!("{LIMIT}{PROGRAM}");
        assert!(refusal(&raised, false).unwrap().contains("raises the budget"));
        assert_eq!(refusal(&raised, true), None);
        assert_eq!(refusal(&raised.replace("reply 1", "reply 2").replace("reply {}", "reply 2"), false), None);
        assert_eq!(refusal(&format!("state tags at Shop: Set<Int>\n{PROGRAM}"), false), None);
    }

    #[test]
    fn a_state_joins_an_erase_only_once_the_old_erasures_are_dealt_with() {
        let expiry = r#"Set<Text> expires after 1 day at Shop ordered "a race""#;
        let widened = PROGRAM.replace("visits at Shop: Set<Text>", &format!("visits at Shop: {expiry}"));
        assert!(refusal(&widened, false).unwrap().contains("adds `visits` to an `erase`"));
        assert_eq!(refusal(&widened, true), None);
        assert_eq!(refusal(&format!("state tags at Shop: {expiry}\n{PROGRAM}"), false), None);

        let dir = tempfile::tempdir().unwrap();
        write(&Doubts { has_old_erasures: true, ..Doubts::default() }, dir.path()).unwrap();
        note_no_old_erasures(&dir.path().join("another.toml")).unwrap();
        assert!(refusal_in(dir.path(), &widened).is_some());
        note_no_old_erasures(&dir.path().join(CLUSTER_FILE)).unwrap();
        assert_eq!(refusal_in(dir.path(), &widened), None);
    }

    #[test]
    fn a_state_is_named_if_an_old_tag_has_the_bytes_of_a_payloads_field() {
        let warning = |text: &str| warning_of_ambiguous_tags(&becalm_resolve::resolve(text).unwrap());
        assert_eq!(warning(PROGRAM), None);
        assert!(
            warning(&PROGRAM.replace("last4: Int", "last4: Int, holder?: Text")).unwrap().contains("in `basket`, it")
        );
    }

    #[test]
    fn only_a_field_that_takes_an_old_tag_waits_for_a_clean_scan() {
        let reusing = PROGRAM.replace("last4: Int", "last4: Int, holder?: Text");
        assert!(refusal(&reusing, false).unwrap().contains("payload in `basket`"));
        assert_eq!(refusal(&reusing, true), None);
        assert_eq!(refusal(&PROGRAM.replace("note?: Text", "note?: Text, payer?: Text"), false), None);
        assert_eq!(refusal(&PROGRAM.replace("Int })", "Int }), bank({ code: Int, name?: Text })"), false), None);
    }
}
