//! Runs that pile up in the first level, of which a manifest can list only so many.

use std::ops::RangeInclusive;

use lsm_tree::{InternalValue, ValueType};

use super::*;
use crate::tests::scratch;

/// Each checkpoint has a key of its own, and overwrites two that lie on either side, so it is a run by itself.
fn entries(n: u16) -> [(Vec<u8>, Vec<u8>); 3] {
    [vec![0], [&[1], &n.to_be_bytes()[..]].concat(), vec![2]].map(|key| (key, n.to_be_bytes().into()))
}

fn put(tree: &Tree, checkpoints: RangeInclusive<u16>) {
    checkpoints.for_each(|n| tree.put(Position(n.into()), entries(n).into_iter(), u64::MAX).unwrap());
}

/// Gives a checkpoint straight to the library.
fn put_unchecked(tree: &Tree, n: u16) {
    let value = |(key, value)| Ok(InternalValue::from_components(key, value, u64::from(n), ValueType::Value));
    let (tables, _) = tree.tree.flush_to_tables(entries(n).into_iter().map(value)).unwrap().unwrap();
    tree.tree.register_tables(&tables, None, None, &[], SeqNo::MAX).unwrap();
}

fn assert_has_all(tree: &Tree, last: u16) {
    assert_eq!(tree.position(), Position(last.into()));
    for (key, value) in (1..last).map(|n| entries(n)[1].clone()).chain(entries(last)) {
        assert_eq!(tree.get(&key).unwrap(), Some(value));
    }
}

/// Adds checkpoints until they would wait, and gives the number of the last.
fn fill(tree: &Tree) -> u16 {
    let mut last = tree.position().0 as u16;
    while !tree.compaction_is_behind() {
        last += 1;
        put(tree, last..=last);
    }
    last
}

#[test]
fn a_store_opens_however_many_checkpoints_it_was_given_without_a_compaction() {
    let folder = scratch();
    let tree = Tree::open(folder.path(), 1 << 24).unwrap();
    put(&tree, 1..=256);
    assert!(tree.tree.l0_run_count() <= MOST_RUNS);
    drop(tree);
    assert_has_all(&Tree::open(folder.path(), 1 << 24).unwrap(), 256);
}

#[test]
fn a_manifest_whose_count_of_runs_has_overflowed_is_mended_and_kept() {
    let folder = scratch();
    let open = || Tree::open(folder.path(), 1 << 24).unwrap();
    let tree = open();
    put(&tree, 1..=2);
    tree.compact_all().unwrap();
    (3..=258).for_each(|n| put_unchecked(&tree, n));
    assert_eq!(tree.tree.l0_run_count(), 256);
    let (overfull, _) = tree.snapshot().unwrap();
    drop(tree);
    assert_has_all(&open(), 258);
    assert_eq!(fs::read(folder.path().join(format!("overfull-v{}", overfull.version))).unwrap(), overfull.bytes);

    // An image is installed with the manifest that it was taken with.
    overfull.write(folder.path()).unwrap();
    let tree = open();
    assert_has_all(&tree, 258);
    assert_eq!(fs::read_dir(folder.path().join(manifest::UNLISTED)).unwrap().count(), 0);
    put(&tree, 259..=260);
    while tree.compact_once().unwrap() {}
    drop(tree);
    assert_has_all(&open(), 260);
}

#[test]
fn checkpoints_go_on_while_the_backlog_of_a_long_merge_is_worked_off() {
    let folder = scratch();
    let tree = Tree::open(folder.path(), 1 << 24).unwrap();
    put(&tree, 1..=2);
    tree.conditions.is_compacting_all.store(true, Relaxed);
    let long_merge = || {
        tree.tree.major_compact(tree.table_bytes, SeqNo::MAX)?;
        (3..).take_while(|_| !tree.compaction_is_behind()).for_each(|n| put_unchecked(&tree, n));
        Ok(())
    };
    tree.compact(long_merge).unwrap();
    tree.conditions.is_compacting_all.store(false, Relaxed);
    let backlog = tree.tree.l0_run_count();
    fill(&tree);
    assert_eq!((backlog, tree.tree.l0_run_count()), (170, MOST_RUNS));
    while tree.compact_once().unwrap() {}
    let last = fill(&tree);
    assert_eq!(tree.tree.l0_run_count(), 24);
    assert_has_all(&tree, last);
}

#[test]
fn a_merge_of_all_tables_is_given_up_once_space_is_low_and_leaves_nothing_behind() {
    let folder = scratch();
    let tree = Tree::open(folder.path(), 1 << 24).unwrap();
    put(&tree, 1..=10);
    tree.conditions.is_low_on_space.store(true, Relaxed);
    assert!(tree.compact_all().is_err_and(|error| is_full(&error)));
    assert_eq!(fs::read_dir(folder.path().join("tables")).unwrap().count(), 10);
    assert!(tree.compact_once().unwrap());
    put(&tree, 11..=11);
    tree.conditions.is_low_on_space.store(false, Relaxed);
    tree.compact_all().unwrap();
    assert_has_all(&tree, 11);
}
