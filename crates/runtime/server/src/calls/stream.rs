//! The bytes to and from a service, with TLS or without.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use mio::{Registry, Token};
use rustls::ClientConnection;
use socket2::{Domain, Type};

use super::Failure;
use becalm_net::net::Socket;

pub struct Stream {
    pub socket: Socket,
    pub tls: Option<Box<ClientConnection>>,
}

impl Stream {
    pub fn connect(from: Option<IpAddr>, to: SocketAddr, registry: &Registry, token: Token) -> io::Result<Stream> {
        let socket = socket2::Socket::new(Domain::for_address(to), Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        // It ends with a reset. Otherwise each call that timed out would keep its port for another minute, and once half
        // of the ports are taken, Linux needs milliseconds to find the next.
        socket.set_linger(Some(Duration::ZERO))?;
        if let Some(from) = from {
            socket.bind(&SocketAddr::new(from, 0).into())?;
        }
        match socket.connect(&to.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        Ok(Stream { socket: Socket::new(mio::net::TcpStream::from_std(socket.into()), registry, token)?, tls: None })
    }

    pub fn is_connected(&self) -> io::Result<bool> {
        self.socket.stream.take_error()?.map_or_else(|| Ok(self.socket.stream.peer_addr().is_ok()), Err)
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.is_handshaking())
    }

    /// Sends these bytes, after any that TLS has of its own.
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.socket.write(bytes) };
        tls.set_buffer_limit(None);
        tls.writer().write_all(bytes)?;
        let mut records = Vec::new();
        while tls.wants_write() {
            tls.write_tls(&mut records)?;
        }
        self.socket.write(&records)
    }

    /// Reads once, and passes on what that gave. Returns whether the service has closed the stream. Many do so without
    /// TLS's `close_notify`, and no close shows that a response is whole: the reader sees to that.
    pub fn receive(
        &mut self,
        buffer: &mut [u8],
        mut pass_on: impl FnMut(&[u8]) -> Result<(), Failure>,
    ) -> Result<bool, Failure> {
        let mut bytes = match self.socket.read(buffer) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(true),
            Ok([]) => return Ok(false),
            bytes => bytes?,
        };
        let Some(tls) = &mut self.tls else { return pass_on(bytes).map(|()| false) };
        while !bytes.is_empty() {
            tls.read_tls(&mut bytes)?;
            let state = tls.process_new_packets()?;
            let mut plain = vec![0; state.plaintext_bytes_to_read()];
            if !plain.is_empty() {
                tls.reader().read_exact(&mut plain)?;
                pass_on(&plain)?;
            }
            if state.peer_has_closed() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads once from a stream that carries no call, and answers TLS. Fails if the service has closed it or spoken unasked,
    /// as only one of HTTP/2 may. Returns what that has said.
    pub fn expect_silence(&mut self, buffer: &mut [u8]) -> Result<Vec<u8>, Failure> {
        let mut said = Vec::new();
        let has_closed = self.receive(buffer, |bytes| Ok(said.write_all(bytes)?))?;
        if !said.is_empty() && !self.speaks_http2() {
            return Err("the service spoke before it was asked".into());
        } else if has_closed {
            return Err("the service closed the connection".into());
        }
        if self.socket.flush()? {
            self.send(&[])?;
        }
        Ok(said)
    }

    pub fn speaks_http2(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.alpn_protocol() == Some(b"h2"))
    }
}
