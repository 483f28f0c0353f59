//! What a read of several keys may hold in memory.
//!
//! A flow refuses such a read by the size of its values. But facts can be far larger than their value, as a counter's
//! are, which keep the identity of every increment. So once they take too much room, each key is reduced to its value as
//! it arrives, and only values that are too large end the read.

use super::Rpc;
use super::work::Exchange;
use crate::sim_hooks::covered;
use crate::{Outcome, Reduced, Seen};

/// The most bytes of finished keys that a read of several may hold, and also of unfinished ones. The flow would refuse
/// values of half this size, but only after they had all been held in memory, and logged.
const MAX_BUFFERED_BYTES: usize = 4 << 20;

impl Rpc {
    /// Whether the keys that have only some of their replies hold so much that no other may begin to.
    pub(super) fn has_enough_unfinished(&self) -> bool {
        self.buffered_bytes.saturating_sub(self.finished_bytes) > MAX_BUFFERED_BYTES && self.work.reads_several_keys()
    }

    /// Counts the outcome that the sub-request with this index has just been given, and reduces what needs it. Returns
    /// whether the read still holds too much.
    pub(super) fn overflows_with(&mut self, index: usize) -> bool {
        self.finished_bytes += self.work.sub_requests[index].exchange.bytes();
        if self.is_reduced {
            self.reduce(index);
        } else if self.is_too_large() {
            covered("facts reduced to their values");
            self.is_reduced = true;
            (0..self.work.sub_requests.len()).for_each(|index| self.reduce(index));
        }
        self.is_too_large()
    }

    fn is_too_large(&self) -> bool {
        self.finished_bytes > MAX_BUFFERED_BYTES && self.work.reads_several_keys()
    }

    fn reduce(&mut self, index: usize) {
        let exchange = &mut self.work.sub_requests[index].exchange;
        let (Some(reducer), Exchange::Done(Outcome::Facts(keys))) = (&self.work.reducer, &*exchange) else { return };
        let reduced =
            keys.iter().map(|facts| Reduced { value: reducer(facts), digest: Seen::digest(facts.view(), false) });
        let reduced = Exchange::Done(Outcome::Reduced(reduced.collect()));
        let before = std::mem::replace(exchange, reduced).bytes();
        self.finished_bytes = self.finished_bytes + exchange.bytes() - before;
        self.buffered_bytes = (self.buffered_bytes + exchange.bytes()).saturating_sub(before);
    }
}
