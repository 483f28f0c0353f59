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

#[test]
fn a_negative_amount_may_not_tell_what_has_arrived() {
    let is_rejected = |pledge: &str, steps: &str| {
        let (program, _) = check(&format!(
            r#"role Fund by id: Text, replicas 3
            state pledges at Fund: Set<{{ id: Text, cents: Int(0..99), change: Int }}>  state sums at Fund: Counter
            fn twice(n: Int) -> Int = 2 * n
            request pledge(id: Text, any: Int, ranged: Int(0..99)) = POST "/pledge"
            request total(id: Text, ids: Set<Text>, any: Int, ranged: Int(0..99)) = POST "/total"
            pledge |> {pledge} into pledges[id] |> reply {{}}
            total |> read pledges[id] as all |> {steps} |> reply {{}}"#
        ));
        !becalm_check::errors_unless_deployed(&program).is_empty()
    };
    let [ranged, any] = ["ranged", "any"].map(|it| format!("merge {{ id, cents: {it}, change: any }}"));
    let each = |amount: &str| format!("merge {amount} into sums[id] by it.id for it in all");
    let gated = |amount: &str| format!("merge {amount} into sums[id] by id if count(all) > 2");
    let refuse = |test: &str| format!(r#"if {test} => error 400 "no" "No." |> "#);
    for steps in
        [each("it.change"), gated("any"), gated("ranged - 1"), gated("twice(any)"), refuse("any > 0") + &gated("any")]
    {
        assert!(is_rejected(&ranged, &steps), "{steps}");
    }
    assert!(is_rejected(&any, &each("it.cents")), "a stored number need not keep to its range");
    assert!(!is_rejected(&(refuse("any < 0") + &any), &each("it.cents")));
    for steps in [
        each("it.change") + " if it.change >= 0",
        each("twice(it.cents) * ranged + 1"),
        each("if it.change > 0 then it.change else 0"),
        refuse("any < 0") + &gated("any"),
        "read pledges[k] for k in ids as many |> merge it.cents into sums[id] by it.id for k, own in many for it in own".into(),
        "merge any into sums[id] by k for k in ids".into(),
    ] {
        assert!(!is_rejected(&ranged, &steps), "{steps}");
    }
}

#[test]
fn no_identity_has_two_fields_that_are_stored_alike() {
    let is_rejected = |card: &str, payment: &str, step: &str| {
        let (program, _) = check(&format!(
            r#"role Shop by id: Text, replicas 3  state sales at Shop: Counter
            enum Method {{ cash, card({{ last4: Int{card} }}) }}
            request pay(id: Text, payment: {{ method: Method{payment} }}) = POST "/pay"
            pay |> {step} |> reply {{}}"#
        ));
        !becalm_check::errors_unless_deployed(&program).is_empty()
    };
    let (holder, payer) = (", holder?: Text", ", payer?: Text");
    for step in ["once payment at Shop[id]", "merge 1 into sales[id] by payment"] {
        assert!(is_rejected(holder, payer, step), "{step}");
        assert!(!is_rejected("", payer, step) && !is_rejected(holder, "", step), "{step}");
        assert!(!is_rejected(holder, payer, &step.replace("payment", "{ how: payment.method, who: payment.payer }")));
    }
}

/// The titles of the further errors of a workflow that takes these steps between a racy read and a merge into the same state.
fn errors_between_a_read_and_a_merge(steps: &str) -> String {
    let (program, checked) = check(&format!(
        r#"role Seat by seat: Text, replicas 3  state sitting at Seat: Set<Text>  state closed at Seat: Flag
        fn share(a: Int, b: Int) -> Int = a / b
        request ask(seat: Text, user: Text, cents: Int(1..9), change: Int(-9..9)) = PUT "/{{seat}}/{{user}}"
        ask |> once user, cents, change at Seat[seat] |> read sitting[seat] as users ordered "one moment" |> early reply 202 {{}}
            |> {steps} |> merge user into sitting[seat] |> done"#
    ));
    checked.expect("a version that has served still builds");
    String::from_iter(becalm_check::errors_unless_deployed(&program).into_iter().map(|error| error.title))
}

#[test]
fn a_racy_read_may_not_delay_or_stop_a_merge_into_its_own_state() {
    let unless = r#"unless closed[seat] ordered "either way" else => done"#;
    for steps in [
        format!("wait count(users) hours {unless}"),
        format!("let hours_each = 2 * count(users) |> wait hours_each hours {unless}"),
        "let n = 1 / (1 - count(users))".into(),
        "let n = share(1, count(users))".into(),
        "let n = 100 / (count(users) + change)".into(),
    ] {
        assert_eq!(errors_between_a_read_and_a_merge(&steps), "check-then-act on merged state", "{steps}");
    }
    for steps in [
        format!("wait count(user) hours {unless}"),
        "let n = count(users) + 1".into(),
        "let n = 100 / (count(users) + 1)".into(),
        "let n = 100 * cents / (count(users) + cents)".into(),
        "let n = if count(users) == 0 then 0 else 100 / count(users)".into(),
    ] {
        assert_eq!(errors_between_a_read_and_a_merge(&steps), "", "{steps}");
    }
}
