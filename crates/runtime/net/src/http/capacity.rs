//! How many requests the server can answer in time, which it tells those who can hold the rest back.
//!
//! A request that waits here costs a read, memory, and in the end a refusal. One that waits at its balancer costs nothing.
//! So during a *shortage* clients are asked to keep open only the requests that have begun, and as many more as are answered
//! in [`WAIT`]. Those that have begun include all that are parked, such as at an external service, so they take no room.
//!
//! Only a standing queue begins a shortage. A short burst or stall does not. See `journal/surges-at-the-edge.md`.

use becalm_node::flow_control::{STANDING, Throughput};
use becalm_node::{Micros, SECOND, Time};

use super::Server;

/// The wait that is aimed at. It is well below [`STANDING`], so that the queue keeps its order and nobody is left in it.
const WAIT: Micros = STANDING / 2;
const LEAST_ROOM: usize = 64;
/// More than there is room for must have waited throughout this time. By then, a shard that has stopped has no recent
/// answers, and its requests no longer count as waiting.
const PATIENCE: Micros = 2 * Throughput::PERIOD;
/// A shortage lasts this long after the queue was last a quarter full. While clients hold their excess back, that is all
/// that shows it.
const SHORTAGE_LASTS: Micros = SECOND;

#[derive(Default)]
pub struct Capacity {
    /// The requests that wait for the server's thread. See [`super::Connection::waiting`].
    pub waiting: usize,
    /// The connections in the listener's backlog, where a balancer's excess waits if it opens one for each request. While the
    /// server refuses more, this stays as it was.
    pub unaccepted: usize,
    /// The requests that the handler has, and has not begun.
    backlog: usize,
    /// The answers that were neither refusals nor timeouts.
    pub answers: Throughput,
    crowded_since: Option<Time>,
    /// When the queue was last at least three quarters full.
    full_at: Time,
    short_until: Time,
    pub shortage: Option<Shortage>,
}

#[derive(Clone, Copy)]
pub struct Shortage {
    /// How many requests the handler has, how many of those it has begun, and how many more wait for the server.
    handled: usize,
    begun: usize,
    waiting: usize,
    room: usize,
    /// The room, and more for the requests and answers that are on their way, which clients count and the server cannot.
    /// It grows for as long as the queue stays short.
    offer: usize,
}

impl Shortage {
    /// Whether more are waiting than there is room for.
    pub fn is_crowded(&self) -> bool {
        self.handled - self.begun + self.waiting > self.room
    }

    /// The part of the limit for a client of which the handler has so many requests, and so many more are queued.
    pub fn share(&self, handled: usize, queued: usize) -> usize {
        let all = (self.handled + self.waiting).max(handled + queued).max(1);
        handled * self.begun / self.handled.max(1) + (handled + queued) * self.offer / all
    }
}

impl Capacity {
    /// Whether all that waits, for the server or its handler, is no more than is answered in a fifth of a second. That is a quarter of
    /// the longest wait, so even if every one is served late, most of the server's time is left for fresh requests.
    pub fn has_a_short_queue(&self, now: Time) -> bool {
        self.waiting + self.backlog <= 2 * self.answers.in_last_period(now)
    }

    /// `handled` is the number of requests that the handler has yet to answer.
    pub fn review(&mut self, now: Time, handled: usize) {
        let room = (self.answers.in_last_period(now) * WAIT as usize / Throughput::PERIOD as usize).max(LEAST_ROOM);
        let (begun, waiting) = (handled.saturating_sub(self.backlog), self.waiting + self.unaccepted);
        if self.backlog + waiting >= room - room / 4 {
            self.full_at = now;
        }
        let offer = room + room * now.since(self.full_at).min(SHORTAGE_LASTS) as usize / PATIENCE as usize;
        let load = Shortage { handled, begun, waiting, room, offer };
        self.crowded_since = load.is_crowded().then(|| self.crowded_since.unwrap_or(now));
        let is_standing = self.crowded_since.is_some_and(|since| now >= since + PATIENCE);
        if is_standing || now < self.short_until && self.backlog + waiting > room / 4 {
            self.short_until = now + SHORTAGE_LASTS;
        }
        self.shortage = (now < self.short_until).then_some(load);
    }
}

impl Server {
    /// Tells the server how many of the handler's requests wait, unbegun, for something that most requests need.
    pub fn report_backlog(&mut self, requests: usize) {
        self.capacity.backlog = requests;
    }

    /// The most requests that clients should have open at this server in all, if it is short of time.
    pub fn most_requests(&self) -> Option<usize> {
        self.most_requests_beside(0)
    }

    /// The same, for a balancer that leaves so many open streams of events out of its count.
    pub fn most_requests_beside(&self, streams: usize) -> Option<usize> {
        self.capacity.shortage.map(|shortage| shortage.begun.saturating_sub(streams) + shortage.offer)
    }
}
