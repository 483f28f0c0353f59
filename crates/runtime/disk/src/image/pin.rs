//! Pinning an image on a running node, in a folder of its own under `DIR/images`.
//!
//! A request passes through three threads. The log's syncs what came before it, and leases the log. The checkpoints' holds
//! the tables. The images' own links those, and copies the log, so neither of the others waits for that.
//!
//! An image can be pinned again, so it never outranks the node's own data. It is not synced, a failure to write it fails
//! only the request, and it is deleted at the next start, and when space is low unless the node has retired.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use becalm_node::{DISK, Position};
use lsm_tree::Table;

use super::super::chain::Mark;
use super::super::errors::of_reading;
use super::super::files::{paths_in, unless_missing};
use super::super::log::{Lease, Log};
use super::super::overdue::Purging;
use super::super::segment::Segment;
use super::super::store::Tree;
use super::super::writers::{LogJob, StoreJob};
use super::super::{Disk, DiskState, manifest, scrub, sums};
use super::log_copy::Cursor;
use super::manifest::{ImageFile, LOG, Manifest, Name, TABLES};
use super::{Image, MANIFEST_FILE};
use crate::pairings;
use becalm_net::os;

const IMAGES: &str = "images";
const DISK_FAILED: &str = "cannot pin an image: the node's disk has failed";

/// An image that its node keeps until this is dropped.
pub struct Pinned {
    image: Image,
    id: u64,
    jobs: Sender<Job>,
}

/// An image that has been asked for.
pub struct Pending(Receiver<io::Result<Pinned>>);

pub struct Request {
    position: Position,
    /// The pinned image that this one goes on from.
    base: Option<u64>,
    may_be_extended: bool,
    /// This is from before the tables are chosen, so a purge that ends meanwhile cannot make them seem younger.
    purging: Option<Purging>,
    reply: Sender<io::Result<Pinned>>,
    jobs: Sender<Job>,
}

/// A request whose batches are durable, and in these segments.
pub struct Leased {
    request: Request,
    lease: Lease,
    segments: Vec<Segment>,
}

pub enum Job {
    Write(Box<Leased>, Start),
    Release(u64),
}

/// What a new image begins with.
pub enum Start {
    Checkpoint(Mark, manifest::Manifest, Vec<Vec<Table>>),
    Image(u64),
}

/// What the images' thread keeps of one that is pinned.
struct Kept {
    image: Image,
    cursor: Cursor,
    /// Keeps the batches after the image, for its tail.
    lease: Option<Lease>,
}

impl Disk {
    /// Pins an image up to `position`. That batch must have been appended, and no later checkpoint asked for.
    pub fn pin(&self, position: Position) -> Pending {
        self.request(position, None, true)
    }

    /// Pins one that will never be extended, and so keeps none of the log that follows it.
    pub fn pin_final(&self, position: Position) -> Pending {
        self.request(position, None, false)
    }

    /// Pins an image that has the files of `base`, and the log's tail up to `position`. This waits for no checkpoint, and
    /// fails if the log has since gone on for too long.
    pub fn extend(&self, base: &Pinned, position: Position) -> Pending {
        self.request(position, Some(base.id), true)
    }

    /// From now on images are pinned and kept however low space is. This is for a node that has retired. It needs no room for
    /// more writes, and its keys are not served until its heirs have been made from an image.
    pub fn keep_images_despite_low_space(&self) {
        self.shared.keeps_images.store(true, Relaxed);
    }

    /// See [`Standing::image_is_stale`](becalm_cluster::Standing::image_is_stale).
    pub fn has_stale_images(&self) -> bool {
        self.shared.options.erased_within.is_some() && self.shared.ages().are_images_stale()
    }

    pub fn data_folder(&self) -> &Path {
        &self.shared.options.storage.data
    }

    fn request(&self, position: Position, base: Option<u64>, may_be_extended: bool) -> Pending {
        let (reply, pending) = mpsc::channel();
        let (purging, jobs) = (self.shared.ages().purging(), self.images.clone());
        _ = self.log.send(LogJob::Image(Request { position, base, may_be_extended, purging, reply, jobs }));
        Pending(pending)
    }
}

impl Pending {
    /// The outcome, if there is one yet.
    pub fn poll(&self) -> Option<io::Result<Pinned>> {
        match self.0.try_recv() {
            Err(mpsc::TryRecvError::Disconnected) => Some(Err(io::Error::other(DISK_FAILED))),
            outcome => outcome.ok(),
        }
    }

    /// The node's own thread must not call this.
    pub fn wait(self) -> io::Result<Pinned> {
        self.0.recv().unwrap_or_else(|_| Err(io::Error::other(DISK_FAILED)))
    }
}

impl Pinned {
    pub fn folder(&self) -> &Path {
        &self.image.folder
    }
}

impl std::ops::Deref for Pinned {
    type Target = Image;

    fn deref(&self) -> &Image {
        &self.image
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        _ = self.jobs.send(Job::Release(self.id));
    }
}

impl Request {
    fn refuse(self, error: &io::Error) {
        let what = format!("cannot pin an image up to position {}: {error}", self.position);
        _ = self.reply.send(Err(io::Error::new(error.kind(), what)));
    }
}

impl Leased {
    fn hand_over(self, start: Start) {
        _ = self.request.jobs.clone().send(Job::Write(Box::new(self), start));
    }
}

/// The step on the log's thread. All that has been appended must be durable.
pub fn lease(request: Request, log: &mut Log, store: &Sender<StoreJob>) {
    if request.position > log.last() {
        return request.refuse(&io::Error::new(ErrorKind::InvalidInput, format!("the log ends at {}", log.last())));
    }
    let (base, (lease, segments)) = (request.base, log.lease());
    let leased = Leased { request, lease, segments };
    match base {
        Some(id) => leased.hand_over(Start::Image(id)),
        None => _ = store.send(StoreJob::Image(leased)),
    }
}

/// The step on the checkpoints' thread, so that no checkpoint comes between the mark and the tables.
pub fn take_tables(leased: Leased, tree: &Tree, owner: u64) {
    match Mark::of_store(tree, owner).and_then(|mark| Ok((mark, tree.snapshot()?))) {
        Ok((mark, (manifest, runs))) => leased.hand_over(Start::Checkpoint(mark, manifest, runs)),
        Err(error) => leased.request.refuse(&error),
    }
}

/// Deletes what earlier processes pinned. Whatever stays is in nobody's way, since no name is used twice.
pub fn delete_all(data: &Path) {
    if let Err(error) = unless_missing(fs::remove_dir_all(data.join(IMAGES))) {
        tracing::warn!(%error, "cannot delete the images that an earlier process pinned");
    }
}

impl DiskState {
    /// Writes and deletes images, until the disk is closed and every image released.
    pub(crate) fn write_images(&self, jobs: &Receiver<Job>) {
        let (mut pinned, run) = (BTreeMap::new(), os::random());
        loop {
            match jobs.recv_timeout(if pinned.is_empty() { Duration::MAX } else { self.options.look_every }) {
                Ok(Job::Write(leased, start)) => self.answer(*leased, start, run, &mut pinned),
                Ok(Job::Release(id)) => pinned.remove(&id).into_iter().for_each(|_| self.delete_image(id, true)),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if self.check_room().is_err() && !pinned.is_empty() {
                tracing::warn!(images = pinned.len(), "deleting the pinned images to make room");
                std::mem::take(&mut pinned).into_keys().for_each(|id| self.delete_image(id, false));
            }
            self.count_images(&pinned);
            let mut ages = self.ages();
            ages.images = (!pinned.is_empty()).then(|| ages.images.unwrap_or_default());
        }
    }

    fn count_images(&self, pinned: &BTreeMap<u64, Kept>) {
        self.metrics.images.store(pinned.len() as u64, Relaxed);
        self.is_being_copied.store(pinned.values().any(|kept| kept.lease.is_some()), Relaxed);
    }

    fn answer(&self, leased: Leased, start: Start, run: u64, pinned: &mut BTreeMap<u64, Kept>) {
        let (Leased { request, lease, segments }, id) = (leased, os::random());
        let folder = self.image_folder(id);
        let written = self.begin_image(&folder, start, run, request.purging, pinned);
        match written.and_then(|(image, cursor)| self.finish_image(image, cursor, request.position, &segments, lease)) {
            Ok(mut kept) => {
                kept.lease.take_if(|_| !request.may_be_extended);
                let image = kept.image.clone();
                pinned.insert(id, kept);
                self.count_images(pinned);
                _ = request.reply.send(Ok(Pinned { image, id, jobs: request.jobs }));
            }
            Err(error) => {
                self.delete_image(id, false);
                request.refuse(&error);
            }
        }
    }

    /// Makes the folder, and links into it the files that are there already.
    fn begin_image(
        &self,
        folder: &Path,
        start: Start,
        run: u64,
        purging: Option<Purging>,
        pinned: &BTreeMap<u64, Kept>,
    ) -> io::Result<(Image, Cursor)> {
        self.check_room()?;
        [TABLES, LOG].iter().try_for_each(|part| fs::create_dir_all(folder.join(part)))?;
        let (manifest, cursor) = match start {
            Start::Image(base) => {
                let deleted =
                    || io::Error::new(ErrorKind::NotFound, "the image that it extends was deleted; pin a new one");
                let Kept { image, cursor, .. } = pinned.get(&base).ok_or_else(deleted)?;
                image.manifest.files().try_for_each(|it| fs::hard_link(it.path(&image.folder), it.path(folder)))?;
                (Manifest { label: self.folder.label(), ..image.manifest.clone() }, *cursor)
            }
            Start::Checkpoint(mark, store, runs) => {
                let link = |run: &Vec<Table>| run.iter().map(|table| self.link_table(table, folder)).collect();
                let manifest = Manifest {
                    format: DISK,
                    label: self.folder.label(),
                    share: self.options.share.clone(),
                    run,
                    purging,
                    checkpoint: mark.position,
                    position: mark.position,
                    store: (store.version, store.bytes),
                    runs: runs.iter().map(link).collect::<io::Result<_>>()?,
                    log: Vec::new(),
                    pairings: unless_missing(fs::read(self.options.storage.data.join(pairings::FILE)))?,
                    lifetimes: None,
                };
                (manifest, Cursor::at(mark))
            }
        };
        Ok((Image { folder: folder.into(), manifest }, cursor))
    }

    /// The table's sum is the one that was taken when it was written, so a receiver finds any rot since then.
    fn link_table(&self, table: &Table, folder: &Path) -> io::Result<ImageFile> {
        let name = Name::Table(table.id());
        fs::hard_link(&*table.path, name.path(folder))?;
        let take_sum = || scrub::check_blocks(table).map_err(of_reading).and_then(|()| sums::of_file(&table.path));
        let sum = self.tree.sums.get(table.id()).map_or_else(take_sum, Ok)?;
        Ok(ImageFile { name, bytes: fs::metadata(&*table.path)?.len(), sum })
    }

    /// Copies the log up to `position`, and writes the manifest.
    fn finish_image(
        &self,
        mut image: Image,
        mut cursor: Cursor,
        position: Position,
        segments: &[Segment],
        lease: Lease,
    ) -> io::Result<Kept> {
        if position < cursor.end.position {
            return Err(io::Error::new(ErrorKind::InvalidInput, format!("it would begin at {}", cursor.end.position)));
        }
        let log = self.options.storage.data.join("log");
        while cursor.end.position < position {
            self.check_room()?;
            image.manifest.log.push(cursor.copy(&log, segments, position, &image.folder)?);
            lease.advance_to(cursor.end.position);
        }
        lease.advance_to(position);
        image.manifest.position = position;
        fs::write(image.folder.join(MANIFEST_FILE), image.manifest.encode())?;
        Ok(Kept { image, cursor, lease: Some(lease) })
    }

    fn check_room(&self) -> io::Result<()> {
        match self.is_low.load(Relaxed) && !self.keeps_images.load(Relaxed) {
            true => Err(io::Error::new(ErrorKind::StorageFull, "the disk is nearly full")),
            false => Ok(()),
        }
    }

    /// If `in_steps`, the files that only this image keeps give their space back a little at a time.
    fn delete_image(&self, id: u64, in_steps: bool) {
        let folder = self.image_folder(id);
        let files = [TABLES, LOG].into_iter().flat_map(|part| paths_in(&folder.join(part)).unwrap_or_default());
        let own = files.filter(|path| in_steps && fs::metadata(path).is_ok_and(|it| it.nlink() == 1));
        own.for_each(|path| self.tree.reaper.adopt(&path));
        if let Err(error) = unless_missing(fs::remove_dir_all(&folder)) {
            tracing::warn!(%error, folder = %folder.display(), "cannot delete an image, which stays until the next start");
        }
    }

    fn image_folder(&self, id: u64) -> PathBuf {
        self.options.storage.data.join(IMAGES).join(format!("{id:016x}"))
    }
}
