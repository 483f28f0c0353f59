//! Checks a service's certificate so that one wrong clock in a shard cannot stop its calls.
//!
//! A certificate that this machine's clock rejects is checked again at the time that the shard's clocks agree on. That
//! time alone would not do, since a node's time follows its clock only forwards, and so outlasts a leap that was undone.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use becalm_node::Time;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

use becalm_net::net;

/// The public authorities, and those of this machine, or instead those in `SSL_CERT_FILE` and `SSL_CERT_DIR`. Also says
/// what could not be read.
pub fn trusted_roots() -> (RootCertStore, Vec<String>) {
    let (mut roots, own) =
        (RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() }, rustls_native_certs::load_native_certs());
    roots.add_parsable_certificates(own.certs);
    (roots, own.errors.iter().map(|error| format!("cannot read this machine's authorities: {error}")).collect())
}

#[derive(Debug, Default)]
pub struct Verifier {
    /// The authorities are read for the first certificate, since most nodes never check one.
    usual: OnceLock<Arc<WebPkiServerVerifier>>,
    /// The shard's time when the last call began.
    shard_time: AtomicU64,
}

fn trusting(roots: RootCertStore) -> Arc<WebPkiServerVerifier> {
    WebPkiServerVerifier::builder_with_provider(roots.into(), net::cryptography()).build().expect("there are roots")
}

impl Verifier {
    #[cfg(test)]
    pub fn new(roots: RootCertStore) -> Arc<Verifier> {
        Arc::new(Verifier { usual: trusting(roots).into(), ..Verifier::default() })
    }

    fn usual(&self) -> &WebPkiServerVerifier {
        self.usual.get_or_init(|| {
            let (roots, warnings) = trusted_roots();
            warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
            trusting(roots)
        })
    }

    pub fn set_shard_time(&self, time: Time) {
        self.shard_time.store(time.0, Ordering::Relaxed);
    }

    pub fn client_config(self: &Arc<Self>) -> ClientConfig {
        ClientConfig::builder_with_provider(net::cryptography())
            .with_safe_default_protocol_versions()
            .expect("the provider supports TLS 1.2 and 1.3")
            .dangerous()
            .with_custom_certificate_verifier(self.clone())
            .with_no_client_auth()
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verify_at = |time| self.usual().verify_server_cert(certificate, intermediates, name, ocsp_response, time);
        let shard_time = Duration::from_micros(self.shard_time.load(Ordering::Relaxed));
        verify_at(now).or_else(|_| verify_at(UnixTime::since_unix_epoch(shard_time)))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual().verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual().verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual().supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;
    use std::ops::Range;

    use becalm_node::SECOND;
    use rcgen::{CertificateParams, KeyPair, date_time_ymd};
    use rustls::{ServerConfig, ServerConnection, StreamOwned};

    use super::super::Calls;
    use super::super::tests::call_to;
    use super::*;
    use becalm_disk::mailbox::{Mailbox, Report};

    /// Whether a call is answered by a service with a certificate for this name and these years, in this year by the
    /// shard's clocks.
    fn is_answered(name: &str, years: Range<i32>, shard_year: i32) -> bool {
        let (mut params, key) = (CertificateParams::new([name.into()]).unwrap(), KeyPair::generate().unwrap());
        [params.not_before, params.not_after] = [years.start, years.end].map(|year| date_time_ymd(year, 1, 1));
        let (certificate, mut roots) = (params.self_signed(&key).unwrap().der().clone(), RootCertStore::empty());
        roots.add(certificate.clone()).unwrap();
        let config = ServerConfig::builder_with_provider(net::cryptography()).with_safe_default_protocol_versions();
        let config = config.unwrap().with_no_client_auth().with_single_cert(vec![certificate], key.into()).unwrap();

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (mailbox, reports) = Mailbox::new(mio::Poll::new().unwrap().registry()).unwrap();
        let mut calls = Calls::with_verifier([127, 0, 0, 1].into(), 1, mailbox, Verifier::new(roots));
        calls.set_shard_time(Time(date_time_ymd(shard_year, 6, 1).unix_timestamp() as u64 * SECOND));
        calls.start(1, "key".into(), call_to(format!("https://{}/", listener.local_addr().unwrap())), &[]).unwrap();
        let mut service = StreamOwned::new(ServerConnection::new(config.into()).unwrap(), listener.accept().unwrap().0);
        if service.read_exact(&mut [0; 4]).is_ok() {
            write!(service, "HTTP/1.1 200 \r\nContent-Length: 0\r\n\r\n").unwrap();
        }
        matches!(reports.recv().unwrap(), Report::Called(1, Ok(_)))
    }

    #[test]
    fn a_call_is_made_though_this_machines_clock_is_outside_the_certificates_dates() {
        assert!(is_answered("127.0.0.1", 2000..2001, 2000), "it is ahead");
        assert!(is_answered("127.0.0.1", 3000..3001, 3000), "it is behind");
    }

    #[test]
    fn a_call_is_made_though_the_shards_time_has_leapt() {
        assert!(is_answered("127.0.0.1", 2000..3000, 3500));
    }

    #[test]
    fn no_call_is_made_with_a_certificate_that_has_expired_or_is_for_another_name() {
        assert!(!is_answered("127.0.0.1", 2000..2001, 2002));
        assert!(!is_answered("127.0.0.2", 2000..3000, 2500));
    }
}
