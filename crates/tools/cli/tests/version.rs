//! What `becalm --version` says, and that the documents agree.

use std::process::Command;

use becalm_operate::Release;

#[test]
fn the_version_has_both_formats_and_the_documents_have_this_release() {
    let Release { version, disk_format, wire_format } = Release::this();
    let said = Command::new(env!("CARGO_BIN_EXE_becalm")).arg("--version").output().unwrap().stdout;
    let expected = format!("becalm {version} (disk format {disk_format}, wire format {wire_format})\n");
    assert_eq!(String::from_utf8(said).unwrap(), expected);
    assert!(include_str!("../../../../CHANGELOG.md").contains(&format!("\n## {version}\n")));
    let row = format!("\n| {version} | {disk_format} | {wire_format} |");
    assert!(include_str!("../../../../docs/operations/upgrades.md").contains(&row), "the table of releases lacks{row}");
}
