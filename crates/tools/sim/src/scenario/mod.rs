//! Everything that a seed decides before the run begins: the cluster, the fault profile, the requests and the faults.

mod ageing;
mod builds;
pub mod cells;
mod ends;
mod faults;
mod overload;
mod shape;
mod targeted;
mod traffic;

use std::collections::BTreeSet;
use std::sync::Arc;

use becalm_node::{Layout, MILLISECOND, Micros, NodeId, SECOND, TableId, Tuning};

pub use builds::Builds;
pub use ends::{BEFORE, BriefFault, Ends};
pub use faults::{ClockError, Damage, Fault, FaultKind, StepKind, Treatment, Trigger, Victim, Volume};
pub use overload::{AFTER_RETRIES, CALM, CALM_AGAIN, CALM_LOAD, Client, Overload, TROUBLE, Trouble};
pub use shape::Fronts;
pub use traffic::{Http, Request};

use crate::random::Random;
use crate::under_test::Variant;
use crate::{Options, ProgramUnderTest};
use shape::Shape;
use traffic::Names;

#[derive(Clone)]
pub struct Scenario<'s> {
    pub seed: u64,
    pub variant: &'s Variant,
    pub builds: Builds,
    pub layout: Arc<Layout>,
    /// How many machines run. The layout has one more if none is a gateway, for reading the final state.
    pub machines: usize,
    /// The nodes that take requests: the fronts, and then the gateways.
    pub http_nodes: Vec<NodeId>,
    pub tuning: Tuning,
    /// Whether the nodes share the machines of [`cells`].
    pub has_cells: bool,
    /// Whether the fault phase begins before the new cluster has formed.
    pub rushed: bool,
    pub fault_phase: FaultPhase,
    /// The requests of the liveness phase. They are sent once the faults are over, so they must succeed.
    pub liveness_requests: Vec<Request>,
    /// A node whose data and anchor both go back to how they were at the start, when the fault phase is over.
    pub rewound: Option<NodeId>,
    /// The targeted scenario: a second fault phase with one theme, which runs once the cluster has converged.
    pub targeted: Option<FaultPhase>,
    /// If this is set, it is played in place of all those requests and faults.
    pub overload: Option<Overload<'s>>,
}

#[derive(Clone)]
pub struct FaultPhase {
    pub profile: FaultProfile,
    /// Requests and faults fall within this time.
    pub lasts: Micros,
    pub requests: Vec<Request>,
    pub faults: Vec<Fault>,
}

/// The latencies and failure rates that apply beside the injected faults. The rates hold only while the fault phase
/// lasts.
#[derive(Clone, Debug)]
pub struct FaultProfile {
    /// A packet takes between one and four times this, so packets pass each other.
    pub latency: Micros,
    pub drop_rate: f64,
    pub duplicate_rate: f64,
    /// The share of packets that are delayed, each by up to 20 seconds.
    pub delay_rate: f64,
    pub disk_latency: Micros,
    /// How long a node lets inputs build up before it flushes.
    pub batching: Micros,
    /// The least time between two entries that a leader proposes.
    pub proposal_interval: Micros,
    /// The length of the epochs that replace that spacing in a shard of several groups, or zero.
    pub epoch: Micros,
    /// The longest that a node takes to start, from when it is told the time until its first input.
    pub start_latency: Micros,
    /// The most by which a clock is wrong when its node starts.
    pub skew: Micros,
    pub service_latency: Micros,
    pub service_failure_rate: f64,
    /// The share of requests that a client sends twice at once.
    pub resend_rate: f64,
    /// The share of attempts whose client hangs up, unless it has been answered by then.
    pub hang_up_rate: f64,
    /// The share of the time for which a node is told that its iterations are long, so that it grants few credits.
    pub busy_rate: f64,
    /// Whether packets, syncs and calls take exactly their latencies.
    pub is_exact: bool,
}

impl<'s> Scenario<'s> {
    pub fn new(under_test: &'s ProgramUnderTest, seed: u64, options: &Options) -> Scenario<'s> {
        if options.overload && under_test.can_be_overloaded() {
            return Scenario::overloaded(under_test, seed, options);
        }
        let random = &mut Random::of(&[seed]);
        let variants = under_test.variants_for(seed, options);
        let variant = &variants[if options.calm { 0 } else { random.below(variants.len()) }];
        let shape = Shape::draw(seed, &variant.program.roles, options);
        let (layout, http_nodes) = layout(random, shape, variant, options);
        let usual = Tuning { longest_deadline: LONGEST_DEADLINE, ..Tuning::default() };
        let (tuning, profile) =
            if options.calm { (usual, FaultProfile::CALM) } else { (tuning(random), profile(random)) };
        let lasts = if options.calm { 2 * SECOND } else { random.span(400 * MILLISECOND, 12 * SECOND) };
        let (requests, liveness_requests) =
            traffic::generate(random, under_test, lasts, options.requests, Names::First);
        let faults = if options.calm { Vec::new() } else { faults::generate(random, &layout, &requests, lasts) };
        let faults = if options.cells { cells::fail_together(&layout, &faults) } else { faults };
        let rushed = !options.calm && random.chance(0.05);
        let rewound = Some(random.below(layout.nodes) as NodeId).filter(|_| !options.calm && random.chance(0.2));
        let layout = Arc::new(layout);
        let fault_phase = FaultPhase { profile, lasts, requests, faults };
        let mut scenario = Scenario {
            seed,
            variant,
            builds: Builds::draw(seed, options),
            machines: layout.nodes,
            layout,
            http_nodes,
            tuning,
            has_cells: options.cells,
            rushed,
            fault_phase,
            liveness_requests,
            rewound,
            targeted: None,
            overload: None,
        };
        if variant.is_short_lived {
            ageing::stretch(&mut scenario);
        }
        if !options.calm && random.chance(0.2) {
            faults::oversleep(random, &mut scenario);
        }
        if !options.calm {
            scenario.targeted = targeted::generate(under_test, &scenario, options);
        }
        if scenario.gateways().next().is_none() {
            Arc::make_mut(&mut scenario.layout).nodes += 1;
        }
        for (number, item) in scenario.numbers_mut().enumerate() {
            *item = number;
        }
        match &options.keep {
            Some(keep) => scenario.keeping(&keep.iter().copied().collect()),
            None => scenario,
        }
    }

    pub fn gateways(&self) -> impl Iterator<Item = NodeId> {
        self.http_nodes.iter().copied().filter(|&node| self.layout.shard_and_index(node).is_none())
    }

    /// The states whose fences some node may send before their intents are committed.
    pub fn fenced_at_once(&self) -> Vec<TableId> {
        let tables = self.variant.versions().flat_map(|it| it.schema.tables).filter(|table| table.sealed_at.is_some());
        tables.filter(|_| self.builds != Builds::Unoptimised).map(|table| table.id).collect()
    }

    /// The gateways, and the fronts that are not among these replicas.
    pub fn http_nodes_outside(&self, replicas: &[NodeId]) -> Vec<NodeId> {
        self.http_nodes.iter().copied().filter(|node| !replicas.contains(node)).collect()
    }

    /// Requests and faults are numbered together, so that a list of numbers names a part of a scenario.
    pub fn numbers(&self) -> Vec<usize> {
        self.clone().numbers_mut().map(|number| *number).collect()
    }

    fn numbers_mut(&mut self) -> impl Iterator<Item = &mut usize> {
        let targeted = self.targeted.iter_mut().flat_map(|targeted| targeted.numbers_mut(&mut []));
        self.fault_phase.numbers_mut(&mut self.liveness_requests).chain(targeted)
    }

    pub fn keeping(&self, numbers: &BTreeSet<usize>) -> Scenario<'s> {
        let mut part = self.clone();
        part.liveness_requests.retain(|request| numbers.contains(&request.number));
        for fault_phase in std::iter::once(&mut part.fault_phase).chain(&mut part.targeted) {
            fault_phase.requests.retain(|request| numbers.contains(&request.number));
            // Without one of its restarts, a rollout would have builds meet that real nodes keep apart.
            let is_needed = |fault: &Fault| matches!(fault.kind, FaultKind::Deploy(..)) && !self.variant.mixes_freely();
            fault_phase.faults.retain(|fault| numbers.contains(&fault.number) || is_needed(fault));
        }
        part
    }
}

impl FaultPhase {
    fn numbers_mut<'a>(&'a mut self, liveness_requests: &'a mut [Request]) -> impl Iterator<Item = &'a mut usize> {
        let requests = self.requests.iter_mut().chain(liveness_requests).map(|request| &mut request.number);
        requests.chain(self.faults.iter_mut().map(|fault| &mut fault.number))
    }
}

impl FaultProfile {
    const CALM: FaultProfile = FaultProfile {
        latency: 200,
        drop_rate: 0.0,
        duplicate_rate: 0.0,
        delay_rate: 0.0,
        disk_latency: 500,
        batching: 50,
        proposal_interval: 0,
        epoch: 0,
        start_latency: 0,
        skew: 0,
        service_latency: 20 * MILLISECOND,
        service_failure_rate: 0.0,
        resend_rate: 0.0,
        hang_up_rate: 0.0,
        busy_rate: 0.0,
        is_exact: false,
    };

    /// For counting hops and syncs. A hop is longer than any chain of syncs, and a request is over before any timeout.
    pub const EXACT: FaultProfile = FaultProfile {
        latency: 100,
        disk_latency: 1,
        batching: 0,
        service_latency: 0,
        is_exact: true,
        ..FaultProfile::CALM
    };

    /// Draws how long a packet or a sync takes, from the latency of its kind.
    pub fn draw(&self, random: &mut Random, latency: Micros) -> Micros {
        if self.is_exact { latency } else { random.between(latency, 4 * latency) }
    }

    /// Whether nothing is lost or held up, except by a fault.
    pub fn is_fair(&self) -> bool {
        self.drop_rate == 0.0 && self.delay_rate == 0.0 && self.service_failure_rate == 0.0
    }
}

fn profile(random: &mut Random) -> FaultProfile {
    // These two have a stream of their own, so that a seed keeps the requests and faults that it had without them.
    let aside = &mut Random::of(&[random.clone().seed(), 1]);
    FaultProfile {
        latency: random.span(100, 4 * MILLISECOND),
        drop_rate: random.pick(&[0.0, 0.0, 0.01, 0.05, 0.15, 0.3]),
        duplicate_rate: random.pick(&[0.0, 0.02, 0.2]),
        delay_rate: random.pick(&[0.0, 0.01, 0.05, 0.15]),
        disk_latency: random.span(100, 10 * MILLISECOND),
        batching: random.pick(&[0, 50, MILLISECOND]),
        proposal_interval: 0,
        epoch: 0,
        start_latency: 0,
        skew: random.pick(&[0, 50 * MILLISECOND, 10 * SECOND, 3600 * SECOND]),
        service_latency: random.span(MILLISECOND, 400 * MILLISECOND),
        service_failure_rate: random.pick(&[0.0, 0.2, 0.5]),
        resend_rate: random.pick(&[0.0, 0.1, 0.4]),
        hang_up_rate: aside.pick(&[0.0, 0.0, 0.1, 0.5]),
        busy_rate: aside.pick(&[0.0, 0.0, 0.3, 1.0]),
        is_exact: false,
    }
}

/// A run is too short for a realistic deadline, so each is cut to this.
pub const LONGEST_DEADLINE: Micros = 2 * SECOND;

fn tuning(random: &mut Random) -> Tuning {
    // The quiet time must outlast any attempt, and the manual's five minutes would only be spent idle.
    let usual =
        Tuning { quiet_time: crate::world::LATEST_ARRIVAL, longest_deadline: LONGEST_DEADLINE, ..Tuning::default() };
    let drawn = Tuning {
        cache_bytes: random.pick(&[0, 600, 6000, usual.cache_bytes]),
        log_bytes: random.pick(&[200, 3000, usual.log_bytes]),
        retained_bytes: random.pick(&[0, 500, usual.retained_bytes]),
        bucket_bits: random.pick(&[1, 2, 5, 9]),
        chunk_bytes: random.pick(&[16, 200, usual.chunk_bytes]),
        credits: if random.chance(0.05) { 1..=3 } else { usual.credits.clone() },
        // This much has room for two workflows.
        flow_bytes: if random.chance(0.05) { 10_000 } else { usual.flow_bytes },
        coordinator_from_shards: random.pick(&[1, usual.coordinator_from_shards]),
        ..usual
    };
    // These follow from what has been drawn, so that a seed keeps the requests and faults that it had without them.
    let suspend_after =
        if drawn.retained_bytes == 500 { usual.suspend_after } else { drawn.bucket_bits as Micros * 30_000 };
    let is_tight = (drawn.cache_bytes, drawn.log_bytes, drawn.chunk_bytes) == (600, 200, 16);
    let flow_bytes = if is_tight { 10_000 } else { drawn.flow_bytes };
    let max_calls = if drawn.bucket_bits == 2 { 2 } else { usual.max_calls };
    let max_listed_keys = if drawn.retained_bytes == 0 { 1 } else { usual.max_listed_keys };
    let work_per_iteration =
        if drawn.log_bytes == 3000 && drawn.bucket_bits < 5 { 1 } else { usual.work_per_iteration };
    // A window shrinks to its least while its node is told of long delays.
    let credits = if drawn.bucket_bits < 5 { 1..=*drawn.credits.end() } else { drawn.credits.clone() };
    // A batch has one row, a few, or all that a turn has; or there are none.
    let batch_bytes = match (drawn.log_bytes, drawn.chunk_bytes) {
        (200, 200) | (3000, 16) => 0,
        (_, 16) => 1,
        (_, 200) => 60,
        _ => usual.batch_bytes,
    };
    Tuning {
        batch_bytes,
        credits,
        large_bytes: usual.large_bytes.min(drawn.chunk_bytes / 5),
        flow_bytes,
        max_listed_keys,
        max_calls,
        work_per_iteration,
        suspend_after,
        ..drawn
    }
}

/// The layout, and the nodes that take requests.
fn layout(random: &mut Random, mut shape: Shape, variant: &Variant, options: &Options) -> (Layout, Vec<NodeId>) {
    let asked = |name: &str| options.nodes.iter().find(|(role, _)| role.eq_ignore_ascii_case(name)).map(|(_, n)| *n);
    let mut ids = 0..;
    let mut tiers = Vec::new();
    for (role, &tier) in variant.program.roles.iter().zip(&shape.tier_of) {
        // A tier's first role says how many nodes it has.
        if usize::from(tier) < tiers.len() {
            continue;
        }
        let shards = asked(&role.name)
            .map_or(random.pick(if options.cells { &cells::SHARDS } else { &[1, 1, 2] }), |nodes| {
                nodes.div_ceil(role.replicas).max(1)
            });
        tiers.push((0..shards).map(|_| ids.by_ref().take(role.replicas).collect()).collect());
    }
    let usual_gateways = if options.cells { cells::GATEWAYS } else { 1 + random.below(3) };
    let (mut http_nodes, gateways) = (shape.fronts(ids.start), asked("gateway").unwrap_or(usual_gateways).max(1));
    if shape.has_gateways() || asked("gateway").is_some() {
        http_nodes.extend(ids.by_ref().take(gateways));
    }
    let layout = Layout::new(1, 0, tiers, ids.start as usize, |tier| shape.groups[usize::from(tier)]);
    let roles = variant.served(variant.last_release()).schema.roles;
    let roles = Vec::from_iter(roles.iter().map(|role| (role.replicas, role.coordinated)));
    (layout.with_roles_in(shape.tier_of).with_added_roles(&roles).expect("the edits were accepted"), http_nodes)
}
