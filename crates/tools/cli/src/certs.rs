//! `becalm certs`: makes a cluster's authority and a certificate for each node, keeping those that exist.

use crate::cluster::Existing;
use anyhow::{Context, Result};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// Also make certificates for the machines in this file, which is as for `scale`
    #[arg(long, value_name = "FILE")]
    machines: Option<std::path::PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let mut cluster = args.cluster.load()?;
    let listed = args.machines.as_deref().map(crate::scale::read_list).transpose()?.unwrap_or_default();
    let is_new = |it: &becalm_cluster::Machine| {
        cluster.machines.iter().all(|known| known.name != it.name && known.address != it.address)
    };
    let new = Vec::from_iter(listed.into_iter().map(|(machine, _)| machine).filter(is_new));
    cluster.machines.extend(new);
    cluster.validate()?;
    let folder =
        cluster.tls.as_ref().context("the cluster file names no folder for them: add `tls = \"certificates\"`")?;
    let made = cluster.write_certificates(folder).with_context(|| format!("cannot write in {}", folder.display()))?;
    println!("Made {made} certificates in {}.", folder.display());
    println!("A machine needs ca.pem, and NODE.pem and NODE.key for its own nodes. Keep ca.key off the machines.");
    println!("Its agent needs MACHINE.machine.pem and MACHINE.machine.key.");
    Ok(())
}
