//! Which of a cluster and its restores is the one that serves, on this computer.
//!
//! A restore has other keys than its cluster, so neither hears of the other, and both would sell and charge. The user's cache
//! lists them, oldest first, each with its addresses and whether it has taken the place of those before it. `up` starts none
//! whose place has been taken, unless it starts held. One takes over when it is resumed, and before that the commands look for
//! those that could serve beside it. Nothing in that depends on where a folder is, or on which started first. A drill calls no
//! service, and takes no part.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use becalm_cluster::{Cluster, Node};
use serde::{Deserialize, Serialize};

use crate::cache::Cache;
use crate::files;
use crate::latest::{self, Provenance};

/// The file, beside a cluster file, with the path of its list. Other commands may have another cache than `up`.
const LIST_FILE: &str = "listed-in.json";
/// The file, beside a restore's cluster file, which has its id once it has taken over. It tells a cache that the folder moves to.
const REPLACED_FILE: &str = "replaces-its-original";

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Member {
    /// The cluster that was never restored has none.
    restore: Option<String>,
    /// Where it last started.
    folder: PathBuf,
    /// The admin ports of that start.
    addresses: Vec<String>,
    /// Whether it has taken the place of those before it.
    has_taken_over: bool,
}

pub struct Succession {
    /// The file that lists the members, unless this is a drill.
    path: Option<PathBuf>,
    restore: Option<String>,
    folder: PathBuf,
}

/// Notes that a cluster is being resumed in the place of all others, if `dir` is its folder of `up`.
pub fn take_over(cluster: &Cluster, dir: &Path) -> Result<()> {
    if let Some(id) = cluster.restore.as_ref().filter(|_| !cluster.drill && dir.join(latest::STAMP_FILE).exists()) {
        files::write_durably(&dir.join(REPLACED_FILE), &serde_json::to_vec(id)?, files::ORDINARY)?;
    }
    Succession::of_folder(cluster, dir)?.change(|members, own| {
        members[own].has_taken_over = true;
        // It passes no more than it must, so a later restore that is still held can start again.
        let last = members.iter().rposition(|it| it.has_taken_over).unwrap_or(own);
        members[own..=last].rotate_left(1);
    })
}

/// The addresses of the clusters that this one would serve beside, if `dir` is its folder of `up`. Those are the ones that have
/// taken its place, and those before it unless the operator has deleted `old_nodes`.
pub fn addresses_of_rivals(cluster: &Cluster, dir: &Path) -> Result<Vec<String>> {
    let (members, own) = Succession::of_folder(cluster, dir)?.members()?;
    let earlier = members[..own].iter().filter(|_| !cluster.old_nodes.is_empty());
    let successors = members[own + 1..].iter().filter(|it| it.has_taken_over);
    Ok(earlier.chain(successors).flat_map(|it| it.addresses.clone()).collect())
}

impl Succession {
    pub fn of(cluster: &Cluster, dir: &Path, cache: &Cache) -> Succession {
        let path = (!cluster.drill).then(|| cache.count_of(&cluster.name).with_added_extension("restores"));
        Succession { path, restore: cluster.restore.clone(), folder: dir.into() }
    }

    fn of_folder(cluster: &Cluster, dir: &Path) -> Result<Succession> {
        let path = if cluster.drill { None } else { latest::read::<PathBuf>(&dir.join(LIST_FILE))? };
        Ok(Succession { path: path.filter(|it| it.exists()), restore: cluster.restore.clone(), folder: dir.into() })
    }

    /// Fails if another has taken this cluster's place.
    pub fn check(&self) -> Result<()> {
        let (members, own) = self.members()?;
        let Some(successor) = members[own + 1..].iter().rfind(|it| it.has_taken_over) else { return Ok(()) };
        bail!(
            "the cluster that last ran in {} has taken the place of this one. Both could sell and charge for the same things, so \
             nothing was started. Only if that one is stopped for good, and none of its requests count, add --moved, once",
            successor.folder.display()
        )
    }

    /// Notes the addresses at which each later one looks for this cluster.
    pub fn announce(&self, cluster: &Cluster) -> Result<()> {
        let nodes = cluster.map.as_ref().map_or(&cluster.nodes, |map| &map.nodes);
        let machine_of = |node: &Node| {
            let member = cluster.map.as_ref().and_then(|map| map.member(&node.machine));
            member.map_or_else(|| cluster.machine_of(node), |it| &it.machine)
        };
        let living = nodes.iter().filter(|node| !node.is_retired);
        let addresses = living.map(|node| machine_of(node).endpoint(node.admin_port)).collect();
        self.change(|members, own| members[own].addresses = addresses)
    }

    /// Notes where this cluster now is. It becomes the latest if the user has `said` that it was moved, or if it is a new restore.
    pub fn enter(&self, said: Option<Provenance>) -> Result<()> {
        if let Some(path) = &self.path {
            files::write_durably(&self.folder.join(LIST_FILE), &serde_json::to_vec(path)?, files::ORDINARY)?;
        }
        let was_resumed = self.restore.is_some() && latest::read(&self.folder.join(REPLACED_FILE))? == self.restore;
        self.change(|members, own| {
            members[own].folder.clone_from(&self.folder);
            members[own].has_taken_over |= was_resumed;
            let is_new_restore = self.restore.is_some() && members[own].addresses.is_empty();
            if said.is_some_and(|it| it == Provenance::Moved || is_new_restore) {
                // The original needs no `resume` after `--moved`, so it takes over now.
                members[own].has_taken_over |= self.restore.is_none() && own + 1 < members.len();
                members[own..].rotate_left(1);
            }
        })
    }

    /// `edit` is given the list, and this cluster's place in it.
    fn change(&self, edit: impl FnOnce(&mut [Member], usize)) -> Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let folder = path.parent().context("a file is in a folder")?;
        files::private_folder(folder)?;
        let lock = File::open(folder).and_then(|it| it.lock().map(|()| it));
        let _lock = lock.with_context(|| format!("cannot lock {}", folder.display()))?;
        let (mut members, own) = self.members()?;
        edit(&mut members, own);
        files::write_durably(path, &serde_json::to_vec(&members)?, files::ORDINARY)
    }

    /// The list, and this cluster's place in it. One that it lacks is as early as can be, but no restore is older than its original.
    fn members(&self) -> Result<(Vec<Member>, usize)> {
        let mut members: Vec<Member> =
            self.path.as_deref().map(latest::read).transpose()?.flatten().unwrap_or_default();
        let own = members.iter().position(|it| it.restore == self.restore).unwrap_or_else(|| {
            let at = usize::from(members.first().is_some_and(|it| it.restore.is_none() && !it.has_taken_over));
            members
                .insert(at, Member { restore: self.restore.clone(), folder: self.folder.clone(), ..Member::default() });
            at
        });
        Ok((members, own))
    }
}
