//! Scripted trouble with the store's tables and its manifest: sound bytes in the wrong place, files that are gone or
//! cannot be read, and a change that fails while another is under way.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use super::super::table_reader::read_index;
use super::kernel::Kind;
use super::run::{CrashPoint, Fault, Node, Scenario, Site};
use super::trouble::{MOUNT, assert_starts_over, metric, scrubbing, tables};
use super::{full_grown, go_on_from, in_parallel, power_cuts, scenario};
use becalm_net::os::Ending;

fn scrub_twice(node: &mut Node) {
    let passes = metric(node, "scrub_passes");
    node.wait(|node| metric(node, "scrub_passes") > passes + 1);
}

/// Two runs write tables with the same keys and other values, so the blocks of one fit into the other.
#[test]
fn scrubbing_finds_a_sound_block_from_another_table() {
    let [own, other] = [1, 2].map(|run| scenario(run, MOUNT).live(&CrashPoint::first(), |node| node.work(1)));
    let (own, other) = (own.last(), other.last());
    let foreign = other.volume.list().into_iter().find(|(path, ..)| path.ends_with(&tables(other)[0]));
    let foreign = foreign.and_then(|(.., bytes)| bytes).unwrap();
    let run = scrubbing().live(own, |node| {
        let tree = node.disk.shared.tree.clone();
        let table = tree.table(tree.table_ids()[0]).unwrap();
        let block = read_index(&table).unwrap()[0].iter().next().unwrap().size as usize;
        node.world().contract.is_damaged = true;
        let file = File::options().write(true).open(&*table.path).unwrap();
        file.write_all_at(&foreign[..block], 0).unwrap();
        scrub_twice(node);
    });
    assert_eq!(run.ending, Some(Ending::Restart));
    assert_starts_over(run.last());
}

#[test]
fn a_table_that_could_not_be_read_is_reported_until_it_can_be_even_after_a_restart() {
    let from = full_grown(MOUNT);
    let run = scrubbing().live(&from, |node| {
        node.world().fault = Some(Fault::Unreadable(tables(&from)[0].clone().into()));
        scrub_twice(node);
        assert!(node.is_unreadable, "a table that cannot be read is not reported");
    });
    assert_eq!(run.ending, None);
    let start = |from: &CrashPoint, is_unreadable| {
        scenario(4, MOUNT).live(from, |node| {
            node.wait(|_| true);
            assert_eq!(node.is_unreadable, is_unreadable);
        })
    };
    let restarted = power_cuts(run.last()).nth(1).unwrap();
    start(&restarted, true);
    let healed = Scenario { run: 3, ..scrubbing() }.live(&restarted, |node| {
        scrub_twice(node);
        assert!(!node.is_unreadable);
    });
    start(healed.last(), false);
}

/// Without its recorded sum, a table whose write was cut short has only the library's, which is wrong.
#[test]
fn scrubbing_accepts_sound_tables_whose_sums_are_lost() {
    let healthy = scenario(2, MOUNT).live(&CrashPoint::first(), |node| node.work(2));
    let writes = healthy.sites.into_iter().filter(|site| site.kind == Kind::Write && site.thread == "checkpoint");
    in_parallel(&Vec::from_iter(writes.filter(|site| site.path.starts_with("data/store/tables"))), |site| {
        let scenario = Scenario { fault: Some(Fault::Full(site.clone(), 1)), ..scenario(2, MOUNT) };
        let run = scenario.live(&CrashPoint::first(), |node| node.work(2));
        let run = Scenario { run: 3, ..scrubbing() }.live(&power_cuts(run.last()).nth(1).unwrap(), |node| {
            assert!(fs::read(node.root.join("data/store/sums")).unwrap().is_empty());
            scrub_twice(node);
        });
        assert_eq!(run.ending, None);
    });
}

#[test]
fn a_table_that_compaction_finds_missing_or_cut_short_is_damage() {
    let from = full_grown(MOUNT);
    for is_missing in [true, false] {
        let run = scenario(2, MOUNT).live(&from, |node| {
            node.world().contract.is_damaged = true;
            let table = node.root.join(&tables(&from)[2]);
            if is_missing { fs::remove_file(table) } else { fs::write(table, "") }.unwrap();
            node.commit(1);
            node.checkpoint();
            node.quiesce();
        });
        assert_eq!(run.ending, Some(Ending::Restart));
        assert_starts_over(run.last());
    }
}

#[test]
fn a_table_that_compaction_cannot_create_is_not_damage() {
    let site = Site { thread: "compact".into(), nth: 1, kind: Kind::Write, path: "any".into() };
    let scenario = Scenario { fault: Some(Fault::Once(site, libc::ENOENT)), ..scenario(2, MOUNT) };
    let run = scenario.live(&full_grown(MOUNT), |node| node.work(1));
    assert!(run.has_failed && run.ending.is_none());
}

/// The manifest that is in force on the disk may then be one that the library does not know of, and would write over.
#[test]
fn every_sync_of_a_checkpoint_fails_in_turn_while_a_compaction_is_under_way() {
    let from = full_grown(MOUNT);
    let live = |fault: Option<Fault>| {
        scenario(2, MOUNT).live(&from, |node| {
            // Otherwise the round at the start could be the one that is held, and two wake-ups would count as one.
            node.quiesce();
            node.world().holds_compaction = true;
            node.commit(1);
            node.checkpoint();
            node.wait(|node| node.world().held.is_some());
            node.commit(1);
            node.world().fault = fault;
            node.checkpoint();
            node.wait(|node| node.world().contract.is_checkpointed());
            node.world().holds_compaction = false;
            node.quiesce();
        })
    };
    let syncs =
        Vec::from_iter(live(None).sites.into_iter().filter(|it| it.thread == "checkpoint" && it.kind == Kind::Sync));
    let faults = syncs[syncs.len() / 2..].iter().flat_map(|site| [libc::ENOSPC, libc::EIO].map(|it| (site, it)));
    in_parallel(&Vec::from_iter(faults), |&(site, error)| {
        let run = live(Some(Fault::Once(site.clone(), error)));
        assert_eq!(run.ending, None);
        let after = &run.crash_points[run.struck.expect("the fault strikes")..];
        after.iter().for_each(|crash_point| power_cuts(crash_point).take(3).for_each(|cut| cut.check()));
        go_on_from(run.last(), MOUNT);
    });
}
