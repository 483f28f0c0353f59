//! The public port of a gateway or a front: two routes of its own, and the rest for the program.

use anyhow::Context;
use becalm_node::flow_control::Holder;
use becalm_node::{Input, Node, Reply, Request, RequestId, Time};
use mio::Registry;

use crate::live::LiveRequests;
use crate::setup::NodeSetup;
use becalm_net::http::events::problem_event;
use becalm_net::http::origins::Origins;
use becalm_net::http::{Limits, Response, Server, WORK_PER_ITERATION};
use becalm_net::net::Source;

const OVERLOADED: &str = "The service is overloaded. Nothing was stored; try again shortly.";

pub struct Gateway {
    pub server: Server,
    /// How many requests were refused without the node seeing them.
    pub shed: u64,
    pub live: LiveRequests,
    openapi: Option<&'static str>,
}

impl Gateway {
    /// Opens the node's public port, if it has one. The node can open `sockets` more, for clients and external calls.
    pub fn listen(
        setup: &NodeSetup,
        openapi: Option<&'static str>,
        sockets: usize,
        registry: &Registry,
    ) -> anyhow::Result<Option<Gateway>> {
        let Some(mut address) = setup.node().http else { return Ok(None) };
        // Clients of a node that listens everywhere are sent to its machine's address.
        if address.ip().is_unspecified() && setup.ip.is_ipv6() {
            address.set_ip(std::net::Ipv6Addr::UNSPECIFIED.into());
        }
        if let Some(warning) = setup.cluster.warning_of_clear_text([address]) {
            anyhow::ensure!(setup.cluster.clear_text.is_none(), warning);
            tracing::warn!("{warning}");
        }
        let (memory, files) = (setup.for_clients(setup.memory), setup.for_clients(sockets));
        // The limit on buffers is set at each iteration, from the node's account of memory.
        let limits = Limits {
            connections: files.min(memory >> 13),
            buffered_bytes: 0,
            session_bytes: memory / 2,
            work_per_iteration: WORK_PER_ITERATION,
        };
        let mut server = Server::listen(address, limits, registry, Source::Gateway)?;
        server = server.open_to(Origins::new(&setup.cluster.allow_origins)).with_send_thread()?;
        if let Some(https) = &setup.cluster.https {
            server = server.with_tls(https).context("cannot serve clients over TLS, as `[https]` asks")?;
        }
        Ok(Some(Gateway { server, shed: 0, live: LiveRequests::new(limits.connections), openapi }))
    }

    /// Hands the node the requests that have come and those whose clients have gone. Returns the number that came.
    pub fn receive(&mut self, now: Time, registry: &Registry, node: &mut Node) -> usize {
        self.server.limits.buffered_bytes = node.memory().allowance(Holder::Sockets);
        let mut requests = 0;
        self.server.receive(now, registry, &mut |caller, request| {
            // The server leaves out the body of the answer to a HEAD.
            let request = if request.method == "HEAD" {
                Request { method: "GET", accepts_events: false, ..request }
            } else {
                request
            };
            let gets = |path| request.method == "GET" && has_path(request.target, path);
            match self.openapi {
                _ if caller.has_a_bad_host => Some(Response::problem(400, "invalid", "Send one valid Host header.")),
                _ if gets("/healthz") => Some(Response::readiness(node.is_ready(now))),
                Some(openapi) if gets("/openapi.json") => Some(Response::json(200, openapi.as_bytes())),
                _ if caller.late => {
                    self.shed += 1;
                    let refusal = Response::problem(503, "refused", OVERLOADED);
                    let is_live = request.accepts_events && node.is_live(&request);
                    Some(if is_live { Response::only_event(problem_event(&refusal.body)) } else { refusal })
                }
                _ if request.accepts_events && node.is_live(&request) => self.live.begin(now, node, caller, request),
                _ => {
                    requests += 1;
                    node.handle(now, Input::Request { id: caller.id, request, waited: caller.waited });
                    None
                }
            }
        });
        for id in Vec::from_iter(self.server.take_abandoned()) {
            self.live.hang_up(&mut self.server, id);
            node.handle(now, Input::HungUp { id });
        }
        self.live.advance(now, &mut self.server, node);
        self.server.report_backlog(node.backlog());
        node.memory().set(
            Holder::Sockets,
            self.server.buffered_bytes() + self.server.session_bytes() + self.live.unsent_bytes(),
        );
        requests
    }

    pub fn respond(&mut self, now: Time, id: RequestId, reply: Reply) {
        if self.live.has(id) {
            return self.live.respond(now, &mut self.server, id, &reply);
        }
        self.server.respond(now, id, Response::json(reply.status, reply.body.0));
    }
}

/// Whether a target has this path, however that is percent-encoded. Most differ at their second byte.
fn has_path(target: &str, path: &str) -> bool {
    let may_have_it = target.as_bytes().get(1).is_some_and(|&byte| byte == path.as_bytes()[1] || byte == b'%');
    may_have_it && percent_encoding::percent_decode_str(target.split('?').next().unwrap_or_default()).eq(path.bytes())
}
