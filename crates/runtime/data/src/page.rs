//! `page`: some neighbouring elements of a set or keys of a map, and a [cursor](crate::cursor) for the rest.
//!
//! Versions of a program differ in which `?` fields they see, and must agree on the order of pages. So elements are ordered by
//! their ordinary fields, and by their `?` fields only where those tie.

use std::ops::Range;

use becalm_node::Cx;

use crate::budget::{UNIT, spend};
use crate::cursor::{Cursor, Excerpt, Tie};
use crate::optional::Tags;
use crate::{Fault, List, Map, Set, Text, Value};

/// The items, and the cursor of the next page if there is one.
type Page<T> = (List<T>, Option<Text>);

/// What the compiler knows of one use of `page`.
#[derive(Clone, Copy)]
pub struct Paging {
    pub is_ascending: bool,
    /// `None` if the elements have no `?` field. Otherwise the places of those that other bytes may follow, as a text.
    /// Versions with the same text order tied elements alike.
    pub optional_fields: Option<&'static str>,
}

impl<T: Value> Set<T> {
    pub fn page(&self, cx: &Cx, cursor: &Option<Text>, length: i64, paging: Paging) -> Result<Page<T>, Fault> {
        Elements::new(self.iter().as_slice(), |element| element, paging).page(cx, cursor, length)
    }
}

impl<K: Value, V: Value> Map<K, V> {
    pub fn page(&self, cx: &Cx, cursor: &Option<Text>, length: i64, paging: Paging) -> Result<Page<K>, Fault> {
        Elements::new(self.iter().as_slice(), |(key, _)| key, paging).page(cx, cursor, length)
    }
}

/// A collection in the ascending order of pages.
struct Elements<'a, E, T> {
    all: &'a [E],
    item: fn(&E) -> &T,
    /// The indexes into `all`, if its own order may not be that of pages.
    order: Option<Vec<usize>>,
    paging: Paging,
}

impl<'a, E, T: Value> Elements<'a, E, T> {
    fn new(all: &'a [E], item: fn(&E) -> &T, paging: Paging) -> Self {
        let order = paging.optional_fields.is_some_and(|places| !places.is_empty()).then(|| {
            let (mut bytes, mut starts) = (Vec::new(), vec![0]);
            for element in all {
                item(element).write(Tags::None, &mut bytes);
                starts.push(bytes.len());
            }
            // The sort is stable, so tied elements stay in the order of their `?` fields.
            let mut order = Vec::from_iter(0..all.len());
            order.sort_by_key(|&index| &bytes[starts[index]..starts[index + 1]]);
            order
        });
        Elements { all, item, order, paging }
    }

    fn get(&self, rank: usize) -> &T {
        (self.item)(&self.all[self.order.as_ref().map_or(rank, |order| order[rank])])
    }

    fn bytes(&self, rank: usize, tags: Tags) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.get(rank).write(tags, &mut bytes);
        bytes
    }

    fn page(&self, cx: &Cx, cursor: &Option<Text>, length: i64) -> Result<Page<T>, Fault> {
        spend(cursor.size() + length.size())?;
        let given = cursor.as_ref().map(Text::as_bytes).filter(|text| !text.is_empty());
        let given = given.map(|text| Cursor::decrypt(text, cx.seed()).ok_or(Fault::BadCursor)).transpose()?;
        let below = given.map(|cursor| self.count_below(&cursor));
        let (count, length) = (self.all.len(), (length.max(1) as usize).min(self.all.len()));
        let (items, next): (List<T>, _) = if self.paging.is_ascending {
            let start = below.unwrap_or(0);
            let end = count.min(start + length);
            ((start..end).map(|it| self.get(it).clone()).collect(), (end < count).then(|| self.between(end - 1, end)))
        } else {
            let end = below.unwrap_or(count);
            let start = end.saturating_sub(length);
            let items = (start..end).rev().map(|it| self.get(it).clone());
            (items.collect(), (start > 0).then(|| self.between(start, start - 1)))
        };
        let next = next.map(|cursor| Text::from(cursor.encrypt(cx.seed()).as_str()));
        spend(UNIT + items.size() + next.size()).map(|()| (items, next))
    }

    /// The cursor after the `last` element of a page. Of the `next` one, it says only whether that is tied with it.
    fn between(&self, last: usize, next: usize) -> Cursor {
        let ordinary = self.bytes(last, Tags::None);
        let tie = self.paging.optional_fields.map(|places| Tie {
            is_split: ordinary == self.bytes(next, Tags::None),
            order: Tie::order_of(places),
            whole: Excerpt::of(&self.bytes(last, Tags::OfValue)),
        });
        Cursor { is_above: last < next, ordinary: Excerpt::of(&ordinary), tie }
    }

    /// Where the cursor stands. If that is unknown among some elements, the page begins with all of those, so that none is skipped.
    fn count_below(&self, cursor: &Cursor) -> usize {
        let found = self.find(0..self.all.len(), &cursor.ordinary, Tags::None).and_then(|tied| match &cursor.tie {
            None | Some(Tie { is_split: false, .. }) => Ok(tied),
            Some(tie) if tie.order != Tie::order_of(self.paging.optional_fields.unwrap_or_default()) => Err(tied),
            Some(tie) => self.find(tied, &tie.whole, Tags::OfValue),
        });
        match (found, cursor.is_above, self.paging.is_ascending) {
            (Ok(ranks), true, _) | (Err(ranks), _, false) => ranks.end,
            (Ok(ranks), false, _) | (Err(ranks), _, true) => ranks.start,
        }
    }

    /// The ranks of the elements with these bytes, or where those would be. The error has the ranks among which that is unknown.
    fn find(&self, ranks: Range<usize>, excerpt: &Excerpt, tags: Tags) -> Result<Range<usize>, Range<usize>> {
        let compare = |rank| excerpt.compare_start(&self.bytes(rank, tags));
        let start = partition_point(ranks.clone(), |rank| compare(rank).is_gt());
        let alike = start..partition_point(start..ranks.end, |rank| compare(rank).is_eq());
        if excerpt.is_whole() {
            return Ok(alike);
        }
        let is_same = |rank| Excerpt::of(&self.bytes(rank, tags)) == *excerpt;
        let first = alike.clone().find(|&rank| is_same(rank)).ok_or(alike.clone())?;
        Ok(first..partition_point(first..alike.end, is_same))
    }
}

/// The first rank that fails the test. All before it pass, and all after it fail.
fn partition_point(mut ranks: Range<usize>, passes: impl Fn(usize) -> bool) -> usize {
    while !ranks.is_empty() {
        let middle = ranks.start.midpoint(ranks.end);
        if passes(middle) { ranks.start = middle + 1 } else { ranks.end = middle }
    }
    ranks.start
}
