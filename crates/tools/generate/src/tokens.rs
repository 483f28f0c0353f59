//! Makes requests need a signed token.

use std::collections::BTreeSet;

use becalm_ir::{Op, Program, Span};

use crate::early::changed;

const TOKEN: &str =
    "\nsetting caller_keys: Secret\ntoken Caller signed by caller_keys from \"issuer\" for \"audience\"\n";

/// Gives each request of `text`, whose meaning is `program`, a token and its user, if it then still `compiles`.
pub fn with_tokens(text: &str, program: &Program, _seed: u64, compiles: impl Fn(&str) -> bool) -> String {
    let at = |start| Span { start, end: start };
    let mut changes = BTreeSet::from([(at(text.len()), TOKEN)]);
    for request in &program.requests {
        let params = request.span.start + text[request.span.start..].find('(').expect("a request has parameters") + 1;
        let onces = request.flow.all_steps().into_iter().filter(|step| matches!(step.op, Op::Once { .. }));
        let mut more = changes.clone();
        more.extend([(at(params), "signed_in: Text(1..8) from \"sub\", "), (at(request.span.end), " bearer Caller")]);
        more.extend(onces.map(|once| (at(once.span.start + "once".len()), " signed_in,")));
        if compiles(&changed(text, &more)) {
            changes = more;
        }
    }
    changed(text, &changes)
}
