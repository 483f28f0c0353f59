//! Calls to external services: each has a window, and those that hang keep out none that would be answered.

use std::collections::BTreeSet;

use becalm_node::{Call, Cx, Flow, MILLISECOND, Op, Program, SECOND};

use crate::cluster::{Cluster, FLOWS};
use crate::edits::run;
use crate::program::{role, show};

/// `order` calls a bank, and `say` sends a mail.
static TWO_SERVICES: Program =
    role(1, &[(30, 1, |cx, event| call("bank", cx, event)), (40, 1, |cx, event| call("mail", cx, event))]);

fn call(service: &'static str, cx: Cx, event: &[u8]) -> Flow {
    let call = Call {
        service,
        method: "POST",
        url: String::new(),
        bearer: None,
        headers: Default::default(),
        content_type: "",
        body: event.into(),
    };
    Box::pin(async move {
        let op = Op::Call { call: Box::new(call), retry_seconds: 1000, resolves: |status, _| status == 200 };
        cx.perform(1, op).await;
        show(becalm_node::Outcome::Done)
    })
}

/// With 40 places, of which one service may have 32, and its background retries 4.
fn with_few_places() -> Cluster {
    let mut cluster = Cluster::tuned(|tuning| tuning.max_calls = 40);
    run(&mut cluster, Some(&TWO_SERVICES));
    cluster.stuck = Some("stuck");
    cluster
}

fn send_all(cluster: &mut Cluster, command: &str, count: usize) {
    (0..count).for_each(|n| _ = cluster.send(&format!("{command}{n}")));
    cluster.wait(10 * MILLISECOND);
}

fn figure(cluster: &Cluster, name: &str) -> u64 {
    cluster.figure(cluster.leader(FLOWS), name)
}

#[test]
fn a_service_that_hangs_is_sent_a_bounded_number_of_calls_and_delays_none_to_another() {
    let mut cluster = with_few_places();
    cluster.hangs = true;
    send_all(&mut cluster, "say stuck", 200);
    assert_eq!((cluster.calls.len(), figure(&cluster, "calls_in_flight")), (32, 32));
    let began = cluster.now;
    assert_eq!((cluster.ask("order k"), cluster.now), ("Done".to_owned(), began));
}

#[test]
fn a_call_is_retried_when_its_service_is_mended_while_another_service_hangs() {
    let mut cluster = with_few_places();
    send_all(&mut cluster, "say stuck-mail", 200);
    cluster.wait(75 * SECOND);
    send_all(&mut cluster, "order stuck-order", 10);
    cluster.wait(45 * SECOND);
    (cluster.stuck, cluster.hangs) = (Some("stuck-mail"), true);
    cluster.wait(5 * SECOND);
    assert_eq!((figure(&cluster, "workflows_in_flight"), figure(&cluster, "calls_in_flight")), (200, 4));
}

#[test]
fn background_retries_take_turns() {
    let mut cluster = with_few_places();
    send_all(&mut cluster, "say stuck", 20);
    cluster.wait(45 * SECOND);
    cluster.hangs = true;
    cluster.calls.clear();
    for _ in 0..40 {
        cluster.wait(5 * SECOND);
        cluster.time_out_calls();
    }
    assert_eq!((cluster.calls.len(), BTreeSet::from_iter(&cluster.calls).len()), (4 * 40, 20));
}

#[test]
fn first_attempts_that_hang_make_way_for_one_that_would_be_answered() {
    let mut cluster = with_few_places();
    cluster.hangs = true;
    send_all(&mut cluster, "order stuck", 32);
    cluster.wait(20 * SECOND);
    assert_eq!(figure(&cluster, "calls_in_flight"), 32, "none is abandoned for nothing");
    let began = cluster.now;
    assert_eq!(cluster.ask("order k"), "Done");
    assert!(cluster.now < began + 10 * MILLISECOND);
}

#[test]
fn clients_that_keep_asking_for_calls_that_hang_leave_room_for_first_attempts() {
    let mut cluster = with_few_places();
    send_all(&mut cluster, "order stuck", 100);
    cluster.wait(SECOND);
    cluster.hangs = true;
    cluster.wait(5 * SECOND);
    assert_eq!((figure(&cluster, "calls_in_flight"), cluster.ask("order k")), (16, "Done".to_owned()));
}

/// The packet that committed the call showed it to be young, but that was before it queued.
#[test]
fn a_call_that_has_queued_is_not_sent_until_the_clocks_have_been_asked_again() {
    let mut cluster = with_few_places();
    let leader = cluster.leader(FLOWS);
    cluster.hangs = true;
    send_all(&mut cluster, "order stuck", 33);
    cluster.disconnect(&FLOWS, &[leader]);
    cluster.time_out_calls();
    cluster.wait(20 * MILLISECOND);
    assert_eq!(cluster.calls.len(), 32);
    cluster.cut_links.clear();
    cluster.wait(SECOND / 2);
    assert_eq!(BTreeSet::from_iter(&cluster.calls).len(), 33);
}

#[test]
fn a_leader_that_is_deposed_gives_back_the_places_that_it_has_not_used() {
    let mut cluster = with_few_places();
    let leader = cluster.leader(FLOWS);
    send_all(&mut cluster, "order stuck", 10);
    cluster.cut_off.insert(leader);
    cluster.wait(100 * MILLISECOND);
    assert_eq!(cluster.figure(leader, "calls_in_flight"), 10);
    cluster.run_until(|cluster| !cluster.status(leader).leader);
    assert_eq!(cluster.figure(leader, "calls_in_flight"), 0);
}

#[test]
fn a_large_call_takes_as_many_places_as_its_body_takes_memory() {
    let mut cluster = with_few_places();
    cluster.hangs = true;
    send_all(&mut cluster, &format!("say stuck{}", "x".repeat(120_000)), 20);
    assert_eq!(cluster.calls.len(), 4, "each takes 8 of the 32 places");
    assert_eq!(cluster.ask(&format!("order {}", "x".repeat(1_000_000))), "Done", "one call of any size is sent");

    cluster.stuck = None;
    cluster.time_out_calls();
    cluster.quiesce();
    assert_eq!(figure(&cluster, "calls_in_flight"), 0);
}
