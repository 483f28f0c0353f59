//! An edited workflow goes out in two passes and comes back, as docs/operations/upgrades.md says.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

use crate::fleet::{Fleet, MACHINES, PROGRAM, printed};
use crate::operations::send;

/// Builds an edit of the fleet's program that keeps the original, and gives what `becalm build` said.
fn build(dir: &Path, edit: impl Fn(String) -> String) -> String {
    build_edit_of(PROGRAM, dir, edit)
}

fn build_edit_of(program: &str, dir: &Path, edit: impl Fn(String) -> String) -> String {
    fs::create_dir_all(dir).unwrap();
    fs::write(dir.join(Path::new(program).file_name().unwrap()), edit(fs::read_to_string(program).unwrap())).unwrap();
    let mut build = Command::new(env!("CARGO_BIN_EXE_becalm"));
    build.env("BECALM_CACHE", Path::new(env!("CARGO_TARGET_TMPDIR")).join("cache"));
    printed(&build.arg("build").arg(dir).arg("--dir").arg(dir).args(["--keep", program]).output().unwrap())
}

/// Has the cluster file select this version, and restarts one machine at a time.
fn serve(fleet: &Fleet, version: &str, meanwhile: impl Fn()) {
    let file = fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    let rest: Vec<_> = file.lines().filter(|line| !line.starts_with("serve =")).collect();
    fs::write(fleet.path("cluster.toml"), format!("serve = \"{version}\"\n{}\n", rest.join("\n"))).unwrap();
    for machine in MACHINES {
        fleet.stop(machine);
        assert!(fleet.start(machine).status.success());
        fleet.await_health();
        meanwhile();
    }
}

#[test]
fn an_edited_workflow_goes_out_in_two_passes_and_comes_back() {
    roll_out_and_back(Fleet::plan());
}

#[test]
fn fronts_serve_the_version_that_the_cluster_file_names() {
    roll_out_and_back(Fleet::plan_fronts());
}

fn roll_out_and_back(fleet: Fleet) {
    let built = tempfile::tempdir().unwrap();
    let said = build(built.path(), |text| {
        let text = text.replace("setting admin_token", "setting bonus: Int = 100\nsetting admin_token");
        text.replace("is_open |> reply id", "is_open |> reply id + bonus")
    });
    let version = |after: &str| said.split_once(after).unwrap_or_else(|| panic!("{said}")).1[..16].to_owned();
    let (new, old) = (version("This is version "), version("also carries version "));

    fleet.launch();
    let asked = std::cell::Cell::new(0);
    send(&fleet, "PUT /desks/front/open");
    let queue = |id: i64| -> Value { send(&fleet, &format!(r#"POST /desks/front/queue {{"id": {id}}}"#)) };
    let bonus = || {
        asked.set(asked.get() + 1);
        queue(asked.get()).as_i64().unwrap() - asked.get()
    };
    fs::remove_file(fleet.path("bin")).unwrap();
    std::os::unix::fs::symlink(built.path().join("bin"), fleet.path("bin")).unwrap();
    serve(&fleet, &old, || assert_eq!(bonus(), 0));
    serve(&fleet, &new, || assert!([0, 100].contains(&bonus())));
    assert_eq!((bonus(), queue(1)), (100, json!(1)));
    let last = asked.get();
    serve(&fleet, &old, || assert!([0, 100].contains(&bonus())));
    assert_eq!((bonus(), queue(last)), (0, json!(last + 100)));
}

/// No client asks for the workflow meanwhile, so no leader has anything to report.
#[test]
fn status_names_each_replica_that_lacks_a_served_version_and_a_restart_can_cure_that() {
    let (fleet, built) = (Fleet::plan(), tempfile::tempdir().unwrap());
    build(built.path(), |text| text.replace("is_open |> reply id", "is_open |> reply id + 1"));
    fleet.launch();
    fs::remove_file(fleet.path("bin")).unwrap();
    std::os::unix::fs::symlink(built.path().join("bin"), fleet.path("bin")).unwrap();
    for (machine, lacking) in [(1, json!([["desk-2", 1], ["desk-3", 1]])), (2, json!([["desk-3", 1]]))] {
        fleet.stop(machine);
        assert!(fleet.start(machine).status.success());
        fleet.ok("status . --ready --despite-versions --wait 60");
        assert!(fleet.fails("status .").contains("Replicas lack a version"));
        assert_eq!(fleet.status()["problems"][0]["nodes"], lacking);
        assert!(fleet.fails("status . --ready").contains("--despite-versions"));
    }
    fleet.stop(3);
    assert!(fleet.start(3).status.success());
    fleet.await_health();
}

#[test]
fn a_build_that_could_not_run_on_the_data_is_refused_by_name() {
    let built = tempfile::tempdir().unwrap();
    let said = build(built.path(), |text| text.replace("merge count into", "merge count + 1 into"));
    assert!(said.contains("cannot run on the data of") && said.contains("could be counted twice"), "{said}");
}

#[test]
fn a_restore_serves_the_version_that_its_backup_served() {
    let (fleet, built) = (Fleet::plan(), tempfile::tempdir().unwrap());
    let added = "state lit at Desk: Flag\nrequest light() = PUT \"/light\"\nlight |> merge true into lit[\"front\"] |> reply {}\n";
    let said = build(built.path(), |text| text + added);
    let version = |after: &str| said.split_once(after).unwrap_or_else(|| panic!("{said}")).1[..16].to_owned();
    let (new, old) = (version("This is version "), version("also carries version "));
    fleet.launch();
    fleet.ok("backup . --to place");
    fs::create_dir(fleet.path("planned")).unwrap();
    fleet.ok("restore plan --from place --machines machines --out planned/cluster.toml");
    assert!(fs::read_to_string(fleet.path("planned/cluster.toml")).unwrap().contains(&format!("serve = \"{old}\"")));

    fs::remove_file(fleet.path("bin")).unwrap();
    std::os::unix::fs::symlink(built.path().join("bin"), fleet.path("bin")).unwrap();
    [&old, &new, &old].into_iter().for_each(|version| serve(&fleet, version, || {}));
    fleet.ok("backup . --to place");
    fleet.ok("restore folder --from place --dir drill");
    let secrets = ["admin_token", "mail_key"].map(|name| format!("{name}={}", crate::client::TOKEN));
    for _ in 0..2 {
        let mut drill = crate::cluster::Cluster::up(&fleet.path("drill/program"), &fleet.path("drill"), &secrets);
        let status = |request| crate::client::Client(drill.address).attempt(request).0;
        assert_eq!(status("PUT /light"), 503, "the edit that was rolled back is served");
        crate::client::Client(drill.address).ok("PUT /desks/front/open");
        assert!(drill.stop("TERM").success());
    }
}

#[test]
fn a_drill_starts_after_a_rollback_to_a_shorter_lifetime() {
    let (fleet, built) = (Fleet::plan_named("fading"), tempfile::tempdir().unwrap());
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/examples/fading.calm");
    let said = build_edit_of(program, built.path(), |text| text.replace("10 days", "30 days"));
    let version = |after: &str| said.split_once(after).unwrap_or_else(|| panic!("{said}")).1[..16].to_owned();
    fs::remove_file(fleet.path("bin")).unwrap();
    std::os::unix::fs::symlink(built.path().join("bin"), fleet.path("bin")).unwrap();
    fleet.launch();
    send(&fleet, "PUT /desks/front/a");
    serve(&fleet, &version("also carries version "), || {});
    fleet.ok("backup . --to place");
    fleet.ok("restore folder --from place --dir drill");
    let _drill = crate::cluster::Cluster::up(&fleet.path("drill/program"), &fleet.path("drill"), &[]);
    assert!(fleet.ok("export drill notes").contains(r#"{"key":"front","value":["a"]}"#));
}
