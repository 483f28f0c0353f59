//! What `becalm send` works out from a request's flow: the order of its rows, their identities, and what a refusal proves.

use super::refusals::{Refusal, Refusals};
use super::tests::{describe, rows_of};
use super::window::Window;

fn program(parameters: &str, flow: &str) -> String {
    let bearer = if parameters.contains("from \"") { "bearer Holder" } else { "" };
    format!(
        r#"
setting is_open: Bool
setting tenant: Text
setting keys: Secret
token Holder signed by keys from tenant for "desks"
role Desk by desk: Text, replicas 3
state plan at Desk: Ordered<Option<Int>> = none
state used at Desk: Ordered<Int> = 0
state stats at Desk: Ordered<{{ calls: Int, bytes: Int }}> = {{ calls: 0, bytes: 0 }}
state total at Desk: Counter
state frozen at Desk: Flag
state notes at Desk: Set<Int> sealed with Text
request put({parameters}) = POST "/rows" {bearer}
put |> {flow}
"#
    )
}

const FLAT: &str = "a: Text, b: Text, n: Int";
const SIGNED: &str = r#"a: Text, b: Text, n: Int, who: Text from "sub""#;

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

#[test]
fn an_answer_that_a_gateway_gives_too_is_not_taken_for_the_stored_one() {
    let find = |parameters: &str, status: u16, code: &str| {
        let flow = format!(r#"once b at Desk[a] |> error {status} "{code}" "No.""#);
        let program = becalm_resolve::resolve(&program(parameters, &flow)).unwrap();
        Refusals::of(&program, &program.requests[0]).find(status, code)
    };
    assert_eq!(find(SIGNED, 401, "unauthorized"), None);
    assert_eq!(find(SIGNED, 401, "wrong_pin"), Some(Refusal::Stored));
    for (status, code) in [(400, "invalid"), (401, "unauthorized"), (404, "not_found"), (413, "too_large")] {
        assert_eq!(find(FLAT, status, code), Some(Refusal::Plain), "{code}");
    }
}

#[test]
fn a_refusal_by_the_tokens_subject_is_a_reject() {
    for (claim, wanted) in [("sub", Refusal::Plain), ("team", Refusal::Changeable)] {
        let flow = r#"if a != who => error 403 "no" "No." |> once b at Desk[who] |> reply {}"#;
        let program = becalm_resolve::resolve(&program(&SIGNED.replace("sub", claim), flow)).unwrap();
        assert_eq!(Refusals::of(&program, &program.requests[0]).find(403, "no"), Some(wanted), "{claim}");
    }
}

/// The start of a flow that names `next`, which only a read can tell.
const READS: &str = r#"once b at Desk[a] |> read plan[a] as found |> let next = "k{found ?? 0}""#;

#[test]
fn an_unknown_key_does_not_make_all_keys_equal() {
    let input = "a,b,n\nx,1,bad\ny,2,1\nx,3,1\n";
    let rows = described(&format!("{READS} |> last n into plan[next] as now |> reply {{}}"), input);
    assert!(rows[0].contains("later rows of its key may go in before it"), "{rows:?}");
    assert!(rows[1].starts_with('/') && rows[2].starts_with('/'), "{rows:?}");

    let late = |key: &str| {
        let flow = format!(
            r#"once b at Desk[a] |> early reply {{}} |> let key = "{key}" |> last n into plan[key] as now |> done"#
        );
        let program = program("a: Text, b: Text, n: Int, ticket: Text from random", &flow);
        let rows = rows_of(&program, "put", "a,b,n\nx,1,1\ny,2,1\nX,3,1\n").unwrap();
        Vec::from_iter(rows.iter().map(|row| row.call.is_ok()))
    };
    assert_eq!(late("{tenant}/{lower(a)}"), [true, true, false]);
    assert_eq!(late("{tenant}/{a}/{n / 2}"), [true, true, true]);
    assert_eq!(late("{tenant}/{lower(a)}/{n / 2}"), [true, true, false]);
    assert_eq!(late("{tenant}"), [true, false, false]);
    assert_eq!(late("order-{ticket}"), [true, true, true]);
}

#[test]
fn rows_go_one_at_a_time_only_if_their_keys_cannot_be_told_apart() {
    let input = "a,b,n\nx,p,1\nX,q,2\ny,r,3\n";
    let (together, singly) = (&[&[2, 3, 4][..]][..], &[&[2][..], &[3], &[4]][..]);
    for (flow, wanted) in [
        (r#"once b at Desk["{tenant}/{who}/{lower(a)}"]"#.into(), &[&[2, 4][..], &[3]][..]),
        (r#"once b at Desk["{tenant}{a}{b}"]"#.into(), singly),
        (r#"once b at Desk[lower("{tenant}{a}")]"#.into(), singly),
        ("once b at Desk[a] |> last n into plan[who] as own |> last n into plan[b] as other".into(), singly),
        (format!("{READS} |> fold used[next] from old to new = old + 1 |> merge new into total[a] by b"), together),
        (format!("{READS} |> fold used[next] from old to new = old + n |> merge new into total[a] by b"), singly),
        (
            "once b at Desk[a] |> fold used[who] from old to new = old + 1 |> merge new into total[a] by b".into(),
            singly,
        ),
    ] {
        assert_eq!(rounds(SIGNED, &format!("{flow} |> reply {{}}"), input), wanted, "{flow}");
    }
}

#[test]
fn a_sum_has_no_order_however_it_is_written() {
    for (state, update, is_a_sum) in [
        ("used", "n + old", true),
        ("used", "old + n + 1", true),
        ("used", "1 + (old - 2 * n)", true),
        ("stats", "{ calls: old.calls + 1, bytes: n + old.bytes }", true),
        ("stats", "{ ..old, bytes: old.bytes + n }", true),
        ("used", "n - old", false),
        ("used", "old + old + n", false),
        ("stats", "{ calls: old.bytes + 1, bytes: old.calls + n }", false),
        ("stats", "{ calls: old.calls + 1, bytes: old.bytes + old.calls }", false),
        ("stats", "{ ..old, bytes: n }", false),
    ] {
        let flow =
            format!("once b at Desk[a] |> early reply {{}} |> fold {state}[a] from old to new = {update} |> done");
        assert_eq!(described(&flow, "a,b,n\nx,1,1\nx,2,2\n")[1].starts_with('/'), is_a_sum, "{update}");
    }
}

#[test]
fn a_row_that_is_passed_over_holds_back_others_only_from_the_rejects() {
    let program = program(FLAT, "once b at Desk[a] |> last n into plan[a] as now |> reply {}");
    let file = tempfile::NamedTempFile::new().unwrap();
    let resumed = |rejects: &str| {
        std::fs::write(&file, rejects).unwrap();
        let words = format!("put --from-line 4 --rejects {}", file.path().display());
        Vec::from_iter(rows_of(&program, &words, "a,b,n\nx,1,bad\nx,2,1\nx,3,1\nx,4,1\n").unwrap().iter().map(describe))
    };
    let rows = resumed("{\"_line\":2,\"_error\":\"bad\"}\n{\"_line\":3,\"_er");
    assert!(rows[0].starts_with("4: it must come after line 2") && rows[1].starts_with("5: "), "{rows:?}");
    for rejects in ["", r#"{"_line":2,"a":"x","b":"1","n":1}"#] {
        let rows = resumed(rejects);
        assert!(rows[0].starts_with('/') && rows[0].contains("line 2 has the same key and is bad"), "{rows:?}");
        assert!(rows[1].starts_with('/') && rows[1].ends_with('}'), "{rows:?}");
    }
}

#[test]
fn a_reject_says_so_if_one_of_its_keys_is_in_doubt() {
    let flow = "once n at Desk[a] |> last n into plan[a] as one |> last n into plan[b] as other |> reply {}";
    for (row, is_in_doubt) in [("Li,Ada,x,y,1", true), ("\"Li,x,y,1", true), ("Li,x,NULL,1", true), ("Li,x,y,z", false)]
    {
        let rows = described(flow, &format!("name,a,b,n\n{row}\n"));
        assert_eq!(rows[0].contains("later rows of its key may go in before it"), is_in_doubt, "{rows:?}");
    }
}
