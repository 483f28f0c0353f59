//! Calls to external services, over HTTP or HTTPS.

use std::error::Error;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use becalm_interpret::{Context, ExternalCall, Objection, Outcome, Response};
use http_body_util::{BodyExt, Full, Limited};
use hyper::Request;
use hyper::body::{Body, Bytes};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use tokio::time::{sleep, timeout};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// As in a cluster, a longer response does not resolve a call.
const MAX_RESPONSE_BYTES: usize = 256 << 10;
const MAX_HEADERS: usize = 1024;

pub struct External {
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    /// The world starts empty each time, so its keys must not be those of an earlier run.
    run: u64,
}

impl External {
    pub fn new() -> External {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds without cmake")]
        let tls = HttpsConnectorBuilder::new().with_provider_and_webpki_roots(rustls::crypto::ring::default_provider());
        let connector = tls.expect("ring supports the default versions of TLS").https_or_http().enable_http1().build();
        External {
            client: Client::builder(TokioExecutor::new()).http1_max_headers(MAX_HEADERS).build(connector),
            run: RandomState::new().hash_one(()),
        }
    }

    /// Sends the call until a response resolves it. Once the service may have forgotten the idempotency key, sending
    /// the call again could take effect twice, so it then stays unresolved.
    pub async fn resolve(&self, context: Context<'_>, call: &ExternalCall, name: &str) -> Outcome {
        let service = &context.program.services[call.service];
        let key = format!("{:016x}-{name}", self.run);
        let (started, mut pause, mut is_in_doubt) = (Instant::now(), FIRST_PAUSE, false);
        while started.elapsed().as_secs() < service.retry_seconds {
            let trouble = match timeout(ATTEMPT_TIMEOUT, self.send(call, &key)).await {
                Ok(Ok((it, true))) if may_be_cut(&it.body, service.is_decided_by(it.status, context.program)) => {
                    "a response with no length may have been cut short".to_owned()
                }
                Ok(Ok((response, _))) => match call.judge(context, &response, is_in_doubt) {
                    Ok(outcome) => return outcome,
                    Err(objection) => format!("a response with status {} {}", response.status, explain(objection)),
                },
                Ok(Err(error)) => error.to_string(),
                Err(_) => "no response in time".to_owned(),
            };
            eprintln!("call {key} to `{}` is not resolved: {trouble}", service.name);
            is_in_doubt = true;
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
        eprintln!("call {key} to `{}` will not be sent again", service.name);
        std::future::pending().await
    }

    /// Returns the response, and whether only the closing of the connection ended its body.
    async fn send(&self, call: &ExternalCall, key: &str) -> Result<(Response, bool), Box<dyn Error + Send + Sync>> {
        let mut request = Request::builder()
            .method(call.method.name())
            .uri(&call.url)
            .header("content-type", call.content_type)
            .header("content-length", call.body.len())
            .header("idempotency-key", key);
        if let Some(authorization) = &call.authorization {
            request = request.header("authorization", authorization);
        }
        let request = request.body(Full::from(call.body.clone()))?;
        if has_a_bad_port(request.uri()) {
            return Err("the address has a port that is not a number from 0 to 65535".into());
        }
        let response = self.client.request(request).await?;
        let status = response.status().as_u16();
        let codings = response.headers().get_all("transfer-encoding").iter().next_back();
        let is_chunked = codings.is_some_and(|it| it.as_bytes().to_ascii_lowercase().ends_with(b"chunked"));
        let is_unframed = !is_chunked && response.body().size_hint().exact().is_none();
        let headers = response.headers().iter();
        let headers = headers.filter_map(|(name, value)| Some((name.to_string(), value.to_str().ok()?.to_owned())));
        let headers = headers.collect();
        let body = Limited::new(response.into_body(), MAX_RESPONSE_BYTES).collect().await?.to_bytes().into();
        Ok((Response { status, headers, body }, is_unframed))
    }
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
