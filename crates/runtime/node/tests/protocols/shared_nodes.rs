//! On nodes that all roles share, adds go on while workflows panic or overload them.

use std::cell::Cell;

use becalm_node::{Cx, Flow, Layout, MILLISECOND, Micros, Part, Program, SECOND, WaitsFor, expect_panics};

use crate::cluster::{Cluster, GATE, SETS};
use crate::program::{ROLES, SCHEMA, buy, role};

/// Where the workflow of the key `bad` panics.
#[derive(Clone, Copy, PartialEq)]
enum Panic {
    Never,
    /// When its flow is resumed, after it has run so many times.
    InFlow(usize),
    /// When the leader makes its flow, to admit it or to replay it.
    InLeader,
}

thread_local! {
    static PANIC: Cell<Panic> = const { Cell::new(Panic::Never) };
}

fn buy_or_panic(cx: Cx, event: &[u8]) -> Flow {
    let is_bad = event == b"bad";
    let check = move |place| assert!(!is_bad || PANIC.get() != place, "a planted panic");
    check(Panic::InLeader);
    let (mut flow, mut runs) = (buy::<1>(cx, event), 0);
    Box::pin(std::future::poll_fn(move |context| {
        check(Panic::InFlow(runs));
        runs += 1;
        flow.as_mut().poll(context)
    }))
}

static ALL_ROLES: Program = Program {
    schema: &SCHEMA,
    part: Part::AllRoles(&[ROLES[0].part, role(1, &[(0, 1, buy_or_panic)]).part, ROLES[2].part]),
    earlier: &[],
};

/// A cluster with every role on the nodes of `SETS`, and two units in stock.
fn shared() -> Cluster {
    shared_by_groups(1)
}

pub fn shared_by_groups(groups: usize) -> Cluster {
    let mut cluster = Cluster::blank(|_| {});
    (0..=GATE).for_each(|node| cluster.kill(node));
    let layout = Layout::new(1, 0, vec![vec![SETS.into()]], GATE as usize + 1, |_| groups);
    (cluster.recut, cluster.edited_sets) = (Some(layout.with_roles_in(vec![0; 3])), Some(&ALL_ROLES));
    SETS.into_iter().chain([GATE]).for_each(|node| cluster.start(node));
    cluster.found(SETS[0]);
    cluster.quiesce();
    ["increment u 1", "increment u 2"].into_iter().for_each(|request| _ = cluster.ask(request));
    cluster
}

fn assert_adds_go_on(cluster: &mut Cluster) {
    for number in 0..30 {
        let add = cluster.send(&format!("add other{number} x"));
        cluster.wait(100 * MILLISECOND);
        assert_eq!(cluster.answer_so_far(add).as_deref(), Some("Done"));
    }
}

#[test]
fn a_flow_that_panics_at_any_step_waits_alone_until_a_mended_program_finishes_it() {
    expect_panics();
    for runs in 0..5 {
        let mut cluster = shared();
        let leader = cluster.leader(SETS);
        PANIC.set(Panic::InFlow(runs));
        cluster.send("buy bad 1");
        assert_adds_go_on(&mut cluster);
        let bought = cluster.ask("buy good 1");
        assert!(bought.starts_with("sealed"), "{bought}");
        assert_eq!(Vec::from_iter(cluster.workflows(leader).iter().map(|it| it.waits_for)), [WaitsFor::Program]);

        cluster.kill(leader);
        assert_adds_go_on(&mut cluster);
        let successor = cluster.leader(SETS);
        assert_eq!(cluster.workflows(successor).len(), 1);

        PANIC.set(Panic::Never);
        cluster.start(leader);
        cluster.kill(successor);
        cluster.start(successor);
        cluster.wait(5 * SECOND);
        assert!(cluster.ask("buy bad 1").starts_with(&bought));
        assert_eq!(cluster.ask("count u"), shared_after_two_sales());
    }
}

fn shared_after_two_sales() -> String {
    let mut cluster = shared();
    ["buy one 1", "buy two 1"].into_iter().for_each(|request| _ = cluster.ask(request));
    cluster.ask("count u")
}

#[test]
fn a_journal_that_makes_every_leader_panic_stops_no_add() {
    expect_panics();
    let mut cluster = shared();
    cluster.stuck = Some("bad");
    cluster.send("buy bad 1");
    cluster.wait(SECOND);
    PANIC.set(Panic::InLeader);
    let leader = cluster.leader(SETS);
    cluster.kill(leader);
    cluster.start(leader);
    (0..3).for_each(|_| assert_adds_go_on(&mut cluster));
    let panics: u64 = SETS.iter().map(|&node| cluster.figure(node, "leader_panics")).sum();
    assert!((3..100).contains(&panics), "{panics}");

    PANIC.set(Panic::Never);
    cluster.stuck = None;
    cluster.wait(10 * SECOND);
    let bought = cluster.ask("buy good 1");
    assert!(cluster.ask("buy bad 1").starts_with(&bought));
    assert_eq!(cluster.ask("count u"), shared_after_two_sales());
}

/// Sends so many workflows and adds every 10 ms for half a second, while the leader's iterations take `delay`. It hears its
/// peers so many `times` in those 10 ms, or else at once. Returns how many workflows were admitted.
fn admitted(delay: Micros, times: Option<u64>, workflows: usize, adds: usize) -> u64 {
    let mut cluster = shared();
    let leader = cluster.leader(SETS);
    let peers = Vec::from_iter(SETS.into_iter().filter(|&node| node != leader && times.is_some()));
    cluster.disconnect(&peers, &[leader]);
    for round in 0..50 {
        crate::cells::tell(&mut cluster, leader, |node| node.report_delay(delay));
        (0..workflows).for_each(|number| _ = cluster.send(&format!("buy key{round}-{number} 1")));
        let added = Vec::from_iter((0..adds).map(|number| cluster.send(&format!("add other{number} x"))));
        for _ in 0..times.unwrap_or(1) {
            cluster.wait(10 * MILLISECOND / times.unwrap_or(1));
            peers.iter().for_each(|&peer| cluster.deliver_lost(peer, leader));
        }
        added.into_iter().for_each(|add| assert_eq!(cluster.answer_so_far(add).as_deref(), Some("Done")));
    }
    cluster.figure(leader, "workflows")
}

#[test]
fn workflows_are_held_back_only_beyond_their_share_of_a_node_that_is_short_of_time() {
    for times in [None, Some(3)] {
        assert_eq!(admitted(MILLISECOND, times, 100, 5), 5000);
        assert_eq!(admitted(20 * MILLISECOND, times, 15, 200), 750);
    }
    // A commit takes at least an iteration. If it took no time, none of a flood would ever be at work.
    for times in [3, 1] {
        let of_a_flood = admitted(20 * MILLISECOND, Some(times), 100, 5);
        assert!((500..2500).contains(&of_a_flood), "{of_a_flood}");
    }
}
