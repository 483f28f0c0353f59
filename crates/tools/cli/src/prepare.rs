//! `becalm prepare`: makes the data folders and anchors without which nodes do not start.

use crate::cluster::Existing;
use crate::start::Which;
use anyhow::{Context, Result};
use becalm_cluster::{Storage, own_folder, write_durably};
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
    /// Do nothing if this file exists, and make it otherwise. Keep it off the volumes, for a service that runs this at every start
    #[arg(long, value_name = "FILE", conflicts_with_all = ["restored", "moved"])]
    once: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let Some(note) = &args.once else { return prepare(&args) };
    if note.try_exists().with_context(|| format!("cannot look for {}", note.display()))? {
        println!("{} says that this has been done, so nothing is made", note.display());
        return Ok(());
    }
    // A spare has nothing to prepare, and its agent makes whatever it is given later.
    if !args.is_for_an_idle_machine()? {
        prepare(&args)?;
    }
    write_durably(note, b"", 0o600).with_context(|| format!("cannot write {}", note.display()))
}

fn prepare(args: &Args) -> Result<()> {
    let Folders { own, forerunners } = args.folders()?;
    if args.moved {
        own.iter().try_for_each(Storage::check)?;
    }
    for storage in &own {
        let made = storage.prepare()?;
        // The note may be on another volume, and must not outlast what it speaks for.
        if args.once.is_some() {
            storage.sync()?;
        }
        made.iter().for_each(|path| println!("{} is made, and blank", path.display()));
        if made.is_empty() && !args.restored && !args.moved {
            println!("{} and {} were there already", storage.data.display(), storage.anchor.display());
        }
        args.mark_anchor(storage)?;
    }
    forerunners.iter().try_for_each(|storage| args.mark_anchor(storage))?;
    // An agent that finds another lock file knows that it may have forgotten promises.
    if let Some(lock) =
        args.dir.as_ref().map(|dir| dir.join(becalm_agent::LOCK_FILE)).filter(|lock| args.restored && lock.exists())
    {
        std::fs::remove_file(lock)?;
    }
    Ok(())
}

struct Folders {
    own: Vec<Storage>,
    /// See [`becalm_agent::forerunners`]. Nothing of these is ever made here.
    forerunners: Vec<Storage>,
}

impl Args {
    fn is_for_an_idle_machine(&self) -> Result<bool> {
        let Some((given, dir)) = self.cluster.clone().zip(self.dir.as_ref()) else { return Ok(false) };
        Ok(self.which.node.is_none() && self.which.nodes(&Existing { given }.load_for(dir)?).is_err())
    }

    fn mark_anchor(&self, storage: &Storage) -> Result<()> {
        let anchor = storage.anchor.display();
        if self.restored {
            storage.erase_anchor().with_context(|| format!("cannot erase the anchor {anchor}"))?;
            println!("{anchor} is erased");
        } else if self.moved {
            becalm_disk::adopt_anchor(&storage.anchor).with_context(|| format!("cannot change the anchor {anchor}"))?;
            println!("{anchor} will be believed at the node's next start");
        }
        Ok(())
    }

    fn folders(&self) -> Result<Folders> {
        if let (Some(data), Some(anchor)) = (self.data.clone(), self.anchor.clone()) {
            return Ok(Folders { own: vec![Storage { data, anchor }], forerunners: Vec::new() });
        }
        let (given, dir) = self.cluster.clone().zip(self.dir.as_ref()).context("give a cluster and --dir")?;
        let cluster = Existing { given }.load_for(dir)?;
        let forerunners_of = |id| cluster.map.iter().flat_map(move |map| becalm_agent::forerunners(dir, map, id));
        let arriving = cluster.map.iter().flat_map(|map| &map.moves).flat_map(|open| forerunners_of(open.node));
        let (mut own, mut forerunners) = (Vec::new(), Vec::from_iter(arriving));
        for node in self.which.nodes(&cluster)?.into_iter().filter(|node| node.keeps_data()) {
            let (storage, before) = (Storage::under(dir, &node.name), forerunners.len());
            let id = cluster.node_id(&node.name)?;
            forerunners.extend(forerunners_of(id));
            // A replica that has yet to be given its data has no folder to be moved. And a blank folder tells its agent to
            // give up sources that are not as they voted, which a service that prepares its machine at every start must not.
            let is_awaited = match &cluster.map {
                _ if self.moved => forerunners.len() > before,
                Some(map) if !self.restored && self.which.node.is_none() => becalm_agent::has_sources(dir, map, id),
                _ => false,
            };
            if !is_awaited || storage.anchor.exists() {
                own.push(storage);
            }
        }
        forerunners.sort_by(|a, b| a.anchor.cmp(&b.anchor));
        forerunners.dedup_by(|a, b| a.anchor == b.anchor);
        own_folder(dir)?;
        for path in own.iter().flat_map(|storage| [&storage.data, &storage.anchor]) {
            path.parent().map(own_folder).transpose()?;
        }
        Ok(Folders { own, forerunners })
    }
}
