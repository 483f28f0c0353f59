//! Non-blocking sockets, as both the peers and the HTTP servers use them.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use anyhow::Context;
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use rustls::crypto::CryptoProvider;
use socket2::{Domain, Type};

/// Who owns a socket. A token is this and the owner's own number for the socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Mailbox,
    Peers,
    Gateway,
    Admin,
}

/// The number of an owner's listening socket.
pub const LISTENER: usize = usize::MAX >> 3;
/// How many connections may wait to be accepted. The system's own limit may be lower.
pub const BACKLOG: i32 = 8192;

impl Source {
    pub fn token(self, number: usize) -> Token {
        Token(number << 2 | self as usize)
    }

    pub fn of(token: Token) -> (Source, usize) {
        ([Source::Mailbox, Source::Peers, Source::Gateway, Source::Admin][token.0 & 3], token.0 >> 2)
    }
}

// rustls would rather have `aws-lc`, for its post-quantum key exchange, but that is a far larger C build.
#[allow(deprecated)]
pub fn cryptography() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// Binds a socket that is to listen. `[::]` takes both families whatever the system's default, or IPv4 where there is no IPv6.
pub fn bind(address: SocketAddr) -> io::Result<socket2::Socket> {
    let takes_both = address.ip() == Ipv6Addr::UNSPECIFIED;
    let socket = match socket2::Socket::new(Domain::for_address(address), Type::STREAM, None) {
        Err(_) if takes_both => return bind((Ipv4Addr::UNSPECIFIED, address.port()).into()),
        socket => socket?,
    };
    if takes_both {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

pub fn listen(address: SocketAddr, registry: &Registry, source: Source) -> anyhow::Result<TcpListener> {
    let open = || {
        let socket = bind(address)?;
        socket.set_nonblocking(true)?;
        socket.listen(BACKLOG)?;
        let mut listener = TcpListener::from_std(socket.into());
        registry.register(&mut listener, source.token(LISTENER), Interest::READABLE)?;
        io::Result::Ok(listener)
    };
    open().with_context(|| format!("cannot listen on {address}"))
}

/// A stream that remembers its readiness, which the system reports only when it changes. So it can be read a little
/// at a time, taking turns with others, and no call is spent on learning that it is empty.
pub struct Socket {
    /// Shared only while another thread may write an answer to it.
    pub stream: Arc<TcpStream>,
    readable: bool,
    hung_up: bool,
    writable: bool,
    /// What the system has not taken yet, from `sent` on.
    unsent: Vec<u8>,
    sent: usize,
}

impl Socket {
    pub fn new(mut stream: TcpStream, registry: &Registry, token: Token) -> io::Result<Socket> {
        stream.set_nodelay(true)?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let stream = Arc::new(stream);
        Ok(Socket { stream, readable: false, hung_up: false, writable: true, unsent: Vec::new(), sent: 0 })
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable() || event.is_error();
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    /// Makes the next read ask the system, without waiting to be told that there is something.
    pub fn assume_readable(&mut self) {
        self.readable = true;
    }

    /// Whether the other end has closed its side, or the connection has failed. There may still be bytes to read.
    pub fn has_hung_up(&self) -> bool {
        self.hung_up
    }

    /// Whether there are unsent bytes, and the system may take some.
    pub fn can_flush(&self) -> bool {
        self.writable && !self.unsent.is_empty()
    }

    /// Reads once, and returns what that gave, which may be nothing. The end of the stream is an error.
    pub fn read<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        if !self.readable {
            return Ok(&[]);
        }
        let length = match (&*self.stream).read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(length) => length,
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(&[]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        self.readable = length == buffer.len() || (self.hung_up && length > 0);
        Ok(&buffer[..length])
    }

    /// Sends what it can, and keeps the rest for [`Socket::flush`].
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let taken = if self.unsent.is_empty() { offer(&self.stream, &mut self.writable, bytes)? } else { 0 };
        self.unsent.extend_from_slice(&bytes[taken..]);
        Ok(())
    }

    /// Sends what it can of the unsent bytes, and returns whether all have now been sent.
    pub fn flush(&mut self) -> io::Result<bool> {
        self.sent += offer(&self.stream, &mut self.writable, &self.unsent[self.sent..])?;
        if self.sent == self.unsent.len() {
            (self.unsent, self.sent) = (Vec::new(), 0);
        }
        Ok(self.unsent.is_empty())
    }

    /// The memory that unsent bytes take.
    pub fn held(&self) -> usize {
        self.unsent.capacity()
    }
}

/// Writes `bytes`, and returns how many of them the system took.
fn offer(mut stream: &TcpStream, writable: &mut bool, bytes: &[u8]) -> io::Result<usize> {
    let mut taken = 0;
    while *writable && taken < bytes.len() {
        match stream.write(&bytes[taken..]) {
            Ok(length) => taken += length,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => *writable = false,
            Err(error) => return Err(error),
        }
    }
    Ok(taken)
}
