//! What a request is taken to mean, or why it is refused.

use std::rc::Rc;

use becalm_data::{Decoder, List, Map, Route, Segment, Set, Shape, Text, Value, flow, route, variants};
use becalm_node::{Coroutine, Cx, Edition, Flow, Next, Request};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Size {
    Small,
    Exact(i64),
}
variants!(Size { 0 Small: "small", 1 Exact(it): "exact" });

const NAME: Shape = Shape::text_of(1, 4, &[(b'a', b'z'), (b'_', b'_')]);
const SIZE: Shape = Shape::Enum(&[("small", None), ("exact", Some(Shape::int(1, 9)))]);

/// Replies with the parameters, as nested pairs.
fn echo<T: Value + 'static>(_: Cx, input: &mut Decoder) -> Flow {
    let params: T = input.take();
    flow::start(becalm_data::budget::EVENT, async move { flow::reply(200, &params) })
}

const OPEN: Route = Route {
    name: "",
    method: "POST",
    path: &[],
    fields: &[],
    takes_any_body: false,
    bearer: None,
    signature: None,
    token: None,
    is_live: false,
    durable: false,
    start: echo::<bool>,
    ends: None,
};

static ROUTES: &[Route] = &[
    Route {
        method: "GET",
        path: &[Segment::Literal("find"), Segment::Param("text", Shape::TEXT)],
        fields: &[("n", Shape::int(-5, 5)), ("also", Shape::Option(&Shape::TEXT))],
        start: echo::<(Text, (i64, Option<Text>))>,
        ..OPEN
    },
    Route {
        fields: &[("name", NAME), ("tags", Shape::Option(&Shape::Set(&NAME))), ("sizes", Shape::List(&SIZE))],
        start: echo::<(Text, (Option<Set<Text>>, List<Size>))>,
        ..OPEN
    },
    Route {
        method: "PUT",
        fields: &[("names", Shape::Map(&NAME, &Shape::Bool)), ("numbers", Shape::Map(&Shape::INT, &Shape::INT))],
        bearer: Some(0),
        start: echo::<(Map<Text, bool>, Map<i64, i64>)>,
        ..OPEN
    },
    Route {
        path: &[Segment::Literal("grown")],
        fields: &[("note", Shape::Option(&Shape::TEXT))],
        takes_any_body: true,
        start: echo::<Option<Text>>,
        ..OPEN
    },
];

fn answer(request: Request) -> String {
    let cx = Cx::new(Rc::from(["secret".to_owned()]));
    let reply = match route(ROUTES, cx.clone(), &request).map(|routed| Coroutine::new(cx, routed.flow).resume(None)) {
        Ok(Next::Reply(reply) | Next::RuntimeError(reply)) | Err(reply) => reply,
        Ok(Next::Perform(..)) => unreachable!(),
    };
    let json: serde_json::Value = serde_json::from_slice(&reply.body).unwrap();
    json["detail"].as_str().map_or_else(|| json.to_string(), |detail| format!("{} {detail}", reply.status))
}

/// `request` is `METHOD TARGET [BODY]`, and the answer must begin with `expected`.
#[track_caller]
fn check(request: &str, expected: &str) {
    let mut words = request.splitn(3, ' ');
    let [method, target, body] = [(); 3].map(|()| words.next().unwrap_or_default());
    let answer = answer(Request {
        method,
        target,
        authorization: Some(b"bearer secret"),
        body: Some(body.as_bytes()),
        ..Request::default()
    });
    assert!(answer.starts_with(expected), "{answer}");
}

#[test]
fn urls_are_decoded() {
    check("GET /find/a%2Fb+c?x&n=-5", r#"["a/b+c",[-5,null]]"#);
    check("GET /find/%C3%A9?als%6F=a+b%26&n=0", r#"["é",[0,"a b&"]]"#);
    check("GET /find/?n=0", r#"["",[0,null]]"#);
    check("GET /find/%FF?n=0", "400 `text` is not UTF-8.");
    check("GET /find/a?n=6", "400 `n` must be a whole number from -5 to 5.");
    check("GET /find/a?n=1&n=1", "400 `n` is given twice.");
    check("GET /find/a", "400 `n` is missing from the query");
    for unknown in
        ["GET /find", "GET /find/a/", "GET /finds/a", "GET find/a", "DELETE /", "POST //", "POST *", "POST ?"]
    {
        check(unknown, "404");
    }
}

#[test]
fn bodies_are_made_canonical() {
    check(
        r#"POST / {"sizes": [{"exact": 2}, "small"], "x": [{}], "name": "\u0061"}"#,
        r#"["a",[null,[{"exact":2},"small"]]]"#,
    );
    check(r#"POST / {"tags": ["b", "ab", "a", "b"], "name": "a", "sizes": []}"#, r#"["a",[["a","ab","b"],[]]]"#);
    check(
        r#"PUT / {"names": {"b": true, "a": false}, "numbers": [[3e2, 1.0], [-1, 3], [-1, 2]]}"#,
        r#"[{"a":false,"b":true},[[-1,2],[300,1]]]"#,
    );
}

#[test]
fn a_bad_body_is_told_what_to_change() {
    check("POST / []", "400 The body must be an object.");
    check("POST / {", "400 The body is not JSON");
    check(r#"POST / {"name": "a", "sizes": []} x"#, "400 The body is not JSON");
    check(r#"POST / {"name": "a"}"#, "400 `sizes` is missing; it must be an array.");
    check(r#"POST / {"name": "a", "name": "a"}"#, "400 `name` is given twice.");
    check(r#"POST / {"tags": ["a", "A"]}"#, "400 `tags[1]` must be a string of 1 to 4 characters from [_ a-z].");
    check(r#"POST / {"sizes": [{"exact": 1.5}]}"#, "400 `sizes[0].exact` must be a whole number from 1 to 9.");
    check(r#"POST / {"sizes": ["exact"]}"#, r#"400 `sizes[0]` must be one of "small", {"exact": ...}."#);
    check(r#"PUT / {"names": {"": true}}"#, "400 `names.` must be named by a string of 1 to 4");
    check(r#"PUT / {"numbers": [[1, 2, 3]]}"#, "400 `numbers[0]` must be a [key, value] pair.");
    check(r#"PUT / {"numbers": [[9223372036854775808, 2]]}"#, "400 `numbers[0]` must be a whole number that fits");
}

#[test]
fn depth_is_the_programs_and_not_the_senders() {
    let deep = "[".repeat(30_000) + &"]".repeat(30_000);
    check(&format!(r#"POST / {{"x": {deep}, "name": "a", "sizes": []}}"#), r#"["a""#);
    check(&format!(r#"POST / {{"sizes": {deep}}}"#), "400");
}

#[test]
fn refusals_come_in_order() {
    let status = |target, authorization: &[u8], body| {
        answer(Request { method: "PUT", target, authorization: Some(authorization), body, ..Request::default() })[..3]
            .to_owned()
    };
    assert_eq!(status("/nowhere", b"", None), "404");
    for wrong in ["", "secret", "Bearer ", "Bearer secre", "Bearer secrets", "Bearer Secret", "Digest secret"] {
        assert_eq!(status("/", wrong.as_bytes(), None), "401");
    }
    assert_eq!(status("/", b"Bearer secret", None), "413");
    assert_eq!(status("/", b"Bearer secret", Some(b"\xFF")), "400");
}

#[test]
fn a_field_that_is_left_out_is_reported_as_work() {
    const RECORDS: Shape = Shape::List(&Shape::Record(&[("a", Shape::Option(&Shape::Bool))]));
    let work = |json: &str| {
        becalm_node::metered(|| becalm_data::parse_json::<List<Option<bool>>>(&RECORDS, json.as_bytes()).unwrap()).1
    };
    assert_eq!(work("[{}, {}, {}]"), 3 * becalm_data::budget::UNIT);
    assert_eq!(work(r#"[{"a": true}]"#), 0);
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "one body takes longer than a whole iteration")]
fn a_body_of_empty_records_is_decoded_within_one_iteration_of_a_gateway() {
    let fields = (0..40).map(|number| (&*format!("f{number:02}").leak(), Shape::Option(&Shape::Bool)));
    let records = Shape::List(Box::leak(Box::new(Shape::Record(Vec::from_iter(fields).leak()))));
    let body = format!(r#"{{"items": [{}]}}"#, vec!["{}"; 21_000].join(","));
    let start = |_, _: &mut Decoder| flow::start(becalm_data::budget::EVENT, async { flow::reply(200, &true) });
    let routes = [Route { path: &[Segment::Literal("a")], fields: vec![("items", records)].leak(), start, ..OPEN }];
    let request = Request {
        method: "POST",
        target: "/a",
        authorization: None,
        body: Some(body.as_bytes()),
        ..Request::default()
    };
    let (_, work) = becalm_node::metered(|| route(&routes, Cx::new(Rc::from([])), &request));
    assert!(work <= 4 << 20, "one body takes longer than a whole iteration");
}

#[test]
fn each_check_of_a_forged_signature_is_reported_as_work() {
    static TOKEN: becalm_data::SignedToken =
        becalm_data::SignedToken { terms: |settings| [&settings[0], "issuer", "audience"], claims: &[] };
    let work = |keys: usize| {
        let keys = vec![r#"{"kty": "EC", "crv": "P-384", "x": "AQ", "y": "AQ"}"#; keys].join(",");
        // The token's header is `{"alg":"ES384"}`.
        let authorization = Some(&b"Bearer eyJhbGciOiJFUzM4NCJ9.e30.AQ"[..]);
        let request = Request { method: "POST", target: "/a", authorization, body: Some(b"{}"), ..Request::default() };
        let routes = [Route { path: &[Segment::Literal("a")], token: Some(&TOKEN), ..OPEN }];
        let cx = Cx::new(Rc::from([format!(r#"{{"keys": [{keys}]}}"#)]));
        let (routed, work) = becalm_node::metered(|| route(&routes, cx, &request));
        assert_eq!(routed.err().map(|reply| reply.status), Some(401));
        work
    };
    // An iteration of a gateway ends after 4 MiB.
    assert!(work(1) >= 1 << 19, "a check is reported as {}", work(1));
    assert_eq!(work(4), 4 * work(1));
}

#[test]
fn a_version_reads_more_of_a_request_only_if_the_other_would_refuse_it_or_ignore_a_field() {
    const MAYBE: Shape = Shape::Option(&Shape::TEXT);
    static OLD: &[Route] = &[Route { path: &[Segment::Literal("usd")], fields: &[("client", MAYBE)], ..OPEN }];
    static NEW: &[Route] = &[Route { path: &[Segment::Param("currency", NAME)], fields: &[("link", MAYBE)], ..OPEN }];
    let old = Edition { values_read: |request| becalm_data::values_read(OLD, request), ..Edition::NONE };
    let new = Edition { values_read: |request| becalm_data::values_read(NEW, request), ..Edition::NONE };
    for (target, body, is_newer) in [
        ("/usd", r#"{"client": "app", "link": "here"}"#, true),
        ("/usd", r#"{"client": "app", "link": null}"#, false),
        ("/usd", "{}", false),
        ("/eur", "{}", true),
        ("/EUR", "{}", false),
    ] {
        let request =
            Request { method: "POST", target, authorization: None, body: Some(body.as_bytes()), ..Request::default() };
        assert_eq!(new.reads_more_than(&old, &request), is_newer, "{target} {body}");
    }
}

#[test]
fn a_route_that_has_gained_its_first_field_still_ignores_a_body_that_does_not_name_it() {
    for body in ["[]", "\"\"", "0", " ", "undefined", "submit=Pay", "{pay:1}", "{'pay': 1}"] {
        check(&format!("POST /grown {body}"), "null");
    }
    check(r#"POST /grown {"note": "hi"}"#, r#""hi""#);
    for body in ["note=hi", r#"[{"note": "hi"}]"#, r#"{"no"#, "{note:hi}", r#"{"n\u006fte": 1,}"#, "n\0o\0t\0e\0"] {
        check(&format!("POST /grown {body}"), "400");
    }
}
