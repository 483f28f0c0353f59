//! A backup's manifest: all that a restore needs, but for the files of the images and the operator's secrets.
//!
//! It is one line of JSON, and then a checksum of that line. Every release keeps that much, and `format`. It is stored
//! data, so a later release may add only fields that have defaults.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Cluster, Map, name_restore};
use becalm_disk::image::{ImageFile, Manifest};
use becalm_node::{DISK, NodeId, Version};
use chrono::{DateTime, NaiveDateTime, TimeDelta, Utc};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::Place;
use crate::notes::{Names, Note};
use crate::pieces::{StoredFile, folder_of};

pub(crate) const BACKUPS: &str = "backups";
/// About the size of the manifest of a large cluster.
const LARGE_MANIFEST: u64 = 8 << 20;
const ID_FORMAT: &str = "%Y-%m-%dT%H-%M-%SZ";

#[derive(Serialize, Deserialize)]
pub struct Backup {
    /// The disk format of the release that took it.
    pub(crate) format: u32,
    pub id: String,
    /// It has all that was acknowledged before this time, by the clock of the machine that took it.
    pub began: String,
    /// The cluster file, without the values of its secret settings.
    pub file: Cluster,
    pub map: Map,
    pub hash_seed: u64,
    pub program: Program,
    /// What the folder remembered, if `becalm up` ran the cluster.
    pub of_up: Option<String>,
    /// Those of a majority of each shard, or more.
    pub(crate) images: BTreeMap<NodeId, Manifest>,
    /// The [`StoredFile::copy`] of each file that is not under its first name, by the stem of that.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) copies: BTreeMap<String, u64>,
}

/// Tells one cluster from another, and from each restore of itself.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Owner {
    name: String,
    restore: Option<String>,
    hash_seed: u64,
}

impl Owner {
    pub fn new(cluster: &Cluster, hash_seed: u64) -> Owner {
        Owner { name: cluster.name.clone(), restore: cluster.restore.clone(), hash_seed }
    }
}

impl std::fmt::Display for Owner {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "`{}` ({})", self.name, name_restore(self.restore.as_deref()))
    }
}

/// The whole name of the manifest of the backup with this id.
pub(crate) fn name_of(id: &str) -> String {
    format!("{BACKUPS}/{id}")
}

/// The time that a backup's id names, if this is one.
pub(crate) fn time_of(id: &str) -> Option<NaiveDateTime> {
    NaiveDateTime::parse_from_str(id, ID_FORMAT).ok()
}

/// What the nodes' build carried.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Program {
    pub name: String,
    pub serves: Version,
    /// Each version with its text, the newest first.
    pub versions: Vec<(Version, String)>,
    /// The same for the versions that had served and that it did not carry. Edits are judged against them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub history: Vec<(Version, String)>,
}

/// What every release can read of a manifest.
#[derive(Deserialize)]
struct Versioned {
    format: u32,
}

impl Backup {
    /// The ids of a place's backups, oldest first.
    pub fn ids(place: &Place) -> Result<Vec<String>> {
        Ok(Backup::listed_and_dropped(place)?.0)
    }

    /// Also gives the ids of the manifests that are there although their backups have been dropped.
    pub(crate) fn listed_and_dropped(place: &Place) -> Result<(Vec<String>, Vec<String>)> {
        let (names, dropped) = (place.list(BACKUPS)?.into_keys(), Note::dropped_ids(place)?);
        Ok(names.filter(|id| time_of(id).is_some()).partition(|id| !dropped.contains(id)))
    }

    /// The id of a backup that began at this time. It follows that of every `earlier` manifest, even if a clock has gone back.
    pub(crate) fn next_id(began: DateTime<Utc>, earlier: &Names, doomed: &Names) -> String {
        let times = earlier.iter().filter_map(|name| time_of(name.strip_prefix(&name_of(""))?));
        let time = times.map(|it| it + TimeDelta::seconds(1)).fold(began.naive_utc(), Ord::max);
        let mut ids = (0..).map(|later| (time + TimeDelta::seconds(later)).format(ID_FORMAT).to_string());
        ids.find(|id| !doomed.contains(&name_of(id))).expect("there is always another second")
    }

    /// Reads the one that has this id, or else the latest.
    pub fn load(place: &Place, id: Option<&str>) -> Result<Backup> {
        let id = match id {
            Some(id) if Note::dropped_ids(place)?.contains(id) => bail!("{place} has no backup `{id}`: it was dropped"),
            Some(id) => id.to_owned(),
            None => Backup::ids(place)?.pop().with_context(|| format!("{place} has no finished backup"))?,
        };
        Backup::read(place, &id)?
    }

    /// The outer error is the place's, and says nothing of the backup.
    pub(crate) fn read(place: &Place, id: &str) -> Result<Result<Backup>> {
        let bytes = place.get(&name_of(id), LARGE_MANIFEST)?;
        let bytes = bytes.with_context(|| format!("{place} has no backup `{id}`. `becalm backups` lists them"));
        Ok(bytes.and_then(|bytes| Backup::decode(&bytes, id).with_context(|| format!("cannot use the backup `{id}`"))))
    }

    fn decode(bytes: &[u8], id: &str) -> Result<Backup> {
        let json = bytes.split(|&byte| byte == b'\n').next().unwrap_or_default();
        ensure!(bytes == with_checksum(json), "its manifest is damaged or cut short");
        let Versioned { format } = serde_json::from_slice(json)?;
        ensure!(
            format <= DISK,
            "it has disk format {format}, and this release of Becalm has {DISK}. Use the release that took it, or a later one"
        );
        let backup: Backup = serde_json::from_slice(json)?;
        ensure!(backup.id == id, "its manifest is that of `{}`", backup.id);
        // Names become paths.
        backup.file.following(backup.map.clone().into())?;
        let is_named = |(&id, image): (&NodeId, &Manifest)| {
            backup.map.nodes.get(id as usize).is_some_and(|node| node.name == image.node())
        };
        ensure!(backup.images.iter().all(is_named), "it has an image of a node that is not in its map");
        backup.check_majorities().map(|()| backup)
    }

    pub(crate) fn save(&self, place: &Place) -> Result<()> {
        place.put(&name_of(&self.id), with_checksum(&serde_json::to_vec(self)?))
    }

    /// Does without the images of these replicas, which then start blank.
    pub fn without(mut self, nodes: &[String]) -> Result<Backup> {
        for name in nodes {
            let id = self.images.iter().find_map(|(&id, image)| (image.node() == name).then_some(id));
            self.images.remove(&id.with_context(|| format!("the backup has no image of `{name}`"))?);
        }
        self.check_majorities().map(|()| self)
    }

    pub(crate) fn check_majorities(&self) -> Result<()> {
        let layout = self.map.layout();
        for replicas in layout.shards().map(|shard| layout.replicas(shard)) {
            let names = Vec::from_iter(replicas.iter().map(|&id| &*self.map.nodes[id as usize].name)).join(", ");
            let present = replicas.iter().filter(|id| self.images.contains_key(id)).count();
            ensure!(2 * present > replicas.len(), "that leaves no majority of the shard of {names}");
        }
        Ok(())
    }

    pub(crate) fn owner(&self) -> Owner {
        Owner::new(&self.file, self.hash_seed)
    }

    pub(crate) fn stored<'a>(&self, node: &'a str, file: &ImageFile) -> StoredFile<'a> {
        let first = StoredFile { node, file: *file, copy: 0 };
        StoredFile { copy: self.copies.get(&first.stem()).copied().unwrap_or(0), ..first }
    }

    pub(crate) fn files(&self) -> impl Iterator<Item = StoredFile<'_>> {
        self.images.values().flat_map(|image| image.files().map(|file| self.stored(image.node(), file)))
    }

    /// Counts the files of one of its images of which the place lacks any piece.
    pub(crate) fn count_lacking(&self, place: &Place, image: &Manifest) -> Result<usize> {
        let listing = place.list(&folder_of(image.node()))?;
        Ok(image.files().filter(|file| !self.stored(image.node(), file).is_in(&listing)).count())
    }

    pub(crate) fn has_all_files(&self, place: &Place) -> Result<bool> {
        Ok(self.images.values().map(|image| self.count_lacking(place, image)).sum::<Result<usize>>()? == 0)
    }

    /// The replicas of which it has no image.
    pub fn absentees(&self) -> impl Iterator<Item = &str> {
        let nodes = self.map.nodes.iter().zip(0..);
        nodes.filter(|(node, id)| node.keeps_data() && !self.images.contains_key(id)).map(|(node, _)| &*node.name)
    }

    pub fn replicas(&self) -> usize {
        self.images.len()
    }

    /// The size of its images, with what they share with other backups.
    pub fn bytes(&self) -> u64 {
        self.images.values().flat_map(Manifest::files).map(|file| file.bytes).sum()
    }
}

fn with_checksum(json: &[u8]) -> Vec<u8> {
    [json, format!("\n{:032x}\n", xxh3_128(json)).as_bytes()].concat()
}
