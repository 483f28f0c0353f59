//! A program as it was written. `becalm_ir` says what each construct means.
//!
//! The tree admits more than the language does (an `else` on any step, a step after `reply`), so that `resolve` can
//! say why such a thing is wrong, where the parser could only say that it was unexpected.

use becalm_ir::{BinaryOp, Encoding, ItemKind, Mark, Method, Scheme, Span, Unit};

#[derive(Clone, Debug, Default)]
pub struct Module {
    pub settings: Vec<Setting>,
    pub types: Vec<TypeItem>,
    pub roles: Vec<Role>,
    pub states: Vec<State>,
    pub functions: Vec<Function>,
    pub tokens: Vec<Token>,
    pub services: Vec<Service>,
    pub requests: Vec<Request>,
    pub pipelines: Vec<Pipeline>,
    pub flows: Vec<Flow>,
    pub rules: Vec<Rule>,
    pub retired: Vec<Retired>,
}

/// `retired state name` or `retired request name`.
#[derive(Clone, Debug)]
pub struct Retired {
    pub kind: ItemKind,
    pub name: Name,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub struct Name {
    pub text: String,
    pub span: Span,
}

#[derive(Clone, Copy, Debug)]
pub struct Number {
    pub value: i64,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub struct Claim {
    pub source: Source,
    pub name: Name,
    pub ordered: Option<Mark>,
}

/// Where a request's parameter comes from. A client sends a token too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Client,
    Now,
    Random,
}

/// `name[?] [was first]: Type [from "claim" [mark]]`: a parameter, or a field of a record type.
#[derive(Clone, Debug)]
pub struct Typed {
    pub name: Name,
    pub is_optional: bool,
    pub was: Option<Name>,
    pub ty: Type,
    pub claim: Option<Claim>,
}

#[derive(Clone, Debug)]
pub struct Token {
    pub name: Name,
    pub keys: Name,
    pub issuer: Expr,
    pub audience: Expr,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub struct Type {
    pub kind: TypeKind,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub enum TypeKind {
    /// `Name` or `Name<A, B>`.
    Named(Name, Vec<Type>),
    /// `Int(1..9)` or `Text(1..64, "a-z")`.
    Ranged {
        name: Name,
        low: i64,
        high: i64,
        alphabet: Option<Name>,
    },
    Record(Vec<Typed>),
}

#[derive(Clone, Debug)]
pub struct Setting {
    pub name: Name,
    pub ty: Type,
    pub default: Option<Expr>,
    pub ordered: Option<Mark>,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub struct TypeItem {
    pub name: Name,
    pub definition: Definition,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub enum Definition {
    Alias(Type),
    Enum(Vec<Variant>),
}

/// `[later] name [was first] [(Type)]`.
#[derive(Clone, Debug)]
pub struct Variant {
    pub is_later: bool,
    pub name: Name,
    pub was: Option<Name>,
    pub payload: Option<Type>,
}

#[derive(Clone, Debug)]
pub struct Role {
    pub name: Name,
    pub was: Option<Name>,
    pub key: Typed,
    pub replicas: Number,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub struct State {
    pub name: Name,
    pub was: Option<Name>,
    pub role: Name,
    pub ty: Type,
    pub initial: Option<Expr>,
    pub limit: Option<Limit>,
    pub seal_note: Option<Type>,
    pub sealed_for: Option<Duration>,
    pub expires: Option<IdleExpiry>,
    pub span: Span,
}

/// `expires after duration at Role [ordered "reason"]`.
#[derive(Clone, Debug)]
pub struct IdleExpiry {
    pub after: Duration,
    pub role: Name,
    pub ordered: Option<Mark>,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub struct Duration {
    pub count: Count,
    pub unit: Unit,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub enum Count {
    Literal(Number),
    Setting(Name),
}

#[derive(Clone, Debug)]
pub struct Limit {
    pub facts: Number,
    pub ordered: Option<Mark>,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub struct Function {
    pub name: Name,
    pub params: Vec<Typed>,
    pub result: Type,
    pub body: Expr,
    pub span: Span,
}

/// `name(params) = METHOD "target"`: how a request and a service both begin.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub name: Name,
    pub was: Option<Name>,
    pub params: Vec<Typed>,
    pub method: Method,
    pub target: Expr,
}

#[derive(Clone, Debug)]
pub struct Request {
    pub endpoint: Endpoint,
    /// The name after `bearer` or `signed by`.
    pub bearer: Option<Name>,
    pub signature: Option<Scheme>,
    pub is_live: bool,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub struct Service {
    pub endpoint: Endpoint,
    pub bearer: Option<Name>,
    /// Each `header "Name" value`.
    pub headers: Vec<(Name, Expr)>,
    pub body: Option<(Encoding, Expr)>,
    pub retry_seconds: Option<u64>,
    pub answers: Vec<Answer>,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub struct Answer {
    pub is_later: bool,
    pub status: Number,
    pub body: Typed,
    pub condition: Option<Expr>,
    pub unless: Option<BodyTest>,
    pub in_doubt: Option<Evidence>,
    /// `when in doubt counts "reason"`.
    pub counts: Option<Mark>,
    pub span: Span,
}

/// `Type [if condition]`.
#[derive(Clone, Debug)]
pub struct BodyTest {
    pub ty: Type,
    pub condition: Option<Expr>,
}

/// `when in doubt needs "Header: value" [or test]`.
#[derive(Clone, Debug)]
pub struct Evidence {
    pub header: Name,
    pub or: Option<BodyTest>,
}

/// `[stream name =] source |> step |> …`, with at least one step.
#[derive(Clone, Debug)]
pub struct Pipeline {
    pub stream: Option<Name>,
    pub source: Name,
    pub steps: Vec<Step>,
}

/// `flow name(params) |> step |> …`, with at least one step.
#[derive(Clone, Debug)]
pub struct Flow {
    pub name: Name,
    pub params: Vec<Typed>,
    pub steps: Vec<Step>,
    pub span: Span,
}

/// `watch state[key] as name |> step |> …`, with at least one step.
#[derive(Clone, Debug)]
pub struct Rule {
    pub state: Name,
    pub key: Name,
    pub name: Name,
    pub steps: Vec<Step>,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub struct Step {
    pub op: Op,
    pub ordered: Option<Mark>,
    pub arms: Vec<Arm>,
    /// The operator and its mark, without the arms.
    pub span: Span,
}

/// `else [outcome, …[(binds)]] => step |> …`, or the `=> step |> …` of an `if`. It has at least one step.
#[derive(Clone, Debug)]
pub struct Arm {
    /// None for the arm of an `if` or a `let`. With several, the arm stands for one copy of itself for each.
    pub outcomes: Vec<Name>,
    pub binds: Option<Name>,
    pub steps: Vec<Step>,
    /// Up to the arrow.
    pub head: Span,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub enum Op {
    /// Without an arm or a payload, the pattern is a plain name.
    Let {
        pattern: Pattern,
        ty: Option<Type>,
        value: Expr,
    },
    If(Expr),
    /// `each …` or `filter …`, as the clause that it stands for.
    Clause(Clause),
    Merge(Merge),
    Read {
        place: Place,
        clauses: Vec<Clause>,
        name: Name,
        until: Option<Expr>,
        within: Option<Duration>,
    },
    Close {
        place: Place,
        item: Name,
        identity: Expr,
        manifest: Option<Expr>,
        name: Name,
        within: Option<Duration>,
    },
    Once {
        identity: Vec<Expr>,
        place: Place,
        kept_for: Option<Duration>,
    },
    Seal {
        place: Place,
        name: Name,
    },
    Take {
        amount: Expr,
        place: Place,
        clauses: Vec<Clause>,
        name: Name,
    },
    Fold {
        place: Place,
        before: Name,
        after: Name,
        update: Expr,
    },
    Keep {
        which: Keep,
        value: Expr,
        place: Place,
        name: Name,
    },
    Call {
        service: Name,
        args: Vec<Expr>,
        name: Name,
    },
    Erase {
        place: Place,
        within: Duration,
    },
    Wait {
        count: Expr,
        unit: Unit,
        flag: Place,
    },
    Commit(Vec<(Name, Option<Expr>)>),
    Release(Vec<Name>),
    /// The step in it is a `reply` or an `error`.
    Early(Box<Step>),
    Done,
    /// `name(args)`: the path goes on in a flow, and ends there.
    Flow {
        name: Name,
        args: Vec<Expr>,
    },
    Reply {
        status: Option<Number>,
        so_far: Option<Span>,
        body: Expr,
    },
    Error {
        status: Number,
        code: Name,
        detail: Expr,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keep {
    First,
    Last,
}

#[derive(Clone, Debug)]
pub struct Merge {
    pub value: Expr,
    pub place: Place,
    pub identity: Option<Expr>,
    pub clauses: Vec<Clause>,
}

/// `name[key].path [global "reason"]`, where the name is that of a state or a role.
#[derive(Clone, Debug)]
pub struct Place {
    pub name: Name,
    pub key: Expr,
    pub path: Vec<PathPart>,
    pub global: Option<Mark>,
    /// Without the mark.
    pub span: Span,
}

#[derive(Clone, Debug)]
pub enum PathPart {
    Field(Name),
    Entry(Expr),
}

#[derive(Clone, Debug)]
pub struct Expr {
    pub kind: ExprKind,
    pub span: Span,
    /// How deep a walk of this expression can go. The parser bounds it, so every later walk may recurse.
    pub height: usize,
}

#[derive(Clone, Debug)]
pub enum ExprKind {
    Bool(bool),
    Int(i64),
    Text(String),
    Format(Vec<Expr>),
    Name(Name),
    Field(Box<Expr>, Name),
    Record(Vec<(Name, Expr)>),
    /// `{ ..record, field: value }`.
    Update(Box<Expr>, Vec<(Name, Expr)>),
    List(Vec<Expr>),
    Not(Box<Expr>),
    Negate(Box<Expr>),
    Binary(BinaryOp, Box<Expr>, Box<Expr>),
    If(Box<Expr>, Box<Expr>, Box<Expr>),
    Match(Box<Expr>, Vec<(Pattern, Expr)>),
    Let(Box<Binding>, Box<Expr>),
    /// `name(args)` or `Enum.name(args)`.
    Call {
        of: Option<Name>,
        name: Name,
        args: Vec<Expr>,
    },
    ListOf(Box<Expr>, Vec<Clause>),
    MapOf {
        tally: bool,
        key: Box<Expr>,
        value: Box<Expr>,
        clauses: Vec<Clause>,
    },
}

/// `let name[: Type] = value`.
#[derive(Clone, Debug)]
pub struct Binding {
    pub name: Name,
    pub ty: Option<Type>,
    pub value: Expr,
}

/// `[Enum.]name[(binds)]`, where the name may be `_`.
#[derive(Clone, Debug)]
pub struct Pattern {
    pub of: Option<Name>,
    pub name: Name,
    pub binds: Option<Name>,
}

#[derive(Clone, Debug)]
pub enum Clause {
    Each(Name, Expr),
    EachEntry(Name, Name, Expr),
    If(Expr),
    Let(Binding),
}

impl Op {
    /// Whether this is the end of a path.
    pub fn answers(&self) -> bool {
        matches!(self, Op::Reply { .. } | Op::Error { .. } | Op::Done | Op::Flow { .. })
    }
}

impl Clause {
    pub fn expr(&self) -> &Expr {
        match self {
            Clause::Each(_, expr) | Clause::EachEntry(_, _, expr) | Clause::If(expr) => expr,
            Clause::Let(binding) => &binding.value,
        }
    }
}

impl ExprKind {
    /// The expressions directly inside this one.
    pub fn children(&self) -> Vec<&Expr> {
        match self {
            Self::Bool(_) | Self::Int(_) | Self::Text(_) | Self::Name(_) => Vec::new(),
            Self::Format(items) | Self::List(items) | Self::Call { args: items, .. } => items.iter().collect(),
            Self::Field(inner, _) | Self::Not(inner) | Self::Negate(inner) => vec![inner],
            Self::Record(fields) => fields.iter().map(|(_, value)| value).collect(),
            Self::Update(record, fields) => fields.iter().map(|(_, value)| value).chain([&**record]).collect(),
            Self::Binary(_, left, right) => vec![left, right],
            Self::If(condition, yes, no) => vec![condition, yes, no],
            Self::Match(value, arms) => arms.iter().map(|(_, body)| body).chain([&**value]).collect(),
            Self::Let(binding, body) => vec![&binding.value, body],
            Self::ListOf(item, clauses) => clauses.iter().map(Clause::expr).chain([&**item]).collect(),
            Self::MapOf { key, value, clauses, .. } => {
                clauses.iter().map(Clause::expr).chain([&**key, &**value]).collect()
            }
        }
    }
}
