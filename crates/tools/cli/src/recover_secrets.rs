//! `becalm recover-secrets`: writes a lost file of secrets again, with the seed that two data folders share and with new keys.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use becalm_cluster::{Cluster, SEED_SHARE_FILE, Secrets, SeedShare};

use crate::cluster::Existing;

#[derive(clap::Args)]
#[command(after_help = "The keys are new, so give the file to every machine, and start the whole cluster at once. \
                        See docs/operations/secrets.md.")]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// The data folders of two or more replicas, or copies of their files `seed-share`
    #[arg(required = true, num_args = 2.., value_name = "FOLDER")]
    folders: Vec<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = Cluster::load(&args.cluster.file()?)?;
    let mut shares = Vec::new();
    for given in &args.folders {
        let file = if given.is_dir() { given.join(SEED_SHARE_FILE) } else { given.clone() };
        let share = SeedShare::read(&file).with_context(|| {
            format!(
                "cannot read a share from {}. A replica writes one in its own data folder at each start, since 0.6.0",
                file.display()
            )
        })?;
        ensure!(share.cluster == cluster.name, "{} is of another cluster than `{}`", file.display(), cluster.name);
        shares.push(share);
    }
    let seed = shares.iter().find_map(|first| shares.iter().find_map(|second| first.seed_with(second))).context(
        "no two of these shares fit. They must be of different replicas, undamaged, and last started with the same `peer_key`",
    )?;
    let file = cluster.secrets_file();
    Secrets::create_with_seed(&file, seed).with_context(|| format!("cannot write {}", file.display()))?;
    println!(
        "Wrote {}, with the old seed and new keys. Give it to every machine, and start the whole cluster at once.",
        file.display()
    );
    Ok(())
}
