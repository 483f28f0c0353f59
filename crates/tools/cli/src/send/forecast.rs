//! Computes from a row the keys and the identity that its request will come to.
//!
//! It follows the request's flow with the interpreter. Where the row alone does not decide the way, it takes every way.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use becalm_interpret::{Context, EVENT_BUDGET, Scope, Value};
use becalm_ir::{BinaryOp, Builtin, Expr, ExprKind, Flow, Op, Pattern, Program, Request, StateId, Step, StepId, VarId};

use super::dependence::{Dependence, Unknown, identity_of, varying_parts};

pub struct Forecaster<'p> {
    program: &'p Program,
    nodes: Vec<Node<'p>>,
    /// Whether some key cannot be computed. Every row is then taken to have the same.
    pub has_an_unknown_key: bool,
    /// Whether what is stored shows the order of the rows.
    pub has_a_fold: bool,
    /// Whether such a key belongs to a fold after an early answer, whose order is then not assured.
    pub has_an_unknown_late_key: bool,
}

/// What is known of one row's request. Each number is a digest.
#[derive(Default)]
pub struct Forecast {
    /// The keys of its `once` and of its folds, each once. Rows that share one are sent in their order.
    pub turns: Vec<u64>,
    pub folds: Vec<Fold>,
    /// Whether it has a fold that another row may share without having its `place`.
    pub lacks_a_key: bool,
    pub identity: Option<Identity>,
}

/// A fold whose result depends on the order of the rows.
pub struct Fold {
    /// The state and the key.
    pub place: u64,
    /// Whether it comes after an early answer, so that no client can tell when it has been made.
    pub is_late: bool,
}

/// That of the request's `once`, or else of its first increment.
pub struct Identity {
    pub step: StepId,
    pub digest: u64,
    /// The other values that decide what the row does.
    pub rest: u64,
}

/// The steps of a flow that bear on a key or an identity.
enum Node<'p> {
    Let(VarId, Term<'p>),
    /// An `if`, or with a pattern a `let … else`, and its arm.
    Test(Term<'p>, Option<&'p Pattern>, Vec<Node<'p>>),
    /// An arm that the row alone does not decide.
    Arm(Vec<Node<'p>>),
    Once(Key<'p>),
    Fold {
        state: StateId,
        key: Key<'p>,
        is_late: bool,
    },
    Identity {
        step: StepId,
        parts: Vec<Term<'p>>,
        rest: Vec<Term<'p>>,
    },
}

struct Term<'p> {
    /// `None` if it cannot be computed. Its `inputs` then stand for it: equal ones give equal values, but so may others.
    expression: Option<&'p Expr>,
    inputs: Vec<VarId>,
}

struct Key<'p> {
    /// Rows that agree in these have the same key. `None` if that depends on the clock, a state or a service.
    parts: Option<Vec<Term<'p>>>,
    /// Whether rows that differ in these have different keys.
    is_exact: bool,
}

struct Compiler<'p> {
    request: &'p Request,
    unknown: Unknown<'p>,
    dependence: Dependence,
    /// The names that the flow binds to what a row decides.
    known: BTreeSet<VarId>,
    /// Those that a later node uses.
    needed: BTreeSet<VarId>,
    has_a_once: bool,
    has_a_fold: bool,
    has_an_unknown_key: bool,
    has_an_unknown_late_key: bool,
}

impl<'p> Forecaster<'p> {
    pub fn new(program: &'p Program, request: &'p Request) -> Forecaster<'p> {
        let (steps, unknown) = (request.flow.all_steps(), Unknown::of(program, request));
        let bound = steps.iter().filter_map(|step| match step.op {
            Op::Let { name, .. } | Op::Narrow { pattern: Pattern::Variant(_, Some(name)), .. } => Some(name),
            _ => None,
        });
        let mut compiler = Compiler {
            request,
            known: request.params.iter().copied().chain(bound).filter(|&id| !unknown.has(id)).collect(),
            unknown,
            dependence: Dependence::of(request),
            needed: BTreeSet::new(),
            has_a_once: steps.iter().any(|step| matches!(step.op, Op::Once { .. })),
            has_a_fold: false,
            has_an_unknown_key: false,
            has_an_unknown_late_key: false,
        };
        let nodes = compiler.flow(&request.flow, false);
        let Compiler { has_an_unknown_key, has_a_fold, has_an_unknown_late_key, .. } = compiler;
        Forecaster { program, nodes, has_an_unknown_key, has_a_fold, has_an_unknown_late_key }
    }

    /// A parameter whose cell is bad may be left out. So then is whatever is computed from it.
    pub fn forecast(&self, values: impl Iterator<Item = (VarId, Value)>) -> Forecast {
        let mut forecast = Forecast::default();
        if !self.nodes.is_empty() {
            let mut scope = Scope::new(Context { program: self.program, settings: &[] });
            values.for_each(|(id, value)| scope.bind(id, value));
            self.follow(&self.nodes, &mut scope, &mut forecast);
        }
        forecast
    }

    fn follow(&self, nodes: &[Node], scope: &mut Scope, forecast: &mut Forecast) {
        for node in nodes {
            match node {
                Node::Let(name, term) => term.value(scope).into_iter().for_each(|value| scope.bind(*name, value)),
                Node::Test(term, pattern, arm) => match (term.value(scope), pattern) {
                    (None, _) => self.follow(arm, scope, forecast),
                    (Some(Value::Bool(false)), None) | (_, Some(Pattern::Any)) => {}
                    (Some(Value::Variant(index, payload)), Some(Pattern::Variant(wanted, name)))
                        if index == *wanted =>
                    {
                        name.zip(payload).into_iter().for_each(|(name, payload)| scope.bind(name, *payload));
                    }
                    _ => return self.follow(arm, scope, forecast),
                },
                Node::Arm(arm) => self.follow(arm, scope, forecast),
                Node::Once(key) => _ = self.add_turn(key, scope, forecast),
                &Node::Fold { state, ref key, is_late } => {
                    let place = self.add_turn(key, scope, forecast).map(|key| key.wrapping_add(state as u64));
                    forecast.lacks_a_key |= place.is_none() || !key.is_exact;
                    forecast.folds.extend(place.map(|place| Fold { place, is_late }));
                }
                Node::Identity { step, parts, rest } if forecast.identity.is_none() => {
                    let digests = digest(parts, scope).zip(digest(rest, scope));
                    forecast.identity = digests.map(|(digest, rest)| Identity {
                        step: *step,
                        digest: digest.wrapping_add((*step).into()),
                        rest,
                    });
                }
                Node::Identity { .. } => {}
            }
        }
    }

    /// Gives the key's own digest, even if all rows have one turn.
    fn add_turn(&self, key: &Key, scope: &mut Scope, forecast: &mut Forecast) -> Option<u64> {
        let own = key.parts.as_ref().and_then(|parts| digest(parts, scope));
        let turn = if self.has_an_unknown_key { 0 } else { own? };
        if !forecast.turns.contains(&turn) {
            forecast.turns.push(turn);
        }
        own
    }
}

impl Term<'_> {
    /// `None` also at a runtime error, at which the request would stop too.
    fn value(&self, scope: &mut Scope) -> Option<Value> {
        let expression = self.expression.filter(|_| self.inputs.iter().all(|&id| scope.get(id).is_some()))?;
        scope.budget = scope.context.program.budget_factor() * EVENT_BUDGET;
        scope.eval(expression).ok()
    }
}

fn digest(terms: &[Term], scope: &mut Scope) -> Option<u64> {
    let mut hasher = DefaultHasher::new();
    for term in terms {
        match term.expression.map(|it| &it.kind) {
            None | Some(ExprKind::Var(_)) => {
                term.inputs.iter().try_for_each(|&id| scope.get(id).map(|value| value.hash(&mut hasher)))?
            }
            Some(_) => term.value(scope)?.hash(&mut hasher),
        }
    }
    Some(hasher.finish())
}

impl<'p> Compiler<'p> {
    /// It goes backwards, to keep only the steps that a later one needs.
    fn flow(&mut self, flow: &'p Flow, is_late: bool) -> Vec<Node<'p>> {
        let mut nodes = Vec::new();
        for (index, step) in flow.steps.iter().enumerate().rev() {
            let is_late = is_late || flow.steps[..index].iter().any(|it| matches!(it.op, Op::Early(_)));
            let arms = Vec::from_iter(step.arms.iter().map(|arm| self.flow(&arm.flow, is_late)));
            let mut arms = arms.into_iter().filter(|arm| !arm.is_empty()).peekable();
            let decides = !nodes.is_empty() || arms.peek().is_some();
            let mut arm = || arms.next().unwrap_or_default();
            match &step.op {
                Op::If { condition } if decides => nodes.push(Node::Test(self.term(condition), None, arm())),
                Op::Narrow { pattern, value } if decides => {
                    nodes.push(Node::Test(self.term(value), Some(pattern), arm()))
                }
                _ => nodes.extend(arms.map(Node::Arm)),
            }
            match &step.op {
                Op::Let { name, value } if self.needed.contains(name) => nodes.push(Node::Let(*name, self.term(value))),
                Op::Once { identity, key, .. } => {
                    let parts = identity.iter().chain([&key.value]).map(|it| self.term(it)).collect();
                    let inputs = self.request.params.iter().copied().filter(|id| self.known.contains(id)).collect();
                    nodes.push(Node::Identity { step: step.id, parts, rest: vec![Term { expression: None, inputs }] });
                    let is_alone = self.has_one(|op| matches!(op, Op::Once { .. }));
                    nodes.push(Node::Once(self.key(&key.value, is_alone)));
                }
                &Op::Fold { state, ref key, .. } if self.shows_order(state) && !self.is_random(&key.value) => {
                    self.has_a_fold = true;
                    let is_alone = self.has_one(|op| matches!(*op, Op::Fold { state: other, .. } if other == state));
                    let key = self.key(&key.value, is_alone);
                    self.has_an_unknown_late_key |= is_late && !key.is_exact;
                    nodes.push(Node::Fold { state, key, is_late });
                }
                Op::Merge(merge) if !self.has_a_once && merge.identity.is_some() && merge.clauses.is_empty() => {
                    let parts = varying_parts(identity_of(merge)).into_iter().map(|it| self.term(it)).collect();
                    nodes.push(Node::Identity { step: step.id, parts, rest: vec![self.term(&merge.value)] });
                }
                _ => {}
            }
        }
        nodes.reverse();
        nodes
    }

    fn term(&mut self, expression: &'p Expr) -> Term<'p> {
        let is_known = !self.unknown.affects(expression);
        let mut inputs = if is_known { expression.variables().collect() } else { self.dependence.on([expression]) };
        inputs.retain(|id| self.known.contains(id));
        self.needed.extend(&inputs);
        Term { expression: is_known.then_some(expression), inputs }
    }

    fn has_one(&self, is_wanted: impl Fn(&Op) -> bool) -> bool {
        self.request.flow.all_steps().iter().filter(|step| is_wanted(&step.op)).count() == 1
    }

    /// `is_alone` says that it need only be compared with the keys that other rows have at the same step.
    fn key(&mut self, expression: &'p Expr, is_alone: bool) -> Key<'p> {
        if !self.unknown.affects(expression) {
            return Key { parts: Some(vec![self.term(expression)]), is_exact: true };
        }
        let mut parts = self.parts_of(expression);
        parts.retain(|part| !self.is_fixed(part));
        // Two parts could be cut from one text in several ways.
        let is_exact = is_alone && parts.len() <= 1 && parts.iter().all(|part| !self.unknown.affects(part));
        self.has_an_unknown_key |= !is_exact;
        let parts = self.is_steady(expression).then(|| parts.into_iter().map(|part| self.term(part)).collect());
        Key { parts, is_exact }
    }

    /// The pieces that an unknown text is joined from.
    fn parts_of(&self, expression: &'p Expr) -> Vec<&'p Expr> {
        match (&expression.kind, self.definition(expression)) {
            _ if !self.unknown.affects(expression) => vec![expression],
            (ExprKind::Format(parts), _) => parts.iter().flat_map(|part| self.parts_of(part)).collect(),
            (_, Some(value)) => self.parts_of(value),
            _ => vec![expression],
        }
    }

    /// What a step has bound to a name.
    fn definition(&self, expression: &Expr) -> Option<&'p Expr> {
        let ExprKind::Var(id) = expression.kind else { return None };
        self.request.flow.all_steps().into_iter().find_map(|step| match &step.op {
            Op::Let { name, value } if *name == id => Some(value),
            _ => None,
        })
    }

    /// Whether a value needs nothing but the row, settings and the token's claims.
    fn is_steady(&self, expression: &Expr) -> bool {
        expression.subexpressions().all(|part| match part.kind {
            ExprKind::Var(id) if self.unknown.has(id) => {
                self.request.claim_of(id).is_some() || self.definition(part).is_some_and(|value| self.is_steady(value))
            }
            ExprKind::Builtin(Builtin::Now | Builtin::Random, _) => false,
            _ => true,
        })
    }

    /// Whether all rows have the same value.
    fn is_fixed(&self, expression: &Expr) -> bool {
        self.is_steady(expression)
            && self.dependence.on([expression]).iter().all(|&id| self.request.claim_of(id).is_some())
    }

    /// Whether a key has in it a parameter `from random`, which no two workflows share.
    fn is_random(&self, key: &'p Expr) -> bool {
        self.parts_of(key).iter().any(|part| matches!(part.kind, ExprKind::Builtin(Builtin::Random, _)))
    }

    /// The order of the folds of a state does not matter if they only add to it, and no other step looks at it.
    fn shows_order(&self, folded: StateId) -> bool {
        let steps = self.request.flow.all_steps();
        let is_used_elsewhere = |own: &Step, names: [VarId; 2]| {
            let others = steps.iter().filter(|it| !std::ptr::eq(**it, own));
            others.flat_map(|it| it.op.expressions()).flat_map(Expr::variables).any(|id| names.contains(&id))
        };
        steps.iter().any(|step| match step.op {
            Op::Read { state, .. } => state == folded,
            Op::Fold { state, before, after, ref update, ref key, .. } if state == folded => {
                // It only hands out numbers, at a key that no row names, so the file gives them no order.
                let is_a_serial_number = update.variables().all(|id| id == before) && !self.is_steady(&key.value);
                !is_a_sum(update, &[before], &[]) || !is_a_serial_number && is_used_elsewhere(step, [before, after])
            }
            _ => false,
        })
    }
}

/// Whether a value is the old one's part at a `path` of fields, with amounts added that do not depend on the old one.
fn is_a_sum(value: &Expr, old: &[VarId], path: &[usize]) -> bool {
    let is_an_amount = |it: &Expr| it.variables().all(|id| !old.contains(&id));
    let adds = |sum: &Expr, amount: &Expr| is_an_amount(amount) && is_a_sum(sum, old, path);
    match &value.kind {
        ExprKind::Binary(BinaryOp::Add, left, right) => adds(left, right) || adds(right, left),
        ExprKind::Binary(BinaryOp::Subtract, left, right) => adds(left, right),
        ExprKind::Record(fields) => {
            fields.iter().enumerate().all(|(index, field)| is_a_sum(field, old, &[path, &[index]].concat()))
        }
        ExprKind::Let(name, bound, body) if is_the_part(bound, old, &[]) => {
            is_a_sum(body, &[old, &[*name]].concat(), path)
        }
        ExprKind::Let(_, bound, body) => adds(body, bound),
        _ => is_the_part(value, old, path),
    }
}

fn is_the_part(value: &Expr, old: &[VarId], path: &[usize]) -> bool {
    match (&value.kind, path) {
        (ExprKind::Var(id), []) => old.contains(id),
        (ExprKind::Field(record, index), [rest @ .., last]) => index == last && is_the_part(record, old, rest),
        _ => false,
    }
}
