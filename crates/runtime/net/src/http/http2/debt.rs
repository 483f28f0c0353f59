//! What a connection costs beyond its requests.
//!
//! The limit on open streams does not bound a client's use of the server: it can reset each stream as soon as it has
//! opened it (rapid reset, CVE-2023-44487), or send pings and settings without end. Closing such a connection, as many
//! servers do, would fail every client behind a balancer that is only passing on their hang-ups after a stall. So
//! the connection runs up a debt, and while that lasts it is served after everyone else.

use becalm_node::{Micros, SECOND, Time};

/// Each frame adds this much debt, and each second pays off a second.
const PER_FRAME: Micros = 500;
/// A request that is not cancelled pays for its head, its body and two window updates.
const FRAMES_PER_REQUEST: u64 = 4;
/// A connection may owe this much before it loses its place. It cannot owe more than twice as much, so that a balancer
/// is soon forgiven.
const GRACE: Micros = SECOND;

#[derive(Default)]
pub struct Debt {
    paid_off_at: Time,
}

impl Debt {
    /// Charges for `frames`, which completed some `requests`, and `cancelled` some that were complete before.
    pub fn charge(&mut self, now: Time, frames: usize, requests: usize, cancelled: usize) {
        let owed = self.paid_off_at.since(now) + (frames as u64 + FRAMES_PER_REQUEST * cancelled as u64) * PER_FRAME;
        self.paid_off_at = now + owed.saturating_sub(FRAMES_PER_REQUEST * requests as u64 * PER_FRAME).min(2 * GRACE);
    }

    pub fn is_overdrawn(&self, now: Time) -> bool {
        self.paid_off_at > now + GRACE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_no_request_pays_for_is_a_debt_and_it_is_soon_forgiven() {
        let (mut debt, now) = (Debt::default(), Time(SECOND));
        debt.charge(now, 400_000, 100_000, 0);
        assert!(!debt.is_overdrawn(now));
        debt.charge(now, 100_000, 0, 100_000);
        assert!(debt.is_overdrawn(now) && !debt.is_overdrawn(now + GRACE));
    }
}
