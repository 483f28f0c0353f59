//! A client that does what any client must: it sends a request again until the answer is definite.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;

/// Sent with every request. The examples that have an `admin_token` are started with it.
pub const TOKEN: &str = "test-token";
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Client(pub SocketAddr);

impl Client {
    /// One attempt at `METHOD TARGET [BODY]`, which may follow a line `Bearer TOKEN`. A dropped connection means the same as 504.
    pub fn attempt(&self, request: &str) -> (u16, Value) {
        let response = self.exchange(request).unwrap_or_default();
        if let Some((head, _)) = response.split_once("\r\n\r\n") {
            let forbids_caching = head.lines().any(|line| line.eq_ignore_ascii_case("cache-control: no-store"));
            assert!(forbids_caching, "a cache may keep the answer to {request}: {head}");
        }
        let parsed = response
            .split_once("\r\n\r\n")
            .and_then(|(head, body)| Some((head.split(' ').nth(1)?.parse().ok()?, serde_json::from_str(body).ok()?)));
        parsed.unwrap_or((504, Value::Null))
    }

    /// The first answer that is neither 503 nor 504.
    #[track_caller]
    pub fn send(&self, request: &str) -> (u16, Value) {
        self.until(request, |(status, _)| !matches!(status, 503 | 504))
    }

    #[track_caller]
    pub fn ok(&self, request: &str) -> Value {
        let (status, body) = self.send(request);
        assert_eq!(status / 100, 2, "{request}: {body}");
        body
    }

    #[track_caller]
    pub fn eventually(&self, request: &str, wanted: Value) {
        self.until(request, |(_, body)| *body == wanted);
    }

    #[track_caller]
    pub fn assert_waits(&self, request: &str) {
        assert_eq!(self.until(request, |(status, _)| *status != 503).0, 504, "{request}");
    }

    /// Sends them all at once, and gives the answers in their order.
    pub fn together(&self, requests: impl IntoIterator<Item = String>) -> Vec<Value> {
        thread::scope(|scope| {
            let sent: Vec<_> = requests.into_iter().map(|request| scope.spawn(move || self.ok(&request))).collect();
            sent.into_iter().map(|thread| thread.join().unwrap()).collect()
        })
    }

    #[track_caller]
    fn until(&self, request: &str, done: impl Fn(&(u16, Value)) -> bool) -> (u16, Value) {
        let started = Instant::now();
        loop {
            let answer = self.attempt(request);
            if done(&answer) {
                return answer;
            }
            assert!(started.elapsed() < TIMEOUT, "{request}: still {answer:?}");
            thread::sleep(Duration::from_millis(50));
        }
    }

    /// A request may also follow a line `Header NAME: VALUE`.
    pub fn exchange(&self, request: &str) -> io::Result<String> {
        let (header, request) = match request.strip_prefix("Header ").and_then(|rest| rest.split_once('\n')) {
            Some((header, request)) => (format!("{header}\r\n"), request),
            None => (String::new(), request),
        };
        let (token, request) =
            request.strip_prefix("Bearer ").and_then(|rest| rest.split_once('\n')).unwrap_or((TOKEN, request));
        let mut words = request.splitn(3, ' ');
        let [method, target, body] = [(); 3].map(|()| words.next().unwrap_or_default());
        let mut stream = TcpStream::connect(self.0)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        let headers = format!("{header}Host: test\r\nConnection: close\r\nAuthorization: Bearer {token}");
        let request =
            format!("{method} {target} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        stream.write_all(request.as_bytes())?;
        let mut response = String::new();
        stream.read_to_string(&mut response)?;
        Ok(response)
    }
}
