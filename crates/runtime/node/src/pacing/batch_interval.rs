//! The batch interval: the least time from the start of one iteration of the node's loop to the start of the next.
//!
//! Wake-ups, system calls and syncs cost far more than the messages that cause them. So a busy node sleeps out the
//! rest of a short period and then takes all that has come, and a quiet one answers at once. So does a follower that
//! hears only from its leader, which has done the batching for it.
//!
//! A workflow comes back to its leader at every step, and would wait out the interval each time. So a leader shortens
//! its interval to as little as a quarter, while that leaves it idle a quarter of the time. Waiting for a core counts as
//! being busy, so on a machine with none to spare the interval grows again. In a shard of several groups every replica leads,
//! so all would pay for that. Such a shard is there to carry more, and keeps the whole interval.
//!
//! A replica with no groups meets a request only once or twice, so a longer interval costs it little time. It stretches
//! its interval to as much as twice the usual, but only as it runs short of CPU. See `journal/two-tiers.md`.
//!
//! On a machine that has more replicas than suit its cores, each node has only a part of the work, but pays as much for an
//! iteration. So there every node stretches its interval, further and sooner. See `journal/unnoticed-splits.md`.
//!
//! Between distant machines, each burst of packets costs more than all that it carries. There a node that has anything to batch
//! begins its iterations only when the clock reaches a multiple of 2 ms. So all the nodes of a machine send together, and its
//! network then rests. A long round trip may be that network's own queue, so the interval is then 3 ms, and nothing cuts it short.
//! See `journal/aligned-iterations.md`.

use crate::{MILLISECOND, Micros, Time};

/// The longest interval, unless the cluster file sets one or the machines are distant.
const USUAL: Micros = MILLISECOND;
/// The intervals between distant machines, and the round trip from which the second is kept. Neither is a whole number of
/// milliseconds: the system samples the use of its cores at such a rate, and would see every iteration or none.
const ALIGNED: Micros = 2048;
const LONG_ALIGNED: Micros = 3072;
const LONG_ROUND_TRIP: Micros = 6 * MILLISECOND;
const WINDOW: Micros = 20 * MILLISECOND;
/// Two rates, in bytes received per longest interval. Up to `QUIET` there is too little to batch, and the interval is
/// zero. From there it grows in proportion, and is longest at `BUSY`.
const QUIET: u64 = 500;
const BUSY: u64 = 1500;
/// Each packet or request counts for this many bytes beyond its length, so that many small ones also make the node busy.
const OVERHEAD: usize = 100;
/// Between these percentages of the time that it is busy, an interval that may stretch grows to twice its length.
const STRETCHES_FROM: u64 = 35;
const STRETCHED_AT: u64 = 55;
/// More crowding than this stretches no interval further.
const MOST_CROWDING: u64 = 4;

/// What one iteration has taken in.
#[derive(Clone, Copy, Default)]
pub struct Intake {
    pub bytes: usize,
    /// The same, but with no packet counting for more than [`QUIET`], since one packet cannot be batched with itself.
    to_batch: u64,
}

impl Intake {
    pub fn packet(&mut self, length: usize) {
        self.bytes += length + OVERHEAD;
        self.to_batch += QUIET.min((length + OVERHEAD) as u64);
    }

    /// Adds requests or packets whose lengths hardly matter.
    pub fn small(&mut self, count: usize) {
        self.bytes += count * OVERHEAD;
        self.to_batch += (count * OVERHEAD) as u64;
    }
}

pub struct BatchInterval {
    /// The longest interval, if the cluster file sets one.
    given: Option<Micros>,
    round_trip: Micros,
    may_stretch: bool,
    crowding: u64,
    period: Micros,
    /// Whether iterations begin at multiples of `period`.
    is_aligned: bool,
    window: Window,
}

#[derive(Default)]
struct Window {
    began: Time,
    bytes: u64,
    iterations: u64,
    busy: Micros,
}

impl BatchInterval {
    /// An interval that the cluster file sets never stretches.
    pub fn new(longest_ms: Option<u8>, has_only_lattices: bool) -> BatchInterval {
        let given = longest_ms.map(|ms| Micros::from(ms) * MILLISECOND);
        let may_stretch = has_only_lattices && longest_ms.is_none();
        let window = Window::default();
        BatchInterval { given, round_trip: 0, may_stretch, crowding: 1, period: 0, is_aligned: false, window }
    }

    /// Takes the round trip to the nearest other machine if that is distant, and otherwise zero.
    pub fn follow(&mut self, round_trip: Micros) {
        self.round_trip = round_trip;
    }

    pub fn follow_crowding(&mut self, crowding: usize) {
        self.crowding = if self.given.is_some() { 1 } else { MOST_CROWDING.min(crowding as u64) };
    }

    pub fn current(&self) -> Micros {
        self.period
    }

    pub fn is_aligned(&self) -> bool {
        self.is_aligned
    }

    /// Whether a finished sync begins the next iteration at once.
    pub fn ends_at_a_sync(&self) -> bool {
        !self.is_aligned || self.round_trip < LONG_ROUND_TRIP
    }

    /// Whether so much comes that the interval has its full length, and that is not zero.
    pub fn is_full(&self) -> bool {
        self.period >= self.given.unwrap_or(USUAL).max(1)
    }

    /// The least time between two Raft entries. On a role's own nodes each entry causes packets and a sync, so this is
    /// long, and an entry is then synced at once. Nodes that roles share have those in every interval anyway.
    pub fn between_proposals(&self, is_shared: bool) -> Micros {
        let interval = self.period + if is_shared { 0 } else { 2 * self.period.min(self.given.unwrap_or(USUAL)) };
        // An aligned iteration that begins late does not put off the next, whose entry must not then seem too early.
        interval - if self.is_aligned { self.period / 2 } else { 0 }
    }

    /// Records an iteration that `began` and is over `now`, and returns the earliest start of the next.
    pub fn next_iteration(&mut self, began: Time, now: Time, intake: Intake, leads: bool) -> Time {
        self.window.bytes += intake.to_batch;
        self.window.iterations += 1;
        self.window.busy += now - began;
        if now >= self.window.began + WINDOW {
            let window = std::mem::replace(&mut self.window, Window { began: now, ..Window::default() });
            let period_up_to = |longest: Micros| {
                let rate = (window.bytes * longest / (now - window.began)).clamp(QUIET, BUSY);
                longest * (rate - QUIET) / (BUSY - QUIET)
            };
            self.period = period_up_to(self.given.unwrap_or(USUAL));
            let stretch = |most: Micros| {
                let percent = 100 * self.crowding * window.busy / (now - window.began);
                most * (percent.clamp(STRETCHES_FROM, STRETCHED_AT) - STRETCHES_FROM) / (STRETCHED_AT - STRETCHES_FROM)
            };
            if self.crowding > 1 {
                // Its peers' packets are few and large, so it would seem quiet by the usual interval.
                self.period = period_up_to(USUAL + stretch(self.crowding * USUAL));
            } else if leads {
                self.period = (window.busy / window.iterations * 4 / 3).clamp(self.period / 4, self.period);
            } else if self.may_stretch {
                self.period += stretch(self.period);
            }
            let step = if self.round_trip < LONG_ROUND_TRIP { ALIGNED } else { LONG_ALIGNED };
            self.is_aligned = self.given.is_none() && self.round_trip > 0 && period_up_to(step) > 0;
            if self.is_aligned {
                self.period = self.period.max(1).next_multiple_of(step);
            }
        }
        if self.is_aligned { Time((began.0 + 1).next_multiple_of(self.period)) } else { began + self.period }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The interval after 100 ms in which an iteration began every millisecond, took in these packets, and took `busy`.
    fn interval(packets: &[usize], busy: Micros, leads: bool) -> Micros {
        interval_of(BatchInterval::new(None, false), packets, busy, leads)
    }

    fn interval_of(mut batch_interval: BatchInterval, packets: &[usize], busy: Micros, leads: bool) -> Micros {
        let mut intake = Intake::default();
        packets.iter().for_each(|&length| intake.packet(length));
        for began in (0..100).map(|number| Time(number * MILLISECOND)) {
            batch_interval.next_iteration(began, began + busy, intake, leads);
        }
        batch_interval.current()
    }

    #[test]
    fn only_a_node_that_has_several_packets_to_take_together_waits() {
        assert_eq!(interval(&[100_000], 100, false), 0);
        assert_eq!(interval(&[1000; 4], 100, false), MILLISECOND);
        assert_eq!(interval(&[10; 20], 100, false), MILLISECOND);
    }

    #[test]
    fn only_a_busy_replica_with_no_groups_and_no_set_interval_waits_longer() {
        let interval = |ms, lattices, busy| interval_of(BatchInterval::new(ms, lattices), &[1000; 4], busy, false);
        assert_eq!([300, 450, 600].map(|busy| interval(None, true, busy)), [1000, 1500, 2000]);
        assert_eq!([interval(None, false, 600), interval(Some(1), true, 600)], [1000, 1000]);
    }

    #[test]
    fn on_a_crowded_machine_every_busy_node_waits_longer_even_for_few_packets() {
        let interval = |ms, crowding, packets, busy| {
            let mut batch_interval = BatchInterval::new(ms, false);
            batch_interval.follow_crowding(crowding);
            interval_of(batch_interval, &vec![1000; packets], busy, false)
        };
        assert_eq!([1, 2, 4, 9].map(|crowding| interval(None, crowding, 4, 300)), [1000, 3000, 5000, 5000]);
        assert_eq!([1, 4].map(|crowding| interval(None, crowding, 1, 300)), [0, 5000]);
        assert_eq!(
            [interval(None, 4, 4, 50), interval(None, 4, 0, 300), interval(Some(1), 4, 4, 300)],
            [1000, 0, 1000]
        );
    }

    #[test]
    fn between_distant_machines_a_node_with_anything_to_batch_waits_longer_unless_its_interval_is_set() {
        let interval = |ms, round_trip_ms, packets: &[usize]| {
            let mut batch_interval = BatchInterval::new(ms, false);
            batch_interval.follow(round_trip_ms * MILLISECOND);
            interval_of(batch_interval, packets, 100, false)
        };
        assert_eq!([0, 1, 5, 8].map(|round_trip| interval(None, round_trip, &[1000; 4])), [1000, 2048, 2048, 3072]);
        assert_eq!([0, 1].map(|round_trip| interval(None, round_trip, &[60; 2])), [0, 2048]);
        assert_eq!([interval(Some(1), 70, &[1000; 4]), interval(None, 70, &[10])], [1000, 0]);
    }

    #[test]
    fn only_a_busy_node_with_a_long_round_trip_lets_a_finished_sync_wait() {
        let ends_at_a_sync = |(round_trip_ms, requests)| {
            let (mut batch_interval, mut intake) = (BatchInterval::new(None, false), Intake::default());
            batch_interval.follow(round_trip_ms * MILLISECOND);
            intake.small(requests);
            batch_interval.next_iteration(Time(WINDOW), Time(WINDOW), intake, false);
            batch_interval.ends_at_a_sync()
        };
        assert_eq!([(0, 500), (2, 500), (8, 500), (8, 1)].map(ends_at_a_sync), [true, true, false, true]);
    }

    #[test]
    fn between_distant_machines_nodes_that_start_at_different_times_begin_their_iterations_together() {
        let last_beginnings = [0, 700, 1900].map(|start| {
            let (mut batch_interval, mut intake) = (BatchInterval::new(None, false), Intake::default());
            batch_interval.follow(MILLISECOND);
            intake.small(10);
            let mut began = Time(start);
            while began < Time(100 * MILLISECOND) {
                began = batch_interval.next_iteration(began, began + 300, intake, false).max(began + 300) + 50;
            }
            began
        });
        assert_eq!(last_beginnings, [Time(49 * ALIGNED + 50); 3]);
    }

    #[test]
    fn a_leader_waits_less_until_it_is_three_quarters_busy() {
        assert_eq!([10, 375, 900].map(|busy| interval(&[1000; 4], busy, true)), [250, 500, 1000]);
    }
}
