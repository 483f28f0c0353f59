//! One request to an agent, on a connection of its own: over TLS if the cluster has certificates, and always signed with the
//! `admin_key`.
//!
//! Each side first sends a nonce. Every frame after that is a signature, a length and a body. The signature covers both
//! nonces and the frame's place, so none can be repeated elsewhere. The caller's first frame is empty, so that a stranger
//! can make an agent read only a few bytes. A file follows its frame unsigned, since a signed manifest has its checksum.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use becalm_cluster::{Cluster, Key, Machine, certificate_name, machine_certificate, nonce, read_text};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection, StreamOwned};

/// The length of a nonce, and of a signature.
const TOKEN_BYTES: usize = 64;
const LONGEST_BODY: usize = 64 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a caller may be silent before it has proved who it is, and afterwards.
const STRANGER_TIMEOUT: Duration = Duration::from_secs(2);
const CALLER_TIMEOUT: Duration = Duration::from_secs(30);

pub trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

pub struct Channel {
    pub stream: Box<dyn Stream>,
    key: Key,
    /// The name of the agent's machine, the agent's nonce and the caller's.
    context: Vec<u8>,
    frames: u8,
}

#[derive(Clone)]
pub struct Dialer {
    key: Key,
    tls: Option<Arc<ClientConfig>>,
}

/// The agent's side.
pub struct Door {
    key: Key,
    machine: String,
    tls: Option<Arc<ServerConfig>>,
}

impl Dialer {
    pub fn new(cluster: &Cluster) -> Result<Dialer> {
        let trust = |folder: &Path| {
            let mut roots = RootCertStore::empty();
            certificates(&folder.join("ca.pem"))?.into_iter().try_for_each(|root| roots.add(root))?;
            let config = ClientConfig::builder_with_provider(cryptography());
            anyhow::Ok(
                config.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth(),
            )
        };
        let tls = cluster.tls.as_deref().map(trust).transpose()?.map(Arc::new);
        Ok(Dialer { key: cluster.load_secrets()?.admin_key, tls })
    }

    pub fn dial(&self, machine: &Machine, port: u16, timeout: Duration) -> Result<Channel> {
        let address = becalm_net::names::SYSTEM.within(&machine.endpoint(port), timeout)?;
        let socket = TcpStream::connect_timeout(&address, CONNECT_TIMEOUT.min(timeout))?;
        limit(&socket, timeout)?;
        let mut stream: Box<dyn Stream> = match &self.tls {
            Some(tls) => {
                let name = certificate_name(&machine_certificate(&machine.name)).try_into()?;
                Box::new(StreamOwned::new(ClientConnection::new(tls.clone(), name)?, socket))
            }
            None => Box::new(socket),
        };
        let [ours, theirs] = swap_nonces(&mut *stream)?;
        let context = [machine.name.as_bytes(), &theirs, &ours].concat();
        let mut channel = Channel { stream, key: self.key.clone(), context, frames: 0 };
        channel.send(b"")?;
        Ok(channel)
    }
}

impl Door {
    pub fn new(cluster: &Cluster, machine: &str) -> Result<Door> {
        let show = |folder: &Path| {
            let file = |extension| folder.join(format!("{}.{extension}", machine_certificate(machine)));
            let chain = certificates(&file("pem"))?;
            let key = read_text(file("key")).map_err(pem::Error::Io);
            let key = key.and_then(|text| PrivateKeyDer::from_pem_slice(text.as_bytes()));
            let key = key.with_context(|| format!("cannot read {}", file("key").display()))?;
            let config = ServerConfig::builder_with_provider(cryptography());
            let config = config.with_safe_default_protocol_versions()?.with_no_client_auth();
            anyhow::Ok(config.with_single_cert(chain, key)?)
        };
        let tls = cluster.tls.as_deref().map(show).transpose()?.map(Arc::new);
        Ok(Door { key: cluster.load_secrets()?.admin_key, machine: machine.into(), tls })
    }

    /// Fails unless the caller has the key.
    pub fn admit(&self, socket: TcpStream) -> Result<Channel> {
        let handle = socket.try_clone()?;
        limit(&handle, STRANGER_TIMEOUT)?;
        let mut stream: Box<dyn Stream> = match &self.tls {
            Some(tls) => Box::new(StreamOwned::new(ServerConnection::new(tls.clone())?, socket)),
            None => Box::new(socket),
        };
        let [ours, theirs] = swap_nonces(&mut *stream)?;
        let context = [self.machine.as_bytes(), &ours, &theirs].concat();
        let mut channel = Channel { stream, key: self.key.clone(), context, frames: 0 };
        channel.receive_up_to(0)?;
        limit(&handle, CALLER_TIMEOUT)?;
        Ok(channel)
    }
}

impl Channel {
    pub fn send(&mut self, body: &[u8]) -> io::Result<()> {
        // No other message that this key signs has four parts.
        let signature = self.key.sign(&[b"agent", &self.context, &[self.frames], body]);
        self.frames += 1;
        self.stream.write_all(&[signature.as_bytes(), &(body.len() as u32).to_le_bytes(), body].concat())?;
        self.stream.flush()
    }

    pub fn receive(&mut self) -> Result<Vec<u8>> {
        self.receive_up_to(LONGEST_BODY)
    }

    fn receive_up_to(&mut self, longest: usize) -> Result<Vec<u8>> {
        let (mut signature, mut length) = ([0; TOKEN_BYTES], [0; 4]);
        match self.stream.read_exact(&mut signature).and_then(|()| self.stream.read_exact(&mut length)) {
            Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut) => {
                anyhow::bail!("it does not answer")
            }
            read => read.ok().context("it hung up, as it does if it has another `admin_key` or another name")?,
        }
        let length = u32::from_le_bytes(length) as usize;
        ensure!(length <= longest, "its message is too long");
        let mut body = vec![0; length];
        self.stream.read_exact(&mut body)?;
        let is_signed = self.key.has_signed(&[b"agent", &self.context, &[self.frames], &body], &signature);
        ensure!(is_signed, "its message is not signed with the `admin_key`");
        self.frames += 1;
        Ok(body)
    }
}

/// Returns ours, and then theirs.
fn swap_nonces(stream: &mut dyn Stream) -> io::Result<[Vec<u8>; 2]> {
    let (ours, mut theirs) = (nonce().into_bytes(), vec![0; TOKEN_BYTES]);
    stream.write_all(&ours).and_then(|()| stream.flush())?;
    stream.read_exact(&mut theirs)?;
    Ok([ours, theirs])
}

fn limit(socket: &TcpStream, timeout: Duration) -> io::Result<()> {
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(timeout)).and_then(|()| socket.set_write_timeout(Some(timeout)))
}

#[allow(deprecated, reason = "the nodes have no post-quantum key exchange either")]
fn cryptography() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider { kx_groups: vec![ring::kx_group::X25519], ..ring::default_provider() })
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let read = read_text(path).map_err(pem::Error::Io);
    let read = read.and_then(|text| CertificateDer::pem_slice_iter(text.as_bytes()).collect());
    read.with_context(|| format!("cannot read {}: `becalm certs` makes it", path.display()))
}
