//! Services whose answers could mislead: a refusal that may hide an earlier attempt, and a body that may be dropped.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Answer, Encoding, End, Flow, Method, Op, Outcome, Pattern, Program, Service, ServiceId, Step, VarId};
use becalm_syntax::Diagnostic;

pub(crate) fn errors(program: &Program) -> impl Iterator<Item = Diagnostic> {
    let mut uses = Uses { program, sources: BTreeMap::new(), as_refusals: BTreeSet::new() };
    program.requests.iter().for_each(|request| uses.flow(&request.flow));
    program.services.iter().enumerate().flat_map(move |(id, service)| {
        let is_a_refusal = |it: &Answer| service.method != Method::Get && uses.as_refusals.contains(&(id, &it.name));
        let unmarked = service.answers.iter().filter(|it| needs_a_mark(service, it, is_a_refusal(it)));
        get_with_a_body(service).into_iter().chain(Vec::from_iter(unmarked.map(unmarked_refusal)))
    })
}

/// Only a success shows that the service has looked the call's key up. Even a 402 may come from a billing layer in front of it,
/// and so may a 200 that `is_a_refusal`. A `later` answer is for calls that are stuck, all of which are in doubt, so it must be as
/// wary as its namesakes.
fn needs_a_mark(service: &Service, answer: &Answer, is_a_refusal: bool) -> bool {
    let has_a_wary_namesake = || service.answers.iter().any(|it| it.name == answer.name && it.in_doubt.is_some());
    !answer.speaks_of_doubt()
        && (!(200..300).contains(&answer.status) || is_a_refusal || answer.is_later && has_a_wary_namesake())
}

/// Finds the answers that a program may take for refusals: those that have an arm, and those whose body is tested on the
/// way to giving up.
struct Uses<'a> {
    program: &'a Program,
    /// The services from whose first answers each variable is computed.
    sources: BTreeMap<VarId, BTreeSet<ServiceId>>,
    as_refusals: BTreeSet<(ServiceId, &'a String)>,
}

impl<'a> Uses<'a> {
    fn flow(&mut self, flow: &'a Flow) {
        for (position, step) in flow.steps.iter().enumerate() {
            let variables = step.op.expressions().into_iter().flat_map(|it| it.variables());
            let sources = BTreeSet::from_iter(variables.filter_map(|id| self.sources.get(&id)).flatten().copied());
            let is_a_test = matches!(step.op, Op::If { .. } | Op::Narrow { .. });
            for arm in &step.arms {
                if let (&Op::Call { service, .. }, Outcome::Answer(name)) = (&step.op, &arm.outcome) {
                    self.as_refusals.insert((service, name));
                } else if is_a_test && (may_give_up(&arm.flow) || gives_up(&flow.steps[position..], &flow.end)) {
                    self.as_refusals.extend(sources.iter().map(|&id| (id, &self.program.services[id].answers[0].name)));
                }
                self.flow(&arm.flow);
            }
            match step.op {
                Op::Call { service, name, .. } => _ = self.sources.insert(name, [service].into()),
                Op::Let { name, .. }
                | Op::Fold { after: name, .. }
                | Op::Read { name, .. }
                | Op::Narrow { pattern: Pattern::Variant(_, Some(name)), .. } => {
                    self.sources.insert(name, sources);
                }
                _ => {}
            }
        }
    }
}

fn may_give_up(flow: &Flow) -> bool {
    gives_up(&flow.steps, &flow.end) || flow.steps.iter().flat_map(|it| &it.arms).any(|arm| may_give_up(&arm.flow))
}

/// Whether a main line releases a hold or gives an `error`.
fn gives_up(steps: &[Step], end: &End) -> bool {
    let is_an_error = |end: &End| matches!(end, End::Error { .. });
    let refuses =
        |it: &Step| matches!(it.op, Op::Release { .. }) || matches!(&it.op, Op::Early(end) if is_an_error(end));
    is_an_error(end) || steps.iter().any(refuses)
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
