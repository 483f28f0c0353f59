//! Two groups merge, and their heir goes on with the age of a call and of an idle key.
//!
//! The two ages need opposite bounds. A call must never seem younger than it is, or it would be retried after its service
//! has forgotten it. A key must never seem older, or it would expire early. So a group has a clock that keeps up with
//! time, and a counter, `elapsed`, that may lose some. The sources' differ by any amount.

use crate::search::{Goal, Model, Step};
use Mistake::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mistake {
    HeirHasTheLesserClock,
    /// The heir takes the greater `elapsed`, and keeps no offset for the other source's partitions.
    StampsHaveNoOffset,
}

pub const MISTAKES: &[Mistake] = &[HeirHasTheLesserClock, StampsHaveNoOffset];

const MOST_TICKS: i8 = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    now: i8,
    /// The first source's, and then the heir's; and the second source's.
    clocks: [i8; 2],
    elapsed: [i8; 2],
    is_merged: bool,
    /// What to take from the heir's `elapsed`, for the first source's partitions.
    offset: i8,
    /// When a call began in the first source, and when a key was stamped there: in truth, and as was stored.
    call: Option<(i8, i8)>,
    stamp: Option<(i8, i8)>,
}

pub struct Merge(pub Option<Mistake>);

impl Model for Merge {
    type State = State;

    fn initial(&self) -> Vec<State> {
        let skews = [[0, 0], [0, 2], [2, 0]];
        let with = |clocks| skews.map(|elapsed| State { clocks, elapsed, ..State::default() });
        skews.into_iter().flat_map(with).collect()
    }

    fn steps(&self, s: &State, out: &mut Vec<Step<State>>) {
        let mut step = |name, next| out.push(Step { name, needs: 0, next });
        for counted in [[0, 0], [0, 1], [1, 0], [1, 1]].into_iter().filter(|_| s.now < MOST_TICKS) {
            let elapsed = [0, 1].map(|source| s.elapsed[source] + counted[source]);
            step("tick", State { now: s.now + 1, clocks: s.clocks.map(|clock| clock + 1), elapsed, ..*s });
        }
        step("call", State { call: Some((s.now, s.clocks[0])), ..*s });
        step("stamp", State { stamp: Some((s.now, s.elapsed[0] - s.offset)), ..*s });
        if !s.is_merged {
            let [first, second] = s.clocks;
            let clock = if self.0 == Some(HeirHasTheLesserClock) { first.min(second) } else { first.max(second) };
            let elapsed = s.elapsed[0].max(s.elapsed[1]);
            let offset = if self.0 == Some(StampsHaveNoOffset) { 0 } else { elapsed - s.elapsed[0] };
            step("merge", State { clocks: [clock; 2], elapsed: [elapsed; 2], is_merged: true, offset, ..*s });
        }
    }

    fn broken_invariant(&self, s: &State) -> Option<&'static str> {
        if s.call.is_some_and(|(began, reading)| s.clocks[0] - reading < s.now - began) {
            Some("a call seems younger than it is")
        } else if s.stamp.is_some_and(|(stamped, stamp)| s.elapsed[0] - s.offset - stamp > s.now - stamped) {
            Some("a key seems older than it is")
        } else {
            None
        }
    }

    fn goals(&self) -> Vec<Goal<State>> {
        Vec::new()
    }
}
