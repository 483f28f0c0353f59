//! A cluster keeps data for as long as it has promised, whatever its nodes are restarted with.

use std::fs;

use crate::fleet::{Fleet, MACHINES};
use crate::live_edits::roll;
use crate::operations::wait_for;

const PROMISED: &str = include_str!("promised.calm");

/// Stops every node, so that only the data folders remember anything, and starts them with these binaries.
pub fn restart_on(fleet: &Fleet, bin: &str) {
    MACHINES.into_iter().for_each(|machine| fleet.stop(machine));
    for machine in MACHINES {
        fleet.ok(&format!("start . --machine {} --bin {bin} --dir m{machine}", fleet.address(machine)));
    }
    fleet.ok("status . --ready --wait 60");
}

/// Waits until a new draft has expired. An older note with a shorter lifetime would have gone by then.
fn assert_the_note_outlives_a_draft(fleet: &Fleet, draft: &str) {
    let client = fleet.client(1);
    client.ok(&format!("PUT /drafts/{draft} {{}}"));
    wait_for(|| (client.send(&format!("GET /drafts/{draft}")).0 == 410).then_some(()));
    assert_eq!((client.ok("GET /notes/a"), client.ok("PUT /notes/a {}")), (1.into(), true.into()));
}

#[test]
fn a_lifetime_outlasts_a_rollback_an_old_build_and_a_new_disk_until_the_operator_consents() {
    let fleet = &Fleet::plan_named("promised");
    fleet.launch();
    let succeeds = |words| {
        let (is_done, said) = roll(fleet, words, r#"[ -e short-bin ] || cp -r "$BECALM_BIN" short-bin"#);
        assert!(is_done, "{said}");
        said
    };
    fs::write(fleet.path("short"), PROMISED.replace("30 days", "1 seconds")).unwrap();
    fs::write(fleet.path("long"), PROMISED.replace("30 days", "31 days")).unwrap();
    succeeds("upgrade . short --accept-expiry");
    succeeds("upgrade . long");
    fleet.client(1).ok("PUT /notes/a {}");

    let said = succeeds("rollback .");
    assert_the_note_outlives_a_draft(fleet, "rollback");
    assert!(said.contains("`31 days`") && fleet.ok("status . --wait 60").contains("`31 days`"), "{said}");

    // This build still has its consent, which has been used.
    fleet.stop(3);
    ["m3/data", "m3/anchors"].iter().for_each(|folder| fs::remove_dir_all(fleet.path(folder)).unwrap());
    fleet.prepare(3);
    restart_on(fleet, "short-bin");
    assert_the_note_outlives_a_draft(fleet, "old-build");
    assert!(fleet.fails("status .").contains("the idle keys of `notes` were promised the lifetime `31 days`"));

    let (is_done, said) = roll(fleet, "upgrade . short", "");
    assert!(!is_done && said.contains("--accept-expiry"), "{said}");
    succeeds("upgrade . short --accept-expiry");
    for request in ["GET /notes/a", "PUT /notes/a {}"] {
        wait_for(|| (fleet.client(1).send(request).0 == 410).then_some(()));
    }
    fleet.await_health();
}

#[test]
fn an_upgrade_finds_the_map_and_gives_the_spare_its_binaries() {
    let fleet = &Fleet::plan_named("promised");
    fleet.launch();
    let machines = fs::read_to_string(fleet.path("machines")).unwrap();
    fs::write(fleet.path("machines"), format!("{machines}{} zone-1 spare\n", fleet.address(4))).unwrap();
    fleet.ok("certs . --machines machines");
    let _agents = Vec::from_iter((1..=4).map(|machine| crate::expiry::Agent::start(fleet, machine)));
    fleet.ok("scale . --machines machines");
    fs::remove_file(fleet.path("cluster.map")).unwrap();

    fs::write(fleet.path("long"), PROMISED.replace("30 days", "31 days")).unwrap();
    let becalm = env!("CARGO_BIN_EXE_becalm");
    let script =
        format!(r#"ln -s "$BECALM_BIN" new; mv -T new bin; cp cluster.toml $m/given; exec "{becalm}" stop --dir $m"#);
    let (is_done, said) = roll(fleet, "upgrade . long", &script);
    assert!(is_done, "{said}");
    assert_eq!(fs::read(fleet.path("m4/given")).ok(), fs::read(fleet.path("cluster.toml")).ok(), "{said}");
}

#[test]
fn an_upgrade_stops_if_a_spare_is_named_meanwhile_and_reaches_it_when_it_is_run_again() {
    let fleet = &Fleet::plan_named("promised");
    fleet.launch();
    let machines = fs::read_to_string(fleet.path("machines")).unwrap();
    fs::write(fleet.path("machines"), format!("{machines}{} zone-1 spare\n", fleet.address(4))).unwrap();
    fleet.ok("certs . --machines machines");
    let _agents = Vec::from_iter((1..=4).map(|machine| crate::expiry::Agent::start(fleet, machine)));

    fs::write(fleet.path("long"), PROMISED.replace("30 days", "31 days")).unwrap();
    let becalm = env!("CARGO_BIN_EXE_becalm");
    let script = format!(r#"ln -s "$BECALM_BIN" new; mv -T new bin; touch $m/given; exec "{becalm}" stop --dir $m"#);
    let (is_done, said) =
        roll(fleet, "upgrade . long", &format!(r#""{becalm}" scale . --machines machines; {script}"#));
    assert!(!is_done && said.contains("has been scaled meanwhile"), "{said}");
    let (is_done, said) = roll(fleet, "upgrade . long", &script);
    assert!(is_done && fs::exists(fleet.path("m4/given")).unwrap(), "{said}");
}
