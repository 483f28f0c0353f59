//! Which role holds each state and runs each piece of code.

use becalm_ir::{Op, Program, StateId, StateKind, StepId};
use serde::Serialize;

use crate::Role;
use crate::source::Source;

/// One role's share of the program. What no role runs, the gateway does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Placement {
    pub states: Vec<StateId>,
    /// The `once` steps at this role. All that follows one runs in the role's consensus groups.
    pub workflows: Vec<StepId>,
    /// The folds of its states. An update runs beside the state, wherever its event runs.
    pub folds: Vec<StepId>,
    /// The rules that watch its states.
    pub rules: Vec<StepId>,
    /// Whether it needs consensus groups. A role that only holds lattices has none.
    pub consensus: bool,
}

impl Placement {
    /// Whether the workflow, fold or rule is this role's.
    pub fn runs(&self, step: StepId) -> bool {
        [&self.workflows, &self.folds, &self.rules].iter().any(|steps| steps.contains(&step))
    }
}

/// Returns what is placed on each role, indexed by `RoleId`. Each list is in the order of the source.
pub fn placement(program: &Program) -> Vec<Placement> {
    let mut roles = vec![Placement::default(); program.roles.len()];
    for (id, state) in program.states.iter().enumerate() {
        roles[state.role].states.push(id);
        roles[state.role].consensus |= !matches!(state.kind, StateKind::Lattice { .. });
    }
    for step in program.requests.iter().flat_map(|request| request.flow.all_steps()) {
        match step.op {
            Op::Once { role, .. } => {
                roles[role].workflows.push(step.id);
                roles[role].consensus = true;
            }
            Op::Fold { state, .. } => roles[program.states[state].role].folds.push(step.id),
            _ => {}
        }
    }
    for rule in &program.rules {
        roles[program.states[rule.state].role].rules.push(rule.id);
    }
    roles
}

pub(crate) fn roles(program: &Program, source: &Source) -> Vec<Role> {
    let role = |(role, placement): (&becalm_ir::Role, Placement)| Role {
        name: role.name.clone(),
        key: role.key_name.clone(),
        replicas: role.replicas,
        duties: duties(program, &placement, source),
        placement,
    };
    program.roles.iter().zip(placement(program)).map(role).collect()
}

fn duties(program: &Program, placement: &Placement, source: &Source) -> Vec<String> {
    let mut duties = Vec::new();
    for state in placement.states.iter().map(|&id| &program.states[id]) {
        let kind = match state.kind {
            StateKind::Lattice { seal_note: Some(_), .. } => "a lattice that can be sealed",
            StateKind::Lattice { .. } => "a lattice",
            StateKind::Bounded => "a bounded counter",
            StateKind::Ordered { .. } => "an ordered value",
        };
        duties.push(format!("holds {}, {kind}", state.name));
    }
    for request in &program.requests {
        for step in request.flow.all_steps() {
            let line = source.line(step.span);
            if placement.workflows.contains(&step.id) {
                duties.push(format!("runs {} from line {line} on", request.name));
            } else if placement.folds.contains(&step.id) {
                duties.push(format!("applies the fold on line {line}"));
            }
        }
    }
    let rules = program.rules.iter().filter(|rule| placement.rules.contains(&rule.id));
    duties.extend(rules.map(|rule| format!("runs the rule on line {}", source.line(rule.span))));
    duties
}
