//! How long requests and the steps of workflows have taken at a node.

use std::collections::BTreeMap;

use crate::{Micros, NamedStep, Program, StepId};

/// The upper bound of each bucket of a [`Histogram`] but the last, which has none.
pub const BUCKET_BOUNDS: [Micros; 13] = [
    1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 100_000, 300_000, 1_000_000, 2_000_000, 5_000_000, 10_000_000,
    60_000_000,
];

/// The status under which a request is counted if its client left before the answer, as in nginx's logs.
pub(crate) const CLIENT_LEFT: u16 = 499;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Histogram {
    /// How many durations were within each bound, and above the one before it.
    pub buckets: [u64; BUCKET_BOUNDS.len() + 1],
    pub sum: Micros,
}

impl Histogram {
    fn record(&mut self, duration: Micros) {
        self.buckets[BUCKET_BOUNDS.iter().take_while(|&&bound| bound < duration).count()] += 1;
        self.sum = self.sum.wrapping_add(duration);
    }

    fn add(&mut self, other: &Histogram) {
        self.buckets.iter_mut().zip(other.buckets).for_each(|(count, more)| *count += more);
        self.sum = self.sum.wrapping_add(other.sum);
    }
}

/// The keys come from the program and never from a client, so the tables stay small.
#[derive(Default)]
pub(crate) struct Timings {
    /// By the address and length of the request's name, which are quicker to hash than its text, and the status.
    requests: hashbrown::HashMap<(usize, usize, u16), (&'static str, Histogram), foldhash::fast::FixedState>,
    steps: hashbrown::HashMap<StepId, Histogram, foldhash::fast::FixedState>,
}

#[derive(Default)]
pub struct Latencies {
    /// By the request's name and the answer's status. The name is empty for a request that was refused before its flow.
    pub requests: BTreeMap<(&'static str, u16), Histogram>,
    pub steps: BTreeMap<NamedStep, Histogram>,
}

impl Timings {
    pub fn record_request(&mut self, name: &'static str, status: u16, duration: Micros) {
        let entry = self.requests.entry((name.as_ptr().addr(), name.len(), status));
        entry.or_insert_with(|| (name, Histogram::default())).1.record(duration);
    }

    pub fn record_step(&mut self, step: StepId, duration: Micros) {
        self.steps.entry(step).or_default().record(duration);
    }

    /// Each step is named as the newest version that has it does.
    pub fn named(&self, program: &Program) -> Latencies {
        let (mut unnamed, mut steps) = (self.steps.clone(), BTreeMap::<_, Histogram>::new());
        for (id, name) in program.versions().flat_map(|it| it.schema.edition.steps) {
            unnamed.remove(id).into_iter().for_each(|histogram| steps.entry(*name).or_default().add(&histogram));
        }
        let mut requests = BTreeMap::<_, Histogram>::new();
        for (&(.., status), (name, histogram)) in &self.requests {
            requests.entry((*name, status)).or_default().add(histogram);
        }
        Latencies { requests, steps }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_duration_at_a_bound_is_within_it_and_one_past_the_last_has_a_bucket_too() {
        let mut histogram = Histogram::default();
        [0, 1_000, 1_001, 60_000_001].into_iter().for_each(|duration| histogram.record(duration));
        assert_eq!(histogram, Histogram { buckets: [2, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1], sum: 60_002_002 });
    }
}
