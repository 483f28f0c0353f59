//! The certificate with which gateways and fronts serve their clients over TLS.

use std::path::{Path, PathBuf};

use rustls::InconsistentKeys::KeyMismatch;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};

use crate::Error;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Https {
    /// A PEM file with the server's certificate, followed by any intermediate ones.
    pub certificate: PathBuf,
    /// A PEM file with the certificate's private key.
    pub key: PathBuf,
}

impl Https {
    /// Reads both files, and checks that they belong together.
    pub fn load(&self) -> Result<CertifiedKey, Error> {
        let chain = CertificateDer::pem_slice_iter(&read(&self.certificate)?).collect::<Result<Vec<_>, _>>();
        let key = PrivateKeyDer::from_pem_slice(&read(&self.key)?).ok();
        let key = key.and_then(|key| rustls::crypto::ring::sign::any_supported_type(&key).ok());
        let key = key.ok_or_else(|| Error::NoPrivateKey(self.key.clone()))?;
        let certified = CertifiedKey::new(chain.unwrap_or_default(), key);
        match certified.keys_match() {
            Ok(()) => Ok(certified),
            Err(rustls::Error::InconsistentKeys(KeyMismatch)) => Err(Error::WrongPrivateKey(self.clone())),
            Err(_) => Err(Error::NoCertificate(self.certificate.clone())),
        }
    }

    /// The same files, with relative paths taken from `folder`.
    pub fn within(&self, folder: &Path) -> Https {
        Https { certificate: folder.join(&self.certificate), key: folder.join(&self.key) }
    }
}

fn read(path: &Path) -> Result<Vec<u8>, Error> {
    crate::read_text(path).map(Vec::from).map_err(|cause| Error::Read { path: path.into(), cause })
}
