//! A seeded simulation of the agents, with machines that stop, fill, lose their disks and ledgers, and have the wrong binaries.
//!
//! The decisions are the agents' own code: the agreement, the wishes, the planner's turns and the fate of leftovers. What
//! carries them out is a model (`agents`), and so are the nodes (`nodes`). `SEEDS=N` runs more seeds, and `SEED=S` one.
//!
//! No two maps may have one version, and each acknowledged key must stay in some folder. In the end one machine fails for good,
//! and `scale` must still lead to a healthy cluster.

mod agents;
mod nodes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use becalm_cluster::{Cluster, Duty, Generation, Map, Tier};
use becalm_node::{Layout, NodeId, Partition, TierId};
use becalm_operate::place::{Ports, parse_machines, place};
use fastrand::Rng;

use crate::agreement::{Acceptor, Motion};
use crate::plan::tests::{list, wish};
use crate::plan::turn::Timers;
use crate::plan::{self, Wish};

const MACHINES: usize = 9;
const ROUNDS_WITH_FAULTS: usize = 300;
const MOST_ROUNDS_TO_HEAL: usize = 1000;

type Key = (TierId, Partition, usize);

#[derive(Clone, Debug, Default)]
struct Folder {
    generation: Generation,
    /// A blank folder has none.
    founding: Option<u64>,
    keys: BTreeSet<Key>,
}

#[derive(Default)]
struct Host {
    is_off: bool,
    has_no_agent: bool,
    is_full: bool,
    has_old_binaries: bool,
    /// The endpoints on which other programs listen.
    taken: BTreeSet<String>,
    map: Option<Map>,
    is_unsaved: bool,
    ledger: (String, Acceptor),
    /// An earlier map and ledger, to which the disk may be reverted.
    snapshot: Option<(Option<Map>, (String, Acceptor))>,
    timers: Timers,
    running: BTreeSet<(NodeId, Generation)>,
    folders: BTreeMap<NodeId, Folder>,
    staged: BTreeMap<(NodeId, Generation), Folder>,
    kept: Vec<Folder>,
}

struct World {
    rng: Rng,
    file: Cluster,
    zones: usize,
    hosts: BTreeMap<String, Host>,
    /// All that any agent has learnt, which the nodes tell each other, and its layout.
    latest: Map,
    layout: Layout,
    /// Each version, without its verdicts.
    agreed: BTreeMap<u64, Map>,
    /// Motions that have yet to reach a voter.
    late: Vec<(String, Motion)>,
    /// How rarely a message is lost.
    one_lost_in: Option<u8>,
    now: Instant,
    acknowledged: BTreeSet<Key>,
    /// The keys whose loss an operator has accepted. They must still be in some folder.
    given_up: BTreeSet<Key>,
    last_hindrance: String,
}

#[test]
fn no_key_is_lost_and_health_can_be_reached_whatever_befalls_the_machines() {
    let number = |name| std::env::var(name).ok().map(|text| text.parse().unwrap());
    for seed in number("SEED").map_or(0..number("SEEDS").unwrap_or(40), |seed| seed..seed + 1) {
        println!("seed {seed}");
        let mut world = World::new(seed);
        world.suffer();
        world.heal();
    }
}

#[test]
fn a_staged_copy_is_kept_if_two_disks_of_its_shard_are_lost() {
    World::new(803).suffer();
}

impl Host {
    fn answers(&self) -> bool {
        !self.is_off && !self.has_no_agent
    }

    fn cut_power(&mut self) {
        (self.is_off, self.running, self.timers) = (true, BTreeSet::new(), Timers::default());
    }

    fn repair(&mut self) {
        (self.is_off, self.has_no_agent, self.is_full, self.has_old_binaries) = Default::default();
    }

    fn keys(&self) -> impl Iterator<Item = &Key> {
        self.folders.values().chain(self.staged.values()).chain(&self.kept).flat_map(|folder| &folder.keys)
    }
}

impl World {
    fn new(seed: u64) -> World {
        let mut rng = Rng::with_seed(seed);
        let (replicas, zones) = rng.choice([(3, 3), (3, 4), (3, MACHINES), (5, MACHINES)]).unwrap();
        let (roles, ports) = ([("store", replicas), ("ledger", 3)], Ports { first: 7000, http: 8080 });
        let machines = parse_machines(&list(0..rng.usize(replicas..=6), zones)).unwrap();
        let mut file =
            Cluster { name: "test".into(), machines, groups: Some(3), trust_network: true, ..Cluster::default() };
        place(&mut file, &roles, &Tier::all(&roles, []).unwrap(), &[], None, ports).unwrap();
        let mut map = Map::of_the_file(&file, file.layout(&roles).unwrap());
        map.members.iter_mut().for_each(|member| member.ledger = Some(member.machine.name.clone()));
        (map.version, map.replace_after) = (map.version + 1, 20);
        let one_lost_in = Some(rng.u8(3..10));
        let host = |name: String| {
            let replicas = map.nodes.iter().zip(0..).filter(|(node, _)| node.has_disk() && node.machine == name);
            let folders = replicas.map(|(_, id)| (id, Folder { founding: Some(0), ..Folder::default() })).collect();
            let (map, ledger) = (map.member(&name).map(|_| map.clone()), (name.clone(), Acceptor::default()));
            (name, Host { map, ledger, folders, ..Host::default() })
        };
        World {
            rng,
            file,
            zones,
            hosts: (0..MACHINES).map(|number| host(format!("m{number}"))).collect(),
            layout: map.layout(),
            latest: map,
            agreed: BTreeMap::new(),
            late: Vec::new(),
            one_lost_in,
            now: Instant::now(),
            acknowledged: BTreeSet::new(),
            given_up: BTreeSet::new(),
            last_hindrance: String::new(),
        }
    }

    fn suffer(&mut self) {
        let (rarity, duration) = (self.rng.u8(1..12), self.rng.u8(3..30));
        for _ in 0..ROUNDS_WITH_FAULTS {
            if self.rng.u8(..rarity) == 0 {
                self.inject_a_fault();
            }
            self.hosts.values_mut().filter(|_| self.rng.u8(..duration) == 0).for_each(Host::repair);
            match self.rng.u8(..40) {
                0 => self.cancel(),
                1..4 => _ = self.scale_to_any_list(None),
                4..8 => self.force_recoveries(),
                _ => self.deliver_a_late_motion(),
            }
            self.round();
        }
    }

    fn inject_a_fault(&mut self) {
        let name = self.rng.choice(plan::hosts(&self.latest)).unwrap().name;
        let elsewhere = self.hosts.iter().filter(|(other, _)| **other != name).flat_map(|(_, host)| host.keys());
        let is_dispensable = BTreeSet::from_iter(elsewhere).len() == self.acknowledged.len();
        let (host, fault, nonce) =
            (self.hosts.get_mut(&name).unwrap(), self.rng.u8(..16), self.rng.u64(..).to_string());
        println!("fault {fault} at {name}");
        match fault {
            0..3 => host.cut_power(),
            3 => (host.has_no_agent, host.timers) = (true, Timers::default()),
            4 => host.is_full = true,
            5 => host.has_old_binaries = true,
            6 => host.taken.extend((0..3).map(|_| format!("{name}.example:{}", self.rng.u16(7000..7020)))),
            7 => host.ledger = (nonce, Acceptor::default()),
            8 | 9 if is_dispensable => *host = Host { ledger: (nonce, Acceptor::default()), ..Host::default() },
            10 | 11 => self.take_snapshots(),
            12 | 13 => self.revert_ledger(&name, &nonce),
            14 => self.lose_the_data_of_all_that_run(),
            _ => self.vote_in_two_halves(&name, &nonce),
        }
    }

    /// Only the keys on machines that are off outlast this, and some of those machines have been replaced.
    fn lose_the_data_of_all_that_run(&mut self) {
        for host in self.hosts.values_mut() {
            host.staged.clear();
            if !host.is_off {
                (host.folders, host.running) = Default::default();
            }
        }
        self.acknowledged = self.hosts.values().flat_map(Host::keys).copied().collect();
    }

    fn take_snapshots(&mut self) {
        self.hosts.values_mut().for_each(|host| host.snapshot = Some((host.map.clone(), host.ledger.clone())));
    }

    /// Puts two edits of one version to two halves of the voters. One machine is in both, and is reverted between them.
    fn vote_in_two_halves(&mut self, name: &str, nonce: &str) {
        self.take_snapshots();
        let (base, one_lost_in) = (self.latest.clone(), self.one_lost_in.take());
        for half in 0..2 {
            for (voter, index) in plan::voters(&base).iter().filter(|voter| voter.name != name).zip(0..) {
                self.hosts.get_mut(&voter.name).unwrap().has_no_agent = index % 2 != half;
            }
            self.propose(&base, Map { replace_after: 20 + half, ..base.clone() }, "an edit by half of the voters");
            self.revert_ledger(name, &format!("{nonce}-{half}"));
        }
        self.one_lost_in = one_lost_in;
    }

    /// Every machine gets a turn, and some seconds pass.
    fn round(&mut self) {
        let mut names = Vec::from_iter(self.hosts.keys().cloned());
        self.rng.shuffle(&mut names);
        for name in &names {
            if self.hosts[name].answers() && !self.is_lost() {
                self.tend(name);
                self.plan(name);
            }
        }
        self.write_a_key();
        self.replicate();
        self.now += Duration::from_secs(self.rng.u64(1..8));
        let stored = BTreeSet::from_iter(self.hosts.values().flat_map(Host::keys));
        assert_eq!(self.acknowledged.iter().find(|key| !stored.contains(key)), None, "a key is in no folder");
    }

    fn is_lost(&mut self) -> bool {
        self.one_lost_in.is_some_and(|many| self.rng.u8(..many) == 0)
    }

    fn heal(&mut self) {
        println!("the faults end");
        self.one_lost_in = None;
        self.hosts.values_mut().for_each(|host| (host.repair(), host.taken.clear()).0);
        self.run_until("every copy and every vote is back", |world| {
            world.force_recoveries();
            let mut voters = world.latest.members.iter().filter(|member| member.duty == Duty::Serving);
            voters.all(|it| it.ledger.as_ref() == Some(&world.hosts[&it.machine.name].ledger.0)) && world.is_healthy()
        });
        self.run_until("the change ends by itself", |world| !world.latest.is_changing());
        // The last fault may fall in the middle of a change.
        self.scale_to_any_list(None);
        (0..self.rng.u8(..20)).for_each(|_| self.round());
        self.run_until("every copy is back", |world| world.is_healthy());

        let name = self.rng.choice(plan::hosts(&self.latest)).unwrap().name;
        let (host, fault) = (self.hosts.get_mut(&name).unwrap(), self.rng.u8(..3));
        println!("last fault {fault} at {name}");
        match fault {
            0 => host.cut_power(),
            1 => host.is_full = true,
            _ => (host.has_old_binaries, host.running) = (true, BTreeSet::new()),
        }
        (0..self.rng.u8(..10)).for_each(|_| self.round());
        self.run_until("a list without that machine is accepted", |world| {
            world.cancel();
            world.scale_to_any_list(Some(&name))
        });
        self.run_until("the change ends", |world| !world.latest.is_changing() && world.is_healthy());
        assert!(self.latest.nodes.iter().all(|node| node.is_retired || node.machine != name));
        let unserved = self.acknowledged.difference(&self.given_up).find(|key| !self.is_served(key));
        assert_eq!(unserved, None, "a key is at no replica");
    }

    fn run_until(&mut self, aim: &str, mut is_reached: impl FnMut(&mut World) -> bool) {
        let was_reached = (0..MOST_ROUNDS_TO_HEAL).any(|_| is_reached(self) || (self.round(), false).1);
        assert!(was_reached, "it never comes about that {aim}: {}; {:?}", self.last_hindrance, self.latest.moves);
    }

    /// Does what `becalm scale` does with some list of machines, and returns whether that has become the goal.
    fn scale_to_any_list(&mut self, left_out: Option<&String>) -> bool {
        let is_listed = |name: String| self.hosts[&name].answers() && Some(&name) != left_out;
        let mut numbers = Vec::from_iter((0..MACHINES).filter(|number| is_listed(format!("m{number}"))));
        self.rng.shuffle(&mut numbers);
        let mut spares = numbers.split_off(self.rng.usize(3..8).min(numbers.len()));
        spares.retain(|number| plan::voters(&self.latest).iter().all(|voter| voter.name != format!("m{number}")));
        let text = list(numbers, self.zones) + &list(spares, self.zones).replace('\n', " spare\n");
        let wish = Wish { shards: vec![(None, self.rng.usize(1..4))], ..wish(&text) };
        let Ok(mut wished) = wish.apply(&self.latest).map_err(|why| println!("refused: {why:#}")) else { return false };
        self.survey(&mut wished.clone()).note_ledgers(&mut wished);
        self.propose(&self.latest.clone(), wished, &format!("scale to {text:?}"))
    }

    fn cancel(&mut self) {
        let mut cancelled = self.latest.clone();
        if cancelled.is_changing() {
            plan::cancel(&mut cancelled);
            self.propose(&self.latest.clone(), cancelled, "cancel");
        }
    }
}
