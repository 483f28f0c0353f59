//! Calls to external services, over HTTP or HTTPS.

use std::error::Error;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use becalm_interpret::{Context, ExternalCall, Outcome};
use http_body_util::{BodyExt, Full, Limited};
use hyper::Request;
use hyper::body::Bytes;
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
            client: Client::builder(TokioExecutor::new()).build(connector),
            run: RandomState::new().hash_one(()),
        }
    }

    /// Sends the call until a response resolves it. Once the service may have forgotten the idempotency key, sending
    /// the call again could take effect twice, so it then stays unresolved.
    pub async fn resolve(&self, context: Context<'_>, call: &ExternalCall, name: &str) -> Outcome {
        let service = &context.program.services[call.service];
        let key = format!("{:016x}-{name}", self.run);
        let (started, mut pause) = (Instant::now(), FIRST_PAUSE);
        while started.elapsed().as_secs() < service.retry_seconds {
            let trouble = match timeout(ATTEMPT_TIMEOUT, self.send(call, &key)).await {
                Ok(Ok((status, body))) => match call.outcome(context, status, &body) {
                    Some(outcome) => return outcome,
                    None => format!("a response with status {status} fits none of its answers"),
                },
                Ok(Err(error)) => error.to_string(),
                Err(_) => "no response in time".to_owned(),
            };
            eprintln!("call {key} to `{}` is not resolved: {trouble}", service.name);
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
        eprintln!("call {key} to `{}` will not be sent again", service.name);
        std::future::pending().await
    }

    async fn send(&self, call: &ExternalCall, key: &str) -> Result<(u16, Bytes), Box<dyn Error + Send + Sync>> {
        let mut request = Request::builder()
            .method(call.method.name())
            .uri(&call.url)
            .header("content-type", call.content_type)
            .header("idempotency-key", key);
        if let Some(authorization) = &call.authorization {
            request = request.header("authorization", authorization);
        }
        let response = self.client.request(request.body(Full::from(call.body.clone()))?).await?;
        let status = response.status().as_u16();
        Ok((status, Limited::new(response.into_body(), MAX_RESPONSE_BYTES).collect().await?.to_bytes()))
    }
}
