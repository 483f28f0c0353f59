//! A key is erased: no request finds it again, and its bytes leave the files of every machine.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde_json::json;

use crate::client::Client;
use crate::cluster::Cluster;
use crate::fleet::{Fleet, MACHINES, printed};
use crate::live_edits::{edited, roll};
use crate::operations::wait_for;
use crate::restored_folders::Desk;
use crate::service::Service;

/// As `FORGET` says.
pub const WITHIN: Duration = Duration::from_secs(30);
const FORGET: &str = r#"
request forget(pad: Text) = DELETE "/pads/{pad}"

forget
  |> once pad at Desk[pad] for 5 seconds
  |> erase Desk[pad] within 30 seconds ordered "a filing that holds the pad ends first"
  |> reply "erased"
"#;

/// Its keys expire after this duration.
fn erasing_program(lifetime: &str) -> String {
    let ends = ["sealed with Set<Text>", "Ordered<Text> = \"\""];
    let [notes, title] = ends.map(|end| format!("{end}\n  expires after {lifetime} at Desk ordered \"a race\""));
    edited(include_str!("kept_notes.calm"), &[(ends[0], &notes), (ends[1], &title)]) + FORGET
}

/// Every text of the three pads has `word` in it, and so do their names. One is sealed, and one is stored in parts.
fn requests(word: &str) -> Vec<String> {
    let mut all = Vec::new();
    for (pad, notes, repeats) in [("open", 2, 1), ("filed", 2, 1), ("long", 40, 4000)] {
        let path = format!("/pads/{word}-{pad}");
        all.extend(
            (0..notes)
                .map(|n| format!("POST {path}/notes {}", json!({"note": format!("{n}-{word}-text").repeat(repeats)}))),
        );
        let words = format!("{word}-text").repeat(repeats);
        all.extend(
            (0..2).map(|n| format!("POST {path}/titles {}", json!({"id": format!("{n}-{word}-text"), "words": words}))),
        );
        all.extend((pad == "filed").then(|| format!("POST {path} {{}}")));
        all.extend([format!("GET {path}"), format!("GET {path}/title")]);
    }
    all
}

fn fill(client: Client) {
    ["gone", "kept"].into_iter().flat_map(requests).for_each(|request| _ = client.ok(&request));
}

fn erase(client: Client) {
    for pad in ["open", "filed", "long", "unused", "unused"] {
        assert_eq!(client.ok(&format!("DELETE /pads/gone-{pad}")), "erased");
    }
}

#[track_caller]
fn assert_only_the_erased_are_gone(client: Client) {
    let unused =
        ["GET /pads/gone-unused", "GET /pads/gone-unused/title", "POST /pads/gone-unused {}"].map(String::from);
    for request in requests("gone").into_iter().chain(unused) {
        assert_eq!(client.send(&request).0, 410, "{request:.80}");
    }
    requests("kept").iter().for_each(|request| _ = client.ok(request));
    assert_eq!(client.ok("GET /pads/kept-filed"), json!(["0-kept-text", "1-kept-text"]));
}

/// A file that is deleted meanwhile counts as empty.
pub fn files_with(word: &str, path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_with(word, &entry.path())).collect(),
        Err(_) if path.is_file() && String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).contains(word) => {
            vec![path.into()]
        }
        Err(_) => Vec::new(),
    }
}

#[track_caller]
fn assert_leaves_the_files(fleet: &Fleet, word: &str, machine: usize, deadline: Instant) {
    assert_leaves_the_folder(word, &fleet.path(&format!("m{machine}")), deadline);
}

#[track_caller]
pub fn assert_leaves_the_folder(word: &str, folder: &Path, deadline: Instant) {
    loop {
        let (began, left) = (Instant::now(), files_with(word, folder));
        if left.is_empty() {
            return println!("`{word}` left {folder:?} with {:?} to spare", deadline - Instant::now());
        }
        assert!(began < deadline, "`{word}` is still in {left:?}");
        std::thread::sleep(Duration::from_millis(500));
    }
}

#[test]
fn the_reference_erases_a_key_and_explain_says_what_goes() {
    let file = tempfile::Builder::new().prefix("notes").suffix(".calm").tempfile().unwrap();
    fs::write(&file, erasing_program("10 years")).unwrap();
    let service = Service::run(file.path().to_str().unwrap(), &[]);
    fill(Client(service.address));
    erase(Client(service.address));
    assert_only_the_erased_are_gone(Client(service.address));
    let becalm = |words: &[&str]| {
        std::process::Command::new(env!("CARGO_BIN_EXE_becalm")).args(words).arg(file.path()).output().unwrap()
    };
    let plan = Vec::from_iter(String::from_utf8(becalm(&["explain"]).stdout).unwrap().split_whitespace()).join(" ");
    for words in
        ["an erased key: notes, title, its answers, and nothing else", "files within 30 seconds", "erase Desk[pad]"]
    {
        assert!(plan.contains(words), "`{words}` is not in {plan}");
    }
    assert!(becalm(&["fmt", "--check"]).status.success());
}

#[test]
fn an_edit_adds_erase_and_the_bytes_leave_every_file_even_of_a_machine_that_was_away() {
    let fleet = &Fleet::plan_named("kept_notes");
    fleet.launch();
    fill(fleet.client(1));
    fs::write(fleet.path("edited"), erasing_program("10 years")).unwrap();
    let (is_done, said) = roll(fleet, "upgrade . edited --accept-expiry", r#"ln -sfn "$BECALM_BIN" bin"#);
    assert!(is_done, "{said}");
    let is_in_a_table =
        || files_with("gone-text", &fleet.path("m3")).iter().any(|it| it.parent().unwrap().ends_with("tables"));
    wait_for(|| is_in_a_table().then_some(()));
    fleet.client(1).ok(&format!("POST /pads/gone-open/notes {}", json!({"note": "gone-text".repeat(6000)})));
    fleet.stop(3);

    erase(fleet.client(1));
    let erased = Instant::now();
    [1, 2].into_iter().for_each(|machine| assert_leaves_the_files(fleet, "gone-text", machine, erased + WITHIN));
    assert!(fleet.start(3).status.success());
    let returned = Instant::now();
    assert_leaves_the_files(fleet, "gone-text", 3, returned + WITHIN);
    // The names go with the answers of the erasures themselves.
    MACHINES.into_iter().for_each(|machine| assert_leaves_the_files(fleet, "gone-", machine, returned + 2 * WITHIN));

    MACHINES.into_iter().for_each(|machine| fleet.stop(machine));
    [2, 3].into_iter().for_each(|machine| assert!(fleet.start(machine).status.success()));
    assert_only_the_erased_are_gone(fleet.client(3));
    for folder in ["m2", "m3"].map(|name| fleet.path(name)) {
        assert_eq!(files_with("gone-", &folder), [""; 0].map(PathBuf::from), "a late request has stored its bytes");
        assert!(!files_with("kept-text", &folder).is_empty());
    }
}

/// A log file that is used again ends in what it held before, and the anchor vouches for no older copy of the data.
#[test]
fn erased_bytes_leave_the_leftovers_of_an_old_disk_with_no_operator() {
    let desk = Desk(tempfile::tempdir().unwrap());
    fs::write(desk.path("notes.calm"), erasing_program("10 years")).unwrap();
    let up = || Cluster::up(&desk.path("notes.calm"), &desk.path("dir"), &[]);
    fill(Client(up().address));
    let mut folders = fs::read_dir(desk.path("dir/data")).unwrap().map(|it| it.unwrap().path());
    let data = folders.find(|it| it.join("log").exists()).unwrap();
    let copied = std::process::Command::new("cp").arg("-a").arg(&data).arg(desk.path("old")).status().unwrap();
    assert!(copied.success());
    let newest = fs::read_dir(desk.path("old/log")).unwrap().map(|it| it.unwrap().path()).max().unwrap();
    fs::write(&newest, [fs::read(&newest).unwrap(), b"gone-text".to_vec()].concat()).unwrap();
    let cluster = up();
    desk.ok("status dir --ready --wait 60");
    erase(Client(cluster.address));
    drop(cluster);

    fs::remove_dir_all(&data).and_then(|()| fs::rename(desk.path("old"), &data)).unwrap();
    let (cluster, returned) = (up(), Instant::now());
    assert_leaves_the_folder("gone-text", &desk.path("dir/data"), returned + WITHIN);
    assert!(!files_with("keeping files that do not fit", &desk.path("dir/logs")).is_empty(), "nothing was left over");
    assert_only_the_erased_are_gone(Client(cluster.address));
    wait_for(|| (!data.join("leftovers").exists()).then_some(()));
}

#[test]
fn an_edit_gives_old_keys_a_lifetime_only_with_its_flag_and_a_rollback_revives_none() {
    let fleet = &Fleet::plan_named("kept_notes");
    fleet.launch();
    let client = fleet.client(1);
    fs::write(fleet.path("edited"), erasing_program("20 seconds")).unwrap();
    let (is_done, said) = roll(fleet, "upgrade . edited", "");
    assert!(
        !is_done && said.contains("this will delete the keys of `notes` that have been idle for 20 seconds"),
        "{said}"
    );
    // A key may age from its last change, so the wait for the build must come before that.
    assert!(!roll(fleet, "upgrade . edited --accept-expiry", "exit 1").0);
    let written = Instant::now();
    fill(fleet.client(1));
    let all = ["GET /pads/kept-open", "GET /pads/kept-long", "GET /pads/kept-open/title", "GET /pads/kept-long/title"];
    // The keys are watched during the rollout too, since that may outlast their 20 s.
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut alive = all.to_vec();
            while !alive.is_empty() {
                alive.retain(|request| client.attempt(request).0 != 410);
                assert!(alive.len() == all.len() || written.elapsed().as_secs() >= 20, "something went early");
                assert!(written.elapsed().as_secs() < 300, "{alive:?} never go");
                std::thread::sleep(Duration::from_millis(500));
            }
        });
        let (is_done, said) = roll(fleet, "upgrade . edited --accept-expiry", "");
        assert!(is_done, "{said}");
    });
    let (is_done, said) = roll(fleet, "rollback .", "");
    assert!(is_done, "{said}");
    all.into_iter().for_each(|request| assert_eq!(client.send(request).0, 410, "{request}"));
    assert_eq!(client.ok("GET /pads/kept-filed"), json!(["0-kept-text", "1-kept-text"]));
}

/// Writes a pad whose texts have `word`, and has a workflow copy them into its journal and its answer.
fn write_pad(client: Client, word: &str) {
    client.ok(&format!("POST /pads/{word}/notes {}", json!({"note": format!("{word}-text")})));
    client.ok(&format!("POST /pads/{word}/titles {}", json!({"id": "1", "words": format!("{word}-text")})));
    client.ok(&format!("POST /pads/{word} {{}}"));
}

/// The time is not the point here, so it allows for a busy machine.
#[track_caller]
fn assert_leaves_every_machine(fleet: &Fleet, word: &str) {
    let deadline = Instant::now() + 10 * WITHIN;
    MACHINES.into_iter().for_each(|machine| assert_leaves_the_files(fleet, &format!("{word}-text"), machine, deadline));
}

#[test]
fn erased_bytes_leave_every_file_after_a_new_disk_a_backup_and_a_forced_recovery_or_status_names_the_copy() {
    let fleet = &Fleet::plan_named("kept_notes");
    fleet.launch();
    fs::write(fleet.path("edited"), erasing_program("10 years")).unwrap();
    let (is_done, said) = roll(fleet, "upgrade . edited --accept-expiry", r#"ln -sfn "$BECALM_BIN" bin"#);
    assert!(is_done, "{said}");
    let (client, erase) = (fleet.client(1), |word: &str| fleet.client(1).ok(&format!("DELETE /pads/{word}")));
    ["copied", "missed", "kept"].into_iter().for_each(|word| write_pad(fleet.client(1), word));

    fleet.ok("backup . --to place");
    fleet.stop(2);
    fs::remove_dir_all(fleet.path("m2")).unwrap();
    fleet.start_prepared(2);
    fleet.await_health();
    erase("copied");

    // The survivor has missed the erasure, which the role that decided it remembers.
    assert!(!files_with("missed-text", &fleet.path("m3/data/pad-3")).is_empty());
    fleet.stop(3);
    erase("missed");
    for machine in [1, 2] {
        fleet.stop(machine);
        fs::remove_dir_all(fleet.path(&format!("m{machine}/data/pad-{machine}"))).unwrap();
    }
    MACHINES.into_iter().for_each(|machine| fleet.start_prepared(machine));
    wait_for(|| fleet.becalm("force-recover . pad-3 --accept-loss").status.success().then_some(()));
    fleet.resume();
    ["copied", "missed"].into_iter().for_each(|word| assert_leaves_every_machine(fleet, word));
    assert_eq!(client.send("GET /pads/missed").0, 410);
    assert_eq!(client.ok("GET /pads/kept"), json!(["kept-text"]));

    // Data that may be an only copy stays, and is named.
    let kept = fleet.path("m1/data/pad-1.kept-1");
    fs::create_dir(&kept).unwrap();
    fs::File::open(&kept).unwrap().set_modified(std::time::SystemTime::now() - WITHIN).unwrap();
    wait_for(|| printed(&fleet.becalm("status .")).contains("pad-1.kept-1").then_some(()));
    fleet.fails("status .");
    fleet.ok("status . --ready --wait 60");
    fs::remove_dir(kept).unwrap();
    fleet.await_health();
}

/// A cluster under `becalm up`, in the folder `live`, with a pad for each of these words.
fn up_with_pads(words: &[&str]) -> (Desk, Cluster) {
    let desk = Desk(tempfile::tempdir().unwrap());
    fs::write(desk.path("notes.calm"), erasing_program("10 years")).unwrap();
    let live = Cluster::up(&desk.path("notes.calm"), &desk.path("live"), &[]);
    words.iter().for_each(|word| write_pad(Client(live.address), word));
    (desk, live)
}

#[test]
fn erased_bytes_leave_every_file_after_a_split_a_merge_an_export_and_a_restore() {
    let words = ["split", "heir", "merged", "exported", "saved", "kept"];
    let (desk, live) = up_with_pads(&words);
    let erase = |word: &str| _ = Client(live.address).ok(&format!("DELETE /pads/{word}"));
    let assert_only_one_stays = |folder: &str| {
        let deadline = Instant::now() + 10 * WITHIN;
        let files = |word: &str| files_with(&format!("{word}-text"), &desk.path(folder));
        while let Some(file) = words[..5].iter().find_map(|word| files(word).pop()) {
            assert!(Instant::now() < deadline, "erased bytes are still in {file:?}");
            std::thread::sleep(Duration::from_millis(500));
        }
        wait_for(|| files("kept").pop());
    };
    erase("split");
    desk.ok("scale live --shards 2");
    ["heir", "merged"].into_iter().for_each(erase);
    desk.ok("scale live --shards 1");
    erase("exported");
    desk.ok("export live notes --to notes.jsonl");
    let export = fs::read_to_string(desk.path("notes.jsonl")).unwrap();
    assert_eq!(words.map(|word| export.contains(word)), [false, false, false, false, true, true]);
    erase("saved");
    desk.ok("backup live --to place");
    assert_only_one_stays("live");
    drop(live);

    desk.ok("restore folder --from place --dir copy");
    let _copy = Cluster::up(&desk.path("copy/program"), &desk.path("copy"), &[]);
    let listed = desk.ok("reconcile list copy");
    desk.ok(&format!("{} --waive erase:Desk", listed.split_once("run: becalm ").unwrap().1.trim()));
    assert_only_one_stays("copy");
}

#[test]
fn a_backup_fails_until_those_that_may_keep_erased_bytes_too_long_are_dropped() {
    let (desk, live) = up_with_pads(&["saved"]);
    desk.ok("backup live --to place");
    Client(live.address).ok("DELETE /pads/saved");
    std::thread::sleep(WITHIN);
    assert!(desk.ok("backups place").contains("may keep erased data"));
    let said = desk.says("backup live --to place");
    assert!(said.contains("error: the backup is saved"), "erased bytes stay in a backup: {said}");
    assert!(!files_with("saved-text", &desk.path("place")).is_empty());
    desk.ok(said.split_once("\n  becalm ").unwrap().1.lines().next().unwrap());
    assert_eq!(files_with("saved-text", &desk.path("place")), Vec::<PathBuf>::new());
    desk.ok("backups place --verify");
}

#[test]
fn a_drill_serves_no_key_that_was_erased_since_its_backup() {
    let (desk, live) = up_with_pads(&["saved", "kept"]);
    desk.ok("backup live --to place");
    Client(live.address).ok("DELETE /pads/saved");
    desk.ok("restore folder --from place --dir drill");
    let drill = Cluster::up(&desk.path("drill/program"), &desk.path("drill"), &[]);
    let listed = desk.ok("reconcile list drill");
    let resume = listed.split_once("run: becalm ").unwrap().1.trim();
    let refusal = desk.says(resume);
    assert_eq!(Vec::from_iter(refusal.split('`').filter(|it| it.starts_with("--waive"))), ["--waive erase:Desk"]);
    assert_eq!(Client(drill.address).attempt("GET /pads/saved").0, 503);
    fs::write(desk.path("erased.csv"), "pad\nsaved\n").unwrap();
    desk.ok("reconcile erase drill Desk erased.csv");
    desk.ok(resume);
    assert_eq!(["saved", "kept"].map(|pad| Client(drill.address).send(&format!("GET /pads/{pad}")).0), [410, 200]);
}
