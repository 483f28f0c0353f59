//! Finds the runtime errors that more facts can bring about in a rule, and those that they can bring about or take away in a request.
//!
//! A runtime error drops what one round of a rule was deriving. That is harmless if it depends only on fixed values, or
//! can only go away as the watched value grows. But if a round can derive a fact now and fail later, whether that fact
//! exists depends on when the rule ran. `tests/soundness` tries the accepted rules on extreme numbers.
//!
//! Any growing sum can overflow, and requests may compute those. So there an overflow counts only if the program's own
//! literals bring it within reach of small numbers. But one that a setting or a claim can bring about counts unless declared
//! ranges rule it out.

use std::collections::{BTreeSet, HashMap};

use becalm_ir::Library::{Day, Month, Weekday, Year};
use becalm_ir::{
    BinaryOp, Builtin, Clause, End, Expr, ExprKind, FunctionId, Op, Pattern, Program, Rule, SettingId, Span, Step,
    Type, VarId,
};

use super::amounts::Amounts;
use super::divisors::{Place, Root, nonzero_if, place_of};
use super::{Growth, Monotonicity, Shape};
use crate::merge::address;

/// An operation that may succeed on some facts, and fail on more.
pub struct Failure {
    pub at: Span,
    pub gate: Gate,
}

/// The growing value that decides whether an expression is evaluated, within one step of the rule.
pub type Gate = Option<Span>;

/// A bound on the absolute value of every number in a value. Declared ranges give none, since only inputs keep to them.
type Magnitude = u128;

const ANY: Magnitude = 1 << 63;
/// No collection or text that fits in memory is longer.
const COUNT: Magnitude = 1 << 40;
/// What a request's parameters, stored numbers and counts are taken to be.
const SMALL: Magnitude = 1 << 6;
/// No budget lets an event make a collection or a text that is longer, and no year is greater.
const LENGTH: Magnitude = 1 << 32;
/// A node's clock has 64 bits of microseconds.
const TIME: Magnitude = 1 << 55;

/// A function, its arguments with whether each is known not to be zero, whether the call is behind a gate, and the settings
/// that have been tested.
type Call = (FunctionId, Vec<(Shape, Magnitude, bool)>, bool, Vec<Place>);

pub struct Failures<'a> {
    growth: Growth<'a>,
    /// Indexed by `VarId`.
    magnitudes: Vec<Magnitude>,
    /// The calls that were found harmless, with their results.
    calls: HashMap<Call, Magnitude>,
    is_in_request: bool,
    /// The numbers that the enclosing tests have shown not to be zero.
    tested: Vec<Place>,
    /// Whether each variable is known not to be zero, by its definition.
    is_nonzero: Vec<bool>,
    positive_parameters: BTreeSet<VarId>,
    /// Only the search for what arrival decides in requests has this.
    amounts: Option<Amounts<'a>>,
    /// The declared types of the parameters and of their parts. Only a search that takes no number to be small has this.
    declared: Option<HashMap<VarId, &'a Type>>,
}

impl<'a> Failures<'a> {
    pub fn new(program: &'a Program) -> Self {
        Failures {
            growth: Growth::new(program),
            magnitudes: vec![ANY; program.variables.len()],
            calls: HashMap::new(),
            is_in_request: false,
            tested: Vec::new(),
            is_nonzero: vec![false; program.variables.len()],
            positive_parameters: BTreeSet::new(),
            amounts: None,
            declared: None,
        }
    }

    pub fn of_requests(program: &'a Program) -> Self {
        let magnitudes = vec![SMALL; program.variables.len()];
        let mut this =
            Failures { is_in_request: true, magnitudes, amounts: Some(Amounts::of(program)), ..Failures::new(program) };
        for &param in program.requests.iter().flat_map(|request| &request.params) {
            let ty = &program.variables[param].ty;
            this.is_nonzero[param] = excludes_zero(ty);
            this.positive_parameters.extend(matches!(ty, Type::Int(Some((1.., _)))).then_some(param));
        }
        this
    }

    /// Compares two tries of a request, whose racy reads may differ.
    pub fn of_races(program: &'a Program) -> Self {
        Failures { amounts: None, ..Failures::of_requests(program) }
    }

    /// Compares a request's first try with a retry, at which these settings may have other values.
    pub fn of_retries(program: &'a Program, changing: BTreeSet<SettingId>) -> Self {
        let params = program.requests.iter().flat_map(|request| &request.params);
        Failures {
            growth: Growth { changing, ..Growth::new(program) },
            magnitudes: vec![ANY; program.variables.len()],
            declared: Some(params.map(|&id| (id, &program.variables[id].ty)).collect()),
            ..Failures::of_races(program)
        }
    }

    /// The type of a parameter, a setting or a part of one, with its ranges.
    fn declared_type(&self, expr: &Expr) -> Option<&'a Type> {
        let declared = self.declared.as_ref()?;
        match &expr.kind {
            ExprKind::Var(variable) => declared.get(variable).copied(),
            ExprKind::Setting(id) => Some(&self.growth.program.settings[*id].ty),
            ExprKind::Field(record, index) if let Type::Record(fields) = self.declared_type(record)? => {
                Some(&fields[*index].1)
            }
            _ => None,
        }
    }

    /// Returns the first such failure in a step, or else in the answer. `shape_of` gives the shapes of their variables.
    pub fn in_flow(
        &mut self,
        step: Option<&Step>,
        end: &End,
        shape_of: impl Fn(VarId) -> Shape,
        tested: &[Place],
    ) -> Result<(), Failure> {
        let mut exprs = step.map_or(Vec::from_iter(end.expression()), |step| step.op.expressions());
        self.growth.drop_guards();
        self.tested = tested.to_vec();
        exprs.iter().flat_map(|it| it.variables()).for_each(|id| self.growth.bind(id, shape_of(id)));
        let mut gate = None;
        match step.map(|step| (&step.op, &step.ordered)) {
            Some((Op::Let { name, value }, _)) => return self.define(*name, value, None),
            Some((Op::Close { name, identity, .. }, None)) => {
                self.expr(identity, Some(self.growth.program.variables[*name].span))?;
            }
            Some((Op::Merge(becalm_ir::Merge { clauses, .. }) | Op::Read { clauses, .. }, _)) => {
                gate = clauses.iter().try_fold(None, |gate, clause| self.clause(clause, gate))?;
                exprs.drain(..clauses.len());
            }
            _ => {}
        }
        if let Some(Op::Merge(merge)) = step.map(|step| &step.op)
            && gate.is_some()
            && merge.identity.is_some()
            && !self.growth.shape(&merge.value).non_negative()
            && self.amounts.as_mut().is_some_and(|amounts| amounts.may_be_negative(merge))
        {
            return Err(Failure { at: merge.value.span, gate });
        }
        self.greatest(exprs, gate).map(drop)
    }

    fn define(&mut self, name: VarId, value: &Expr, gate: Gate) -> Result<(), Failure> {
        self.magnitudes[name] = self.expr(value, gate)?;
        self.is_nonzero[name] = self.is_nonzero(value);
        Ok(())
    }

    fn is_nonzero(&mut self, expr: &Expr) -> bool {
        let mut is_positive_sum = |one: &Expr, other| {
            let is_positive = match one.kind {
                ExprKind::Int(value) => value > 0,
                ExprKind::Var(variable) => self.positive_parameters.contains(&variable),
                _ => false,
            };
            is_positive && self.growth.shape(other).non_negative()
        };
        let by_form = match &expr.kind {
            ExprKind::Int(value) => *value != 0,
            ExprKind::Binary(BinaryOp::Add, a, b) => is_positive_sum(a, b) || is_positive_sum(b, a),
            ExprKind::Var(variable) => self.is_nonzero[*variable],
            ExprKind::Setting(id) => excludes_zero(&self.growth.program.settings[*id].ty),
            ExprKind::Negate(inner) => self.is_nonzero(inner),
            ExprKind::Binary(BinaryOp::Multiply, a, b) => self.is_nonzero(a) && self.is_nonzero(b),
            _ => false,
        };
        by_form || place_of(expr).is_some_and(|place| self.tested.contains(&place))
    }

    /// Returns the first such failure in a rule whose watched value has this shape.
    pub fn in_rule(&mut self, rule: &Rule, watched: Shape) -> Result<(), Failure> {
        self.growth.drop_guards();
        self.growth.bind(rule.name, watched);
        for step in &rule.merge.clauses {
            // The rule's own steps are no gates: a round that they do not yet let through has derived nothing.
            match step {
                Clause::If(condition) => self.filter(condition)?,
                _ => _ = self.clause(step, None)?,
            }
        }
        self.greatest(address(&rule.merge).chain([&rule.merge.value]), None).map(drop)
    }

    /// `filter a and b` is the same as two steps.
    fn filter(&mut self, condition: &Expr) -> Result<(), Failure> {
        if let ExprKind::Binary(BinaryOp::And, left, right) = &condition.kind {
            return self.filter(left).and_then(|()| self.filter(right));
        }
        self.expr(condition, None).map(|_| self.growth.assume(condition))
    }

    /// Binds the clause's variables, and returns the gate of what follows it.
    fn clause(&mut self, clause: &Clause, gate: Gate) -> Result<Gate, Failure> {
        let magnitude = self.expr(clause.input(), gate)?;
        match clause {
            Clause::If(condition) => self.tested.extend(nonzero_if(condition, true)),
            Clause::Let(name, value) => self.is_nonzero[*name] = self.is_nonzero(value),
            Clause::Each(name, all) | Clause::EachEntry(_, name, all) => {
                if let Some(Type::List(item) | Type::Set(item) | Type::Option(item) | Type::Map(_, item)) =
                    self.declared_type(all)
                {
                    self.declared.iter_mut().for_each(|declared| _ = declared.insert(*name, item));
                }
            }
        }
        clause.bound().into_iter().for_each(|name| self.magnitudes[name] = magnitude);
        Ok(behind(gate, self.growth.clause(clause), clause.input()))
    }

    fn greatest<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>, gate: Gate) -> Result<Magnitude, Failure> {
        exprs.into_iter().try_fold(0, |greatest, expr| Ok(self.expr(expr, gate)?.max(greatest)))
    }

    fn expr(&mut self, expr: &Expr, gate: Gate) -> Result<Magnitude, Failure> {
        let (guards, tested) = (self.growth.sharpened.len(), self.tested.len());
        let magnitude = self.evaluate(expr, gate)?;
        self.tested.truncate(tested);
        self.growth.drop_guards_after(guards);
        Ok(if matches!(expr.ty, Type::Bool | Type::Text(_)) { 0 } else { magnitude })
    }

    /// Judges an expression that is evaluated only if a condition has this outcome.
    fn expr_if(&mut self, condition: &Expr, outcome: bool, expr: &Expr, gate: Gate) -> Result<Magnitude, Failure> {
        let tested = self.tested.len();
        self.tested.extend(nonzero_if(condition, outcome));
        let magnitude = self.expr(expr, gate);
        self.tested.truncate(tested);
        magnitude
    }

    fn evaluate(&mut self, expr: &Expr, gate: Gate) -> Result<Magnitude, Failure> {
        use BinaryOp::*;
        let (unknown, count) = match (self.is_in_request, &self.declared) {
            (true, Some(_)) => (ANY, LENGTH),
            (true, None) => (SMALL, SMALL),
            (false, _) => (ANY, COUNT),
        };
        match &expr.kind {
            _ if let Some(ty) = self.declared_type(expr) => Ok(greatest_in(self.growth.program, ty)),
            ExprKind::Builtin(Builtin::Now, _) if self.declared.is_some() => Ok(TIME),
            ExprKind::Builtin(Builtin::Library(Year | Month | Day | Weekday), args) if self.declared.is_some() => {
                self.greatest(args, gate).map(|_| LENGTH)
            }
            ExprKind::Int(value) => Ok(value.unsigned_abs().into()),
            ExprKind::Var(variable) => Ok(self.magnitudes[*variable]),
            ExprKind::Setting(_) => Ok(unknown),
            ExprKind::Builtin(Builtin::Count, args) => self.greatest(args, gate).map(|_| count),
            ExprKind::Builtin(Builtin::Library(_) | Builtin::Now, args) => self.greatest(args, gate).map(|_| unknown),
            ExprKind::Builtin(Builtin::Sum, args) => {
                let magnitude = self.greatest(args, gate)?;
                self.operation(expr, gate, count * magnitude)
            }
            ExprKind::Negate(operand) => {
                let magnitude = self.expr(operand, gate)?;
                self.operation(expr, gate, magnitude)
            }
            ExprKind::Binary(op @ (Add | Subtract | Multiply | Divide | Remainder), left, right) => {
                let (a, b) = (self.expr(left, gate)?, self.expr(right, gate)?);
                match (op, &right.kind) {
                    (Add | Subtract, _) => self.operation(expr, gate, a + b),
                    (Multiply, _) => self.operation(expr, gate, a * b),
                    (Remainder, ExprKind::Int(1..)) => Ok(b),
                    (_, ExprKind::Int(divisor @ 1..)) => Ok(a / Magnitude::from(divisor.unsigned_abs())),
                    _ if !self.is_in_request => self.operation(expr, gate, ANY),
                    _ if self.is_nonzero(right) || gate.is_none() && self.growth.shape(right).is_fixed() => Ok(a),
                    _ => Err(Failure { at: expr.span, gate }),
                }
            }
            ExprKind::Binary(op @ (And | Or | OrElse), left, right) => {
                let (magnitude, inner) = (self.expr(left, gate)?, self.behind_value(gate, left));
                Ok(self.expr_if(left, *op == And, right, inner)?.max(magnitude))
            }
            ExprKind::If(condition, then, otherwise) => {
                self.expr(condition, gate)?;
                let inner = self.behind_value(gate, condition);
                let magnitude = self.expr_if(condition, false, otherwise, inner)?;
                self.growth.assume(condition);
                Ok(self.expr_if(condition, true, then, inner)?.max(magnitude))
            }
            ExprKind::Match(value, arms) => self.matching(value, arms, gate),
            ExprKind::Let(name, value, body) => {
                self.define(*name, value, gate)?;
                self.growth.shapes[*name] = self.growth.shape(value);
                self.expr(body, gate)
            }
            ExprKind::Call(function, args) => self.call(*function, args, gate),
            ExprKind::ListOf(item, clauses) => self.comprehension(clauses, [item], gate).map(|[items]| items),
            ExprKind::MapOf(key, value, clauses) => {
                self.comprehension(clauses, [key, value], gate).map(|[keys, values]| keys.max(values))
            }
            ExprKind::TallyOf(key, amount, clauses) => {
                let [keys, amounts] = self.comprehension(clauses, [key, amount], gate)?;
                Ok(self.operation(expr, gate, count * amounts)?.max(keys))
            }
            _ => self.greatest(expr.children(), gate),
        }
    }

    fn behind_value(&mut self, gate: Gate, value: &Expr) -> Gate {
        behind(gate, self.growth.shape(value).worst(), value)
    }

    /// Returns the magnitude of each part. To go through the clauses once for each would double with every nested one.
    fn comprehension<const N: usize>(
        &mut self,
        clauses: &[Clause],
        parts: [&Expr; N],
        gate: Gate,
    ) -> Result<[Magnitude; N], Failure> {
        let guards = self.growth.sharpened.len();
        let inner = clauses.iter().try_fold(gate, |gate, clause| self.clause(clause, gate))?;
        let mut magnitudes = [0; N];
        for (magnitude, part) in magnitudes.iter_mut().zip(parts) {
            *magnitude = self.expr(part, inner)?;
        }
        self.growth.drop_guards_after(guards);
        Ok(magnitudes)
    }

    fn matching(&mut self, value: &Expr, arms: &[(Pattern, Expr)], gate: Gate) -> Result<Magnitude, Failure> {
        let (payload, shape) = (self.expr(value, gate)?, self.growth.shape(value));
        arms.iter().try_fold(0, |greatest, (pattern, arm)| {
            if let Pattern::Variant(_, Some(name)) = pattern {
                self.magnitudes[*name] = payload;
            }
            let inner = behind(gate, self.growth.pattern(pattern, &shape, value), value);
            Ok(self.expr(arm, inner)?.max(greatest))
        })
    }

    fn call(&mut self, id: FunctionId, args: &[Expr], gate: Gate) -> Result<Magnitude, Failure> {
        let args = args.iter().map(|arg| Ok((self.growth.shape(arg), self.expr(arg, gate)?, self.is_nonzero(arg))));
        let args = args.collect::<Result<Vec<_>, _>>()?;
        let settings = self.tested.iter().filter(|place| matches!(place.0, Root::Setting(_)));
        let call = (id, args, gate.is_some(), settings.cloned().collect());
        if let Some(&magnitude) = self.calls.get(&call) {
            return Ok(magnitude);
        }
        let function = &self.growth.program.functions[id];
        for (&param, (shape, magnitude, is_nonzero)) in function.params.iter().zip(&call.1) {
            (self.growth.shapes[param], self.magnitudes[param]) = (shape.clone(), *magnitude);
            self.is_nonzero[param] = *is_nonzero;
        }
        let magnitude = self.expr(&function.body, gate)?;
        self.calls.insert(call, magnitude);
        Ok(magnitude)
    }

    /// Judges an operation that cannot fail if `magnitude`, which bounds its exact result, fits in an `Int`.
    fn operation(&mut self, expr: &Expr, gate: Gate, magnitude: Magnitude) -> Result<Magnitude, Failure> {
        let mut is_steady = || match self.is_in_request {
            true => self.growth.shape(expr).is_fixed(),
            false => self.fails_no_more_later(expr),
        };
        if magnitude < ANY || gate.is_none() && is_steady() {
            Ok(magnitude.min(ANY))
        } else {
            Err(Failure { at: expr.span, gate })
        }
    }

    /// Whether an operation that succeeds now does so later. It does if its operands are fixed, or if it can overflow at
    /// only one end, and moves away from that.
    fn fails_no_more_later(&mut self, expr: &Expr) -> bool {
        let (at, result) = (expr.span, self.growth.shape(expr));
        let rises = matches!(result.rank(at), Monotonicity::Rises(_));
        let falls = matches!(result.rank(at), Monotonicity::Tightens(_) | Monotonicity::Falls(_));
        match &expr.kind {
            ExprKind::Binary(op, left, right) => {
                let (a, b) = (self.growth.shape(left), self.growth.shape(right));
                (a.is_fixed() && b.is_fixed())
                    || match op {
                        BinaryOp::Add => falls && (a.non_negative() || b.non_negative()),
                        BinaryOp::Subtract => falls && a.non_negative() || rises && b.non_negative(),
                        BinaryOp::Divide | BinaryOp::Remainder => b.is_fixed() && b.non_negative(),
                        _ => false,
                    }
            }
            ExprKind::Negate(_) => result.is_fixed() || falls,
            _ => result.is_fixed(),
        }
    }
}

/// The gate of what is evaluated only if `value` chooses it, where that choice moves as `choice` says.
fn behind(gate: Gate, choice: Monotonicity, value: &Expr) -> Gate {
    gate.or((choice != Monotonicity::Fixed).then_some(value.span))
}

fn greatest_in(program: &Program, ty: &Type) -> Magnitude {
    let mut greatest = 0;
    program.any_part(ty, &mut |part| {
        if let Type::Int(range) = part {
            let own = range.map_or(ANY, |(low, high)| low.unsigned_abs().max(high.unsigned_abs()).into());
            greatest = greatest.max(own);
        }
        false
    });
    greatest
}

fn excludes_zero(ty: &Type) -> bool {
    matches!(ty, Type::Int(Some((least, greatest))) if !(*least..=*greatest).contains(&0))
}
