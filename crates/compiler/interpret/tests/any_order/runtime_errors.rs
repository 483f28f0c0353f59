//! Random programs keep to small numbers, and guard their amounts. Otherwise a runtime error can still tell what has arrived.

use crate::support::{Machine, load};

const PROGRAM: &str = r#"role Fund by fund: Int, replicas 3
state total at Fund: Counter
request give(cents: Int) = POST "/give"
request add(cents: Int) = POST "/add"
request show() = GET "/total"
give |> read total[0] as before |> let after = before + cents |> merge cents into total[0] by cents |> reply {}
add |> read total[0] as before |> merge cents into total[1] by cents if before > 0 |> reply {}
show |> read total[0] as so_far |> reply so far so_far
"#;

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the total depends on order")]
fn huge_numbers_in_either_order_leave_the_same_total() {
    let total = |gifts: [i64; 2]| {
        let mut machine = Machine::new(load(PROGRAM));
        gifts.iter().for_each(|cents| _ = machine.ask(&format!(r#"POST /give {{"cents": {cents}}}"#)));
        machine.ask("GET /total")
    };
    assert_eq!(total([1, i64::MAX]), total([i64::MAX, 1]), "the total depends on order");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a final answer has changed")]
fn a_negative_amount_gets_the_same_answer_whatever_has_arrived() {
    let (mut machine, add) = (Machine::new(load(PROGRAM)), r#"POST /add {"cents": -1}"#);
    let first = machine.ask(add);
    machine.ask(r#"POST /give {"cents": 1}"#);
    assert_eq!(machine.ask(add), first, "a final answer has changed");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a final answer has changed")]
fn the_budget_gives_the_same_answer_whatever_has_arrived() {
    let program = r#"role Club by club: Int, replicas 3  state members at Club: Set<Int>
        request join(ids: Set<Int>) = POST "/join"
        request look() = POST "/look"
        join |> merge id into members[0] for id in ids |> reply {}
        look |> read members[0] as all |> let trios = [a for a in all for b in all for c in all] |> reply {}"#;
    let mut machine = Machine::new(load(program));
    let first = machine.ask("POST /look");
    machine.ask(&format!(r#"POST /join {{"ids": {:?}}}"#, Vec::from_iter(0..200)));
    assert_eq!(machine.ask("POST /look"), first, "a final answer has changed");
}
