//! `page`: some neighbouring elements of a set or keys of a map, and a cursor for the rest.
//!
//! A cursor stands between two elements: it is the shortest start of the greater one's [encoding](crate::encoding) that is above
//! the lesser one's. So it is short however long the elements are, and is only ever compared, never decoded.

use data_encoding::HEXLOWER;

use crate::budget::{UNIT, spend};
use crate::{Fault, List, Map, Set, Text, Value};

/// The items, and the cursor of the next page if there is one.
type Page<T> = (List<T>, Option<Text>);

impl<T: Value> Set<T> {
    pub fn page(&self, cursor: &Option<Text>, length: i64, is_ascending: bool) -> Result<Page<T>, Fault> {
        page(self.iter().as_slice(), |element| element, cursor, length, is_ascending)
    }
}

impl<K: Value, V: Value> Map<K, V> {
    pub fn page(&self, cursor: &Option<Text>, length: i64, is_ascending: bool) -> Result<Page<K>, Fault> {
        page(self.iter().as_slice(), |(key, _)| key, cursor, length, is_ascending)
    }
}

fn page<E, T: Value>(
    all: &[E],
    item: fn(&E) -> &T,
    cursor: &Option<Text>,
    length: i64,
    is_ascending: bool,
) -> Result<Page<T>, Fault> {
    spend(cursor.size() + length.size())?;
    let cursor = HEXLOWER.decode(cursor.as_ref().map_or(&[], |it| it.as_bytes())).map_err(|_| Fault::BadCursor)?;
    let below = (!cursor.is_empty()).then(|| all.partition_point(|it| item(it).to_bytes()[..] < cursor[..]));
    let length = (length.max(1) as usize).min(all.len());
    let (items, boundary): (List<T>, _) = if is_ascending {
        let start = below.unwrap_or(0);
        let end = all.len().min(start + length);
        (all[start..end].iter().map(item).cloned().collect(), end)
    } else {
        let end = below.unwrap_or(all.len());
        let start = end.saturating_sub(length);
        (all[start..end].iter().rev().map(item).cloned().collect(), start)
    };
    let next = (1..all.len()).contains(&boundary).then(|| between(item(&all[boundary - 1]), item(&all[boundary])));
    spend(UNIT + items.size() + next.size()).map(|()| (items, next))
}

fn between<T: Value>(lesser: &T, greater: &T) -> Text {
    let (lesser, greater) = (lesser.to_bytes(), greater.to_bytes());
    let common = lesser.iter().zip(greater.iter()).take_while(|(a, b)| a == b).count();
    Text::from(HEXLOWER.encode(&greater[..=common]).as_str())
}
