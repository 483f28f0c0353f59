//! The verdict on a run by `workload.md`, for people and as JSON. In JSON an infinite latency is `null`.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use serde::Serialize;

use crate::check::{Promise, Violation};
use crate::clock::{MILLISECOND, Micros, NEVER, SECOND, seconds};
use crate::history::Reason;
use crate::latency::Latencies;
use crate::summary::{Counts, Kind, Summary};

const QUICK_KINDS: [Kind; 4] = [Kind::View, Kind::Add, Kind::Removal, Kind::StockRead];
const TICK: Micros = 50 * MILLISECOND;

#[derive(clap::Args, Default)]
#[group(skip)]
#[command(next_help_heading = "The report")]
pub struct Options {
    /// Write the result here.
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Judge by the limits for machines whose network alone is slow.
    #[arg(long)]
    pub slow_network: bool,
    /// The service's commit, for the result. Likewise the next two.
    #[arg(long)]
    pub commit: Option<String>,
    #[arg(long)]
    pub nodes: Option<usize>,
    #[arg(long)]
    pub cores: Option<usize>,
}

#[derive(Serialize)]
pub struct Report {
    pub passed: bool,
    pub misses: Vec<String>,
    /// What a reader must know before quoting the figures.
    pub caveats: Vec<String>,
    pub commit: Option<String>,
    pub nodes: Option<usize>,
    pub cores: Option<usize>,
    pub carts: u64,
    pub items: u32,
    pub traffic: String,
    pub generators: usize,
    /// `null` if the traffic was sent over HTTP/1.1, as the workload has it.
    pub http2_connections: Option<usize>,
    /// `null` if any request went to any gateway, as the workload has it. Otherwise, the share that was not routed by key.
    pub misrouted: Option<f64>,
    pub started_unix_s: f64,
    pub warm_up_s: f64,
    pub seconds: f64,
    /// The length of a flash sale after the measured seconds. Only the timeline, the sales and the violations cover it.
    pub then_flash_s: f64,
    pub offered_per_s: f64,
    pub goodput_per_s: f64,
    /// Views, adds, removals and stock reads together.
    #[serde(flatten)]
    pub quick: Percentiles,
    pub by_kind: BTreeMap<Kind, Percentiles>,
    pub generator_lag: Percentiles,
    pub confirmed: u64,
    pub rejected: BTreeMap<Reason, u64>,
    pub units_sold: u64,
    pub hot_units_sold: u64,
    pub hot_units_stocked: u64,
    pub faults: Vec<FaultRow>,
    pub attempts_checked: u64,
    pub violations: u64,
    pub violations_by_promise: BTreeMap<Promise, u64>,
    pub examples: Vec<Violation>,
    /// One row a second, from the start of the warm-up.
    pub timeline: Vec<TimelineRow>,
    pub checkout_limit_ms: f64,
    /// In a run with faults, the checkouts that were scheduled in each twentieth of a second.
    pub checkout_ticks: Vec<Tick>,
}

#[derive(Serialize)]
pub struct Tick {
    pub from_s: f64,
    pub count: usize,
    /// Those over the limit for the 99th percentile, or `unavailable`.
    pub slow: usize,
    pub p90_ms: f64,
}

#[derive(Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub unanswered: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

#[derive(Serialize)]
pub struct FaultRow {
    pub what: String,
    pub from_s: Option<f64>,
    pub to_s: Option<f64>,
}

#[derive(Serialize)]
pub struct TimelineRow {
    #[serde(flatten)]
    pub counts: Counts,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub checkout_p99_ms: f64,
    pub begun_checkout_p99_ms: f64,
    pub lag_p99_ms: f64,
}

impl Percentiles {
    fn of(latencies: &Latencies) -> Percentiles {
        let [p50_ms, p99_ms, p999_ms, max_ms] = [0.5, 0.99, 0.999, 1.0].map(|it| latencies.milliseconds_at(it));
        Percentiles { count: latencies.count(), unanswered: latencies.unanswered(), p50_ms, p99_ms, p999_ms, max_ms }
    }
}

impl Report {
    pub fn new(summary: &Summary, options: &Options) -> Report {
        let Summary { plan, tally, .. } = summary;
        let length = seconds(plan.measured.end - plan.measured.start);
        let mut quick = Latencies::default();
        QUICK_KINDS.iter().filter_map(|kind| tally.latencies.get(kind)).for_each(|latencies| quick.absorb(latencies));
        let misses = misses(summary, options.slow_network);
        let (_, checkout_limit_ms) = p99_limits(options.slow_network);
        let faults = summary.faults.iter().map(|fault| FaultRow {
            what: fault.what.clone(),
            from_s: fault.during.as_ref().map(|during| seconds(during.start)),
            to_s: fault.during.as_ref().map(|during| seconds(during.end).min(tally.timeline.len() as f64)),
        });
        let timeline = tally.timeline.iter().map(|second| {
            let [p50_ms, p99_ms, p999_ms] = [0.5, 0.99, 0.999].map(|it| second.quick.milliseconds_at(it));
            let [checkout_p99_ms, begun_checkout_p99_ms, lag_p99_ms] =
                [&second.checkouts, &second.begun_checkouts, &second.lag].map(|it| it.milliseconds_at(0.99));
            TimelineRow {
                counts: second.counts,
                p50_ms,
                p99_ms,
                p999_ms,
                checkout_p99_ms,
                begun_checkout_p99_ms,
                lag_p99_ms,
            }
        });
        Report {
            passed: misses.is_empty(),
            misses,
            caveats: caveats(summary, options.slow_network),
            commit: options.commit.clone(),
            nodes: options.nodes.or(plan.nodes),
            cores: options.cores,
            carts: plan.shop.carts,
            items: plan.shop.items,
            traffic: plan.traffic.clone(),
            generators: summary.generators.len(),
            http2_connections: plan.http2_connections,
            misrouted: plan.misrouted,
            started_unix_s: seconds(plan.started_unix),
            warm_up_s: seconds(plan.measured.start),
            seconds: length,
            then_flash_s: seconds(plan.then_flash),
            offered_per_s: plan.rate * summary.generators.len() as f64 / f64::from(plan.generators),
            goodput_per_s: (tally.good as f64 / length).round(),
            quick: Percentiles::of(&quick),
            by_kind: tally.latencies.iter().map(|(&kind, latencies)| (kind, Percentiles::of(latencies))).collect(),
            generator_lag: Percentiles::of(&tally.lag),
            confirmed: tally.confirmed,
            rejected: tally.rejected.clone(),
            units_sold: tally.stock.units_sold,
            hot_units_sold: tally.stock.hot_units_sold(),
            hot_units_stocked: tally.stock.hot_units_stocked(),
            faults: faults.collect(),
            attempts_checked: tally.attempts,
            violations: tally.violations.values().sum(),
            violations_by_promise: tally.violations.clone(),
            examples: tally.examples.clone(),
            timeline: timeline.collect(),
            checkout_limit_ms,
            checkout_ticks: ticks(&tally.checkouts_under_faults, checkout_limit_ms),
        }
    }
}

/// In milliseconds: for views, adds, removals and stock reads, and for checkouts.
fn p99_limits(slow_network: bool) -> (f64, f64) {
    if slow_network { (100.0, 400.0) } else { (20.0, 100.0) }
}

fn ticks(checkouts: &[(Micros, Option<Micros>)], limit_ms: f64) -> Vec<Tick> {
    let mut sorted: Vec<_> = checkouts.iter().map(|&(time, latency)| (time / TICK, latency.unwrap_or(NEVER))).collect();
    sorted.sort_unstable();
    let milliseconds = |latency| if latency == NEVER { f64::INFINITY } else { seconds(latency) * 1e3 };
    let tick = |tick: &[(u64, Micros)]| Tick {
        from_s: seconds(tick[0].0 * TICK),
        count: tick.len(),
        slow: tick.iter().filter(|(_, latency)| milliseconds(*latency) > limit_ms).count(),
        p90_ms: milliseconds(tick[(tick.len() - 1) * 9 / 10].1).round(),
    };
    sorted.chunk_by(|a, b| a.0 == b.0).map(tick).collect()
}

fn misses(Summary { plan, tally, faults, .. }: &Summary, slow_network: bool) -> Vec<String> {
    let (quick_p99, checkout_p99) = p99_limits(slow_network);
    let quick_limits = QUICK_KINDS.into_iter().flat_map(|kind| [(kind, 99.0, quick_p99), (kind, 99.9, 300.0)]);
    let mut misses = Vec::new();
    for (kind, percentile, limit) in quick_limits.chain([(Kind::Checkout, 99.0, checkout_p99)]) {
        let latency = tally.latencies.get(&kind).map_or(0.0, |it| it.milliseconds_at(percentile / 100.0));
        if latency > limit {
            misses.push(format!("{kind:?} p{percentile} is {latency:.1} ms, over {limit}"));
        }
    }
    let checkouts = tally.confirmed + tally.rejected.values().sum::<u64>();
    if (faults.is_empty() || plan.then_flash > 0) && tally.needless_rejections * 1000 > checkouts {
        misses.push(format!("{} of {checkouts} checkouts were unavailable or contended", tally.needless_rejections));
    }
    if let Some(stranded) = tally.latencies.get(&Kind::DeadGateway).map(Latencies::unanswered).filter(|&it| it > 0) {
        misses.push(format!("{stranded} requests to a dead gateway did not succeed on retry"));
    }
    if !tally.violations.is_empty() {
        misses.push(format!("promises were broken: {:?}", tally.violations));
    }
    if tally.gave_up {
        misses.push("the run was stopped early, when it could no longer pass".into());
    }
    misses
}

fn caveats(summary: &Summary, slow_network: bool) -> Vec<String> {
    let Summary { plan, tally, .. } = summary;
    let short = plan.measured.start < 30 * SECOND || plan.measured.end - plan.measured.start < 60 * SECOND;
    let (lag, links) = (tally.lag.milliseconds_at(0.99), plan.http2_connections);
    let behind = tally.timeline.iter().filter(|second| second.lag.milliseconds_at(0.5) > 20.0).count();
    let caveats = [
        (short, "shorter than the workload's 30 s of warm-up and 60 s".into()),
        (links.is_some(), format!("sent over {} connections of HTTP/2", links.unwrap_or(0))),
        (plan.misrouted.is_some(), "routed by key, by the generator itself".into()),
        (plan.misrouted > Some(0.0), format!("{:.1}% misrouted on purpose", plan.misrouted.unwrap_or(0.0) * 100.0)),
        (slow_network, "judged by the limits for a slow network".into()),
        (lag > 2.0, format!("the generator itself lagged (p99 {lag:.1} ms), which is in every latency")),
        (tally.queued > 0, format!("{} attempts waited for one of the generator's connections", tally.queued)),
        (behind > 0, format!("the generator could not keep up for {behind} s: give it more threads or machines")),
        (tally.starved > 0, format!("the generator had no file or no port for {} connections", tally.starved)),
        (tally.carts_lacking > 0, format!("stored carts ran out: {} visits took new ones", tally.carts_lacking)),
        (!summary.is_whole(), "one generator's share only: stock is checked by `merge`".into()),
    ];
    caveats.into_iter().filter_map(|(applies, text)| applies.then_some(text)).collect()
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "{:<12}{:>11}{:>10}{:>10}{:>10}{:>10}", "ms", "requests", "p50", "p99", "p99.9", "max")?;
        for (kind, Percentiles { count, p50_ms, p99_ms, p999_ms, max_ms, .. }) in &self.by_kind {
            let kind = format!("{kind:?}");
            writeln!(out, "{kind:<12}{count:>11}{p50_ms:>10.2}{p99_ms:>10.2}{p999_ms:>10.2}{max_ms:>10.2}")?;
        }
        writeln!(out, "checkouts: {} confirmed, rejected {:?}", self.confirmed, self.rejected)?;
        if self.hot_units_stocked > 0 {
            let share = 100.0 * self.hot_units_sold as f64 / self.units_sold.max(1) as f64;
            let (sold, stocked) = (self.hot_units_sold, self.hot_units_stocked);
            writeln!(out, "hot item: {sold} of {stocked} units sold, {share:.1}% of all sales")?;
        }
        self.faults.iter().try_for_each(|fault| writeln!(out, "fault: {}", fault.what))?;
        self.examples.iter().try_for_each(|violation| writeln!(out, "VIOLATION {violation}"))?;
        self.caveats.iter().try_for_each(|caveat| writeln!(out, "note: {caveat}"))?;
        self.misses.iter().try_for_each(|miss| writeln!(out, "miss: {miss}"))?;
        let Report { goodput_per_s, offered_per_s, seconds, attempts_checked, violations, .. } = self;
        write!(out, "{}: {goodput_per_s}/s of {offered_per_s}/s ", if self.passed { "PASS" } else { "MISS" })?;
        writeln!(out, "for {seconds} s; {attempts_checked} attempts checked, {violations} violations")
    }
}
