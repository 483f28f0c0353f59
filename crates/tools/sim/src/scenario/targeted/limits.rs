//! A theme that takes keys as far past their limits as they can go.

use becalm_node::{MILLISECOND, Micros, NodeId, SECOND, Shard, TableKind};

use super::Builder;
use crate::scenario::{Damage, FaultKind, Treatment, Victim};

impl Builder<'_> {
    /// The replicas of a state with a limit are reached one at a time, so that each fills its keys with facts of its own.
    /// Meanwhile leaders are killed, whose merges are then inherited, and disks are lost with facts that no other had.
    pub(super) fn race_for_the_last_places(&mut self) {
        self.requests(SECOND, 4 * SECOND, Some(120));
        if self.random.chance(0.5) {
            self.fair_weather();
        }
        let busy = self.fault_phase.lasts;
        self.fault_phase.lasts += 3 * SECOND;
        let from = match self.random.below(3) {
            0 => self.inherit_merges(busy / 2),
            1 => self.find_room_together((busy / 2).min(SECOND)),
            _ => 0,
        };
        for shard in self.shards.clone() {
            if self.has_a_limit(shard) {
                self.reach_one_at_a_time(shard, from, busy);
            }
            for _ in 0..self.random.below(3) {
                let (at, lasts) = (self.random.between(from, busy), self.random.span(MILLISECOND, SECOND));
                self.add(at, lasts, FaultKind::Crash(Victim::Leader(shard)));
            }
        }
        self.read_again(busy, 3 * SECOND);
    }

    /// Every merge that begins before the moment `told` hears then that its key has room, so that they all race.
    fn find_room_together(&mut self, told: Micros) -> Micros {
        let everyone = Vec::from_iter(0..self.scenario.machines as NodeId);
        for shard in self.shards.clone().into_iter().filter(|&shard| self.has_a_limit(shard)).collect::<Vec<_>>() {
            let replicas = self.scenario.layout.replicas(shard);
            let from = Vec::from_iter(everyone.iter().copied().filter(|it| !replicas.contains(it)));
            for &node in replicas {
                let (victim, from, treatment) = (Victim::Node(node), from.clone(), Treatment::Hold);
                self.add(0, told, FaultKind::Isolate { victim, from, outward: true, inward: false, treatment });
            }
        }
        told + 50 * MILLISECOND
    }

    /// Workflows check for room in keys that no gateway can reach, and all hear at the moment `told` that there is some.
    /// Their merges are lost, and their leaders are killed. Returns the time at which the keys can be reached again.
    fn inherit_merges(&mut self, told: Micros) -> Micros {
        let (killed, back) = (told + 100 * MILLISECOND, told + 200 * MILLISECOND);
        for shard in self.shards.clone() {
            if !self.has_a_limit(shard) {
                self.add(killed, MILLISECOND, FaultKind::Crash(Victim::Leader(shard)));
                continue;
            }
            let replicas = self.scenario.layout.replicas(shard);
            let others = Vec::from_iter((0..self.scenario.machines as NodeId).filter(|it| !replicas.contains(it)));
            let gateways = self.scenario.http_nodes_outside(replicas);
            for &node in replicas {
                let barrier = |from: &[NodeId], outward: bool, treatment| FaultKind::Isolate {
                    victim: Victim::Node(node),
                    from: from.to_vec(),
                    outward,
                    inward: !outward,
                    treatment,
                };
                self.add(0, told, barrier(&gateways, false, Treatment::Drop));
                self.add(0, told, barrier(&others, true, Treatment::Hold));
                self.add(told, back - told, barrier(&others, false, Treatment::Drop));
            }
        }
        back
    }

    fn has_a_limit(&self, shard: Shard) -> bool {
        let mut tables = self.scenario.variant.schema.tables.iter();
        tables.any(|table| {
            self.scenario.layout.hosts(shard, table.role) && matches!(table.kind, TableKind::Lattice { limit: Some(_) })
        })
    }

    /// After each has had its turn, the replicas are together again for a while, and one of them may lose its disk.
    fn reach_one_at_a_time(&mut self, shard: Shard, mut at: Micros, until: Micros) {
        let mut replicas = self.scenario.layout.replicas(shard).to_vec();
        let everyone: Vec<_> = (0..self.scenario.machines as NodeId).collect();
        while at < until {
            replicas.sort_by_cached_key(|_| self.random.seed());
            for &reached in &replicas {
                let lasts = self.random.span(50 * MILLISECOND, 400 * MILLISECOND);
                for &node in replicas.iter().filter(|&&node| node != reached) {
                    let (victim, from) = (Victim::Node(node), everyone.clone());
                    let treatment = self.random.pick(&[Treatment::Drop, Treatment::Drop, Treatment::Hold]);
                    self.add(at, lasts, FaultKind::Isolate { victim, from, outward: true, inward: true, treatment });
                }
                at += lasts;
                if at >= until {
                    break;
                }
            }
            if self.random.chance(0.5) {
                let victim = Victim::Node(self.random.pick(&replicas));
                self.add(at, MILLISECOND, FaultKind::BadDisk { victim, damage: Damage::Empty, restored: false });
            }
            at += self.random.span(10 * MILLISECOND, SECOND);
        }
    }
}
