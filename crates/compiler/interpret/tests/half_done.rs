//! What a runtime error does to an event that has changed something.

#[allow(dead_code)]
mod support;

use support::{Machine, load};

const PROGRAM: &str = r#"
role Desk by desk: Int, replicas 3
state tokens at Desk: Bounded
state moves at Desk: Ordered<Int> = 0
state pins at Desk: Set<Int> limit 1 ordered "the first comes first"

request supply(desk: Int) = PUT "/tokens/{desk}"
request left(desk: Int) = GET "/tokens/{desk}"
request note(n: Int, desks: Set<Int>) = PUT "/notes/{n}"
request ask(desk: Int, n: Int) = PUT "/questions/{desk}/{n}"
request pin(desk: Int, desks: Set<Int>) = PUT "/pins/{desk}"
request move(desk: Int, flaw: Int) = PUT "/moves/{desk}/{flaw}"

supply |> merge 1 into tokens[desk] by desk |> reply {}
left |> read tokens[desk] as free ordered "as it stands" |> reply free
note |> merge n into pins[desk] for desk in desks else full => error 409 "full" "{1 / n}" |> reply 1 / n
ask |> merge n into pins[desk] if n > 0 else full => error 409 "full" "" |> once n at Desk[desk] |> reply 1 / (n - n)
pin
  |> once desks at Desk[desk]
  |> take 1 from tokens[desk] as token ordered "one each" else short, busy, unavailable => reply 0
  |> merge 0 into pins[other] for other in desks else full => let n = 1 / desk |> release token |> error 409 "full" "{n}"
  |> let n = 1 / desk
  |> commit token
  |> reply n
move
  |> once flaw at Desk[desk]
  |> take 1 from tokens[desk] as token ordered "one each" else short, busy, unavailable => reply 0
  |> fold moves[desk] from before to after = 1 / flaw ordered "any order"
  |> let n = 1 / (flaw - 1)
  |> commit token
  |> reply n / (flaw - 2)
"#;

/// Desk 0 has one token, and the desks 1 and 2 are full. Gives the answer, and then the tokens that are free.
fn outcome(request: &str) -> String {
    let mut machine = Machine::new(load(PROGRAM));
    assert_eq!(["PUT /tokens/0 {}", r#"PUT /notes/1 {"desks":[1,2]}"#].map(|it| machine.ask(it)), ["200 {}", "200 1"]);
    let answer = machine.ask(request);
    assert!(answer == "errored" || machine.ask(request) == answer, "a repeat of {request} is told the same");
    format!("{answer}, {}", machine.ask("GET /tokens/0"))
}

#[test]
fn an_error_is_a_refusal_only_if_nothing_can_have_been_stored() {
    for (request, expected) in [
        (r#"PUT /notes/0 {"desks":[]}"#, "422 out_of_range, 200 1"),
        (r#"PUT /notes/0 {"desks":[1]}"#, "422 out_of_range, 200 1"),
        (r#"PUT /notes/0 {"desks":[3]}"#, "500 partly_done, 200 1"),
        (r#"PUT /notes/0 {"desks":[1,3]}"#, "500 partly_done, 200 1"),
        ("PUT /questions/3/0 {}", "422 out_of_range, 200 1"),
        ("PUT /questions/3/1 {}", "500 partly_done, 200 1"),
        (r#"PUT /pins/0 {"desks":[]}"#, "422 out_of_range, 200 1"),
        (r#"PUT /pins/0 {"desks":[1,2]}"#, "422 out_of_range, 200 1"),
        (r#"PUT /pins/0 {"desks":[1,3]}"#, "errored, 200 0"),
        (r#"PUT /pins/0 {"desks":[3]}"#, "errored, 200 0"),
        ("PUT /moves/0/0 {}", "422 out_of_range, 200 1"),
        ("PUT /moves/0/1 {}", "errored, 200 0"),
        ("PUT /moves/0/2 {}", "500 partly_done, 200 0"),
    ] {
        assert_eq!(outcome(request), expected, "{request}");
    }
}
