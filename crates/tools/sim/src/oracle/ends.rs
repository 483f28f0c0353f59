//! Whether a brief fault's trouble ended with its cause: each kind of request has the goodput and the p99 that it had before.

use std::fmt::Write;
use std::ops::Range;

use becalm_node::{MILLISECOND, Micros, SECOND};

use super::overload::{Judged, Verdict, judge_visits};
use crate::history::{History, Load};
use crate::scenario::{BEFORE, BriefFault, Ends, Scenario, Trouble};

/// The least share of clients that must be served before the fault, and by how much less it may be afterwards.
const CARRIED: f64 = 0.98;
const LOST: f64 = 0.01;
/// The p99 afterwards may be half as long again, and this much more. That is how two calm phases of one run differ.
const NOISE: Micros = 20 * MILLISECOND;

/// What became of the clients of one kind who came in some span, but for those that waited for a threshold or a seal.
struct Served {
    share: f64,
    /// Of those who were served, from their first attempts.
    median: Micros,
    p99: Micros,
}

fn served(visits: &[Judged], is_durable: bool, span: Range<Micros>) -> Served {
    let came = visits.iter().filter(|it| it.visit.is_durable == is_durable && span.contains(&it.visit.began));
    let came = came.filter(|it| !it.waited && !it.met_a_seal);
    let mut took = Vec::from_iter(came.clone().filter_map(|it| Some(it.served? - it.visit.began)));
    took.sort_unstable();
    let percentile = |percent: usize| took.get(took.len() * percent / 100).copied().unwrap_or(0);
    let share = if came.clone().next().is_none() { 1.0 } else { took.len() as f64 / came.count() as f64 };
    Served { share, median: percentile(50), p99: percentile(99) }
}

impl std::fmt::Display for Served {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let [median, p99] = [self.median, self.p99].map(|it| it / MILLISECOND);
        write!(f, "{:5.1}% in {median:4} ms, p99 {p99:4}", 100.0 * self.share)
    }
}

pub fn check(scenario: &Scenario, ends: Ends, history: &History, load: &Load) -> Verdict {
    let mut verdict = Verdict::default();
    let visits = judge_visits(scenario, Trouble::Surge, history, load);
    let of =
        |is_durable, span: Range<Micros>| served(&visits, is_durable, load.began + span.start..load.began + span.end);
    for (second, replicas) in (0..).zip(&load.replicas) {
        let span = second * SECOND..(second + 1) * SECOND;
        let came =
            visits.iter().filter(|it| it.visit.began.checked_sub(load.began).is_some_and(|at| span.contains(&at)));
        let again: usize = came.map(|it| it.visit.attempts.len() - 1).sum();
        let [others, workflows] = [false, true].map(|is_durable| of(is_durable, span.clone()));
        _ = writeln!(verdict.figures, "{second:2} s: {others}; workflows {workflows}; {again:5} retries; {replicas}");
    }
    for (is_durable, kind) in [(false, "requests"), (true, "workflows")] {
        let [before, after] = [BEFORE, ends.after()].map(|span| of(is_durable, span));
        verdict.require(before.share >= CARRIED, "steady traffic is carried", format!("{kind}: {before}"));
        let is_as_before = after.share >= before.share - LOST && after.p99 <= before.p99 * 3 / 2 + NOISE;
        verdict.require(is_as_before, "a trouble ends with its cause", format!("{kind}: {after}, from {before}"));
    }
    let paused = if ends.fault == BriefFault::Stall { ends.during().end - ends.during().start } else { 0 };
    verdict.limits(scenario, load, paused);
    verdict
}
