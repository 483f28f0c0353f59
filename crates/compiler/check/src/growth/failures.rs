//! Finds the runtime errors that more facts can bring about in a rule.
//!
//! A runtime error drops what one round of a rule was deriving. That is harmless if it depends only on fixed values, or
//! can only go away as the watched value grows. But if a round can derive a fact now and fail later, whether that fact
//! exists depends on when the rule ran. `tests/soundness` tries the accepted rules on extreme numbers.

use std::collections::HashMap;

use becalm_ir::{BinaryOp, Builtin, Clause, Expr, ExprKind, FunctionId, Pattern, Program, Rule, Span, Type};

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

/// A function, its arguments, and whether the call is behind a gate.
type Call = (FunctionId, Vec<(Shape, Magnitude)>, bool);

pub struct Failures<'a> {
    growth: Growth<'a>,
    /// Indexed by `VarId`.
    magnitudes: Vec<Magnitude>,
    /// The calls that were found harmless, with their results.
    calls: HashMap<Call, Magnitude>,
}

impl<'a> Failures<'a> {
    pub fn new(program: &'a Program) -> Self {
        Failures { growth: Growth::new(program), magnitudes: vec![ANY; program.variables.len()], calls: HashMap::new() }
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
        clause.bound().into_iter().for_each(|name| self.magnitudes[name] = magnitude);
        Ok(behind(gate, self.growth.clause(clause), clause.input()))
    }

    fn greatest<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>, gate: Gate) -> Result<Magnitude, Failure> {
        exprs.into_iter().try_fold(0, |greatest, expr| Ok(self.expr(expr, gate)?.max(greatest)))
    }

    fn expr(&mut self, expr: &Expr, gate: Gate) -> Result<Magnitude, Failure> {
        let guards = self.growth.sharpened.len();
        let magnitude = self.evaluate(expr, gate)?;
        self.growth.drop_guards_after(guards);
        Ok(if matches!(expr.ty, Type::Bool | Type::Text(_)) { 0 } else { magnitude })
    }

    fn evaluate(&mut self, expr: &Expr, gate: Gate) -> Result<Magnitude, Failure> {
        use BinaryOp::*;
        match &expr.kind {
            ExprKind::Int(value) => Ok(value.unsigned_abs().into()),
            ExprKind::Var(variable) => Ok(self.magnitudes[*variable]),
            ExprKind::Setting(_) => Ok(ANY),
            ExprKind::Builtin(Builtin::Count, args) => self.greatest(args, gate).map(|_| COUNT),
            ExprKind::Builtin(Builtin::Sum, args) => {
                let magnitude = self.greatest(args, gate)?;
                self.operation(expr, gate, COUNT * magnitude)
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
                    _ => self.operation(expr, gate, ANY),
                }
            }
            ExprKind::Binary(And | Or | OrElse, left, right) => {
                let (magnitude, inner) = (self.expr(left, gate)?, self.behind_value(gate, left));
                Ok(self.expr(right, inner)?.max(magnitude))
            }
            ExprKind::If(condition, then, otherwise) => {
                self.expr(condition, gate)?;
                let inner = self.behind_value(gate, condition);
                let magnitude = self.expr(otherwise, inner)?;
                self.growth.assume(condition);
                Ok(self.expr(then, inner)?.max(magnitude))
            }
            ExprKind::Match(value, arms) => self.matching(value, arms, gate),
            ExprKind::Let(name, value, body) => {
                self.magnitudes[*name] = self.expr(value, gate)?;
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
                Ok(self.operation(expr, gate, COUNT * amounts)?.max(keys))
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
        let args = args.iter().map(|arg| Ok((self.growth.shape(arg), self.expr(arg, gate)?)));
        let call = (id, args.collect::<Result<Vec<_>, _>>()?, gate.is_some());
        if let Some(&magnitude) = self.calls.get(&call) {
            return Ok(magnitude);
        }
        let function = &self.growth.program.functions[id];
        for (&param, (shape, magnitude)) in function.params.iter().zip(&call.1) {
            (self.growth.shapes[param], self.magnitudes[param]) = (shape.clone(), *magnitude);
        }
        let magnitude = self.expr(&function.body, gate)?;
        self.calls.insert(call, magnitude);
        Ok(magnitude)
    }

    /// Judges an operation that cannot fail if `magnitude`, which bounds its exact result, fits in an `Int`.
    fn operation(&mut self, expr: &Expr, gate: Gate, magnitude: Magnitude) -> Result<Magnitude, Failure> {
        if magnitude < ANY || gate.is_none() && self.fails_no_more_later(expr) {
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
