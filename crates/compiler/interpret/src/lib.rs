//! The reference interpreter: what a program means on one machine, and so what the split program must keep.
//!
//! It is meant to be read, not to be fast. It does no I/O and shares no code with the runtime that it judges.
//!
//! - [`Context::route`] turns an HTTP request into an [`Event`], or refuses it.
//! - An [`Event`] evaluates until it needs the world, asks for an [`Action`] and is resumed with an [`Outcome`].
//! - The [`World`] is every key of every state in one place, and gives those outcomes, one key at a time. Where the
//!   language allows several, a [`Schedule`] chooses.
//!
//! `becalm run` joins them. The simulator instead resumes events with the outcomes that a cluster gave.

mod action;
mod answer;
mod budget;
mod call;
mod cursor;
mod eval;
mod event;
mod facts;
mod json;
mod library;
mod page;
mod route;
mod rules;
mod schedule;
mod value;
mod world;

pub use action::{Action, Held, Outcome};
pub use answer::Answer;
pub use budget::{EVENT_BUDGET, RULE_BUDGET};
pub use call::{ExternalCall, Objection, Response};
pub use eval::{Arrival, Fault, Scope};
pub use event::{Event, Next, Resumed};
pub use facts::{Fact, Facts, Leaf, Place};
pub use json::{Invalid, JsonText};
pub use route::{HttpRequest, MAX_BODY_BYTES, Routed, Signed};
pub use rules::{Derivation, derive};
pub use schedule::{Anomaly, Schedule};
pub use value::Value;
pub use world::World;

use becalm_ir::Program;

/// A checked program and its settings: everything that does not change while it runs.
#[derive(Clone, Copy, Debug)]
pub struct Context<'p> {
    pub program: &'p Program,
    /// The values of the settings, in the program's order, as [`settings`] gives them.
    pub settings: &'p [Value],
}

/// The value of each of the program's settings, from `(name, text)` pairs and the defaults.
pub fn settings(program: &Program, given: &[(String, String)]) -> Result<Vec<Value>, Invalid> {
    if let Some((name, _)) = given.iter().find(|(name, _)| program.settings.iter().all(|known| known.name != *name)) {
        return Err(Invalid(format!("the program has no setting `{name}`")));
    }
    let (mut values, mut options) = (Vec::new(), Vec::new());
    for becalm_ir::Setting { name, ty, default, .. } in &program.settings {
        match given.iter().rfind(|(given, _)| given == name).map(|(_, text)| text).or(default.as_ref()) {
            Some(text) => values.push(Value::from_text(text, ty, program).map_err(|invalid| invalid.within(name))?),
            None if *ty == becalm_ir::Type::Secret => options.push(format!("--set-file {name}=PATH")),
            None => options.push(format!("--set {name}=VALUE")),
        }
    }
    match options.is_empty() {
        true => Ok(values),
        false => Err(Invalid(format!("each setting with no default needs a value: {}", options.join(" ")))),
    }
}
