//! Tests that a start destroys nothing which may be the only copy of a write.

use std::fs;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::history_tests::{Machine, Running, copy};
use super::leftovers::Leftovers;
use super::tests::{scratch, snapshot};

/// Starts the node a few times. Each file that was in these parts of its data must then be somewhere in its data folder.
fn assert_keeps(machine: &Machine, parts: &[&str], before_the_start: impl FnOnce()) {
    let wanted = Vec::from_iter(parts.iter().flat_map(|part| snapshot(&machine.path("data").join(part))));
    before_the_start();
    let count_files = |node: &mut Running| {
        node.settle();
        snapshot(&machine.path("data")).len()
    };
    let files = [(); 2].map(|()| machine.run(count_files));
    assert_eq!(files[0], files[1], "each start keeps more");
    // Once the node has caught up, its anchor vouches for its data, and its log's files are used again.
    for _ in 0..3 {
        machine.run(|node| _ = node.commit(20, 2000).checkpoint());
    }
    let found = snapshot(&machine.path("data"));
    for (path, bytes) in wanted {
        assert!(found.values().any(|it| *it == bytes), "{} was destroyed", path.display());
    }
}

fn flip(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn tables_that_are_newer_than_a_backup_which_is_copied_over_them_are_kept() {
    let (machine, backup) = (Machine::new("a"), scratch());
    machine.run(|node| _ = node.commit(3, 10).checkpoint());
    copy(&machine.path("data"), backup.path());
    for _ in 0..2 {
        machine.run(|node| _ = node.commit(3, 10).checkpoint());
    }
    fs::remove_file(&machine.logs()[1]).unwrap();
    assert_keeps(&machine, &["store/tables"], || copy(backup.path(), &machine.path("data")));
    let unlisted = snapshot(&machine.path("data/damaged/1/store/unlisted")).into_keys();
    assert!(unlisted.last().unwrap().file_name().unwrap().as_encoded_bytes().starts_with(b"v"), "their list is gone");
}

/// The backup is whole by itself, and the present log passes for files that its checkpoint has made spare.
#[test]
fn data_is_kept_when_the_backup_of_an_earlier_disk_with_a_longer_log_is_copied_over_it() {
    for is_anchor_erased in [false, true] {
        let (earlier, present) = (Machine::new("a"), Machine::new("a"));
        earlier.run(|node| _ = node.commit(20, 2000).checkpoint().commit(1, 10).checkpoint());
        present.run(|node| _ = node.commit(2, 10).checkpoint().commit(2, 10));
        assert_keeps(&present, &["store/tables", "log"], || {
            copy(&earlier.path("data"), &present.path("data"));
            if is_anchor_erased {
                fs::write(present.path("anchors/anchor"), "").unwrap();
            }
        });
    }
}

/// That looks like a write which a crash cut short, but the records behind it were acknowledged.
#[test]
fn the_newest_log_file_is_kept_if_it_has_rotted() {
    for rotten_record in [0, 2] {
        let machine = Machine::new("a");
        machine.run(|node| _ = node.commit(6, 100));
        flip(&machine.logs()[0], rotten_record * 112 + 50);
        assert_keeps(&machine, &["log"], || {});
    }
}

#[test]
fn every_table_that_claims_billions_of_sections_is_kept() {
    let machine = Machine::new("a");
    machine.run(|node| _ = node.commit(3, 10).checkpoint().commit(3, 10).checkpoint());
    for (path, bytes) in snapshot(&machine.path("data/store/tables")) {
        flip(&path, bytes.windows(4).rposition(|it| it == b"TOC!").unwrap() + 7);
    }
    assert_keeps(&machine, &["store/tables"], || {});
}

#[test]
fn what_a_crash_left_is_deleted_if_the_anchor_vouches_for_the_rest() {
    let machine = Machine::new("a");
    machine.run(|node| _ = node.commit(3, 10).checkpoint());
    let tables = snapshot(&machine.path("data/store/tables"));
    flip(&machine.logs()[0], 5000);
    for unfinished in ["data/store/tables/7", "data/store/v9"] {
        fs::write(machine.path(unfinished), "unfinished").unwrap();
    }
    assert!(machine.is_trusted() && snapshot(&machine.path("data/store/tables")) == tables);
    assert!(snapshot(&machine.path("data/store/unlisted")).is_empty() && !machine.path("data/leftovers").exists());
}

/// The backup's log file has the name of the present one and replaces it, so only the tables have the later writes.
#[test]
fn newer_tables_are_kept_when_a_backup_is_copied_over_them_with_its_anchor() {
    let (machine, backup) = (Machine::new("a"), scratch());
    machine.run(|node| {
        node.commit(3, 10).checkpoint().settle();
        copy(&machine.path(""), backup.path());
        node.commit(3, 10).checkpoint();
    });
    assert_keeps(&machine, &["store/tables"], || copy(backup.path(), &machine.path("")));
}

#[test]
fn data_is_kept_when_an_earlier_disk_with_a_longer_log_is_copied_over_it_with_its_anchor() {
    let (earlier, present) = (Machine::new("a"), Machine::new("a"));
    earlier.run(|node| _ = node.commit(20, 2000).checkpoint().commit(1, 10).checkpoint());
    present.run(|node| _ = node.commit(2, 10).checkpoint().commit(2, 10));
    assert_keeps(&present, &["store/tables", "log"], || copy(&earlier.path(""), &present.path("")));
}

/// A forced recovery may need this replica's data.
#[test]
fn damage_in_an_older_log_file_leaves_the_store_and_the_log_before_it_in_use() {
    let machine = Machine::new("a");
    machine.run(|node| _ = node.commit(1, 2000).checkpoint().commit(12, 2000));
    let (victim, later) = (machine.logs()[1].clone(), machine.logs().split_off(2));
    let wanted = Vec::from_iter(later.iter().map(|path| fs::read(path).unwrap()).filter(|it| !it.is_empty()));
    let first_log = machine.logs()[0].clone();
    flip(&victim, 100);
    assert!(!machine.is_trusted() && !machine.is_trusted());
    assert!(first_log.exists() && !snapshot(&machine.path("data/store/tables")).is_empty());
    let kept = snapshot(&machine.path("data/leftovers"));
    assert!(!wanted.is_empty() && wanted.iter().all(|bytes| kept.values().any(|it| it == bytes)));
    assert!(machine.path("data/damaged").exists(), "the damage is not reported");
}

/// Labels the leftovers as of one founding, and says whether any stay once the peers have vouched for another, or the same.
fn do_any_stay(machine: &Machine, labelled: Option<u64>, vouched_for: u64) -> bool {
    let leftovers = Leftovers::of(&machine.path("data"));
    leftovers.label(labelled).unwrap();
    (0..2).for_each(|_| leftovers.make_room(vouched_for, |_| true).unwrap());
    leftovers.exist()
}

#[test]
fn leftovers_of_the_datas_own_history_go_once_the_peers_vouch_for_its_founding() {
    for (file, offset) in [(1, 50), (1, 2100), (4, 50)] {
        let machine = Machine::new("a");
        machine.run(|node| _ = node.commit(1, 2000).checkpoint().commit(24, 2000));
        let logs = machine.logs();
        flip(&logs[file.min(logs.len() - 1)], offset);
        assert!(!machine.is_trusted());
        assert!(do_any_stay(&machine, Some(7), 8), "a forced recovery may have forgotten what they have");
        assert!(!do_any_stay(&machine, Some(8), 7), "file {file} at {offset}");
    }
}

#[test]
fn leftovers_go_for_an_erase_only_once_the_node_has_caught_up() {
    let machine = Machine::new("a").erasing();
    machine.run(|node| _ = node.commit(1, 2000).checkpoint().commit(24, 2000));
    flip(&machine.logs()[1], 50);
    machine.run(|Running { disk, .. }| {
        // The disk's own thread notes this before each look at whether to delete them.
        let await_a_look = || {
            disk.shared.metrics.leftovers.store(2, Relaxed);
            while disk.shared.metrics.leftovers.load(Relaxed) == 2 {
                std::thread::sleep(Duration::from_millis(1));
            }
        };
        disk.label_leftovers(Some(7)).unwrap();
        disk.allow_deletion_of_leftovers(Some(7));
        for has_caught_up in [false, true] {
            disk.allow_deletion_to_erase(|| has_caught_up);
            (0..4).for_each(|_| await_a_look());
            assert_eq!(machine.path("data/leftovers").exists(), !has_caught_up);
        }
    });
}

#[test]
fn leftovers_of_another_history_or_of_none_stay_whatever_the_peers_have() {
    let (earlier, present) = (Machine::new("a"), Machine::new("a"));
    earlier.run(|node| _ = node.commit(20, 2000).checkpoint().commit(1, 10).checkpoint());
    present.run(|node| _ = node.commit(2, 10).checkpoint().commit(2, 10));
    copy(&earlier.path("data"), &present.path("data"));
    present.run(|_| {});
    assert!(do_any_stay(&present, Some(7), 7));

    let blank = Machine::new("a");
    blank.run(|node| _ = node.commit(6, 100));
    flip(&blank.logs()[0], 50);
    assert!(!blank.is_trusted() && do_any_stay(&blank, None, 0));
}

#[test]
fn an_operators_file_in_the_store_is_kept_although_it_is_named_like_a_manifest() {
    let machine = Machine::new("a");
    machine.run(|node| _ = node.commit(3, 10).checkpoint());
    fs::write(machine.path("data/store/volume-notes.txt"), "mine").unwrap();
    assert!(machine.is_trusted());
    assert!(snapshot(&machine.path("data/store")).values().any(|it| it == b"mine"));
}
