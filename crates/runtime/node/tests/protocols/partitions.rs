//! Takes, folds and wakes do not depend on which groups have their partitions.
//!
//! These tests make the changes of layout that need no data to move. `recuts` has the others.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::edits::run;
use crate::program::{role, ship, show};
use crate::suspension::suspended;
use crate::{old_names, stocked};

const HALF: Partition = PARTITIONS as Partition / 2;

/// A key of the first half of the partitions, or of the second.
pub fn key_in(cluster: &Cluster, half: Partition) -> String {
    (0..).map(|n| format!("k{n}")).find(|key| cluster.layout().partition(key.as_bytes()) / HALF == half).unwrap()
}

fn restart(cluster: &mut Cluster, layout: Layout, nodes: impl IntoIterator<Item = NodeId>) {
    cluster.recut = Some(layout);
    nodes.into_iter().for_each(|node| cluster.start(node));
}

/// Gives the data of a tier's only shard to an heir with another id, on the same nodes.
fn hand_to_an_heir(cluster: &mut Cluster, tier: TierId) {
    let mut layout = cluster.layout();
    layout.tiers[usize::from(tier)].insert(0, Vec::new());
    layout.ranges[usize::from(tier)][0].1.shard.index = 1;
    let retired = Cut { is_retired: true, ..layout.cuts[usize::from(tier)][0].clone() };
    layout.cuts[usize::from(tier)].insert(0, retired);
    restart(cluster, layout, 0..=GATE);
}

/// Makes workflows take the second half of the counters for another group's, which never answers; or ends that. To the
/// counters, the requests are then those that a source of a merge has had, and those that its heir gets.
fn divide_counters(cluster: &mut Cluster, is_divided: bool) {
    let mut layout = cluster.layout();
    let first = layout.ranges[2][0];
    layout.ranges[2] =
        [first].into_iter().chain(is_divided.then_some((HALF, GroupId { index: 1, ..first.1 }))).collect();
    layout.cuts[2][0].bounds = layout.ranges[2].iter().map(|range| range.0).chain([2 * HALF]).collect();
    restart(cluster, layout, FLOWS);
    cluster.recut = None;
}

static TAKES_TWO: Program = role(1, &[(0, 1, take_two)]);

/// Takes a unit of each of the two counters that its key lists, and commits them once the set of that key has something.
fn take_two(cx: Cx, event: &[u8]) -> Flow {
    let amounts = event.split(|&byte| byte == b',').map(|key| (key.into(), 1)).collect();
    let shipped = ship(cx.clone(), event);
    Box::pin(async move {
        let taken = cx.perform(1, Op::Take { table: 1, amounts }).await;
        if taken == Outcome::Done {
            shipped.await?;
            cx.perform(2, Op::Settle { holds: vec![(1, Verdict::Commit { payload: Bytes::default() })] }).await;
        }
        show(taken)
    })
}

/// Two counters with so many units, one in each half, and the key of a workflow that takes from both.
pub fn two_counters(units: [usize; 2]) -> (Cluster, [String; 2], String) {
    let mut cluster = stocked(0);
    let keys = [0, 1].map(|half| key_in(&cluster, half));
    for (key, units) in keys.iter().zip(units) {
        (0..units).for_each(|n| assert_eq!(cluster.ask(&format!("increment {key} {n}")), "Done"));
    }
    run(&mut cluster, Some(&TAKES_TWO));
    let both = keys.join(",");
    (cluster, keys, both)
}

/// The units of a counter that are neither taken nor held.
pub fn free(cluster: &mut Cluster, key: &str) -> u64 {
    cluster.ask(&format!("count {key}")).trim_matches(|it: char| !it.is_ascii_digit()).parse().unwrap()
}

/// The units of a counter that takes hold. It is asked to have none, in a forced recovery that forgets nothing.
fn held(cluster: &mut Cluster, key: &str) -> u64 {
    if cluster.status(UNITS[2]).held.is_none() {
        cluster.leaves_held = true;
        UNITS[..2].iter().for_each(|&node| cluster.restart_with(node, Default::default()));
        cluster.found(UNITS[2]);
        cluster.wait(5 * SECOND);
    }
    let hold = (UNITS[2], cluster.status(UNITS[2]).held.unwrap());
    let mut lower = |seen| {
        cluster.reconcile(GATE, &[hold], Correction::Lower { table: 1, key: key.as_bytes().into(), seen, to: 0 })
    };
    let Finding::Changed { units } = lower(u64::MAX) else { panic!("no counter has so many") };
    match lower(units) {
        Finding::TooManyHeld { held } => held,
        Finding::Lowered { .. } => 0,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_take_that_is_repeated_with_more_keys_holds_each_of_them_once() {
    let (mut cluster, keys, both) = two_counters([3, 3]);
    divide_counters(&mut cluster, true);
    cluster.wait(3 * SECOND);
    cluster.send(&format!("take {both} 1"));
    cluster.wait(SECOND);
    assert_eq!(keys.each_ref().map(|key| free(&mut cluster, key)), [2, 3]);
    divide_counters(&mut cluster, false);
    cluster.wait(5 * SECOND);
    assert_eq!(keys.each_ref().map(|key| free(&mut cluster, key)), [2, 2]);
    cluster.ask(&format!("add {both} go"));
    assert_eq!(cluster.ask(&format!("take {both} 1")), "Done");
    cluster.quiesce();
    assert_eq!(keys.each_ref().map(|key| free(&mut cluster, key)), [2, 2]);
    assert_eq!(keys.each_ref().map(|key| held(&mut cluster, key)), [0, 0]);
}

#[test]
fn a_take_that_is_repeated_with_a_key_that_is_short_is_refused_and_gives_back_the_other() {
    let (mut cluster, keys, both) = two_counters([1, 0]);
    divide_counters(&mut cluster, true);
    cluster.wait(3 * SECOND);
    cluster.send(&format!("take {both} 1"));
    cluster.wait(SECOND);
    assert_eq!(free(&mut cluster, &keys[0]), 0);
    divide_counters(&mut cluster, false);
    cluster.wait(5 * SECOND);
    let short = Outcome::Short(vec![keys[1].as_bytes().into()]);
    assert_eq!(cluster.ask(&format!("take {both} 1")), format!("{short:?}"));
    cluster.quiesce();
    cluster.deliver_again(cluster.history.clone());
    assert_eq!(keys.each_ref().map(|key| free(&mut cluster, key)), [1, 0]);
}

#[test]
fn a_settlement_ends_only_the_keys_that_it_names_and_its_repeat_ends_the_rest() {
    // After the longer wait, the workflow is suspended and its hold is in the store.
    for (wait, is_repeated) in [(SECOND, false), (SECOND, true), (40 * SECOND, false), (40 * SECOND, true)] {
        let (mut cluster, keys, both) = two_counters([3, 3]);
        cluster.send(&format!("take {both} 1"));
        cluster.wait(wait);
        assert_eq!(cluster.figure(UNITS[0], "dedup_records"), u64::from(wait == SECOND));
        divide_counters(&mut cluster, true);
        cluster.ask(&format!("add {both} go"));
        cluster.wait(6 * SECOND);
        if is_repeated {
            divide_counters(&mut cluster, false);
            cluster.quiesce();
        }
        assert_eq!(keys.each_ref().map(|key| free(&mut cluster, key)), [2, 2]);
        assert_eq!(keys.each_ref().map(|key| held(&mut cluster, key)), [0, u64::from(!is_repeated)], "after {wait} µs");
    }
}

#[test]
fn a_take_whose_workflow_goes_to_an_heir_is_not_made_again() {
    let mut cluster = stocked(3);
    cluster.disconnect(&UNITS, &FLOWS);
    cluster.send("book k 1");
    cluster.wait(SECOND);
    assert_eq!(free(&mut cluster, "u"), 2);
    cluster.cut_links.clear();
    hand_to_an_heir(&mut cluster, 1);
    cluster.wait(10 * SECOND);
    ["k", "later"].iter().for_each(|key| assert_eq!(cluster.ask(&format!("add {key} go")), "Done"));
    assert_eq!(cluster.ask("book k 1"), "open go");
    cluster.wait(3 * SECOND);
    assert_eq!((free(&mut cluster, "u"), cluster.figure(UNITS[0], "dedup_records")), (2, 0));
    assert_eq!(held(&mut cluster, "u"), 0);
}

#[test]
fn an_heir_settles_the_stored_hold_of_a_suspended_workflow_and_repeats_its_call_under_the_same_key() {
    let mut cluster = stocked(3);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(40 * SECOND);
    assert_eq!((suspended(&cluster), cluster.figure(UNITS[0], "dedup_records")), (1, 0));
    hand_to_an_heir(&mut cluster, 1);
    cluster.stuck = None;
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
    assert!(cluster.calls.iter().all(|key| *key == cluster.calls[0]));
    cluster.wait(3 * SECOND);
    assert_eq!((free(&mut cluster, "u"), held(&mut cluster, "u")), (2, 0));
}

/// A fold has been made, but its workflow has not heard so, and has been suspended.
pub fn with_suspended_folds(count: u64) -> Cluster {
    let mut cluster = stocked(0);
    cluster.disconnect(&UNITS, &FLOWS);
    (0..count).for_each(|n| _ = cluster.send(&format!("say k{n} 1")));
    cluster.wait(5 * SECOND);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.wait(50 * SECOND);
    assert_eq!((suspended(&cluster), cluster.figure(UNITS[0], "dedup_records")), (count, count));
    // With little memory, few are being looked at when a watermark is given.
    cluster.tune = Some(|tuning| tuning.flow_bytes = 8 * 4096);
    cluster
}

fn assert_each_is_folded_once(cluster: &mut Cluster, count: u64) {
    cluster.wait(100 * SECOND);
    cluster.cut_links.clear();
    cluster.wait(100 * SECOND);
    (0..count).for_each(|n| assert!(cluster.ask(&format!("say k{n} 1")).starts_with("Folded { before: None")));
    assert_eq!((suspended(cluster), cluster.figure(UNITS[0], "dedup_records")), (0, 0));
}

#[test]
fn a_suspended_fold_is_made_once_although_its_workflow_or_its_key_goes_to_an_heir() {
    for tier in [1, 2] {
        let mut cluster = with_suspended_folds(300);
        hand_to_an_heir(&mut cluster, tier);
        assert_each_is_folded_once(&mut cluster, 300);
    }
}

/// The sibling is founded later, so its watermark is above all of the numbers that the first shard gives out.
#[test]
fn a_watermark_does_not_pass_the_takes_of_a_sibling() {
    const SIBLING: [NodeId; 3] = [10, 11, 12];
    let mut cluster = stocked(9);
    let [first, second] = [0, 1].map(|half| key_in(&cluster, half));
    assert_eq!(cluster.ask(&format!("buy {first} 1")), "sealed ");
    cluster.quiesce();
    let tiers = vec![vec![SETS.into()], vec![FLOWS.into(), SIBLING.into()], vec![UNITS.into()]];
    restart(&mut cluster, Layout::new(1, 0, tiers, 13, |_| 1), 0..13);
    cluster.found(SIBLING[0]);
    cluster.quiesce();
    assert_eq!(cluster.ask(&format!("buy {second} 1")), "sealed ");
    cluster.quiesce();
    ["later", &first].iter().for_each(|key| _ = cluster.ask(&format!("add {key} go")));
    cluster.send(&format!("book {first} 2"));
    cluster.wait(SECOND);
    assert_eq!(free(&mut cluster, "u"), 6);
}

/// Suspends two workflows of one group that have the same `count` numbers, as after a merge.
fn suspend_namesakes(cluster: &mut Cluster, first: &str, second: &str, count: u64) {
    let leader = cluster.leader(FLOWS);
    cluster.send(first);
    cluster.drain();
    let mut node = cluster.swap(leader, None).unwrap();
    node.reuse_numbers(count);
    cluster.swap(leader, Some(node));
    cluster.send(second);
    cluster.wait(40 * SECOND);
    let [a, b] = &cluster.workflows(leader)[..] else { panic!("both are listed") };
    assert!(a.workflow == b.workflow && a.partition != b.partition && a.suspended && b.suspended);
}

#[test]
fn workflows_with_equal_numbers_each_have_a_reminder_of_their_own() {
    let mut cluster = stocked(5);
    cluster.stuck = Some("k");
    suspend_namesakes(&mut cluster, "buy k1 1", "buy k2 1", 3);
    cluster.bodies.clear();
    cluster.wait(10 * SECOND);
    assert!(["k1", "k2"].iter().all(|key| cluster.bodies.contains(&key.as_bytes().into())), "both calls are retried");
    cluster.stuck = None;
    cluster.quiesce();
    assert_eq!((free(&mut cluster, "u"), held(&mut cluster, "u")), (3, 0));
}

#[test]
fn workflows_with_equal_numbers_are_suspended_woken_and_settled_apart() {
    let mut cluster = stocked(5);
    suspend_namesakes(&mut cluster, "book a 1", "book b 1", 2);
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(10 * SECOND);
    let leader = cluster.leader(FLOWS);
    let workflow = cluster.workflows(leader)[0].workflow;
    cluster.input(leader, Input::Cancel { workflow });
    cluster.wait(SECOND);
    assert_eq!((suspended(&cluster), free(&mut cluster, "u")), (2, 3), "the number alone names neither");

    ["later", "a"].iter().for_each(|key| assert_eq!(cluster.ask(&format!("add {key} go")), "Done"));
    cluster.wait(3 * SECOND);
    assert_eq!(Vec::from_iter(cluster.workflows(leader).into_iter().map(|it| it.key)), ["62"]);
    assert_eq!(cluster.ask("add b go"), "Done");
    cluster.quiesce();
    assert_eq!((free(&mut cluster, "u"), held(&mut cluster, "u")), (3, 0));
}

#[test]
fn a_take_that_format_19_began_is_not_made_again_and_its_hold_is_settled() {
    // After the longer wait, the workflow is suspended and its hold is in the store.
    for wait in [SECOND, 40 * SECOND] {
        let mut cluster = old_names::with_an_unanswered_take();
        cluster.wait(5 * SECOND);
        cluster.send("book new 1");
        cluster.wait(wait);
        assert_eq!(free(&mut cluster, "u"), 1);
        assert_eq!(cluster.figure(UNITS[0], "dedup_records"), if wait == SECOND { 2 } else { 0 });
        ["old", "new", "later"].iter().for_each(|key| assert_eq!(cluster.ask(&format!("add {key} go")), "Done"));
        cluster.quiesce();
        cluster.deliver_again([cluster.lost.clone(), cluster.history.clone()].concat());
        assert_eq!((free(&mut cluster, "u"), held(&mut cluster, "u")), (1, 0));
    }
}

#[test]
fn a_suspended_fold_that_format_19_began_is_made_once() {
    let mut cluster = old_names::with_suspended_folds();
    assert_each_is_folded_once(&mut cluster, 300);
}

#[test]
fn a_forgotten_take_that_format_19_began_is_listed_and_released_and_one_with_an_owner_is_not() {
    for are_suspended in [false, true] {
        let mut cluster = old_names::with_a_known_take_and_one_that_a_replica_lacks(are_suspended);
        FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Default::default()));
        cluster.cut_off.clear();
        cluster.found(FLOWS[2]);
        cluster.wait(10 * SECOND);
        let leader = cluster.leader(FLOWS);
        let [workflow] = cluster.status(leader).forgotten_takes[..] else { panic!("one take is forgotten") };
        cluster.input(leader, Input::Cancel { workflow });
        cluster.wait(SECOND);
        assert_eq!((cluster.status(leader).forgotten_takes, free(&mut cluster, "u")), (vec![], 1));
    }
}

/// A workflow that has come from another group has that group's index in the low bits of its number.
#[test]
fn an_operator_lists_and_cancels_a_workflow_whose_number_names_another_group() {
    let mut cluster = sim_hooks::with_planted(sim_hooks::Bug::NumbersWithoutGroup, || {
        let mut cluster = Cluster::with_groups(3);
        cluster.wait(10 * SECOND);
        cluster
    });
    let layout = cluster.layout();
    let keys = (0..).map(|n| format!("k{n}")).filter(|key| layout.group_of(1, key.as_bytes()).index == 2);
    keys.take(20).for_each(|key| _ = cluster.send(&format!("ship {key}")));
    cluster.wait(SECOND);
    let leader = FLOWS.into_iter().find(|&node| cluster.status(node).leads.contains(&2)).unwrap();
    let listed = cluster.workflows(leader);
    assert_eq!(listed.len(), 20);
    for WorkflowSummary { workflow, group, .. } in listed {
        assert_eq!((workflow % MAX_GROUPS as u64, group), (0, 2));
        cluster.input(leader, Input::Cancel { workflow });
        cluster.wait(SECOND);
        assert!(cluster.confirms(leader, workflow, &Decision::Cancel));
    }
    assert_eq!(cluster.figure(leader, "workflows_in_flight"), 0);
}
