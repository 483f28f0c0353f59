//! The data folder as a whole: its lock, whose it is, upgrading it, and starting it afresh.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result, bail};
use becalm_cluster::guards::Memory;
use becalm_cluster::{Clauses, LOCK_FILE};
use becalm_node::{DISK, Position};

use super::anchor::Found;
use super::aside::Aside;
use super::errors::{damage, is_damage};
use super::files::{make_private, paths_in, read_durably, sync, sync_parents, unless_missing};
use super::identity::{self, Identity, Label};
use super::manifest::UNLISTED;
use super::origin::Origin;
use super::segment::Segment;
use super::{image, memory_anchor, migrate};

/// The first format whose guards say which version has followed which, and so show a rollback.
const FIRST_WITH_SUCCESSORS: u32 = 24;
/// The first format that lists the versions which have served, and notes that it has upgraded earlier data.
const FIRST_WITH_A_LIST: u32 = 26;

/// Whether a data folder was last used by a release that kept no list of the versions which have served.
pub fn may_hide_a_rollback(path: &Path) -> bool {
    let found = fs::read(path.join("identity")).and_then(|bytes| Label::decode(&bytes));
    matches!(found, Ok(identity::Found::Label(label)) if label.format() < FIRST_WITH_A_LIST)
}

/// Makes a stopped replica's data count as old until its machine boots, even if its disk is reverted to the very moment when
/// it stopped. This is for one that must never run here again. It does nothing if the folder or the anchor has gone.
pub fn outdate(data: &Path, anchor: &Path) -> io::Result<()> {
    let found = fs::read(data.join("identity")).and_then(|bytes| Label::decode(&bytes));
    match (found, Origin::of(anchor)) {
        (Ok(identity::Found::Label(label)), Ok(origin)) => memory_anchor::outdate(label.owner(), &origin),
        _ => Ok(()),
    }
}

pub struct Folder {
    path: PathBuf,
    label: Mutex<Label>,
    pub aside: Aside,
    _lock: File,
}

impl Folder {
    /// Locks a folder that exists, refuses it if someone else has written to it, and upgrades it if its format is older.
    pub fn open(path: &Path, identity: &Identity, anchor: Option<&Origin>) -> Result<Folder> {
        let name = path.display();
        let open_lock = || File::options().write(true).create(true).truncate(false).open(path.join(LOCK_FILE));
        let lock = sync_parents(path).and_then(|()| make_private(path)).and_then(|()| open_lock());
        let lock = lock.with_context(|| format!("cannot use the data folder {name}"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("the data folder {name} is in use by another process"),
            other => other.with_context(|| format!("cannot lock the data folder {name}"))?,
        }
        if image::is_in(path).with_context(|| format!("cannot read the data folder {name}"))? {
            bail!("{name} holds an image that has not been installed, so it is no data folder. Nothing was changed");
        }
        let folder = Folder {
            path: path.into(),
            label: Mutex::new(identity.first_label()),
            aside: Aside::of(path),
            _lock: lock,
        };
        let label = match folder.read_label() {
            Err(error) if is_damage(&error) => return Ok(folder),
            found => match found.with_context(|| format!("cannot tell whose the data folder {name} is"))? {
                identity::Found::Label(label) => label,
                identity::Found::OtherRelease(objection) => bail!("the data folder {name} {objection}"),
            },
        };
        if let Some(objection) = identity.objection_to(&label) {
            if !folder.is_unused().with_context(|| format!("cannot read the data folder {name}"))? {
                bail!("the data folder {name} {objection}");
            }
            tracing::warn!(
                "the data folder {name} {objection}; but nothing was ever written to it, so it is now this node's"
            );
        } else {
            *folder.locked_label() = migrate::label(&label, &identity.cluster_identity.carried);
            if folder.label().encode() == label.encode() {
                return Ok(folder);
            }
            // An earlier release has not kept the memory anchor, which may be from an upgrade that was taken back. After
            // the rename, nothing would show that.
            if let Some(origin) = anchor.filter(|_| label.format() < DISK) {
                memory_anchor::delete(folder.owner(), origin);
            }
            // Every format since the oldest has only added to it, so this one rename is the whole upgrade.
            tracing::info!(from = label.format(), to = DISK, "upgrading the disk format of the data folder");
            if label.format() < FIRST_WITH_SUCCESSORS {
                folder.locked_label().promised.note_untraced_rollbacks();
            } else if label.format() < FIRST_WITH_A_LIST {
                folder.locked_label().promised.note_partly_traced_rollbacks();
            }
        }
        folder
            .replace_identity(&folder.locked_label())
            .with_context(|| format!("cannot use the data folder {name}"))?;
        Ok(folder)
    }

    pub fn label(&self) -> Label {
        self.locked_label().clone()
    }

    fn locked_label(&self) -> MutexGuard<'_, Label> {
        self.label.lock().expect("no holder panics")
    }

    pub fn save_clauses(&self, clauses: &Clauses) -> io::Result<()> {
        self.relabel(|label| *label = label.with_clauses(clauses))
    }

    pub fn save_guards(&self, memory: &Memory) -> io::Result<()> {
        if self.locked_label().promised != *memory {
            self.relabel(|label| label.promised = memory.clone())?;
            unless_missing(fs::remove_file(self.path.join(migrate::LIFETIMES_FILE)))?;
        }
        Ok(())
    }

    /// Changes the folder's label, unless it has been quarantined.
    fn relabel(&self, change: impl FnOnce(&mut Label)) -> io::Result<()> {
        let mut label = self.locked_label();
        fs::metadata(self.path.join("identity"))?;
        let mut next = label.clone();
        change(&mut next);
        self.replace_identity(&next).map(|()| *label = next)
    }

    /// See [`Label::owner`].
    pub fn owner(&self) -> u64 {
        self.locked_label().owner()
    }

    /// Whether the folder is as a first start leaves it, with no batch, no table, and nothing that was kept aside. A blank
    /// replica that was started with the wrong configuration leaves such a folder.
    fn is_unused(&self) -> io::Result<bool> {
        let store = self.path.join("store");
        for folder in [store.join("tables"), store.join(UNLISTED), self.path.join("leftovers")] {
            if !paths_in(&folder)?.is_empty() {
                return Ok(false);
            }
        }
        for path in paths_in(&self.path.join("log"))? {
            let segment = path.file_name().and_then(|name| Segment::parse(name.to_str()?));
            if segment.is_none_or(|it| it.first != Position(1)) || fs::metadata(path)?.len() > 0 {
                return Ok(false);
            }
        }
        Ok(!self.aside.exists())
    }

    /// The new identity is written beside the old one, so that a crash leaves one of them whole.
    fn replace_identity(&self, label: &Label) -> io::Result<()> {
        let draft = self.path.join("identity.new");
        fs::write(&draft, label.encode())?;
        sync(&draft)?;
        fs::rename(draft, self.path.join("identity"))?;
        sync(&self.path)
    }

    /// Opens what is in the folder; or, if that is missing or damaged, empties the folder and opens that.
    pub fn recover<T>(&self, anchor: Option<&Found>, open: impl Fn(&Path) -> io::Result<T>) -> Result<T> {
        // The sync is for the names in the folder, which `becalm prepare` or a killed process may have left unsynced.
        let open = || self.read_label().and_then(|_| sync(&self.path)).and_then(|()| open(&self.path));
        let opened = match open() {
            Err(error) if is_damage(&error) => self.empty(&error, anchor).and_then(|()| open()),
            other => other,
        };
        opened.with_context(|| format!("cannot open the data folder {}", self.path.display()))
    }

    fn read_label(&self) -> io::Result<identity::Found> {
        let bytes = unless_missing(read_durably(&self.path.join("identity")))?;
        Label::decode(&bytes.ok_or_else(|| damage("its identity is gone"))?)
    }

    /// Removes the folder's identity, so that what the folder holds is set aside at the next start.
    pub fn quarantine(&self) -> io::Result<()> {
        let _no_save_meanwhile = self.locked_label();
        unless_missing(fs::remove_file(self.path.join("identity")))?;
        sync(&self.path)
    }

    /// Empties the folder. The identity is removed first and written again last, so after a crash in between the next
    /// start does this again.
    fn empty(&self, reason: &io::Error, anchor: Option<&Found>) -> io::Result<()> {
        self.quarantine()?;
        self.aside.take_data(reason, anchor)?;
        fs::write(self.path.join("identity"), self.locked_label().encode())
    }
}
