//! The data folder as a whole: its lock, whose it is, and starting it afresh.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use becalm_cluster::LOCK_FILE;
use becalm_node::{NodeId, Position};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::anchor::Found;
use super::aside::Aside;
use super::errors::{damage, is_damage};
use super::files::{make_private, paths_in, read_durably, sync, sync_parents, unless_missing};
use super::manifest::UNLISTED;
use super::segment::Segment;
use crate::setup::ClusterIdentity;

/// Whose data a folder holds. **Its fields must never change**, nor those of [`ClusterIdentity`]: releases up to format 12
/// would take the folder for damaged, where they should refuse it. Anything new belongs in a file of its own.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    #[serde(rename = "charter")]
    pub cluster_identity: ClusterIdentity,
    pub node: String,
    pub id: NodeId,
}

impl Identity {
    pub fn digest(&self) -> u64 {
        xxh3_64(&self.encode())
    }

    /// Returns the identity as JSON with a checksum. The checksum tells a damaged identity, which is replaced, from
    /// another node's, which is refused.
    fn encode(&self) -> Vec<u8> {
        with_checksum(&serde_json::to_vec(self).expect("plain data"))
    }

    /// The checksum is of the bytes as they are, so an identity that another release wrote is never taken for damage.
    fn decode(bytes: &[u8]) -> io::Result<Owner> {
        let json = bytes.split(|&byte| byte == b'\n').next().unwrap_or_default();
        if bytes != with_checksum(json) {
            return Err(damage("its identity is damaged"));
        }
        let identity = serde_json::from_slice::<Identity>(json).ok().filter(|identity| identity.encode() == bytes);
        let format = || serde_json::from_slice::<serde_json::Value>(json).ok()?["charter"]["format"].as_u64();
        Ok(identity.map_or_else(|| Owner::OtherRelease { format: format() }, Owner::Node))
    }

    /// Says why this node may not use a folder of `owner`, if it may not, in words that end a sentence about the folder.
    fn objection_to(&self, owner: &Owner) -> Option<String> {
        let ours = u64::from(self.cluster_identity.format);
        match owner {
            Owner::OtherRelease { format: Some(format) } if *format != ours => {
                Some(format!("uses format {format} of Becalm's runtime, not {ours}"))
            }
            Owner::OtherRelease { .. } => Some("was written by another release of Becalm".into()),
            Owner::Node(owner) if owner == self => None,
            Owner::Node(owner) => self.cluster_identity.objection_to(&owner.cluster_identity).or_else(|| {
                let Identity { node, id, .. } = self;
                Some(format!("belongs to `{}` (node {}), not `{node}` (node {id})", owner.node, owner.id))
            }),
        }
    }
}

fn with_checksum(json: &[u8]) -> Vec<u8> {
    [json, format!("\n{:016x}\n", xxh3_64(json)).as_bytes()].concat()
}

/// What an intact `identity` file says.
enum Owner {
    Node(Identity),
    /// It has other fields than this release writes.
    OtherRelease {
        format: Option<u64>,
    },
}

pub struct Folder {
    path: PathBuf,
    identity: Identity,
    pub aside: Aside,
    _lock: File,
}

impl Folder {
    /// Locks a folder that exists, and refuses it if someone else has written to it.
    pub fn open(path: &Path, identity: &Identity) -> Result<Folder> {
        let name = path.display();
        let lock =
            sync_parents(path).and_then(|()| make_private(path)).and_then(|()| File::create(path.join(LOCK_FILE)));
        let lock = lock.with_context(|| format!("cannot use the data folder {name}"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("the data folder {name} is in use by another process"),
            other => other.with_context(|| format!("cannot lock the data folder {name}"))?,
        }
        let folder = Folder { path: path.into(), identity: identity.clone(), aside: Aside::of(path), _lock: lock };
        let owner = match folder.owner() {
            Err(error) if is_damage(&error) => None,
            owner => Some(owner.with_context(|| format!("cannot tell whose the data folder {name} is"))?),
        };
        let Some(objection) = owner.as_ref().and_then(|owner| identity.objection_to(owner)) else { return Ok(folder) };
        // Only in this release's own format can it tell what a folder holds.
        let format = identity.cluster_identity.format;
        let is_legible = matches!(owner, Some(Owner::Node(owner)) if owner.cluster_identity.format == format);
        if !(is_legible && folder.is_unused().with_context(|| format!("cannot read the data folder {name}"))?) {
            bail!("the data folder {name} {objection}");
        }
        tracing::warn!(
            "the data folder {name} {objection}; but nothing was ever written to it, so it is now this node's"
        );
        folder.replace_identity().with_context(|| format!("cannot use the data folder {name}"))?;
        Ok(folder)
    }

    /// Whether the folder is as a first start leaves it, with no batch, no table, and nothing that was kept aside. A blank
    /// replica that was started with the wrong configuration leaves such a folder.
    fn is_unused(&self) -> io::Result<bool> {
        let store = self.path.join("store");
        for folder in [store.join("tables"), store.join(UNLISTED), self.path.join("leftovers")] {
            if !paths_in(&folder)?.is_empty() {
                return Ok(false);
            }
        }
        for path in paths_in(&self.path.join("log"))? {
            let segment = path.file_name().and_then(|name| Segment::parse(name.to_str()?));
            if segment.is_none_or(|it| it.first != Position(1)) || fs::metadata(path)?.len() > 0 {
                return Ok(false);
            }
        }
        Ok(!self.aside.exists())
    }

    /// The new identity is written beside the old one, so that a crash leaves one of them whole.
    fn replace_identity(&self) -> io::Result<()> {
        let draft = self.path.join("identity.new");
        fs::write(&draft, self.identity.encode())?;
        sync(&draft)?;
        fs::rename(draft, self.path.join("identity"))?;
        sync(&self.path)
    }

    /// Opens what is in the folder; or, if that is missing or damaged, empties the folder and opens that.
    pub fn recover<T>(&self, anchor: Option<&Found>, open: impl Fn(&Path) -> io::Result<T>) -> Result<T> {
        // The sync is for the names in the folder, which `becalm prepare` or a killed process may have left unsynced.
        let open = || self.owner().and_then(|_| sync(&self.path)).and_then(|()| open(&self.path));
        let opened = match open() {
            Err(error) if is_damage(&error) => self.empty(&error, anchor).and_then(|()| open()),
            other => other,
        };
        opened.with_context(|| format!("cannot open the data folder {}", self.path.display()))
    }

    fn owner(&self) -> io::Result<Owner> {
        let bytes = unless_missing(read_durably(&self.path.join("identity")))?;
        Identity::decode(&bytes.ok_or_else(|| damage("its identity is gone"))?)
    }

    /// Removes the folder's identity, so that what the folder holds is set aside at the next start.
    pub fn quarantine(&self) -> io::Result<()> {
        unless_missing(fs::remove_file(self.path.join("identity")))?;
        sync(&self.path)
    }

    /// Empties the folder. The identity is removed first and written again last, so after a crash in between the next
    /// start does this again.
    fn empty(&self, reason: &io::Error, anchor: Option<&Found>) -> io::Result<()> {
        self.quarantine()?;
        self.aside.take_data(reason, anchor)?;
        fs::write(self.path.join("identity"), self.identity.encode())
    }
}
