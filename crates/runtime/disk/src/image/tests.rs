//! Pinning images on a node that works, sending them, and starting on them.

use std::fs;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc;

use becalm_node::{DISK, Position};

use super::super::Options;
use super::super::errors::is_damage;
use super::super::log::MAX_LEASED_SEGMENTS;
use super::super::tests::{scratch, snapshot};
use super::fixture::{ALL, Source, decode, options_of, restore, send, start};
use super::{Fetched, Image, Manifest, Receiver};

fn assert_restores(source: &Source, image: &Image) {
    let (started, position) = (restore(image), image.manifest.position);
    assert_eq!((started.last, started.anchor), (position, None));
    assert!(started.data == source.data_at(position), "the image at {position} has other data");
}

fn refusal<T>(outcome: io::Result<T>) -> String {
    outcome.err().expect("it is refused").to_string()
}

fn segments(source: &Source) -> usize {
    fs::read_dir(source.path("data/log")).unwrap().count()
}

#[test]
fn an_image_has_the_data_as_of_its_position_whether_or_not_there_is_a_checkpoint_or_a_log() {
    let mut source = Source::new(1, ALL);
    let mut images = vec![source.pin()];
    images.push(source.commit(30).pin());
    images.push(source.work(1).pin());
    images.push(source.commit(30).disk.pin(Position(40)).wait().unwrap());
    let positions = images.iter().map(|it| (it.manifest.checkpoint.0, it.manifest.position.0));
    assert_eq!(Vec::from_iter(positions), [(0, 0), (0, 30), (33, 33), (33, 40)]);
    // Compaction replaces every table, and the log uses every segment again.
    source.work(200);
    assert!(!images[3].manifest.files().any(|file| file.path(&source.path("data")).exists()));
    images.iter().for_each(|image| assert_restores(&source, image));
}

#[test]
fn an_image_has_the_log_of_several_runs_and_the_pairings() {
    let mut source = Source::new(1, ALL);
    source.work(2);
    for batches in [2, 0, 20] {
        source.commit(batches);
        source = source.restart();
    }
    fs::write(source.path("data/pairings"), "[]").unwrap();
    let (image, root) = (source.pin(), scratch());
    assert_restores(&source, &image);
    let mut receiver = Receiver::open(&root.path().join("data")).unwrap();
    send(&image, &mut receiver).and_then(|_| receiver.install(&root.path().join("anchor"))).unwrap();
    assert_eq!(fs::read(root.path().join("data/pairings")).unwrap(), b"[]");
}

/// The node never waits for an image, and asks for a checkpoint right behind most of them.
#[test]
fn images_that_are_pinned_amid_writes_checkpoints_and_compaction_are_each_exact() {
    let (mut source, folder, (sender, pending)) = (Source::new(1, ALL), scratch(), mpsc::sync_channel(4));
    let started = std::thread::scope(|scope| {
        let receiving = scope.spawn(|| {
            let mut receiver = Receiver::open(folder.path()).unwrap();
            let receive = |(position, pending): (Position, super::Pending)| {
                send(&pending.wait().unwrap(), &mut receiver).unwrap();
                (position, restore(&receiver.image().unwrap()))
            };
            Vec::from_iter(pending.into_iter().map(receive))
        });
        for round in 0..150 {
            (0..round % 7).for_each(|_| source.append());
            sender.send((source.last(), source.disk.pin(source.last()))).unwrap();
            if round % 4 != 0 {
                source.commit(1).begin_checkpoint();
            }
        }
        drop(sender);
        receiving.join().unwrap()
    });
    for (position, started) in started {
        assert!(started.last == position && started.data == source.data_at(position), "at {position}");
    }
    source.wait(|it| it.pinned_images() == 0);
    assert!(
        source.disk.shared.tree.table_ids().len() < 30 && segments(&source) < 30,
        "nothing was compacted or reused"
    );
}

/// The images' thread hangs at a file that is a pipe, once it has its tables and before it has read any of the log.
#[test]
fn a_node_logs_checkpoints_and_compacts_while_the_writing_of_an_image_hangs() {
    let mut source = Source::new(1, ALL);
    let pipe = source.path("data/pairings");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let position = source.work(3).commit(30).last();
    let pending = source.disk.pin(position);
    source.work(40);
    fs::write(pipe, "[]").unwrap();
    let image = pending.wait().unwrap();
    assert_eq!((image.manifest.checkpoint, image.manifest.position), (Position(9), position));
    assert_restores(&source, &image);
}

#[test]
fn a_receiver_fetches_only_new_tables_and_then_only_the_tail() {
    let (mut source, folder) = (Source::new(1, ALL), scratch());
    let mut receiver = Receiver::open(folder.path()).unwrap();
    assert_eq!(send(&source.work(3).pin(), &mut receiver).unwrap().files, 3);
    let base = source.work(2).commit(1).pin();
    assert_eq!(send(&base, &mut receiver).unwrap().files, 2 + 1);
    assert_eq!(send(&base, &mut receiver).unwrap(), Fetched::default());

    // The store covers the tail, and would have let the log use its segments again.
    source.work(20);
    let tail = source.disk.extend(&base, source.last()).wait().unwrap();
    let (from, mut expected) = (base.manifest.position, 0);
    drop(base);
    let count = |position, batch: Vec<u8>| {
        expected += if position > from { 12 + 1 + batch.len() as u64 } else { 0 };
        assert!(!decode(&batch).is_empty());
        Ok(())
    };
    tail.replay(count).unwrap();
    assert_eq!(send(&tail, &mut receiver).unwrap().bytes, expected);
    assert_restores(&source, &receiver.image().unwrap());

    let last = source.pin();
    send(&last, &mut receiver).unwrap();
    assert_eq!(snapshot(folder.path()).len(), last.manifest.files().count() + 2, "old files were kept");
}

#[test]
fn an_image_that_is_kept_for_long_stops_holding_the_log_and_then_has_no_tail() {
    let mut source = Source::new(1, ALL);
    let (image, mut most) = (source.work(1).pin(), 0);
    for _ in 0..100 {
        // The log deletes its segments just after a checkpoint, so a count at that moment alone could miss the peak.
        (0..10).for_each(|_| most = most.max(segments(source.commit(1))));
        most = most.max(segments(source.work(1)));
    }
    assert!((MAX_LEASED_SEGMENTS..MAX_LEASED_SEGMENTS + 4).contains(&most) && segments(&source) < 24, "{most}");
    assert!(refusal(source.disk.extend(&image, source.last()).wait()).contains("no longer has batch 4; pin a new"));
    assert_restores(&source, &image);
    assert_eq!(source.pinned_images(), 1);
}

/// As if the file had been opened just before the log renamed it and wrote over it.
#[test]
fn a_segment_that_changes_under_the_copy_fails_the_image_and_not_the_node() {
    let mut source = Source::new(1, ALL);
    source.commit(40);
    let logs = snapshot(&source.path("data/log"));
    fs::write(logs.keys().nth(1).unwrap(), logs.values().nth(2).unwrap()).unwrap();
    assert!(refusal(source.disk.pin(source.last()).wait()).contains("no longer has batch"));
    assert_eq!(source.pinned_images(), 0);
    source.work(1);
    assert_restores(&source, &source.pin());
}

#[test]
fn a_position_that_the_node_has_not_reached_or_has_left_behind_is_refused() {
    let mut source = Source::new(1, ALL);
    let base = source.work(1).commit(2).pin();
    assert!(refusal(source.disk.pin(Position(6)).wait()).contains("position 6: the log ends at 5"));
    assert!(refusal(source.disk.pin(Position(2)).wait()).contains("position 2: it would begin at 3"));
    assert!(refusal(source.disk.extend(&base, Position(4)).wait()).contains("it would begin at 5"));
    assert_eq!(source.pinned_images(), 1);
}

#[test]
fn a_file_with_a_flipped_bit_or_cut_short_or_missing_is_refused_by_name() {
    let (mut source, kept) = (Source::new(1, ALL), scratch());
    send(&source.work(2).commit(2).pin(), &mut Receiver::open(kept.path()).unwrap()).unwrap();
    let attempts = |name: &str| {
        let root = scratch();
        let open = || Image::open(kept.path());
        let outcomes = [
            open().and_then(|image| image.verify()),
            open().and_then(|image| send(&image, &mut Receiver::open(&root.path().join("data"))?)).map(drop),
            Receiver::open(kept.path()).and_then(|it| it.install(&root.path().join("anchor"))),
        ];
        assert!(Image::open(&root.path().join("data")).is_err() && !root.path().join("anchor").exists());
        outcomes.map(|it| it.expect_err(name)).iter().for_each(|it| assert!(it.to_string().contains(name), "{it}"));
    };
    for (path, bytes) in snapshot(kept.path()).into_iter().filter(|it| !it.1.is_empty()) {
        let name = path.file_name().unwrap().to_str().unwrap();
        for offset in (0..bytes.len()).step_by(37).chain([bytes.len() - 1]) {
            let mut flipped = bytes.clone();
            flipped[offset] ^= 1 << (offset % 8);
            for damaged in [&flipped[..], &bytes[..offset], &[&bytes[..], b"\0"].concat()] {
                fs::write(&path, damaged).unwrap();
                attempts(name);
            }
        }
        fs::remove_file(&path).unwrap();
        attempts(name);
        fs::write(&path, bytes).unwrap();
    }
    assert_restores(&source, &Image::open(kept.path()).unwrap());
}

#[test]
fn a_table_that_rotted_before_it_was_pinned_is_refused_even_if_its_sum_was_lost() {
    let mut source = Source::new(1, ALL);
    // The table has several blocks, and the rot is not in the one with the mark, which pinning itself reads.
    source.commit(100).work(1);
    let (path, mut bytes) = snapshot(&source.path("data/store/tables")).pop_first().unwrap();
    let mut flip = || {
        bytes[60] ^= 1;
        fs::write(&path, &bytes).unwrap();
    };
    flip();
    assert!(source.pin().verify().is_err_and(|it| is_damage(&it)));
    flip();
    fs::write(source.path("data/store/sums"), "").unwrap();
    let source = source.restart();
    assert_restores(&source, &source.pin());
    flip();
    assert!(source.disk.pin(source.last()).wait().is_err_and(|it| is_damage(&it)));
}

#[test]
fn a_transfer_that_breaks_leaves_the_last_image_whole_and_goes_on_where_it_was() {
    let (mut source, folder) = (Source::new(1, ALL), scratch());
    let mut receiver = Receiver::open(folder.path()).unwrap();
    let (first, second) = (source.work(7).pin(), source.work(5).commit(1).pin());
    send(&first, &mut receiver).unwrap();
    let (lacking, mut left) = (second.manifest.files().count(), 2usize);
    let broken = receiver.receive(second.manifest(), |file| {
        let length = if left == 0 { 10 } else { u64::MAX };
        left = left.saturating_sub(1);
        Ok(second.read(file)?.take(length))
    });
    assert!(refusal(broken).contains("of the image of `node-1` is cut short: it has 10 of"));
    assert!(receiver.image().unwrap().manifest.position == first.manifest.position);
    assert_restores(&source, &receiver.image().unwrap());

    // Another process takes over, and one of the two files has rotted meanwhile.
    drop(receiver);
    fs::write(second.manifest.files().next().unwrap().path(folder.path()), "rot").unwrap();
    let mut receiver = Receiver::open(folder.path()).unwrap();
    assert_eq!(send(&second, &mut receiver).unwrap().files, lacking - 1);
    assert_restores(&source, &receiver.image().unwrap());
}

#[test]
fn a_source_that_never_ends_is_refused() {
    let (mut source, folder) = (Source::new(1, ALL), scratch());
    let image = source.work(1).pin();
    let outcome = Receiver::open(folder.path()).unwrap().receive(image.manifest(), |_| Ok(io::repeat(0)));
    assert!(refusal(outcome).contains("is damaged"));
}

#[test]
fn a_manifest_of_a_later_format_is_refused_and_not_taken_for_damage() {
    let manifest = Manifest { format: DISK + 1, ..Source::new(1, ALL).pin().manifest.clone() };
    let error = Manifest::decode(&manifest.encode()).err().unwrap();
    assert!(!is_damage(&error) && error.to_string().contains(&format!("has disk format {}", DISK + 1)));
}

#[test]
fn a_receiver_overwrites_no_data_folder_and_no_image_of_another_node() {
    let (mut source, other, folder) = (Source::new(1, ALL), Source::new(2, ALL), scratch());
    let image = source.work(1).pin();
    let mut receiver = Receiver::open(folder.path()).unwrap();
    send(&image, &mut receiver).unwrap();
    let before = [source.root.path(), folder.path()].map(snapshot);
    assert!(refusal(Receiver::open(&source.path("data"))).contains("is not empty"));
    assert!(refusal(Receiver::open(folder.path())).contains("in use by another process"));
    assert!(refusal(send(&other.pin(), &mut receiver)).contains("another node or cluster (`node-1`)"));
    assert!([source.root.path(), folder.path()].map(snapshot) == before);
    let is_private = |path: &std::path::Path| fs::metadata(path).unwrap().mode() & 0o077 == 0;
    assert!(is_private(folder.path()) && image.manifest.files().all(|it| is_private(&it.path(folder.path()))));
}

#[test]
fn no_node_starts_on_an_image_that_was_not_installed_even_if_it_is_prepared() {
    let (mut source, root) = (Source::new(1, ALL), scratch());
    let options = options_of(root.path(), 1);
    send(&source.work(1).commit(1).pin(), &mut Receiver::open(&options.storage.data).unwrap()).unwrap();
    options.storage.prepare().unwrap();
    let before = snapshot(root.path());
    assert!(start(&options).err().unwrap().to_string().contains("holds an image that has not been installed"));
    assert!(snapshot(root.path()) == before);
}

/// The anchor is as the replica left it on a machine where it lived before: older than the image, and in its own file.
#[test]
fn an_image_is_not_installed_beside_an_anchor() {
    let (mut source, root) = (Source::new(1, ALL), scratch());
    let Options { storage, .. } = options_of(root.path(), 1);
    fs::create_dir(storage.anchor.parent().unwrap()).unwrap();
    fs::copy(&source.commit(1).options.storage.anchor, &storage.anchor).unwrap();
    let mut receiver = Receiver::open(&storage.data).unwrap();
    send(&source.work(1).pin(), &mut receiver).unwrap();
    let error = receiver.install(&storage.anchor).unwrap_err();
    assert!(error.kind() == ErrorKind::AlreadyExists && error.to_string().contains("is not blank"));
    Image::open(&storage.data).and_then(|image| image.verify()).unwrap();
    assert!(start(&options_of(root.path(), 1)).is_err());
}

/// These options do not detect that an anchor is a copy, as if an operator had run `prepare --moved`.
#[test]
fn the_sources_anchor_does_not_vouch_for_an_installed_image_that_has_a_log() {
    let mut source = Source::new(1, ALL);
    source.work(1);
    let anchor = |source: &mut Source| fs::read(&source.commit(1).options.storage.anchor).unwrap();
    let (earlier, same) = (anchor(&mut source), anchor(&mut source));
    let image = source.pin();
    for anchor in [earlier, same, anchor(&mut source)] {
        let root = scratch();
        let options = options_of(root.path(), 1);
        let mut receiver = Receiver::open(&options.storage.data).unwrap();
        send(&image, &mut receiver).and_then(|_| receiver.install(&options.storage.anchor)).unwrap();
        fs::write(&options.storage.anchor, anchor).unwrap();
        let started = start(&options).unwrap();
        assert!(started.anchor.unwrap().position > started.last);
    }
}

#[test]
fn a_node_works_on_from_an_installed_image_and_leaves_its_source_alone() {
    let (mut source, root) = (Source::new(1, ALL), scratch());
    let (image, options) = (source.work(9).commit(20).pin(), options_of(root.path(), 1));
    let mut receiver = Receiver::open(&options.storage.data).unwrap();
    send(&image, &mut receiver).and_then(|_| receiver.install(&options.storage.anchor)).unwrap();
    let mut copy = source.as_of(&image, options, root);
    let tree = &copy.disk.shared.tree;
    assert!(image.manifest.runs.iter().flatten().all(|it| tree.sums.get(it.name.table().unwrap()) == Some(it.sum)));
    copy.work(30).commit(5);
    let copy = copy.restart();
    assert_restores(&copy, &copy.pin());
    assert_restores(&source, &image);
}
