//! The budget: the emitted code and the reference spend exactly the same, and no request gets past it.

use std::rc::Rc;

use becalm_data::{FactPath, Text, budget};
use becalm_emit_tests::costs::{GATEWAY, ROLES};
use becalm_interpret::{EVENT_BUDGET, HttpRequest};
use becalm_node::{Budget, Coroutine, Cx, Facts, Next, Op, Outcome, Part, Request};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::json;

use crate::twins;

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn everything_costs_the_same_in_both_forms(xs in vec(0..9, 0..6), words in vec("[ab.é]{0,2}|[a-z]{40,60}", 0..6)) {
        let mut twins = twins!(costs);
        for target in ["/builtins", "/operators", "/lattices", "/workflow"] {
            let passage = twins.post(target, json!({ "id": "a", "xs": xs, "words": words }));
            assert!(matches!(passage.status, 200 | 409), "{target}: {passage:?}");
        }
    }
}

fn numbers(count: usize) -> serde_json::Value {
    json!({ "id": "a", "xs": Vec::from_iter((0..count).map(|n| n * 7 % 10)) })
}

/// The first size in the range that does not pass.
fn first_to_fail(sizes: std::ops::Range<usize>, mut passes: impl FnMut(usize) -> bool) -> usize {
    sizes.start + Vec::from_iter(sizes).partition_point(|&size| passes(size))
}

#[test]
fn a_costly_request_faults_from_the_same_size_in_both_forms() {
    for target in ["/sums", "/ranks", "/squares", "/idles", "/scatters", "/carries", "/hoards", "/holds"] {
        let status = |count| twins!(costs).post(target, numbers(count)).status;
        assert_eq!(status(32_000), 422, "{target} with the largest body that is allowed");
        let least = first_to_fail(1..600, |count| status(count) == 200);
        assert_eq!((status(least - 1), status(least)), (200, 422), "{target}");
    }
}

#[test]
fn a_program_with_a_limit_has_a_budget_for_each_replica_in_both_forms() {
    // Each pair of numbers costs 64, so 361 numbers fit in one budget and 809 in five.
    for target in ["/gateway", "/workflow", "/update"] {
        assert_eq!([809, 810].map(|count| twins!(limited).post(target, numbers(count)).status), [200, 422], "{target}");
    }
}

#[test]
fn a_workflow_has_the_budget_that_its_journal_gives_it() {
    let status = |budget, count| {
        let (mut emitted, body) = (twins!(limited).emitted, numbers(count).to_string());
        emitted.budget_of_workflows = budget;
        emitted
            .run(HttpRequest { method: "POST", target: "/workflow", authorization: None, body: body.as_bytes() })
            .status
    };
    assert_eq!([361, 362].map(|count| status(Budget::Factor(1), count)), [200, 422]);
    assert_eq!(status(Budget::Unlimited, 2000), 200);
}

#[test]
fn a_turn_or_a_call_costs_as_much_as_there_is_in_it_in_both_forms() {
    // A square of 360 is within the budget at 64 for each turn, and one of 480 at 32.
    for (target, too_many) in [("/grinds", 360), ("/churns", 480)] {
        let status = |count| twins!(costs).post(target, numbers(count)).status;
        let least = first_to_fail(1..600, |count| status(count) == 200);
        assert_eq!((status(least - 1), status(least), least < too_many), (200, 422, true), "{target}");
    }
}

#[test]
fn an_event_that_is_too_large_to_finish_faults_before_its_call_in_both_forms() {
    let status_and_calls = |count| {
        let mut twins = twins!(costs);
        (twins.post("/books", numbers(count)).status, twins.emitted.calls)
    };
    let least = first_to_fail(1..600, |count| status_and_calls(count).0 == 200);
    assert_eq!([least - 1, least].map(status_and_calls), [(200, 1), (422, 0)]);
}

#[test]
fn the_last_byte_of_the_budget_can_be_spent() {
    // The event pays four times for the identity, which is also the key, so each of its bytes costs eight.
    let passage = |length| {
        let mut body = numbers(225);
        body["id"] = json!("a".repeat(length));
        twins!(costs).post("/carries", body)
    };
    let least = first_to_fail(0..60_000, |length| passage(length).status == 200);
    assert_eq!((passage(least - 1).spent[0], passage(least).status), (EVENT_BUDGET, 422));
}

#[test]
fn a_read_of_several_keys_faults_from_the_same_size_in_both_forms() {
    let (mut twins, keys) = (twins!(costs), Vec::from_iter((0..60).map(|key| key.to_string())));
    keys.chunks(20).for_each(|keys| _ = twins.post("/fills", json!({ "keys": keys, "word": "w".repeat(50_000) })));
    assert_eq!([41, 42].map(|count| twins.post("/gathers", json!({ "keys": keys[..count] })).status), [200, 422]);
}

#[test]
fn a_request_that_only_reads_can_return_a_key_of_any_size() {
    let mut twins = twins!(costs);
    for number in 0..40 {
        assert_eq!(twins.post("/jots", json!({ "note": format!("{number:60000}") })).status, 200);
    }
    assert_eq!(twins.post("/lists", json!({})).body["copies"].as_array().map(Vec::len), Some(40));
    assert_eq!(twins.post("/pages", json!({})).body["notes"].as_array().map(Vec::len), Some(40));
    assert_eq!(twins.post("/echoes-notes", json!({})).status, 422, "a large key pays for no other work");
    assert_eq!(twins.post("/files", json!({})).status, 422);
}

#[test]
fn an_address_that_is_too_long_or_leaves_its_path_is_a_fault_in_both_forms() {
    let status = |word: &str| twins!(costs).post("/calls", json!({ "word": word })).status;
    let room = 8000 - "http://echo.test/?hello".len();
    assert_eq!([".", "..", &"a".repeat(room + 1)].map(status), [422; 3]);
    assert_eq!(["...", ".a", &"a".repeat(room)].map(status), [200; 3]);
}

#[test]
fn dots_that_a_parameter_makes_with_what_is_beside_it_are_a_fault_in_both_forms() {
    // The path is `/{a}.{b}/%2{c}/{d};v=1/{b}#end`.
    let status =
        |[a, b, c, d]: [&str; 4]| twins!(costs).post("/erases", json!({"a": a, "b": b, "c": c, "d": d})).status;
    for bad in
        [["", "", "0", "d"], [".", "", "0", "d"], ["a", "..", "0", "d"], ["a", "b", "e", "d"], ["a", "b", "E.", "d"]]
    {
        assert_eq!(status(bad), 422, "{bad:?}");
    }
    // A proxy that decodes the path gives the server behind it a real `;`.
    assert_eq!(["..", "..;", ".;x"].map(|d| status(["a", "b", "0", d])), [422; 3]);
    // It also gives it a real `/`, `\`, `?` or `#`.
    for d in ["../x", "x/..", "x/../../y", "./x", "..\\x", "x\\.", "x/..;/y", "..?x", "x/..#"] {
        assert_eq!(status(["a", "b", "0", d]), 422, "{d}");
    }
    assert_eq!(status(["x/.", "/y", "0", "d"]), 422);
    assert_eq!(status(["a", "b", "f..", "d"]), 422);
    assert_eq!(["a..b", "..c", "%2e%2e%2e"].map(|d| status(["a", "b", "0", d])), [200; 3]);
    for good in [["a", "b", "0", "d"], ["..", "b", "e..", "..."], ["", "b", "0", "d;.."]] {
        assert_eq!(status(good), 200, "{good:?}");
    }
}

#[test]
fn a_parameter_that_adds_a_segment_or_leaves_one_empty_is_a_fault_in_both_forms() {
    // The address is `/queues/%2F/{name}?also={name}`.
    let status = |name: &str| twins!(costs).post("/queues", json!({ "name": name })).status;
    for name in ["/", "\\", "//", "/a", "a/", "a//b", "a/\\b", "a/;b", "?/?", "a/#", "a/b", "a\\b", "", ";a", "#a", "?"]
    {
        assert_eq!(status(name), 422, "{name}");
    }
    assert_eq!(["a#", "a?", "a?b"].map(status), [422; 3], "a proxy could end the path there");
    assert_eq!(["a", "%2G", "a;b"].map(status), [200; 3]);
}

#[test]
fn a_parameter_stays_in_its_segment_however_often_the_path_is_decoded() {
    let status = |name: &str| twins!(costs).post("/queues", json!({ "name": name })).status;
    let deep = format!("a%{}2Fb", "25".repeat(1000));
    for name in ["a%2Fb", "a%5cb", "%2e%2e", ".%2E", "a%3F", "a%23", "%3Ba", "a%252Fb", "a%%32%46b", &deep] {
        assert_eq!(status(name), 422, "{name}");
    }
    assert_eq!(["100%", "%25", "a%20b", "%%2", "%2e%2e%2e"].map(status), [200; 5]);
}

#[test]
fn a_services_parameter_may_have_the_slashes_or_the_empty_text_that_its_type_names() {
    // The path is `/%2F/{a}/{any}/{deep}/`. Only `any` has a least length of 0, and only the alphabet of `deep` has `/`.
    let status =
        |[a, any, deep]: [&str; 3]| twins!(costs).post("/folders", json!({"a": a, "any": any, "deep": deep})).status;
    for good in [["a", "b", "c"], ["a", "", "c"], ["a", "b", "c/d/e"], ["a", "b", "c#"], ["a", "", "c..d/..e"]] {
        assert_eq!(status(good), 200, "{good:?}");
    }
    for bad in [["a/b", "b", "c/d"], ["", "", "c"], ["a", "b/c", "c"], ["a?", "b", "c?"], ["a", "/", "c"]] {
        assert_eq!(status(bad), 422, "{bad:?}");
    }
    for deep in
        ["", "/", "\\", "/a", "a/", "a//b", "a/\\b", "a/;b", "?/?", "a/#", "../a", "a/..", "a\\.", "a/..;/b", "a/..#"]
    {
        assert_eq!([status(["a", "b", deep]), status(["a", "", deep])], [422; 2], "{deep}");
    }
}

/// Releases before 0.5.0 logged such calls, and their journals must still be replayed.
#[test]
fn a_logged_call_with_dots_is_left_to_an_operator_and_a_harmless_one_is_sent_as_before() {
    let (Part::Gateway { route }, Part::Role { workflows, .. }) = (GATEWAY.part, ROLES[0].part) else { panic!() };
    for (d, sent, is_left) in
        [("../x", "/..%2Fx;", true), ("/", "/%2F;", true), ("a/b", "/a%2Fb;", true), ("a b", "/a%20b;", false)]
    {
        let (cx, body) = (Cx::new(Rc::from(["hello".to_owned()])), json!({"a": "a", "b": "b", "c": "0", "d": d}));
        let body = body.to_string();
        let request = Request {
            method: "POST",
            target: "/erases",
            authorization: None,
            body: Some(body.as_bytes()),
            ..Request::default()
        };
        let flow = route(cx.clone(), &request).unwrap().flow;
        let Next::Perform(step, Op::Once { event, .. }) = Coroutine::new(cx.clone(), flow).resume(None) else {
            panic!()
        };
        let (_, _, start) = workflows.iter().find(|it| it.0 == step).unwrap();
        let mut workflow = Coroutine::new(cx.clone(), start(cx, &event));
        workflow.has_logged_calls(1);
        let Next::Perform(_, Op::Call { call, .. }) = workflow.resume(None) else { panic!("it is not at its call") };
        assert!(call.url.contains(sent), "{}", call.url);
        assert_eq!(workflow.leaves_call_to_operator(), is_left);
    }
}

#[test]
fn a_wait_costs_the_same_however_often_it_reads() {
    let (Part::Gateway { route }, Part::Role { workflows, .. }) = (GATEWAY.part, ROLES[0].part) else { panic!() };
    let (cx, body) = (Cx::new(Rc::from(["hello".to_owned()])), numbers(350).to_string());
    let request = Request {
        method: "POST",
        target: "/repeats",
        authorization: None,
        body: Some(body.as_bytes()),
        ..Request::default()
    };
    let flow = route(cx.clone(), &request).unwrap().flow;
    let Next::Perform(step, Op::Once { event, .. }) = Coroutine::new(cx.clone(), flow).resume(None) else { panic!() };
    let left_after = |repeats| {
        let (_, _, start) = workflows.iter().find(|it| it.0 == step).unwrap();
        let mut workflow = Coroutine::new(cx.clone(), start(cx.clone(), &event));
        workflow.resume(None);
        for _ in 0..repeats {
            let below = workflow.resume(Some(Outcome::Facts(vec![Facts::default()])));
            assert!(matches!(below, Next::Perform(_, Op::Poll)));
            assert!(budget::left().unwrap() < EVENT_BUDGET / 10, "one test of the threshold takes most of a budget");
            assert!(matches!(workflow.resume(Some(Outcome::Done)), Next::Perform(_, Op::Read { .. })));
        }
        let raised = FactPath::at(&Text::from("a")).field(3).flag(true).facts;
        let end = workflow.resume(Some(Outcome::Facts(vec![raised])));
        assert!(matches!(end, Next::Reply(reply) if reply.status == 200));
        budget::left()
    };
    assert_eq!(left_after(20), left_after(0));
}

/// The answer is kept for ever, and a client can have one more for each small request.
#[test]
fn a_rejected_checkout_has_a_small_answer_however_large_its_cart() {
    let mut twins = twins!(quillmart);
    for line in 0..1024 {
        twins.post("/carts/c/lines", json!({ "id": format!("{line}"), "sku": format!("{line:064}"), "qty": 1 }));
    }
    let answer = twins.post("/carts/c/checkouts", json!({ "id": "a", "payment_method": "p" })).body;
    assert!(answer["reason"] == "out_of_stock" && answer.to_string().len() < 200, "{answer}");
}

/// The place of the call among a checkout's operations, after the `once`, the seal, the read and the take.
const AT_THE_CALL: usize = 4;
/// The size of a line of an order, with a price and the longest ids.
const LARGEST_ORDER_LINE: usize = 352;

/// Each of a key's three replicas takes facts up to the limit, so racing writers can leave three times as many.
#[test]
fn the_largest_cart_is_bought_with_room_to_spare() {
    for (lines, share) in [(1024, 5), (3 * 1024, 1)] {
        let mut emitted = twins!(quillmart).emitted;
        let mut send = |method, target: &str, body: serde_json::Value| {
            let body = body.to_string();
            emitted.run(HttpRequest {
                method,
                target,
                authorization: Some("Bearer open sesame"),
                body: body.as_bytes(),
            })
        };
        let ids = Vec::from_iter((0..lines).map(|line| format!("{line:064}")));
        for id in &ids {
            send("PUT", &format!("/items/{id}"), json!({ "price_cents": 1_000_000_000, "version": 0 }));
            send("POST", &format!("/carts/{}/lines", ids[0]), json!({ "id": id, "sku": id, "qty": 999 }));
        }
        let mut checkout = |body| send("POST", &format!("/carts/{}/checkouts", ids[0]), body);
        let mut bought = checkout(json!({ "id": ids[0], "payment_method": "p".repeat(255) }));
        let changed = checkout(json!({ "id": ids[0], "payment_method": "p", "seen": ids[..970] }));
        assert_eq!((&bought.body["status"], &changed.body["reason"]), (&json!("confirmed"), &json!("cart_changed")));
        let viewed = send("GET", &format!("/carts/{}", ids[0]), json!({}));
        // The call pays beforehand for the order's lines, which the commit then pays for out of a new budget.
        assert!(bought.spent[AT_THE_CALL] < EVENT_BUDGET * 4 / 5);
        bought.spent[AT_THE_CALL] -= 4 * LARGEST_ORDER_LINE * lines;
        let spent = [bought.spent, changed.spent, viewed.spent].concat();
        assert!(spent.iter().all(|spent| spent * share < EVENT_BUDGET), "{lines} lines: {spent:?}");
    }
}

/// The status of a checkout of a cart of any size, with its number of calls and the most that it spent after one.
/// The provider's response is the largest that a server accepts, and nearly all of it goes into the order.
fn check_out(lines: usize, are_removed: bool) -> (u16, usize, usize) {
    let mut emitted = twins!(quillmart).emitted;
    let response = |id: &str| format!(r#"{{"id":"{id}","status":"succeeded"}}"#);
    emitted.response = response(&"i".repeat((256 << 10) - response("").len())).into_bytes();
    let mut send = |method, target: &str, body: serde_json::Value| {
        let (authorization, body) = (Some("Bearer open sesame"), body.to_string());
        emitted.run(HttpRequest { method, target, authorization, body: body.as_bytes() })
    };
    let sku = "s".repeat(64);
    send("PUT", &format!("/items/{sku}"), json!({ "price_cents": 1_000_000_000, "version": 0 }));
    for line in 0..lines {
        // A line's id is paid for once more than its item's name, so short ids leave the most for after the call.
        let id = if are_removed { format!("{line:x}") } else { format!("{line:064}") };
        send("POST", "/carts/c/lines", json!({ "id": id, "sku": sku, "qty": 999 }));
        if are_removed && line > 0 {
            send("DELETE", &format!("/carts/c/lines/{id}"), json!({}));
        }
    }
    let checkout = send("POST", "/carts/c/checkouts", json!({ "id": sku, "payment_method": "p" }));
    (checkout.status, emitted.calls, checkout.spent.into_iter().skip(AT_THE_CALL + 1).max().unwrap_or(0))
}

/// The lines cost five times their size before the call and four times after it, which leaves a fifth of the budget
/// for a response that can cost a twenty-fourth.
#[test]
fn a_cart_of_any_size_is_either_bought_or_refused_before_its_card_is_charged() {
    for (largest, are_removed) in [(11_736, false), (17_590, true)] {
        let (status, calls, spent) = check_out(largest, are_removed);
        assert!(
            (status, calls) == (200, 1) && spent < 3 * EVENT_BUDGET * 9 / 10,
            "{status} after {calls} calls, {spent}"
        );
        assert_eq!(check_out(largest + 1, are_removed), (422, 0, 0));
    }
}
