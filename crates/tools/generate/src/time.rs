//! Gives workflows a time, an id, a wait, and a use of each function of texts and dates.

use becalm_ir::{Op, Program};

const PARAMS: &str = "came_at: Int from now ordered \"any clock\", fresh_id: Text from random, ";

/// Each is true of about one event in ten.
const TESTS: [&str; 4] = [
    r#"starts_with(upper(fresh_id), "A") or ends_with(lower(fresh_id), "0")"#,
    r#"parse_int(slice(trim(" {fresh_id}"), 0, 1)) == some(weekday(came_at))"#,
    r#"contains(replace(join(split(fresh_id, "-"), "+"), "+4", "="), "=7")"#,
    r#"(came_at - midnight(year(came_at), month(came_at), day(came_at))) % 10 == 0"#,
];

/// Changes each request of `text` whose main line has a `once`, if it then still `compiles`.
pub fn with_time(text: &str, program: &Program, seed: u64, compiles: fn(&str) -> bool) -> String {
    let mut insertions = Vec::<(usize, String)>::new();
    let apply = |insertions: &[(usize, String)]| {
        let (mut text, mut insertions) = (text.to_owned(), insertions.to_vec());
        insertions.sort();
        insertions.iter().rev().for_each(|(at, piece)| text.insert_str(*at, piece));
        text
    };
    for (request, number) in program.requests.iter().zip(seed..) {
        let Some(once) = request.flow.steps.iter().find(|step| matches!(step.op, Op::Once { .. })) else { continue };
        let Op::Once { role, key, .. } = &once.op else { continue };
        let (role, key) = (&program.roles[*role].name, &text[key.value.span.start..key.value.span.end]);
        let test = TESTS[number as usize % TESTS.len()];
        let mut steps = format!("\n  |> if {test} => reply [fresh_id, date(came_at), timestamp(came_at)]");
        let (flag, mut state) = (format!("called_off_{number}"), String::new());
        if number % 3 != 0 {
            let is_erased = program.erasures().any(|it| program.roles[it.0].name == *role);
            let expires = format!("expires after 100 years at {role} ordered \"a race\"");
            state = format!("\nstate {flag} at {role}: Flag {}\n", if is_erased { &expires } else { "" });
            steps += &format!("\n  |> if came_at % 4 == 0 => merge true into {flag}[{key}] |> reply \"called off\"");
            steps +=
                &format!("\n  |> wait came_at % 3 seconds unless {flag}[{key}] ordered \"a race\" else => reply 0");
        }
        let params = request.span.start + text[request.span.start..].find('(').expect("a request has parameters") + 1;
        let added = [(params, PARAMS.to_owned()), (once.span.end, steps), (text.len(), state)];
        if compiles(&apply(&[&insertions[..], &added].concat())) {
            insertions.extend(added);
        }
    }
    apply(&insertions)
}
