//! A stateful node's disk: the log, the anchor and the store, and the threads that write them.
//!
//! ```text
//! DIR/lock        held while the node runs
//! DIR/identity    whose data this is
//! DIR/log/        the batches since the last checkpoint
//! DIR/store/      the last checkpoint
//! DIR/damaged/    what was last set aside, for a post-mortem; it can be deleted
//! ```
//!
//! Damage never needs an operator. What cannot be trusted is dropped, the anchor shows the node that it has lost
//! something, and it catches up from its peers.

pub(crate) mod anchor;
mod blocks;
mod fetch;
mod folder;
pub(crate) mod log;
mod long_keys;
mod reaper;
mod store;
#[cfg(test)]
mod tests;
mod throttle;

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use anyhow::{Context, Result, bail, ensure};
use becalm_node::{Anchor, Checkpoint, Position, Recovered};

use crate::args::Args;
use crate::mailbox::{Mailbox, Report};
use crate::os;
use crate::place::Place;
use anchor::AnchorFile;
use fetch::Fetcher;
use folder::{Folder, Identity};
use log::Log;
pub use store::OPEN_TABLES;
use store::Tree;

const SEGMENT_BYTES: u64 = 16 << 20;

/// The queues have no limits of their own, because the node ignores the network when its disk falls far behind.
/// Sending to a thread that has gone is no error: it has reported why.
pub struct Disk {
    log: Sender<LogJob>,
    checkpoints: Sender<Checkpoint>,
    pub fetcher: Fetcher,
}

enum LogJob {
    Append(Anchor, Vec<u8>),
    Release(Position),
}

impl Disk {
    pub fn open(place: &Place, args: &Args, mailbox: &Mailbox) -> Result<(Disk, Recovered)> {
        let (Some(data), Some(anchor_path)) = (&args.data, &args.anchor) else {
            bail!("a node of the role `{}` needs --data and --anchor", place.node().role);
        };
        let outside = !std::path::absolute(anchor_path)?.starts_with(std::path::absolute(data)?);
        ensure!(outside, "the anchor must lie outside the data folder, or it would be rolled back with it");
        let identity = Identity { charter: place.charter.clone(), node: place.node().name.clone(), id: place.id };
        let folder = Folder::open(data, &identity)?;
        let (anchor_file, found) = AnchorFile::open(anchor_path, identity.digest(), args.restored)
            .with_context(|| format!("cannot use the anchor {}", anchor_path.display()))?;
        let (tree, log) = folder.recover(|path| {
            let tree = Tree::open(&path.join("store"), place.memory)?;
            found.iter().try_for_each(|found| found.patch.apply(&path.join("log")))?;
            let log = Log::recover(&path.join("log"), tree.position(), SEGMENT_BYTES)?;
            Ok((tree, log))
        })?;
        let (checkpoint, anchor) = (tree.position(), found.map(|found| found.anchor));
        tracing::info!(checkpoint, log = log.last(), ?anchor, "opened the data folder");

        let batches = log.replay(checkpoint).map({
            let folder = folder.clone();
            move |batch| batch.unwrap_or_else(|error| folder.start_over(&error))
        });
        let tree = Arc::new(tree);
        let fetcher = Fetcher::new(tree.clone(), mailbox.clone());
        let (store, checkpoints) = tree.start(folder, mailbox.clone())?;
        let (sender, jobs) = mpsc::channel();
        let mailbox = mailbox.clone();
        os::spawn("log", move || {
            os::schedule(os::Urgency::Prompt);
            if let Err(error) = write_log(log, anchor_file, &jobs, &mailbox) {
                report_failure("the log or the anchor", &error, &mailbox);
            }
        })?;
        let disk = Disk { log: sender, checkpoints, fetcher };
        Ok((disk, Recovered { store, checkpoint, batches: Box::new(batches), anchor }))
    }

    pub fn append(&self, anchor: Anchor, batch: Vec<u8>) {
        let _ = self.log.send(LogJob::Append(anchor, batch));
    }

    pub fn checkpoint(&self, checkpoint: Checkpoint) {
        let _ = self.checkpoints.send(checkpoint);
    }

    /// The store reaches `position`.
    pub fn release_log(&self, position: Position) {
        let _ = self.log.send(LogJob::Release(position));
    }
}

/// Commits whatever has come while the last sync was under way as one group.
fn write_log(mut log: Log, mut anchors: AnchorFile, jobs: &Receiver<LogJob>, mailbox: &Mailbox) -> io::Result<()> {
    while let Ok(first) = jobs.recv() {
        let mut latest = None;
        for job in std::iter::once(first).chain(jobs.try_iter()) {
            match job {
                LogJob::Append(anchor, batch) => {
                    log.append(anchor.position, &batch)?;
                    latest = Some(anchor);
                }
                LogJob::Release(position) => log.release(position)?,
            }
        }
        if let Some(anchor) = latest {
            anchors.commit(&mut log, anchor)?;
            mailbox.post(Report::Synced(anchor.position));
        }
    }
    Ok(())
}

/// A failed sync is never tried again: the system may have dropped the data, and would then report success.
fn report_failure(what: &str, error: &io::Error, mailbox: &Mailbox) {
    tracing::error!(%error, "cannot write {what}; this node acknowledges nothing until it is restarted on a working disk");
    mailbox.post(Report::DiskFailed);
}

fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Creates a folder and its parents, durably.
fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_folder(parent)?;
    std::fs::create_dir_all(&path)?;
    sync_folder(parent)
}

fn damage(what: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.into())
}

/// Whether an error says nothing against the data: the process is only short of something, or of the right to it.
/// Such a cause may strike every replica at once, so it must not be taken for damage.
fn is_shortage(error: &io::Error) -> bool {
    use libc::{EAGAIN, EDQUOT, EFBIG, EMFILE, ENFILE, ENOMEM, ENOSPC, EROFS};
    error.kind() == io::ErrorKind::PermissionDenied
        || matches!(error.raw_os_error(), Some(EAGAIN | EDQUOT | EFBIG | EMFILE | ENFILE | ENOMEM | ENOSPC | EROFS))
}
