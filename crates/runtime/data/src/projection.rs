//! Writes a reply straight from stored facts, and builds no value on the way.
//!
//! This is for values that are *flat*: a `Bool`, an `Int`, a text, or a record of those. Every function gives `None` at bytes
//! that it does not expect, such as a `?` field that a later version has added. The request's flow then reads them.

use becalm_node::{Bytes, FactsRef, Reply};

use crate::budget::UNIT;
use crate::json::{first_escaped, write_escaped};
use crate::optional::is_tag;
use crate::{Decoder, Value};

/// Bounds what a flow would spend on a reply.
pub struct Cost {
    pub budget: usize,
    /// How many times over the flow may pay for one fact.
    pub weight: usize,
    /// The most bytes that the flow adds to a fact each time, from the program and from the request's parameters.
    pub padding: usize,
}

impl Cost {
    fn fits(&self, facts: usize, bytes: usize) -> bool {
        (facts + 1).saturating_mul(UNIT + self.padding).saturating_add(bytes).saturating_mul(self.weight) <= self.budget
    }
}

/// The reply whose body `write` writes, if the flow could not go over its budget on these facts.
#[inline]
pub fn reply<'a>(
    status: u16,
    cost: Cost,
    facts: FactsRef<'a>,
    write: impl FnOnce(Stored<'a>, &mut Vec<u8>) -> Option<()>,
) -> Option<Reply> {
    // No fact is shorter than a byte, so a short value need not be counted.
    let bytes = facts.bytes().len();
    if !cost.fits(bytes, bytes) && !cost.fits(facts.iter().count(), bytes) {
        return None;
    }
    let mut body = Vec::with_capacity(64 + 2 * bytes);
    let written = write(Stored { facts, depth: 0 }, &mut body);
    becalm_node::count_work(bytes + body.len());
    written.map(|()| Reply { status, body: Bytes(body) })
}

/// Drops the comma after the last item of an array or an object.
#[inline]
pub fn end_items(out: &mut Vec<u8>) {
    out.pop_if(|last| *last == b',');
}

/// A part of a flat value. Scalars sort as their values do.
pub trait Scalar<'a>: Copy + Ord {
    fn take(input: &mut &'a [u8]) -> Option<Self>;

    /// Appends the JSON. A text's quotes are left to the caller, which writes them with what is around them.
    fn put(self, out: &mut Vec<u8>);
}

#[inline]
fn take_value<T: Value>(input: &mut &[u8]) -> Option<T> {
    let mut decoder = Decoder::new(input);
    let value = T::decode(&mut decoder)?;
    *input = decoder.rest;
    Some(value)
}

impl Scalar<'_> for bool {
    #[inline]
    fn take(input: &mut &[u8]) -> Option<bool> {
        take_value(input)
    }

    #[inline]
    fn put(self, out: &mut Vec<u8>) {
        self.write_json(out);
    }
}

impl Scalar<'_> for i64 {
    #[inline]
    fn take(input: &mut &[u8]) -> Option<i64> {
        take_value(input)
    }

    #[inline]
    fn put(self, out: &mut Vec<u8>) {
        self.write_json(out);
    }
}

/// A text where it lies. It has neither of the two bytes that the encoding escapes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TextRef<'a> {
    utf8: &'a [u8],
    /// Whether JSON escapes none of it.
    is_plain: bool,
}

impl<'a> TextRef<'a> {
    pub fn of(text: &'a str) -> TextRef<'a> {
        TextRef { utf8: text.as_bytes(), is_plain: first_escaped(text.as_bytes()).is_none() }
    }
}

impl<'a> Scalar<'a> for TextRef<'a> {
    #[inline]
    fn take(input: &mut &'a [u8]) -> Option<TextRef<'a>> {
        let first = first_escaped(input).filter(|_| !is_tag(input))?;
        let length = if input[first] == 0 { first } else { crate::text::plain_length(input)? };
        Some(TextRef { utf8: &input.split_off(..=length)?[..length], is_plain: length == first })
    }

    #[inline]
    fn put(self, out: &mut Vec<u8>) {
        if self.is_plain { out.extend_from_slice(self.utf8) } else { write_escaped(self.utf8, out) }
    }
}

/// Checks that all of a value has been taken.
#[inline]
pub fn end(rest: &[u8]) -> Option<()> {
    rest.is_empty().then_some(())
}

/// The facts of one [lattice](crate::lattice), which may be a part of another.
#[derive(Clone, Copy)]
pub struct Stored<'a> {
    facts: FactsRef<'a>,
    /// The length of the prefix that all of their paths have.
    depth: usize,
}

impl<'a> Stored<'a> {
    /// Whether a flag is raised, or a map has another entry.
    #[inline]
    pub fn has_a_fact(self) -> bool {
        !self.facts.bytes().is_empty()
    }

    /// A record's field, by an index that is encoded in one byte.
    #[inline]
    pub fn field(mut self, index: u8) -> Stored<'a> {
        let (depth, byte) = (self.depth, Some(&(crate::encoding::ZERO + index)));
        self.facts.split_off_while(|path| path.get(depth) < byte);
        Stored { facts: self.facts.split_off_while(|path| path.get(depth) == byte), depth: depth + 1 }
    }

    /// The encoding of each element of a set.
    #[inline]
    pub fn elements(self) -> impl Iterator<Item = &'a [u8]> {
        self.facts.iter().map(move |(path, _)| &path[self.depth..])
    }

    /// Takes the first entry of a map.
    #[inline]
    pub fn take_entry<K: Scalar<'a>>(&mut self) -> Option<(K, Stored<'a>)> {
        let (first, _) = self.facts.iter().next()?;
        let mut rest = &first[self.depth..];
        let key = K::take(&mut rest)?;
        let prefix = &first[..first.len() - rest.len()];
        Some((key, Stored { facts: self.facts.split_off_while(|path| path.starts_with(prefix)), depth: prefix.len() }))
    }

    /// The encoding of a maximum.
    #[inline]
    pub fn max(self) -> Option<&'a [u8]> {
        self.facts.iter().next().map(|(_, value)| value)
    }

    pub fn counter(self) -> i64 {
        self.elements().map(i64::from_bytes).fold(0, i64::saturating_add)
    }

    /// Begins to search a set of scalars.
    #[inline]
    pub fn search<S: Scalar<'a>>(self) -> Option<Search<S, impl Iterator<Item = &'a [u8]>>> {
        let mut search = Search { least: None, rest: self.elements() };
        search.advance().map(|()| search)
    }
}

/// One side of a merge join: it is asked for values in ascending order, and passes each element once.
pub struct Search<S, I> {
    least: Option<S>,
    rest: I,
}

impl<'a, S: Scalar<'a>, I: Iterator<Item = &'a [u8]>> Search<S, I> {
    #[inline]
    fn advance(&mut self) -> Option<()> {
        self.least = match self.rest.next() {
            Some(mut element) => Some(S::take(&mut element)?),
            None => None,
        };
        Some(())
    }

    #[inline]
    pub fn finds(&mut self, wanted: S) -> Option<bool> {
        while let Some(least) = self.least {
            match least.cmp(&wanted) {
                std::cmp::Ordering::Less => self.advance()?,
                order => return Some(order.is_eq()),
            }
        }
        Some(false)
    }
}
