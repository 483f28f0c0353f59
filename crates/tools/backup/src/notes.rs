//! Notes keep a backup's files from being deleted, however late any request reaches the place, and with or without the lock.
//!
//! Each side writes down the names that it is about to act on, and only then reads the other side's notes. So at least one
//! of them sees the other. A deletion may still be on its way long after its command has ended, so no backup uses a doomed
//! name, even if it could write that file again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use anyhow::Result;
use object_store::ObjectMeta;

use crate::manifest::time_of;
use crate::{Place, in_parallel, is_hex};

const NOTES: &str = "becalm-notes";
/// No request is taken to be later than this, by the place's own clock.
const KEPT_FOR: chrono::TimeDelta = chrono::TimeDelta::days(7);

/// Manifests by their names, and files by their [stems](crate::pieces::StoredFile::stem).
pub type Names = BTreeSet<String>;

#[derive(Clone, Copy)]
pub enum Note {
    /// A manifest that may appear at any moment, and its files.
    Needed,
    /// What may be deleted at any moment.
    Doomed,
    /// Files that a drop has found damaged, and which a backup must not share unread.
    Damaged,
    /// A backup that is never listed again, even if a late copy of its manifest lands. The note is named by its id.
    Dropped,
}

impl Note {
    /// Returns the note's own name.
    pub fn write(self, place: &Place, names: &Names) -> Result<String> {
        let name = format!("{NOTES}/{}{}", becalm_cluster::nonce(), self.suffix());
        place.put(&name, String::from_iter(names.iter().flat_map(|name| [name, "\n"])).into()).map(|()| name)
    }

    pub fn write_dropped(place: &Place, id: &str) -> Result<()> {
        place.put(&format!("{NOTES}/{id}{}", Note::Dropped.suffix()), Vec::new())
    }

    pub fn dropped_ids(place: &Place) -> Result<BTreeSet<String>> {
        Ok(Note::Dropped.list(place)?.keys().map(|name| name.replace(Note::Dropped.suffix(), "")).collect())
    }

    /// The names in all notes of this kind.
    pub fn read_all(self, place: &Place) -> Result<Names> {
        Ok(self.read_each(place)?.into_values().flatten().collect())
    }

    /// The notes of this kind, by their own names.
    pub fn read_each(self, place: &Place) -> Result<BTreeMap<String, Names>> {
        let notes = Mutex::new(BTreeMap::new());
        in_parallel(self.list(place)?.into_iter().collect(), place.at_once, |(note, object)| {
            let note = format!("{NOTES}/{note}");
            let text = place.get(&note, object.size)?.unwrap_or_default();
            let names = String::from_utf8_lossy(&text).lines().map(String::from).collect();
            notes.lock().expect("no holder panics").insert(note, names);
            Ok(())
        })?;
        Ok(notes.into_inner().expect("no holder panics"))
    }

    /// Deletes the notes that are far older than the newest.
    pub fn delete_old(place: &Place) -> Result<()> {
        let mut notes = BTreeMap::new();
        for kind in [Note::Needed, Note::Doomed, Note::Damaged, Note::Dropped] {
            notes.append(&mut kind.list(place)?);
        }
        let now = notes.values().map(|object| object.last_modified).max().unwrap_or_default();
        let mut old = notes.iter().filter(|(_, object)| now - object.last_modified > KEPT_FOR);
        old.try_for_each(|(note, _)| place.delete(&format!("{NOTES}/{note}")))
    }

    fn list(self, place: &Place) -> Result<BTreeMap<String, ObjectMeta>> {
        let mut notes = place.list(NOTES)?;
        let is_ours = |stem: &str| if let Note::Dropped = self { time_of(stem).is_some() } else { is_hex(stem, 64) };
        notes.retain(|name, _| name.strip_suffix(self.suffix()).is_some_and(is_ours));
        Ok(notes)
    }

    fn suffix(self) -> &'static str {
        match self {
            Note::Needed => ".needed",
            Note::Doomed => ".doomed",
            Note::Damaged => ".damaged",
            Note::Dropped => ".dropped",
        }
    }
}
