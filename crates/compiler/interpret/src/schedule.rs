//! The choices that the language leaves open.

/// Decides what a program's meaning does not. Every sequence of answers gives a behaviour that the language allows.
///
/// Whose turn it is, is for the caller of [`World::advance`](crate::World::advance) to decide.
pub trait Schedule {
    /// A number below `among`, which is at least 2. This orders the keys of a step, and decides races.
    fn pick(&mut self, among: usize) -> usize;

    /// Whether this happens now. Each is something that only a late message, or a replica that is behind, brings about.
    fn allows(&mut self, anomaly: Anomaly) -> bool;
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
}
