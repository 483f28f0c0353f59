//! Tests of data that another release wrote, and of data that was set aside. Neither may ever be deleted by a start.

use std::fs;
use std::path::Path;
use std::time::Duration;

use becalm_node::{Anchor, Continuity, DISK, Incarnation, Position, WIRE};
use xxhash_rust::xxh3::xxh3_64;

use super::anchor::Found;
use super::errors::damage;
use super::folder::Folder;
use super::identity::Identity;
use super::origin::Origin;
use super::tests::{options, scratch, snapshot};
use super::{AnchorFile, Disk, Log, Mailbox, Mark, Options, Tree};
use crate::ClusterIdentity;

/// An identity as format 18 wrote it.
const IDENTITY: &str = concat!(
    r#"{"charter":{"format":18,"cluster":"c","fingerprint":1,"declarations":[["d",2]],"layout_version":3,"#,
    r#""groups":4,"shards":5,"seed":"s"},"node":"a","id":6}"#
);

fn identity() -> Identity {
    let cluster_identity = ClusterIdentity {
        format: WIRE,
        cluster: "c".into(),
        fingerprint: 1,
        declarations: vec![("d".into(), 2)],
        layout_version: 3,
        groups: 4,
        shards: 5,
        seed: "s".into(),
        ..ClusterIdentity::default()
    };
    Identity { cluster_identity, node: "a".into(), id: 6 }
}

/// The same identity in this release's format.
fn upgraded(owner: u64) -> String {
    IDENTITY.replace(":18,", &format!(":{DISK},")).replace(":6}", &format!(r#":6,"owner":{owner}}}"#))
}

/// What format 18 computed at each start: a digest of the whole file.
fn first_owner() -> u64 {
    xxh3_64(with_checksum(IDENTITY).as_bytes())
}

fn with_checksum(json: &str) -> String {
    format!("{json}\n{:016x}\n", xxh3_64(json.as_bytes()))
}

fn start(folder: &Path) -> anyhow::Result<()> {
    Folder::open(folder, &identity(), None)?.recover(None, |_| Ok(()))
}

fn write_data(folder: &Path, contents: &str) {
    for part in ["log", "store"].map(|part| folder.join(part)) {
        fs::create_dir_all(&part).and_then(|()| fs::write(part.join("file"), contents)).unwrap();
    }
}

#[test]
fn the_identity_is_written_as_every_release_expects() {
    let folder = scratch();
    start(folder.path()).unwrap();
    assert_eq!(fs::read_to_string(folder.path().join("identity")).unwrap(), with_checksum(&upgraded(first_owner())));
}

#[test]
fn a_folder_of_format_18_keeps_its_data_and_its_owner() {
    let folder = scratch();
    write_data(folder.path(), "precious");
    fs::write(folder.path().join("identity"), with_checksum(IDENTITY)).unwrap();
    start(folder.path()).unwrap();
    let note = r#","promised":{"guards":{},"own":{"data with no trace of rollbacks":"credential"}}}"#;
    let noted = upgraded(first_owner()).strip_suffix('}').unwrap().to_owned() + note;
    assert_eq!(fs::read_to_string(folder.path().join("identity")).unwrap(), with_checksum(&noted));
    assert_eq!(fs::read_to_string(folder.path().join("log/file")).unwrap(), "precious");
}

#[test]
fn a_stored_owner_is_never_computed_again() {
    let folder = scratch();
    fs::write(folder.path().join("identity"), with_checksum(&upgraded(7))).unwrap();
    assert_eq!(Folder::open(folder.path(), &identity(), None).unwrap().owner(), 7);
}

#[test]
fn data_of_another_format_is_refused_and_left_untouched() {
    let edits = [
        (IDENTITY.replace(":18,", ":9,").replace(r#""groups":4,"#, ""), "has disk format 9"),
        (IDENTITY.replace(":18,", ":17,"), "has disk format 17"),
        (upgraded(1).replace(&format!(":{DISK},"), ":99,"), "has disk format 99"),
        (IDENTITY.replace(":18,", r#":99,"a_later_field":1,"#), "has disk format 99"),
        (IDENTITY.replace(":18,", ":99,").replace(r#""shards":5"#, r#""shards":[5]"#), "has disk format 99"),
        (IDENTITY.replace(":18,", r#":18,"a_later_field":1,"#), "another release"),
        (IDENTITY.replace(":18,", &format!(":{DISK},")), "another release"),
        (IDENTITY.replace(r#""fingerprint":1"#, r#""fingerprint":2"#), "incompatible program"),
        ("not even JSON".into(), "another release"),
    ];
    for (json, words) in edits {
        let folder = scratch();
        start(folder.path()).unwrap();
        write_data(folder.path(), "precious");
        fs::write(folder.path().join("identity"), with_checksum(&json)).unwrap();
        let before = snapshot(folder.path());
        let refusal = format!("{:#}", start(folder.path()).expect_err(&json));
        assert!(refusal.contains(words), "{refusal}");
        assert!(snapshot(folder.path()) == before, "it changed something");
    }
}

#[test]
fn setting_data_aside_keeps_what_was_set_aside_before() {
    let folder = scratch();
    let read = |path: &str| fs::read_to_string(folder.path().join("damaged").join(path).join("file")).ok();
    start(folder.path()).unwrap();
    for contents in ["first", "second"] {
        write_data(folder.path(), contents);
        let error = std::cell::Cell::new(Some(damage("a wrong checksum")));
        Folder::open(folder.path(), &identity(), None)
            .unwrap()
            .recover(None, |_| error.take().map_or(Ok(()), Err))
            .unwrap();
    }
    // As if the process had been killed between moving the log and moving the store.
    fs::rename(folder.path().join("damaged/2/store"), folder.path().join("store")).unwrap();
    fs::remove_file(folder.path().join("identity")).unwrap();
    start(folder.path()).unwrap();
    let kept = ["1/log", "1/store", "2/log", "2/store"].map(read);
    assert_eq!(kept, ["first", "first", "second", "second"].map(|contents| Some(contents.into())));
}

#[test]
fn a_folder_is_nobodys_until_something_is_written_to_it() {
    let stranger = Identity { node: "b".into(), ..identity() };
    for written in [None, Some("log/file"), Some("store/tables/0"), Some("damaged/1/log/file"), Some("leftovers/file")]
    {
        let root = scratch();
        let options = Options { identity: stranger.clone(), ..options(root.path()) };
        let data = &options.storage.data;
        fs::create_dir(data).unwrap();
        let open = |path: &Path| {
            Tree::open_within(&path.join("store"), options.memory, options.open_tables)?;
            Log::recover(&path.join("log"), Mark::origin(1), options.segment_bytes).map(drop)
        };
        Folder::open(data, &stranger, None).unwrap().recover(None, open).unwrap();
        let Some(file) = written.map(|it| data.join(it)) else {
            Folder::open(data, &identity(), None).unwrap().recover(None, open).unwrap();
            assert_eq!(fs::read_to_string(data.join("identity")).unwrap(), with_checksum(&upgraded(first_owner())));
            assert!(!data.join("damaged").exists());
            continue;
        };
        fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(&file, "precious")).unwrap();
        let before = snapshot(data);
        assert!(format!("{:#}", start(data).unwrap_err()).contains("belongs to `b`"), "{file:?}");
        assert!(snapshot(data) == before, "it changed something");
    }
}

/// A file that is still open stands for a write that has outlasted its process, and so holds that process's open file.
#[test]
fn a_start_waits_for_the_writes_of_an_earlier_process_to_its_anchor_and_its_log() {
    for is_of_the_log in [false, true] {
        let (folder, poll) = (scratch(), mio::Poll::new().unwrap());
        let (options, (mailbox, _reports)) = (options(folder.path()), Mailbox::new(poll.registry()).unwrap());
        options.storage.prepare().unwrap();
        let log = is_of_the_log.then(|| Log::recover(&options.storage.data.join("log"), Mark::origin(1), 1 << 20));
        let anchor = (!is_of_the_log).then(|| AnchorFile::open(&options.storage.anchor, 1, None));
        let writer = (log.transpose().unwrap(), anchor.transpose().unwrap());
        std::thread::scope(|scope| {
            let start = scope.spawn(|| drop(Disk::start(&options, &mailbox).unwrap()));
            std::thread::sleep(Duration::from_millis(700));
            assert!(!start.is_finished() && !options.storage.data.join("store").exists());
            drop(writer);
        });
    }
}

#[test]
fn an_anchor_that_was_outdated_no_longer_vouches_for_the_data_with_which_its_node_stopped() {
    let folder = scratch();
    let (data, path) = (folder.path(), folder.path().join("anchor"));
    start(data).unwrap();
    fs::write(&path, "").unwrap();
    let open = || AnchorFile::open(&path, first_owner(), Some(Origin::of(&path).unwrap())).unwrap();
    let mut log = Log::recover(&data.join("log"), Mark::origin(first_owner()), 1 << 20).unwrap();
    log.append(Position(1), &[1]).unwrap();
    open().0.commit(&mut log, Anchor { incarnation: Incarnation(1), position: Position(1) }).unwrap();
    let is_believed = |(file, found): (AnchorFile, Option<Found>)| {
        (file.continuity == Continuity::Proven, found.unwrap().anchor_for(&log, Position(0)).position <= log.last())
    };
    assert_eq!(is_believed(open()), (true, true));
    crate::outdate(data, &path).unwrap();
    assert_eq!(is_believed(open()), (false, false));
}
