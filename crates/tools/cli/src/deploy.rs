//! `becalm deploy`: writes what systemd or Kubernetes needs to run a cluster, or Prometheus to scrape it. It runs nothing itself.

use crate::cluster::Existing;
use crate::load::load_leniently;
use anyhow::{Context, Result};
use becalm_cluster::Size;
use becalm_operate::deploy::{kubernetes, prometheus, systemd};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    target: Target,
    /// Where the files go
    #[arg(long, value_name = "DIR", default_value = "deploy", global = true)]
    out: PathBuf,
}

#[derive(clap::Subcommand)]
enum Target {
    /// A folder for each machine, with a unit for each of its nodes
    Systemd {
        #[command(flatten)]
        cluster: Existing,
        /// Write one unit for each machine in this file, for its agent, which runs its nodes. The file is as for `scale`
        #[arg(long, value_name = "FILE")]
        agents: Option<PathBuf>,
    },
    /// Manifests, a Containerfile, and a script that makes the secrets
    Kubernetes {
        #[command(flatten)]
        cluster: Existing,
        /// A .calm file, or a folder with exactly one
        #[arg(long, value_name = "PATH")]
        program: PathBuf,
        /// The name under which you will publish the image
        #[arg(long)]
        image: String,
        /// The size of each replica's data volume
        #[arg(long, value_name = "SIZE", default_value = "20GiB")]
        disk: Size,
    },
    /// The jobs that scrape each node's metrics, with the token and the certificate that they need
    Prometheus {
        #[command(flatten)]
        cluster: Existing,
        /// The nodes are the pods that `deploy kubernetes` describes, and Prometheus is in their namespace
        #[arg(long)]
        kubernetes: bool,
    },
}

pub fn run(Args { target, out }: Args) -> Result<()> {
    let files = match target {
        Target::Systemd { cluster, agents: Some(list) } => {
            let cluster = cluster.load()?;
            crate::scale::read_list(&list)?.iter().flat_map(|(machine, _)| systemd::agent(&cluster, machine)).collect()
        }
        Target::Systemd { cluster, .. } | Target::Kubernetes { cluster, .. } if cluster.load()?.map.is_some() => {
            anyhow::bail!(
                "this cluster has a map, as after `scale`, so agents must run its nodes: use `deploy systemd --agents`"
            )
        }
        Target::Systemd { cluster, .. } => systemd::files(&cluster.load()?),
        Target::Kubernetes { cluster, program, image, disk } => {
            let cluster = cluster.load()?;
            // Every pod listens off loopback.
            cluster.warning_of_clear_text([([0; 4], 8080).into()]).inspect(|warning| eprintln!("warning: {warning}"));
            kubernetes::files(&cluster, &load_leniently(&program)?.program, &kubernetes::Options { image, disk })?
        }
        Target::Prometheus { cluster, kubernetes: true } => {
            prometheus::files(&cluster.load()?, kubernetes::admin_endpoint)?
        }
        Target::Prometheus { cluster, kubernetes: false } => {
            let cluster = cluster.load()?;
            prometheus::files(&cluster, |node| cluster.machine_of(node).endpoint(node.admin_port))?
        }
    };
    for (name, text) in &files {
        let path = out.join(name);
        let mode = if name == prometheus::TOKEN_FILE { 0o600 } else { 0o666 };
        let written = std::fs::create_dir_all(path.parent().unwrap_or(&out))
            .and_then(|()| becalm_cluster::write_durably(&path, text.as_bytes(), mode));
        written.with_context(|| format!("cannot write {}", path.display()))?;
    }
    println!("Wrote {} files in {}. docs/operations/deploy.md says what to do with them.", files.len(), out.display());
    Ok(())
}
