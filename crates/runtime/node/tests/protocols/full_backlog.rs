//! A service whose queue of connections is full. It keeps the connections that it has, but takes few new ones, or none.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::{CONNECT_LIMIT, CallId, CallResponse, Input, MILLISECOND, Micros, NoResponse, Program, SECOND};

use crate::admission::with_few_places;
use crate::cluster::{Cluster, FLOWS, SETS};
use crate::edits::run;
use crate::program::{buy_retrying_for, role};

const TICK: Micros = 10 * MILLISECOND;
const TIME_TO_ANSWER: Micros = 4 * SECOND;
const UNSENT: NoResponse = NoResponse { cause: String::new(), is_unsent: true, has_not_left: false, retry_after: 0 };

/// The service, and the host's pool of connections to it.
#[derive(Default)]
struct Service {
    idle_connections: usize,
    /// When each call was first tried, and how long after that it reached the service.
    began: BTreeMap<CallId, Micros>,
    heard_after: BTreeMap<CallId, Micros>,
    /// When each attempt in flight is answered, or gives up connecting.
    ends: BTreeMap<CallId, Micros>,
}

impl Service {
    fn tick(&mut self, cluster: &mut Cluster) {
        cluster.wait(TICK);
        let now = cluster.now;
        self.ends.retain(|id, _| cluster.hanging.iter().any(|it| it.1 == *id));
        let mut attempts = Vec::from_iter(cluster.hanging.iter().copied());
        attempts.sort_by_cached_key(|it| self.ends.get(&it.1).copied().unwrap_or(Micros::MAX));
        for (node, id) in attempts {
            let began = *self.began.entry(id).or_insert(now);
            let (end, connected) =
                (self.ends.entry(id).or_insert(now + CONNECT_LIMIT), cluster.connected.get_or_insert_default());
            if self.idle_connections > 0 && connected.insert(id) {
                self.idle_connections -= 1;
                self.heard_after.entry(id).or_insert(now - began);
                *end = now + TIME_TO_ANSWER;
            } else if now >= *end {
                let is_answered = connected.remove(&id);
                self.idle_connections += usize::from(is_answered);
                self.ends.remove(&id);
                cluster.hanging.remove(&(node, id));
                let response = is_answered.then(|| CallResponse::without_headers(200, [])).ok_or(UNSENT);
                cluster.input(node, Input::Called { id, response });
            }
        }
    }
}

#[test]
fn a_slow_service_that_takes_few_connections_hears_of_each_call_within_ten_seconds() {
    for connection_every in [100, 200, 300].map(|it| it * MILLISECOND) {
        let (mut cluster, mut service) = (with_few_places(2000), Service::default());
        for tick in 0..4000 {
            if tick < 2000 {
                cluster.send(&format!("buy k{tick} 1"));
            }
            let before = cluster.now;
            service.tick(&mut cluster);
            service.idle_connections += (cluster.now / connection_every - before / connection_every) as usize;
        }
        assert_eq!(service.heard_after.len(), service.began.len());
        assert!(service.began.len() > 100, "only {} workflows were admitted", service.began.len());
        let longest = service.heard_after.into_values().max().unwrap();
        assert!(longest < 10 * SECOND, "a call took {longest} µs to reach the service");
    }
}

#[test]
fn a_service_that_takes_no_connections_keeps_a_leader_within_its_memory_and_is_called_when_it_is_back() {
    const BUDGET: usize = 300_000;
    let (mut cluster, mut service) = (with_few_places(9000), Service::default());
    cluster.tune = Some(|tuning| (tuning.flow_bytes, tuning.max_calls) = (BUDGET, 40));
    // The outage lasts about a minute, since a tick ends only at some node's timer. No call may expire merely for that.
    static PATIENT: Program = role(1, &[(0, 1, buy_retrying_for::<1, 200>)]);
    run(&mut cluster, Some(&PATIENT));
    let leader = cluster.leader(FLOWS);
    for tick in 0..3000 {
        cluster.send(&format!("buy k{tick} 1"));
        service.tick(&mut cluster);
        let held = cluster.figure(leader, "flow_bytes");
        assert!(held <= BUDGET as u64, "workflows take {held} bytes");
    }
    assert!(service.began.len() < 5 * 32, "{} keys are frozen for a window of 32", service.began.len());
    service.idle_connections = 1000;
    let back_at = cluster.now;
    (0..6000).for_each(|_| service.tick(&mut cluster));
    assert_eq!(service.heard_after.len(), service.began.len());
    let last = service.began.iter().map(|(id, began)| began + service.heard_after[id]).max().unwrap() - back_at;
    assert!(last < 43 * SECOND, "a call reached the service {last} µs after it was back");
    assert_eq!(cluster.ask("buy j 1"), "sealed ");
}

#[test]
fn a_few_dead_connections_do_not_slow_a_service_that_answers_briskly() {
    let mut cluster = with_few_places(1000);
    for round in 0..20 {
        (0..20).for_each(|n| _ = cluster.send(&format!("buy k{round}_{n} 1")));
        cluster.wait(100 * MILLISECOND);
        assert_eq!(cluster.hanging.len(), 20);
        if round >= 10 {
            let (node, id) = cluster.hanging.pop_first().unwrap();
            cluster.input(node, Input::Called { id, response: Err(UNSENT) });
        }
        cluster.wait(100 * MILLISECOND);
        cluster.answer_calls();
    }
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a key is frozen for too long")]
fn a_slower_service_hears_of_each_call_of_a_first_burst_within_ten_seconds() {
    let (mut cluster, mut service) = (with_few_places(100), Service::default());
    (0..100).for_each(|n| _ = cluster.send(&format!("buy k{n} 1")));
    for _ in 0..4000 {
        let before = cluster.now;
        service.tick(&mut cluster);
        service.idle_connections += (cluster.now / (3 * SECOND) - before / (3 * SECOND)) as usize;
    }
    let longest = service.heard_after.into_values().max().unwrap();
    assert!(longest < 10 * SECOND, "a key is frozen for too long: a call took {longest} µs to reach the service");
}

/// How many of a wave of 120 workflows, which were admitted at once, reach a service of 4 s a call within ten seconds.
fn called_of_a_wave(changes_leader: bool) -> usize {
    let mut cluster = with_few_places(200);
    cluster.disconnect(&FLOWS, &SETS);
    (0..120).for_each(|n| _ = cluster.send(&format!("buy k{n} 1")));
    cluster.wait(SECOND / 2);
    cluster.cut_links.clear();
    cluster.wait(SECOND / 2);
    if changes_leader {
        let leader = cluster.leader(FLOWS);
        cluster.kill(leader);
        cluster.hanging.clear();
        cluster.start(leader);
    }
    for _ in 0..2 {
        cluster.wait(TIME_TO_ANSWER);
        cluster.answer_calls();
    }
    cluster.wait(SECOND);
    BTreeSet::from_iter(&cluster.calls).len()
}

#[test]
fn a_new_leader_makes_the_first_calls_of_a_wave_within_ten_seconds() {
    assert_eq!(called_of_a_wave(false), 120);
    assert_eq!(called_of_a_wave(true), 120);
}
