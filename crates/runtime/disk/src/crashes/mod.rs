//! Crash tests: the real threads, log, anchor and store, stopped at every step, and held to the host's contract.
//!
//! A [`Scenario`] runs a disk once, from its start, with its system calls trapped (`trap`, `kernel`). Before each call
//! it records what is durable and what is not (`volume`), and what has been promised (`contract`). From any such
//! [`CrashPoint`] the tests make the disks that a power cut could leave, and start on those. `journal/crash-tests.md`
//! has the reasons.

mod aside;
mod contract;
mod images;
mod kernel;
mod run;
mod tables;
mod trap;
mod trouble;
mod upgrade;
mod volume;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use kernel::{Kind, Mount};
use run::{CrashPoint, Fault, Run, Scenario, Site};
use volume::Fate;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use becalm_net::os::Ending;

/// The checkpoint after these starts a compaction.
const ROUNDS_BEFORE_COMPACTION: usize = 8;

#[test]
fn the_power_is_cut_at_every_step_with_buffered_writes() {
    cut_the_power_at_every_step(Mount::Buffered);
}

#[test]
fn the_power_is_cut_at_every_step_with_one_flush_for_log_and_anchor() {
    let run = cut_the_power_at_every_step(Mount::Direct);
    let count = |kind| run.sites.iter().filter(|it| it.kind == kind && it.path.ends_with("anchor")).count();
    assert!(count(Kind::Sync) * 4 < count(Kind::Write), "the anchor was meant to share the log's flush");
}

#[test]
fn the_power_is_cut_at_every_step_with_one_call_for_log_and_anchor() {
    let run = cut_the_power_at_every_step(Mount::Joint);
    let writes = Vec::from_iter(run.sites.iter().filter(|it| it.thread == "log" && it.kind != Kind::Look));
    let is_anchor_first = |steps: &[&Site]| {
        steps[0].path.ends_with("anchor") && steps[1].kind == Kind::Write && steps[1].path.starts_with("data/log")
    };
    assert!(writes.windows(2).filter(|it| it[0].kind == Kind::Write).any(is_anchor_first), "no write was joint");
}

#[test]
fn the_power_is_cut_at_every_step_with_the_anchor_on_another_device() {
    cut_the_power_at_every_step(Mount::Apart);
}

fn cut_the_power_at_every_step(mount: Mount) -> Run {
    let run = scenario(1, mount).live(&CrashPoint::first(), |node| node.work(ROUNDS_BEFORE_COMPACTION + 2));
    assert!(run.ending.is_none() && !run.has_failed);
    assert!(run.has("compact", Kind::Write, "data/store/tables"), "nothing was compacted");
    assert!(files(run.last(), "data/log") <= 4, "the log's segments are not used again");
    in_parallel(&run.crash_points, |crash_point| power_cuts(crash_point).for_each(|cut| cut.check()));
    run
}

#[test]
fn the_power_is_cut_while_checkpoints_race_with_compaction_and_spare_segments_are_deleted() {
    let run = scenario(2, Mount::Direct).live(&full_grown(Mount::Direct), |node| {
        node.commit(100);
        for _ in 0..4 {
            node.checkpoint();
            node.commit(3);
        }
        node.wait(|node| node.world().contract.is_checkpointed());
        node.commit(1);
    });
    assert!(run.has("log", Kind::Delete, "data/log"), "no segment was deleted");
    in_parallel(&run.crash_points, |crash_point| power_cuts(crash_point).take(3).for_each(|cut| cut.check()));
}

#[test]
fn the_power_is_cut_at_every_step_of_a_purge() {
    for mount in [Mount::Buffered, Mount::Direct, Mount::Joint] {
        let run = scenario(1, mount).live(&CrashPoint::first(), |node| {
            node.work(2);
            node.disk.log.send(super::writers::LogJob::Cut(std::sync::mpsc::channel().0)).unwrap();
            node.commit(1);
            node.checkpoint();
            node.wait(|node| node.world().contract.is_checkpointed());
            node.disk.shared.tree.compact_all().unwrap();
            node.commit(1);
        });
        assert!(run.has("log", Kind::Delete, "data/log"), "no segment was deleted");
        in_parallel(&run.crash_points, |crash_point| power_cuts(crash_point).take(4).for_each(|cut| cut.check()));
    }
}

/// What a killed process left unsynced is still unsynced when the next one relies on it.
#[test]
fn the_process_is_killed_at_every_step_and_the_power_is_cut_in_its_next_run() {
    for mount in [Mount::Buffered, Mount::Direct, Mount::Joint] {
        in_parallel(&short_lives(mount).map(|run| run.crash_points).concat(), |killed| go_on_from(killed, mount));
    }
}

#[test]
fn the_power_is_cut_at_every_step_and_again_in_the_next_run() {
    let crash_points = short_lives(Mount::Direct).map(|run| run.crash_points).concat();
    in_parallel(&crash_points, |crash_point| go_on_from(&power_cuts(crash_point).next().unwrap(), Mount::Direct));
}

#[test]
fn the_disk_fills_up_at_every_write_and_the_work_goes_on_when_there_is_space() {
    fill_the_disk_at_each_write(Mount::Direct, |_| true);
}

#[test]
fn the_disk_fills_up_at_either_half_of_a_joint_write() {
    fill_the_disk_at_each_write(Mount::Joint, |site| site.thread == "log");
}

fn fill_the_disk_at_each_write(mount: Mount, is_tried: fn(&Site) -> bool) {
    with_each_fault(
        mount,
        |site| (site.kind == Kind::Write && is_tried(&site)).then_some(Fault::Full(site, 3)),
        |run, healthy| {
            let (end, story) = (run.last(), &run.last().story);
            assert!(run.ending.is_none() && !run.has_failed, "it gave up:{story}");
            assert_eq!(
                files(end, "data/store"),
                files(healthy.last(), "data/store"),
                "attempts left files behind:{story}"
            );
        },
    );
}

#[test]
fn every_call_fails_in_turn_and_nothing_is_lost_or_made_up() {
    for mount in [Mount::Buffered, Mount::Direct, Mount::Joint] {
        // Only writing differs between the two.
        let is_new = |site: &Site| mount == Mount::Buffered || site.thread == "log";
        with_each_fault(
            mount,
            |site| is_new(&site).then_some(Fault::Once(site, libc::EIO)),
            |run, _| {
                assert_ne!(run.ending, Some(Ending::Restart), "an error was taken for damage:{}", run.last().story);
            },
        );
    }
}

/// A full disk is the one error after which a write is tried again, but a sync must not be.
#[test]
fn every_sync_in_turn_finds_the_disk_full() {
    let fault = |site: Site| (site.kind == Kind::Sync).then_some(Fault::Once(site, libc::ENOSPC));
    with_each_fault(Mount::Buffered, fault, |run, _| assert_ne!(run.ending, Some(Ending::Restart)));
}

fn scenario(run: u64, mount: Mount) -> Scenario {
    Scenario { name: "a", run, mount, fault: None, scrubs: false }
}

/// A disk that is one checkpoint short of a compaction.
fn full_grown(mount: Mount) -> CrashPoint {
    scenario(1, mount).live(&CrashPoint::first(), |node| node.work(ROUNDS_BEFORE_COMPACTION)).last().clone()
}

/// One on a new disk, and one that recovers and compacts.
fn short_lives(mount: Mount) -> [Run; 2] {
    let runs = [CrashPoint::first(), full_grown(mount)].map(|from| scenario(2, mount).live(&from, |node| node.work(1)));
    assert!(runs[1].has("compact", Kind::Write, "data/store/tables"), "nothing was compacted");
    runs
}

/// Repeats the short runs, once for each of their calls for which `fault` returns a fault. `judge` is also given the
/// run that had no fault.
fn with_each_fault(mount: Mount, fault: impl Fn(Site) -> Option<Fault>, judge: impl Fn(&Run, &Run) + Sync) {
    for from in [CrashPoint::first(), full_grown(mount)] {
        let live = |fault| Scenario { fault, ..scenario(2, mount) }.live(&from, |node| node.work(1));
        let healthy = live(None);
        let faults: Vec<_> = healthy.sites.iter().cloned().filter_map(&fault).collect();
        let struck = AtomicUsize::new(0);
        in_parallel(&faults, |fault| {
            let run = live(Some(fault.clone()));
            judge(&run, &healthy);
            // The log groups batches as they happen to come, so its last few calls may not be made.
            let Some(first) = run.struck else { return };
            struck.fetch_add(1, Relaxed);
            let soon = run.crash_points.iter().skip(first).take(12).filter(|it| it.story.contains("before Sync"));
            soon.chain([run.last()])
                .for_each(|crash_point| power_cuts(crash_point).take(2).for_each(|cut| cut.check()));
            go_on_from(run.last(), mount);
        });
        assert!(struck.into_inner() * 2 > faults.len(), "the faults do not strike");
    }
}

/// Starts again and logs a little, with a power cut at some steps of that, and as soon as it has recovered.
fn go_on_from(crash_point: &CrashPoint, mount: Mount) {
    let mut recovered = None;
    let run = scenario(3, mount).live(crash_point, |node| {
        let world = node.world();
        recovered = Some(CrashPoint {
            volume: world.kernel.volume.clone(),
            contract: world.contract.clone(),
            story: crash_point.story.clone(),
        });
        drop(world);
        node.commit(1);
    });
    assert!(run.ending.is_none() && !run.has_failed, "it cannot go on:{}", run.last().story);
    let any = &run.crash_points[random(&crash_point.story, 0) as usize % run.crash_points.len()];
    power_cuts(any).next().unwrap().check();
    [&recovered.unwrap(), run.last()].iter().for_each(|crash_point| power_cuts(crash_point).nth(1).unwrap().check());
}

/// What a power cut could leave of the unsynced changes: any of them; none; all; and then, where a sync is about to
/// close the matter, each of the latest alone, lost alone, and torn.
fn power_cuts(crash_point: &CrashPoint) -> impl Iterator<Item = CrashPoint> {
    let count = crash_point.volume.unsynced.len();
    let torn = |index| Fate::Torn(random(&crash_point.story, index));
    let any = |index| [Fate::Lost, Fate::Kept, torn(index)][random(&crash_point.story, index) as usize % 3];
    let mut cuts = vec![(0..count).map(any).collect(), vec![Fate::Lost; count], vec![Fate::Kept; count]];
    for odd in (0..count).rev().take(if crash_point.story.contains("before Sync") { 3 } else { 0 }) {
        for (one, rest) in [(Fate::Kept, Fate::Lost), (Fate::Lost, Fate::Kept), (torn(odd), Fate::Kept)] {
            cuts.push((0..count).map(|index| if index == odd { one } else { rest }).collect());
        }
    }
    cuts.into_iter().map(|fates: Vec<Fate>| CrashPoint {
        volume: crash_point.volume.after_power_cut(|index| fates[index]),
        contract: crash_point.contract.clone(),
        story: format!(
            "{}\npower cut: {:?}",
            crash_point.story,
            Vec::from_iter(fates.iter().zip(&crash_point.volume.unsynced))
        ),
    })
}

fn random(story: &str, index: usize) -> u64 {
    xxh3_64_with_seed(story.as_bytes(), index as u64)
}

fn files(crash_point: &CrashPoint, folder: &str) -> usize {
    crash_point.volume.list().iter().filter(|(path, _, bytes)| path.starts_with(folder) && bytes.is_some()).count()
}

/// Stops at the first failure.
fn in_parallel<T: Sync>(all: &[T], check: impl Fn(&T) + Sync) {
    let next = AtomicUsize::new(0);
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                while let Some(item) = all.get(next.fetch_add(1, Relaxed)) {
                    if let Err(panic) = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| check(item))) {
                        next.store(all.len(), Relaxed);
                        std::panic::resume_unwind(panic);
                    }
                }
            });
        }
    });
}
