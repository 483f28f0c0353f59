//! The budget for links that go around the hubs, in a cluster so large that those would be a burden.
//!
//! A silent way through the hubs may be broken, or only slow. If it is slow, a handshake with each peer would slow it
//! further. So a leaf opens no such link while late packets keep coming through the hubs. Otherwise it opens only a few,
//! until one proves to be needed: a probe that was sent through the hubs when it opened is still unanswered after a second.
//!
//! A dial that nobody takes up is cheap, and costs nothing of the budget. So a dead zone hides no peer that is alive.
//! A paused zone would, so there is no budget once a replica's probation has neared its end.
//! `journal/slowness-adds-no-traffic.md` has the reasons.

use std::collections::VecDeque;

use becalm_net::token_bucket::TokenBucket;
use becalm_node::{MILLISECOND, Micros, NodeId, SECOND, Time};

use super::DIAL_GAP;

/// A leaf that reaches no more peers than this through the hubs has no budget.
pub const FEW_PEERS: usize = 64;
/// So many links open at once, and then one in each gap. A replica's probation goes on while its answers are that close.
const BURST: u64 = 8;
const GAP: Micros = 100 * MILLISECOND;
/// How long a link takes to prove that it is needed, and for how long that lifts the limit.
const PROOF: Micros = SECOND;

pub struct Fallbacks {
    /// Whether the peers are few, or neither of this leaf's hubs even takes connections.
    pub is_exempt: bool,
    /// Whether the node [needs every link](becalm_node::Node::needs_every_link).
    pub is_waived: bool,
    links: TokenBucket,
    /// When the latest dials began, and how many they are. They have yet to connect, and so to be paid for.
    latest: (Time, usize),
    held_until: Time,
    /// The links that have opened, each with the time at which it is judged.
    unproven: VecDeque<(Time, NodeId)>,
    unlimited_until: Time,
}

impl Fallbacks {
    pub fn new() -> Fallbacks {
        Fallbacks {
            is_exempt: false,
            is_waived: false,
            links: TokenBucket::new(GAP, BURST),
            latest: (Time::MIN, 0),
            held_until: Time::MIN,
            unproven: VecDeque::new(),
            unlimited_until: Time::MIN,
        }
    }

    fn is_limited(&self, now: Time) -> bool {
        !self.is_exempt && !self.is_waived && now >= self.unlimited_until
    }

    pub fn next_dial(&self, now: Time) -> Time {
        let (began, count) = self.latest;
        let after_the_latest = if count < self.links.available(now) { Time::MIN } else { began + DIAL_GAP };
        if self.is_limited(now) { self.links.next().max(self.held_until).max(after_the_latest) } else { Time::MIN }
    }

    pub fn dialed(&mut self, now: Time) {
        let (began, count) = self.latest;
        self.latest = if now < began + DIAL_GAP { (began, count + 1) } else { (now, 1) };
    }

    pub fn connected(&mut self, now: Time) {
        if self.is_limited(now) {
            self.links.take(now);
            self.links.forgive(now);
        }
    }

    pub fn opened(&mut self, now: Time, peer: NodeId) {
        self.unproven.push_back((now + PROOF, peer));
    }

    /// Something that was taken for lost has answered after all.
    pub fn handle_late_answer(&mut self, now: Time) {
        (self.held_until, self.unlimited_until) = (now + GAP, Time::MIN);
        self.unproven.clear();
    }

    pub fn judge(&mut self, now: Time, is_needed: impl Fn(NodeId) -> bool) {
        while let Some((due, peer)) = self.unproven.pop_front_if(|&mut (due, _)| due <= now) {
            if is_needed(peer) {
                self.unlimited_until = due + PROOF;
            }
        }
    }
}
