//! A user is never given another's stored answer.

use crate::{accept, programs, reject};

programs! { accept;
    token_whose_user_is_in_the_key_or_the_identity: r#"
        setting keys: Secret
        token User signed by keys from "issuer" for "audience"
        request mine(user: Text from "sub", id: Text, is_admin: Bool from "admin") = POST "/mine" bearer User
        mine |> if is_admin => once id at Desk[user] ordered "the first counts" |> reply 0
             |> let both = { user, id }
             |> once both at Desk[id] ordered "the first counts"
             |> reply 1
        go |> reply {}"#
}

programs! { reject;
    token_whose_user_is_left_out_of_a_once_or_only_partly_in_it: r#"
        setting keys: Secret
        token User signed by keys from "issuer" for "audience"
        request mine(user: Text from "sub", id: Text) = POST "/mine" bearer User
        request any(mail: Text from "email") = POST "/any" bearer User
        mine |> once "{user}{id}" at Desk[id] ordered "the first counts" |> reply user
        any |> once mail at Desk[mail] |> reply mail
        go |> reply {}"#
}

/// The titles of the errors that keep a request with these steps from being deployed.
fn errors_with_a_plan(mark: &str, steps: &str) -> String {
    let (program, checked) = crate::check(&format!(
        r#"setting keys: Secret  token User signed by keys from "them" for "us"
        role Desk by user: Text, replicas 3  state points at Desk: Counter  state notes at Desk: Set<Text>
        request go(user: Text from "sub", plan: Text from "plan" {mark}, id: Text) = POST "/" bearer User
        go |> {steps} |> reply {{}}"#
    ));
    checked.expect("a version that has served still builds");
    String::from_iter(becalm_check::errors_unless_deployed(&program).into_iter().map(|error| error.title))
}

#[test]
fn a_claim_that_a_newer_token_may_change_decides_nothing_about_a_repeat_unless_it_is_marked() {
    let (once, gold) = (r#"at Desk[user] ordered "the first counts""#, r#"if plan != "gold" => error 403 "no" "No.""#);
    for steps in [
        format!("once id, plan {once}"),
        format!("read notes[plan] as all until id in all |> once id {once}"),
        format!("read notes[user] as all until plan in all |> once id {once}"),
        format!("{gold} |> once id {once}"),
        format!("{gold} |> merge 1 into points[user] by id"),
        "let amount = count(plan) |> merge amount into points[user] by id".into(),
        "merge id into notes[plan]".into(),
        r#"if plan == "gold" => merge "gold" into notes[user] |> reply {} |> merge "basic" into notes[user]"#.into(),
    ] {
        assert_ne!(errors_with_a_plan("", &steps), "", "{steps}");
        assert_eq!(errors_with_a_plan(r#"ordered "it never changes""#, &steps), "", "{steps}");
    }
    for steps in [
        format!("once id {once} |> {gold} |> merge count(plan) into points[user] by id"),
        format!("{gold} |> merge id into notes[user]"),
        format!("read notes[user] as all until id in all |> once id {once}"),
        "read notes[plan] as all until id in all |> merge id into notes[user]".into(),
    ] {
        assert_eq!(errors_with_a_plan("", &steps), "", "{steps}");
    }
}

#[test]
fn nor_does_it_keep_a_repeat_from_its_answer_by_a_runtime_error() {
    let (once, count) = (r#"once id at Desk[user] ordered "the first counts""#, "merge 1 into points[user] by id");
    for step in ["let share = 100 / count(plan)", r#"let share = if plan == "gold" then 100 / count(id) else 0"#] {
        for steps in [format!("{step} |> {once}"), format!("{step} |> {count}")] {
            assert!(errors_with_a_plan("", &steps).contains("from its answer"), "{steps}");
            assert_eq!(errors_with_a_plan(r#"ordered "it never changes""#, &steps), "", "{steps}");
        }
        for steps in [format!("{once} |> {step}"), format!("{step} |> merge id into notes[user]")] {
            assert_eq!(errors_with_a_plan("", &steps), "", "{steps}");
        }
    }
    for step in ["let n = count(plan) |> let share = 100 / (n + 1)", "let share = count(plan) / count(id)"] {
        assert_eq!(errors_with_a_plan("", &format!("{step} |> {once}")), "", "{step}");
    }
}
