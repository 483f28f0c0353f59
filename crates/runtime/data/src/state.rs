//! A program's states, with the runtime's operations on them given their types.

use std::marker::PhantomData;
use std::rc::Rc;

use becalm_node::{Bytes, Cx, Derived, Fact, Facts, FactsRef, Increment, Op, Outcome, StepId, TableId};

use crate::flow::perform;
use crate::former_tags::Reader;
use crate::lattice::by_key;
use crate::{Encoder, FactReader, Fault, Map, Retagged, Set, Value, Write, budget, former_tags, int};

pub enum Merged {
    Done,
    Sealed,
    Full,
    Expired,
}

pub enum Read<V> {
    Value(V),
    /// The final value, and the payload that the seal was committed with.
    Sealed(V, Bytes),
    Unavailable,
    Expired,
    Late,
}

type ReadEach<K, V> = Result<Read<Map<K, V>>, Fault>;

pub enum Sealing<V> {
    Held(V),
    Busy,
    Sealed,
    Unavailable,
    Expired,
}

pub enum Taking<K> {
    Held(Map<K, i64>),
    Short(Set<K>),
    Busy,
    Unavailable,
}

/// A lattice for each key `K`, which reads as a `V`.
pub struct Lattice<K, V> {
    table: TableId,
    read: fn(&mut FactReader) -> V,
    reader: Reader,
    key: PhantomData<fn(K)>,
}

impl<K: Value, V: Value> Lattice<K, V> {
    pub const fn new(table: TableId, read: fn(&mut FactReader) -> V) -> Self {
        Lattice { table, read, reader: Reader::Whole, key: PhantomData }
    }

    /// The same state, read without the `?` fields that formats 20 and 21 skipped.
    pub const fn hiding_fields(&self) -> Self {
        Lattice { reader: Reader::Hiding, ..*self }
    }

    fn value_in(&self, cx: &Cx, facts: &Facts) -> V {
        FactReader::read_with(self.reader.in_flow(cx), facts.view(), self.read)
    }

    /// The value as a request sees it, for a compiled end.
    pub fn shown(&self, facts: FactsRef) -> V {
        becalm_node::count_work(facts.bytes().len());
        FactReader::read_with(self.reader, facts, self.read)
    }

    /// The bytes that the candidate of a `Max` has today, if the fact has those of formats 20 and 21.
    pub fn present_bytes(&self, fact: Fact) -> Option<Vec<u8>> {
        FactReader::encode_again(fact, self.read).filter(|present| present != fact.1)
    }

    /// Decodes the note of a sealed key.
    pub fn note<T: Value>(&self, cx: &Cx, note: &[u8]) -> T {
        self.reader.in_flow(cx).value(note)
    }

    /// The value as a rule sees it.
    pub fn value(&self, facts: &Facts) -> V {
        FactReader::read(facts, self.read)
    }

    pub async fn merge(&self, cx: &Cx, step: StepId, writes: impl IntoIterator<Item = Write>) -> Merged {
        let outcome = perform(cx, step, Op::Merge { table: self.table, writes: by_key(writes) });
        match outcome.await {
            Outcome::Done => Merged::Done,
            Outcome::Sealed => Merged::Sealed,
            Outcome::Full => Merged::Full,
            Outcome::Expired => Merged::Expired,
            other => unexpected(other),
        }
    }

    /// Merges values that formats 20 and 21 may have stored as other bytes.
    pub async fn merge_retagged(&self, cx: &Cx, step: StepId, writes: impl Into<Vec<Retagged>>) -> Merged {
        self.merge(cx, step, former_tags::choose(cx, step, self.table, writes.into()).await).await
    }

    /// What a rule merges into this state.
    pub fn derive(&self, writes: Vec<Write>) -> Vec<Derived> {
        by_key(writes).into_iter().map(|(key, facts)| Derived { table: self.table, key, facts, retag: None }).collect()
    }

    /// The same, for values that formats 20 and 21 may have stored as other bytes.
    pub fn derive_retagged(&self, writes: Vec<Retagged>) -> Vec<Derived> {
        former_tags::derive(self.table, writes)
    }

    pub async fn read(&self, cx: &Cx, step: StepId, key: &K, may_give_up: bool) -> Read<V> {
        let outcome = perform(cx, step, Op::Read { table: self.table, keys: vec![key.to_bytes()], may_give_up });
        match outcome.await {
            Outcome::Facts(facts) => Read::Value(self.value_in(cx, &facts[0])),
            Outcome::Final { facts, payload } => Read::Sealed(self.value_in(cx, &facts), payload),
            other => unread(other),
        }
    }

    pub async fn read_each(&self, cx: &Cx, step: StepId, keys: &Set<K>, may_give_up: bool) -> ReadEach<K, V>
    where
        V: 'static,
    {
        let (read, reader) = (self.read, self.reader.in_flow(cx));
        cx.reduce_with(Rc::new(move |facts| FactReader::read_with(reader, facts.view(), read).to_bytes()));
        match perform(cx, step, Op::Read { table: self.table, keys: encoded(keys), may_give_up }).await {
            Outcome::Facts(facts) => zip(keys, facts.iter().map(|facts| self.value_in(cx, facts))),
            Outcome::Reduced(reduced) => zip(keys, reduced.iter().map(|key| V::from_bytes(&key.value))),
            other => ungathered(other),
        }
    }

    pub async fn seal(&self, cx: &Cx, step: StepId, key: &K) -> Sealing<V> {
        match perform(cx, step, Op::Seal { table: self.table, key: key.to_bytes() }).await {
            Outcome::SealedValue(facts) => Sealing::Held(self.value_in(cx, &facts)),
            Outcome::Busy => Sealing::Busy,
            Outcome::Sealed => Sealing::Sealed,
            Outcome::Unavailable => Sealing::Unavailable,
            Outcome::Expired => Sealing::Expired,
            other => unexpected(other),
        }
    }
}

/// A counter for each key `K`, which never goes below zero.
pub struct Bounded<K> {
    table: TableId,
    key: PhantomData<fn(K)>,
}

impl<K: Value> Bounded<K> {
    pub const fn new(table: TableId) -> Self {
        Bounded { table, key: PhantomData }
    }

    pub fn increment(&self, key: &K, amount: i64, identity: &impl Value) -> Result<Increment, Fault> {
        let identity = Encoder::of_identity().put(identity).finish();
        Ok(Increment { key: key.to_bytes(), identity, amount: int::amount(amount)? })
    }

    pub async fn merge(&self, cx: &Cx, step: StepId, increments: impl Into<Vec<Increment>>) -> Merged {
        match perform(cx, step, Op::Increment { table: self.table, increments: increments.into() }).await {
            Outcome::Done => Merged::Done,
            Outcome::Expired => Merged::Expired,
            other => unexpected(other),
        }
    }

    pub async fn read(&self, cx: &Cx, step: StepId, key: &K, may_give_up: bool) -> Read<i64> {
        match perform(cx, step, Op::LeaderRead { table: self.table, keys: vec![key.to_bytes()], may_give_up }).await {
            Outcome::Units(units) => Read::Value(units[0]),
            other => unread(other),
        }
    }

    pub async fn read_each(&self, cx: &Cx, step: StepId, keys: &Set<K>, may_give_up: bool) -> ReadEach<K, i64> {
        match perform(cx, step, Op::LeaderRead { table: self.table, keys: encoded(keys), may_give_up }).await {
            Outcome::Units(units) => zip(keys, units),
            other => ungathered(other),
        }
    }

    pub async fn take(&self, cx: &Cx, step: StepId, wanted: Vec<(K, i64)>) -> Result<Taking<K>, Fault> {
        wanted.iter().try_for_each(|(_, amount)| int::amount(*amount).map(drop))?;
        let wanted = Map::tally(wanted)?;
        let amounts = wanted.iter().map(|(key, amount)| (key.to_bytes(), amount.unsigned_abs())).collect();
        Ok(match perform(cx, step, Op::Take { table: self.table, amounts }).await {
            Outcome::Done => Taking::Held(wanted),
            Outcome::Short(keys) => Taking::Short(keys.iter().map(|key| K::from_bytes(key)).collect()),
            Outcome::Busy => Taking::Busy,
            Outcome::Unavailable => Taking::Unavailable,
            Outcome::Expired => return Err(Fault::Expired),
            other => unexpected(other),
        })
    }
}

/// A `V` for each key `K`, which only folds change.
pub struct Ordered<K, V> {
    table: TableId,
    initial: fn() -> Result<V, Fault>,
    reader: Reader,
    key: PhantomData<fn(K)>,
}

impl<K: Value, V: Value> Ordered<K, V> {
    pub const fn new(table: TableId, initial: fn() -> Result<V, Fault>) -> Self {
        Ordered { table, initial, reader: Reader::Whole, key: PhantomData }
    }

    /// See [`Lattice::hiding_fields`].
    pub const fn hiding_fields(&self) -> Self {
        Ordered { reader: Reader::Hiding, ..*self }
    }

    fn value(&self, reader: Reader, stored: Option<&[u8]>) -> Result<V, Fault> {
        stored.map_or_else(|| budget::apart(self.initial), |bytes| Ok(reader.value(bytes)))
    }

    fn outcome(&self, cx: &Cx, stored: &Option<Bytes>) -> Result<V, Fault> {
        self.value(self.reader.in_flow(cx), stored.as_ref().map(|bytes| bytes.as_slice()))
    }

    pub async fn read(&self, cx: &Cx, step: StepId, key: &K, may_give_up: bool) -> Result<Read<V>, Fault> {
        Ok(
            match perform(cx, step, Op::LeaderRead { table: self.table, keys: vec![key.to_bytes()], may_give_up }).await
            {
                Outcome::Values(values) => Read::Value(self.outcome(cx, &values[0])?),
                other => unread(other),
            },
        )
    }

    pub async fn read_each(&self, cx: &Cx, step: StepId, keys: &Set<K>, may_give_up: bool) -> ReadEach<K, V> {
        match perform(cx, step, Op::LeaderRead { table: self.table, keys: encoded(keys), may_give_up }).await {
            Outcome::Values(values) => {
                // The keys that were never folded share one initial value, since making it is not paid for.
                let (initial, reader) = (self.outcome(cx, &None)?, self.reader.in_flow(cx));
                let value = |stored: Option<Bytes>| stored.map_or_else(|| initial.clone(), |it| reader.value(&it));
                zip(keys, values.into_iter().map(value))
            }
            other => ungathered(other),
        }
    }

    /// The value before and after. `event` holds the variables and settings that the update uses.
    pub async fn fold(&self, cx: &Cx, step: StepId, key: &K, event: Encoder) -> Result<(V, V), Fault> {
        match perform(cx, step, Op::Fold { table: self.table, key: key.to_bytes(), event: event.finish() }).await {
            Outcome::Folded { before, after } => Ok((self.outcome(cx, &before)?, V::from_bytes(&after))),
            Outcome::Expired => Err(Fault::Expired),
            Outcome::RuntimeError => Err(Fault::InUpdate),
            other => unexpected(other),
        }
    }

    /// The other end of [`fold`](Ordered::fold), at the role that keeps the state.
    pub fn apply(
        &self,
        budget: usize,
        stored: Option<&[u8]>,
        update: impl FnOnce(V) -> Result<V, Fault>,
    ) -> Option<Bytes> {
        budget::afresh(budget, || {
            let after = self.value(self.reader, stored).and_then(update).ok()?;
            Some(budget::sent(&after).ok()?.to_bytes())
        })
    }
}

fn encoded<K: Value>(keys: &Set<K>) -> Vec<Bytes> {
    keys.iter().map(Value::to_bytes).collect()
}

fn zip<K: Value, V: Value>(keys: &Set<K>, values: impl IntoIterator<Item = V>) -> ReadEach<K, V> {
    budget::gathered(Map::of_sorted(keys.iter().cloned().zip(values).collect())).map(Read::Value)
}

fn ungathered<K, V>(outcome: Outcome) -> ReadEach<K, V> {
    if outcome == Outcome::RuntimeError { Err(Fault::OverBudget) } else { Ok(unread(outcome)) }
}

fn unread<V>(outcome: Outcome) -> Read<V> {
    match outcome {
        Outcome::Unavailable => Read::Unavailable,
        Outcome::Expired => Read::Expired,
        Outcome::Late => Read::Late,
        other => unexpected(other),
    }
}

pub(crate) fn unexpected(outcome: Outcome) -> ! {
    unreachable!("this operation never gives {outcome:?}")
}
