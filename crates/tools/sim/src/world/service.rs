//! The external services. They honour idempotency keys for a time, and fail before and after they act.

use std::collections::BTreeMap;

use becalm_interpret::{ExternalCall, Outcome};
use becalm_ir::{self as ir, TextRule};
use becalm_node::{Call, CallId, MILLISECOND, Micros, SECOND};

use super::machine::Local;
use super::{Event, Purpose, World};
use crate::Violation;
use crate::history::{Entry, Process};
use crate::random::Random;
use crate::release::Release;
use crate::values::{Leaves, Literals, nth_int, nth_text, value};

type Response = (u16, Vec<u8>);

/// The longest that a call takes to arrive.
pub const LATEST_ARRIVAL: Micros = 4 * SECOND;

#[derive(Default)]
pub struct Service {
    /// By idempotency key: the call, its response, and when it first arrived.
    served: BTreeMap<String, (Call, Response, Micros)>,
    pub down_until: Micros,
    /// What is added to the time that each response takes.
    pub delay: Micros,
}

pub struct Delivery {
    key: String,
    call: Call,
    /// `None` if the caller will not hear the response.
    caller: Option<(Process, CallId)>,
}

impl World<'_> {
    pub(super) fn call(&mut self, random: &mut Random, process: Process, id: CallId, key: String, call: Call) {
        self.flows
            .calls
            .iter_mut()
            .filter(|begun| begun.call == call)
            .for_each(|begun| (begun.is_sent, begun.is_halted_by_hand) = (true, false));
        let profile = &self.fault_phase.profile;
        let latency = match self.in_fault_phase {
            _ if profile.is_exact => profile.service_latency,
            true => random.span(100, profile.service_latency),
            false => 10 * MILLISECOND,
        };
        let fails = self.in_fault_phase && random.chance(profile.service_failure_rate);
        if self.now >= self.service.down_until && !fails {
            let delivery = Delivery { key, call, caller: Some((process, id)) };
            return self.schedule(self.now + latency, Event::Call(Box::new(delivery)));
        }
        if fails && random.chance(0.6) {
            // It takes effect all the same, and perhaps only after its caller has given up on it.
            self.counts.add("service: failures of a call that arrived", 1);
            let delivery = Delivery { key, call, caller: None };
            self.schedule(self.now + random.span(100, LATEST_ARRIVAL), Event::Call(Box::new(delivery)));
        } else {
            self.counts.add("service: failures of a call that did not arrive", 1);
        }
        // No program can give a meaning to a body that is not JSON.
        let response = random.pick(&[None, None, Some(200), Some(402), Some(500)]).map(|it| (it, b"<html>".to_vec()));
        let heard = self.now + random.span(100, 2 * SECOND);
        self.schedule(heard, Event::Local(process, Local::Called(id, response)));
    }

    pub(super) fn deliver(&mut self, Delivery { key, call, caller }: Delivery) {
        if self.service.served.get(&key).is_some_and(|(first, _, at)| self.is_forgotten(first, *at)) {
            self.remark(format!("the service has forgotten {key}"));
            self.service.served.remove(&key);
        }
        let response = self.serve(key, call);
        if let Some((process, id)) = caller {
            let profile = &self.fault_phase.profile;
            let most = if self.in_fault_phase { profile.service_latency } else { 10 * MILLISECOND };
            let latency = if profile.is_exact {
                profile.service_latency
            } else {
                self.random(Purpose::Service, id).span(100, most)
            };
            self.schedule(self.now + latency + self.service.delay, Event::Local(process, Local::Called(id, response)));
        }
    }

    /// The service's books go back further than its keys, so an operator who asks it directly is always told.
    pub(super) fn serve(&mut self, key: String, call: Call) -> Option<Response> {
        let fresh = match self.service.served.get(&key) {
            Some((first, response, _)) if *first == call => {
                self.counts.add("service: keys seen again", 1);
                return Some(response.clone());
            }
            Some((first, ..)) => Err(Violation::new("one body per key", format!("{key}: {first:?}, then {call:?}"))),
            None => self.respond(&call),
        };
        let (status, body) = fresh.map_err(|violation| self.violation = Some(violation)).ok()?;
        self.service.served.insert(key.clone(), (call.clone(), (status, body.clone()), self.now));
        self.record(Entry::Served { key, call, status, body: body.clone() });
        Some((status, body))
    }

    /// Draws bodies of the declared types until the reference says that one settles the call.
    fn respond(&self, call: &Call) -> Result<Response, Violation> {
        let context = self.scenario.variant.context(Release::FIRST);
        let program = context.program;
        let step = self.flows.calls.iter().rfind(|begun| begun.call == *call).map(|begun| begun.step);
        let Some(&ir::Op::Call { service, .. }) = step.map(|step| &self.under_test.step(step).op) else {
            return Err(Violation::new("every call is a workflow's", format!("no workflow began {call:?}")));
        };
        let ir::Service { answers, method, span, name, .. } = &program.services[service];
        let (url, body) = Default::default();
        let judge = ExternalCall {
            service,
            args: Vec::new(),
            method: *method,
            url,
            authorization: None,
            content_type: "",
            body,
        };
        let random = &mut self.random(Purpose::Service, self.service.served.len() as u64);
        let nearby = Literals::with_phrases(&self.under_test.source[span.start..span.end]);
        let mut answer = &answers[0];
        for tries in 0..10_000 {
            if tries % 100 == 0 {
                answer = &answers[if random.chance(0.4) { 0 } else { random.below(answers.len()) }];
            }
            let literals = if tries % 100 < 50 { &nearby } else { &self.under_test.literals };
            let ty = &program.variables[answer.body].ty;
            let body = value(random, literals, program, "", ty).to_json(ty, program).to_string().into_bytes();
            if let Some(Outcome::Answered { .. }) = judge.outcome(context, answer.status, &body) {
                return Ok((answer.status, body));
            }
        }
        Err(Violation::new("a service can answer", format!("no response was found that settles a call to `{name}`")))
    }
}

impl Leaves for Literals {
    fn text(&self, random: &mut Random, _: &str, rule: Option<&TextRule>) -> String {
        match !self.texts.is_empty() && random.chance(0.5) {
            true => random.pick(&self.texts),
            false => nth_text(random.below(10_000), rule),
        }
    }

    fn int(&self, random: &mut Random, _: &str, (least, most): (i64, i64)) -> i64 {
        match !self.ints.is_empty() && random.chance(0.3) {
            true => random.pick(&self.ints).saturating_add(random.pick(&[-1, 0, 1])).clamp(least, most),
            false => nth_int(random.below(10), (least, most)),
        }
    }
}
