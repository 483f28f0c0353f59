//! Clients. Each has one request, which it sends to any gateway or front, perhaps twice at once, and retries.

use std::collections::BTreeMap;

use becalm_node::{Input, MAX_BODY, MILLISECOND, Micros, NodeId, Reply, RequestId, SECOND};

use super::machine::Local;
use super::{Event, Purpose, World};
use crate::history::{Entry, is_definite};
use crate::scenario::Request;

#[derive(Default)]
pub struct Clients<'s> {
    all: Vec<Client<'s>>,
    /// Attempts that a gateway owes an answer: the client, and the gateway.
    open: BTreeMap<RequestId, (usize, NodeId)>,
    pub attempts: RequestId,
    /// Clients that will try again when the isolated nodes are back.
    deferred: Vec<usize>,
}

struct Client<'s> {
    request: &'s Request,
    /// Attempts that are scheduled or open.
    in_flight: usize,
    done: bool,
}

impl Clients<'_> {
    pub fn wait_for(&self, node: NodeId) -> bool {
        self.open.values().any(|&(_, gateway)| gateway == node)
    }

    /// The numbers of the requests whose clients are still at it.
    pub fn busy(&self) -> Vec<usize> {
        self.all.iter().filter(|client| client.in_flight > 0).map(|client| client.request.number).collect()
    }
}

impl<'s> World<'s> {
    pub(super) fn schedule_requests(&mut self, requests: &'s [Request]) {
        for request in requests {
            let random = &mut self.random(Purpose::Client, request.number as u64);
            let mut times = vec![self.now + request.at];
            if random.chance(self.fault_phase.profile.resend_rate) {
                times.push(times[0] + random.span(10, SECOND));
            }
            self.schedule_request(request, times);
        }
    }

    /// Adds a client, which sends the request at each of these times.
    pub(super) fn schedule_request(&mut self, request: &'s Request, times: Vec<Micros>) {
        let client = self.clients.all.len();
        self.clients.all.push(Client { request, in_flight: times.len(), done: false });
        times.into_iter().for_each(|at| self.schedule(at, Event::Attempt(client)));
    }

    pub(super) fn attempt(&mut self, client: usize) {
        let number = self.clients.all[client].request.number;
        let gateway = self.random(Purpose::Client, number as u64).pick(&self.scenario.http_nodes);
        if !self.machines[gateway as usize].is_up() {
            return self.conclude(client, false);
        }
        self.clients.attempts += 1;
        self.clients.open.insert(self.clients.attempts, (client, gateway));
        self.later(gateway, self.now, Local::Request(self.clients.attempts));
    }

    pub(super) fn ask(&mut self, gateway: NodeId, attempt: RequestId) {
        let Request { number, http, .. } = self.clients.all[self.clients.open[&attempt].0].request;
        let release = self.machines[gateway as usize].release;
        self.record(Entry::Asked { attempt, number: *number, gateway, release, http });
        let request = becalm_node::Request {
            method: http.method,
            target: &http.target,
            authorization: http.authorization.as_deref().map(str::as_bytes),
            body: Some(http.body.as_bytes()).filter(|body| body.len() <= MAX_BODY),
        };
        self.handle(gateway, Input::Request { id: attempt, request, waited: 0 });
    }

    pub(super) fn reply(&mut self, attempt: RequestId, reply: Reply) {
        if attempt > self.clients.attempts {
            // An inspection, which has no client.
            return self.record(Entry::Replied { attempt, reply });
        }
        let (client, _) = self.clients.open.remove(&attempt).expect("a request is answered once");
        // A threshold may never be reached. The oracle makes sure that it was not.
        let exempt = self.flows.is_waiting(attempt);
        let satisfied = is_definite(&reply) || exempt;
        let gives_up = satisfied || !self.clients.all[client].request.persistent;
        if !gives_up && !self.in_fault_phase && self.flows.is_behind_a_limit(attempt, self.scenario, &self.isolated) {
            self.counts.add("world: merges at a limit that waited for an isolated replica", 1);
            self.clients.all[client].in_flight -= 1;
            self.clients.deferred.push(client);
        } else {
            self.conclude(client, satisfied);
        }
        self.record(Entry::Replied { attempt, reply });
    }

    pub(super) fn resume_deferred_clients(&mut self) {
        for client in std::mem::take(&mut self.clients.deferred) {
            self.clients.all[client].in_flight += 1;
            self.conclude(client, false);
        }
    }

    pub(super) fn break_connections(&mut self, node: NodeId) {
        let broken: Vec<_> = self.clients.open.values().filter(|it| it.1 == node).map(|it| it.0).collect();
        self.clients.open.retain(|_, (_, gateway)| *gateway != node);
        broken.into_iter().for_each(|client| self.conclude(client, false));
    }

    fn conclude(&mut self, index: usize, satisfied: bool) {
        let client = &mut self.clients.all[index];
        client.done |= satisfied || !client.request.persistent;
        if client.done {
            client.in_flight -= 1;
            return;
        }
        let number = client.request.number as u64;
        let pause = self.random(Purpose::Client, number).span(20 * MILLISECOND, 2 * SECOND);
        self.schedule(self.now + pause, Event::Attempt(index));
    }
}
