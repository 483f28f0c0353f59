//! What stored data depends on, so that a program is never started on data that it would misread.
//!
//! That is the roles, the types of the states and of their counters' identities, and for each workflow its request's
//! name, how its key and identity are computed, its event and the tree of its operations. Other pure expressions,
//! ranges, limits and flows without a `once` are left out: editing those keeps the data.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Clause, Expr, ExprKind, Lattice, Op, Pattern, Program, Request, StateKind, Step, StepId, Type, VarId};

use crate::scope::Input;
use crate::walk::{self, Rest};

pub type Numbers = BTreeMap<StepId, usize>;
/// The variables and settings that each `once` and each `fold` sends.
pub type Events = BTreeMap<StepId, Vec<Input>>;

/// Numbers for the steps that do not change while the fingerprint does not. The program's own would: a new `let`
/// moves every step after it, and logs name steps by number.
pub fn lasting_numbers(program: &Program) -> Numbers {
    let durable = workflows(program).flat_map(|(_, once, rest)| [once].into_iter().chain(rest.all_steps()));
    let mut numbers = Numbers::new();
    for step in durable.chain(walk::all_steps(program)).filter(|step| !is_pure(step)) {
        let next = numbers.len();
        numbers.entry(step.id).or_insert(next);
    }
    numbers
}

pub fn of(program: &Program, events: &Events) -> u64 {
    let describe = Describe::new(program, events);
    let roles = program.roles.iter().map(|role| format!("{} {} {}", role.name, describe.ty(&role.key), role.replicas));
    let states = program.states.iter().map(|it| format!("{} {} {}", it.name, it.role, describe.state(&it.kind)));
    let in_flows =
        walk::all_steps(program).filter_map(|it| if let Op::Merge(merge) = &it.op { Some(merge) } else { None });
    let merges = in_flows.chain(program.rules.iter().map(|rule| &rule.merge));
    let identities: BTreeSet<_> =
        merges.filter_map(|it| Some(format!("{} by {}", it.state, describe.ty(&it.identity.as_ref()?.ty)))).collect();
    let workflows = workflows(program).map(|(request, once, rest)| {
        format!("{} {}{}", request.name, describe.operation(once), describe.operations(rest))
    });
    hash(&list(roles.chain(states).chain(identities).chain(workflows)))
}

fn hash(description: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(description.as_bytes())
}

fn workflows(program: &Program) -> impl Iterator<Item = (&Request, &Step, Rest<'_>)> {
    program.requests.iter().flat_map(|request| {
        Rest::of(&request.flow).workflows().into_iter().map(move |(once, rest)| (request, once, rest))
    })
}

fn is_pure(step: &Step) -> bool {
    matches!(step.op, Op::Let { .. } | Op::Narrow { .. } | Op::If { .. })
}

fn list(items: impl Iterator<Item = String>) -> String {
    format!("({})", items.collect::<Vec<_>>().join(","))
}

struct Describe<'a> {
    program: &'a Program,
    events: &'a Events,
    /// A hash of each function's body, and of the value of each variable that a pure step binds.
    functions: Vec<u64>,
    variables: BTreeMap<VarId, u64>,
}

impl<'a> Describe<'a> {
    fn new(program: &'a Program, events: &'a Events) -> Describe<'a> {
        let mut this = Describe { program, events, functions: Vec::new(), variables: BTreeMap::new() };
        for function in &program.functions {
            let params = list(function.params.iter().map(|&param| this.variable(param)));
            this.functions.push(hash(&(params + &this.expr(&function.body))));
        }
        for step in program.requests.iter().flat_map(|request| request.flow.all_steps()) {
            if let Op::Let { name, value } | Op::Narrow { pattern: Pattern::Variant(_, Some(name)), value } = &step.op {
                this.variables.insert(*name, hash(&this.expr(value)));
            }
        }
        this
    }

    fn variable(&self, id: VarId) -> String {
        self.variables.get(&id).map_or_else(|| self.program.variables[id].name.clone(), u64::to_string)
    }

    /// How a value is computed, through `let`s and functions, and whatever the layout of the source.
    fn expr(&self, expr: &Expr) -> String {
        let clause = |clause: &Clause| {
            let kind = if matches!(clause, Clause::Let(..)) { "let" } else { "for" };
            format!("{kind}{}", list(clause.bound().into_iter().map(|id| self.variable(id))))
        };
        let pattern = |(pattern, _): &(Pattern, Expr)| match pattern {
            Pattern::Any => "_".into(),
            Pattern::Variant(index, name) => format!("{index}{}", list(name.iter().map(|&id| self.variable(id)))),
        };
        let head = match &expr.kind {
            ExprKind::Var(id) => self.variable(*id),
            ExprKind::Setting(id) => format!("setting {}", self.program.settings[*id].name),
            ExprKind::Call(id, _) => format!("call {}", self.functions[*id]),
            ExprKind::Bool(value) => value.to_string(),
            ExprKind::Int(value) => value.to_string(),
            ExprKind::Text(text) => format!("text {} {text}", text.len()),
            ExprKind::Field(record, index) => format!("field {index} of {}", self.ty(&record.ty)),
            ExprKind::Variant(index, _) => format!("variant {index}"),
            ExprKind::Binary(op, ..) => format!("{op:?}"),
            ExprKind::Builtin(builtin, _) => format!("{builtin:?}"),
            ExprKind::Let(id, ..) => format!("let {}", self.variable(*id)),
            ExprKind::Match(_, arms) => format!("match {}", list(arms.iter().map(pattern))),
            ExprKind::ListOf(_, clauses) => format!("list {}", list(clauses.iter().map(clause))),
            ExprKind::MapOf(.., clauses) => format!("map {}", list(clauses.iter().map(clause))),
            ExprKind::TallyOf(.., clauses) => format!("tally {}", list(clauses.iter().map(clause))),
            ExprKind::Format(_) => "format".into(),
            ExprKind::Record(_) => "record".into(),
            ExprKind::List(_) => "list".into(),
            ExprKind::Not(_) => "not".into(),
            ExprKind::Negate(_) => "negate".into(),
            ExprKind::If(..) => "if".into(),
        };
        head + &list(expr.children().into_iter().map(|child| self.expr(child)))
    }

    fn ty(&self, ty: &Type) -> String {
        match ty {
            Type::Bool => "Bool".into(),
            Type::Int(_) => "Int".into(),
            Type::Text(_) | Type::Secret => "Text".into(),
            Type::Option(item) => format!("Option({})", self.ty(item)),
            Type::List(item) => format!("List({})", self.ty(item)),
            Type::Set(item) => format!("Set({})", self.ty(item)),
            Type::Map(key, value) => format!("Map({},{})", self.ty(key), self.ty(value)),
            Type::Record(fields) => list(fields.iter().map(|(name, ty)| format!("{name}:{}", self.ty(ty)))),
            Type::Enum(id) => {
                let variants = self.program.enums[*id].variants.iter();
                list(variants.map(|(name, payload)| format!("{name}{}", list(payload.iter().map(|ty| self.ty(ty))))))
            }
        }
    }

    fn lattice(&self, lattice: &Lattice) -> String {
        match lattice {
            Lattice::Set(item) => format!("Set({})", self.ty(item)),
            Lattice::Max(item) => format!("Max({})", self.ty(item)),
            Lattice::Min(item) => format!("Min({})", self.ty(item)),
            Lattice::Flag => "Flag".into(),
            Lattice::Counter => "Counter".into(),
            Lattice::Map(key, value) => format!("Map({},{})", self.ty(key), self.lattice(value)),
            Lattice::Record(fields) => list(fields.iter().map(|(name, it)| format!("{name}:{}", self.lattice(it)))),
        }
    }

    fn state(&self, kind: &StateKind) -> String {
        match kind {
            StateKind::Lattice { lattice, seal_note, .. } => {
                format!("{} {}", self.lattice(lattice), list(seal_note.iter().map(|ty| self.ty(ty))))
            }
            StateKind::Bounded => "Bounded".into(),
            StateKind::Ordered { ty, .. } => format!("Ordered({})", self.ty(ty)),
        }
    }

    /// The operations of a flow and of its arms. A branch that has none leaves no trace in a log.
    fn operations(&self, rest: Rest) -> String {
        let step = |step: &Step| {
            let arms = step.arms.iter().map(|arm| self.operations(Rest::of(&arm.flow)));
            format!("{}{}", self.operation(step), list(arms))
        };
        let acts = |step: &&Step| Rest { steps: std::slice::from_ref(step), ..rest }.all_steps().any(|it| !is_pure(it));
        list(rest.steps.iter().filter(acts).map(step))
    }

    fn operation(&self, step: &Step) -> String {
        let event = || {
            list(self.events[&step.id].iter().map(|input| {
                let (name, ty) = input.name_and_type(self.program);
                let kind = if matches!(input, Input::Setting(_)) { "setting " } else { "" };
                format!("{kind}{name}:{}", self.ty(ty))
            }))
        };
        match &step.op {
            Op::Let { .. } | Op::Narrow { .. } | Op::If { .. } => "if".into(),
            Op::Merge(merge) => format!("merge {}", merge.state),
            Op::Read { state, clauses, .. } => format!("read {state} {}", clauses.is_empty()),
            Op::Close { state, .. } => format!("close {state}"),
            Op::Once { identity, role, key } => {
                let parts = [&key.value].into_iter().chain(identity);
                format!("once {role} {} {}", list(parts.map(|it| self.expr(it) + &self.ty(&it.ty))), event())
            }
            Op::Seal { state, .. } => format!("seal {state}"),
            Op::Take { state, .. } => format!("take {state}"),
            Op::Fold { state, .. } => format!("fold {state} {}", event()),
            Op::Call { service, .. } => {
                let service = &self.program.services[*service];
                let body = |answer: &becalm_ir::Answer| self.ty(&self.program.variables[answer.body].ty);
                let answers = service.answers.iter().map(|it| format!("{} {} {}", it.status, it.name, body(it)));
                format!("call {} {}", service.name, list(answers))
            }
            Op::Commit { holds } => format!("commit {}", holds.len()),
            Op::Release { holds } => format!("release {}", holds.len()),
        }
    }
}
