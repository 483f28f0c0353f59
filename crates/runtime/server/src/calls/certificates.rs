//! Checks a service's certificate so that one wrong clock in a shard cannot stop its calls.
//!
//! A certificate that this machine's clock rejects is checked again at the time that the shard's clocks agree on. That
//! time alone would not do, since of two clocks either may be wrong. One that this machine's clock accepts is checked again
//! only if the median of three has shown that clock to be behind.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use becalm_node::Time;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

use super::authority::is_authority;
use becalm_net::net;

/// The TLS with which a node makes its calls. Also says which of this machine's certificates could not be read.
pub fn tls_for_calls() -> (ClientConfig, Vec<String>) {
    let (trust, warnings) = Trust::of_this_machine();
    (Arc::new(Verifier { trust: trust.into(), ..Verifier::default() }).client_config(), warnings)
}

#[derive(Debug, Default)]
pub struct Verifier {
    /// The authorities are read for the first certificate, since most nodes never check one.
    trust: OnceLock<Trust>,
    /// The shard's time when the last call began, or 0.
    shard_time: AtomicU64,
    /// The time that had surely come by then, or 0.
    earliest_time: AtomicU64,
}

#[derive(Debug)]
struct Trust {
    usual: Arc<WebPkiServerVerifier>,
    /// Judges the certificates that are themselves among `own`. The library lets any root sign for any host, whatever it
    /// says of itself, so only this one has the roots that are no authorities.
    of_own: Arc<WebPkiServerVerifier>,
    /// This machine's authorities, or instead the certificates in `SSL_CERT_FILE` and `SSL_CERT_DIR`.
    own: Vec<CertificateDer<'static>>,
}

impl Trust {
    fn of_this_machine() -> (Trust, Vec<String>) {
        let own = rustls_native_certs::load_native_certs();
        let warnings =
            own.errors.iter().map(|error| format!("cannot read this machine's authorities: {error}")).collect();
        (Trust::new(RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() }, own.certs), warnings)
    }

    fn new(mut roots: RootCertStore, own: Vec<CertificateDer<'static>>) -> Trust {
        let verifier = |roots: RootCertStore| {
            WebPkiServerVerifier::builder_with_provider(roots.into(), net::cryptography())
                .build()
                .expect("there are roots")
        };
        let (authorities, others): (Vec<_>, Vec<_>) = own.iter().cloned().partition(|it| is_authority(it));
        roots.add_parsable_certificates(authorities);
        let usual = verifier(roots.clone());
        roots.add_parsable_certificates(others);
        Trust { usual, of_own: verifier(roots), own }
    }

    /// Accepts a certificate that the library has refused, if that very one is trusted, and is for this name. It then needs no
    /// issuer, and may say that it is an authority, as OpenSSL's do by default. The library has checked its dates first.
    fn excuse(
        &self,
        error: Error,
        certificate: &CertificateDer,
        name: &ServerName,
    ) -> Result<ServerCertVerified, Error> {
        let Error::InvalidCertificate(fault) = &error else { return Err(error) };
        let of_library = if let CertificateError::Other(other) = fault { other.0.downcast_ref() } else { None };
        let is_an_authority = matches!(of_library, Some(webpki::Error::CaUsedAsEndEntity));
        let is_excusable = is_an_authority
            || matches!(fault, CertificateError::UnknownIssuer | CertificateError::NotValidForNameContext { .. });
        let advice = match of_library {
            _ if is_excusable && self.own.iter().any(|own| own == certificate) => return check_name(certificate, name),
            _ if is_an_authority => "says CA:TRUE: issue it with CA:FALSE, or put that very one in SSL_CERT_FILE",
            Some(webpki::Error::UnsupportedCertVersion) => "is of version 1: issue it with a subjectAltName",
            _ => return Err(error),
        };
        Err(Error::General(format!("the service's certificate {advice}")))
    }
}

/// As for OpenSSL, the common name counts if the certificate lists no other.
fn check_name(certificate: &CertificateDer, name: &ServerName) -> Result<ServerCertVerified, Error> {
    /// The identifier of a common name, in DER. A string's tag, its length and its bytes follow.
    const COMMON_NAME: [u8; 5] = [6, 3, 85, 4, 3];
    let is_common_name = || {
        let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
        let at = parsed.subject().windows(COMMON_NAME.len()).rposition(|it| it == COMMON_NAME)?;
        let [_, length, rest @ ..] = &parsed.subject()[at + COMMON_NAME.len()..] else { return None };
        Some(rest.get(..usize::from(*length))?.eq_ignore_ascii_case(name.to_str().as_bytes()))
    };
    match verify_server_name(&ParsedCertificate::try_from(certificate)?, name) {
        Err(Error::InvalidCertificate(CertificateError::NotValidForNameContext { presented, .. }))
            if presented.is_empty() && is_common_name() == Some(true) => {}
        listed => listed?,
    }
    Ok(ServerCertVerified::assertion())
}

impl Verifier {
    #[cfg(test)]
    pub fn new(roots: RootCertStore) -> Arc<Verifier> {
        Arc::new(Verifier { trust: Trust::new(roots, Vec::new()).into(), ..Verifier::default() })
    }

    fn trust(&self) -> &Trust {
        self.trust.get_or_init(|| {
            let (trust, warnings) = Trust::of_this_machine();
            warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
            trust
        })
    }

    fn usual(&self) -> &WebPkiServerVerifier {
        &self.trust().usual
    }

    pub fn set_shard_time(&self, time: Time, earliest: Time) {
        self.shard_time.store(time.0, Ordering::Relaxed);
        self.earliest_time.store(earliest.0, Ordering::Relaxed);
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
        let trust = self.trust();
        let verifier = if trust.own.iter().any(|own| own == certificate) { &trust.of_own } else { &trust.usual };
        let verify_at = |time| {
            let usual = verifier.verify_server_cert(certificate, intermediates, name, ocsp_response, time);
            usual.or_else(|error| trust.excuse(error, certificate, name))
        };
        let shard_time = Duration::from_micros(self.shard_time.load(Ordering::Relaxed));
        let earliest = UnixTime::since_unix_epoch(Duration::from_micros(self.earliest_time.load(Ordering::Relaxed)));
        verify_at(now.max(earliest)).or_else(|error| {
            if shard_time.is_zero() { Err(error) } else { verify_at(UnixTime::since_unix_epoch(shard_time)) }
        })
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
    /// shard's clocks, of which there are too few to outvote this machine's.
    fn is_answered(name: &str, years: Range<i32>, shard_year: i32) -> bool {
        is_answered_after(name, years, shard_year, 1970)
    }

    fn is_answered_after(name: &str, years: Range<i32>, shard_year: i32, earliest_year: i32) -> bool {
        let (mut params, key) = (CertificateParams::new([name.into()]).unwrap(), KeyPair::generate().unwrap());
        [params.not_before, params.not_after] = [years.start, years.end].map(|year| date_time_ymd(year, 1, 1));
        let (certificate, mut roots) = (params.self_signed(&key).unwrap().der().clone(), RootCertStore::empty());
        roots.add(certificate.clone()).unwrap();
        let config = ServerConfig::builder_with_provider(net::cryptography()).with_safe_default_protocol_versions();
        let config = config.unwrap().with_no_client_auth().with_single_cert(vec![certificate], key.into()).unwrap();

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (mailbox, reports) = Mailbox::new(mio::Poll::new().unwrap().registry()).unwrap();
        let mut calls = Calls::with_verifier([127, 0, 0, 1].into(), 1, mailbox, Verifier::new(roots));
        let time_in = |year| Time(date_time_ymd(year, 6, 1).unix_timestamp() as u64 * SECOND);
        calls.set_shard_time(time_in(shard_year), time_in(earliest_year));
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
    fn a_trusted_certificate_may_be_an_authority_or_have_only_a_common_name() {
        let certificate = |names: &[&str], last_year| {
            let mut params = CertificateParams::new(Vec::from_iter(names.iter().map(|&it| it.into()))).unwrap();
            params.distinguished_name.push(rcgen::DnType::CommonName, "common");
            params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
            params.not_after = date_time_ymd(last_year, 1, 1);
            params.self_signed(&KeyPair::generate().unwrap()).unwrap().der().clone()
        };
        let own = [certificate(&["listed"], 3000), certificate(&[], 3000), certificate(&["listed"], 2001)];
        let verifier =
            Verifier { trust: Trust::new(RootCertStore::empty(), own.to_vec()).into(), ..Verifier::default() };
        let accepts = |certificate: &CertificateDer| {
            let at = |name: &str| {
                verifier.verify_server_cert(certificate, &[], &name.try_into().unwrap(), &[], UnixTime::now())
            };
            ["listed", "common", "other"].map(|name| at(name).is_ok())
        };
        assert_eq!(own.each_ref().map(accepts), [[true, false, false], [false, true, false], [false; 3]]);
        assert_eq!(accepts(&certificate(&["listed"], 3000)), [false; 3], "it is not the trusted one");
    }

    #[test]
    fn a_trusted_certificate_signs_for_other_hosts_only_if_it_is_an_authority() {
        use rcgen::{BasicConstraints, IsCa, Issuer, KeyUsagePurpose as Usage};
        let authority = IsCa::Ca(BasicConstraints::Unconstrained);
        for (is_ca, key_usages, may_sign) in [
            (IsCa::ExplicitNoCa, vec![], false),
            (IsCa::ExplicitNoCa, vec![Usage::KeyCertSign], false),
            (IsCa::NoCa, vec![], false),
            (IsCa::NoCa, vec![Usage::DigitalSignature], false),
            (authority, vec![Usage::DigitalSignature], false),
            (authority, vec![Usage::KeyCertSign, Usage::CrlSign], true),
            (IsCa::Ca(BasicConstraints::Constrained(0)), vec![], true),
        ] {
            let named = |name: &str| CertificateParams::new([name.into()]).unwrap();
            let (mut params, key) = (named("mail"), KeyPair::generate().unwrap());
            (params.is_ca, params.key_usages) = (is_ca, key_usages);
            let own = params.self_signed(&key).unwrap().der().clone();
            let signed = named("bank").signed_by(&KeyPair::generate().unwrap(), &Issuer::new(params, key)).unwrap();
            let trust = Trust::new(RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() }, vec![own.clone()]);
            let verifier = Verifier { trust: trust.into(), ..Verifier::default() };
            let accepts = |certificate, chain, name: &str| {
                verifier.verify_server_cert(certificate, chain, &name.try_into().unwrap(), &[], UnixTime::now()).is_ok()
            };
            assert!(accepts(&own, &[], "mail") && !accepts(&own, &[], "bank"));
            let chains = [&[][..], std::slice::from_ref(&own)];
            assert_eq!(chains.map(|chain| accepts(signed.der(), chain, "bank")), [may_sign; 2], "{is_ca:?}");
        }
    }

    #[test]
    fn no_call_is_made_with_a_certificate_that_only_an_outvoted_clock_accepts() {
        assert!(!is_answered_after("127.0.0.1", 2000..3000, 3500, 3500));
        assert!(is_answered_after("127.0.0.1", 2000..3000, 2500, 2500));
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
