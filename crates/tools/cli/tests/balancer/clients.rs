//! What HAProxy does for clients of HTTP/2, for live reads, and for the manual's client that retries.

use super::*;

const EVENTS: &str = "accept: text/html, text/event-stream";

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn no_request_is_taken_over_http2() {
    let site = Site::new();
    let (haproxy, _) = site.serve();
    let url = format!("http://{}/rows/7/widen", haproxy.address);
    let succeeds =
        |version| Command::new("curl").args(["-sf", "--noproxy", "*", version, &url]).output().unwrap().status;
    await_that(|| succeeds("--http1.1").success());
    assert!(!succeeds("--http2-prior-knowledge").success());
}

#[test]
fn a_new_configuration_offers_no_http2_and_an_old_one_is_told_what_to_change() {
    let site = Site::new();
    site.write("site.pem", "");
    site.becalm("balancer", "--certificate site.pem").unwrap();
    let warnings = |text: &str| becalm_operate::routing::RoutingMap::haproxy_warnings(text).concat();
    let written = site.read("haproxy.cfg");
    assert_eq!(warnings(&written), "");
    for offer in ["", " alpn h2,http/1.1", " alpn http/1.1 proto h2"] {
        assert!(warnings(&written.replace(" alpn http/1.1", offer)).contains("may offer HTTP/2"), "{offer}");
    }
    assert!(warnings(&written.replace("hard-stop-after", "#")).contains("hard-stop-after"));
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn live_reads_reach_their_cell_and_take_none_of_a_gateways_share() {
    let site = Site::new();
    site.becalm("balancer", &format!("--listen {}", site.address())).unwrap();
    site.write("haproxy.cfg", &site.read("haproxy.cfg").replace("timeout server 15s", "timeout server 1h"));
    let (haproxy, unready) = site.serve();
    let holders = site.holders(1, &7.to_bytes());
    let reached = || BTreeSet::from_iter((0..30).map(|_| haproxy.get("/rows/7/widths").body));
    *unready.lock().unwrap() = holders.iter().skip(1).cloned().collect();
    await_that(|| reached().iter().eq(holders.first()));
    let target = "/rows/7/widths?unanswered";
    let _streams = [(); 10].map(|()| {
        let mut stream = TcpStream::connect(haproxy.address).unwrap();
        write!(stream, "GET {target} HTTP/1.1\r\nhost: site\r\n{EVENTS}\r\n\r\n").unwrap();
        stream
    });
    await_that(|| site.reached_by(target).len() == 10);
    assert!(site.reached_by(target).iter().all(|machine| holders.first() == Some(machine)));
    unready.lock().unwrap().clear();
    await_that(|| reached() == holders);
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn a_live_read_that_finds_no_gateway_gets_a_stream_after_which_a_browser_tries_again() {
    let site = Site::new();
    let (haproxy, unready) = site.serve();
    *unready.lock().unwrap() = site.machines();
    await_that(|| haproxy.get("/rooms/search").status == 503);
    let response = haproxy.ask(&format!("GET /rooms/search HTTP/1.1\r\n{EVENTS}"));
    assert!(response.status == 200 && response.head.contains("content-type: text/event-stream"), "{}", response.head);
    let problem = response.body.strip_prefix("event: problem\ndata: ").and_then(|it| it.strip_suffix("\n\n")).unwrap();
    assert_eq!(serde_json::from_str::<serde_json::Value>(problem).unwrap()["status"], 503);
    assert_eq!(haproxy.ask(&format!("GET /rows/7/widen HTTP/1.1\r\n{EVENTS}")).status, 503, "that route is not live");
}

#[test]
fn the_manuals_client_repeats_a_request_after_a_proxys_page_or_half_an_error() {
    let recipes = fs::read_to_string(format!("{QUILLMART}/../../docs/recipes.md")).unwrap();
    let code = recipes.split_once("```python\n").unwrap().1.split_once("```").unwrap().0;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let call = format!("print(call('PUT', 'http://{}/', {{}}))", listener.local_addr().unwrap());
    let (page, problem) = ("content-type: text/html", "content-type: application/problem+json");
    std::thread::spawn(move || {
        let failures = [(502, page, 6, "<html>"), (500, page, 6, "<html>"), (408, page, 0, ""), (409, problem, 9, "{")];
        for (status, kind, length, body) in failures.into_iter().chain([(500, problem, 2, "{}")]) {
            let mut stream = listener.accept().unwrap().0;
            let mut request = Vec::new();
            while !request.ends_with(b"{}") {
                let mut byte = [0];
                stream.read_exact(&mut byte).unwrap();
                request.extend(byte);
            }
            write!(stream, "HTTP/1.1 {status} \r\n{kind}\r\ncontent-length: {length}\r\n\r\n{body}").unwrap();
        }
    });
    let output =
        Command::new("python3").args(["-c", &format!("{code}\n{call}")]).env("no_proxy", "*").output().unwrap();
    assert_eq!(output.stdout, b"(500, {})\n", "{}", String::from_utf8_lossy(&output.stderr));
}
