//! `?` fields on both sides of an enum, as read by versions that lack some of them, and as formats 20 and 21 wrote them.

use becalm_data::{Decoder, Encoder, FactPath, FactReader, Text, Value, record, variants};
use becalm_node::Facts;

/// Declares a version of `Payment { method: Method, … }`, whose `Method` has a `Card { last4: Int, … }`.
macro_rules! version {
    ($name:ident, [$($holder:ident: $inner:ty)?], [$($extra:ident: $outer:ty)?]) => {
        mod $name {
            use super::*;

            #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
            pub struct Card { pub last4: i64, $(pub $holder: Option<$inner>)? }
            record!(Card { last4: "last4" $(; 0 $holder: "holder")? });

            #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
            pub enum Method { Cash, Card(Card) }
            variants!(Method { 0 Cash: "cash", 1 Card(it): "card" });

            #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
            pub struct Payment { pub method: Method, $(pub $extra: Option<$outer>)? }
            record!(Payment { method: "method" $(; 0 $extra: "extra")? });
        }
    };
}

version!(neither, [], []);
version!(only_inner, [holder: Text], []);
version!(only_outer, [], [extra: i64]);
version!(both, [holder: Text], [extra: i64]);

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
    }
}

/// Rules have derived facts, and workflows have taken their ways, from the value without the field.
#[test]
fn a_field_that_format_21_hid_stays_hidden_and_does_not_keep_a_greater_value_out_of_a_maximum() {
    use only_outer::{Card, Method, Payment};
    let payment = |extra| Payment { method: Method::Card(Card { last4: 1 }), extra };
    let mut facts = Facts::one(&[], &[9, 9, 0xFF, 0xFE, 0xFF, 13, 0, 10]);
    assert_eq!(FactReader::read(&facts, |facts| facts.max()), Some((payment(None), 2)));
    facts.merge(&FactPath::at(&0).max(&(payment(Some(5)), 3)).facts);
    assert_eq!(FactReader::read(&facts, |facts| facts.max()), Some((payment(Some(5)), 3)));
}
