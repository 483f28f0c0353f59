//! A command that runs out of space leaves each of its files whole or absent, so that it can be run again.

use std::fs;
use std::path::Path;
use std::process::Command;

const PROGRAM: &str = include_str!("../../../../examples/poll/poll.calm");

/// Runs a command once while no file can grow beyond 512 bytes, which fails, and then once with room.
fn fail_and_repeat(folder: &Path, words: &str) {
    for (blocks, is_to_succeed) in [("1", false), ("1000", true)] {
        let script = format!(r#"trap "" XFSZ; ulimit -f {blocks}; exec "$0" {words}"#);
        let output = Command::new("sh")
            .args(["-c", &script, env!("CARGO_BIN_EXE_becalm")])
            .current_dir(folder)
            .output()
            .unwrap();
        assert_eq!(output.status.success(), is_to_succeed, "{words}: {}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
fn a_program_a_cluster_file_and_certificates_are_never_left_half_written() {
    let home = tempfile::tempdir().unwrap();
    fs::write(home.path().join("poll.calm"), format!("{PROGRAM}\n\n\n")).unwrap();
    fs::write(home.path().join("machines"), "10.0.0.1\n10.0.0.2\n10.0.0.3\n").unwrap();
    fail_and_repeat(home.path(), "cluster poll.calm --machines machines");
    fail_and_repeat(home.path(), "certs cluster.toml");
    for entry in home.path().join("certificates").read_dir().unwrap() {
        assert!(fs::read_to_string(entry.unwrap().path()).unwrap().ends_with("-----\n"));
    }
    fail_and_repeat(home.path(), "fmt poll.calm");
    assert_eq!(fs::read_to_string(home.path().join("poll.calm")).unwrap(), PROGRAM);
}
