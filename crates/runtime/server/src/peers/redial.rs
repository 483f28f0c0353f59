//! When a peer that has no link is dialed again.
//!
//! Attempts overlap, so that a healed network is noticed soon however long its round trip. But the more peers are out
//! of reach, the longer each waits, so a node makes about 100 attempts a second at most, whatever has failed. A peer that
//! refuses is dialed ever more rarely, since it has no process, and one that starts calls the others itself.

use becalm_node::{MILLISECOND, Micros, Time};

use super::router::PeerKind;

const SHORTEST_GAP: Micros = 100 * MILLISECOND;
const GAP_FOR_EACH: Micros = 10 * MILLISECOND;
/// Refusals may be a firewall's, so they double the gap only up to this, unless many peers are out of reach.
const LONGEST_AFTER_REFUSALS: Micros = 800 * MILLISECOND;

#[derive(Default)]
pub struct Redial {
    attempts: u32,
    refusals: u32,
    last: Time,
}

impl Redial {
    pub fn dialed(&mut self, now: Time) {
        (self.attempts, self.last) = (self.attempts.saturating_add(1), now);
    }

    pub fn refused(&mut self) {
        self.refusals = self.refusals.saturating_add(1);
    }

    /// A link that keeps failing as soon as it opens must not be dialed without a pause.
    pub fn opened(&mut self) {
        (self.attempts, self.refusals) = (self.attempts.min(1), 0);
    }

    /// `unreached` is how many peers this node is trying to reach.
    pub fn next(&self, kind: PeerKind, unreached: usize) -> Time {
        let share = GAP_FOR_EACH * unreached as Micros;
        let gap = match kind {
            _ if self.attempts == 0 => return Time::MIN,
            PeerKind::SameShard => SHORTEST_GAP,
            // A hub that starts calls none of its leaves.
            PeerKind::HubLink => SHORTEST_GAP.max(share),
            PeerKind::Direct => {
                let doublings = self.refusals.min(4);
                let gap = (SHORTEST_GAP << doublings.saturating_sub(1)).max(share << doublings);
                gap.min(LONGEST_AFTER_REFUSALS.max(2 * share))
            }
            // Most likely it is dead or cut off, and when that ends the hubs will be the first to know.
            PeerKind::ViaHub => (SHORTEST_GAP << (self.attempts - 1).min(3)).max(2 * share),
        };
        self.last + gap
    }
}
