//! The store: an `lsm-tree` with no journal and no memtable, since the node's log and cache already are those.
//!
//! A checkpoint is written straight out as sorted tables, and one change of the tree's manifest adds them all. Its
//! position is the sequence number of its entries, so the two cannot come apart.

use std::fs;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, Instant};

use becalm_node::{Checkpoint, Position, Store};
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::merge::Merger;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, InternalValue, SeqNo, Slice, Table, ValueType};
use xxhash_rust::xxh3::xxh3_128;

use super::fetch::Slowness;
use super::folder::Folder;
use super::reaper::Reaper;
use super::throttle::Throttle;
use super::{create_folder, damage, is_shortage, long_keys, report_failure, sync_folder};
use crate::mailbox::{Mailbox, Report};
use crate::os;

/// As large as those of a checkpoint, so that the second level has room for the whole of the first.
const TABLE_BYTES: u64 = 64 << 20;
/// How many tables pile up before they are merged into the next level.
const FIRST_LEVEL_TABLES: u8 = 8;
/// Checkpoints wait for compaction when this many have piled up.
const MAX_FIRST_LEVEL_RUNS: usize = 24;
/// Compaction's speed, in bytes a second, for each checkpoint that has piled up.
const RATE_PER_RUN: u64 = 16 << 20;
/// A checkpoint takes a third as long as it took to gather, up to this.
const LONGEST_CHECKPOINT: Duration = Duration::from_secs(3);
pub const OPEN_TABLES: usize = 2048;

pub struct Tree {
    tree: AnyTree,
    /// The tables, as sorted runs, newest first. The tree holds its own lock while it syncs its manifest, so the node
    /// reads through this copy instead.
    runs: RwLock<Vec<Vec<Table>>>,
    publishing: Mutex<()>,
    index_bytes: AtomicUsize,
    compaction_rate: Arc<AtomicU64>,
    reaper: Reaper,
    pub slowness: Slowness,
}

/// The node's side of the store.
struct Reader {
    tree: Arc<Tree>,
    folder: Arc<Folder>,
}

impl Tree {
    pub fn open(path: &Path, memory: usize) -> io::Result<Tree> {
        create_folder(path)?;
        sync_folder(path)?;
        check_manifest(path)?;
        let compaction_rate = Arc::<AtomicU64>::default();
        // Filters and indexes stay in memory: about 4 bytes a key. For the rest there is the system's page cache.
        let config = Config::new(path, Default::default(), Default::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(memory as u64 / 64)))
            .use_descriptor_table(Some(Arc::new(lsm_tree::DescriptorTable::new(OPEN_TABLES))))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(false))
            .index_block_partitioning_policy(PinningPolicy::all(false))
            .with_compaction_filter_factory(Some(Arc::new(Throttle::new(path, compaction_rate.clone()))));
        let tree = Tree {
            tree: config.open().map_err(plain)?,
            runs: RwLock::default(),
            publishing: Mutex::default(),
            index_bytes: 0.into(),
            compaction_rate,
            reaper: Reaper::start()?,
            slowness: Slowness::default(),
        };
        tree.publish();
        Ok(tree)
    }

    /// Of the last checkpoint that had any entries.
    pub fn position(&self) -> Position {
        self.tree.get_highest_persisted_seqno().unwrap_or(0)
    }

    /// Starts the threads that write checkpoints and compact.
    pub fn start(
        self: Arc<Tree>,
        folder: Arc<Folder>,
        mailbox: Mailbox,
    ) -> io::Result<(Box<dyn Store>, Sender<Checkpoint>)> {
        let tree = self;
        let (sender, checkpoints) = mpsc::channel();
        let (nudge, nudges) = mpsc::sync_channel(1);
        os::spawn("checkpoint", {
            let (tree, mailbox) = (tree.clone(), mailbox.clone());
            move || {
                os::schedule(os::Urgency::Background);
                if let Err(error) = tree.write_checkpoints(checkpoints, &nudge, &mailbox) {
                    report_failure("a checkpoint", &error, &mailbox);
                }
            }
        })?;
        os::spawn("compact", {
            let (tree, folder) = (tree.clone(), folder.clone());
            move || {
                os::schedule(os::Urgency::Background);
                match tree.compact().and_then(|()| nudges.iter().try_for_each(|()| tree.compact())) {
                    Err(error) if is_shortage(&error) => report_failure("the store", &error, &mailbox),
                    Err(error) => folder.start_over(&error),
                    Ok(()) => {}
                }
            }
        })?;
        Ok((Box::new(Reader { tree, folder }), sender))
    }

    fn write_checkpoints(
        &self,
        checkpoints: Receiver<Checkpoint>,
        nudge: &SyncSender<()>,
        mailbox: &Mailbox,
    ) -> io::Result<()> {
        let mut last = Instant::now();
        for checkpoint in checkpoints {
            let span = (std::mem::replace(&mut last, Instant::now()).elapsed() / 3).min(LONGEST_CHECKPOINT);
            let rate = (checkpoint.bytes() as f64 / span.as_secs_f64()) as u64;
            while self.tree.l0_run_count() >= MAX_FIRST_LEVEL_RUNS {
                std::thread::sleep(Duration::from_millis(20));
            }
            self.put(checkpoint.position, checkpoint.entries(), rate)?;
            mailbox.post(Report::Checkpointed(self.position()));
            // If the channel is full, compaction is due anyway.
            let _ = nudge.try_send(());
        }
        Ok(())
    }

    /// `rate` is in bytes a second.
    pub fn put<K, V>(&self, position: Position, entries: impl Iterator<Item = (K, V)>, rate: u64) -> io::Result<()>
    where
        K: AsRef<[u8]>,
        V: AsRef<[u8]>,
    {
        let mut throttle = Throttle::new(&self.tree.tree_config().path, Arc::new(rate.into()));
        let values = long_keys::fold(entries).map(|(key, value)| {
            throttle.spend(key.len() + value.len());
            Ok(InternalValue::from_components(key, value, position, ValueType::Value))
        });
        if let Some((tables, _)) = self.tree.flush_to_tables(values).map_err(plain)?
            && !tables.is_empty()
        {
            self.tree.register_tables(&tables, None, None, &[], SeqNo::MAX).map_err(plain)?;
            self.publish();
        }
        Ok(())
    }

    /// Until there is nothing left to do.
    pub fn compact(&self) -> io::Result<()> {
        let strategy = Leveled::default().with_l0_threshold(FIRST_LEVEL_TABLES).with_table_target_size(TABLE_BYTES);
        let strategy = Arc::new(strategy);
        loop {
            let before = self.tree.current_version().id();
            self.tree.compact(strategy.clone(), SeqNo::MAX).map_err(plain)?;
            if self.tree.current_version().id() == before {
                return Ok(());
            }
            self.publish();
        }
    }

    fn publish(&self) {
        let _in_order = self.publishing.lock().expect("no holder panics");
        let version = self.tree.current_version();
        self.compaction_rate.store(RATE_PER_RUN * self.tree.l0_run_count() as u64, Relaxed);
        let pinned = |table: &Table| table.pinned_filter_size() + table.pinned_block_index_size();
        self.index_bytes.store(version.iter_tables().map(pinned).sum(), Relaxed);
        let mut runs = version.iter_levels().flat_map(|level| level.iter()).map(|run| run.to_vec()).collect();
        // The old tables are dropped, and their files deleted, after the lock is given back.
        std::mem::swap(&mut *self.runs.write().expect("no holder panics"), &mut runs);
        let dead =
            runs.iter().flatten().filter(|old: &&Table| version.iter_tables().all(|table| table.id() != old.id()));
        dead.for_each(|table| self.reaper.adopt(&table.path));
    }

    pub fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let key = &*long_keys::stored(key);
        let hash = standard_bloom::Builder::get_hash(key);
        for run in self.runs.read().expect("no holder panics").iter() {
            if let Some(table) = reaching(run, key).first().filter(|table| **table.metadata.key_range.min() <= *key)
                && let Some(entry) = table.get(key, SeqNo::MAX, hash).map_err(plain)?
            {
                return Ok(Some(long_keys::unfold(key, &entry.value).1.to_vec()));
            }
        }
        Ok(None)
    }

    pub fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        if from >= to {
            return Ok(());
        }
        // The tables are cloned so that `visit` runs without the lock, and may read the store itself.
        let within = |run: &Vec<Table>| -> Vec<Table> {
            reaching(run, from).iter().take_while(|table| **table.metadata.key_range.min() < *to).cloned().collect()
        };
        let runs: Vec<_> = self.runs.read().expect("no holder panics").iter().map(within).collect();
        let entries =
            runs.iter().map(|run| run.iter().flat_map(|table| table.range(Slice::from(from)..Slice::from(to))));
        let mut previous = None;
        for entry in Merger::new(entries.collect()) {
            let InternalValue { key, value } = entry.map_err(plain)?;
            // The newest version of a key comes first.
            let (whole_key, value) = long_keys::unfold(&key.user_key, &value);
            if previous.as_ref() != Some(&key.user_key) && !visit(whole_key, value) {
                break;
            }
            previous = Some(key.user_key);
        }
        Ok(())
    }
}

impl Store for Reader {
    fn index_bytes(&self) -> usize {
        self.tree.index_bytes.load(Relaxed)
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.tree.slowness.time(|| self.tree.get(key)).unwrap_or_else(|error| self.folder.start_over(&error))
    }

    fn is_slow(&self) -> bool {
        self.tree.slowness.is_slow()
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.tree.scan(from, to, visit).unwrap_or_else(|error| self.folder.start_over(&error))
    }
}

/// A run's tables, from the first that reaches `key`.
fn reaching<'a>(run: &'a [Table], key: &[u8]) -> &'a [Table] {
    &run[run.partition_point(|table| **table.metadata.key_range.max() < *key)..]
}

/// The library writes a checksum of its list of tables but never reads it, and a damaged list could hide new tables
/// behind old ones.
fn check_manifest(path: &Path) -> io::Result<()> {
    let current = match fs::read(path.join("current")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && !path.join("tables").exists() => return Ok(()),
        other => other?,
    };
    let (version, checksum) = current.split_first_chunk().ok_or_else(|| damage("the store's manifest is cut short"))?;
    let manifest = fs::read(path.join(format!("v{}", u64::from_le_bytes(*version))))?;
    let intact = checksum.starts_with(&xxh3_128(&manifest).to_le_bytes());
    if intact { Ok(()) } else { Err(damage("the store's manifest is damaged")) }
}

fn plain(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) => error,
        other => damage(format!("the store is damaged: {other:?}")),
    }
}
