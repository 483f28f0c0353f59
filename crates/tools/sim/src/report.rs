//! What comes of a run, and of many.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use becalm_node::{Micros, SECOND};

pub struct Report {
    pub violation: Option<Violation>,
    pub counts: Counts,
    pub traffic: Traffic,
    /// Empty unless it was asked for.
    pub trace: String,
    /// What was measured in an overload scenario.
    pub figures: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// What should have held.
    pub promise: &'static str,
    pub evidence: String,
    /// Whether every answer was right, and the runtime only missed one of its targets for an overload.
    pub is_missed_target: bool,
}

/// How often each kind of thing happened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counts(pub BTreeMap<Cow<'static, str>, u64>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub nodes: u64,
    pub packets: u64,
    /// The attempts of the fault phase; and the packets sent, and the time taken, until they were all answered.
    pub requests: u64,
    pub busy: (u64, Micros),
    /// Packets and time with nothing to do. Measured only in a calm run.
    pub idle: (u64, Micros),
}

#[derive(Debug, Default)]
pub struct Summary {
    pub seeds: u64,
    /// Each seed that failed, with the promise that it broke, in the order of the seeds.
    pub failures: Vec<(u64, Violation)>,
    /// For each named occurrence, such as a rare branch or a kind of answer: how often it happened, and in how many
    /// seeds.
    pub counts: BTreeMap<Cow<'static, str>, (u64, u64)>,
}

impl Violation {
    pub(crate) fn new(promise: &'static str, evidence: impl Into<String>) -> Violation {
        Violation { promise, evidence: evidence.into(), is_missed_target: false }
    }

    pub(crate) fn at(self, place: String) -> Violation {
        Violation { evidence: format!("{place}: {}", self.evidence), ..self }
    }
}

impl Counts {
    pub(crate) fn add(&mut self, name: impl Into<Cow<'static, str>>, count: u64) {
        if count > 0 {
            *self.0.entry(name.into()).or_default() += count;
        }
    }
}

impl Summary {
    pub(crate) fn add(&mut self, seed: u64, report: Report) {
        self.seeds += 1;
        self.failures.extend(report.violation.map(|violation| (seed, violation)));
        for (name, count) in report.counts.0 {
            let (times, seeds) = self.counts.entry(name).or_default();
            (*times, *seeds) = (*times + count, *seeds + 1);
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let kind = if self.is_missed_target { "missed target" } else { "broken promise" };
        write!(f, "{kind}: {}\n  {}", self.promise, self.evidence)
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:>12} {:>9}", "times", "seeds")?;
        self.counts.iter().try_for_each(|(name, (times, seeds))| writeln!(f, "{times:>12} {seeds:>9}  {name}"))
    }
}

impl Traffic {
    /// Packets a second from each node, with nothing to do.
    pub fn idle_rate(&self) -> f64 {
        self.idle.0 as f64 * SECOND as f64 / (self.idle.1 * self.nodes) as f64
    }

    /// Packets for each request, beyond those that would have been sent anyway.
    pub fn per_request(&self) -> f64 {
        let anyway = (self.idle.0 * self.busy.1) as f64 / self.idle.1 as f64;
        (self.busy.0 as f64 - anyway) / self.requests as f64
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Traffic { nodes, requests, busy: (packets, _), .. } = self;
        writeln!(f, "{nodes} nodes, {requests} requests, {packets} packets while they were in flight")?;
        writeln!(f, "idle: {:.1} packets a second from each node", self.idle_rate())?;
        write!(f, "beyond that: {:.1} packets for each request", self.per_request())
    }
}
