//! A client's socket, with TLS on it if the server has a certificate.

use std::io::{self, BufRead, ErrorKind, Write};
use std::net::{IpAddr, Shutdown};
use std::sync::Arc;

use becalm_cluster::Https;
use mio::event::Event;
use mio::net::TcpStream;
use rustls::{ServerConfig, ServerConnection};

use super::Response;
use super::connection::SHORT_READ;
use super::parse::ResponseMode;
use crate::net::{self, Socket};

/// The first byte of a TLS handshake, with which no HTTP request begins.
const HANDSHAKE_RECORD: u8 = 22;

pub struct Transport {
    socket: Socket,
    /// `None` in clear text.
    tls: Option<Box<Tls>>,
}

struct Tls {
    session: ServerConnection,
    has_begun: bool,
    /// What has been decrypted, and did not fit in the reader's buffer.
    unread: Vec<u8>,
    /// At most this much has been received of a record or a handshake that is unfinished, and which rustls keeps.
    unfinished: usize,
}

/// Reads the certificate and its key, and prepares to offer both versions of HTTP.
pub fn configure(https: &Https) -> anyhow::Result<Arc<ServerConfig>> {
    // The default's first choice, P-384, is many times slower, and it is the node's own thread that shakes hands.
    let mut provider = net::cryptography();
    let groups = [rustls::crypto::ring::kx_group::X25519, rustls::crypto::ring::kx_group::SECP256R1];
    Arc::make_mut(&mut provider).kx_groups = groups.into();
    let key = rustls::sign::SingleCertAndKey::from(https.load()?);
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(key));
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(config))
}

impl Transport {
    pub fn new(socket: Socket, config: Option<&Arc<ServerConfig>>) -> io::Result<Transport> {
        let session = config.cloned().map(ServerConnection::new).transpose().map_err(io::Error::other)?;
        let tls = session.map(|mut session| {
            session.set_buffer_limit(None);
            Box::new(Tls { session, has_begun: false, unread: Vec::new(), unfinished: 0 })
        });
        Ok(Transport { socket, tls })
    }

    /// Reads once, and returns what that gave, which may be nothing. The end of the stream is an error.
    pub fn read<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let Some(tls) = &mut self.tls else { return self.socket.read(buffer) };
        if tls.unread.is_empty() {
            let length = self.socket.read(buffer)?.len();
            if !tls.has_begun && length > 0 && buffer[0] != HANDSHAKE_RECORD {
                return self.fall_back_to_clear_text().map(|()| &buffer[..length]);
            }
            tls.has_begun |= length > 0;
            let outcome = tls.decrypt(&buffer[..length]);
            // If that failed, this tells the client why.
            tls.send(&mut self.socket).and(outcome)?;
        }
        let length = tls.unread.len().min(buffer.len());
        buffer[..length].copy_from_slice(&tls.unread[..length]);
        tls.unread = tls.unread[length..].to_vec();
        Ok(&buffer[..length])
    }

    /// Sends what it can, and keeps the rest for [`Transport::flush`].
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.socket.write(bytes) };
        tls.session.writer().write_all(bytes)?;
        tls.send(&mut self.socket)
    }

    /// Sends what it can of the unsent bytes, and returns whether all have now been sent.
    pub fn flush(&mut self) -> io::Result<bool> {
        self.socket.flush()
    }

    /// Tells the client that nothing more will come.
    pub fn finish(&mut self) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            tls.session.send_close_notify();
            tls.send(&mut self.socket)?;
        }
        self.socket.stream.shutdown(Shutdown::Write)
    }

    pub fn stream(&self) -> &TcpStream {
        &self.socket.stream
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.socket.handle_event(event);
    }

    pub fn is_readable(&self) -> bool {
        self.socket.is_readable() || self.tls.as_ref().is_some_and(|tls| !tls.unread.is_empty())
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.session.is_handshaking())
    }

    pub fn has_hung_up(&self) -> bool {
        self.socket.has_hung_up()
    }

    pub fn has_unsent(&self) -> bool {
        self.socket.held() > 0
    }

    pub fn can_flush(&self) -> bool {
        self.socket.can_flush()
    }

    /// The memory that unsent and unread bytes take.
    pub fn held(&self) -> usize {
        self.socket.held() + self.tls.as_ref().map_or(0, |tls| tls.unread.capacity() + tls.unfinished)
    }

    /// Serves a client on this machine without TLS, since nobody is on the path, and the certificate is unlikely to
    /// name the address that such a client uses. Any other client is told what it did wrong.
    fn fall_back_to_clear_text(&mut self) -> io::Result<()> {
        self.tls = None;
        if is_on_this_machine(self.stream().peer_addr()?.ip(), self.stream().local_addr()?.ip()) {
            return Ok(());
        }
        let mut refusal = Vec::new();
        Response::problem(400, "invalid", "This port takes HTTPS.").write(ResponseMode::LAST, &mut refusal);
        self.socket.write(&refusal)?;
        Err(ErrorKind::InvalidData.into())
    }
}

impl Tls {
    fn decrypt(&mut self, mut wire: &[u8]) -> io::Result<()> {
        let received = wire.len();
        while !wire.is_empty() {
            if self.session.read_tls(&mut wire)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            self.session.process_new_packets().map_err(io::Error::other)?;
            let mut reader = self.session.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                let length = plain.len();
                self.unread.extend_from_slice(plain);
                reader.consume(length);
            }
        }
        // A record that has just ended leaves only what came after it. A short read is counted as nothing, or every
        // client would seem to hold memory for as long as it stays connected.
        self.unfinished = match self.unread.is_empty() {
            true => self.unfinished + received,
            false if received < SHORT_READ => 0,
            false => received,
        };
        Ok(())
    }

    /// Gives the socket all the records that are ready, in one write.
    fn send(&mut self, socket: &mut Socket) -> io::Result<()> {
        let mut wire = Vec::new();
        while self.session.wants_write() {
            self.session.write_tls(&mut wire)?;
        }
        socket.write(&wire)
    }
}

fn is_on_this_machine(client: IpAddr, server: IpAddr) -> bool {
    client == server || client.to_canonical().is_loopback()
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_this_machine_may_do_without_tls() {
        let may = |client: &str| super::is_on_this_machine(client.parse().unwrap(), [10, 0, 0, 1].into());
        assert_eq!(["127.0.0.9", "::ffff:127.0.0.1", "10.0.0.1", "10.0.0.2"].map(may), [true, true, true, false]);
    }
}
