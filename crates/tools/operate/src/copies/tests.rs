//! Takes the list through the orders in which copies can start, stop and be resumed.

use super::Provenance::{Moved, Restored};
use super::*;

fn copy(cache: &Path, restore: Option<&str>) -> Cluster {
    let old_nodes = Vec::from_iter(restore.map(|_| "127.0.0.1:1".into()));
    Cluster { restore: restore.map(Into::into), copies: Some(cache.join("a.copies")), old_nodes, ..Cluster::default() }
}

fn list(cluster: &Cluster) -> Copies<'_> {
    Copies::open(cluster).unwrap().unwrap()
}

fn up(cluster: &Cluster, said: Option<Provenance>) -> Result<File> {
    let lock = list(cluster).claim()?;
    list(cluster).start(Path::new("folder"), said).map(|()| lock)
}

#[test]
fn in_no_order_of_steps_do_two_copies_serve_or_a_replaced_one_serve_again() {
    const STEPS: u32 = 5;
    const CHOICES: usize = 7;
    let mut takeovers = 0;
    for mut schedule in 0..CHOICES.pow(STEPS) {
        let cache = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let all = [None, Some("first"), Some("second")].map(|id| copy(cache.path(), id));
        drop(up(&all[0], None).unwrap());
        let mut locks = [None, up(&all[1], Some(Restored)).ok(), up(&all[2], Some(Restored)).ok()];
        let (mut is_held, mut latest) = ([false, true, true], 0);
        for _ in 0..STEPS {
            let (who, action) = [(0, 0), (1, 0), (2, 0), (1, 1), (2, 1), (1, 2), (2, 2)][schedule % CHOICES];
            schedule /= CHOICES;
            match (action, locks[who].is_some()) {
                (0, true) => locks[who] = None,
                (0, false) => {
                    locks[who] = up(&all[who], None).ok();
                    assert_eq!(locks[who].is_some(), is_held[who] || who == latest);
                }
                (1, true) => list(&all[who]).catch_up().unwrap(),
                (2, true) if is_held[who] && list(&all[who]).resume(false).is_ok() => {
                    (is_held[who], latest, takeovers) = (false, who, takeovers + 1)
                }
                _ => {}
            }
            assert!((0..3).all(|it| locks[it].is_none() || is_held[it] || it == latest));
        }
    }
    assert!(takeovers > 1000, "{takeovers}");
}

#[test]
fn a_moved_copy_takes_over_only_from_one_that_has_stopped() {
    let cache = tempfile::tempdir().unwrap();
    let [original, restore] = [None, Some("id")].map(|id| copy(cache.path(), id));
    let running = up(&original, None).unwrap();
    assert!(up(&original, Some(Restored)).is_err() && up(&restore, Some(Moved)).is_err());
    drop(running);
    assert!(up(&restore, None).is_err() && up(&restore, Some(Moved)).is_ok() && up(&original, None).is_err());
}

#[test]
fn a_restore_that_is_resumed_beside_its_original_keeps_nothing_out() {
    let cache = tempfile::tempdir().unwrap();
    let [original, restore] = [None, Some("id")].map(|id| copy(cache.path(), id));
    let both = (up(&original, None).unwrap(), up(&restore, Some(Restored)).unwrap());
    list(&restore).resume(true).unwrap();
    drop(both);
    let _both = (up(&original, None).unwrap(), up(&restore, None).unwrap());
    assert_eq!([&original, &restore].map(|it| list(it).look().unwrap().running.len()), [0, 1]);
}

#[test]
fn a_hold_is_not_believed_after_a_run_under_another_cache() {
    let cache = tempfile::tempdir().unwrap();
    let [original, restore] = [None, Some("id")].map(|id| copy(cache.path(), id));
    drop((up(&original, None).unwrap(), up(&restore, Some(Restored)).unwrap()));
    [&original, &restore].into_iter().for_each(|it| list(it).doubt_the_hold().unwrap());
    assert!(up(&original, None).is_ok() && up(&restore, None).is_err());
}

#[test]
fn a_copy_that_was_replaced_under_release_0_5_stays_out() {
    let cache = tempfile::tempdir().unwrap();
    let listed = r#"[{"restore": null, "folder": "old", "addresses": [], "has_taken_over": false},
                     {"restore": "resumed", "folder": "new", "addresses": [], "has_taken_over": true},
                     {"restore": "waived", "folder": "test", "addresses": [], "has_taken_over": false}]"#;
    fs::write(cache.path().join("a.restores"), listed).unwrap();
    let starts = [None, Some("resumed"), Some("waived"), None].map(|id| up(&copy(cache.path(), id), None).is_ok());
    assert_eq!(starts, [false, true, true, false]);
}

/// Writes the list of release 0.5.0, in which each of these restores has taken the place of the copies before it.
fn take_over_under_0_5(cache: &Path, restores: &[&str], written: std::time::SystemTime) {
    let restores = restores.iter().map(|id| serde_json::json!({ "restore": id, "folder": id, "has_taken_over": true }));
    let listed = Vec::from_iter([serde_json::json!({ "folder": "first" })].into_iter().chain(restores));
    fs::write(cache.join("a.restores"), serde_json::to_vec(&listed).unwrap()).unwrap();
    File::open(cache.join("a.restores")).unwrap().set_modified(written).unwrap();
}

#[test]
fn each_takeover_after_going_back_to_release_0_5_is_believed_once() {
    let cache = tempfile::tempdir().unwrap();
    let all = [None, Some("back"), Some("again")].map(|id| copy(cache.path(), id));
    let starts = || all.each_ref().map(|it| up(it, None).is_ok());
    let go_back = |restores: &[&str]| take_over_under_0_5(cache.path(), restores, std::time::UNIX_EPOCH);
    go_back(&[]);
    assert_eq!(starts(), [true, false, false]);
    go_back(&["back"]);
    assert_eq!(starts(), [false, true, false]);
    drop(up(&all[0], Some(Moved)).unwrap());
    assert_eq!(starts(), [true, false, false]);
    go_back(&["back", "again"]);
    assert_eq!(starts(), [false, false, true]);
}

#[test]
fn of_the_lists_of_releases_0_5_and_0_6_the_later_is_believed() {
    let later = std::time::SystemTime::now() + std::time::Duration::from_secs(3600);
    for (written, expected) in [(std::time::UNIX_EPOCH, [true, false]), (later, [false, true])] {
        let cache = tempfile::tempdir().unwrap();
        let all = [None, Some("back")].map(|id| copy(cache.path(), id));
        drop(up(&all[0], None).unwrap());
        take_over_under_0_5(cache.path(), &["back"], written);
        assert_eq!(all.each_ref().map(|it| up(it, None).is_ok()), expected);
    }
}
