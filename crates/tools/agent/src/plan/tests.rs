//! Plans and replacements, on maps that no cluster runs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use becalm_cluster::{Cluster, Deployed, Duty, Map, Standing, Tier, Verdict};
use becalm_node::Layout;
use becalm_operate::place::{Ports, place};

use super::replacement::replace_the_dead;
use super::*;
use crate::messages::{Report, Space, Stamp};

const ROLES: [(&str, usize); 2] = [("store", 3), ("ledger", 3)];

pub fn list(machines: impl IntoIterator<Item = usize>, zones: usize) -> String {
    machines.into_iter().map(|number| format!("m{number}.example z{}\n", number % zones)).collect()
}

fn cluster(machines: usize, zones: usize, shards: usize) -> Cluster {
    let counts = ROLES.map(|(role, replicas)| (role.to_owned(), replicas * shards));
    cluster_on(&list(0..machines, zones), &Tier::all(&ROLES, []).unwrap(), &counts)
}

fn cluster_on(list: &str, tiers: &[Tier], counts: &[(String, usize)]) -> Cluster {
    let machines = parse_list(list).unwrap().into_iter().map(|it| it.0).collect();
    let mut cluster =
        Cluster { name: "test".into(), machines, groups: Some(3), trust_network: true, ..Cluster::default() };
    place(&mut cluster, &ROLES, tiers, counts, None, Ports { first: 7000, http: 8080 }).unwrap();
    cluster
}

pub fn founded(machines: usize, zones: usize, shards: usize) -> Map {
    map_of(&cluster(machines, zones, shards))
}

fn map_of(cluster: &Cluster) -> Map {
    let mut map = Map::of_the_file(cluster, cluster.layout(&ROLES).unwrap());
    map.members.iter_mut().for_each(|member| member.ledger = Some(member.machine.name.clone()));
    Map { version: map.version + 1, ..map }
}

pub fn wish(list: &str) -> Wish {
    Wish { machines: Some(parse_list(list).unwrap()), ..Wish::default() }
}

/// Takes one step at a time, and checks after each that every shard is in three zones and no port is used twice.
fn carry_out(mut map: Map) -> Map {
    while map.goal.is_some() {
        next_steps(&map).unwrap()[0].begin(&mut map).unwrap();
        map.moves.iter_mut().for_each(|open| open.verdict = Some(Verdict::Moved));
        record_verdicts(&mut map);
        map.recut.clone().into_iter().for_each(|open| commit_recut(&mut map, open.recut));
        let (cluster, layout) = (cluster(3, 3, 1).following(map.clone().into()).unwrap(), map.layout());
        for shard in layout.shards() {
            let zones = layout.replicas(shard).iter().map(|&id| &cluster.machine_of(&cluster.nodes[id as usize]).zone);
            assert_eq!(BTreeSet::from_iter(zones).len(), 3);
        }
    }
    map
}

fn replicas_by_machine(map: &Map) -> BTreeMap<&str, usize> {
    let mut counts = BTreeMap::new();
    map.nodes.iter().filter(|node| node.keeps_data()).for_each(|node| *counts.entry(&*node.machine).or_default() += 1);
    counts
}

#[test]
fn a_cluster_grows_and_shrinks_evenly_with_every_key_in_three_zones_throughout() {
    for zones in [3, 100] {
        let mut map = founded(3, zones, 1);
        for machines in [0..12, 0..9, 3..18, 15..21, 0..3] {
            let wish = wish(&list(machines.clone(), zones));
            map = carry_out(wish.apply(&map).unwrap());
            assert_eq!(Vec::from_iter(replicas_by_machine(&map).into_values()), vec![2; machines.len()]);
            assert_eq!(map.with_duty(Duty::Serving).count(), machines.len());
            assert_eq!(wish.apply(&map).unwrap(), map, "the same wish again changes nothing");
        }
    }
}

#[test]
fn any_list_of_machines_in_three_zones_can_be_reached_from_any_other() {
    for (zones, shards, from, to) in
        (3..9).flat_map(|from| (3..12).flat_map(move |to| [(3, 1, from, to), (100, 2, from, to)]))
    {
        let map = carry_out(wish(&list(1..=to, zones)).apply(&founded(from, zones, shards)).unwrap());
        assert!(map.nodes.iter().all(|node| node.is_retired || node.machine != "m0"));
        assert_eq!(replicas_by_machine(&carry_out(wish(&list(0..3, zones)).apply(&map).unwrap())).len(), 3);
    }
}

/// Machines in three zones, of which each three have so many cores.
fn with_cores(cells: &[usize]) -> String {
    (0..3 * cells.len())
        .map(|number| format!("m{number}.example z{} cores={}\n", number % 3, cells[number / 3]))
        .collect()
}

fn founded_on(list: &str) -> Map {
    map_of(&cluster_on(list, &Tier::all(&ROLES, ["store+ledger"]).unwrap(), &[]))
}

/// The machine and the role of each node, in order.
fn shape(map: &Map) -> Vec<[&String; 2]> {
    let mut nodes = Vec::from_iter(map.nodes.iter().filter(|it| !it.is_retired).map(|it| [&it.machine, &it.role]));
    nodes.sort();
    nodes
}

/// How many different sets of machines have a shard.
fn cells(map: &Map) -> usize {
    let layout = map.layout();
    BTreeSet::from_iter(layout.shards().map(|it| BTreeSet::from_iter(machines_of(map, layout.replicas(it))))).len()
}

#[test]
fn a_scaled_cluster_has_the_shape_of_one_that_was_founded_on_its_machines() {
    let lists = [&[8][..], &[8; 4], &[8; 3], &[16], &[16, 8], &[4; 5]].map(with_cores);
    for (from, to) in lists.iter().flat_map(|from| lists.iter().map(move |to| (from, to))) {
        let scaled = carry_out(wish(to).apply(&founded_on(from)).unwrap());
        assert_eq!(shape(&scaled), shape(&founded_on(to)), "from\n{from}to\n{to}");
        assert!(cells(&scaled) <= cells(&founded_on(to)).max(cells(&founded_on(from))), "from\n{from}to\n{to}");
        assert_eq!(wish(to).apply(&scaled).unwrap(), scaled);
    }
}

#[test]
fn a_machine_that_gives_away_most_of_its_data_splits_one_shard_at_a_time() {
    let steps = Forecast::of(&wish(&with_cores(&[8; 4])).apply(&founded_on(&with_cores(&[8]))).unwrap()).unwrap().steps;
    let (mut shards, mut most) = (4, 0);
    for step in &steps {
        shards += 3 * usize::from(step.ends_with("into 4"));
        shards -= usize::from(step.contains("from m0 "));
        most = most.max(shards);
    }
    assert!(shards == 4 && most <= 7, "{steps:#?}");
}

#[test]
fn a_machine_that_takes_in_the_data_of_others_gathers_one_merge_at_a_time() {
    let steps = Forecast::of(&wish(&with_cores(&[8])).apply(&founded_on(&with_cores(&[8; 4]))).unwrap()).unwrap().steps;
    for gathered in steps.split(|step| step.starts_with("merge")) {
        let arrivals = |machine| gathered.iter().filter(|step| step.ends_with(machine)).count();
        assert!(["to m0", "to m1", "to m2"].into_iter().all(|machine| arrivals(machine) <= 4), "{steps:#?}");
    }
}

#[test]
fn the_shards_of_different_machines_are_copied_side_by_side_and_committed_in_turn() {
    let mut map =
        Wish { shards: vec![(None, 12)], ..Wish::default() }.apply(&founded_on(&with_cores(&[4, 4, 4]))).unwrap();
    next_steps(&map).unwrap().iter().for_each(|step| step.begin(&mut map).unwrap());
    let planned = Vec::from_iter(map.open_recuts().flat_map(|open| open.nodes.clone()));
    let machines =
        |open: &becalm_cluster::OpenRecut| BTreeSet::from_iter(open.nodes.iter().map(|it| it.machine.clone()));
    assert_eq!(map.open_recuts().flat_map(machines).count(), 9, "each machine takes part in one");
    assert_eq!(BTreeSet::from_iter(planned.iter().map(|node| &node.machine)).len(), 9);
    let first_id = map.nodes.len();
    for left in (0..3).rev() {
        let open = map.recut.clone().unwrap();
        let ids = Vec::from_iter(open.recut.heirs.iter().flat_map(|heir| heir.replicas.clone()));
        commit_recut(&mut map, open.recut);
        assert!(ids.iter().map(|&id| &map.nodes[id as usize]).eq(&open.nodes));
        assert_eq!(map.open_recuts().count(), left);
    }
    assert_eq!(map.nodes[first_id..], planned);
}

#[test]
fn naming_a_spare_moves_no_gateway_and_no_replica() {
    let mut lopsided = founded(3, 3, 1);
    let gateways = lopsided.nodes.iter_mut().filter(|node| node.is_gateway());
    gateways.for_each(|gateway| gateway.machine = "m0".into());
    for (map, machines) in [(lopsided, 3), (founded_on(&with_cores(&[16, 8])), 6)] {
        assert_eq!(wish(&(list(0..machines, 3) + "a z0 spare")).apply(&map).unwrap().goal, None);
    }
}

#[test]
fn shards_that_were_founded_on_the_same_machines_in_other_orders_are_merged_where_they_are() {
    let map = Wish { shards: vec![(None, 1)], ..Wish::default() }.apply(&founded(3, 3, 3)).unwrap();
    assert_eq!(Forecast::of(&map).unwrap().steps, ["merge 3 shards of store", "merge 3 shards of ledger"]);
    let map = carry_out(map);
    for estate in map.recuts.iter().flat_map(|recut| crate::heirs::Estate::all(&map, recut)) {
        assert_eq!(BTreeSet::from_iter(machines_of(&map, &[estate.sources, estate.heirs].concat())).len(), 1);
    }
}

#[test]
fn a_plan_with_too_few_machines_or_zones_or_with_no_shard_is_refused() {
    let refusal = |wish: Wish| wish.apply(&founded(6, 3, 2)).unwrap_err().to_string();
    assert!(refusal(wish(&list(0..2, 3))).contains("needs as many machines"));
    assert!(refusal(wish("")).contains("needs as many machines"));
    assert!(refusal(wish(&list([0, 1, 3, 4], 3))).contains("fewer zones"));
    assert!(refusal(Wish { shards: vec![(None, 0)], ..Wish::default() }).contains("1 to 128 shards"));
    assert!(refusal(Wish { shards: vec![(Some("x".into()), 1)], ..Wish::default() }).contains("no role `x`"));
}

#[test]
fn a_plan_that_would_fill_a_disk_is_refused() {
    let map = Wish { shards: vec![(None, 2)], ..Wish::default() }.apply(&founded(3, 3, 1)).unwrap();
    let check = |free, size| {
        let space = Space { free, total: 1000 << 20, replicas: [(0, size)].into() };
        let spaces = BTreeMap::from([("m0".to_owned(), space)]);
        Forecast::of(&map).unwrap().check_space(&Forecast::densities(&map, &spaces), &spaces, 40 << 20)
    };
    // A tenth must stay free; or what four replicas keep for their checkpoints and compactions, up to half of the disk.
    for (size, needed) in [(10, 110), (50, 240), (400, 900)] {
        assert!(check((needed - 1) << 20, size << 20).unwrap_err().to_string().contains("fill the disk of m0"));
        check(needed << 20, size << 20).unwrap();
    }
}

#[test]
fn a_list_with_a_byte_order_mark_and_carriage_returns_is_read_as_a_clean_one() {
    let clean = parse_list("a z1\nb z2 spare\nc spare\n").unwrap();
    assert_eq!(parse_list("\u{feff}a z1\r\nb z2 spare # new\r\nc spare\r\n\r\n").unwrap(), clean);
    assert_eq!(Vec::from_iter(clean.iter().map(|it| it.1)), [Duty::Serving, Duty::Spare, Duty::Spare]);
    assert!(parse_list("a\n\na b c").unwrap_err().to_string().contains("line 3"));
}

pub struct AllFit;

impl Inspector for AllFit {
    fn would_run(&self, _: &Machine, _: &Map, _: u32) -> anyhow::Result<Deployed> {
        Ok(Deployed::default())
    }

    fn runs(&self, _: u32) -> Option<Deployed> {
        Some(Deployed::default())
    }

    fn space(&self, _: &Machine) -> anyhow::Result<Space> {
        Ok(Space::default())
    }

    fn taken(&self, _: &Machine, _: Vec<Port>) -> anyhow::Result<Vec<Port>> {
        Ok(Vec::new())
    }
}

/// No gateway answers. The spare and all replicas but one have the old keys, and that one has the `other` keys.
struct Witnesses<'a> {
    map: &'a Map,
    other: &'static str,
}

fn with_keys(keys: &str) -> Deployed {
    Deployed { settings: [("keys".into(), keys.into())].into(), ..Deployed::default() }
}

impl Inspector for Witnesses<'_> {
    fn would_run(&self, _: &Machine, map: &Map, id: u32) -> anyhow::Result<Deployed> {
        Ok(map.nodes[id as usize].http.map_or_else(Deployed::default, |_| with_keys("old")))
    }

    fn runs(&self, id: u32) -> Option<Deployed> {
        let last = self.map.nodes.iter().rposition(|node| node.keeps_data());
        let keys = if last == Some(id as usize) { self.other } else { "old" };
        self.map.nodes[id as usize].keeps_data().then(|| with_keys(keys))
    }

    fn space(&self, host: &Machine) -> anyhow::Result<Space> {
        AllFit.space(host)
    }

    fn taken(&self, host: &Machine, ports: Vec<Port>) -> anyhow::Result<Vec<Port>> {
        AllFit.taken(host, ports)
    }
}

#[test]
fn with_no_gateway_left_a_spare_needs_the_keys_of_every_replica() {
    let map = &with_spares(3, "a z0 spare\n");
    let check = |other| Fitness { inspector: &Witnesses { map, other }, memory: 0 }.check_spare(map, "a");
    check("old").unwrap();
    assert!(format!("{:#}", check("new").unwrap_err()).contains("another value of the setting `keys`"));
}

/// What the planner does when these agents have been silent for so many seconds, and the nodes of these machines are down.
fn after_silence(map: &mut Map, agents: &[&str], seconds: u64, down: &[&str]) -> Result<Option<String>, String> {
    after_silence_beside(Standing::default(), map, agents, seconds, down)
}

/// Each replica that runs is ready, and otherwise stands as `others` says.
fn after_silence_beside(
    others: Standing,
    map: &mut Map,
    agents: &[&str],
    seconds: u64,
    down: &[&str],
) -> Result<Option<String>, String> {
    let (layout, is_down) = (map.layout(), |id: &u32| down.contains(&&*map.nodes[*id as usize].machine));
    let standing = |id| {
        let peers = layout.shard_and_index(id).map_or(&[][..], |(shard, _)| layout.replicas(shard));
        (id, Standing { is_ready: true, lagging: peers.iter().copied().filter(is_down).collect(), ..others.clone() })
    };
    let nodes = (0..map.nodes.len() as u32).filter(|id| !is_down(id)).map(standing).collect();
    let report = Report { stamp: Stamp::of(Some(map)), is_tidy: true, nodes, ..Report::default() };
    let answer = |name: &str| if agents.contains(&name) { Err(anyhow::anyhow!("silent")) } else { Ok(report.clone()) };
    let survey = Survey(hosts(map).into_iter().map(|host| (host.name.clone(), answer(&host.name))).collect());
    let (silences, before) =
        (agents.iter().map(|it| (it.to_string(), Duration::from_secs(seconds))).collect(), map.clone());
    let outcome = replace_the_dead(map, &survey, &silences, Fitness { inspector: &AllFit, memory: 0 })
        .map_err(|error| format!("{error:#}"));
    assert_eq!(*map == before, !matches!(outcome, Ok(Some(_))));
    outcome
}

fn with_spares(machines: usize, spares: &str) -> Map {
    wish(&(list(0..machines, 3) + spares)).apply(&founded(machines, 3, machines / 3)).map(carry_out).unwrap()
}

#[test]
fn a_spare_of_its_zone_replaces_a_machine_that_has_been_dead_for_five_minutes() {
    let mut map = with_spares(3, "a z0 spare\nb z1 spare\n");
    assert_eq!(after_silence(&mut map, &["m1"], 299, &["m1"]), Ok(None));
    assert_eq!(after_silence(&mut map, &["m1"], 300, &["m1"]), Ok(Some("the spare `b` replaces `m1`".into())));
    assert_eq!(replicas_by_machine(&map), [("b", 2), ("m0", 2), ("m2", 2)].into());
    assert!(map.nodes.iter().all(|node| (node.machine == "b") != node.generation.is_of_the_file()));
}

#[test]
fn the_dead_source_of_a_cancelled_move_can_be_removed_and_until_then_its_verdict_is_awaited() {
    let mut map = wish(&list([0, 2, 4], 3)).apply(&founded(3, 3, 1)).unwrap();
    while map.moves.is_empty() {
        next_steps(&map).unwrap()[0].begin(&mut map).unwrap();
    }
    cancel(&mut map);
    assert_eq!(Wish::default().apply(&map).unwrap().moves, map.moves);
    let mut map = wish(&list([0, 2, 4], 3)).apply(&map).unwrap();
    assert!(after_silence(&mut map, &["m1"], 10, &["m1"]).unwrap().is_some() && map.moves.is_empty());
    assert_eq!(replicas_by_machine(&carry_out(map)), [("m0", 2), ("m2", 2), ("m4", 2)].into());
}

#[test]
fn two_dead_machines_of_a_shard_of_five_can_be_removed_and_three_cannot() {
    let (roles, machines) = ([("store", 5)], becalm_operate::place::parse_machines(&list(0..5, 5)).unwrap());
    let mut five = Cluster { machines, nodes: Vec::new(), ..cluster(3, 3, 1) };
    place(&mut five, &roles, &Tier::all(&roles, []).unwrap(), &[], None, Ports { first: 7000, http: 8080 }).unwrap();
    let map = Map::of_the_file(&five, five.layout(&roles).unwrap());
    let mut map = wish(&list([0, 1, 2, 8, 9], 5)).apply(&map).unwrap();
    assert!(after_silence(&mut map, &["m3", "m4"], 10, &["m2", "m3", "m4"]).unwrap_err().contains("not replaced"));
    after_silence(&mut map, &["m3", "m4"], 10, &["m3", "m4"]).unwrap();
    // The first blank replica cannot catch up without every peer.
    after_silence(&mut map, &["m3"], 10, &["m3", "m9"]).unwrap();
    assert_eq!(Vec::from_iter(replicas_by_machine(&map).into_keys()), ["m0", "m1", "m2", "m8", "m9"]);
}

#[test]
fn no_zone_gets_a_majority_of_a_shard_of_five() {
    let (roles, machines) = ([("store", 5)], parse_list(&list(0..5, 3)).unwrap().into_iter().map(|it| it.0).collect());
    let mut five = Cluster { machines, nodes: Vec::new(), ..cluster(3, 3, 1) };
    place(&mut five, &roles, &Tier::all(&roles, []).unwrap(), &[], None, Ports { first: 7000, http: 8080 }).unwrap();
    let map = Map::of_the_file(&five, five.layout(&roles).unwrap());
    let goal = wish(&list([0, 1, 2, 3, 6, 7, 8], 3)).apply(&map).unwrap();
    let zones =
        goal.goal.as_ref().unwrap().tiers[0][0].machines.iter().map(|it| &goal.member(it).unwrap().machine.zone);
    assert!(zones.clone().all(|zone| zones.clone().filter(|it| *it == zone).count() <= 2));
    assert!(wish(&list([0, 1, 2, 3, 6], 3)).apply(&map).is_err());
}

#[test]
fn a_new_address_reaches_the_nodes_that_open_changes_will_add() {
    let mut map = Wish { shards: vec![(None, 2)], ..Wish::default() }.apply(&founded(3, 3, 1)).unwrap();
    let machine = map.members.iter_mut().find(|it| it.machine.name == "m0").unwrap();
    machine.machine.address = "10.0.0.1".into();
    map.nodes.iter_mut().for_each(|node| node.http = Some(([10, 0, 0, 1], 8080).into()));
    next_steps(&map).unwrap()[0].begin(&mut map).unwrap();
    assert!(all_nodes(&map).skip(map.nodes.len()).any(|node| node.machine == "m0"));
    readdress(&mut map, "m0", "10.0.0.7");
    assert!(all_nodes(&map).filter(|it| it.machine == "m0").all(|it| it.http.unwrap().ip().to_string() == "10.0.0.7"));
}

/// `resume` needs every replica, so the replacement cannot wait for that.
#[test]
fn a_dead_machine_of_a_held_shard_is_replaced_if_an_operator_removes_it() {
    let held = |map: &mut Map| {
        after_silence_beside(Standing { is_held: true, ..Standing::default() }, map, &["m1"], 999, &["m1"])
    };
    assert!(held(&mut with_spares(3, "a z1 spare")).unwrap_err().contains("is not healthy either"));
    let mut map = wish(&list([0, 2, 4], 3)).apply(&founded(3, 3, 1)).unwrap();
    held(&mut map).unwrap();
    assert_eq!(Vec::from_iter(replicas_by_machine(&map).into_keys()), ["m0", "m2", "m4"]);
}

#[test]
fn no_machine_is_replaced_while_another_replica_cannot_read_its_store() {
    let unreadable = Standing { is_unreadable: true, ..Standing::default() };
    for mut map in [with_spares(3, "a z1 spare"), wish(&list([0, 2, 4], 3)).apply(&founded(3, 3, 1)).unwrap()] {
        let outcome = after_silence_beside(unreadable.clone(), &mut map, &["m1"], 999, &["m1"]);
        assert!(outcome.unwrap_err().contains("is not healthy either"));
    }
}

/// `resume` may need an upgrade first, and that waits for the change to end.
#[test]
fn a_change_whose_steps_are_done_ends_although_shards_are_held() {
    let (map, standing) = (founded(3, 3, 1), Standing { is_ready: true, is_held: true, ..Standing::default() });
    let nodes = (0..map.nodes.len() as u32).map(|id| (id, standing.clone())).collect();
    let report = Report { stamp: Stamp::of(Some(&map)), is_tidy: true, nodes, ..Report::default() };
    let survey = Survey(hosts(&map).into_iter().map(|host| (host.name, Ok(report.clone()))).collect());
    assert_eq!(survey.obstacle_to(&map, &Step::Finish), None);
    assert!(survey.obstacle_to(&map, &Step::Move { node: 0, to: "m1".into() }).unwrap().contains("is held"));
}

#[test]
fn nothing_is_replaced_while_that_could_cost_a_key_its_last_copies_or_a_zone() {
    let refusal = |machines, spares, agents: &[&str], down: &[&str]| {
        after_silence(&mut with_spares(machines, spares), agents, 999, down).unwrap_err()
    };
    assert!(refusal(3, "a z1 spare", &["m1"], &[]).contains("only its agent is silent"));
    assert!(refusal(3, "a z1 spare", &["m1"], &["m0", "m1"]).contains("is not healthy either"));
    assert!(refusal(3, "a z0 spare", &["m1"], &["m1"]).contains("no spare"));
    assert!(refusal(3, "a z1 spare\nb z9 spare", &["m1", "a"], &["m1"]).contains("zone `z1` is silent"));
    assert!(refusal(6, "b z9 spare", &["m1", "m4"], &["m1", "m4"]).contains("zone `z1` is silent"));
    assert!(refusal(6, "b z9 spare", &["m0", "m4"], &["m0", "m4"]).contains("2 of 6 machines are silent"));
}

#[test]
fn a_step_waits_for_the_replica_that_is_down_by_its_own_name() {
    let (map, standing) = (founded(3, 3, 1), Standing { is_ready: true, lagging: vec![2], ..Standing::default() });
    let report = Report { nodes: [0, 1].map(|id| (id, standing.clone())).into(), ..Report::default() };
    let survey = Survey(hosts(&map).into_iter().map(|host| (host.name, Ok(report.clone()))).collect());
    assert_eq!(survey.obstacle_at(&map, &[0, 1, 2]).unwrap(), "store-3 is down");
}

#[test]
fn no_replica_starts_blank_where_a_peer_may_just_have_arrived() {
    for listed in [[0, 3, 4], [0, 4, 3], [1, 3, 4], [2, 3, 4]] {
        let mut map = wish(&list(listed, 100)).apply(&founded(3, 100, 1)).unwrap();
        while map.moves.is_empty() {
            next_steps(&map).unwrap()[0].begin(&mut map).unwrap();
        }
        let (moving, goal) = (map.clone(), map.goal.as_mut().unwrap());
        goal.tiers.iter_mut().flatten().for_each(|target| target.machines.rotate_right(1));
        let source = &moving.nodes[moving.moves[0].node as usize].machine;
        let dead = ["m0", "m1", "m2"].into_iter().find(|it| it != source && !goal.machines.contains(&it.to_string()));
        after_silence(&mut map, dead.as_slice(), 10, dead.as_slice()).unwrap().unwrap();
        map.moves[0].verdict = Some(Verdict::Moved);
        record_verdicts(&mut map);
        carry_out(map);
    }
}

#[test]
fn only_a_machine_with_more_shards_than_suit_its_cores_is_crowded() {
    let crowding = |map: Map| {
        let cluster = cluster(3, 3, 1).following(map.into()).unwrap();
        cluster.nodes.iter().map(|node| cluster.crowding(node)).max().unwrap()
    };
    for cores in [&[1][..], &[2], &[6], &[8; 4], &[16, 8], &[4; 5]] {
        assert_eq!(crowding(founded_on(&with_cores(cores))), 1, "{cores:?}");
    }
    let split = |map: Map| carry_out(Wish { shards: vec![(None, 8)], ..Wish::default() }.apply(&map).unwrap());
    assert_eq!([founded_on(&with_cores(&[4])), founded(3, 3, 1)].map(split).map(crowding), [4, 1]);
}

#[test]
fn the_tier_with_more_groups_is_merged_first() {
    let mut map = founded(3, 3, 2);
    let Layout { version, seed, nodes, .. } = map.first;
    map.first = Layout::new(version, seed, map.first.tiers.clone(), nodes, |tier| [1, 3][usize::from(tier)]);
    let map = Wish { shards: vec![(None, 1)], ..Wish::default() }.apply(&map).unwrap();
    assert_eq!(Forecast::of(&map).unwrap().steps, ["merge 2 shards of ledger", "merge 2 shards of store"]);
}
