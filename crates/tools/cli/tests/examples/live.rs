//! Live reads of `examples/trials`, over both versions of HTTP. `trials.rs` plays these against the reference and a cluster.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use http_body_util::{BodyExt, Empty};
use hyper::body::{Bytes, Incoming};
use hyper::{Request, Response};
use hyper_util::client::legacy::Client as Pool;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, timeout_at};

use crate::chat::{now, signed};
use crate::client::{Client, TOKEN};

pub const ORIGIN: &str = "https://app.example";
pub const USER_SECRET: &str = "uuuuuuuuuuuuuuuuuuuuuuuuuuuuuuuu";
/// An edit of the example, with a token and a state that no replica can watch.
pub const MORE: &str = r#"
setting user_keys: Secret
token User signed by user_keys from "https://id.example" for "chat"
state credits at Account: Bounded
request grant(account: Id, id: Id) = POST "/accounts/{account}/credits" bearer admin_token
request own_credits(account: Text from "sub") = GET "/credits" bearer User live
grant |> merge 1 into credits[account] by id |> reply {}
own_credits |> read credits[account] as left ordered "it is the count of one moment" |> reply left
"#;
/// A stream that heard of changes only by its timer would not get through `events_follow_changes` in this time.
const PATIENCE: Duration = Duration::from_secs(90);

/// Its streams are read only while one of its methods runs.
pub struct Watcher {
    runtime: Runtime,
    pool: Pool<HttpConnector, Empty<Bytes>>,
    address: SocketAddr,
}

pub struct Stream {
    pub response: Response<Incoming>,
    unread: String,
    deadline: Instant,
}

impl Stream {
    /// Whether it was refused for now. A stream that has a length is only a `problem`.
    fn is_put_off(&self) -> bool {
        let has =
            |name, value: &[u8]| self.response.headers().get(name).is_some_and(|it| it.as_bytes().starts_with(value));
        self.response.status() == 503 || has("content-type", b"text/event-stream") && has("content-length", b"")
    }
}

impl Watcher {
    pub fn new(address: SocketAddr, speaks_http2: bool) -> Watcher {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        Watcher { runtime, pool: Pool::builder(TokioExecutor::new()).http2_only(speaks_http2).build_http(), address }
    }

    pub fn attempt(&self, target: &str, token: &str) -> Stream {
        let request = Request::get(format!("http://{}{target}", self.address)).header("origin", ORIGIN);
        let request = request.header("accept", "text/event-stream").header("authorization", format!("Bearer {token}"));
        let response = self.runtime.block_on(async { self.pool.request(request.body(Empty::new()).unwrap()).await });
        Stream { response: response.unwrap(), unread: String::new(), deadline: Instant::now() + PATIENCE }
    }

    pub fn open(&self, target: &str, token: &str) -> Stream {
        let mut attempts = std::iter::repeat_with(|| self.attempt(target, token)).take(100);
        attempts.find(|it| !it.is_put_off()).expect("some answer is definite")
    }

    /// The data of the next event, which is an `Err` if it is named `problem`. There is none at the end of the stream.
    pub fn next(&self, stream: &mut Stream) -> Option<Result<Value, Value>> {
        while !stream.unread.contains("\n\n") {
            let frame = self.runtime.block_on(async { timeout_at(stream.deadline, stream.response.frame()).await });
            stream.unread += str::from_utf8(frame.expect("an event comes")?.unwrap().data_ref()?).unwrap();
        }
        let event = String::from_iter(stream.unread.drain(..stream.unread.find("\n\n").unwrap() + 2));
        match event.split_once("data: ") {
            None => self.next(stream),
            Some(("", json)) => Some(Ok(serde_json::from_str(json).unwrap())),
            Some(("event: problem\n", json)) => Some(Err(serde_json::from_str(json).unwrap())),
            Some(_) => panic!("{event}"),
        }
    }

    /// Passes over replies, and gives the status of the problem with which the stream ends.
    pub fn end(&self, stream: &mut Stream) -> Value {
        let mut problem = std::iter::from_fn(|| self.next(stream)).find_map(Result::err).expect("a problem ends it");
        assert_eq!(self.next(stream), None);
        problem["status"].take()
    }
}

/// Follows a route as a client must: after 503 or 504 it opens another stream.
struct Follower<'a> {
    watcher: &'a Watcher,
    target: String,
    token: String,
    stream: Stream,
}

impl Follower<'_> {
    fn new<'a>(watcher: &'a Watcher, target: &str, token: &str) -> Follower<'a> {
        Follower { watcher, target: target.into(), token: token.into(), stream: watcher.open(target, token) }
    }

    /// The next reply, or the status that ends it all.
    fn next(&mut self) -> Result<Value, u16> {
        if self.stream.response.status() != 200 {
            return Err(self.stream.response.status().as_u16());
        }
        let status = match self.watcher.next(&mut self.stream).expect("a problem comes before the end") {
            Ok(reply) => return Ok(reply),
            Err(problem) => problem["status"].as_u64().unwrap() as u16,
        };
        assert_eq!(self.watcher.next(&mut self.stream), None);
        if !matches!(status, 503 | 504) {
            return Err(status);
        }
        self.stream = Stream { deadline: self.stream.deadline, ..self.watcher.open(&self.target, &self.token) };
        self.next()
    }
}

pub fn events_follow_changes(client: &Client, speaks_http2: bool) {
    let (watcher, account) = (Watcher::new(client.0, speaks_http2), format!("/accounts/live-{speaks_http2}"));
    let log = format!("{account}/log");
    let note = |n: usize| format!(r#"POST {log} {{"id": "n{n}", "what": "line\nbreak"}}"#);
    assert_eq!(watcher.open(&log, "wrong").response.status(), 401);
    assert_eq!(watcher.open("/openapi.json", "").response.headers()["content-type"], "application/json");
    let mut follower = Follower::new(&watcher, &log, TOKEN);
    for (name, value) in
        [("content-type", "text/event-stream"), ("cache-control", "no-store"), ("access-control-allow-origin", ORIGIN)]
    {
        assert_eq!(follower.stream.response.headers()[name], value);
    }
    assert_eq!(follower.next(), Ok(json!({ "items": [] })));
    let mut shown = BTreeSet::new();
    while shown.len() < 20 {
        client.together((shown.len()..20).take(if shown.len() < 10 { 10 } else { 1 }).map(note));
        let due = client.ok(&format!("GET {log}"))["items"].as_array().unwrap().len();
        while shown.len() < due {
            let items =
                BTreeSet::from_iter(follower.next().unwrap()["items"].as_array().unwrap().iter().map(Value::to_string));
            assert!(shown.is_subset(&items), "{items:?} came after {shown:?}");
            shown = items;
        }
    }
    for n in 20..40 {
        let entry = client.ok(&note(n));
        while !follower.next().unwrap()["items"].as_array().unwrap().contains(&entry) {}
    }
    client.ok(&format!("DELETE {account}"));
    assert_eq!(std::iter::repeat_with(|| follower.next()).find_map(Result::err), Some(410));
    assert_eq!(watcher.open(&log, TOKEN).response.status(), 410);
}

/// The program must have [`MORE`].
pub fn a_count_is_followed_until_its_token_expires(client: &Client) {
    let watcher = Watcher::new(client.0, false);
    let token = |seconds| signed(USER_SECRET, json!("ann"), now() + seconds)["Bearer ".len()..].trim_end().to_owned();
    let mut follower = Follower::new(&watcher, "/credits", &token(3600));
    assert_eq!(follower.next(), Ok(json!(0)));
    client.ok(r#"POST /accounts/ann/credits {"id": "first"}"#);
    while follower.next().unwrap() != 1 {}
    let mut follower = Follower::new(&watcher, "/credits", &token(3));
    assert_eq!(std::iter::repeat_with(|| follower.next()).find_map(Result::err), Some(401));
}

/// Fills one gateway with live requests, each of which takes four places.
pub fn a_full_gateway_refuses_only_live_requests_until_some_leave(gateway: SocketAddr) {
    let (target, mut open) = (format!("/accounts/full/log?padding={}", "x".repeat(15_000)), Vec::new());
    let is_refused = |watcher: &Watcher, stream: &mut Stream| {
        stream.response.status() == 503
            && watcher
                .runtime
                .block_on(stream.response.body_mut().collect())
                .unwrap()
                .to_bytes()
                .ends_with(b"live request.\"}")
    };
    let watcher = 'filling: loop {
        let (watcher, mut streams) = (Watcher::new(gateway, true), Vec::new());
        for _ in 0..100 {
            let mut stream = watcher.attempt(&target, TOKEN);
            if is_refused(&watcher, &mut stream) {
                open.push((Watcher::new(gateway, true), streams));
                break 'filling watcher;
            }
            streams.push(stream);
        }
        open.push((watcher, streams));
        assert!(open.len() < 100, "there is no limit");
    };
    Client(gateway).ok(&format!("GET {target}"));
    drop(open);
    crate::operations::wait_for(|| {
        let stream = watcher.attempt(&target, TOKEN);
        (stream.response.status() == 200 && !stream.is_put_off()).then_some(())
    });
}
