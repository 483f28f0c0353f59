//! Makes the connections of external calls, in two layers: one under TLS, and one over it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use hyper::Uri;
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::connect::{Connection, HttpConnector};
use socket2::SockRef;
use tokio::sync::watch;
use tower_service::Service;

use super::Failure;
use super::connection::{Connections, Stream, release};
use super::resolver::Resolver;

pub type Connecting<T> = Pin<Box<dyn Future<Output = Result<T, Failure>> + Send>>;

tokio::task_local! {
    /// This channel closes when the call that this task is making has ended.
    pub static CALL: watch::Receiver<()>;
}

/// Makes connections that end with a reset. Otherwise each call that timed out would keep its port for another minute,
/// and once half of the ports are taken, Linux needs milliseconds to find the next.
#[derive(Clone)]
pub struct Abrupt(pub HttpConnector<Resolver>, pub Arc<Connections>);

/// Gives up making a connection when the call that began it ends. If that call has had another connection meanwhile, the
/// library would go on by itself, for as long as a handshake hangs, and every later call could leave one more.
#[derive(Clone)]
pub struct TiedToCall(pub HttpsConnector<Abrupt>);

impl Service<Uri> for Abrupt {
    type Response = Stream;
    type Error = Failure;
    type Future = Connecting<Stream>;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<(), Failure>> {
        self.0.poll_ready(context).map_err(Failure::from)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let (connecting, switch) = (self.0.call(uri), self.1.add());
        Box::pin(async move {
            let socket = connecting.await?;
            SockRef::from(socket.inner()).set_linger(Some(Duration::ZERO))?;
            Ok(Stream { socket, switch })
        })
    }
}

impl Service<Uri> for TiedToCall {
    type Response = MaybeHttpsStream<Stream>;
    type Error = Failure;
    type Future = Connecting<Self::Response>;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<(), Failure>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let (connecting, call) = (self.0.call(uri), CALL.try_with(Clone::clone).ok());
        Box::pin(async move {
            tokio::select! {
                // A connection is idle until a call writes to it, and may go straight to the pool.
                stream = connecting => stream.inspect(|stream| release(&stream.connected())),
                Some(_) = async { Some(call?.changed().await) } => Err("the call has ended".into()),
            }
        })
    }
}
