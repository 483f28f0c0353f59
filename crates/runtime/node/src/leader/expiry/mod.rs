//! A leader's part in expiry: its group's clock, the end of its answers and ordered values, and the decision on idle keys.

mod elapsed;
mod erased;
mod idle_keys;
mod old_erasures;
mod retired;
mod sealed_values;
mod sweep;
mod verdicts;

pub use elapsed::Elapsed;
pub use idle_keys::IdleKeys;
pub use old_erasures::old_erasure;
pub use sweep::GroupSweep;

use super::Context;
use crate::bytes::decode_if_any;
use crate::storage::key::Key;
use crate::stored::{Answer, Marker, Name, Stamp};
use crate::{Expiring, Reply, SECOND};

impl Context<'_> {
    /// What the group keeps in place of this stored key, if anything. A group that has never had a lifetime need not look.
    pub fn marker(&self, stored: &Key) -> Option<Marker> {
        let name = self.elapsed.has_begun().then(|| Name::marker_of(self.disk.keys, stored))?;
        self.proposer.read_once(self.disk, &name)
    }

    pub fn put_marker(&mut self, stored: &Key, marker: Marker) {
        assert!(self.elapsed.has_begun(), "every later leader must look for markers");
        self.proposer.put(Name::marker_of(self.disk.keys, stored), &marker);
    }

    /// The stamp for one of these things that changes now, unless they are kept for ever. It holds for a second at least.
    pub fn fresh_stamp(&self, things: Expiring) -> Option<Stamp> {
        self.env.lifetimes.of(things).map(|_| Stamp::at(self.elapsed.now(self.env) + SECOND))
    }

    /// The answer with this name, for which these bytes are `stored`. It is never `Stamped`. One that has expired is 410.
    pub fn answer_in(&self, name: &Key, stored: Option<Answer>) -> Option<Answer> {
        match stored {
            Some(Answer::Stamped(_, reply, fences)) => Some(Answer::Given(reply, fences)),
            None => (self.marker(name)? == Marker::Gone).then(|| Answer::Given(Reply::gone(), Vec::new())),
            other => other,
        }
    }

    pub fn stored_answer(&mut self, name: &Key) -> Option<Answer> {
        let stored = decode_if_any(self.proposer.get(self.disk, name));
        self.answer_in(name, stored)
    }
}
