//! When a peer that has no link is dialed again.
//!
//! Attempts overlap, so that a healed network is noticed soon however long its round trip. But the more peers are out
//! of reach, the longer each waits, so a node makes about 100 attempts a second at most, whatever has failed.

use becalm_node::{MILLISECOND, Micros, Time};

use super::router::PeerKind;

const SHORTEST_GAP: Micros = 100 * MILLISECOND;
const GAP_FOR_EACH: Micros = 10 * MILLISECOND;

#[derive(Default)]
pub struct Redial {
    attempts: u32,
    last: Time,
}

impl Redial {
    pub fn dialed(&mut self, now: Time) {
        (self.attempts, self.last) = (self.attempts.saturating_add(1), now);
    }

    /// A link that keeps failing as soon as it opens must not be dialed without a pause.
    pub fn opened(&mut self) {
        self.attempts = self.attempts.min(1);
    }

    /// `unreached` is how many peers this node is trying to reach.
    pub fn next(&self, kind: PeerKind, unreached: usize) -> Time {
        let share = GAP_FOR_EACH * unreached as Micros;
        let gap = match kind {
            _ if self.attempts == 0 => return Time::MIN,
            PeerKind::SameShard => SHORTEST_GAP,
            PeerKind::Direct | PeerKind::HubLink => SHORTEST_GAP.max(share),
            // Most likely it is dead or cut off, and when that ends the hubs will be the first to know.
            PeerKind::ViaHub => (SHORTEST_GAP << (self.attempts - 1).min(3)).max(2 * share),
        };
        self.last + gap
    }
}
