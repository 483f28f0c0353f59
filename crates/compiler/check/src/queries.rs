//! What only a request that just reads may do: be `live`, and take a `page`.
//!
//! A cursor of `page` is kept out of stored data and of workflows, so that a later release is free to spell it otherwise.

use becalm_ir::{Expr, Method, Program, StateKind, expressions};
use becalm_syntax::Diagnostic;

pub(crate) fn errors(program: &Program) -> Vec<Diagnostic> {
    let mut errors = Vec::new();
    for request in &program.requests {
        if request.is_live && request.method != Method::Get {
            let error = Diagnostic::new("a live request must be a GET", request.span, "");
            errors.push(error.explain("A browser's `EventSource` sends no other."));
        }
        let Some(effect) = request.flow.all_steps().into_iter().find(|step| !step.op.only_reads()) else {
            continue;
        };
        if request.is_live {
            let error =
                Diagnostic::new("a live request may only read", effect.span, "this is no `read`, `let` or `if`")
                    .also(request.span, "this is made again at every change");
            errors.push(error.in_flows(&request.uses));
        }
        let pages = pages(expressions(&request.flow.steps, &request.flow.end));
        errors.extend(pages.map(|at| misplaced(at).also(effect.span, "this is no read").in_flows(&request.uses)));
    }
    errors.extend(pages(outside_requests(program)).map(misplaced));
    errors
}

fn outside_requests(program: &Program) -> Vec<&Expr> {
    let mut all = Vec::from_iter(program.functions.iter().map(|function| &function.body));
    all.extend(program.rules.iter().flat_map(|rule| rule.merge.expressions()));
    for state in &program.states {
        if let StateKind::Ordered { initial, .. } = &state.kind {
            all.push(initial);
        }
    }
    for service in &program.services {
        all.extend(service.sent());
        for answer in &service.answers {
            all.extend(answer.condition.iter().chain(answer.tests().flat_map(|test| &test.condition)));
        }
    }
    all
}

fn pages(within: Vec<&Expr>) -> impl Iterator<Item = &Expr> {
    within.into_iter().flat_map(Expr::subexpressions).filter(|it| it.is_page())
}

fn misplaced(page: &Expr) -> Diagnostic {
    Diagnostic::new("a page can be taken only by a request that just reads", page.span, "")
        .hint("write it in the steps of a request that has only `read`, `let` and `if`, or of a flow that ends one")
}
