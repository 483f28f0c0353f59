//! External calls, made over pooled HTTP and HTTPS connections, on a thread of their own. The node decides how
//! many there may be.

mod backlog;
mod certificates;
mod connection;
mod connector;
mod pace;
#[cfg(test)]
mod pool_tests;
mod resolver;
mod responses;

use std::collections::HashMap;
use std::error::Error;
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use becalm_node::{Call, CallId, CallResponse, Time};
use http_body_util::Full;
use hyper::body::Bytes;
use hyper::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, USER_AGENT};
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};

use crate::mailbox::{Mailbox, Report};
use crate::os;
use backlog::Backlog;
use certificates::Verifier;
use connection::{Connections, Lease};
use connector::{Abrupt, CALL, TiedToCall};
use resolver::Resolver;
use responses::Responses;

const TIME_LIMIT: Duration = Duration::from_micros(becalm_node::ATTEMPT_LIMIT);
const CONNECT_LIMIT: Duration = Duration::from_secs(3);
const IDLE_LIMIT: Duration = Duration::from_secs(30);
/// A connection keeps the buffer that its longest response has needed, up to this size. A response's head must fit in it.
const READ_BUFFER: usize = 32 << 10;
/// A header takes about 100 bytes once it is parsed, however short it is, so their number has a limit too.
const MAX_HEADERS: usize = READ_BUFFER / 32;

type Client = hyper_util::client::legacy::Client<TiedToCall, Full<Bytes>>;
/// The headers to look for in a response, as `name: value`.
type Headers = &'static [&'static str];
type Failure = Box<dyn Error + Send + Sync>;

pub struct Calls {
    /// The runtime of the calling thread. The first call starts it, because most nodes never make one.
    runtime: Option<Handle>,
    created: Instant,
    verifier: Arc<Verifier>,
    shared: Arc<CallsState>,
}

struct CallsState {
    /// The client for services on loopback. It connects from the node's own address if that is on loopback too.
    local: Client,
    remote: Client,
    /// A way to abandon each call that is in flight, which is to drop it.
    in_flight: Mutex<HashMap<CallId, oneshot::Sender<()>>>,
    backlog: Backlog<Unbegun>,
    responses: Responses,
    mailbox: Mailbox,
    last_warning: Mutex<Option<Instant>>,
}

/// A call that waits for the calling thread.
struct Unbegun {
    id: CallId,
    key: String,
    call: Call,
    headers: Headers,
    abandoned: oneshot::Receiver<()>,
}

impl Calls {
    pub fn new(own_ip: IpAddr, max_calls: usize, mailbox: Mailbox) -> Calls {
        Calls::with_verifier(own_ip, max_calls, mailbox, Verifier::for_public_services())
    }

    fn with_verifier(own_ip: IpAddr, max_calls: usize, mailbox: Mailbox, verifier: Arc<Verifier>) -> Calls {
        let connections = Connections::new(max_calls);
        let shared = CallsState {
            local: client(own_ip.is_loopback().then_some(own_ip), &verifier, connections.clone()),
            remote: client(None, &verifier, connections),
            in_flight: Mutex::default(),
            backlog: Backlog::default(),
            responses: Responses::new(max_calls),
            mailbox,
            last_warning: Mutex::new(None),
        };
        Calls { runtime: None, created: Instant::now(), verifier, shared: Arc::new(shared) }
    }

    /// Gives the time by the shard's clocks, at which services' certificates are checked if this machine's clock is wrong.
    pub fn set_shard_time(&self, time: Time) {
        self.verifier.set_shard_time(time);
    }

    pub fn start(&mut self, id: CallId, key: String, call: Call, headers: Headers) -> io::Result<()> {
        self.start_at(Time(self.created.elapsed().as_micros() as u64), id, key, call, headers)
    }

    fn start_at(&mut self, now: Time, id: CallId, key: String, call: Call, headers: Headers) -> io::Result<()> {
        let runtime = match &self.runtime {
            Some(runtime) => runtime,
            None => self.runtime.insert(start_runtime()?),
        };
        let (shared, (keep, abandoned)) = (self.shared.clone(), oneshot::channel());
        shared.in_flight().insert(id, keep);
        shared.backlog.push(now, Unbegun { id, key, call, headers, abandoned });
        // Tasks begin in order, so each makes whichever call is next by then.
        runtime.spawn(async move {
            let Unbegun { id, key, call, headers, abandoned } =
                shared.backlog.pop().expect("there is a call for each task");
            let report = tokio::select! {
                outcome = tokio::time::timeout(TIME_LIMIT, shared.exchange(key, call, headers)) => {
                    let outcome = outcome.unwrap_or_else(|elapsed| Err(elapsed.into()));
                    Report::Called(id, outcome.inspect_err(|failure| shared.warn(&**failure)).ok())
                }
                _ = abandoned => Report::Called(id, None),
            };
            shared.in_flight().remove(&id);
            shared.mailbox.post(report);
        });
        Ok(())
    }

    /// Says, once in each iteration, whether the node has room for more long responses.
    pub fn renew_allowance(&self, has_room: bool) {
        self.shared.responses.pace.renew(has_room);
    }

    /// Ends a call at once, as if it had reached its time limit.
    pub fn abandon(&self, id: CallId) {
        self.shared.in_flight().remove(&id);
    }
}

impl CallsState {
    fn in_flight(&self) -> MutexGuard<'_, HashMap<CallId, oneshot::Sender<()>>> {
        self.in_flight.lock().expect("no holder panics")
    }

    async fn exchange(&self, key: String, call: Call, headers: Headers) -> Result<CallResponse, Failure> {
        let mut request = hyper::Request::builder()
            .method(call.method)
            .uri(call.url)
            .header(USER_AGENT, "becalm")
            .header(CONTENT_TYPE, call.content_type)
            // The library would leave this out for an empty body, and some services then answer 411.
            .header(CONTENT_LENGTH, call.body.len())
            .header("idempotency-key", key);
        if let Some(token) = call.bearer {
            request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        }
        let request = request.body(Full::from(call.body.0))?;
        if has_a_bad_port(request.uri()) {
            return Err("the address has a port that is not a number from 0 to 65535".into());
        }
        let (_in_progress, progress) = watch::channel(());
        let is_local = request.uri().host().is_some_and(|host| host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()));
        let client = if is_local { &self.local } else { &self.remote };
        let (response, _lease) = loop {
            let mut request = request.clone();
            let lease = Lease::of(&mut request);
            match CALL.scope(progress.clone(), client.request(request)).await {
                Err(_) if lease.was_cut() => {}
                response => break (response?, lease),
            }
        };
        let headers = headers.iter().copied().filter(|line| has_header(response.headers(), line)).collect();
        let status = response.status().as_u16();
        Ok(CallResponse { status, headers, body: self.responses.receive(call.service, response).await? })
    }

    /// Logs a failed call, at most once every few seconds. The URL is left out, because it may hold a secret.
    fn warn(&self, failure: &(dyn Error + 'static)) {
        let mut last = self.last_warning.lock().expect("no holder panics");
        if last.is_none_or(|last| last.elapsed() > Duration::from_secs(5)) {
            *last = Some(Instant::now());
            let cause = std::iter::successors(Some(failure), |&error| error.source()).last().unwrap_or(failure);
            tracing::warn!(%cause, "an external call got no answer");
        }
    }
}

fn has_header(headers: &hyper::HeaderMap, line: &str) -> bool {
    let (name, value) = line.split_once(": ").expect("the compiler has checked it");
    headers.get_all(name).iter().any(|given| given.as_bytes().trim_ascii().eq_ignore_ascii_case(value.as_bytes()))
}

/// The HTTP library takes such a port for none, and would send the call and its secret to the scheme's usual one.
fn has_a_bad_port(uri: &hyper::Uri) -> bool {
    let after_host = uri.authority().and_then(|it| it.as_str().rsplit('@').next()?.strip_prefix(it.host()));
    after_host.is_some_and(|it| it.len() > 1) && uri.port().is_none()
}

/// The most calls that this machine has ports for. Linux looks through all of its even ports before it tries an odd one,
/// or the other way round, so once half are taken each new connection holds up the calling thread for milliseconds.
pub fn most_calls() -> usize {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    match range.split_whitespace().map(str::parse::<usize>).collect::<Vec<_>>()[..] {
        [Ok(first), Ok(last)] => (last.saturating_sub(first) / 2).max(1),
        _ => usize::MAX,
    }
}

fn start_runtime() -> io::Result<Handle> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    os::spawn("calls", move || runtime.block_on(std::future::pending()))?;
    Ok(handle)
}

fn client(from: Option<IpAddr>, verifier: &Arc<Verifier>, connections: Arc<Connections>) -> Client {
    let mut tcp = HttpConnector::new_with_resolver(Resolver::new());
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(CONNECT_LIMIT));
    tcp.set_local_address(from);
    let connector = HttpsConnectorBuilder::new()
        .with_tls_config(verifier.client_config())
        .https_or_http()
        .enable_http1()
        .wrap_connector(Abrupt(tcp, connections));
    let mut builder = hyper_util::client::legacy::Client::builder(TokioExecutor::new());
    builder.http1_max_buf_size(READ_BUFFER).http1_max_headers(MAX_HEADERS);
    builder.pool_timer(TokioTimer::new()).pool_idle_timeout(IDLE_LIMIT).build(TiedToCall(connector))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;
    use std::sync::mpsc::Receiver;

    use socket2::{Domain, Socket, Type};

    use super::responses::MAX_RESPONSE;
    use super::*;

    fn calls() -> (Calls, Receiver<Report>) {
        let (mailbox, reports) = Mailbox::new(mio::Poll::new().unwrap().registry()).unwrap();
        (Calls::new([127, 0, 0, 1].into(), 1, mailbox), reports)
    }

    pub fn call_to(url: String) -> Call {
        Call {
            service: "test",
            method: "POST",
            url,
            bearer: None,
            content_type: "text/plain",
            body: Default::default(),
        }
    }

    #[test]
    fn a_call_that_is_never_answered_is_reported_at_its_time_limit() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        calls.start(7, "key".into(), call_to(format!("http://{}/", listener.local_addr().unwrap())), &[]).unwrap();
        let (mut service, _) = listener.accept().unwrap();
        service.read_exact(&mut [0; 4]).unwrap();
        // A paused clock jumps to the next timer, so the test does not wait for the limit.
        calls.runtime.as_ref().unwrap().spawn(async { tokio::time::pause() });
        assert_eq!(reports.recv_timeout(2 * TIME_LIMIT), Ok(Report::Called(7, None)));
    }

    /// The order in which a thread that was busy makes the calls that came at these milliseconds. Each fails at once.
    fn order_of(arrivals: &[CallId]) -> Vec<CallId> {
        let ((mut calls, reports), (go_on, held)) = (calls(), std::sync::mpsc::channel::<()>());
        calls.runtime.insert(start_runtime().unwrap()).spawn(async move { held.recv() });
        for &at in arrivals {
            calls
                .start_at(Time(at * becalm_node::MILLISECOND), at, "key".into(), call_to("no URL".into()), &[])
                .unwrap();
        }
        drop(go_on);
        let id = |report| if let Report::Called(id, _) = report { id } else { panic!("{report:?}") };
        reports.iter().take(arrivals.len()).map(id).collect()
    }

    /// A new leader begins thousands of calls at once, and must open a connection for each.
    #[test]
    fn a_new_call_does_not_wait_behind_a_standing_backlog() {
        assert_eq!(order_of(&[1, 2, 3]), [1, 2, 3]);
        assert_eq!(order_of(&[1, 2, 3, 100]), [100, 3, 2, 1]);
    }

    #[test]
    fn new_calls_cannot_keep_an_old_one_waiting_for_ever() {
        assert_eq!(order_of(&[1, 2, 500, 1000]), [1, 2, 1000, 500]);
    }

    #[test]
    fn a_call_that_is_abandoned_is_reported_and_its_connection_is_closed() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        calls.start(7, "key".into(), call_to(format!("http://{}/", listener.local_addr().unwrap())), &[]).unwrap();
        let (mut service, _) = listener.accept().unwrap();
        service.read_exact(&mut [0; 4]).unwrap();
        calls.abandon(7);
        assert_eq!(reports.recv_timeout(TIME_LIMIT / 2), Ok(Report::Called(7, None)));
        service.set_read_timeout(Some(TIME_LIMIT / 2)).unwrap();
        let end = service.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
        assert!(matches!(end, Ok(_) | Err(io::ErrorKind::ConnectionReset)), "{end:?}");
    }

    /// What the node is told, when a service sends this and closes the connection. Also returns the request's head.
    fn exchange(response: &str) -> (Option<(u16, Vec<u8>)>, String) {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        calls.start(7, "key".into(), call_to(format!("http://{}/", listener.local_addr().unwrap())), &[]).unwrap();
        let (mut service, _) = listener.accept().unwrap();
        let head = BufReader::new(&service).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
        let head = Vec::from_iter(head).join("\n");
        service.write_all(response.as_bytes()).unwrap();
        drop(service);
        let Ok(Report::Called(7, told)) = reports.recv() else { panic!("the call was not reported") };
        (told.map(|response| (response.status, response.body)), head)
    }

    #[test]
    fn a_response_that_may_have_been_cut_short_is_not_taken_for_a_whole_one() {
        let told = |rest: &str| exchange(&format!("HTTP/1.1 {rest}")).0.map(|(_, body)| body);
        assert_eq!(told("200 \r\n\r\n"), Some(becalm_node::UNKNOWN_BODY.into()));
        assert_eq!(told("200 \r\n\r\n12"), None);
        assert_eq!(told("200 \r\n\r\n12\n"), Some(b"12\n".into()));
        assert_eq!(told("200 \r\n\r\n{}"), Some(b"{}".into()));
        assert_eq!(told("200 \r\nContent-Length: 2\r\n\r\n12"), Some(b"12".into()));
        assert_eq!(told("200 \r\nContent-Length: 1\r\n\r\n\0"), None);
        for empty in ["204 \r\n", "200 \r\nContent-Length: 0\r\n", "200 \r\nTransfer-Encoding: chunked\r\n\r\n0\r\n"] {
            assert_eq!(told(&format!("{empty}\r\n")), Some(Vec::new()), "{empty}");
        }
    }

    #[test]
    fn the_node_is_told_which_of_the_wanted_headers_a_response_has_in_any_case() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        let call = call_to(format!("http://{}/", listener.local_addr().unwrap()));
        calls.start(7, "key".into(), call, &["replayed: true", "saved: true", "absent: true"]).unwrap();
        let (mut service, _) = listener.accept().unwrap();
        service.read_exact(&mut [0; 4]).unwrap();
        write!(service, "HTTP/1.1 402 \r\nREPLAYED:True \r\nSaved: untrue\r\nContent-Length: 0\r\n\r\n").unwrap();
        let response = CallResponse { status: 402, headers: vec!["replayed: true"], body: Vec::new() };
        assert_eq!(reports.recv(), Ok(Report::Called(7, Some(response))));
    }

    #[test]
    fn a_response_may_have_a_thousand_headers() {
        let response = format!("HTTP/1.1 200 \r\n{}\r\n{{}}", "Set-Cookie: a=b\r\n".repeat(1024));
        assert_eq!(exchange(&response).0, Some((200, b"{}".into())));
    }

    #[test]
    fn a_port_that_is_out_of_range_is_not_taken_for_none() {
        let is_bad = |host| has_a_bad_port(&format!("http://{host}/").parse().unwrap());
        assert_eq!(["a:240900", "[::1]:x", "u:p@a:65536"].map(is_bad), [true; 3]);
        assert_eq!(["a", "a:", "a:65535", "[::1]", "u:p@a"].map(is_bad), [false; 5]);
    }

    #[test]
    fn a_call_with_an_empty_body_gives_its_length() {
        assert!(exchange("HTTP/1.1 204 \r\n\r\n").1.contains("content-length: 0"));
    }

    /// The checker leaves a client only the path and the query, which is enough as long as neither can become a host.
    #[test]
    fn a_call_goes_to_no_host_that_a_path_or_a_redirect_names() {
        let [service, thief] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let (mut calls, reports) = calls();
        let elsewhere = thief.local_addr().unwrap();
        // These are what is left if the setting that should have the host is empty.
        for url in [format!("http:///{elsewhere}/"), format!("/{elsewhere}/"), format!("//{elsewhere}/")] {
            calls.start(1, "key".into(), call_to(url), &[]).unwrap();
            assert_eq!(reports.recv(), Ok(Report::Called(1, None)));
        }
        calls.start(2, "key".into(), call_to(format!("http://{}/", service.local_addr().unwrap())), &[]).unwrap();
        let (mut stream, _) = service.accept().unwrap();
        stream.read_exact(&mut [0; 4]).unwrap();
        write!(stream, "HTTP/1.1 307 \r\nLocation: http://{elsewhere}/\r\nContent-Length: 0\r\n\r\n").unwrap();
        assert_eq!(reports.recv(), Ok(Report::Called(2, Some(CallResponse::without_headers(307, Vec::new())))));
        thief.set_nonblocking(true).unwrap();
        assert!(thief.accept().is_err());
    }

    #[test]
    fn an_abandoned_call_lets_go_of_a_body_that_the_service_is_not_reading() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        let call = call_to(format!("http://{}/", listener.local_addr().unwrap()));
        calls.start(7, "key".into(), Call { body: vec![0; 64 << 20].into(), ..call }, &[]).unwrap();
        let (mut service, _) = listener.accept().unwrap();
        service.read_exact(&mut [0; 4]).unwrap();
        calls.abandon(7);
        assert_eq!(reports.recv(), Ok(Report::Called(7, None)));
        let is_reset = || service.take_error().unwrap().is_some();
        assert!((0..1000).inspect(|_| std::thread::sleep(Duration::from_millis(10))).any(|_| is_reset()));
    }

    #[test]
    fn a_long_response_is_not_read_until_the_node_has_room_and_a_short_one_passes_it() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        calls.renew_allowance(false);
        let _services = [(0, 20_000), (1, 2)].map(|(id, length)| {
            calls.start(id, "key".into(), call_to(format!("http://{}/", listener.local_addr().unwrap())), &[]).unwrap();
            let (mut service, _) = listener.accept().unwrap();
            service.read_exact(&mut [0; 4]).unwrap();
            write!(service, "HTTP/1.1 200 \r\nContent-Length: {length}\r\n\r\n").unwrap();
            service.write_all(&vec![0; length]).unwrap();
            service
        });
        assert!(reports.recv() == Ok(Report::Called(1, Some(CallResponse::without_headers(200, vec![0; 2])))));
        assert!(reports.recv_timeout(Duration::from_millis(100)).is_err());
        calls.renew_allowance(true);
        assert!(reports.recv() == Ok(Report::Called(0, Some(CallResponse::without_headers(200, vec![0; 20_000])))));
    }

    #[test]
    fn long_responses_that_come_slowly_share_one_budget() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        let mut services = [0, 1].map(|id| {
            calls.start(id, "key".into(), call_to(format!("http://{}/", listener.local_addr().unwrap())), &[]).unwrap();
            let (mut service, _) = listener.accept().unwrap();
            service.read_exact(&mut [0; 4]).unwrap();
            write!(service, "HTTP/1.1 200 \r\nContent-Length: {MAX_RESPONSE}\r\n\r\n").unwrap();
            let _ = service.write_all(&vec![0; MAX_RESPONSE - 1]);
            service
        });
        let Ok(Report::Called(given_up, None)) = reports.recv_timeout(TIME_LIMIT / 2) else { panic!("both are kept") };
        let kept = 1 - given_up;
        services[kept as usize].write_all(&[0]).unwrap();
        assert!(
            reports.recv() == Ok(Report::Called(kept, Some(CallResponse::without_headers(200, vec![0; MAX_RESPONSE]))))
        );
    }

    #[test]
    fn a_service_whose_responses_stall_leaves_room_for_those_of_another() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        let mut respond = |id, service, bytes| {
            let call = call_to(format!("http://{}/", listener.local_addr().unwrap()));
            calls.start(id, "key".into(), Call { service, ..call }, &[]).unwrap();
            let (mut stream, _) = listener.accept().unwrap();
            stream.read_exact(&mut [0; 4]).unwrap();
            write!(stream, "HTTP/1.1 200 \r\nContent-Length: {MAX_RESPONSE}\r\n\r\n").unwrap();
            let _ = stream.write_all(&vec![0; bytes]);
            stream
        };
        let _stalled = [0, 1].map(|id| respond(id, "stalling", MAX_RESPONSE - 1));
        assert!(matches!(reports.recv(), Ok(Report::Called(0 | 1, None))), "the budget has room for only one");
        let _answered = respond(2, "healthy", MAX_RESPONSE);
        assert!(
            reports.recv() == Ok(Report::Called(2, Some(CallResponse::without_headers(200, vec![0; MAX_RESPONSE])))),
            "it was given up"
        );
    }

    #[test]
    fn a_call_that_breaks_off_or_never_reaches_its_service_has_no_response() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        calls.start(1, "key".into(), call_to(format!("http://{}/", listener.local_addr().unwrap())), &[]).unwrap();
        listener.accept().unwrap().0.read_exact(&mut [0; 4]).unwrap();
        assert_eq!(reports.recv(), Ok(Report::Called(1, None)));
        // This port is bound, so that nobody else takes it, but nothing listens at it.
        let closed = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        closed.bind(&std::net::SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        let address = closed.local_addr().unwrap().as_socket().unwrap();
        calls.start(2, "key".into(), call_to(format!("http://{address}/")), &[]).unwrap();
        assert_eq!(reports.recv(), Ok(Report::Called(2, None)));
    }

    #[test]
    fn an_abandoned_call_keeps_no_port() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let uri = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
        // An address of its own, since other connections may share a port of the usual one.
        let client = client(Some([127, 255, 254, 1].into()), &Verifier::for_public_services(), Connections::new(1));
        let call = start_runtime().unwrap().spawn(client.get(uri));
        let (mut service, port) = listener.accept().unwrap();
        service.read_exact(&mut [0; 3]).unwrap();
        call.abort();
        let is_free = || Socket::new(Domain::IPV4, Type::STREAM, None).unwrap().bind(&port.into()).is_ok();
        assert!((0..2000).inspect(|_| std::thread::sleep(Duration::from_millis(10))).any(|_| is_free()));
    }
}
