//! A plan in words: where each part of the program runs, what crosses the network, what is coordinated and why, what
//! the optimiser has rewritten, how long each request waits, and what is stored for how long.
//!
//! `becalm explain` shows it as text, JSON or a page. Tests snapshot it, so that a new point of coordination or a longer
//! wait shows up in review.

mod diagram;
mod flows;
mod page;
mod roles;
mod routing;
mod rules;
mod source;
mod storage;
mod text;

use becalm_ir::{StateId, StepId};
use serde::Serialize;

pub use diagram::diagram;
pub use page::page;
pub use routing::Routing;

use crate::{Latency, Mechanism, Plan};

#[derive(Clone, Debug, Default, Serialize)]
pub struct Explanation {
    pub roles: Vec<Role>,
    pub services: Vec<String>,
    pub flows: Vec<Flow>,
    pub edges: Vec<Edge>,
    pub routing: Vec<Routing>,
    pub rewrites: Vec<Rewrite>,
    pub paths: Vec<Path>,
    pub key_by_key: Vec<KeyByKey>,
    pub coordination: Vec<Coordination>,
    pub races: Vec<Race>,
    pub lower_bounds: Vec<LowerBound>,
    pub storage: Vec<Storage>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Role {
    pub name: String,
    pub key: String,
    pub replicas: usize,
    /// What it holds and runs, in words.
    pub duties: Vec<String>,
    pub states: Vec<StateId>,
    /// The `once` of each workflow that it runs.
    pub workflows: Vec<StepId>,
    pub folds: Vec<StepId>,
    pub rules: Vec<StepId>,
    /// Whether it needs consensus groups.
    pub consensus: bool,
}

/// A request with all that follows from it, or a `watch` rule.
#[derive(Clone, Debug, Serialize)]
pub struct Flow {
    pub name: String,
    /// The route of a request, or what a rule feeds.
    pub detail: String,
    pub line: usize,
    pub coordinated: bool,
    pub streams: Vec<Stream>,
}

/// The events that come out of one step, with their type in words.
#[derive(Clone, Debug, Serialize)]
pub struct Stream {
    /// None for the source of a flow.
    pub step: Option<StepId>,
    pub line: usize,
    /// The name given by `stream name = …`, if any.
    pub name: Option<String>,
    /// The arms that lead here, outermost first. Empty on the main line.
    pub arms: Vec<String>,
    pub operator: String,
    /// The value that the step adds, and how it can change.
    pub value: Option<String>,
    pub role: String,
    pub key: Option<String>,
    pub order: String,
    pub duplication: String,
    pub boundedness: String,
}

/// Messages from one role to another, or to an external service. Every edge loses order and can repeat a message.
#[derive(Clone, Debug, Serialize)]
pub struct Edge {
    pub flow: String,
    /// More than one where several arms do the same thing.
    pub lines: Vec<usize>,
    pub from: String,
    pub to: String,
    pub operator: String,
    pub mechanism: Mechanism,
    pub coordinated: bool,
}

/// What one of the optimiser's passes has done to a step.
#[derive(Clone, Debug, Serialize)]
pub struct Rewrite {
    pub flow: String,
    /// More than one where several arms do the same thing.
    pub lines: Vec<usize>,
    pub operator: String,
    pub pass: &'static str,
    pub effect: &'static str,
}

/// One way through a request, with the hops and syncs that its client waits for in sequence.
#[derive(Clone, Debug, Serialize)]
pub struct Path {
    pub flow: String,
    /// The line of the answer.
    pub line: usize,
    /// The arms that the path takes, each after the line of its step. Empty for the main line.
    pub arms: Vec<String>,
    #[serde(flatten)]
    pub latency: Latency,
    /// Whether a step gives up on this path. The client then waits for its timeout, and not for its replies.
    pub times_out: bool,
}

/// A step that can touch several keys, and so is not atomic.
#[derive(Clone, Debug, Serialize)]
pub struct KeyByKey {
    pub line: usize,
    pub operator: String,
    /// What others can see of that.
    pub consequence: &'static str,
}

/// A place where machines must agree before an event can go on.
#[derive(Clone, Debug, Serialize)]
pub struct Coordination {
    pub flow: String,
    pub line: usize,
    pub operator: String,
    pub role: String,
    /// Only events with the same value of this expression compete.
    pub key: String,
    /// The role's name for its key.
    pub per: String,
    pub mechanism: Mechanism,
    pub how: &'static str,
    pub reason: String,
    /// If the key is a constant, the author's reason for that.
    pub global: Option<String>,
}

/// Something that depends on order, and is marked so, but for which nothing has to be agreed.
#[derive(Clone, Debug, Serialize)]
pub struct Race {
    pub line: usize,
    pub operator: String,
    pub reason: String,
}

/// A `reply so far`: the same request can be told more later.
#[derive(Clone, Debug, Serialize)]
pub struct LowerBound {
    pub flow: String,
    pub line: usize,
}

/// One kind of thing that a role stores.
#[derive(Clone, Debug, Serialize)]
pub struct Storage {
    pub role: String,
    pub what: String,
    #[serde(flatten)]
    pub lifetime: Lifetime,
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Lifetime {
    FreedBy(&'static str),
    StaysBecause(&'static str),
    /// The duration as it is written, and from when it counts. A tombstone stays.
    ExpiresAfter(String),
    /// The duration of an `erase`, as it is written.
    ErasedWithin(String),
}

/// Describes a plan. `source` is the program's text, from which the description quotes lines and keys.
pub fn explain(plan: &Plan, source: &str) -> Explanation {
    let source = source::Source::new(source);
    Explanation {
        services: plan.program.services.iter().map(|service| service.name.clone()).collect(),
        roles: roles::describe(plan, &source),
        routing: routing::describe(plan.program),
        storage: storage::describe(plan, &source),
        ..flows::describe(plan, &source)
    }
}
