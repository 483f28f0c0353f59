//! A program whose one workflow follows a script of one letter for each step, and answers with what each came to.
//!
//! Its takes and increments are of two to the power of its identity, so a counter tells whose it has had.

use becalm_node::*;

use crate::program::{SCHEMA as USUAL, show};

/// `s` seals, `t` takes, `c` calls, `f` folds, `i` increments, `m` merges, and `w` waits at a threshold. `C` commits the
/// holds and `R` releases them; `E` and `D` do the same, and store the answer with the decision. `e` answers early, and
/// `d` is like `w`, with a deadline of ten minutes.
pub const SCRIPTS: [&str; 16] = [
    "f", "ff", "fiwf", "imf", "stcE", "stcD", "stcCf", "stR", "stwD", "swtcC", "stfR", "sfiE", "tfCf", "twRi", "tcE",
    "sRf",
];
pub const STOCK: u64 = 1 << 62;

static SCHEMA: Schema = Schema {
    tables: &[
        Table { sealed_at: Some(1), ..USUAL.tables[0] },
        Table { ..USUAL.tables[1] },
        Table { ..USUAL.tables[2] },
    ],
    ..USUAL
};
pub static GATEWAY: Program = Program { schema: &SCHEMA, part: Part::Gateway { route }, earlier: &[] };
pub static ROLES: [Program; 3] = [role(0, &[]), role(1, &[(0, 1, follow)]), role(2, &[])];
pub static WITHOUT_THE_VERSION: Program = role(1, &[(0, 2, follow)]);

const fn role(role: RoleId, workflows: &'static [(StepId, Version, WorkflowFn)]) -> Program {
    let folds: &[(StepId, Version, FoldFn)] =
        &[(1, 1, append), (2, 1, append), (3, 1, append), (4, 1, append), (5, 1, append)];
    Program { schema: &SCHEMA, part: Part::Role { role, route, workflows, folds, rules: &[] }, earlier: &[] }
}

fn append(before: Option<&[u8]>, event: &[u8]) -> Option<Bytes> {
    Some([before.unwrap_or_default(), event].concat().into())
}

fn route(cx: Cx, request: &Request) -> Result<Routed, Reply> {
    let words = Vec::from_iter(request.target.split(' ').map(str::as_bytes));
    let (key, event) = (Bytes::from(words[1]), request.target.as_bytes().into());
    let op = match words[0] {
        b"add" => Op::Merge { table: 0, writes: vec![(key, Facts::one(words[2], b""))] },
        b"read" => Op::Read { table: 0, keys: vec![key], may_give_up: false },
        b"count" => Op::LeaderRead { table: 1, keys: vec![key], may_give_up: false },
        b"hear" => Op::LeaderRead { table: 2, keys: vec![key], may_give_up: false },
        b"restock" => increment(b"u", b"", STOCK),
        _ => Op::Once { role: 1, version: 1, key, identity: words[words.len().min(3) - 1].into(), event },
    };
    let durable = matches!(op, Op::Once { .. });
    let flow = async move {
        match cx.perform(0, op).await {
            Outcome::Units(units) => reply(units[0].to_string()),
            Outcome::Values(values) => reply(text(&values[0].clone().unwrap_or_default())),
            outcome => show(outcome),
        }
    };
    Ok(Routed { name: "", durable, flow: Box::pin(flow) })
}

fn increment(key: &[u8], identity: &[u8], amount: u64) -> Op {
    Op::Increment { table: 1, increments: vec![Increment { key: key.into(), identity: identity.into(), amount }] }
}

fn take(amount: u64) -> Op {
    Op::Take { table: 1, amounts: vec![(b"u"[..].into(), amount)] }
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into()
}

fn reply(text: String) -> Result<Reply, Reply> {
    Ok(Reply { status: 200, body: text.into_bytes().into() })
}

/// The event is `run KEY IDENTITY SCRIPT`, or `take AMOUNT`.
fn follow(cx: Cx, event: &[u8]) -> Flow {
    let words = Vec::from_iter(text(event).split(' ').map(String::from));
    Box::pin(async move {
        let [_, key, identity, script] = &words[..] else {
            return show(cx.perform(1, take(words[1].parse().unwrap())).await);
        };
        let (mut told, mut holds) = (String::new(), Vec::new());
        for (letter, step) in script.chars().zip(1..) {
            let (op, done) = operation(letter, key, identity.parse().unwrap(), &holds);
            let answer_with_decision = matches!(letter, 'E' | 'D');
            cx.schedule(Schedule { fence_at_once: letter == 's', answer_with_decision, ..Schedule::default() });
            if letter == 'q' {
                cx.has_provisos(&crate::program::PROVISOS);
            }
            cx.waits_at_most((letter == 'd').then_some(600));
            cx.begins_wait((letter == 'd').then_some(600));
            let mut outcome = cx.perform(step, op.clone()).await;
            while matches!(&outcome, Outcome::Facts(facts) if facts[0].is_empty()) {
                cx.perform(step, Op::Poll).await;
                outcome = cx.perform(step, op.clone()).await;
            }
            holds.extend(matches!(letter, 's' | 't').then_some(step));
            told += &match outcome {
                Outcome::Folded { after, .. } => format!(":folded {}", text(&after)),
                Outcome::SealedValue(_) => format!(":{}", text(&show(outcome)?.body)),
                Outcome::Done | Outcome::Facts(_) | Outcome::Response { .. } => format!(":{done}"),
                refusal => return reply(format!("{told}:{refusal:?}")),
            };
        }
        reply(told)
    })
}

/// A letter's operation, and the word for its success.
fn operation(letter: char, key: &str, identity: u8, holds: &[StepId]) -> (Op, &'static str) {
    let (own, mark) = (Bytes::from(key.as_bytes()), Bytes::from(format!("<{identity}>").as_bytes()));
    let beside = |prefix: &str| Bytes::from([prefix, key].concat().as_bytes());
    let settle = |verdict: Verdict| Op::Settle { holds: holds.iter().map(|&step| (step, verdict.clone())).collect() };
    match letter {
        's' => (Op::Seal { table: 0, key: own }, ""),
        't' => (take(1 << identity), "took"),
        'f' => (Op::Fold { table: 2, key: own, event: mark }, ""),
        'i' => (increment(b"v", &mark, 1 << identity), "added"),
        'm' => (Op::Merge { table: 0, writes: vec![(beside("m"), Facts::one(&mark, b""))] }, "merged"),
        'w' | 'd' => (Op::Read { table: 0, keys: vec![beside("go")], may_give_up: false }, "went on"),
        'c' | 'q' => {
            let call = Call {
                service: "bank",
                method: "POST",
                url: String::new(),
                bearer: None,
                headers: Default::default(),
                content_type: "",
                body: own,
            };
            let retry_seconds = if letter == 'q' { 20 } else { 100_000 };
            (Op::Call { call: Box::new(call), retry_seconds, resolves: |status, _| status != 503 }, "called")
        }
        'e' => (Op::EarlyAnswer(Reply { status: 200, body: b"early"[..].into() }), "answered"),
        'C' | 'E' => (settle(Verdict::Commit { payload: Bytes::default() }), "committed"),
        _ => (settle(Verdict::Release), "released"),
    }
}
