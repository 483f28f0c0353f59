//! The limit on the size of one piece of code, which makes the budget a bound on time.
//!
//! The budget charges each turn of a loop and each call of a function by its size. The code around them is free, and
//! this is what bounds that.

use becalm_ir::{Expr, Flow, Span, StateKind};
use becalm_syntax::Diagnostic;

use crate::Checker;

const MAX_NODES: usize = 1_000;

impl Checker<'_> {
    pub(crate) fn sizes(&mut self) {
        let program = self.program;
        program.functions.iter().for_each(|function| self.size("function", function.span, [&function.body]));
        program.requests.iter().for_each(|request| self.sizes_in(&request.flow));
        program.rules.iter().for_each(|rule| self.size("rule", rule.span, rule.merge.expressions()));
        for service in &program.services {
            let further = service.answers.iter().flat_map(|answer| answer.tests()).flat_map(|test| &test.condition);
            let tests = service.answers.iter().flat_map(|answer| &answer.condition).chain(further);
            self.size("service", service.span, tests.chain(service.sent()));
        }
        for state in &program.states {
            if let StateKind::Ordered { initial, .. } = &state.kind {
                self.size("initial value", initial.span, [initial]);
            }
        }
    }

    fn sizes_in(&mut self, flow: &Flow) {
        for step in &flow.steps {
            self.size("step", step.span, step.op.expressions());
            step.arms.iter().for_each(|arm| self.sizes_in(&arm.flow));
        }
        self.size("answer", flow.end.span(), flow.end.expression());
    }

    fn size<'e>(&mut self, what: &str, span: Span, exprs: impl IntoIterator<Item = &'e Expr>) {
        let nodes = Expr::size_of(exprs);
        if nodes > MAX_NODES {
            let label = format!("it has {nodes} names, literals and operations, and may have {MAX_NODES}");
            let error = Diagnostic::new(format!("this {what} is too large"), span, label)
                .explain("The budget counts turns of loops and calls of functions, so each of those must be short.")
                .hint("move parts of it into functions");
            self.errors.push(error);
        }
    }
}
