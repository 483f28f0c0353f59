//! A certificate for clients, from the command line to the port.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::cluster::{Cluster, up_command};
use crate::fleet::{Fleet, printed};
use crate::service::example;

/// A certificate that `becalm certs` has made for a node will do for a site of the same name.
const SITE: &str = "gateway-1";

fn options(fleet: &Fleet, certificate: &str, key: &str) -> [String; 2] {
    let path = |name: &str| fleet.path("certificates").join(name).display().to_string();
    [format!("--https-certificate={}", path(certificate)), format!("--https-key={}", path(key))]
}

fn health_over_tls(fleet: &Fleet, cluster: &Cluster) -> String {
    ask_over_tls(fleet, SITE, cluster.address, "GET /healthz HTTP/1.1\r\nHost: gateway-1")
}

/// Sends a request that has only this `head` to a port that has the certificate of `node`, and gives the whole response.
pub fn ask_over_tls(fleet: &Fleet, node: &str, address: SocketAddr, head: &str) -> String {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(&fs::read(fleet.path("certificates/ca.pem")).unwrap()).unwrap()).unwrap();
    #[allow(deprecated, reason = "the server has no post-quantum key exchange either")]
    let config = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let config = Arc::new(
        config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth(),
    );
    let session = ClientConnection::new(config, becalm_cluster::certificate_name(node).try_into().unwrap()).unwrap();
    let (mut stream, mut answer) = (StreamOwned::new(session, TcpStream::connect(address).unwrap()), String::new());
    write!(stream, "{head}\r\nConnection: close\r\n\r\n").unwrap();
    stream.read_to_string(&mut answer).unwrap();
    answer
}

#[test]
fn up_serves_a_certificate_and_remembers_it() {
    let (fleet, dir) = (Fleet::plan(), tempfile::tempdir().unwrap());
    let given = options(&fleet, "gateway-1.pem", "gateway-1.key");
    for options in [&[&*given[0], &given[1]][..], &[]] {
        let cluster = Cluster::up_with(&example("poll"), dir.path(), &[], options);
        assert!(cluster.announcement.contains("HTTPS"));
        assert!(health_over_tls(&fleet, &cluster).starts_with("HTTP/1.1 200"));
    }
}

#[test]
fn a_wrong_file_is_named_before_anything_is_built() {
    let (fleet, dir) = (Fleet::plan(), tempfile::tempdir().unwrap());
    for (certificate, key, complaint) in [
        ("gateway-1.pem", "gateway-2.key", "gateway-2.key is not the key of the first certificate in"),
        ("gateway-1.key", "gateway-1.key", "gateway-1.key does not hold an X.509 certificate"),
        ("gateway-1.pem", "gateway-1.pem", "gateway-1.pem does not hold a private key"),
        ("none.pem", "gateway-1.key", "cannot read"),
    ] {
        let mut up = up_command(&example("poll"), dir.path(), &[]);
        let said = printed(&up.args(options(&fleet, certificate, key)).output().unwrap());
        assert!(said.contains(complaint) && !said.contains("Building"), "{said}");
    }
}

#[test]
fn kubernetes_gives_the_key_only_to_the_nodes_that_serve_clients() {
    let other = Fleet::plan();
    let fleet = Fleet::plan_with(&options(&other, "gateway-1.pem", "gateway-1.key").join(" "));
    fleet.ok("deploy kubernetes . --program . --image example/operated:1 --out out");
    let [manifests, script] =
        ["out/manifests.yaml", "out/secrets.bash"].map(|it| fs::read_to_string(fleet.path(it)).unwrap());
    for (words, times) in [("secret: { name: https,", 3), (r#"key = "site.https.key""#, 1), ("port: 443", 1)] {
        assert_eq!(manifests.matches(words).count(), times, "{words}");
    }
    assert!(script.contains("create secret tls https") && script.contains("--key='/"), "{script}");
}
