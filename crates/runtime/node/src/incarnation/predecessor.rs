//! When a replica may delete the damaged data that it set aside, which may be the only copy of some writes.
//!
//! A founding gives every other replica's place a later incarnation. So if a peer still knew a replica by one incarnation
//! when it began the next, no founding came between the two, and the shard has forgotten nothing that the first one
//! acknowledged. A later founding either ends the second incarnation, or is this replica's own.

use super::Lifecycle;
use crate::wire::Header;
use crate::{Incarnation, Time};

impl Lifecycle {
    /// Notes which incarnation the one that is about to begin follows. `header` is from the peer that admits it.
    pub fn note_predecessor(&mut self, now: Time, replica_index: usize, header: &Header) {
        let known = header.incarnations[self.replica_index];
        self.identity.predecessor = (known.is_real() && self.says_caught_up(now, replica_index)).then_some(known);
    }

    /// See [`Node::dispensable_incarnation`](crate::Node::dispensable_incarnation).
    pub fn dispensable_incarnation(&self, now: Time) -> Option<Incarnation> {
        let has_all = |peer: usize| self.says_caught_up(now, peer) && !self.heard[peer].heartbeat.is_unreadable;
        let holders = self.peers.iter().filter(|peer| has_all(peer.0)).count();
        self.identity.predecessor.filter(|_| self.is_trusted() && self.is_majority(holders))
    }
}
