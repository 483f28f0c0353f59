//! Machines that stall, and links that are slow, under a steady load. Each of three machines has a gateway, and a replica of
//! one shard that has every role and three groups.

use becalm_node::{Distance, Input, MILLISECOND, Micros, Near, NodeId, SECOND};

use crate::cells::tell;
use crate::cluster::{Cluster, GATE, SETS};

const STEP: Micros = 2 * MILLISECOND;
const GATEWAYS: [NodeId; 3] = [3, 4, 5];
const NODES: [NodeId; 6] = [0, 1, 2, 3, 4, 5];

#[derive(Clone, Copy, Debug)]
enum Machine {
    Well,
    /// It stops for this percentage of the time, in slots of 6 ms that are drawn at random.
    Stalls(u64),
    /// Each of its packets, in either direction, takes this many milliseconds.
    SlowLink(Micros),
    /// Each iteration of its replica takes this many milliseconds, all of them of that node's own work.
    Works(Micros),
    /// Its replica answers at once, but has just been short of time, and goes on working for all of it.
    Busy,
    /// It is as busy as that, and has a slow link of 10 ms.
    BusyAndLate,
    CutOff,
}
use Machine::*;

struct Cell {
    cluster: Cluster,
    /// Each packet that is on its way, and when it arrives.
    packets: Vec<(Micros, NodeId, NodeId, Vec<u8>)>,
    has_load: bool,
}

fn machine_of(node: NodeId) -> usize {
    node as usize % 3
}

impl Cell {
    fn new() -> Cell {
        let mut cluster = crate::shared_nodes::shared_by_groups(3);
        GATEWAYS.into_iter().for_each(|gateway| cluster.start(gateway));
        for node in NODES {
            let is_here = NODES.map(|other| machine_of(other) == machine_of(node));
            let near = Near(is_here.map(|is_here| if is_here { Distance::SameMachine } else { Distance::Far }).into());
            tell(&mut cluster, node, |node| node.set_near(near));
        }
        cluster.wait(3 * SECOND);
        cluster.kill(GATE);
        let mut cell = Cell { cluster, packets: Vec::new(), has_load: true };
        assert_eq!(cell.after(1, [Well; 3]), [1; 3]);
        cell
    }

    /// Runs for so many seconds, and returns how many groups each replica then leads.
    fn after(&mut self, seconds: u64, machines: [Machine; 3]) -> [usize; 3] {
        self.after_span(seconds * SECOND, machines)
    }

    fn after_span(&mut self, span: Micros, machines: [Machine; 3]) -> [usize; 3] {
        let is_stopped = |node: NodeId, now: Micros| match machines[machine_of(node)] {
            Stalls(percent) => {
                let slot = now / (6 * MILLISECOND);
                xxhash_rust::xxh3::xxh3_64_with_seed(&slot.to_le_bytes(), machine_of(node) as u64) % 100 < percent
            }
            Works(length) => SETS.contains(&node) && !(now / STEP).is_multiple_of(length * MILLISECOND / STEP),
            _ => false,
        };
        let cluster = &mut self.cluster;
        cluster.disconnect(&NODES, &NODES);
        for step in 0..span / STEP {
            cluster.now += STEP;
            let now = cluster.now;
            for node in NODES.into_iter().filter(|&node| !is_stopped(node, now)) {
                match machines[machine_of(node)] {
                    _ if self.has_load && GATEWAYS.contains(&node) => {
                        cluster.send_to(node, if step % 2 == 0 { "add the-key a" } else { "read the-key" });
                    }
                    Works(length) => tell(cluster, node, |node| node.report_delay(length * MILLISECOND)),
                    Busy if step < 150 => tell(cluster, node, |node| node.report_iteration(10 * STEP, STEP)),
                    Busy | BusyAndLate => tell(cluster, node, |node| node.report_delay(STEP)),
                    _ => {}
                }
                cluster.flush(node);
            }
            loop {
                cluster.drain();
                for (from, to, packet) in cluster.lost.drain(..) {
                    let ends = [from, to].map(|node| machines[machine_of(node)]);
                    let delay = |it| match it {
                        SlowLink(delay) => delay * MILLISECOND,
                        BusyAndLate => 10 * MILLISECOND,
                        _ => 0,
                    };
                    match machine_of(from) == machine_of(to) {
                        true => self.packets.push((now, from, to, packet)),
                        false if matches!(ends, [CutOff, _] | [_, CutOff]) => {}
                        false => self.packets.push((now + delay(ends[0]).max(delay(ends[1])), from, to, packet)),
                    }
                }
                let due = Vec::from_iter(self.packets.extract_if(.., |it| it.0 <= now && !is_stopped(it.2, now)));
                if due.is_empty() {
                    break;
                }
                due.iter().for_each(|(_, from, to, bytes)| cluster.input(*to, Input::Packet { from: *from, bytes }));
            }
        }
        SETS.map(|node| cluster.status(node).leads.len())
    }

    fn lagging(&self) -> [bool; 3] {
        SETS.map(|node| self.cluster.figure(node, "lags") == 1)
    }

    fn weights(&mut self) -> [u8; 3] {
        GATEWAYS.map(|gateway| {
            let mut weight = 0;
            tell(&mut self.cluster, gateway, |node| weight = node.weight());
            weight
        })
    }

    fn of_gateways(&self, counter: &str) -> u64 {
        GATEWAYS.iter().map(|&gateway| self.cluster.figure(gateway, counter)).sum()
    }

    fn terms(&self) -> [becalm_node::Term; 3] {
        SETS.map(|node| self.cluster.status(node).highest_term)
    }
}

#[test]
fn a_slow_replica_gives_up_its_group_and_gets_it_back_only_after_a_long_time_without_trouble() {
    for trouble in [Stalls(70), SlowLink(10)] {
        let mut cell = Cell::new();
        let terms = cell.terms();
        assert_eq!(cell.after_span(300 * MILLISECOND, [Well, trouble, Well]), [1; 3], "{trouble:?}");
        assert_eq!((cell.after(2, [Well; 3]), cell.terms()), ([1; 3], terms), "{trouble:?}");
        let mut cell = Cell::new();
        assert_eq!(cell.after(1, [Well, trouble, Well])[1], 0, "{trouble:?}");
        assert_eq!(cell.after(2, [Well, trouble, Well])[1], 0, "{trouble:?}");
        assert_eq!(cell.lagging(), [false, true, false]);
        assert_eq!(cell.of_gateways("refused") + cell.of_gateways("unknown"), 0);
        cell.has_load = false;
        assert_eq!(cell.after(24, [Well; 3])[1], 0, "{trouble:?}");
        assert_eq!(cell.after(6, [Well; 3]), [1; 3], "{trouble:?}");
    }
}

#[test]
fn a_second_of_trouble_moves_no_group_while_no_peer_has_time_for_it() {
    for trouble in [Stalls(70), SlowLink(10)] {
        let mut cell = Cell::new();
        cell.after(1, [Busy, Well, Busy]);
        assert_eq!(cell.after(1, [Busy, trouble, Busy]), [1; 3], "{trouble:?}");
        assert_eq!(cell.lagging(), [false; 3], "{trouble:?}");
        assert_eq!(cell.after(2, [Busy, trouble, Busy])[1], 0, "{trouble:?}");
    }
}

#[test]
fn a_replica_that_works_as_hard_as_its_busy_peers_keeps_its_group_although_it_is_late() {
    let mut cell = Cell::new();
    cell.after(1, [Busy; 3]);
    let terms = cell.terms();
    assert_eq!((cell.after(6, [Busy, BusyAndLate, Busy]), cell.terms()), ([1; 3], terms));
    assert_eq!(cell.after(2, [Well, BusyAndLate, Well])[1], 0, "peers that have time take it");
}

#[test]
fn a_group_comes_back_soon_from_a_peer_that_is_short_of_time_and_later_after_each_relapse() {
    let mut cell = Cell::new();
    let waits = [(); 3].map(|()| {
        assert_eq!(cell.after(10, [Busy, Stalls(70), Busy])[1], 0);
        (1..25).find(|_| cell.after(1, [Busy, Well, Busy]) == [1; 3]).expect("it comes back")
    });
    assert!(waits[0] <= 4 && waits[0] < waits[1] && waits[1] < waits[2], "{waits:?}");
}

#[test]
fn a_group_goes_to_the_peer_that_has_time() {
    assert_eq!(Cell::new().after(3, [Well, Stalls(70), Busy]), [2, 0, 1]);
    assert_eq!(Cell::new().after(3, [Busy, Stalls(70), Well]), [1, 0, 2]);
}

#[test]
fn two_replicas_that_seem_behind_by_turns_are_each_spared_only_once_for_a_short_trouble() {
    let mut cell = Cell::new();
    let mut after_a_turn_of = |slow: usize| {
        cell.after_span(800 * MILLISECOND, std::array::from_fn(|at| if at == slow { SlowLink(10) } else { Well }));
        let lagging = cell.lagging();
        cell.after(2, [Well; 3]);
        lagging
    };
    assert_eq!([0, 1].map(&mut after_a_turn_of), [[true, false, false], [false, true, false]]);
    (0..14).for_each(|turn| assert_eq!(after_a_turn_of(turn % 2), [false; 3], "turn {turn}"));
    cell.after(3, [SlowLink(10), Well, Well]);
    assert_eq!(cell.lagging(), [true, false, false], "a trouble that lasts still counts");
}

#[test]
fn one_stall_of_a_second_spares_no_replica() {
    let mut cell = Cell::new();
    cell.after(1, [Well, Stalls(100), Well]);
    assert_eq!(cell.after(4, [Well; 3]), [1; 3]);
    assert_eq!((cell.lagging(), cell.weights()), ([false; 3], [100; 3]));
}

#[test]
fn a_replica_that_goes_on_lagging_with_no_load_stays_without_its_group() {
    let mut cell = Cell::new();
    assert_eq!(cell.after(3, [Well, SlowLink(10), Well])[1], 0);
    cell.has_load = false;
    assert_eq!(cell.after(40, [Well, SlowLink(10), Well])[1], 0);
}

#[test]
fn a_replica_that_lags_gets_every_write_and_no_read_even_from_its_own_machine() {
    let mut cell = Cell::new();
    cell.after(3, [Well, SlowLink(10), Well]);
    let done = |cell: &Cell| ["merges", "duplicate_merges", "reads"].map(|name| cell.cluster.figure(SETS[1], name));
    let before = done(&cell);
    cell.after(1, [Well, SlowLink(10), Well]);
    let [merges, duplicates, reads] = std::array::from_fn(|at| done(&cell)[at] - before[at]);
    assert!(merges + duplicates >= 740 && reads == 0, "{merges} merges, {duplicates} duplicates and {reads} reads");
}

#[test]
fn no_leader_moves_while_all_are_well_or_equally_slow_or_one_is_only_busy() {
    for machines in [[Well; 3], [Stalls(70); 3], [SlowLink(30); 3], [Works(20), Well, Well]] {
        let mut cell = Cell::new();
        let terms = cell.terms();
        assert_eq!(cell.after(6, machines), [1; 3], "{machines:?}");
        assert_eq!((cell.terms(), cell.lagging(), cell.weights()), (terms, [false; 3], [100; 3]), "{machines:?}");
    }
}

#[test]
fn peers_that_are_only_a_little_slow_relieve_a_replica_that_is_far_slower() {
    assert_eq!(Cell::new().after(3, [Stalls(90), Stalls(30), Stalls(30)])[0], 0);
}

#[test]
fn a_busy_replica_is_not_left_with_the_groups_of_two_that_lag() {
    let mut cell = Cell::new();
    assert_eq!(cell.after(3, [Well, Stalls(70), Busy])[1], 0);
    assert_eq!(cell.after(6, [Stalls(70), Stalls(70), Busy]), [1; 3]);
    assert_eq!(cell.after(6, [Well, Well, Busy]), [1; 3], "the last to recover is not spared for that");
}

#[test]
fn a_replica_leads_the_groups_of_two_that_lag_for_as_long_as_it_has_time() {
    let mut cell = Cell::new();
    assert_eq!(cell.after(4, [Stalls(70), Stalls(70), Well]), [0, 0, 3]);
    assert_eq!((cell.lagging(), cell.weights()), ([false; 3], [100; 3]), "both are still read from");
    cell.after(1, [Stalls(70), Stalls(70), Works(10)]);
    assert_eq!(cell.after(6, [Stalls(70), Stalls(70), Busy]), [1; 3]);
    assert_eq!(cell.after(6, [Stalls(70), Stalls(70), Well]), [0, 0, 3]);
    cell.has_load = false;
    assert_eq!(cell.after(30, [Well; 3]), [1; 3]);
}

#[test]
fn a_replica_that_has_recovered_makes_way_for_the_next_that_lags() {
    let mut cell = Cell::new();
    assert_eq!(cell.after(3, [Well, Stalls(70), Well])[1], 0);
    assert_eq!(cell.after(4, [Stalls(70), Well, Well])[0], 0);
    assert_eq!(cell.lagging(), [true, false, false]);
}

#[test]
fn with_a_zone_cut_off_a_gateway_is_the_witness_of_the_two_that_are_left() {
    let mut cell = Cell::new();
    cell.after(1, [Well, Well, Busy]);
    assert_eq!(cell.after(6, [Stalls(70), Stalls(70), Busy]), [1; 3]);
    assert_eq!(cell.after(8, [CutOff, Stalls(70), Well]), [0, 0, 3]);
}

#[test]
fn a_group_that_is_slow_wherever_it_is_led_moves_less_and_less_often() {
    let (mut cell, mut moves) = (Cell::new(), Vec::new());
    let mut leader = 0;
    for second in 0..120 {
        cell.after(1, std::array::from_fn(|at| if at == leader { SlowLink(10) } else { Well }));
        let now_leading = SETS.iter().position(|&node| cell.cluster.status(node).leads.contains(&0)).unwrap_or(leader);
        moves.extend((std::mem::replace(&mut leader, now_leading) != now_leading).then_some(second));
    }
    let late = moves.iter().filter(|&&second| second >= 60).count();
    assert!(moves.len() >= 3 && late <= 3, "{moves:?}");
}

#[test]
fn a_gateway_loses_its_weight_with_its_machine_and_gets_it_back_with_no_traffic() {
    for trouble in [Stalls(70), SlowLink(10)] {
        let mut cell = Cell::new();
        cell.after(4, [Well, trouble, Well]);
        assert_eq!(cell.weights(), [100, 1, 100], "{trouble:?}");
        cell.has_load = false;
        cell.after(10, [Well, trouble, Well]);
        assert_eq!(cell.weights(), [100, 1, 100], "{trouble:?}");
        cell.after(2, [CutOff, Well, Well]);
        assert_eq!(cell.weights()[1..], [50, 100], "{trouble:?}");
        cell.after(30, [Well; 3]);
        assert_eq!(cell.weights(), [100; 3], "{trouble:?}");
    }
}

#[test]
fn distance_alone_causes_no_hedges() {
    let mut cell = Cell::new();
    cell.after(2, [SlowLink(30); 3]);
    let resends = cell.of_gateways("resends");
    cell.after(2, [SlowLink(30); 3]);
    assert_eq!(cell.of_gateways("resends"), resends);
}

#[test]
fn a_round_trip_of_several_timeouts_soon_causes_no_resends() {
    let mut cell = Cell::new();
    cell.after(3, [SlowLink(130); 3]);
    let resends = cell.of_gateways("resends");
    cell.after(3, [SlowLink(130); 3]);
    assert_eq!(cell.of_gateways("resends"), resends);
}
