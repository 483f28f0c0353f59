//! Which calls a workflow might make in place of each of its calls.

use becalm_plan::{Action, Operation, Passes, plan};

const PROGRAM: &str = r#"role Desk by id: Text, replicas 3
    state units at Desk: Bounded
    service pay(way: Text) = POST "https://bank.example/pay" {
      json { way }
      retry for 23 hours
      answer 200 paid: { ok: Bool }
      answer 402 declined: {}
    }
    request act(id: Text, n: Int) = POST "/acts/{id}"
    act |> once id at Desk[id] ordered "the first counts" |> "#;

/// Checks how many rivals and later calls each call has, in the order of the source.
#[track_caller]
fn check(steps: &str, expected: &[(usize, usize)]) {
    let call = |name| format!("call pay(\"{name}\") as _ else declined => reply 0");
    let source = format!("{PROGRAM}{}", steps.replace("CARD", &call("card")).replace("VOUCHER", &call("voucher")));
    let program = becalm_resolve::resolve(&source).unwrap_or_else(|errors| panic!("{errors:?}"));
    let checked = becalm_check::check(&program).unwrap_or_else(|errors| panic!("{errors:?}"));
    let mut found = Vec::new();
    count(&plan(&program, &checked, Passes::ALL).roles[0].workflows[0].body.operations, &mut found);
    assert_eq!(found, expected);
}

fn count(operations: &[Operation], found: &mut Vec<(usize, usize)>) {
    for operation in operations {
        if let Action::Call { .. } = operation.action {
            found.push((operation.other_calls.rivals.len(), operation.other_calls.later.len()));
        }
        operation.arms.iter().for_each(|arm| count(&arm.body.operations, found));
    }
}

#[test]
fn calls_are_rivals_only_if_timing_can_decide_between_them() {
    let fork = "if n > 0 => VOUCHER |> reply 1\n|> CARD |> reply 2";
    check("CARD |> reply 1", &[(0, 0)]);
    check(fork, &[(0, 0), (0, 0)]);
    check(&format!("read units[id] as left ordered \"it varies\" |> {}", fork.replace("n >", "left >")), &[(1, 0); 2]);
    let take = "take 1 from units[id] as held ordered \"the last unit\" else busy, unavailable => reply 0";
    check(&format!("{take} else short => VOUCHER |> reply 1\n|> commit held |> CARD |> reply 2"), &[(1, 0); 2]);
}

#[test]
fn a_call_knows_of_those_that_may_follow_it() {
    check("CARD |> VOUCHER |> reply 1", &[(0, 1), (0, 0)]);
    check("call pay(\"card\") as _ else declined => VOUCHER |> reply 1\n|> reply 2", &[(0, 1), (0, 0)]);
}
