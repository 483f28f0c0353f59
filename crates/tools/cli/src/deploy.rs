//! `becalm deploy`: writes what systemd or Kubernetes needs to run a cluster. It runs nothing itself.

use crate::cluster::Existing;
use crate::load::load;
use anyhow::{Context, Result};
use becalm_cluster::Size;
use becalm_operate::deploy::{kubernetes, systemd};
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
}

pub fn run(Args { target, out }: Args) -> Result<()> {
    let files = match target {
        Target::Systemd { cluster } => systemd::files(&cluster.load()?),
        Target::Kubernetes { cluster, program, image, disk } => {
            kubernetes::files(&cluster.load()?, &load(&program)?.program, &kubernetes::Options { image, disk })?
        }
    };
    for (name, text) in &files {
        let path = out.join(name);
        let written = std::fs::create_dir_all(path.parent().unwrap_or(&out)).and_then(|()| std::fs::write(&path, text));
        written.with_context(|| format!("cannot write {}", path.display()))?;
    }
    println!("Wrote {} files in {}. docs/operations/deploy.md says what to do with them.", files.len(), out.display());
    Ok(())
}
