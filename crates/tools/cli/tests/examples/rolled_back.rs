//! Versions that are rolled back or undone: their requests take effect once, and their routes stay shut, whatever is rolled out next.

use std::fs;
use std::process::Command;

use crate::cluster::Cluster;
use crate::fleet::{Fleet, MACHINES, printed};
use crate::live_edits::{edited, roll};
use crate::operations::{send, wait_for};

#[test]
fn the_next_build_still_refuses_what_only_a_rolled_back_version_understood() {
    let fleet = &Fleet::plan_named("gifts");
    fleet.launch();
    let run = |words| {
        let (is_done, said) = roll(fleet, words, "");
        assert!(is_done, "{said}");
    };
    let upgrade = |text: &str| {
        std::fs::write(fleet.path("edited"), text).unwrap();
        run("upgrade . edited");
    };
    let ask = |request| wait_for(|| Some(fleet.client(1).attempt(request)).filter(|it| it.0 == 200)).1;
    let (second, gift) = (edited(include_str!("gifts.calm"), &ROUNDING), GIFT);
    upgrade(&second);
    ask(gift);
    run("rollback .");
    upgrade(&edited(&second, &[("/gifts", "/donations")]));
    // The nodes are then as they were after the first pass.
    run("rollback .");
    for machine in MACHINES {
        let (status, body) = fleet.client(machine).attempt(gift);
        assert!(status == 503 && body.to_string().contains("not served here"), "{status} {body}");
    }
    ask(r#"POST /funds/roof/gifts {"id": "b", "cents": 1}"#);
    assert_eq!(ask("GET /funds/roof"), 106);
}

const ROUNDING: [(&str, &str); 2] =
    [("9999))", "9999), rounded: Option<Int(1..9999)>)"), ("merge cents", "merge rounded ?? cents")];
const GIFT: &str = r#"POST /funds/roof/gifts {"id": "a", "cents": 100, "rounded": 105}"#;

fn succeeds(fleet: &Fleet, words: &str) -> String {
    let (is_done, said) = roll(fleet, words, r#"ln -sfn "$BECALM_BIN" last"#);
    assert!(is_done, "{said}");
    said
}

#[test]
fn a_build_by_hand_that_forgets_a_rolled_back_version_counts_no_repeat_and_stops_at_its_first_machine() {
    let fleet = &Fleet::plan_named("gifts");
    fleet.launch();
    let second = edited(include_str!("gifts.calm"), &ROUNDING);
    fs::write(fleet.path("second"), &second).unwrap();
    fs::write(fleet.path("third"), edited(&second, &[("/gifts", "/donations")])).unwrap();
    succeeds(fleet, "upgrade . second");
    fleet.client(1).ok(GIFT);
    succeeds(fleet, "rollback .");

    fleet.ok("build third --dir by-hand --keep program.calm");
    fleet.stop(1);
    fleet.ok(&format!("start . --machine {} --bin by-hand/bin --dir m1", fleet.address(1)));
    fleet.ok("status . --ready --despite-versions --wait 60");
    assert_eq!(fleet.client(1).attempt(GIFT).0, 503);
    assert_eq!(fleet.client(1).ok("GET /funds/roof"), 105);
    assert!(fleet.fails("status . --ready").contains("was not judged against version"));

    succeeds(fleet, "upgrade . third --dir another");
    fleet.client(1).ok(&GIFT.replace("/gifts", "/donations"));
    assert_eq!(fleet.client(1).ok("GET /funds/roof"), 105);
}

#[test]
fn a_carried_version_that_the_data_does_not_place_has_its_requests_refused_until_the_operator_does() {
    // A new cluster has no more trace of its versions than one of release 0.4.0.
    let fleet = &Fleet::plan_named("gifts");
    fs::write(fleet.path("second"), edited(include_str!("gifts.calm"), &ROUNDING)).unwrap();
    let said = fleet.ok("build program.calm --carry second --dir built");
    let second = &said.split("It also carries version ").nth(1).unwrap()[..16];
    fs::remove_file(fleet.path("bin")).unwrap();
    std::os::unix::fs::symlink("built/bin", fleet.path("bin")).unwrap();
    MACHINES.into_iter().for_each(|machine| fleet.start_prepared(machine));
    fleet.ok("init .");
    fleet.ok("status . --ready --wait 60");
    assert_eq!(MACHINES.map(|machine| fleet.client(machine).attempt(GIFT).0), [503; 3]);
    send(fleet, r#"POST /funds/roof/gifts {"id": "b", "cents": 1}"#);
    assert!(fleet.fails("status .").contains(&format!("--replaced {second}")));

    fleet.ok(&format!("build program.calm --carry second --replaced {second} --dir stated"));
    fleet.stop(1);
    fleet.ok(&format!("start . --machine {} --bin stated/bin --dir m1", fleet.address(1)));
    fleet.await_health();
    wait_for(|| (fleet.client(2).attempt(GIFT).0 == 200).then_some(()));
    assert_eq!(send(fleet, "GET /funds/roof"), 101);
}

#[test]
fn the_binaries_that_undid_the_edit_of_a_secret_do_not_open_its_route_once_it_is_made_again() {
    let fleet = &Fleet::plan_named("gifts");
    fleet.launch();
    let open = include_str!("gifts.calm").to_owned() + "setting staff: Secret\n";
    fs::write(fleet.path("open"), &open).unwrap();
    fs::write(fleet.path("shut"), edited(&open, &[("/gifts\"", "/gifts\" bearer staff")])).unwrap();
    let file = fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    fs::write(fleet.path("cluster.toml"), file + "\n[settings.staff]\nenv = \"KEY\"\n").unwrap();
    ["upgrade . open", "upgrade . shut"].into_iter().for_each(|words| _ = succeeds(fleet, words));
    assert!(succeeds(fleet, "upgrade . open").contains("has served before"));
    fleet.client(1).ok(GIFT);
    fleet.ok("export . --program open raised");
    let (undoing, file) = (fs::read_link(fleet.path("last")).unwrap(), fs::read(fleet.path("cluster.toml")).unwrap());
    succeeds(fleet, "upgrade . shut");
    assert_eq!(fleet.client(1).attempt(GIFT).0, 401);

    fs::write(fleet.path("cluster.toml"), file).unwrap();
    crate::guards::restart_on(fleet, undoing.to_str().unwrap());
    assert_eq!(MACHINES.map(|machine| fleet.client(machine).attempt(GIFT).0), [503; 3]);
    assert!(fleet.fails("status .").contains("another `bearer` secret"));
}

#[test]
fn up_numbers_a_text_that_comes_back_and_its_backup_keeps_every_text_that_has_served() {
    let folder = tempfile::tempdir().unwrap();
    let (program, first) = (folder.path().join("gifts.calm"), include_str!("gifts.calm"));
    let up = |text: &str, dir: &str| {
        fs::write(&program, text).unwrap();
        Cluster::up(&program, &folder.path().join(dir), &[])
    };
    let becalm = |words: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
        let output = command.args(words.split(' ')).current_dir(&folder).output().unwrap();
        (output.status.success(), printed(&output))
    };
    let served = || fs::read_to_string(folder.path().join("dir/served")).unwrap();
    let second = &edited(first, &[("/gifts", "/donations")]);
    [first, second, first].into_iter().for_each(|text| assert!(up(text, "dir").stop("TERM").success()));
    let back = served();
    assert!(up(first, "dir").stop("TERM").success() && back != first && served() == back);

    // The next build then has only the text of the first version.
    fs::remove_file(folder.path().join("dir/versions/built")).unwrap();
    let mut cluster = up(first, "dir");
    assert!(becalm("backup dir --to place").0 && becalm("restore folder --from place --dir restored").0);
    assert!(cluster.stop("TERM").success());
    assert!(up(second, "restored").stop("TERM").success());

    fs::remove_dir_all(folder.path().join("dir/versions")).unwrap();
    let (is_done, said) = becalm("build gifts.calm --dir dir");
    assert!(!is_done && said.contains("--forget"), "{said}");
}

#[test]
fn the_served_binaries_start_again_after_a_build_that_cannot_go_out() {
    let fleet = &Fleet::plan_named("gifts");
    fleet.launch();
    fleet.client(1).ok(GIFT);
    fs::write(fleet.path("unjudged"), format!("{}state more at Fund: Flag\n", include_str!("gifts.calm"))).unwrap();
    fleet.ok("build unjudged --dir by-hand");
    fleet.stop(1);
    fleet.ok(&format!("start . --machine {} --bin by-hand/bin --dir m1", fleet.address(1)));
    wait_for(|| fleet.log(1, "fund").contains("has this build, which cannot go out").then_some(()));
    fleet.stop(1);
    fleet.start_all();
    fleet.await_health();
    assert_eq!(fleet.client(1).ok("GET /funds/roof"), 100);
}
