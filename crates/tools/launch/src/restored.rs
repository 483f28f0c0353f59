//! What a backup keeps of a folder of `up`, and how a restore makes a new folder from that.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Cluster, SECRETS_FILE, Secrets, SettingValue, Storage};
use becalm_ir::Program;

use crate::nodes::CLUSTER_FILE;
use crate::past::{self, Record};
use crate::settings::secret_file;
use crate::up::{Options, SEEDED_FILE, SERVED_FILE};
use crate::{demo, files};

/// Has the id of a restore, from its beginning until `up` has recovered every shard.
pub(crate) const FILE: &str = "restoring";
/// The text of the newest version in the backup, if that was not the one served.
const UNSERVED_FILE: &str = "unserved";
/// The folder of the backup's program, as a drill starts it.
pub const PROGRAM_FOLDER: &str = "program";
/// What is said of a drill wherever it could be taken for a real restore.
pub const DRILL: &str = "This copy is a drill: it never calls a service, so keep real clients away. To restore for good, see \
                         docs/operations/backups.md.";
/// What a restore writes in its folder.
const WRITTEN: [&str; 11] = [
    CLUSTER_FILE,
    SECRETS_FILE,
    "cluster.map",
    "data",
    "anchors",
    PROGRAM_FOLDER,
    UNSERVED_FILE,
    "versions",
    past::FILE,
    SERVED_FILE,
    SEEDED_FILE,
];

/// Gives what the folder remembers, but for its `secrets`, or `None` if it is no folder of `up`. The secrets that `up` would offer
/// again are taken out of the `cluster` too.
pub fn memory_of(dir: &Path, secrets: &BTreeSet<String>, cluster: &mut Cluster) -> Result<Option<String>> {
    let path = dir.join(past::FILE);
    let Record { stand_ins, real, mut offered, .. } = match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        text => toml::from_str(&text?).ok().with_context(|| format!("{} is damaged", path.display()))?,
    };
    for (name, value) in secrets.iter().filter_map(|name| offered.remove_entry(name)) {
        if fs::read_to_string(dir.join(secret_file(&name))).is_ok_and(|used| used == value) {
            cluster.settings.remove(&name);
        }
    }
    Ok(Some(toml::to_string(&Record { stand_ins, real, offered, ..Record::default() })?))
}

/// Whether a cluster file names only the place of this value, which no backup then has.
pub fn is_elsewhere(value: &SettingValue) -> bool {
    matches!(value, SettingValue::File { .. } | SettingValue::Env { .. })
}

/// Whether this setting has ever been kept out of the folder's cluster file, if that is known. `up` leaves such a value's file in
/// place, but a restore does not bring it back.
pub fn has_been_elsewhere(dir: &Path, cluster: &Cluster, name: &str) -> Option<bool> {
    let file = dir.join(secret_file(name));
    let has_a_file = file.exists() || file.with_extension(SettingValue::VERBATIM).exists();
    (dir.join(past::FILE).exists() && (has_a_file || cluster.restore.is_none())).then_some(has_a_file)
}

/// A folder that is being restored.
pub struct Restoring {
    /// That of an earlier attempt, if there was one.
    pub id: String,
    dir: PathBuf,
    _lock: File,
}

impl Restoring {
    pub fn begin(dir: &Path, id: String) -> Result<Restoring> {
        let has = |name: &&str| dir.join(name).exists();
        let names: &[_] = if has(&FILE) { &[CLUSTER_FILE] } else { &WRITTEN };
        if let Some(name) = names.iter().copied().find(has) {
            bail!("{} has `{name}` already, and a restore never writes over anything", dir.display());
        }
        let lock = files::open_lock(dir)?;
        lock.try_lock().with_context(|| format!("{} is in use", dir.display()))?;
        let id = fs::read_to_string(dir.join(FILE)).unwrap_or(id);
        files::write_durably(&dir.join(FILE), id.as_bytes(), files::PRIVATE)?;
        Ok(Restoring { id, dir: dir.into(), _lock: lock })
    }

    /// Gives the backup's `program` a `becalm.toml`, with what the lost one offered. A stub's address is of no use here.
    pub fn offer_settings(&self, program: &Program, memory: &str) -> Result<()> {
        let Record { stand_ins, mut offered, .. } = toml::from_str(memory).ok().context("the backup is damaged")?;
        let stubbed = program.services.iter().filter(|it| stand_ins.contains(&it.name));
        let of_stubs = BTreeSet::from_iter(stubbed.flat_map(|it| it.settings_of_address(program)));
        offered.retain(|name, _| {
            program.settings.iter().position(|it| it.name == *name).is_some_and(|id| !of_stubs.contains(&id))
        });
        let text = toml::to_string(&BTreeMap::from([("settings", offered)]))?;
        files::write_durably(&self.dir.join(PROGRAM_FOLDER).join(demo::FILE), text.as_bytes(), files::PRIVATE)
    }

    /// Writes all but the data. `served` is the text of the program, and `carried` those of the versions in its build,
    /// the newest first.
    pub fn finish(self, cluster: &Cluster, seed: u64, memory: &str, served: &str, carried: &[&str]) -> Result<()> {
        let write =
            |name: &str, text: &str| files::write_durably(&self.dir.join(name), text.as_bytes(), files::PRIVATE);
        // A drill must not find the real cluster's secrets, in its files or in the environment.
        let mut cluster = cluster.clone();
        for (name, value) in &mut cluster.settings {
            if is_elsewhere(value) {
                *value = SettingValue::File { file: secret_file(name) };
            }
        }
        // An earlier attempt may have left it, or a part of it.
        _ = fs::remove_file(self.dir.join(SECRETS_FILE));
        Secrets::create_with_seed(&self.dir.join(SECRETS_FILE), seed)?;
        cluster.map.iter().try_for_each(|map| map.save(&Cluster::map_beside(&self.dir.join(CLUSTER_FILE))))?;
        carried.iter().enumerate().try_for_each(|(age, text)| write(&format!("versions/{age}.calm"), text))?;
        carried.first().filter(|&&newest| newest != served).map_or(Ok(()), |newest| write(UNSERVED_FILE, newest))?;
        let last = [(past::FILE, memory), (SERVED_FILE, served), (SEEDED_FILE, ""), (CLUSTER_FILE, &cluster.to_toml())];
        last.into_iter().try_for_each(|(name, text)| write(name, text))
    }
}

/// The version that a restored folder goes on serving if it is given this program, which its backup carried and did not serve.
/// The data needs that program's build, but to serve it would bring back whatever was rolled back.
pub fn served_in_place_of(dir: &Path, text: &str) -> Result<Option<String>> {
    let unserved = dir.join(UNSERVED_FILE);
    let is_unserved =
        unserved.try_exists()? && dir.join(CLUSTER_FILE).try_exists()? && fs::read_to_string(unserved)? == text;
    Ok(if is_unserved { Cluster::load_file(&dir.join(CLUSTER_FILE))?.serve } else { None })
}

/// Whether this is the first start of a restored folder, from the backup's own copy of the program.
pub(crate) fn begins_a_drill(dir: &Path, options: &Options) -> Result<bool> {
    Ok(awaits_recovery(dir)? && options.folder.canonicalize()? == dir.canonicalize()?.join(PROGRAM_FOLDER))
}

/// Whether the folder has been restored, and its shards have yet to be recovered.
pub(crate) fn awaits_recovery(dir: &Path) -> Result<bool> {
    let is_restored = dir.join(FILE).try_exists()?;
    let is_whole = !is_restored || dir.join(CLUSTER_FILE).exists();
    ensure!(is_whole, "a restore into {} was cut short: run `becalm restore` again", dir.display());
    Ok(is_restored)
}

/// Fails unless a majority of each shard has its data folder. A copy may have been cut short, or a volume not be mounted.
pub(crate) fn check_whole(dir: &Path, program: &Program) -> Result<()> {
    let cluster = Cluster::load(&dir.join(CLUSTER_FILE))?;
    ensure!(
        crate::scaled::in_mid_switch(&cluster.nodes, dir).next().is_none(),
        "this copy was made as a shard was being replaced by its heirs, and cannot be restored: use another"
    );
    let layout = cluster.layout(&Vec::from_iter(program.roles.iter().map(|it| (&*it.name, it.replicas))))?;
    for replicas in layout.shards().map(|shard| layout.replicas(shard)) {
        let mut missing = Vec::new();
        for storage in replicas.iter().map(|&id| Storage::under(dir, &cluster.nodes[id as usize].name)) {
            missing.extend((!storage.has_been_used()?).then(|| storage.data.display().to_string()));
        }
        ensure!(
            2 * missing.len() < replicas.len(),
            "nothing was restored, since most of a shard has no data: {}. Mount their volume, or copy them again. If they \
             are lost, see docs/up.md",
            missing.join(", ")
        );
    }
    Ok(())
}

pub(crate) fn note_recovery(dir: &Path) -> Result<()> {
    if dir.join(FILE).exists() {
        fs::remove_file(dir.join(FILE))?;
        File::open(dir)?.sync_all()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_refuses_a_folder_with_anything_that_it_would_write_over() {
        for name in ["program", "versions", "up.toml", "cluster.map", SERVED_FILE] {
            let dir = tempfile::tempdir().unwrap();
            fs::write(dir.path().join(name), "mine").unwrap();
            let refusal = Restoring::begin(dir.path(), "id".into()).err().map(|it| it.to_string());
            assert!(refusal.is_some_and(|it| it.contains(name)), "{name} would be lost");
        }
    }
}
