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
