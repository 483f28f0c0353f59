//! What can leave an event half done is warned of, and rejected never.

use crate::check;

/// The text that each warning points at, for a transfer with these steps after its take.
fn warned(steps: &str) -> Vec<String> {
    let source = format!(
        r#"role Bank by account: Text, replicas 3
        state cents at Bank: Bounded
        request pay(from: Text, to: Text, n: Int) = POST "/{{from}}"
        pay |> once to, n at Bank[from]
          |> take 1 from cents[from] as funds ordered "one each" else short, busy, unavailable => reply 1 / n
          |> {steps}
        fn share(n: Int) -> Int = 100 / n"#
    );
    let source = source.replace("CREDIT", "merge 1 into cents[to] by from");
    let (program, checked) = check(&source);
    checked.expect("a warning rejects nothing");
    let spans = becalm_check::warnings(&program).into_iter().map(|warning| warning.primary.span);
    spans.map(|span| source[span.start..span.end].to_owned()).collect()
}

#[test]
fn arithmetic_between_a_change_and_the_end_of_a_hold_is_warned_of() {
    assert_eq!(warned("CREDIT |> let x = n + 1 |> let y = share(n) |> commit funds |> reply x"), ["n + 1", "share(n)"]);
}

#[test]
fn without_a_hold_only_a_division_is_warned_of() {
    assert_eq!(warned("commit funds |> let x = n + 1 |> reply x % n"), ["x % n"]);
}

#[test]
fn arithmetic_before_any_change_and_division_by_a_constant_are_not_warned_of() {
    assert_eq!(warned("let x = 1 / n |> CREDIT |> let y = x / 2 |> commit funds |> reply y"), [""; 0]);
    assert_eq!(warned("release funds |> reply 1 / n"), [""; 0]);
}
