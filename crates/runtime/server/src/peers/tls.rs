//! Mutual TLS between nodes. Each certificate is signed by the cluster's own authority, and names one node.

use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use becalm_cluster::certificate_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection};

use super::refusal;
use becalm_net::net;

pub struct Tls {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Tls {
    pub fn load(folder: &Path, node: &str) -> anyhow::Result<Tls> {
        let mut roots = RootCertStore::empty();
        for authority in read_pem::<CertificateDer>(&folder.join("ca.pem"))? {
            roots.add(authority)?;
        }
        let chain = read_pem::<CertificateDer>(&folder.join(format!("{node}.pem")))?;
        let key = read_pem::<PrivateKeyDer>(&folder.join(format!("{node}.key")))?.swap_remove(0);
        anyhow::ensure!(names(&chain[0], node), "{node}.pem is not a certificate for {}", certificate_name(node));

        // The default's first choice, P-384, is so slow that a large cluster spent its start on handshakes.
        let mut provider = net::cryptography();
        Arc::make_mut(&mut provider).kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
        let roots = Arc::new(roots);
        let versions = &[&rustls::version::TLS13];
        let client = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedDate))
            .with_protocol_versions(versions)?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let mut server = ServerConfig::builder_with_details(provider.clone(), Arc::new(FixedDate))
            .with_protocol_versions(versions)?
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
            .with_single_cert(chain, key)?;
        server.send_tls13_tickets = 0;
        Ok(Tls { client: Arc::new(client), server: Arc::new(server) })
    }

    /// `dialed` is the node that we are calling, or `None` if we were called.
    pub fn session(&self, dialed: Option<&str>) -> io::Result<Session> {
        let connection = match dialed {
            Some(node) => ClientConnection::new(self.client.clone(), server_name(node)?).map(Connection::from),
            None => ServerConnection::new(self.server.clone()).map(Connection::from),
        };
        let mut connection = connection.map_err(io::Error::other)?;
        connection.set_buffer_limit(None);
        Ok(Session(Box::new(connection)))
    }
}

/// The date on which certificates are checked. They do not expire, but they have to name a first and a last day, and
/// `becalm certs` gives them 1975 and 4096. By its own clock, a machine that boots in 1970 would refuse every peer.
#[derive(Debug)]
struct FixedDate;

impl TimeProvider for FixedDate {
    fn current_time(&self) -> Option<UnixTime> {
        const JANUARY_2000: Duration = Duration::from_secs(946_684_800);
        Some(UnixTime::since_unix_epoch(JANUARY_2000))
    }
}

/// One connection's cipher. It turns buffers into buffers, and leaves the socket to its link.
pub struct Session(Box<Connection>);

impl Session {
    pub fn decrypt(&mut self, mut wire: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
        while !wire.is_empty() {
            if self.0.read_tls(&mut wire)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            self.0.process_new_packets().map_err(|error| refusal(format!("failed at TLS: {error}")))?;
            match self.0.reader().read_to_end(plain) {
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// Also gives whatever the handshake has to say. Until that is over, `plain` is held back.
    pub fn encrypt(&mut self, plain: &[u8]) -> io::Result<Vec<u8>> {
        self.0.writer().write_all(plain)?;
        let mut wire = Vec::new();
        while self.0.wants_write() {
            self.0.write_tls(&mut wire)?;
        }
        Ok(wire)
    }

    /// Whether the other side has proved that it is this node.
    pub fn is_with(&self, node: &str) -> bool {
        self.0.peer_certificates().and_then(<[_]>::first).is_some_and(|certificate| names(certificate, node))
    }
}

fn server_name(node: &str) -> io::Result<ServerName<'static>> {
    ServerName::try_from(certificate_name(node)).map_err(io::Error::other)
}

fn names(certificate: &CertificateDer, node: &str) -> bool {
    let (Ok(parsed), Ok(name)) = (ParsedCertificate::try_from(certificate), server_name(node)) else { return false };
    rustls::client::verify_server_name(&parsed, &name).is_ok()
}

/// Reads the items of a PEM file, and fails if there are none.
fn read_pem<T: PemObject>(path: &Path) -> anyhow::Result<Vec<T>> {
    let text = becalm_cluster::read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
    let items =
        T::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<T>, _>>().ok().filter(|items| !items.is_empty());
    items.with_context(|| format!("{} does not hold what it should, in PEM form", path.display()))
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, date_time_ymd};

    use super::*;

    /// A test cannot set the clock, so it moves the certificate's dates until the clock is outside them.
    #[test]
    fn a_handshake_does_not_depend_on_the_clock() {
        let (mut authority, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
        let mut node = CertificateParams::new([certificate_name("a")]).unwrap();
        node.not_after = date_time_ymd(2001, 1, 1);
        let certificate = node.signed_by(&key, &authority).unwrap();
        let folder = tempfile::tempdir().unwrap();
        for (name, pem) in [("ca.pem", authority.pem()), ("a.pem", certificate.pem()), ("a.key", key.serialize_pem())] {
            std::fs::write(folder.path().join(name), pem).unwrap();
        }

        let tls = Tls::load(folder.path(), "a").unwrap();
        let [mut caller, mut called] = [Some("a"), None].map(|dialed| tls.session(dialed).unwrap());
        for _ in 0..2 {
            called.decrypt(&caller.encrypt(b"").unwrap(), &mut Vec::new()).unwrap();
            caller.decrypt(&called.encrypt(b"").unwrap(), &mut Vec::new()).unwrap();
        }
        assert!(caller.is_with("a") && called.is_with("a"));
    }
}
