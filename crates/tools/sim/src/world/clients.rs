//! Clients. Each has one request, which it sends to any gateway or front, perhaps twice at once. It may hang
//! up, and it retries.

use std::collections::BTreeMap;

use becalm_ir::{State, StateKind};
use becalm_node::{Input, MILLISECOND, Micros, NodeId, Op, Reply, RequestId, Run, SECOND, Trace};

use super::machine::Local;
use super::{Event, Purpose, World};
use crate::Violation;
use crate::history::{Entry, is_definite};
use crate::scenario::Request;

/// An attempt may run out of time with no fault, if its round trips before any `once` times the network's latency come to more than this.
const MOST_LATENCY: Micros = 160 * MILLISECOND;

#[derive(Default)]
pub struct Clients<'s> {
    all: Vec<Client<'s>>,
    /// Attempts that a gateway owes an answer: the client, and the gateway.
    open: BTreeMap<RequestId, (usize, NodeId)>,
    pub attempts: RequestId,
    /// Clients that will try again when the isolated nodes are back.
    deferred: Vec<usize>,
    /// Clients that will try again on a fast network, since their requests have too many steps for this one.
    outpaced: Vec<usize>,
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
        let gateway = self.present_node(self.random(Purpose::Client, number as u64).pick(&self.scenario.http_nodes));
        if !self.machines[gateway as usize].is_up() {
            return self.conclude(client, false);
        }
        self.clients.attempts += 1;
        self.clients.open.insert(self.clients.attempts, (client, gateway));
        self.later(gateway, self.now, Local::Request(self.clients.attempts));
    }

    pub(super) fn ask(&mut self, gateway: NodeId, attempt: RequestId) {
        let random = &mut self.random(Purpose::HangUp, attempt);
        if self.in_fault_phase && random.chance(self.fault_phase.profile.hang_up_rate) {
            self.later(gateway, self.now + random.span(100, 2 * SECOND), Local::HangUp(attempt));
        }
        self.take_over_an_id(gateway, attempt);
        self.hand_over(gateway, attempt, self.clients.all[self.clients.open[&attempt].0].request, 0);
    }

    /// Now and then another client hangs up as this attempt comes, and the host gives it that client's id before the node
    /// has heard.
    fn take_over_an_id(&mut self, gateway: NodeId, attempt: RequestId) {
        let random = &mut self.random(Purpose::RequestId, attempt);
        let ids = &mut self.machines[gateway as usize].request_ids;
        let holders = ids.holders();
        if self.in_fault_phase && !holders.is_empty() && random.chance(0.2) {
            let gone = random.pick(&holders);
            ids.hand_on(gone, attempt);
            self.remark(format!("attempt {gone} hangs up, and attempt {attempt} takes its id"));
            self.reply(gone, Reply::unknown());
        }
    }

    /// Gives the node a request that has `waited` at its host.
    pub(super) fn hand_over(&mut self, gateway: NodeId, attempt: RequestId, request: &'s Request, waited: Micros) {
        let Request { number, http, .. } = request;
        let release = self.machines[gateway as usize].release;
        self.record(Entry::Asked { attempt, number: *number, gateway, release, http });
        let longest = becalm_node::Request::longest_body(http.signature.is_some());
        let request = becalm_node::Request {
            method: http.method,
            target: &http.target,
            authorization: http.authorization.as_deref().map(str::as_bytes),
            accepts_events: false,
            signature: http.signature.as_deref().map(str::as_bytes),
            body: Some(http.body.as_bytes()).filter(|body| body.len() <= longest),
        };
        self.handle(gateway, Input::Request { id: attempt, request, waited });
    }

    /// The node's reply, that the outcome is unknown, has the client try again like any other.
    pub(super) fn hang_up(&mut self, gateway: NodeId, attempt: RequestId) {
        if !self.clients.open.contains_key(&attempt) {
            return;
        }
        self.remark(format!("attempt {attempt} hangs up"));
        self.counts.add("world: clients that hung up", 1);
        self.handle(gateway, Input::HungUp { id: attempt });
        // The reply waits, like any other, while a backup's cut is open.
        if self.clients.open.contains_key(&attempt) && !self.cut_at(gateway).1 {
            self.violation = Some(Violation::new("a hang-up ends its request", format!("attempt {attempt} goes on")));
        }
    }

    pub(super) fn reply(&mut self, attempt: RequestId, reply: Reply) {
        if self.scenario.overload.is_some() {
            return self.reply_to_crowd(attempt, reply);
        }
        if attempt > self.clients.attempts {
            // An inspection, which has no client.
            return self.record(Entry::Replied { attempt, reply });
        }
        let (client, _) = self.clients.open.remove(&attempt).expect("a request is answered once");
        // A threshold may never be reached. The oracle makes sure that it was not.
        let exempt = self.flows.is_waiting(attempt);
        let satisfied = is_definite(&reply) || exempt;
        let gives_up = satisfied || !self.clients.all[client].request.persistent;
        if !gives_up && let Some(what) = self.needs_an_isolated_replica(attempt) {
            self.counts.add(format!("world: {what} that waited for an isolated replica"), 1);
            self.clients.all[client].in_flight -= 1;
            self.clients.deferred.push(client);
        } else if !gives_up && !self.in_fault_phase && !self.is_network_fast && self.has_too_many_steps(attempt) {
            self.counts.add("world: requests with too many steps for a slow network", 1);
            self.clients.all[client].in_flight -= 1;
            self.clients.outpaced.push(client);
        } else {
            self.conclude(client, satisfied);
        }
        self.record(Entry::Replied { attempt, reply });
    }

    fn needs_an_isolated_replica(&self, attempt: RequestId) -> Option<&'static str> {
        let limits = &self.flows.limits;
        match () {
            () if self.in_fault_phase => None,
            () if limits.is_exempt(attempt, self) => Some("requests"),
            () => limits.is_behind_doubt(attempt, self).then_some("requests for a key in doubt"),
        }
    }

    /// Whether the attempt has begun more steps than fit in a gateway's time limit. A retry would begin again at the first.
    fn has_too_many_steps(&self, attempt: RequestId) -> bool {
        let entries = self.history.iter().rev().map(|(_, entry)| entry);
        let since_asked = entries.take_while(|it| !matches!(it, Entry::Asked { attempt: id, .. } if *id == attempt));
        let program = &self.scenario.variant.program;
        let is_checked = |state: &State| {
            state.expiry.idle.is_some() || matches!(state.kind, StateKind::Lattice { limit: Some(_), .. })
        };
        let rounds = |op: &Op| match *op {
            Op::Once { .. } => 0,
            Op::Merge { table, .. } if program.states.iter().any(|it| it.table == table && is_checked(it)) => 2,
            _ => 1,
        };
        let steps = since_asked.filter_map(|entry| match entry {
            Entry::Traced(_, Trace::Began { run, step, op }) if *run == Run::Request(attempt) => {
                Some((step, rounds(op)))
            }
            _ => None,
        });
        BTreeMap::from_iter(steps).values().sum::<Micros>() * self.latency() > MOST_LATENCY
    }

    pub(super) fn resume_deferred_clients(&mut self) {
        std::mem::take(&mut self.clients.deferred).into_iter().for_each(|client| self.resume_client(client));
    }

    /// Returns whether there were any.
    pub(super) fn resume_outpaced_clients(&mut self) -> bool {
        let outpaced = std::mem::take(&mut self.clients.outpaced);
        outpaced.iter().for_each(|&client| self.resume_client(client));
        !outpaced.is_empty()
    }

    fn resume_client(&mut self, client: usize) {
        self.clients.all[client].in_flight += 1;
        self.conclude(client, false);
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
