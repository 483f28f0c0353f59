//! Adds a backup to a place: says which files must be written, and lists the backup once it is sure to stay whole.
//!
//! Ids are in the order of the cuts, by no clock. A backup claims its id after its cut, and is listed only if every other claim
//! was there before its cut.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, ensure};
use becalm_disk::image::Manifest;
use chrono::{DateTime, Utc};

use crate::manifest::{Owner, name_of};
use crate::notes::{Names, Note};
use crate::pieces::{StoredFile, folder_of};
use crate::progress::Progress;
use crate::{Backup, Place};

pub struct Upload<'a> {
    pub place: &'a Place,
    /// The names that were doomed when it began.
    doomed: Names,
    damaged: Names,
    /// The [`claims`] that there were when it began.
    earlier: Names,
}

impl<'a> Upload<'a> {
    /// This comes before the cut.
    pub fn begin(place: &'a Place, owner: &Owner) -> Result<Upload<'a>> {
        check_owner(place, owner)?;
        let (doomed, damaged) = (Note::Doomed.read_all(place)?, Note::Damaged.read_all(place)?);
        Ok(Upload { place, doomed, damaged, earlier: claims(place, None)? })
    }

    /// The files of an image that must be written, each with its number in the image, from 1.
    ///
    /// Nothing looks after the files of a folder, so those are read before they are shared. S3 has checksums of its own, and
    /// charges for each read, so there only those are read that have been found damaged.
    pub fn wanted<'b>(&self, image: &'b Manifest) -> Result<Vec<(StoredFile<'b>, usize)>> {
        let listing = self.place.list(&folder_of(image.node()))?;
        let is_sound = |file: &StoredFile| {
            let checked = file.check(self.place, &Progress::default());
            checked.inspect_err(|fault| eprintln!("warning: {fault}, so it is copied again")).is_ok()
        };
        let is_trusted = |file: &StoredFile| !self.place.is_folder() && !self.damaged.contains(&file.stem());
        let is_held = |file: &StoredFile| file.is_in(&listing) && (is_trusted(file) || is_sound(file));
        let files = image.files().map(|file| StoredFile::avoiding(&self.doomed, image.node(), file));
        Ok(files.zip(1..).filter(|(file, _)| !is_held(file)).collect())
    }

    /// Gives the backup its id, and writes its manifest. The inner error says why it is not listed, and needs another cut.
    pub fn finish(self, mut backup: Backup, began: DateTime<Utc>) -> Result<Result<Backup>> {
        let Upload { place, doomed, earlier, .. } = self;
        let copy = |first: StoredFile| (first.stem(), StoredFile::avoiding(&doomed, first.node, &first.file).copy);
        backup.copies = BTreeMap::from_iter(backup.files().map(copy).filter(|&(_, copy)| copy > 0));
        backup.id = Backup::next_id(began, &earlier, &doomed);

        let needed = Names::from_iter(backup.files().map(|file| file.stem()).chain([name_of(&backup.id)]));
        let note = Note::Needed.write(place, &needed)?;
        let find_setback = || {
            check_owner(place, &backup.owner())?;
            anyhow::Ok(if !needed.is_disjoint(&Note::Doomed.read_all(place)?) || !backup.has_all_files(place)? {
                Some(anyhow!("some of its files were dropped from {place} meanwhile"))
            } else if !claims(place, Some(&note))?.is_subset(&earlier) {
                Some(anyhow!("another backup has reached {place} meanwhile, and may have a later cut"))
            } else {
                None
            })
        };
        let setback = find_setback();
        if let Ok(None) = setback {
            // A manifest may land although its request has failed, so the note then stays.
            backup.save(place)?;
        }
        // One that stays only keeps its files for longer.
        _ = place.delete(&note);
        Ok(setback?.map_or(Ok(backup), Err))
    }
}

/// The names of the manifests that are listed or may appear, and of the notes that announce those, but for one's `own`.
fn claims(place: &Place, own: Option<&String>) -> Result<Names> {
    let mut claims = Names::new();
    // A backup deletes its note once it has written its manifest, so they are read in this order.
    for (note, names) in Note::Needed.read_each(place)?.into_iter().filter(|(note, _)| Some(note) != own) {
        claims.extend(names.into_iter().filter(|name| name.starts_with(&name_of(""))).chain([note]));
    }
    claims.extend(Backup::ids(place)?.iter().map(|id| name_of(id)));
    Ok(claims)
}

/// A drill's copy, or what is left of a cluster that was restored, must not write the other's latest backup.
fn check_owner(place: &Place, own: &Owner) -> Result<()> {
    for id in Backup::ids(place)?.iter().rev() {
        // A damaged manifest must not stop all backups, but one that could not be read may be anyone's.
        if let Ok(last) = Backup::read(place, id)? {
            let other = last.owner();
            ensure!(
                other == *own,
                "{place} has the backups of another cluster, {other}: give {own} a place of its own"
            );
            break;
        }
    }
    Ok(())
}
