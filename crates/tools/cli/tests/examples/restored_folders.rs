//! A restored cluster has the settings that its backup had, and a drill calls no real service.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::Command;

use serde_json::json;
use tempfile::TempDir;

use crate::client::Client;
use crate::cluster::{Cluster, up_command};
use crate::fleet::printed;
use crate::operations::wait_for;

const NOTES: &str = r#"
setting region: Text = "south"
setting password: Text = "none"
setting press_url: Text = "http://127.0.0.1:1"
role Page by page: Text, replicas 3
state notes at Page: Set<Text>
service press(page: Text) = POST "{press_url}/pages" {
  json { page }
  retry for 1 hours
  answer 200 done: {}
}
request note(page: Text, text: Text) = POST "/pages/{page}"
request show(page: Text) = GET "/pages/{page}"
request print(page: Text) = POST "/prints/{page}"
note |> merge text into notes[page] |> reply {}
show |> read notes[page] as all |> reply so far { all, region, password }
print |> once page at Page[page] |> call press(page) as receipt |> reply {}
"#;

pub struct Desk(pub TempDir);

impl Desk {
    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    #[track_caller]
    pub fn ok(&self, words: &str) -> String {
        self.expect(words, true)
    }

    #[track_caller]
    pub fn fails(&self, words: &str) -> String {
        self.expect(words, false)
    }

    #[track_caller]
    fn expect(&self, words: &str, succeeds: bool) -> String {
        let output =
            Command::new(env!("CARGO_BIN_EXE_becalm")).args(words.split(' ')).current_dir(&self.0).output().unwrap();
        assert_eq!(output.status.success(), succeeds, "becalm {words}: {}", printed(&output));
        printed(&output)
    }

    pub fn says(&self, words: &str) -> String {
        let mut becalm = Command::new(env!("CARGO_BIN_EXE_becalm"));
        printed(&becalm.args(words.split(' ')).current_dir(&self.0).output().unwrap())
    }

    fn list_of_copies(&self) -> PathBuf {
        becalm_cluster::Cluster::load(&self.path("old/cluster.toml")).unwrap().copies.unwrap()
    }

    /// Has the program and a backup of its cluster in `old`, which is stopped.
    fn with_a_backup() -> Desk {
        let desk = Desk(tempfile::tempdir().unwrap());
        fs::write(desk.path("notes.calm"), NOTES).unwrap();
        let _original = Cluster::up(&desk.path("notes.calm"), &desk.path("old"), &[]);
        desk.ok("backup old --to place");
        desk
    }

    fn restore(&self, dir: &str) -> Cluster {
        self.ok(&format!("restore folder --from place --dir {dir}"));
        Cluster::up_with(&self.path("notes.calm"), &self.path(dir), &[], &["--quiet-seconds", "1"])
    }

    /// What `resume` says, with all waived but the old cluster.
    fn resume(&self, dir: &str) -> String {
        let listed = self.ok(&format!("reconcile list {dir}"));
        self.says(&format!("{} --waive bar:print", listed.split_once("run: becalm ").unwrap().1.trim()))
    }

    #[track_caller]
    fn reconcile_and_resume(&self, dir: &str) {
        self.ok(&format!("reconcile calls {dir}"));
        let said = self.resume(dir);
        assert!(said.contains("No shard is held."), "{said}");
    }

    fn up(&self, dir: &str, option: &str) -> Cluster {
        Cluster::up_with(&self.path("notes.calm"), &self.path(dir), &[], &["--quiet-seconds", "1", option])
    }

    /// Whether `up` refuses the folder since another has taken its place. Without Cargo it ends in either case.
    fn is_replaced(&self, dir: &str) -> bool {
        let mut up = up_command(&self.path("notes.calm"), &self.path(dir), &[]);
        printed(&up.env("CARGO", "/no/cargo").output().unwrap()).contains("has taken the place of this one")
    }
}

#[test]
fn a_restore_finds_an_original_that_started_elsewhere_before_it() {
    let desk = Desk::with_a_backup();
    let elsewhere = format!("127.232.{}.{}", fastrand::u8(1..255), fastrand::u8(1..255));
    let _original = Cluster::up_with(&desk.path("notes.calm"), &desk.path("old"), &[], &["--host", &elsewhere]);
    let _restore = desk.restore("new");
    let said = desk.resume("new");
    assert!(said.contains(&format!("still answers at {}", desk.path("old").display())), "{said}");
}

#[test]
fn a_restore_that_is_resumed_through_a_copy_of_its_cluster_file_keeps_its_original_out() {
    let desk = Desk::with_a_backup();
    let _restore = desk.restore("new");
    fs::create_dir(desk.path("desk")).unwrap();
    for file in ["cluster.toml", "cluster.secrets", "cluster.map"] {
        fs::copy(desk.path("new").join(file), desk.path("desk").join(file)).unwrap();
    }
    assert!(!desk.ok("reconcile list desk").contains("--old-cluster-is-stopped"));
    desk.reconcile_and_resume("desk");
    assert!(desk.is_replaced("old"));
}

#[test]
fn a_restore_is_not_resumed_while_its_original_is_starting() {
    let desk = Desk::with_a_backup();
    let _restore = desk.restore("new");
    desk.ok("reconcile calls new");
    // In place of Cargo, this keeps the original from starting any node until its folder is deleted.
    let (cargo, building) = (desk.path("cargo"), desk.path("building"));
    let script = format!("#!/bin/sh\ntouch {0}; while [ -e {0} ]; do sleep 0.1; done; exit 1", building.display());
    becalm_launch::write_durably(&cargo, script.as_bytes(), 0o755).unwrap();
    let mut original =
        up_command(&desk.path("notes.calm"), &desk.path("old"), &[]).env("CARGO", cargo).spawn().unwrap();
    while !building.exists() && original.try_wait().unwrap().is_none() {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    let said = desk.resume("new");
    fs::remove_file(building).unwrap();
    original.wait().unwrap();
    assert!(said.contains("still answers"), "{said}");
}

#[test]
fn a_restore_is_reconciled_again_if_its_original_has_run_between_two_commands() {
    let desk = Desk::with_a_backup();
    let _restore = desk.restore("new");
    desk.ok("reconcile calls new");
    drop(Cluster::up(&desk.path("notes.calm"), &desk.path("old"), &[]));
    let said = desk.resume("new");
    assert!(said.contains("has answered since the restore"), "{said}");
    desk.reconcile_and_resume("new");
}

#[test]
fn a_restore_whose_original_this_cache_does_not_know_needs_the_operators_statement() {
    let desk = Desk::with_a_backup();
    fs::remove_file(desk.list_of_copies()).unwrap();
    let _restore = desk.restore("new");
    assert!(desk.ok("reconcile list new").trim().ends_with(" --old-cluster-is-stopped"));
    desk.reconcile_and_resume("new");
    assert!(desk.is_replaced("old"));
}

#[test]
fn a_second_restore_finds_the_first() {
    let desk = Desk::with_a_backup();
    let _both = (desk.restore("first"), desk.restore("second"));
    desk.ok("reconcile calls first");
    assert!(desk.resume("first").contains("No shard is held."));
    let said = desk.resume("second");
    assert!(said.contains("still answers"), "{said}");
}

#[test]
fn a_resumed_restore_keeps_its_original_out_under_another_name() {
    let desk = Desk::with_a_backup();
    let mut restore = desk.restore("new");
    desk.ok("reconcile calls new");
    assert!(desk.resume("new").contains("No shard is held."));
    assert!(restore.stop("TERM").success());
    fs::rename(desk.path("new"), desk.path("live")).unwrap();
    let mut up = up_command(&desk.path("notes.calm"), &desk.path("old"), &[]);
    let said = printed(&up.env("CARGO", "/no/cargo").output().unwrap());
    assert!(said.contains("has taken the place of this one"), "{said}");
}

#[test]
fn a_restore_whose_resume_had_to_be_repeated_keeps_its_original_out() {
    let desk = Desk::with_a_backup();
    let _restore = desk.restore("new");
    desk.ok("reconcile calls new");
    let listed = desk.ok("reconcile list new");
    let resume = format!("{} --waive bar:print", listed.split_once("run: becalm ").unwrap().1.trim());
    let (list, kept) = (desk.list_of_copies(), fs::read(desk.list_of_copies()).unwrap());
    fs::write(&list, "damaged").unwrap();
    assert!(desk.says(&resume).contains("cannot read"));
    fs::write(&list, kept).unwrap();
    desk.ok(&resume);
    assert!(desk.is_replaced("old"));
}

#[test]
fn a_restore_that_was_resumed_under_another_cache_keeps_its_original_out() {
    let desk = Desk::with_a_backup();
    let mut restore = desk.restore("new");
    desk.reconcile_and_resume("new");
    assert!(restore.stop("TERM").success());
    // Another cache would take a whole build, so this one forgets the restore instead.
    fs::remove_file(desk.list_of_copies()).unwrap();
    let _restore = desk.up("new", "--moved");
    assert!(desk.is_replaced("old"));
}

#[test]
fn a_restored_original_takes_over_only_when_it_is_resumed_after_its_restore_has_stopped() {
    let desk = Desk::with_a_backup();
    let mut restore = desk.restore("new");
    desk.reconcile_and_resume("new");
    let mut original = desk.up("old", "--restored");
    let said = desk.resume("old");
    assert!(said.contains("still answers"), "{said}");
    assert!(restore.stop("TERM").success());
    assert!(!desk.is_replaced("new"));
    desk.reconcile_and_resume("old");
    assert!(original.stop("TERM").success());
    assert!(desk.is_replaced("new") && !desk.is_replaced("old"));
}

#[test]
fn a_restore_that_is_resumed_last_keeps_out_an_original_that_ran_while_it_was_held() {
    for option in ["--restored", "--moved"] {
        let desk = Desk::with_a_backup();
        let mut restore = desk.restore("new");
        let mut original = desk.up("old", option);
        if option == "--restored" {
            desk.reconcile_and_resume("old");
        }
        let said = desk.resume("new");
        assert!(said.contains("still answers"), "{option}: {said}");
        assert!(original.stop("TERM").success());
        desk.reconcile_and_resume("new");
        assert!(restore.stop("TERM").success());
        assert!(desk.is_replaced("old") && !desk.is_replaced("new"), "{option}");
    }
}

#[test]
fn an_original_that_returns_at_other_addresses_is_found_and_does_not_start_once_its_restore_is_resumed() {
    let desk = Desk(tempfile::tempdir().unwrap());
    let (program, old, new) = (desk.path("notes.calm"), desk.path("old"), desk.path("new"));
    fs::write(&program, NOTES).unwrap();
    let original = Cluster::up(&program, &old, &[]);
    desk.ok("backup old --to place");
    drop(original);
    desk.ok("restore folder --from place --dir new");
    let restore = Cluster::up(&program, &new, &[]);
    let listed = desk.ok("reconcile list new");
    let resume = listed.split_once("run: becalm ").unwrap().1.trim();

    let elsewhere = format!("127.232.{}.{}", fastrand::u8(1..255), fastrand::u8(1..255));
    let original = Cluster::up_with(&program, &old, &[], &["--host", &elsewhere]);
    let refusal = Command::new(env!("CARGO_BIN_EXE_becalm")).args(resume.split(' ')).current_dir(&desk.0).output();
    assert!(printed(&refusal.unwrap()).contains("still answers"));
    drop((original, restore));

    let restore = Cluster::up_with(&program, &new, &[], &["--quiet-seconds", "1"]);
    desk.ok("reconcile calls new");
    desk.ok(&format!("{resume} --waive bar:print"));
    let is_refused = |dir| {
        let output = up_command(&program, dir, &[]).env("CARGO", "/no/cargo").output().unwrap();
        printed(&output).contains("has taken the place of this one")
    };
    assert!(is_refused(&old));
    drop(restore);
    drop(Cluster::up_with(&program, &old, &[], &["--moved"]));
    assert!(is_refused(&new));
}

#[test]
fn a_drill_keeps_offered_settings_asks_for_private_ones_and_never_calls_a_service() {
    let press = TcpListener::bind("127.0.0.1:0").unwrap();
    let settings = format!("settings = {{ region = 'north', press_url = 'http://{}' }}", press.local_addr().unwrap());
    let (desk, password) = (Desk(tempfile::tempdir().unwrap()), ["password=hunter2\n".to_owned()]);
    fs::create_dir(desk.path("own")).unwrap();
    fs::write(desk.path("own/notes.calm"), NOTES).unwrap();
    fs::write(desk.path("own/becalm.toml"), settings).unwrap();
    assert!(Cluster::up(&desk.path("own"), &desk.path("live"), &password).stop("TERM").success());
    let live = Cluster::up(&desk.path("own"), &desk.path("live"), &[]);
    desk.ok("backup live --to place");
    drop(live);
    let said = desk.ok("restore folder --from place --dir drill");
    assert!(said.contains("which no backup has: password."), "{said}");
    for file in glob::glob(&format!("{}/**/*", desk.path("place").display())).unwrap().flatten() {
        assert!(!String::from_utf8_lossy(&fs::read(&file).unwrap_or_default()).contains("hunter2"), "{file:?}");
    }

    let (program, dir) = (desk.path("drill/program"), desk.path("drill"));
    let mut drill = Cluster::up(&program, &dir, &password);
    assert!(drill.announcement.contains("This copy is a drill"));
    assert_eq!(
        Client(drill.address).ok("GET /pages/a"),
        json!({ "all": [], "region": "north", "password": "hunter2\n" })
    );

    // It is resumed with nothing reconciled, so it must stay a drill, even if it is started from the program's own folder.
    desk.ok(desk.ok("reconcile list drill").split_once("run: becalm ").unwrap().1.trim());
    assert!(drill.stop("TERM").success());
    let drill = Cluster::up(&desk.path("own"), &dir, &[]);
    wait_for(|| {
        assert_ne!(Client(drill.address).attempt("POST /prints/a").0, 200);
        desk.ok("workflows drill --json").contains("is a drill").then_some(())
    });
    assert!(press.set_nonblocking(true).and_then(|()| press.accept()).is_err(), "the drill has called the service");
}
