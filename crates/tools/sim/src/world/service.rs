//! The external services. They honour idempotency keys for a time, and fail before and after they act.
//!
//! A service replays a saved result with every header that the program asks for. It may also refuse an attempt before it
//! looks the key up, in any way that the program has said does not count, or that counts only for a first attempt.

use std::collections::{BTreeMap, BTreeSet};

use becalm_interpret::{self as reference, ExternalCall, Objection};
use becalm_ir::{self as ir, TextRule};
use becalm_node::{Call, CallId, CallResponse, MILLISECOND, Micros, SECOND};
use serde_json::Value as Json;

use super::flows::digest_of;
use super::machine::Local;
use super::{Event, Purpose, World};
use crate::Violation;
use crate::history::{Entry, Process};
use crate::random::Random;
use crate::under_test::Variant;
use crate::values::{Leaves, Literals, nth_int, nth_text, value};

type Response = (u16, Vec<u8>);
/// A service as one version declares it.
type Declared<'s> = (&'s Variant, ir::ServiceId);

/// The longest that a call takes to arrive.
pub const LATEST_ARRIVAL: Micros = 4 * SECOND;

#[derive(Default)]
pub struct Service {
    /// By idempotency key: the call, its response, and when it first arrived.
    served: BTreeMap<String, (Call, Response, Micros)>,
    /// The keys under which an attempt has left.
    attempted: BTreeSet<String>,
    /// How many responses have been drawn and not saved.
    unsaved: usize,
    pub down_until: Micros,
    /// What is added to the time that each response takes.
    pub delay: Micros,
}

pub struct Delivery {
    key: String,
    call: Call,
    /// `None` if the caller will not hear the response.
    caller: Option<(Process, CallId)>,
    headers: &'static [&'static str],
    is_first: bool,
}

impl<'s> World<'s> {
    pub(super) fn call(
        &mut self,
        random: &mut Random,
        (process, id): (Process, CallId),
        key: String,
        call: Call,
        headers: &'static [&'static str],
    ) {
        self.check_that_call_is_not_inherited(process.node, &call);
        let digest = digest_of(&call);
        self.flows
            .calls
            .iter_mut()
            .filter(|begun| begun.digest == digest && begun.call == call)
            .for_each(|begun| (begun.is_sent, begun.is_halted_by_hand) = (true, false));
        let profile = &self.fault_phase.profile;
        let latency = match self.in_fault_phase {
            _ if profile.is_exact => profile.service_latency,
            true => random.span(100, profile.service_latency),
            false => 10 * MILLISECOND,
        };
        let fails = self.in_fault_phase && random.chance(profile.service_failure_rate);
        let is_served = self.now >= self.service.down_until && !fails;
        // Half of the calls fail for want of a connection, whenever the service is down.
        let leaves = is_served || if fails { random.chance(0.7) } else { digest.is_multiple_of(2) };
        self.check_doubt(process, &call, !headers.is_empty(), leaves);
        if !leaves {
            self.counts.add("service: attempts that did not leave", 1);
            return self.schedule(self.now + random.span(100, SECOND / 2), Event::Local(process, Local::NotSent(id)));
        }
        let is_first = self.service.attempted.insert(key.clone());
        if is_served {
            let delivery = Delivery { key, call, caller: Some((process, id)), headers, is_first };
            return self.schedule(self.now + latency, Event::Call(Box::new(delivery)));
        }
        let refusal = self.early_refusal(id, &key, &call);
        if fails && random.chance(0.6) {
            // It takes effect all the same, and perhaps only after its caller has given up on it.
            self.counts.add("service: failures of a call that arrived", 1);
            let delivery = Delivery { key, call, caller: None, headers, is_first };
            self.schedule(self.now + random.span(100, LATEST_ARRIVAL), Event::Call(Box::new(delivery)));
        } else {
            self.counts.add("service: failures of a call that did not arrive", 1);
        }
        // No program can give a meaning to a body that is not JSON.
        let response = random.pick(&[None, None, Some(200), Some(402), Some(500)]);
        let response = refusal.or(response.map(|it| (it, b"<html>".to_vec())));
        let response = response.map(|(status, body)| CallResponse::without_headers(status, body));
        let heard = self.now + random.span(100, 2 * SECOND);
        self.schedule(heard, Event::Local(process, Local::Called(id, response)));
    }

    pub(super) fn deliver(&mut self, Delivery { key, call, caller, headers, is_first }: Delivery) {
        if self.service.served.get(&key).is_some_and(|(first, _, at)| self.is_forgotten(first, *at)) {
            self.remark(format!("the service has forgotten {key}"));
            self.service.served.remove(&key);
        }
        let headers = if self.service.served.contains_key(&key) { headers.to_vec() } else { Vec::new() };
        let refusal = if is_first { self.unsaved_refusal(&key, &call) } else { None };
        let response = refusal.or_else(|| self.serve(key, call)).map(|(status, body)| CallResponse {
            status,
            headers,
            body,
            retry_after: 0,
        });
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
        self.record(Entry::Served { key, call, status, body: body.clone(), is_saved: true });
        Some((status, body))
    }

    /// Half of the refusals that count only for a first attempt are not saved, so a further attempt may take effect.
    fn unsaved_refusal(&mut self, key: &str, call: &Call) -> Option<Response> {
        let response = self.respond(call).ok().filter(|_| !self.service.served.contains_key(key))?;
        let is_doubted = self.services_of(call).iter().all(|&it| objection(it, &response, true).is_some());
        if !is_doubted || self.service.attempted.len().is_multiple_of(2) {
            return None;
        }
        self.service.unsaved += 1;
        self.counts.add("service: refusals of a first attempt that were not saved", 1);
        let (key, call, (status, body)) = (key.to_owned(), call.clone(), response.clone());
        self.record(Entry::Served { key, call, status, body, is_saved: false });
        Some(response)
    }

    /// Draws a response that settles the call, unless that is in doubt.
    fn respond(&self, call: &Call) -> Result<Response, Violation> {
        let callers = self.services_of(call);
        let Some(&service) = callers.first() else {
            return Err(Violation::new("every call is a workflow's", format!("no workflow began {call:?}")));
        };
        let ir::Service { answers, name, .. } = &service.0.program.services[service.1];
        let answers = Vec::from_iter(kinds_of(answers));
        let random = &mut self.random(Purpose::Service, (self.service.served.len() + self.service.unsaved) as u64);
        let mut answer = answers[0];
        for tries in 0..10_000 {
            if tries % 100 == 0 {
                answer = answers[if random.chance(0.4) { 0 } else { random.below(answers.len()) }];
            }
            let response =
                (answer.status, self.draw(random, service, answer.body, tries % 100 < 50).to_string().into());
            if callers.iter().all(|&it| objection(it, &response, false).is_none()) {
                return Ok(response);
            }
        }
        Err(Violation::new("a service can answer", format!("no response was found that settles a call to `{name}`")))
    }

    /// Tries to draw a response that fits an answer and yet must not count. One that only lacks a header is given just for
    /// a key that has been served, since a service that gave it to a first attempt would be believed.
    fn early_refusal(&mut self, id: CallId, key: &str, call: &Call) -> Option<Response> {
        let callers = self.services_of(call);
        let service = *callers.first()?;
        let answers = kinds_of(&service.0.program.services[service.1].answers);
        let marked = Vec::from_iter(answers.filter(|answer| answer.unless.is_some() || answer.in_doubt.is_some()));
        let random = &mut self.random(Purpose::Service, id ^ self.now);
        if marked.is_empty() || random.chance(0.3) {
            return None;
        }
        let (answer, is_served) = (random.pick(&marked), self.service.served.contains_key(key));
        let refusal = (0..20).find_map(|_| {
            let mut body = self.draw(random, service, answer.body, true);
            answer.unless.iter().for_each(|test| add_fields(&mut body, self.draw(random, service, test.body, true)));
            let response = (answer.status, body.to_string().into());
            let counts = callers.iter().any(|&it| objection(it, &response, is_served).is_none());
            (!counts && objection(service, &response, is_served)? != Objection::FitsNoAnswer).then_some(response)
        })?;
        self.counts.add("service: refusals before the key was looked up", 1);
        Some(refusal)
    }

    /// Whether an attempt at this call that is in doubt looks for some header, in every version that has begun it.
    pub(super) fn shows_its_doubt(&self, call: &Call) -> bool {
        let answers = |(version, service): Declared<'s>| &version.program.services[service].answers;
        self.services_of(call).into_iter().all(|it| answers(it).iter().any(|answer| answer.in_doubt.is_some()))
    }

    /// The call's service in each version that has a workflow which has begun it, the oldest first.
    fn services_of(&self, call: &Call) -> Vec<Declared<'s>> {
        let digest = digest_of(call);
        let begun = Vec::from_iter(self.flows.calls.iter().rev().filter(|it| it.digest == digest && it.call == *call));
        let declared = |version: &'s Variant| {
            let mut own =
                begun.iter().filter(|it| self.flows.versions.get(&it.run).is_none_or(|&it| version.has_workflow(it)));
            let step = own.find_map(|it| crate::under_test::step_of(&version.program, it.step))?;
            if let ir::Op::Call { service, .. } = step.op { Some((version, service)) } else { None }
        };
        self.scenario.variant.versions().filter_map(declared).collect()
    }

    /// Draws a value for a variable, with the literals of the service if `is_nearby`, and otherwise of the whole program.
    fn draw(&self, random: &mut Random, (version, service): Declared, variable: ir::VarId, is_nearby: bool) -> Json {
        let (program, source) = (&version.program, version.schema.edition.source);
        let (span, ty) = (program.services[service].span, &program.variables[variable].ty);
        let nearby = is_nearby.then(|| Literals::with_phrases(&source[span.start..span.end]));
        value(random, nearby.as_ref().unwrap_or(&self.under_test.literals), program, "", ty).to_json(ty, program)
    }
}

/// What the reference has against a response that has no headers.
fn objection((version, service): Declared, (status, body): &Response, is_in_doubt: bool) -> Option<Objection> {
    let context = version.context(crate::release::Release::FIRST);
    let (method, (args, url, sent)) = (context.program.services[service].method, Default::default());
    let call = ExternalCall { service, args, method, url, headers: Vec::new(), content_type: "", body: sent };
    let response = reference::Response { status: *status, headers: Vec::new(), body: body.clone() };
    call.judge(context, &response, is_in_doubt).err()
}

/// Gives an object the fields of another that it lacks, at every depth.
fn add_fields(to: &mut Json, from: Json) {
    if let (Json::Object(to), Json::Object(from)) = (to, from) {
        for (name, value) in from {
            add_fields(to.entry(name).or_insert_with(|| value.clone()), value);
        }
    }
}

/// The answers for which responses are drawn. A `later` one is met among the responses for another with its status and name.
fn kinds_of(answers: &[ir::Answer]) -> impl Iterator<Item = &ir::Answer> {
    let widens = |later: &ir::Answer| {
        answers.iter().any(|it| !it.is_later && (it.status, &it.name) == (later.status, &later.name))
    };
    answers.iter().filter(move |it| !(it.is_later && widens(it)))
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
