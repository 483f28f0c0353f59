//! The course of a [test of ends](crate::scenario::Ends), once the peak has been measured.

use std::collections::BTreeSet;

use becalm_node::{Input, MILLISECOND, Micros, NodeId, SECOND};

use super::network::{Barrier, Links};
use super::{Purpose, World};
use crate::Violation;
use crate::scenario::{BriefFault, Ends, Treatment};

/// A real link's rate, in bytes a second.
const LINK_RATE: u64 = 125_000_000;
/// A fault is renewed this often.
const STEP: Micros = 10 * MILLISECOND;
const STUTTERS_EVERY: Micros = 60 * MILLISECOND;
const SLOW_SYNC: Micros = 200 * MILLISECOND;
const SLOW_HOP: Micros = 150 * MILLISECOND;

impl World<'_> {
    pub(super) fn lay_links(&mut self, round_trip: Micros, slowdown: u64) {
        self.links = Some(Links::new(round_trip / 2, LINK_RATE / slowdown));
    }

    /// Runs from the first open-loop request to the last. Returns a line on the replicas for each second.
    pub(super) fn run_ends(&mut self, ends: Ends) -> Result<Vec<String>, Violation> {
        let (during, mut lines) = (ends.during(), Vec::new());
        self.fair_from = self.now + ends.after().start;
        for at in (0..ends.lasts()).step_by(STEP as usize) {
            if during.contains(&at) {
                self.keep_up_fault(ends.fault, at - during.start, self.now + during.end - at);
            } else if ends.fault == BriefFault::ColdStart && at + SECOND / 2 == during.start {
                self.replicas().into_iter().for_each(|node| self.handle(node, Input::Checkpoint));
            }
            let is_slow = ends.fault == BriefFault::SlowNetwork && during.contains(&at);
            self.links.iter_mut().for_each(|it| it.hop = ends.round_trip / 2 + if is_slow { SLOW_HOP } else { 0 });
            self.advance(STEP)?;
            if (at + STEP).is_multiple_of(SECOND) {
                lines.push(self.describe_replicas());
            }
        }
        Ok(lines)
    }

    fn replicas(&self) -> Vec<NodeId> {
        self.nodes().filter(|&node| self.layout.shard_and_index(node).is_some()).collect()
    }

    /// Runs at each step of the fault, which began so long `ago`.
    fn keep_up_fault(&mut self, fault: BriefFault, ago: Micros, until: Micros) {
        let (now, first, random) = (self.now, &self.scenario.layout, &mut self.random(Purpose::Fault, 0));
        let firsts = first.shards().filter(|shard| shard.index == 0);
        let shard = firsts.max_by_key(|&shard| first.groups(shard).count()).expect("the program has a role");
        let victim = first.replicas(shard)[0];
        match fault {
            BriefFault::Stutter if ago.is_multiple_of(STUTTERS_EVERY) => {
                self.machines[victim as usize].paused_until = now + STUTTERS_EVERY * 5 / 6
            }
            BriefFault::SlowDisk | BriefFault::SlowDisks if ago.is_multiple_of(SLOW_SYNC) => {
                let slow = if fault == BriefFault::SlowDisk { vec![victim] } else { self.replicas() };
                slow.into_iter().for_each(|node| self.machines[node as usize].stalled_until = now + SLOW_SYNC);
            }
            _ if ago > 0 => {}
            BriefFault::CutZone => {
                let is_in_zone = |&node: &NodeId| first.shard_and_index(node).map_or(node as usize % 3, |it| it.1) == 0;
                let (zone, rest): (BTreeSet<_>, BTreeSet<_>) = self.nodes().partition(is_in_zone);
                let sides = [(zone.clone(), rest.clone()), (rest, zone)];
                self.barriers.extend(sides.map(|(from, to)| Barrier { from, to, treatment: Treatment::Drop, until }));
            }
            BriefFault::Stall => self.machines.iter_mut().for_each(|machine| machine.paused_until = until),
            BriefFault::Election => {
                self.crash_until(random, victim, until);
                self.hint(random, victim);
            }
            BriefFault::ColdStart => self.replicas().into_iter().for_each(|node| self.crash_until(random, node, until)),
            BriefFault::Split => self.split(random, shard),
            _ => {}
        }
    }

    /// For each replica: how busy it has been since the last call, how many groups it leads, and a `*` if it is spared.
    fn describe_replicas(&mut self) -> String {
        let mut words = Vec::new();
        for node in self.replicas() {
            let percent = 100 * std::mem::take(&mut self.cpu(node).worked) / SECOND;
            let status = self.status(node).map(|it| (it.leads.len(), it.gauges.contains(&("lags".into(), 1))));
            let (leads, is_spared) = status.unwrap_or_default();
            words.push(format!("{percent:3}%:{leads}{}", if is_spared { '*' } else { ' ' }));
        }
        words.concat()
    }
}
