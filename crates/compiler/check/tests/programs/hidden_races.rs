//! Races that a `late` arm or the guard of a merge must not hide.

use crate::check;

const POLL: &str = r#"role Poll by poll: Text, replicas 3
    state voters at Poll: Set<Text>
    state absent at Poll: Set<Text>
    state votes at Poll: Counter sealed with Int
    state totals at Poll: Counter sealed with Int
    request go(poll: Text, user: Text, ids: Set<Text>, cents: Int) = POST "/{poll}"
    "#;

#[test]
fn a_late_arm_may_not_merge_into_the_state_that_fell_short() {
    let titles = |wait: &str, state: &str, rule: &str| {
        let (program, checked) = check(&format!(
            r#"{POLL}{rule}
            go |> once user at Poll[poll] ordered "the first body counts"
              |> {wait} within 1 seconds ordered "a voter may come at any time"
                   else late => merge user into {state}[poll] |> reply "first"
              |> reply "second""#
        ));
        checked.expect("a version that has served still builds");
        String::from_iter(becalm_check::errors_unless_deployed(&program).into_iter().map(|error| error.title))
    };
    for wait in
        ["read voters[poll] as all until count(all) >= 1", "close voters[poll] by voter => voter expecting ids as all"]
    {
        assert_eq!(titles(wait, "voters", ""), "check-then-act on merged state", "{wait}");
        let rule = "watch absent[p] as all |> each one in all |> merge one into voters[p]";
        assert_eq!(titles(wait, "absent", rule), "check-then-act on merged state", "{wait}");
        assert_eq!(titles(wait, "absent", ""), "", "{wait}");
    }
}

#[test]
fn the_guard_of_a_merge_says_nothing_about_later_steps() {
    let closed = r#"else sealed => error 409 "closed" "It is closed.""#;
    let bound = format!(
        "read voters[poll] as all |> merge cents into totals[poll] by id for id in ids if cents > 0 {closed}
           |> reply so far count(all) * cents"
    );
    let final_answer = format!(
        "read votes[poll] as n
           else sealed => merge n into totals[poll] by id for id in ids if n > 0 {closed} |> reply n == 0
           |> let name = poll |> reply n == 0"
    );
    for steps in [bound, final_answer] {
        assert!(check(&format!("{POLL}go |> {steps}")).1.is_err(), "{steps}");
    }
}
