//! What no later compiler may change for a program that is deployed: its fingerprint, its ids, its workflows' versions, the
//! bytes of its events, keys and facts, and the address and body of each call.
//!
//! The folder `6791b508` has the examples as they were at that commit, each beside what that commit made of it. **Never
//! edit those files.** If this test fails, stored data would be refused, workflows in flight would wait for a version that
//! cannot be built, or a retried call would differ under one idempotency key.

use std::collections::BTreeMap;
use std::rc::Rc;

use becalm_node::{Bytes, Coroutine, Cx, Facts, Flow, Next, Op, Outcome, Part, Program, Request, StepId, Verdict};

/// A request's method, target and body.
type Http = (&'static str, &'static str, &'static str);

macro_rules! example {
    ($test:ident, $module:ident, $name:literal, $requests:expr) => {
        #[test]
        fn $test() {
            use becalm_emit_tests::$module::{GATEWAY, ROLES, SOURCE};
            let found = transcript(SOURCE, GATEWAY, ROLES, $requests);
            let recorded = include_str!(concat!("6791b508/", $name, ".txt"));
            found.iter().zip(recorded.lines()).for_each(|(found, recorded)| assert_eq!(found, recorded));
            assert_eq!(found.len(), recorded.lines().count());
        }
    };
}

example!(
    auction_is_compiled_as_it_was,
    frozen_auction,
    "auction",
    &[
        ("PUT", "/lots/vase", r#"{"reserve": 300}"#),
        ("POST", "/lots/vase/bids", r#"{"bidder": "ann", "amount": 70000, "card": "visa-1"}"#),
        ("POST", "/lots/vase/bids", r#"{"bidder": "bob", "amount": 400, "card": "visa-2"}"#),
        ("POST", "/lots/vase/close", r#"{"attempt": "first", "barred": ["eve"]}"#),
    ]
);
example!(
    chat_is_compiled_as_it_was,
    frozen_chat,
    "chat",
    &[
        ("POST", "/rooms/hall/messages", r#"{"author": "ann", "id": "m1", "text": "caf\u00e9 \u0000\u0001 \"hi\""}"#),
        ("PUT", "/rooms/hall/receipts/bob", r#"{"number": 1}"#),
    ]
);
example!(
    ledger_is_compiled_as_it_was,
    frozen_ledger,
    "ledger",
    &[
        ("POST", "/accounts/ann/deposits", r#"{"id": "d1", "amount": 5000}"#),
        ("PUT", "/accounts/ann/cap", r#"{"id": "c1", "largest": 900}"#),
        ("POST", "/accounts/ann/transfers", r#"{"id": "t1", "to": "bob", "amount": 240}"#),
        ("PUT", "/accounts/ann/frozen", r#"{"id": "f1", "frozen": true}"#),
    ]
);
example!(
    poll_is_compiled_as_it_was,
    frozen_poll,
    "poll",
    &[
        ("POST", "/polls/p/votes", r#"{"voter": "ann", "choice": "tea"}"#),
        ("POST", "/polls/p/pledges", r#"{"id": "x", "cents": 1000}"#),
    ]
);
example!(
    quillmart_is_compiled_as_it_was,
    frozen_quillmart,
    "quillmart",
    &[
        ("PUT", "/items/pen", r#"{"price_cents": 1999, "version": 3}"#),
        ("POST", "/items/pen/restocks", r#"{"id": "r1", "qty": 500}"#),
        ("POST", "/carts/c1/lines", r#"{"id": "l1", "sku": "pen", "qty": 2}"#),
        ("POST", "/carts/c1/lines", r#"{"id": "l2", "sku": "ink", "qty": 999}"#),
        ("DELETE", "/carts/c1/lines/l2", ""),
        ("POST", "/carts/c1/checkouts", r#"{"id": "k1", "payment_method": "pm a&b=c/\u00e9+~", "seen": ["l1"]}"#),
    ]
);
example!(
    reach_is_compiled_as_it_was,
    frozen_reach,
    "reach",
    &[("PUT", "/nodes/a/edges/b", ""), ("GET", "/nodes/a/pages?prefix=b", ""),]
);
example!(
    seats_is_compiled_as_it_was,
    frozen_seats,
    "seats",
    &[
        ("POST", "/sections/stalls/seats", r#"{"id": "o1", "seats": 100}"#),
        ("PUT", "/bookings/b1", r#"{"seats": {"stalls": 2, "circle": 1}}"#),
        ("DELETE", "/bookings/b1", ""),
    ]
);

/// The program's digests and ids, and then every operation that these requests ask for.
fn transcript(source: &str, gateway: &Program, roles: &'static [&'static Program], requests: &[Http]) -> Vec<String> {
    let (schema, program) = (gateway.schema, becalm_resolve::resolve(source).unwrap());
    let mut lines = vec![format!("version {:016x}", schema.version)];
    lines.extend(schema.fingerprint.iter().map(|(name, digest)| format!("fingerprint {digest:016x} {name}")));
    lines.extend(schema.tables.iter().map(|it| format!("state {} {} at role {}", it.name, it.id, it.role)));
    for request in &program.requests {
        let steps = Vec::from_iter(request.flow.all_steps().iter().map(|step| step.id));
        lines.push(format!("steps of {} {steps:?}", request.name));
    }
    lines.extend(program.rules.iter().map(|rule| format!("rule {}", rule.id)));
    for role in roles {
        let Part::Role { workflows, folds, .. } = role.part else { unreachable!() };
        lines.extend(workflows.iter().map(|(step, version, _)| format!("workflow {step} {version:016x}")));
        lines.extend(folds.iter().map(|(step, version, _)| format!("fold {step} {version:016x}")));
    }
    let settings = schema.settings.iter().map(|it| if it.name.ends_with("url") { "http://service" } else { SECRET });
    let settings: Rc<[String]> = settings.map(String::from).collect();
    let mut world = World { roles, facts: BTreeMap::new(), values: BTreeMap::new(), lines };
    for &(method, target, body) in requests {
        let Part::Gateway { route, .. } = gateway.part else { unreachable!() };
        let (cx, bearer) = (Cx::new(settings.clone()), format!("Bearer {SECRET}"));
        let request = Request {
            method,
            target,
            authorization: Some(bearer.as_bytes()),
            body: Some(body.as_bytes()),
            ..Request::default()
        };
        world.lines.push(format!("{method} {target}"));
        world.drive(cx.clone(), route(cx, &request).unwrap().flow);
    }
    world.lines
}

const SECRET: &str = "open-sesame";

/// Plays the runtime's part, with nothing refused, and writes down what it is asked.
struct World {
    roles: &'static [&'static Program],
    facts: BTreeMap<(u16, Bytes), Facts>,
    values: BTreeMap<(u16, Bytes), Bytes>,
    lines: Vec<String>,
}

impl World {
    fn drive(&mut self, cx: Cx, flow: Flow) {
        let (mut flow, mut outcome) = (Coroutine::new(cx.clone(), flow), None);
        while let Next::Perform(step, op) = flow.resume(outcome) {
            self.lines.push(format!("  {step} {}", describe(&op)));
            if let Op::Once { role, event, .. } = op {
                let Part::Role { workflows, .. } = self.roles[usize::from(role)].part else { unreachable!() };
                let (_, _, start) = workflows.iter().find(|it| it.0 == step).unwrap();
                return self.drive(cx.clone(), start(cx, &event));
            }
            outcome = Some(self.perform(step, op));
        }
    }

    fn perform(&mut self, step: StepId, op: Op) -> Outcome {
        let facts = |table, key| self.facts.get(&(table, key)).cloned().unwrap_or_default();
        match op {
            Op::Read { table, keys, .. } => Outcome::Facts(keys.into_iter().map(|key| facts(table, key)).collect()),
            Op::Seal { table, key, .. } => Outcome::SealedValue(facts(table, key)),
            Op::Merge { table, writes, .. } => {
                writes.into_iter().for_each(|(key, facts)| self.facts.entry((table, key)).or_default().merge(&facts));
                Outcome::Done
            }
            Op::LeaderRead { table, keys, .. } => {
                Outcome::Values(keys.into_iter().map(|key| self.values.get(&(table, key)).cloned()).collect())
            }
            Op::Fold { table, key, event, .. } => {
                let update = self.roles.iter().find_map(|role| match role.part {
                    Part::Role { folds, .. } => Some(folds.iter().find(|it| it.0 == step)?.2),
                    _ => None,
                });
                let before = self.values.get(&(table, key.clone())).cloned();
                let after = update.unwrap()(before.as_ref().map(|it| &it[..]), &event).unwrap();
                self.lines.push(format!("    gives {}", show(&after)));
                self.values.insert((table, key), after.clone());
                Outcome::Folded { before, after }
            }
            Op::Call { .. } => {
                Outcome::Response { status: 200, body: br#"{"id": "pi_1", "status": "succeeded"}"#[..].into() }
            }
            _ => Outcome::Done,
        }
    }
}

/// Spells an operation without `Debug` or `Serialize`, which may change.
fn describe(op: &Op) -> String {
    let each = |items: &mut dyn Iterator<Item = String>| Vec::from_iter(items).join(", ");
    match op {
        Op::Merge { table, writes, .. } => {
            let facts = writes.iter().flat_map(|(key, facts)| facts.iter().map(move |fact| (key, fact)));
            let mut facts = facts.map(|(key, (path, value))| format!("{} {} {}", show(key), show(path), show(value)));
            format!("merge {table} {}", each(&mut facts))
        }
        Op::Read { table, keys, .. } | Op::LeaderRead { table, keys, .. } => {
            format!("read {table} {}", each(&mut keys.iter().map(|key| show(key))))
        }
        Op::Increment { table, increments, .. } => {
            let mut all = increments.iter().map(|it| format!("{} {} {}", show(&it.key), show(&it.identity), it.amount));
            format!("increment {table} {}", each(&mut all))
        }
        Op::Once { role, version, key, identity, event, .. } => {
            format!("once {role} {version:016x} {} {} {}", show(key), show(identity), show(event))
        }
        Op::Seal { table, key, .. } => format!("seal {table} {}", show(key)),
        Op::Take { table, amounts, .. } => {
            format!("take {table} {}", each(&mut amounts.iter().map(|(key, units)| format!("{} {units}", show(key)))))
        }
        Op::Fold { table, key, event, .. } => format!("fold {table} {} {}", show(key), show(event)),
        Op::Settle { holds, .. } => each(&mut holds.iter().map(|(step, verdict)| match verdict {
            Verdict::Commit { payload } => format!("commit {step} {}", show(payload)),
            Verdict::Release => format!("release {step}"),
        })),
        Op::Call { call, .. } => {
            format!("call {} {} {} {}", call.method, call.url, call.content_type, show(&call.body))
        }
        other => panic!("commit 6791b508 asked for no {other:?} here"),
    }
}

fn show(bytes: &[u8]) -> String {
    format!("`{}`", bytes.escape_ascii())
}
