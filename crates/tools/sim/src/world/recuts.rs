//! Splits and merges shards during the fault phases, one recut at a time, as a map and the machines' agents would.
//!
//! The map is never lost, but each of its words reaches each node only by chance, and may be late.

use std::collections::BTreeMap;
use std::sync::Arc;

use becalm_node::{Input, Layout, MILLISECOND, Micros, NodeId, Recut, RecutState, SECOND, Shard};

use super::disk::{Backup, Disk};
use super::inject::Recovery;
use super::machine::Machine;
use super::{Event, Purpose, World};
use crate::random::Random;

/// The most recuts that are committed in one fault phase, since each adds to the machines.
const MOST_IN_A_PHASE: usize = 5;
const MOST_SHARDS: usize = 4;
const STEP: Micros = 15 * MILLISECOND;

#[derive(Default)]
pub struct Recuts {
    under_way: Option<UnderWay>,
    attempts: u64,
    /// Every attempt up to this one is decided.
    decided: u64,
    left_in_phase: usize,
    begin_at: Micros,
    /// The chance that the map reaches a node in one step.
    reach: f64,
    is_stepping: bool,
}

struct UnderWay {
    recut: Recut,
    stage: Stage,
    /// What each source's disk held when the copying began.
    copies: BTreeMap<NodeId, Backup>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Closing { until: Micros },
    Deciding { at: Micros },
    Switching,
}

impl World<'_> {
    pub(super) fn begin_recuts(&mut self) {
        self.recuts.left_in_phase = MOST_IN_A_PHASE;
        self.recuts.begin_at = self.now + self.random(Purpose::Recut, 0).between(0, self.fault_phase.lasts / 3);
        if self.has_recuts && !std::mem::replace(&mut self.recuts.is_stepping, true) {
            self.schedule(self.now, Event::Recut);
        }
    }

    pub(super) fn step_recuts(&mut self) {
        let random = &mut self.random(Purpose::Recut, 0);
        match self.recuts.under_way.as_ref().map(|it| it.stage) {
            None if self.in_fault_phase && self.recuts.left_in_phase > 0 && self.now >= self.recuts.begin_at => {
                self.plan_recut(random)
            }
            Some(Stage::Closing { until }) => self.gather_votes(random, until),
            Some(Stage::Deciding { at }) if self.now >= at && (random.chance(0.85) || !self.has_recuts) => {
                self.commit_recut()
            }
            Some(Stage::Deciding { at }) if self.now >= at => self.end_recut(random, "aborted after its votes"),
            Some(Stage::Switching) => self.switch_machines(random),
            None | Some(Stage::Deciding { .. }) => {}
        }
        self.nodes().for_each(|node| self.tell_of_the_map(random, node));
        self.recuts.is_stepping = self.in_fault_phase
            || self.recuts.under_way.is_some()
            || self.nodes().any(|node| self.is_behind_the_map(node));
        if self.recuts.is_stepping {
            self.schedule(self.now + random.between(STEP / 4, 2 * STEP), Event::Recut);
        }
    }

    /// What keeps the last recut from being over, for the nodes that can be reached.
    pub(super) fn unfinished_recut(&self) -> Option<String> {
        let undecided = self.recuts.under_way.as_ref().filter(|it| it.stage != Stage::Switching);
        let behind = self.nodes().find(|node| !self.isolated.contains(node) && self.is_behind_the_map(*node));
        let behind = behind.map(|node| format!("node {node} is at {:?}", self.recut_state(node)));
        undecided.map(|it| format!("recut {} is not decided", it.recut.attempt)).or(behind)
    }

    fn is_behind_the_map(&self, node: NodeId) -> bool {
        self.recuts.attempts > 0
            && (self.machines[node as usize].layout.version < self.layout.version
                || !matches!(self.recut_state(node), Some(RecutState::Open | RecutState::Refused { .. })))
    }

    /// The replica of a shard in this node's family that shares its machine.
    pub(super) fn kin_of(&self, node: NodeId, shard: Shard) -> NodeId {
        let (own, index) = self.layout.shard_and_index(node).expect("it is a replica");
        let Some(UnderWay { recut, .. }) = self.recuts.under_way.as_ref().filter(|_| shard != own) else { return node };
        let machine = (0..).find(|&machine| recut.index_in(own, machine) == index).expect("every replica has an heir");
        self.layout.replicas(shard)[recut.index_in(shard, machine)]
    }

    /// The shards whose replicas on one machine stand or fall together, because a recut's votes have joined them.
    pub(super) fn family_of(&self, shard: Shard) -> Option<Vec<Shard>> {
        let UnderWay { recut, stage, .. } = self.recuts.under_way.as_ref()?;
        let family = Vec::from_iter(recut.sources.iter().copied().chain(self.heirs_of(recut)));
        (!matches!(stage, Stage::Closing { .. }) && family.contains(&shard)).then_some(family)
    }

    fn heirs_of(&self, recut: &Recut) -> impl Iterator<Item = Shard> {
        self.layout.shards().filter(move |&shard| self.layout.recut_that_made(shard) == Some(recut))
    }

    fn recut_state(&self, node: NodeId) -> Option<RecutState> {
        let machine = &self.machines[node as usize];
        Some(machine.node.as_ref().filter(|_| machine.paused_until <= self.now)?.recut_state())
    }

    fn is_reached(&self, random: &mut Random, node: NodeId) -> bool {
        !self.isolated.contains(&node) && (!self.in_fault_phase || random.chance(self.recuts.reach))
    }

    fn tell_of_the_map(&mut self, random: &mut Random, node: NodeId) {
        let (Some(state), is_reached) = (self.recut_state(node), self.is_reached(random, node)) else { return };
        let machine = &self.machines[node as usize];
        let shown =
            machine.node.as_ref().and_then(|it| it.newer_layout()).map(|peer| &self.machines[peer as usize].layout);
        let layout =
            Some(&self.layout).filter(|_| is_reached).or(shown).filter(|it| it.version > machine.layout.version);
        if let Some(layout) = layout.cloned() {
            self.machines[node as usize].layout = layout.clone();
            self.handle(node, Input::Layout(layout));
        } else if is_reached && matches!(state, RecutState::Closing | RecutState::Prepared(_)) {
            self.handle(node, Input::Reopen { attempt: self.recuts.decided });
        }
    }

    fn plan_recut(&mut self, random: &mut Random) {
        let all = Vec::from_iter(self.layout.shards());
        let Some(tier) = (!all.is_empty()).then(|| random.pick(&all).tier) else { return };
        let shards = Vec::from_iter(all.into_iter().filter(|shard| shard.tier == tier));
        let count = random.pick(&[1, 2, 2, MOST_SHARDS]).min(shards.len());
        let sources = &shards[random.below(shards.len() - count + 1)..][..count];
        let heirs = random.pick(if sources.len() == 1 { &[1, 2, 2, 3] } else { &[1, 1, 1, 3] });
        let heirs = heirs.min((MOST_SHARDS + sources.len()).saturating_sub(shards.len()).max(1));
        let groups = random.pick(&[1, 1, 2, 3]);
        self.begin_recut(random, sources, heirs, groups);
    }

    /// Splits a shard in two, outside any fault phase.
    pub(super) fn split(&mut self, random: &mut Random, shard: Shard) {
        (self.recuts.left_in_phase, self.recuts.is_stepping) = (1, true);
        self.begin_recut(random, &[shard], 2, self.layout.groups(shard).count());
        self.schedule(self.now, Event::Recut);
    }

    fn begin_recut(&mut self, random: &mut Random, sources: &[Shard], heirs: usize, groups: usize) {
        self.recuts.attempts += 1;
        let recut = self.layout.plan_recut(self.recuts.attempts, sources, heirs, groups);
        let mut recut = recut.expect("the sources are adjacent, and have partitions enough");
        let (ordering, replicas) = (&mut self.random(Purpose::Recut, 1), recut.heirs[0].replicas.len());
        if sources.len() > 1 && ordering.chance(0.3) {
            let rotated = |by: usize| Vec::from_iter((0..replicas).map(|index| (index + by) % replicas));
            recut.orders = sources.iter().map(|_| rotated(ordering.below(replicas))).collect();
        }
        self.remark(format!("RECUT begins: {recut:?}"));
        let copies =
            self.replicas_of_all(sources).into_iter().map(|node| (node, self.machines[node as usize].disk.backup()));
        let stage = Stage::Closing { until: self.now + random.between(300 * MILLISECOND, 1500 * MILLISECOND) };
        self.recuts.under_way = Some(UnderWay { recut, stage, copies: copies.collect() });
        self.recuts.reach = random.pick(&[0.03, 0.3, 1.0]);
        for node in self.replicas_of_all(sources) {
            if self.recut_state(node).is_some() && random.chance(0.5) {
                self.handle(node, Input::Checkpoint);
            }
        }
    }

    pub(super) fn replicas_of_all(&self, shards: &[Shard]) -> Vec<NodeId> {
        shards.iter().flat_map(|&shard| self.layout.replicas(shard)).copied().collect()
    }

    fn recut(&self) -> Recut {
        self.recuts.under_way.as_ref().expect("a recut is under way").recut.clone()
    }

    fn gather_votes(&mut self, random: &mut Random, until: Micros) {
        let mut recut = self.recut();
        let replicas = self.replicas_of_all(&recut.sources);
        let vote_of = |node| match self.recut_state(node) {
            Some(RecutState::Prepared(vote))
                if !self.isolated.contains(&node) && !self.unmounted.contains_key(&node) =>
            {
                Some(vote)
            }
            _ => None,
        };
        if recut.decide(&self.layout, vote_of) {
            // Only replicas that have caught up vote.
            self.recovery.retain(|shard, _| !recut.sources.contains(shard));
            let under_way = self.recuts.under_way.as_mut().expect("a recut is under way");
            (under_way.recut, under_way.stage) =
                (recut, Stage::Deciding { at: self.now + random.span(MILLISECOND, SECOND) });
        } else if self.now >= until {
            self.end_recut(random, "aborted for want of votes");
        } else {
            for node in replicas {
                if self.recut_state(node).is_some() && !self.isolated.contains(&node) && random.chance(0.6) {
                    self.handle(node, Input::Close { attempt: recut.attempt });
                }
            }
        }
    }

    fn end_recut(&mut self, random: &mut Random, how: &str) {
        self.remark(format!("RECUT {} is {how}", self.recuts.attempts));
        self.counts.add(format!("recut: {how}"), 1);
        (self.recuts.under_way, self.recuts.decided) = (None, self.recuts.attempts);
        self.recuts.begin_at = self.now + random.span(10 * MILLISECOND, self.fault_phase.lasts.max(SECOND) / 2);
        // Groups stand still until their replicas have heard.
        self.fair_from = self.fair_from.max(self.now + (2.0 * STEP as f64 / self.recuts.reach) as Micros);
    }

    fn commit_recut(&mut self) {
        let recut = self.recut();
        let layout = Arc::new(self.layout.after(&recut).expect("it was planned on this layout"));
        self.layout = layout.clone();
        self.recuts.under_way.iter_mut().for_each(|it| it.stage = Stage::Switching);
        self.recuts.left_in_phase -= 1;
        self.remark(format!("RECUT {} is committed", recut.attempt));
        self.counts.add(if recut.sources.len() > 1 { "recut: merges" } else { "recut: splits" }, 1);
        self.machines.extend((self.machines.len()..layout.nodes).map(|node| Machine::absent(node as NodeId, &layout)));
        for heir in Vec::from_iter(self.heirs_of(&recut)) {
            for (index, &node) in layout.replicas(heir).iter().enumerate() {
                let sources = recut.sources_at(&layout, index);
                let is_with_sources =
                    |nodes: &std::collections::BTreeSet<NodeId>| sources.iter().any(|it| nodes.contains(it));
                let sides = self.barriers.iter_mut().flat_map(|barrier| [&mut barrier.from, &mut barrier.to]);
                sides
                    .chain([&mut self.isolated])
                    .filter(|side| is_with_sources(side))
                    .for_each(|side| _ = side.insert(node));
                if self.recovery.values().any(|it| matches!(it, Recovery::BadDisk(bad) if sources.contains(bad))) {
                    self.recovery.insert(heir, Recovery::BadDisk(node));
                }
            }
            self.doubts.inherit(heir, &recut.sources);
        }
        self.recovery.retain(|shard, _| !recut.sources.contains(shard));
        self.follow_workflows_to_heirs();
    }

    /// Each machine builds its heirs once all of its sources have retired, after a delay in which it may crash.
    fn switch_machines(&mut self, random: &mut Random) {
        let (recut, layout, mut is_over) = (self.recut(), self.layout.clone(), true);
        for index in 0..recut.heirs[0].replicas.len() {
            let sources = recut.sources_at(&layout, index);
            if !self.machines[sources[0] as usize].exists {
                continue;
            }
            let states = Vec::from_iter(sources.iter().map(|&node| self.recut_state(node)));
            let is_fit = states.iter().all(|it| matches!(it, Some(RecutState::Retired { .. })));
            match (is_fit || states.contains(&Some(RecutState::Unfit))) && random.chance(0.3) {
                true => self.switch_machine(random, &layout, &sources, index, is_fit),
                false => is_over = false,
            }
        }
        if is_over {
            self.end_recut(random, "over");
        }
    }

    fn switch_machine(&mut self, random: &mut Random, layout: &Layout, sources: &[NodeId], index: usize, is_fit: bool) {
        self.counts.add(if is_fit { "recut: machines switched" } else { "recut: machines whose heirs began blank" }, 1);
        for node in self.recut().heirs.iter().map(|heir| heir.replicas[index]) {
            self.remark(format!("node {node} is built from {:?}", if is_fit { sources } else { &[] }));
            let copies = &self.recuts.under_way.as_ref().expect("a recut is under way").copies;
            let disks = Vec::from_iter(sources.iter().map(|it| (&copies[it], &self.machines[*it as usize].disk)));
            let mut heir =
                Machine::heir(node, &self.layout, self.now, sources.iter().map(|&it| &self.machines[it as usize]));
            heir.disk =
                if is_fit { Disk::of_heir(layout, node, &self.scenario.tuning, &disks) } else { Disk::default() };
            self.schedule(self.now + random.span(MILLISECOND, 200 * MILLISECOND), Event::Restart(heir.process));
            self.machines[node as usize] = heir;
            if !is_fit {
                self.recovery.insert(layout.shard_and_index(node).expect("it is an heir").0, Recovery::BadDisk(node));
            }
        }
        for &source in sources {
            self.crash(random, source);
            self.machines[source as usize].exists = false;
        }
    }
}
