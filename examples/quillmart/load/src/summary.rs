//! What a history comes to: latencies, a timeline, violations and a stock sheet. A few megabytes, however long the run.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::check::{self, CartHistory, Checkout, Promise, Stock, Violation};
use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::history::{Answer, Event, Op, Outcome, Part, Reason};
use crate::latency::Latencies;
use crate::shop::Shop;

const EXAMPLES_PER_PROMISE: usize = 5;

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub plan: Plan,
    /// The generators whose work this covers.
    pub generators: Vec<u32>,
    pub faults: Vec<Fault>,
    pub tally: Tally,
}

/// What all the generators of a run agree on.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub shop: Shop,
    pub run: u32,
    pub traffic: String,
    pub rate: f64,
    pub generators: u32,
    pub nodes: Option<usize>,
    /// Those of all generators, if the traffic was sent over HTTP/2.
    pub http2_connections: Option<usize>,
    /// If requests were routed by key, the share that were sent elsewhere on purpose.
    pub misrouted: Option<f64>,
    pub started_unix: Micros,
    /// The time after warm-up.
    pub measured: Range<Micros>,
    /// The length of the flash sale that follows, and has any faults.
    pub then_flash: Micros,
    /// How long carts and answers live, if the service has been built with shorter lifetimes than the contract's.
    #[serde(default)]
    pub lifetime: Option<Micros>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub what: String,
    /// Unknown for a fault that someone else caused.
    pub during: Option<Range<Micros>>,
    /// The gateways that it killed, paused or cut off.
    pub gateways: Vec<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    View,
    Add,
    Removal,
    Checkout,
    StockRead,
    Restock,
    /// A request that met a checkout of its own cart, and may have waited for the payment.
    Raced,
    DeadGateway,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    /// This and the next four leave the warm-up out.
    pub latencies: BTreeMap<Kind, Latencies>,
    pub good: u64,
    pub confirmed: u64,
    pub rejected: BTreeMap<Reason, u64>,
    /// Checkouts that were `unavailable`, or `contended` with no rival for the cart or for scarce units.
    pub needless_rejections: u64,
    pub timeline: Vec<Second>,
    pub attempts: u64,
    pub violations: BTreeMap<Promise, u64>,
    pub examples: Vec<Violation>,
    pub stock: Stock,
    /// How late the generator itself was with each request.
    pub lag: Latencies,
    /// Attempts that had to wait for one of the generator's connections.
    pub queued: u64,
    /// Connections for which the generator's machine had no file or no port.
    pub starved: u64,
    /// In a run with faults, when each checkout was scheduled and its latency. An `unavailable` one has none.
    pub checkouts_under_faults: Vec<(Micros, Option<Micros>)>,
    /// Visits that should have had a stored cart, when none was left.
    pub carts_lacking: u64,
    pub gave_up: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Second {
    /// Views, adds, removals and stock reads, by when they were scheduled.
    pub quick: Latencies,
    pub checkouts: Latencies,
    /// The checkouts again, but only the attempt that was answered, by when it was sent.
    pub begun_checkouts: Latencies,
    pub lag: Latencies,
    pub counts: Counts,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Counts {
    pub scheduled: u64,
    /// The rest go by when they were answered.
    pub good: u64,
    pub adds_saved: u64,
    pub confirmed: u64,
    pub refused: u64,
    /// Attempts that tired of waiting for one of the generator's connections, and never left.
    pub unsent: u64,
    pub unknown: u64,
    /// Attempts that a gateway kept for longer than the contract allows.
    pub late: u64,
    /// Attempts to add that were refused or unknown, though no checkout of that cart had been sent.
    pub adds_failed: u64,
    /// The connections that the generator opened, or tried to.
    pub dialed: u64,
}

/// What a cart's requests are measured against.
pub struct Conditions<'a> {
    pub measured: Range<Micros>,
    pub faults: &'a [Fault],
    /// No fault excuses anything that began before this.
    pub calm_until: Micros,
    pub scarce: bool,
    pub lifetime: Option<Micros>,
}

impl Conditions<'_> {
    pub fn faults_at(&self, time: Micros) -> &[Fault] {
        if time < self.calm_until { &[] } else { self.faults }
    }
}

impl Tally {
    pub fn note_cart(&mut self, cart: &CartHistory, conditions: &Conditions) {
        check::check(cart).into_iter().for_each(|violation| self.note_violation(violation));
        self.stock.note_cart(cart);
        self.attempts += cart.events.len() as u64;
        for event in cart.events {
            if event.answered - event.sent > if event.op.is_checkout() { 10 * SECOND } else { 2 * SECOND } {
                self.second(event.answered).counts.late += 1;
            }
            if !event.answer.is_final() {
                self.note_failure(event);
                let alone = cart.checkouts.values().all(|checkout| checkout.began > event.answered);
                self.second(event.answered).counts.adds_failed += u64::from(alone && matches!(event.op, Op::Add(_)));
            }
            if let Part::Outcome(outcome) = event.part {
                self.note_request(cart, event, outcome, conditions);
            }
        }
    }

    pub fn note_failure(&mut self, event: &Event) {
        let counts = &mut self.second(event.answered).counts;
        match event.answer {
            _ if event.never_left() => counts.unsent += 1,
            Answer::Refused => counts.refused += 1,
            _ => counts.unknown += 1,
        }
    }

    fn note_request(&mut self, cart: &CartHistory, event: &Event, outcome: Outcome, conditions: &Conditions) {
        let kind = kind(cart, event, outcome, conditions.faults_at(outcome.scheduled));
        let paying = match event.op {
            // A provider that the service has hung up on is still taking its time.
            Op::Checkout { id, .. } => cart.payments_of(id).map(|entry| entry.spent_us.max(entry.delay_us)).sum(),
            _ => 0,
        };
        let latency = event.answer.is_final().then(|| (event.answered - outcome.scheduled).saturating_sub(paying));
        let good = u64::from(event.answer.is_final() && !outcome.second_try);
        let confirmed = u64::from(event.op.is_checkout() && matches!(event.answer, Answer::Order(_)));

        let second = self.second(outcome.scheduled);
        second.counts.scheduled += u64::from(!outcome.second_try);
        match kind {
            Kind::View | Kind::Add | Kind::Removal | Kind::StockRead => second.quick.record(latency),
            Kind::Checkout => second.checkouts.record(latency),
            Kind::Restock | Kind::Raced | Kind::DeadGateway => {}
        }
        if kind == Kind::Checkout && event.answer.is_final() {
            self.second(event.sent).begun_checkouts.record(Some((event.answered - event.sent).saturating_sub(paying)));
        }
        if kind == Kind::Checkout && !conditions.faults.is_empty() {
            let served = !matches!(event.answer, Answer::Rejected { reason: Reason::Unavailable, .. });
            self.checkouts_under_faults.push((outcome.scheduled, latency.filter(|_| served)));
        }
        let counts = &mut self.second(event.answered).counts;
        counts.good += good;
        counts.confirmed += confirmed;
        counts.adds_saved += u64::from(matches!((&event.op, &event.answer), (Op::Add(_), Answer::Saved)));

        if conditions.measured.contains(&outcome.scheduled) {
            self.latencies.entry(kind).or_default().record(latency);
            self.good += good;
            self.confirmed += confirmed;
            if let Answer::Rejected { reason, .. } = event.answer {
                *self.rejected.entry(reason).or_default() += 1;
                let unopposed =
                    !conditions.scarce && !rivals(cart, event, outcome).any(|it| it.first.sent < event.answered);
                self.needless_rejections +=
                    u64::from(reason == Reason::Unavailable || reason == Reason::Contended && unopposed);
            }
        }
    }

    pub fn note_lag(&mut self, scheduled: Micros, lag: Micros, measured: &Range<Micros>) {
        self.second(scheduled).lag.record(Some(lag));
        if measured.contains(&scheduled) {
            self.lag.record(Some(lag));
        }
    }

    pub fn note_dials(&mut self, now: Micros, count: u64) {
        if count > 0 {
            self.second(now).counts.dialed += count;
        }
    }

    pub fn note_violation(&mut self, violation: Violation) {
        *self.violations.entry(violation.promise).or_default() += 1;
        self.keep_example(violation);
    }

    fn keep_example(&mut self, violation: Violation) {
        if self.examples.iter().filter(|kept| kept.promise == violation.promise).count() < EXAMPLES_PER_PROMISE {
            self.examples.push(violation);
        }
    }

    fn second(&mut self, time: Micros) -> &mut Second {
        let index = (time / SECOND) as usize;
        if self.timeline.len() <= index {
            self.timeline.resize_with(index + 1, Second::default);
        }
        &mut self.timeline[index]
    }

    pub fn absorb(&mut self, other: Tally) {
        other.latencies.iter().for_each(|(&kind, theirs)| self.latencies.entry(kind).or_default().absorb(theirs));
        other.rejected.iter().for_each(|(&reason, count)| *self.rejected.entry(reason).or_default() += count);
        other.violations.iter().for_each(|(&promise, count)| *self.violations.entry(promise).or_default() += count);
        other.examples.into_iter().for_each(|violation| self.keep_example(violation));
        other.timeline.iter().zip(0..).for_each(|(theirs, index)| self.second(index * SECOND).absorb(theirs));
        self.stock.absorb(other.stock);
        self.lag.absorb(&other.lag);
        self.good += other.good;
        self.confirmed += other.confirmed;
        self.needless_rejections += other.needless_rejections;
        self.attempts += other.attempts;
        self.queued += other.queued;
        self.starved += other.starved;
        self.checkouts_under_faults.extend(other.checkouts_under_faults);
        self.carts_lacking += other.carts_lacking;
        self.gave_up |= other.gave_up;
    }
}

impl Second {
    fn absorb(&mut self, other: &Second) {
        self.quick.absorb(&other.quick);
        self.checkouts.absorb(&other.checkouts);
        self.begun_checkouts.absorb(&other.begun_checkouts);
        self.lag.absorb(&other.lag);
        let (ours, theirs) = (&mut self.counts, other.counts);
        ours.scheduled += theirs.scheduled;
        ours.good += theirs.good;
        ours.adds_saved += theirs.adds_saved;
        ours.confirmed += theirs.confirmed;
        ours.refused += theirs.refused;
        ours.unsent += theirs.unsent;
        ours.unknown += theirs.unknown;
        ours.late += theirs.late;
        ours.adds_failed += theirs.adds_failed;
        ours.dialed += theirs.dialed;
    }
}

/// The cart's other checkouts that had not ended when this request was scheduled.
fn rivals<'a>(cart: &'a CartHistory, event: &'a Event, outcome: Outcome) -> impl Iterator<Item = &'a Checkout<'a>> {
    cart.checkouts.values().filter(move |it| it.first.op != event.op && it.ended() > outcome.scheduled)
}

fn kind(cart: &CartHistory, event: &Event, outcome: Outcome, faults: &[Fault]) -> Kind {
    // A request that was already this slow when a checkout came along is not excused by it.
    const HEAD_START: Micros = 20 * MILLISECOND;
    let met_dead_gateway = |fault: &Fault| match &fault.during {
        Some(during) => {
            let overlaps = outcome.scheduled < during.end && during.start < event.answered;
            overlaps && fault.gateways.contains(&outcome.gateway)
        }
        None => outcome.gateway_silent,
    };
    let deadline = event.answered.min(outcome.scheduled + HEAD_START);
    match event.op {
        _ if faults.iter().any(met_dead_gateway) => Kind::DeadGateway,
        Op::ReadItem(_) => Kind::StockRead,
        Op::Restock { .. } | Op::SetPrice(_) => Kind::Restock,
        _ if rivals(cart, event, outcome).any(|rival| rival.began < deadline) => Kind::Raced,
        Op::View => Kind::View,
        Op::Add(_) => Kind::Add,
        Op::Remove { .. } => Kind::Removal,
        Op::Checkout { .. } => Kind::Checkout,
    }
}

impl Summary {
    pub fn is_whole(&self) -> bool {
        self.generators.iter().copied().eq(0..self.plan.generators)
    }

    /// Judges the stock, which takes every generator's sums.
    pub(crate) fn close(&mut self) {
        let Plan { shop, run, generators, .. } = self.plan;
        let skew = if generators == 1 { 0 } else { 100 * MILLISECOND };
        for violation in self.tally.stock.violations(shop, shop.hot_item(run), skew) {
            self.tally.note_violation(violation);
        }
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        std::fs::write(path, postcard::to_stdvec(self)?).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read(path: &Path) -> Result<Summary> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        postcard::from_bytes(&bytes).with_context(|| format!("{} is not a summary", path.display()))
    }

    pub fn merge(paths: &[PathBuf]) -> Result<Summary> {
        let mut summaries = paths.iter().map(|path| Summary::read(path));
        let mut whole = summaries.next().context("there is nothing to merge")??;
        for summary in summaries {
            let summary = summary?;
            ensure!(summary.plan == whole.plan, "the summaries are of different runs");
            whole.generators.extend(summary.generators);
            whole.faults.extend(summary.faults.into_iter().filter(|it| !whole.faults.contains(it)).collect::<Vec<_>>());
            whole.tally.absorb(summary.tally);
        }
        whole.generators.sort_unstable();
        ensure!(whole.is_whole(), "of {} generators, these were given: {:?}", whole.plan.generators, whole.generators);
        // A lone generator has judged its own stock.
        if whole.plan.generators > 1 {
            whole.close();
        }
        Ok(whole)
    }
}
