//! Admission: which of the connections that have something to say are heard now, and which are turned away.
//!
//! A request that has not been read costs nothing, so that is where the excess waits. Work that has begun then always
//! goes first, and the queues further in stay short. A queue that a stall left behind is served in order. One that
//! *stands* means overload: then the newest are served, and whatever has waited at all is refused.
//!
//! Refusing a request four times costs more than serving it. So clients are told to come back over a long time, and
//! if they come back at once all the same, no more are refused than must be.

use std::collections::VecDeque;

use becalm_node::{MILLISECOND, Micros, SECOND, Time};

/// Between two looks at the answers that have come.
pub const PER_ITERATION: usize = 256;
/// At most this many requests are unanswered and younger than [`IN_FLIGHT_FOR`]. Older ones wait for something other
/// than a core, such as an external call or a shard that is down, and must not hold up the rest.
const WINDOW: usize = 1024;
const IN_FLIGHT_FOR: Micros = 25 * MILLISECOND;
/// A refused client waits a second or more, so a stall is better sat out: the queue must stand this long.
const OVERLOAD_AFTER: Micros = 500 * MILLISECOND;
/// And a short queue is better than a second's wait, however long it stands.
const LONG_QUEUE: Micros = 50 * MILLISECOND;
/// An overload is over when nobody has had to be refused for this long.
const CALM: Micros = 200 * MILLISECOND;
/// How long a request may wait during an overload, and at any time.
const OVERLOAD_TIMEOUT: Micros = 10 * MILLISECOND;
const LONGEST_WAIT: Micros = SECOND;
/// Early refusals stop when they have failed to clear the queue for this long.
const FUTILE: Micros = 2 * SECOND;
const LONGEST_RETRY_AFTER: Micros = 60 * SECOND;

#[derive(Default)]
pub struct Queue {
    per_iteration: usize,
    /// Connections, and since when.
    waiting: VecDeque<(Time, usize)>,
    /// For each recent iteration: how many of its requests are unanswered.
    iterations: VecDeque<(Time, usize)>,
    in_flight: usize,
    last_iteration: Time,
    /// Since when every iteration has left someone waiting for longer than [`OVERLOAD_TIMEOUT`].
    behind_since: Option<Time>,
    peak_wait: Micros,
    overload: Option<Overload>,
}

#[derive(Clone, Copy)]
struct Overload {
    since: Time,
    last_refusal: Time,
}

impl Queue {
    pub fn new(per_iteration: usize) -> Queue {
        Queue { per_iteration, ..Queue::default() }
    }

    pub fn push(&mut self, now: Time, connection: usize) {
        self.waiting.push_back((now, connection));
    }

    /// The connections for this iteration: since when each has waited, its id, and whether it is too late to be served.
    pub fn take(&mut self, now: Time) -> Vec<(Time, usize, bool)> {
        while let Some(&(_, unanswered)) = self.iterations.front().filter(|&&(time, _)| now > time + IN_FLIGHT_FOR) {
            self.iterations.pop_front();
            self.in_flight -= unanswered;
        }
        self.last_iteration = now;
        let behind_for = self.behind_since.map_or(0, |since| now - since);
        let wait = self.waiting.front().map_or(0, |&(since, _)| now - since);
        self.peak_wait = if behind_for == 0 { wait } else { self.peak_wait.max(wait) };
        // A queue that is down to half of its peak gets twice as long.
        let is_overloaded = wait > LONG_QUEUE && behind_for * wait > OVERLOAD_AFTER * self.peak_wait;
        let begins = is_overloaded.then_some(Overload { since: now, last_refusal: now });
        self.overload = self.overload.filter(|overload| now < overload.last_refusal + CALM).or(begins);

        let capacity = WINDOW.saturating_sub(self.in_flight).min(self.per_iteration).min(self.waiting.len());
        let first = if self.overload.is_some() { self.waiting.len() - capacity } else { 0 };
        let mut batch: Vec<_> = self
            .waiting
            .drain(first..first + capacity)
            .map(|(since, connection_id)| (since, connection_id, false))
            .collect();

        let waited = |limit: Micros| self.waiting.partition_point(|&(since, _)| now > since + limit);
        let (late, mut refused) = (waited(OVERLOAD_TIMEOUT), waited(LONGEST_WAIT));
        if let Some(overload) = self.overload.as_mut().filter(|_| late > 0) {
            // A refusal costs a third of an answer, so one for each leaves three quarters of the time for serving.
            let ration = if behind_for > FUTILE { 0 } else { capacity };
            refused = refused.max(late.min(ration));
            overload.last_refusal = now;
        }
        self.behind_since = (late > refused).then(|| self.behind_since.unwrap_or(now));
        batch.extend(self.waiting.drain(..refused).map(|(since, connection_id)| (since, connection_id, true)));
        batch
    }

    /// Over how many seconds those refused now should come back: ten times as long as the overload has lasted, so that
    /// what was put off adds little to the traffic after it.
    pub fn retry_within(&self, now: Time) -> u64 {
        self.overload
            .map_or(0, |overload| 10 * (now - overload.since + OVERLOAD_AFTER))
            .clamp(SECOND, LONGEST_RETRY_AFTER)
            / SECOND
    }

    /// This many of the iteration's requests were not answered at once.
    pub fn admitted(&mut self, now: Time, count: usize) {
        match self.iterations.back_mut() {
            Some((time, unanswered)) if *time == now => *unanswered += count,
            _ if count > 0 => self.iterations.push_back((now, count)),
            _ => {}
        }
        self.in_flight += count;
    }

    pub fn answered(&mut self, admitted: Time) {
        if let Ok(index) = self.iterations.binary_search_by_key(&admitted, |&(time, _)| time) {
            self.iterations[index].1 -= 1;
            self.in_flight -= 1;
        }
    }

    pub fn next_iteration(&self) -> Time {
        match (self.waiting.is_empty(), self.in_flight < WINDOW) {
            (true, _) => Time::MAX,
            (false, true) => Time::MIN,
            (false, false) => self.last_iteration + MILLISECOND,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, Default, PartialEq)]
    struct Fates {
        count: usize,
        longest_wait: Micros,
        first: Option<Time>,
    }

    /// Offers `rate` requests each millisecond for 4 s, to a service that answers in order, as many as `capacity` says
    /// for that time. Returns the served and the refused; their number and wait are those of the last second.
    fn offer(rate: usize, capacity: impl Fn(Time) -> usize) -> [Fates; 2] {
        let (mut queue, mut inside, mut fates) = (Queue::new(PER_ITERATION), VecDeque::new(), <[Fates; 2]>::default());
        for now in (0..4 * SECOND).step_by(MILLISECOND as usize).map(Time) {
            inside.drain(..capacity(now).min(inside.len())).for_each(|admitted| queue.answered(admitted));
            (0..rate).for_each(|_| queue.push(now, 0));
            for (arrived, _, late) in queue.take(now) {
                if !late {
                    queue.admitted(now, 1);
                    inside.push_back(now);
                }
                let fates = &mut fates[usize::from(late)];
                fates.first.get_or_insert(now);
                if now >= Time(3 * SECOND) {
                    fates.count += 1;
                    fates.longest_wait = fates.longest_wait.max(now - arrived);
                }
            }
        }
        fates
    }

    #[test]
    fn what_can_be_served_does_not_wait() {
        let [served, refused] = offer(100, |_| 100);
        assert_eq!((served.count, served.longest_wait, refused.first), (100_000, 0, None));
    }

    #[test]
    fn a_stall_is_sat_out() {
        let [served, refused] = offer(30, |now| if now < Time(200 * MILLISECOND) { 0 } else { 45 });
        assert_eq!((served.count, served.longest_wait, refused.first), (30_000, 0, None));
    }

    #[test]
    fn the_excess_is_refused_early_and_the_rest_is_served_fresh() {
        for rate in [110, 150] {
            let [served, refused] = offer(rate, |_| 100);
            assert_eq!((served.count, served.longest_wait), (100_000, 0));
            assert_eq!((refused.count, refused.longest_wait), ((rate - 100) * 1000, OVERLOAD_TIMEOUT + MILLISECOND));
            assert!(refused.first.unwrap() < Time(SECOND * 3 / 4));
        }
    }

    #[test]
    fn what_the_ration_leaves_is_still_refused_in_time() {
        let [served, refused] = offer(250, |_| 100);
        assert_eq!((served.count, served.longest_wait), (100_000, 0));
        assert_eq!((refused.count, refused.longest_wait), (150_000, LONGEST_WAIT + MILLISECOND));
    }

    #[test]
    fn requests_that_hang_do_not_hold_up_others() {
        let [served, refused] = offer(30, |_| 0);
        assert_eq!((served.count, served.longest_wait, refused.first), (30_000, 0, None));
    }
}
