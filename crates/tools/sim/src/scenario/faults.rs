//! The faults of a scenario. Each seed uses only some kinds, so that one kind does not always mask another.

use becalm_node::{Layout, MILLISECOND, Micros, NodeId, SECOND, Shard};

use super::{Request, Scenario};
use crate::random::Random;
use crate::release::Release;

#[derive(Clone, Debug)]
pub struct Fault {
    pub number: usize,
    /// When the fault is injected, counted from the start of its fault phase.
    pub at: Micros,
    pub lasts: Micros,
    pub kind: FaultKind,
    /// If set, the fault waits from its time `at` until this happens.
    pub trigger: Option<Trigger>,
}

/// A leader of this shard begins a step of this kind, and then this much time passes. A fault whose victim is the
/// shard's leader hits that one.
#[derive(Clone, Copy, Debug)]
pub struct Trigger {
    pub shard: Shard,
    pub step: StepKind,
    pub delay: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepKind {
    Seal,
    /// A commit or a release.
    Settle,
}

#[derive(Clone, Debug)]
pub enum FaultKind {
    /// The node crashes. Writes that it had not synced are lost or torn.
    Crash(Victim),
    /// A crash after which the disk is not as it was. The anchor is lost if the operator says `--restored`.
    BadDisk {
        victim: Victim,
        damage: Damage,
        restored: bool,
    },
    /// Every node crashes. If it `isolates`, one replica of each shard stays off until all else has been checked.
    PowerCut {
        isolates: bool,
    },
    /// One replica of each shard is cut off until all else has been checked.
    IsolateOnePerShard,
    Pause(Victim),
    /// Blocks packets from the victim to these nodes, from them to the victim, or both.
    Isolate {
        victim: Victim,
        from: Vec<NodeId>,
        outward: bool,
        inward: bool,
        treatment: Treatment,
    },
    /// A network partition: blocks packets from `side` to the other nodes, and the other way too unless `one_way`.
    Split {
        side: Vec<NodeId>,
        one_way: bool,
        treatment: Treatment,
    },
    ClockJump(Victim, Micros),
    /// Writes fail. When it is over, the node is restarted.
    DiskFails(Victim),
    DiskStalls(Victim),
    ServiceOutage,
    /// The node is stopped, and started with other code or other settings.
    Deploy(NodeId, Release),
    /// The victim's clock goes wrong. If its shard already has a replica with a wrong clock, that one is hit instead.
    WrongClock(Victim, ClockError),
    /// These replicas of one shard restart without a volume, with blanks in place of what was on it, and later with it.
    Unmount(Vec<NodeId>, Volume),
    /// These replicas of one shard lose their anchors permanently. If they are too many, an operator forces recovery.
    LoseAnchors(Vec<NodeId>),
    /// The whole machine goes back to a VM image that was made this long before, anchor and all.
    RollBack {
        node: NodeId,
        age: Micros,
        with_memory: bool,
        /// The reachable replicas that have seen the node's later state, and so can detect the rollback.
        witnesses: Vec<NodeId>,
    },
    /// The node starts with an empty disk, and must catch up however busy its leader is.
    Replace(NodeId),
    /// The node is told that its disk is nearly full.
    DiskRunsLow(NodeId),
    /// Other nodes are told that the victim has closed its links. That is true only if it `dies`.
    Hint {
        victim: Victim,
        dies: bool,
    },
    /// The node is told to drain, and stops as soon as it says that it may.
    Drain(Victim),
    /// An operator asks to cancel some of the victim's workflows, whether or not that is allowed.
    Cancel(Victim),
}

/// What a replica keeps on a volume that is not mounted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Volume {
    Data,
    Anchor,
    Both,
}

/// The way in which a clock is wrong. The error lasts until the fault is over, even if the node restarts.
#[derive(Clone, Copy, Debug)]
pub enum ClockError {
    /// The clock runs at this many thousandths of the right rate.
    Rate(u64),
    Ahead(Micros),
    /// A node's time never goes back while it runs, so this comes with a restart.
    Behind(Micros),
    /// The machine hibernates, and its clock goes on from where it stopped.
    Hibernated,
}

#[derive(Clone, Copy, Debug)]
pub enum Victim {
    Node(NodeId),
    /// Whichever replica leads one of the shard's groups, drawn at random, when the fault is injected.
    Leader(Shard),
}

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    Empty,
    /// A copy that was made this long before.
    Old(Micros),
    /// The log has lost up to this many synced batches.
    Truncated(usize),
}

#[derive(Clone, Copy, Debug)]
pub enum Treatment {
    Drop,
    DropHalf,
    /// Packets are delivered when the fault is over, as by a TCP connection that recovers.
    Hold,
}

/// How likely each arm of [`kind`] is, in the seeds that use it.
const WEIGHTS: [usize; 11] = [8, 8, 2, 1, 4, 10, 4, 1, 1, 2, 1];

pub fn generate(random: &mut Random, layout: &Layout, requests: &[Request], fault_phase: Micros) -> Vec<Fault> {
    let mut weights = WEIGHTS.map(|weight| if random.chance(0.6) { weight } else { 0 });
    weights[0] += 1;
    if random.chance(0.4) {
        weights[random.weighted(&WEIGHTS)] += 40;
    }
    // In some seeds every fault hits one shard, so that they overlap.
    let mut shards: Vec<Shard> = layout.shards().collect();
    if !shards.is_empty() && random.chance(0.5) {
        shards = vec![random.pick(&shards)];
    }
    let (longest, mut faults) = (random.pick(&[300 * MILLISECOND, 5 * SECOND, 5 * SECOND]), Vec::<Fault>::new());
    for _ in 0..random.pick(&[0, 2, 4, 8, 8, 16, 16, 30]) {
        let at = moment(random, requests, faults.last(), fault_phase);
        let (lasts, choice) = (random.span(10 * MILLISECOND, longest), random.weighted(&weights));
        faults.push(Fault { number: 0, at, lasts, kind: kind(random, choice, layout, &shards), trigger: None });
    }
    faults.sort_by_key(|fault| fault.at);
    faults
}

/// Most faults are injected while some request is in flight, or while something is getting over the last fault.
pub fn moment(random: &mut Random, requests: &[Request], last: Option<&Fault>, fault_phase: Micros) -> Micros {
    let at = match (random.below(10), last) {
        (0..3, Some(last)) => (last.at + last.lasts + random.span(MILLISECOND, SECOND)) % fault_phase,
        (..9, _) if !requests.is_empty() => {
            (requests[random.below(requests.len())].at + random.span(100, 100 * MILLISECOND)).saturating_sub(300)
        }
        _ => random.between(0, fault_phase),
    };
    at.min(fault_phase - 1)
}

/// A shard's usual leader is cut off with one gateway, and sleeps through the election of another. Every read is made
/// again as it falls asleep, so that its late answers win the gateway's trust, and again as it wakes, before it can
/// notice that it has lost its place. Chance alone almost never brings these together.
pub fn oversleep(random: &mut Random, scenario: &mut Scenario) {
    let shards: Vec<Shard> = scenario.layout.shards().collect();
    let fault_phase = &mut scenario.fault_phase;
    if shards.is_empty() || fault_phase.lasts < 3 * SECOND {
        return;
    }
    let (at, wakes) = (random.between(0, fault_phase.lasts / 4), fault_phase.lasts - SECOND);
    let leader = scenario.layout.replicas(random.pick(&shards))[0];
    let side = vec![leader, random.pick(&scenario.http_nodes)];
    let faults = [
        (fault_phase.lasts, FaultKind::Split { side, one_way: false, treatment: Treatment::Drop }),
        (wakes, FaultKind::Pause(Victim::Node(leader))),
    ];
    fault_phase.faults.extend(faults.map(|(until, kind)| Fault {
        number: 0,
        at,
        lasts: until - at,
        kind,
        trigger: None,
    }));
    let reads: Vec<_> = fault_phase.requests.iter().filter(|request| request.http.method == "GET").cloned().collect();
    for from in [at, wakes] {
        let again = |read: &Request| Request { at: from + random.between(0, 100 * MILLISECOND), ..read.clone() };
        fault_phase.requests.extend(reads.iter().map(again));
    }
}

fn kind(random: &mut Random, choice: usize, layout: &Layout, shards: &[Shard]) -> FaultKind {
    let victim = match random.below(5) {
        0 | 1 if !shards.is_empty() => Victim::Leader(random.pick(shards)),
        2 | 3 if !shards.is_empty() => {
            let shard = random.pick(shards);
            Victim::Node(random.pick(layout.replicas(shard)))
        }
        _ => Victim::Node(random.below(layout.nodes) as NodeId),
    };
    let treatment = random.pick(&[Treatment::Drop, Treatment::Drop, Treatment::DropHalf, Treatment::Hold]);
    let some_nodes =
        |random: &mut Random, share| (0..layout.nodes as NodeId).filter(|_| random.chance(share)).collect();
    match choice {
        0 => FaultKind::Crash(victim),
        1 => {
            let (age, batches) = (random.span(10 * MILLISECOND, 8 * SECOND), 1 + random.below(8));
            let damage = random.pick(&[Damage::Empty, Damage::Old(age), Damage::Truncated(batches)]);
            FaultKind::BadDisk { victim, damage, restored: random.chance(0.3) }
        }
        2 => FaultKind::PowerCut { isolates: random.chance(0.3) },
        3 => FaultKind::IsolateOnePerShard,
        4 => FaultKind::Pause(victim),
        5 => {
            let (outward, inward) = random.pick(&[(true, true), (true, true), (true, false), (false, true)]);
            let share = random.pick(&[1.0, 0.6]);
            FaultKind::Isolate { victim, from: some_nodes(random, share), outward, inward, treatment }
        }
        6 => FaultKind::Split { side: some_nodes(random, 0.5), one_way: random.chance(0.3), treatment },
        7 => FaultKind::ClockJump(victim, random.pick(&[SECOND, 60 * SECOND, 30 * 3600 * SECOND])),
        8 => FaultKind::DiskFails(victim),
        9 => FaultKind::DiskStalls(victim),
        _ => FaultKind::ServiceOutage,
    }
}
