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
    for (machine, _) in listed {
        if cluster.machines.iter().all(|known| known.address != machine.address) {
            cluster.machines.push(becalm_operate::place::named_apart(machine, &cluster.machines));
        }
    }
    cluster.validate()?;
    let folder =
        cluster.tls.as_ref().context("the cluster file names no folder for them: add `tls = \"certificates\"`")?;
    let made = cluster.write_certificates(folder).with_context(|| format!("cannot write in {}", folder.display()))?;
    println!("Made {made} certificates in {}.", folder.display());
    println!("A machine needs ca.pem, and NODE.pem and NODE.key for its own nodes. Keep ca.key off the machines.");
    println!("Its agent needs MACHINE.machine.pem and MACHINE.machine.key.");
    Ok(())
}
