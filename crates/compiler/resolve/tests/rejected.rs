//! The errors of the parser and the resolver, as their reader sees them. Each snapshot is a program with many
//! mistakes, which also shows that one mistake neither hides nor causes another.

use becalm_syntax::{Style, render};

/// Declarations that any of the programs may use. They come last, so that line numbers start at the program.
const DECLARATIONS: &str = r#"
role Room by room: Text, replicas 3
state tags at Room: Set<Text>
state draft at Room: { words: Set<Text>, votes: Map<Text, Counter> } sealed with Int
state slots at Room: Bounded
state owner at Room: Ordered<Option<Text>> = none
setting token: Secret
setting greeting: Text = "hello"
"#;

#[track_caller]
fn rejected(name: &str, source: &str) {
    let source = source.trim_start();
    let program = format!("{source}{DECLARATIONS}");
    let errors = becalm_resolve::resolve(&program).expect_err("the program should be rejected");
    insta::assert_snapshot!(name, format!("{source}\n{}", render(&errors, "test.calm", &program, Style::Plain)), "");
}

/// Declares a request `a`, `b`, … for each of the pipelines.
#[track_caller]
fn rejected_pipelines(name: &str, count: usize, source: &str) {
    let requests = ('a'..).take(count).map(|name| format!("request {name}(room: Text) = POST \"/{name}\"\n"));
    rejected(name, &format!("{source}{}", requests.collect::<String>()));
}

#[test]
fn syntax() {
    rejected(
        "syntax",
        r#"
type Pair = { left: Int right: Int }
struct Point {}
fn f(if: Int) -> Int = 1
fn g() -> Text = "open { brace"
fn h() -> Text = "a {1 +} b"
a
  |> merge 1 into tags
  |> map x
  |> if 1 < 2 < 3 => reply 1
  |> let big = 99999999999999999999
  |> let y = xs[0]
  |> if a && b => reply 1
  |> let text = "\q"
  |> read tags[room] as t ordered
  |> error 404 "not_found"
"#,
    );
}

#[test]
fn declarations() {
    rejected(
        "declarations",
        r#"
type Tree = { children: List<Forest> }
type Forest = Set<Tree>
type Word = Text(1..9, "z-a")
type Login = { name: String, password: Secret }
enum Colour { red, red }
role Gateway by id: Int, replicas 3
role Pair by id: Int, replicas 2
setting size: Int(1..9) = 10
state title at Room: { tags: Set<Text>, name: Text }
state turn at Room: Ordered<Int>
state motto at Room: Ordered<Text> = greet()
state trees at Room: Set<Tree>
fn greet() -> Text = greeting
fn even(n: Int) -> Bool = n == 0 or odd(n - 1)
fn odd(n: Int) -> Bool = n != 0 and even(n - 1)
"#,
    );
}

#[test]
fn values() {
    rejected(
        "values",
        r#"
type Point = { x: Int, y: Int }
enum Door { open, shut(Int) }
enum Shop { open }
fn a(point: Point) -> Int = poimt.x * point.z
fn b() -> Point = { x: 1 }
fn c(n: Option<Int>) -> Int = n + 1
fn d(n: Int) -> Option<Int> = n
fn e(swapped: { y: Int, x: Int }) -> Point = swapped
fn f(door: Door) -> Int = match door { open => 0 }
fn g() -> Int = let unknown = []; count(unknown)
fn h() -> Bool = open == open
fn i() -> Text = "Bearer {token}"
fn j() -> Text = "a" + "b"
fn k() -> Int = max(1, 2)
request l() = GET "/l"
l |> reply count(tags)
"#,
    );
}

#[test]
fn routes_and_services() {
    rejected(
        "routes_and_services",
        r#"
request a(id: Text) = GET "/users/{id}"
request b() = GET "/users/me"
request c() = GET "/healthz"
request d(id: Int) = PUT "/v{id}" bearer greeting
request e(ids: List<Int>) = GET "/search"
a |> reply 1
b |> reply 2
c |> reply 404 {}
d |> error 200 "fine" "All is well."
e |> reply 5
service send(to: List<Map<Text, Int>>) = POST "http://localhost/send" {
  form { to }
  answer 200 sent: { id: Int }
  answer 202 sent: { id: Text }
}
"#,
    );
}

#[test]
fn headers_of_services() {
    let lines = [
        r#"header "Api-Version: 2" "2""#,
        r#"header "Content-Length" "0""#,
        r#"header "Idempotency-Key" name"#,
        r#"header "A" "1" header "a" "2""#,
        r#"bearer token header "Authorization" name"#,
        r#"bearer token header "Key" token"#,
        r#"header "Key" "{name} {token}""#,
        r#"header "Note" "a\r\nb: {name}""#,
        r#"header "Count" 1"#,
    ];
    let service = |(line, id)| {
        format!(
            "service s{id}(name: Text) = GET \"http://a/\" {{\n  {line}\n  retry for 1 day answer 200 ok: {{}} }}\n"
        )
    };
    rejected("headers_of_services", &String::from_iter(lines.into_iter().zip(1..).map(service)));
}

fn service_at(address: &str) -> String {
    let head = "service send(name: Text(1..64), port: Int) = POST";
    format!("{head} \"{address}\" {{\n  bearer token json {{}} retry for 1 day answer 200 sent: {{}}\n}}\n")
}

#[test]
fn a_parameter_in_a_host() {
    rejected("a_parameter_in_a_host", &service_at("https://{name}.partner.example/orders"));
}

#[test]
fn a_parameter_can_only_follow_what_ends_the_host_whatever_the_settings_are() {
    let resolve = |address| becalm_resolve::resolve(&(service_at(address) + DECLARATIONS));
    for address in [
        "{name}",
        "{name}://a.test/",
        "https://a.test{name}",
        "https://a.test:{port}/",
        "https://{name}@a.test/",
        "https://{if port > 0 then greeting else greeting}/",
        "{greeting}{name}",
        "https://{greeting}{name}/",
        // The setting could be `https:/` or `https:`, or be empty, and so could the first parameter.
        "{greeting}/{name}",
        "{greeting}//{name}",
        "https:{greeting}//{name}",
        "https:/{greeting}/{name}",
        "https:/{name}/{name}",
    ] {
        let errors = resolve(address).expect_err(address);
        assert_eq!(errors[0].title, "a parameter could choose where this call goes", "{address}");
    }
    for address in ["{greeting}", "https://{greeting}/{name}", "{greeting}/users/{name}{port}", "{greeting}?to={name}"]
    {
        assert!(resolve(address).is_ok(), "{address}");
    }
}

#[test]
fn a_path_with_a_segment_of_dots() {
    rejected("a_path_with_a_segment_of_dots", &service_at("{greeting}/v1/../orders/{name}"));
    let resolve = |address| becalm_resolve::resolve(&(service_at(address) + DECLARATIONS));
    assert!(
        ["https://a.test/.", "{greeting}/./{greeting}", "https://a.test/..?{name}"]
            .iter()
            .all(|it| resolve(it).is_err())
    );
    assert!(
        ["https://a.test/.{name}", "https://a.test/{name}../", "https://a.test/a?/../"]
            .iter()
            .all(|it| resolve(it).is_ok())
    );
}

#[test]
fn an_address_with_a_character_that_cannot_be_sent() {
    rejected("an_address_with_a_character_that_cannot_be_sent", &service_at("{greeting}/search?q=new {name}"));
    let resolves = |address: &str| becalm_resolve::resolve(&(service_at(address) + DECLARATIONS)).is_ok();
    for stray in [" ", r"\n", r"\t", r#"\""#, "<", ">", "`"] {
        assert!(!resolves(&format!("https://a.test/?{stray}")), "{stray}");
    }
    assert!(resolves("https://a.test/é/a%20b?q[]=a+b|{name}"));
}

#[test]
fn a_host_with_a_character_that_cannot_be_sent() {
    let resolves = |address: &str| becalm_resolve::resolve(&(service_at(address) + DECLARATIONS)).is_ok();
    for address in ["https://é.test/", "https://a|b.test", "https://{greeting}^.test?q", r"https://a.test\\b/"] {
        assert!(!resolves(address), "{address}");
    }
    for address in ["https://[::1]:8/é", "https://a.test?é", "{greeting}/to/https://é", "{greeting}?to=https://é"] {
        assert!(resolves(address), "{address}");
    }
    rejected("a_host_with_a_character_that_cannot_be_sent", &service_at("https://bücher.test/{name}"));
}

#[test]
fn a_written_host_must_be_well_formed() {
    let resolves = |address: &str| becalm_resolve::resolve(&(service_at(address) + DECLARATIONS)).is_ok();
    for host in ["a.test:240900", "a%20b.test", "[::1", "::1:9000", "a]b", "", "u@"] {
        assert!(!resolves(&format!("http://{host}/x")), "{host}");
    }
    assert!(!resolves("HTTPS://é.test/") && !resolves("{greeting}://é.test/"));
    for host in ["a.test:65535", "a.test:", "[::1]", "u:p%20@a_b.test", "{greeting}", "a.test:{greeting}"] {
        assert!(resolves(&format!("http://{host}/x")), "{host}");
    }
}

#[test]
fn streams() {
    rejected_pipelines(
        "streams",
        5,
        r#"
a |> reply {} |> merge "late" into tags[room]
b |> merge "racing" into tags[room] |> reply {}
b |> reply {}
c |> merge "silent" into tags[room]
d |> if room == "" => merge "swallows" into tags[room]
  |> reply {}
stream left = right |> let x = 1
stream right = left |> let y = 2
"#,
    );
}

#[test]
fn arms() {
    rejected_pipelines(
        "arms",
        3,
        r#"
a |> read tags[room] as seen until count(seen) > 9 else => reply "not yet"
  |> filter count(seen) > 9
  |> merge "x" into tags[room] else full => reply {}
  |> read tags[room] as again else unavailable => reply {}
  |> let some(most) = max(seen)
  |> reply most
b |> take 1 from slots[room] as held else busy => reply 1 else busy => reply 2
  |> reply {}
c |> merge "x" into draft[room].words else sealed(note) => reply note
  |> reply {}
"#,
    );
}

#[test]
fn steps_that_do_not_suit_their_state() {
    rejected_pipelines(
        "steps",
        1,
        r#"
a |> merge "me" into owner[room]
  |> merge 1 into draft[room].votes
  |> merge "x" into tags[room] by room
  |> take 1 from tags[room] as taken
  |> seal tags[room] as frozen
  |> last "me" into tags[room] as latest
  |> read draft[other] for other in [room] as drafts
  |> close draft[room].words by word => word as words
  |> seal draft[room] as held else busy => reply 1 else sealed => reply 2 else unavailable => reply 3
  |> commit held
  |> reply { taken, frozen, latest, drafts, words }
"#,
    );
}

#[test]
fn rules() {
    rejected(
        "rules",
        r#"
watch tags[room] as seen |> filter count(seen) > 9 else => reply {} |> merge "big" into tags[room]
watch slots[room] as left |> merge "{left}" into tags[room]
watch tags[room] as seen |> each tag in seen |> merge tag into draft[room].words
watch tags[room] as seen |> read tags["other"] as more |> merge "{count(more)}" into tags[room]
"#,
    );
}

#[test]
fn habits_from_other_languages() {
    rejected(
        "habits_of_syntax",
        r#"
a
  |> seal draft[room] as held else busy | unavailable => reply 1
  |> seal draft[room] as held else busy, sealed(note) => reply 1
  |> merge 1 into slots[room] by (room, 1)
  |> reply 1
"#,
    );
    rejected_pipelines(
        "habits",
        4,
        r#"
a |> take 1 from slots[room] as held else _ => reply 1 |> reply [len(room), now()]
b |> seal draft[room] as held else sealed(note) => reply 1 else busy, unavailable, busy => reply nothing |> reply 1
c |> if room == "" => error 503 "off" "Not kept." |> once room at Room[room] |> error 503 "off" "Kept."
d |> reply { one: { ..room, a: 1 }, two: { ..{ a: 1 }, a: room, b: 2 } }
"#,
    );
}

#[test]
fn shared_arms_count_towards_the_limit_of_steps() {
    let nested = "seal draft[room] as held else sealed, busy, unavailable => ".repeat(50);
    let source = format!("request a(room: Text) = POST \"/\"\na |> {nested} reply 1 {}", "|> reply 1 ".repeat(50));
    let errors = becalm_resolve::resolve(&(source + DECLARATIONS)).expect_err("the program should be rejected");
    assert_eq!(errors[0].title, "this request has too many steps");
}

#[test]
fn once_without_an_identity() {
    rejected_pipelines("once_without_an_identity", 1, "a |> once at Room[room] ordered \"one\" |> reply 1\n");
}

#[test]
fn a_secret_has_no_default() {
    let errors = becalm_resolve::resolve(r#"setting key: Secret = "hunter2""#).unwrap_err();
    assert_eq!(errors[0].title, "a secret cannot have a default");
}

#[test]
fn evidence_must_be_a_header_that_a_response_can_have() {
    let resolves = |header: &str| {
        let answer = format!("answer 200 done: {{}} when in doubt needs \"{header}\"");
        becalm_resolve::resolve(&format!("service s() = POST \"http://a/\" {{ json {{}} retry for 1 day {answer} }}"))
            .is_ok()
    };
    assert_eq!(["Replayed: true", "x-a:b: c"].map(resolves), [true; 2]);
    assert_eq!(["Replayed", "Replayed:", ": true", "A b: c", "A: é", "A: b\\n", "A: {1}"].map(resolves), [false; 7]);
}

#[test]
fn expiry_syntax() {
    rejected(
        "expiry_syntax",
        r#"
state a at Room: Flag expires in 30 days
state b at Room: Flag expires after 30 weeks at Room
state c at Room: Flag expires after 30 days ordered "why"
state d at Room: Flag expires after 30 days at Room ordered "why" sealed with Int
state e at Room: Flag sealed with Int for ever
state f at Room: Flag for 30 days
"#,
    );
}

#[test]
fn expiry() {
    rejected_pipelines(
        "expiry",
        3,
        r#"
setting any: Int = 5
setting perhaps_none: Int(0..9) = 5
setting too_many: Int(1..101) = 5
role Desk by desk: Int, replicas 3
role Hall by room: Text, replicas 3
state never at Room: Flag expires after 0 seconds at Room ordered "why"
state ages at Room: Flag sealed with Int for 101 years
state unranged at Room: Flag expires after any days at Room ordered "why"
state zero at Room: Flag expires after perhaps_none days at Room ordered "why"
state long at Room: Flag expires after too_many years at Room ordered "why"
state secret at Room: Flag expires after token days at Room ordered "why"
state stock at Room: Bounded expires after 1 day at Room ordered "why"
state turn at Room: Ordered<Int> = 0 expires after 1 day at Hall ordered "why"
state apart at Room: Flag expires after 1 day at Desk ordered "why"
state recent at Room: Set<Text> expires after 1 day at Hall ordered "why"
watch recent[room] as all |> each tag in all |> merge tag into tags[room]
watch tags[room] as all |> each tag in all |> merge tag into recent[room]
a |> once room at Room[room] for room days |> reply {}
b |> read recent[room] as all else expired => reply 0 |> reply so far all
c |> once room at Room[room] |> read tags[room] as all else expired => reply 0 |> reply so far all
"#,
    );
}
