//! `becalm` as someone with no checkout has it.

use std::fs::File;
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use tempfile::tempdir;

use crate::client::Client;
use crate::cluster::Cluster;
use crate::service::example;

const BUILT: &str = env!("CARGO_BIN_EXE_becalm");

fn command(binary: impl AsRef<Path>, folder: &Path, args: &str) -> Command {
    let mut command = Command::new(binary.as_ref());
    command.env("BECALM_CACHE", Path::new(env!("CARGO_TARGET_TMPDIR")).join("cache"));
    command.args(args.split(' ')).current_dir(folder);
    command
}

fn output_of(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?}: {}", String::from_utf8_lossy(&[stdout, stderr].concat()));
    String::from_utf8(stdout).unwrap()
}

/// The relative links in the documents under this path whose files are missing.
fn dead_links(path: &Path) -> Vec<String> {
    if path.is_dir() {
        return path.read_dir().unwrap().flat_map(|entry| dead_links(&entry.unwrap().path())).collect();
    } else if path.extension().is_none_or(|it| it != "md") {
        return Vec::new();
    }
    let text = std::fs::read_to_string(path).unwrap();
    let prose = text.split('`').step_by(2);
    let links = prose.flat_map(|it| it.split("](").skip(1)).filter_map(|rest| rest.split([')', '#']).next());
    let is_dead = |link: &&str| !link.contains("://") && !path.parent().unwrap().join(link).exists();
    links.filter(is_dead).map(|link| format!("{}: {link}", path.display())).collect()
}

#[test]
fn the_archive_gives_a_becalm_that_runs_quillmart_outside_the_checkout() {
    let home = tempdir().unwrap();
    let home = home.path();
    let archive = output_of(Command::new(example("../packaging/build")).arg(BUILT).arg(home));
    output_of(command("tar", home, "--strip-components=1 -xf").arg(archive.trim_end()));
    let dead = dead_links(&home.join("share/doc/becalm"));
    assert!(dead.is_empty(), "{dead:?}");
    let installed = home.join("bin/becalm");
    output_of(&mut command(&installed, home, "new shop --example quillmart"));

    let mut up = command(&installed, home, "up shop --listen 127.0.0.1:0 --nodes gateway=1 --memory 128MiB");
    // The stand-in's dependencies are then compiled once, and not in every run of this test.
    up.env("CARGO_TARGET_DIR", Path::new(env!("CARGO_TARGET_TMPDIR")).join("stand-in"));
    let cluster = Cluster::start(&mut up, &home.join("shop/.becalm"));
    let client = Client(cluster.address);
    client.ok(r#"POST /carts/mine/lines {"id": "a", "sku": "pen-blue", "qty": 2}"#);
    let buy =
        |id| client.ok(&format!(r#"POST /carts/mine/checkouts {{"id": "k{id}", "payment_method": "pm_card_visa"}}"#));
    let order = (0..20).map(buy).find(|answer| answer["reason"] != "unavailable").unwrap();
    assert_eq!((&order["status"], &order["total_cents"]), (&"confirmed".into(), &300.into()), "{order}");
}

#[test]
fn up_listens_where_it_is_told_and_remembers_that() {
    let dir = tempdir().unwrap();
    for options in [&["--host", "127.255.9.9", "--first-port", "12300"][..], &[]] {
        let cluster = Cluster::up_with(&example("poll"), dir.path(), &[], options);
        assert_eq!(Client(cluster.address).send("GET /healthz").0, 200);
        for node in &cluster.nodes {
            let admin: SocketAddr = node["admin"].as_str().unwrap().trim_start_matches("http://").parse().unwrap();
            assert_eq!(admin.ip().to_string(), "127.255.9.9");
            assert!((12_301..=12_300 + 3 * cluster.nodes.len()).contains(&admin.port().into()), "{admin}");
        }
        std::net::TcpStream::connect("127.255.9.9:12300").expect("the agent has the first port");
    }
    let refused = command(BUILT, dir.path(), "up . --host 0.0.0.0").output().unwrap();
    assert!(String::from_utf8(refused.stderr).unwrap().contains("must be a loopback address"));
}

#[test]
fn up_waits_for_the_nodes_of_an_earlier_one_to_die() {
    let dir = tempdir().unwrap();
    let nodes = Cluster::up(&example("poll"), dir.path(), &[]).nodes.clone();
    let folders = nodes.iter().filter_map(|node| node["data"].as_str());
    let locks = Vec::from_iter(folders.map(|it| File::open(Path::new(it).join(becalm_cluster::LOCK_FILE)).unwrap()));
    locks.iter().for_each(|lock| lock.lock().unwrap());
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(5));
        drop(locks);
    });
    let cluster = Cluster::up(&example("poll"), dir.path(), &[]);
    assert_eq!(Client(cluster.address).send("GET /healthz").0, 200);
}

#[test]
fn sim_prints_one_line_when_all_is_well_and_says_what_to_do_when_it_is_not() {
    let home = tempdir().unwrap();
    output_of(&mut command(BUILT, home.path(), "new simulated"));
    let sim = |options: &str| {
        let mut sim = command(BUILT, home.path(), &format!("sim simulated {options}"));
        sim.env("BECALM_CACHE", Path::new(env!("CARGO_TARGET_TMPDIR")).join("simulator-cache"));
        sim
    };
    let report = output_of(&mut sim("--seeds 8"));
    assert!(report.lines().count() == 1 && report.ends_with("no promise was broken\n"), "{report}");

    let failed = sim("--jobs 4 --plant AckOnOneCopy").output().unwrap();
    let report = String::from_utf8(failed.stdout).unwrap();
    assert!(!failed.status.success() && report.contains("this is a bug in Becalm"), "{report}");
    assert!(report.lines().last().unwrap().starts_with("  becalm sim simulated --seed "), "{report}");
}

#[test]
fn no_command_panics_on_a_closed_pipe() {
    let home = tempdir().unwrap();
    for (args, code) in [("new a", 0), ("check a", 0), ("explain a", 0), ("new a", 1), ("status a", 1), ("--help", 0)] {
        let (_, closed) = std::io::pipe().unwrap();
        let status = command(BUILT, home.path(), args).stdout(closed.try_clone().unwrap()).stderr(closed).status();
        assert_eq!(status.unwrap().code(), Some(code), "{args}");
    }
}
