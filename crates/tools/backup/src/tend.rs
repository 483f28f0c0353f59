//! Looking after a place: verifying a backup's files, and dropping old backups.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use crate::lock;
use crate::manifest::{BACKUPS, name_of};
use crate::notes::{Names, Note};
use crate::pieces::{folder_of, stem_of};
use crate::progress::Progress;
use crate::{Backup, Place, in_parallel};

/// What to do about a backup in which [`verify`] has found faults.
pub const IF_UNSOUND: &str = "Later backups may share its files, so delete any that is damaged, and take a new backup";
const IF_FULL: &str = "nothing was dropped. If the place is full, and no other command is using it, add --no-lock";

/// Reads every file of a backup, and says what is wrong with each that is missing or damaged, by its stem. It fails if any
/// cannot be read.
pub fn verify(place: &Place, backup: &Backup) -> Result<BTreeMap<String, String>> {
    let faults = Mutex::new(BTreeMap::new());
    let read = Progress::show("Verified", |progress| {
        progress.expect(backup.bytes());
        in_parallel(backup.files().collect(), place.at_once, |file| {
            match file.check(place, progress) {
                Err(fault) if fault.kind() == ErrorKind::InvalidData => {
                    faults.lock().expect("no holder panics").insert(file.stem(), fault.to_string());
                }
                read => read?,
            }
            Ok(())
        })
    });
    read.with_context(|| format!("cannot tell whether the backup `{}` is sound", backup.id))?;
    let faults = faults.into_inner().expect("no holder panics");
    let is_listed = faults.is_empty() || Backup::ids(place)?.contains(&backup.id);
    ensure!(is_listed, "the backup `{}` was dropped while it was being read", backup.id);
    Ok(faults)
}

/// How a command that drops backups keeps out of the way of others.
#[derive(Clone, Copy)]
pub enum Company {
    /// It waits this long for the place's lock, and writes a note of what it will delete.
    Shared(Duration),
    /// The operator says that there are no others, so it writes nothing.
    Alone,
}

/// Drops the backups that `choice` names, and then every file that no other needs. Returns their ids, and the bytes that
/// this has freed.
///
/// Nothing goes unless the latest that stays has just been found sound. Manifests go first, so whatever is listed at any
/// moment is whole.
pub fn drop_backups(place: &Place, company: Company, choice: &Choice) -> Result<(Vec<String>, u64)> {
    ensure!(!Backup::ids(place)?.is_empty(), "{place} has no finished backup");
    match company {
        Company::Shared(patience) => lock::hold(place, patience, Some(IF_FULL), || drop_beside_others(place, choice)),
        Company::Alone => Dropping::plan(place, choice)?.carry_out(place),
    }
}

pub(crate) fn drop_beside_others(place: &Place, choice: &Choice) -> Result<(Vec<String>, u64)> {
    let mut dropping = Dropping::plan(place, choice)?;
    dropping.announce(place)?;
    let outcome = dropping.carry_out(place)?;
    Note::delete_old(place).map(|()| outcome)
}

pub enum Choice {
    AllButTheLatest(usize),
    These(Vec<String>),
}

struct Dropping {
    /// The ids of backups, oldest first.
    kept: Vec<String>,
    dropped: Vec<String>,
    /// Those that were dropped earlier, and whose manifests have stayed or come back.
    unlisted: Vec<String>,
    /// The folders of the nodes that the place's backups know of. Any other is somebody else's.
    folders: BTreeSet<String>,
    /// The whole name and the size of each piece that is to go, by its file's stem.
    unneeded: BTreeMap<String, Vec<(String, u64)>>,
}

impl Dropping {
    fn plan(place: &Place, choice: &Choice) -> Result<Dropping> {
        let (ids, unlisted) = Backup::listed_and_dropped(place)?;
        let (dropped, kept) = match choice {
            Choice::AllButTheLatest(count) => {
                let (dropped, kept) = ids.split_at(ids.len().saturating_sub(*count));
                (dropped.to_vec(), kept.to_vec())
            }
            Choice::These(named) => {
                for id in named {
                    ensure!(ids.contains(id), "{place} has no backup `{id}`, so nothing was dropped");
                }
                ids.into_iter().partition(|id| named.contains(id))
            }
        };
        let mut dropping = Dropping { kept, dropped, unlisted, folders: BTreeSet::new(), unneeded: BTreeMap::new() };
        dropping
            .find_unneeded(place, choice)
            .and_then(|()| dropping.check_latest(place))
            .context("nothing was dropped")?;
        Ok(dropping)
    }

    fn find_unneeded(&mut self, place: &Place, choice: &Choice) -> Result<()> {
        let (mut needed, mut owners, are_named) = (Names::new(), BTreeMap::new(), matches!(choice, Choice::These(_)));
        for id in self.dropped.iter().chain(&self.kept) {
            let is_kept = self.kept.binary_search(id).is_ok();
            let backup = match Backup::read(place, id)? {
                Err(_) if are_named && !is_kept => continue,
                read => read.with_context(|| format!("if `{id}` is of no use, drop that first, with --drop"))?,
            };
            needed.extend(backup.files().filter(|_| is_kept).map(|file| file.stem()));
            self.folders.extend(backup.map.nodes.iter().filter(|it| it.has_disk()).map(|it| folder_of(&it.name)));
            owners.insert(backup.owner(), id);
        }
        let owners = Vec::from_iter(owners.iter().map(|(owner, id)| format!("`{id}` is of {owner}")));
        ensure!(
            are_named || owners.len() == 1,
            "{place} has the backups of several clusters: {}. Give each a place of its own, and drop the others' with --drop",
            owners.join(", and ")
        );
        for folder in &self.folders {
            for (name, object) in place.list(folder)? {
                if let Some(stem) =
                    stem_of(&name).map(|stem| format!("{folder}/{stem}")).filter(|it| !needed.contains(it))
                {
                    self.unneeded.entry(stem).or_default().push((format!("{folder}/{name}"), object.size));
                }
            }
        }
        Ok(())
    }

    fn latest(&self) -> Result<&String> {
        self.kept.last().context("that would leave no backup")
    }

    fn check_latest(&self, place: &Place) -> Result<()> {
        let id = self.latest()?;
        let latest = Backup::load(place, Some(id))?;
        ensure!(latest.has_all_files(place)?, "the latest to stay, `{id}`, lacks some of its files");
        if !self.dropped.is_empty() {
            let (damaged, faults): (Names, Vec<_>) = verify(place, &latest)?.into_iter().unzip();
            if !damaged.is_empty() {
                let noted = Note::Damaged.write(place, &damaged);
                let advice = noted.map_or(IF_UNSOUND, |_| "The next backup copies those files again");
                bail!("the latest to stay, `{id}`, is not sound: {}. {advice}", faults.join("; "));
            }
        }
        Ok(())
    }

    /// Dooms all that is to go, spares whatever a backup has come to need since the plan was made, and unlists the backups.
    fn announce(&mut self, place: &Place) -> Result<()> {
        let doomed = Names::from_iter(self.dropped.iter().map(|id| name_of(id)).chain(self.unneeded.keys().cloned()));
        if doomed.is_empty() {
            return Ok(());
        }
        let note = Note::Doomed.write(place, &doomed).context(IF_FULL)?;
        // A backup deletes its note once it has written its manifest, so they are read in this order.
        let (mut needed, ids, latest) = (Note::Needed.read_all(place)?, Backup::ids(place)?, self.latest()?);
        if !ids.contains(latest) || Note::Doomed.read_all(place)?.contains(&name_of(latest)) {
            place.delete(&note)?;
            bail!("nothing was dropped, since another command has begun to drop `{latest}`. Take a new backup first");
        }
        for id in ids.iter().filter(|id| self.kept.binary_search(id).or(self.dropped.binary_search(id)).is_err()) {
            needed.extend(Backup::load(place, Some(id))?.files().map(|file| file.stem()));
        }
        self.unneeded.retain(|stem, _| !needed.contains(stem));
        self.dropped.iter().try_for_each(|id| Note::write_dropped(place, id))
    }

    fn carry_out(self, place: &Place) -> Result<(Vec<String>, u64)> {
        self.dropped.iter().chain(&self.unlisted).try_for_each(|id| place.delete(&name_of(id)))?;
        place.folder_of(BACKUPS).iter().try_for_each(|folder| fs::File::open(folder)?.sync_all())?;
        let pieces = Vec::from_iter(self.unneeded.values().flatten());
        in_parallel(pieces.clone(), place.at_once, |(name, _)| place.delete(name))?;
        self.folders.iter().try_for_each(|folder| delete_drafts(place, folder))?;
        Ok((self.dropped, pieces.iter().map(|(_, bytes)| bytes).sum()))
    }
}

/// In a folder, a command that is killed leaves the piece that it was writing as `NAME#N`, which no listing shows.
fn delete_drafts(place: &Place, folder: &str) -> std::io::Result<()> {
    let entries = place.folder_of(folder).into_iter().flat_map(fs::read_dir).flatten().flatten();
    let is_draft = |name: &str| {
        name.split_once('#').is_some_and(|(piece, n)| stem_of(piece).is_some() && n.parse::<u64>().is_ok())
    };
    entries
        .filter(|entry| entry.file_name().to_str().is_some_and(is_draft))
        .try_for_each(|it| fs::remove_file(it.path()))
}
