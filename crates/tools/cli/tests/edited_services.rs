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
    let code = carried(("{ cents }", "{ cents, tip: 0 }"));
    assert!(code.contains("NewerAnswers") && code.contains("has_moved:url.as_bytes()!="), "{code}");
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
