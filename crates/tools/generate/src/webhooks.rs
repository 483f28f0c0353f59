//! Makes webhooks of requests.

use std::collections::BTreeSet;

use becalm_ir::{Program, Scheme, Span};

use crate::early::changed;

/// Gives every other request of `text`, whose meaning is `program`, a fixed path and a signature, if it then still `compiles`.
pub fn with_webhooks(text: &str, program: &Program, seed: u64, compiles: impl Fn(&str) -> bool) -> String {
    let open = program.requests.iter().filter(|it| it.bearer.is_none() && it.token.is_none());
    let routes = Vec::from_iter(open.zip(seed..).step_by(2).map(|(request, number)| {
        let declared = &text[request.span.start..request.span.end];
        let start = request.span.start + declared.rfind(request.method.name()).expect("a request has a method");
        let (secret, scheme) =
            (format!("hook_secret_{number}"), Scheme::ALL[number as usize % Scheme::ALL.len()].name());
        let route = format!(
            "POST \"/a/signed/route/of/its/own/{number}\" signed by {secret} as {scheme}\nsetting {secret}: Secret"
        );
        (Span { start, end: request.span.end }, route)
    }));
    let mut changes = BTreeSet::new();
    for (span, route) in &routes {
        let more = &changes | &BTreeSet::from([(*span, route.as_str())]);
        if compiles(&changed(text, &more)) {
            changes = more;
        }
    }
    changed(text, &changes)
}
