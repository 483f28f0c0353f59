//! How long a client waits for an answer, and what it does then.

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::history::Op;

#[derive(Clone, Copy)]
pub struct Patience {
    /// The wait before another attempt. It is also the pause after a refusal, even for a checkout.
    pub quick: Micros,
    checkout: Micros,
    /// The first attempt and the retries.
    pub most_tries: u8,
    /// Whether an attempt's connection is closed when its retry is due. A client hangs up only in order to try again,
    /// so its last attempt waits for as long as the contract lets a gateway take.
    pub hangs_up: bool,
}

impl Patience {
    pub const STANDARD: Patience = Patience { quick: SECOND, checkout: 5 * SECOND, most_tries: 4, hangs_up: false };
    pub const IMPATIENT: Patience =
        Patience { quick: 300 * MILLISECOND, checkout: 1500 * MILLISECOND, most_tries: 7, hangs_up: true };

    pub fn with(self, op: &Op) -> Micros {
        if op.is_checkout() { self.checkout } else { self.quick }
    }
}
