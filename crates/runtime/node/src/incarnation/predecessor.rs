//! Which incarnation a new one follows. That decides whether the replica's data must be vetted, and when it may delete
//! the damaged data that it set aside, which may be the only copy of some writes.
//!
//! A founding gives every other replica's place a later incarnation. So if a peer still knew a replica by one incarnation
//! when it began the next, no founding came between the two, and the shard has forgotten nothing that the first one
//! acknowledged. A later founding either ends the second incarnation, or is this replica's own.

use super::Lifecycle;
use crate::storage::Disk;
use crate::wire::{Header, Incarnations};
use crate::{Incarnation, Time};

impl Lifecycle {
    /// Notes which incarnation the one that is about to begin follows. `header` is from the peer that admits it.
    pub fn note_predecessor(&mut self, now: Time, replica_index: usize, header: &Header) {
        let known = header.incarnations[self.replica_index];
        self.identity.predecessor = (known.is_real() && self.says_caught_up(now, replica_index)).then_some(known);
        let is_replaced = |known: Incarnation| self.own() != Incarnation::NONE && known != self.own();
        self.identity.is_unvetted = match self.identity.predecessor {
            Some(known) => self.identity.is_unvetted || is_replaced(known),
            // Data that takes a vacant place is what the founding goes on from, unless the founder can do without it.
            None => self.is_superseded_by(&self.heard[replica_index].heartbeat.stand_ins),
        };
    }

    /// Whether a replica to which these stand-ins have handed over has all that this replica's data ever acknowledged.
    pub fn is_superseded_by(&self, stand_ins: &Incarnations) -> bool {
        self.identity.filled_in != Incarnation::NONE && stand_ins[self.replica_index] > self.identity.filled_in
    }

    /// Logs that this data has all that was acknowledged by the incarnations before this one, in its place.
    pub fn note_stand_in(&mut self, disk: &mut Disk, stand_in: Incarnation) {
        if let Some(known) = self.identity.stand_ins.get_mut(stand_in.replica_index()).filter(|it| **it < stand_in) {
            *known = stand_in;
            self.save(disk);
        }
    }

    /// Logs that the data may have the only copy of what a peer has acknowledged, up to this incarnation.
    pub fn note_pull(&mut self, disk: &mut Disk) {
        if self.identity.filled_in != self.own() {
            self.identity.filled_in = self.own();
            self.save(disk);
        }
    }

    /// See [`Node::dispensable_incarnation`](crate::Node::dispensable_incarnation).
    pub fn dispensable_incarnation(&self, now: Time) -> Option<Incarnation> {
        self.identity.predecessor.filter(|_| self.do_peers_have_all(now))
    }

    /// See [`Node::founding`](crate::Node::founding).
    pub fn founding(&self) -> Option<u64> {
        (self.own() != Incarnation::NONE).then_some(self.identity.founding.nonce)
    }

    /// See [`Node::dispensable_founding`](crate::Node::dispensable_founding).
    pub fn dispensable_founding(&self, now: Time) -> Option<u64> {
        self.founding().filter(|_| self.do_peers_have_all(now))
    }

    fn do_peers_have_all(&self, now: Time) -> bool {
        let has_all = |peer: usize| self.says_caught_up(now, peer) && !self.heard[peer].heartbeat.is_unreadable;
        let holders = self.peers.iter().filter(|peer| has_all(peer.0)).count();
        self.is_trusted() && self.is_majority(holders)
    }
}
