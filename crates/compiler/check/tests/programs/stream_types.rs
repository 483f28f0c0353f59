//! For each property of a stream's type, one step that is accepted or rejected according to that property alone.

use crate::{accept, programs, reject, with_prelude};

/// The source must be accepted with the left side of each `«left¦right»`, and rejected with the right side.
fn contrast(source: &str) -> String {
    let with_side = |side| -> String {
        source.split(['«', '»']).map(|piece| piece.split('¦').nth(side).unwrap_or(piece)).collect()
    };
    accept(&with_side(0));
    reject(&with_side(1))
}

programs! { contrast;
    location_decides_what_may_be_sealed: r#"
        go
          |> once n at Desk[«key¦id»] ordered "the first body counts"
          |> seal basket[key] as items ordered "one side" else sealed, busy, unavailable => reply 0
          |> commit items with 1
          |> reply 1"#

    order_decides_whether_a_fold_is_marked: r#"
        go
          |> once «key¦id» at Desk[key] ordered "the first body counts"
          |> merge id into names[id]
          |> first id into winner[key] as won
          |> reply won"#
    order_holds_only_for_its_own_key: r#"
        go |> once 0 at Desk[key] ordered "the first body counts" |> first id into winner[«key¦id»] as won |> reply won"#
    order_is_lost_where_two_streams_meet: r#"
        request also(key: Text) = POST "/also/{key}"
        go |> once key at Desk[key] ordered "the first body counts" |> first id into winner[key] as won |> reply won
        also |> once key at Desk[key] |> «let won = key¦last key into winner[key] as won ordered "any"» |> reply won"#
    order_needs_a_key_that_tells_the_identity: r#"
        go
          |> once n at Desk["at {«n¦n / 2»}"] ordered "the first body counts"
          |> first id into winner["at {«n¦n / 2»}"] as won
          |> reply won"#

    duplication_decides_what_may_be_called: r#"
        go
          |> «once id at Desk[key] ordered "the first body counts"¦merge id into names[key]»
          |> call pay(n) as payment else declined => error 402 "declined" "No."
          |> reply payment"#
    duplication_decides_whether_a_once_is_marked: r#"
        go |> let body = { n, ids } |> once id, «body¦n» at Desk[key] |> reply count(ids)"#
    duplication_is_not_told_by_what_is_computed_from_a_parameter: r#"
        go |> once id, n, «ids¦count(ids)» at Desk[key] |> reply sum(ids)"#

    boundedness_decides_what_may_be_merged: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> seal basket[key] as items ordered "one side" else sealed, busy, unavailable => reply 0
          |> «commit items with 1¦release items»
          |> merge item into basket[id] for item in items else sealed => error 409 "sealed" "Too late."
          |> reply 1"#
}

// Three steps race with other streams, and so need their marks even if their own stream is in order.
programs! { reject;
    seal_take_and_read_on_an_ordered_stream: r#"
        go
          |> once key at Desk[key] ordered "the first body counts"
          |> read log[key] as lines
          |> seal basket[key] as items else sealed, busy, unavailable => reply 0
          |> take 1 from units[key] as held else short, busy, unavailable => release items |> reply 0
          |> commit held, items with 1
          |> reply 1"#
}

/// A `close` of a set of `{ part, data }` by this identity.
fn close_by(identity: &str, mark_and_arm: &str) -> String {
    format!("go |> close upload[key].parts by it => {identity} expecting [] as all {mark_and_arm} |> reply count(all)")
}

const ARM: &str = r#"else conflict => error 409 "conflict" "Two versions.""#;

#[test]
fn a_close_by_the_whole_element_needs_no_mark_and_no_arm() {
    accept("go |> close numbers[key] by it => it expecting ids as all |> reply count(all)");
    for identity in ["it", "some(it)", "[it]", "{ a: it, b: n }", r#"{ a: it.data, b: "part {it.part}." }"#] {
        accept(&close_by(identity, ""));
        accept(&close_by(identity, &format!("ordered \"just in case\" {ARM}")));
    }
}

#[test]
fn a_close_by_less_than_the_element_needs_both() {
    let identities = [
        "it.part",
        "n",
        "{ a: it.part, b: it.part }",
        "{ a: it.data, b: it.part / 2 }",
        "{ ..it, part: 0 }",
        r#""{it.part}{it.data}""#,
        "if n > 0 then it else { part: 0, data: id }",
        "[it for other in ids]",
    ];
    for identity in identities {
        assert!(reject(&close_by(identity, ARM)).contains("`close` depends on arrival order"), "{identity}");
        let errors = becalm_resolve::resolve(&with_prelude(&close_by(identity, "ordered \"a race\""))).unwrap_err();
        assert_eq!(errors[0].title, "this step has no arm for `conflict`", "{identity}");
    }
}
