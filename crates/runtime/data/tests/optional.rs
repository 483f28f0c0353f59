//! `?` fields keep the order of values and the bytes of old ones, and a version that lacks them sees the image of a value.

use becalm_data::{FactPath, FactReader, List, Map, Set, Text, Value, record};
use becalm_node::Facts;

macro_rules! records {
    ($($name:ident { $($field:ident: $ty:ty),* $(; $index:literal $optional:ident: $inner:ty)* })*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
        struct $name { $($field: $ty,)* $($optional: Option<$inner>,)* }
        record!($name { $($field: ""),* $(; $index $optional: "")* });
    )*};
}

records! {
    Nothing {}
    OldInner { n: i64 }
    OldOuter { inner: Option<OldInner>, nothing: Nothing }
    Inner { n: i64; 0 tag: i64 }
    Outer { inner: Option<Inner>, nothing: Nothing; 0 note: Text; 1 more: Inner }
}

/// In ascending order. The greatest `Int` begins with the byte that a `?` field does.
fn values() -> Vec<Outer> {
    let inners =
        [0, i64::MAX].into_iter().flat_map(|n| [None, Some(-1), Some(i64::MAX)].map(|tag| Some(Inner { n, tag })));
    let (inners, mut all) = (Vec::from_iter([None].into_iter().chain(inners)), Vec::new());
    for inner in &inners {
        for note in [None, Some(""), Some("\0"), Some("a")] {
            let outer = |more: &Option<Inner>| Outer {
                inner: inner.clone(),
                nothing: Nothing {},
                note: note.map(Text::from),
                more: more.clone(),
            };
            all.extend(inners.iter().map(outer));
        }
    }
    all
}

fn image(value: &Outer) -> OldOuter {
    OldOuter { inner: value.inner.as_ref().map(|inner| OldInner { n: inner.n }), nothing: Nothing {} }
}

#[test]
fn records_with_optional_fields_keep_their_order_and_come_back_whatever_follows_them() {
    let pairs =
        Vec::from_iter(values().into_iter().flat_map(|value| [i64::MIN, i64::MAX].map(|next| (value.clone(), next))));
    assert!(pairs.windows(2).all(|two| two[0] < two[1] && two[0].to_bytes() < two[1].to_bytes()));
    for pair in pairs {
        assert_eq!(<(Outer, i64)>::from_bytes(&pair.to_bytes()), pair);
        assert_eq!(<(OldOuter, i64)>::from_bytes(&pair.to_bytes()), (image(&pair.0), pair.1));
    }
}

#[test]
fn a_record_whose_optional_fields_are_none_has_the_bytes_that_it_had_without_them() {
    for old in values().iter().map(image) {
        assert_eq!(Outer::from_bytes(&old.to_bytes()).to_bytes(), old.to_bytes());
    }
}

#[test]
fn a_version_without_the_fields_sees_the_image_of_a_collection() {
    let (all, images) = (values(), Set::from_iter(values().iter().map(image)));
    assert!(Set::from_bytes(&Set::from(all.clone()).to_bytes()) == images);
    assert_eq!(List::<OldOuter>::from_bytes(&List::from(all.clone()).to_bytes()).count(), all.len() as i64);
    let writes = Vec::from_iter(all.iter().map(|value| FactPath::at(&0).element(value)));
    let facts = Facts::of(writes.iter().flat_map(|write| write.facts.iter()));
    assert!(FactReader::read(&facts, |facts| facts.set()) == images);
    assert!(FactReader::read(&facts, |facts| facts.set()) == Set::from(all));
}

#[test]
fn a_version_skips_the_lattice_fields_that_it_lacks_under_a_map() {
    let writes =
        [(1, 0), (1, 1), (2, 1), (3, 0)].map(|(key, field)| FactPath::at(&0).entry(&key).field(field).flag(true));
    let facts = Facts::of(writes.iter().flat_map(|write| write.facts.iter()));
    let read: Map<i64, bool> =
        FactReader::read(&facts, |facts| facts.map(|facts| facts.field(0, |facts| facts.flag())));
    assert!(read == Map::from(vec![(1, true), (2, false), (3, true)]));
}
