//! Identities of which two could have the same bytes. Their encoding can never change, since a repeat must find its first try.

use becalm_ir::{Expr, Op, Program};
use becalm_syntax::Diagnostic;

pub(crate) fn errors(program: &Program) -> Vec<Diagnostic> {
    let mut identities = Vec::from_iter(program.rules.iter().flat_map(|rule| &rule.merge.identity));
    for step in program.requests.iter().flat_map(|request| request.flow.all_steps()) {
        match &step.op {
            Op::Once { identity, .. } => identities.extend(identity),
            Op::Merge(merge) => identities.extend(&merge.identity),
            _ => {}
        }
    }
    let error = |identity: &Expr| {
        Diagnostic::new(
            "two identities could be taken for one",
            identity.span,
            "a `?` field follows an enum whose payload has one",
        )
        .explain("In an identity those two fields are stored alike, so a new request could pass for a repeat.")
        .hint("use an id; or a record in which the `?` field is an ordinary `Option`")
    };
    identities.into_iter().filter(|it| program.has_ambiguous_old_tags(&it.ty)).map(error).collect()
}
