//! What an agent must remember besides the map, in the file `DIR/agent.ledger`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Cluster, Generation, Node, Storage, nonce, own_folder, write_durably};
use becalm_node::NodeId;
use serde::{Deserialize, Serialize};

use crate::Setup;
use crate::agreement::Acceptor;

/// The file that an agent keeps locked while it runs.
pub const LOCK_FILE: &str = "agent.lock";

pub struct Ledger {
    entries: Entries,
    path: PathBuf,
    _lock: File,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Entries {
    machine: String,
    /// The number by which the map knows this ledger. A copy, as from a backup, takes a new one.
    pub id: String,
    /// The identity of the lock file, which no copy has.
    origin: String,
    pub acceptor: Acceptor,
    /// For each replica that the map has placed here, the generation whose data has been made. It is never made twice, since
    /// data that is missing later may be on a volume that is not mounted.
    pub furnished: BTreeMap<NodeId, Generation>,
    /// The highest generation of the first map that this ledger saw.
    pub first_seen: Option<Generation>,
}

impl Ledger {
    /// `views` are the cluster as its file has it, and as each map does that the agent knows.
    pub fn open(Setup { dir, machine, hosts_all, .. }: &Setup, views: &[&Cluster]) -> Result<Ledger> {
        ensure!(dir.is_dir(), "there is no folder {}: mount its volume, or make it", dir.display());
        own_folder(dir)?;
        let lock = File::options().write(true).create(true).truncate(false).mode(0o600).open(dir.join(LOCK_FILE))?;
        lock.try_lock().ok().with_context(|| format!("another agent is running in {}", dir.display()))?;
        let (path, file) = (dir.join("agent.ledger"), lock.metadata()?);
        let entries: Entries = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                // The agent would take this for what a move has left behind.
                let nodes = || views.iter().flat_map(|cluster| &cluster.nodes);
                let is_foreign = |node: &&Node| {
                    Storage::under(dir, &node.name).check().is_ok()
                        && !nodes().any(|it| it.name == node.name && it.machine == machine.name)
                };
                if let Some(node) = nodes().find(is_foreign).filter(|_| !hosts_all) {
                    bail!("{} has the data of `{}`, which is not on `{}`", dir.display(), node.name, machine.name);
                }
                Entries { machine: machine.name.clone(), ..Entries::default() }
            }
            bytes => serde_json::from_slice(&bytes?)
                .with_context(|| format!("{} is damaged: delete it, and start the agent again", path.display()))?,
        };
        ensure!(
            entries.machine == machine.name,
            "{} is the folder of the machine `{}`",
            dir.display(),
            entries.machine
        );
        let (mut ledger, origin) =
            (Ledger { entries, path, _lock: lock }, format!("{} {:?}", file.ino(), file.created().ok()));
        if ledger.origin != origin {
            ledger.record(|entries| (entries.id, entries.origin) = (nonce(), origin))?;
        }
        Ok(ledger)
    }

    /// Changes the ledger durably, or not at all.
    pub fn record(&mut self, change: impl FnOnce(&mut Entries)) -> Result<()> {
        let mut entries = self.entries.clone();
        change(&mut entries);
        if entries != self.entries {
            let written = write_durably(&self.path, &serde_json::to_vec(&entries)?, 0o600);
            written.with_context(|| format!("cannot write {}", self.path.display()))?;
            self.entries = entries;
        }
        Ok(())
    }

    /// Whether the node was placed while this ledger was kept, so that it surely has had no data here.
    pub fn has_seen_placed(&self, node: &Node) -> bool {
        self.first_seen.is_some_and(|first| node.generation > first)
    }

    pub fn has_furnished(&self, id: NodeId, node: &Node) -> bool {
        node.generation.is_of_the_file() || self.furnished.get(&id) == Some(&node.generation)
    }
}

impl std::ops::Deref for Ledger {
    type Target = Entries;

    fn deref(&self) -> &Entries {
        &self.entries
    }
}
