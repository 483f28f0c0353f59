//! Scripted trouble on a running disk: rot, errors that are not rot, and little space.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use becalm_node::{Position, Status};

use super::super::Disk;
use super::super::tests::{options, scratch, snapshot};
use super::kernel::{Kind, Mount};
use super::run::{CrashPoint, Fault, Node, Scenario, Site, TIMEOUT, start};
use super::{full_grown, go_on_from, in_parallel, power_cuts, scenario};
use crate::mailbox::{Mailbox, Report};
use becalm_net::os::Ending;

pub const MOUNT: Mount = Mount::Direct;

pub fn scrubbing() -> Scenario {
    Scenario { scrubs: true, ..scenario(2, MOUNT) }
}

pub fn metric(node: &Node, name: &str) -> u64 {
    let mut status = Status::default();
    node.disk.add_metrics(&mut status);
    status.counters.iter().chain(&status.gauges).find(|(it, _)| it == name).unwrap().1
}

/// The paths of the tables, oldest first.
pub fn tables(crash_point: &CrashPoint) -> Vec<String> {
    let paths = crash_point.volume.list().into_iter().map(|(path, ..)| path.display().to_string());
    let mut tables: Vec<_> = paths.filter(|path| path.starts_with("data/store/tables/")).collect();
    tables.sort_by_key(|path| (path.len(), path.clone()));
    tables
}

/// Flips a byte on the disk, this many hundredths of the way through a file.
pub fn rot(node: &Node, path: &str, percent: usize) {
    node.world().contract.is_damaged = true;
    let bytes = fs::read(node.root.join(path)).unwrap();
    let (file, offset) = (File::options().write(true).open(node.root.join(path)).unwrap(), bytes.len() * percent / 100);
    file.write_all_at(&[!bytes[offset]], offset as u64).unwrap();
    file.sync_all().unwrap();
}

/// The next start must be an empty one that shows in the metrics, wherever it is interrupted.
pub fn assert_starts_over(from: &CrashPoint) -> Vec<CrashPoint> {
    let run = scenario(3, MOUNT).live(from, |node| {
        assert_eq!(node.world().contract.last(), Position(0), "the damaged data is still in use");
        node.wait(|node| metric(node, "disk_damaged") == 1);
    });
    assert_eq!(run.ending, None);
    run.crash_points
}

#[test]
fn damage_that_a_read_meets_is_set_aside_wherever_that_is_interrupted() {
    let from = full_grown(MOUNT);
    let reads: [fn(&Node); 2] = [|it| _ = it.store.get(&[0]), |it| it.store.scan(&[], &[255], &mut |_, _| true)];
    for read in reads {
        let run = scenario(2, MOUNT).live(&from, |node| {
            rot(node, tables(&from).last().unwrap(), 3);
            read(node);
        });
        assert_eq!(run.ending, Some(Ending::Restart));
        let crash_points = assert_starts_over(&power_cuts(run.last()).nth(1).unwrap());
        in_parallel(&crash_points, |crash_point| {
            power_cuts(crash_point).for_each(|cut| _ = assert_starts_over(&cut));
            go_on_from(crash_point, MOUNT);
        });
    }
}

#[test]
fn damage_that_compaction_meets_is_set_aside() {
    let from = full_grown(MOUNT);
    let run = scenario(2, MOUNT).live(&from, |node| {
        rot(node, tables(&from).last().unwrap(), 3);
        node.commit(1);
        node.checkpoint();
        node.quiesce();
    });
    assert_eq!(run.ending, Some(Ending::Restart));
    assert_starts_over(run.last());
}

#[test]
fn scrubbing_finds_damage_that_nothing_reads() {
    let from = full_grown(MOUNT);
    let manifest = from.volume.list().into_iter().map(|(path, ..)| path.display().to_string());
    let manifest = manifest.filter(|path| path.starts_with("data/store/v") || path == "data/store/current");
    // In a table: its data, its description of itself, and its list of contents.
    let places = tables(&from).into_iter().flat_map(|table| [3, 60, 90].map(|percent| (table.clone(), percent)));
    in_parallel(&Vec::from_iter(places.chain(manifest.map(|path| (path, 50)))), |(path, percent)| {
        let run = scrubbing().live(&from, |node| {
            node.wait(|node| metric(node, "scrub_passes") > 0);
            rot(node, path, *percent);
            let passes = metric(node, "scrub_passes");
            node.wait(|node| metric(node, "scrub_passes") > passes + 1);
        });
        assert_eq!(run.ending, Some(Ending::Restart), "{path} at {percent}%");
        assert_starts_over(run.last());
    });
}

#[test]
fn scrubbing_finds_nothing_in_a_store_that_is_healthy_and_busy() {
    let run = scrubbing().live(&CrashPoint::first(), |node| {
        node.work(30);
        let passes = metric(node, "scrub_passes");
        node.wait(|node| metric(node, "scrub_passes") > passes + 1);
        assert!(metric(node, "scrubbed_bytes") > 0 && metric(node, "store_hits") > 0);
        assert_eq!(["scrub_errors", "disk_damaged", "store_checkpoints"].map(|name| metric(node, name)), [0, 0, 30]);
    });
    assert_eq!(run.ending, None);
}

/// The library's checksum of the whole file is then wrong, though the file is right.
#[test]
fn scrubbing_accepts_a_table_whose_write_was_cut_short_and_then_went_on() {
    let healthy = scenario(2, MOUNT).live(&CrashPoint::first(), |node| node.work(2));
    let writes = healthy.sites.into_iter().filter(|site| site.kind == Kind::Write && site.thread == "checkpoint");
    in_parallel(&Vec::from_iter(writes.filter(|site| site.path.starts_with("data/store/tables"))), |site| {
        let run =
            Scenario { fault: Some(Fault::Full(site.clone(), 1)), ..scrubbing() }.live(&CrashPoint::first(), |node| {
                node.work(2);
                let passes = metric(node, "scrub_passes");
                node.wait(|node| metric(node, "scrub_passes") > passes + 1);
            });
        assert_eq!(run.ending, None);
    });
}

#[test]
fn an_error_in_scrubbing_is_counted_and_does_no_harm() {
    let site = Site { thread: "scrub".into(), nth: 1, kind: Kind::Read, path: "any".into() };
    let scenario = Scenario { fault: Some(Fault::Once(site, libc::EIO)), ..scrubbing() };
    let run = scenario.live(&full_grown(MOUNT), |node| {
        node.wait(|node| metric(node, "scrub_passes") > 1);
        assert_eq!(metric(node, "scrub_errors"), 1);
    });
    assert_eq!(run.ending, None);
}

#[test]
fn space_is_low_below_the_margin_until_it_is_well_above() {
    let from = full_grown(MOUNT);
    let stored = from.volume.list().into_iter().filter(|(path, ..)| path.starts_with("data/store/tables"));
    let stored = stored.filter_map(|(.., bytes)| bytes).map(|bytes| bytes.len() as u64).sum::<u64>();
    scenario(2, MOUNT).live(&from, |node| {
        node.wait(|node| metric(node, "disk_margin_bytes") > 0);
        // Three nodes, each with a quarter of its memory, two segments, and its tables but for their indexes.
        let margin = metric(node, "disk_margin_bytes");
        assert!((stored * 8 / 10..=stored).contains(&(margin / 3 - 1000 - 12_000)), "{margin} for {stored}");
        for (free, is_low) in [(margin, false), (margin - 1, true), (margin * 6 / 5, true), (margin * 13 / 10, false)] {
            // Once a later measurement shows, the event of the one before has come.
            for free in [free, free + u64::from(!is_low), free - u64::from(is_low)] {
                node.world().kernel.free_bytes = free;
                node.wait(|node| metric(node, "disk_free_bytes") == free);
            }
            assert_eq!(node.is_low, is_low, "with {free} free and a margin of {margin}");
        }
    });
}

/// As with a quota, which the free space does not show.
#[test]
fn a_merge_of_all_tables_that_finds_the_disk_full_is_put_off_and_nothing_waits() {
    let run = scenario(2, MOUNT).live(&full_grown(MOUNT), |node| {
        let shared = node.disk.shared.clone();
        let site = Site { thread: "merge".into(), nth: 1, kind: Kind::Write, path: "any".into() };
        node.world().fault = Some(Fault::Full(site, usize::MAX));
        let merge = move || crate::purge::FullMerges::default().attempt(&shared).unwrap();
        assert!(!std::thread::Builder::new().name("merge".into()).spawn(merge).unwrap().join().unwrap());
        assert_eq!(node.disk.shared.metrics.waits_for_space.load(Relaxed), 0);
        node.world().fault = None;
        node.work(1);
    });
    assert!(run.struck.is_some() && !run.has_failed);
}

#[test]
fn space_is_low_while_a_write_waits_for_space() {
    let run = scenario(1, MOUNT).live(&CrashPoint::first(), |node| {
        let site = Site { thread: "log".into(), nth: 1, kind: Kind::Write, path: "any".into() };
        node.world().fault = Some(Fault::Full(site, usize::MAX));
        node.append();
        node.wait(|node| node.is_low);
        assert!(!node.world().contract.is_synced());
        node.world().fault = None;
        node.wait(|node| !node.is_low && node.world().contract.is_synced());
        assert_eq!(node.disk.shared.metrics.waits_for_space.load(Relaxed), 1);
    });
    assert!(!run.has_failed);
}

/// A table that compaction has replaced is in no manifest, just like the unfinished one that is cleared away.
#[test]
fn a_scan_keeps_its_tables_through_a_compaction_and_a_full_disk() {
    let run = scenario(2, MOUNT).live(&full_grown(MOUNT), |node| {
        let tree = node.disk.shared.tree.clone();
        let held = tree.table(tree.table_ids()[0]).unwrap();
        node.work(1);
        assert!(tree.table(held.id()).is_none(), "it was not replaced");
        let site = Site { thread: "checkpoint".into(), nth: 1, kind: Kind::Write, path: "any".into() };
        node.world().fault = Some(Fault::Full(site, 2));
        node.work(1);
        assert!(held.path.exists());
    });
    assert!(run.struck.is_some() && !run.has_failed, "the checkpoint was meant to wait for space");
}

#[test]
fn a_fetch_gives_each_value_that_is_not_long() {
    let (folder, poll) = (scratch(), mio::Poll::new().unwrap());
    let (mailbox, reports) = Mailbox::new(poll.registry()).unwrap();
    let (mut disk, _) = start(&options(folder.path()), &mailbox, false).unwrap();
    let stored = [("long", vec![1; 1 << 20]), ("short", vec![2])];
    disk.shared.tree.put(becalm_node::Position(1), stored.into_iter(), u64::MAX).unwrap();
    let keys = ["absent", "long", "short"].map(|key| key.as_bytes().into());
    disk.fetcher.fetch(keys.to_vec()).unwrap();
    let [name, from, to] = ["range", "a", "z"].map(|it| becalm_node::Bytes::from(it.as_bytes()));
    disk.fetcher.warm(name.clone(), from..to).unwrap();
    let reports = std::iter::from_fn(|| reports.recv_timeout(TIMEOUT).ok());
    let fetched = reports.filter_map(|it| if let Report::Fetched(key, value) = it { Some((key, value)) } else { None });
    let expected = keys.into_iter().zip([Some(vec![]), None, Some(vec![2])]).chain([(name, None)]);
    assert_eq!(std::collections::BTreeMap::from_iter(fetched.take(4)), expected.collect());
}

#[test]
fn only_the_owner_can_read_the_data_and_the_anchor() {
    let is_private = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o077 == 0;
    scenario(1, MOUNT).live(&CrashPoint::first(), |node| {
        node.work(2);
        let all = node.world().kernel.volume.list();
        all.iter().for_each(|(path, ..)| assert!(is_private(&node.root.join(path)), "{path:?}"));
    });

    // As a backup tool might leave them.
    let (folder, poll) = (scratch(), mio::Poll::new().unwrap());
    let options = options(folder.path());
    let paths = options.storage.prepare().unwrap();
    paths.iter().for_each(|path| fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap());
    Disk::start(&options, &Mailbox::new(poll.registry()).unwrap().0).unwrap();
    assert!(paths.iter().all(|path| is_private(path)));
}

#[test]
fn the_anchor_is_refused_inside_the_data_folder_and_erased_if_restored() {
    let (folder, poll) = (scratch(), mio::Poll::new().unwrap());
    let mailbox = Mailbox::new(poll.registry()).unwrap().0;
    let mut inside = options(folder.path());
    inside.storage.anchor = folder.path().join("data/anchor");
    assert!(Disk::start(&inside, &mailbox).err().unwrap().to_string().contains("outside"));
    full_grown(MOUNT).volume.write_out(folder.path());
    let options = options(folder.path());
    options.storage.erase_anchor().unwrap();
    let (_running, recovered) = Disk::start(&options, &mailbox).unwrap();
    assert!(recovered.anchor.is_none() && recovered.checkpoint > Position(0));
    assert!(options.storage.erase_anchor().unwrap_err().to_string().contains("stop it first"));
}

#[test]
fn nothing_is_touched_without_both_the_data_folder_and_the_anchor() {
    let (grown, poll) = (full_grown(MOUNT), mio::Poll::new().unwrap());
    let mailbox = Mailbox::new(poll.registry()).unwrap().0;
    for (unmounted, words) in
        [(&["data"][..], "no data folder"), (&["anchors"], "no anchor"), (&["data", "anchors"], "and no anchor")]
    {
        let folder = scratch();
        grown.volume.write_out(folder.path());
        fs::remove_file(folder.path().join("data/lock")).unwrap();
        for mount_point in unmounted.iter().map(|name| folder.path().join(name)) {
            fs::remove_dir_all(&mount_point).and_then(|()| fs::create_dir(&mount_point)).unwrap();
        }
        let (before, options) = (snapshot(folder.path()), options(folder.path()));
        let refusal = Disk::start(&options, &mailbox).err().unwrap().to_string();
        assert!(refusal.contains(words) && refusal.contains("mount it"), "{refusal}");
        assert!(snapshot(folder.path()) == before, "it wrote something");

        assert_eq!(options.storage.prepare().unwrap().len(), unmounted.len());
        assert!(options.storage.prepare().unwrap().is_empty());
        let after = snapshot(folder.path());
        assert!(before.iter().all(|(path, bytes)| after[path] == *bytes), "preparing changed what was there");
        let (_, recovered) = Disk::start(&options, &mailbox).unwrap();
        assert_eq!(recovered.anchor.is_none(), unmounted.contains(&"anchors"));
        assert_eq!(recovered.checkpoint == Position(0), unmounted.contains(&"data"));
    }
}

/// A stranger's folder must not be let in because its identity could not be read at the first attempt.
#[test]
fn a_strangers_folder_is_refused_whichever_call_fails() {
    let from = full_grown(MOUNT);
    let sites = scenario(2, MOUNT).live(&from, |_| {}).sites;
    for site in sites.into_iter().filter(|site| site.path.ends_with("identity")) {
        let scenario = Scenario { name: "stranger", fault: Some(Fault::Once(site, libc::EIO)), ..scenario(2, MOUNT) };
        let run = scenario.live(&from, |_| panic!("it was let in"));
        assert_eq!(run.ending, Some(Ending::Fail));
        run.last().check();
    }
}

#[test]
fn a_stray_file_in_the_store_is_not_damage() {
    let (folder, poll) = (scratch(), mio::Poll::new().unwrap());
    full_grown(MOUNT).volume.write_out(folder.path());
    fs::write(folder.path().join("data/store/tables/1.copy"), "").unwrap();
    let refusal = Disk::start(&options(folder.path()), &Mailbox::new(poll.registry()).unwrap().0).err().unwrap();
    assert!(format!("{refusal:#}").contains("1.copy") && !folder.path().join("data/damaged").exists());
}
