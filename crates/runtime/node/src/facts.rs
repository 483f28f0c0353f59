//! The one lattice that the runtime knows: a state-based map CRDT.
//!
//! Every lattice of the language is compiled to a map from *paths* to values, in which the greater value wins. An
//! element of a set is a path with an empty value, a maximum is one path, and a map or a record puts a prefix on the
//! paths under it. So replicas merge, compare and repair any program's state without decoding it.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize};

use crate::ValueOrder;
use crate::bytes::{put_varint, take_varint, undecodable};

/// Facts in one buffer, in the order of their paths. Equal values have equal bytes.
///
/// ```
/// # use becalm_node::Facts;
/// let mut facts = Facts::one(b"colour", b"blue");
/// facts.merge(&Facts::one(b"colour", b"red"));
/// assert!(facts.covers(&Facts::one(b"colour", b"blue")));
/// assert_eq!(facts.len(), 1);
/// ```
#[derive(Clone, Default, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct Facts(#[serde(with = "serde_bytes")] Vec<u8>);

/// Borrowed [`Facts`].
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct FactsRef<'a>(#[serde(with = "serde_bytes")] &'a [u8]);

/// A path and its value.
pub type Fact<'a> = (&'a [u8], &'a [u8]);

impl Facts {
    pub fn one(path: &[u8], value: &[u8]) -> Facts {
        Facts::default().replaced_by_one(path, value)
    }

    /// Like [`Facts::one`], in the buffer of these facts.
    pub fn replaced_by_one(mut self, path: &[u8], value: &[u8]) -> Facts {
        self.clear();
        self.0.reserve_exact(path.len() + value.len() + 4);
        self.push((path, value));
        self
    }

    #[inline]
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// The merge of facts in any order, whose values sort as their bytes do.
    pub fn of<'a>(facts: impl IntoIterator<Item = Fact<'a>>) -> Facts {
        let mut facts: Vec<_> = facts.into_iter().collect();
        facts.sort_unstable_by(|a, b| a.0.cmp(b.0).then(b.1.cmp(a.1)));
        facts.dedup_by_key(|fact| fact.0);
        Facts::of_sorted(facts)
    }

    pub(crate) fn of_sorted<'a>(sorted: impl IntoIterator<Item = Fact<'a>>) -> Facts {
        let mut facts = Facts::default();
        sorted.into_iter().for_each(|fact| facts.push(fact));
        facts
    }

    /// Appends a fact, whose path must come after all that are here.
    pub(crate) fn push(&mut self, fact: Fact) {
        put_fact(&mut self.0, fact);
    }

    pub fn view(&self) -> FactsRef<'_> {
        FactsRef(&self.0)
    }

    pub fn iter(&self) -> impl Iterator<Item = Fact<'_>> {
        self.view().iter()
    }

    pub fn len(&self) -> usize {
        self.iter().count()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Merges values that sort as their bytes do. Merging ignores order, grouping and repetition.
    pub fn merge(&mut self, other: &Facts) {
        *self = self.view().union(other.view(), ValueOrder::OF_BYTES);
    }

    /// Whether [`Facts::merge`] of `other` would change nothing.
    pub fn covers(&self, other: &Facts) -> bool {
        self.view().covers(other.view(), ValueOrder::OF_BYTES)
    }
}

impl<'a> FactsRef<'a> {
    /// Wraps bytes without checking them, which is safe for those that this node wrote itself.
    pub(crate) fn trusted(bytes: &'a [u8]) -> FactsRef<'a> {
        FactsRef(bytes)
    }

    pub(crate) fn checked(bytes: &'a [u8]) -> Option<FactsRef<'a>> {
        let (mut rest, mut last) = (bytes, None);
        while !rest.is_empty() {
            let path = Some(take_fact(&mut rest)?.0);
            if path <= last {
                return None;
            }
            last = path;
        }
        Some(FactsRef(bytes))
    }

    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        self.0
    }

    pub fn to_facts(self) -> Facts {
        Facts(self.0.to_vec())
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = Fact<'a>> {
        let mut rest = self.0;
        std::iter::from_fn(move || next_fact(&mut rest))
    }

    /// Each fact by itself.
    pub(crate) fn singly(self) -> impl Iterator<Item = FactsRef<'a>> {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let from = rest;
            next_fact(&mut rest).map(|_| FactsRef(&from[..from.len() - rest.len()]))
        })
    }

    /// The facts whose paths begin with `prefix`.
    pub(crate) fn under(mut self, prefix: &[u8]) -> FactsRef<'a> {
        self.split_off_while(|path| path < prefix);
        self.split_off_while(|path| path.starts_with(prefix))
    }

    /// Takes the first facts, for as long as their paths pass the test.
    #[inline]
    pub fn split_off_while(&mut self, test: impl Fn(&[u8]) -> bool) -> FactsRef<'a> {
        let (all, mut rest) = (self.0, self.0);
        while next_fact(&mut rest).is_some_and(|(path, _)| test(path)) {
            self.0 = rest;
        }
        FactsRef(&all[..all.len() - self.0.len()])
    }

    pub fn covers(self, other: FactsRef, order: ValueOrder) -> bool {
        self.0 == other.0 || other.beyond(self, order).next().is_none()
    }

    /// The facts that `other` does not cover.
    pub(crate) fn minus(self, other: FactsRef, order: ValueOrder) -> Facts {
        Facts::of_sorted(self.beyond(other, order))
    }

    fn beyond(self, other: FactsRef, order: ValueOrder) -> impl Iterator<Item = Fact<'a>> {
        let mut theirs = other.iter().peekable();
        self.iter().filter(move |&(path, value)| {
            while theirs.next_if(|fact| fact.0 < path).is_some() {}
            !theirs.peek().is_some_and(|fact| fact.0 == path && !order.beats(path, value, fact.1))
        })
    }

    pub fn union(self, other: FactsRef, order: ValueOrder) -> Facts {
        let mut out = Vec::with_capacity(self.0.len() + other.0.len());
        self.union_into(other, order, &mut out);
        Facts(out)
    }

    /// Appends the union to `out`, and says how many paths `other` added. Runs of `self` are copied whole, so a small
    /// `other` costs little more than finding its place.
    pub(crate) fn union_into(self, other: FactsRef, order: ValueOrder, out: &mut Vec<u8>) -> usize {
        let (mut uncopied, mut rest, mut added) = (self.0, self.0, 0);
        for fact in other.iter() {
            let (place, mine, after) = loop {
                let mut after = rest;
                let Some(mine) = next_fact(&mut after) else { break (Ordering::Greater, fact, after) };
                match mine.0.cmp(fact.0) {
                    Ordering::Less => rest = after,
                    place => break (place, mine, after),
                }
            };
            if place == Ordering::Equal && !order.beats(fact.0, fact.1, mine.1) {
                continue;
            }
            out.extend_from_slice(&uncopied[..uncopied.len() - rest.len()]);
            put_fact(out, fact);
            match place {
                Ordering::Equal => rest = after,
                _ => added += 1,
            }
            uncopied = rest;
        }
        out.extend_from_slice(uncopied);
        added
    }
}

/// Appends one fact. The lowest bit of the path's length says whether a value follows, so an element of a set costs one
/// byte more.
fn put_fact(out: &mut Vec<u8>, (path, value): Fact) {
    put_varint(out, (path.len() as u64) << 1 | u64::from(!value.is_empty()));
    out.extend_from_slice(path);
    if !value.is_empty() {
        put_varint(out, value.len() as u64);
        out.extend_from_slice(value);
    }
}

/// The next of some facts that have been checked, or that this node stored. `None` only at their end.
#[inline]
fn next_fact<'a>(input: &mut &'a [u8]) -> Option<Fact<'a>> {
    (!input.is_empty()).then(|| take_fact(input).unwrap_or_else(|| undecodable("facts")))
}

#[inline]
fn take_fact<'a>(input: &mut &'a [u8]) -> Option<Fact<'a>> {
    let header = take_varint(input)?;
    let path = input.split_off(..(header >> 1) as usize)?;
    let length = if header & 1 == 1 { take_varint(input)? } else { 0 };
    Some((path, input.split_off(..length as usize)?))
}

impl<'de: 'a, 'a> Deserialize<'de> for FactsRef<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        FactsRef::checked(Deserialize::deserialize(deserializer)?).ok_or_else(|| serde::de::Error::custom("bad facts"))
    }
}

impl<'de> Deserialize<'de> for Facts {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        FactsRef::deserialize(deserializer).map(FactsRef::to_facts)
    }
}

impl fmt::Debug for FactsRef<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let shown = self.iter().map(|(path, value)| format!("{}={}", path.escape_ascii(), value.escape_ascii()));
        write!(f, "{{{}}}", shown.collect::<Vec<_>>().join(", "))
    }
}

impl fmt::Debug for Facts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.view().fmt(f)
    }
}
