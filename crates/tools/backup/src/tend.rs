//! Looking after a place: verifying a backup's files, and dropping old backups.

use std::collections::HashSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use becalm_server::image::ImageFile;
use xxhash_rust::xxh3::Xxh3Default;

use crate::lock::Lock;
use crate::manifest::BACKUPS;
use crate::pieces::{FILES, is_piece, lacking, pieces, reader};
use crate::progress::Progress;
use crate::{Backup, Place, in_parallel};

const THREADS: usize = 8;

/// Reads every file of a backup, and says what is wrong with each that is not as its manifest says.
pub fn verify(place: &Place, backup: &Backup) -> Result<Vec<String>> {
    let files = backup.images.values().flat_map(|image| image.files().map(|file| (image.node(), file)));
    let faults = Mutex::new(Vec::new());
    Progress::show("Verified", |progress| {
        progress.expect(backup.bytes());
        in_parallel(files.collect(), THREADS, |(node, file)| {
            let fault = check(place, node, file, progress).err().map(|error| error.to_string());
            faults.lock().expect("no holder panics").extend(fault);
            Ok(())
        })
    })?;
    Ok(faults.into_inner().expect("no holder panics"))
}

fn check(place: &Place, node: &str, file: &ImageFile, progress: &Progress) -> std::io::Result<()> {
    let (mut reader, mut sum) =
        (BufReader::with_capacity(256 << 10, reader(place, node, file, progress)), Xxh3Default::new());
    while let bytes @ [_, ..] = reader.fill_buf()? {
        let length = bytes.len();
        sum.update(bytes);
        reader.consume(length);
    }
    file.check(&format_args!("{place}/{FILES}/{node}/{:032x}.*", file.sum), file.bytes, sum.digest128())
}

/// Drops the backups that `choose` picks from the ids, oldest first, and then every file that no other needs. Returns their ids,
/// and the bytes that this has freed.
///
/// The latest that stays must have all of its files. Manifests go first, so whatever is listed at any moment is whole.
pub fn drop_backups(
    place: &Place,
    patience: Duration,
    choose: impl FnOnce(&[String]) -> Result<Vec<String>>,
) -> Result<(Vec<String>, u64)> {
    ensure!(!Backup::ids(place)?.is_empty(), "{place} has no finished backup");
    Lock::hold(place, patience, |lock| {
        let mut ids = Backup::ids(place)?;
        let dropped = choose(&ids)?;
        ids.retain(|id| !dropped.contains(id));
        let needed = needed_by(place, &ids).context("nothing was dropped")?;
        let delete = |name: &str| {
            ensure!(lock.is_held(), "the lock on {place} has lapsed: run this again");
            place.delete(name)
        };
        dropped.iter().try_for_each(|id| delete(&format!("{BACKUPS}/{id}")))?;
        place.folder_of(BACKUPS).iter().try_for_each(|folder| fs::File::open(folder)?.sync_all())?;

        let mut unneeded = place.list(FILES)?;
        unneeded.retain(|name, _| is_piece(name) && !needed.contains(name));
        in_parallel(unneeded.keys().collect(), THREADS, |name| delete(name))?;
        delete_drafts(place)?;
        Ok((dropped, unneeded.values().map(|object| object.size).sum()))
    })
}

fn needed_by(place: &Place, ids: &[String]) -> Result<HashSet<String>> {
    let (latest, mut needed) = (ids.last().context("that would leave no backup")?, HashSet::new());
    for id in ids {
        for image in Backup::load(place, Some(id))?.images.values() {
            ensure!(
                id != latest || lacking(place, image)?.is_empty(),
                "the latest to stay, `{id}`, lacks some of its files"
            );
            needed.extend(image.files().flat_map(|file| pieces(image.node(), file)).map(|(name, _)| name));
        }
    }
    Ok(needed)
}

/// In a folder, a command that is killed leaves the piece that it was writing as `NAME#N`, which no listing shows.
fn delete_drafts(place: &Place) -> std::io::Result<()> {
    let nodes = place.folder_of(FILES).into_iter().flat_map(fs::read_dir).flatten().flatten();
    let paths = nodes.flat_map(|node| node.path().read_dir()).flatten().flatten().map(|entry| entry.path());
    let is_draft = |name: &str| name.rsplit_once('#').is_some_and(|(piece, _)| is_piece(piece));
    paths.filter(|path| path.to_str().is_some_and(is_draft)).try_for_each(fs::remove_file)
}
