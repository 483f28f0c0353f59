//! A program with its names resolved and its values typed.
//!
//! This is plain data, and the meeting point of the pipeline: `resolve` makes it, `check` judges it, and `plan`,
//! `emit` and `interpret` read it. Items refer to each other by their index in [`Program`].

mod address;
mod budget;
mod expiry;
mod expr;
mod flow;
mod history;
mod injective;
mod library;
mod old_tags;
mod page;
mod past;
mod signature;
mod suite;
mod types;
mod walk;

pub use expiry::*;
pub use expr::*;
pub use flow::*;
pub use history::*;
pub use library::Library;
pub use past::Past;
pub use signature::Scheme;
pub use suite::*;
pub use types::*;
pub use walk::{entry_keys, expressions, expressions_after};

pub type SettingId = usize;
pub type EnumId = usize;
pub type RoleId = usize;
pub type StateId = usize;
/// What stored keys and messages call a state. It is a hash of the state's name. It is never 0, which the runtime keeps
/// for keys that belong to no state.
pub type TableId = u16;
pub type FunctionId = usize;
pub type ServiceId = usize;
pub type TokenId = usize;
/// An index into [`Program::variables`]. Every binding in the program has its own, so nothing is ever shadowed.
pub type VarId = usize;

/// A range of bytes in the source text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Span {
    pub start: usize,
    pub end: usize,
}

#[derive(Clone, Debug, Default)]
pub struct Program {
    pub settings: Vec<Setting>,
    /// `type Name = …`, kept so that messages and emitted code can use the author's names.
    pub aliases: Vec<(String, Type)>,
    pub enums: Vec<Enum>,
    pub roles: Vec<Role>,
    pub states: Vec<State>,
    /// None is recursive, and each calls only those before it.
    pub functions: Vec<Function>,
    pub tokens: Vec<Token>,
    pub services: Vec<Service>,
    pub requests: Vec<Request>,
    pub rules: Vec<Rule>,
    pub variables: Vec<Variable>,
    pub history: History,
    /// The role and the duration of each `erase` in `requests`. Many steps ask for these, so they are found only once.
    pub erasures: Vec<(RoleId, Duration)>,
}

#[derive(Clone, Debug)]
pub struct Variable {
    pub name: String,
    pub ty: Type,
    pub span: Span,
}

/// `setting name: Type = default`, given at start-up. The type is `Text`, `Int`, `Bool` or `Secret`.
#[derive(Clone, Debug)]
pub struct Setting {
    pub name: String,
    pub ty: Type,
    /// The default value, as it would be written after `--set name=`.
    pub default: Option<String>,
    /// The author accepts that a retry may see another value, where no `once` keeps the first.
    pub ordered: Option<Mark>,
    pub span: Span,
}

/// `role Name by key: Type, replicas 3`.
#[derive(Clone, Debug)]
pub struct Role {
    pub name: String,
    pub key_name: String,
    pub key: Type,
    /// 3 or 5.
    pub replicas: usize,
    pub span: Span,
}

/// `state name at Role: …`: one value for each key of the role.
#[derive(Clone, Debug)]
pub struct State {
    pub name: String,
    pub table: TableId,
    pub role: RoleId,
    pub kind: StateKind,
    /// A `Bounded` has none, nor has a state that a rule watches or merges into.
    pub expiry: Expiry,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub enum StateKind {
    /// `Lattice [limit N ordered "…"] [sealed with Type]`. Only a state with `sealed with` can be sealed; the type
    /// is that of the note that `commit … with` leaves on the key.
    Lattice { lattice: Lattice, limit: Option<Limit>, seal_note: Option<Type> },
    /// `Bounded`: a counter that starts at zero and never goes below it. It reads as the `Int` of units that are
    /// neither taken nor held.
    Bounded,
    /// `Ordered<Type> = initial`: a value that only `fold` changes. `initial` uses no variable and no setting.
    Ordered { ty: Type, initial: Expr },
}

/// The number of facts under one key at which `merge` starts to say `full` to one that needs room.
///
/// A merge never gets `full` below the limit, but each replica counts for itself, so a key can hold this many facts
/// for each of them.
#[derive(Clone, Debug)]
pub struct Limit {
    pub facts: usize,
    pub ordered: Option<Mark>,
    pub span: Span,
}

/// `ordered "reason"` or `global "reason"`: the author's consent to something that is not free.
#[derive(Clone, Debug)]
pub struct Mark {
    pub reason: String,
    pub span: Span,
}

/// `fn name(a: A, b: B) -> R = body`.
#[derive(Clone, Debug)]
pub struct Function {
    pub name: String,
    pub params: Vec<VarId>,
    pub body: Expr,
    pub span: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    Get,
    Post,
    Put,
    Patch,
    Delete,
}

impl Method {
    pub const ALL: [Method; 5] = [Method::Get, Method::Post, Method::Put, Method::Patch, Method::Delete];

    pub fn name(self) -> &'static str {
        match self {
            Method::Get => "GET",
            Method::Post => "POST",
            Method::Put => "PUT",
            Method::Patch => "PATCH",
            Method::Delete => "DELETE",
        }
    }

    /// Whether requests with this method have a body. If not, their parameters are in the query string.
    pub fn has_body(self) -> bool {
        !matches!(self, Method::Get | Method::Delete)
    }
}

/// `token Name signed by keys from issuer for audience`: a kind of JSON Web Token.
///
/// One is valid if it is signed by a key of the set, has this `iss` and `aud`, and has an `exp` that has not passed.
#[derive(Clone, Debug)]
pub struct Token {
    pub name: String,
    /// A `Secret` that holds a JSON Web Key Set, and that nothing else uses.
    pub keys: SettingId,
    /// This and `audience` are each a literal or a setting, of the type `Text`.
    pub issuer: Expr,
    pub audience: Expr,
    pub span: Span,
}

/// `request name(params) = METHOD "/path/{param}" [bearer name]`, with the one flow that consumes it.
///
/// A parameter that the path does not name is a field of the JSON body, or of the query string for `GET` and
/// `DELETE`. Unknown fields are ignored. An `Option` may be missing or `null`.
#[derive(Clone, Debug)]
pub struct Request {
    pub name: String,
    pub params: Vec<VarId>,
    pub method: Method,
    pub path: Vec<Segment>,
    /// The secret that its clients must know.
    pub bearer: Option<SettingId>,
    /// `signed by secret as scheme` makes it a webhook, whose sender signs the body with that secret and does not send it.
    /// Every parameter is then a field of the body, and nothing else uses the secret.
    pub signature: Option<Scheme>,
    /// The signed token that it needs in place of a secret.
    pub token: Option<TokenId>,
    /// The parameters that come from that token alone, each with the name of its claim. One for `sub` is a `Text`.
    pub claims: Vec<(VarId, String)>,
    /// The claims whose author accepts that a retry may find them changed.
    pub claim_marks: Vec<(VarId, Mark)>,
    /// `live`: a client may ask to have it made again and again, and to be sent each reply that differs. It is a GET that just
    /// reads, and each run means what any other request does.
    pub is_live: bool,
    pub flow: Flow,
    /// The shared flows that have been written out in `flow`. They matter only to messages.
    pub uses: Vec<FlowUse>,
    pub span: Span,
}

/// `|> name(args)`, and the `flow` item of that name.
#[derive(Clone, Debug)]
pub struct FlowUse {
    pub name: String,
    pub at: Span,
    pub body: Span,
}

impl Request {
    pub fn claim_of(&self, param: VarId) -> Option<&str> {
        self.claims.iter().find(|it| it.0 == param).map(|it| it.1.as_str())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Segment {
    Literal(String),
    /// A `Text` or an `Int`, percent-decoded.
    Param(VarId),
}

/// An external HTTP service, which must honour `Idempotency-Key`.
#[derive(Clone, Debug)]
pub struct Service {
    pub name: String,
    pub params: Vec<VarId>,
    pub method: Method,
    pub url: Expr,
    /// The service's one secret.
    pub bearer: Option<SettingId>,
    /// The name of the secret's header, and the text before the secret in its value, unless it is a bearer token.
    pub secret_header: Option<(String, String)>,
    /// The other headers. Each has a name in lower case, and a `Text`.
    pub headers: Vec<(String, Expr)>,
    pub encoding: Encoding,
    /// A record. For a form, it has no map and no enum at any depth.
    pub body: Expr,
    /// `retry for 23 hours`: how long the service is sure to remember a key.
    pub retry_seconds: u64,
    /// Tried in order. A response that fits none settles nothing, and the call is sent again.
    pub answers: Vec<Answer>,
    pub span: Span,
}

impl Service {
    /// The address, the headers' values and the body, in the order in which they are computed.
    pub fn sent(&self) -> Vec<&Expr> {
        [&self.url].into_iter().chain(self.headers.iter().map(|(_, value)| value)).chain([&self.body]).collect()
    }

    /// Whether a response with this status means the same whatever its body: it has one answer, which has no fields
    /// and no `unless`.
    pub fn is_decided_by(&self, status: u16, program: &Program) -> bool {
        let mut answers = self.answers.iter().filter(|answer| answer.status == status);
        let has_no_fields = |answer: &Answer| program.variables[answer.body].ty == Type::Record(Vec::new());
        let Some(first) = answers.next() else { return false };
        has_no_fields(first) && first.unless.is_none() && answers.all(|other| other.is_later != first.is_later)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Form,
    Json,
    /// The call has no body, and the service's `body` is the empty record.
    Bodiless,
}

/// `answer STATUS name: Type [if condition]`. The condition sees the parsed body as `it`, and nothing else.
///
/// The first answer's name is the main outcome of a `call`, and every other name needs an `else` arm. Answers that
/// share a name share a type.
///
/// `unless` and `in_doubt` decide only whether a response that fits this answer counts, and never which answer it is. So
/// they are tested once, when the response arrives, and a logged response means the same with or without them.
#[derive(Clone, Debug)]
pub struct Answer {
    /// It is a further way to an outcome that an answer before it has, and only such answers follow it. A response that fits it
    /// is logged as that outcome, so it is no part of a workflow's version.
    pub is_later: bool,
    pub status: u16,
    pub name: String,
    pub body: VarId,
    pub condition: Option<Expr>,
    /// A response that passes this test, or in which its condition has a runtime error, does not count.
    pub unless: Option<BodyTest>,
    /// What a response must have to count, once an earlier attempt at the call may have been sent.
    pub in_doubt: Option<Evidence>,
    /// Why it needs nothing, in the author's words. This changes nothing at run time.
    pub counts: Option<Mark>,
    pub span: Span,
}

impl Answer {
    /// Whether it says `when in doubt`, in either way.
    pub fn speaks_of_doubt(&self) -> bool {
        self.in_doubt.is_some() || self.counts.is_some()
    }

    /// The tests that have a say in whether a response counts.
    pub fn tests(&self) -> impl Iterator<Item = &BodyTest> {
        self.unless.iter().chain(self.in_doubt.iter().flat_map(|evidence| &evidence.or))
    }
}

/// `Type [if condition]`: a second reading of a response's body, which the condition sees as `it`.
#[derive(Clone, Debug)]
pub struct BodyTest {
    pub body: VarId,
    pub condition: Option<Expr>,
}

/// `when in doubt needs "Header: value" [or test]`.
#[derive(Clone, Debug)]
pub struct Evidence {
    /// `name: value`, in lower case. It is compared without regard to case.
    pub header: String,
    pub or: Option<BodyTest>,
}
