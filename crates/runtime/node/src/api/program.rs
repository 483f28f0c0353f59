//! A compiled program, as the runtime sees it.

use std::pin::Pin;

use crate::sim_hooks::{Bug, planted};
use crate::{Bytes, Cx, Facts, Layout, NodeId, Reply};

/// Indexes [`Schema::roles`].
pub type RoleId = u16;
/// A state of the source program, which [`Schema::table`] finds. It follows from the name of the state, and is never 0.
pub type TableId = u16;
/// A step of the source program. An event passes each at most once, unless it says [`Op::Poll`](crate::Op::Poll). Ids
/// follow from names, and say nothing about the order of steps.
pub type StepId = u32;
/// A digest of source code: of a whole program, or of one workflow with all that builds its event and all that it runs.
pub type Version = u64;

/// What all roles of one program agree on.
#[derive(Debug)]
pub struct Schema {
    pub name: &'static str,
    /// What data of formats 18 and 19 knows the program by: each declaration, as a message names it, with its digest.
    pub fingerprint: &'static [(&'static str, u64)],
    pub edition: crate::Edition,
    pub version: Version,
    pub settings: &'static [Setting],
    pub services: &'static [ExternalService],
    pub roles: &'static [Role],
    pub tables: &'static [Table],
    pub lifetimes: &'static [crate::Lifetime],
}

impl Schema {
    /// Whether the shards of a tier with these roles run Raft groups.
    pub fn is_any_coordinated(&self, mut roles: impl Iterator<Item = RoleId>) -> bool {
        roles.any(|role| self.roles[usize::from(role)].coordinated)
    }

    /// Finds the state with this id. A program has few states, so this looks at each in turn.
    pub fn table(&self, id: TableId) -> Option<&'static Table> {
        self.tables.iter().find(|table| table.id == id)
    }
}

#[derive(Debug)]
pub struct Setting {
    pub name: &'static str,
    /// Checks a value, and if it is invalid says what it must be. The message never quotes the value, which may be a
    /// secret.
    pub check: fn(&str) -> Result<(), String>,
    pub default: Option<&'static str>,
    pub reader: Reader,
}

/// What reads a setting from its own node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reader {
    /// Only a gateway reads the setting, and sends the value along with each event that needs it.
    Gateway,
    /// Only a gateway reads the setting, which is a secret that a route's clients must send.
    Route,
    /// Only a gateway reads the setting, which has the keys of a signed token or the secrets of a webhook. It may change
    /// while the node runs.
    Token,
    /// An external call reads the setting, which is a service's secret.
    Call,
    /// A rule reads the setting, so stored facts depend on the value.
    Rule,
}

/// What a service's calls take from the settings.
#[derive(Debug)]
pub struct ExternalService {
    pub name: &'static str,
    /// The index of its secret among the settings.
    pub secret: Option<usize>,
    /// The indexes of the settings that `address` reads.
    pub settings: &'static [usize],
    /// Gives the address with `x` for each parameter, none of which is in the host; or `None` for a runtime error.
    pub address: fn(&Settings) -> Option<String>,
    /// The step of each `once` whose workflow may call it while it has holds, and a client that waits.
    pub called_with_holds: &'static [StepId],
}

/// The value of each of [`Schema::settings`], already checked.
pub type Settings = [String];

#[derive(Debug)]
pub struct Role {
    pub name: &'static str,
    /// Whether each shard runs Raft groups: the role has a workflow, or a table that is not a lattice.
    pub coordinated: bool,
    pub replicas: usize,
}

/// One `state` of the program.
#[derive(Clone, Copy, Debug)]
pub struct Table {
    pub id: TableId,
    pub name: &'static str,
    pub role: RoleId,
    pub kind: TableKind,
    /// The role that decides this state's seals, if each is decided by the group of the very key that is sealed. That
    /// group is asked to thaw a key that stays frozen.
    pub sealed_at: Option<RoleId>,
    pub order: crate::ValueOrder,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableKind {
    Lattice { limit: Option<usize> },
    Bounded,
    Ordered,
}

/// The program of one binary: the shared schema, and that binary's part of the code.
pub struct Program {
    pub schema: &'static Schema,
    pub part: Part,
    /// The same part of earlier versions, to be served until an edit has gone out, and to finish their workflows.
    /// One that a rollback returned to is listed again, after those that were rolled back.
    pub earlier: &'static [&'static Program],
}

impl Program {
    /// This program, and then the earlier ones that it carries.
    pub fn versions(&self) -> impl Iterator<Item = &Program> {
        std::iter::once(self).chain(self.earlier.iter().copied())
    }

    /// Whether any role that this node has in the layout has a `once`.
    pub fn has_workflows_at(&self, layout: &Layout, node: NodeId) -> bool {
        let is_own = |role| layout.shard_and_index(node).is_some_and(|(shard, _)| layout.hosts(shard, role));
        self.part.roles().any(|part| matches!(*part, Part::Role { role, workflows: [_, ..], .. } if is_own(role)))
    }

    /// The step and the role of each `once` in any version.
    pub(crate) fn onces(&self) -> impl Iterator<Item = (StepId, RoleId)> {
        self.versions().flat_map(|it| it.part.roles()).flat_map(|part| match *part {
            Part::Role { role, workflows, .. } => workflows.iter().map(|it| (it.0, role)).collect(),
            _ => Vec::new(),
        })
    }

    /// Finds exactly this version of a workflow, and the index in [`Program::versions`] of the program that has it.
    pub(crate) fn workflow(&self, once: StepId, version: Version) -> Option<(usize, WorkflowFn)> {
        let mut parts =
            self.versions().enumerate().flat_map(|(index, it)| it.part.roles().map(move |part| (index, part)));
        parts.find_map(|(index, part)| match part {
            Part::Role { workflows, .. } => Some((index, find(workflows, once, version)?)),
            _ => None,
        })
    }

    pub(crate) fn budget_factor(&self) -> u8 {
        self.schema.edition.budget_factor.try_into().expect("it is a number of replicas")
    }

    /// Finds the update of a `fold`, as exactly this version of its workflow has it.
    pub(crate) fn fold(&self, step: StepId, version: Version) -> Option<FoldFn> {
        self.versions().flat_map(|program| program.part.roles()).find_map(|part| match part {
            Part::Role { folds, .. } => find(folds, step, version),
            _ => None,
        })
    }
}

fn find<T: Copy>(code: &[(StepId, Version, T)], step: StepId, version: Version) -> Option<T> {
    code.iter().find(|it| it.0 == step && (it.1 == version || planted(Bug::AnyVersionWillDo))).map(|it| it.2)
}

#[derive(Clone, Copy)]
pub enum Part {
    Gateway {
        route: RouteFn,
    },
    Role {
        role: RoleId,
        /// The same routes as the gateway has, which a front serves.
        route: RouteFn,
        /// What follows each `once` at this role, by its step and its version.
        workflows: &'static [(StepId, Version, WorkflowFn)],
        /// The update of each `fold` on this role's state, by its step and the version of its workflow.
        folds: &'static [(StepId, Version, FoldFn)],
        /// Each `watch` on this role's state.
        rules: &'static [Rule],
    },
    /// The [`Part::Role`] of every role, for nodes that several share. Each node runs those of its own tier.
    AllRoles(&'static [Part]),
}

impl Part {
    /// The [`Part::Role`] of each role whose code this has.
    fn roles(&self) -> std::slice::Iter<'_, Part> {
        match self {
            Part::Gateway { .. } => [].iter(),
            Part::Role { .. } => std::slice::from_ref(self).iter(),
            Part::AllRoles(parts) => parts.iter(),
        }
    }

    pub(crate) fn route(&self) -> RouteFn {
        match *self {
            Part::Gateway { route } | Part::Role { route, .. } => route,
            Part::AllRoles(parts) => parts[0].route(),
        }
    }

    /// The rules of a role, or `None` if this lacks the role's code.
    pub(crate) fn rules_of(&self, wanted: RoleId) -> Option<&'static [Rule]> {
        self.roles().find_map(|part| match *part {
            Part::Role { role, rules, .. } if role == wanted => Some(rules),
            _ => None,
        })
    }
}

/// One `watch` of the program.
pub struct Rule {
    /// The table that the rule watches.
    pub table: TableId,
    /// The table that it merges into.
    pub target: TableId,
    /// Gives the parts of the watched value that the rule uses. None of them lies inside another.
    pub inputs: fn() -> Vec<RuleInput>,
    pub derive: RuleFn,
}

/// A part of a watched value: the facts whose paths begin with `prefix`.
#[derive(PartialEq)]
pub struct RuleInput {
    pub prefix: Bytes,
    /// Whether what the rule derives from these facts is the merge of what it derives from each alone, whatever its
    /// other inputs are. It then need only run on those that are new.
    pub distributes: bool,
}

/// An event on its way through the program. It waits for nothing but [`Cx::perform`], and given the same outcomes
/// it does the same things: that is how a new leader picks up a workflow.
///
/// It ends with the program's own answer, or with `Err` and the answer that describes a runtime error.
pub type Flow = Pin<Box<dyn Future<Output = Result<Reply, Reply>>>>;

/// Finds a request's stream, checks its token and validates it; or else refuses it.
pub type RouteFn = fn(Cx, &Request) -> Result<Routed, Reply>;
/// Starts a workflow's flow from the `event` of [`Op::Once`](crate::Op::Once).
pub type WorkflowFn = fn(Cx, &[u8]) -> Flow;
/// Computes a fold's next value from the value so far (`None` at first) and the `event` of
/// [`Op::Fold`](crate::Op::Fold). Returns `None` for a runtime error.
pub type FoldFn = fn(Option<&[u8]>, &[u8]) -> Option<Bytes>;
/// Derives a slice of what follows from some of one key's facts, as one write for each key of its target. Over all the
/// slices, more facts never give less, unless a round goes over its budget.
pub type RuleFn = fn(&Settings, &[u8], &Facts, RuleSlice) -> (Vec<Derived>, RuleProgress);

/// The least budget that a node gives one round of a rule. It stops only a runaway.
pub const RULE_BUDGET: usize = 128 << 20;

/// Some consecutive rounds of a rule. A *round* is one way through its steps, with one item for each `each`.
#[derive(Clone, Copy)]
pub struct RuleSlice<'a> {
    /// Where to begin: empty at first, and then the last slice's [`RuleProgress::rest`] for the same facts.
    pub from: &'a [usize],
    /// The slice ends once its rounds have cost this much, in the units of the language's budget.
    pub work: usize,
    /// The most that one round may cost.
    pub budget: usize,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct RuleProgress {
    /// Where the next slice begins, as an index for each of the nested loops. It is `None` after the last.
    pub rest: Option<Vec<usize>>,
    /// Whether a round was skipped because it went over the budget.
    pub is_over_budget: bool,
    /// How many rounds any other runtime error has ended.
    pub errors: u64,
    /// What the slice cost in all, in the units of the language's budget.
    pub cost: usize,
}

pub struct Routed {
    /// The request's name in the program.
    pub name: &'static str,
    pub flow: Flow,
    /// Whether some path has a `once`, which earns the request more time.
    pub durable: bool,
}

#[derive(Clone)]
pub struct Derived {
    pub table: TableId,
    pub key: Bytes,
    pub facts: Facts,
    /// This is set if formats 20 and 21 stored some of the facts as other bytes. The key is then read first.
    pub retag: Option<Retag>,
}

/// Given the facts that a key has, gives those that are to be merged into it.
pub type Retag = std::rc::Rc<dyn Fn(&Facts) -> Facts>;

#[derive(Clone, Copy, Debug, Default)]
pub struct Request<'a> {
    pub method: &'a str,
    /// The path and query, as sent.
    pub target: &'a str,
    pub authorization: Option<&'a [u8]>,
    /// The value of the last header that [is a signature](Request::is_a_signature).
    pub signature: Option<&'a [u8]>,
    /// Whether its `Accept` [names server-sent events](Request::names_events).
    pub accepts_events: bool,
    /// The body, or `None` if it was over [the longest](Request::longest_body).
    pub body: Option<&'a [u8]>,
}

impl Request<'_> {
    /// Whether the value of an `Accept` header names server-sent events.
    #[inline]
    pub fn names_events(accept: &[u8]) -> bool {
        const EVENTS: &[u8] = b"text/event-stream";
        accept.len() >= EVENTS.len()
            && accept.split(|byte| b",;".contains(byte)).any(|it| it.trim_ascii().eq_ignore_ascii_case(EVENTS))
    }

    /// The longest body that is taken. A webhook's sender cannot be asked for a shorter one.
    #[inline]
    pub fn longest_body(is_signed: bool) -> usize {
        if is_signed { MAX_SIGNED_BODY } else { MAX_BODY }
    }

    /// Whether the sender of a webhook signs its body in a header of this name.
    #[inline]
    pub fn is_a_signature(name: &[u8]) -> bool {
        let is = |known: &str| name.eq_ignore_ascii_case(known.as_bytes());
        is("stripe-signature") || is("x-hub-signature-256") || is("x-shopify-hmac-sha256")
    }
}

pub const MAX_BODY: usize = 64 * 1024;
pub const MAX_SIGNED_BODY: usize = 8 << 20;

/// Why an expression or a step gives no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// An overflow, a division by zero or a negative amount.
    OutOfRange,
    OverBudget,
    BadAddress,
    BadCursor,
    /// The role that ran a fold's update does not say which of the others it met.
    InUpdate,
    /// The event has met a key or an answer that is gone, at a step with no `expired` arm.
    Expired,
}

impl Fault {
    const OUT_OF_RANGE: [Fault; 5] =
        [Fault::OutOfRange, Fault::OverBudget, Fault::BadAddress, Fault::BadCursor, Fault::InUpdate];

    /// The answer of an event that has met this before it had stored anything.
    pub fn reply(self) -> Reply {
        let detail = match self {
            Fault::OutOfRange => "A number in this request, or one computed from it, is out of range.",
            Fault::OverBudget => "This request needs more work or memory than one request may use.",
            Fault::BadAddress => "A text in this request cannot be part of the address of an external call.",
            Fault::BadCursor => "The cursor is not the `next` of a page.",
            Fault::InUpdate => "This request would put a number out of range, or make a stored value too large.",
            Fault::Expired => {
                let detail = "What this request names has expired, and cannot be used again.";
                return Reply::plain_problem(410, "expired", detail);
            }
        };
        Reply::plain_problem(422, "out_of_range", detail)
    }
}

impl Reply {
    /// The 503 answer, which promises that this attempt stored nothing, and never will.
    pub fn refused(detail: &str) -> Reply {
        Reply::plain_problem(503, "refused", detail)
    }

    /// The 504 answer, which says that this attempt may yet take effect.
    pub fn unknown() -> Reply {
        Reply::plain_problem(504, "unknown", "The request could not be settled in time. Send it again.")
    }

    /// What a repeat is told once its answer has expired or been erased. It says nothing of what the workflow did.
    pub fn gone() -> Reply {
        Reply::plain_problem(410, "expired", "This request's identity has expired, and cannot be used again.")
    }

    /// The answer of a workflow that an operator has cancelled.
    pub fn cancelled() -> Reply {
        Reply::plain_problem(409, "cancelled", "An operator cancelled this request while it was waiting.")
    }

    /// The answer of a workflow that may have lasting effects, once an operator has ended it.
    pub fn abandoned() -> Reply {
        let detail = "Some of this request may have taken effect. It could not finish, and an operator has ended it.";
        Reply::plain_problem(500, "abandoned", detail)
    }

    /// The answer of a request that stopped short after it had stored something, where a refusal would be untrue.
    pub fn partly_done() -> Reply {
        let detail = "Some of this request may have taken effect, and the rest could not be done.";
        Reply::plain_problem(500, "partly_done", detail)
    }

    /// The answer of an event that has read a key whose seal has no note.
    pub fn note_lost() -> Reply {
        Reply::plain_problem(
            500,
            "lost",
            "What this request names was closed, and a disaster has lost the record of that.",
        )
    }

    /// What a repeat is told if a forced recovery cannot tell which answer its request was given.
    pub fn answer_lost() -> Reply {
        let detail = "This request may have taken effect, and a disaster has lost its answer.";
        Reply::plain_problem(500, "lost", detail)
    }

    /// The answer of an event that went over its budget before it had stored anything.
    pub fn over_budget() -> Reply {
        Fault::OverBudget.reply()
    }

    /// Whether this is how the runtime ends a workflow that has done nothing: at a runtime error, or by a cancellation.
    ///
    /// A stored answer is only a status and a body, so the very bytes of these few say what kind they are. They must never
    /// be reworded, and no [program's error](Reply::into_programs_own) has them.
    pub fn denies_effects(&self) -> bool {
        match self.status {
            422 => Fault::OUT_OF_RANGE.iter().any(|fault| *self == fault.reply()),
            409 => *self == Reply::cancelled(),
            410 => *self == Fault::Expired.reply(),
            _ => false,
        }
    }

    /// Keeps an error that a program has worded from passing for the runtime's, by a line break that JSON ignores.
    pub fn into_programs_own(self) -> Reply {
        if self.denies_effects() { Reply { body: [&self.body[..], b"\n"].concat().into(), ..self } } else { self }
    }

    /// Builds a problem document. `detail` is inserted as it is, so it must need no JSON escaping.
    fn plain_problem(status: u16, code: &str, detail: &str) -> Reply {
        let body = format!(r#"{{"status":{status},"code":"{code}","detail":"{detail}"}}"#);
        Reply { status, body: body.into_bytes().into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_refusals_that_format_18_stored_are_known_for_the_runtimes_and_a_programs_copies_are_not() {
        for (status, code, detail) in [
            (422, "out_of_range", "A number in this request, or one computed from it, is out of range."),
            (422, "out_of_range", "This request needs more work or memory than one request may use."),
            (422, "out_of_range", "A text in this request cannot be part of the address of an external call."),
            (422, "out_of_range", "This request would put a number out of range, or make a stored value too large."),
            (409, "cancelled", "An operator cancelled this request while it was waiting."),
        ] {
            let body = format!(r#"{{"status":{status},"code":"{code}","detail":"{detail}"}}"#);
            let stored = Reply { status, body: body.into_bytes().into() };
            assert!(stored.denies_effects() && !stored.into_programs_own().denies_effects(), "{detail}");
        }
    }
}
