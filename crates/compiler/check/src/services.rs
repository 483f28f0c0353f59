//! Services whose answers could mislead: a refusal that may hide an earlier attempt, and a body that may be dropped.

use becalm_ir::{Answer, Encoding, Method, Program, Service};
use becalm_syntax::Diagnostic;

pub(crate) fn errors(program: &Program) -> impl Iterator<Item = Diagnostic> {
    let of_service = |service| get_with_a_body(service).into_iter().chain(unmarked_refusals(service));
    program.services.iter().flat_map(of_service)
}

/// Only a success shows by its status that the service has looked the call's key up. Even a 402 may come from a billing
/// layer in front of it. A `later` answer is for calls that are stuck, all of which are in doubt, so it must be as wary as its namesakes.
fn unmarked_refusals(service: &Service) -> impl Iterator<Item = Diagnostic> {
    let has_a_wary_namesake =
        |answer: &Answer| service.answers.iter().any(|it| it.name == answer.name && it.in_doubt.is_some());
    let needs_a_mark = move |it: &&Answer| !(200..300).contains(&it.status) || it.is_later && has_a_wary_namesake(it);
    service.answers.iter().filter(|it| !it.speaks_of_doubt()).filter(needs_a_mark).map(unmarked_refusal)
}

fn unmarked_refusal(answer: &Answer) -> Diagnostic {
    let label = "a service may say this without looking up the idempotency key";
    Diagnostic::new("this answer to a retry could hide an attempt that took effect", answer.span, label)
        .explain("The event would go on as if the call had been refused, and its client might pay again.")
        .hint(
            "add `when in doubt needs \"Name: value\"`, with the header that the service puts on a saved result, or \
             `when in doubt counts \"reason\"` if no earlier attempt can have taken effect",
        )
}

fn get_with_a_body(service: &Service) -> Option<Diagnostic> {
    (service.method == Method::Get && service.encoding != Encoding::Bodiless).then(|| {
        Diagnostic::new("this call sends a body with GET", service.body.span, "servers and proxies may drop it")
            .explain("The service would then answer another question than the one that was asked.")
            .hint("leave the body out, and put its fields in the address, as in \"{url}/rates?zip={zip}\"")
    })
}
