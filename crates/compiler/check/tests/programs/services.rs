//! An answer that could hide an earlier attempt must say whether it counts for a call in doubt.

use crate::check;

fn service(answers: &str) -> String {
    format!(r#"service charge() = POST "https://pay.example/" {{ retry for 1 hours answer 200 paid: {{}} {answers} }}"#)
}

fn is_rejected(answers: &str) -> bool {
    let (program, checked) = check(&service(answers));
    checked.expect("a version that is only carried must still build");
    !becalm_check::errors_unless_deployed(&program).is_empty()
}

#[test]
fn every_answer_but_a_success_needs_a_word_on_doubt() {
    for status in [302, 400, 401, 402, 403, 404, 408, 409, 422, 425, 429, 500, 503] {
        let answer = format!("answer {status} refused: {{ code: Int }}");
        for rest in ["", "if it.code == 1", "unless { busy: Bool }"] {
            assert!(is_rejected(&format!("{answer} {rest}")), "{status} {rest}");
            assert!(!is_rejected(&format!(r#"{answer} {rest} when in doubt needs "Replayed: true""#)));
            assert!(!is_rejected(&format!(r#"{answer} {rest} when in doubt counts "it follows from the body""#)));
        }
    }
    assert!(!is_rejected("answer 202 refused: {}"));
}

#[test]
fn a_success_that_the_program_takes_for_a_refusal_needs_a_word_on_doubt() {
    const NO: &str = r#"error 402 "no" "No.""#;
    let is_rejected = |method: &str, answers: &str, steps: &str| {
        let (program, checked) = check(&format!(
            r#"service charge() = {method} "https://pay.example/" {{ retry for 1 hours answer 200 paid: {{ ok: Bool }} {answers} }}
            role Till by id: Text, replicas 3  state seats at Till: Bounded  state last at Till: Ordered<Bool> = false
            request buy(id: Text) = POST "/{{id}}"
            buy |> once id at Till[id] |> {steps}"#
        ));
        checked.expect("a version that is only carried must still build");
        !becalm_check::errors_unless_deployed(&program).is_empty()
    };
    let with_a_seat = format!(
        "take 1 from seats[id] as seat ordered \"first\" else short, busy, unavailable => {NO}\n |> call charge() as it"
    );
    for (other, steps) in [
        ("answer 202 busy: {}", "call charge() as it else busy => reply 0\n |> reply 1".into()),
        ("", format!("call charge() as it |> if not it.ok => {NO}\n |> reply 1")),
        ("", format!("call charge() as it |> let ok = it.ok |> if ok => reply 1\n |> {NO}")),
        ("", format!("{with_a_seat} |> if not it.ok => commit seat |> {NO}\n |> commit seat |> reply 1")),
        ("", format!("{with_a_seat} |> if not it.ok => release seat |> {NO}\n |> release seat |> reply 1")),
        ("", format!("call charge() as it |> if not it.ok => {NO}\n |> if id == \"\" => reply 1\n |> {NO}")),
        (
            "",
            format!("call charge() as it |> fold last[id] from before to ok = it.ok |> if not ok => {NO}\n |> reply 1"),
        ),
        ("", format!("{with_a_seat} |> if not it.ok => release seat |> reply 0\n |> commit seat |> reply 1")),
    ] {
        assert!(is_rejected("POST", other, &steps), "{steps}");
        assert!(!is_rejected("POST", &format!(r#"{other} when in doubt needs "Replayed: true""#), &steps), "{steps}");
        assert!(!is_rejected("GET", other, &steps), "{steps}");
    }
    for steps in ["if it.ok => reply 1\n |> reply 2".into(), format!("if id == \"\" => {NO}\n |> reply it.ok")] {
        assert!(!is_rejected("POST", "", &format!("call charge() as it |> {steps}")), "{steps}");
    }
}

#[test]
fn a_later_answer_needs_a_word_on_doubt_if_a_namesake_needs_a_header() {
    let wary = r#"answer 400 refused: {} when in doubt needs "Replayed: true""#;
    assert!(is_rejected(&format!("{wary} later answer 202 refused: {{}}")));
    assert!(!is_rejected(&format!("{wary} later answer 201 paid: {{}}")));
}

#[test]
fn an_answer_that_always_counts_needs_a_reason() {
    assert!(check(&service(r#"answer 400 refused: {} when in doubt counts " ""#)).1.is_err());
}
