//! Writes the data folders of a restored cluster, and then recovers its shards.
//!
//! The folders have blank anchors, so no replica serves from them. Each shard goes on only by a forced recovery, which holds it,
//! and halts every call from before.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Cluster, Node, Storage};
use becalm_disk::image::{Contents, Receiver};
use becalm_node::{NodeId, Status};
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::founding::shards;

use crate::progress::Progress;
use crate::{Backup, Place, THREADS, in_parallel};

/// A new id for a restore of this backup. It begins with the backup's, so that every machine restores the same.
pub fn new_id(backup: &Backup) -> String {
    format!("{}.{}", backup.id, &becalm_cluster::nonce()[..16])
}

/// The id of the backup that the restore with this id is of.
pub fn backup_of(restore: &str) -> &str {
    restore.split_once('.').map_or(restore, |(backup, _)| backup)
}

/// Fails if a machine's folder has the data of any node that is not of this restore.
pub fn check_machine(dir: &Path, restore: &str) -> Result<()> {
    for folder in dir.join("data").read_dir().into_iter().flatten().flatten().map(|entry| entry.path()) {
        let is_foreign =
            matches!(Contents::of(&folder), Ok(Contents::Data { restore: own }) if own.as_deref() != Some(restore));
        ensure!(
            !is_foreign,
            "{} has other data, and a restore needs a new --dir. Nothing was changed",
            folder.display()
        );
    }
    Ok(())
}

/// Gives each of these replicas its image, or else a blank folder. It goes on from an earlier attempt at the same `restore`, and
/// writes nothing if any has other data.
pub fn write_folders(place: &Place, backup: &Backup, restore: &str, replicas: Vec<(NodeId, Storage)>) -> Result<()> {
    let mut wanted = Vec::new();
    for (id, storage) in replicas {
        let has_anchor = fs::metadata(&storage.anchor).is_ok_and(|it| it.len() > 0);
        let (contents, image) = (Contents::of(&storage.data)?, backup.images.get(&id));
        let in_the_way = match &contents {
            Contents::Data { restore: Some(own) } if own == restore => continue,
            Contents::Data { .. } => Some(&storage.data),
            _ => has_anchor.then_some(&storage.anchor),
        };
        if let Some(path) = in_the_way {
            bail!("{} has other data, and a restore never writes over any. Nothing was changed", path.display());
        } else if let Some(image) = image {
            let (node, missing) = (image.node(), backup.count_lacking(place, image)?);
            ensure!(
                missing == 0,
                "the backup is not whole: {missing} of the files of `{node}` are missing or cut short"
            );
        }
        wanted.push((storage, contents, image));
    }
    Progress::show("Restored", |progress| {
        progress.expect(wanted.iter().flat_map(|it| it.2).flat_map(|it| it.files()).map(|file| file.bytes).sum());
        in_parallel(wanted, THREADS, |(storage, contents, image)| {
            let Some(image) = image.map(|image| image.clone().restored(restore)) else {
                if contents == Contents::Draft {
                    Receiver::open(&storage.data)?.discard()?;
                }
                return Ok(storage.prepare().map(drop)?);
            };
            let write = || {
                let mut receiver = Receiver::open(&storage.data)?;
                receiver.receive(&image, |file| Ok(backup.stored(image.node(), file).reader(place, progress)))?;
                receiver.install(&storage.anchor)
            };
            write().with_context(|| format!("cannot restore `{}` from the backup `{}`", image.node(), backup.id))
        })
    })
}

/// Recovers every shard that has yet to be, and waits until all replicas have caught up. Returns whether any is still held.
pub fn recover_shards(cluster: &Cluster, patience: Duration) -> Result<bool> {
    let (admin, deadline) = (Admin::new(cluster, TIMEOUT)?, Instant::now() + patience);
    loop {
        let answers = admin.ask_all();
        let says = |id: NodeId, test: fn(&Status) -> bool| answers[id as usize].as_ref().is_ok_and(test);
        in_parallel(shards(&answers).into_iter().collect(), THREADS, |shard| {
            admin.recover_restored(shard, &answers, deadline.saturating_duration_since(Instant::now()))
        })?;
        let is_awaited = |&(node, id): &(&Node, NodeId)| node.keeps_data() && !says(id, |it| it.ready);
        let Some((node, id)) = cluster.nodes.iter().zip(0..).filter(is_awaited).min_by_key(|it| says(it.1, |_| true))
        else {
            return Ok(answers.iter().flatten().any(|it| it.held.is_some()));
        };
        let what = answers[id as usize].as_ref().map_or_else(|why| format!("run ({why})"), |_| "catch up".into());
        ensure!(
            Instant::now() < deadline,
            "gave up waiting for `{}` to {what}. It is safe to run this again",
            node.name
        );
        std::thread::sleep(Duration::from_millis(200));
    }
}
