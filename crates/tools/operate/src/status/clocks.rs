//! Finds the machines whose clocks are far from the others'.

use std::collections::BTreeMap;

use serde::Serialize;

use super::Node;

/// Asking a large cluster can take half a minute, so a smaller difference might be no fault of a clock's.
const MOST_SKEW_SECONDS: u64 = 120;

#[derive(Serialize)]
pub struct WrongClock {
    pub machine: String,
    /// How far it is ahead of the median of the machines' clocks. It is negative for a clock that is behind.
    pub seconds_ahead: i64,
}

pub fn find(nodes: &[Node]) -> Vec<WrongClock> {
    let readings = nodes.iter().filter_map(|node| Some((&node.machine, *node.gauges.get("clock_seconds")? as i64)));
    let readings: BTreeMap<_, _> = readings.collect();
    let mut sorted: Vec<_> = readings.values().copied().collect();
    sorted.sort_unstable();
    let median = sorted.get(sorted.len() / 2).copied().unwrap_or_default();
    let clocks = readings.into_iter().map(|(machine, reading)| WrongClock {
        machine: machine.clone(),
        seconds_ahead: reading.saturating_sub(median),
    });
    clocks.filter(|clock| clock.seconds_ahead.unsigned_abs() > MOST_SKEW_SECONDS).collect()
}
