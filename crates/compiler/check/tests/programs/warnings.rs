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

#[test]
fn a_test_of_the_operands_spares_the_warning() {
    let after_credit = |steps: &str| warned(&format!("CREDIT |> {steps} |> commit funds |> reply x"));
    for guarded in [
        "let x = if n < 1_000_000 then n + 1 else n",
        "let x = n != 0 and 7 / n == 1",
        "let x = [m - 1 for m in [n] if m > 0]",
        "if n < 0 or n > 99 => release funds |> reply 0 |> let y = n * n |> let x = y * 1000 + count(to)",
    ] {
        assert_eq!(after_credit(guarded), [""; 0], "{guarded}");
    }
    assert_eq!(after_credit("let x = if n > 0 then n + 1 else n"), ["n + 1"]);
    assert_eq!(after_credit("let x = if n < 9 then 0 else n * 2"), ["n * 2"]);
    assert_eq!(after_credit("let x = n >= 0 and 7 / n == 1"), ["7 / n"]);
    assert_eq!(after_credit("let x = n != 0 or 7 / n == 1"), ["7 / n"]);
}
