//! An image's manifest: whose data the image is, how far it goes, and the length and checksum of each file.
//!
//! Like the file `identity`, it is one line of JSON and then a checksum of that line. Every release keeps that much, and
//! `format`. Files are named by numbers alone, so no manifest can name one outside its folder.

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use becalm_node::{DISK, Partition, Position};
use lsm_tree::TableId;
use serde::{Deserialize, Serialize};

use super::super::errors::damage;
use super::super::identity::{Identity, Label, with_checksum};
use super::super::overdue::Purging;
use super::super::segment::Segment;

pub const TABLES: &str = "store/tables";
pub const LOG: &str = "log";

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// The disk format, both of this manifest and of the folder that the image was taken from.
    pub(super) format: u32,
    pub(super) label: Label,
    pub share: Share,
    /// A random number for each run of a node. Of two images that have the same, one has all of the other's past.
    pub(super) run: u64,
    /// The position that the tables reach.
    pub checkpoint: Position,
    /// The position that the log reaches.
    pub position: Position,
    /// An image that extends another has that one's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub purging: Option<Purging>,
    /// The version and the bytes of the store's own manifest.
    pub(super) store: (u64, Vec<u8>),
    /// The tables, as sorted runs, newest first.
    pub(super) runs: Vec<Vec<ImageFile>>,
    pub(super) log: Vec<ImageFile>,
    /// The data folder's file of [pairings](crate::pairings), if it had one.
    pub(super) pairings: Option<Vec<u8>>,
    /// Its file of [lifetimes](crate::migrate::LIFETIMES_FILE), which only earlier formats had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) lifetimes: Option<Vec<u8>>,
}

/// What a replica keeps: the partitions of its shard, under its replica index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    pub partitions: Range<Partition>,
    pub replica_index: usize,
}

/// A file of an image. It never changes, and no other has its name, so images can share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ImageFile {
    pub(super) name: Name,
    pub bytes: u64,
    /// Its 128-bit XXH3.
    pub sum: u128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Name {
    Table(TableId),
    Segment { first: u64, salt: u64, previous: u64 },
}

/// What every release can read of a manifest.
#[derive(Deserialize)]
struct Versioned {
    format: u32,
}

impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        with_checksum(&serde_json::to_vec(self).expect("plain data"))
    }

    /// A manifest of a later release is refused, and is not taken for damage.
    pub fn decode(bytes: &[u8]) -> io::Result<Manifest> {
        let json = bytes.split(|&byte| byte == b'\n').next().unwrap_or_default();
        if bytes != with_checksum(json) {
            return Err(damage("its manifest is damaged or cut short"));
        }
        let unreadable = |error| io::Error::other(format!("its manifest is not an image's: {error}"));
        match serde_json::from_slice(json).map_err(unreadable)? {
            Versioned { format } if format > DISK => Err(io::Error::other(format!(
                "it has disk format {format}, and this release of Becalm has {DISK}. Use the release that made it, or a \
                 later one"
            ))),
            _ => serde_json::from_slice(json).map_err(unreadable),
        }
    }

    /// The name of the node that the image was taken from.
    pub fn node(&self) -> &str {
        &self.label.identity().node
    }

    /// The identity of another node of the same cluster.
    pub fn identity_of_heir(&self, node: &str, id: becalm_node::NodeId) -> Identity {
        Identity { node: node.into(), id, ..self.label.identity().clone() }
    }

    /// The same image, for the cluster that has this [id of a restore](becalm_cluster::Cluster::restore).
    pub fn restored(self, restore: &str) -> Manifest {
        Manifest { label: self.label.restored(restore), ..self }
    }

    /// The tables, and then the log in order.
    pub fn files(&self) -> impl Iterator<Item = &ImageFile> {
        self.runs.iter().flatten().chain(&self.log)
    }

    pub(super) fn segments(&self) -> impl DoubleEndedIterator<Item = (&ImageFile, Segment)> {
        self.log.iter().filter_map(|file| Some((file, file.name.segment()?)))
    }
}

impl ImageFile {
    pub fn is_table(&self) -> bool {
        self.name.table().is_some()
    }

    pub fn path(&self, image: &Path) -> PathBuf {
        self.name.path(image)
    }

    /// Fails unless a copy of this file, which the error calls `what`, has the right length and sum.
    pub fn check(&self, what: &dyn Display, bytes: u64, sum: u128) -> io::Result<()> {
        match bytes {
            _ if bytes < self.bytes => {
                Err(damage(format!("{what} is cut short: it has {bytes} of {} bytes", self.bytes)))
            }
            _ if (bytes, sum) != (self.bytes, self.sum) => {
                Err(damage(format!("{what} is damaged: its checksum is wrong")))
            }
            _ => Ok(()),
        }
    }
}

impl Name {
    pub fn of_segment(Segment { first, salt, previous }: Segment) -> Name {
        Name::Segment { first: first.0, salt, previous }
    }

    pub fn table(self) -> Option<TableId> {
        if let Name::Table(id) = self { Some(id) } else { None }
    }

    fn segment(self) -> Option<Segment> {
        let Name::Segment { first, salt, previous } = self else { return None };
        Some(Segment { first: Position(first), salt, previous })
    }

    pub fn path(self, image: &Path) -> PathBuf {
        match self {
            Name::Table(id) => image.join(TABLES).join(id.to_string()),
            Name::Segment { first, salt, previous } => {
                Segment { first: Position(first), salt, previous }.path(&image.join(LOG))
            }
        }
    }
}
