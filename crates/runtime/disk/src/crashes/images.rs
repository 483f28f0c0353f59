//! Pinning, receiving and installing images, and writing an heir, stopped or failed at every system call.

use std::fs;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use becalm_node::{Incarnation, Position};
use tempfile::TempDir;

use super::super::image::fixture::{self, ALL, Source, await_end, finish, identity, options_of, send, share, within};
use super::super::image::{Heir, Image, Pinned, Receiver};
use super::super::tests::{options, scratch};
use super::super::{Disk, Options};
use super::contract::Contract;
use super::kernel::{Kind, Mount};
use super::run::{CrashPoint, Fault, Node, Run, Scenario, Site};
use super::trouble::metric;
use super::{full_grown, in_parallel, power_cuts, scenario};
use crate::mailbox::Mailbox;

/// The folder, beside the node's own, that stands for another machine.
const COPY: &str = "copy";

fn on_disk(crash_point: &CrashPoint) -> TempDir {
    let root = scratch();
    crash_point.volume.write_out(root.path());
    root
}

/// Starts on an installed image, which must have exactly what `contract` says, and no anchor.
fn assert_is_installed(root: &Path, contract: &Contract) {
    let options = Options { end: |it| panic!("{it:?}"), ..options(&root.join(COPY)) };
    let mailbox = Mailbox::new(mio::Poll::new().unwrap().registry()).unwrap().0;
    let (disk, mut recovered) = Disk::start(&options, &mailbox).unwrap();
    assert!(recovered.anchor.is_none() && !options.storage.data.join("leftovers").exists());
    contract.after(&mut recovered, options.storage.data.join("damaged").exists()).check_store(&*recovered.store);
    drop((disk, recovered));
    await_end(&options);
}

fn install(root: &Path, image: &Image) -> io::Result<()> {
    let storage = options(&root.join(COPY)).storage;
    let mut receiver = Receiver::open(&storage.data)?;
    send(image, &mut receiver)?;
    receiver.install(&storage.anchor)
}

fn contract_of(image: &Image, node: &Contract) -> Contract {
    node.of_image(image.manifest().checkpoint, image.manifest().position)
}

/// Pins an image whose last batch is not yet synced, just before a checkpoint, a compaction and the reuse of segments; and
/// extends it after those. A request that fails is made once more.
fn pin_amid_work(node: &mut Node) -> Pinned {
    node.commit(4);
    node.append();
    let position = node.world().contract.last();
    let pending = node.disk.pin(position);
    node.work(1);
    node.commit(6);
    let last = node.world().contract.last();
    let base = pending.wait().or_else(|_| node.disk.pin(last).wait()).unwrap();
    node.disk.extend(&base, last).wait().or_else(|_| node.disk.extend(&base, last).wait()).unwrap()
}

fn assert_is_exact(image: &Image, node: &Contract) {
    let root = scratch();
    install(root.path(), image).unwrap();
    assert_is_installed(root.path(), &contract_of(image, node));
}

#[test]
fn a_crash_at_every_step_of_pinning_costs_the_node_nothing_and_its_next_start_deletes_the_images() {
    for mount in [Mount::Buffered, Mount::Direct] {
        let run = scenario(2, mount).live(&full_grown(mount), |node| {
            let (image, contract) = (pin_amid_work(node), node.world().contract.clone());
            assert_is_exact(&image, &contract);
            drop(image);
            node.wait(|node| metric(node, "disk_pinned_images") == 0);
        });
        assert!(run.has("compact", Kind::Write, "data/store/tables") && run.has("image", Kind::Delete, "data/images"));
        assert_eq!(super::files(run.last(), "data/images"), 0, "a released image left files behind");
        in_parallel(&run.crash_points, |killed| {
            for stopped in power_cuts(killed).take(3).chain([killed.clone()]) {
                stopped.check();
            }
            let next = scenario(3, mount).live(killed, |node| assert!(!node.root.join("data/images").exists()));
            power_cuts(next.last()).next().unwrap().check();
        });
    }
}

#[test]
fn an_image_has_no_batch_that_a_power_cut_can_take_from_its_node() {
    for _ in 0..20 {
        let mut pinned = None;
        let run = scenario(2, Mount::Direct).live(&CrashPoint::first(), |node| {
            let base = node.disk.pin(Position(0)).wait().unwrap();
            (0..3).for_each(|_| node.append());
            let _image = node.disk.extend(&base, Position(3)).wait().unwrap();
            pinned = Some(node.world().progress().0);
        });
        let is_copying =
            |it: &&CrashPoint| it.story.contains("before Write of data/images/") && it.story.ends_with(".log");
        let copying = run.crash_points[..pinned.unwrap()].iter().find(is_copying).unwrap();
        assert!(copying.contract.is_synced(), "{}", copying.story);
    }
}

#[test]
fn a_failure_of_any_call_that_pins_fails_only_that_request() {
    let (mount, from) = (Mount::Buffered, full_grown(Mount::Buffered));
    let sites = scenario(2, mount).live(&from, |node| drop(pin_amid_work(node))).sites;
    // The checkpoints' thread makes these calls for the image, before it writes the only checkpoint.
    let of_checkpoints = sites
        .iter()
        .filter(|it| it.thread == "checkpoint")
        .take_while(|it| !it.path.starts_with("data/store/tables") || it.kind != Kind::Write);
    let for_tables = of_checkpoints.filter(|it| it.path.ends_with("current") || it.kind == Kind::Read);
    let sites = sites.iter().filter(|it| it.thread == "image").chain(for_tables);
    // Each fault is of one call. A disk that stayed full would strike the node's own writes too.
    let faults = sites.flat_map(|site| {
        let full = [Fault::Full(site.clone(), 1), Fault::Once(site.clone(), libc::ENOSPC)];
        full.into_iter().filter(|_| site.kind == Kind::Write).chain([Fault::Once(site.clone(), libc::EIO)])
    });
    let (faults, struck) = (Vec::from_iter(faults), AtomicUsize::new(0));
    in_parallel(&faults, |fault| {
        let run = Scenario { fault: Some(fault.clone()), ..scenario(2, mount) }.live(&from, |node| {
            let (image, contract) = (pin_amid_work(node), node.world().contract.clone());
            assert_is_exact(&image, &contract);
        });
        struck.fetch_add(run.struck.is_some().into(), Relaxed);
        assert!(run.ending.is_none() && !run.has_failed, "the node gave up:{}", run.last().story);
        power_cuts(run.last()).take(2).for_each(|cut| cut.check());
    });
    assert!(struck.into_inner() * 10 > faults.len() * 9, "the faults do not strike");
}

#[test]
fn images_are_deleted_and_refused_while_space_is_low() {
    scenario(2, Mount::Buffered).live(&full_grown(Mount::Buffered), |node| {
        let last = node.world().contract.last();
        let image = node.disk.pin(last).wait().unwrap();
        node.world().kernel.free_bytes = 0;
        node.wait(|node| node.is_low && metric(node, "disk_pinned_images") == 0);
        assert!(image.verify().is_err() && fs::read_dir(node.root.join("data/images")).unwrap().next().is_none());
        assert!(node.disk.pin(last).wait().is_err_and(|it| it.to_string().contains("the disk is nearly full")));
        node.world().kernel.free_bytes = 1 << 39;
        node.wait(|node| !node.is_low);
        assert!(node.disk.extend(&image, last).wait().is_err_and(|it| it.to_string().contains("was deleted")));
        node.disk.pin(last).wait().unwrap().verify().unwrap();
    });
}

#[test]
fn a_retired_node_pins_and_keeps_an_image_although_space_is_low() {
    scenario(2, Mount::Buffered).live(&full_grown(Mount::Buffered), |node| {
        let last = node.world().contract.last();
        node.world().kernel.free_bytes = 0;
        node.wait(|node| node.is_low);
        node.disk.keep_images_despite_low_space();
        let image = node.disk.pin(last).wait().unwrap();
        node.disk.extend(&image, last).wait().unwrap().verify().unwrap();
        image.verify().unwrap();
    });
}

fn faults_at(site: &Site) -> impl Iterator<Item = Fault> + use<> {
    let full = (site.kind == Kind::Write).then(|| Fault::Full(site.clone(), 3));
    full.into_iter().chain([Fault::Once(site.clone(), libc::EIO)])
}

/// Three images of one node, in folders off the volume: one, a later one after a compaction, and that with a tail.
struct Series {
    images: Vec<(Image, TempDir)>,
    contract: Contract,
}

impl Series {
    fn new() -> Series {
        let mut images = Vec::new();
        let run = scenario(2, Mount::Direct).live(&full_grown(Mount::Direct), |node| {
            let pin = |node: &Node| {
                let last = node.world().contract.last();
                node.disk.pin(last).wait().unwrap()
            };
            let first = pin(node);
            node.work(2);
            let second = pin(node);
            node.commit(3);
            let last = node.world().contract.last();
            images.extend([&first, &second, &node.disk.extend(&second, last).wait().unwrap()].map(|image| {
                let folder = scratch();
                send(image, &mut Receiver::open(folder.path()).unwrap()).unwrap();
                (Image::open(folder.path()).unwrap(), folder)
            }));
        });
        Series { images, contract: run.last().contract.clone() }
    }

    fn last(&self) -> &Image {
        &self.images[2].0
    }

    /// Receives each image, and installs the last. `note` is called when each of those four steps has succeeded.
    fn carry(&self, root: &Path, mut note: impl FnMut()) -> io::Result<()> {
        let storage = options(&root.join(COPY)).storage;
        let mut receiver = Receiver::open(&storage.data)?;
        self.images.iter().try_for_each(|(image, _)| send(image, &mut receiver).map(|_| note()))?;
        receiver.install(&storage.anchor).map(|()| note())
    }

    /// Checks a folder for which so many steps have succeeded, and that the work can be finished from there.
    fn check(&self, stopped: &CrashPoint, steps: usize) {
        let root = on_disk(stopped);
        let data = root.path().join(COPY).join("data");
        if data.join("image").exists() || !data.join("store").exists() {
            assert!(steps < 4, "it is no longer installed:{}", stopped.story);
            assert!(fixture::start(&options(&root.path().join(COPY))).is_err(), "a node starts:{}", stopped.story);
            let held = Image::open(&data).ok().inspect(|image| image.verify().expect(&stopped.story));
            let promised = self.images[..steps].last().map(|it| it.0.manifest().position);
            assert!(held.map(|it| it.manifest().position) >= promised, "an image was lost:{}", stopped.story);
            install(root.path(), self.last()).expect(&stopped.story);
        }
        assert_is_installed(root.path(), &contract_of(self.last(), &self.contract));
    }
}

/// Does `work` with its calls trapped, beside a node that does nothing. It is given the root, and a way to note a step.
/// Returns the run with the calls of `work` alone, and the number of crash points before each step.
fn trapped(
    from: &CrashPoint,
    fault: Option<Fault>,
    work: impl FnOnce(&Path, &mut dyn FnMut()) + Send,
) -> (Run, Vec<usize>) {
    let (mut began, mut steps) = ((0, 0), Vec::new());
    let mut run = Scenario { fault, ..scenario(1, Mount::Buffered) }.live(from, |node| {
        node.quiesce();
        began = node.world().progress();
        work(node.root, &mut || steps.push(node.world().progress().0 - began.0));
    });
    run.crash_points.drain(..began.0);
    run.sites.drain(..began.1);
    (run, steps)
}

/// Stops `work` at every call with a power cut; and with a kill, after which it is done again and the power is cut in that.
/// Then fails each of its calls in turn. `check` is given what that leaves, and the number of steps that had succeeded.
fn stop_and_fail_at_every_call(
    work: impl Fn(&Path, &mut dyn FnMut()) -> io::Result<()> + Sync,
    check: impl Fn(&CrashPoint, usize) + Sync,
) {
    let (healthy, steps) = trapped(&CrashPoint::first(), None, |root, note| work(root, note).unwrap());
    let again = |from: &CrashPoint| {
        let is_done = |root: &Path| !root.join("copy/data/image").exists() && root.join("copy/data/store").exists();
        let (run, steps) = trapped(from, None, |root, note| {
            if !is_done(root) {
                work(root, note).unwrap()
            }
        });
        let any = &run.crash_points[super::random(&from.story, 0) as usize % run.crash_points.len()];
        check(&power_cuts(any).next().unwrap(), 0);
        power_cuts(run.last()).take(2).for_each(|cut| check(&cut, steps.len()));
    };
    in_parallel(&Vec::from_iter(healthy.crash_points.iter().enumerate()), |&(index, killed)| {
        power_cuts(killed).for_each(|cut| check(&cut, steps.partition_point(|&step| step <= index)));
        again(killed);
    });
    let faults = Vec::from_iter(healthy.sites.iter().filter(|it| it.thread == "node").flat_map(faults_at));
    assert!(healthy.crash_points.len() > 50 && faults.len() > 100);
    in_parallel(&faults, |fault| {
        let (run, steps) = trapped(&CrashPoint::first(), Some(fault.clone()), |root, note| _ = work(root, note));
        assert!(run.struck.is_some(), "{fault:?} does not strike");
        power_cuts(run.last()).take(2).for_each(|cut| check(&cut, steps.len()));
        again(run.last());
    });
}

#[test]
fn a_receiver_that_is_stopped_or_fails_at_any_call_keeps_a_whole_image_and_can_go_on() {
    let series = Series::new();
    stop_and_fail_at_every_call(|root, note| series.carry(root, note), |stopped, steps| series.check(stopped, steps));
}

#[test]
fn an_heir_that_is_stopped_or_fails_at_any_call_is_whole_or_does_not_start_and_can_be_written_again() {
    let mut sources = [(1, 0..8192), (2, 8192..ALL.end)].map(|(id, partitions)| Source::new(id, partitions));
    let [first, second] = [3, 8].map(|rounds| sources.each_mut().map(|it| it.work(rounds).commit(4).pin()));
    let partitions = 1000..15000;
    let expected = within(&partitions, sources.iter().flat_map(|it| it.data_at(it.last())).collect());
    let write = |root: &Path| {
        let storage = options(&root.join(COPY)).storage;
        let heir =
            Heir::begin(&storage.data, &identity(9), share(partitions.clone()), 1 << 20, &[&first[0], &first[1]])?;
        finish(heir.advance(&[&second[0], &second[1]])?, &partitions, &storage.anchor)
    };
    stop_and_fail_at_every_call(
        |root, note| write(root).map(|_| note()),
        |stopped, steps| {
            let root = on_disk(stopped);
            let start = || fixture::start(&options_of(&root.path().join(COPY), 9));
            let started = start().unwrap_or_else(|error| {
                assert!(steps == 0, "{error:#}:{}", stopped.story);
                write(root.path()).expect(&stopped.story);
                start().unwrap()
            });
            assert!(started.anchor.is_none() && within(&ALL, started.data) == expected, "{}", stopped.story);
        },
    );
}

#[test]
fn an_heirs_anchor_vouches_only_for_whole_data_and_outlasts_a_power_cut_once_the_heir_is_finished() {
    let mut source = Source::new(1, ALL);
    let image = source.work(3).pin();
    let expected = within(&ALL, source.data_at(image.manifest().checkpoint));
    let write = |root: &Path| {
        let storage = options(&root.join(COPY)).storage;
        let heir = Heir::begin(&storage.data, &identity(9), share(ALL), 1 << 20, &[&image])?;
        heir.finish(&[Vec::new()], &storage.anchor, Some(Incarnation(8)))
    };
    stop_and_fail_at_every_call(
        |root, note| write(root).map(|_| note()),
        |stopped, steps| match fixture::start(&options_of(&on_disk(stopped).path().join(COPY), 9)) {
            Ok(started) => {
                let is_right = started.anchor.map_or(steps == 0, |anchor| anchor.incarnation == Incarnation(8));
                assert!(is_right && within(&ALL, started.data) == expected, "{}", stopped.story);
            }
            Err(error) => assert!(steps == 0, "{error:#}:{}", stopped.story),
        },
    );
}
