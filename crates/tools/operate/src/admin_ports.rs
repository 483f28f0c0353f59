//! Carries requests to the admin ports: over TLS if the cluster has certificates, and otherwise in the clear.
//!
//! A node's certificate names the node and not its machine. So that name is in the URL, and is resolved by the cluster file.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use becalm_cluster::{Cluster, Machine, Node, certificate_name};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use ureq::config::Config;
use ureq::http::{Request, Response, Uri};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};
use ureq::{Agent, Body};

/// A request follows its challenge at once, and an agent's requests follow each other while clients wait.
const BRIEFLY: (usize, Duration) = (16, Duration::from_secs(1));
/// With as many more in use, these fit in the usual limit of 1,024 open files.
const BETWEEN_POLLS: (usize, Duration) = (400, Duration::from_secs(3));
/// Kept connections are made anew this often, so that a new authority's certificate is read.
const RENEW_EVERY: Duration = Duration::from_secs(60);

pub struct AdminPorts<'a> {
    cluster: &'a Cluster,
    agent: Agent,
}

/// The connections of a command that asks the same nodes over and over, which would otherwise cost each a handshake.
#[derive(Default)]
pub struct KeptConnections(Option<(Instant, Vec<String>, Agent)>);

/// The machine that shows each certificate, by the name in that.
#[derive(Debug)]
struct Endpoints(HashMap<String, Machine>);

impl<'a> AdminPorts<'a> {
    pub fn new(cluster: &'a Cluster, timeout: Duration) -> Result<AdminPorts<'a>> {
        AdminPorts::with_idle_limits(cluster, timeout, BRIEFLY)
    }

    pub fn keeping(cluster: &'a Cluster, timeout: Duration, kept: &mut KeptConnections) -> Result<AdminPorts<'a>> {
        let places = Vec::from_iter(cluster.nodes.iter().map(|node| node.certificate() + &endpoint(cluster, node)));
        if let Some((_, _, agent)) = kept.0.as_ref().filter(|it| it.0.elapsed() < RENEW_EVERY && it.1 == places) {
            return Ok(AdminPorts { cluster, agent: agent.clone() });
        }
        let ports = AdminPorts::with_idle_limits(cluster, timeout, BETWEEN_POLLS)?;
        kept.0 = Some((Instant::now(), places, ports.agent.clone()));
        Ok(ports)
    }

    fn with_idle_limits(cluster: &'a Cluster, timeout: Duration, idle: (usize, Duration)) -> Result<AdminPorts<'a>> {
        let config = Agent::config_builder().proxy(None).http_status_as_error(false);
        let config = config.max_idle_connections(idle.0).max_idle_age(idle.1);
        let mut config = config.max_redirects(0).timeout_global(Some(timeout));
        if let Some(folder) = &cluster.tls {
            config = config.tls_config(trusting(&folder.join("ca.pem"))?);
        }
        let endpoints =
            cluster.nodes.iter().map(|node| (certificate_name(&node.certificate()), cluster.machine_of(node).clone()));
        let agent = Agent::with_parts(config.build(), DefaultConnector::new(), Endpoints(endpoints.collect()));
        Ok(AdminPorts { cluster, agent })
    }

    pub fn send(
        &self,
        node: &Node,
        method: &str,
        target: &str,
        authorization: Option<&str>,
        body: &[u8],
    ) -> Result<Response<Body>> {
        let scheme = if self.cluster.tls.is_some() { "https" } else { "http" };
        let uri = format!("{scheme}://{}:{}{target}", certificate_name(&node.certificate()), node.admin_port);
        let request = Request::builder().method(method).uri(uri).header("Host", endpoint(self.cluster, node));
        let request = authorization.into_iter().fold(request, |request, value| request.header("Authorization", value));
        Ok(self.agent.run(request.body(body)?)?)
    }
}

impl Resolver for Endpoints {
    fn resolve(&self, uri: &Uri, config: &Config, timeout: NextTimeout) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let machine = uri.host().and_then(|name| self.0.get(name)).ok_or(ureq::Error::HostNotFound)?;
        let endpoint = machine.endpoint(uri.port_u16().unwrap_or_default());
        let uri = format!("http://{endpoint}").parse().map_err(|_| ureq::Error::BadUri(endpoint.clone()))?;
        let mut addresses = DefaultResolver::default().resolve(&uri, config, timeout)?;
        // A node listens on the least: see `becalm_net::names`.
        addresses.sort();
        Ok(addresses)
    }
}

fn endpoint(cluster: &Cluster, node: &Node) -> String {
    cluster.machine_of(node).endpoint(node.admin_port)
}

/// Trusts only the cluster's own authority, whose certificate is in this file.
fn trusting(authority: &Path) -> Result<TlsConfig> {
    let text = becalm_cluster::read_text(authority).unwrap_or_default();
    let read = CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>();
    let roots = read.ok().filter(|roots| !roots.is_empty()).with_context(|| {
        format!("cannot read a certificate from {}: copy it from where `becalm certs` was run", authority.display())
    })?;
    let roots = Vec::from_iter(roots.iter().map(|root| Certificate::from_der(root).to_owned()));
    // Any other first choice would cost each connection a second round trip.
    #[allow(deprecated, reason = "the nodes have no post-quantum key exchange either")]
    let provider = CryptoProvider { kx_groups: vec![ring::kx_group::X25519], ..ring::default_provider() };
    let config = TlsConfig::builder().unversioned_rustls_crypto_provider(Arc::new(provider));
    Ok(config.root_certs(RootCerts::new_with_certs(&roots)).build())
}
