//! The tests of a program, from its `.calmtest` file. They are no part of the [`Program`](crate::Program), so no test changes a version.

use crate::{Deadline, Expr, ServiceId, SettingId, Span, StateId, VarId};

/// An answer is a record `{ status, code, detail, body }`. The first field of `body` has this name, which nobody can write, and
/// is the whole reply. The others are the fields of all the request's replies. Each is an `Option`, which is `none` if this answer lacks it.
pub const WHOLE_BODY: &str = "*";

/// The field of a service's variable that lists all of its calls. Each other field lists those that got the answer of that name.
pub const ALL_CALLS: &str = "calls";

#[derive(Clone, Debug, Default)]
pub struct Suite {
    /// It runs before each test, which sees its names.
    pub setup: Vec<Statement>,
    pub tests: Vec<Test>,
    /// The variable that shows each service's calls, by `ServiceId`.
    pub calls: Vec<VarId>,
    /// An expression that uses a part which its answer lacks binds one of these, whose span is that use, and then faults.
    pub absences: Vec<VarId>,
}

#[derive(Clone, Debug)]
pub struct Test {
    pub name: String,
    /// Values as they would be written after `--set name=`. Of two for one setting, the later counts.
    pub settings: Vec<(SettingId, String)>,
    pub body: Vec<Statement>,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub struct Statement {
    pub kind: StatementKind,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub enum StatementKind {
    /// `name(args) [as answer]`, with an argument for each parameter. Unless its answer has a name, it must succeed.
    Request {
        request: usize,
        args: Vec<Expr>,
        answer: Option<VarId>,
    },
    Expect(Expr),
    Let(VarId, Expr),
    /// `read state[key] as name`.
    Read {
        state: StateId,
        key: Expr,
        name: VarId,
    },
    Stub(Stub),
    /// `pass 31 days`.
    Pass(Deadline),
    /// This and the next two are never inside a `together`.
    For(Loop),
    Together(Vec<Branch>),
    /// `with faults { … }`.
    WithFaults(Vec<Statement>),
}

/// `service answers name body or name body … [if condition]`, or with no answers `service is down [if condition]`.
///
/// Its expressions see the service's parameters. A call gets the latest stub whose condition holds.
#[derive(Clone, Debug)]
pub struct Stub {
    pub service: ServiceId,
    pub answers: Vec<(String, Expr)>,
    pub condition: Option<Expr>,
}

/// `for item in … { body }`.
#[derive(Clone, Debug)]
pub struct Loop {
    pub item: VarId,
    /// A list, a set or an option; or with `last`, the first number of a range.
    pub items: Expr,
    pub last: Option<Expr>,
    pub body: Vec<Statement>,
    /// Each variable that the body binds, and the list of its values, which has its name afterwards.
    pub gathers: Vec<(VarId, VarId)>,
}

/// Clients that run at the same time as the others of their `together`.
#[derive(Clone, Debug)]
pub enum Branch {
    /// One client, and the variables that it binds.
    One(Vec<Statement>, Vec<VarId>),
    /// A client for each turn.
    Each(Box<Loop>),
}
