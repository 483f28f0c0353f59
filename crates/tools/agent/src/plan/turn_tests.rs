//! What the planner does as time passes, beside agents that are stuck or retain old data.

use std::time::{Duration, Instant};

use becalm_cluster::{Standing, Verdict};

use super::tests::{AllFit, founded, list, wish};
use super::turn::{Timers, Turn};
use super::*;
use crate::messages::{Job, Report, Stamp};

/// Every node is ready and every machine tidy, except as `change` says for each machine.
fn survey(map: &Map, change: impl Fn(&str, &mut Report)) -> Survey {
    let report = |name: &str| {
        let nodes = map.living().map(|(_, id)| (id, Standing { is_ready: true, ..Standing::default() })).collect();
        let mut report = Report { stamp: Stamp::of(Some(map)), is_tidy: true, nodes, ..Report::default() };
        change(name, &mut report);
        report.ledger = name.into();
        report
    };
    Survey(hosts(map).into_iter().map(|host| (host.name.clone(), Ok(report(&host.name)))).collect())
}

/// Gives the planner a turn each second until its news has these words, and says after how many that was.
fn seconds_until(words: &str, map: &mut Map, change: impl Fn(&Map, &str, &mut Report)) -> Option<u64> {
    let (mut timers, start) = (Timers::default(), Instant::now());
    (0..300).find(|&second| {
        let (survey, now) = (survey(map, |name, it| change(map, name, it)), start + Duration::from_secs(second));
        timers.time_absences(map, &survey, now);
        let turn = Turn::take(map, &survey, &mut timers, now, Fitness { inspector: &AllFit, memory: 0 }).unwrap();
        let (edited, news) = turn.edit.unwrap_or((map.clone(), String::new()));
        *map = Map { version: map.version + 1, ..edited };
        news.contains(words)
    })
}

/// The map in which `m4` is to replace `m1`, once the steps before the first that `is_next` have been taken.
fn replacing_m1(is_next: impl Fn(&Step) -> bool) -> Map {
    let mut map = wish(&list([0, 2, 4], 3)).apply(&founded(3, 3, 1)).unwrap();
    while let Some(step) = next_steps(&map).unwrap().into_iter().next().filter(|step| !is_next(step)) {
        step.begin(&mut map).unwrap();
        map.moves.iter_mut().for_each(|open| open.verdict = Some(Verdict::Moved));
        record_verdicts(&mut map);
    }
    map
}

#[test]
fn a_replica_whose_copy_keeps_failing_starts_blank_after_a_minute() {
    let before_the_moves = || replacing_m1(|step| matches!(step, Step::Move { .. }));
    let fail = |map: &Map, _: &str, report: &mut Report| {
        report.failing = map.moves.iter().map(|open| Job::Arrival(open.to.generation)).collect();
    };
    assert!(seconds_until("starts blank", &mut before_the_moves(), fail).is_some_and(|it| (60..70).contains(&it)));
    assert_eq!(seconds_until("starts blank", &mut before_the_moves(), |_, _, _| {}), None);
}

#[test]
fn only_the_source_of_a_move_can_say_that_its_replica_cannot_be_copied() {
    let starts_blank_on_the_word_of = |machine: &str| {
        let fail = |map: &Map, name: &str, report: &mut Report| {
            let moves = map.moves.iter().filter(|_| name == machine);
            report.failing = moves.map(|open| Job::Arrival(open.to.generation)).collect();
        };
        seconds_until("starts blank", &mut replacing_m1(|step| matches!(step, Step::Move { .. })), fail).is_some()
    };
    assert_eq!(["m1", "m4"].map(starts_blank_on_the_word_of), [true, false]);
}

#[test]
fn a_replica_that_cannot_read_its_store_is_not_moved_but_starts_blank() {
    let mut map = replacing_m1(|step| matches!(step, Step::Move { .. }));
    let spoil = |_: &Map, name: &str, report: &mut Report| {
        report.nodes.values_mut().for_each(|standing| standing.is_unreadable = name == "m1");
    };
    assert_eq!(seconds_until("from m1", &mut map.clone(), spoil), None);
    assert_eq!(seconds_until("starts blank", &mut map, spoil), Some(60));
}

#[test]
fn a_gateway_is_stopped_only_once_the_new_ones_have_served_for_some_seconds() {
    let mut map = replacing_m1(|step| matches!(step, Step::Stop(_)));
    assert_eq!(seconds_until("stop gateway", &mut map, |_, _, _| {}), Some(5));
}

#[test]
fn a_change_ends_although_a_machine_that_leaves_cannot_delete_its_data() {
    let map = replacing_m1(|step| *step == Step::Finish);
    let obstacle = |stuck: &str, failure: Option<&str>| {
        let stick = |name: &str, it: &mut Report| (it.is_tidy, it.failure) = (name != stuck, failure.map(Into::into));
        survey(&map, stick).obstacle_to(&map, &Step::Finish).is_some()
    };
    let failure = Some("cannot delete");
    assert_eq!([obstacle("m1", failure), obstacle("m1", None), obstacle("m0", failure)], [false, true, true]);
}

#[test]
fn retained_data_holds_up_a_step_only_while_it_is_about_to_be_deleted() {
    let map = founded(3, 3, 1);
    let is_awaited = |is_one_down: bool| {
        let retain = |_: &str, report: &mut Report| {
            report.retained.push("data/store-9".into());
            report.nodes.retain(|&id, _| !is_one_down || id != map.first.tiers[0][0][0]);
        };
        survey(&map, retain).unfinished_step(&map).is_some()
    };
    assert_eq!([is_awaited(false), is_awaited(true)], [true, false]);
}
