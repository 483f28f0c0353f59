//! Flows: what happens to each event of a stream.
//!
//! An event is a set of named values. Each step adds to them and passes the event down the main line, or turns it
//! into one of its `else` arms. So an event follows one path through a tree, and every path ends in an answer.
//!
//! A fault ends the event with the error 422 `out_of_range`, and releases whatever it holds. After a `call`, which may
//! have taken effect, a fault only stops the event: it keeps its holds, and has no answer until an operator ends it.
//!
//! Nothing is atomic across keys. A step on several keys is one small step for each, in any order, and other events
//! may run between them. Before its `once`, an event may also stop permanently between any two.

use crate::{Clause, Duration, Expr, Mark, Pattern, RoleId, ServiceId, Span, StateId, Unit, VarId};

/// Identifies a step or a rule in the whole program. It is a hash of the step's request, its operator and what that acts
/// on, and so says nothing about where the step is. It is never `StepId::MAX`, which the runtime keeps for itself.
pub type StepId = u32;

#[derive(Clone, Debug)]
pub struct Flow {
    pub steps: Vec<Step>,
    pub end: End,
}

#[derive(Clone, Debug)]
pub enum End {
    /// `reply [STATUS] [so far] value`: JSON, with status 200 unless another 2xx is given. `so far` declares that the
    /// value is only a lower bound, and changes nothing in what is sent.
    Reply { status: u16, so_far: Option<Span>, body: Expr, span: Span },
    /// `error STATUS "code" detail`: a problem document with `status`, `code` and `detail`.
    Error { status: u16, code: String, detail: Expr, span: Span },
    /// `done`: the end of a path that has given an [early answer](Op::Early), and of no other.
    Done { span: Span },
}

#[derive(Clone, Debug)]
pub struct Step {
    pub id: StepId,
    pub op: Op,
    /// `ordered "reason"`.
    pub ordered: Option<Mark>,
    /// `resolve` makes sure that every outcome that can happen has an arm.
    pub arms: Vec<Arm>,
    /// The name given by `stream name = …`. Only the last step of that pipeline has it.
    pub stream: Option<String>,
    /// The operator and its mark, without the arms.
    pub span: Span,
}

/// `else outcome[(name)] => flow`.
#[derive(Clone, Debug)]
pub struct Arm {
    pub outcome: Outcome,
    pub binds: Option<VarId>,
    pub flow: Flow,
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The one arm of `if` and of `let … else`.
    Diverted,
    Sealed,
    Full,
    Busy,
    Short,
    Unavailable,
    Conflict,
    /// A key that the step uses is gone. Only a step after `once` can have this arm. Without it, this is a fault whose
    /// error is 410 `expired`. It wins over every other outcome of the step's keys but `unavailable`.
    Expired,
    /// A wait's [`Deadline`] has passed.
    Late,
    /// An answer of a service, by its name.
    Answer(String),
}

/// `state[key]` or `Role[key]`, optionally followed by `global "reason"` (after the path, if there is one).
#[derive(Clone, Debug)]
pub struct Key {
    pub value: Expr,
    pub global: Option<Mark>,
}

#[derive(Clone, Debug)]
pub enum Op {
    /// `let name = value`.
    Let { name: VarId, value: Expr },
    /// `let variant(name) = value else => flow`.
    Narrow { pattern: Pattern, value: Expr },
    /// `if condition => flow`: events for which it is true leave the main line.
    If { condition: Expr },
    /// Goes on once the facts are durable. Arms: `sealed` if the state can be sealed (the key is, and lacks one of
    /// the facts), `full` if it has a limit.
    ///
    /// The facts for one key of a lattice arrive together, and each increment to a `Bounded` by itself. With several
    /// keys, those that can be merged are, and `sealed` wins over `full`.
    Merge(Merge),
    /// `read state[key] as name [until condition]`, or `read state[key] for … as name`, which gives a map by key.
    ///
    /// Unmarked, the value is still growing. Marked `ordered`, it is a snapshot. `until` waits for a threshold.
    /// Each key is read at a time of its own. A lattice shows every merge from before, and any of those made meanwhile.
    /// Arms: `sealed(note)` if the state can be sealed, in which `name` is final (such a state is read one key at a
    /// time); and optionally, if it is marked and after `once`, `unavailable`, without which it waits as long as it takes.
    Read { state: StateId, key: Key, clauses: Vec<Clause>, name: VarId, until: Option<Expr>, within: Option<Deadline> },
    /// `close state[key].path by item => identity expecting manifest as name`, on a set that cannot be sealed.
    ///
    /// Waits until the set has an element for each identity in the manifest (a set), and gives those elements.
    /// Arm: `conflict`, if it then has two for one of them. It is optional if the identity has all of the element. A
    /// missing manifest is for `check` to report. Where there can be a conflict, it makes a
    /// [second read](crate::Program::second_read) before it goes on.
    Close {
        state: StateId,
        key: Key,
        path: Vec<PathPart>,
        item: VarId,
        identity: Expr,
        manifest: Option<Expr>,
        name: VarId,
        within: Option<Deadline>,
    },
    /// `once a, b at Role[key]`: of the events with one key and identity only the first goes on. It runs to its end
    /// whatever fails, and its answer is given to all of them, for ever. At most one on a path.
    ///
    /// With `for 90 days` after the key, an answer goes that long after it was given, and repeats then get 410 `expired`.
    Once { identity: Vec<Expr>, role: RoleId, key: Key, kept_for: Option<Duration> },
    /// `seal state[key] as name`: a hold on the key, and its contents. While it is held, a merge of a new fact
    /// waits, and a read gives those contents, as of a key that is open.
    /// Arms: `busy` (another event holds it), `sealed`, `unavailable`.
    Seal { state: StateId, key: Key, name: VarId },
    /// `take amount from state[key] [for …] as name`: a hold on all of the units, or none. Amounts for one key add
    /// up, and a negative one is a fault. `name` is also the map of what is held.
    ///
    /// It reserves key by key. If it does not get all, it gives back what it reserved, perhaps after it has gone on.
    /// Arms: `short(keys)`, each key that had too few when it was asked, even if every hold were released; `busy`, if
    /// none was short and one had too few because of what others had reserved; `unavailable`, if it gave up.
    Take { amount: Expr, state: StateId, key: Key, clauses: Vec<Clause>, name: VarId },
    /// `fold state[key] from before to after = update`. A fault in `update` leaves the state as it was. Later steps
    /// see both names.
    ///
    /// `first value into state[key] as after` and `last …`, on an `Ordered<Option<T>>`, are written out as folds.
    Fold { state: StateId, key: Key, before: VarId, after: VarId, update: Expr },
    /// `call service(args) as name`. Arms: the service's other answers, each of which may bind its body.
    Call { service: ServiceId, args: Vec<Expr>, name: VarId },
    /// `commit a, b with note`: a seal needs its note, a take has none.
    ///
    /// It is decided as a whole, and reaches each key separately: that of a seal before the event goes on, and those
    /// of a take perhaps after its answer.
    Commit { holds: Vec<(Hold, Option<Expr>)> },
    /// `release a, b`. It reaches each key separately too, but all of them before the answer.
    Release { holds: Vec<Hold> },
    /// `erase Role[key] within 30 days`, for the role and key of the event's own `once`.
    ///
    /// It waits until no seal holds the key. Then every other answer of a `once` at that role and key is gone, even of an
    /// identity that is yet to come; and after that the key, in one [erased state](crate::Program::erased_states) after
    /// another. The duration is for a cluster's files, and no event can observe it.
    Erase { role: RoleId, key: Key, within: Duration },
    /// `early reply …` or `early error …`: the answer of the event and of its repeats, after which it goes on.
    ///
    /// It comes after `once`, at most once on a path, and while no seal is held. Counters hear of earlier releases first.
    /// After it a fault only stops the event, as after a `call`. It is never `Done`.
    Early(End),
}

/// `within 10 minutes`, after the threshold of an `until` or the name of a `close`, and only after `once`.
///
/// The step takes its arm `late` if a read falls short that began at least so long after the step did. That may happen any time
/// later, and never sooner.
#[derive(Clone, Debug)]
pub struct Deadline {
    /// A literal or a setting, within the range of a [`Duration`]; or, for a `wait`, a variable, which is brought into that range.
    pub count: Expr,
    pub unit: Unit,
    /// Whether the step was written as `wait`, with the arm `late` for its main line.
    pub is_wait: bool,
}

/// A use of the name that a `seal` or `take` bound. `check` reports one that is not a hold.
#[derive(Clone, Copy, Debug)]
pub struct Hold {
    pub name: VarId,
    pub span: Span,
}

/// `merge value into state[key].path [by identity] [for …]`.
///
/// The path leads to a set (the value is an element), a maximum or minimum, a flag (`false` merges nothing) or a
/// counter. The state may also be `Bounded`. For the last two the value is an amount, of which a negative one is a
/// fault, and the same identity and amount are the same increment. A missing identity is for `check` to report.
#[derive(Clone, Debug)]
pub struct Merge {
    pub value: Expr,
    pub state: StateId,
    pub key: Key,
    pub path: Vec<PathPart>,
    pub identity: Option<Expr>,
    /// The clauses whose variables are in scope for all of the merge's expressions. With none, it merges one fact.
    pub clauses: Vec<Clause>,
}

#[derive(Clone, Debug)]
pub enum PathPart {
    /// `.name`, by its index in the record.
    Field(usize),
    /// `[key]`.
    Entry(Expr),
}

/// `watch state[key] as name |> each x in … |> filter … |> let … |> merge …`: a stream of a lattice's own growth.
///
/// Whatever the rule derives from a key's value is merged, eventually and with no further request. Rules may feed
/// each other in cycles. The steps before the merge are at the front of its clauses. A fault drops the one fact that
/// was being derived. Neither state can be sealed, and the target is a lattice without a limit.
///
/// The derived facts arrive one by one, and on the way a rule may run on any part of what the key has.
#[derive(Clone, Debug)]
pub struct Rule {
    pub id: StepId,
    pub state: StateId,
    pub key: VarId,
    pub name: VarId,
    pub merge: Merge,
    pub span: Span,
}

impl End {
    /// The body of a reply, or the detail of an error.
    pub fn expression(&self) -> Option<&Expr> {
        match self {
            End::Reply { body: answer, .. } | End::Error { detail: answer, .. } => Some(answer),
            End::Done { .. } => None,
        }
    }

    pub fn span(&self) -> Span {
        let (End::Reply { span, .. } | End::Error { span, .. } | End::Done { span }) = *self;
        span
    }
}

impl Step {
    pub fn arm(&self, outcome: &Outcome) -> Option<&Arm> {
        self.arms.iter().find(|arm| arm.outcome == *outcome)
    }
}
