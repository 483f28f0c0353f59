//! Makes the certificates with which nodes know each other.

use std::io;
use std::path::Path;

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};

use crate::{Cluster, certificate_name, machine_certificate, write_durably};

impl Cluster {
    /// Makes whatever `folder` lacks: the authority (`ca.pem` and `ca.key`), and `NODE.pem` and `NODE.key` for each
    /// node, and `MACHINE.machine.pem` and `.key` for each machine. Returns how many of those two kinds it made. A machine
    /// needs only `ca.pem`, its own files and those of its nodes.
    ///
    /// They do not expire. To revoke one, make them all again in an empty folder.
    pub fn write_certificates(&self, folder: &Path) -> io::Result<usize> {
        if let Some(node) = self.nodes.iter().find(|node| node.name.eq_ignore_ascii_case("ca")) {
            return Err(io::Error::other(format!(
                "`{}` names the authority's files, so no node can have it",
                node.name
            )));
        }
        crate::own_folder(folder).and_then(|()| crate::sync_name(folder))?;
        let issuer = self.authority(folder)?;
        let mut made = 0;
        let of_nodes = self.nodes.iter().filter(|it| it.generation.is_of_the_file()).map(|it| it.name.clone());
        let names = of_nodes.chain(self.machines.iter().map(|machine| machine_certificate(&machine.name)));
        for name in names.filter(|name| !folder.join(format!("{name}.pem")).exists()) {
            let mut params = CertificateParams::new([certificate_name(&name)]).map_err(io::Error::other)?;
            params.distinguished_name.push(DnType::CommonName, &name);
            params.extended_key_usages = vec![ServerAuth, ClientAuth];
            let key = new_key()?;
            save(folder, &name, &key, &params.signed_by(&key, &issuer).map_err(io::Error::other)?.pem())?;
            made += 1;
        }
        Ok(made)
    }

    fn authority(&self, folder: &Path) -> io::Result<Issuer<'static, KeyPair>> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, format!("Becalm cluster {}", self.name));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = if folder.join("ca.pem").exists() {
            KeyPair::from_pem(&crate::read_text(folder.join("ca.key"))?).map_err(io::Error::other)?
        } else {
            let key = new_key()?;
            save(folder, "ca", &key, &params.self_signed(&key).map_err(io::Error::other)?.pem())?;
            key
        };
        Ok(Issuer::new(params, key))
    }
}

/// P-256, since nodes check hundreds of certificates when they start, and `ring` is far slower on the default, P-384.
fn new_key() -> io::Result<KeyPair> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)
}

fn save(folder: &Path, name: &str, key: &KeyPair, certificate: &str) -> io::Result<()> {
    // The certificate goes last, since it is taken to show that both are there.
    write_durably(&folder.join(format!("{name}.key")), key.serialize_pem().as_bytes(), 0o600)?;
    write_durably(&folder.join(format!("{name}.pem")), certificate.as_bytes(), 0o666)
}
