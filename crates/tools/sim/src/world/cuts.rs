//! Takes backups amid the faults, and goes on from some of them.
//!
//! A backup should be what a power cut would have left, had it struck each node as that heard of the cut. So when a cut is to be
//! restored, the history is kept from all that a node does after hearing of it. As the cut closes, every node is stopped, and
//! every disk is replaced by its image or by a blank one. The run then goes on, and the oracle judges it as one whole.

use std::collections::BTreeMap;

use becalm_node::{ClosedCut, CutPoint, MILLISECOND, Micros, NodeId, SECOND, Time};

use super::disk::{Backup, Disk};
use super::inject::Recovery;
use super::network::Barrier;
use super::{Event, Purpose, World};
use crate::Violation;
use crate::history::Process;
use crate::random::Random;
use crate::scenario::Treatment;

/// The most restores in one run, since each takes seconds in which little else can happen.
const MOST_RESTORES: usize = 2;

#[derive(Default)]
pub struct Cuts {
    attempt: Option<Attempt>,
    restores: usize,
    /// No packet from before the last restore reaches the restored cluster.
    pub restored_at: Option<Micros>,
}

struct Attempt {
    opener: Process,
    began: Micros,
    /// The highest number of any cut before it.
    after: u64,
    is_to_be_restored: bool,
    images: BTreeMap<NodeId, (Process, CutPoint, Backup)>,
    /// How many traces have been left out of the history.
    left_out: u64,
}

impl World<'_> {
    /// Each cut begins just as some request does, so that it meets work in flight.
    pub(super) fn schedule_cuts(&mut self) {
        let random = &mut self.random(Purpose::Cut, 0);
        let is_wanted = self.has_backups && std::ptr::eq(self.fault_phase, &self.scenario.fault_phase);
        for request in self.fault_phase.requests.iter().filter(|_| is_wanted) {
            if random.chance(0.2) {
                let lead = random.span(100, 100 * MILLISECOND);
                self.schedule((self.now + request.at + random.between(0, 2 * lead)).saturating_sub(lead), Event::Cut);
            }
        }
    }

    pub(super) fn open_cut(&mut self) {
        let random = &mut self.random(Purpose::Cut, 1);
        let replicas = self.layout.shards().flat_map(|shard| self.layout.replicas(shard));
        let id = *random.pick(&Vec::from_iter(replicas));
        if self.cuts.attempt.as_ref().is_some_and(|it| self.now < it.began + 4 * SECOND) || !self.in_fault_phase {
            return;
        }
        self.give_up_cut();
        let after = self.nodes().map(|node| self.cut_at(node).0).max().unwrap_or(0);
        let machine = &mut self.machines[id as usize];
        // A recording of a process's memory has only its inputs.
        let is_able = machine.paused_until <= self.now && machine.recording.is_none();
        let Some(node) = machine.node.as_mut().filter(|_| is_able) else { return };
        node.open_cut(Time(machine.clock.read(self.now)));
        let (opener, (images, left_out)) = (machine.process, Default::default());
        let is_to_be_restored =
            self.cuts.restores < MOST_RESTORES && random.chance(0.5) && !self.failed_cuts.contains(&self.now);
        self.cuts.attempt = Some(Attempt { opener, began: self.now, after, is_to_be_restored, images, left_out });
        self.remark(format!("node {id} is told to open a cut"));
        self.wake(id, self.now);
    }

    /// The number of the latest cut that a node has heard of, and whether that is open.
    pub(super) fn cut_at(&self, id: NodeId) -> (u64, bool) {
        self.machines[id as usize].node.as_ref().map_or((0, false), |node| node.latest_cut())
    }

    /// Is called before a node's effects are performed, since those may be answers that a cut has withheld.
    pub(super) fn watch_cut(&mut self, id: NodeId) {
        let Some(Attempt { opener, after, .. }) = self.cuts.attempt else { return };
        let machine = &self.machines[opener.node as usize];
        let outcome = machine.node.as_ref().filter(|_| machine.process == opener).map(|it| it.cut_outcome().cloned());
        match (outcome, self.cut_at(id)) {
            (Some(Some(Ok(cut))), _) => self.finish_cut(&cut),
            (Some(None), (number, is_open)) if is_open || number <= after => {}
            _ => self.give_up_cut(),
        }
    }

    /// Pins a replica's image, if it has just heard of the cut. A fault may then follow, to make the cut spread unevenly.
    pub(super) fn pin_for_cut(&mut self, id: NodeId) {
        let (random, machine) = (&mut self.random(Purpose::Cut, 2 + u64::from(id)), &mut self.machines[id as usize]);
        let point = machine.node.as_mut().and_then(|node| node.take_cut_point());
        let Some((point, attempt)) = point.zip(self.cuts.attempt.as_mut()) else { return };
        let image = machine.disk.image(point.position);
        attempt.images.insert(id, (machine.process, point, image));
        let until = self.fault_phase_ends.min(self.now + random.span(10 * MILLISECOND, 450 * MILLISECOND));
        if self.in_fault_phase && attempt.opener.node == id && random.chance(0.7) {
            let to = self.nodes().filter(|_| random.chance(0.7)).collect();
            self.barriers.push(Barrier { from: [id].into(), to, treatment: Treatment::Hold, until });
            self.fair_from = self.fair_from.max(until);
        } else if self.in_fault_phase && random.chance(0.05) {
            self.remark(format!("FAULT: node {id} crashes at its point of the cut"));
            self.counts.add("backup: crashes at a point", 1);
            self.fair_from = self.fair_from.max(until + self.fault_phase.profile.start_latency);
            self.crash_until(random, id, until);
        }
    }

    /// Whether what a node is doing now must be left out of the history.
    pub(super) fn is_after_cut(&mut self, id: NodeId) -> bool {
        let (number, is_open) = self.cut_at(id);
        let attempt = self.cuts.attempt.as_mut().filter(|it| it.is_to_be_restored && is_open && number > it.after);
        attempt.map(|it| it.left_out += 1).is_some()
    }

    /// Nothing shows beforehand that a cut will fail. If the history has a gap by then, the run ends, and must be begun again.
    fn give_up_cut(&mut self) {
        if let Some(attempt) = self.cuts.attempt.take().filter(|it| it.left_out > 0) {
            self.failed_cuts.push(attempt.began);
            self.violation = Some(Violation::new("a run is begun again", "its cut has failed"));
        }
    }

    fn finish_cut(&mut self, cut: &ClosedCut) {
        let random = &mut self.random(Purpose::Cut, 1);
        let attempt = self.cuts.attempt.as_mut().expect("a cut is under way");
        let (mut images, is_to_be_restored) = (std::mem::take(&mut attempt.images), attempt.is_to_be_restored);
        // A replica may also die while its image is being copied.
        images.retain(|&id, (process, ..)| self.machines[id as usize].process == *process && random.chance(0.9));
        images.retain(|&id, (_, point, _)| {
            self.machines[id as usize].node.as_ref().is_none_or(|node| !node.has_given_up(point))
        });
        let points = images.iter().map(|(&id, (_, point, _))| (id, point.clone())).collect();
        let chosen = cut.choose(&self.layout, &points);
        self.counts.add(if chosen.is_ok() { "backup: taken" } else { "backup: cuts that lacked a majority" }, 1);
        match chosen {
            Ok(chosen) if is_to_be_restored && self.can_afford_a_restore() => {
                images.retain(|id, _| chosen.contains(id));
                self.restore(random, images.into_iter().map(|(id, (.., image))| (id, image)).collect())
            }
            _ => self.give_up_cut(),
        }
    }

    /// The world cannot call off a fault that outlasts the phase, a volume that is to be mounted again, or a recut.
    fn can_afford_a_restore(&self) -> bool {
        let is_recutting =
            self.unfinished_recut().is_some() || self.layout.shards().any(|it| self.family_of(it).is_some());
        self.in_fault_phase && self.isolated.is_empty() && self.unmounted.is_empty() && !is_recutting
    }

    fn restore(&mut self, random: &mut Random, mut images: BTreeMap<NodeId, Backup>) {
        let left_out = self.cuts.attempt.take().map_or(0, |it| it.left_out);
        self.remark(format!("the cluster is restored from the images of {:?}", images.keys()));
        self.counts.add("backup: restored", 1);
        self.counts.add("backup: traces that a restore forgot", left_out);
        (self.cuts.restores, self.cuts.restored_at) = (self.cuts.restores + 1, Some(self.now));
        let until = self.fault_phase_ends.min(self.now + 100 * MILLISECOND).max(self.now + 1);
        self.fair_from = self.fair_from.max(until + self.fault_phase.profile.start_latency);
        for id in self.nodes() {
            let back = random.between(self.now + 1, until);
            self.crash_until(random, id, back);
            let is_blank = self.layout.shard_and_index(id).is_some() && !images.contains_key(&id);
            self.counts.add("backup: replicas that were restored blank", is_blank.into());
            let disk = &mut self.machines[id as usize].disk;
            *disk = Disk::default();
            disk.restore(images.remove(&id).unwrap_or_default());
        }
        // The restored cluster refuses every older disk.
        self.backups.clear();
        for shard in Vec::from_iter(self.layout.shards()) {
            self.recovery.insert(shard, Recovery::AnchorsLost);
        }
    }
}
