//! Sends the rows, many at a time, and each again until its answer is definite.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::Bytes;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::refusals::{Refusal, Refusals};
use super::report::{Fate, Report};
use super::rows::{Call, Row, Rows};
use super::window::Window;

/// A gateway answers within ten seconds.
const ATTEMPT_LIMIT: Duration = Duration::from_secs(12);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// The rows that have no answer yet take no more than this, and those that have been read ahead far less.
const MOST_BYTES_IN_FLIGHT: usize = 64 << 20;
const BYTES_OF_A_BATCH: usize = 32 << 10;
/// One thread sends rows more slowly than a small cluster takes them. See `journal/send.md`.
const MOST_WORKERS: usize = 4;
/// A worker gets this many rows in a row, so that it is woken once for them all.
const ROWS_OF_A_TURN: usize = 32;
/// An error is known by its code, so all of it is read. Its detail may quote all of a request.
const LONGEST_ERROR: usize = 1 << 20;

pub struct Destination {
    /// The URL of each gateway, with no slash at its end.
    pub bases: Vec<String>,
    /// A gateway serves a busy connection of HTTP/2 after others, so there an import yields to the service's own clients.
    pub speaks_http2: bool,
    pub method: Method,
    pub credential: Option<Credential>,
    pub refusals: Refusals,
    pub at_once: usize,
    pub patience: Duration,
}

pub enum Credential {
    Authorization(HeaderValue),
    /// Each attempt is signed anew, since a signature can grow too old.
    Signature {
        scheme: becalm_ir::Scheme,
        secrets: String,
    },
}

struct Sender {
    to: Destination,
    workers: Vec<Worker>,
    /// How many rows each gateway has, with those that are resting after it has failed them.
    loads: Vec<AtomicUsize>,
    last_failure: Mutex<String>,
}

/// A thread with connections of its own. It lasts as long as the process.
struct Worker {
    runtime: Handle,
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
}

impl Destination {
    pub fn deliver(self, rows: Rows<'static>, report: &mut Report) -> Result<()> {
        let (batches, received) = mpsc::channel(16);
        std::thread::spawn(move || read_ahead(rows, &batches));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let count = if self.speaks_http2 { (cores / 2).clamp(1, MOST_WORKERS) } else { 1 };
        let workers = (0..count).map(|_| Worker::start(self.speaks_http2)).collect::<Result<_>>()?;
        let loads = self.bases.iter().map(|_| AtomicUsize::new(0)).collect();
        let sender =
            Box::leak(Box::new(Sender { to: self, workers, loads, last_failure: Mutex::new("no answer".into()) }));
        Builder::new_current_thread().enable_time().build()?.block_on(sender.send_all(received, report))
    }
}

/// The last batch is empty, so that a panic of this thread cannot pass for the end of the input.
fn read_ahead(mut rows: Rows, batches: &mpsc::Sender<Vec<Result<Row>>>) {
    loop {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BYTES_OF_A_BATCH
            && let Some(row) = rows.next()
        {
            bytes += row.as_ref().map_or(BYTES_OF_A_BATCH, Row::size);
            batch.push(row);
        }
        let is_last = batch.is_empty();
        if batches.blocking_send(batch).is_err() || is_last {
            return;
        }
    }
}

impl Worker {
    fn start(speaks_http2: bool) -> Result<Worker> {
        let mut direct = HttpConnector::new();
        direct.enforce_http(false);
        direct.set_nodelay(true);
        let tls = HttpsConnectorBuilder::new().with_tls_config(becalm_server::tls_for_calls().0);
        let mut client = Client::builder(TokioExecutor::new());
        // Pings show that a connection is dead, which would otherwise be used for as long as TCP tries.
        client.http2_only(speaks_http2).timer(TokioTimer::new()).http2_keep_alive_interval(ATTEMPT_LIMIT / 4);
        client.http2_keep_alive_timeout(ATTEMPT_LIMIT / 2);
        let client = client.build(tls.https_or_http().enable_http1().wrap_connector(direct));
        // New rows go before the connections' tasks, which would otherwise make a write for each.
        let runtime = Builder::new_current_thread().global_queue_interval(1).enable_all().build()?;
        let worker = Worker { runtime: runtime.handle().clone(), client };
        std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
        Ok(worker)
    }
}

impl Sender {
    async fn send_all(&'static self, mut batches: mpsc::Receiver<Vec<Result<Row>>>, report: &mut Report) -> Result<()> {
        let (mut window, mut ready, mut is_all_read) = (Window::default(), Vec::new().into_iter(), false);
        let (mut ticks, mut answered_at) = (tokio::time::interval(Duration::from_millis(250)), Instant::now());
        let (mut tasks, mut started) = (JoinSet::new(), 0);
        loop {
            // A row that waits for an earlier one of its key is not in flight, and so holds up no other key.
            while tasks.len() < self.to.at_once {
                if let Some(row) = window.ready.pop_front() {
                    let worker = &self.workers[started / ROWS_OF_A_TURN % self.workers.len()];
                    started += 1;
                    tasks.spawn_on(self.send(worker, row), &worker.runtime);
                } else if window.bytes < MOST_BYTES_IN_FLIGHT
                    && let Some(row) = ready.next()
                {
                    if let Some(row) = report.admit(row?)? {
                        answered_at = if window.rows == 0 { Instant::now() } else { answered_at };
                        window.add(row);
                    }
                } else {
                    break;
                }
            }
            if is_all_read && window.rows == 0 {
                return Ok(());
            }
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    let Some(oldest) = window.oldest_line() else { continue };
                    report.show_progress(oldest);
                    if answered_at.elapsed() > self.to.patience {
                        bail!(
                            "no row has been answered for {} s, and {} are waiting. The last failure was: {}. Run this again, \
                             with `--from-line {oldest}` to save time",
                            self.to.patience.as_secs(),
                            window.rows,
                            self.last_failure.lock().expect("no holder panics")
                        );
                    }
                }
                batch = batches.recv(), if ready.len() == 0 && !is_all_read => {
                    ready = batch.ok_or_else(|| anyhow!("the input was not read to its end"))?.into_iter();
                    is_all_read = ready.len() == 0;
                }
                Some(ended) = tasks.join_next() => {
                    // Answers gather meanwhile, so that the threads are not woken for each.
                    if tasks.len() > ROWS_OF_A_TURN * MOST_WORKERS {
                        std::thread::sleep(Duration::from_millis(1));
                    }
                    let mut next = Some(ended);
                    while let Some((row, fate)) = next.transpose()? {
                        window.remove(&row);
                        report.ended(&row, fate)?;
                        next = tasks.try_join_next();
                    }
                    answered_at = Instant::now();
                }
            }
        }
    }

    async fn send(&self, worker: &Worker, row: Row) -> (Row, Fate) {
        let call = row.call.as_ref().expect("only a valid row is sent");
        let (mut pause, mut failed_at, mut is_in_doubt) = (FIRST_PAUSE, None, false);
        loop {
            let load = |&index: &usize| (failed_at == Some(index), self.loads[index].load(Relaxed));
            let gateway = (0..self.loads.len()).min_by_key(load).expect("a cluster has a gateway or a front");
            self.loads[gateway].fetch_add(1, Relaxed);
            let answer = timeout(ATTEMPT_LIMIT, self.attempt(worker, gateway, call)).await;
            let (failure, may_have_run) = match answer.unwrap_or_else(|_| Err(anyhow!("no answer"))) {
                Ok((status @ (408 | 429 | 502..=504), said, None)) => (said, matches!(status, 502 | 504)),
                Ok((status, said, own)) => {
                    self.loads[gateway].fetch_sub(1, Relaxed);
                    return (row, Fate::of(status, said, own, is_in_doubt));
                }
                Err(error) => {
                    let has_not_left = error.downcast_ref().is_some_and(hyper_util::client::legacy::Error::is_connect);
                    (format!("{}: {error:#}", self.to.bases[gateway]), !has_not_left)
                }
            };
            *self.last_failure.lock().expect("no holder panics") = failure;
            sleep(pause.mul_f64(0.5 + fastrand::f64())).await;
            self.loads[gateway].fetch_sub(1, Relaxed);
            (pause, failed_at, is_in_doubt) =
                (LONGEST_PAUSE.min(2 * pause), Some(gateway), is_in_doubt || may_have_run);
        }
    }

    /// The status, and unless that is a success, what the answer says and whether it is the program's own.
    async fn attempt(&self, worker: &Worker, gateway: usize, call: &Call) -> Result<(u16, String, Option<Refusal>)> {
        let request = Request::builder().method(&self.to.method).uri([&*self.to.bases[gateway], &call.target].concat());
        let request = request.header(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        let request = match &self.to.credential {
            Some(Credential::Authorization(value)) => request.header(AUTHORIZATION, value),
            Some(Credential::Signature { scheme, secrets }) => {
                let now = std::time::UNIX_EPOCH.elapsed()?.as_secs();
                request.header(scheme.header(), crate::signatures::signer(*scheme).sign(secrets, &call.body, now))
            }
            None => request,
        };
        let (head, mut body) = worker.client.request(request.body(Full::new(call.body.clone()))?).await?.into_parts();
        let status = head.status.as_u16();
        if head.status.is_success() {
            while let Some(Ok(_)) = body.frame().await {}
            return Ok((status, String::new(), None));
        }
        let body = match Limited::new(body, LONGEST_ERROR).collect().await {
            Ok(body) => body.to_bytes(),
            Err(error) if error.is::<LengthLimitError>() => Bytes::new(),
            Err(error) => bail!("{} was cut short: {error}", head.status),
        };
        let problem: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
        Ok(match (problem["code"].as_str(), problem["detail"].as_str()) {
            (Some(code), Some(detail)) => {
                (status, format!("{status} {code}: {detail}"), self.to.refusals.find(status, code))
            }
            _ => (status, head.status.to_string(), None),
        })
    }
}
