//! A program that has served still builds although the checker would now reject it. Its repeats must get their answers too.

#[allow(dead_code)]
mod support;

use std::time::Duration;

use becalm_interpret::{Context, Value};
use support::{Machine, load};

fn served(source: &str) -> Context<'static> {
    let context = load(source);
    assert_eq!(becalm_check::errors_unless_deployed(context.program).len(), 1);
    context
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the answer is hidden")]
fn a_repeat_gets_its_answer_although_a_key_before_its_once_has_expired() {
    let mut machine = Machine::new(served(
        r#"role Desk by box: Int, replicas 3
        state tags at Desk: Set<Int> expires after 100 seconds at Desk ordered "a late word saves it or not"
        request tag(box: Int) = PUT "/tags/{box}"
        tag |> merge 1 into tags[box] |> once box at Desk[box] for 1 hour |> reply "tagged""#,
    ));
    let answer = machine.ask("PUT /tags/1 {}");
    assert_eq!(answer, r#"200 "tagged""#);
    machine.world.set_time(Duration::from_secs(1000));
    machine.settle();
    assert_eq!(machine.ask("PUT /tags/1 {}"), answer, "the answer is hidden");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the answer is hidden")]
fn so_does_one_whose_token_has_been_renewed_with_another_claim() {
    let context = served(
        r#"setting keys: Secret
        token User signed by keys from "them" for "us"
        role Desk by user: Text, replicas 3
        request join(user: Text from "sub", plan: Text from "plan") = PUT "/members" bearer User
        join |> if plan != "gold" => error 403 "no" "No." |> once user at Desk[user] ordered "the first counts"
          |> reply "joined""#,
    );
    let mut machine = Machine::new(Context { settings: vec![Value::Text("keys".into())].leak(), ..context });
    let mut join = |plan| machine.ask(&format!(r#"{{"sub": "ada", "plan": "{plan}"}} sends PUT /members {{}}"#));
    assert_eq!(join("gold"), r#"200 "joined""#);
    assert_eq!(join("basic"), r#"200 "joined""#, "the answer is hidden");
}
