//! A file of tests as it was written. `becalm_ir::Suite` says what each construct means.

use becalm_ir::Span;

use crate::ast::{Binding, Duration, Expr, Function, Name, Place};

#[derive(Clone, Debug, Default)]
pub struct TestModule {
    /// Each `set name = value` that is outside a test.
    pub settings: Vec<(Name, Expr)>,
    pub functions: Vec<Function>,
    pub setup: Vec<Statement>,
    pub tests: Vec<Test>,
}

#[derive(Clone, Debug)]
pub struct Test {
    pub name: Name,
    pub settings: Vec<(Name, Expr)>,
    pub body: Vec<Statement>,
}

#[derive(Clone, Debug)]
pub struct Statement {
    pub kind: StatementKind,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub enum StatementKind {
    /// An argument may name its parameter.
    Request {
        name: Name,
        args: Vec<(Option<Name>, Expr)>,
        answer: Option<Name>,
    },
    Expect(Expr),
    Let(Binding),
    Read {
        place: Place,
        name: Name,
    },
    Stub {
        service: Name,
        answers: Vec<(Name, Option<Expr>)>,
        condition: Option<Expr>,
    },
    Pass(Duration),
    For(Loop),
    Together(Vec<Statement>),
    /// `{ … }`: one client of a `together`.
    Sequence(Vec<Statement>),
    WithFaults(Vec<Statement>),
}

/// `for item in items[..last] { body }`.
#[derive(Clone, Debug)]
pub struct Loop {
    pub item: Name,
    pub items: Expr,
    pub last: Option<Expr>,
    pub body: Vec<Statement>,
}
