//! Random programs keep to small numbers. With huge ones, an overflow can still tell what has arrived.

use crate::support::{Machine, load};

const PROGRAM: &str = r#"role Fund by fund: Int, replicas 3
state total at Fund: Counter
request give(cents: Int) = POST "/give"
request show() = GET "/total"
give |> read total[0] as before |> let after = before + cents |> merge cents into total[0] by cents |> reply {}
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
