//! Which of a cluster and its restores is the one that serves, on this computer.
//!
//! A restore has other keys than its cluster, so neither hears of the other, and both would sell and charge. The user's cache
//! lists a cluster's restores, oldest first. `up` starts no cluster that a later one has replaced, and tells those that are
//! still held where to look for it. A drill calls no service, and takes no part.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use becalm_cluster::{Cluster, Node};
use serde::{Deserialize, Serialize};

use crate::cache::Cache;
use crate::{CLUSTER_FILE, files, latest};

/// The file, beside a restore's cluster file, which says that this has taken the place of the cluster that was backed up.
const REPLACED_FILE: &str = "replaces-its-original";

#[derive(Serialize, Deserialize)]
struct Member {
    /// The cluster that was never restored has none.
    restore: Option<String>,
    folder: PathBuf,
}

pub struct Succession {
    /// The file that lists the members, unless this is a drill. A cluster that it lacks comes before them all.
    path: Option<PathBuf>,
    own: Member,
}

/// Notes that a restore has been resumed in the place of its original, if `dir` is its folder of `up`.
pub fn replace_original(cluster: &Cluster, dir: &Path) -> Result<()> {
    match &cluster.restore {
        Some(id) if !cluster.drill && dir.join(latest::STAMP_FILE).exists() => {
            files::write_durably(&dir.join(REPLACED_FILE), &serde_json::to_vec(id)?, files::ORDINARY)
        }
        _ => Ok(()),
    }
}

impl Succession {
    pub fn of(cluster: &Cluster, dir: &Path, cache: &Cache) -> Succession {
        let path = (!cluster.drill).then(|| cache.count_of(&cluster.name).with_added_extension("restores"));
        Succession { path, own: Member { restore: cluster.restore.clone(), folder: dir.into() } }
    }

    /// Fails if another has taken this cluster's place.
    pub fn check(&self) -> Result<()> {
        for Member { restore, folder } in self.later()? {
            // The original comes after a restore only if the user has gone back to it.
            ensure!(
                restore.is_some() && latest::read(&folder.join(REPLACED_FILE))? != restore,
                "the cluster in {} has taken the place of this one. Both could sell and charge for the same things, so nothing \
                 was started. Only if that one is stopped for good, and none of its requests count, add --moved, once",
                folder.display()
            );
        }
        Ok(())
    }

    /// Adds this cluster's addresses to those at which each later one looks for it before it is resumed.
    pub fn announce(&self, cluster: &Cluster) -> Result<()> {
        let nodes = cluster.map.as_ref().map_or(&cluster.nodes, |map| &map.nodes);
        let machine_of = |node: &Node| {
            let member = cluster.map.as_ref().and_then(|map| map.member(&node.machine));
            member.map_or_else(|| cluster.machine_of(node), |it| &it.machine)
        };
        for Member { restore, folder } in self.later()? {
            let path = folder.join(CLUSTER_FILE);
            let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let Some(mut theirs) = Cluster::parse(&text).ok().filter(|it| it.restore == restore) else { continue };
            let living = nodes.iter().filter(|node| !node.is_retired);
            theirs.old_nodes.extend(living.map(|node| machine_of(node).endpoint(node.admin_port)));
            theirs.old_nodes.sort();
            theirs.old_nodes.dedup();
            files::write_durably(&path, theirs.to_toml().as_bytes(), files::PRIVATE)?;
        }
        Ok(())
    }

    /// Notes where this cluster now is. If the user has just vouched for it, it becomes the latest.
    pub fn enter(&self, is_vouched: bool) -> Result<()> {
        let (mut members, Member { restore, folder }) = (self.members()?, &self.own);
        let Some(path) = self.path.as_ref().filter(|_| restore.is_some() || !members.is_empty()) else { return Ok(()) };
        members.iter_mut().filter(|it| it.restore == *restore).for_each(|it| it.folder.clone_from(folder));
        if is_vouched {
            members.retain(|it| it.restore != *restore);
            members.push(Member { restore: restore.clone(), folder: folder.clone() });
        }
        files::write_durably(path, &serde_json::to_vec(&members)?, files::ORDINARY)
    }

    /// Those that come after this one, and have not been deleted.
    fn later(&self) -> Result<Vec<Member>> {
        let later = self.members()?.into_iter().rev().take_while(|it| it.restore != self.own.restore);
        Ok(later.filter(|it| it.folder != self.own.folder && it.folder.join(CLUSTER_FILE).exists()).collect())
    }

    fn members(&self) -> Result<Vec<Member>> {
        Ok(self.path.as_deref().map(latest::read).transpose()?.flatten().unwrap_or_default())
    }
}
