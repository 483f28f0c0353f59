//! The provider's HTTPS. It shares its port with clear text, in which the generator reads the ledger.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};

/// `file` has the certificates and their key.
pub fn acceptor(file: &Path, offers_http2: bool) -> Result<TlsAcceptor> {
    let configure = || {
        let certificates = CertificateDer::pem_file_iter(file)?.collect::<Result<_, _>>()?;
        #[allow(deprecated, reason = "a stand-in needs no post-quantum key exchange")]
        let builder = ServerConfig::builder_with_provider(crypto::ring::default_provider().into());
        let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
        anyhow::Ok(builder.with_single_cert(certificates, PrivateKeyDer::from_pem_file(file)?)?)
    };
    let mut config = configure().with_context(|| format!("{} needs certificates and their key", file.display()))?;
    config.alpn_protocols = offers_http2.then(|| b"h2".into()).into_iter().chain([b"http/1.1".into()]).collect();
    Ok(Arc::new(config).into())
}

/// Whether the client's first byte begins a handshake.
pub async fn is_asked_for(stream: &TcpStream) -> io::Result<bool> {
    const HANDSHAKE_RECORD: u8 = 22;
    let mut first = [0];
    stream.peek(&mut first).await?;
    Ok(first == [HANDSHAKE_RECORD])
}
