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
fn a_later_answer_needs_a_word_on_doubt_if_a_namesake_needs_a_header() {
    let wary = r#"answer 400 refused: {} when in doubt needs "Replayed: true""#;
    assert!(is_rejected(&format!("{wary} later answer 202 refused: {{}}")));
    assert!(!is_rejected(&format!("{wary} later answer 201 paid: {{}}")));
}

#[test]
fn an_answer_that_always_counts_needs_a_reason() {
    assert!(check(&service(r#"answer 400 refused: {} when in doubt counts " ""#)).1.is_err());
}
