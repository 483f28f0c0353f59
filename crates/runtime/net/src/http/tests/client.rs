//! A client that spells out HTTP/2's frames, so that it can also break the rules, with or without TLS.

use std::collections::BTreeMap;
use std::sync::Arc;

use becalm_cluster::Https;
use rustls::{ClientConfig, ClientConnection, RootCertStore, SupportedProtocolVersion};

use super::*;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;
/// The flag that ends a stream, or acknowledges settings or a ping.
pub const END: u8 = 1;
pub const END_HEADERS: u8 = 4;
pub const REFUSED_STREAM: u32 = 7;
pub const CANCEL: u32 = 8;
const MAX_FRAME: usize = 16 << 10;

pub struct Client {
    pub socket: TcpStream,
    pub tls: Option<ClientConnection>,
    /// What is still to be sent, and what has been received but is not yet a whole frame.
    pub output: Vec<u8>,
    pub input: Vec<u8>,
    pub speaks_http2: bool,
    next_stream: u32,
    bodies: BTreeMap<u32, Vec<u8>>,
    /// The bodies of the responses that are complete, and the codes of the resets, by stream.
    pub answers: BTreeMap<u32, String>,
    pub resets: BTreeMap<u32, u32>,
    pub heads: usize,
    /// The last stream and the code of each GOAWAY.
    pub goodbyes: Vec<(u32, u32)>,
    pub is_closed: bool,
    /// The limit on streams that the server last gave.
    pub limit: usize,
}

/// Gives the server a certificate for `localhost`, and returns the store that trusts it.
pub fn with_certificate(rig: Rig) -> (Rig, RootCertStore) {
    let (folder, mut roots) = (tempfile::tempdir().unwrap(), RootCertStore::empty());
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let certificate = rcgen::CertificateParams::new(["localhost".into()]).unwrap().self_signed(&key).unwrap();
    let https = Https { certificate: "site.pem".into(), key: "site.key".into() }.within(folder.path());
    std::fs::write(&https.certificate, certificate.pem()).unwrap();
    std::fs::write(&https.key, key.serialize_pem()).unwrap();
    roots.add(certificate.der().clone()).unwrap();
    (Rig { server: rig.server.with_tls(&https).unwrap(), ..rig }, roots)
}

/// Headers as literals, which need no table.
pub fn encode(headers: &[(&str, &str)]) -> Vec<u8> {
    let mut block = Vec::new();
    for (name, value) in headers {
        block.push(0);
        for text in [name, value] {
            match text.len().checked_sub(127) {
                None => block.push(text.len() as u8),
                Some(rest) => block.extend([127, rest as u8 | 128, (rest >> 7) as u8]),
            }
            block.extend(text.bytes());
        }
    }
    block
}

impl Client {
    /// A client that has sent nothing.
    pub fn silent(rig: &Rig) -> Client {
        let (output, input, bodies, answers, resets, goodbyes) = Default::default();
        let (socket, tls, speaks_http2, is_closed) = (rig.client(""), None, false, false);
        socket.set_nodelay(true).unwrap();
        Client {
            socket,
            tls,
            output,
            input,
            speaks_http2,
            next_stream: 1,
            bodies,
            answers,
            resets,
            heads: 0,
            goodbyes,
            is_closed,
            limit: 0,
        }
    }

    pub fn new(rig: &Rig) -> Client {
        Client::silent(rig).greeting(1 << 30)
    }

    /// Begins HTTP/2, and lets each stream be sent `window` bytes.
    pub fn greeting(mut self, window: u32) -> Client {
        self.speaks_http2 = true;
        self.output.extend(PREFACE);
        self.frame(SETTINGS, 0, 0, &[&[0, 4][..], &window.to_be_bytes()].concat());
        self.frame(WINDOW_UPDATE, 0, 0, &(1u32 << 30).to_be_bytes());
        self
    }

    pub fn over_tls(self, roots: &RootCertStore, version: &'static SupportedProtocolVersion, alpn: &str) -> Client {
        let builder = ClientConfig::builder_with_provider(crate::net::cryptography());
        let builder = builder.with_protocol_versions(&[version]).unwrap();
        let mut config = builder.with_root_certificates(roots.clone()).with_no_client_auth();
        config.alpn_protocols = vec![alpn.into()];
        let mut tls = ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
        tls.set_buffer_limit(None);
        Client { tls: Some(tls), ..self }
    }

    pub fn frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        self.output.extend(((payload.len() as u32) << 8 | u32::from(kind)).to_be_bytes());
        self.output.extend([&[flags][..], &stream.to_be_bytes(), payload].concat());
    }

    /// Opens a stream with a request's head, and returns its id.
    pub fn open(&mut self, method: &str, path: &str, headers: &[(&str, &str)], flags: u8) -> u32 {
        let pseudo = [(":method", method), (":scheme", "http"), (":authority", "localhost"), (":path", path)];
        self.open_with(&[encode(&pseudo), encode(headers)].concat(), flags)
    }

    /// Opens a stream with a block of headers as it is given, and returns its id.
    pub fn open_with(&mut self, block: &[u8], flags: u8) -> u32 {
        self.next_stream += 2;
        self.frame(HEADERS, flags, self.next_stream - 2, block);
        self.next_stream - 2
    }

    pub fn get(&mut self, path: &str) -> u32 {
        self.open("GET", path, &[], END_HEADERS | END)
    }

    /// Begins a POST with as much of a body as fits the first window.
    pub fn begin_post(&mut self, body: &str) -> u32 {
        let stream = self.open("POST", "/p", &[], END_HEADERS);
        self.data(stream, body);
        stream
    }

    pub fn data(&mut self, stream: u32, body: &str) {
        body.as_bytes().chunks(MAX_FRAME).for_each(|piece| self.frame(DATA, 0, stream, piece));
    }

    pub fn reset(&mut self, stream: u32) {
        self.frame(RST_STREAM, 0, stream, &CANCEL.to_be_bytes());
    }

    /// Writes what the socket takes.
    pub fn send(&mut self) {
        match &mut self.tls {
            None => drop(self.output.drain(..self.socket.write(&self.output).unwrap_or(0))),
            Some(tls) => {
                tls.writer().write_all(&std::mem::take(&mut self.output)).unwrap();
                while tls.wants_write() && tls.write_tls(&mut self.socket).is_ok() {}
            }
        }
    }

    /// Runs the server and this client until `done`.
    pub fn until(&mut self, rig: &mut Rig, mut done: impl FnMut(&Client, &Rig) -> bool) {
        rig.run_until(|rig| {
            self.send();
            self.receive();
            done(self, rig)
        });
    }

    pub fn answer(&mut self, rig: &mut Rig, stream: u32) -> String {
        self.until(rig, |client, _| client.answers.contains_key(&stream) || client.is_closed);
        self.answers.remove(&stream).expect("the connection is open")
    }

    /// Returns once the server has read all that was sent. This needs no window.
    pub fn catch_up(&mut self, rig: &mut Rig) {
        let stream = self.open("HEAD", "/", &[], END_HEADERS | END);
        self.answer(rig, stream);
    }

    /// Returns once the server has read all that was sent, and shows that the connection still works.
    pub fn assert_served(&mut self, rig: &mut Rig) {
        let stream = self.get("/still");
        assert_eq!(self.answer(rig, stream), "GET /still ");
    }

    pub fn receive(&mut self) {
        let mut wire = Vec::new();
        self.is_closed |= !self.socket.read_to_end(&mut wire).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
        let mut wire = &wire[..];
        while let Some(tls) = self.tls.as_mut().filter(|_| !wire.is_empty()) {
            tls.read_tls(&mut wire).unwrap();
            tls.process_new_packets().unwrap();
            let _ = tls.reader().read_to_end(&mut self.input);
        }
        self.input.extend(wire);
        let input = std::mem::take(&mut self.input);
        let mut rest = &input[..];
        while self.speaks_http2
            && let Some((&[a, b, c, kind, flags, ref stream @ ..], after)) = rest.split_first_chunk::<9>()
            && let Some((payload, after)) = after.split_at_checked(u32::from_be_bytes([0, a, b, c]) as usize)
        {
            self.handle(kind, flags, u32::from_be_bytes(*stream), payload);
            rest = after;
        }
        self.input = rest.to_vec();
    }

    fn handle(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        let word = |index: usize| u32::from_be_bytes(payload.as_chunks().0[index]);
        match kind {
            DATA => self.bodies.entry(stream).or_default().extend(payload),
            HEADERS => self.heads += 1,
            RST_STREAM => drop(self.resets.insert(stream, word(0))),
            SETTINGS if flags != END => {
                if let [0, 3, a, b, c, d, ..] = *payload {
                    self.limit = u32::from_be_bytes([a, b, c, d]) as usize;
                }
                self.frame(SETTINGS, END, 0, &[]);
            }
            PING if flags != END => self.frame(PING, END, 0, payload),
            GOAWAY => self.goodbyes.push((word(0), word(1))),
            _ => {}
        }
        if matches!(kind, DATA | HEADERS) && flags & END != 0 {
            self.answers.insert(stream, String::from_utf8(self.bodies.remove(&stream).unwrap_or_default()).unwrap());
        }
    }
}
