//! `becalm prepare`: makes the data folders and anchors without which nodes do not start.

use crate::cluster::Existing;
use crate::start::Which;
use anyhow::{Context, Result};
use becalm_cluster::{Storage, own_folder};
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(
    override_usage = "becalm prepare CLUSTER <--machine MACHINE|--node NODE> --dir DIR [--restored|--moved]\n       \
                      becalm prepare --data DIR --anchor FILE [--restored|--moved]",
    after_help = "This is for a new machine or a replaced disk. Mount the volumes first: an unmounted volume looks like a \
                  new disk. What exists is left as it is, so it is safe to run again."
)]
pub struct Args {
    /// A cluster file, or a folder with a cluster.toml
    #[arg(required_unless_present = "data", requires = "dir", requires = "Which")]
    cluster: Option<PathBuf>,
    #[command(flatten)]
    which: Which,
    /// The folder that `start` will be given
    #[arg(long)]
    dir: Option<PathBuf>,
    /// One node's data folder, as that node is given it
    #[arg(long, value_name = "DIR", requires = "anchor", conflicts_with_all = ["cluster", "dir", "Which"])]
    data: Option<PathBuf>,
    /// That node's anchor
    #[arg(long, value_name = "FILE", requires = "data")]
    anchor: Option<PathBuf>,
    /// The data and the anchors may both come from a backup or a snapshot, so make the anchors blank
    // This keeps a replica from vouching for writes that it has lost, when its anchor is as old as its data. It is off
    // because an anchor is what exposes old data, so a good one must not be erased. Turn it on once, after a whole
    // machine is restored. There is no gain to measure. See `journal/prepare-and-init.md`.
    #[arg(long)]
    restored: bool,
    /// The anchors were copied here while their nodes were stopped, and those have not run since, so believe them
    // This lets a majority of a shard move to new disks at once, with no forced recovery. It is off because a node cannot
    // tell such a copy from a backup. Turn it on once, after a move. See `journal/bugs/337-machine-from-a-snapshot.md`.
    #[arg(long, conflicts_with = "restored")]
    moved: bool,
}

pub fn run(args: Args) -> Result<()> {
    for storage in args.storages()? {
        if args.moved {
            storage.check()?;
        }
        let made = storage.prepare()?;
        made.iter().for_each(|path| println!("{} is made, and blank", path.display()));
        let (data, anchor) = (storage.data.display(), storage.anchor.display());
        if args.restored {
            storage.erase_anchor().with_context(|| format!("cannot erase the anchor {anchor}"))?;
            println!("{anchor} is erased");
        } else if args.moved {
            storage.adopt_anchor().with_context(|| format!("cannot change the anchor {anchor}"))?;
            println!("{anchor} will be believed at the node's next start");
        } else if made.is_empty() {
            println!("{data} and {anchor} were there already");
        }
    }
    // An agent that finds another lock file knows that it may have forgotten promises.
    if let Some(lock) =
        args.dir.map(|dir| dir.join(becalm_agent::LOCK_FILE)).filter(|lock| args.restored && lock.exists())
    {
        std::fs::remove_file(lock)?;
    }
    Ok(())
}

impl Args {
    fn storages(&self) -> Result<Vec<Storage>> {
        if let (Some(data), Some(anchor)) = (self.data.clone(), self.anchor.clone()) {
            return Ok(vec![Storage { data, anchor }]);
        }
        let (given, dir) = self.cluster.clone().zip(self.dir.as_ref()).context("give a cluster and --dir")?;
        let cluster = Existing { given }.load_for(dir)?;
        let replicas = self.which.nodes(&cluster)?.into_iter().filter(|node| node.keeps_data());
        let storages: Vec<_> = replicas.map(|node| Storage::under(dir, &node.name)).collect();
        own_folder(dir)?;
        for path in storages.iter().flat_map(|storage| [&storage.data, &storage.anchor]) {
            path.parent().map(own_folder).transpose()?;
        }
        Ok(storages)
    }
}
