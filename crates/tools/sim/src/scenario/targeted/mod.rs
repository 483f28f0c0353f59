//! A second fault phase, for what operators and clocks do. Such faults show a bug only in a particular setting, which
//! chance seldom brings about, so each targeted scenario has one theme and arranges it.
//!
//! A targeted scenario is drawn from a stream of its own, and comes after everything else. It changes nothing of the
//! first fault phase.

mod failover;
mod limits;
mod rollout;
mod steps;

use std::collections::BTreeMap;

use becalm_node::{MILLISECOND, Micros, NodeId, SECOND, Shard};

use super::traffic::{self, Names};
use super::{
    ClockError, Damage, Fault, FaultKind, FaultPhase, FaultProfile, Request, Scenario, StepKind, Treatment, Victim,
    Volume, faults,
};
use crate::random::Random;
use crate::release::Release;
use crate::{Options, ProgramUnderTest};

const STREAM: u64 = 2;
/// A run is too short to outlast a longer `retry for`.
const LONGEST_RETRY: Micros = 30 * SECOND;

struct Builder<'p> {
    random: Random,
    under_test: &'p ProgramUnderTest,
    scenario: &'p Scenario<'p>,
    shards: Vec<Shard>,
    fault_phase: FaultPhase,
}

pub fn generate(under_test: &ProgramUnderTest, scenario: &Scenario, options: &Options) -> Option<FaultPhase> {
    let mut random = Random::of(&[scenario.seed, STREAM]);
    let shards: Vec<Shard> = scenario.layout.shards().collect();
    let is_spare = random.chance(0.4) && !options.roll_out && !options.push_limits && !options.leave_orphans;
    // Six themes take shares of the seeds that the others leave, so that theirs stay as they were.
    let has = |step| !steps::shards_with(scenario, step).is_empty();
    let spare_theme: Option<fn(&mut _)> = match scenario.seed % 4 {
        0 => Some(Builder::cancel_and_fill_disks),
        1 if has(StepKind::Seal) => Some(Builder::lose_a_leader_at_a_fence),
        2 if has(StepKind::Settle) => Some(Builder::lose_a_leader_at_a_decision),
        3 if has(StepKind::Seal) && scenario.seed % 8 == 3 => Some(Builder::decide_at_one_replica),
        3 if options.recut && scenario.seed % 16 == 15 => Some(Builder::recover_one_shard_during_calls),
        3 => Some(Builder::change_leaders),
        _ => None,
    };
    if shards.is_empty() || is_spare && spare_theme.is_none() {
        return None;
    }
    let (start_latency, skew) = (random.pick(&[0, 50 * MILLISECOND, SECOND]), scenario.fault_phase.profile.skew);
    let profile = FaultProfile { start_latency, skew, ..super::profile(&mut random) };
    let fault_phase = FaultPhase { profile, lasts: 0, requests: Vec::new(), faults: Vec::new() };
    let mut builder = Builder { random, under_test, scenario, shards, fault_phase };
    // Where every clock is out by seconds, there is no one wrong clock.
    let clocks = match skew {
        0 => 12,
        1..SECOND => 4,
        _ => 0,
    };
    let themes: [(usize, fn(&mut _)); _] = [
        (4, Builder::upgrade),
        (clocks, Builder::wrong_clocks),
        (4, Builder::unmount),
        (3, Builder::roll_back),
        (1, Builder::replace),
        (1, Builder::lose_the_first_copy),
        (1, Builder::confirm_late),
        (1, Builder::interrupt_a_snapshot),
    ];
    let (_, theme) = themes[builder.random.weighted(&themes.map(|(weight, _)| weight))];
    if options.roll_out {
        builder.restart_each_node(true)
    } else if options.push_limits {
        builder.race_for_the_last_places()
    } else if options.leave_orphans {
        builder.leave_orphans()
    } else if let Some(theme) = spare_theme.filter(|_| is_spare) {
        theme(&mut builder)
    } else if !builder.shards_with_several_groups().is_empty() && scenario.seed % 8 == 1 {
        builder.found_from_uneven_logs()
    } else {
        theme(&mut builder)
    }
    Some(builder.fault_phase)
}

impl Builder<'_> {
    /// A rolling restart with other settings, other code or both, which may be rolled back again.
    fn upgrade(&mut self) {
        self.restart_each_node(false);
    }

    fn restart_each_node(&mut self, must_edit: bool) {
        if !self.scenario.variant.mixes_freely() {
            return self.roll_out_in_passes();
        }
        self.requests(SECOND, 6 * SECOND, None);
        self.background();
        let edited = !self.scenario.variant.edits.is_empty() && (self.random.chance(0.6) || must_edit);
        let releases = match edited {
            true => self.releases_of_an_edit(),
            false => vec![Release { changed_settings: true, ..Release::FIRST }],
        };
        for node in 0..self.scenario.layout.nodes as NodeId {
            let mut times = vec![self.moment(), self.moment()];
            times.extend((1..releases.len()).map(|_| self.moment()));
            times.sort_unstable();
            let restarts = releases.len() - 1 + self.random.pick(&[1, 1, 2]);
            for (at, &release) in times.into_iter().zip(releases.iter().chain([&Release::FIRST])).take(restarts) {
                let lasts = self.random.span(10 * MILLISECOND, SECOND);
                self.add(at, lasts, FaultKind::Deploy(node, release));
            }
        }
    }

    /// The manual's two passes, those and the way back, or any stages in any order. No node waits for another.
    fn releases_of_an_edit(&mut self) -> Vec<Release> {
        let stages @ [_, carrying, serving, alone] = Release::stages(0, self.random.chance(0.3));
        match self.random.below(5) {
            0 => vec![carrying, serving],
            1 => vec![carrying, serving, carrying],
            2 => vec![serving],
            3 => vec![alone],
            _ => (0..3).map(|_| self.random.pick(&stages)).collect(),
        }
    }

    /// Disks run low, and an operator cancels workflows wherever they happen to be.
    fn cancel_and_fill_disks(&mut self) {
        self.requests(SECOND, 4 * SECOND, None);
        self.background();
        let replicas = self.some_replicas();
        let (at, lasts) = (self.moment(), self.random.span(100 * MILLISECOND, 2 * SECOND));
        for &node in &replicas[..self.random.below(replicas.len() + 1)] {
            self.add(at, lasts, FaultKind::DiskRunsLow(node));
        }
        for _ in 0..40 {
            let (at, shard) = (self.moment(), self.random.pick(&self.shards));
            self.add(at, 0, FaultKind::Cancel(Victim::Leader(shard)));
        }
    }

    /// Clocks go wrong while calls are failing, and stay so for long enough that the service forgets their keys.
    fn wrong_clocks(&mut self) {
        self.requests(SECOND, 3 * SECOND, None);
        let busy = self.fault_phase.lasts;
        if self.random.chance(0.3) {
            self.background();
            self.fault_phase.faults.retain(|fault| !matches!(fault.kind, FaultKind::ClockJump(..)));
        } else {
            self.fair_weather();
        }
        let retries = self.scenario.variant.program.services.iter().map(|it| it.retry_seconds.saturating_mul(SECOND));
        let retry_for = retries.filter(|&time| time <= LONGEST_RETRY).max();
        let long = retry_for.map_or(3 * SECOND, |time| 2 * time + 8 * SECOND);
        let outage = self.random.pick(&[busy / 2, busy, busy + long / 4, busy + long]);
        self.add(0, outage, FaultKind::ServiceOutage);
        if outage > busy + long / 2 {
            // A call can take effect twice only if it has arrived once.
            self.fault_phase.profile.service_failure_rate = 0.9;
        }
        for shard in self.shards.clone() {
            for _ in 0..self.random.pick(&[1, 1, 2, 3]) {
                let anyone = Victim::Node(self.random.pick(self.scenario.layout.replicas(shard)));
                let victim = if self.random.chance(0.7) { Victim::Leader(shard) } else { anyone };
                let (at, error) = (self.moment(), self.clock_error());
                let lasts = if self.random.chance(0.6) { long } else { self.random.span(100 * MILLISECOND, long) };
                self.add(at, lasts, FaultKind::WrongClock(victim, error));
            }
        }
        self.fault_phase.lasts = busy + long + 3 * SECOND;
    }

    fn clock_error(&mut self) -> ClockError {
        let step = self.random.pick(&[SECOND, 60 * SECOND, 30 * 3600 * SECOND]);
        let rate = self.random.pick(&[0, 0, 100, 500, 700, 2000, 5000]);
        let errors =
            [ClockError::Rate(rate), ClockError::Hibernated, ClockError::Ahead(step), ClockError::Behind(step)];
        errors[self.random.weighted(&[3, 2, 2, 1])]
    }

    /// One, some or all of a shard's replicas start without their volumes.
    fn unmount(&mut self) {
        self.requests(2 * SECOND, 8 * SECOND, None);
        self.background();
        for _ in 0..self.random.between(1, 2) {
            let mut nodes = self.some_replicas();
            nodes.truncate(1 + self.random.below(nodes.len()));
            let (at, lasts) = (self.moment(), self.random.span(100 * MILLISECOND, 4 * SECOND));
            let kind = match self.random.pick(&[
                Some(Volume::Data),
                Some(Volume::Data),
                Some(Volume::Anchor),
                Some(Volume::Both),
                None,
            ]) {
                Some(volume) => FaultKind::Unmount(nodes, volume),
                None => FaultKind::LoseAnchors(nodes),
            };
            self.add(at, lasts, kind);
        }
    }

    /// A bare majority takes writes, and then one of it is rolled back. The rest of that majority know better, and are
    /// in its reach. The gateways can ask only it and the replicas that missed the writes, and do so at once. If only its
    /// disk goes back, those witnesses may be cut off from it too, and all other nodes restart.
    fn roll_back(&mut self) {
        self.requests(SECOND, 3 * SECOND, None);
        self.fair_weather();
        let replicas = self.some_replicas();
        let gateways = &self.scenario.http_nodes_outside(&replicas);
        let (node, (missing, witnesses)) = (replicas[0], replicas[1..].split_at(replicas.len() / 2));
        let (age, notice) = (self.random.between(self.fault_phase.lasts / 2, self.fault_phase.lasts), SECOND);
        let (injected_at, back) = (self.fault_phase.lasts, self.fault_phase.lasts + notice);
        self.fault_phase.lasts = back + 2 * SECOND;
        let with_memory = self.random.chance(0.3);
        self.add(injected_at, notice, FaultKind::RollBack { node, age, with_memory, witnesses: witnesses.to_vec() });
        for &one in missing {
            self.isolate(0, back, one, gateways);
            self.isolate(0, self.fault_phase.lasts, one, &replicas);
        }
        witnesses.iter().for_each(|&one| self.isolate(back, self.fault_phase.lasts, one, gateways));
        self.read_again(back, self.fault_phase.profile.start_latency + 500 * MILLISECOND);
        if !with_memory && age.is_multiple_of(2) {
            witnesses.iter().for_each(|&one| self.isolate(back, self.fault_phase.lasts, one, &replicas));
            for other in (0..self.scenario.machines as NodeId).filter(|it| !replicas.contains(it)) {
                self.add(back, 10 * MILLISECOND, FaultKind::Crash(Victim::Node(other)));
            }
            self.read_again(back + SECOND, 500 * MILLISECOND);
        }
    }

    /// A replica is replaced under a steady load. The network is slow, so a snapshot outlasts a small retained log.
    fn replace(&mut self) {
        self.requests(6 * SECOND, 6 * SECOND, Some(200));
        self.fair_weather();
        self.fault_phase.profile.latency = self.random.span(2 * MILLISECOND, 10 * MILLISECOND);
        // Late copies of a snapshot's chunks then arrive among the later chunks.
        self.fault_phase.profile.duplicate_rate = self.random.pick(&[0.0, 1.0, 1.0]);
        let gap = self.fault_phase.lasts / self.fault_phase.requests.len().max(1) as Micros;
        self.fault_phase.requests.iter_mut().zip(0..).for_each(|(request, index)| request.at = index * gap);
        let node = self.some_replicas()[0];
        self.add(0, 10 * MILLISECOND, FaultKind::Replace(node));
    }

    /// Writes reach one replica, which loses its disk and catches up without them. They then reach just enough of the
    /// others to make a majority with the copy that is gone. At last only the replicas that lack them can be read.
    fn lose_the_first_copy(&mut self) {
        self.requests(300 * MILLISECOND, 600 * MILLISECOND, None);
        self.fair_weather();
        self.fault_phase.profile.start_latency = 0;
        let replicas = self.some_replicas();
        let gateways = &self.scenario.http_nodes_outside(&replicas);
        let (first, (later, never)) = (replicas[0], replicas[1..].split_at(replicas.len() / 2));
        let (alone, lost) = (self.fault_phase.lasts / 2, self.fault_phase.lasts);
        let (caught_up, read) = (lost + self.random.between(200 * MILLISECOND, SECOND), lost + 2 * SECOND);
        self.fault_phase.lasts = read + SECOND;
        self.isolate(alone, lost, first, &replicas);
        let damage = FaultKind::BadDisk { victim: Victim::Node(first), damage: Damage::Empty, restored: false };
        self.add(lost, MILLISECOND, damage);
        self.isolate(lost, read, first, gateways);
        never.iter().for_each(|&one| self.isolate(alone, read, one, gateways));
        for &one in later {
            self.isolate(alone, caught_up, one, gateways);
            self.isolate(caught_up, self.fault_phase.lasts, one, &replicas);
            self.isolate(read, self.fault_phase.lasts, one, gateways);
        }
        self.read_again(read, 100 * MILLISECOND);
    }

    /// A leader asks its peers whether it still leads, and their answers are held up while it sleeps and is replaced.
    /// They arrive just after it has woken to new reads, from a gateway that has been cut off with it.
    fn confirm_late(&mut self) {
        self.requests(3 * SECOND, 5 * SECOND, None);
        self.fair_weather();
        let shard = self.random.pick(&self.shards);
        let (replicas, gateway) = (self.scenario.layout.replicas(shard), self.random.pick(&self.scenario.http_nodes));
        let (leader, sleeps, wakes) = (Victim::Node(replicas[0]), 100 * MILLISECOND, self.fault_phase.lasts);
        self.fault_phase.lasts = wakes + SECOND;
        let (from, treatment) = (replicas.to_vec(), Treatment::Hold);
        let held = FaultKind::Isolate { victim: leader, from, outward: false, inward: true, treatment };
        self.add(0, wakes + 100 * MILLISECOND, held);
        self.add(sleeps, wakes - sleeps, FaultKind::Pause(leader));
        let split = FaultKind::Split { side: vec![replicas[0], gateway], one_way: false, treatment: Treatment::Drop };
        self.add(sleeps, self.fault_phase.lasts, split);
        self.read_again(0, sleeps);
        self.read_again(wakes, 100 * MILLISECOND);
    }

    /// A follower misses some writes, and comes back. While it may be fetching a snapshot its leader restarts, and so
    /// forgets that the last of them were committed. Its rivals are held up, so that it is elected again.
    fn interrupt_a_snapshot(&mut self) {
        self.requests(SECOND, SECOND, Some(20));
        self.fair_weather();
        let latency = self.random.between(20 * MILLISECOND, 40 * MILLISECOND);
        (self.fault_phase.profile.latency, self.fault_phase.profile.start_latency) = (latency, 0);
        let back = self.fault_phase.lasts + SECOND;
        self.fault_phase.lasts = back + 4 * SECOND;
        for shard in self.shards.clone() {
            let replicas = self.scenario.layout.replicas(shard);
            let injected_at = back + self.random.between(4 * latency, 20 * latency);
            self.isolate(0, back, replicas[replicas.len() - 1], replicas);
            self.add(injected_at, MILLISECOND, FaultKind::Crash(Victim::Leader(shard)));
            for &one in &replicas[1..=replicas.len() / 2] {
                self.add(injected_at, 700 * MILLISECOND, FaultKind::Pause(Victim::Node(one)));
            }
        }
    }

    /// The first replica is cut off, too briefly to lose the lead of the first group, while the other groups commit
    /// without it. Then every anchor is lost, and it is asked to found the shard.
    fn found_from_uneven_logs(&mut self) {
        self.requests(300 * MILLISECOND, 600 * MILLISECOND, None);
        self.fair_weather();
        let lost = self.fault_phase.lasts;
        self.fault_phase.lasts = lost + 4 * SECOND;
        for shard in self.shards_with_several_groups() {
            let replicas = self.scenario.layout.replicas(shard);
            self.isolate(0, lost, replicas[0], replicas);
            self.add(lost, SECOND, FaultKind::LoseAnchors(replicas.to_vec()));
            // The founder or a delegate may stop before every group has been founded.
            for _ in 0..self.random.below(4) {
                let (at, victim) = (lost + self.random.between(0, 2 * SECOND), self.random.pick(replicas));
                let lasts = self.random.span(10 * MILLISECOND, SECOND);
                self.add(at, lasts, FaultKind::Crash(Victim::Node(victim)));
            }
        }
    }

    /// One shard of each tier has a forced recovery, and may then be merged with a neighbour whose workflows, which are in no
    /// doubt, still wait for their calls.
    fn recover_one_shard_during_calls(&mut self) {
        self.requests(SECOND, 3 * SECOND, Some(100));
        self.fair_weather();
        self.fault_phase.lasts += 6 * SECOND;
        self.add(0, self.fault_phase.lasts, FaultKind::ServiceOutage);
        for tier in self.shards.clone().chunk_by(|a, b| a.tier == b.tier) {
            let replicas = self.scenario.layout.replicas(self.random.pick(tier));
            self.add(0, 100 * MILLISECOND, FaultKind::LoseAnchors(replicas.to_vec()));
        }
    }

    fn shards_with_several_groups(&self) -> Vec<Shard> {
        self.shards.iter().copied().filter(|&shard| self.scenario.layout.groups(shard).count() > 1).collect()
    }

    fn read_again(&mut self, from: Micros, within: Micros) {
        let reads = self.fault_phase.requests.iter().filter(|request| request.http.method == "GET");
        let reads: BTreeMap<_, _> = reads.map(|read| (read.http.target.clone(), read.clone())).collect();
        let again = |read| Request { at: from + self.random.between(0, within), ..read };
        self.fault_phase.requests.extend(reads.into_values().map(again));
    }

    /// Draws the length of the fault phase, between `shortest` and `longest`, and the requests that are sent in it.
    fn requests(&mut self, shortest: Micros, longest: Micros, count: Option<usize>) {
        self.fault_phase.lasts = self.random.span(shortest, longest);
        (self.fault_phase.requests, _) =
            traffic::generate(&mut self.random, self.under_test, self.fault_phase.lasts, count, Names::Fresh);
    }

    /// The usual faults, but for those that outlast a fault phase.
    fn background(&mut self) {
        let FaultPhase { requests, lasts, faults, .. } = &mut self.fault_phase;
        *faults = faults::generate(&mut self.random, &self.scenario.layout, requests, *lasts);
        faults.retain(|fault| {
            !matches!(fault.kind, FaultKind::IsolateOnePerShard | FaultKind::PowerCut { isolates: true })
        });
    }

    fn fair_weather(&mut self) {
        let profile = &mut self.fault_phase.profile;
        (profile.drop_rate, profile.delay_rate, profile.service_failure_rate) = (0.0, 0.0, 0.0);
    }

    /// The replicas of some shard, in any order.
    fn some_replicas(&mut self) -> Vec<NodeId> {
        let mut replicas = self.scenario.layout.replicas(self.random.pick(&self.shards)).to_vec();
        replicas.sort_by_cached_key(|_| self.random.seed());
        replicas
    }

    fn moment(&mut self) -> Micros {
        faults::moment(&mut self.random, &self.fault_phase.requests, None, self.fault_phase.lasts)
    }

    fn isolate(&mut self, at: Micros, until: Micros, node: NodeId, from: &[NodeId]) {
        let (victim, from, treatment) = (Victim::Node(node), from.to_vec(), Treatment::Drop);
        self.add(at, until - at, FaultKind::Isolate { victim, from, outward: true, inward: true, treatment });
    }

    fn add(&mut self, at: Micros, lasts: Micros, kind: FaultKind) {
        self.fault_phase.faults.push(Fault { number: 0, at, lasts, kind, trigger: None });
    }
}
