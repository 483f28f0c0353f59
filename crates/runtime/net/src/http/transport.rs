//! A client's socket, with TLS on it if the server has a certificate.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::{IpAddr, Shutdown};
use std::sync::Arc;

use becalm_cluster::Https;
use mio::event::Event;
use mio::net::TcpStream;
use rustls::{ServerConfig, ServerConnection};

use super::Response;
use super::parse::ResponseMode;
use crate::net::{self, Socket};

/// The first byte of a TLS handshake, with which no HTTP request begins.
const HANDSHAKE_RECORD: u8 = 22;
/// A record's header ends with the length of what follows.
const RECORD_HEADER: usize = 5;
/// The most that a session takes between records: its keys or its handshake's state, and 4 KiB to read into.
const SESSION_BYTES: usize = 12 << 10;
/// A record that has no data may change the keys, which costs as much as this many records that have some.
const RECORDS_PER_KEY_CHANGE: usize = 8;
/// Decrypting this much padding costs as much as a record.
const PADDING_PER_RECORD: usize = 64;

/// What a server that has a certificate offers its clients.
#[derive(Clone)]
pub struct Offer {
    pub config: Arc<ServerConfig>,
    /// Whether a client on another machine is refused if it does not use TLS. Otherwise the handler decides.
    pub is_required: bool,
}

/// Who else can read a connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Privacy {
    /// The server has no certificate, or the client is on its machine and has not asked for TLS.
    NotNeeded,
    Encrypted,
    /// A client on another machine has declined TLS, so anyone on the path can.
    Exposed,
}

pub struct Transport {
    socket: Socket,
    /// The certificate on offer, until the client's first byte shows whether it wants TLS.
    offer: Option<Offer>,
    pub privacy: Privacy,
    /// `None` in clear text.
    tls: Option<Box<Tls>>,
}

struct Tls {
    session: ServerConnection,
    /// What has been decrypted, and did not fit in the reader's buffer.
    unread: Vec<u8>,
    /// What has been received since the handshake ended or a record last gave anything, all of which rustls may keep.
    unfinished: usize,
    record: Record,
    /// See [`Transport::take_records`].
    records: usize,
}

/// How far the current record has come, which rustls does not tell.
#[derive(Default)]
struct Record {
    header: [u8; RECORD_HEADER],
    received: usize,
}

/// A reader that has nothing yet.
struct Nothing;

/// Reads the certificate and its key, and prepares to offer these versions of HTTP.
pub fn configure(https: &Https, protocols: &[&str]) -> anyhow::Result<Arc<ServerConfig>> {
    // The default's first choice, P-384, is many times slower, and it is the node's own thread that shakes hands.
    let mut provider = net::cryptography();
    let groups = [rustls::crypto::ring::kx_group::X25519, rustls::crypto::ring::kx_group::SECP256R1];
    Arc::make_mut(&mut provider).kx_groups = groups.into();
    let key = rustls::sign::SingleCertAndKey::from(https.load()?);
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(key));
    config.alpn_protocols = protocols.iter().map(|name| name.as_bytes().into()).collect();
    Ok(Arc::new(config))
}

impl Transport {
    pub fn new(socket: Socket, offer: Option<Offer>) -> Transport {
        Transport { socket, offer, privacy: Privacy::NotNeeded, tls: None }
    }

    /// Reads once, and returns what that gave, which may be nothing. The end of the stream is an error.
    pub fn read<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let has_unread = self.tls.as_ref().is_some_and(|tls| !tls.unread.is_empty());
        let length = if has_unread { 0 } else { self.socket.read(buffer)?.len() };
        match self.offer.take_if(|_| length > 0) {
            Some(offer) if buffer[0] == HANDSHAKE_RECORD => {
                (self.tls, self.privacy) = (Some(Box::new(Tls::new(offer.config)?)), Privacy::Encrypted)
            }
            Some(offer) => self.allow_clear_text(&offer)?,
            None => {}
        }
        let Some(tls) = &mut self.tls else { return Ok(&buffer[..length]) };
        if length > 0 {
            let outcome = tls.decrypt(&buffer[..length]);
            // If that failed, this tells the client why.
            tls.send(&mut self.socket).and(outcome)?;
        }
        let length = tls.unread.len().min(buffer.len());
        buffer[..length].copy_from_slice(&tls.unread[..length]);
        tls.unread = tls.unread[length..].to_vec();
        Ok(&buffer[..length])
    }

    /// What decrypting has cost since the last call, as a number of small records. The reader cannot tell that from the
    /// data, since a client can make each byte of it cost as much as a request.
    pub fn take_records(&mut self) -> usize {
        self.tls.as_mut().map_or(0, |tls| std::mem::take(&mut tls.records))
    }

    /// Sends what it can, and keeps the rest for [`Transport::flush`].
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.socket.write(bytes) };
        tls.session.writer().write_all(bytes)?;
        tls.send(&mut self.socket)
    }

    /// Prepares the bytes from `start` on to be written straight to the stream, which it returns. Whatever is not must go to
    /// [`Transport::write_prepared`] before anything else is read or written.
    pub fn prepare(&mut self, bytes: &mut Vec<u8>, start: usize) -> io::Result<Arc<TcpStream>> {
        if let Some(Tls { session, .. }) = self.tls.as_deref_mut() {
            session.writer().write_all(&bytes[start..])?;
            bytes.truncate(start);
            while session.wants_write() {
                session.write_tls(bytes)?;
            }
        }
        Ok(self.socket.stream.clone())
    }

    pub fn write_prepared(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.socket.write(bytes)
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

    /// Asks the system whether there is something to read, without waiting to be told.
    pub fn look_for_input(&mut self) {
        if self.stream().peek(&mut [0]).is_ok_and(|length| length > 0) {
            self.socket.assume_readable();
        }
    }

    pub fn is_handshaking(&self) -> bool {
        self.offer.is_some() || self.tls.as_ref().is_some_and(|tls| tls.session.is_handshaking())
    }

    /// Whether only the start of a record of TLS has come, none of which can be read yet.
    pub fn is_within_record(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.record.received > 0)
    }

    pub fn has_hung_up(&self) -> bool {
        self.socket.has_hung_up()
    }

    pub fn has_unsent(&self) -> bool {
        self.socket.held() > 0
    }

    /// The memory that unsent bytes take.
    pub fn unsent_bytes(&self) -> usize {
        self.socket.held()
    }

    pub fn can_flush(&self) -> bool {
        self.socket.can_flush()
    }

    /// The memory that unsent and unread bytes take.
    pub fn held(&self) -> usize {
        self.socket.held() + self.tls.as_ref().map_or(0, |tls| tls.unread.capacity() + tls.unfinished)
    }

    /// The memory that TLS takes apart from that.
    pub fn session_bytes(&self) -> usize {
        if self.tls.is_some() { SESSION_BYTES } else { 0 }
    }

    /// Serves a client on this machine without TLS, since nobody is on the path, and the certificate is unlikely to
    /// name the address that such a client uses. If TLS is required, any other client is told what it did wrong.
    fn allow_clear_text(&mut self, offer: &Offer) -> io::Result<()> {
        if is_on_this_machine(self.stream().peer_addr()?.ip(), self.stream().local_addr()?.ip()) {
            return Ok(());
        }
        self.privacy = Privacy::Exposed;
        if !offer.is_required {
            return Ok(());
        }
        let mut refusal = Vec::new();
        // By this header, a balancer can tell its own mistake from its client's.
        let header = Some(("Upgrade", "TLS/1.2".into()));
        Response { header, ..Response::problem(400, "invalid", "This port takes HTTPS.") }
            .write(ResponseMode::LAST, &mut refusal);
        self.socket.write(&refusal)?;
        Err(ErrorKind::InvalidData.into())
    }
}

impl Tls {
    fn new(config: Arc<ServerConfig>) -> io::Result<Tls> {
        let mut session = ServerConnection::new(config).map_err(io::Error::other)?;
        session.set_buffer_limit(None);
        Ok(Tls { session, unread: Vec::new(), unfinished: 0, record: Record::default(), records: 0 })
    }

    /// Gives rustls one record at a time, so as to know how much it is left holding.
    fn decrypt(&mut self, mut wire: &[u8]) -> io::Result<()> {
        while !wire.is_empty() {
            let (piece, was_handshaking, before) =
                (self.record.take(&mut wire), self.session.is_handshaking(), self.unread.len());
            self.feed(piece)?;
            self.records += self.record.cost(self.unread.len() - before);
            let has_finished = self.unread.len() > before || was_handshaking && !self.session.is_handshaking();
            self.unfinished = if has_finished { 0 } else { self.unfinished + piece.len() };
            if has_finished {
                // Only a read makes rustls give back the room that a long record took.
                _ = self.session.read_tls(&mut Nothing);
            }
        }
        Ok(())
    }

    fn feed(&mut self, mut wire: &[u8]) -> io::Result<()> {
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

impl Record {
    /// Takes the bytes at the front of `wire` that belong to this record, and moves on to the next if that ends it.
    fn take<'a>(&mut self, wire: &mut &'a [u8]) -> &'a [u8] {
        self.header.iter_mut().skip(self.received).zip(*wire).for_each(|(byte, &received)| *byte = received);
        // While the header is incomplete this is wrong, but is still more than `wire` has.
        let missing = RECORD_HEADER + self.length() - self.received;
        let (piece, rest) = wire.split_at(missing.min(wire.len()));
        self.received = if piece.len() == missing { 0 } else { self.received + piece.len() };
        *wire = rest;
        piece
    }

    fn length(&self) -> usize {
        u16::from_be_bytes([self.header[3], self.header[4]]).into()
    }

    /// How many small records this one counts as, if it has just ended and has given so many bytes of `data`.
    fn cost(&self, data: usize) -> usize {
        let padding = self.length().saturating_sub(data) / PADDING_PER_RECORD;
        match (self.received, data) {
            (1.., _) => 0,
            (0, 0) => RECORDS_PER_KEY_CHANGE + padding,
            (0, _) => 1 + padding,
        }
    }
}

impl Read for Nothing {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::WouldBlock.into())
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
