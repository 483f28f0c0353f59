//! The connections of external calls, which keep nothing once their call has been given up.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use hyper::Uri;
use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_util::client::legacy::connect::{
    CaptureConnection, Connected, Connection, HttpConnector, capture_connection,
};
use hyper_util::rt::TokioIo;
use socket2::SockRef;
use tokio::net::TcpStream;
use tower_service::Service;

use super::Failure;

/// Makes connections that end with a reset. Otherwise each call that timed out would keep its port for another minute,
/// and once half of the ports are taken, Linux needs milliseconds to find the next.
#[derive(Clone)]
pub struct Abrupt(pub HttpConnector);

pub struct Stream {
    socket: TokioIo<TcpStream>,
    writer: SharedWriter,
}

#[derive(Clone, Default)]
struct SharedWriter(Arc<Mutex<Writer>>);

#[derive(Default)]
enum Writer {
    #[default]
    Free,
    /// The service has not made room for the last write.
    Blocked(Waker),
    Cut,
}

/// Fails a request's connection when it is dropped, if that is still waiting to write. The library would go on waiting,
/// with the whole body and a socket, for as long as the service does not read.
pub struct Upload(CaptureConnection);

impl Service<Uri> for Abrupt {
    type Response = Stream;
    type Error = Failure;
    type Future = Pin<Box<dyn Future<Output = Result<Stream, Failure>> + Send>>;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<(), Failure>> {
        self.0.poll_ready(context).map_err(Failure::from)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let connecting = self.0.call(uri);
        Box::pin(async move {
            let socket = connecting.await?;
            SockRef::from(socket.inner()).set_linger(Some(Duration::ZERO))?;
            Ok(Stream { socket, writer: SharedWriter::default() })
        })
    }
}

impl Upload {
    pub fn of<B>(request: &mut hyper::Request<B>) -> Upload {
        Upload(capture_connection(request))
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        let mut extras = http::Extensions::new();
        self.0.connection_metadata().iter().for_each(|connected| connected.get_extras(&mut extras));
        if let Some(mut writer) = extras.get().map(SharedWriter::lock)
            && let Writer::Blocked(waker) = &*writer
        {
            waker.wake_by_ref();
            *writer = Writer::Cut;
        }
    }
}

impl SharedWriter {
    fn lock(&self) -> MutexGuard<'_, Writer> {
        self.0.lock().expect("no holder panics")
    }
}

impl Connection for Stream {
    fn connected(&self) -> Connected {
        self.socket.connected().extra(self.writer.clone())
    }
}

impl Read for Stream {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: ReadBufCursor) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl Write for Stream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(self: Pin<&mut Self>, context: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        let Stream { socket, writer } = self.get_mut();
        let mut writer = writer.lock();
        if let Writer::Cut = *writer {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        let written = Pin::new(socket).poll_write_vectored(context, parts);
        *writer = if written.is_pending() { Writer::Blocked(context.waker().clone()) } else { Writer::Free };
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
