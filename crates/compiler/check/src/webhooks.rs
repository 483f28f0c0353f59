//! What a webhook may do. A signature covers only the body, and whoever has seen one can send that body again.

use becalm_ir::{Flow, Op, Program, Request, Segment, Step};
use becalm_syntax::Diagnostic;

pub(crate) fn errors(program: &Program) -> impl Iterator<Item = Diagnostic> {
    let webhooks = program.requests.iter().filter(|request| request.signature.is_some());
    webhooks.flat_map(|it| [unsigned_input(program, it), shared_secret(program, it), replayed_read(it)]).flatten()
}

fn unsigned_input(program: &Program, request: &Request) -> Option<Diagnostic> {
    if !request.method.has_body() {
        let error = Diagnostic::new("a signed request must have a body", request.span, "this method has none");
        return Some(error.hint("use POST, PUT or PATCH"));
    }
    let param = request.path.iter().find_map(|it| if let Segment::Param(id) = it { Some(*id) } else { None })?;
    let error = Diagnostic::new("a path is not signed", program.variables[param].span, "this comes from the path")
        .explain("Whoever has seen one delivery could send its body again with another path.")
        .hint("take it out of the path, and read it from the body");
    Some(error)
}

fn shared_secret(program: &Program, request: &Request) -> Option<Diagnostic> {
    let requests = program.requests.iter().map(|it| (it.bearer, it.span));
    let mut users = requests.chain(program.services.iter().map(|it| (it.bearer, it.span)));
    let (_, other) = users.find(|&(secret, span)| secret == request.bearer && span != request.span)?;
    let error = Diagnostic::new("a webhook's secret has another use", request.span, "this is signed by it")
        .also(other, "this uses it too")
        .explain("A body that was signed for one route would pass at another, and a secret that is sent can be seen.")
        .hint("declare a `Secret` for each; to tell one sender's events apart, test a field of the body");
    Some(error)
}

fn replayed_read(request: &Request) -> Option<Diagnostic> {
    let step = read_before_once(&request.flow)?;
    let error = Diagnostic::new("a webhook reads before it has a `once`", step.span, "each replay would read afresh")
        .explain("Whoever has seen one delivery could send it again, and be told what is stored by then.")
        .hint("first say what identifies one event: `once id at Role[key] ordered \"…\"`");
    Some(error.in_flows(&request.uses))
}

fn read_before_once(flow: &Flow) -> Option<&Step> {
    let mut before_once = flow.steps.iter().take_while(|step| !matches!(step.op, Op::Once { .. }));
    before_once.find_map(|step| match step.op {
        Op::Read { .. } | Op::Close { .. } => Some(step),
        _ => step.arms.iter().find_map(|arm| read_before_once(&arm.flow)),
    })
}
