//! The store: an `lsm-tree` with no journal and no memtable, since the node's log and cache already are those.
//!
//! A checkpoint is written straight out as sorted tables, and one change of the tree's manifest adds them all. Its
//! position is the sequence number of its entries, so the two cannot come apart. An empty value is written as a
//! tombstone, which compaction drops along with the key's older values. A node's checkpoint always has a value that is
//! not empty, so its position outlasts its tombstones.

#[cfg(test)]
mod backlog_tests;
mod reads;
mod writes;

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, UNIX_EPOCH};

use becalm_node::Position;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, DescriptorTable, SeqNo, Table, TableId};

use super::errors::{damage, is_damage, is_full, of_reading, of_writing};
use super::fetch::Misses;
use super::files::{create_folder, sync};
use super::gate::{Conditions, Gate, Merge};
use super::manifest;
use super::manifest::{MOST_RUNS, Manifest};
use super::reaper::Reaper;
use super::sums::Sums;
use super::table_reader::TableReader;
use super::throttle::Throttle;
use becalm_net::os;

/// How many tables pile up before they are merged into the next level. Each merge rewrites that level, so twice as many do
/// once the store is large.
const FIRST_LEVEL_TABLES: u8 = 8;
const LARGE_STORE: u64 = 64 << 20;
/// Checkpoints wait for compaction when this many more have piled up.
const MAX_OVERDUE_RUNS: usize = 16;
/// They wait at this many runs while all tables are merged. Half as many again may come while those are merged in turn.
const MOST_RUNS_IN_A_LONG_MERGE: usize = MOST_RUNS * 2 / 3;
/// Compaction's speed, in bytes a second, for the checkpoint that made it due and for each that has piled up since.
const RATE_PER_RUN: u64 = 32 << 20;
/// The most that one compaction takes from below the first level: a level is ten times the one above, and may overshoot.
const DEEPER_TABLES: u64 = 32;
/// All tables are merged once that rewrites no more than so many entries, and so many bytes, for each deletion that it drops.
const ENTRIES_PER_DELETION: u64 = 6;
const BYTES_PER_DELETION: u64 = 4 << 10;
/// A deletion does not show how long its value was. So a merge may also rewrite so many bytes for each second since the last.
const BYTES_PER_SECOND: u64 = 2 << 20;
/// The most tables whose files are kept open, however many files the process may have.
pub const OPEN_TABLES: usize = 2048;

pub struct Tree {
    tree: AnyTree,
    table_bytes: u64,
    /// The tables, as sorted runs, newest first. The tree holds its own lock while it syncs its manifest, so the node
    /// reads through this copy instead. Nobody waits for the disk while holding this lock.
    runs: RwLock<Arc<Vec<Vec<TableReader>>>>,
    /// The files of the tables that were read most recently.
    files: Arc<DescriptorTable>,
    /// The files of tables that were replaced, and that a reader may still hold. The lock keeps [`Tree::publish`] in
    /// order.
    retired: Mutex<Vec<Arc<PathBuf>>>,
    /// A thread that writes tables holds this lock for reading. One that deletes unfinished tables holds it for
    /// writing.
    writing: RwLock<()>,
    /// One compaction runs at a time. A second could hold the gate, and wait within the library for the first to end.
    compacting: Mutex<()>,
    gate: Arc<Gate>,
    pub sums: Sums,
    /// The most memory that the tables may take. Resident [`TableReader`]s get what the rest leave.
    resident_budget: usize,
    index_bytes: AtomicUsize,
    largest_compaction: AtomicU64,
    compaction_rate: Arc<AtomicU64>,
    pub conditions: Arc<Conditions>,
    /// The runs that the first level had when the store was opened, or when a compaction last took any from it.
    backlog: AtomicUsize,
    pub reaper: Reaper,
    pub misses: Misses,
}

impl Tree {
    #[cfg(test)]
    pub fn open(path: &Path, memory: usize) -> io::Result<Tree> {
        Tree::open_within(path, memory, OPEN_TABLES)
    }

    /// Opens a store that keeps about `open_tables` files open at most.
    pub fn open_within(path: &Path, memory: usize, open_tables: usize) -> io::Result<Tree> {
        create_folder(path)?;
        sync(path)?;
        manifest::make_safe_to_open(path)?;
        let compaction_rate = Arc::<AtomicU64>::default();
        let (gate, conditions) = (Arc::<Gate>::default(), Arc::<Conditions>::default());
        let (throttle, rate) = (Throttle::new(path), compaction_rate.clone());
        let merge = Merge { gate: gate.clone(), throttle, rate, conditions: conditions.clone() };
        let files = Arc::new(DescriptorTable::new(open_tables));
        // A `TableReader` holds the filter, and a smaller index of its own. So the library's index is partitioned, and only
        // the list of its partitions stays in memory. For the rest there is the system's page cache.
        let config = Config::new(path, Default::default(), Default::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(memory as u64 / 64)))
            .use_descriptor_table(Some(files.clone()))
            .filter_block_pinning_policy(PinningPolicy::all(false))
            .index_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(false))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .with_compaction_filter_factory(Some(Arc::new(merge)));
        let tree = config.open().map_err(of_reading)?;
        skip_table_ids(&tree);
        let largest_table = tree.current_version().iter_tables().map(|it| it.metadata.file_size).max().unwrap_or(0);
        let tree = Tree {
            backlog: tree.l0_run_count().into(),
            tree,
            table_bytes: table_bytes(memory, largest_table),
            runs: RwLock::default(),
            files,
            retired: Mutex::default(),
            writing: RwLock::default(),
            compacting: Mutex::default(),
            gate,
            sums: Sums::open(path)?,
            largest_compaction: 0.into(),
            resident_budget: memory / 4,
            index_bytes: 0.into(),
            compaction_rate,
            conditions,
            reaper: Reaper::start()?,
            misses: Misses::default(),
        };
        tree.publish();
        Ok(tree)
    }

    /// Returns the log position of the last checkpoint that had any entries.
    pub fn position(&self) -> Position {
        Position(self.tree.get_highest_persisted_seqno().unwrap_or(0))
    }

    /// The position from which on the checkpoints' tables have at most this many bytes.
    pub fn start_of_newest(&self, bytes: u64) -> Position {
        let version = self.tree.current_version();
        let mut tables =
            Vec::from_iter(version.iter_tables().map(|it| (it.get_highest_seqno(), it.metadata.file_size)));
        tables.sort_unstable_by(|a, b| b.cmp(a));
        let mut total = 0;
        let too_old = tables.iter().find(|(_, size)| {
            total += size;
            total > bytes
        });
        too_old.map_or(Position(0), |&(position, _)| Position(position + 1))
    }

    pub fn index_bytes(&self) -> usize {
        self.index_bytes.load(Relaxed)
    }

    /// Roughly the most that a compaction could now write before it frees anything.
    pub fn largest_compaction(&self) -> u64 {
        self.largest_compaction.load(Relaxed)
    }

    /// [`Tree::compact_all`] can take minutes. Tables that pile up meanwhile slow reads, which is better than stopping writes.
    /// Merging that backlog takes long too, so it may grow by half meanwhile. Each is thus at most half of the one before.
    pub fn compaction_is_behind(&self) -> bool {
        let most = match self.conditions.is_compacting_all.load(Relaxed) {
            true => MOST_RUNS_IN_A_LONG_MERGE,
            false => usize::from(self.first_level_tables()) + MAX_OVERDUE_RUNS,
        };
        self.tree.l0_run_count() >= most.max(self.backlog.load(Relaxed) * 3 / 2).min(MOST_RUNS)
    }

    /// Whether several more checkpoints can be written before compaction is behind.
    pub fn compaction_can_wait(&self) -> bool {
        self.tree.l0_run_count() < usize::from(self.first_level_tables()) + MAX_OVERDUE_RUNS / 2
    }

    fn first_level_tables(&self) -> u8 {
        FIRST_LEVEL_TABLES * if self.bytes() >= LARGE_STORE { 2 } else { 1 }
    }

    pub fn bytes(&self) -> u64 {
        self.tree.disk_space()
    }

    /// A deletion is far smaller than its value, so many can lie in an upper level without filling it, and free nothing.
    pub fn has_many_deletions(&self) -> bool {
        let deletions = self.tree.tombstone_count();
        let earned = self.age_of_oldest_table().map_or(u64::MAX, |age| age.as_secs() * BYTES_PER_SECOND);
        deletions * ENTRIES_PER_DELETION > self.tree.approximate_len() as u64
            && (deletions * BYTES_PER_DELETION).max(earned) > self.bytes()
    }

    /// `None` if there is no table, or the clock has been set back.
    fn age_of_oldest_table(&self) -> Option<Duration> {
        let made = self.tree.current_version().iter_tables().map(|it| u128::from(it.metadata.created_at)).min()?;
        (UNIX_EPOCH + Duration::from_nanos(made as u64)).elapsed().ok()
    }

    pub fn table_ids(&self) -> Vec<TableId> {
        self.runs.read().expect("no holder panics").iter().flatten().map(|it| it.table.id()).collect()
    }

    pub fn table(&self, id: TableId) -> Option<Table> {
        self.reader(id).map(|it| it.table)
    }

    fn reader(&self, id: TableId) -> Option<TableReader> {
        self.runs.read().expect("no holder panics").iter().flatten().find(|it| it.table.id() == id).cloned()
    }

    pub fn check_manifest(&self) -> io::Result<()> {
        let _unchanging = self.tree.get_version_history_lock();
        manifest::check(self.path()).map(drop)
    }

    /// The manifest in force, and its tables as sorted runs, newest first. A table's file stays for as long as it is held.
    pub fn snapshot(&self) -> io::Result<(Manifest, Vec<Vec<Table>>)> {
        self.gate.enter()?;
        let (version, manifest) = (self.tree.current_version(), manifest::check(self.path()));
        self.gate.leave();
        let manifest = manifest?.filter(|it| it.version == version.id());
        let runs = version.iter_levels().flat_map(|level| level.iter()).map(|run| run.iter().cloned().collect());
        Ok((manifest.ok_or_else(|| io::Error::other("the store's manifest is not the one in use"))?, runs.collect()))
    }

    fn path(&self) -> &Path {
        &self.tree.tree_config().path
    }

    /// Runs one compaction, and returns whether there was anything to do.
    pub fn compact_once(&self) -> io::Result<bool> {
        let _alone = self.compacting.lock().expect("no holder panics");
        let strategy =
            Leveled::default().with_l0_threshold(self.first_level_tables()).with_table_target_size(self.table_bytes);
        let before = self.tree.current_version().id();
        self.compact(|| self.tree.compact(Arc::new(strategy), SeqNo::MAX))?;
        Ok(self.tree.current_version().id() != before)
    }

    /// Merges every table into new ones, which have no deleted value or key. It needs room for them all.
    pub fn compact_all(&self) -> io::Result<()> {
        let _alone = self.compacting.lock().expect("no holder panics");
        self.conditions.is_compacting_all.store(true, Relaxed);
        let outcome = self.compact(|| self.tree.major_compact(self.table_bytes, SeqNo::MAX));
        self.conditions.is_compacting_all.store(false, Relaxed);
        outcome
    }

    fn compact(&self, compaction: impl FnOnce() -> lsm_tree::Result<()>) -> io::Result<()> {
        let first_level = || self.tree.current_version().l0().list_ids();
        let before = first_level();
        self.change(|| self.gate.compact(compaction))?;
        if !before.is_subset(&first_level()) {
            self.backlog.store(self.tree.l0_run_count(), Relaxed);
        }
        Ok(())
    }

    /// Makes a change to the tree, which must enter the gate before it changes the manifest. If the error says that the
    /// disk is full, the change has left nothing behind, and may be tried again.
    fn change(&self, change: impl FnOnce() -> lsm_tree::Result<()>) -> io::Result<()> {
        let writing = self.writing.read().expect("no holder panics");
        self.gate.check_open()?;
        let outcome = change().map_err(|error| self.judge(of_writing(error)));
        let new = self.publish();
        self.gate.leave();
        drop(writing);
        self.sums.record(&new, || self.table_ids());
        if outcome.as_ref().is_err_and(is_full) {
            self.undo()?;
        }
        outcome
    }

    /// Says what a change's error comes to, and shuts the gate unless the change may be tried again.
    fn judge(&self, error: io::Error) -> io::Error {
        let worse = match error.kind() {
            // Only a sync can fail once the new manifest is in place. Another attempt would write over that manifest.
            _ if is_full(&error) && self.gate.is_held() => match manifest::check(self.path()) {
                Ok(Some(in_force)) if in_force.version == self.tree.current_version().id() => None,
                Ok(_) => Some(io::Error::other("a sync of the store's manifest failed")),
                Err(error) => Some(error),
            },
            // These may come of a table that was read, or of one that was being written. Only the first is damage.
            ErrorKind::NotFound | ErrorKind::UnexpectedEof => self.check_lengths().err().filter(is_damage),
            _ => None,
        };
        let error = worse.unwrap_or(error);
        if !is_full(&error) {
            self.gate.shut();
        }
        error
    }

    /// Checks that each table's file is there, and is long enough for its entries.
    fn check_lengths(&self) -> io::Result<()> {
        for table in self.tree.current_version().iter_tables() {
            if fs::metadata(&*table.path).map_err(of_reading)?.len() < table.metadata.file_size {
                return Err(damage(format!("{} is cut short", table.path.display())));
            }
        }
        Ok(())
    }

    /// Deletes the tables of a change that failed. The library would leave them until the next start, so every attempt
    /// would take more of the space that it was waiting for.
    fn undo(&self) -> io::Result<()> {
        let _alone = self.writing.write().expect("no holder panics");
        // Behind a shut gate, the manifest on the disk may name tables that the library does not know of.
        self.gate.check_open()?;
        let version = self.tree.current_version();
        let retired = self.retired.lock().expect("no holder panics");
        for entry in fs::read_dir(self.path().join("tables"))? {
            let entry = entry?;
            let mut wanted = version.iter_tables().map(|table| &table.path).chain(retired.iter());
            if !wanted.any(|path| path.file_name() == Some(&entry.file_name())) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    /// Shows readers the tree's present tables, and returns those that are new.
    fn publish(&self) -> Vec<Table> {
        let mut retired = self.retired.lock().expect("no holder panics");
        let version = self.tree.current_version();
        let overdue = (self.tree.l0_run_count() as u64 + 1).saturating_sub(self.first_level_tables().into());
        self.compaction_rate.store(RATE_PER_RUN * overdue.max(1), Relaxed);
        let sizes: Vec<_> = version.iter_levels().map(|level| level.size()).collect();
        let deeper = sizes[1..].iter().sum::<u64>().min(DEEPER_TABLES * self.table_bytes);
        self.largest_compaction.store(sizes[0] + deeper, Relaxed);
        let new = version.iter_tables().filter(|table| self.reader(table.id()).is_none()).cloned().collect();
        // The newest tables come first, and are asked for the most keys that they lack, so their filters are worth most.
        let mut wanted = version.iter_tables().map(TableReader::least_bytes).sum::<usize>();
        let mut reader = |table: &Table| {
            wanted += TableReader::resident_bytes(table);
            match self.reader(table.id()) {
                _ if wanted > self.resident_budget => TableReader::paged(table),
                Some(reader) if reader.is_resident => reader,
                _ => TableReader::resident(table),
            }
        };
        let runs = version.iter_levels().flat_map(|level| level.iter());
        let mut runs = Arc::new(Vec::from_iter(runs.map(|run| Vec::from_iter(run.iter().map(&mut reader)))));
        self.index_bytes.store(runs.iter().flatten().map(TableReader::index_bytes).sum(), Relaxed);
        // The old tables are dropped, and their files deleted, after the lock is given back.
        std::mem::swap(&mut *self.runs.write().expect("no holder panics"), &mut runs);
        let dead = runs
            .iter()
            .flatten()
            .map(|it| &it.table)
            .filter(|old| version.iter_tables().all(|table| table.id() != old.id()));
        retired.retain(|path| path.try_exists().unwrap_or(true));
        for table in dead {
            self.reaper.adopt(&table.path);
            retired.push(table.path.clone());
        }
        new
    }
}

/// Skips a random number of table ids, so that no other store, and no other history of this one, uses the same. A table
/// holds its own id, and the library opens a store only if it finds each id that the manifest lists. So a sound table
/// from elsewhere cannot pass for one of these, whatever its file is called.
fn skip_table_ids(tree: &AnyTree) {
    let AnyTree::Standard(tree) = tree else { unreachable!("values are kept with their keys") };
    tree.table_id_counter.set(tree.table_id_counter.get() + (os::random() >> 32));
}

/// The size of the tables that compaction writes, which also sets the size of each level.
///
/// It is about that of a checkpoint, and so follows the memory budget. The second level is rewritten whenever the first
/// fills up, so it should be no larger than that. But a store keeps the size that it has: with a smaller one every level
/// would be over its limit at once, and the library might find no merge small enough to make.
fn table_bytes(memory: usize, largest_table: u64) -> u64 {
    1 << (memory as u64 / 16).max(largest_table).clamp(8 << 20, 64 << 20).ilog2()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::mailbox::Mailbox;
    use crate::tests::{options, scratch};
    use crate::{Disk, Options};

    #[test]
    fn tables_follow_the_budget_but_never_shrink() {
        let folder = scratch();
        let open = |memory| Tree::open(folder.path(), memory).unwrap();
        assert_eq!([128 << 20, 300 << 20, 3 << 30].map(|memory| open(memory).table_bytes >> 20), [8, 16, 64]);
        open(1 << 30).put(Position(1), (0..17).map(|key| ([key], vec![0; 1 << 20])), u64::MAX).unwrap();
        assert_eq!(open(128 << 20).table_bytes >> 20, 16);
    }

    #[test]
    fn a_scan_of_recent_entries_skips_older_tables_and_gives_no_older_value() {
        let folder = scratch();
        let tree = Tree::open(folder.path(), 1 << 24).unwrap();
        for (position, keys) in [(1, [1, 2]), (5, [2, 3])] {
            tree.put(Position(position), keys.into_iter().map(|key| ([key], [position as u8])), u64::MAX).unwrap();
        }
        let since = |position| {
            let mut found = Vec::new();
            let visit = &mut |key: &[u8], value: &[u8]| {
                found.push([key, value].concat());
                true
            };
            tree.scan_since(Position(position), &[0], &[9], visit).unwrap();
            found
        };
        assert_eq!([since(5), since(6)], [vec![vec![2, 5], vec![3, 5]], vec![]]);
        tree.compact_all().unwrap();
        assert_eq!(since(2), [vec![1], vec![2, 5], vec![3, 5]]);
    }

    #[test]
    fn the_newest_checkpoints_are_those_that_fit() {
        let folder = scratch();
        let tree = Tree::open(folder.path(), 1 << 24).unwrap();
        for position in [2, 4, 6] {
            tree.put(Position(position), [([position as u8], vec![1; 100_000])].into_iter(), u64::MAX).unwrap();
        }
        assert_eq!([0, 150_000, 250_000, 350_000].map(|bytes| tree.start_of_newest(bytes).0), [7, 5, 3, 0]);
    }

    #[test]
    fn many_deletions_free_their_space_only_when_all_tables_are_merged() {
        let folder = scratch();
        let tree = Tree::open(folder.path(), 1 << 24).unwrap();
        let put = |position, keys: std::ops::Range<u16>, value: &[u8]| {
            tree.put(Position(position), keys.map(|key| (key.to_be_bytes(), value)), u64::MAX).unwrap();
            while tree.compact_once().unwrap() {}
            (tree.bytes() / 100_000, tree.has_many_deletions())
        };
        let states = [put(1, 0..1000, &[1; 1000]), put(2, 0..100, &[]), put(3, 100..900, &[])];
        assert_eq!(states, [(10, false), (10, false), (10, true)]);
        tree.compact_all().unwrap();
        assert_eq!((tree.bytes() / 100_000, tree.has_many_deletions()), (1, false));
    }

    #[test]
    fn the_compaction_of_a_disk_with_lifetimes_merges_all_tables_after_many_deletions() {
        let (folder, poll) = (scratch(), mio::Poll::new().unwrap());
        let options = Options { has_lifetimes: true, ..options(folder.path()) };
        options.storage.prepare().unwrap();
        let (mailbox, _reports) = Mailbox::new(poll.registry()).unwrap();
        let (disk, _recovered) = Disk::start(&options, &mailbox).unwrap();
        let tree = &disk.shared.tree;
        for (position, keys, value) in [(1, 0..1000u16, &[1; 1000][..]), (2, 0..900, &[])] {
            tree.put(Position(position), keys.map(|key| (key.to_be_bytes(), value)), u64::MAX).unwrap();
        }
        let (_, no_wakeups) = mpsc::channel();
        disk.shared.compact(&no_wakeups).unwrap();
        assert_eq!(tree.bytes() / 100_000, 1);
    }

    #[test]
    fn a_compaction_that_begins_while_another_is_writing_does_not_deadlock() {
        let folder = scratch();
        let tree = Arc::new(Tree::open(folder.path(), 1 << 24).unwrap());
        // The throttle makes the first compaction of this take a second.
        tree.put(Position(1), (0..32u8).map(|key| ([key], vec![1; 1 << 20])), u64::MAX).unwrap();
        let (report, outcomes) = mpsc::channel();
        for compact in [Tree::compact_all, |tree: &Tree| tree.compact_once().map(drop)] {
            let (tree, report) = (tree.clone(), report.clone());
            std::thread::spawn(move || report.send(compact(&tree)));
            std::thread::sleep(Duration::from_millis(300));
        }
        (0..2).for_each(|_| outcomes.recv_timeout(Duration::from_secs(120)).expect("they are deadlocked").unwrap());
    }

    #[test]
    fn the_deletions_of_long_values_count_too_once_the_store_is_old_enough() {
        let folder = scratch();
        let tree = Tree::open(folder.path(), 1 << 24).unwrap();
        for (position, value) in [(1, &[1; 16_000][..]), (2, &[])] {
            tree.put(Position(position), (0..100u8).map(|key| ([key], value)), u64::MAX).unwrap();
        }
        std::thread::sleep(Duration::from_secs(1));
        assert!(tree.has_many_deletions());
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_store_keeps_no_more_files_open_than_it_was_given() {
        let folder = scratch();
        let tree = Tree::open_within(folder.path(), 1 << 24, 32).unwrap();
        for n in 1..=200 {
            tree.put(Position(n.into()), [([n], [n])].into_iter(), u64::MAX).unwrap();
        }
        assert!((1..=200).all(|n| tree.get(&[n]).unwrap() == Some(vec![n])));
        let open = fs::read_dir("/proc/self/fd").unwrap().filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
        let tables = open.filter(|path| path.starts_with(folder.path().join("tables"))).count();
        assert!(tables <= 32, "{tables} tables are open");
    }

    /// With so small a share, each read opens its table by name, though a compaction may just have replaced that.
    #[test]
    fn a_store_that_may_keep_no_file_open_is_read_while_it_is_compacted() {
        for open_tables in [0, 1] {
            let folder = scratch();
            let tree = &Tree::open_within(folder.path(), 1 << 24, open_tables).unwrap();
            let put = |n: u8| tree.put(Position(n.into()), (0..100u8).map(|key| ([key], [n; 100])), u64::MAX).unwrap();
            put(1);
            std::thread::scope(|scope| {
                let writer = scope.spawn(|| {
                    for n in 2..100 {
                        put(n);
                        tree.compact_once().unwrap();
                    }
                });
                while !writer.is_finished() {
                    let (least, mut seen) = (tree.get(&[50]).unwrap().unwrap(), 0);
                    let mut count = |_: &[u8], value: &[u8]| {
                        seen += usize::from(*value >= *least);
                        true
                    };
                    tree.scan(&[0], &[200], &mut count).unwrap();
                    assert_eq!(seen, 100);
                    for table in tree.table_ids().into_iter().filter_map(|id| tree.table(id)) {
                        crate::scrub::check_blocks(&table).unwrap();
                    }
                }
            });
        }
    }

    /// A table that is being written is in no manifest yet, so it looks just like one that a failed change left.
    #[test]
    fn undoing_a_change_spares_the_table_that_another_is_writing() {
        let folder = scratch();
        let tree = &Tree::open(folder.path(), 1 << 24).unwrap();
        let (halfway, is_halfway) = mpsc::channel();
        let pause_halfway = move |&key: &u8| {
            if key == 5 {
                halfway.send(()).unwrap();
                std::thread::sleep(Duration::from_millis(500));
            }
        };
        std::thread::scope(|scope| {
            let entries = (0..10).inspect(pause_halfway).map(|key| ([key], [key]));
            let writer = scope.spawn(move || tree.put(Position(1), entries, u64::MAX));
            is_halfway.recv().unwrap();
            let failed = tree.change(|| Err(io::Error::from(io::ErrorKind::StorageFull).into()));
            assert!(failed.is_err_and(|error| is_full(&error)));
            writer.join().unwrap().unwrap();
        });
        assert_eq!(tree.get(&[0]).unwrap(), Some(vec![0]));
    }
}
