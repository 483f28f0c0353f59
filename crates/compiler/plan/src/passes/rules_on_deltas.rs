//! Finds the fields of a watched value over which a rule distributes, so that it can run on their new facts alone. That
//! is semi-naive evaluation.
//!
//! A rule distributes over a set or a map if its only use of it is a chain of `each` steps that leads down to one fact.
//!
//! Why this keeps the meaning. One round of the rule's loops then sees one fact of each such field, and nothing else of
//! them. If none of those facts is new, and no other field that the rule uses has changed, that round has been run
//! before. Otherwise the runtime runs it: for each such field it runs the rule on that field's new facts and on the
//! whole of the others, which for a join is the product rule, Δ(a × b) = Δa × b ∪ a × Δb. When any other field changes,
//! it runs the rule on the whole of every field.

use becalm_ir::{Builtin, Clause, Expr, ExprKind, Lattice, PathPart, Program, Rule, StateKind, VarId};

use crate::{Plan, RuleInput};

pub fn run(plan: &mut Plan) {
    for watch in plan.roles.iter_mut().flat_map(|role| &mut role.rules) {
        watch.inputs = inputs(plan.program, watch.rule);
    }
}

fn inputs(program: &Program, rule: &Rule) -> Vec<RuleInput> {
    let uses = uses_of(rule, rule.name);
    let mut outermost = uses.clone();
    outermost.sort();
    outermost.dedup_by(|inner, outer| inner.starts_with(outer));
    let input = |fields: Vec<usize>| {
        let lattice = descend(watched(program, rule), &fields);
        // A maximum is one fact, so its delta is all of it. Run whole, the rule sends only what did not follow before.
        let distributes = matches!(lattice, Lattice::Set(_) | Lattice::Map(..))
            && uses.iter().filter(|used| **used == fields).count() == 1
            && is_visited_fact_by_fact(rule, (rule.name, fields.clone()), lattice);
        RuleInput { fields, distributes }
    };
    outermost.into_iter().map(input).collect()
}

/// A variable, and the indexes of the fields that lead to a part of it.
type Place = (VarId, Vec<usize>);

/// Whether a step of the rule takes this place apart, so that each round of what follows sees one of its facts.
fn is_visited_fact_by_fact(rule: &Rule, place: Place, lattice: &Lattice) -> bool {
    let is_place = |expr: &Expr| place_of(expr).as_ref() == Some(&place);
    rule.merge.clauses.iter().any(|clause| match (clause, lattice) {
        (Clause::Each(_, source), Lattice::Set(_) | Lattice::Max(_) | Lattice::Min(_))
        | (Clause::If(source), Lattice::Flag) => is_place(source),
        (Clause::Each(_, source), Lattice::Map(..)) => {
            matches!(&source.kind, ExprKind::Builtin(Builtin::Keys, args) if is_place(&args[0]))
        }
        (Clause::EachEntry(_, entry, source), Lattice::Map(_, inner)) => {
            is_place(source) && is_seen_fact_by_fact(rule, *entry, inner)
        }
        _ => false,
    })
}

/// Whether each round of the rule sees at most one fact of the value of a map's entry.
fn is_seen_fact_by_fact(rule: &Rule, entry: VarId, lattice: &Lattice) -> bool {
    match (lattice, uses_of(rule, entry).as_slice()) {
        (Lattice::Max(_) | Lattice::Min(_) | Lattice::Flag, _) | (_, []) => true,
        (_, [fields]) => is_visited_fact_by_fact(rule, (entry, fields.clone()), descend(lattice, fields)),
        _ => false,
    }
}

/// For each use of the variable in the rule, the fields that are then selected from it.
fn uses_of(rule: &Rule, variable: VarId) -> Vec<Vec<usize>> {
    let (mut pending, mut uses) = (rule.merge.expressions(), Vec::new());
    while let Some(expr) = pending.pop() {
        match place_of(expr) {
            Some((used, fields)) => uses.extend((used == variable).then_some(fields)),
            None => pending.extend(expr.children()),
        }
    }
    uses
}

fn place_of(expr: &Expr) -> Option<Place> {
    match &expr.kind {
        ExprKind::Var(variable) => Some((*variable, Vec::new())),
        ExprKind::Field(record, index) => {
            let (variable, mut fields) = place_of(record)?;
            fields.push(*index);
            Some((variable, fields))
        }
        _ => None,
    }
}

fn watched<'a>(program: &'a Program, rule: &Rule) -> &'a Lattice {
    match &program.states[rule.state].kind {
        StateKind::Lattice { lattice, .. } => lattice,
        _ => unreachable!("only a lattice can be watched"),
    }
}

fn descend<'a>(lattice: &'a Lattice, fields: &[usize]) -> &'a Lattice {
    fields.iter().fold(lattice, |lattice, &index| lattice.descend(&PathPart::Field(index)))
}
