//! A stand-in for the payment provider: the contract's one route, with the delays and failures of the workload.
//!
//! More routes serve tests, and need no key: `GET /ledger/{tag}/{page}`, `GET` and `PUT /behaviour`, and
//! `POST /unstick/{tag}`. A tag is how the checkout ids of interest begin.

mod ledger;
mod remote;
mod tls;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::{Bytes, Incoming};
use hyper::header::HeaderValue;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rand::Rng;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio_rustls::TlsAcceptor;

use crate::http::reserve_files;
use crate::target::cores;
pub use ledger::{Decision, Entry, PAGES};
use ledger::{Intent, Ledger};
pub(crate) use remote::Changed;

/// A payment with this method gets errors until it is unstuck.
pub const STUCK_METHOD: &str = "pm_card_stuck";
/// A call with this method is never answered, unless it is made after the payment is unstuck.
const SILENT_METHOD: &str = "pm_card_silent";
const DECLINED_METHOD: &str = "pm_card_chargeDeclined";
/// Payments with these methods get a 200, but are not charged. Each has the status that says why.
const UNFINISHED_METHODS: [(&str, &str); 2] =
    [("pm_card_authenticationRequired", "requires_action"), ("pm_card_unusable", "requires_payment_method")];

#[derive(clap::Parser)]
#[group(skip)]
pub struct Options {
    #[arg(long, default_value = "127.0.0.1:9090")]
    pub listen: SocketAddr,
    /// The secret key that callers must send. Without it, any will do.
    #[arg(long, env = "QUILLMART_PAYMENTS_KEY", hide_env_values = true)]
    pub key: Option<String>,
    #[arg(long, default_value_t = Behaviour::STANDARD.median_ms)]
    pub median_ms: f64,
    /// The share of payments that are declined. `pm_card_chargeDeclined` always is.
    #[arg(long, default_value_t = Behaviour::STANDARD.declined)]
    pub declined: f64,
    /// The share of calls that take effect and then drop the connection.
    #[arg(long, default_value_t = Behaviour::STANDARD.lost)]
    pub lost: f64,
    /// The share of first calls that get a 400 which is not saved, so that a further call would be charged.
    #[arg(long, default_value_t = Behaviour::STANDARD.refused)]
    pub refused: f64,
    /// Answer at once.
    #[arg(long, conflicts_with_all = ["slow", "median_ms"])]
    pub instant: bool,
    /// Take four times as long.
    #[arg(long)]
    pub slow: bool,
    /// Fail 40% of calls: some before charging, some after, some by dropping the connection.
    #[arg(long, conflicts_with = "lost")]
    pub lying: bool,
    /// Charge a card without `payment_method_types`, as Stripe's API did before its version 2023-08-16.
    #[arg(long)]
    pub old_api: bool,
    /// Also take calls over HTTPS, on the same port, with this PEM file of certificates and their key. It offers HTTP/2.
    #[arg(long, value_name = "FILE")]
    pub certificate: Option<PathBuf>,
    /// Offer only HTTP/1.1 over HTTPS.
    #[arg(long, requires = "certificate")]
    pub no_http2: bool,
    /// [default: the cores that this process may use, at most 4]
    #[arg(long)]
    pub threads: Option<usize>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Behaviour {
    pub median_ms: f64,
    pub declined: f64,
    pub lost: f64,
    #[serde(default)]
    pub refused: f64,
    pub error_before: f64,
    pub error_after: f64,
}

impl Behaviour {
    pub const STANDARD: Behaviour =
        Behaviour { median_ms: 500.0, declined: 0.08, lost: 0.001, refused: 0.0, error_before: 0.0, error_after: 0.0 };

    pub fn slow(self) -> Behaviour {
        Behaviour { median_ms: self.median_ms * 4.0, ..self }
    }

    /// The provider of the `slow-provider` traffic.
    pub fn overloaded(self) -> Behaviour {
        Behaviour { median_ms: 3000.0, lost: 0.05, ..self }
    }

    pub fn lying(self) -> Behaviour {
        Behaviour { lost: 0.1, error_before: 0.15, error_after: 0.15, ..self }
    }

    /// Log-normal, with a 99th percentile of four times the median.
    fn delay(self) -> Duration {
        const SIGMA: f64 = 0.596;
        let normal: f64 = rand::rng().sample(StandardNormal);
        Duration::from_secs_f64((self.median_ms / 1e3 * (SIGMA * normal).exp()).clamp(0.0, 3600.0))
    }
}

/// Serves until it is dropped.
pub struct Provider {
    address: SocketAddr,
    _runtime: Runtime,
}

struct State {
    authorization: Option<String>,
    old_api: bool,
    behaviour: RwLock<Behaviour>,
    unstuck: RwLock<Vec<String>>,
    ledger: Ledger,
}

impl Provider {
    pub fn start(options: &Options) -> Result<Provider> {
        reserve_files(1 << 16);
        let median_ms = if options.instant { 0.0 } else { options.median_ms };
        let plain = Behaviour {
            median_ms,
            declined: options.declined,
            lost: options.lost,
            refused: options.refused,
            ..Behaviour::STANDARD
        };
        let timed = if options.slow { plain.slow() } else { plain };
        let state = State {
            authorization: options.key.as_ref().map(|key| format!("Bearer {key}")),
            old_api: options.old_api,
            behaviour: RwLock::new(if options.lying { timed.lying() } else { timed }),
            unstuck: RwLock::default(),
            ledger: Ledger::new(),
        };
        let threads = options.threads.unwrap_or(cores().min(4));
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
        let listener = runtime.block_on(async { listen(options.listen) });
        let listener = listener.with_context(|| format!("cannot listen on {}", options.listen))?;
        let address = listener.local_addr()?;
        let tls = options.certificate.as_deref().map(|file| tls::acceptor(file, !options.no_http2)).transpose()?;
        runtime.spawn(accept(listener, tls, Arc::new(state)));
        Ok(Provider { address, _runtime: runtime })
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(8192)
}

async fn accept(listener: TcpListener, tls: Option<TlsAcceptor>, state: Arc<State>) -> Infallible {
    let warning = std::sync::Once::new();
    let warn = |error: &io::Error| warning.call_once(|| eprintln!("calls wait, since none can be accepted: {error}"));
    loop {
        let Ok((stream, _)) = listener.accept().await.inspect_err(warn) else {
            tokio::time::sleep(Duration::from_millis(10)).await;
            continue;
        };
        let _ = stream.set_nodelay(true);
        tokio::spawn(converse(stream, tls.clone(), state.clone()));
    }
}

async fn converse(stream: TcpStream, tls: Option<TlsAcceptor>, state: Arc<State>) -> Result<()> {
    let service = service_fn(move |request| state.clone().serve(request));
    if let Some(tls) = tls
        && tls::is_asked_for(&stream).await?
    {
        let stream = TokioIo::new(tls.accept(stream).await?);
        if stream.inner().get_ref().1.alpn_protocol() == Some(b"h2") {
            return Ok(http2::Builder::new(TokioExecutor::new()).serve_connection(stream, service).await?);
        }
        return Ok(http1::Builder::new().serve_connection(stream, service).await?);
    }
    Ok(http1::Builder::new().serve_connection(TokioIo::new(stream), service).await?)
}

/// An error drops the connection, or over HTTP/2 resets the stream.
type Reply = io::Result<Response<Full<Bytes>>>;

impl State {
    async fn serve(self: Arc<State>, request: Request<Incoming>) -> Reply {
        let (head, body) = request.into_parts();
        let body = Limited::new(body, 64 << 10).collect().await.map_err(io::Error::other)?.to_bytes();
        let header = |name| head.headers.get(name).and_then(|value| value.to_str().ok());
        match (head.method.as_str(), &head.uri.path().split('/').skip(1).collect::<Vec<_>>()[..]) {
            ("POST", ["v1", "payment_intents"]) => {
                if self.authorization.as_deref().is_some_and(|wanted| header("authorization") != Some(wanted)) {
                    return error(401, "authentication_error");
                }
                match (header("idempotency-key"), Intent::parse(&body)) {
                    (Some(key), Some(intent)) if self.old_api || needs_no_redirect(&body) => {
                        self.pay(key, intent).await
                    }
                    _ => error(400, "invalid_request_error"),
                }
            }
            ("GET", ["ledger", tag, page]) => {
                reply(200, &self.ledger.page(tag, page.parse().map_err(io::Error::other)?))
            }
            ("GET", ["behaviour"]) => reply(200, &*self.behaviour.read().expect("no panics")),
            ("PUT", ["behaviour"]) => {
                *self.behaviour.write().expect("no panics") = serde_json::from_slice(&body)?;
                reply(200, &json!({}))
            }
            ("POST", ["unstick", tag]) => {
                self.unstuck.write().expect("no panics").push(tag.to_string());
                reply(200, &json!({}))
            }
            ("GET", ["healthz"]) => reply(200, &json!({})),
            _ => error(404, "not_found"),
        }
    }

    async fn pay(&self, key: &str, intent: Intent) -> Reply {
        let arrived = Instant::now();
        let behaviour = *self.behaviour.read().expect("no panics");
        let silent = &*intent.method == SILENT_METHOD;
        let stuck = (silent || &*intent.method == STUCK_METHOD)
            && !self.unstuck.read().expect("no panics").iter().any(|tag| intent.has_tag(tag));
        let unfinished = UNFINISHED_METHODS.iter().find(|it| it.0 == &*intent.method).map(|(_, status)| status);
        let luck: f64 = rand::random();
        let decision = if stuck || luck < behaviour.error_before {
            Decision::Undecided
        } else if &*intent.method == DECLINED_METHOD
            || unfinished.is_some()
            || rand::random::<f64>() < behaviour.declined
        {
            Decision::Declined
        } else if rand::random::<f64>() < behaviour.refused {
            Decision::Refused
        } else {
            Decision::Charged(rand::random())
        };
        let amount = intent.amount;
        let Some((decision, ready, is_replay)) = self.ledger.begin(key, intent, decision, arrived, behaviour.delay())
        else {
            return error(400, "idempotency_error");
        };
        if silent && stuck {
            return std::future::pending().await;
        }
        if ready > arrived {
            tokio::time::sleep_until(ready.into()).await;
            self.ledger.spent(key, arrived, Instant::now());
        }
        let mut response = match decision {
            _ if luck < behaviour.error_before / 2.0 => return rate_limit(),
            Decision::Undecided => return error(500, "api_error"),
            _ if luck < behaviour.error_before + behaviour.error_after => return error(500, "api_error"),
            _ if luck >= 1.0 - behaviour.lost => return Err(io::Error::other("the reply is lost")),
            Decision::Refused => error(400, "invalid_request_error"),
            Decision::Declined => match unfinished {
                Some(status) => reply(200, &json!({ "id": "pi_unfinished", "status": status, "amount": amount })),
                None => error(402, "card_error"),
            },
            Decision::Charged(id) => {
                reply(200, &json!({ "id": Decision::charge_id(id), "status": "succeeded", "amount": amount }))
            }
        }?;
        if is_replay {
            response.headers_mut().insert("idempotent-replayed", HeaderValue::from_static("true"));
        }
        Ok(response)
    }
}

/// Whether a form rules out the ways to pay that would send the shopper to another site.
fn needs_no_redirect(form: &[u8]) -> bool {
    form_urlencoded::parse(form).any(|(name, value)| {
        name.starts_with("payment_method_types[") && value == "card"
            || name == "automatic_payment_methods[allow_redirects]" && value == "never"
    })
}

/// This says nothing of earlier attempts with the same key.
fn rate_limit() -> Reply {
    reply(400, &json!({ "error": { "type": "invalid_request_error", "code": "rate_limit" } }))
}

fn reply(status: u16, body: &impl Serialize) -> Reply {
    let response = Response::builder().status(status).header("content-type", "application/json");
    response.body(serde_json::to_vec(body)?.into()).map_err(io::Error::other)
}

fn error(status: u16, kind: &str) -> Reply {
    reply(status, &json!({ "error": { "type": kind } }))
}
