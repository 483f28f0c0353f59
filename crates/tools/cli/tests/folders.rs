//! No command keeps binaries, data or keys in a folder that another user controls.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, lchown, symlink};
use std::path::Path;
use std::process::Command;

use tempfile::{TempDir, tempdir};

/// Each command, and a folder that it must be able to trust.
const COMMANDS: [(&str, &str); 12] = [
    ("up a.calm --dir dir", "dir"),
    ("up a.calm --dir dir", "dir/data"),
    ("build a.calm --dir dir", "dir"),
    ("build a.calm --dir dir", "dir/bin"),
    ("build a.calm --dir dir", "cache"),
    ("sim a.calm", ".becalm"),
    ("certs .", "certificates"),
    ("prepare . --node r-1 --dir dir", "dir"),
    ("prepare . --node r-1 --dir dir", "dir/data"),
    ("start . --node r-1 --bin bin --dir dir", "dir"),
    ("start . --node r-1 --bin bin --dir prepared --logs logs", "logs"),
    ("stop --dir dir", "dir/pids"),
];
const NOBODY: u32 = 65534;

/// What it printed as errors. It has no cargo, so nothing is built, and no node ever starts.
fn becalm(home: &Path, args: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
    command.args(args.split(' ')).current_dir(home).env("BECALM_CACHE", "cache").env("CARGO", "/no/cargo");
    String::from_utf8(command.output().unwrap().stderr).unwrap()
}

/// A folder with a program and its cluster file.
fn home() -> TempDir {
    let home = tempdir().unwrap();
    fs::write(home.path().join("a.calm"), "role R by k: Int, replicas 3  state s at R: Flag").unwrap();
    fs::write(home.path().join("machines"), "127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n").unwrap();
    assert_eq!(becalm(home.path(), "cluster a.calm --machines machines"), "");
    assert_eq!(becalm(home.path(), "prepare . --node r-1 --dir prepared"), "");
    home
}

fn assert_refused(why: &str, spoil: impl Fn(&Path)) {
    for (args, folder) in COMMANDS {
        let home = home();
        fs::create_dir_all(home.path().join(folder)).unwrap();
        spoil(&home.path().join(folder));
        let refusal = becalm(home.path(), args);
        assert!(refusal.contains(&format!("{folder} {why}")), "{args}: {refusal}");
        assert_eq!(home.path().join(folder).read_dir().unwrap().count(), 0, "{args} wrote in {folder}");
    }
}

#[test]
fn a_folder_that_others_can_write_to_is_refused() {
    assert_refused("can be written to by other users", |folder| {
        fs::set_permissions(folder, Permissions::from_mode(0o1777)).unwrap();
    });
}

#[test]
fn a_folder_or_a_link_of_another_user_is_refused() {
    // Only root can give a folder away. For anyone else, the root folder is another user's.
    if tempdir().unwrap().path().metadata().unwrap().uid() != 0 {
        return assert!(becalm(home().path(), "build a.calm --dir /").contains("/ belongs to another user"));
    }
    assert_refused("belongs to another user", |folder| chown(folder, Some(NOBODY), None).unwrap());
    assert_refused("belongs to another user", |folder| {
        let elsewhere = folder.with_file_name("elsewhere");
        fs::rename(folder, &elsewhere).unwrap();
        symlink(elsewhere, folder).unwrap();
        lchown(folder, Some(NOBODY), None).unwrap();
    });
}

#[test]
fn new_folders_are_private_and_so_is_every_lock() {
    let home = home();
    let old = home.path().join("old");
    fs::create_dir(&old).unwrap();
    fs::write(old.join("lock"), "").unwrap();
    for args in ["up a.calm --dir new", "up a.calm --dir old"] {
        assert!(becalm(home.path(), args).contains("is Rust installed?"));
    }
    for name in ["new", "new/lock", "old/lock", "old/versions", "cache", "cache/lock", "cache/target"] {
        assert_eq!(home.path().join(name).metadata().unwrap().mode() & 0o077, 0, "{name}");
    }
}

#[test]
fn a_cluster_file_is_not_written_through_a_link() {
    let home = home();
    symlink("target", home.path().join("planted.toml")).unwrap();
    assert!(becalm(home.path(), "cluster a.calm --machines machines --out planted.toml").contains("exists"));
    assert!(!home.path().join("target").exists());
}

#[test]
fn a_unit_prepares_its_volume_at_its_first_start_and_never_a_bare_mount_point_after_that() {
    let home = home();
    assert_eq!(becalm(home.path(), "deploy systemd ."), "");
    let units = home.path().join("deploy").read_dir().unwrap().map(|it| it.unwrap().path().join("becalm-r-1.service"));
    let unit = units.flat_map(fs::read_to_string).next().unwrap().replace("\\\n", "").replace("/var/lib/", "");
    let line = unit.lines().find(|line| line.starts_with("ExecStartPre=")).unwrap();
    let command = Vec::from_iter(line.split_whitespace().skip(1)).join(" ");
    let folders = unit.lines().find_map(|line| line.strip_prefix("StateDirectory=")).unwrap();
    let has_data_after_a_start = || {
        folders.split(' ').for_each(|folder| fs::create_dir_all(home.path().join(folder)).unwrap());
        assert_eq!(becalm(home.path(), &command), "");
        home.path().join("becalm/data/r-1").exists()
    };
    assert!(has_data_after_a_start());
    fs::rename(home.path().join("becalm"), home.path().join("unmounted")).unwrap();
    assert!(!has_data_after_a_start());
}
