//! Numbers and memory are finite, so more facts can always make a request fail. It then says so, and has changed nothing.

use crate::support::{Machine, load};

#[test]
fn a_sum_that_overflows_is_refused_and_counts_nothing() {
    let program = r#"role Fund by fund: Int, replicas 3  state total at Fund: Counter
        request give(cents: Int) = POST "/give"
        request show() = GET "/total"
        give |> read total[0] as before |> let after = before + cents |> merge cents into total[0] by cents |> reply {}
        show |> read total[0] as so_far |> reply so far so_far"#;
    for gifts in [[1, i64::MAX], [i64::MAX, 1]] {
        let mut machine = Machine::new(load(program));
        let [first, second] = gifts.map(|cents| machine.ask(&format!(r#"POST /give {{"cents": {cents}}}"#)));
        assert!(first.starts_with("200") && second.starts_with("422"), "{first}, {second}");
        assert_eq!(machine.ask("GET /total"), format!("200 {}", gifts[0]));
    }
}

#[test]
fn a_request_that_outgrows_the_budget_is_refused() {
    let program = r#"role Club by club: Int, replicas 3  state members at Club: Set<Int>
        request join(ids: Set<Int>) = POST "/join"
        request look() = POST "/look"
        join |> merge id into members[0] for id in ids |> reply {}
        look |> read members[0] as all |> let trios = [a for a in all for b in all for c in all] |> reply {}"#;
    let mut machine = Machine::new(load(program));
    assert!(machine.ask("POST /look").starts_with("200"));
    machine.ask(&format!(r#"POST /join {{"ids": {:?}}}"#, Vec::from_iter(0..200)));
    assert!(machine.ask("POST /look").starts_with("422"));
}
