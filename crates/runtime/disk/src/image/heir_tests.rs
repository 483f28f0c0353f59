//! Heirs that are written from parts of one source, and from several, while those work.

use std::fs;
use std::io;
use std::ops::Range;
use std::path::Path;

use becalm_node::Partition;

use super::super::Options;
use super::super::errors::is_damage;
use super::super::identity::Identity;
use super::super::tests::{scratch, snapshot};
use super::fixture::{ALL, Data, META, Source, finish, identity, options_of, send, share, start, within};
use super::{Heir, Image, Pinned, Receiver, Share};

const HEIR: u32 = 9;

fn begin(root: &Path, partitions: Range<Partition>, sources: &[&Image]) -> io::Result<Heir> {
    Heir::begin(&root.join("data"), &identity(HEIR), share(partitions), 1 << 20, sources)
}

fn images(pinned: &[Pinned]) -> Vec<&Image> {
    pinned.iter().map(|it| &**it).collect()
}

fn assert_inherits(root: &Path, heir: Heir, partitions: &Range<Partition>, sources: &[Source]) {
    let options = options_of(root, HEIR);
    let last = finish(heir, partitions, &options.storage.anchor).unwrap();
    let mut expected = within(partitions, sources.iter().flat_map(|it| it.data_at(it.last())).collect());
    expected.insert(META.into(), b"the heir's".into());
    let started = start(&options).unwrap();
    assert_eq!((started.last, started.anchor), (last, None));
    assert!(started.data == expected, "the heir of {partitions:?} has other data");
}

/// Between two images a source writes from no checkpoint to several compactions' worth.
#[test]
fn an_heir_has_exactly_its_partitions_after_any_number_of_later_checkpoints() {
    for (partitions, owned) in [
        (ALL, vec![ALL]),
        (0..8000, vec![ALL]),
        (8000..ALL.end, vec![ALL]),
        (3..4, Vec::from_iter(std::iter::once(2..5))),
        (ALL, vec![0..1, 1..9000, 9000..ALL.end]),
        (4000..12000, vec![0..8192, 8192..ALL.end]),
    ] {
        for steps in [&[][..], &[0], &[1, 1], &[8], &[3, 20, 0, 7, 1, 9, 2, 2, 2, 30]] {
            let mut sources = Vec::from_iter(owned.iter().zip(1..).map(|(it, id)| Source::new(id, it.clone())));
            let mut pin = |rounds| Vec::from_iter(sources.iter_mut().map(|it| it.work(rounds).commit(2).pin()));
            let (root, mut pinned) = (scratch(), pin(steps.len() + 5));
            let mut heir = begin(root.path(), partitions.clone(), &images(&pinned)).unwrap();
            for &rounds in steps {
                let later = pin(rounds);
                heir = heir.advance(&images(&later)).unwrap();
                drop(std::mem::replace(&mut pinned, later));
            }
            assert_inherits(root.path(), heir, &partitions, &sources);
        }
    }
}

#[test]
fn a_key_stays_deleted_although_compaction_has_dropped_its_tombstone() {
    let (mut source, root, key) = (Source::new(1, ALL), scratch(), vec![1, 0, 0, 0, 0, 255]);
    source.append_writes(Data::from([(key.clone(), vec![1])]));
    let first = source.work(1).pin();
    let heir = begin(root.path(), ALL, &[&first]).unwrap();
    source.append_writes(Data::from([(key.clone(), vec![])]));
    let second = source.work(10).pin();
    let no_trace = &mut |found: &[u8], _: &[u8]| if found == key { panic!("its tombstone is there") } else { true };
    source.disk.shared.tree.scan_with_deleted(&[1], &[2], no_trace).unwrap();
    assert_inherits(root.path(), heir.advance(&[&second]).unwrap(), &ALL, &[source]);
}

#[test]
fn an_heir_reads_and_writes_no_table_for_an_image_that_only_has_a_tail() {
    let (mut source, root) = (Source::new(1, ALL), scratch());
    let base = source.work(3).pin();
    let heir = begin(root.path(), ALL, &[&base]).unwrap();
    source.work(10);
    let tail = source.disk.extend(&base, source.last()).wait().unwrap();
    [&base, &tail].iter().for_each(|it| fs::remove_dir_all(it.folder.join("store")).unwrap());
    let before = snapshot(root.path());
    let heir = heir.advance(&[&tail]).unwrap();
    assert!(snapshot(root.path()) == before);
    assert_inherits(root.path(), heir, &ALL, &[source]);
}

/// If the halves shared the source's tables, each would bring back the other's old keys.
#[test]
fn a_split_and_then_a_merge_bring_back_no_key_that_a_half_has_deleted() {
    let mut source = Source::new(1, ALL);
    let whole = source.work(20).pin();
    let halves = [(2, 0..8192), (3, 8192..ALL.end)].map(|(id, partitions)| {
        let root = scratch();
        let options = Options { share: share(partitions.clone()), ..options_of(root.path(), id) };
        let heir =
            Heir::begin(&options.storage.data, &identity(id), options.share.clone(), 1 << 20, &[&whole]).unwrap();
        let last = finish(heir, &partitions, &options.storage.anchor).unwrap();
        let inherited = within(&partitions, source.data_at(source.last()));
        let mut half = Source::of_heir(last, inherited.clone(), options, root);
        half.append_writes(inherited.into_keys().step_by(2).map(|key| (key, Vec::new())).collect());
        half.work(10);
        half
    });
    let (root, pinned) = (scratch(), halves.each_ref().map(Source::pin));
    assert_inherits(root.path(), begin(root.path(), ALL, &images(&pinned)).unwrap(), &ALL, &halves);
}

#[test]
fn sources_that_are_not_the_heirs_are_refused_before_anything_is_written() {
    let (sources, root) = ([(1, 0..100), (2, 100..200), (3, 150..300)].map(|(id, it)| Source::new(id, it)), scratch());
    let [a, b, c] = &sources.each_ref().map(Source::pin);
    let refusal = |identity: Identity, share: Share, sources: &[&Image]| {
        Heir::begin(root.path(), &identity, share, 1 << 20, sources).err().unwrap().to_string()
    };
    let mut foreign = identity(HEIR);
    foreign.cluster_identity.seed = "another".into();
    for (refusal, expected) in [
        (refusal(identity(HEIR), share(0..200), &[a]), "no image has partitions 100..200"),
        (refusal(identity(HEIR), share(0..200), &[]), "no image has partitions 0..200"),
        (refusal(identity(HEIR), share(0..200), &[b, a]), "`node-2` has partitions 100..200"),
        (refusal(identity(HEIR), share(0..300), &[a, c]), "`node-3` has partitions 150..300"),
        (refusal(identity(HEIR), share(100..300), &[b, c]), "lacks only 200..300"),
        (refusal(identity(HEIR), share(0..100), &[a, b]), "lacks only 100..100"),
        (refusal(identity(1), share(0..100), &[a]), "needs a node id of its own"),
        (refusal(foreign, share(0..100), &[a]), "another cluster"),
    ] {
        assert!(refusal.contains(expected), "{refusal}");
    }
    assert!(snapshot(root.path()).is_empty());
}

#[test]
fn an_heir_does_not_go_back_or_follow_a_source_across_a_restart() {
    let (mut source, [root, kept]) = (Source::new(1, ALL), [scratch(), scratch()]);
    let (earlier, later) = (source.work(1).pin(), source.work(1).pin());
    assert!(begin(root.path(), ALL, &[&later]).unwrap().advance(&[&earlier]).is_err());
    send(&later, &mut Receiver::open(kept.path()).unwrap()).unwrap();
    let heir = begin(root.path(), ALL, &[&Image::open(kept.path()).unwrap()]).unwrap();
    drop((earlier, later));
    let mut source = source.restart();
    let image = source.work(1).pin();
    assert!(heir.advance(&[&image]).err().unwrap().to_string().contains("must not have restarted"));
    assert!(Heir::begin(kept.path(), &identity(HEIR), share(ALL), 1 << 20, &[&image]).is_err());
    assert_inherits(root.path(), begin(root.path(), ALL, &[&image]).unwrap(), &ALL, &[source]);
}

#[test]
fn damage_to_a_source_fails_the_heir_or_changes_nothing_in_it() {
    let (mut source, kept) = (Source::new(1, ALL), scratch());
    send(&source.work(2).commit(2).pin(), &mut Receiver::open(kept.path()).unwrap()).unwrap();
    let (image, sources, mut failures) = (Image::open(kept.path()).unwrap(), [source], 0);
    for path in image.manifest.files().map(|file| file.path(kept.path())) {
        let bytes = fs::read(&path).unwrap();
        for offset in (0..bytes.len()).step_by(29) {
            let mut flipped = bytes.clone();
            flipped[offset] ^= 1 << (offset % 8);
            for damaged in [&flipped[..], &bytes[..offset]] {
                fs::write(&path, damaged).unwrap();
                let root = scratch();
                let options = options_of(root.path(), HEIR);
                match begin(root.path(), ALL, &[&image]).and_then(|heir| finish(heir, &ALL, &options.storage.anchor)) {
                    Ok(_) => assert!(
                        within(&ALL, start(&options).unwrap().data)
                            == within(&ALL, sources[0].data_at(sources[0].last()))
                    ),
                    Err(error) => {
                        assert!(is_damage(&error) && start(&options).is_err(), "{error}");
                        failures += 1;
                    }
                }
            }
        }
        fs::write(&path, bytes).unwrap();
    }
    assert!(failures > 100);
}

#[test]
fn an_heir_has_the_pairings_of_all_its_sources() {
    let pairing = |key| format!(r#"{{"service":"s","key":"{key}","address":"a"}}"#);
    let sources = [(1, 0..1), (2, 1..2)].map(|(id, partitions)| Source::new(id, partitions));
    sources
        .iter()
        .zip(1..)
        .for_each(|(it, key)| fs::write(it.path("data/pairings"), format!("[{}]", pairing(key))).unwrap());
    let (root, pinned) = (scratch(), sources.each_ref().map(Source::pin));
    assert_inherits(root.path(), begin(root.path(), 0..2, &images(&pinned)).unwrap(), &(0..2), &sources);
    let mut entries: Vec<serde_json::Map<_, _>> = crate::json_file::read(&root.path().join("data/pairings")).unwrap();
    entries.iter_mut().for_each(|entry| assert!(entry.remove("checksum").is_some()));
    assert_eq!(entries, [1, 2].map(|key| serde_json::from_str::<serde_json::Map<_, _>>(&pairing(key)).unwrap()));
}
