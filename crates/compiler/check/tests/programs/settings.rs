//! Settings that a retry may find changed.

use crate::check;

#[test]
fn a_setting_that_a_retry_may_find_changed_is_rejected_unless_it_follows_the_once() {
    let titles = |steps: &str| {
        let (program, checked) = check(&format!(
            r#"setting rate: Int = 1
            role Till by id: Text, replicas 3
            state rates at Till: Set<Int>
            state sales at Till: Counter
            fn scaled(n: Int) -> Int = n - rate
            request go(id: Text) = POST "/{{id}}"
            go |> {steps} |> reply 1"#
        ));
        checked.expect("it has no other error");
        String::from_iter(becalm_check::unmarked_settings(&program).into_iter().map(|error| error.title))
    };
    let (once, switch) = ("once id at Till[id]", r#"if rate == 0 => error 403 "closed" "It is closed.""#);
    for stores in ["merge rate into rates[id]", "let n = scaled(2) |> merge n into rates[id]"] {
        assert!(titles(stores).contains("a second fact"), "{stores}");
        assert_eq!(titles(&format!("{once} |> {stores}")), "");
    }
    for effect in [once, "merge 1 into rates[id]", "merge 1 into sales[id] by id"] {
        assert!(titles(&format!("{switch} |> {effect}")).contains("could refuse"), "{effect}");
    }
    assert!(titles(&format!("merge 1 into rates[id] |> {switch}")).contains("could refuse"));
    for harmless in
        [switch.into(), format!("{once} |> {switch} |> merge 1 into rates[id]"), format!("let n = rate |> {once}")]
    {
        assert_eq!(titles(&harmless), "", "{harmless}");
    }
}

const MARK: &str = r#"ordered "it changes only while the till is shut""#;

fn till(marks: [&str; 2], merge: &str) -> String {
    let [price, fee] = marks;
    format!(
        r#"setting price: Int = 1 {price}
        setting fee: Int {fee}
        role Till by id: Text, replicas 3
        state sales at Till: Set<Int>
        state total at Till: Counter
        fn gross(n: Int) -> Int = n * price + fee
        request sell(id: Text) = POST "/{{id}}"
        sell |> merge {merge} |> reply 1"#
    )
}

#[test]
fn a_setting_is_not_merged_into_a_set_before_once_without_a_mark_of_its_own() {
    for merge in ["price + fee into sales[id]", "gross(2) into sales[id]"] {
        let errors = |marks| becalm_check::unmarked_settings(&check(&till(marks, merge)).0).len();
        assert_eq!([["", ""], [MARK, ""], ["", MARK], [MARK, MARK]].map(errors), [1, 1, 1, 0], "{merge}");
    }
}

#[test]
fn a_settings_mark_needs_a_reason_and_does_not_let_it_decide_what_is_counted() {
    assert!(check(&till([MARK, MARK], "price into sales[id]")).1.is_ok());
    assert!(check(&till([r#"ordered """#, MARK], "price into sales[id]")).1.is_err());
    assert!(check(&till([MARK, MARK], "price into total[id] by id")).1.is_err());
}

/// The titles of the errors that keep a request with these steps from being deployed.
fn errors_with_a_size(declaration: &str, steps: &str) -> String {
    let (program, checked) = check(&format!(
        r#"setting size: {declaration}
        role Till by id: Text, replicas 3
        state sales at Till: Set<Int>
        state total at Till: Counter
        fn share(n: Int) -> Int = n / size
        request go(id: Text, cents: Int) = POST "/{{id}}"
        go |> {steps} |> reply 1"#
    ));
    checked.expect("it has no other error");
    assert_eq!(becalm_check::unmarked_settings(&program), [], "a version that has served still builds");
    String::from_iter(becalm_check::errors_unless_deployed(&program).into_iter().map(|error| error.title))
}

const ONCE: &str = r#"once id at Till[id] ordered "the first counts""#;
const COUNT: &str = "merge 1 into total[id] by id";
const STORE: &str = "merge 1 into sales[id]";

#[test]
fn a_setting_does_not_keep_a_repeat_from_its_answer_by_a_runtime_error() {
    for step in [
        "let n = cents / size",
        "let n = share(cents)",
        "let less = size - 1 |> let n = cents % less",
        "let n = if size > 1 then 1 / cents else 0",
        "let n = if size > 0 then share(cents) else 0 |> let m = if size < 9 then share(cents) else 0",
    ] {
        for steps in [ONCE, COUNT, STORE].map(|effect| format!("{step} |> {effect}")) {
            assert!(errors_with_a_size("Int", &steps).contains("from its answer"), "{steps}");
            assert_eq!(errors_with_a_size(&format!("Int {MARK}"), &steps), "", "{steps}");
        }
        for steps in [step.into(), format!("{ONCE} |> {step} |> {COUNT}"), format!("{COUNT} |> {step}")] {
            assert_eq!(errors_with_a_size("Int", &steps), "", "{steps}");
        }
    }
    for (declaration, step) in [
        ("Int(1..9)", "let n = share(cents)"),
        ("Int(0..9)", "let n = cents / (size + 1)"),
        ("Int", "let n = if size != 0 then cents / size else 0"),
        ("Int", "let n = size / 100 |> let m = size / cents"),
    ] {
        assert_eq!(errors_with_a_size(declaration, &format!("{step} |> {ONCE}")), "", "{step}");
    }
}

#[test]
fn a_setting_or_a_claim_does_not_keep_a_repeat_from_its_answer_by_an_overflow_or_by_more_keys() {
    let errors = |setting: &str, claim: &str, steps: &str| {
        let (program, checked) = check(&format!(
            r#"setting keys: Secret  {setting}
            token User signed by keys from "https://id.example" for "tills"
            role Till by id: Text, replicas 3
            state total at Till: Counter
            fn times(a: Int, b: Int) -> Int = a * b
            request go(id: Text from "sub", cents: Int, few: Int(1..99), lines: List<{{ sku: Int, units: Int(1..9) }}>{claim}) =
              POST "/go" bearer User
            go |> {steps} |> reply 1"#
        ));
        checked.expect("it has no other error");
        String::from_iter(becalm_check::errors_unless_deployed(&program).into_iter().map(|error| error.title))
    };
    for (step, is_safe) in [
        ("let n = cents * rate", false),
        ("let n = cents + rate", false),
        ("let n = cents - rate", false),
        ("let n = times(cents, rate)", false),
        ("let m = rate |> let n = sum([cents, m])", false),
        ("let n = if rate > 5 then cents * 2 else cents", false),
        ("let n = [line.sku * rate for line in lines]", false),
        ("read total[id] as sold |> let n = sold * rate", false),
        (r#"read total["{line.sku}"] for line in lines if line.units < rate as sold"#, false),
        ("let n = few * rate + count(lines)", true),
        ("let n = times(few, rate)", true),
        ("let n = sum([line.units * rate for line in lines])", true),
        ("let n = { total: cents * 2, rate }", true),
        ("read total[id] as sold |> let n = { more: sold + 1, rate }", true),
        (r#"read total["{rate}"] as sold"#, true),
    ] {
        for (setting, claim) in
            [("setting rate: Int(1..999) MARK", ""), ("", r#", rate: Int(1..999) from "rate" MARK"#)]
        {
            let errors =
                |mark, steps: &str| errors(&setting.replace("MARK", mark), &claim.replace("MARK", mark), steps);
            for steps in [ONCE, COUNT].map(|effect| format!("{step} |> {effect}")) {
                assert_eq!(errors("", &steps).contains("from its answer"), !is_safe, "{setting}{claim}: {steps}");
                assert_eq!(errors(MARK, &steps), "", "{steps}");
            }
            assert_eq!(errors("", &format!("{ONCE} |> {step}")), "", "{step}");
        }
    }
    assert!(errors("setting rate: Int", "", &format!("let n = few * rate |> {ONCE}")).contains("from its answer"));
}

#[test]
fn nor_does_it_by_a_wait() {
    for wait in [
        "read total[id] as n until n >= size",
        r#"read sales["{size}"] as all until cents in all"#,
        "close sales[id] by one => one expecting [size] as all",
    ] {
        for steps in [ONCE, COUNT].map(|effect| format!("{wait} |> {effect}")) {
            assert!(errors_with_a_size("Int", &steps).contains("from its answer"), "{steps}");
            assert_eq!(errors_with_a_size(&format!("Int {MARK}"), &steps), "", "{steps}");
        }
        for steps in [format!("{ONCE} |> {wait}"), format!("{COUNT} |> {wait}"), format!("{wait} |> {STORE}")] {
            assert_eq!(errors_with_a_size("Int", &steps), "", "{steps}");
        }
    }
}
