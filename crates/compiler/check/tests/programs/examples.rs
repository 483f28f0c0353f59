//! Whole programs: Quillmart, and one made to be slow to check.

use becalm_syntax::{Style, render};

use crate::{accept, check, reject};

const QUILLMART: &str = include_str!("../../../../../examples/quillmart/quillmart.calm");

#[test]
fn deleting_any_mark_from_quillmart_fails_at_its_line() {
    assert!(check(QUILLMART).1.is_ok());
    let marks: Vec<_> = QUILLMART.match_indices(" ordered \"").collect();
    assert!(marks.len() >= 7);
    for (start, opening) in marks {
        let (before, reason) = (&QUILLMART[..start], &QUILLMART[start + opening.len()..]);
        let source = format!("{before}{}", reason.split_once('"').unwrap().1);
        let line_of = |offset: usize| source[..offset].matches('\n').count() + 1;
        let errors = check(&source).1.expect_err("the mark was needed");
        let lines: Vec<_> = errors.iter().map(|error| line_of(error.primary.span.start)).collect();
        assert_eq!(lines, [line_of(start)], "{}", render(&errors, "quillmart.calm", &source, Style::Plain));
    }
}

/// Each function calls the one before it twice, with its arguments changed in different ways. With a few more
/// levels, `resolve` would refuse the program as too large.
#[test]
fn calls_are_followed_down_a_thousand_paths() {
    let names: Vec<_> = (0..24).map(|index| format!("x{index}")).collect();
    let params = names.iter().map(|name| format!("{name}: Int")).collect::<Vec<_>>().join(", ");
    let rest = names[1..].join(", ");
    let mut source = format!("fn f0({params}) -> Int = x22 + x23\n");
    for level in 1..=10 {
        let callee = format!("f{}", level - 1);
        source += &format!("fn f{level}({params}) -> Int = {callee}({rest}, x0) + {callee}({rest}, -x0)\n");
    }
    let call = |argument: &str| format!("f10({})", [argument; 24].join(", "));
    accept(&format!("{source}go |> reply {}", call("n")));
    reject(&format!("{source}go |> read total[key] as so_far |> reply {}", call("so_far")));
}
