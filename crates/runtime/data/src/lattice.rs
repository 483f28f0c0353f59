//! The language's lattices, spelled as the runtime's one: paths in which the greater value wins.
//!
//! A fact's path begins with its prefix: for each record on the way the field's index as an `Int`, and for each map the
//! key, all in their [encoding](crate::encoding). What follows depends on the lattice at the end of the prefix.
//!
//! | Lattice | Rest of the path | Value |
//! | --- | --- | --- |
//! | `Set` | the element | empty |
//! | `Max` | nothing | the value |
//! | `Min` | nothing | the value, with every bit flipped |
//! | `Flag` | nothing | empty; a lowered flag has no fact |
//! | `Counter` | the amount as an `Int`, then the identity | empty |
//!
//! The amount comes first so that a reader need not know the identity's type, of which a counter may have several
//! (`resolve` keeps them apart). Facts are kept in the order of their
//! paths, which is the order of the values, so reading them back is one pass with no sorting.

use becalm_node::{Bytes, Fact, Facts, FactsRef, Parsed, RuleInput};

use crate::former_tags::{Reader, encoded, whole};
use crate::optional::Tags;
use crate::{Decoder, Encoder, Fault, Map, Set, Value, int};

/// A place under one key, on the way to a fact.
///
/// ```
/// # use becalm_data::{FactPath, Text};
/// // merge 7 into scores["ann"].best["chess"]
/// let write = FactPath::at(&Text::from("ann")).field(1).entry(&Text::from("chess")).max(&7);
/// assert_eq!(write.facts.iter().next(), Some((&b"\x09chess\0"[..], &b"\x0F"[..])));
/// ```
pub struct FactPath {
    /// The key and then the path, so that one allocation serves for both.
    bytes: Vec<u8>,
    key_length: usize,
    /// The buffer for the fact.
    spare: Facts,
}

/// A write to one key of a lattice. It holds at most one fact.
pub struct Write {
    pub key: Bytes,
    pub facts: Facts,
}

impl FactPath {
    pub fn at(key: &impl Value) -> FactPath {
        FactPath::reusing(&mut Parsed { key: Bytes(Vec::with_capacity(160)), facts: Facts::default() }, key)
    }

    /// Like [`FactPath::at`], in the buffers of an earlier write.
    #[inline]
    pub fn reusing(earlier: &mut Parsed, key: &impl Value) -> FactPath {
        let Parsed { key: Bytes(mut bytes), facts: spare } = std::mem::take(earlier);
        bytes.clear();
        key.encode(&mut bytes);
        FactPath { key_length: bytes.len(), bytes, spare }
    }

    #[inline]
    pub fn field(self, index: i64) -> FactPath {
        self.entry(&index)
    }

    pub fn entry(mut self, key: &impl Value) -> FactPath {
        key.encode(&mut self.bytes);
        self
    }

    pub fn element(self, element: &impl Value) -> Write {
        self.entry(element).flag(true)
    }

    pub fn max(mut self, value: &impl Value) -> Write {
        let path_end = self.bytes.len();
        value.write(Tags::OfMax, &mut self.bytes);
        self.finish(path_end)
    }

    pub fn min(mut self, value: &impl Value) -> Write {
        let path_end = self.bytes.len();
        value.encode(&mut self.bytes);
        self.bytes[path_end..].iter_mut().for_each(|byte| *byte = !*byte);
        self.finish(path_end)
    }

    pub fn flag(self, raised: bool) -> Write {
        let path_end = self.bytes.len();
        let write = self.finish(path_end);
        if raised { write } else { Write { facts: Facts::default(), ..write } }
    }

    pub fn count(self, amount: i64, identity: &impl Value) -> Result<Write, Fault> {
        int::amount(amount)?;
        let mut path = self.entry(&amount);
        identity.write(Tags::OfIdentity, &mut path.bytes);
        Ok(path.flag(true))
    }

    fn finish(mut self, path_end: usize) -> Write {
        let facts = self.spare.replaced_by_one(&self.bytes[self.key_length..path_end], &self.bytes[path_end..]);
        self.bytes.truncate(self.key_length);
        Write { key: Bytes(self.bytes), facts }
    }
}

/// The part of a watched value that the record fields with these indexes lead to.
pub fn rule_input(fields: &[i64], distributes: bool) -> RuleInput {
    RuleInput { prefix: fields.iter().fold(Encoder::default(), Encoder::put).finish(), distributes }
}

/// One entry for each key that has a fact.
pub(crate) fn by_key(writes: impl IntoIterator<Item = Write>) -> Vec<(Bytes, Facts)> {
    let writes = writes.into_iter();
    let mut all = Vec::with_capacity(writes.size_hint().0);
    all.extend(writes.filter(|write| !write.facts.is_empty()).map(|write| (write.key, write.facts)));
    if all.len() > 1 { combine(all) } else { all }
}

fn combine(mut writes: Vec<(Bytes, Facts)>) -> Vec<(Bytes, Facts)> {
    writes.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    let keys = writes.chunk_by(|a, b| a.0 == b.0);
    keys.map(|same| (same[0].0.clone(), Facts::of(same.iter().flat_map(|write| write.1.iter())))).collect()
}

/// Reads the facts under one prefix back into a value. The fields of a record must be read in their order.
pub struct FactReader<'a, 'i> {
    next: Option<Fact<'a>>,
    rest: &'i mut dyn Iterator<Item = Fact<'a>>,
    /// `None` under a field that has no fact.
    prefix: Option<&'a [u8]>,
    reader: Reader,
    /// Where the candidate of a `Max` is to be encoded again.
    encoded_again: Option<Option<Vec<u8>>>,
}

impl<'a> FactReader<'a, '_> {
    pub fn read<T>(facts: &Facts, read: impl FnOnce(&mut FactReader) -> T) -> T {
        Self::read_with(Reader::Hiding, facts.view(), read)
    }

    pub(crate) fn read_with<T>(reader: Reader, facts: FactsRef, read: impl FnOnce(&mut FactReader) -> T) -> T {
        let mut rest = facts.iter();
        read(&mut FactReader { next: rest.next(), rest: &mut rest, prefix: Some(&[]), reader, encoded_again: None })
    }

    /// Gives `None` if the fact is not of a `Max`, or has a field that this version does not know.
    pub(crate) fn encode_again<T>(fact: Fact, read: impl FnOnce(&mut FactReader) -> T) -> Option<Vec<u8>> {
        let (rest, prefix) = (&mut std::iter::empty(), Some(&[][..]));
        let mut reader =
            FactReader { next: Some(fact), rest, prefix, reader: Reader::Whole, encoded_again: Some(None) };
        read(&mut reader);
        reader.encoded_again?
    }

    /// The next fact, without the prefix, if it is under the prefix.
    #[inline]
    fn peek(&self) -> Option<Fact<'a>> {
        let ((path, value), prefix) = (self.next?, self.prefix?);
        // Prefixes are a byte or two, for which a call to `memcmp` would be most of the cost.
        let (head, tail) = path.split_at_checked(prefix.len())?;
        head.iter().zip(prefix).all(|(a, b)| a == b).then_some((tail, value))
    }

    #[inline]
    fn take(&mut self) -> Option<Fact<'a>> {
        let fact = self.peek()?;
        self.next = self.rest.next();
        Some(fact)
    }

    /// The next part of the next fact's prefix, and that prefix up to and including it.
    fn branch<K: Value>(&self) -> Option<(K, &'a [u8])> {
        let (mut tail, path) = (Decoder::new(self.peek()?.0), self.next?.0);
        Some((tail.take(), &path[..path.len() - tail.rest.len()]))
    }

    fn under<T>(&mut self, prefix: Option<&'a [u8]>, read: impl FnOnce(&mut FactReader) -> T) -> T {
        let outer = std::mem::replace(&mut self.prefix, prefix);
        let value = read(self);
        // What is left is under the fields that a later version has added to a record.
        while self.take().is_some() {}
        self.prefix = outer;
        value
    }

    pub fn field<T>(&mut self, index: i64, read: impl FnOnce(&mut FactReader) -> T) -> T {
        let prefix = self.branch::<i64>().and_then(|(field, prefix)| (field == index).then_some(prefix));
        self.under(prefix, read)
    }

    pub fn map<K: Value, V: Value>(&mut self, read: impl Fn(&mut FactReader) -> V) -> Map<K, V> {
        let mut entries = Vec::new();
        while let Some((key, prefix)) = self.branch() {
            entries.push((key, self.under(Some(prefix), &read)));
        }
        Map::of_sorted(entries)
    }

    pub fn set<T: Value>(&mut self) -> Set<T> {
        let (mut items, mut irregular) = (Vec::new(), Vec::new());
        while let Some((bytes, _)) = self.take() {
            let (item, may_be_unsorted) = self.reader.value_and_doubt::<T>(bytes);
            if may_be_unsorted { irregular.push((bytes, item)) } else { items.push(item) }
        }
        if irregular.is_empty() {
            return Set::of_sorted(items);
        }
        // An element that is also there with the short tags of formats 20 and 21 is a repeat of that one.
        items.retain(|item| {
            let short = Encoder::of_identity().put(item).finish();
            irregular.binary_search_by_key(&&short[..], |it| it.0).is_err()
        });
        items.into_iter().chain(irregular.into_iter().map(|it| it.1)).collect()
    }

    pub fn max<T: Value>(&mut self) -> Option<T> {
        let (_, bytes) = self.take()?;
        if let Some(again) = &mut self.encoded_again {
            *again = whole::<T>(bytes).map(|value| encoded(&value, Tags::OfMax));
            return None;
        }
        Some(self.reader.value(bytes))
    }

    pub fn min<T: Value>(&mut self) -> Option<T> {
        Some(T::from_bytes(&self.take()?.1.iter().map(|byte| !byte).collect::<Vec<u8>>()))
    }

    pub fn flag(&mut self) -> bool {
        self.take().is_some()
    }

    pub fn counter(&mut self) -> i64 {
        std::iter::from_fn(|| Some(i64::from_bytes(self.take()?.0))).fold(0, i64::saturating_add)
    }
}
