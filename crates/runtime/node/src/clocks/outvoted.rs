//! How far this host's clock was ahead of its shard's, when there were last enough clocks to outvote it.

use super::MISSED_HEARTBEATS;
use crate::{Micros, SECOND};

/// A peer that has gone still counts for some heartbeats, with an old reading. So more comparisons than that must agree.
const COMPARISONS: usize = 2 * MISSED_HEARTBEATS as usize;

#[derive(Default)]
pub struct Outvoted {
    /// What the last comparisons found, oldest first.
    excesses: [Micros; COMPARISONS],
    /// How far the host's clock had been set back at the last of them. If it is set again, they are void.
    set_back: Micros,
}

impl Outvoted {
    pub fn note(&mut self, excess: Micros, set_back: Micros) {
        if self.has_been_set(set_back) {
            self.excesses = [0; COMPARISONS];
        }
        self.excesses.rotate_left(1);
        (self.excesses[COMPARISONS - 1], self.set_back) = (excess, set_back);
    }

    /// The least by which the host's clock is known to be ahead.
    pub fn excess(&self, set_back: Micros) -> Micros {
        if self.has_been_set(set_back) { 0 } else { self.excesses.into_iter().min().unwrap_or(0) }
    }

    fn has_been_set(&self, set_back: Micros) -> bool {
        set_back.abs_diff(self.set_back) >= SECOND
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Micros = 3600 * SECOND;

    #[test]
    fn the_old_readings_of_peers_that_have_gone_make_no_clock_look_fast() {
        let mut outvoted = Outvoted::default();
        (0..MISSED_HEARTBEATS).for_each(|_| outvoted.note(HOUR, 0));
        assert_eq!(outvoted.excess(0), 0);
    }

    #[test]
    fn a_clock_that_is_set_right_is_no_longer_corrected() {
        let mut outvoted = Outvoted::default();
        (0..COMPARISONS).for_each(|_| outvoted.note(HOUR, 0));
        assert_eq!([outvoted.excess(0), outvoted.excess(HOUR)], [HOUR, 0]);
    }
}
