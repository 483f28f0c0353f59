//! A program that an earlier release accepted goes on serving, and `status` says that it has errors, or misreads old data.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::client::Client;
use crate::cluster::Cluster;
use crate::fleet::printed;
use crate::restored_folders::Desk;

#[test]
fn status_fails_while_a_program_with_an_overlooked_error_is_served() {
    let program = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/examples/overlooked.calm"));
    let (dir, text) = (tempfile::tempdir().unwrap(), fs::read_to_string(program).unwrap());
    fs::write(dir.path().join(becalm_launch::SERVED_FILE), &text).unwrap();
    let status = |options: &[&str]| {
        let output = Command::new(env!("CARGO_BIN_EXE_becalm")).arg("status").arg(dir.path()).args(options).output();
        output.map(|output| (output.status.success(), printed(&output))).unwrap()
    };
    let mut cluster = Cluster::up(program, dir.path(), &[]);
    for option in ["--despite-errors", "--ready"] {
        let (has_passed, said) = status(&[option, "--wait", "60"]);
        assert!(has_passed, "{said}");
    }
    let (has_passed, said) = status(&["--wait", "60"]);
    assert!(!has_passed && said.contains("an earlier release overlooked"), "{said}");
    cluster.stop("TERM");
    assert_eq!(becalm_launch::inherited_workflows(dir.path()), Some([].into()));

    let (merge, once) = ("merge 1 into tags[box]", "once box at Desk[box]");
    let mended = dir.path().join("overlooked.calm");
    fs::write(&mended, text.replace(&format!("{merge} |> {once}"), &format!("{once} |> {merge}"))).unwrap();
    let _cluster = Cluster::up(&mended, dir.path(), &[]);
    let (has_passed, said) = status(&["--wait", "60"]);
    assert!(has_passed, "{said}");
}

const DERIVED_NOTES: &str = r#"enum Method { cash, card({ last4: Int }) }
type Payment = { method: Method, note?: Text }
role Shop by shop: Int, replicas 3
state paid at Shop: Set<Payment>
state notes at Shop: Set<Option<Text>>
request pay(shop: Int, payment: Payment) = POST "/{shop}"
pay |> merge payment into paid[shop] |> reply {}
watch paid[shop] as all |> merge it.note into notes[shop] for it in all
"#;

#[test]
fn status_scans_once_for_old_tags_that_a_rule_would_miss_and_fails_while_any_are_noted() {
    const SCANS: &str = "Looking once for old tags in `paid`";
    let desk = Desk(tempfile::tempdir().unwrap());
    fs::write(desk.path("notes.calm"), DERIVED_NOTES).unwrap();
    let cluster = Cluster::up(&desk.path("notes.calm"), &desk.path("dir"), &[]);
    Client(cluster.address).ok(r#"POST /1 {"payment": {"method": {"card": {"last4": 1}}, "note": "n"}}"#);
    assert!(desk.ok("status dir --wait 60").contains(SCANS));
    assert!(!desk.ok("status dir --wait 60").contains(SCANS));

    // This release cannot store old tags, so the note is made to say that the scan found some.
    let note = desk.path("dir/cluster.old-tags");
    let unclean = fs::read_to_string(&note).unwrap().replace(":0}", ":2}");
    fs::write(&note, &unclean).unwrap();
    let said = desk.fails("status dir --wait 60 --despite-errors");
    assert!(said.contains("misses a `?` field") && !said.contains(SCANS), "{said}");
    for option in ["--despite-old-tags", "--ready"] {
        desk.ok(&format!("status dir --wait 60 {option}"));
    }
    desk.ok("old-tags dir");
    assert!(!desk.ok("status dir --wait 60").contains(SCANS));
    fs::write(&note, unclean.replacen('"', "\"another cluster ", 1)).unwrap();
    assert!(desk.ok("status dir --wait 60").contains(SCANS));
}
