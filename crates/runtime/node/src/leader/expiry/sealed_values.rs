//! The sealed values that a group keeps for a while, if their keys can be erased.
//!
//! A merge may be in flight while its key is sealed and then erased. The tombstone has no facts, so only this copy can tell
//! whether the seal had the merge's. It is stored as an ordered value would be, under the lattice's own table.

use crate::leader::Context;
use crate::stored::{Name, OrderedValue, Stamp};
use crate::{Bytes, FactsRef, Micros, Outcome, SECOND, TableId};

const KEPT_FOR: Micros = 3600 * SECOND;
/// The copy of an erased key may be this share of `within` old, which leaves the sweep and the purge their time.
const SHARES_OF_THE_TIME: u64 = 8;

impl Context<'_> {
    pub fn keep_sealed_value(&mut self, table: TableId, key: &Bytes, facts: FactsRef) {
        if self.env.eraser_of(table).is_some() {
            let copy = OrderedValue { value: facts.bytes().into(), stamp: Some(Stamp::at(self.elapsed.now(self.env))) };
            self.proposer.put_encoded(Name::Value(key).key(self.disk, table), copy.encode());
        }
    }

    /// The outcome of a merge of these facts, whose key has been sealed and erased meanwhile.
    pub(super) fn judge_by_sealed_value(&self, table: TableId, key: &Bytes, facts: FactsRef) -> Outcome {
        let stored = self.proposer.get_once(self.disk, &Name::Value(key).key(self.disk, table));
        let copy = OrderedValue::try_decode(&stored);
        match copy.as_ref().and_then(|copy| FactsRef::checked(&copy.value)) {
            None => Outcome::MaybeMerged,
            Some(sealed) if sealed.covers(facts, self.env.known_table(table).order) => Outcome::Done,
            Some(_) => Outcome::Sealed,
        }
    }

    /// The group's elapsed time may stand still, so an erasure that is twice as old ends the copy whatever that says.
    /// It takes three clocks to outvote a wrong one.
    pub(super) fn lifetime_of_sealed_value(&self, table: TableId, key: &[u8]) -> Micros {
        let (clocks, now) = (&self.env.clocks, self.env.now);
        let limit = |(role, within)| {
            let (age, share) = (self.erasure_of(role, key)?.age(clocks.shard_time(now)), within / SHARES_OF_THE_TIME);
            let is_old = clocks.reachable(now).clocks() > 2 && age.is_some_and(|age| age > 2 * share + SECOND);
            Some(if is_old { 0 } else { share })
        };
        let limits = self.env.lifetimes.erasures().filter_map(limit);
        limits.chain(self.env.lifespans.of(table).map(|it| it.shortest)).fold(KEPT_FOR, Micros::min)
    }
}
