//! The connections of external calls, which keep nothing once their call has been given up.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker};

use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_util::client::legacy::connect::{CaptureConnection, Connected, Connection, capture_connection};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

pub struct Stream {
    pub socket: TokioIo<TcpStream>,
    pub switch: Switch,
}

/// A way to cut a connection, which the library owns and offers no way to close.
#[derive(Clone, Default)]
pub struct Switch(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    activity: Activity,
    /// Wakes the library's task for this connection.
    waker: Option<Waker>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Activity {
    #[default]
    Busy,
    /// The service has not made room for the last write.
    Blocked,
    /// The connection waits in the pool for another call.
    Idle,
    Cut,
}

/// A call's use of its connection, which ends when this is dropped.
pub struct Lease(CaptureConnection);

/// All the connections that are open or being made. The node limits its calls to the files that it can spare, but idle
/// connections have files too, and those to one service are of no use to another.
pub struct Connections {
    most: usize,
    all: Mutex<Vec<Weak<Mutex<State>>>>,
}

impl Lease {
    pub fn of<B>(request: &mut hyper::Request<B>) -> Lease {
        Lease(capture_connection(request))
    }

    /// Whether the connection was cut for being idle just as the call took it, so that nothing has been sent.
    pub fn was_cut(&self) -> bool {
        let switch = self.0.connection_metadata().as_ref().and_then(Switch::of);
        switch.is_some_and(|switch| switch.lock().activity == Activity::Cut)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.0.connection_metadata().iter().for_each(release);
    }
}

/// Notes that no call is using a connection. If that is still waiting to write, it is cut. The library would go on
/// waiting, with the whole body and a socket, for as long as the service does not read.
pub fn release(connected: &Connected) {
    if let Some(mut state) = Switch::of(connected).as_ref().map(Switch::lock) {
        state.cut_if(Activity::Blocked);
        if state.activity == Activity::Busy {
            state.activity = Activity::Idle;
        }
    }
}

impl Connections {
    pub fn new(most: usize) -> Arc<Connections> {
        Arc::new(Connections { most, all: Mutex::default() })
    }

    /// Counts a new connection. If it is one too many, the oldest that is idle is cut.
    pub fn add(&self) -> Switch {
        let (switch, mut all) = (Switch::default(), self.all.lock().expect("no holder panics"));
        if all.len() >= self.most {
            all.retain(|state| state.strong_count() > 0);
        }
        let excess = (all.len() + 1).saturating_sub(self.most);
        let cut = |state: &mut Weak<_>| state.upgrade().is_some_and(|it| Switch(it).lock().cut_if(Activity::Idle));
        all.extract_if(.., cut).take(excess).for_each(drop);
        all.push(Arc::downgrade(&switch.0));
        switch
    }
}

impl Switch {
    fn of(connected: &Connected) -> Option<Switch> {
        let mut extras = http::Extensions::new();
        connected.get_extras(&mut extras);
        extras.remove()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }

    /// The state, unless the connection has been cut. If that happens later, this `context` is woken.
    fn check(&self, context: &Context) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.lock();
        state.waker = Some(context.waker().clone());
        if state.activity == Activity::Cut { Err(io::ErrorKind::ConnectionAborted.into()) } else { Ok(state) }
    }
}

impl State {
    /// Cuts the connection if this is what it is doing, and returns whether it was.
    fn cut_if(&mut self, activity: Activity) -> bool {
        let is_cut = self.activity == activity;
        if is_cut {
            self.activity = Activity::Cut;
            self.waker.iter().for_each(Waker::wake_by_ref);
        }
        is_cut
    }
}

impl Connection for Stream {
    fn connected(&self) -> Connected {
        self.socket.connected().extra(self.switch.clone())
    }
}

impl Read for Stream {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: ReadBufCursor) -> Poll<io::Result<()>> {
        drop(self.switch.check(context)?);
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl Write for Stream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(self: Pin<&mut Self>, context: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        let Stream { socket, switch } = self.get_mut();
        let mut state = switch.check(context)?;
        let written = Pin::new(socket).poll_write_vectored(context, parts);
        state.activity = if written.is_pending() { Activity::Blocked } else { Activity::Busy };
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
