//! `becalm new`, `check` and `fmt`, run as a user runs them.

use std::fs;
use std::path::Path;
use std::process::Command;

/// What it printed: its output if it succeeded, and otherwise its errors.
fn becalm(folder: &Path, args: &str) -> Result<String, String> {
    let output = Command::new(env!("CARGO_BIN_EXE_becalm")).args(args.split(' ')).current_dir(folder).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[test]
fn a_new_program_checks_and_is_never_overwritten() {
    let home = tempfile::tempdir().unwrap();
    becalm(home.path(), "new boards").unwrap();
    becalm(home.path(), "check boards").unwrap();
    becalm(home.path(), "fmt --check boards/boards.calm").unwrap();
    assert!(becalm(home.path(), "new boards").unwrap_err().contains("cannot make the folder"));
    assert!(becalm(home.path(), "new 9lives").unwrap_err().contains("lower-case letter"));
}

#[test]
fn a_folder_must_hold_exactly_one_program() {
    let home = tempfile::tempdir().unwrap();
    assert!(becalm(home.path(), "check .").unwrap_err().contains("no .calm file"));
    fs::write(home.path().join("a.calm"), "type A = B\ntype C = D\n").unwrap();
    assert!(becalm(home.path(), "check .").unwrap_err().ends_with("a.calm has 2 errors\n"));
    fs::write(home.path().join("b.calm"), "").unwrap();
    assert!(becalm(home.path(), "check .").unwrap_err().contains("2 .calm files"));
}

#[test]
fn fmt_writes_only_when_asked_and_only_what_parses() {
    let home = tempfile::tempdir().unwrap();
    let file = home.path().join("a.calm");
    for (before, args, succeeds, after) in [
        ("type A=Int", "fmt --check", false, "type A=Int"),
        ("type A=Int", "fmt", true, "type A = Int\n"),
        ("type A=", "fmt", false, "type A="),
    ] {
        fs::write(&file, before).unwrap();
        assert_eq!(becalm(home.path(), args).is_ok(), succeeds, "{args} on {before}");
        assert_eq!(fs::read_to_string(&file).unwrap(), after);
    }
}

#[test]
fn an_initial_value_must_not_be_a_fault() {
    let home = tempfile::tempdir().unwrap();
    let program = "role R by k: Int, replicas 3\nstate share at R: Ordered<Int> = 60 / 0\n";
    fs::write(home.path().join("a.calm"), program).unwrap();
    assert!(becalm(home.path(), "check .").unwrap_err().contains("this initial value is a fault"));
}
