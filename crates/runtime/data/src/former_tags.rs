//! Values as formats 20 and 21 stored them, with [short tags](crate::optional). They are never rewritten, since journals, seals
//! and derived facts depend on their bytes.
//!
//! A read shows a field that those formats skipped, unless something may have been stored that follows from its absence. See [`Reader`].
//!
//! Replicas know a fact by its bytes. So a merge, of a flow or of a rule, first reads the key, and sends the former bytes where the present ones
//! would pass for a new fact. Only a value whose bytes have changed pays for that read. The candidates of a `Max` are compared by their
//! present bytes, whichever they have: see [`becalm_node::ValueOrder`].

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use becalm_node::{Bytes, Cx, Derived, Fact, Facts, Op, Outcome, Retag, StepId, TableId};

use crate::flow::perform;
use crate::optional::Tags;
use crate::{Decoder, FactPath, Value, Write};

/// What becomes of a field whose short tag an inner record has too, and does not declare.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reader {
    /// It goes to the outer record that declares it, as in an export.
    Whole,
    /// The inner record skips it. This is for rules, for workflows admitted before format 26, and for requests that store what
    /// they read before any `once`. It is also for a version whose successor gives the inner record that field.
    Hiding,
}

impl Reader {
    pub(crate) fn in_flow(self, cx: &Cx) -> Reader {
        if cx.reads_old_tags() { self } else { Reader::Hiding }
    }

    pub(crate) fn value<T: Value>(self, bytes: &[u8]) -> T {
        self.value_and_doubt(bytes).0
    }

    /// Also says whether the value may sort otherwise than its bytes do.
    #[inline]
    pub(crate) fn value_and_doubt<T: Value>(self, bytes: &[u8]) -> (T, bool) {
        let mut input = Decoder::new(bytes);
        let value = input.take();
        match input.may_be_unsorted {
            true if self == Reader::Whole => (whole(bytes).unwrap_or(value), true),
            may_be_unsorted => (value, may_be_unsorted),
        }
    }
}

/// Gives `None` if the bytes have a field of a later version.
#[cold]
pub(crate) fn whole<T: Value>(bytes: &[u8]) -> Option<T> {
    let mut input = Decoder { skips_unknown: false, is_in_doubt: true, ..Decoder::new(bytes) };
    T::decode(&mut input).filter(|_| input.rest.is_empty())
}

/// A write, with the fact that format 21 made of it if that differs.
pub struct Retagged {
    write: Write,
    former: Option<Facts>,
}

pub(crate) fn encoded(value: &impl Value, tags: Tags) -> Vec<u8> {
    let mut bytes = Vec::new();
    value.write(tags, &mut bytes);
    bytes
}

/// Whether no value has these bytes now. Bytes that one has are that value, whatever they once stood for.
fn has_former_tags<T: Value>(bytes: &[u8], tags: Tags) -> bool {
    T::decode(&mut Decoder::new(bytes)).is_some_and(|value| encoded(&value, tags) != bytes)
}

impl FactPath {
    pub fn retagged_element<T: Value>(self, element: &T) -> Retagged {
        let (write, former) = (self.element(element), encoded(element, Tags::OfIdentity));
        let prefix = &fact_of(&write).0[..fact_of(&write).0.len() - element.to_bytes().len()];
        let former = has_former_tags::<T>(&former, Tags::OfValue).then(|| Facts::one(&[prefix, &former].concat(), &[]));
        Retagged { write, former }
    }

    pub fn retagged_max<T: Value>(self, value: &T) -> Retagged {
        let (write, former) = (self.max(value), encoded(value, Tags::OfIdentity));
        let former = has_former_tags::<T>(&former, Tags::OfMax).then(|| Facts::one(fact_of(&write).0, &former));
        Retagged { write, former }
    }
}

fn fact_of(write: &Write) -> Fact<'_> {
    write.facts.iter().next().expect("an element or a candidate is one fact")
}

fn by_key(writes: Vec<Retagged>) -> BTreeMap<Bytes, Vec<Retagged>> {
    let mut by_key = BTreeMap::<Bytes, Vec<Retagged>>::new();
    writes.into_iter().for_each(|it| by_key.entry(it.write.key.clone()).or_default().push(it));
    by_key
}

fn has_other_forms(writes: &[Retagged]) -> bool {
    writes.iter().any(|it| it.former.is_some())
}

/// The merge of one key's writes, each in its former bytes if those are `stored`. The candidates are compared first, by their present bytes.
fn in_stored_form(writes: &[Retagged], stored: &Facts) -> Facts {
    let formers = writes.iter().filter_map(|it| Some((it.former.as_ref()?.iter().next()?, fact_of(&it.write))));
    let formers = BTreeSet::from_iter(formers);
    let presents_of = |fact| formers.range((fact, (&[][..], &[][..]))..).take_while(move |it| it.0 == fact);
    let repeats = BTreeMap::from_iter(stored.iter().flat_map(presents_of).map(|&(former, present)| (present, former)));
    let merged = Facts::of(writes.iter().map(|it| fact_of(&it.write)));
    Facts::of(merged.iter().map(|fact| repeats.get(&fact).copied().unwrap_or(fact)))
}

/// Gives what a rule merges into each key, and the way to put that in the form which the key needs.
pub(crate) fn derive(table: TableId, writes: Vec<Retagged>) -> Vec<Derived> {
    let derive = |(key, writes): (Bytes, Vec<Retagged>)| {
        let facts = in_stored_form(&writes, &Facts::default());
        let retag = has_other_forms(&writes).then(|| Rc::new(move |it: &Facts| in_stored_form(&writes, it)) as Retag);
        Derived { table, key, facts, retag }
    };
    by_key(writes).into_iter().map(derive).collect()
}

/// Gives each key's facts in the form that it needs. A read gives no facts at all if the merge is in a journal that lacks it.
pub(crate) async fn choose(cx: &Cx, step: StepId, table: TableId, writes: Vec<Retagged>) -> Vec<Write> {
    let (writes, mut chosen) = (by_key(writes), BTreeMap::new());
    let mut note = |key: &Bytes, stored: &Facts| _ = chosen.insert(key.clone(), in_stored_form(&writes[key], stored));
    let keys = Vec::from_iter(writes.iter().filter(|it| has_other_forms(it.1)).map(|it| it.0.clone()));
    let mut unread = Vec::from_iter((!keys.is_empty()).then_some(&keys[..]));
    while let Some(keys) = unread.pop() {
        match (perform(cx, step, Op::Read { table, keys: keys.to_vec(), may_give_up: false }).await, keys) {
            (Outcome::Facts(all), _) => keys.iter().zip(&all).for_each(|(key, facts)| note(key, facts)),
            (Outcome::Final { facts, .. }, [key]) => note(key, &facts),
            // The key is gone, which the merge will find too.
            (_, [_]) => {}
            // One of the keys is sealed or gone, or together they hold too much.
            _ => unread.extend(keys.chunks(keys.len().div_ceil(2))),
        }
    }
    let write = |(key, writes): (Bytes, Vec<Retagged>)| {
        let facts = chosen.remove(&key).unwrap_or_else(|| in_stored_form(&writes, &Facts::default()));
        Write { key, facts }
    };
    writes.into_iter().map(write).collect()
}
