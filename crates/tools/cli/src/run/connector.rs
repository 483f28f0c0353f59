//! Connects to a service, through the same proxy as a node would.

use std::error::Error;
use std::io::ErrorKind;
use std::pin::Pin;
use std::task::{Context, Poll};

use becalm_server::proxy::{self, Proxy};
use hyper::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tower_service::Service;

type Failure = Box<dyn Error + Send + Sync>;

#[derive(Clone)]
pub struct Connector;

impl Service<Uri> for Connector {
    type Response = TokioIo<TcpStream>;
    type Error = Failure;
    type Future = Pin<Box<dyn Future<Output = Result<Self::Response, Failure>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Failure>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, service: Uri) -> Self::Future {
        Box::pin(connect(service))
    }
}

async fn connect(service: Uri) -> Result<TokioIo<TcpStream>, Failure> {
    let (has_tls, host) = (service.scheme_str() == Some("https"), service.host().unwrap_or_default());
    let port = service.port_u16().unwrap_or(if has_tls { 443 } else { 80 });
    let Some(proxy) = Proxy::for_service(has_tls, host.trim_matches(['[', ']']), port, proxy::PROCESS)? else {
        let mut direct = HttpConnector::new();
        direct.enforce_http(false);
        return Ok(direct.call(service).await?);
    };
    let stream = TcpStream::connect((&*proxy.host, proxy.port)).await;
    let stream = stream.map_err(|error| format!("cannot reach the proxy: {error}"))?;
    let (mut unsent, mut answer, mut buffer) = (proxy.request.as_bytes(), Vec::new(), [0; 4096]);
    while !proxy::has_opened(&answer)? {
        let progress = if unsent.is_empty() {
            stream.readable().await?;
            stream.try_read(&mut buffer).inspect(|&length| answer.extend_from_slice(&buffer[..length]))
        } else {
            stream.writable().await?;
            stream.try_write(unsent).inspect(|&length| unsent = &unsent[length..])
        };
        match progress {
            Ok(0) => return Err("the proxy closed the connection".into()),
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error.into()),
            _ => {}
        }
    }
    Ok(TokioIo::new(stream))
}
