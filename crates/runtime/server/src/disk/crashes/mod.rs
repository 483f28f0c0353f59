//! Crash tests: the real threads, log, anchor and store, stopped at every step, and held to the host's contract.
//!
//! A [`Plan`] runs one life of a disk with its system calls trapped (`trap`, `kernel`), and notes before each what is
//! durable and what is not (`volume`), and what has been promised (`contract`). From any such [`Moment`] the tests make
//! the disks that a power cut could leave, and start on those. `journal/crash-tests.md` has the reasons.

mod contract;
mod kernel;
mod life;
mod trap;
mod trouble;
mod volume;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use kernel::{Kind, Mount};
use life::{Fault, Life, Moment, Plan, Site};
use volume::Fate;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::os::Ending;

/// The checkpoint after these starts a compaction.
const ROUNDS_BEFORE_COMPACTION: usize = 8;

#[test]
fn the_power_is_cut_at_every_step_with_buffered_writes() {
    cut_the_power_at_every_step(Mount::Buffered);
}

#[test]
fn the_power_is_cut_at_every_step_with_one_flush_for_log_and_anchor() {
    let life = cut_the_power_at_every_step(Mount::Direct);
    let count = |kind| life.sites.iter().filter(|it| it.kind == kind && it.path.ends_with("anchor")).count();
    assert!(count(Kind::Sync) * 4 < count(Kind::Write), "the anchor was meant to share the log's flush");
}

#[test]
fn the_power_is_cut_at_every_step_with_the_anchor_on_another_device() {
    cut_the_power_at_every_step(Mount::Apart);
}

fn cut_the_power_at_every_step(mount: Mount) -> Life {
    let life = plan(1, mount).live(&Moment::first(), |node| node.work(ROUNDS_BEFORE_COMPACTION + 2));
    assert!(life.ending.is_none() && !life.has_failed);
    assert!(life.has("compact", Kind::Write, "data/store/tables"), "nothing was compacted");
    assert!(files(life.last(), "data/log") <= 4, "the log's segments are not used again");
    in_parallel(&life.moments, |moment| power_cuts(moment).for_each(|cut| cut.check()));
    life
}

#[test]
fn the_power_is_cut_while_checkpoints_race_with_compaction_and_spare_segments_are_deleted() {
    let life = plan(2, Mount::Direct).live(&full_grown(Mount::Direct), |node| {
        node.commit(100);
        for _ in 0..4 {
            node.checkpoint();
            node.commit(3);
        }
        node.wait(|node| node.world().contract.is_checkpointed());
        node.commit(1);
    });
    assert!(life.has("log", Kind::Delete, "data/log"), "no segment was deleted");
    in_parallel(&life.moments, |moment| power_cuts(moment).take(3).for_each(|cut| cut.check()));
}

/// What a killed process left unsynced is still unsynced when the next one relies on it.
#[test]
fn the_process_is_killed_at_every_step_and_the_power_is_cut_in_its_next_life() {
    for mount in [Mount::Buffered, Mount::Direct] {
        in_parallel(&short_lives(mount).map(|life| life.moments).concat(), |killed| go_on_from(killed, mount));
    }
}

#[test]
fn the_power_is_cut_at_every_step_and_again_in_the_next_life() {
    let moments = short_lives(Mount::Direct).map(|life| life.moments).concat();
    in_parallel(&moments, |moment| go_on_from(&power_cuts(moment).next().unwrap(), Mount::Direct));
}

#[test]
fn the_disk_fills_up_at_every_write_and_the_work_goes_on_when_there_is_room() {
    with_each_fault(
        Mount::Direct,
        |site| (site.kind == Kind::Write).then_some(Fault::Full(site, 3)),
        |life, sound| {
            let (end, story) = (life.last(), &life.last().story);
            assert!(life.ending.is_none() && !life.has_failed, "it gave up:{story}");
            assert_eq!(
                files(end, "data/store"),
                files(sound.last(), "data/store"),
                "attempts left files behind:{story}"
            );
        },
    );
}

#[test]
fn every_call_fails_in_turn_and_nothing_is_lost_or_made_up() {
    for mount in [Mount::Buffered, Mount::Direct] {
        // Only writing differs between the two.
        let is_new = |site: &Site| mount == Mount::Buffered || site.thread == "log";
        with_each_fault(
            mount,
            |site| is_new(&site).then_some(Fault::Once(site, libc::EIO)),
            |life, _| {
                assert_ne!(life.ending, Some(Ending::Restart), "an error was taken for damage:{}", life.last().story);
            },
        );
    }
}

/// It is the one error after which a write is tried again, and a sync must not be.
#[test]
fn every_sync_in_turn_finds_the_disk_full() {
    let fault = |site: Site| (site.kind == Kind::Sync).then_some(Fault::Once(site, libc::ENOSPC));
    with_each_fault(Mount::Buffered, fault, |life, _| assert_ne!(life.ending, Some(Ending::Restart)));
}

fn plan(life: u64, mount: Mount) -> Plan {
    Plan { name: "a", life, mount, fault: None, scrubs: false }
}

/// A disk that is one checkpoint short of a compaction.
fn full_grown(mount: Mount) -> Moment {
    plan(1, mount).live(&Moment::first(), |node| node.work(ROUNDS_BEFORE_COMPACTION)).last().clone()
}

/// One on a new disk, and one that recovers and compacts.
fn short_lives(mount: Mount) -> [Life; 2] {
    let lives = [Moment::first(), full_grown(mount)].map(|from| plan(2, mount).live(&from, |node| node.work(1)));
    assert!(lives[1].has("compact", Kind::Write, "data/store/tables"), "nothing was compacted");
    lives
}

/// Lives the short lives again for each of their calls that `fault` makes a fault of. `judge` is also given the life
/// that had none.
fn with_each_fault(mount: Mount, fault: impl Fn(Site) -> Option<Fault>, judge: impl Fn(&Life, &Life) + Sync) {
    for from in [Moment::first(), full_grown(mount)] {
        let live = |fault| Plan { fault, ..plan(2, mount) }.live(&from, |node| node.work(1));
        let sound = live(None);
        let faults: Vec<_> = sound.sites.iter().cloned().filter_map(&fault).collect();
        let struck = AtomicUsize::new(0);
        in_parallel(&faults, |fault| {
            let life = live(Some(fault.clone()));
            judge(&life, &sound);
            // The log groups batches as they happen to come, so its last few calls may not be made.
            let Some(first) = life.struck else { return };
            struck.fetch_add(1, Relaxed);
            let soon = life.moments.iter().skip(first).take(12).filter(|it| it.story.contains("before Sync"));
            soon.chain([life.last()]).for_each(|moment| power_cuts(moment).take(2).for_each(|cut| cut.check()));
            go_on_from(life.last(), mount);
        });
        assert!(struck.into_inner() * 2 > faults.len(), "the faults do not strike");
    }
}

/// Starts again and logs a little, with a power cut at some steps of that, and as soon as it has recovered.
fn go_on_from(moment: &Moment, mount: Mount) {
    let mut recovered = None;
    let life = plan(3, mount).live(moment, |node| {
        let world = node.world();
        recovered = Some(Moment {
            volume: world.kernel.volume.clone(),
            contract: world.contract.clone(),
            story: moment.story.clone(),
        });
        drop(world);
        node.commit(1);
    });
    assert!(life.ending.is_none() && !life.has_failed, "it cannot go on:{}", life.last().story);
    let any = &life.moments[random(&moment.story, 0) as usize % life.moments.len()];
    power_cuts(any).next().unwrap().check();
    [&recovered.unwrap(), life.last()].iter().for_each(|moment| power_cuts(moment).nth(1).unwrap().check());
}

/// What a power cut could leave of the unsynced changes: any of them; none; all; and then, where a sync is about to
/// close the matter, each of the latest alone, lost alone, and torn.
fn power_cuts(moment: &Moment) -> impl Iterator<Item = Moment> {
    let count = moment.volume.unsynced.len();
    let torn = |index| Fate::Torn(random(&moment.story, index));
    let any = |index| [Fate::Lost, Fate::Kept, torn(index)][random(&moment.story, index) as usize % 3];
    let mut cuts = vec![(0..count).map(any).collect(), vec![Fate::Lost; count], vec![Fate::Kept; count]];
    for odd in (0..count).rev().take(if moment.story.contains("before Sync") { 3 } else { 0 }) {
        for (one, rest) in [(Fate::Kept, Fate::Lost), (Fate::Lost, Fate::Kept), (torn(odd), Fate::Kept)] {
            cuts.push((0..count).map(|index| if index == odd { one } else { rest }).collect());
        }
    }
    cuts.into_iter().map(|fates: Vec<Fate>| Moment {
        volume: moment.volume.after_power_cut(|index| fates[index]),
        contract: moment.contract.clone(),
        story: format!("{}\npower cut: {:?}", moment.story, Vec::from_iter(fates.iter().zip(&moment.volume.unsynced))),
    })
}

fn random(story: &str, index: usize) -> u64 {
    xxh3_64_with_seed(story.as_bytes(), index as u64)
}

fn files(moment: &Moment, folder: &str) -> usize {
    moment.volume.list().iter().filter(|(path, _, bytes)| path.starts_with(folder) && bytes.is_some()).count()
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
