//! Lag: how long a replica keeps other nodes waiting, whatever the cause. That may be a stalled machine, a slow disk or a slow link.
//!
//! A node cannot see most of its own stalls. But they delay all of its peers alike, so it is a fair *witness* of which of
//! those is slower. Each replica reaches a [`Verdict`] on itself from what its [`Witnesses`] tell it. None of this decides
//! an answer, so a wrong verdict costs only time. See `journal/lag.md`.

mod verdict;
mod witness;

pub use verdict::{Circumstances, Verdict};
pub use witness::Witnesses;

use crate::wire::Through;
use crate::{MILLISECOND, Micros};

const ECHO_KINDS: [Through; 2] = [Through::Loop, Through::Log];

/// Witnesses average their waits over this time, and a replica counts what they say of it as often. A healthy loop's waits are
/// short and even, so few tell that it has stalled. A healthy disk's syncs vary by more than a stall adds to them.
const fn span_of(through: Through) -> Micros {
    match through {
        Through::Loop => 80 * MILLISECOND,
        Through::Log => 250 * MILLISECOND,
    }
}
