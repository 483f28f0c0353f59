//! Which calls in flight a newer version's answers may end.

use becalm_edits::Terms;
use becalm_emit::{Passes, Source};

const TILL: &str = r#"
setting url: Text = "http://a"
role Till by id: Text, replicas 3
service charge(cents: Int) = POST "{url}/v1/charges" {
  header "Api-Version" "1"
  json { cents }
  retry for 23 hours
  answer 200 paid: {}
  answer 400 declined: {} when in doubt needs "Replayed: true"
}
request pay(id: Text) = PUT "/payments/{id}"
pay |> once id at Till[id] |> call charge(500) as receipt else declined => reply 0 |> reply 1
"#;

fn with_edit<T>((old, new): (&str, &str), judge: impl FnOnce(Source, Source) -> T) -> T {
    assert!(TILL.contains(old));
    with_texts([TILL.to_owned(), TILL.replacen(old, new, 1)], judge)
}

fn with_texts<T>(texts: [String; 2], judge: impl FnOnce(Source, Source) -> T) -> T {
    let programs = texts.each_ref().map(|text| becalm_resolve::resolve(text).unwrap());
    let checked = programs.each_ref().map(|program| becalm_check::check(program).unwrap());
    let source = |at: usize| Source {
        name: "till",
        text: &texts[at],
        program: &programs[at],
        checked: &checked[at],
        passes: Passes::ALL,
    };
    judge(source(0), source(1))
}

/// The code of the version before this edit, in a build that carries it, without its blanks.
fn carried(edit: (&str, &str)) -> String {
    with_edit(edit, carried_code)
}

fn carried_code(old: Source, new: Source) -> String {
    let files = becalm_emit::package(new, &[old], String::new()).files;
    files.into_iter().find(|it| it.0 == "src/earlier_1.rs").unwrap().1.replace(char::is_whitespace, "")
}

#[test]
fn answers_for_another_method_address_or_header_end_no_call_in_flight() {
    for edit in [("/v1/", "/v2/"), ("http://a", "http://b"), ("POST", "PUT"), (r#""1""#, r#""2""#)] {
        assert!(!carried(edit).contains("NewerAnswers"), "{edit:?}");
    }
    let code = carried(("paid: {}", "paid: {} answer 201 paid: {}"));
    assert!(code.contains("NewerAnswers") && code.contains("event.given_setting(&cx,"), "{code}");
}

const TWO_CALLS: &str = r#"
setting key: Secret
setting api: Text = "v1"
setting is_strict: Bool = false
role Till by id: Text, replicas 3
service charge(path: Text) = POST "http://a/api/{path}" {
  header "Key" key
  json { action: "sale" }
  retry for 23 hours
  answer 200 paid: { cents: Int } if it.cents > 0
}
service receipt() = POST "http://a/receipts" { retry for 1 hours answer 200 made: { is_paid: Bool } }
request pay(id: Text) = PUT "/payments/{id}"
pay |> once id at Till[id] |> call charge(api) as payment |> call receipt() as slip |> reply is_strict
"#;
const ANSWER: &str = "it.cents > 0";
const ADDED: &str = "answer 201 paid: { cents: Int }";

/// Whether an answer that is added to `old` together with this edit ends its calls, as the code and `changes` both say.
fn is_lent(old: &str, (from, to): (&str, &str)) -> bool {
    assert!(old.contains(from));
    let new = old.replace(ANSWER, &format!("{ANSWER} {ADDED}")).replacen(from, to, 1);
    with_texts([old.into(), new], |old, new| {
        let is_lent = carried_code(old, new).contains(r#"(&["paid"],"#);
        assert_eq!(becalm_edits::changes(&old.edition(), &new.edition()).concat().contains("also ends"), is_lent);
        is_lent
    })
}

#[test]
fn an_answer_is_lent_only_if_nothing_on_the_way_through_it_has_changed() {
    assert!(is_lent(TWO_CALLS, ("role", "request ping() = GET \"/ping\" ping |> reply {}\nrole")));
    let lent = [
        ("charge(api)", r#"charge("v2")"#),
        (r#""v1""#, r#""v2""#),
        (r#""Key""#, r#""Key-2""#),
        ("sale", "authorize"),
        ("is_paid: Bool }", "is_paid: Bool } if it.is_paid"),
        ("/receipts", "/captures"),
        ("as payment", "as payment |> let share = 1 / payment.cents"),
        ("false", "true"),
    ];
    assert_eq!(Vec::from_iter(lent.into_iter().filter(|&edit| is_lent(TWO_CALLS, edit))), []);
}

#[test]
fn a_new_parameter_or_optional_field_that_the_way_does_not_use_keeps_no_answer_from_being_lent() {
    let old = include_str!("../../../../examples/quillmart/quillmart.calm");
    let edits = [
        ("qty: Int(1..999) }", "qty: Int(1..999), note?: Text(1..200) }"),
        ("merge { id, sku, qty }", "merge { id, sku, qty, note: none }"),
        ("checkout(cart: Id,", "checkout(cart: Id, customer: Option<Id>,"),
    ];
    let new = edits.iter().fold(old.to_owned(), |text, (from, to)| text.replacen(from, to, 1));
    assert!(edits.iter().all(|(_, to)| new.contains(to)));
    assert!(with_texts([old.into(), new], carried_code).contains(r#"["declined","paid","unfinished"]"#));
}

#[test]
fn nothing_is_lent_to_a_call_whose_address_has_a_setting_that_its_event_lacks() {
    let hidden = TWO_CALLS.replace("pay |>", "pay |> let path = api |>").replace("charge(api)", "charge(path)");
    assert!(!is_lent(&hidden, ("", "")));
    assert!(is_lent(&hidden.replace("path = api", r#"path = "v1""#), ("", "")));
}

#[test]
fn nor_to_one_whose_body_or_later_test_has_such_a_setting() {
    let with_let = TWO_CALLS.replace("pay |>", "pay |> let strict = is_strict |> let kind = \"{strict}\" |>");
    let in_body =
        with_let.replace("/{path}", "/v1").replace(r#""sale""#, "path").replace("charge(api)", "charge(kind)");
    let in_test = with_let.replace("as payment", "as payment |> if strict => reply false");
    assert_eq!([in_body, in_test, with_let].map(|old| is_lent(&old, ("", ""))), [false, false, true]);
}

#[test]
fn a_later_answer_is_refused_if_it_would_end_calls_that_it_is_not_lent_to() {
    let later = TWO_CALLS.replace(ANSWER, &format!("{ANSWER} later {ADDED}"));
    let is_refused = |from: &str, to: &str| {
        with_texts([TWO_CALLS.into(), later.replacen(from, to, 1)], |old, new| {
            !becalm_edits::refusals(&old.edition(), &new.edition(), Terms::default()).is_empty()
        })
    };
    assert!(is_refused("v1", "v2") && is_refused("false", "true"));
    assert!(!is_refused("", "") && !is_refused("/api/", "/api2/"));
}

#[test]
fn an_answer_ends_no_call_in_flight_if_the_steps_after_it_have_changed() {
    for (edit, lent) in [
        (("|> reply 1", r#"|> if id == "" => reply 2 |> reply 1"#), r#"(&["declined"],"#),
        (("reply 1", "reply 202 1"), r#"(&["declined"],"#),
        (("reply 0", "reply 2"), r#"(&["paid"],"#),
        (("23 hours", "22 hours"), r#"(&["declined","paid"],"#),
    ] {
        assert!(carried(edit).contains(lent), "{edit:?}");
    }
}

#[test]
fn another_request_that_ends_alike_lends_no_answer() {
    let old = format!(
        r#"{TILL}request tip(id: Text) = PUT "/tips/{{id}}"
tip |> once id at Till[id] |> call charge(100) as receipt else declined => reply 0 |> reply 1
"#
    );
    let tested = old.replacen("|> reply 1", r#"|> if id == "" => reply 2 |> reply 1"#, 1);
    let hurried = tested.replace("23 hours", "22 hours");
    assert!(with_texts([old, tested.clone()], carried_code).contains(r#"(&["declined"],"#));
    assert!(with_texts([tested, hurried], carried_code).contains(r#"(&["declined","paid"],"#));
}

#[test]
fn a_version_that_no_longer_makes_the_call_lends_no_answer() {
    assert!(!carried(("|> call charge(500) as receipt else declined => reply 0 ", "")).contains("NewerAnswers"));
}

#[test]
fn an_added_answer_must_be_as_wary_as_its_namesakes() {
    let is_refused = |added: &str| {
        with_edit(("paid: {}", &format!("paid: {{}} answer {added}")), |old, new| {
            !becalm_edits::refusals(&old.edition(), &new.edition(), Terms::default()).is_empty()
        })
    };
    assert!(is_refused("402 declined: {}") && is_refused("202 declined: {}"));
    assert!(!is_refused(r#"402 declined: {} when in doubt needs "Replayed: true""#));
    assert!(!is_refused(r#"402 declined: {} when in doubt counts "it is saved""#));
    assert!(!is_refused("201 paid: {}"));
}

#[test]
fn saying_that_an_answer_counts_changes_no_workflows_version() {
    with_edit(("paid: {}", r#"paid: {} when in doubt counts "it is saved""#), |old, new| {
        assert_eq!(becalm_emit::workflow_versions(old.program), becalm_emit::workflow_versions(new.program));
    });
}

#[test]
fn only_a_route_that_had_no_fields_takes_any_body_after_an_edit() {
    let till = TILL.replace("Till[id]", r#"Till[id] ordered "the first counts""#);
    let takes_any_body = |fields: [&str; 2]| {
        with_texts(fields.map(|it| till.replace("pay(id: Text", &format!("pay(id: Text{it}"))), |old, new| {
            let files = becalm_emit::package(new, &[old], String::new()).files;
            files.iter().any(|(path, code)| path == "src/gateway.rs" && code.contains("takes_any_body: true"))
        })
    };
    assert!(takes_any_body(["", ", note: Option<Text>"]));
    assert!(!takes_any_body([", tip: Option<Int>", ", tip: Option<Int>, note: Option<Text>"]));
}
