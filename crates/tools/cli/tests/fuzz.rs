//! A slice of `becalm fuzz`: random programs mean on a faulty cluster what they mean in the reference interpreter.

use std::path::Path;
use std::process::Command;

#[test]
fn random_programs_keep_their_meaning() {
    let scratch = Path::new(env!("CARGO_TARGET_TMPDIR"));
    let output = Command::new(env!("CARGO_BIN_EXE_becalm"))
        .env("BECALM_CACHE", scratch.join("simulator-cache"))
        .args(["fuzz", "--programs", "16", "--seeds", "5", "--dir"])
        .arg(scratch.join("fuzz"))
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{report}{}", String::from_utf8_lossy(&output.stderr));
    for rare in [
        "rule fired",
        "workflow picked up by a new leader",
        "fault released its holds",
        "call retried",
        "serving the edited one",
        "request that only a newer version understood",
        "the unoptimised finished what the optimised began",
        "the optimised finished what the unoptimised began",
    ] {
        assert!(report.contains(rare), "{rare:?} never happened:\n{report}");
    }
}
