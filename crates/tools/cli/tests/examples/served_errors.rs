//! A program that an earlier release accepted goes on serving, and `status` says that it has errors.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::cluster::Cluster;
use crate::fleet::printed;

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
