//! Ten nodes on a perfect network, which a test may cut, with disks that it may swap.

// The fuzz target includes this file by its path, and would look for the module beside it.
#[path = "cluster/data.rs"]
mod data;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use becalm_node::*;

use crate::program::{GATEWAY, ROLES};
pub use data::Data;
use data::SharedStore;

pub const SETS: [NodeId; 3] = [0, 1, 2];
pub const FLOWS: [NodeId; 3] = [3, 4, 5];
/// This is short, so that a test's calls stay young. `open_attempts` has the default.
pub const QUIET_TIME: Micros = SECOND;
pub const UNITS: [NodeId; 3] = [6, 7, 8];
pub const GATE: NodeId = 9;

thread_local! {
    /// Whether `send_checked` leaves the check for room in after all. Each test has a thread of its own.
    pub static SENDS_WHOLE_ADDS: Cell<bool> = const { Cell::new(false) };
}

pub type Tamper = Box<dyn FnMut(&mut Vec<u8>)>;

#[derive(Default)]
pub struct Cluster {
    pub now: Micros,
    /// How far each node's clock is ahead. It may be set back only at a start.
    pub fast: BTreeMap<NodeId, Micros>,
    pub nodes: BTreeMap<NodeId, Node>,
    pub disks: BTreeMap<NodeId, SharedStore>,
    pub anchors: BTreeMap<NodeId, Anchor>,
    /// What a node's next start knows of its disk, if that is not proven. A test that reverts one reverts its proof too.
    pub next_starts: BTreeMap<NodeId, Continuity>,
    network: VecDeque<(NodeId, NodeId, Vec<u8>)>,
    replies: BTreeMap<RequestId, Reply>,
    requests: RequestId,
    /// For nodes started from now on.
    pub coordinators: bool,
    pub groups: usize,
    pub fronts: bool,
    /// The length of their epochs, or zero.
    pub epoch: Micros,
    /// The shards of each role, if they are not the usual three.
    roles: Option<Vec<Vec<Vec<NodeId>>>>,
    /// The layout of the nodes that are started from now on, if it has changed.
    pub recut: Option<Layout>,
    pub cache_bytes: Option<usize>,
    pub settings: Vec<String>,
    pub bare_addresses: BTreeMap<String, Vec<String>>,
    /// The address and the key of each attempt that has had a key.
    pub keys_sent: Vec<String>,
    pub tune: Option<fn(&mut Tuning)>,
    /// What the nodes of `FLOWS` run, if it is not the usual program.
    pub edited: Option<&'static Program>,
    pub edited_gateway: Option<&'static Program>,
    /// The version that nodes serve, if it is not their newest.
    pub served: Option<u64>,
    /// What the nodes of `UNITS` run, if it is not the usual program.
    pub edited_units: Option<&'static Program>,
    /// What the nodes of `SETS` run, if it is not the usual program.
    pub edited_sets: Option<&'static Program>,
    /// How long a start takes, between the node's first look at the clock and its first turn.
    pub start_takes: Micros,
    pub cut_off: BTreeSet<NodeId>,
    pub cut_from_gateway: BTreeSet<NodeId>,
    /// Senders and receivers between which packets are lost, in that direction alone; and the packets so lost.
    pub cut_links: BTreeSet<(NodeId, NodeId)>,
    pub lost: Vec<(NodeId, NodeId, Vec<u8>)>,
    /// Nodes whose checkpoints never finish.
    pub hung_stores: BTreeSet<NodeId>,
    /// Nodes whose logs are synced only by [`Cluster::sync_one`], and the batches that wait for that.
    pub hung_logs: BTreeMap<NodeId, VecDeque<(Anchor, Vec<u8>)>>,
    /// Whether reads from the stores that are slow never end.
    pub fetches_hang: bool,
    /// Each fetch that has hung, with its node, its key and the value that it has read.
    pub hung_fetches: Vec<(NodeId, Vec<u8>, Vec<u8>)>,
    pub hung_ranges: Vec<(NodeId, Vec<u8>)>,
    /// Every packet ever delivered.
    pub history: Vec<(NodeId, NodeId, Vec<u8>)>,
    /// The idempotency key of each call, and how the bodies of those that get no answer begin.
    pub calls: Vec<String>,
    /// The body of each call.
    pub bodies: Vec<Bytes>,
    pub last_call: Micros,
    pub notices: Vec<(NodeId, String)>,
    /// How long each request is said to have waited at the gateway's door.
    pub queueing: Micros,
    pub stuck: Option<&'static str>,
    /// Stuck calls stay in flight, and do not fail at once. If `connected` is set, any other that is abandoned is unsent.
    pub hangs: bool,
    pub hanging: BTreeSet<(NodeId, CallId)>,
    pub connected: Option<BTreeSet<CallId>>,
    /// The most work that any node has done in one iteration, or for one page of a listing.
    pub most_work: usize,
    work_so_far: usize,
    /// Whether a shard stays held after a forced recovery. Otherwise the operator reconciles nothing, and resumes it at once.
    pub leaves_held: bool,
    /// May change each packet on its way.
    pub tamper: Option<Tamper>,
}

impl Cluster {
    pub fn new() -> Cluster {
        Cluster::tuned(|_| {})
    }

    pub fn blank(tune: fn(&mut Tuning)) -> Cluster {
        let mut cluster = Cluster { now: 1_000_000 * SECOND, tune: Some(tune), ..Cluster::default() };
        (0..=GATE).for_each(|node| cluster.start(node));
        cluster
    }

    pub fn tuned(tune: fn(&mut Tuning)) -> Cluster {
        Cluster::blank(tune).founded()
    }

    /// Every shard has this many groups, and every storage node is a front.
    pub fn with_groups(groups: usize) -> Cluster {
        let mut cluster = Cluster { now: 1_000_000 * SECOND, groups, fronts: true, ..Cluster::default() };
        (0..=GATE).for_each(|node| cluster.start(node));
        cluster.founded()
    }

    /// Like [`Cluster::with_groups`], but with these shards for each role. Further nodes have the ids after `GATE`.
    pub fn with_shards(groups: usize, roles: Vec<Vec<Vec<NodeId>>>) -> Cluster {
        let mut cluster =
            Cluster { now: 1_000_000 * SECOND, groups, fronts: true, roles: Some(roles), ..Cluster::default() };
        (0..cluster.layout().nodes as NodeId).for_each(|node| cluster.start(node));
        cluster.founded()
    }

    pub fn layout(&self) -> Layout {
        let roles = self.roles.clone().unwrap_or_else(|| [SETS, FLOWS, UNITS].map(|shard| vec![shard.into()]).into());
        let nodes = roles.iter().flatten().flatten().count() + 1;
        self.recut.clone().unwrap_or_else(|| Layout::new(1, 0, roles, nodes, |_| self.groups.max(1)))
    }

    pub fn shards_of(&self, tier: TierId) -> Vec<Shard> {
        self.layout().shards().filter(|shard| shard.tier == tier).collect()
    }

    pub fn nodes_of(&self, tier: TierId) -> Vec<NodeId> {
        self.shards_of(tier).into_iter().flat_map(|shard| self.layout().replicas(shard).to_vec()).collect()
    }

    pub fn founded(self) -> Cluster {
        let mut cluster = self;
        cluster.layout().tiers.into_iter().flatten().for_each(|shard| cluster.found(shard[0]));
        cluster.quiesce();
        cluster
    }

    /// Does what `becalm init` and `becalm force-recover` do, once this replica says that its shard needs that.
    pub fn found(&mut self, node: NodeId) {
        self.run_until(|cluster| cluster.status(node).needs_founding);
        let before = self.notices.len();
        let has_founded =
            |it: &Cluster| it.notices[before..].iter().any(|it| it.0 == node && it.1.starts_with("founds"));
        for _ in 0..100 {
            self.ask_to_found(node);
            let again_at = self.now + 100 * MILLISECOND;
            self.run_until(|cluster| has_founded(cluster) || cluster.now >= again_at);
            if has_founded(self) {
                return;
            }
        }
        panic!("node {node} does not found its shard");
    }

    /// Gives the command once, and does not wait for what comes of it.
    pub fn ask_to_found(&mut self, node: NodeId) {
        let after_term = self.nodes.keys().map(|&node| self.status(node).highest_term).max().unwrap();
        let shard = self.layout().tiers.into_iter().flatten().find(|shard| shard.contains(&node)).unwrap();
        let is_new = self.nodes.keys().flat_map(|&other| self.status(other).remembers).all(|it| !shard.contains(&it));
        let kind = if is_new { becalm_node::FoundingKind::New } else { becalm_node::FoundingKind::Forced };
        self.input(node, Input::Found { after_term, kind });
    }

    pub fn start(&mut self, node: NodeId) {
        let layout = self.layout();
        let role = layout.shard_and_index(node).map_or(ROLES.len(), |(shard, _)| shard.tier as usize);
        let tuning =
            Tuning { log_bytes: 500, retained_bytes: 1000, bucket_bits: 4, chunk_bytes: 50, ..Tuning::default() };
        let tuning = Tuning { coordinator_from_shards: if self.coordinators { 1 } else { 2 }, ..tuning };
        let tuning = Tuning { quiet_time: QUIET_TIME, ..tuning };
        let mut tuning = Tuning { cache_bytes: self.cache_bytes.unwrap_or(tuning.cache_bytes), ..tuning };
        self.tune.iter().for_each(|tune| tune(&mut tuning));
        if std::env::var_os("WITHOUT_BATCHES").is_some() {
            tuning.batch_bytes = 0;
        }
        let (cluster, seed) = ("test".to_string(), self.now + u64::from(node));
        let edited = [self.edited_sets, self.edited, self.edited_units, self.edited_gateway][role];
        let program = edited.or(ROLES.get(role)).unwrap_or(&GATEWAY);
        let config = Config {
            node,
            layout: Arc::new(layout),
            near: Default::default(),
            non_witnesses: vec![],
            cluster,
            settings: vec![self.settings.clone(); program.versions().count()],
            front: self.fronts,
            version: self.served,
            seed,
            tuning,
            bare_addresses: self.bare_addresses.clone(),
            trace: false,
        };
        let disk = self.disks.entry(node).or_default().clone();
        let Data { checkpoint, log, .. } = disk.0.borrow().clone();
        let (store, anchor) = (Box::new(disk), self.anchors.get(&node).copied());
        let continuity = self.next_starts.remove(&node).unwrap_or(Continuity::Proven);
        let found = Recovered { store, checkpoint, batches: Box::new(log.into_values()), anchor, continuity };
        let mut started = match role == ROLES.len() {
            true => Node::start(self.clock(node), program, config, None),
            false => Node::start(Time(self.clock(node).0 - self.start_takes), program, config, Some(found)),
        };
        started.keep_epochs(self.epoch);
        self.nodes.insert(node, started);
    }

    pub fn clock(&self, node: NodeId) -> Time {
        Time(self.now + self.fast.get(&node).unwrap_or(&0))
    }

    pub fn kill(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    /// The node hears nothing and does nothing, while `meanwhile` runs.
    pub fn pause(&mut self, node: NodeId, meanwhile: impl FnOnce(&mut Cluster)) {
        let paused = self.nodes.remove(&node).unwrap();
        meanwhile(self);
        self.nodes.insert(node, paused);
    }

    /// Takes the node out with its memory, as a snapshot of its machine would, and puts another in its place.
    pub fn swap(&mut self, node: NodeId, other: Option<Node>) -> Option<Node> {
        let before = self.nodes.remove(&node);
        self.nodes.extend(other.map(|other| (node, other)));
        before
    }

    pub fn put_data(&mut self, node: NodeId, data: Data) {
        *self.disks[&node].0.borrow_mut() = data;
    }

    pub fn data(&self, node: NodeId) -> Data {
        self.disks[&node].0.borrow().clone()
    }

    pub fn restart_with(&mut self, node: NodeId, data: Data) {
        self.put_data(node, data);
        self.start(node);
    }

    pub fn status(&self, node: NodeId) -> Status {
        self.nodes[&node].status(self.clock(node))
    }

    pub fn call_the_roll(&mut self, node: NodeId) {
        let now = self.clock(node);
        self.nodes.get_mut(&node).unwrap().call_the_roll(now);
    }

    pub fn acknowledge_rollback(&mut self, node: NodeId) -> bool {
        let is_done = self.nodes.get_mut(&node).unwrap().acknowledge_rollback();
        self.flush(node);
        is_done
    }

    pub fn dispensable_incarnation(&self, node: NodeId) -> Option<Incarnation> {
        self.nodes[&node].dispensable_incarnation(self.clock(node))
    }

    pub fn shard_time(&self, node: NodeId) -> Time {
        self.nodes[&node].shard_time()
    }

    pub fn is_drained(&self, node: NodeId) -> bool {
        self.nodes[&node].is_drained()
    }

    #[cfg(feature = "sim")]
    pub fn group_digest(&self, node: NodeId) -> Option<(u64, u64)> {
        self.nodes[&node].group_digest(0)
    }

    #[cfg(feature = "sim")]
    pub fn group_digests(&self, node: NodeId) -> Vec<Option<(u64, u64)>> {
        (0..self.groups.max(1) as u8).map(|group| self.nodes[&node].group_digest(group)).collect()
    }

    /// A counter or a gauge.
    pub fn figure(&self, node: NodeId, name: &str) -> u64 {
        let status = self.status(node);
        status.counters.into_iter().chain(status.gauges).find(|figure| figure.0 == name).unwrap().1
    }

    /// All of a leader's workflows.
    pub fn workflows(&mut self, node: NodeId) -> Vec<WorkflowSummary> {
        let (mut all, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let page = self.page_of_workflows(node, from);
            all.extend(page.workflows);
            next = page.next;
        }
        all
    }

    /// Ends what is listed under this number as the manual says: it names the effects, if there are any, and releases all.
    pub fn end(&mut self, node: NodeId, workflow: u64) {
        // The node may have lost the lead while the operator waited out another call's quiet time.
        let listed = if self.status(node).leader { self.workflows(node) } else { Vec::new() };
        let listed = listed.into_iter().find(|it| it.workflow == workflow);
        self.input(node, listed.as_ref().map_or(Input::Cancel { workflow }, order_to_end));
    }

    /// Has a node carry out one correction of an operator's, who knows of these holds.
    pub fn reconcile(&mut self, node: NodeId, held: &[(NodeId, u64)], correction: Correction) -> Finding {
        self.requests += 1;
        let (id, now) = (self.requests, self.clock(node));
        let corrections = Corrections { id, held: held.into(), items: vec![correction] };
        assert!(self.nodes.get_mut(&node).unwrap().reconcile(now, corrections));
        self.flush(node);
        self.run_until(|cluster| cluster.nodes[&node].findings(id).is_some());
        self.nodes[&node].findings(id).unwrap()[0].clone()
    }

    pub fn last_refusal(&self, node: NodeId, workflow: u64) -> Option<ResolveRefusal> {
        self.nodes.get(&node)?.last_refusal(workflow)
    }

    pub fn confirms(&self, node: NodeId, workflow: u64, decision: &Decision) -> bool {
        self.nodes[&node].confirms(workflow, None, decision)
    }

    /// The first page, of as many workflows as a server asks for.
    #[cfg(feature = "sim")]
    pub fn whole_page_of_workflows(&mut self, node: NodeId) -> WorkflowPage {
        let now = self.clock(node);
        self.nodes.get_mut(&node).unwrap().workflows(now, 0, 256).unwrap()
    }

    pub fn page_of_workflows(&mut self, node: NodeId, from: u64) -> WorkflowPage {
        let now = self.clock(node);
        let (page, work) = metered(|| self.nodes.get_mut(&node).unwrap().workflows(now, from, 7));
        self.most_work = self.most_work.max(work);
        page.unwrap()
    }

    /// Ends the calls that hang, as their time limit would.
    pub fn time_out_calls(&mut self) {
        for (node, id) in std::mem::take(&mut self.hanging) {
            self.input(node, Input::Called { id, response: Err("late".into()) });
        }
    }

    /// Answers the calls that hang, as a slow service does in the end.
    pub fn answer_calls(&mut self) {
        self.answer_calls_with(&[]);
    }

    pub fn decline_calls(&mut self) {
        for (node, id) in std::mem::take(&mut self.hanging) {
            self.input(node, Input::Called { id, response: Ok(CallResponse::without_headers(402, [])) });
        }
    }

    pub fn answer_calls_with(&mut self, body: &[u8]) {
        for (node, id) in std::mem::take(&mut self.hanging) {
            self.input(node, Input::Called { id, response: Ok(CallResponse::without_headers(200, body)) });
        }
    }

    pub fn leader(&self, shard: [NodeId; 3]) -> NodeId {
        shard.into_iter().find(|node| self.nodes.contains_key(node) && self.status(*node).leader).unwrap()
    }

    pub fn send(&mut self, target: &str) -> RequestId {
        self.send_to(GATE, target)
    }

    /// Sends a merge as if its check had found room earlier, and it had been delayed until now. So it may race with the
    /// merges that have filled its key, or reach fewer replicas than a check needs.
    #[cfg(feature = "sim")]
    pub fn send_checked(&mut self, target: &str) -> RequestId {
        if SENDS_WHOLE_ADDS.get() {
            return self.send(target);
        }
        sim_hooks::with_planted(sim_hooks::Bug::NoCheckForRoom, || self.send(target))
    }

    #[cfg(feature = "sim")]
    pub fn ask_checked(&mut self, target: &str) -> String {
        let id = self.send_checked(target);
        self.answer(id)
    }

    pub fn send_to(&mut self, node: NodeId, target: &str) -> RequestId {
        self.requests += 1;
        let request = Request { method: "POST", target, authorization: None, body: None, ..Request::default() };
        self.input(node, Input::Request { id: self.requests, request, waited: self.queueing });
        self.requests
    }

    /// The body of a 200, or else the status.
    pub fn answer(&mut self, id: RequestId) -> String {
        self.run_until(|cluster| cluster.replies.contains_key(&id));
        match self.replies.remove(&id).unwrap() {
            Reply { status: 200, body } => String::from_utf8(body.0).unwrap(),
            reply => reply.status.to_string(),
        }
    }

    /// Like [`Cluster::answer`], but it does not wait.
    pub fn answer_so_far(&mut self, id: RequestId) -> Option<String> {
        self.replies.contains_key(&id).then(|| self.answer(id))
    }

    pub fn ask(&mut self, target: &str) -> String {
        let id = self.send(target);
        self.answer(id)
    }

    pub fn deliver_again(&mut self, packets: Vec<(NodeId, NodeId, Vec<u8>)>) {
        self.network.extend(packets);
        self.wait(SECOND);
    }

    /// Delivers what one link has lost so far, though it stays cut.
    pub fn deliver_lost(&mut self, from: NodeId, to: NodeId) {
        let packets: Vec<_> = self.lost.extract_if(.., |packet| (packet.0, packet.1) == (from, to)).collect();
        packets.iter().for_each(|(.., bytes)| self.input(to, Input::Packet { from, bytes }));
        self.drain();
    }

    /// Delivers what is on its way, and all that follows from it, while the time stands still.
    pub fn drain(&mut self) {
        self.run_until(|cluster| cluster.network.is_empty());
    }

    /// The sizes of the packets in the history that went from one of `senders` to one of `receivers`.
    pub fn packets(&self, senders: &[NodeId], receivers: &[NodeId]) -> Vec<usize> {
        let between = self.history.iter().filter(|(from, to, _)| senders.contains(from) && receivers.contains(to));
        between.map(|(.., packet)| packet.len()).collect()
    }

    /// Loses every packet from one of `senders` to one of `receivers`.
    pub fn disconnect(&mut self, senders: &[NodeId], receivers: &[NodeId]) {
        self.cut_links.extend(senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to))));
    }

    pub fn wait(&mut self, span: Micros) {
        let end = self.now + span;
        while self.now < end {
            // A longer run would be taken for one that is stuck.
            let stop = end.min(self.now + 190 * SECOND);
            self.run_until(|cluster| cluster.now >= stop);
        }
    }

    pub fn quiesce(&mut self) {
        self.run_until(|cluster| {
            cluster.nodes.keys().map(|&node| cluster.status(node)).all(|it| it.quiescent && it.ready)
        });
    }

    pub fn run_until(&mut self, done: impl Fn(&Cluster) -> bool) {
        let limit = self.now + 200 * SECOND;
        while !done(self) {
            assert!(self.now < limit, "stuck: {:?}", self.nodes.keys().map(|&n| self.status(n)).collect::<Vec<_>>());
            if let Some((from, to, mut packet)) = self.network.pop_front() {
                self.tamper.iter_mut().for_each(|tamper| tamper(&mut packet));
                let link_is_cut = self.cut_from_gateway.contains(&from.min(to)) && from.max(to) == GATE;
                if self.cut_links.contains(&(from, to)) {
                    self.lost.push((from, to, packet));
                } else if !self.cut_off.contains(&from) && !self.cut_off.contains(&to) && !link_is_cut {
                    self.input(to, Input::Packet { from, bytes: &packet });
                    self.history.push((from, to, packet));
                }
            } else {
                let due = |id: NodeId| self.nodes[&id].next_timer().0.saturating_sub(self.clock(id).0 - self.now);
                let (at, node) = self.nodes.keys().map(|&id| (due(id), id)).min().unwrap();
                self.now = at.max(self.now + 1);
                self.flush(node);
            }
        }
    }

    pub fn input_once(&mut self, node: NodeId, input: Input) {
        let now = self.clock(node);
        if let Some(running) = self.nodes.get_mut(&node) {
            self.work_so_far = metered(|| running.handle(now, input)).1;
            self.flush(node);
        }
    }

    pub fn flush(&mut self, node: NodeId) {
        let now = self.clock(node);
        if let Some(founding) = self.nodes[&node].held().filter(|_| !self.leaves_held) {
            self.nodes.get_mut(&node).unwrap().handle(now, Input::Resume { founding });
        }
        let ((), work) = metered(|| self.nodes.get_mut(&node).unwrap().flush(now));
        self.most_work = self.most_work.max(std::mem::take(&mut self.work_so_far) + work);
        // These are reported after the loop, since thousands at once would overflow the stack.
        let mut abandoned = Vec::new();
        while let Some(effect) = self.nodes.get_mut(&node).unwrap().poll_effect() {
            let disk = self.disks[&node].0.clone();
            match effect {
                Effect::Send { to, packet } => self.network.push_back((node, to, packet)),
                Effect::Respond { id, reply } => _ = self.replies.insert(id, reply),
                Effect::Append { anchor, batch } => match self.hung_logs.get_mut(&node) {
                    Some(waiting) => waiting.push_back((anchor, batch)),
                    None => self.sync(node, anchor, batch),
                },
                Effect::Checkpoint(_) if self.hung_stores.contains(&node) => {}
                Effect::Checkpoint(checkpoint) => {
                    let mut data = disk.borrow_mut();
                    assert!(
                        data.log.contains_key(&checkpoint.position),
                        "a checkpoint came before its batch was synced"
                    );
                    assert!(checkpoint.entries().is_sorted_by(|a, b| a.0 < b.0), "a table's keys must ascend");
                    // The host paces itself by this. The few keys of two bytes are the node's own, and are not counted.
                    let cached = checkpoint.entries().filter(|(key, _)| key.len() > 2);
                    assert!(checkpoint.bytes() >= cached.map(|(key, value)| key.len() + value.len()).sum());
                    data.store.extend(checkpoint.entries().map(|(key, value)| (key.to_vec(), value.to_vec())));
                    checkpoint.entries().filter(|it| it.1.is_empty()).for_each(|(key, _)| _ = data.store.remove(key));
                    data.log.retain(|&position, _| position > checkpoint.position);
                    data.checkpoint = checkpoint.position;
                    drop(data);
                    self.input(node, Input::Checkpointed);
                }
                Effect::Call { id, idempotency_key, call, .. } => {
                    self.calls.push(idempotency_key);
                    self.bodies.push(call.body.clone());
                    self.keys_sent.extend(call.bearer.iter().map(|key| format!("{} {key}", call.url)));
                    self.last_call = self.now;
                    let answered = self.stuck.is_none_or(|stuck| !call.body.starts_with(stuck.as_bytes()));
                    if answered || !self.hangs {
                        let response =
                            answered.then(|| CallResponse::without_headers(200, [])).ok_or(Default::default());
                        self.input(node, Input::Called { id, response });
                    } else {
                        self.hanging.insert((node, id));
                    }
                }
                Effect::Abandon(id) => {
                    self.hanging.remove(&(node, id));
                    let is_unsent = self.connected.as_mut().is_some_and(|it| !it.remove(&id));
                    abandoned.push((id, Err(becalm_node::NoResponse { is_unsent, .."late".into() })));
                }
                Effect::Fetch(keys) => keys.into_iter().for_each(|key| self.fetch(node, key.0)),
                Effect::Warm { name, .. } if self.fetches_hang => self.hung_ranges.push((node, name.0)),
                Effect::Warm { name, .. } => self.input(node, Input::Fetched { key: &name, value: None }),
                Effect::Notice(text) => self.notices.push((node, text)),
                Effect::Warning(text) => self.notices.push((node, format!("warning: {text}"))),
                Effect::Trace(_) => {}
            }
        }
        abandoned.into_iter().for_each(|(id, response)| self.input(node, Input::Called { id, response }));
    }

    fn sync(&mut self, node: NodeId, anchor: Anchor, batch: Vec<u8>) {
        self.disks[&node].0.borrow_mut().log.insert(anchor.position, batch);
        self.anchors.insert(node, anchor);
        self.input(node, Input::Synced(anchor.position));
    }

    /// Syncs the oldest batch of a hung log. Whether there was one.
    pub fn sync_one(&mut self, node: NodeId) -> bool {
        let oldest = self.hung_logs.get_mut(&node).unwrap().pop_front();
        oldest.map(|(anchor, batch)| self.sync(node, anchor, batch)).is_some()
    }

    /// Syncs so many of the oldest batches of a hung log at once, as a real disk does.
    pub fn sync_together(&mut self, node: NodeId, batches: usize) {
        let mut batches = Vec::from_iter(self.hung_logs.entry(node).or_default().drain(..batches));
        let Some((anchor, last)) = batches.pop() else { return };
        self.disks[&node].0.borrow_mut().log.extend(batches.into_iter().map(|(anchor, it)| (anchor.position, it)));
        self.sync(node, anchor, last);
    }
}

/// The command that ends a workflow as it is listed here, and releases all of its holds.
pub fn order_to_end(listed: &WorkflowSummary) -> Input<'static> {
    let (workflow, commits) = (listed.workflow, vec![false; listed.takes.len()]);
    let named = |effects_digest| Abandonment { effects_digest, commits, marks_sealed: false };
    let abandon = |effects_digest| Input::Abandon { workflow, abandonment: named(effects_digest) };
    listed.effects_digest.clone().map_or(Input::Cancel { workflow }, abandon)
}
