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

/// The titles of the errors that keep a request with these steps from being deployed.
fn further_errors(steps: &str) -> String {
    let (program, checked) = check(&format!("{POLL}fn share(a: Int, b: Int) -> Int = a / b\ngo |> {steps}"));
    checked.expect("a version that has served still builds");
    String::from_iter(becalm_check::errors_unless_deployed(&program).into_iter().map(|error| error.title))
}

#[test]
fn a_runtime_error_may_not_tell_what_has_arrived() {
    for step in [
        "let fee = 1000 / (cents - count(all))",
        "let fee = 1000 % count(all)",
        "let left = 3 - count(all) |> let fee = share(1000, left)",
        "let fees = [1000 / count(one) for one in all]",
        "let fee = if user in all then 1 / cents else 0",
        "let fee = count(all) > 2 and 1 / cents > 0",
        "let most = 9223372036854775806 |> let fee = most + count(all)",
        "merge \"{1 / cents}\" into absent[poll] for one in all",
        "read absent[poll] as away until (let fee = 1 / count(away); count(away) >= 1)",
        "close absent[poll] by one => { one, n: 1 / count(one) } expecting [] as away",
    ] {
        for rest in ["merge user into voters[poll] |> reply so far all", "reply {}"] {
            let errors = further_errors(&format!("read voters[poll] as all |> {step} |> {rest}"));
            assert_eq!(errors, "a runtime error can depend on arrival order", "{step}");
        }
    }
}

#[test]
fn arithmetic_that_arrival_cannot_make_fail_needs_no_mark() {
    for steps in [
        "let fee = count(all) / cents + 1000 / cents |> reply {}",
        "let fee = 100 * cents * sum([count(one) * cents for one in all]) |> reply {}",
        "let fee = 1000 / (count(all) + 1) |> reply {}",
        "let fee = if count(all) == 0 then 0 else 1000 / count(all) |> reply {}",
        "let fees = [1000 / count(one) for one in all if count(one) > 0] |> reply {}",
        "let fees = [share(count(one), 2) for one in all if cents != 0 and 9 / cents > 1] |> reply {}",
        "reply so far [1000 / count(one) for one in all]",
    ] {
        assert_eq!(further_errors(&format!("read voters[poll] as all |> {steps}")), "", "{steps}");
    }
    assert_eq!(further_errors(r#"read voters[poll] as all ordered "an estimate" |> reply 1 / count(all)"#), "");
}
