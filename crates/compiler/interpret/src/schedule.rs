//! The choices that the language leaves open.

use crate::{Event, Outcome};

/// Decides what a program's meaning does not. Every sequence of answers gives a behaviour that the language allows.
///
/// Whose turn it is, is for the caller of [`World::advance`](crate::World::advance) to decide.
pub trait Schedule {
    /// A number below `among`, which is at least 2. This orders the keys of a step, and decides races.
    fn pick(&mut self, among: usize) -> usize;

    /// Whether this happens now. Each is something that only a late message, or a replica that is behind, brings about.
    fn allows(&mut self, anomaly: Anomaly) -> bool;

    /// Is told each outcome that an event is about to be given.
    fn observe(&mut self, _event: &Event, _outcome: &Outcome) {}
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Anomaly {
    /// A step with an `unavailable` arm gives up, however far it has got.
    GiveUp,
    /// A merge adds to a key that is at its `limit`.
    Overshoot,
    /// A `take` that has failed reserves units after all, until it gives them back.
    LateReservation,
    /// A rule runs on only some of a key's facts. It will still run on all of them.
    PartialView,
    /// A key or an answer stays for now, although its time has passed.
    LateExpiry,
}

impl dyn Schedule + '_ {
    /// An index into something of this length, unless it is empty.
    pub(crate) fn index(&mut self, length: usize) -> Option<usize> {
        if length > 1 { Some(self.pick(length)) } else { length.checked_sub(1) }
    }

    /// An index of which `is_ready` holds, if there is one. It looks at the others only if its first choice is not ready.
    pub(crate) fn ready_index(&mut self, length: usize, mut is_ready: impl FnMut(usize) -> bool) -> Option<usize> {
        self.index(length).filter(|&index| is_ready(index)).or_else(|| {
            let ready = Vec::from_iter((0..length).filter(|&index| is_ready(index)));
            Some(ready[self.index(ready.len())?])
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct First;

    impl Schedule for First {
        fn pick(&mut self, _: usize) -> usize {
            0
        }

        fn allows(&mut self, _: Anomaly) -> bool {
            false
        }
    }

    #[test]
    fn a_turn_looks_at_one_part_of_a_step_unless_that_must_wait() {
        let (schedule, mut looked_at): (&mut dyn Schedule, _) = (&mut First, Vec::new());
        let is_ready = |index| {
            looked_at.push(index);
            true
        };
        assert_eq!((schedule.ready_index(12_000, is_ready), looked_at), (Some(0), vec![0]));
        assert_eq!(schedule.ready_index(9, |index| index == 7), Some(7));
        assert_eq!(schedule.ready_index(9, |_| false), None);
    }
}
