//! A stateful node's disk: the write-ahead log, the anchor and the store, and the threads that look after them.
//!
//! ```text
//! DIR/prepared    made by `becalm prepare`; without it this is no data folder, and the node does not start
//! DIR/lock        held while the node runs
//! DIR/identity    whose data this is, and in which format
//! DIR/seed-share  this node's share of the cluster's seed
//! DIR/log/        the batches since the last checkpoint
//! DIR/store/      the last checkpoint
//! DIR/purged      dated to the last [purge], if the node makes any
//! DIR/images/     the [images](image) that this process has pinned
//! DIR/damaged/    what was set aside, in a numbered folder for each time
//! DIR/leftovers/  files that did not fit the rest of the data, and may be the only copy of something
//! ```
//!
//! | Trouble | What happens |
//! | --- | --- |
//! | Proven damage | What cannot be trusted is dropped, the anchor shows the node its loss, and it catches up from its peers |
//! | A full disk | Writers wait for space |
//! | Any other failed write | The node acknowledges nothing more. The data stays |
//! | A read that fails in scrubbing | The node goes on, and reports it until the read succeeds. The data stays |
//! | Any other failed read | The process ends. The data stays |

pub mod activation;
mod adoption;
pub mod anchor;
mod aside;
mod blocks;
pub mod chain;
mod cluster_identity;
mod contents;
#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod crashes;
mod data_block;
pub mod errors;
mod fetch;
mod files;
mod filter;
mod folder;
#[cfg(test)]
mod folder_tests;
mod format;
mod gate;
#[cfg(test)]
mod history_tests;
mod identity;
pub mod image;
pub mod json_file;
#[cfg(test)]
mod leftover_tests;
mod leftovers;
pub mod log;
mod long_keys;
pub mod mailbox;
mod manifest;
mod memory_anchor;
mod metrics;
pub mod migrate;
mod origin;
mod overdue;
pub mod pairings;
mod preload;
mod purge;
mod reaper;
mod scrub;
mod segment;
mod space;
mod store;
mod sums;
mod table_reader;
#[cfg(test)]
mod tests;
mod throttle;
mod write_stamp;
mod writers;

use std::cell::RefCell;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use becalm_cluster::guards::Memory;
use becalm_cluster::{Cluster, Node, Storage};
use becalm_node::{Anchor, Incarnation, Input, NodeId, Position, Recovered, Status, Store};

use crate::mailbox::{Mailbox, Report};
pub use adoption::adopt_anchor;
use anchor::AnchorFile;
use becalm_net::os::{self, Ending, Urgency};
use chain::{Chain, Mark};
pub use cluster_identity::ClusterIdentity;
use errors::{damage, is_damage, is_full};
use fetch::Fetcher;
use folder::Folder;
pub use folder::{may_hide_a_rollback, outdate};
use identity::Identity;
use image::Share;
use leftovers::Leftovers;
pub use leftovers::folders_with_other_data;
use log::Log;
use metrics::Metrics;
use origin::Origin;
use scrub::Suspects;
pub use store::OPEN_TABLES;
use store::Tree;
pub use write_stamp::WriteStamp;
use writers::{Changes, LogJob};

const SEGMENT_BYTES: u64 = 16 << 20;

/// The queues have no limits of their own, because the node ignores the network when its disk falls far behind.
/// Sending to a thread that has gone is no error: it has reported why.
pub struct Disk {
    shared: Arc<DiskState>,
    log: Sender<LogJob>,
    images: Sender<image::Job>,
    pub fetcher: Fetcher,
    /// Dropping these ends the threads that watch the free space and scrub.
    _open: [Sender<()>; 2],
}

/// What the disk's threads tell the node's.
#[derive(Debug, PartialEq)]
pub enum DiskEvent {
    Synced(Position),
    /// The store now reaches this position.
    Checkpointed(Position),
    Space {
        low: bool,
    },
    /// Whether the scrubber knows of a part of the store that it cannot read.
    Unreadable(bool),
    /// A [purge] begins, and needs a checkpoint.
    Purge,
    /// The log has been in use for so long that it may have rotted, so a checkpoint and a new segment are to replace it.
    LogIsOld,
    Failed,
    Damaged(String),
}

/// The node that opens a disk.
pub struct Owner<'a> {
    pub cluster: &'a Cluster,
    pub cluster_identity: ClusterIdentity,
    pub node: &'a Node,
    pub id: NodeId,
    pub storage: Storage,
    pub share: Share,
    pub memory: usize,
    /// The most that the node logs between two checkpoints.
    pub log_bytes: usize,
    /// Whether anything in the program expires.
    pub has_lifetimes: bool,
    /// How soon erased bytes must leave the files, if the node can have any.
    pub erased_within: Option<Duration>,
}

#[derive(Clone)]
pub(crate) struct Options {
    storage: Storage,
    identity: Identity,
    share: Share,
    memory: usize,
    log_bytes: u64,
    /// How many of the process's files the store may keep open.
    open_tables: usize,
    nodes_on_disk: u64,
    /// Whether anything in the program expires.
    has_lifetimes: bool,
    /// How soon erased bytes must leave the files, if the node can have any.
    erased_within: Option<Duration>,
    /// The size of a log segment. Tests change this field and those below it, so that rare paths run.
    segment_bytes: u64,
    /// Whether a copy of an anchor counts as blank. Tests of crashes make what a disk would hold by copying files.
    detects_copies: bool,
    /// How often the free space is measured, and a write that found none is tried again.
    look_every: Duration,
    /// The time between the scrubber's reads.
    scrub_every: Duration,
    /// How often the log is replaced, which takes the place of scrubbing it.
    renew_log_every: Duration,
    end: fn(Ending) -> !,
}

/// The state that all of the disk's threads share.
struct DiskState {
    options: Options,
    folder: Folder,
    tree: Arc<Tree>,
    mailbox: Mailbox,
    metrics: Metrics,
    waiting: space::Waiting,
    /// What the node was last told of the free space.
    is_low: AtomicBool,
    /// Whether an image is pinned that may be extended, as an agent's may and a backup's may not.
    is_being_copied: AtomicBool,
    /// See [`Disk::keep_images_despite_low_space`].
    keeps_images: AtomicBool,
    /// What the node last said in [`Disk::allow_deletion`].
    dispensable: Mutex<Option<Incarnation>>,
    /// What it last said in [`Disk::allow_deletion_of_leftovers`].
    dispensable_leftovers: Mutex<Option<u64>>,
    /// What it last said in [`Disk::allow_deletion_to_erase`].
    deletes_to_erase: AtomicBool,
    /// The way to tell a purge where the log was cut for it.
    cut: Mutex<Option<Sender<Position>>>,
    /// The first position that the log's files could have when some were last released.
    first_in_log: AtomicU64,
    ages: Mutex<overdue::Ages>,
}

impl Disk {
    pub fn open(owner: Owner, open_tables: usize, mailbox: &Mailbox) -> Result<(Disk, Recovered)> {
        let options = Options {
            storage: owner.storage,
            identity: Identity {
                cluster_identity: owner.cluster_identity,
                node: owner.node.name.clone(),
                id: owner.id,
            },
            share: owner.share,
            memory: owner.memory,
            log_bytes: owner.log_bytes as u64,
            open_tables,
            nodes_on_disk: space::nodes_on_disk(owner.cluster, owner.node),
            has_lifetimes: owner.has_lifetimes,
            erased_within: owner.erased_within,
            segment_bytes: SEGMENT_BYTES,
            detects_copies: true,
            look_every: Duration::from_millis(250),
            scrub_every: Duration::from_millis(250),
            renew_log_every: Duration::from_secs(3600),
            end: os::end,
        };
        Disk::start(&options, mailbox)
    }

    /// Waits for free space, if there is too little even to start.
    fn start(options: &Options, mailbox: &Mailbox) -> Result<(Disk, Recovered)> {
        os::create_private_files();
        let mut has_warned = false;
        loop {
            match Disk::recover(options, mailbox) {
                Err(error) if error.downcast_ref().is_some_and(is_full) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!("{error:#}; waiting for space");
                    }
                    std::thread::sleep(options.look_every);
                }
                other => return other,
            }
        }
    }

    fn recover(options: &Options, mailbox: &Mailbox) -> Result<(Disk, Recovered)> {
        // Both are looked for before either is touched.
        options.storage.check()?;
        let here = options.detects_copies.then(|| Origin::of(&options.storage.anchor)).transpose()?;
        let folder = Folder::open(&options.storage.data, &options.identity, here.as_ref())?;
        let segments = files::paths_in(&options.storage.data.join("log")).unwrap_or_default();
        segments.iter().chain([&options.storage.anchor]).for_each(|file| blocks::await_writes(file));
        image::delete_all(&options.storage.data);
        let owner = folder.owner();
        let (anchors, found) =
            AnchorFile::open_as(&options.storage.anchor, [options.identity.anchor_seed(), owner], here)
                .with_context(|| format!("cannot use the anchor {}", options.storage.anchor.display()))?;
        let (tree, mut log) = folder.recover(found.as_ref(), |path| {
            let tree = Tree::open_within(&path.join("store"), options.memory, options.open_tables)?;
            format::check_store(&tree)?;
            let checkpoint = Mark::of_store(&tree, owner)?;
            found.iter().try_for_each(|found| found.patch.apply(&path.join("log")))?;
            let mut chain = Chain::follow(&path.join("log"), checkpoint)?;
            Leftovers::of(path).settle(&mut chain, found.as_ref())?;
            Ok((tree, Log::resume(&path.join("log"), chain, options.segment_bytes)?))
        })?;
        log.keep_spare(options.log_bytes);
        let (checkpoint, anchor) = (tree.position(), found.map(|found| found.anchor_for(&log, tree.position())));
        tracing::info!(%checkpoint, log = %log.last(), ?anchor, "opened the data folder");

        let (options, tree, mailbox) = (options.clone(), Arc::new(tree), mailbox.clone());
        let (metrics, waiting, is_low, dispensable, cut) = Default::default();
        let shared = Arc::new(DiskState {
            options,
            folder,
            tree,
            mailbox,
            metrics,
            waiting,
            is_low,
            dispensable,
            dispensable_leftovers: Mutex::default(),
            deletes_to_erase: AtomicBool::default(),
            cut,
            is_being_copied: AtomicBool::default(),
            keeps_images: AtomicBool::default(),
            first_in_log: AtomicU64::default(),
            ages: Mutex::default(),
        });
        shared.ages().within = shared.options.erased_within.unwrap_or(Duration::MAX);
        let batches = log.replay(checkpoint).map({
            let shared = shared.clone();
            move |batch| batch.and_then(migrate::untag).unwrap_or_else(|error| shared.give_up(&error))
        });
        let (store, batches) = (Box::new(Reader(shared.clone(), RefCell::default())), Box::new(batches));
        let recovered = Recovered { store, checkpoint, batches, anchor, continuity: anchors.continuity };
        Ok((Disk::with_threads(shared, log, anchors)?, recovered))
    }

    fn with_threads(shared: Arc<DiskState>, log: Log, anchors: AnchorFile) -> io::Result<Disk> {
        let suspects = Suspects::load(&shared.options.storage.data.join("store"))?;
        if suspects.any() {
            shared.post(DiskEvent::Unreadable(true));
        }
        let (sender, jobs) = mpsc::channel();
        let (checkpoints, changes) = mpsc::channel();
        let (images, image_jobs) = mpsc::channel();
        let (wake, wakeups) = mpsc::sync_channel(1);
        let ((watching, unwatched), (scrubbing, unscrubbed)) = (mpsc::channel(), mpsc::channel());
        shared.spawn("log", Urgency::Prompt, move |it| it.conclude(it.write_log(log, anchors, &jobs, &checkpoints)))?;
        shared.spawn("checkpoint", Urgency::Prompt, move |it| it.conclude(it.write_checkpoints(changes, &wake)))?;
        shared.spawn("compact", Urgency::Background, move |it| it.conclude(it.compact(&wakeups)))?;
        shared.spawn("space", Urgency::Prompt, move |it| it.monitor_space(&unwatched))?;
        shared.spawn("scrub", Urgency::Background, move |it| it.scrub(suspects, &unscrubbed))?;
        shared.spawn("image", Urgency::Prompt, move |it| it.write_images(&image_jobs))?;
        let fetcher = Fetcher::new(shared.clone());
        Ok(Disk { shared, log: sender, images, fetcher, _open: [watching, scrubbing] })
    }

    /// The clauses of the data folder, and the way to save others.
    pub fn clauses(&self) -> (becalm_cluster::Clauses, crate::activation::Save) {
        let shared = self.shared.clone();
        (self.shared.folder.label().clauses().clone(), Box::new(move |clauses| shared.folder.save_clauses(clauses)))
    }

    pub fn guards(&self) -> Memory {
        self.shared.folder.label().promised
    }

    pub fn save_guards(&self, memory: &Memory) -> std::io::Result<()> {
        self.shared.folder.save_guards(memory)
    }

    /// Sets how soon erased bytes must leave the files.
    pub fn purge_within(&self, within: Duration) {
        self.shared.ages().within = within;
    }

    /// Makes commits cheaper, and the process slower to die. See [`AnchorFile::writes_jointly`].
    pub fn write_jointly(&self) {
        let _ = self.log.send(LogJob::WriteJointly);
    }

    /// Appends these batches to the log, and syncs them together.
    pub fn append(&self, batches: Vec<(Anchor, Vec<u8>)>) {
        let _ = self.log.send(LogJob::Append(batches));
    }

    pub fn checkpoint(&self, checkpoint: impl Changes) {
        let _ = self.log.send(LogJob::Checkpoint(Box::new(checkpoint)));
    }

    /// Says which incarnation's data may be deleted to make room, if it was set aside. This holds until the next call.
    pub fn allow_deletion(&self, incarnation: Option<Incarnation>) {
        *self.shared.dispensable.lock().expect("no holder panics") = incarnation;
    }

    /// Says which founding the recovered data is of, if any. The node must not have been given any input yet.
    pub fn label_leftovers(&self, founding: Option<u64>) -> io::Result<()> {
        self.shared.retry_while_full(|| Leftovers::of(&self.shared.options.storage.data).label(founding))
    }

    /// Says which founding's leftovers may be deleted to make room. This holds until the next call.
    pub fn allow_deletion_of_leftovers(&self, founding: Option<u64>) {
        *self.shared.dispensable_leftovers.lock().expect("no holder panics") = founding;
    }

    /// Says whether the node has caught up, if it can have erased keys. Only then does what it allows go although there is room.
    /// Until then, that may have one of only two copies of a write.
    pub fn allow_deletion_to_erase(&self, has_caught_up: impl FnOnce() -> bool) {
        self.shared.deletes_to_erase.store(self.shared.options.erased_within.is_some() && has_caught_up(), Relaxed);
    }

    /// Acts on an event from one of the disk's threads, and translates it into an input for the node.
    pub fn handle_event(&self, event: DiskEvent) -> Input<'static> {
        match event {
            DiskEvent::Synced(position) => Input::Synced(position),
            DiskEvent::Checkpointed(position) => {
                let _ = self.log.send(LogJob::Release(position));
                Input::Checkpointed
            }
            DiskEvent::Purge => {
                let cut = self.shared.cut.lock().expect("no holder panics").take();
                let _ = self.log.send(LogJob::Cut(cut.expect("the purge has left it")));
                Input::Checkpoint
            }
            DiskEvent::LogIsOld => {
                let _ = self.log.send(LogJob::Cut(mpsc::channel().0));
                Input::Checkpoint
            }
            DiskEvent::Space { low } => Input::DiskSpace { low },
            DiskEvent::Unreadable(is_unreadable) => Input::DiskUnreadable(is_unreadable),
            DiskEvent::Failed => Input::DiskFailed,
            DiskEvent::Damaged(what) => self.shared.give_up(&damage(what)),
        }
    }

    pub fn add_metrics(&self, status: &mut Status) {
        self.shared.metrics.add_to(status);
        // An erased answer may have waited a quarter of the time for its deletion.
        let (ages, data) = (self.shared.ages(), self.data_folder());
        status.overdue_copies.extend(ages.older_than(3, data));
        let is_late = !status.overdue_copies.is_empty() || !ages.older_than(2, data).is_empty();
        status.gauges.push(("disk_purge_late".into(), is_late.into()));
    }
}

impl DiskState {
    fn spawn(
        self: &Arc<Self>,
        name: &str,
        urgency: Urgency,
        work: impl FnOnce(&Self) + Send + 'static,
    ) -> io::Result<()> {
        let shared = self.clone();
        os::spawn(name, move || {
            os::schedule(urgency);
            work(&shared);
        })
    }

    fn post(&self, event: DiskEvent) {
        self.mailbox.post(Report::Disk(event));
    }

    /// Says why a thread that writes has stopped.
    fn conclude(&self, outcome: io::Result<()>) {
        match outcome {
            Ok(()) => {}
            Err(error) if is_damage(&error) => self.post(DiskEvent::Damaged(error.to_string())),
            Err(error) => {
                let consequence = "this node acknowledges nothing until it is restarted on a working disk";
                tracing::error!(%error, thread = std::thread::current().name(), "cannot write; {consequence}");
                self.post(DiskEvent::Failed);
            }
        }
    }

    /// Ends the process because data cannot be read while the node runs. If the data is damaged, the next start sets it
    /// aside.
    fn give_up(&self, error: &io::Error) -> ! {
        tracing::error!(%error, folder = %self.options.storage.data.display(), "cannot read the data folder");
        let starts_over = is_damage(error) && self.folder.quarantine().is_ok();
        (self.options.end)(if starts_over { Ending::Restart } else { Ending::Fail })
    }
}

/// The node's side of the store, with the buffer into which it probes.
struct Reader(Arc<DiskState>, RefCell<Vec<u8>>);

impl Store for Reader {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let DiskState { tree, metrics, .. } = &*self.0;
        let value = tree.get(key).unwrap_or_else(|error| self.0.give_up(&error));
        metrics.store_hits.fetch_add(value.is_some().into(), Relaxed);
        value
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.tree.scan(from, to, visit).unwrap_or_else(|error| self.0.give_up(&error))
    }

    fn scan_with_deleted(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.tree.scan_with_deleted(from, to, visit).unwrap_or_else(|error| self.0.give_up(&error))
    }

    fn scan_since(&self, since: Position, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.tree.scan_since(since, from, to, visit).unwrap_or_else(|error| self.0.give_up(&error))
    }

    fn probe(&self, keys: &[&[u8]], reads_ahead: bool, visit: &mut dyn FnMut(usize, Option<&[u8]>)) {
        let mut hits = 0;
        self.0.tree.probe(keys, reads_ahead, &mut self.1.borrow_mut(), &mut |at, value| {
            hits += u64::from(value.is_some_and(|it| !it.is_empty()));
            visit(at, value)
        });
        self.0.metrics.store_hits.fetch_add(hits, Relaxed);
    }

    fn is_cold(&self, from: &[u8], to: &[u8]) -> bool {
        self.0.tree.is_cold(from, to)
    }

    fn index_bytes(&self) -> usize {
        self.0.tree.index_bytes()
    }
}
