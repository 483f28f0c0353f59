//! What `becalm send` works out from a request's flow: the order of its rows, their identities, and what a refusal proves.

use super::refusals::{Refusal, Refusals};
use super::tests::{describe, rows_of};
use super::window::Window;

fn program(parameters: &str, flow: &str) -> String {
    format!(
        r#"
setting is_open: Bool
role Desk by desk: Text, replicas 3
state plan at Desk: Ordered<Option<Int>> = none
state used at Desk: Ordered<Int> = 0
state total at Desk: Counter
state frozen at Desk: Flag
state notes at Desk: Set<Int> sealed with Text
request put({parameters}) = POST "/rows"
put |> {flow}
"#
    )
}

const FLAT: &str = "a: Text, b: Text, n: Int";

/// The lines that are in flight together, round by round, if all of a round are answered at once.
fn rounds(parameters: &str, flow: &str, input: &str) -> Vec<Vec<u64>> {
    let mut window = Window::default();
    for row in rows_of(&program(parameters, flow), "put", input).unwrap() {
        assert!(row.call.is_ok(), "{}", describe(&row));
        window.add(row);
    }
    let mut rounds = Vec::new();
    while window.rows > 0 {
        let rows = std::mem::take(&mut window.ready);
        assert!(!rows.is_empty(), "the rows wait for each other");
        rows.iter().for_each(|row| window.remove(row));
        rounds.push(std::collections::BTreeSet::from_iter(rows.iter().map(|it| it.line)).into_iter().collect());
    }
    assert_eq!((window.bytes, window.oldest_line()), (0, None));
    rounds
}

fn described(flow: &str, input: &str) -> Vec<String> {
    rows_of(&program(FLAT, flow), "put", input).unwrap().iter().map(describe).collect()
}

#[test]
fn rows_wait_for_each_other_just_if_they_come_to_one_key() {
    let input = "a,b,n\nx,p,1\nX,q,2\ny,q,3\nz,r,4\n";
    for (flow, wanted) in [
        ("once n at Desk[a] |> reply {}", &[&[2, 3, 4, 5][..]][..]),
        ("once n at Desk[lower(a)] |> reply {}", &[&[2, 4, 5], &[3]]),
        ("let c = lower(a) |> let d = \"{c}!\" |> once n at Desk[d] |> reply {}", &[&[2, 4, 5], &[3]]),
        ("if n > 3 => once n at Desk[\"x\"] |> reply {} |> once n at Desk[a] |> reply {}", &[&[2, 3, 4], &[5]]),
        (
            "let some(c) = get([\"x\" => \"y\"], a) else => once n at Desk[a] |> reply {} |> once n at Desk[c] |> reply {}",
            &[&[2, 3, 5], &[4]],
        ),
        ("once n at Desk[\"{1 / (n - 1)}\"] |> reply {}", &[&[2, 3, 4], &[5]]),
        ("once n at Desk[lower(a)] |> last n into plan[b] as now |> reply {}", &[&[2, 5], &[3], &[4]]),
        ("once n at Desk[a] |> fold used[b] from old to new = old + n |> reply { new }", &[&[2, 3, 4, 5]]),
        (
            "once n at Desk[a] |> fold used[b] from old to new = old + n |> merge new into total[a] by n |> reply {}",
            &[&[2, 3, 5], &[4]],
        ),
        (
            "read notes[a] as all else sealed(next) => once n at Desk[next] |> reply {} |> reply {}",
            &[&[2], &[3], &[4], &[5]],
        ),
    ] {
        assert_eq!(rounds(FLAT, flow, input), wanted, "{flow}");
    }
    let records = String::from_iter(
        [("x", 1), ("x", 2), ("y", 3)].map(|(a, n)| format!("{{\"it\":{{\"a\":\"{a}\",\"n\":{n}}}}}\n")),
    );
    assert_eq!(rounds("it: { a: Text, n: Int }", "once it.n at Desk[it.a] |> reply {}", &records), [&[1, 3][..], &[2]]);
    let flow = "once n at Desk[a] |> last n into plan[ticket] as now |> reply {}";
    assert_eq!(rounds("a: Text, n: Int, ticket: Text from random", flow, input), [[2, 3, 4, 5]]);
}

#[test]
fn a_repeat_is_known_by_its_computed_identity() {
    let input = "a,b,n\nx,p,1\nX,p,2\n";
    let rows = described("once b at Desk[lower(a)] |> reply {}", input);
    assert!(rows[1].ends_with("line 2, but has the same key and identity, so only the first counts"), "{rows:?}");
    let rows = described("merge n into total[lower(a)] by b |> reply {}", input);
    assert!(rows[1].ends_with("so both amounts are added"), "{rows:?}");
    let rows = described("if n == 1 => reply {} |> once b at Desk[lower(a)] |> reply {}", input);
    assert!(rows[1].ends_with('}'), "{rows:?}");
}

#[test]
fn no_row_is_folded_ahead_of_a_reject_of_its_key() {
    let input = "a,b,n\nx,1,1\nx,2,1.000\ny,3,1\nx,4,1\nx,5,1\n z,6,1\n";
    let rows = described("once b at Desk[a] |> last n into plan[a] as now |> reply {}", input);
    assert!(rows[0].starts_with('/') && rows[2].starts_with('/'), "{rows:?}");
    assert!(rows[3].starts_with("5: it must come after line 3") && rows[4].starts_with("6: it must come"), "{rows:?}");
    assert!(rows[5].contains("later rows of its key may go in before it"), "{rows:?}");
    let rows = described("once b at Desk[a] |> fold used[a] from old to new = old + n |> reply {}", input);
    assert!(rows[3].starts_with('/'), "{rows:?}");
}

#[test]
fn no_row_can_overtake_a_fold_that_follows_an_early_answer() {
    let input = "a,b,n\nx,1,1\ny,2,1\nx,1,1\nx,3,2\n";
    let rows = described("once b at Desk[a] |> early reply {} |> last n into plan[a] as now |> done", input);
    assert!(rows[..3].iter().all(|it| it.starts_with('/')), "{rows:?}");
    assert!(rows[3].starts_with("5: it could overtake line 4"), "{rows:?}");
    for flow in
        ["last n into plan[a] as now |> early reply {}", "early reply {} |> fold used[a] from old to new = old + n"]
    {
        assert!(described(&format!("once b at Desk[a] |> {flow} |> done"), input)[3].starts_with('/'), "{flow}");
    }
}

#[test]
fn a_refusal_speaks_for_other_attempts_as_far_as_the_flow_shows() {
    use Refusal::*;
    const ONCE: &str = "once b at Desk[a]";
    const NO: &str = r#"error 409 "no" "No.""#;
    for (flow, wanted) in [
        (format!("{ONCE} |> read frozen[a] as is_set |> if is_set => {NO} |> reply {{}}"), Stored),
        (format!("{ONCE} |> early {NO} |> done"), Stored),
        (format!("if n > 1 => {NO} |> {ONCE} |> {NO}"), Plain),
        (format!("merge n into notes[a] else sealed => {NO} |> {ONCE} |> reply {{}}"), Plain),
        (format!("read frozen[a] as is_set |> if is_set => {NO} |> reply {{}}"), Plain),
        (format!("read notes[a] as all else sealed => reply {{}} |> if n > 1 => {NO} |> {ONCE} |> reply {{}}"), Plain),
        (format!("read frozen[a] as is_set |> if is_set => {NO} |> {ONCE} |> {NO}"), Changeable),
        (format!("read notes[a] as all else sealed => {NO} |> {ONCE} |> reply {{}}"), Changeable),
        (format!("read notes[a] as all else sealed => {NO} |> merge n into total[a] by b |> reply {{}}"), Changeable),
        (format!("if is_open => {ONCE} |> reply {{}} |> {NO}"), Changeable),
    ] {
        let program = becalm_resolve::resolve(&program(FLAT, &flow)).unwrap();
        let refusals = Refusals::of(&program, &program.requests[0]);
        assert_eq!((refusals.find(409, "no"), refusals.find(429, "no")), (Some(wanted), None), "{flow}");
    }
}
