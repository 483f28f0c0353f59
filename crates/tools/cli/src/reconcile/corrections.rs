//! Turns the lines of an operator's file into corrections, by what the program says of a request or a state.

use super::input::{Input, Subject};
use super::sheet::{Column, Row};
use super::waits;
use crate::load::Loaded;
use crate::terminal::printable;
use anyhow::{Context, Result, bail, ensure};
use becalm_interpret::{EVENT_BUDGET, Scope, Value};
use becalm_ir::{Expr, ExprKind, Flow, Op, Program, RoleId, State, StateId, StateKind, Step, Type};
use becalm_operate::key::{encode, encode_value};
use becalm_operate::reconcile::{Correction, Reconciliation};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::num::NonZeroUsize;

pub struct Line {
    pub number: usize,
    /// The line's values, as JSON.
    pub shown: String,
    /// The line's cells, as they were written.
    pub cells: Vec<String>,
    pub correction: Correction,
}

/// The lines of one file, after the reconciliation that they are for.
pub type Lines = (Reconciliation, Vec<Line>);

/// A `once` step, with all the steps that can follow it.
pub struct Once<'p> {
    pub step: &'p Step,
    pub role: RoleId,
    pub key: &'p Expr,
    identity: &'p [Expr],
    pub later: Vec<&'p Step>,
}

/// Bars each line's identity at the request's `once`. If it has several, one must be `chosen`, counting from 1.
pub fn bars(loaded: &Loaded, name: &str, chosen: Option<NonZeroUsize>, file: Input) -> Result<Lines> {
    let program = &loaded.program;
    let requests = || program.requests.iter().filter(|request| !onces(&request.flow).is_empty());
    let request = requests().find(|request| request.name == name);
    let request = request.with_context(|| no_such("request with a `once`", name, requests().map(|it| &*it.name)))?;
    let all = onces(&request.flow);
    let index = chosen.map(|it| it.get() - 1).or((all.len() == 1).then_some(0));
    let Some(&Once { step, role, key, identity, .. }) = index.and_then(|it| all.get(it)) else {
        let place = |(once, number): (&Once, usize)| {
            let line = loaded.source.text[..once.key.span.start].matches('\n').count();
            let text = loaded.source.text.lines().nth(line).unwrap_or_default().trim();
            format!("\n  --once {number}, on line {}: {}", line + 1, printable(text))
        };
        bail!(
            "nothing was barred. Say which `once` of `{name}` the file is for, and give each a file of its own:{}",
            String::from_iter(all.iter().zip(1..).map(place))
        );
    };
    let parts = Vec::from_iter([key].into_iter().chain(identity).map(|part| (part, constant(program, part))));
    let columns = Vec::from_iter(parts.iter().filter(|it| it.1.is_none()).map(|it| column(loaded, it.0)));
    let types = Vec::from_iter(identity.iter().map(|part| part.ty.erased()));
    let of_identity = (0..types.len()).map(|index| Subject::Identity { once: step.id, parts: types.clone(), index });
    let subjects = [Subject::Key(role)].into_iter().chain(of_identity).zip(&parts).filter(|it| it.1.1.is_none());
    let mut lines = Vec::new();
    for row in file.read(program, &columns, &Vec::from_iter(subjects.map(|it| it.0)))? {
        let mut given = row.values.iter();
        let mut encoded = parts.iter().map(|(part, constant)| {
            bytes(program, &part.ty, constant.as_ref().or_else(|| given.next()).expect("each part has its column"))
        });
        let (key, identity) = (encoded.next().expect("the key is first"), Vec::from_iter(encoded.flatten()));
        let correction =
            Correction::Bar { role: role as u16, step: step.id, key: key.into(), identity: identity.into() };
        lines.push(line(program, &columns, &row, correction));
    }
    Ok((Reconciliation::Bars(step.id), lines))
}

pub fn marks(loaded: &Loaded, name: &str, file: Input) -> Result<Lines> {
    let program = &loaded.program;
    let all = Vec::from_iter(program.requests.iter().flat_map(|request| onces(&request.flow)));
    let sealer = |id: StateId| {
        all.iter().find(|once| once.later.iter().any(|step| matches!(step.op, Op::Seal { state, .. } if state == id)))
    };
    let (id, state) = state(program, "state that is sealed", name, |id, _| sealer(id).is_some())?;
    let sealer = sealer(id).expect("the state is sealed");
    // Unless each key's own group decides its seal, one group decides them all.
    let home = match loaded.checked.sealed_at.contains_key(&id) {
        true => None,
        false => {
            Some(constant(program, sealer.key).context("the key of the `once` that seals it depends on a setting")?)
        }
    };
    let columns = [key_column(program, state.role)];
    let mark = |row: &Row| {
        let key = bytes(program, &columns[0].ty, &row.values[0]);
        let home = home.as_ref().map_or(key.clone(), |home| bytes(program, &sealer.key.ty, home)).into();
        let correction = Correction::MarkSealed { role: sealer.role as u16, home, table: state.table, key: key.into() };
        line(program, &columns, row, correction)
    };
    Ok((
        Reconciliation::Marks(state.table),
        file.read(program, &columns, &[Subject::Key(state.role)])?.iter().map(mark).collect(),
    ))
}

pub fn erasures(Loaded { program, .. }: &Loaded, name: &str, file: Input) -> Result<Lines> {
    let roles = BTreeMap::from_iter(program.erasures().map(|(role, _)| (&*program.roles[role].name, role)));
    let &role = roles.get(name).with_context(|| no_such("role with an `erase`", name, roles.keys().copied()))?;
    let (columns, role_id) = ([key_column(program, role)], role as u16);
    let erase = |row: &Row| {
        let key = bytes(program, &columns[0].ty, &row.values[0]).into();
        line(program, &columns, row, Correction::Erase { role: role_id, key })
    };
    Ok((
        Reconciliation::Erasures(role_id),
        file.read(program, &columns, &[Subject::Key(role)])?.iter().map(erase).collect(),
    ))
}

/// The name of the column for the counters' keys, and a line that shows each counter.
pub fn counters(loaded: &Loaded, name: &str, file: Input) -> Result<(String, Vec<Line>)> {
    let (program, state) = (&loaded.program, counter_state(&loaded.program, name)?);
    let columns = [key_column(program, state.role)];
    let (rows, mut shown) = (file.read(program, &columns, &[Subject::Key(state.role)])?, HashSet::new());
    let show = |row: &Row| {
        let key = bytes(program, &columns[0].ty, &row.values[0]).into();
        line(program, &columns, row, Correction::Show { table: state.table, key })
    };
    Ok((columns[0].name.clone(), rows.iter().filter(|row| shown.insert(&row.values[0])).map(show).collect()))
}

/// A line for each key of an `Ordered` state or a `Flag`, which gives it the value in the column of the state's name.
pub fn values(Loaded { program, .. }: &Loaded, name: &str, file: Input) -> Result<Vec<Line>> {
    let fits = |_, it: &State| matches!(it.kind, StateKind::Ordered { .. }) || waits::is_a_flag(it);
    let (_, state) = state(program, "`Ordered` state or `Flag`", name, fits)?;
    let StateKind::Ordered { ty, .. } = &state.kind else { return waits::flags(program, state, file) };
    let columns = [key_column(program, state.role), Column::computed(name, ty)];
    let (rows, mut first) = (file.read(program, &columns, &[Subject::Key(state.role)])?, HashMap::new());
    let mut lines = Vec::new();
    for row in &rows {
        let first: &Row = first.entry(&row.values[0]).or_insert(row);
        let (one, other) = (first.line, row.line);
        ensure!(
            first.values == row.values,
            "nothing was changed, because lines {one} and {other} give one key two values"
        );
        // A fold pays 4 times the size of what it stores.
        let (size, most) = (row.values[1].size(), EVENT_BUDGET * program.budget_factor() / 4);
        ensure!(
            size <= most,
            "nothing was changed, because line {other} has a value of size {size}, and the program's budget lets no request \
             store more than {most}"
        );
        let key = bytes(program, &columns[0].ty, &row.values[0]).into();
        let value = encode_value(program, ty, &row.values[1]).into();
        lines.push(line(program, &columns, row, Correction::Set { table: state.table, key, value }));
    }
    Ok(lines)
}

pub fn counter_state<'p>(program: &'p Program, name: &str) -> Result<&'p State> {
    Ok(state(program, "`Bounded` state", name, |_, state| matches!(state.kind, StateKind::Bounded))?.1)
}

pub fn counts(loaded: &Loaded, name: &str, file: Input) -> Result<Lines> {
    let (program, state) = (&loaded.program, counter_state(&loaded.program, name)?);
    let number = |name: &str| Column::new(name, Type::Int(Some((0, i64::MAX))));
    let columns = [key_column(program, state.role), number("seen"), number("unsold")];
    let (rows, mut first) = (file.read(program, &columns, &[Subject::Key(state.role)])?, HashMap::new());
    let mut lines = Vec::new();
    for row in &rows {
        let first: &Row = first.entry(&row.values[0]).or_insert(row);
        ensure!(
            first.values == row.values,
            "nothing was changed, because lines {} and {} of {} give one counter two numbers",
            first.line,
            row.line,
            file.path.display()
        );
        let key = bytes(program, &columns[0].ty, &row.values[0]).into();
        let (seen, to) = (row.values[1].int() as u64, row.values[2].int() as u64);
        lines.push(line(program, &columns, row, Correction::Lower { table: state.table, key, seen, to }));
    }
    Ok((Reconciliation::Counts(state.table), lines))
}

pub fn line(program: &Program, columns: &[Column], row: &Row, correction: Correction) -> Line {
    let shown = columns.iter().zip(&row.values).map(|(column, value)| value.to_json(&column.ty, program).to_string());
    Line { number: row.line, shown: Vec::from_iter(shown).join(" "), cells: row.cells.clone(), correction }
}

pub fn bytes(program: &Program, ty: &Type, value: &Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(program, ty, value, &mut bytes);
    bytes
}

fn state<'p>(
    program: &'p Program,
    kind: &str,
    name: &str,
    fits: impl Fn(StateId, &State) -> bool,
) -> Result<(StateId, &'p State)> {
    let states = || program.states.iter().enumerate().filter(|&(id, state)| fits(id, state));
    states().find(|(_, state)| state.name == name).with_context(|| no_such(kind, name, states().map(|it| &*it.1.name)))
}

pub fn no_such<'a>(kind: &str, name: &str, names: impl Iterator<Item = &'a str>) -> String {
    let names = Vec::from_iter(names.map(|name| format!("`{name}`"))).join(", ");
    format!("the program has no {kind} named `{name}`. It has {}", if names.is_empty() { "none" } else { &names })
}

pub fn key_column(program: &Program, role: RoleId) -> Column {
    let role = &program.roles[role];
    Column::computed(&role.key_name, &role.key)
}

/// The column for a part of a `once`, which is named as the program spells that.
fn column(Loaded { program, source, .. }: &Loaded, part: &Expr) -> Column {
    match part.kind {
        ExprKind::Var(id) => Column::computed(&program.variables[id].name, &program.variables[id].ty),
        _ => Column::computed(&source.text[part.span.start..part.span.end], &part.ty),
    }
}

/// The value of an expression that depends on no request and no setting.
fn constant(program: &Program, expr: &Expr) -> Option<Value> {
    let mut scope = Scope::strict(becalm_interpret::Context { program, settings: &[] });
    let uses_a_setting = |expr: &Expr| expr.subexpressions().any(|it| matches!(it.kind, ExprKind::Setting(_)));
    let calls = expr.subexpressions().any(|it| matches!(it.kind, ExprKind::Call(..)));
    if uses_a_setting(expr) || calls && program.functions.iter().any(|function| uses_a_setting(&function.body)) {
        return None;
    }
    for variable in expr.variables() {
        let mut steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
        let definition = steps.find_map(|step| match &step.op {
            Op::Let { name, value } if *name == variable => Some(value),
            _ => None,
        });
        scope.bind(variable, constant(program, definition?)?);
    }
    scope.eval(expr).ok()
}

/// The flow's `once`s, in the order of its text.
pub fn onces(flow: &Flow) -> Vec<Once<'_>> {
    let mut found = Vec::new();
    for (index, step) in flow.steps.iter().enumerate() {
        if let Op::Once { identity, role, key, .. } = &step.op {
            let rest = &flow.steps[index + 1..];
            let in_arms = rest.iter().flat_map(|step| &step.arms).flat_map(|arm| arm.flow.all_steps());
            found.push(Once {
                step,
                role: *role,
                key: &key.value,
                identity,
                later: rest.iter().chain(in_arms).collect(),
            });
        }
        found.extend(step.arms.iter().flat_map(|arm| onces(&arm.flow)));
    }
    found.sort_by_key(|once| once.key.span.start);
    found
}

/// Each `once` of the program, after its request.
pub fn onces_of(program: &becalm_ir::Program) -> impl Iterator<Item = (&becalm_ir::Request, Once<'_>)> {
    program.requests.iter().flat_map(|request| onces(&request.flow).into_iter().map(move |once| (request, once)))
}

#[test]
fn a_line_is_barred_only_at_the_once_that_the_operator_names() {
    let folder = tempfile::tempdir().unwrap();
    let (program, file) = (folder.path().join("till.calm"), folder.path().join("payments.csv"));
    let text = r#"
role Till by order: Text, replicas 3
request settle(order: Text, id: Text, refund: Text) = POST "/orders/{order}"
settle
  |> if refund != "" => once refund at Till[order] ordered "the first counts" |> reply "refunded"
  |> once id at Till[order] ordered "the first counts"
  |> reply "paid"
"#;
    std::fs::write(&program, text).and_then(|()| std::fs::write(&file, "order,id\no1,k1\n")).unwrap();
    let loaded = crate::load::load(&program).unwrap();
    let bar = |once| {
        bars(&loaded, "settle", NonZeroUsize::new(once), Input { path: &file, admin: None })
            .map(|it| it.1.len())
            .map_err(|it| format!("{it:#}"))
    };
    assert!(bar(0).is_err_and(|it| it.contains("--once 2, on line 6: |> once id")) && bar(3) == bar(0), "{:?}", bar(0));
    assert!(bar(1).is_err_and(|it| it.contains("no column `refund`")));
    assert_eq!(bar(2), Ok(1));
}

#[test]
fn no_value_is_set_that_is_larger_than_a_fold_can_store() {
    let folder = tempfile::tempdir().unwrap();
    let (program, file) = (folder.path().join("pads.calm"), folder.path().join("titles.csv"));
    let text = r#"
role Pad by pad: Text, replicas 3
state title at Pad: Ordered<Text> = ""
request show(pad: Text) = GET "/pads/{pad}"
show |> read title[pad] as now ordered "others are writing" |> reply now
"#;
    std::fs::write(&program, text).unwrap();
    let loaded = crate::load::load(&program).unwrap();
    let set = |length: usize| {
        std::fs::write(&file, format!("pad,title\nada,{}\n", "x".repeat(length))).unwrap();
        values(&loaded, "title", Input { path: &file, admin: None })
            .map(|lines| lines.len())
            .map_err(|it| it.to_string())
    };
    let longest = (2 << 20) - 32;
    assert_eq!(set(longest), Ok(1));
    assert!(set(longest + 1).is_err_and(|it| it.contains("nothing was changed, because line 2")));
}

#[test]
fn a_key_or_a_value_that_the_program_computes_may_be_outside_its_range() {
    let folder = tempfile::tempdir().unwrap();
    let (program, file) = (folder.path().join("desk.calm"), folder.path().join("lines.csv"));
    let text = r#"
role Desk by loan: Text(1..9, "a-z"), replicas 3
state returned at Desk: Flag
state days at Desk: Ordered<Int(0..9)> = 0
state tools at Desk: Bounded
"#;
    std::fs::write(&program, text).unwrap();
    std::fs::write(&file, "loan,returned,days,seen,unsold\nada/drill,true,10,1,-1\n").unwrap();
    let (loaded, input) = (crate::load::load(&program).unwrap(), Input { path: &file, admin: None });
    assert_eq!(values(&loaded, "returned", input).unwrap()[0].shown, r#""ada/drill""#);
    assert_eq!(values(&loaded, "days", input).unwrap()[0].shown, r#""ada/drill" 10"#);
    assert!(counts(&loaded, "tools", input).is_err_and(|it| format!("{it:#}").contains("for `unsold`")));
}
