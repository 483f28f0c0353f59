//! What an agent must remember besides the map, in the file `DIR/agent.ledger`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Cluster, Generation, Node, Storage, nonce, own_folder, write_durably};
use becalm_disk::WriteStamp;
use becalm_node::NodeId;
use serde::{Deserialize, Serialize};

use crate::Setup;
use crate::agreement::{Acceptor, unproven_successor};

/// The file that an agent keeps locked while it runs.
pub const LOCK_FILE: &str = "agent.lock";

pub struct Ledger {
    entries: Entries,
    path: PathBuf,
    /// A machine that cannot keep this is as if it had booted before each start.
    last_write: Option<WriteStamp>,
    _lock: File,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Entries {
    machine: String,
    /// The number by which the map knows this ledger. A copy, as from a backup, takes a new one, and so does a ledger whose
    /// disk may have been reverted.
    pub id: String,
    /// Tells these entries from those of every other write.
    #[serde(default)]
    stamp: u64,
    /// The identity of the lock file, which no copy has.
    origin: String,
    pub acceptor: Acceptor,
    /// The number that the ledger had when it was known to lack no vote for the first map, which no earlier map can vouch for.
    pub complete_as: Option<String>,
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
        let origin = format!("{} {:?}", file.ino(), file.created().ok());
        // The only voter is a quorum whatever it has forgotten.
        let last_write = (!hosts_all).then(|| WriteStamp::open(&dir.join(LOCK_FILE)).ok()).flatten();
        let is_proven = *hosts_all || last_write.as_ref().is_some_and(|it| it.is_last(entries.stamp));
        let mut ledger = Ledger { entries, path, last_write, _lock: lock };
        if ledger.origin != origin {
            ledger.record(|entries| (entries.id, entries.origin, entries.complete_as) = (nonce(), origin, None))?;
        } else if !is_proven {
            let id = unproven_successor(&ledger.id, &nonce());
            // An agent must be able to start on a full disk. Its first vote then saves the number.
            _ = ledger.record(|entries| entries.id.clone_from(&id));
            ledger.entries.id = id;
        }
        Ok(ledger)
    }

    /// Changes the ledger durably, or not at all.
    pub fn record(&mut self, change: impl FnOnce(&mut Entries)) -> Result<()> {
        let mut entries = self.entries.clone();
        change(&mut entries);
        if entries != self.entries {
            entries.stamp = u64::from_str_radix(&nonce()[..16], 16)?;
            self.last_write.iter_mut().try_for_each(|it| it.note_writing(entries.stamp))?;
            let written = write_durably(&self.path, &serde_json::to_vec(&entries)?, 0o600);
            written.with_context(|| format!("cannot write {}", self.path.display()))?;
            self.last_write.iter_mut().try_for_each(|it| it.note_written(entries.stamp))?;
            self.entries = entries;
        }
        Ok(())
    }

    pub fn has_every_first_vote(&self) -> bool {
        self.complete_as.as_ref() == Some(&self.id)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn setup_in(home: &tempfile::TempDir) -> Setup {
        let setup = Setup {
            cluster: Cluster::default(),
            machine: becalm_operate::place::machine_at("127.0.0.1").unwrap(),
            claims_address: false,
            latest: None,
            hosts_all: false,
            starter: None,
            dir: home.path().join("run"),
            map_file: PathBuf::new(),
            log: std::sync::Mutex::new(Box::new(std::io::sink())),
        };
        own_folder(&setup.dir).unwrap();
        setup
    }

    /// The disk may have been reverted to before an agent ran there, and voted.
    #[test]
    fn a_new_ledger_may_lack_a_first_vote_although_no_agent_has_left_a_note_in_the_data() {
        let home = tempfile::tempdir().unwrap();
        let mut setup = setup_in(&home);
        let cluster = Cluster { nodes: crate::plan::tests::founded(3, 3, 1).placed(), ..Cluster::default() };
        let node = cluster.nodes.iter().find(|it| it.keeps_data()).unwrap();
        setup.machine.name.clone_from(&node.machine);
        let log = Storage::under(&setup.dir, &node.name).data.join("log");
        fs::create_dir_all(&log).and_then(|()| fs::write(log.join("1"), "batch")).unwrap();
        assert!(!Ledger::open(&setup, &[&cluster]).unwrap().has_every_first_vote());
    }

    #[test]
    fn a_ledger_keeps_its_number_through_a_restart_unless_it_has_been_reverted_in_place() {
        let home = tempfile::tempdir().unwrap();
        let setup = setup_in(&home);
        let mut ledger = Ledger::open(&setup, &[]).unwrap();
        let (id, path, snapshot) = (ledger.id.clone(), ledger.path.clone(), fs::read(&ledger.path).unwrap());
        ledger.record(|entries| entries.acceptor.version = 7).unwrap();
        drop(ledger);
        assert_eq!(Ledger::open(&setup, &[]).unwrap().id, id);
        fs::write(path, snapshot).unwrap();
        assert_ne!(Ledger::open(&setup, &[]).unwrap().id, id);
    }
}
