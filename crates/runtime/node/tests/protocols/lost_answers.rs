//! After a forced recovery, no client is told a deposed leader's answer in place of the one that it has had.

use becalm_node::*;

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS};
use crate::edits::run;
use crate::program::{role, show};
use crate::stocked;
use crate::uncommitted_intents::{DEPOSED, cut_off_from_its_peers, recover_from_the_deposed_leader};

static AT_THE_END: Program = role(1, &[(0, 1, tell::<false>)]);
static EARLY: Program = role(1, &[(0, 1, tell::<true>)]);

/// Answers with what it reads.
fn tell<const IS_EARLY: bool>(cx: Cx, event: &[u8]) -> Flow {
    let read = Op::Read { table: 0, keys: vec![event.into()], may_give_up: false };
    Box::pin(async move {
        let answer = show(cx.perform(1, read).await)?;
        if IS_EARLY {
            cx.perform(2, Op::EarlyAnswer(answer.clone())).await;
        }
        Ok(answer)
    })
}

fn running(program: &'static Program) -> Cluster {
    let mut cluster = stocked(0);
    run(&mut cluster, Some(program));
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster
}

/// Only the deposed leader logs one answer, and its successor tells another.
fn overwrite_an_answer(cluster: &mut Cluster) {
    cluster.disconnect(&FLOWS, &SETS);
    cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    cluster.cut_links.clear();
    cut_off_from_its_peers(cluster);
    SETS.into_iter().for_each(|node| cluster.deliver_lost(DEPOSED, node));
    cluster.wait(SECOND / 20);
    cluster.kill(DEPOSED);
    assert_eq!(cluster.ask("add k b"), "Done");
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("buy k 1"), "open ab");
}

#[test]
fn a_deposed_leaders_answer_is_lost_although_a_peer_has_a_log_from_a_snapshot() {
    for program in [&AT_THE_END, &EARLY] {
        let mut cluster = running(program);
        let snapshot = cluster.data(FLOWS[1]);
        overwrite_an_answer(&mut cluster);
        cluster.restart_with(FLOWS[1], snapshot);
        cluster.restart_with(FLOWS[2], Data::default());
        cluster.cut_links.clear();
        cluster.start(DEPOSED);
        cluster.found(DEPOSED);
        cluster.wait(10 * SECOND);
        cluster.start(GATE);
        assert_eq!(cluster.ask("buy k 1"), "500", "one request has had two answers");
    }
}

#[test]
fn an_answer_that_only_a_deposed_leader_had_logged_is_lost() {
    for program in [&AT_THE_END, &EARLY] {
        let mut cluster = running(program);
        overwrite_an_answer(&mut cluster);
        recover_from_the_deposed_leader(&mut cluster);
        cluster.start(GATE);
        assert_eq!(cluster.ask("buy k 1"), "500", "one request has had two answers");
    }
}

#[test]
fn an_answer_that_is_known_to_be_committed_is_kept() {
    for program in [&AT_THE_END, &EARLY] {
        let mut cluster = running(program);
        assert_eq!(["buy k 1", "add k b", "buy k 2"].map(|it| cluster.ask(it)), ["open a", "Done", "open ab"]);
        recover_from_the_deposed_leader(&mut cluster);
        assert_eq!(cluster.ask("buy k 1"), "open a");
    }
}

#[test]
fn a_shard_that_has_lost_only_its_anchors_keeps_every_answer() {
    let mut cluster = running(&AT_THE_END);
    assert_eq!(["buy k 1", "add k b", "buy k 2"].map(|it| cluster.ask(it)), ["open a", "Done", "open ab"]);
    assert_eq!(cluster.ask("add k c"), "Done");
    FLOWS.into_iter().for_each(|node| _ = cluster.anchors.remove(&node));
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(5 * SECOND);
    cluster.found(FLOWS[0]);
    assert_eq!(["buy k 1", "buy k 2"].map(|it| cluster.ask(it)), ["open a", "open ab"]);
}

#[test]
fn the_last_answer_is_kept_if_any_two_replicas_still_have_it() {
    for (program, blank) in [&AT_THE_END, &EARLY].into_iter().flat_map(|it| FLOWS.map(|node| (it, node))) {
        let mut cluster = running(program);
        assert_eq!(["buy k 1", "add k b"].map(|it| cluster.ask(it)), ["open a", "Done"]);
        FLOWS.into_iter().for_each(|node| _ = cluster.anchors.remove(&node));
        cluster.put_data(blank, Data::default());
        FLOWS.into_iter().for_each(|node| cluster.start(node));
        cluster.wait(5 * SECOND);
        let founder = FLOWS.into_iter().find(|&node| cluster.status(node).needs_founding).unwrap();
        cluster.found(founder);
        assert_eq!(cluster.ask("buy k 1"), "open a");
    }
}

#[test]
fn a_lone_survivor_that_has_restarted_keeps_an_answer_that_no_entry_has_followed() {
    for survivor in FLOWS {
        let mut cluster = running(&AT_THE_END);
        assert_eq!(["buy k 1", "add k b"].map(|it| cluster.ask(it)), ["open a", "Done"]);
        cluster.wait(61 * SECOND);
        FLOWS.into_iter().for_each(|node| cluster.kill(node));
        FLOWS.into_iter().filter(|&node| node != survivor).for_each(|node| cluster.restart_with(node, Data::default()));
        cluster.start(survivor);
        cluster.found(survivor);
        assert_eq!(cluster.ask("buy k 1"), "open a");
    }
}
