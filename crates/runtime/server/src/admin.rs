//! The admin port: what a node says of itself, and the operator's word on a workflow or a stalled shard.
//!
//! `access` says what is open, and what needs TLS. The metrics name the program's requests and steps, but no key.

mod access;
mod export;
mod guard;
mod long_answers;
mod metrics;
mod orders;
mod program;
mod readiness;
mod reconcile;

use std::cell::OnceCell;
use std::time::SystemTime;

use becalm_cluster::Https;
use becalm_node::{Abandonment, Decision, FoundingKind, Input, Node, Partition, Request, Status, Term, Time};
use mio::Registry;
use serde::Deserialize;

use crate::backup::Backup;
use crate::gateway::Gateway;
use crate::peers::Peers;
use crate::setup::NodeSetup;
use access::Access;
use becalm_disk::Disk;
use becalm_net::http::{Limits, Response, Server};
use becalm_net::net::Source;
use becalm_net::os;
use guard::Guard;
use orders::Orders;

/// The node does nothing else while it makes a page, and may read each workflow from its store.
const WORKFLOWS_PER_PAGE: usize = 256;
/// Anyone may send requests, so this port gets only a small part of each iteration.
const REQUESTS_PER_ITERATION: usize = 16;

pub struct Admin {
    pub server: Server,
    access: Access,
    guard: Guard,
    pub orders: Orders,
    pub backup: Backup,
    long_batch: reconcile::LongBatch,
    long_answers: long_answers::LongAnswers,
    program: &'static becalm_node::Program,
    versions: program::Versions,
    /// The digest of the cluster's identity, for each status.
    identity: u64,
    /// See [`becalm_cluster::Cluster::badge`].
    badge: [String; 2],
    is_drill: bool,
}

/// The body of `POST /resolve`: the answer that the external service would have given.
#[derive(Deserialize)]
struct Resolve {
    workflow: u64,
    group: Option<u8>,
    partition: Option<Partition>,
    /// A workflow may make several calls, so its number alone does not say which one the operator means.
    idempotency_key: String,
    status: u16,
    body: String,
}

/// The body of `POST /halt`, which names a call.
#[derive(Deserialize)]
struct Halt {
    workflow: u64,
    group: Option<u8>,
    partition: Option<Partition>,
    idempotency_key: String,
}

/// The body of `POST /cancel`.
#[derive(Deserialize)]
struct Cancel {
    workflow: u64,
    group: Option<u8>,
    partition: Option<Partition>,
    /// Needed for a workflow that has lasting effects.
    abandonment: Option<Abandonment>,
    /// Needed for a forgotten take, whose units go back on sale.
    #[serde(default)]
    unsold: bool,
}

/// The body of `POST /found`.
#[derive(Deserialize)]
struct Found {
    /// The highest term that any node of the cluster has reported.
    after_term: u64,
    /// Set by `becalm init`, whose command must not become a forced recovery by arriving late.
    only_if_blank: bool,
    /// Set where every shard is recovered from one backup.
    #[serde(default)]
    is_restore: bool,
}

impl Admin {
    /// The limit on connections to the admin port. A new connection cannot be evicted at once, so with too low a limit
    /// a flood would keep health checks waiting.
    pub fn most_connections() -> usize {
        (os::raise_file_limit() / 16).clamp(64, 1024)
    }

    pub fn listen(setup: &NodeSetup, registry: &Registry) -> anyhow::Result<Admin> {
        let limits = Limits {
            connections: Admin::most_connections(),
            buffered_bytes: 4 << 20,
            session_bytes: 2 << 20,
            work_per_iteration: REQUESTS_PER_ITERATION,
        };
        let server = Server::listen(setup.address(setup.node().admin_port), limits, registry, Source::Admin)?;
        let mut server = server.closed_to_pages(&setup.cluster.machine_of(setup.node()).address);
        if let Some(folder) = &setup.cluster.tls {
            let file = |extension| folder.join(format!("{}.{extension}", setup.node().certificate()));
            server = server.with_optional_tls(&Https { certificate: file("pem"), key: file("key") })?;
        }
        let access = Access::new(setup.secrets.admin_key.clone());
        let guard = Guard::new(setup.secrets.admin_key.clone(), setup.node().name.clone());
        Ok(Admin {
            server,
            access,
            guard,
            orders: Orders::new(setup),
            backup: Backup::default(),
            long_batch: reconcile::LongBatch::default(),
            long_answers: long_answers::LongAnswers::default(),
            program: setup.program,
            versions: program::Versions::of(setup),
            identity: setup.cluster_identity.digest(),
            badge: setup.cluster.badge(),
            is_drill: setup.cluster.drill,
        })
    }

    /// A hub has no node, and is ready as soon as it listens.
    pub fn serve(
        &mut self,
        now: Time,
        registry: &Registry,
        mut node: Option<&mut Node>,
        peers: &Peers,
        gateway: Option<&Gateway>,
        disk: Option<&Disk>,
    ) {
        self.long_batch.expire(now);
        self.long_answers.expire(now);
        let digests = (self.identity, self.orders.addresses);
        let has_served = self.orders.known_to_have_served();
        let status = |node: Option<&Node>| {
            let of_hub = || Status { ready: true, quiescent: true, ..Status::default() };
            let mut status = node.map_or_else(of_hub, |node| node.status(now));
            (status.identity, status.addresses) = digests;
            status.drill = self.is_drill;
            status.remembers.extend(has_served);
            status.counters.extend(peers.counts().named().map(|(name, count)| (name.into(), count)));
            let ((cpu, peak_memory), shed) = (os::usage(), gateway.map_or(0, |gateway| gateway.shed));
            status.counters.extend([("cpu_microseconds".into(), cpu), ("requests_shed".into(), shed)]);
            status.gauges.push(("peak_memory_bytes".into(), peak_memory));
            status.gauges.push(("live_requests".into(), gateway.map_or(0, |gateway| gateway.live.count() as u64)));
            let wall_clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            status.gauges.push(("clock_seconds".into(), wall_clock.as_secs()));
            status.gauges.extend(peers.gauges().map(|(name, size)| (name.into(), size)));
            peers.keeper().report(&mut status);
            disk.inspect(|disk| disk.add_metrics(&mut status));
            status
        };
        // Anyone may ask for this, on many connections at once, and must not have it made for each.
        let page = OnceCell::new();
        self.server.receive(now, registry, &mut |caller, request| {
            Some(match (request.method, request.target) {
                _ if let Some(refusal) = self.access.refusal(caller.privacy, &request) => refusal,
                ("GET" | "HEAD", readiness::READY) => {
                    readiness::answer(now, node.as_deref(), gateway, self.versions.served())
                }
                ("GET", readiness::FOR_AN_AGENT_CHECK) => readiness::line(node.as_deref(), gateway),
                ("GET", "/metrics") => Response::text(
                    page.get_or_init(|| {
                        let latencies = node.as_ref().map(|node| node.latencies(self.program)).unwrap_or_default();
                        metrics::page(&status(node.as_deref()), &latencies)
                    })
                    .clone(),
                ),
                ("GET", "/badge") => Response::json(200, serde_json::to_vec(&self.badge).expect("plain data")),
                ("GET", "/challenge") => Response::text(self.guard.challenge(now).into()),
                _ if !self.guard.admits(now, &request) => self.guard.refuse(&request),
                ("GET", "/status") => {
                    let body = serde_json::to_vec(&status(node.as_deref())).expect("plain data");
                    self.guard.sign(&request, self.long_answers.keep_if_long(now, Response::json(200, body)))
                }
                ("GET", target) if let Some(query) = target.strip_prefix("/slice?of=") => {
                    self.guard.sign(&request, self.long_answers.slice(now, query))
                }
                ("GET", target) if let Some(rest) = target.strip_prefix("/program") => {
                    self.guard.sign(&request, self.versions.answer(rest, disk, peers.keeper()))
                }
                ("POST", target) if let Some(place) = target.strip_prefix("/corrections?piece=") => {
                    let piece = request.body.unwrap_or_default();
                    self.guard.sign(&request, self.long_batch.add(now, node.as_deref_mut(), place, piece))
                }
                ("POST", "/delete-retired") => {
                    let body = request.body.unwrap_or_default();
                    self.guard.sign(&request, reconcile::delete_retired(now, node.as_deref_mut(), peers.keeper(), body))
                }
                _ if let Some(answer) = self.orders.answer(now, node.as_deref(), &request) => {
                    self.guard.sign(&request, answer)
                }
                _ if let Some(answer) = self.backup.answer(now, node.as_deref_mut(), &request) => {
                    self.guard.sign(&request, answer)
                }
                _ => {
                    let answer = command(now, node.as_deref_mut(), &request);
                    self.guard.sign(&request, self.long_answers.keep_if_long(now, answer))
                }
            })
        });
    }
}

fn command(now: Time, node: Option<&mut Node>, request: &Request) -> Response<'static> {
    let body = request.body.unwrap_or_default();
    match (request.method, request.target) {
        ("GET", target) if let Some(from) = target.strip_prefix("/workflows?from=") => workflows(now, node, from),
        ("GET", target) if let Some(query) = target.strip_prefix("/export?page=") => export::slice(now, node, query),
        ("POST", target) if let Some(query) = target.strip_prefix("/look-up?part=") => {
            export::look_up(now, node, query, body)
        }
        ("POST", "/cancel") => cancel(now, node, body),
        ("POST", "/halt") => halt(now, node, body),
        ("POST", "/resolve") => resolve(now, node, body),
        ("POST", "/confirm") => confirm(node.as_deref(), body),
        ("POST", "/found") => found(now, node, body),
        ("POST", "/resume") => reconcile::resume(now, node, body),
        ("POST", "/corrections") => reconcile::correct(now, node, body),
        ("GET", target) if let Some(id) = target.strip_prefix("/findings?of=") => reconcile::findings(node, id),
        ("GET", target) if let Some(from) = target.strip_prefix("/keys?from=") => reconcile::keys(node, from),
        ("POST", "/commit-takes") => reconcile::commit_takes(now, node, body),
        ("POST", "/acknowledge-rollback") => acknowledge_rollback(node),
        ("POST", "/trust-disk") => {
            node.into_iter().for_each(|node| node.handle(now, Input::TrustDisk));
            Response::json(200, &b"{}"[..])
        }
        ("POST", "/roll-call") => {
            node.into_iter().for_each(|node| node.call_the_roll(now));
            Response::json(200, &b"{}"[..])
        }
        _ => Response::problem(404, "not_found", "This node has no such command."),
    }
}

fn not_the_leader() -> Response<'static> {
    Response::problem(409, "conflict", "This node does not lead that Raft group. Try again.")
}

/// The node, if it leads the group under which a command's workflow was listed; or any group, if the command names none.
fn leader_of(now: Time, node: Option<&mut Node>, group: Option<u8>) -> Option<&mut Node> {
    node.filter(|node| node.status(now).leads.iter().any(|&led| group.is_none_or(|group| group == led)))
}

fn workflows(now: Time, node: Option<&mut Node>, from: &str) -> Response<'static> {
    let Ok(from) = from.parse() else { return Response::problem(400, "invalid", "Send from as a number.") };
    let page = node.and_then(|node| node.workflows(now, from, WORKFLOWS_PER_PAGE));
    page.map_or_else(not_the_leader, |page| Response::json(200, serde_json::to_vec(&page).expect("plain data")))
}

fn cancel(now: Time, node: Option<&mut Node>, body: &[u8]) -> Response<'static> {
    let Ok(Cancel { workflow, group, partition, abandonment, unsold }) = serde_json::from_slice(body) else {
        return Response::problem(400, "invalid", "Send JSON with workflow as a number.");
    };
    let Some(node) = leader_of(now, node, group) else { return not_the_leader() };
    let listed = node.workflows(now, workflow, 1).into_iter().flat_map(|page| page.workflows);
    let mut meant = listed.filter(|it| it.workflow == workflow && partition.is_none_or(|named| named == it.partition));
    if !unsold && meant.any(|it| !it.units.is_empty()) {
        return Response::problem(
            409,
            "conflict",
            "This take's units may have been sold. Send unsold if they were not.",
        );
    }
    tracing::warn!(workflow, ?abandonment, "an operator asked to cancel a workflow");
    let abandon = |abandonment| Input::Abandon { workflow, abandonment };
    node.handle_in(now, partition, abandonment.map_or(Input::Cancel { workflow }, abandon));
    Response::json(200, &b"{}"[..])
}

/// Answers with the reason why the response was refused, or with `null`.
fn resolve(now: Time, node: Option<&mut Node>, body: &[u8]) -> Response<'static> {
    let Ok(Resolve { workflow, group, partition, idempotency_key, status, body }) = serde_json::from_slice(body) else {
        return Response::problem(400, "invalid", "Send JSON with workflow, idempotency_key, status and body.");
    };
    let Some(node) = leader_of(now, node, group) else { return not_the_leader() };
    tracing::warn!(workflow, idempotency_key, status, "an operator gave the outcome of a call");
    node.handle_in(now, partition, Input::Resolve { workflow, idempotency_key, status, body: body.into_bytes() });
    Response::json(200, serde_json::to_vec(&node.last_refusal(workflow)).expect("plain data"))
}

fn halt(now: Time, node: Option<&mut Node>, body: &[u8]) -> Response<'static> {
    let Ok(Halt { workflow, group, partition, idempotency_key }) = serde_json::from_slice(body) else {
        return Response::problem(400, "invalid", "Send JSON with workflow and idempotency_key.");
    };
    let Some(node) = leader_of(now, node, group) else { return not_the_leader() };
    tracing::warn!(workflow, idempotency_key, "an operator halted a call");
    node.handle_in(now, partition, Input::HaltCall { workflow, idempotency_key });
    Response::json(200, &b"{}"[..])
}

/// Says whether the command that had this body took effect.
fn confirm(node: Option<&Node>, body: &[u8]) -> Response<'static> {
    let (workflow, partition, decision) = match (serde_json::from_slice(body), serde_json::from_slice(body)) {
        (Ok(Resolve { workflow, partition, idempotency_key: key, status, body, .. }), _) => {
            (workflow, partition, Decision::Resolve { key, status, body: body.into_bytes() })
        }
        (_, Ok(Cancel { workflow, partition, abandonment, .. })) => {
            (workflow, partition, abandonment.map_or(Decision::Cancel, Decision::Abandon))
        }
        _ => return Response::problem(400, "invalid", "Send the body of a /resolve or a /cancel."),
    };
    Response::json(200, node.is_some_and(|node| node.confirms(workflow, partition, &decision)).to_string().into_bytes())
}

fn acknowledge_rollback(node: Option<&mut Node>) -> Response<'static> {
    if !node.is_none_or(Node::acknowledge_rollback) {
        return Response::problem(
            409,
            "conflict",
            "This replica still waits for its peers. Try again once it is ready.",
        );
    }
    tracing::warn!("an operator acknowledged that this node may have served after a rollback");
    Response::json(200, &b"{}"[..])
}

fn found(now: Time, node: Option<&mut Node>, body: &[u8]) -> Response<'static> {
    let Ok(Found { after_term, only_if_blank, is_restore }) = serde_json::from_slice(body) else {
        return Response::problem(400, "invalid", "Send JSON with after_term as a number, and only_if_blank.");
    };
    let may_found = |status: Status| status.needs_founding && (status.blank || !only_if_blank);
    let Some(node) = node.filter(|node| may_found(node.status(now))) else {
        return Response::problem(409, "conflict", "This node's shard does not need to be founded in this way.");
    };
    tracing::warn!(after_term, only_if_blank, "an operator asked to found the shard from this node");
    let kind = match (only_if_blank, is_restore) {
        (true, _) => FoundingKind::New,
        (_, true) => FoundingKind::Restore,
        _ => FoundingKind::Forced,
    };
    node.handle(now, Input::Found { after_term: Term(after_term), kind });
    Response::json(200, &b"{}"[..])
}
