//! The data folder as a whole: its lock, whose it is, and starting it afresh.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use becalm_cluster::LOCK_FILE;
use becalm_node::NodeId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::errors::{damage, is_damage};
use super::files::{create_folder, make_private, read_durably, sync, sync_parents, unless_missing};
use crate::setup::ClusterIdentity;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    #[serde(rename = "charter")]
    pub cluster_identity: ClusterIdentity,
    pub node: String,
    pub id: NodeId,
}

impl Identity {
    pub fn digest(&self) -> u64 {
        xxh3_64(self.encode().as_bytes())
    }

    /// Returns the identity as JSON with a checksum. The checksum tells a damaged identity, which is replaced, from
    /// another node's, which is refused.
    fn encode(&self) -> String {
        let json = serde_json::to_string(self).expect("plain data");
        format!("{json}\n{:016x}\n", xxh3_64(json.as_bytes()))
    }

    fn decode(bytes: &[u8]) -> Option<Identity> {
        let identity: Identity = serde_json::from_slice(bytes.split(|&b| b == b'\n').next()?).ok()?;
        (identity.encode().as_bytes() == bytes).then_some(identity)
    }
}

pub struct Folder {
    path: PathBuf,
    identity: Identity,
    _lock: File,
}

impl Folder {
    /// Locks a folder that exists, and refuses it if it is someone else's.
    pub fn open(path: &Path, identity: &Identity) -> Result<Folder> {
        let name = path.display();
        let lock =
            sync_parents(path).and_then(|()| make_private(path)).and_then(|()| File::create(path.join(LOCK_FILE)));
        let lock = lock.with_context(|| format!("cannot use the data folder {name}"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("the data folder {name} is in use by another process"),
            other => other.with_context(|| format!("cannot lock the data folder {name}"))?,
        }
        let folder = Folder { path: path.into(), identity: identity.clone(), _lock: lock };
        let owner = match folder.owner() {
            Err(error) if is_damage(&error) => None,
            owner => Some(owner.with_context(|| format!("cannot tell whose the data folder {name} is"))?),
        };
        if let Some(owner) = owner {
            if let Some(objection) = identity.cluster_identity.objection_to(&owner.cluster_identity) {
                bail!("the data folder {name} {objection}");
            } else if owner != *identity {
                let Identity { node, id, .. } = identity;
                bail!(
                    "the data folder {name} belongs to `{}` (node {}), not `{node}` (node {id})",
                    owner.node,
                    owner.id
                );
            }
        }
        Ok(folder)
    }

    /// Opens what is in the folder; or, if that is missing or damaged, empties the folder and opens that.
    pub fn recover<T>(&self, open: impl Fn(&Path) -> io::Result<T>) -> Result<T> {
        // The sync is for the names in the folder, which `becalm prepare` or a killed process may have left unsynced.
        let open = || self.owner().and_then(|_| sync(&self.path)).and_then(|()| open(&self.path));
        let opened = match open() {
            Err(error) if is_damage(&error) => self.empty(&error).and_then(|()| open()),
            other => other,
        };
        opened.with_context(|| format!("cannot open the data folder {}", self.path.display()))
    }

    pub fn has_set_data_aside(&self) -> bool {
        self.path.join("damaged").exists()
    }

    fn owner(&self) -> io::Result<Identity> {
        let bytes = unless_missing(read_durably(&self.path.join("identity")))?;
        Identity::decode(&bytes.ok_or_else(|| damage("its identity is gone"))?)
            .ok_or_else(|| damage("its identity is damaged"))
    }

    /// Removes the folder's identity, so that what the folder holds is set aside at the next start.
    pub fn quarantine(&self) -> io::Result<()> {
        unless_missing(fs::remove_file(self.path.join("identity")))?;
        sync(&self.path)
    }

    /// Empties the folder. The identity is removed first and written again last, so after a crash in between the next
    /// start does this again.
    fn empty(&self, reason: &io::Error) -> io::Result<()> {
        self.quarantine()?;
        if self.path.join("log").try_exists()? || self.path.join("store").try_exists()? {
            let aside = self.path.join("damaged");
            tracing::error!(%reason, aside = %aside.display(), "setting damaged data aside, and starting empty");
            unless_missing(fs::remove_dir_all(&aside))?;
            create_folder(&aside)?;
            for part in ["log", "store"] {
                unless_missing(fs::rename(self.path.join(part), aside.join(part)))?;
            }
            sync(&self.path)?;
        }
        fs::write(self.path.join("identity"), self.identity.encode())
    }
}
