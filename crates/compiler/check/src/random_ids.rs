//! An id `from random` follows from its parameter's first name, so two such parameters may not have the same one.

use std::collections::HashMap;

use becalm_ir::{Builtin, ExprKind, Op, Request};
use becalm_syntax::Diagnostic;

pub(crate) fn errors(request: &Request) -> Option<Diagnostic> {
    let mut labels = HashMap::new();
    request.flow.all_steps().into_iter().find_map(|step| {
        let Op::Let { value, .. } = &step.op else { return None };
        let ExprKind::Builtin(Builtin::Random, args) = &value.kind else { return None };
        let ExprKind::Text(label) = &args[0].kind else { unreachable!("the first argument has the first names") };
        let error = Diagnostic::new("two parameters would get the same id", step.span, "this one")
            .also(labels.insert(label, step.span)?, "has the first name of this one")
            .explain("An id follows from its parameter's first name, which `was` keeps.")
            .hint("give the newer parameter a name that no other has had");
        Some(error)
    })
}
