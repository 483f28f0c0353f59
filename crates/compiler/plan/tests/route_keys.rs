//! Which key each request is routed by.

use becalm_plan::route_key;

const STATES: &str = "role Room by room: Text, replicas 3
    role Seat by seat: { row: Int, room: Text }, replicas 3
    state names at Room: Set<Int>
    state marks at Seat: Set<Int>";

/// `expected` is the role, and the indexes of the key's segments.
#[track_caller]
fn check(steps: &str, expected: Option<(&str, &[usize])>) {
    let request = r#"request go(a: Text, b: Text, row: Int, body: Text) = POST "/x/{a}/{b}/{row}""#;
    let program =
        becalm_resolve::resolve(&format!("{STATES}\n{request}\ngo |> {steps} |> reply {{}}")).expect("resolves");
    let found = route_key(&program, &program.requests[0]).map(|key| {
        (program.roles[key.role].name.as_str(), Vec::from_iter(key.parts.iter().filter_map(|part| part.segment())))
    });
    assert_eq!(found, expected.map(|(role, segments)| (role, segments.to_vec())));
}

#[test]
fn the_key_with_the_most_steps_on_the_main_line_wins_and_then_the_first() {
    check("merge 1 into names[b] |> merge 1 into names[a]", Some(("Room", &[2])));
    check("merge 1 into names[b] |> merge 1 into names[a] |> read names[a] as it", Some(("Room", &[1])));
    check("if row == 1 => merge 1 into names[a] |> reply {}\n|> merge 1 into names[b]", Some(("Room", &[2])));
}

#[test]
fn steps_after_a_once_do_not_count_since_the_gateway_does_not_run_them() {
    check("once row at Room[a] |> merge 1 into names[b] |> read names[b] as it", Some(("Room", &[1])));
    check("once row at Room[body] |> merge 1 into names[b]", None);
}

#[test]
fn a_key_is_followed_through_lets_records_and_texts() {
    check(r#"merge 1 into names["{b}/{row}"]"#, Some(("Room", &[2, 3])));
    check("let room = a |> let seat = { row, room } |> merge 1 into marks[seat]", Some(("Seat", &[3, 1])));
}

#[test]
fn a_key_that_is_computed_or_comes_from_the_body_is_passed_over() {
    check(r#"merge 1 into names["{a}-{row + 1}"] |> merge 1 into marks[{ row, room: body }]"#, None);
    check("merge 1 into names[body] |> merge 1 into names[b]", Some(("Room", &[2])));
}
