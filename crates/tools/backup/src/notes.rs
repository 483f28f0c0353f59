//! Notes keep a backup's files from being deleted, however late any request reaches the place, and with or without the lock.
//!
//! Each side writes down the names that it is about to act on, and only then reads the other side's notes. So at least one
//! of them sees the other. A deletion may still be on its way long after its command has ended, so no backup uses a doomed
//! name, even if it could write that file again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use anyhow::Result;
use object_store::ObjectMeta;

use crate::{Place, THREADS, in_parallel, is_hex};

const NOTES: &str = "becalm-notes";
/// No request is taken to be later than this, by the place's own clock.
const KEPT_FOR: chrono::TimeDelta = chrono::TimeDelta::days(7);

/// Manifests by their names, and files by their [stems](crate::pieces::StoredFile::stem).
pub type Names = BTreeSet<String>;

#[derive(Clone, Copy)]
pub enum Note {
    /// The files of a backup whose manifest may appear at any moment.
    Needed,
    /// What may be deleted at any moment.
    Doomed,
    /// Files that a drop has found damaged, and which a backup must not share unread.
    Damaged,
}

impl Note {
    /// Returns the note's own name.
    pub fn write(self, place: &Place, names: &Names) -> Result<String> {
        let name = format!("{NOTES}/{}{}", becalm_cluster::nonce(), self.suffix());
        place.put(&name, String::from_iter(names.iter().flat_map(|name| [name, "\n"])).into()).map(|()| name)
    }

    /// The names in all notes of this kind.
    pub fn read_all(self, place: &Place) -> Result<Names> {
        let names = Mutex::new(Names::new());
        in_parallel(self.list(place)?.into_iter().collect(), THREADS, |(note, object)| {
            let text = place.get(&format!("{NOTES}/{note}"), object.size)?.unwrap_or_default();
            names.lock().expect("no holder panics").extend(String::from_utf8_lossy(&text).lines().map(String::from));
            Ok(())
        })?;
        Ok(names.into_inner().expect("no holder panics"))
    }

    /// Deletes the notes that are far older than the newest.
    pub fn delete_old(place: &Place) -> Result<()> {
        let mut notes = BTreeMap::new();
        for kind in [Note::Needed, Note::Doomed, Note::Damaged] {
            notes.append(&mut kind.list(place)?);
        }
        let now = notes.values().map(|object| object.last_modified).max().unwrap_or_default();
        let mut old = notes.iter().filter(|(_, object)| now - object.last_modified > KEPT_FOR);
        old.try_for_each(|(note, _)| place.delete(&format!("{NOTES}/{note}")))
    }

    fn list(self, place: &Place) -> Result<BTreeMap<String, ObjectMeta>> {
        let mut notes = place.list(NOTES)?;
        notes.retain(|name, _| name.strip_suffix(self.suffix()).is_some_and(|nonce| is_hex(nonce, 64)));
        Ok(notes)
    }

    fn suffix(self) -> &'static str {
        match self {
            Note::Needed => ".needed",
            Note::Doomed => ".doomed",
            Note::Damaged => ".damaged",
        }
    }
}
