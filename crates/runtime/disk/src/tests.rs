//! Damage of every kind, at every offset, and what is recovered afterwards.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use becalm_node::Incarnation;

use super::segment::{Patch, Segment};
use super::*;
use crate::ClusterIdentity;

/// A temporary folder. It is in memory if possible, since these tests sync thousands of times.
pub fn scratch() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

/// The tests' options. They leave almost no block cache, so that every read of the store reaches its files.
pub fn options(root: &Path) -> Options {
    Options {
        storage: Storage { data: root.join("data"), anchor: root.join("anchors/anchor") },
        identity: Identity { cluster_identity: Default::default(), node: "a".into(), id: 0 },
        share: Share { partitions: 0..becalm_node::PARTITIONS as u16, replica_index: 0 },
        memory: 4000,
        log_bytes: 0,
        open_tables: OPEN_TABLES,
        nodes_on_disk: 3,
        detects_copies: false,
        has_lifetimes: false,
        erased_within: None,
        segment_bytes: 6000,
        look_every: Duration::from_millis(2),
        scrub_every: Duration::from_secs(30),
        renew_log_every: Duration::MAX,
        end: |ending| std::panic::resume_unwind(Box::new(ending)),
    }
}

type Files = BTreeMap<PathBuf, Vec<u8>>;

pub fn snapshot(folder: &Path) -> Files {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read =
        |path: PathBuf| if path.is_dir() { snapshot(&path) } else { [(path.clone(), fs::read(path).unwrap())].into() };
    paths.flat_map(read).collect()
}

/// Calls `check` after each single fault in `folder`: a flipped bit, and a cut, at every offset of every file.
fn with_each_fault(folder: &Path, mut check: impl FnMut(&Path, usize)) {
    let files = snapshot(folder);
    for (victim, bytes) in &files {
        for offset in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[offset] ^= 1 << (offset % 8);
            for damaged in [&flipped[..], &bytes[..offset]] {
                snapshot(folder).keys().for_each(|path| fs::remove_file(path).unwrap());
                files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
                fs::write(victim, damaged).unwrap();
                check(victim, offset);
            }
        }
    }
}

const SMALL_SEGMENT: u64 = 60;
const ORIGIN: Mark = Mark::origin(1);

/// Some are empty, and all repeat, so that an old record looks as much like a new one as it can.
fn batch(Position(position): Position) -> Vec<u8> {
    vec![7; position as usize % 3 * 8]
}

fn extend(log: &mut Log, to: u64) -> Patch {
    for position in log.last().after_through(Position(to)) {
        log.append(position, &batch(position)).unwrap();
    }
    log.write().unwrap()
}

/// Recovers the log, and checks that it replays what was written.
fn recover(folder: &Path, checkpoint: Mark) -> Log {
    let log = Log::recover(folder, checkpoint, SMALL_SEGMENT).unwrap();
    let checkpoint = checkpoint.position;
    let replayed: Vec<_> = log.replay(checkpoint).map(Result::unwrap).collect();
    assert_eq!(replayed, checkpoint.after_through(log.last()).map(batch).collect::<Vec<_>>());
    log
}

#[test]
fn a_log_that_keeps_enough_spare_segments_makes_no_file_after_its_first_checkpoint() {
    let files_made = |spare_bytes| {
        let folder = scratch();
        let mut log = Log::recover(folder.path(), Mark::origin(1), 1000).unwrap();
        log.keep_spare(spare_bytes);
        let files = || fs::read_dir(folder.path()).unwrap().count();
        [(); 3].map(|()| {
            let before = files();
            (0..30).for_each(|_| log.append(log.last() + 1, &[1; 1000]).unwrap());
            let made = files() - before;
            log.release(log.last());
            while log.has_surplus() {
                log.delete_surplus_segment(|_| ()).unwrap();
            }
            made
        })
    };
    assert_eq!([files_made(0), files_made(30_000)], [[29, 13, 13], [29, 0, 0]]);
}

#[test]
fn a_damaged_log_is_refused_untouched_unless_its_last_segment_can_be_cut_and_then_the_rest_never_returns() {
    for checkpoint in [0, 2, 3, 4] {
        let folder = scratch();
        let mut log = recover(folder.path(), ORIGIN);
        extend(&mut log, 9);
        let mark = log.mark(Position(checkpoint));
        // Without the zeros that fill their blocks.
        snapshot(folder.path()).iter().for_each(|(path, bytes)| fs::write(path, &bytes[..60]).unwrap());
        with_each_fault(folder.path(), |victim, offset| {
            // Each segment holds three records, of 20, 28 and 12 bytes.
            let first: u64 = victim.file_name().unwrap().to_str().unwrap()[..20].parse().unwrap();
            let lost = first + u64::from(offset >= 20) + u64::from(offset >= 48);
            let expected = if first + 2 <= checkpoint { 9 } else { checkpoint.max(lost - 1) };
            if expected < 6 {
                let before = snapshot(folder.path());
                let refusal = Log::recover(folder.path(), mark, SMALL_SEGMENT).err();
                assert!(refusal.is_some_and(|it| is_damage(&it)), "{victim:?} at {offset}, from {checkpoint}");
                return assert!(snapshot(folder.path()) == before);
            }
            let mut log = recover(folder.path(), mark);
            assert_eq!(log.last(), Position(expected), "{victim:?} at {offset}, from {checkpoint}");
            extend(&mut log, expected + 1);
            assert_eq!(recover(folder.path(), mark).last(), Position(expected + 1));
        });
    }
}

#[test]
fn recycled_segments_show_nothing_of_their_past() {
    let folder = scratch();
    let mut log = recover(folder.path(), ORIGIN);
    for position in 1..100u64 {
        let checkpoint = log.mark(Position(position.saturating_sub(5)));
        log.release(checkpoint.position);
        while log.has_surplus() {
            log.delete_surplus_segment(|_| ()).unwrap();
        }
        extend(&mut log, position);
        let copy = scratch();
        for (path, bytes) in snapshot(folder.path()) {
            fs::write(copy.path().join(path.file_name().unwrap()), bytes).unwrap();
        }
        assert_eq!(recover(copy.path(), checkpoint).last(), Position(position));
    }
    assert!(snapshot(folder.path()).len() <= 4);
}

#[test]
fn a_log_that_does_not_join_its_checkpoint_is_damage() {
    let folder = scratch();
    let at = |position, salt| Mark { position: Position(position), segment: Segment { salt, ..ORIGIN.segment } };
    extend(&mut recover(folder.path(), at(10, 1)), 15);
    for checkpoint in [at(5, 1), at(10, 2), at(12, 1)] {
        assert!(Log::recover(folder.path(), checkpoint, SMALL_SEGMENT).is_err_and(|error| is_damage(&error)));
    }
    assert_eq!(recover(folder.path(), at(10, 1)).last(), Position(15));
}

#[test]
fn a_small_log_is_small() {
    let folder = scratch();
    extend(&mut Log::recover(folder.path(), ORIGIN, SEGMENT_BYTES).unwrap(), 100);
    assert!(snapshot(folder.path()).values().map(Vec::len).sum::<usize>() < 200_000);
}

#[test]
fn a_torn_anchor_leaves_the_one_before() {
    let folder = scratch();
    let path = folder.path().join("anchor");
    fs::write(&path, "").unwrap();
    let open = |owner| AnchorFile::open(&path, owner, None).unwrap().1.map(|found| found.anchor);
    let write = |anchor| {
        let patch = Patch { bytes: b"carried".into(), ..Patch::default() };
        AnchorFile::open(&path, 1, None).unwrap().0.write(anchor, &patch).unwrap();
        fs::read(&path).unwrap()
    };
    let (older, newer) = (
        Anchor { incarnation: Incarnation(1), position: Position(9) },
        Anchor { incarnation: Incarnation(1), position: Position(4) },
    );
    assert_eq!(open(1), None);
    let (before, after) = (write(older), write(newer));
    for torn_at in 0..80 {
        let torn = [&after[..torn_at], &before[torn_at..]].concat();
        fs::write(&path, &torn).unwrap();
        assert_eq!(open(1), Some(if torn == after { newer } else { older }));
    }
    assert_eq!(open(2), None, "another node's anchor");
    fs::write(&path, &after).unwrap();
    Storage { data: folder.path().join("data"), anchor: path.clone() }.erase_anchor().unwrap();
    assert_eq!(open(1), None);
    assert_eq!(open(1), None, "a restored anchor stays erased");
}

#[test]
fn an_anchor_restores_the_last_write_and_exposes_any_older_loss() {
    let folder = scratch();
    let (path, anchor_path) = (folder.path().join("log"), folder.path().join("anchor"));
    fs::write(&anchor_path, "").unwrap();
    let mut log = Log::recover(&path, ORIGIN, SEGMENT_BYTES).unwrap();
    let mut copies = Vec::new();
    for position in [200, 400, 600] {
        let patch = extend(&mut log, position);
        AnchorFile::open(&anchor_path, 1, None)
            .unwrap()
            .0
            .write(Anchor { incarnation: Incarnation(1), position: Position(position) }, &patch)
            .unwrap();
        copies.push(snapshot(&path));
    }
    for (copy, expected) in copies.iter().zip([200, 600, 600]) {
        snapshot(&path).keys().for_each(|path| fs::remove_file(path).unwrap());
        copy.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        for _restart in 0..2 {
            AnchorFile::open(&anchor_path, 1, None).unwrap().1.unwrap().patch.apply(&path).unwrap();
            assert_eq!(recover(&path, ORIGIN).last(), Position(expected));
        }
    }
}

#[test]
fn commits_of_any_size_are_recovered_from_a_real_disk() {
    let folder = tempfile::tempdir().unwrap();
    let (path, anchor_path) = (folder.path().join("log"), folder.path().join("anchor"));
    fs::write(&anchor_path, "").unwrap();
    let mut log = Log::recover(&path, ORIGIN, 400_000).unwrap();
    let mut anchors = AnchorFile::open(&anchor_path, 1, None).unwrap().0;
    let batches = [4084, 0, 1, 4059, 9000, 300_000, 7, 131_000, 130_996, 5].map(|size| vec![size as u8 | 1; size]);
    for (batch, position) in batches.iter().zip((1..).map(Position)) {
        log.append(position, batch).unwrap();
        anchors.commit(&mut log, Anchor { incarnation: Incarnation(1), position }).unwrap();
    }
    assert_eq!(AnchorFile::open(&anchor_path, 1, None).unwrap().1.unwrap().anchor.position, Position(10));
    assert!(Log::recover(&path, ORIGIN, 400_000).unwrap().replay(Position(0)).map(Result::unwrap).eq(batches));
}

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

/// Writes a checkpoint of scattered keys, some of which the store already has.
fn put(tree: &Tree, model: &mut Model, position: u64, keys: u64) {
    let key = |n: u64| xxhash_rust::xxh3::xxh3_64(&((n * position) % (5 * keys)).to_le_bytes()).to_be_bytes().to_vec();
    let entries: Model = (0..keys).map(|n| (key(n), format!("{position}/{n}").into_bytes())).collect();
    tree.put(Position(position), entries.iter(), u64::MAX).unwrap();
    model.extend(entries);
}

fn scan(tree: &Tree, from: &[u8], to: &[u8]) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let mut found = Vec::new();
    tree.scan(from, to, &mut |key, value| {
        found.push((key.to_vec(), value.to_vec()));
        true
    })?;
    Ok(found)
}

#[test]
fn the_store_is_a_sorted_map_through_compactions_and_restarts() {
    let (folder, mut model) = (scratch(), Model::new());
    for round in 0..4 {
        let tree = Tree::open(folder.path(), 1 << 24).unwrap();
        assert_eq!(tree.position(), Position(round * 10));
        for position in round * 10 + 1..=round * 10 + 10 {
            put(&tree, &mut model, position, 300);
            while tree.compact_once().unwrap() {}
            assert!(model.iter().all(|(key, value)| tree.get(key).unwrap().as_ref() == Some(value)));
            let (from, to) = (model.keys().nth(5).unwrap(), model.keys().nth(50).unwrap());
            assert_eq!(scan(&tree, from, to).unwrap(), model.clone().into_iter().take(50).skip(5).collect::<Vec<_>>());
        }
        assert_eq!(tree.get(b"absent").unwrap(), None);
    }
    assert!(snapshot(folder.path()).len() < 12, "old tables and manifests are deleted");
}

#[test]
fn a_deleted_key_stays_deleted_and_in_the_end_takes_no_space() {
    let (folder, mut model) = (scratch(), Model::new());
    let key = |n: u64| [vec![1; if n.is_multiple_of(7) { 600 } else { 1 }], n.to_be_bytes().to_vec()].concat();
    let value =
        |n: u64| (0..128).flat_map(|word| xxhash_rust::xxh3::xxh3_64(&key(n << 8 | word)).to_le_bytes()).collect();
    let bytes = || snapshot(folder.path()).values().map(Vec::len).sum::<usize>();
    for position in 1..=100 {
        let tree = Tree::open(folder.path(), 1 << 24).unwrap();
        assert_eq!(tree.position(), Position(position - 1));
        // Each checkpoint adds ten keys, and deletes those of ten checkpoints before.
        let added = (100 + 10 * position..110 + 10 * position).map(|n| (key(n), value(n)));
        let deleted = (10 * position..10 + 10 * position).map(|n| (key(n), Vec::new()));
        let entries: Model = added.chain(deleted).collect();
        tree.put(Position(position), entries.iter(), u64::MAX).unwrap();
        model.extend(entries);
        while tree.compact_once().unwrap() {}
        let live: Model = model.clone().into_iter().filter(|(_, value)| !value.is_empty()).collect();
        assert!(model.keys().all(|key| tree.get(key).unwrap().as_ref() == live.get(key)));
        assert_eq!(scan(&tree, &[], &[255]).unwrap().into_iter().collect::<Model>(), live);
    }
    assert!(bytes() < 300 << 10, "{} bytes hold 100 KiB of values, of 1,000 KiB that were written", bytes());
}

#[test]
fn the_store_takes_large_values_and_empty_checkpoints() {
    let folder = scratch();
    let tree = Tree::open(folder.path(), 1 << 24).unwrap();
    tree.put(Position(1), [(b"key", vec![1; 9 << 20])].into_iter(), u64::MAX).unwrap();
    tree.put(Position(2), Model::new().iter(), u64::MAX).unwrap();
    assert_eq!((tree.position(), tree.get(b"key").unwrap()), (Position(1), Some(vec![1; 9 << 20])));
}

#[test]
fn the_store_takes_keys_of_any_length() {
    let folder = scratch();
    let tree = Tree::open(folder.path(), 1 << 24).unwrap();
    let key = |length: usize, last: u8| [vec![7; length], vec![last]].concat();
    let lengths = [3, 510, 511, 512, 600, 70_000];
    let model: Model = lengths.iter().flat_map(|&n| [1, 7, 9].map(|last| (key(n, last), vec![last]))).collect();
    tree.put(Position(1), model.iter(), u64::MAX).unwrap();
    assert!(model.iter().all(|(key, value)| tree.get(key).unwrap().as_ref() == Some(value)));
    assert_eq!(scan(&tree, &[], &[255]).unwrap().into_iter().collect::<Model>(), model);
}

#[test]
fn a_damaged_store_fails_rather_than_lies() {
    let (folder, mut model) = (scratch(), Model::new());
    let tree = Tree::open(folder.path(), 1 << 24).unwrap();
    (1..=2).for_each(|position| put(&tree, &mut model, position, 20));
    drop(tree);
    let (mut opened, proven) = (0, std::cell::Cell::new(0));
    with_each_fault(folder.path(), |victim, offset| {
        let is_proven = |error: io::Error| {
            proven.set(proven.get() + 1);
            is_damage(&error)
        };
        let tree = match Tree::open(folder.path(), 1 << 24) {
            Ok(tree) => tree,
            Err(error) => return assert!(is_damage(&error), "{victim:?} at {offset}: {error}"),
        };
        opened += 1;
        assert_eq!(tree.position(), Position(2), "{victim:?} at {offset}");
        for (key, value) in &model {
            assert!(
                tree.get(key).map_or_else(is_proven, |found| found.as_ref() == Some(value)),
                "{victim:?} at {offset}"
            );
        }
        let all = model.clone().into_iter().collect::<Vec<_>>();
        assert!(scan(&tree, &[], &[255; 9]).map_or_else(is_proven, |found| found == all), "{victim:?} at {offset}");
    });
    // A table's data is not read at the start, and there are hundreds of bytes of it.
    assert!(opened > 500 && proven.get() > 500, "{opened} stores opened, and {} reads failed", proven.get());
}

/// Opening a table does not read the partitions of its index, and neither does a scan of its blocks.
#[test]
fn scrubbing_finds_damage_in_a_partition_of_an_index() {
    let folder = scratch();
    let tree = Tree::open(folder.path(), 1 << 24).unwrap();
    put(&tree, &mut Model::new(), 1, 20);
    let table = tree.table(tree.table_ids()[0]).unwrap();
    let (mut bytes, index) = (fs::read(&*table.path).unwrap(), table.regions.index.unwrap());
    bytes[index.offset().0 as usize + index.size() as usize - 1] ^= 1;
    fs::write(&*table.path, bytes).unwrap();
    assert!(is_damage(&errors::of_reading(scrub::check_blocks(&table).unwrap_err())));
}

/// Runs the calling test again in a process with 4 GiB of address space. Whether this is that process.
#[cfg(target_os = "linux")]
fn has_little_memory() -> bool {
    if std::env::var_os("LITTLE_MEMORY").is_some() {
        return true;
    }
    let mut again = std::process::Command::new("sh");
    again.args(["-c", r#"ulimit -v 4194304 && exec "$@""#, "sh"]).env("LITTLE_MEMORY", "1");
    again.arg(std::env::current_exe().unwrap()).args(["--exact", std::thread::current().name().unwrap()]);
    let output = again.output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
    false
}

#[test]
#[cfg(target_os = "linux")]
fn a_table_that_claims_billions_of_sections_is_damage_unless_it_is_unfinished() {
    if !has_little_memory() {
        return;
    }
    let (folder, mut model) = (scratch(), Model::new());
    let open = || Tree::open(folder.path(), 1 << 24);
    put(&open().unwrap(), &mut model, 1, 20);
    let (path, mut bytes) = snapshot(&folder.path().join("tables")).pop_first().unwrap();
    let list = bytes.windows(4).rposition(|it| it == b"TOC!").unwrap();
    bytes[list + 7] ^= 0x80;

    fs::write(path.with_file_name("99"), &bytes).unwrap();
    let tree = open().unwrap();
    assert_eq!(scan(&tree, &[], &[255; 9]).unwrap().len(), model.len());

    fs::write(&path, &bytes).unwrap();
    let scrubbed = scrub::check_blocks(&tree.table(tree.table_ids()[0]).unwrap());
    assert!(is_damage(&errors::of_reading(scrubbed.unwrap_err())));
    drop(tree);
    assert!(is_damage(&open().err().unwrap()));
}

#[test]
fn a_folder_is_refused_if_foreign_and_emptied_if_damaged() {
    let folder = scratch();
    let (path, data) = (folder.path(), folder.path().join("log/data"));
    let ours = Identity { cluster_identity: ClusterIdentity::default(), node: "a".into(), id: 0 };
    let refusal = |identity: &Identity| Folder::open(path, identity, None).err().unwrap().to_string();
    let keeps_data = |fail: Option<io::Error>| {
        let first = std::cell::Cell::new(fail);
        let open = |_: &Path| first.take().map_or(Ok(data.exists()), Err);
        let kept = Folder::open(path, &ours, None).unwrap().recover(None, open).ok();
        fs::create_dir_all(&data).unwrap();
        kept
    };
    assert_eq!([keeps_data(None), keeps_data(None)], [Some(false), Some(true)]);

    let lock = Folder::open(path, &ours, None).unwrap();
    assert!(refusal(&ours).contains("in use"));
    drop(lock);
    assert!(refusal(&Identity { node: "b".into(), ..ours.clone() }).contains("belongs to `a`"));
    let with = |cluster_identity| refusal(&Identity { cluster_identity, ..ours.clone() });
    assert!(with(ClusterIdentity { cluster: "other".into(), ..ClusterIdentity::default() }).contains("cluster"));
    assert!(with(ClusterIdentity { fingerprint: 1, ..ClusterIdentity::default() }).contains("incompatible program"));
    assert!(with(ClusterIdentity { shards: 1, ..ClusterIdentity::default() }).contains("another layout"));

    let numbered = [libc::ENOSPC, libc::EACCES, libc::EPERM, libc::EIO, libc::ESTALE].map(io::Error::from_raw_os_error);
    let unnumbered = [io::Error::new(io::ErrorKind::StorageFull, "with a path"), io::Error::other("unforeseen")];
    for unproven in numbered.into_iter().chain(unnumbered) {
        assert_eq!([keeps_data(Some(unproven)), keeps_data(None)], [None, Some(true)]);
    }
    assert_eq!(keeps_data(Some(damage("a wrong checksum"))), Some(false));
    assert!(path.join("damaged/1/log/data").exists());
    let identity = fs::read_to_string(path.join("identity")).unwrap();
    fs::write(path.join("identity"), identity.replace(r#""a""#, r#""b""#)).unwrap();
    assert_eq!(keeps_data(None), Some(false));
}

/// Answers and sealed keys are kept for ever, so a store only grows.
#[test]
fn the_stores_index_stays_within_the_memory_budget_and_every_key_is_still_found() {
    const MEMORY: usize = 1 << 20;
    let folder = scratch();
    let key = |n: u64| n.to_be_bytes();
    let check = |tree: &Tree, checkpoints: u64| {
        assert!(tree.index_bytes() < MEMORY / 3, "{} bytes, after {checkpoints} checkpoints", tree.index_bytes());
        for n in (0..500_000 + checkpoints * 100_000).step_by(997) {
            let is_stored = n < checkpoints * 100_000 && (n % 10 > 0 || n >= (checkpoints - 1) * 100_000);
            assert_eq!(tree.get(&key(n)).unwrap(), is_stored.then(|| vec![n as u8]), "{n}");
        }
    };
    let tree = Tree::open(folder.path(), MEMORY).unwrap();
    for position in 1..=12u64 {
        // Each checkpoint deletes a tenth of the keys of the one before, and adds its own.
        let [before, first, end] = [2, 1, 0].map(|back| position.saturating_sub(back) * 100_000);
        let deleted = (before..first).step_by(10).map(|n| (key(n), Vec::new()));
        let entries = deleted.chain((first..end).map(|n| (key(n), vec![n as u8])));
        tree.put(Position(position), entries, u64::MAX).unwrap();
        while tree.compact_once().unwrap() {}
        check(&tree, position);
    }
    drop(tree);
    check(&Tree::open(folder.path(), MEMORY).unwrap(), 12);
}

/// The filters of the smaller store already fill their quarter of the budget, and must make way for what each further table keeps.
#[test]
fn a_store_ten_times_as_large_pins_no_more_memory() {
    const MEMORY: usize = 256 << 10;
    let key = |n: u64| n.to_be_bytes().repeat(8);
    let folder = scratch();
    let tree = Tree::open(folder.path(), MEMORY).unwrap();
    for tables in [0..4, 4..40] {
        for first in tables.clone().map(|table| table * 10_000) {
            tree.put(Position(first + 1), (first..first + 10_000).map(|n| (key(n), [1])), u64::MAX).unwrap();
        }
        let pinned = tree.index_bytes();
        assert!((MEMORY / 6..=MEMORY / 4).contains(&pinned), "{pinned} bytes for {} tables", tables.end);
        assert!((0..tables.end * 10_000).step_by(97).all(|n| tree.get(&key(n)).unwrap() == Some(vec![1])));
    }
}

/// The budget is tiny, so that a small store stands for one that is over a thousand times the size of memory.
// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the top of each table's index is outside the budget")]
fn the_stores_index_stays_within_the_memory_budget_however_large_the_store() {
    const MEMORY: usize = 1 << 10;
    let folder = scratch();
    let tree = Tree::open(folder.path(), MEMORY).unwrap();
    tree.put(Position(1), (0..5000u64).map(|n| ([n.to_be_bytes(); 8].concat(), [1; 4096])), u64::MAX).unwrap();
    assert!(tree.index_bytes() < MEMORY, "the top of each table's index is outside the budget");
}
