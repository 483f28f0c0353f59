//! A number that is stored never goes to something else, whatever the operator accepts.

use becalm_edits::Terms;

use crate::{edited, refusals};

fn any_consent() -> Terms<'static> {
    Terms { accepts_repeats: true, accepts_expiry: true, is_at_once: true, ..Terms::default() }
}

fn credits(identities: &[(&str, &str)]) -> String {
    let request = |(name, identity): &(&str, &str)| {
        format!(
            "request {name}(user: Text, id: Int) = POST \"/{name}/{{user}}\"
             {name} |> once id at User[user] |> merge 1 into balance[user] by {identity} |> reply {{}}\n"
        )
    };
    let head =
        "enum Why { bought(Int), won(Int) }\nrole User by user: Text, replicas 3\nstate balance at User: Counter\n";
    head.to_owned() + &String::from_iter(identities.iter().map(request))
}

const ORDER: (&str, &str) = ("order", "{ order: id }");
const REFUND: (&str, &str) = ("refund", "{ refund: id }");
const GIFT: (&str, &str) = ("gift", "{ gift: id }");

#[test]
fn no_type_of_identity_is_stored_as_another_was() {
    for (before, after) in [
        (&[ORDER, REFUND][..], &[ORDER, REFUND, GIFT][..]),
        (&[GIFT, ORDER, REFUND], &[ORDER, REFUND]),
        (&[ORDER], &[GIFT]),
        (&[("order", "{ id, line: 1 }")], &[("order", "{ line: 1, id }")]),
        (&[("order", "{ year: 0, id }")], &[("order", "{ year: 0, id }"), GIFT]),
    ] {
        let gone = before.iter().filter(|old| after.iter().all(|new| new.0 != old.0));
        let retired = String::from_iter(gone.map(|it| format!("retired request {}\n", it.0)));
        let said = refusals(&credits(before), &(credits(after) + &retired), any_consent());
        assert!(said.contains("could be taken for a stored one"), "{before:?} to {after:?}: {said}");
    }
    let before = credits(&[("order", "bought(id)"), ("gift", "won(id)")]);
    let swapped = edited(&before, ("bought(Int), won(Int)", "won(Int), bought(Int)"));
    assert!(refusals(&before, &swapped, any_consent()).contains("could be taken for a stored one"));
    assert_eq!(refusals(&before, &edited(&before, ("won(Int)", "won(Int), lent(Int)")), Terms::default()), "");
}

#[test]
fn a_counter_may_gain_an_identity_that_no_stored_one_can_pass_for() {
    for (before, after) in [
        (&[ORDER][..], &[ORDER, GIFT][..]),
        (&[GIFT, ORDER], &[GIFT, ORDER, REFUND]),
        (&[GIFT, ORDER], &[GIFT, ("order", "{ purchase: id }")]),
    ] {
        assert_eq!(refusals(&credits(before), &credits(after), Terms::default()), "", "{before:?} to {after:?}");
    }
}

#[test]
fn no_once_is_given_the_answers_of_another() {
    let program = |params: &str, flow: String| {
        format!(
            "role Till by till: Text, replicas 3 state book at Till: Set<Text>
             request pay(till: Text, id: Int{params}) = POST \"/{{till}}\"\npay\n  |> {flow}"
        )
    };
    let once = |did: &str| {
        format!("once id at Till[till] ordered \"the first\" |> merge \"{did}\" into book[till] |> reply {{}}")
    };
    let either = |test: &str, first: &str, second: &str| {
        program(", back: Option<Bool>", format!("if {test} => {}\n  |> {}", once(first), once(second)))
    };
    let (one, two) = (program("", once("paid")), either("back == none", "paid", "refunded"));
    for (before, after) in [
        (&one, either("back == some(true)", "refunded", "paid")),
        (&one, either("id < 0", "refunded", "paid")),
        (&two, either("back != none", "refunded", "paid")),
    ] {
        assert!(refusals(before, &after, any_consent()).contains("the stored answers of another"), "{after}");
    }
    assert_eq!(refusals(&one, &two, Terms::default()), "");
    assert_eq!(refusals(&one, &either("id >= 0", "paid", "refunded"), any_consent()), "");
    assert_eq!(refusals(&one, &either("id >= 0", "paid", "paid"), any_consent()), "");
    assert_eq!(refusals(&two, &either("back == none", "sold", "returned"), Terms::default()), "");
}
