//! Lists, sets and maps, with the language's builtins as their methods.
//!
//! None changes once it is made, so each is a shared vector: a set's is sorted, and a map's is sorted by key.
//! The builtins pay for their work out of the [budget](crate::budget).

use std::cell::OnceCell;
use std::cmp::Ordering;
use std::rc::Rc;

use crate::budget::{UNIT, spend};
use crate::json::close;
use crate::optional::{Nesting, Tags};
use crate::{Decoder, Fault, Value, int};

/// No room is reserved for more items than this, since the budget may not allow them.
const MOST_RESERVED: usize = 1024;

/// An empty list, the commonest kind, allocates nothing.
#[derive(Clone, Debug)]
pub struct List<T>(Option<Rc<Items<T>>>);

#[derive(Debug)]
struct Items<T> {
    items: Vec<T>,
    /// The sum of their sizes. Items can share one collection many times over, so it must not be measured each time.
    size: OnceCell<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Set<T>(List<T>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Map<K, V>(List<(K, V)>);

/// What can come after `in`.
pub trait Collection<T> {
    /// The cost of [`contains`](Collection::contains).
    fn search_cost(&self, item: &T) -> usize;

    fn contains(&self, item: &T) -> bool;
}

/// `item in collection`.
#[inline]
pub fn is_in<T>(item: &T, collection: &impl Collection<T>) -> Result<bool, Fault> {
    spend(collection.search_cost(item)).map(|()| collection.contains(item))
}

impl<T> List<T> {
    pub fn empty() -> List<T> {
        List(None)
    }

    fn items(&self) -> &[T] {
        self.0.as_ref().map_or(&[], |it| &it.items)
    }

    pub fn iter(&self) -> std::slice::Iter<'_, T> {
        self.items().iter()
    }

    pub fn count(&self) -> i64 {
        self.items().len() as i64
    }
}

impl<T: Value> List<T> {
    /// `[item for x in source]`, which needs only one allocation.
    #[inline]
    pub fn of_each<S>(
        source: impl ExactSizeIterator<Item = S>,
        mut item: impl FnMut(S) -> Result<T, Fault>,
    ) -> Result<List<T>, Fault> {
        if source.len() == 0 {
            return Ok(List::empty());
        }
        let (mut items, mut size) = (Vec::with_capacity(source.len().min(MOST_RESERVED)), 0);
        for each in source {
            spend(UNIT)?;
            let item = item(each)?;
            spend(item.size())?;
            size += item.size();
            items.push(item);
        }
        Ok(List(Some(Rc::new(Items { items, size: size.into() }))))
    }

    /// The items, for a builtin that goes through them.
    fn paid_items(&self) -> Result<&[T], Fault> {
        spend(self.size()).map(|()| self.items())
    }

    pub fn greatest(&self) -> Result<Option<T>, Fault> {
        Ok(self.paid_items()?.iter().max().cloned())
    }

    pub fn least(&self) -> Result<Option<T>, Fault> {
        Ok(self.paid_items()?.iter().min().cloned())
    }

    pub fn set(&self) -> Result<Set<T>, Fault> {
        Ok(self.paid_items()?.to_vec().into())
    }

    pub fn sorted(&self) -> Result<List<T>, Fault> {
        let mut items = self.paid_items()?.to_vec();
        items.sort_unstable();
        Ok(items.into())
    }

    pub fn get(&self, index: i64) -> Result<Option<T>, Fault> {
        spend(index.size())?;
        Ok(usize::try_from(index).ok().and_then(|index| self.items().get(index)).cloned())
    }

    pub fn concat(&self, other: &List<T>) -> Result<List<T>, Fault> {
        Ok([self.paid_items()?, other.paid_items()?].concat().into())
    }

    pub fn tail(&self, count: i64) -> Result<List<T>, Fault> {
        spend(count.size())?;
        Ok(self.paid_items()?[(self.count() - count.clamp(0, self.count())) as usize..].to_vec().into())
    }
}

impl List<i64> {
    pub fn sum(&self) -> Result<i64, Fault> {
        self.paid_items()?.iter().try_fold(0, |sum, &n| int::add(sum, n))
    }
}

impl<T: Value> Collection<T> for List<T> {
    fn search_cost(&self, _: &T) -> usize {
        self.size()
    }

    fn contains(&self, item: &T) -> bool {
        self.items().contains(item)
    }
}

impl<T> From<Vec<T>> for List<T> {
    fn from(items: Vec<T>) -> List<T> {
        List((!items.is_empty()).then(|| Rc::new(Items { items, size: OnceCell::new() })))
    }
}

impl<T, const N: usize> From<[T; N]> for List<T> {
    fn from(items: [T; N]) -> List<T> {
        Vec::from(items).into()
    }
}

impl<T> FromIterator<T> for List<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> List<T> {
        Vec::from_iter(items).into()
    }
}

impl<T: PartialEq> PartialEq for List<T> {
    fn eq(&self, other: &List<T>) -> bool {
        self.items() == other.items()
    }
}

impl<T: Eq> Eq for List<T> {}

impl<T: PartialOrd> PartialOrd for List<T> {
    fn partial_cmp(&self, other: &List<T>) -> Option<Ordering> {
        self.items().partial_cmp(other.items())
    }
}

impl<T: Ord> Ord for List<T> {
    fn cmp(&self, other: &List<T>) -> Ordering {
        self.items().cmp(other.items())
    }
}

impl<T: Value> Value for List<T> {
    fn nesting(&self) -> Nesting {
        Nesting::default()
    }

    fn size(&self) -> usize {
        UNIT + self.0.as_ref().map_or(0, |it| *it.size.get_or_init(|| it.items.iter().map(T::size).sum()))
    }

    fn write(&self, tags: Tags, out: &mut Vec<u8>) {
        for item in self.iter() {
            true.encode(out);
            item.write(tags, out);
        }
        false.encode(out);
    }

    fn decode(input: &mut Decoder) -> Option<List<T>> {
        let mut items = Vec::new();
        while bool::decode(input)? {
            items.push(T::decode(input)?);
        }
        Some(items.into())
    }

    fn write_json(&self, out: &mut Vec<u8>) {
        let start = out.len();
        for item in self.iter() {
            out.push(b',');
            item.write_json(out);
        }
        close(out, start, *b"[]");
    }
}

impl<T: Value> Set<T> {
    pub fn empty() -> Set<T> {
        Set(List::empty())
    }

    pub(crate) fn of_sorted(items: Vec<T>) -> Set<T> {
        Set(items.into())
    }

    pub fn iter(&self) -> std::slice::Iter<'_, T> {
        self.0.iter()
    }

    pub fn count(&self) -> i64 {
        self.0.count()
    }

    pub fn greatest(&self) -> Result<Option<T>, Fault> {
        Ok(self.0.paid_items()?.last().cloned())
    }

    pub fn least(&self) -> Result<Option<T>, Fault> {
        Ok(self.0.paid_items()?.first().cloned())
    }

    pub fn set(&self) -> Result<Set<T>, Fault> {
        self.sorted().map(Set)
    }

    pub fn sorted(&self) -> Result<List<T>, Fault> {
        spend(self.size()).map(|()| self.0.clone())
    }

    pub fn concat(&self, other: &Set<T>) -> Result<Set<T>, Fault> {
        Ok([self.0.paid_items()?, other.0.paid_items()?].concat().into())
    }
}

impl<T: Value> Collection<T> for Set<T> {
    fn search_cost(&self, item: &T) -> usize {
        item.size()
    }

    fn contains(&self, item: &T) -> bool {
        self.0.items().binary_search(item).is_ok()
    }
}

impl Set<i64> {
    pub fn sum(&self) -> Result<i64, Fault> {
        self.0.sum()
    }
}

impl<T: Value> From<Vec<T>> for Set<T> {
    fn from(mut items: Vec<T>) -> Set<T> {
        items.sort_unstable();
        items.dedup();
        Set::of_sorted(items)
    }
}

impl<T: Value> FromIterator<T> for Set<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Set<T> {
        Vec::from_iter(items).into()
    }
}

impl<T: Value> Value for Set<T> {
    fn nesting(&self) -> Nesting {
        Nesting::default()
    }

    fn size(&self) -> usize {
        self.0.size()
    }

    fn write(&self, tags: Tags, out: &mut Vec<u8>) {
        match tags {
            Tags::None => write_sorted(self.iter().map(|element| (ordinary_bytes(element), Vec::new())), out),
            _ => self.0.write(tags, out),
        }
    }

    fn decode(input: &mut Decoder) -> Option<Set<T>> {
        let items = List::<T>::decode(input)?;
        Some(if input.may_be_unsorted { items.iter().cloned().collect() } else { Set(items) })
    }

    fn write_json(&self, out: &mut Vec<u8>) {
        self.0.write_json(out);
    }
}

impl<K: Value, V: Value> Map<K, V> {
    pub fn empty() -> Map<K, V> {
        Map(List::empty())
    }

    pub(crate) fn of_sorted(entries: Vec<(K, V)>) -> Map<K, V> {
        Map(entries.into())
    }

    pub fn iter(&self) -> std::slice::Iter<'_, (K, V)> {
        self.0.iter()
    }

    pub fn count(&self) -> i64 {
        self.0.count()
    }

    fn find(&self, key: &K) -> Result<usize, usize> {
        self.0.items().binary_search_by(|entry| entry.0.cmp(key))
    }

    /// The value at this key, at no cost.
    pub fn entry(&self, key: &K) -> Option<&V> {
        Some(&self.0.items()[self.find(key).ok()?].1)
    }

    pub fn get(&self, key: &K) -> Result<Option<V>, Fault> {
        spend(key.size()).map(|()| self.entry(key).cloned())
    }

    pub fn put(&self, key: K, value: V) -> Result<Map<K, V>, Fault> {
        spend(key.size() + value.size())?;
        let mut entries = self.0.paid_items()?.to_vec();
        match self.find(&key) {
            Ok(index) => entries[index].1 = value,
            Err(index) => entries.insert(index, (key, value)),
        }
        Ok(Map::of_sorted(entries))
    }

    pub fn keys(&self) -> Result<Set<K>, Fault> {
        Ok(Set::of_sorted(self.0.paid_items()?.iter().map(|entry| entry.0.clone()).collect()))
    }

    pub fn values(&self) -> Result<List<V>, Fault> {
        Ok(self.0.paid_items()?.iter().map(|entry| entry.1.clone()).collect())
    }
}

impl<K: Value, V: Value> Collection<K> for Map<K, V> {
    fn search_cost(&self, key: &K) -> usize {
        key.size()
    }

    fn contains(&self, key: &K) -> bool {
        self.find(key).is_ok()
    }
}

impl<K: Value> Map<K, i64> {
    /// The amounts for each key, added up in the order given.
    pub fn tally(mut amounts: Vec<(K, i64)>) -> Result<Map<K, i64>, Fault> {
        amounts.sort_by(|a, b| a.0.cmp(&b.0));
        let mut totals: Vec<(K, i64)> = Vec::with_capacity(amounts.len());
        for (key, amount) in amounts {
            match totals.last_mut() {
                Some((last, total)) if *last == key => *total = int::add(*total, amount)?,
                _ => totals.push((key, amount)),
            }
        }
        Ok(Map::of_sorted(totals))
    }
}

/// Of two values for one key, the greater is kept.
impl<K: Value, V: Value> From<Vec<(K, V)>> for Map<K, V> {
    fn from(mut entries: Vec<(K, V)>) -> Map<K, V> {
        entries.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| b.1.cmp(&a.1)));
        entries.dedup_by(|a, b| a.0 == b.0);
        Map::of_sorted(entries)
    }
}

impl<K: Value, V: Value> Value for Map<K, V> {
    fn nesting(&self) -> Nesting {
        Nesting::default()
    }

    fn size(&self) -> usize {
        self.0.size()
    }

    fn write(&self, tags: Tags, out: &mut Vec<u8>) {
        match tags {
            Tags::None => write_sorted(self.iter().map(|(k, v)| (ordinary_bytes(k), ordinary_bytes(v))), out),
            _ => self.0.write(tags, out),
        }
    }

    fn decode(input: &mut Decoder) -> Option<Map<K, V>> {
        let entries = List::<(K, V)>::decode(input)?;
        Some(if input.may_be_unsorted { Map::from(Vec::from_iter(entries.iter().cloned())) } else { Map(entries) })
    }

    fn write_json(&self, out: &mut Vec<u8>) {
        if !K::IS_TEXT {
            return self.0.write_json(out);
        }
        let start = out.len();
        for (key, value) in self.iter() {
            out.push(b',');
            key.write_json(out);
            out.push(b':');
            value.write_json(out);
        }
        close(out, start, *b"{}");
    }
}

fn ordinary_bytes(value: &impl Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    value.write(Tags::None, &mut bytes);
    bytes
}

/// Writes entries that have lost their `?` fields as a version without those would have them: sorted, and each key once.
#[cold]
fn write_sorted(entries: impl Iterator<Item = (Vec<u8>, Vec<u8>)>, out: &mut Vec<u8>) {
    let mut entries = Vec::from_iter(entries);
    entries.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| b.1.cmp(&a.1)));
    entries.dedup_by(|a, b| a.0 == b.0);
    for (key, value) in entries {
        true.encode(out);
        out.extend(key.into_iter().chain(value));
    }
    false.encode(out);
}
