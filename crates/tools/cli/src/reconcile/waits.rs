//! `becalm reconcile waits`, and `set` for a `Flag`: a held shard may have forgotten what was to end a wait, which would then
//! take its deadline's branch. No deadline passes at a held shard, so whatever is given to it before `resume` counts.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

use anyhow::{Context, Result, bail, ensure};
use becalm_ir::{Lattice, Op, Program, State, StateKind, Type};
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::key;
use becalm_operate::reconcile::{Awaited, Correction, Needed, Reconciliation};

use super::corrections::{Line, bytes, key_column, line, no_such};
use super::input::{Input, Subject};
use super::sheet::{self, Column};
use crate::cluster::Existing;
use crate::rollout::Running;

/// The states on which some step waits with a deadline.
pub fn awaited_states(program: &Program) -> Vec<&State> {
    let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
    let states = steps.filter_map(|step| match step.op {
        Op::Read { state, .. } | Op::Close { state, .. } => step.op.deadline().map(|_| state),
        _ => None,
    });
    BTreeSet::from_iter(states).into_iter().map(|id| &program.states[id]).collect()
}

/// Whether `set` can raise the state's keys.
pub fn is_a_flag(state: &State) -> bool {
    matches!(state.kind, StateKind::Lattice { lattice: Lattice::Flag, limit: None, seal_note: None, .. })
}

/// What `resume` needs for an awaited state, whose nodes have this `role`.
pub fn needed(state: &State, role: String) -> Needed {
    let name = &state.name;
    let listing = format!("List the keys that workflows wait for, with `becalm reconcile waits CLUSTER {name}`");
    let (reconciliation, advice) = match is_a_flag(state) {
        true => (
            Some(Reconciliation::Counts(state.table)),
            format!(
                "{listing}, and raise each flag that was forgotten, with `becalm reconcile set CLUSTER {name} FILE`"
            ),
        ),
        false => (
            None,
            format!(
                "{listing}. Send each forgotten merge again, or `becalm cancel` its workflow if the held shard refuses it. \
                 No node can tell that you have, so say so with `--waive waits:{name}`"
            ),
        ),
    };
    let risk = Some(format!("A wait for a forgotten merge into `{name}` takes its deadline's branch."));
    Needed { reconciliation, role, name: format!("waits:{name}"), advice, only_after: None, risk }
}

/// Prints each key at which workflows wait as CSV, with an empty cell for the operator's answer if it is a flag's. It then
/// fails if there may be others.
pub fn list(existing: &Existing, name: &str) -> Result<()> {
    let cluster = existing.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let program = crate::deployed::program_with_state(&admin, None, name)?.program;
    // The deadline may be of an earlier version, so any state will do.
    let state = program.states.iter().find(|it| it.name == name);
    let state =
        state.with_context(|| no_such("state", name, awaited_states(&program).into_iter().map(|it| &*it.name)))?;
    let (awaited, mut out) = (awaited(&admin, name)?, csv::Writer::from_writer(std::io::stdout().lock()));
    let answer = is_a_flag(state).then_some(name);
    out.write_record([&*program.roles[state.role].key_name, "waiting_workflows"].into_iter().chain(answer))?;
    for (hex, workflows) in &awaited.keys {
        let value = key::show(Some(&program), key::Of::State(name), hex);
        let json = value.to_string();
        // A text that a file would not give back as it is must be JSON.
        let plain =
            value.as_str().filter(|it| !it.is_empty() && it.trim_matches([' ', '"']) == *it && it.trim() == *it);
        let cells = [sheet::inert(plain.unwrap_or(&json), &json), workflows.to_string()];
        out.write_record(cells.into_iter().chain(answer.map(|_| String::new())))?;
    }
    eprintln!("Keys of `{name}` that workflows wait for: {}.", awaited.keys.len());
    out.flush()?;
    let gaps = awaited.gaps();
    ensure!(gaps.is_empty(), "the list is not whole.\n  {}", gaps.join("\n  "));
    Ok(())
}

/// The workflows that wait at the state of this name, whatever their own versions call it.
fn awaited(admin: &Admin, name: &str) -> Result<Awaited> {
    let versions = crate::acting::versions(&Running::even_while_moving(admin)?)?;
    let states = || versions.iter().flat_map(|it| &it.program.states);
    let table = states().find(|it| it.name == name).map(|it| it.table);
    admin.awaited(&Vec::from_iter(states().filter(|it| Some(it.table) == table).map(|it| &*it.name).chain([name])))
}

/// Says how many workflows wait for each state that is yet to be reconciled.
pub fn count(admin: &Admin, omission: &str, out: &mut impl Write) -> Result<()> {
    let Some(state) = omission.strip_prefix("waits:") else { return Ok(()) };
    let awaited = awaited(admin, state)?;
    writeln!(out, "Workflows that wait for `{state}`: {}.", awaited.workflows)?;
    Ok(awaited.gaps().iter().try_for_each(|gap| writeln!(out, "{gap}"))?)
}

/// A line for each key that the file says is raised. Nothing lowers a flag, so the others need none.
pub fn flags(program: &Program, state: &State, file: Input) -> Result<Vec<Line>> {
    let columns = [key_column(program, state.role), Column::new(&state.name, Type::Text(None))];
    let (mut lines, mut first) = (Vec::new(), BTreeMap::new());
    let mut rows = sheet::read(program, file.path, &columns)?;
    // A flag that was forgotten is stored nowhere, so only a workflow that waits for it shows that the program computes its key.
    if let Some(admin) = file.admin.filter(|_| rows.iter().any(|row| !row.out_of_range.is_empty())) {
        let awaited = awaited(admin, &state.name)?.keys;
        for row in &mut rows {
            let key = bytes(program, &columns[0].ty, &row.values[0]);
            if awaited.contains_key(&String::from_iter(key.iter().map(|byte| format!("{byte:02x}")))) {
                row.out_of_range.clear();
            }
        }
    }
    file.check(program, &columns, &[Subject::Key(state.role)], &rows)?;
    for row in rows {
        // A spreadsheet writes these in capitals.
        let Ok(is_raised) = row.values[1].text().to_lowercase().parse::<bool>() else {
            bail!("nothing was changed, because line {} has neither `true` nor `false` for `{}`", row.line, state.name)
        };
        let key = bytes(program, &columns[0].ty, &row.values[0]);
        let &mut (earlier, was_raised) = first.entry(key.clone()).or_insert((row.line, is_raised));
        if was_raised != is_raised {
            bail!("nothing was changed, because lines {earlier} and {} give one key two values", row.line);
        } else if is_raised {
            let correction = Correction::Set { table: state.table, key: key.into(), value: Default::default() };
            lines.push(line(program, &columns[..1], &row, correction));
        }
    }
    Ok(lines)
}
