//! A line of progress each second. The figures that count are worked out later, from the history.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::worker::Schedule;
use crate::clock::{Clock, MILLISECOND, Micros, SECOND};
use crate::history::{Answer, Event, Part};
use crate::latency::Latencies;

#[derive(Default)]
pub struct Live {
    window: Mutex<Window>,
    gave_up: AtomicBool,
}

#[derive(Default)]
pub struct Window {
    quick: Latencies,
    answered: u64,
    refused: u64,
    unsent: u64,
    unknown: u64,
    /// Requests after the warm-up that are over every limit for the 99th percentile.
    slow: u64,
}

impl Window {
    pub fn note(&mut self, event: &Event, measured: &Range<Micros>) {
        self.refused += u64::from(event.answer == Answer::Refused && !event.never_left());
        self.unsent += u64::from(event.never_left());
        self.unknown += u64::from(event.answer == Answer::Unknown);
        let Part::Outcome(outcome) = event.part else { return };
        self.answered += u64::from(event.answer.is_final());
        if !event.op.is_checkout() {
            let latency = event.answer.is_final().then_some(event.answered - outcome.scheduled);
            self.quick.record(latency);
            let slow = latency.is_none_or(|latency| latency > 100 * MILLISECOND);
            self.slow += u64::from(slow && measured.contains(&outcome.scheduled));
        }
    }
}

impl Live {
    pub fn report(&self, recent: &mut Window) {
        let (recent, mut window) = (std::mem::take(recent), self.window.lock().expect("no panics"));
        window.quick.absorb(&recent.quick);
        window.answered += recent.answered;
        window.refused += recent.refused;
        window.unsent += recent.unsent;
        window.unknown += recent.unknown;
        window.slow += recent.slow;
    }

    pub fn gave_up(&self) -> bool {
        self.gave_up.load(Relaxed)
    }

    /// Watches until the traffic ends, and ends it early if more than `most_slow` requests have been slow.
    pub fn watch(&self, clock: Clock, schedule: &Schedule, most_slow: u64, quiet: bool) {
        let mut slow = 0;
        for second in 1..=schedule.end / SECOND {
            clock.sleep_until(second * SECOND);
            let window = std::mem::take(&mut *self.window.lock().expect("no panics"));
            if !quiet {
                let Window { answered, refused, unsent, unknown, .. } = window;
                let [p50, p99] = [0.5, 0.99].map(|quantile| window.quick.milliseconds_at(quantile));
                let stage = if second * SECOND <= schedule.measured.start { "  (warm-up)" } else { "" };
                let latencies = format!("p50 {p50:>7.2} ms  p99 {p99:>7.2} ms");
                let failures = format!("refused {refused}  unknown {unknown}  unsent {unsent}");
                eprintln!("{second:>4} s {answered:>8}/s  {latencies}  {failures}{stage}");
            }
            slow += window.slow;
            if slow > most_slow {
                return self.gave_up.store(true, Relaxed);
            }
        }
    }
}
