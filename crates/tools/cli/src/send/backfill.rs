//! Refuses to send an export to a request that would count it twice, or keep it past an erasure.
//!
//! A second export may give another value, and another amount is another increment. So a value that can still change may
//! not decide which increment or workflow a row is. An element of a set and a key of a map never change.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::Cluster;
use becalm_ir::{
    Clause, Expr, ExprKind, Lattice, Op, Pattern, Program, Request, State, StateId, StateKind, Type, VarId,
};
use becalm_operate::admin::{Admin, TIMEOUT};
use serde_json::{Map, Value as Json};

use super::columns::{EACH, Parameter};
use super::dependence::{Binding, bindings, identity_of};
use super::objects::Object;
use crate::acting;
use crate::export::UNSETTLED;
use crate::rollout::Running;

#[derive(clap::Args, Default)]
#[group(skip)]
pub struct Args {
    /// The input is `becalm export` of this state. Parameters are the fields of its `value`, and the role's key is `key`
    #[arg(long, value_name = "STATE")]
    pub export_of: Option<String>,
    /// Let that export's values be amounts, since no request changes the state any more, or has counted it elsewhere
    // This lets a counter be copied. It is off because a total that has changed is added again in full. Turn it on once no
    // version that serves can change the state. There is no gain to measure. See `journal/send.md`.
    #[arg(long, requires = "export_of")]
    pub values_are_final: bool,
    /// Copy that export although workflows may yet change the state. What they add needs another export and another run
    // This lets a set be copied while an old workflow waits for months. It is off because the copy may then lack something. Turn it
    // on if those workflows have nothing left to store. There is no gain to measure. See `journal/bugs/2628-moved-counter.md`.
    #[arg(long, requires = "export_of", conflicts_with = "values_are_final")]
    pub despite_workflows: bool,
    /// The lines have `key` and `value`, but do not come from `becalm export`
    #[arg(long, conflicts_with = "export_of")]
    pub not_an_export: bool,
}

pub struct Backfill {
    /// Whether only a sealed key may be sent.
    needs_a_seal: bool,
    /// Without `--values-are-final`, whatever is sent can be sent again from a later export.
    accepts_unsettled: bool,
}

/// The variables whose values another export may change, each with the lattice that it is all of, if it is one.
struct Changing<'p>(HashMap<VarId, Option<&'p Lattice>>);

impl Args {
    pub fn state<'p>(&self, program: &'p Program) -> Result<Option<&'p State>> {
        let find = |name: &String| {
            let found = program.states.iter().find(|state| state.name == *name);
            found.with_context(|| format!("the program that is served has no state `{name}`"))
        };
        self.export_of.as_ref().map(find).transpose()
    }

    /// An edit does not stop the workflows in flight, and whatever they store after the export would be missing from the copy.
    pub fn check_workflows(&self, program: &Program, cluster: &Cluster) -> Result<()> {
        let Some(State { name, table, .. }) = self.state(program)?.filter(|_| !self.despite_workflows) else {
            return Ok(());
        };
        let admin = Admin::new(cluster, TIMEOUT)?;
        let may_be_changed = match self.values_are_final {
            true => acting::may_be_changed_by_a_workflow,
            false => acting::may_be_changed_by_another_version,
        };
        ensure!(
            !may_be_changed(&Running::even_while_moving(&admin)?, *table, acting::PATIENCE)?,
            "nothing was sent, because workflows that may yet change `{name}` are in flight. `becalm workflows` lists them. \
             Once they have ended, export it again{}",
            if self.values_are_final { "" } else { ". To copy what it has so far, give --despite-workflows" }
        );
        Ok(())
    }

    /// An export does not name its state, and cannot be judged without that.
    pub fn check_shape(&self, first: Option<Map<String, Json>>) -> Result<()> {
        let is_an_export = first.is_some_and(|it| {
            let is_ours =
                |name: &String| ["key", "value", "sealed", UNSETTLED, "_line", "_error"].contains(&name.as_str());
            it.contains_key("key") && it.contains_key("value") && it.keys().all(is_ours)
        });
        ensure!(
            !is_an_export || self.export_of.is_some() || self.not_an_export,
            "these lines seem to be an export. Name its state with --export-of, or give --not-an-export"
        );
        Ok(())
    }

    pub fn judge(
        &self,
        program: &Program,
        request: &Request,
        parameters: &[Parameter],
        each: Option<&str>,
    ) -> Result<Option<Backfill>> {
        let Some(source) = self.state(program)? else { return Ok(None) };
        check_erasure(program, request, parameters, source)?;
        let counted = Changing::of(request, parameters, source, each).counted_in(program, request);
        let counted = counted.filter(|_| !self.values_are_final);
        if let (Some(target), false) = (&counted, matches!(source.kind, StateKind::Lattice { seal_note: Some(_), .. }))
        {
            bail!(
                "`{}` would count a value of `{source}` in {target}. That value can still change, and a second run would then count \
                 it again. Once no request changes `{source}`, give --values-are-final",
                request.name,
                source = source.name
            );
        }
        Ok(Some(Backfill { needs_a_seal: counted.is_some(), accepts_unsettled: self.despite_workflows }))
    }
}

impl Backfill {
    pub fn check(&self, row: &Object) -> Result<()> {
        ensure!(
            self.accepts_unsettled || !row.has(UNSETTLED),
            "it was exported while another version of the program could still change its state, so export that again"
        );
        ensure!(
            !self.needs_a_seal || row.has("sealed"),
            "its key is not sealed, so its value can still change, and would then count twice"
        );
        Ok(())
    }
}

/// Whatever the request stores must go when the exported key is erased.
fn check_erasure(program: &Program, request: &Request, parameters: &[Parameter], source: &State) -> Result<()> {
    let eraser_of = |state: &State| state.expiry.idle.as_ref().map(|idle| idle.role);
    let Some(eraser) = eraser_of(source).filter(|&role| program.erasures().any(|it| it.0 == role)) else {
        return Ok(());
    };
    let role = &program.roles[eraser].name;
    let mut keys = Vec::from_iter(parameters.iter().filter(|it| it.column() == Some("key")).map(|it| it.id));
    let is_among = |keys: &[VarId], value: &Expr| matches!(value.kind, ExprKind::Var(id) if keys.contains(&id));
    for binding in bindings(request) {
        if let Binding::Whole(name, value) = binding
            && is_among(&keys, value)
        {
            keys.push(name);
        }
    }
    for step in request.flow.all_steps() {
        let (state, key) = match &step.op {
            Op::Merge(merge) => (Some(merge.state), &merge.key),
            Op::Fold { state, key, .. } | Op::Seal { state, key, .. } => (Some(*state), key),
            Op::Once { role, key, .. } if *role == eraser => (None, key),
            Op::Once { .. } => {
                bail!("`{}` is erased at `{role}`, so the `once` of `{}` must be there", source.name, request.name)
            }
            _ => continue,
        };
        let state = state.map(|id| &program.states[id]);
        ensure!(
            state.is_none_or(|state| eraser_of(state) == Some(eraser)) && is_among(&keys, &key.value),
            "an `erase` of a key of `{}` would leave its copy in {}. A backfill must store under the exported key, in states \
             that say `expires … at {role}`",
            source.name,
            state.map_or("the answers".into(), |state| format!("`{}`", state.name))
        );
    }
    Ok(())
}

impl<'p> Changing<'p> {
    fn of(request: &Request, parameters: &[Parameter], source: &'p State, each: Option<&str>) -> Changing<'p> {
        let whole = if let StateKind::Lattice { lattice, .. } = &source.kind { Some(lattice) } else { None };
        // Gives `None` for what cannot change. A seal's note and the key never do.
        let at = |column: &str| {
            let mut names = column.split('.');
            (names.next() == Some("value")).then(|| names.try_fold(whole?, field))
        };
        let at = |column: &str| match each.filter(|_| column.split('.').next() == Some(EACH)) {
            Some(array) => at(array).filter(|it| !matches!(it, Some(Lattice::Set(_)))).map(|_| None),
            None => at(column),
        };
        let mut changing = Changing(parameters.iter().filter_map(|it| Some((it.id, at(it.column()?)?))).collect());
        // But a note that is missing may yet come.
        let is_a_note = |it: &&Parameter| it.column().is_some_and(|column| column.split('.').next() == Some("sealed"));
        let notes = parameters.iter().filter(is_a_note).filter(|it| matches!(it.ty, Type::Option(_)));
        let notes = Vec::from_iter(notes.map(|it| it.id));
        changing.0.extend(notes.iter().map(|&id| (id, None)));
        let is_unwrapped = |name: VarId| {
            request.flow.all_steps().iter().any(|step| {
                matches!(step.op, Op::Narrow { pattern: Pattern::Variant(_, Some(bound)), value: Expr { kind: ExprKind::Var(id), .. } }
                    if bound == name && notes.contains(&id))
            })
        };
        for binding in bindings(request) {
            let bound = match binding {
                Binding::Derived(name, _) if is_unwrapped(name) => vec![],
                Binding::Whole(name, value) if changing.affects(value) => vec![(name, changing.lattice(value))],
                Binding::Element(_, all) if matches!(changing.lattice(all), Some(Lattice::Set(_))) => vec![],
                Binding::Entry(_, value, map) if let Some(Lattice::Map(_, inner)) = changing.lattice(map) => {
                    vec![(value, Some(&**inner))]
                }
                Binding::Entry(key, value, map) if changing.affects(map) => vec![(key, None), (value, None)],
                Binding::Element(name, from) | Binding::Derived(name, from) if changing.affects(from) => {
                    vec![(name, None)]
                }
                _ => vec![],
            };
            changing.0.extend(bound);
        }
        changing
    }

    /// Where a row with another value would count again.
    fn counted_in(&self, program: &Program, request: &Request) -> Option<String> {
        let named = |state: StateId| format!("`{}`", program.states[state].name);
        // Each step that tells a repeat by some of its values: whether those can change, and where it counts.
        let (mut counts, mut has_a_changing_test) = (Vec::new(), false);
        for step in request.flow.all_steps() {
            let mut tests = step.op.clauses().iter().filter(|it| matches!(it, Clause::If(_))).map(Clause::input);
            has_a_changing_test |= tests.any(|it| self.affects(it));
            let is_any_affected = || step.op.expressions().into_iter().any(|it| self.affects(it));
            match &step.op {
                Op::If { .. } | Op::Narrow { .. } => has_a_changing_test |= is_any_affected(),
                Op::Merge(merge) => {
                    let counter =
                        merge.identity.as_ref().map(|_| merge.state).or_else(|| counter_fed_by(program, merge.state));
                    let changes = identity_of(merge).chain([&merge.value]).any(|it| self.affects(it));
                    counts.extend(counter.map(|counter| (changes, named(counter))));
                }
                Op::Take { amount, state, .. } => counts.push((self.affects(amount), named(*state))),
                Op::Once { .. } => counts.push((is_any_affected(), "the key or the identity of its `once`".into())),
                _ => {}
            }
        }
        let may_take_another = has_a_changing_test && counts.len() > 1;
        counts.into_iter().rfind(|(changes, _)| *changes || may_take_another).map(|it| it.1)
    }

    fn affects(&self, expression: &Expr) -> bool {
        expression.variables().any(|id| self.0.contains_key(&id))
    }

    fn lattice(&self, expression: &Expr) -> Option<&'p Lattice> {
        match &expression.kind {
            ExprKind::Var(id) => *self.0.get(id)?,
            ExprKind::Field(record, index) if let Type::Record(fields) = &record.ty => {
                field(self.lattice(record)?, &fields[*index].0)
            }
            _ => None,
        }
    }
}

/// A state in which rules count what they derive from this one.
fn counter_fed_by(program: &Program, state: StateId) -> Option<StateId> {
    let mut reached = vec![state];
    while let Some(rule) = program
        .rules
        .iter()
        .find(|it| reached.contains(&it.state) && (it.merge.identity.is_some() || !reached.contains(&it.merge.state)))
    {
        if rule.merge.identity.is_some() {
            return Some(rule.merge.state);
        }
        reached.push(rule.merge.state);
    }
    None
}

fn field<'p>(lattice: &'p Lattice, name: &str) -> Option<&'p Lattice> {
    match lattice {
        Lattice::Record(fields) => fields.iter().find(|it| it.0 == name).map(|it| &it.1),
        Lattice::Map(_, inner) => Some(inner),
        _ => None,
    }
}

#[test]
fn an_unsettled_line_is_copied_only_despite_workflows_and_then_counts_nothing() {
    let program = r#"role Book by account: Text, replicas 3
        state notes at Book: Set<Text>  state copies at Book: Set<Text>  state total at Book: Counter
        request copy(account: Text, value: Set<Text>) = PUT "/copies/{account}"
        request tally(account: Text, value: Set<Text>) = PUT "/totals/{account}"
        copy |> merge it into copies[account] for it in value |> reply {}
        tally |> merge count(value) into total[account] by account |> reply {}"#;
    let is_sent = |words: &str| {
        let rows = super::tests::rows_of(program, words, r#"{"key":"ada","value":["lent"],"unsettled":true}"#);
        rows.map(|rows| rows[0].call.is_ok())
    };
    assert_eq!(is_sent("copy --export-of notes"), Ok(false));
    assert_eq!(is_sent("copy --export-of notes --despite-workflows"), Ok(true));
    assert!(is_sent("tally --export-of notes --despite-workflows").is_err_and(|it| it.contains("count it again")));
}
