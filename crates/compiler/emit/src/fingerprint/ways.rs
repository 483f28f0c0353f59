//! The digests by which `becalm_edits` decides whether an answer of one version may end a call of another.

use becalm_ir::{Answer, Op, Program, Request, Service, ServiceId};

use super::{Cover, Digester, list, text};

/// A digest for each request of all that has a say in what it does, but for this service's answers and `retry for`.
pub fn of_ways(program: &Program, service: ServiceId, requests: &[Request]) -> Vec<u64> {
    let mut digester = Digester::of_everything(program);
    let sent = Service { answers: Vec::new(), retry_seconds: 0, ..program.services[service].clone() };
    digester.services[service] = digester.service(&sent);
    requests.iter().map(|request| digester.way(request)).collect()
}

/// What the request's events end with, to say which `later` answers they began with. It is empty if there are none.
/// Its last byte is never 1, with which an event ends otherwise.
pub fn of_later_answers(program: &Program, request: &Request) -> Vec<u8> {
    let with_later_answers = |op: &Op| {
        let Op::Call { service, .. } = *op else { return None };
        let service = &program.services[service];
        let later = service.answers.iter().filter(|it| it.is_later);
        let answers = Vec::from_iter(later.map(|it| Answer { is_later: false, ..it.clone() }));
        (!answers.is_empty()).then(|| Service { answers, ..service.clone() })
    };
    let services = Vec::from_iter(request.flow.all_steps().into_iter().filter_map(|step| with_later_answers(&step.op)));
    if services.is_empty() {
        return Vec::new();
    }
    let mut digester = Digester::of_everything(program);
    (list(services.iter().map(|it| digester.service(it))) as u32 | 0x80).to_be_bytes().into()
}

impl<'a> Digester<'a> {
    /// A parameter counts where it is used, and the route not at all.
    fn way(&mut self, request: &Request) -> u64 {
        self.steps = 1;
        for &param in request.params.iter().chain(request.claims.iter().map(|(param, _)| param)) {
            self.define(param, text("parameter"));
        }
        self.flow(&request.flow, false)
    }

    /// One that covers every enum whole, and has the digests of the program's functions and services.
    fn of_everything(program: &'a Program) -> Digester<'a> {
        let whole_enums = (0..program.enums.len()).collect();
        let mut digester =
            Digester { whole_enums, skips_optional_fields: true, ..Digester::new(program, Cover::Everything) };
        digester.callees(&program.functions, &program.services);
        digester
    }
}
