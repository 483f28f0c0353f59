//! How many credits a node grants each of its callers.
//!
//! The node handles all of its input in each iteration, so an iteration's length is how long a message waits for it. The
//! grant shrinks while that is over a target, and otherwise grows back, as in Breakwater (Cho et al., OSDI 2020). The
//! excess then waits at the callers, where it can still be put in order, or refused for nothing.
//!
//! Only a queue that stands shrinks the grant, as in CoDel. A long iteration in a loop that has time to rest is a stall or
//! its backlog, and fewer credits would only keep the node idle afterwards. See `journal/lag.md`.

use std::ops::RangeInclusive;

use crate::sim_hooks::{Bug, planted};
use crate::{Credits, MILLISECOND, Micros, Time};

const TARGET_DELAY: Micros = 8 * MILLISECOND;
/// A queue stands once the loop has been busy for this long. Each rest makes up for nine times as much of that, so a loop
/// that rests for a tenth of the time has none.
const STANDS_AFTER: Micros = 200 * MILLISECOND;
const WORK_FOR_A_REST: Micros = 9;
/// An iteration with this much CPU time is a queue by itself. The loop may then rest only because its callers are waiting for it.
const LONG_WORK: Micros = 4 * TARGET_DELAY;
const STEPS_FIRST: Credits = 8;

/// What handling this many bytes costs, beyond the request that they belong to.
pub fn credits_for(bytes: usize) -> Credits {
    (bytes >> 10) as Credits
}

pub struct Grant {
    pub credits: Credits,
    range: RangeInclusive<Credits>,
    changed_at: Time,
    /// The time for which the loop has been busy, less what its rests make up for.
    unrested: Micros,
    puts_steps_first: bool,
}

impl Grant {
    /// A node begins with its greatest grant, so that a burst after a quiet time is not held back.
    pub fn new(range: RangeInclusive<Credits>) -> Grant {
        Grant { credits: *range.end(), range, changed_at: Time::MIN, unrested: 0, puts_steps_first: false }
    }

    /// For a replica of a divided tier that runs workflows and has no uncoordinated role. What gateways ask of it is what starts the steps of its
    /// tier, so it gives way to them: steps may use [`STEPS_FIRST`] times the grant, which may be that much smaller.
    pub fn put_steps_first(&mut self) {
        self.range = (self.range.start() / STEPS_FIRST).max(1)..=*self.range.end();
        self.puts_steps_first = true;
    }

    /// The credits that this node's steps may use at a replica of its own tier, which has granted so many.
    pub fn for_steps(&self, granted: Credits) -> Credits {
        if self.puts_steps_first { granted.saturating_mul(STEPS_FIRST).min(*self.range.end()) } else { granted }
    }

    /// How many workflows a leader here may keep at work, however short of time its loop is: one for each credit of its steps.
    pub fn for_workflows(&self) -> usize {
        let weight = if self.puts_steps_first { STEPS_FIRST } else { 1 };
        if self.credits < *self.range.end() { weight as usize * self.credits as usize } else { usize::MAX }
    }

    pub fn report_rest(&mut self, rest: Micros) {
        self.unrested = self.unrested.saturating_sub(rest.saturating_mul(WORK_FOR_A_REST));
    }

    /// Notes an iteration that has just taken `delay`, of which it `worked` for some.
    pub fn report_delay(&mut self, now: Time, delay: Micros, worked: Micros) {
        self.unrested = STANDS_AFTER.min(self.unrested + delay);
        let (credits, stands) = (Micros::from(self.credits), self.unrested == STANDS_AFTER || worked > LONG_WORK);
        let wanted = match delay > TARGET_DELAY && stands && !planted(Bug::GrantIgnoresDelay) {
            // One long stall says little about the load, so it takes away at most half.
            true => (credits * TARGET_DELAY / delay).max(credits / 2),
            false if now >= self.changed_at + TARGET_DELAY => credits + credits.div_ceil(8),
            false => return,
        };
        (self.credits, self.changed_at) = ((wanted as Credits).clamp(*self.range.start(), *self.range.end()), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_grant_settles_where_an_iteration_takes_about_the_target() {
        let (mut grant, mut now) = (Grant::new(16..=4096), Time::MIN);
        for turn in 0..200 {
            let delay = 50 * Micros::from(grant.credits);
            now += delay;
            grant.report_delay(now, delay, delay);
            assert!(turn < 10 || (TARGET_DELAY / 2..2 * TARGET_DELAY).contains(&delay));
        }
        (0..500).for_each(|turn| grant.report_delay(now + turn * MILLISECOND, 100, 100));
        assert_eq!(grant.credits, 4096);
    }

    #[test]
    fn long_iterations_shrink_the_grant_only_if_the_loop_hardly_rests_or_they_are_all_work() {
        let grant_after = |rest: Micros, worked: Micros| {
            let (mut grant, mut now) = (Grant::new(16..=4096), Time::MIN);
            for _ in 0..200 {
                now += (45 + rest) * MILLISECOND;
                grant.report_rest(rest * MILLISECOND);
                grant.report_delay(now, 45 * MILLISECOND, worked * MILLISECOND);
            }
            grant.credits
        };
        assert_eq!([45, 5, 4, 0].map(|rest| grant_after(rest, 20)), [4096, 4096, 16, 16]);
        assert_eq!(grant_after(45, 45), 16);
    }
}
