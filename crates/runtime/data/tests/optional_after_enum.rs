//! `?` fields on both sides of an enum, as read by versions that lack some of them, and as formats 20 and 21 wrote them.

use becalm_data::{Decoder, Encoder, Text, Value, record, variants};

/// Declares a version of `Payment { method: Method, … }`, whose `Method` has a `Card { last4: Int, … }`.
macro_rules! version {
    ($name:ident, $unknown:ident, [$($holder:ident: $inner:ty)?], [$($extra:ident: $outer:ty)?]) => {
        mod $name {
            use super::*;

            #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
            pub struct Card { pub last4: i64, $(pub $holder: Option<$inner>)? }
            record!(Card { last4: "last4" $(; 0 $holder: "holder")? });

            #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
            pub enum Method { Cash, Card(Card) }
            variants!(Method { 0 Cash: "cash", 1 Card(it): "card" }, $unknown);

            #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
            pub struct Payment { pub method: Method, $(pub $extra: Option<$outer>)? }
            record!(Payment { method: "method" $(; 0 $extra: "extra")? });
        }
    };
}

version!(neither, MayBeNewer, [], []);
version!(only_inner, IsOuter, [holder: Text], []);
version!(only_outer, MayBeNewer, [], [extra: i64]);
version!(newest_outer, IsOuter, [], [extra: i64]);
version!(carried_both, MayBeNewer, [holder: Text], [extra: i64]);
version!(both, IsOuter, [holder: Text], [extra: i64]);

fn payment(holder: Option<&str>, extra: Option<i64>) -> both::Payment {
    both::Payment { method: both::Method::Card(both::Card { last4: 1, holder: holder.map(Text::from) }), extra }
}

fn json(value: &impl Value) -> String {
    let mut json = Vec::new();
    value.write_json(&mut json);
    String::from_utf8(json).unwrap()
}

/// What a version sees of the payment at the start of `input`. The greatest `Int` follows it, and begins as a tag does.
fn seen<T: Value>(mut input: Decoder) -> String {
    let (value, next): (T, i64) = input.take();
    assert_eq!(next, i64::MAX);
    json(&value)
}

#[test]
fn a_version_sees_exactly_the_fields_that_it_has() {
    for (holder, extra) in [(None, None), (Some("\n"), None), (None, Some(5)), (Some("ann"), Some(5))] {
        let bytes = (payment(holder, extra), i64::MAX).to_bytes();
        assert_eq!(seen::<neither::Payment>(Decoder::new(&bytes)), json(&payment(None, None)));
        assert_eq!(seen::<only_inner::Payment>(Decoder::new(&bytes)), json(&payment(holder, None)));
        assert_eq!(seen::<only_outer::Payment>(Decoder::new(&bytes)), json(&payment(None, extra)));
        assert_eq!(seen::<both::Payment>(Decoder::new(&bytes)), json(&payment(holder, extra)));
    }
}

/// The bytes of 256 and 512 end as a text does, but the first has a bad escape and the second is not UTF-8.
#[test]
fn a_short_tag_on_a_value_of_another_type_is_that_of_the_outer_field() {
    for value in [5, 256, 512].map(|extra| payment(None, Some(extra))) {
        let bytes = Encoder::of_identity().put(&value).put(&i64::MAX).finish();
        assert_eq!(seen::<both::Payment>(Decoder::new(&bytes)), json(&value));
        assert_eq!(seen::<both::Payment>(Decoder::of_event(&bytes)), json(&value));
        assert_eq!(seen::<carried_both::Payment>(Decoder::new(&bytes)), json(&value));
    }
}

#[test]
fn a_field_that_format_21_hid_comes_back_in_a_state_but_not_in_a_workflow_that_has_begun() {
    let bytes = [&[9, 9, 0xFF, 0xFE, 0xFF, 13, 0], &i64::MAX.to_bytes()[..]].concat();
    assert_eq!(seen::<newest_outer::Payment>(Decoder::new(&bytes)), json(&payment(None, Some(5))));
    assert_eq!(seen::<newest_outer::Payment>(Decoder::of_event(&bytes)), json(&payment(None, None)));
}
