//! Waiters are woken, work beyond a shard's credits waits at its caller, and no key or shard holds up another.

use becalm_node::{Cx, Flow, Input, MILLISECOND, Op, Outcome, Part, Program, Request, Routed, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, SETS};
use crate::edits::run;
use crate::program::{GATEWAY, role, show};
use crate::stocked;

/// A cluster in which the key `k`, with the fact `a`, is frozen by a workflow whose call hangs.
fn with_a_frozen_key() -> Cluster {
    let mut cluster = stocked(1);
    cluster.ask("add k a");
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    cluster.send("buy k 1");
    cluster.wait(SECOND / 10);
    cluster
}

#[test]
pub fn a_frozen_key_is_read_at_once_and_acknowledges_what_it_holds() {
    let mut cluster = with_a_frozen_key();
    let began = cluster.now;
    assert_eq!([cluster.ask("read k"), cluster.ask_checked("add k a")], ["open a", "Done"]);
    assert!(cluster.now < began + MILLISECOND);
    assert_eq!(cluster.ask_checked("add k b"), "504");
}

#[test]
fn a_merge_at_a_frozen_key_sends_nothing_until_it_is_woken() {
    let mut cluster = with_a_frozen_key();
    let add = cluster.send("add k b");
    cluster.drain();
    cluster.history.clear();
    cluster.wait(SECOND / 2);
    assert_eq!(cluster.packets(&[GATE], &SETS), []);
    cluster.answer_calls();
    let began = cluster.now;
    assert_eq!(cluster.answer(add), "Sealed");
    assert!(cluster.now < began + MILLISECOND);
}

#[test]
fn a_waiter_whose_wake_up_is_lost_asks_again_when_its_lease_ends() {
    let mut cluster = with_a_frozen_key();
    let add = cluster.send("add k b");
    cluster.drain();
    cluster.disconnect(&SETS, &[GATE]);
    cluster.answer_calls();
    cluster.wait(SECOND / 10);
    cluster.cut_links.clear();
    assert_eq!(cluster.answer(add), "Sealed");
}

#[test]
fn a_workflow_at_a_threshold_reads_again_only_when_the_key_changes() {
    let mut cluster = Cluster::new();
    let reads = |cluster: &Cluster| SETS.iter().map(|&node| cluster.figure(node, "reads")).sum::<u64>();
    let ship = cluster.send("ship k");
    cluster.wait(5 * SECOND + SECOND / 2);
    assert_eq!(reads(&cluster), 2);
    cluster.ask("add k a");
    let began = cluster.now;
    assert_eq!(cluster.answer(ship), "open a");
    assert!(cluster.now < began + MILLISECOND);
}

/// Waits at a threshold on no keys, as when a client gives an empty list. It ends only if it finds itself spinning.
fn wait_on_no_keys(cx: Cx, _: &[u8]) -> Flow {
    Box::pin(async move {
        for _ in 0..1000 {
            cx.perform(11, Op::Read { table: 0, keys: Vec::new(), may_give_up: false }).await;
            cx.perform(11, Op::Poll).await;
        }
        show(Outcome::Done)
    })
}

#[test]
fn a_threshold_on_no_keys_waits_and_does_not_spin() {
    static IN_A_WORKFLOW: Program = role(1, &[(10, 1, wait_on_no_keys)]);
    static AT_THE_GATEWAY: Program = Program {
        part: Part::Gateway { route: |cx, _| Ok(Routed { name: "", durable: false, flow: wait_on_no_keys(cx, &[]) }) },
        ..GATEWAY
    };
    let mut cluster = Cluster::new();
    run(&mut cluster, Some(&IN_A_WORKFLOW));
    let in_a_workflow = cluster.ask("ship k");
    cluster.edited_gateway = Some(&AT_THE_GATEWAY);
    cluster.start(GATE);
    assert_eq!([in_a_workflow, cluster.ask("ship k")], ["504", "504"]);
    cluster.wait(60 * SECOND);
    assert_eq!((cluster.figure(GATE, "rpcs_in_flight"), cluster.figure(FLOWS[0], "workflows_suspended")), (0, 1));
}

#[test]
fn a_client_that_hangs_up_frees_its_wait_and_its_merge_is_not_sent_again() {
    let mut cluster = with_a_frozen_key();
    let id = cluster.send("add k b");
    cluster.drain();
    let before = cluster.figure(GATE, "requests_in_flight");
    cluster.input(GATE, Input::HungUp { id });
    assert_eq!(cluster.figure(GATE, "requests_in_flight"), before - 1);
    cluster.history.clear();
    cluster.answer_calls();
    cluster.wait(2 * SECOND);
    assert_eq!(cluster.packets(&[GATE], &SETS), []);
}

/// A host may use an id again once its request is answered.
#[test]
fn the_id_of_a_write_whose_client_hung_up_during_a_probe_can_be_used_again() {
    for (target, answer) in [("read k", "open "), ("add k b", "Done")] {
        let mut cluster = Cluster::new();
        cluster.cut_off.extend(SETS);
        cluster.wait(2 * SECOND);
        let id = cluster.send("add k a");
        cluster.input(GATE, Input::HungUp { id });
        assert_eq!(cluster.answer(id), "504");
        let request = Request { method: "POST", target, authorization: None, body: None, ..Request::default() };
        cluster.input(GATE, Input::Request { id, request, waited: 0 });
        cluster.wait(SECOND / 10);
        cluster.cut_off.clear();
        assert_eq!(cluster.answer(id), answer);
    }
}

/// A host should not do this. If one does, the earlier request's outcome must not become the later one's.
#[test]
fn a_request_that_takes_the_id_of_an_unanswered_one_gets_its_own_answer_and_no_other() {
    let mut cluster = Cluster::new();
    cluster.ask("add alice a");
    cluster.ask("add bob b");
    for (target, answer) in [("read bob", "open b"), ("count u", "Units([0])")] {
        let id = cluster.send("read alice");
        let request = Request { method: "POST", target, authorization: None, body: None, ..Request::default() };
        cluster.input(GATE, Input::Request { id, request, waited: 0 });
        assert_eq!(cluster.answer(id), answer);
        cluster.wait(SECOND);
        assert_eq!(["requests_in_flight", "flow_bytes"].map(|name| cluster.figure(GATE, name)), [0, 0]);
    }
}

fn with_four_credits() -> Cluster {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 4..=4);
    cluster.ask("add j a");
    cluster.ask("count u");
    cluster
}

#[test]
fn a_silent_shard_is_sent_only_its_credits_and_holds_up_no_other() {
    let mut cluster = with_four_credits();
    cluster.disconnect(&[GATE], &SETS);
    let adds: Vec<_> = (0..200).map(|n| cluster.send_checked(&format!("add k{n} a"))).collect();
    cluster.drain();
    assert_eq!(cluster.lost.len(), 4 * SETS.len());
    let began = cluster.now;
    assert_eq!(cluster.ask("count u"), "Units([0])");
    assert!(cluster.now < began + MILLISECOND);

    let unknown: Vec<_> = (0..200).filter(|&n| cluster.answer(adds[n]) == "504").collect();
    assert!((4..=40).contains(&unknown.len()), "{unknown:?}");
    cluster.cut_links.clear();
    let late = std::mem::take(&mut cluster.lost);
    cluster.deliver_again(late);
    let stored: Vec<_> = (0..200).filter(|n| cluster.ask(&format!("read k{n}")) == "open a").collect();
    assert_eq!(stored, unknown, "what was refused had never been sent");
}

#[test]
fn hanging_up_gives_no_credits_back() {
    let mut cluster = with_four_credits();
    cluster.disconnect(&[GATE], &SETS);
    for n in 0..20 {
        let id = cluster.send_checked(&format!("add k{n} a"));
        cluster.input(GATE, Input::HungUp { id });
    }
    cluster.drain();
    assert_eq!(cluster.lost.len(), 4 * SETS.len());
}

#[test]
fn a_key_that_floods_the_queue_goes_behind_the_others() {
    let mut cluster = with_four_credits();
    (0..1000).for_each(|_| _ = cluster.send("count greedy"));
    let modest = cluster.send("count modest");
    assert_eq!(cluster.answer(modest), "Units([0])");
    assert!(cluster.figure(GATE, "requests_in_flight") > 900);
}

#[test]
fn workflows_that_wait_hold_no_credits() {
    let mut cluster = with_four_credits();
    let ships: Vec<_> = (0..50).map(|n| cluster.send(&format!("ship k {n}"))).collect();
    cluster.wait(SECOND / 2);
    assert_eq!(cluster.ask("pay k"), "Done");
    ships.into_iter().for_each(|ship| assert_eq!(cluster.answer(ship), "open paid"));
}

#[test]
pub fn a_full_key_says_so_while_a_replica_is_away() {
    for away in SETS {
        let mut cluster = Cluster::new();
        cluster.ask_checked("add k a,b,c");
        cluster.quiesce();
        cluster.cut_off.insert(away);
        for _ in 0..11 {
            cluster.ask_checked("add j a");
            cluster.wait(SECOND / 10);
        }
        assert_eq!(cluster.ask_checked("add k d"), "Full");
    }
}

#[test]
fn a_merge_that_was_sent_to_a_silent_replica_is_not_called_full() {
    let mut cluster = Cluster::new();
    cluster.ask("add k a,b,c");
    cluster.cut_off.insert(SETS[2]);
    assert_eq!(cluster.ask_checked("add k d"), "504");
}

#[test]
fn a_parked_request_follows_a_new_leader_as_soon_as_the_gateway_hears_of_it() {
    let mut cluster = Cluster::new();
    let ship = cluster.send("ship k");
    cluster.wait(SECOND / 10);
    let leader = cluster.leader(FLOWS);
    cluster.kill(leader);
    cluster.input(GATE, Input::Disconnected { peer: leader });
    cluster.run_until(|cluster| FLOWS.iter().any(|&node| node != leader && cluster.status(node).leader));
    cluster.ask("pay k");
    let began = cluster.now;
    assert_eq!(cluster.answer(ship), "open paid");
    assert!(cluster.now < began + 50 * MILLISECOND);
}

#[test]
fn keys_whose_workflows_were_expensive_take_turns_while_there_are_ordinary_ones() {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 64..=64);
    let large = |cluster: &mut Cluster, id: usize| -> Vec<_> {
        (0..5).map(|key| cluster.send(&format!("pay k{key} {id}{}", "x".repeat(100_000)))).collect()
    };
    large(&mut cluster, 0).into_iter().for_each(|pay| assert_eq!(cluster.answer(pay), "Done"));
    cluster.ask("pay ordinary");
    cluster.disconnect(&FLOWS, &SETS);
    let pays = large(&mut cluster, 1);
    cluster.wait(SECOND / 2);
    assert_eq!(cluster.figure(cluster.leader(FLOWS), "workflows_in_flight"), 1);
    cluster.cut_links.clear();
    pays.into_iter().for_each(|pay| assert_eq!(cluster.answer(pay), "Done"));
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a first wave of expensive keys is admitted all at once")]
fn so_do_keys_whose_first_workflows_are_expensive() {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 64..=64);
    cluster.ask("pay ordinary");
    cluster.disconnect(&FLOWS, &SETS);
    (0..5).for_each(|key| _ = cluster.send(&format!("pay k{key} {}", "x".repeat(100_000))));
    cluster.wait(SECOND / 2);
    let admitted = cluster.figure(cluster.leader(FLOWS), "workflows_in_flight");
    assert!(admitted <= 1, "a first wave of expensive keys is admitted all at once");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a first wave of large sealed values goes on all at once")]
fn so_do_keys_whose_first_workflows_seal_large_values() {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 64..=64);
    for key in 0..5 {
        assert_eq!(cluster.ask(&format!("increment u {key}")), "Done");
        assert_eq!(cluster.ask(&format!("raise k{key} a{}", "x".repeat(100_000))), "Done");
    }
    cluster.ask("pay ordinary");
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    (0..5).for_each(|key| _ = cluster.send(&format!("buy k{key} 1")));
    cluster.wait(SECOND / 2);
    assert!(cluster.calls.len() <= 1, "a first wave of large sealed values goes on all at once");
}

/// The counters' leader lacks the version of the folds, so it never answers them, and they fill the window to it.
#[test]
fn requests_that_are_resent_for_ever_do_not_keep_the_window_from_others() {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 32..=32);
    (0..40).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    run(&mut cluster, Some(&crate::program::GREEDY));
    cluster.edited_gateway = Some(&crate::program::GREEDY_GATEWAY);
    cluster.start(GATE);
    for n in 0..40 {
        cluster.send(&format!("say k {n}"));
        cluster.wait(7 * MILLISECOND);
    }
    cluster.wait(SECOND);
    for buy in Vec::from_iter((0..10).map(|n| cluster.send(&format!("buy k{n} 1")))) {
        assert_eq!(cluster.answer(buy), "sealed ", "the take was never sent");
    }
}
