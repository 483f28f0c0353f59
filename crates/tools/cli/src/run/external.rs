//! Calls to external services, over HTTP or HTTPS.

use std::error::Error;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use becalm_data::gist;
use becalm_interpret::{Context, ExternalCall, Objection, Outcome, Response};
use becalm_ir::Method;
use becalm_node::{FailedAttempt, pause_asked_for};
use becalm_server::content::{Coding, retry_after};
use http_body_util::{BodyExt, Full, Limited};
use hyper::Request;
use hyper::body::{Body, Bytes, Incoming};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{self, Client};
use hyper_util::rt::TokioExecutor;
use tokio::time::{sleep, timeout};

use super::connector::Connector;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// As in a cluster, a longer response does not resolve a call.
const MAX_RESPONSE_BYTES: usize = 256 << 10;
const MAX_HEADERS: usize = 16 << 10;

pub struct External {
    client: Client<HttpsConnector<Connector>, Full<Bytes>>,
    /// The world starts empty each time, so its keys must not be those of an earlier run.
    run: u64,
}

struct Received {
    response: Response,
    /// Whether only the closing of the connection ended its body.
    is_unframed: bool,
    retry_after: u32,
}

impl External {
    pub fn new() -> External {
        let (tls, warnings) = becalm_server::tls_for_calls();
        warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        let connector =
            HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http().enable_http1().wrap_connector(Connector);
        External {
            client: Client::builder(TokioExecutor::new())
                .http1_max_headers(MAX_HEADERS)
                .http1_allow_obsolete_multiline_headers_in_responses(true)
                .http1_allow_spaces_after_header_name_in_responses(true)
                .build(connector),
            run: RandomState::new().hash_one(()),
        }
    }

    /// Sends the call until a response resolves it. Once the service may have forgotten the idempotency key, sending
    /// the call again could take effect twice, so it then stays unresolved.
    pub async fn resolve(&self, context: Context<'_>, call: &ExternalCall, name: &str) -> Outcome {
        let service = &context.program.services[call.service];
        let secret = service.bearer.map(|id| context.settings[id].text());
        let key = format!("{:016x}-{name}", self.run);
        let (mut started, mut pause, mut is_in_doubt) = (Instant::now(), FIRST_PAUSE, false);
        while started.elapsed().as_secs() < service.retry_seconds {
            let received = timeout(ATTEMPT_TIMEOUT, self.send(call, &key)).await;
            let asked = if let Ok(Ok(received)) = &received { received.retry_after } else { 0 };
            let has_not_left =
                matches!(&received, Ok(Err(error)) if error.downcast_ref().is_some_and(legacy::Error::is_connect));
            let trouble = match received {
                Ok(Ok(Received { response: it, is_unframed: true, .. }))
                    if may_be_cut(&it.body, service.is_decided_by(it.status, context.program)) =>
                {
                    "a response with no length may have been cut short".to_owned()
                }
                Ok(Ok(Received { response, .. })) => match call.judge(context, &response, is_in_doubt) {
                    Ok(outcome) => return outcome,
                    Err(objection) => {
                        let gist = gist(&response.body, secret.as_slice());
                        format!("a response with status {} {} ({gist})", response.status, explain(objection))
                    }
                },
                Ok(Err(error)) => {
                    let first: &dyn Error = &*error;
                    let causes = std::iter::successors(Some(first), |&it| it.source()).map(ToString::to_string);
                    FailedAttempt::without_response(&Vec::from_iter(causes).join(": ")).detail
                }
                Err(_) => "no response in time".to_owned(),
            };
            eprintln!("call {key} to `{}` is not resolved: {trouble}", service.name);
            is_in_doubt |= !has_not_left;
            let left = Duration::from_secs(service.retry_seconds).saturating_sub(started.elapsed());
            sleep(pause.max(Duration::from_micros(pause_asked_for(asked, left.as_micros() as u64)))).await;
            pause = LONGEST_PAUSE.min(pause * 2);
            // The service has yet to hear of the key, so it cannot forget it.
            if !is_in_doubt {
                started = Instant::now();
            }
        }
        eprintln!("call {key} to `{}` will not be sent again", service.name);
        std::future::pending().await
    }

    async fn send(&self, call: &ExternalCall, key: &str) -> Result<Received, Box<dyn Error + Send + Sync>> {
        let mut request = Request::builder()
            .method(call.method.name())
            .uri(&call.url)
            .header("accept-encoding", "identity")
            .header("idempotency-key", key);
        for (name, usual) in [("user-agent", "becalm"), ("content-type", call.content_type)] {
            if !usual.is_empty() && call.headers.iter().all(|(given, _)| given != name) {
                request = request.header(name, usual);
            }
        }
        if !call.content_type.is_empty() || !matches!(call.method, Method::Get | Method::Delete) {
            request = request.header("content-length", call.body.len());
        }
        let request = call.headers.iter().fold(request, |request, (name, value)| request.header(name, value));
        let request = request.body(Full::from(call.body.clone()))?;
        if has_a_bad_port(request.uri()) {
            return Err("the address has a port that is not a number from 0 to 65535".into());
        }
        let response = self.client.request(request).await?;
        let status = response.status().as_u16();
        let codings = response.headers().get_all("transfer-encoding").iter().next_back();
        let is_chunked = codings.is_some_and(|it| it.as_bytes().to_ascii_lowercase().ends_with(b"chunked"));
        let is_unframed = !is_chunked && response.body().size_hint().exact().is_none();
        let pairs = Vec::from_iter(response.headers().iter().map(|(name, value)| (name.as_str(), value.as_bytes())));
        let (coding, retry_after) = (Coding::of(pairs.iter().copied()), retry_after(pairs.iter().copied()));
        let headers = response.headers().iter();
        let headers = headers.filter_map(|(name, value)| Some((name.to_string(), value.to_str().ok()?.to_owned())));
        let headers = headers.collect();
        let body = read_body(response.into_body(), is_unframed).await?;
        let response = Response { status, headers, body: coding.decode(status, body)? };
        Ok(Received { response, is_unframed, retry_after })
    }
}

/// A body that `is_unframed` ends with its connection, even without TLS's `close_notify`.
async fn read_body(body: Incoming, is_unframed: bool) -> Result<Vec<u8>, Box<dyn Error + Send + Sync>> {
    let (mut body, mut bytes) = (Limited::new(body, MAX_RESPONSE_BYTES), Vec::new());
    let kind_of = |error: &dyn Error| error.source()?.downcast_ref().map(io::Error::kind);
    while let Some(frame) = body.frame().await {
        match frame {
            Err(error) if is_unframed && kind_of(&*error) == Some(ErrorKind::UnexpectedEof) => break,
            frame => bytes.extend(frame?.into_data().unwrap_or_default()),
        }
    }
    Ok(bytes)
}

fn explain(objection: Objection) -> String {
    match objection {
        Objection::FitsNoAnswer => "fits none of its answers".to_owned(),
        Objection::Excluded => "is excluded by an `unless`".to_owned(),
        Objection::LacksHeader(header) => format!("lacks `{header}`, which it needs after an earlier attempt"),
    }
}

/// The HTTP library takes such a port for none, and would send the call and its secret to the scheme's usual one.
fn has_a_bad_port(uri: &hyper::Uri) -> bool {
    let after_host = uri.authority().and_then(|it| it.as_str().rsplit('@').next()?.strip_prefix(it.host()));
    after_host.is_some_and(|it| it.len() > 1) && uri.port().is_none()
}

/// Whether this body could be the start of a longer one that means something else.
fn may_be_cut(body: &[u8], status_decides: bool) -> bool {
    body.last().map_or(!status_decides, u8::is_ascii_digit)
}
