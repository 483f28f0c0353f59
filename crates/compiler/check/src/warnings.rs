//! Warnings: arithmetic that can stop an event half way, after it has changed something.
//!
//! These reject nothing. No program can exclude going over its budget, and one with live data may not be free to move
//! its steps.

use std::borrow::Cow;

use becalm_ir::{BinaryOp, Builtin, Clause, Expr, ExprKind, Flow, Op, Program, Span, Step};
use becalm_syntax::{Diagnostic, MAX_DIAGNOSTICS};

use crate::ranges::Known;

/// Gives the warnings of a program that has passed [`check`](crate::check), in the order of the text.
pub fn warnings(program: &Program) -> Vec<Diagnostic> {
    let mut walk = Walk { program, in_functions: vec![None; program.functions.len()], warnings: Vec::new() };
    for request in &program.requests {
        let mut known = Known::default();
        request.params.iter().for_each(|&param| known.declare(param, &program.variables[param].ty));
        let earlier = std::mem::take(&mut walk.warnings);
        walk.flow(&request.flow, Path::default(), known);
        walk.warnings =
            earlier.into_iter().chain(walk.warnings.drain(..).map(|it| it.in_flows(&request.uses))).collect();
    }
    walk.warnings.extend(crate::repeated_calls::through_two_requests(program));
    walk.warnings.extend(program.requests.iter().flat_map(crate::repeated_calls::with_another_time));
    walk.warnings.sort_by_key(|warning| warning.primary.span);
    // A flow is walked once for each use.
    walk.warnings.dedup_by_key(|warning| warning.primary.span);
    walk.warnings.truncate(MAX_DIAGNOSTICS);
    walk.warnings
}

/// A division is always worth a warning. An overflow is only where it would leave the event to an operator.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Risk {
    None,
    Overflow,
    Division,
}

#[derive(Clone, Copy, Default)]
struct Path {
    /// The first step that may have had a lasting effect.
    effect: Option<Span>,
    holds: usize,
    has_answered: bool,
}

struct Walk<'a> {
    program: &'a Program,
    /// The risk of each function that has been looked into.
    in_functions: Vec<Option<Risk>>,
    warnings: Vec<Diagnostic>,
}

impl Walk<'_> {
    fn flow(&mut self, flow: &Flow, mut path: Path, mut known: Known) {
        for step in &flow.steps {
            self.examine(step.op.clauses(), step.op.expressions(), path, &known);
            let after = path.after(step);
            let may_have_acted = matches!(step.op, Op::Call { .. }) || step.op.has_several_keys();
            let in_arms = Path { effect: if may_have_acted { after.effect } else { path.effect }, ..path };
            let mut diverted = known.clone();
            match &step.op {
                Op::Let { name, value } => known.bind(*name, value),
                Op::If { condition } => {
                    diverted.assume(condition, true);
                    known.assume(condition, false);
                }
                _ => {}
            }
            step.arms.iter().for_each(|arm| self.flow(&arm.flow, in_arms, diverted.clone()));
            path = after;
        }
        self.examine(&[], Vec::from_iter(flow.end.expression()), path, &known);
    }

    fn examine(&mut self, clauses: &[Clause], expressions: Vec<&Expr>, path: Path, known: &Known) {
        let Some(effect) = path.effect else { return };
        let least = if path.holds > 0 || path.has_answered { Risk::Overflow } else { Risk::Division };
        let (risk, span) = self.worst_in(clauses, expressions, known);
        if risk < least {
            return;
        }
        let label = if risk == Risk::Division { "this may divide by zero" } else { "this may overflow" };
        let explanation = if path.has_answered {
            "Its client would have an answer, and the rest would wait until an operator abandons it."
        } else if path.holds > 0 {
            "The event would keep its holds, and have no answer until an operator abandons it."
        } else {
            "What is done would stay, and the rest would never be done."
        };
        let warning = Diagnostic::new("a runtime error here would leave the event half done", span, label)
            .also(effect, "by then this may have taken effect")
            .explain(explanation)
            .hint(
                "compute it in a `let` before that step, where an error only refuses the request; \
                 or test its operands first, as in `if n < 1_000_000 then n + 1 else n`",
            );
        self.warnings.push(warning);
    }

    /// The greatest risk in some expressions, and where it is. Those of the clauses come first, and guard the rest.
    fn worst_in(&mut self, clauses: &[Clause], expressions: Vec<&Expr>, known: &Known) -> (Risk, Span) {
        let (mut known, mut worst) = (Cow::Borrowed(known), (Risk::None, Span::default()));
        for (index, expr) in expressions.into_iter().enumerate() {
            worst = worst.max(self.worst(expr, &known));
            clauses.get(index).into_iter().for_each(|clause| known.to_mut().enter(clause));
        }
        worst
    }

    fn worst(&mut self, expr: &Expr, known: &Known) -> (Risk, Span) {
        let inside = match &expr.kind {
            ExprKind::If(test, then, otherwise) => (self.worst(test, known))
                .max(self.worst(then, &known.assuming(test, true)))
                .max(self.worst(otherwise, &known.assuming(test, false))),
            ExprKind::Binary(op @ (BinaryOp::And | BinaryOp::Or), left, right) => {
                self.worst(left, known).max(self.worst(right, &known.assuming(left, *op == BinaryOp::And)))
            }
            ExprKind::Let(name, value, body) => {
                let mut inner = known.clone();
                inner.bind(*name, value);
                self.worst(value, known).max(self.worst(body, &inner))
            }
            ExprKind::ListOf(_, clauses) | ExprKind::MapOf(.., clauses) | ExprKind::TallyOf(.., clauses) => {
                self.worst_in(clauses, expr.children(), known)
            }
            _ => self.worst_in(&[], expr.children(), known),
        };
        inside.max((self.risk(expr, known), expr.span))
    }

    /// The risk of this one operation, apart from its operands.
    fn risk(&mut self, expr: &Expr, known: &Known) -> Risk {
        match &expr.kind {
            ExprKind::Binary(BinaryOp::Divide | BinaryOp::Remainder, _, divisor) if !known.is_nonzero(divisor) => {
                Risk::Division
            }
            ExprKind::Binary(BinaryOp::Add | BinaryOp::Subtract | BinaryOp::Multiply, ..)
                if !known.result(expr).fits() =>
            {
                Risk::Overflow
            }
            ExprKind::Builtin(Builtin::Sum, _) | ExprKind::TallyOf(..) => Risk::Overflow,
            &ExprKind::Call(function, _) => self.in_functions[function].unwrap_or_else(|| {
                let (risk, _) = self.worst(&self.program.functions[function].body, &Known::default());
                *self.in_functions[function].insert(risk)
            }),
            _ => Risk::None,
        }
    }
}

impl Path {
    /// The main line after this step.
    fn after(self, step: &Step) -> Path {
        let has_effect =
            matches!(step.op, Op::Merge(_) | Op::Fold { .. } | Op::Call { .. } | Op::Commit { .. } | Op::Erase { .. });
        let holds = match &step.op {
            Op::Seal { .. } | Op::Take { .. } => self.holds + 1,
            Op::Commit { holds } => self.holds - holds.len(),
            Op::Release { holds } => self.holds - holds.len(),
            _ => self.holds,
        };
        let has_answered = self.has_answered || matches!(step.op, Op::Early(_));
        Path { effect: self.effect.or((has_effect || has_answered).then_some(step.span)), holds, has_answered }
    }
}
