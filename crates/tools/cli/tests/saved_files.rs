//! Programs, lists of machines and cluster files mean the same however an editor has saved them.

use std::fs;
use std::path::Path;
use std::process::Command;

const PROGRAM: &str = include_str!("../../../../examples/poll/poll.calm");
const MACHINES: &str = "# Zürich\n127.0.0.2 a\n127.0.0.3 b\n127.0.0.4 c\n";

/// The output of a command that succeeds.
fn becalm(folder: &Path, args: &str) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_becalm")).args(args.split(' ')).current_dir(folder).output().unwrap();
    assert!(output.status.success(), "{args}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// What `check` says, the cluster file, and the units, if every file that is read has been saved in this way.
fn deploy(save: fn(&str) -> Vec<u8>, port: u16) -> [String; 3] {
    let home = tempfile::tempdir().unwrap();
    let write = |name, text: &str| fs::write(home.path().join(name), save(text)).unwrap();
    let read = |name| fs::read_to_string(home.path().join(name)).unwrap();
    write("poll.calm", PROGRAM);
    write("machines", MACHINES);
    becalm(home.path(), &format!("cluster poll.calm --machines machines --out c.toml --http-port {port}"));
    // Its first line has a name that is drawn at random.
    let cluster = format!("name = \"poll\"\n{}", read("c.toml").split_once('\n').unwrap().1);
    write("c.toml", &cluster);
    becalm(home.path(), "deploy systemd c.toml --out out");
    let units = glob::glob(&format!("{}/out/*/*.service", glob::Pattern::escape(home.path().to_str().unwrap())));
    let units = units.unwrap().map(|path| fs::read_to_string(path.unwrap()).unwrap()).collect();
    [becalm(home.path(), "check poll.calm"), cluster, units]
}

fn utf16(text: &str, order: fn(u16) -> [u8; 2]) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(order).collect()
}

#[test]
fn files_as_editors_save_them_give_what_clean_ones_do() {
    let ways: [fn(&str) -> Vec<u8>; 5] = [
        |text| format!("\u{feff}{text}").into(),
        |text| (text.replace('\n', "\r\n") + "\r\n \r\n").into(),
        |text| text.replace('\n', "\r").into(),
        |text| utf16(text, u16::to_le_bytes),
        |text| utf16(text, u16::to_be_bytes),
    ];
    let clean = deploy(|text| text.into(), 8080);
    ways.into_iter().for_each(|save| assert_eq!(deploy(save, 8080), clean));
}

#[test]
fn a_unit_may_bind_a_privileged_port_only_if_it_has_one() {
    let may_bind = |port| deploy(|text| text.into(), port)[2].contains("AmbientCapabilities=CAP_NET_BIND_SERVICE");
    assert_eq!([443, 8080].map(may_bind), [true, false]);
}
