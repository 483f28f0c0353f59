//! The file `identity`, which says whose data a folder holds, and in which format.
//!
//! It is one line of JSON, and then a checksum of that line. Every release keeps that much, and `charter.format`, so that
//! each can tell a folder that it must refuse from one that is damaged.

use std::io;

use becalm_cluster::Clauses;
use becalm_cluster::guards::Memory;
use becalm_node::{DISK, NodeId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::errors::damage;
use crate::ClusterIdentity;

/// The oldest disk format that opens. No release may raise this.
pub const OLDEST_DISK: u32 = 18;

/// A node, as its data folder names it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    #[serde(rename = "charter")]
    pub cluster_identity: ClusterIdentity,
    pub node: String,
    pub id: NodeId,
}

/// What the file says, in a format that this release reads.
#[derive(Clone, Serialize, Deserialize)]
pub struct Label {
    #[serde(flatten)]
    identity: Identity,
    /// Absent in format 18.
    #[serde(skip_serializing_if = "Option::is_none")]
    owner: Option<u64>,
    /// Absent before format 22.
    #[serde(default, skip_serializing_if = "Memory::is_empty")]
    pub promised: Memory,
}

/// What an intact file says.
#[allow(clippy::large_enum_variant, reason = "a node reads one, at its start")]
pub enum Found {
    Label(Label),
    /// This release cannot read the folder. The words say why, and end a sentence about it.
    OtherRelease(String),
}

impl Identity {
    /// The label of a folder that this node starts empty.
    pub fn first_label(&self) -> Label {
        let label =
            Label { identity: self.in_format(DISK), owner: Some(self.first_owner()), promised: Memory::default() };
        self.cluster_identity.carried.served().map_or(label.clone(), |clauses| label.with_clauses(clauses))
    }

    /// What seeds the checksum of the anchors that this node writes, where [`Label::owner`] would not do: a node that has
    /// lost its folder cannot compute that again once the program has been edited. This function must never change.
    pub fn anchor_seed(&self) -> u64 {
        let ClusterIdentity { cluster, seed, .. } = &self.cluster_identity;
        xxh3_64(&serde_json::to_vec(&(cluster, seed, &self.node, self.id)).expect("plain data"))
    }

    /// The digest that format 18 computed at each start. A node that has lost its folder takes it again, so that it still
    /// knows its anchor, and a backup of its data. This function must never change.
    fn first_owner(&self) -> u64 {
        xxh3_64(&Label { identity: self.in_format(OLDEST_DISK), owner: None, promised: Memory::default() }.encode())
    }

    fn in_format(&self, format: u32) -> Identity {
        Identity { cluster_identity: ClusterIdentity { format, ..self.cluster_identity.clone() }, ..self.clone() }
    }

    /// Says why this node may not use a folder with this label, if it may not, in words that end a sentence about the folder.
    pub fn objection_to(&self, label: &Label) -> Option<String> {
        let (ours, theirs) = (self.in_format(label.format()), &label.identity);
        let whose =
            || format!("belongs to `{}` (node {}), not `{}` (node {})", theirs.node, theirs.id, self.node, self.id);
        let is_anothers = (&ours.node, ours.id) != (&theirs.node, theirs.id);
        ours.cluster_identity.objection_to(&theirs.cluster_identity).or_else(|| is_anothers.then(whose))
    }
}

impl Label {
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn format(&self) -> u32 {
        self.identity.cluster_identity.format
    }

    /// The number that seeds the anchor's checksum, the store's mark and the first link of the log, so that another node's
    /// fail their checks. It is stored once and never computed again: with another, all three would look damaged.
    pub fn owner(&self) -> u64 {
        self.owner.unwrap_or_else(|| self.identity.first_owner())
    }

    /// The same label in this release's format, after which earlier releases refuse the folder.
    pub fn upgraded(&self) -> Label {
        Label { identity: self.identity.in_format(DISK), owner: Some(self.owner()), ..self.clone() }
    }

    /// The same label in the cluster that a restore has given this id.
    pub fn restored(&self, restore: &str) -> Label {
        let mut identity = self.identity.clone();
        identity.cluster_identity.restore = Some(restore.into());
        Label { identity, owner: Some(self.owner()), ..self.clone() }
    }

    pub fn clauses(&self) -> &Clauses {
        &self.identity.cluster_identity.clauses
    }

    pub fn with_clauses(&self, clauses: &Clauses) -> Label {
        let cluster_identity = self.identity.cluster_identity.with_clauses(clauses);
        Label {
            identity: Identity { cluster_identity, ..self.identity.clone() },
            owner: Some(self.owner()),
            ..self.clone()
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        with_checksum(&serde_json::to_vec(self).expect("plain data"))
    }

    /// The checksum is of the bytes as they are, so a file that another release wrote is never taken for damage.
    pub fn decode(bytes: &[u8]) -> io::Result<Found> {
        let json = bytes.split(|&byte| byte == b'\n').next().unwrap_or_default();
        if bytes != with_checksum(json) {
            return Err(damage("its identity is damaged"));
        }
        let format =
            serde_json::from_slice::<serde_json::Value>(json).ok().and_then(|it| it["charter"]["format"].as_u64());
        let is_exact = |it: &Label| it.encode() == bytes && it.owner.is_none() == (it.format() == OLDEST_DISK);
        Ok(match (format, serde_json::from_slice(json).ok().filter(is_exact)) {
            (Some(format), _) if format > DISK.into() => Found::OtherRelease(format!(
                "has disk format {format}, and this release of Becalm has {DISK}. Nothing was changed. Start the node with \
                 the release that last used the folder, or a later one"
            )),
            (Some(format), _) if format < OLDEST_DISK.into() => Found::OtherRelease(format!(
                "has disk format {format}, and no format before {OLDEST_DISK} can be upgraded. Nothing was changed"
            )),
            (_, Some(label)) => Found::Label(label),
            (_, None) => Found::OtherRelease("was written by another release of Becalm".into()),
        })
    }
}

pub fn with_checksum(json: &[u8]) -> Vec<u8> {
    [json, format!("\n{:016x}\n", xxh3_64(json)).as_bytes()].concat()
}
