//! `becalm certs`: makes a cluster's authority and a certificate for each node, keeping those that exist.

use crate::cluster::Existing;
use anyhow::{Context, Result};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = args.cluster.load()?;
    let folder =
        cluster.tls.as_ref().context("the cluster file names no folder for them: add `tls = \"certificates\"`")?;
    let made = cluster.write_certificates(folder).with_context(|| format!("cannot write in {}", folder.display()))?;
    println!("Made {made} certificates in {}.", folder.display());
    println!("A machine needs ca.pem, and NODE.pem and NODE.key for its own nodes. Keep ca.key off the machines.");
    Ok(())
}
