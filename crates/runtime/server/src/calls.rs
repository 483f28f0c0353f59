//! External calls, made over pooled HTTP and HTTPS connections, on a thread of their own. The node decides how
//! many there may be.

mod authority;
mod budget;
pub mod certificates;
mod client;
pub mod content;
mod http2;
mod inbox;
#[cfg(test)]
mod pool_tests;
pub mod proxy;
mod request;
mod resolver;
mod response;
mod stream;

use std::error::Error;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use becalm_node::{Call, CallId, Micros, NoResponse, Time};
use mio::{Poll, Token, Waker};

use becalm_disk::mailbox::{Mailbox, Report};
use becalm_net::os;
use certificates::Verifier;
use client::Client;
use inbox::Inbox;
use request::Request;

const TIME_LIMIT: Duration = Duration::from_micros(becalm_node::ATTEMPT_LIMIT);
const ABANDONED: &str = "it was abandoned to make room for other calls";

/// The headers to look for in a response, as `name: value`.
type Headers = &'static [&'static str];
type Failure = Box<dyn Error + Send + Sync>;

pub struct Calls {
    /// The way to the calling thread. The first call starts that, because most nodes never make one.
    inbox: Option<Arc<Inbox>>,
    has_room: bool,
    /// A drill has the real services' addresses, and perhaps their secrets, so none of its calls leaves the node.
    pub is_drill: bool,
    created: Instant,
    settings: Settings,
}

#[derive(Clone)]
struct Settings {
    own_ip: IpAddr,
    max_calls: usize,
    mailbox: Mailbox,
    verifier: Arc<Verifier>,
    resolver: resolver::Resolver,
    environment: proxy::Environment,
}

impl Calls {
    pub fn new(own_ip: IpAddr, max_calls: usize, mailbox: Mailbox) -> Calls {
        Calls::with_verifier(own_ip, max_calls, mailbox, Arc::default())
    }

    fn with_verifier(own_ip: IpAddr, max_calls: usize, mailbox: Mailbox, verifier: Arc<Verifier>) -> Calls {
        let settings =
            Settings { own_ip, max_calls, mailbox, verifier, resolver: resolver::SYSTEM, environment: proxy::PROCESS };
        Calls { inbox: None, has_room: true, is_drill: false, created: Instant::now(), settings }
    }

    /// Gives the time by the shard's clocks, at which services' certificates are checked if this machine's clock is wrong.
    /// No certificate is accepted that had expired by the `earliest` that the time can be.
    pub fn set_shard_time(&self, time: Time, earliest: Time) {
        self.settings.verifier.set_shard_time(time, earliest);
    }

    pub fn start(&mut self, id: CallId, key: String, call: Call, headers: Headers) -> io::Result<()> {
        self.start_at(Time(self.created.elapsed().as_micros() as u64), id, key, call, headers)
    }

    fn start_at(&mut self, now: Time, id: CallId, key: String, call: Call, wanted: Headers) -> io::Result<()> {
        if self.is_drill {
            self.end_unsent(id, "this cluster is a drill, which calls no service");
            return Ok(());
        }
        if self.inbox.is_none() {
            let client = self.open_client()?;
            os::spawn("calls", move || client.run())?;
        }
        self.inbox.as_ref().expect("it is open").push(now, id, Request { idempotency_key: key, call, wanted });
        Ok(())
    }

    fn open_client(&mut self) -> io::Result<Client> {
        let poll = Poll::new()?;
        let inbox = Arc::new(Inbox::new(Waker::new(poll.registry(), Token(usize::MAX))?));
        inbox.renew_allowance(self.has_room);
        self.inbox = Some(inbox.clone());
        Ok(Client::new(self.settings.clone(), poll, inbox))
    }

    /// Says, once in each iteration, whether the node has room for more long responses.
    pub fn renew_allowance(&mut self, has_room: bool) {
        self.has_room = has_room;
        self.inbox.iter().for_each(|inbox| inbox.renew_allowance(has_room));
    }

    /// Says how long the node's epochs are, or that it keeps none. In an epoch it begins calls once, and acts on responses once.
    pub fn keep_epochs(&self, length: Micros) {
        self.inbox.iter().for_each(|inbox| inbox.keep_epochs(Duration::from_micros(length)));
    }

    /// Ends a call at once, as if it had reached its time limit.
    pub fn abandon(&self, id: CallId) {
        if self.inbox.as_ref().is_some_and(|inbox| inbox.abandon(id)) {
            self.end_unsent(id, ABANDONED);
        }
    }

    fn end_unsent(&self, id: CallId, why: &str) {
        self.settings.mailbox.post(Report::Called(id, Err(NoResponse { is_unsent: true, ..why.into() })));
    }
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;
    use std::sync::mpsc::Receiver;

    use becalm_node::CallResponse;
    use socket2::{Domain, Socket, Type};

    use super::request::has_a_bad_port;
    use super::response::MAX_RESPONSE;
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
            headers: Default::default(),
            content_type: "text/plain",
            body: Default::default(),
        }
    }

    #[test]
    fn a_call_that_is_never_answered_is_reported_at_its_time_limit() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        let mut client = calls.open_client().unwrap();
        calls.start(7, "key".into(), call_to(format!("http://{}/", listener.local_addr().unwrap())), &[]).unwrap();
        client.turn();
        let (mut service, _) = listener.accept().unwrap();
        client.turn();
        service.read_exact(&mut [0; 4]).unwrap();
        client.sweep(calls.created + TIME_LIMIT - Duration::from_millis(1));
        assert!(reports.try_recv().is_err());
        client.sweep(Instant::now() + TIME_LIMIT);
        assert!(matches!(reports.try_recv(), Ok(Report::Called(7, Err(_)))));
    }

    #[test]
    fn a_secret_with_a_line_break_is_not_sent() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        let call = call_to(format!("http://{}/", listener.local_addr().unwrap()));
        calls.start(7, "key".into(), Call { bearer: Some("a\r\nb: c".into()), ..call }, &[]).unwrap();
        assert!(matches!(reports.recv(), Ok(Report::Called(7, Err(_)))));
        listener.set_nonblocking(true).unwrap();
        assert!(listener.accept().is_err());
    }

    /// The order in which a thread that was busy makes the calls that came at these milliseconds. Each fails at once.
    fn order_of(arrivals: &[CallId]) -> Vec<CallId> {
        let (mut calls, reports) = calls();
        let mut client = calls.open_client().unwrap();
        for &at in arrivals {
            calls
                .start_at(Time(at * becalm_node::MILLISECOND), at, "key".into(), call_to("no URL".into()), &[])
                .unwrap();
        }
        client.turn();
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
        assert!(matches!(reports.recv_timeout(TIME_LIMIT / 2), Ok(Report::Called(7, Err(_)))));
        service.set_read_timeout(Some(TIME_LIMIT / 2)).unwrap();
        let end = service.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
        assert!(matches!(end, Ok(_) | Err(io::ErrorKind::ConnectionReset)), "{end:?}");
    }

    /// What the node is told, when a service sends this and closes the connection. Also returns the request's head.
    fn exchange(response: &str) -> (Option<(u16, Vec<u8>)>, String) {
        let (told, head) = report_of(response);
        (told.ok().map(|response| (response.status, response.body)), head)
    }

    fn report_of(response: &str) -> (Result<CallResponse, NoResponse>, String) {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        calls.start(7, "key".into(), call_to(format!("http://{}/", listener.local_addr().unwrap())), &[]).unwrap();
        let (mut service, _) = listener.accept().unwrap();
        let head = BufReader::new(&service).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
        let head = Vec::from_iter(head).join("\n");
        service.write_all(response.as_bytes()).unwrap();
        drop(service);
        let Ok(Report::Called(7, told)) = reports.recv() else { panic!("the call was not reported") };
        (told, head)
    }

    #[test]
    fn retry_after_is_reported_although_the_body_cannot_be_read() {
        for rest in [
            "\r\ncode 1015",
            "Content-Encoding: br\r\n\r\n;",
            "Content-Length: 300000\r\n\r\n",
            "Content-Length: 9\r\n\r\n{",
        ] {
            let (told, _) = report_of(&format!("HTTP/1.1 429 \r\nRetry-After: 60\r\n{rest}"));
            assert_eq!(told.unwrap_err().retry_after, 60, "{rest}");
        }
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
        let response = CallResponse { status: 402, headers: vec!["replayed: true"], body: Vec::new(), retry_after: 0 };
        assert_eq!(reports.recv(), Ok(Report::Called(7, Ok(response))));
    }

    #[test]
    fn a_responses_head_may_be_as_long_as_its_body() {
        let response = format!("HTTP/1.1 200 \r\n{}\r\n{{}}", "Set-Cookie: a=b\r\n".repeat(15_000));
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
            assert!(matches!(reports.recv(), Ok(Report::Called(1, Err(_)))));
        }
        calls.start(2, "key".into(), call_to(format!("http://{}/", service.local_addr().unwrap())), &[]).unwrap();
        let (mut stream, _) = service.accept().unwrap();
        stream.read_exact(&mut [0; 4]).unwrap();
        write!(stream, "HTTP/1.1 307 \r\nLocation: http://{elsewhere}/\r\nContent-Length: 0\r\n\r\n").unwrap();
        assert_eq!(reports.recv(), Ok(Report::Called(2, Ok(CallResponse::without_headers(307, Vec::new())))));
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
        assert!(matches!(reports.recv(), Ok(Report::Called(7, Err(_)))));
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
        assert!(reports.recv() == Ok(Report::Called(1, Ok(CallResponse::without_headers(200, vec![0; 2])))));
        assert!(reports.recv_timeout(Duration::from_millis(100)).is_err());
        calls.renew_allowance(true);
        assert!(reports.recv() == Ok(Report::Called(0, Ok(CallResponse::without_headers(200, vec![0; 20_000])))));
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
        let Ok(Report::Called(given_up, Err(_))) = reports.recv_timeout(TIME_LIMIT / 2) else {
            panic!("both are kept")
        };
        let kept = 1 - given_up;
        services[kept as usize].write_all(&[0]).unwrap();
        assert!(
            reports.recv() == Ok(Report::Called(kept, Ok(CallResponse::without_headers(200, vec![0; MAX_RESPONSE]))))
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
        assert!(matches!(reports.recv(), Ok(Report::Called(0 | 1, Err(_)))), "the budget has room for only one");
        let _answered = respond(2, "healthy", MAX_RESPONSE);
        assert!(
            reports.recv() == Ok(Report::Called(2, Ok(CallResponse::without_headers(200, vec![0; MAX_RESPONSE])))),
            "it was given up"
        );
    }

    #[test]
    fn a_call_that_breaks_off_or_never_reaches_its_service_has_no_response() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        calls.start(1, "key".into(), call_to(format!("http://{}/", listener.local_addr().unwrap())), &[]).unwrap();
        listener.accept().unwrap().0.read_exact(&mut [0; 4]).unwrap();
        assert!(matches!(reports.recv(), Ok(Report::Called(1, Err(NoResponse { is_unsent: false, .. })))));
        // This port is bound, so that nobody else takes it, but nothing listens at it.
        let closed = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        closed.bind(&std::net::SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        let address = closed.local_addr().unwrap().as_socket().unwrap();
        calls.start(2, "key".into(), call_to(format!("http://{address}/")), &[]).unwrap();
        assert!(matches!(reports.recv(), Ok(Report::Called(2, Err(NoResponse { is_unsent: false, .. })))));
    }

    #[test]
    fn a_call_that_is_abandoned_before_it_has_a_connection_is_unsent() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        calls.start(1, "key".into(), call_to(format!("https://{}/", listener.local_addr().unwrap())), &[]).unwrap();
        let _silent = listener.accept().unwrap();
        calls.abandon(1);
        assert!(matches!(reports.recv(), Ok(Report::Called(1, Err(NoResponse { is_unsent: true, .. })))));
    }

    #[test]
    fn an_abandoned_call_keeps_no_port() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (mut calls, _reports) = calls();
        // An address of its own, since other connections may share a port of the usual one.
        calls.settings.own_ip = [127, 255, 254, 1].into();
        calls.start(7, "key".into(), call_to(format!("http://{}/", listener.local_addr().unwrap())), &[]).unwrap();
        let (mut service, port) = listener.accept().unwrap();
        service.read_exact(&mut [0; 3]).unwrap();
        calls.abandon(7);
        let is_free = || Socket::new(Domain::IPV4, Type::STREAM, None).unwrap().bind(&port.into()).is_ok();
        assert!((0..2000).inspect(|_| std::thread::sleep(Duration::from_millis(10))).any(|_| is_free()));
    }
}
