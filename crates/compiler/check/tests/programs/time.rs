//! The parameters `from now` and `from random`, and `wait`.

use crate::shared_flows::titles_of;

const NOW: &str = r#"at: Int from now ordered "any clock""#;
const WAIT: &str = r#"unless stop[k] ordered "a race" else => reply 0 |> reply 1"#;

fn titles(params: &str, steps: &str) -> Vec<String> {
    titles_of(&format!(
        r#"role Desk by k: Text, replicas 3
        state seen at Desk: Set<Int>
        state stop at Desk: Flag
        state erased at Desk: Flag expires after 100 years at Desk ordered "a race"
        service note(n: Int) = POST "https://a.test/n" {{ json {{ n }} retry for 1 hour answer 200 ok: {{}} }}
        request go(k: Text, {params}) = POST "/go"
        go |> {}"#,
        steps.replace("ONCE", "once k at Desk[k]")
    ))
}

#[test]
fn a_time_and_an_id_are_seen_only_after_a_once() {
    assert_eq!(titles(NOW, "ONCE |> merge at + 1 into seen[k] |> reply date(at)"), [""; 0]);
    assert_eq!(titles("id: Text from random", "ONCE |> merge 1 into seen[id] |> reply id"), [""; 0]);
    assert_eq!(titles(NOW, "merge at into seen[k] |> ONCE |> reply 1"), ["`at` has no value here"]);
    assert_eq!(titles("id: Text from random", "once id at Desk[k] |> reply id"), ["`id` has no value here"]);
    assert_eq!(titles(NOW, "reply 1"), ["this parameter needs a `once`"]);
}

#[test]
fn times_and_ids_have_their_own_types_and_only_a_time_is_a_race() {
    for (param, title) in [
        ("at: Int from now", "`from now` depends on arrival order"),
        (r#"id: Text from random ordered "why""#, "nothing here depends on order"),
        ("id: Text(1..9) from random", "`random` gives another type"),
        ("k: Text from random", "there is already a parameter called `k`"),
    ] {
        assert_eq!(titles(param, "ONCE |> reply 1"), [title]);
    }
}

#[test]
fn a_call_that_sends_the_time_is_warned_of() {
    assert_eq!(titles(NOW, "ONCE |> let d = day(at) |> call note(d) as ok |> reply 1"), ["this call sends the time"]);
    assert_eq!(titles(NOW, "ONCE |> call note(1) as ok |> reply at"), [""; 0]);
}

#[test]
fn a_wait_on_a_part_of_a_state_is_told_what_a_wait_can_take() {
    let on_a_part = WAIT.replace("stop[k]", "stop[k].part");
    assert_eq!(titles("", &format!("ONCE |> wait 1 day {on_a_part}")), ["`unless` needs a whole `Flag` state"]);
}

#[test]
fn a_wait_needs_a_once_a_fixed_length_a_flag_and_both_ways_out() {
    assert_eq!(titles("", &format!("ONCE |> wait count(k) * 2 days {WAIT}")), [""; 0]);
    for (steps, title) in [
        (format!("wait 2 days {WAIT}"), "`wait` needs a `once` before it"),
        (format!("ONCE |> read seen[k] as s |> wait count(s) days {WAIT}"), "a wait is as long as a growing value"),
        ("ONCE |> wait 2 days |> reply 1".into(), "expected `unless`, found `|>`"),
        (
            "ONCE |> wait 2 days unless seen[k] else => reply 0 |> reply 1".into(),
            "`unless` needs a `Flag` that cannot be sealed",
        ),
        ("ONCE |> wait 2 days unless stop[k] |> reply 1".into(), "this wait may be called off"),
        ("ONCE |> wait 2 days unless stop[k] else => reply 0".into(), "this pipeline ends without an answer"),
        ("ONCE |> wait 2 days unless stop[k] else => reply 0 |> reply 1".into(), "a deadline depends on arrival order"),
    ] {
        assert_eq!(titles("", &steps), [title]);
    }
}

#[test]
fn a_wait_must_end_when_its_key_is_erased() {
    let with = |flag: &str| {
        let wait = format!("ONCE |> wait 2 days {}", WAIT.replace("stop[k]", flag));
        let erase = r#"request forget(k: Text) = DELETE "/k/{k}"
            forget |> ONCE for 1 day |> erase Desk[k] within 9 days ordered "a race" |> reply {}"#;
        titles("", &format!("{wait}\n{erase}"))
    };
    assert_eq!(with("erased[k]"), [""; 0]);
    assert_eq!(with("stop[k]"), ["this wait would outlast an erasure"]);
    assert_eq!(with("erased[lower(k)]"), ["this wait would outlast an erasure"]);
}

#[test]
fn the_new_words_are_still_names() {
    let text = r#"enum Kind { date(Int), plain }
        fn lower(year: Int) -> Int = year - 1
        request wait(now: Int, random: Int, unless: Int) = POST "/w"
        wait |> reply { kind: date(lower(now)), day: random + unless }"#;
    assert_eq!(titles_of(text), [""; 0]);
}

#[test]
fn a_function_of_a_growing_value_is_not_a_lower_bound() {
    assert_eq!(titles("", "read seen[k] as s |> reply so far day(count(s))").len(), 1);
}

#[test]
fn two_random_ids_may_not_have_one_first_name() {
    let errors = |first_name: &str| {
        let (program, checked) = crate::check(&format!(
            r#"role Locker by locker: Text, replicas 3
            request rent(locker: Text, number was {first_name}: Text from random, key: Text from random) = POST "/{{locker}}"
            rent |> once locker at Locker[locker] |> reply {{ number, key }}"#
        ));
        checked.expect("a version that has served still builds");
        String::from_iter(becalm_check::errors_unless_deployed(&program).into_iter().map(|error| error.title))
    };
    assert_eq!(errors("key"), "two parameters would get the same id");
    assert_eq!(errors("code"), "");
}
