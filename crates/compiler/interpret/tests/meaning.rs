//! What expressions, requests and the ordered operators mean, by example.

mod support;

use becalm_interpret::{Action, HttpRequest, MAX_BODY_BYTES, Next, Value};
use support::{Machine, load};

fn operators() -> Machine {
    Machine::new(load(include_str!("operators.calm")))
}

#[track_caller]
fn check(machine: &mut Machine, exchanges: &[(&str, &str)]) {
    for (request, answer) in exchanges {
        assert_eq!(machine.ask(request), *answer, "{request}");
    }
}

#[test]
fn expressions() {
    const FAULT: &str = "422 out_of_range";
    for (expr, answer) in [
        ("[-7 / 2, -7 % 2, 2 + 3 * 4]", "200 [-3,-1,14]"),
        ("9_223_372_036_854_775_807 + 1", FAULT),
        ("sum([9_223_372_036_854_775_807, 1, -1])", FAULT),
        ("1 % 0", FAULT),
        ("[false and 1 / 0 == 0, true or 1 / 0 == 0]", "200 [false,true]"),
        ("some(1) ?? 1 / 0", "200 1"),
        ("[\"Z\" < \"a\", [1] < [1, 0], get([1], 1) < some(0), round < square(0)]", "200 [true,true,true,true]"),
        ("\"{1}-{true}-{count(\"é\")}\"", r#"200 "1-true-2""#),
        ("[n % 2 => n for n in [5, 2, 3]]", "200 [[0,2],[1,5]]"),
        ("tally [t => 2 for t in [\"b\", \"a\", \"b\"]]", r#"200 {"a":2,"b":4}"#),
        ("[tail([1, 2, 3], n) for n in [-1, 2, 9]]", "200 [[],[2,3],[1,2,3]]"),
        (
            "{ a: get([1], -1), b: [get([1], 5)], c: [round, square(2)] }",
            r#"200 {"b":[null],"c":["round",{"square":2}]}"#,
        ),
        ("minus(minus(9, 1), minus(5, 3))", "200 6"),
    ] {
        let items = "enum Shape { round, square(Int) }\nfn minus(a: Int, b: Int) -> Int = a - b";
        let source = format!("{items}\nrequest ask() = GET \"/ask\"\nask |> reply {expr}");
        assert_eq!(Machine::new(load(&source)).ask("GET /ask"), answer, "{expr}");
    }
}

#[test]
fn input_is_validated() {
    let source = r#"
        request put(name: Text(1..3, "a-z "), n: Int(0..9), tags: Option<Set<Int>>) = PUT "/things/{name}"
        request find(n: Int, name: Option<Text>) = GET "/things"
        put |> reply { name, n, tags }
        find |> reply { name, n }"#;
    let mut machine = Machine::new(load(source));
    check(
        &mut machine,
        &[
            (r#"PUT /things/a%20b {"n": 1, "tags": [2, 1, 2], "more": 0}"#, r#"200 {"n":1,"name":"a b","tags":[1,2]}"#),
            (r#"PUT /things/a {"n": 9, "tags": null}"#, r#"200 {"n":9,"name":"a"}"#),
            ("GET /things?n=-1&name=a+%26", r#"200 {"n":-1,"name":"a &"}"#),
            ("GET /things?name=a", "400 invalid"),
            ("GET /things?n=1&n=1", "400 invalid"),
            (r#"PUT /things/abcd {"n": 1}"#, "400 invalid"),
            (r#"PUT /things/A {"n": 1}"#, "400 invalid"),
            ("POST /things", "404 not_found"),
            ("GET /healthz", "200 {}"),
        ],
    );
    for body in ["", "[1]", "null", "{}", r#"{"n": 1.5}"#, r#"{"n": "1"}"#, r#"{"n": 10}"#, r#"{"n": 1} 2"#] {
        assert_eq!(machine.ask(&format!("PUT /things/a {body}")), "400 invalid", "{body}");
    }
}

#[test]
fn refusals_have_an_order() {
    let mut context = load("setting token: Secret\nrequest put(n: Int) = PUT \"/it\" bearer token\nput |> reply {}");
    let settings = [Value::from("t")];
    context.settings = &settings;
    let status = |target, authorization, body| {
        context.route(HttpRequest { method: "PUT", target, authorization, body }).unwrap_err().status
    };
    let huge = [b' '; MAX_BODY_BYTES + 1];
    assert_eq!(status("/other", None, &huge), 404);
    assert_eq!(status("/it", Some("Bearer x"), &huge), 401);
    assert_eq!(status("/it", Some("Bearer t"), &huge), 413);
    assert_eq!(status("/it", Some("Bearer t"), &huge[1..]), 400);
}

#[test]
fn a_full_or_sealed_key_accepts_only_what_it_has() {
    check(
        &mut operators(),
        &[
            ("POST /enter/0/1", "200 {}"),
            ("POST /enter/0/2", "200 {}"),
            ("POST /enter/0/3", "413 full"),
            ("POST /enter/0/2", "200 {}"),
            ("POST /shut/0/2", r#"200 {"sealed":[1,2]}"#),
            ("POST /enter/0/3", "409 sealed"),
            ("POST /enter/0/2", "200 {}"),
            ("POST /shut/0/5", "409 sealed"),
            ("POST /shut/0/2", r#"200 {"sealed":[1,2]}"#),
            ("GET /gate/0", r#"200 {"inside":[1,2],"note":5}"#),
        ],
    );
}

#[test]
fn each_once_has_identities_of_its_own() {
    let source = r#"
        role Fund by fund: Text, replicas 3
        request book(fund: Text, id: Text, n: Int, refund: Bool) = POST "/{fund}/{id}/{n}"
        book
          |> if refund => once id at Fund[fund] ordered "the first counts" |> reply { refunded: n }
          |> once id at Fund[fund] ordered "the first counts"
          |> reply { paid: n }"#;
    check(
        &mut Machine::new(load(source)),
        &[
            (r#"POST /a/x/5 {"refund": false}"#, r#"200 {"paid":5}"#),
            (r#"POST /a/x/3 {"refund": true}"#, r#"200 {"refunded":3}"#),
            (r#"POST /a/x/7 {"refund": false}"#, r#"200 {"paid":5}"#),
            (r#"POST /a/x/7 {"refund": true}"#, r#"200 {"refunded":3}"#),
        ],
    );
}

#[test]
fn a_new_fact_waits_for_a_held_key_which_a_fault_releases() {
    let mut machine = operators();
    let [faulty, writer, reader, rival] =
        ["POST /shut/0/0", "POST /enter/0/1", "GET /gate/0", "POST /shut/0/2"].map(|it| machine.start(it).unwrap());
    assert!([faulty, faulty, rival, rival].map(|event| machine.step(event)) == [true; 4]);
    assert!(!machine.step(writer));
    machine.settle();
    let answers = [faulty, writer, reader, rival].map(|event| machine.answer(event));
    assert_eq!(answers, ["422 out_of_range", "200 {}", r#"200 {"inside":[1]}"#, "409 busy"]);
}

#[test]
fn a_held_key_is_open_to_a_read_and_accepts_what_it_has() {
    let mut machine = operators();
    check(&mut machine, &[("POST /enter/0/1", "200 {}")]);
    let [holder, writer, repeat, reader] =
        ["POST /shut/0/2", "POST /enter/0/2", "POST /enter/0/1", "GET /gate/0"].map(|it| machine.start(it).unwrap());
    assert!([holder, holder, repeat, reader, reader].map(|event| machine.step(event)) == [true; 5]);
    assert!(!machine.step(writer));
    assert_eq!([repeat, reader].map(|event| machine.answer(event)), ["200 {}", r#"200 {"inside":[1]}"#]);
    machine.settle();
    assert_eq!([holder, writer].map(|event| machine.answer(event)), [r#"200 {"sealed":[1]}"#, "409 sealed"]);
    check(&mut machine, &[("GET /gate/0", r#"200 {"inside":[1],"note":5}"#)]);
}

#[test]
fn held_units_make_a_rival_busy_and_taken_ones_make_it_short() {
    let mut machine = operators();
    check(&mut machine, &[("POST /grow/0/3", "200 {}"), ("POST /grow/1/4", "200 {}")]);
    let [holder, rival] = ["POST /buy/0/2/1", "POST /buy/0/2/2"].map(|it| machine.start(it).unwrap());
    // The `once`, and then a turn for each of two keys.
    assert!([holder, holder, holder, rival, rival, rival].map(|event| machine.step(event)) == [true; 6]);
    assert_eq!(machine.answer(rival), "409 busy");
    check(
        &mut machine,
        &[
            ("POST /buy/0/9/1", r#"200 {"held":[[0,2],[1,2]]}"#),
            ("POST /buy/0/2/3", r#"200 {"short":[0]}"#),
            ("POST /buy/0/1/0", "422 out_of_range"),
            ("POST /buy/0/1/4", r#"200 {"released":true}"#),
            ("POST /buy/0/-1/5", "422 out_of_range"),
            ("GET /units/0", r#"200 {"free":1}"#),
            ("GET /units/1", r#"200 {"free":2}"#),
        ],
    );
}

#[test]
fn a_fold_that_faults_leaves_the_state_as_it_was() {
    check(
        &mut operators(),
        &[
            ("POST /append/0/1", r#"200 {"after":[6],"before":[]}"#),
            ("POST /append/0/0", "422 out_of_range"),
            ("POST /append/0/2", r#"200 {"after":[6,3],"before":[6]}"#),
        ],
    );
}

#[test]
fn a_close_gives_only_what_its_manifest_names() {
    check(
        &mut operators(),
        &[
            (r#"POST /spread/0 {"numbers": [0, 1, 2, 12]}"#, "200 {}"),
            ("GET /manifest/0/1", r#"200 {"total":1}"#),
            ("GET /manifest/0/2", "409 conflict"),
            ("GET /manifest/0/3", "waiting"),
        ],
    );
}

#[test]
fn a_client_cannot_steer_a_call_and_an_empty_response_can_settle_it() {
    let context = load(
        r#"role User by user: Text, replicas 3
        service forget(user: Text) = DELETE "http://a:80/users/{user}?why={user}" {
          json {} retry for 1 day answer 204 gone: {}
        }
        request leave(user: Text) = POST "/leave"
        leave |> once user at User[user] ordered "one each" |> call forget(user) as _ |> reply {}"#,
    );
    for (user, escaped) in [("a.b-c", "a.b-c"), ("a..x y&é", "a..x%20y%26%C3%A9"), ("...", "%2E%2E%2E")] {
        let mut machine = Machine::new(context);
        assert_eq!(machine.ask(&format!(r#"POST /leave {{"user": "{user}"}}"#)), "waiting");
        let Next::Action { action: Action::Call(call), .. } = machine.events[0].next() else { panic!("no call") };
        assert_eq!(call.url, format!("http://a:80/users/{escaped}?why={escaped}"));
        assert!(call.outcome(context, 204, b"").is_some());
    }
    for user in [".", "..", "../x y&é", "a/b", "", &"é".repeat(1000)] {
        assert!(Machine::new(context).ask(&format!(r#"POST /leave {{"user": "{user}"}}"#)).starts_with("422"));
    }
}

#[test]
fn a_fault_after_a_call_keeps_the_holds_and_is_never_answered() {
    let context = load(
        r#"role Desk by id: Int, replicas 3
        state box at Desk: Set<Int> sealed with Int
        service tell(n: Int) = POST "http://a/" { json { n } retry for 1 day answer 204 told: {} }
        request shut(id: Int, early: Int, late: Int) = POST "/shut/{id}/{early}/{late}"
        shut
          |> once early at Desk[id] ordered "one each"
          |> seal box[id] as inside ordered "either side" else sealed, busy, unavailable => reply "taken"
          |> call tell(1 / early) as _
          |> commit inside with 1 / late
          |> reply "shut""#,
    );
    let mut machine = Machine::new(context);
    check(&mut machine, &[("POST /shut/0/0/1", "422 out_of_range"), ("POST /shut/0/1/0", "waiting")]);
    let Next::Action { action: Action::Call(call), .. } = machine.events[1].next() else { panic!("no call") };
    let told = call.outcome(context, 204, b"").unwrap();
    assert_eq!(machine.events[1].resume(told), becalm_interpret::Resumed::Moved);
    check(&mut machine, &[("POST /shut/0/1/0", "waiting"), ("POST /shut/0/2/1", r#"200 "taken""#)]);
    assert_eq!(machine.answer(1), "errored");
}

#[test]
fn a_runtime_error_in_a_list_that_a_rule_goes_through_drops_one_fact_in_any_order() {
    let program = load(
        r#"role Meter by meter: Int, replicas 3
        state readings at Meter: Set<Int>
        state periods at Meter: Set<Int>
        request record(reading: Int) = PUT "/{reading}"
        request show(meter: Int) = GET "/{meter}"
        record |> merge reading into readings[1] |> reply {}
        show |> read periods[meter] as found |> reply so far found
        watch readings[meter] as all |> each period in [1000 / it for it in all] |> merge period into periods[meter]"#,
    );
    for order in [["PUT /10", "PUT /20", "PUT /0"], ["PUT /0", "PUT /10", "PUT /20"]] {
        let mut machine = Machine::new(program);
        check(&mut machine, &order.map(|request| (request, "200 {}")));
        check(&mut machine, &[("GET /1", "200 [50,100]")]);
    }
}
