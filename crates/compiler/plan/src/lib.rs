//! The plan: a checked program, lowered to what each role does.
//!
//! It is plain data. A flow becomes a tree of [`Operation`]s, which is cut at each `once`: the gateway runs the top, and
//! a role runs each part below as a [`Workflow`]. An operation says what it journals, which [`Message`]s it sends, and
//! when it sends and awaits each. Expressions stay in the IR, to which the plan points.
//!
//! [`plan`] lowers the program to a plan that waits for everything, and then runs the optimiser's [`Passes`], which
//! remove waits. `becalm-emit` writes Rust from the result, and [`explain`] describes the same result for people.

pub mod explain;
mod inputs;
mod latency;
mod lower;
mod mechanism;
mod operation;
mod other_calls;
mod passes;
mod route_key;

use becalm_check::Checked;
use becalm_ir::{Expr, Program, Request, RoleId, Rule, State, StateId, StateKind, Step, VarId};

pub use inputs::{Input, Uses};
pub use latency::{Latency, Path};
pub use mechanism::Mechanism;
pub use operation::*;
pub use other_calls::OtherCalls;
pub use passes::{Pass, Passes};
pub use route_key::{KeyPart, RouteKey, route_key};

/// The role that serves HTTP. It has no state, and runs every flow up to its `once`.
pub const GATEWAY: &str = "Gateway";

pub struct Plan<'a> {
    pub program: &'a Program,
    pub checked: &'a Checked,
    /// Each state, by its `StateId`.
    pub tables: Vec<Table<'a>>,
    /// What the gateway does with each request, in the program's order.
    pub gateway: Vec<Handler<'a>>,
    /// What each role holds and runs, by its `RoleId`.
    pub roles: Vec<Role<'a>>,
}

pub struct Table<'a> {
    pub state: &'a State,
    /// The role that decides the state's seals, if each is decided by the group of the very key that is sealed. A
    /// lattice's idle keys expire by a kind of seal.
    pub sealed_at: Option<RoleId>,
}

/// The part of a request's flow that comes before any `once`.
pub struct Handler<'a> {
    pub request: &'a Request,
    pub body: Block<'a>,
}

/// One role's share of the program. Each list is in the order of the source.
#[derive(Default)]
pub struct Role<'a> {
    pub states: Vec<StateId>,
    pub workflows: Vec<Workflow<'a>>,
    pub updates: Vec<Update<'a>>,
    /// The rules that watch the role's states.
    pub rules: Vec<Watch<'a>>,
}

/// A rule, with the parts of the watched value that it runs on. None of those lies inside another.
pub struct Watch<'a> {
    pub rule: &'a Rule,
    pub inputs: Vec<RuleInput>,
}

pub struct RuleInput {
    /// The indexes of the record fields that lead to the part. There are none for the whole value.
    pub fields: Vec<usize>,
    /// Whether the rule distributes over the part's facts, and so need only run on those that are new.
    pub distributes: bool,
}

/// All that follows one `once`. The leader of a consensus group runs it, and journals it so that another can take over.
pub struct Workflow<'a> {
    pub request: &'a Request,
    pub once: &'a Step,
    /// The values that the gateway sends to start it.
    pub event: Vec<Input>,
    pub body: Block<'a>,
}

/// The update of a `fold`. It runs beside the state, wherever the workflow that asks for it runs.
pub struct Update<'a> {
    pub fold: &'a Step,
    /// The `once` of that workflow, whose version is also the update's.
    pub once: &'a Step,
    pub state: StateId,
    /// The values that the workflow sends for it.
    pub event: Vec<Input>,
    pub before: VarId,
    pub after: &'a Expr,
}

/// Lowers a checked program, and optimises the result.
pub fn plan<'a>(program: &'a Program, checked: &'a Checked, passes: Passes) -> Plan<'a> {
    let mut plan = lower::lower(program, checked);
    passes.run(&mut plan);
    plan
}

impl Plan<'_> {
    /// Whether the role's shards run consensus groups. A role that only holds lattices has none, unless it decides on idle keys.
    pub fn needs_consensus(&self, role: RoleId) -> bool {
        let Role { states, workflows, .. } = &self.roles[role];
        !workflows.is_empty()
            || self.tables.iter().any(|table| table.sealed_at == Some(role))
            || states.iter().any(|&state| !self.tables[state].is_lattice())
    }
}

impl Table<'_> {
    pub fn is_lattice(&self) -> bool {
        matches!(self.state.kind, StateKind::Lattice { .. })
    }

    pub fn is_counter(&self) -> bool {
        matches!(self.state.kind, StateKind::Bounded)
    }
}
