//! What each role holds and runs.

use becalm_ir::StateKind;

use super::Role;
use super::source::Source;
use crate::Plan;

pub fn describe(plan: &Plan, source: &Source) -> Vec<Role> {
    let describe = |(id, (declared, role)): (_, (&becalm_ir::Role, &crate::Role))| Role {
        name: declared.name.clone(),
        key: declared.key_name.clone(),
        replicas: declared.replicas,
        duties: duties(plan, role, source),
        states: role.states.clone(),
        workflows: role.workflows.iter().map(|workflow| workflow.once.id).collect(),
        folds: role.updates.iter().map(|update| update.fold.id).collect(),
        rules: role.rules.iter().map(|watch| watch.rule.id).collect(),
        consensus: plan.needs_consensus(id),
    };
    plan.program.roles.iter().zip(&plan.roles).enumerate().map(describe).collect()
}

fn duties(plan: &Plan, role: &crate::Role, source: &Source) -> Vec<String> {
    let states = role.states.iter().map(|&id| plan.tables[id].state).map(|state| {
        let kind = match state.kind {
            StateKind::Lattice { seal_note: Some(_), .. } => "a lattice that can be sealed",
            StateKind::Lattice { .. } => "a lattice",
            StateKind::Bounded => "a bounded counter",
            StateKind::Ordered { .. } => "an ordered value",
        };
        format!("holds {}, {kind}", state.name)
    });
    let workflows =
        role.workflows.iter().map(|it| format!("runs {} from line {} on", it.request.name, source.line(it.once.span)));
    let folds = role.updates.iter().map(|it| format!("applies the fold on line {}", source.line(it.fold.span)));
    let rules = role.rules.iter().map(|it| format!("runs the rule on line {}", source.line(it.rule.span)));
    states.chain(workflows).chain(folds).chain(rules).collect()
}
