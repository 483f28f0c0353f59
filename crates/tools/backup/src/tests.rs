//! Backups and drops in one folder, with no cluster: in every order of their requests, and beside damage and others' files.

mod simulation;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use chrono::{DateTime, Utc};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_128;

use crate::tend::{Choice, Company, drop_backups, drop_beside_others, verify};
use crate::upload::Upload;
use crate::{Backup, Place};

pub type Hook = Box<dyn Fn(&str, &str) -> Result<()> + Send + Sync>;

const KEEP_ONE: &Choice = &Choice::AllButTheLatest(1);

/// The manifest of a recorded backup, with only a majority's images.
static MODEL: LazyLock<String> = LazyLock::new(|| {
    let (folder, fixture) = (folder(), concat!(env!("CARGO_MANIFEST_DIR"), "/../cli/tests/fixtures/backups/21.tar.xz"));
    assert!(std::process::Command::new("tar").args(["xf", fixture]).current_dir(&folder).status().unwrap().success());
    let backup = Backup::load(&open(&folder.path().join("place")), None).unwrap();
    serde_json::to_string(&backup.without(&["shelf-4".into(), "shelf-9".into()]).unwrap()).unwrap()
});

fn folder() -> TempDir {
    tempfile::tempdir().unwrap()
}

fn open(folder: &Path) -> Place {
    Place::open(folder.to_str().unwrap()).unwrap().without_syncs()
}

/// The model, in which every file has these contents.
fn backup_of(contents: &str) -> Backup {
    let (model, mut json): (Backup, _) = (serde_json::from_str(&MODEL).unwrap(), MODEL.clone());
    for file in model.files().map(|stored| stored.file) {
        let fields = |bytes, sum| format!(r#""bytes":{bytes},"sum":{sum}"#);
        json =
            json.replace(&fields(file.bytes, file.sum), &fields(contents.len() as u64, xxh3_128(contents.as_bytes())));
    }
    serde_json::from_str(&json).unwrap()
}

/// Does what `becalm backup` does once its lock has lapsed. `cut` gives the backup and the time.
fn upload(place: &Place, contents: &str, cut: impl FnOnce(Backup) -> (Backup, DateTime<Utc>)) -> Result<Backup> {
    let backup = backup_of(contents);
    let upload = Upload::begin(place, &backup.owner())?;
    let (backup, began) = cut(backup);
    for image in backup.images.values() {
        let mut pieces = upload.wanted(image)?.into_iter().take(1).flat_map(|(file, _)| file.pieces());
        pieces.try_for_each(|(name, _)| place.put(&name, contents.into()))?;
    }
    upload.finish(backup, began)?
}

fn back_up(place: &Place, contents: &str) -> Result<Backup> {
    upload(place, contents, |backup| (backup, Utc::now()))
}

/// Asserts that some backup is listed, and that all of those are sound. Returns how many there are.
#[track_caller]
fn count_sound(place: &Place) -> usize {
    let ids = Backup::ids(place).unwrap();
    for id in &ids {
        assert_eq!(verify(place, &Backup::load(place, Some(id)).unwrap()).unwrap(), [].into());
    }
    assert!(!ids.is_empty());
    ids.len()
}

/// Sets a place up anew for each request of `paused`, and runs all of `other` just before that lands.
fn at_each_request(set_up: fn(&Place), paused: fn(&Place), other: fn(&Place)) {
    for moment in 0.. {
        let (folder, count) = (folder(), Arc::new(AtomicUsize::new(0)));
        let (mut place, others, counted) = (open(folder.path()), open(folder.path()), count.clone());
        set_up(&place);
        place.before_request = Box::new(move |_, _| {
            if counted.fetch_add(1, SeqCst) == moment {
                other(&others);
            }
            Ok(())
        });
        paused(&place);
        count_sound(&open(folder.path()));
        if count.load(SeqCst) <= moment {
            return;
        }
    }
}

fn with_two_backups(place: &Place) {
    ["first", "second"].into_iter().for_each(|contents| drop(back_up(place, contents).unwrap()));
}

fn a_piece_of(backup: &Backup, folder: &TempDir) -> PathBuf {
    folder.path().join(backup.files().next().unwrap().pieces().next().unwrap().0)
}

fn refusal(place: &Place, choice: &Choice) -> String {
    format!("{:#}", drop_backups(place, Company::Shared(Duration::ZERO), choice).unwrap_err())
}

#[test]
fn a_backup_that_is_overtaken_by_a_drop_at_any_request_is_whole_or_not_listed() {
    let keep_one = |place: &Place| drop(drop_beside_others(place, KEEP_ONE).unwrap());
    at_each_request(with_two_backups, |place| drop(back_up(place, "third")), keep_one);
    at_each_request(with_two_backups, |place| drop(back_up(place, "first")), keep_one);
}

#[test]
fn a_drop_that_is_overtaken_at_any_request_takes_no_file_from_a_backup_of_the_same_contents() {
    let keep_one = |place: &Place| drop(drop_beside_others(place, KEEP_ONE).unwrap());
    at_each_request(with_two_backups, keep_one, |place| drop(back_up(place, "first").unwrap()));
}

#[test]
fn two_drops_never_take_each_others_survivor() {
    fn drop_that_of(place: &Place, contents: &str) {
        let backups = Backup::ids(place).unwrap().into_iter().filter_map(|id| Backup::load(place, Some(&id)).ok());
        let chosen = backups.filter(|it| it.files().all(|stored| stored.file.bytes == contents.len() as u64));
        _ = drop_beside_others(place, &Choice::These(chosen.map(|it| it.id).collect()));
    }
    at_each_request(with_two_backups, |place| drop_that_of(place, "first"), |place| drop_that_of(place, "second"));
}

#[test]
fn deletions_that_land_again_after_their_command_has_ended_harm_no_later_backup() {
    let (folder, deleted) = (folder(), Arc::new(Mutex::new(Vec::new())));
    let (mut watched, place, seen) = (open(folder.path()), open(folder.path()), deleted.clone());
    watched.before_request = Box::new(move |verb, name| {
        seen.lock().unwrap().extend((verb == "delete").then(|| name.to_owned()));
        Ok(())
    });
    with_two_backups(&place);
    assert!(drop_beside_others(&watched, KEEP_ONE).unwrap().1 > 0);
    back_up(&place, "first").unwrap();
    deleted.lock().unwrap().iter().for_each(|name| place.delete(name).unwrap());
    assert_eq!(count_sound(&place), 2);

    // Files go under their second names too.
    let last = back_up(&place, "third").unwrap();
    drop_beside_others(&place, KEEP_ONE).unwrap();
    assert_eq!(a_piece_of(&last, &folder).parent().unwrap().read_dir().unwrap().count(), 1);
}

#[test]
fn a_backup_that_is_overtaken_by_a_later_cut_is_not_listed_after_that() {
    let folder = folder();
    let (place, older) = (open(folder.path()), backup_of("first"));
    back_up(&place, "first").unwrap();
    let slow = Upload::begin(&place, &older.owner()).unwrap();
    let newer = back_up(&place, "second").unwrap();
    let fast_clock = Utc::now() + chrono::TimeDelta::hours(1);
    _ = slow.finish(older, fast_clock).unwrap();
    assert_eq!(Backup::ids(&place).unwrap().last(), Some(&newer.id));
}

#[test]
fn a_manifest_that_lands_again_after_its_backup_was_dropped_is_not_listed_and_goes_with_the_next_drop() {
    let folder = folder();
    let place = open(folder.path());
    let first = back_up(&place, "first").unwrap();
    back_up(&place, "second").unwrap();
    drop_beside_others(&place, KEEP_ONE).unwrap();
    first.save(&place).unwrap();
    assert_eq!(count_sound(&place), 1);
    drop_beside_others(&place, KEEP_ONE).unwrap();
    assert!(!folder.path().join("backups").join(first.id).exists());
}

#[test]
fn files_of_others_stay_however_old_they_are() {
    let (folder, sum) = (folder(), "0123456789abcdef".repeat(2));
    let others = [
        "locks/nightly.lock".to_owned(),
        format!("locks/{sum}{sum}"),
        "locks/doors/codes.csv".into(),
        format!("files/{sum}.0"),
        format!("files/photos/{sum}.0"),
        format!("files/photos/{sum}.0#1"),
        format!("files/shelf-5/deeper/{sum}.0"),
        format!("files/shelf-5/{sum}.001"),
        "notes".into(),
        "becalm-notes/monday.needed".into(),
        "backups/README".into(),
    ];
    for path in others.iter().map(|name| folder.path().join(name)) {
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, "not Becalm's")).unwrap();
        fs::File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
    let place = open(folder.path());
    with_two_backups(&place);
    drop_backups(&place, Company::Shared(Duration::ZERO), KEEP_ONE).unwrap();
    assert_eq!(count_sound(&place), 1);
    assert_eq!(Vec::from_iter(others.iter().filter(|name| !folder.path().join(name).exists())), [""; 0]);
}

#[test]
fn what_only_has_the_name_of_a_backup_is_dropped_only_by_that_name() {
    let (folder, id) = (folder(), "2001-01-01T00-00-00Z");
    let place = open(folder.path());
    with_two_backups(&place);
    fs::write(folder.path().join("backups").join(id), "not Becalm's").unwrap();
    assert!(refusal(&place, KEEP_ONE).contains("--drop"));
    drop_beside_others(&place, &Choice::These(vec![id.into()])).unwrap();
    assert_eq!(count_sound(&place), 2);
}

#[test]
fn a_rotten_file_keeps_older_backups_from_being_dropped_until_the_next_backup_has_mended_it() {
    let folder = folder();
    let (plain, bucket) = (open(folder.path()), open(folder.path()).like_s3());
    with_two_backups(&plain);
    let rot = || fs::write(a_piece_of(&Backup::load(&plain, None).unwrap(), &folder), "secone").unwrap();
    rot();
    back_up(&plain, "second").unwrap();
    assert_eq!(count_sound(&plain), 3);

    rot();
    assert!(refusal(&bucket, KEEP_ONE).contains("its checksum is wrong"));
    back_up(&bucket, "second").unwrap();
    assert_eq!(count_sound(&bucket), 4);
}

#[test]
fn a_file_that_cannot_be_read_is_not_called_damaged_and_nothing_is_dropped_or_added() {
    let folder = folder();
    let failing = |prefix: &'static str| {
        let mut place = open(folder.path());
        place.before_request = Box::new(move |verb, name| {
            ensure!(verb != "read" || !name.starts_with(prefix), "503");
            Ok(())
        });
        place
    };
    with_two_backups(&open(folder.path()));
    let place = failing("files/");
    assert!(verify(&place, &Backup::load(&place, None).unwrap()).unwrap_err().to_string().contains("cannot tell"));
    assert!(refusal(&place, KEEP_ONE).contains("cannot tell"));
    assert!(back_up(&failing("backups/"), "third").is_err());
    assert_eq!(count_sound(&open(folder.path())), 2);
}

#[test]
fn a_place_that_two_clusters_began_to_use_together_is_the_first_ones_and_is_never_pruned_for_the_other() {
    let folder = folder();
    let place = open(folder.path());
    let stranger = || Backup { hash_seed: 1, id: "2999-01-01T00-00-00Z".into(), ..backup_of("first") };
    let late = Upload::begin(&place, &stranger().owner()).unwrap();
    back_up(&place, "first").unwrap();
    assert!(late.finish(stranger(), Utc::now()).err().unwrap().to_string().contains("a place of its own"));

    stranger().save(&place).unwrap();
    assert!(refusal(&place, KEEP_ONE).contains("several clusters"));
    assert_eq!(count_sound(&place), 2);
}

#[test]
fn a_place_that_takes_no_writes_can_be_pruned() {
    let folder = folder();
    let mut place = open(folder.path());
    with_two_backups(&place);
    place.before_request = Box::new(|verb, _| if verb == "write" { Err(anyhow::anyhow!("full")) } else { Ok(()) });
    assert!(refusal(&place, KEEP_ONE).contains("--no-lock"));
    assert!(drop_backups(&place, Company::Alone, KEEP_ONE).unwrap().1 > 0);
    assert_eq!(count_sound(&place), 1);
}

#[test]
fn a_restored_cluster_keeps_its_certificates_below_its_own_file() {
    for (old, new) in [("/etc/becalm/keys", "certificates"), ("../keys", "certificates"), ("keys", "keys")] {
        let mut backup = backup_of("first");
        (backup.file.tls, backup.file.trust_network) = (Some(old.into()), false);
        let machines = becalm_operate::place::parse_machines("10.0.0.1\n10.0.0.2\n10.0.0.3").unwrap();
        let ports = becalm_operate::place::Ports { first: 7000, http: 8080 };
        assert_eq!(crate::replan::on_machines(&backup, "id", machines, &[], ports).unwrap().tls, Some(new.into()));
    }
}

#[test]
fn a_backup_of_up_keeps_its_gateways_on_three_machines() {
    let mut backup = Backup { of_up: Some(String::new()), ..backup_of("first") };
    backup.map.nodes.iter_mut().for_each(|node| node.machine = node.name.clone());
    let machines = becalm_operate::place::parse_machines("10.0.0.1\n10.0.0.2\n10.0.0.3").unwrap();
    let ports = becalm_operate::place::Ports { first: 7000, http: 8080 };
    let restored = crate::replan::on_machines(&backup, "id", machines, &[], ports).unwrap();
    let [before, after] =
        [backup.map.nodes, restored.nodes].map(|all| all.iter().filter(|it| it.is_gateway() && !it.is_retired).count());
    assert!(before > 1 && after == before, "{before} gateways became {after}");
}

#[test]
fn the_retired_nodes_of_a_restored_cluster_have_no_port_below_its_first() {
    let mut backup = backup_of("first");
    backup.map.version += 1;
    let machines = becalm_operate::place::parse_machines("10.0.0.1\n10.0.0.2\n10.0.0.3").unwrap();
    let ports = becalm_operate::place::Ports { first: 50_000, http: 60_000 };
    let restored = crate::replan::on_machines(&backup, "id", machines, &[("gateway".into(), 1)], ports).unwrap();
    assert!(restored.nodes.iter().any(|node| node.is_retired && node.http.is_some()));
    for node in restored.nodes {
        assert!(node.peer_port >= ports.first && node.http.is_none_or(|it| it.port() >= ports.http), "{node:?}");
    }
}
