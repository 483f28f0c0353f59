//! The budget for links that go around hubs which still answer.
//!
//! A silent way through the hubs may be broken, or only slow. If it is slow, a handshake with each peer would slow it
//! further. So a leaf opens no such link while late packets keep coming through the hubs. Otherwise it opens only a few,
//! until one of them proves to be needed: a probe that was sent through the hubs when it opened is still unanswered after a second.
//!
//! A dial that nobody takes up is cheap, and costs nothing of the budget. So a dead zone hides no peer that is alive.

use std::collections::VecDeque;

use becalm_net::token_bucket::TokenBucket;
use becalm_node::{MILLISECOND, Micros, NodeId, SECOND, Time};

use super::DIAL_GAP;

/// So many links open at once, and then one in each gap. A replica's probation goes on while its answers are that close.
const BURST: u64 = 32;
const GAP: Micros = 100 * MILLISECOND;
/// After a late packet, no link is dialed for one gap, and then at most this many at once.
const BURST_AFTER_A_LATE_PACKET: usize = 8;
/// How long a link takes to prove that it is needed, and for how long that lifts the limit.
const PROOF: Micros = SECOND;

pub struct Fallbacks {
    links: TokenBucket,
    not_before: Time,
    /// The links that have opened, each with the time at which it is judged.
    unproven: VecDeque<(Time, NodeId)>,
    unlimited_until: Time,
}

impl Fallbacks {
    pub fn new() -> Fallbacks {
        let links = TokenBucket::new(GAP, BURST);
        Fallbacks { links, not_before: Time::MIN, unproven: VecDeque::new(), unlimited_until: Time::MIN }
    }

    /// Links are paid for only when they connect. So unless the budget is whole, dials go one by one.
    pub fn next_dial(&self, now: Time) -> Time {
        match now < self.unlimited_until || self.links.available(now) == BURST as usize {
            true => Time::MIN,
            false => self.links.next().max(self.not_before),
        }
    }

    pub fn dialed(&mut self, now: Time) {
        self.not_before = self.not_before.max(now + DIAL_GAP);
    }

    pub fn handle_late_packet(&mut self, now: Time) {
        self.links.take_many(now, self.links.available(now).saturating_sub(BURST_AFTER_A_LATE_PACKET));
        (self.not_before, self.unlimited_until) = (now + GAP, Time::MIN);
    }

    pub fn connected(&mut self, now: Time) {
        if now >= self.unlimited_until {
            self.links.take(now);
            self.links.forgive(now);
        }
    }

    pub fn opened(&mut self, now: Time, peer: NodeId) {
        self.unproven.push_back((now + PROOF, peer));
    }

    pub fn judge(&mut self, now: Time, is_needed: impl Fn(NodeId) -> bool) {
        while let Some((due, peer)) = self.unproven.pop_front_if(|&mut (due, _)| due <= now) {
            if is_needed(peer) {
                self.unlimited_until = due + PROOF;
            }
        }
    }
}
