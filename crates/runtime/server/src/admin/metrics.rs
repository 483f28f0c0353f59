//! `/metrics`, in Prometheus's text format.

use std::fmt::{Display, Result, Write};

use becalm_cluster::metric_help;
use becalm_node::{BUCKET_BOUNDS, Histogram, Latencies, Status};

pub fn page(status: &Status, latencies: &Latencies) -> String {
    let mut page = Page::default();
    page.numbers(status).and_then(|()| page.latencies(latencies)).expect("writing to memory");
    page.text
}

#[derive(Default)]
struct Page {
    text: String,
}

impl Page {
    fn numbers(&mut self, status: &Status) -> Result {
        self.header("build_info", "gauge")?;
        let release = &status.release;
        let about = labels(&[
            ("version", &release.version),
            ("disk_format", &release.disk_format),
            ("wire_format", &release.wire_format),
        ]);
        writeln!(self.text, "becalm_build_info{{{about}}} 1")?;
        let state = [
            ("ready", status.ready.into()),
            ("leader", status.leader.into()),
            ("groups", status.groups.into()),
            ("groups_led", status.leads.len() as u64),
            ("quiescent", status.quiescent.into()),
            ("lagging_peers", status.lagging.len() as u64),
        ];
        state.into_iter().chain(status.problems()).try_for_each(|(name, value)| self.number(name, "gauge", value))?;
        status.gauges.iter().try_for_each(|(name, value)| self.number(name, "gauge", *value))?;
        status.counters.iter().try_for_each(|(name, value)| self.number(&format!("{name}_total"), "counter", *value))
    }

    /// A node counts in whole numbers, and Prometheus takes times in seconds.
    fn number(&mut self, name: &str, kind: &str, value: u64) -> Result {
        let unit = [("_microseconds", 1e6), ("_milliseconds", 1e3)].into_iter().find(|(unit, _)| name.contains(unit));
        let (name, value) = match unit {
            Some((unit, in_a_second)) => (name.replace(unit, "_seconds"), (value as f64 / in_a_second).to_string()),
            None => (name.to_owned(), value.to_string()),
        };
        self.header(&name, kind)?;
        writeln!(self.text, "becalm_{name} {value}")
    }

    fn latencies(&mut self, Latencies { requests, steps }: &Latencies) -> Result {
        self.header("request_seconds", "histogram")?;
        for ((request, status), histogram) in requests {
            self.histogram("request_seconds", &labels(&[("request", request), ("status", status)]), histogram)?;
        }
        self.header("step_seconds", "histogram")?;
        steps.iter().try_for_each(|(step, histogram)| {
            let labels = labels(&[("request", &step.request), ("step", &step.words), ("line", &step.line)]);
            self.histogram("step_seconds", &labels, histogram)
        })
    }

    fn histogram(&mut self, name: &str, labels: &str, histogram: &Histogram) -> Result {
        let bounds = BUCKET_BOUNDS.iter().map(|&bound| (bound as f64 / 1e6).to_string()).chain(["+Inf".to_owned()]);
        let mut count = 0;
        for (bound, within) in bounds.zip(histogram.buckets) {
            count += within;
            writeln!(self.text, "becalm_{name}_bucket{{{labels},le=\"{bound}\"}} {count}")?;
        }
        writeln!(self.text, "becalm_{name}_sum{{{labels}}} {}", histogram.sum as f64 / 1e6)?;
        writeln!(self.text, "becalm_{name}_count{{{labels}}} {count}")
    }

    fn header(&mut self, name: &str, kind: &str) -> Result {
        metric_help(name).iter().try_for_each(|help| writeln!(self.text, "# HELP becalm_{name} {help}"))?;
        writeln!(self.text, "# TYPE becalm_{name} {kind}")
    }
}

/// The values are numbers and the program's identifiers, which need no escaping.
fn labels(pairs: &[(&str, &dyn Display)]) -> String {
    Vec::from_iter(pairs.iter().map(|(name, value)| format!("{name}=\"{value}\""))).join(",")
}
