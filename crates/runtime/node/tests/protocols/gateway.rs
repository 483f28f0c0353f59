//! What a gateway tells its balancer and its operator.

use becalm_node::{Bytes, Cx, Input, NodeId, Part, Program, Reply, Request, Routed, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::program::GATEWAY;

#[test]
fn a_new_gateway_is_ready_within_a_second_although_a_shard_is_down() {
    let mut cluster = Cluster::new();
    cluster.cut_off.extend(UNITS);
    cluster.start(GATE);
    cluster.wait(4 * SECOND / 10);
    assert!(!cluster.status(GATE).ready);
    cluster.wait(2 * SECOND / 10);
    assert!(cluster.status(GATE).ready);
    assert_eq!(cluster.ask("add k a"), "Done");
}

#[test]
fn a_gateway_that_is_short_of_memory_finishes_the_request_that_came_first() {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 9000);
    cluster.ask("add k a");
    let first = cluster.send("read k");
    for n in 0..20 {
        cluster.now += 1;
        cluster.send(&if n % 4 == 3 { "read k".to_owned() } else { format!("read k{n}") });
    }
    assert_eq!(cluster.answer(first), "open a");
}

#[test]
fn a_gateway_that_has_reached_no_shard_is_never_ready() {
    let mut cluster = Cluster::new();
    cluster.cut_off.extend([SETS, FLOWS, UNITS].concat());
    cluster.start(GATE);
    cluster.wait(60 * SECOND);
    assert!(!cluster.status(GATE).ready);
}

#[test]
fn the_counters_tell_refused_requests_from_unknown_ones() {
    let mut cluster = Cluster::new();
    let counts = |cluster: &Cluster| ["requests", "refused", "unknown"].map(|name| cluster.figure(GATE, name));
    assert_eq!(cluster.ask("add k a"), "Done");
    assert_eq!(counts(&cluster), [1, 0, 0]);
    cluster.cut_off.extend(&SETS[1..]);
    assert_eq!(cluster.ask("add k b"), "504");
    assert_eq!(counts(&cluster), [2, 0, 1]);
    assert_eq!(cluster.ask("add k c"), "503");
    assert_eq!(counts(&cluster), [3, 1, 1]);
}

#[test]
fn repeats_of_one_request_are_dropped_for_memory_and_other_requests_keep_their_room() {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 20_000);
    let early = cluster.send("ship early");
    for bytes in [2000, 200, 0] {
        (0..20).for_each(|_| _ = cluster.send(&format!("ship greedy {}", "x".repeat(bytes))));
        assert!(cluster.figure(GATE, "flow_bytes") <= 20_000);
    }
    let late = cluster.send("ship late");
    assert_eq!([cluster.ask("pay early"), cluster.ask("pay late")], ["Done"; 2]);
    assert_eq!([cluster.answer(early), cluster.answer(late)], ["open paid"; 2]);
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.ask(&format!("pay k {}", "x".repeat(20_000))), "Done", "alone, any request fits");
}

#[test]
fn requests_that_were_told_to_wait_are_dropped_for_memory_before_those_in_flight() {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 400_000);
    cluster.ask("add k a");
    for n in 0..250 {
        cluster.send(&format!("ship k{n}"));
        cluster.wait(SECOND / 200);
    }
    // These need more than the eighth of the memory that is freed at once.
    let adds = Vec::from_iter((0..30).map(|n| cluster.send(&format!("add busy{} a{n}", n % 10))));
    assert_eq!(Vec::from_iter(adds.into_iter().map(|add| cluster.answer(add))), ["Done"; 30]);
}

#[test]
fn heavy_requests_on_many_keys_leave_room_for_a_light_one() {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 3 * 10_000);
    (0..20).for_each(|n| _ = cluster.send(&format!("ship k{n} {}", "x".repeat(2000))));
    let light = cluster.send(&format!("ship light {}", "x".repeat(100)));
    assert!(cluster.figure(GATE, "flow_bytes") <= 3 * 10_000);
    cluster.ask("pay light");
    assert_eq!(cluster.answer(light), "open paid");
}

#[test]
fn reads_that_wait_for_a_second_replica_hold_only_so_much() {
    // The requests themselves take 20 KB of this.
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 41_000);
    cluster.ask(&format!("add large {}", "x".repeat(10_000)));
    cluster.cut_off.extend(&SETS[1..]);
    let reads: Vec<_> = (0..10).map(|_| cluster.send("read large")).collect();
    cluster.wait(SECOND / 2);
    assert!((10_000..25_000).contains(&cluster.figure(GATE, "buffered_bytes")));
    cluster.cut_off.clear();
    reads.into_iter().for_each(|read| assert_eq!(cluster.answer(read).len(), "open ".len() + 10_000));
    assert_eq!(cluster.figure(GATE, "buffered_bytes"), 0);
}

#[test]
fn a_gateway_is_ready_at_once_with_a_majority_of_each_shard_and_a_leader_where_one_is_needed() {
    let is_ready_without = |absent: &[NodeId]| {
        let mut cluster = Cluster::new();
        absent.iter().for_each(|&node| cluster.kill(node));
        cluster.start(GATE);
        cluster.wait(SECOND / 10);
        cluster.status(GATE).ready
    };
    assert!(is_ready_without(&[SETS[0], FLOWS[1], UNITS[2]]));
    assert!(!is_ready_without(&SETS[1..]));

    let mut cluster = Cluster::new();
    cluster.disconnect(&UNITS, &UNITS);
    cluster.wait(3 * SECOND);
    cluster.start(GATE);
    cluster.wait(4 * SECOND / 10);
    assert!(!cluster.status(GATE).ready, "every replica answers, and none knows of a leader");
}

#[test]
fn a_gateway_whose_clock_leaps_gives_no_time_to_a_workflow() {
    let mut cluster = Cluster::new();
    assert_ne!(cluster.ask("say a from_now"), "503");
    cluster.fast.insert(GATE, 3600 * SECOND);
    assert_eq!(cluster.ask("say b from_now"), "503");
    assert_ne!(cluster.ask("say b untimed"), "503");
    cluster.fast.insert(GATE, 30 * SECOND);
    cluster.start(GATE);
    assert_ne!(cluster.ask("say c from_now"), "503");
}

/// The gateway hears nothing for 150 s, in which its clock stands still.
fn freeze_the_gateway(cluster: &mut Cluster) {
    cluster.pause(GATE, |cluster| cluster.wait(150 * SECOND));
    cluster.fast.extend((0..GATE).map(|node| (node, 150 * SECOND)));
    cluster.now -= 150 * SECOND;
}

#[test]
fn a_gateway_that_was_frozen_with_its_clock_gives_no_time_to_a_workflow() {
    let mut cluster = Cluster::new();
    assert_ne!(cluster.ask("say a from_now"), "503");
    freeze_the_gateway(&mut cluster);
    let answers = ["say b from_now", "say c from_now", "hear b"].map(|it| cluster.ask(it));
    assert_eq!(answers, ["504", "503", "Values([None])"]);
}

#[test]
fn a_gateway_that_was_frozen_with_a_leader_gives_no_time_beside_a_dead_replica() {
    let mut cluster = Cluster::new();
    assert_ne!(cluster.ask("say a from_now"), "503");
    let leader = cluster.leader(FLOWS);
    cluster.kill(FLOWS.into_iter().find(|&node| node != leader).unwrap());
    cluster.pause(leader, freeze_the_gateway);
    cluster.fast.remove(&leader);
    let answer = cluster.ask("say b from_now");
    assert!(["503", "504"].contains(&&*answer), "a workflow has an old time");
    for _ in 0..10 {
        cluster.wait(10 * SECOND);
        assert!(["503", "504"].contains(&&*cluster.ask("say b from_now")), "a workflow has an old time");
    }
}

#[test]
fn a_gateway_that_was_frozen_with_a_follower_gives_no_time_beside_a_dead_replica() {
    let mut cluster = Cluster::new();
    assert_ne!(cluster.ask("say a from_now"), "503");
    let leader = cluster.leader(FLOWS);
    let others = Vec::from_iter(FLOWS.into_iter().filter(|&it| it != leader));
    cluster.kill(others[0]);
    cluster.pause(others[1], freeze_the_gateway);
    cluster.fast.remove(&others[1]);
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.leader(FLOWS), leader);
    assert!(["503", "504"].contains(&&*cluster.ask("say b from_now")), "a workflow has an old time");
}

#[test]
fn a_clock_that_leaps_keeps_no_time_from_a_workflow_unless_a_replica_is_away_and_then_only_for_a_minute() {
    for is_away in [false, true] {
        for turn in 0..2 {
            let mut cluster = Cluster::new();
            let leader = cluster.leader(FLOWS);
            let others = Vec::from_iter(FLOWS.into_iter().filter(|&it| it != leader));
            cluster.cut_off.extend(is_away.then_some(others[1 - turn]));
            cluster.fast.insert(others[turn], 3600 * SECOND);
            cluster.wait(SECOND);
            assert_eq!(cluster.ask("tip a from_now"), if is_away { "504" } else { "Done" });
            cluster.wait(60 * SECOND);
            assert_eq!(cluster.ask("tip b from_now"), "Done");
        }
    }
}

#[test]
fn any_shard_may_confirm_the_time_if_each_other_has_a_wrong_clock_and_a_silent_replica() {
    let mut cluster = Cluster::new();
    let leader = cluster.leader(FLOWS);
    let others = Vec::from_iter(FLOWS.into_iter().filter(|&it| it != leader));
    cluster.fast.extend([others[0], SETS[0]].map(|node| (node, 3600 * SECOND)));
    cluster.cut_links.extend([others[1], SETS[1]].map(|node| (node, GATE)));
    cluster.wait(70 * SECOND);
    assert_eq!(cluster.ask("tip b from_now"), "Done");
}

#[test]
fn a_gateway_whose_clock_is_behind_judges_a_token_by_the_time_of_most_replicas() {
    /// The token is the time at which it expires.
    fn route(cx: Cx, request: &Request) -> Result<Routed, Reply> {
        if cx.arrived().0 >= u64::from_be_bytes(request.authorization.unwrap().try_into().unwrap()) {
            return Err(Reply { status: 401, body: Bytes::default() });
        }
        let Part::Gateway { route } = GATEWAY.part else { unreachable!() };
        route(cx, request)
    }
    static GUARDED: Program = Program { part: Part::Gateway { route }, ..GATEWAY };
    for (ahead, expected) in [(&SETS[..1], "open "), (&SETS[..], "401")] {
        let mut cluster = Cluster::new();
        cluster.edited_gateway = Some(&GUARDED);
        cluster.fast.extend(ahead.iter().map(|&node| (node, 150 * SECOND)));
        cluster.start(GATE);
        cluster.quiesce();
        let answers = [100, 200].map(|seconds_left| {
            let token = (cluster.now + seconds_left * SECOND).to_be_bytes();
            let request = Request { target: "read k", authorization: Some(&token), ..Request::default() };
            cluster.input(GATE, Input::Request { id: seconds_left, request, waited: 0 });
            cluster.answer(seconds_left)
        });
        assert_eq!(answers, [expected, "open "]);
    }
}

#[test]
fn one_replica_with_a_wrong_clock_keeps_no_time_from_a_workflow() {
    for wrong in FLOWS {
        let mut cluster = Cluster::new();
        cluster.fast.insert(wrong, 3600 * SECOND);
        cluster.wait(70 * SECOND);
        assert_ne!(cluster.ask("say a from_now"), "503");
    }
}

#[test]
fn a_replica_on_the_gateways_own_machine_does_not_confirm_its_wrong_clock() {
    for own in 0..3 {
        let mut cluster = Cluster::new();
        // The answers of the third machine come last.
        cluster.cut_links.extend([SETS, FLOWS, UNITS].map(|shard| (shard[(own + 1) % 3], GATE)));
        cluster.fast.extend([GATE, SETS[own], FLOWS[own], UNITS[own]].map(|node| (node, 3600 * SECOND)));
        cluster.wait(70 * SECOND);
        assert_eq!(cluster.ask("say a from_now"), "503");
    }
}

#[test]
fn another_shard_confirms_the_time_if_a_workflows_own_has_a_wrong_clock_and_a_silent_replica() {
    let mut cluster = Cluster::new();
    let leader = cluster.leader(FLOWS);
    let others = Vec::from_iter(FLOWS.into_iter().filter(|&it| it != leader));
    cluster.fast.insert(others[0], 3600 * SECOND);
    cluster.cut_links.insert((others[1], GATE));
    cluster.wait(70 * SECOND);
    assert_ne!(cluster.ask("say b from_now"), "503");
}
