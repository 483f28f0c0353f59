//! The options that give gateways and fronts a certificate for their clients.

use anyhow::Result;
use becalm_cluster::{Cluster, Https};
use std::path::{PathBuf, absolute};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Serve clients over TLS. FILE has the server's certificate and then any intermediate ones, in PEM form
    // This sets `Cluster::https`, which says what it gains, why it is off, and when to turn it on.
    #[arg(long, value_name = "FILE", requires = "https_key")]
    https_certificate: Option<PathBuf>,
    /// The private key of that certificate, in PEM form and without a passphrase
    #[arg(long, value_name = "FILE", requires = "https_certificate")]
    https_key: Option<PathBuf>,
    /// Serve clients on other machines without TLS, as behind a load balancer on a network that you trust
    // This sets `Cluster::clear_text`, which says what it gains, why it is off, and when to turn it on.
    #[arg(long)]
    pub clear_text: bool,
}

pub fn warn_of_clear_text(cluster: &Cluster) {
    let addresses = cluster.nodes.iter().filter(|node| !node.is_retired).filter_map(|node| node.http);
    cluster.warning_of_clear_text(addresses).inspect(|warning| eprintln!("warning: {warning}"));
}

impl Args {
    /// Checks the files now, so that a mistake is not found by every gateway after the build.
    pub fn checked(&self) -> Result<Option<Https>> {
        let (Some(certificate), Some(key)) = (&self.https_certificate, &self.https_key) else { return Ok(None) };
        let https = Https { certificate: absolute(certificate)?, key: absolute(key)? };
        https.load()?;
        Ok(Some(https))
    }
}
