//! Whatever is packed comes back byte for byte.

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::Reply;
use crate::bytes::{decode, encode};
use crate::stored::frozen::hex;
use crate::stored::{Answer, Stamp};

const TEXT: &str = concat!(
    r#"{"id":"0f8fad5b-d9cb-469f-a165-70867728950e","parts":[{"id":"A-z_9","size":63,"sent":false},"#,
    r#"{"id":"é \"\\","size":64,"sent":true}],"none":null,"debt":-9223372036854775808,"":{}}"#
);

/// Stored answers depend on these bytes. Never record them again.
#[test]
fn the_packed_form_is_frozen() {
    let packed = pack(TEXT.as_bytes()).unwrap();
    assert_eq!(
        hex(&packed),
        concat!(
            "000b425203070f8fad5bd9cb469fa16570867728950e0b4599b2751c01008045a43ffe090b449c343aff0b449c7375",
            "050200800a07c3a9205c225c5c820840830602030b44177639040b448db37409808080808080808080010b40000202"
        )
    );
    assert_eq!(unpack(&packed).unwrap(), TEXT.as_bytes());
}

fn json() -> impl Strategy<Value = String> {
    let string = r#""([0-9a-f]{8}(-[0-9a-fA]{4}){3}-[0-9a-f]{12}|[a-zA-Z0-9_-]{0,70}|[ab]|([^"\\]|\\["\\n]){0,9})""#;
    let leaf = prop_oneof![string, "null|true|false|-?[1-9]?[0-9]", any::<i64>().prop_map(|it| it.to_string())];
    leaf.prop_recursive(3, 300, 90, move |value| {
        let field = (string, value.clone()).prop_map(|(name, value)| format!("{name}:{value}"));
        prop_oneof![
            vec(value, 0..5).prop_map(|items| format!("[{}]", items.join(","))),
            vec(field, 0..90).prop_map(|fields| format!("{{{}}}", fields.join(","))),
        ]
    })
}

proptest! {
    #[test]
    fn all_json_without_spaces_is_packed_and_comes_back_the_same(text in json()) {
        let packed = pack(text.as_bytes()).unwrap();
        assert!(is_packed(&packed));
        assert_eq!(unpack(&packed).unwrap(), text.as_bytes());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn any_other_text_comes_back_the_same_or_is_not_packed(text in r#"([\[\]{},,:"\\ 0-1.-]|"a"|"a":|null|tru){0,7}"#) {
        assert!(pack(text.as_bytes()).is_none_or(|packed| unpack(&packed).unwrap() == text.as_bytes()));
    }

    #[test]
    fn bytes_pass_for_packed_exactly_if_they_can_be_unpacked(
        bytes in vec(prop_oneof![0..13u8, 64..67u8, 128..130u8, any::<u8>()], 0..8),
    ) {
        assert_eq!(is_packed(&bytes), unpack(&bytes).is_some());
    }
}

#[test]
fn an_answer_is_stored_packed_only_if_that_is_shorter_and_reads_back_as_it_was_given() {
    for (body, shrinks) in [(TEXT, true), ("no JSON", false), ("", false), ("{}", false)] {
        let reply = || Reply { status: 200, body: body.as_bytes().into() };
        let stamp = Stamp::at(7 * crate::SECOND);
        for (answer, stamp) in
            [(Answer::Given(reply(), vec![]), None), (Answer::Stamped(stamp, reply(), vec![]), Some(stamp))]
        {
            let (plain, stored) = (encode(&answer), Answer::encode_given(stamp, &reply(), &[]));
            assert!(if shrinks { stored.len() < plain.len() } else { stored == plain });
            assert_eq!(encode(&decode::<Answer>(&stored)), plain);
            assert!(Answer::is_encoded(&stored) && Answer::stamp_if_given(&stored) == Some(stamp));
        }
    }
}
