//! External calls, made over pooled HTTP and HTTPS connections, on a thread of their own. The node decides how
//! many there may be.

mod certificates;
mod connection;
mod connector;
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

use becalm_node::{Call, CallId, Time};
use http_body_util::Full;
use hyper::body::Bytes;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, USER_AGENT};
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};

use crate::mailbox::{Mailbox, Report};
use crate::os;
use certificates::Verifier;
use connection::{Connections, Lease};
use connector::{Abrupt, CALL, TiedToCall};
use resolver::Resolver;
use responses::Responses;

const TIME_LIMIT: Duration = Duration::from_secs(30);
const CONNECT_LIMIT: Duration = Duration::from_secs(3);
const IDLE_LIMIT: Duration = Duration::from_secs(30);
/// A connection keeps the buffer that its longest response has needed, up to this size. A response's head must fit in it.
const READ_BUFFER: usize = 32 << 10;

type Client = hyper_util::client::legacy::Client<TiedToCall, Full<Bytes>>;
type Failure = Box<dyn Error + Send + Sync>;

pub struct Calls {
    /// The runtime of the calling thread. The first call starts it, because most nodes never make one.
    runtime: Option<Handle>,
    verifier: Arc<Verifier>,
    shared: Arc<CallsState>,
}

struct CallsState {
    /// The client for services on loopback. It connects from the node's own address if that is on loopback too.
    local: Client,
    remote: Client,
    /// A way to abandon each call that is in flight, which is to drop it.
    in_flight: Mutex<HashMap<CallId, oneshot::Sender<()>>>,
    responses: Responses,
    mailbox: Mailbox,
    last_warning: Mutex<Option<Instant>>,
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
            responses: Responses::new(max_calls),
            mailbox,
            last_warning: Mutex::new(None),
        };
        Calls { runtime: None, verifier, shared: Arc::new(shared) }
    }

    /// Gives the time by the shard's clocks, at which services' certificates are checked if this machine's clock is wrong.
    pub fn set_shard_time(&self, time: Time) {
        self.verifier.set_shard_time(time);
    }

    pub fn start(&mut self, id: CallId, key: String, call: Call) -> io::Result<()> {
        let runtime = match &self.runtime {
            Some(runtime) => runtime,
            None => self.runtime.insert(start_runtime()?),
        };
        let (shared, (keep, abandoned)) = (self.shared.clone(), oneshot::channel());
        shared.in_flight().insert(id, keep);
        runtime.spawn(async move {
            let response = tokio::select! {
                outcome = tokio::time::timeout(TIME_LIMIT, shared.exchange(key, call)) => {
                    let outcome = outcome.unwrap_or_else(|elapsed| Err(elapsed.into()));
                    outcome.map_err(|failure| shared.warn(&*failure)).ok()
                }
                _ = abandoned => None,
            };
            shared.in_flight().remove(&id);
            shared.mailbox.post(Report::Called(id, response));
        });
        Ok(())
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

    async fn exchange(&self, key: String, call: Call) -> Result<(u16, Vec<u8>), Failure> {
        let mut request = hyper::Request::builder()
            .method(call.method)
            .uri(call.url)
            .header(USER_AGENT, "becalm")
            .header(CONTENT_TYPE, call.content_type)
            .header("idempotency-key", key);
        if let Some(token) = call.bearer {
            request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        }
        let request = request.body(Full::from(call.body.0))?;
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
        Ok((response.status().as_u16(), self.responses.receive(call.service, response.into_body()).await?))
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
    builder.http1_max_buf_size(READ_BUFFER);
    builder.pool_timer(TokioTimer::new()).pool_idle_timeout(IDLE_LIMIT).build(TiedToCall(connector))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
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
        calls.start(7, "key".into(), call_to(format!("http://{}/", listener.local_addr().unwrap()))).unwrap();
        let (mut service, _) = listener.accept().unwrap();
        service.read_exact(&mut [0; 4]).unwrap();
        // A paused clock jumps to the next timer, so the test does not wait for the limit.
        calls.runtime.as_ref().unwrap().spawn(async { tokio::time::pause() });
        assert_eq!(reports.recv_timeout(2 * TIME_LIMIT), Ok(Report::Called(7, None)));
    }

    #[test]
    fn a_call_that_is_abandoned_is_reported_and_its_connection_is_closed() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        calls.start(7, "key".into(), call_to(format!("http://{}/", listener.local_addr().unwrap()))).unwrap();
        let (mut service, _) = listener.accept().unwrap();
        service.read_exact(&mut [0; 4]).unwrap();
        calls.abandon(7);
        assert_eq!(reports.recv_timeout(TIME_LIMIT / 2), Ok(Report::Called(7, None)));
        service.set_read_timeout(Some(TIME_LIMIT / 2)).unwrap();
        let end = service.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
        assert!(matches!(end, Ok(_) | Err(io::ErrorKind::ConnectionReset)), "{end:?}");
    }

    /// The checker leaves a client only the path and the query, which is enough as long as neither can become a host.
    #[test]
    fn a_call_goes_to_no_host_that_a_path_or_a_redirect_names() {
        let [service, thief] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let (mut calls, reports) = calls();
        let elsewhere = thief.local_addr().unwrap();
        // These are what is left if the setting that should have the host is empty.
        for url in [format!("http:///{elsewhere}/"), format!("/{elsewhere}/"), format!("//{elsewhere}/")] {
            calls.start(1, "key".into(), call_to(url)).unwrap();
            assert_eq!(reports.recv(), Ok(Report::Called(1, None)));
        }
        calls.start(2, "key".into(), call_to(format!("http://{}/", service.local_addr().unwrap()))).unwrap();
        let (mut stream, _) = service.accept().unwrap();
        stream.read_exact(&mut [0; 4]).unwrap();
        write!(stream, "HTTP/1.1 307 \r\nLocation: http://{elsewhere}/\r\nContent-Length: 0\r\n\r\n").unwrap();
        assert_eq!(reports.recv(), Ok(Report::Called(2, Some((307, Vec::new())))));
        thief.set_nonblocking(true).unwrap();
        assert!(thief.accept().is_err());
    }

    #[test]
    fn an_abandoned_call_lets_go_of_a_body_that_the_service_is_not_reading() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        let call = call_to(format!("http://{}/", listener.local_addr().unwrap()));
        calls.start(7, "key".into(), Call { body: vec![0; 64 << 20].into(), ..call }).unwrap();
        let (mut service, _) = listener.accept().unwrap();
        service.read_exact(&mut [0; 4]).unwrap();
        calls.abandon(7);
        assert_eq!(reports.recv(), Ok(Report::Called(7, None)));
        let is_reset = || service.take_error().unwrap().is_some();
        assert!((0..1000).inspect(|_| std::thread::sleep(Duration::from_millis(10))).any(|_| is_reset()));
    }

    #[test]
    fn long_responses_that_come_slowly_share_one_budget() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        let mut services = [0, 1].map(|id| {
            calls.start(id, "key".into(), call_to(format!("http://{}/", listener.local_addr().unwrap()))).unwrap();
            let (mut service, _) = listener.accept().unwrap();
            service.read_exact(&mut [0; 4]).unwrap();
            write!(service, "HTTP/1.1 200 \r\nContent-Length: {MAX_RESPONSE}\r\n\r\n").unwrap();
            let _ = service.write_all(&vec![0; MAX_RESPONSE - 1]);
            service
        });
        let Ok(Report::Called(given_up, None)) = reports.recv_timeout(TIME_LIMIT / 2) else { panic!("both are kept") };
        let kept = 1 - given_up;
        services[kept as usize].write_all(&[0]).unwrap();
        assert!(reports.recv() == Ok(Report::Called(kept, Some((200, vec![0; MAX_RESPONSE])))));
    }

    #[test]
    fn a_service_whose_responses_stall_leaves_room_for_those_of_another() {
        let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls());
        let mut respond = |id, service, bytes| {
            let call = call_to(format!("http://{}/", listener.local_addr().unwrap()));
            calls.start(id, "key".into(), Call { service, ..call }).unwrap();
            let (mut stream, _) = listener.accept().unwrap();
            stream.read_exact(&mut [0; 4]).unwrap();
            write!(stream, "HTTP/1.1 200 \r\nContent-Length: {MAX_RESPONSE}\r\n\r\n").unwrap();
            let _ = stream.write_all(&vec![0; bytes]);
            stream
        };
        let _stalled = [0, 1].map(|id| respond(id, "stalling", MAX_RESPONSE - 1));
        assert!(matches!(reports.recv(), Ok(Report::Called(0 | 1, None))), "the budget has room for only one");
        let _answered = respond(2, "healthy", MAX_RESPONSE);
        assert!(reports.recv() == Ok(Report::Called(2, Some((200, vec![0; MAX_RESPONSE])))), "it was given up");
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
