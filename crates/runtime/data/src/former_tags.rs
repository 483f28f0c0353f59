//! Values as formats 20 and 21 stored them, with [short tags](crate::optional). They are never rewritten, since journals, seals
//! and derived facts depend on their bytes.
//!
//! A read shows a field that those formats skipped, unless something may have been stored that follows from its absence. See [`Reader`].
//!
//! Replicas know a fact by its bytes. So a merge, of a flow or of a rule, first reads the key, and sends the former bytes where the present ones
//! would pass for a new fact, or sort wrongly against a `Max`. Only a value whose bytes have changed pays for that read.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use becalm_node::{Bytes, Cx, Derived, Facts, Op, Outcome, Retag, StepId, TableId};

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
fn whole<T: Value>(bytes: &[u8]) -> Option<T> {
    let mut input = Decoder { skips_unknown: false, is_in_doubt: true, ..Decoder::new(bytes) };
    T::decode(&mut input).filter(|_| input.rest.is_empty())
}

/// A write, with the fact that format 21 made of it if that differs.
pub struct Retagged {
    write: Write,
    former: Option<Former>,
}

enum Former {
    /// The path of an element.
    Element(Vec<u8>),
    Max {
        value: Vec<u8>,
        has_former_tags: fn(&[u8]) -> bool,
    },
}

/// The values that a key has at the paths which matter.
struct Found {
    values: BTreeMap<Vec<u8>, Vec<u8>>,
    is_sealed: bool,
}

impl Found {
    fn among(facts: &Facts, wanted: &BTreeSet<&[u8]>, is_sealed: bool) -> Found {
        let values = facts.iter().filter(|fact| wanted.contains(fact.0));
        Found { values: values.map(|(path, value)| (path.to_vec(), value.to_vec())).collect(), is_sealed }
    }
}

fn encoded(value: &impl Value, tags: Tags) -> Vec<u8> {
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
        let former = has_former_tags::<T>(&former, Tags::OfValue).then(|| Former::Element([prefix, &former].concat()));
        Retagged { write, former }
    }

    pub fn retagged_max<T: Value>(self, value: &T) -> Retagged {
        let (write, value) = (self.max(value), encoded(value, Tags::OfIdentity));
        let matters = has_former_tags::<T>(&value, Tags::OfMax);
        let has_former_tags = |bytes: &[u8]| has_former_tags::<T>(bytes, Tags::OfMax);
        Retagged { write, former: matters.then_some(Former::Max { value, has_former_tags }) }
    }
}

fn fact_of(write: &Write) -> becalm_node::Fact<'_> {
    write.facts.iter().next().expect("an element or a candidate is one fact")
}

impl Retagged {
    /// The path at which the key's fact decides what to send, if any does.
    fn deciding_path(&self) -> Option<&[u8]> {
        Some(match self.former.as_ref()? {
            Former::Element(path) => path,
            Former::Max { .. } => fact_of(&self.write).0,
        })
    }

    fn former_fact(&self, found: &Found) -> Option<Facts> {
        let (stored, (path, present)) = (found.values.get(self.deciding_path()?)?, fact_of(&self.write));
        match self.former.as_ref()? {
            Former::Element(path) => Some(Facts::one(path, &[])),
            Former::Max { value, has_former_tags } => {
                // Former bytes sort among themselves as their values do. The present ones are sent only if they win too.
                let wins = value > stored && present > &stored[..] && !found.is_sealed;
                (has_former_tags(stored) && !wins).then(|| Facts::one(path, value))
            }
        }
    }
}

/// Gives what a rule merges into each key, and the way to put that in the form which the key needs.
pub(crate) fn derive(table: TableId, writes: Vec<Retagged>) -> Vec<Derived> {
    let mut by_key = BTreeMap::<Bytes, Vec<Retagged>>::new();
    writes.into_iter().for_each(|it| by_key.entry(it.write.key.clone()).or_default().push(it));
    let derive = |(key, writes): (Bytes, Vec<Retagged>)| {
        let facts = Facts::of(writes.iter().map(|it| fact_of(&it.write)));
        let matters = writes.iter().any(|it| it.former.is_some());
        let retag = move |stored: &Facts| {
            let found = Found::among(stored, &writes.iter().filter_map(Retagged::deciding_path).collect(), false);
            let chosen = |it: &Retagged| it.former_fact(&found).unwrap_or_else(|| it.write.facts.clone());
            Facts::of(Vec::from_iter(writes.iter().map(chosen)).iter().flat_map(Facts::iter))
        };
        Derived { table, key, facts, retag: matters.then(|| Rc::new(retag) as Retag) }
    };
    by_key.into_iter().map(derive).collect()
}

/// Gives each write in the form that its key needs. A read gives no facts at all if the merge is in a journal that lacks it.
pub(crate) async fn choose(cx: &Cx, step: StepId, table: TableId, writes: Vec<Retagged>) -> Vec<Write> {
    let mut wanted = BTreeMap::<&Bytes, BTreeSet<&[u8]>>::new();
    for (key, path) in writes.iter().filter_map(|it| Some((&it.write.key, it.deciding_path()?))) {
        wanted.entry(key).or_default().insert(path);
    }
    let mut found = BTreeMap::new();
    let mut note = |key: &Bytes, facts: &Facts, is_sealed| {
        found.insert(key.clone(), Found::among(facts, &wanted[key], is_sealed));
    };
    let keys = Vec::from_iter(wanted.keys().map(|&key| key.clone()));
    let mut unread = Vec::from_iter((!keys.is_empty()).then_some(&keys[..]));
    while let Some(keys) = unread.pop() {
        match (perform(cx, step, Op::Read { table, keys: keys.to_vec(), may_give_up: false }).await, keys) {
            (Outcome::Facts(all), _) => keys.iter().zip(&all).for_each(|(key, facts)| note(key, facts, false)),
            (Outcome::Final { facts, .. }, [key]) => note(key, &facts, true),
            // The key is gone, which the merge will find too.
            (_, [_]) => {}
            // One of the keys is sealed or gone, or together they hold too much.
            _ => unread.extend(keys.chunks(keys.len().div_ceil(2))),
        }
    }
    let chosen = |it: Retagged| match found.get(&it.write.key).and_then(|found| it.former_fact(found)) {
        Some(facts) => Write { facts, ..it.write },
        None => it.write,
    };
    writes.into_iter().map(chosen).collect()
}
