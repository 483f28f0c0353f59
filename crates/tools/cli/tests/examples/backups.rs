//! Backups of a cluster under `becalm up`: increments, commands and replicas that are killed, damage, and S3.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

use crate::client::{Client, TOKEN};
use crate::cluster::{Cluster, signal, up_command};
use crate::fleet::printed;
use crate::operations::wait_for;

const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/examples/archive.calm");
const TEXT_BYTES: usize = 50_000;

/// A folder whose subfolder `live` has a running cluster of one shard.
struct Archive {
    cluster: Cluster,
    dir: TempDir,
    variables: Vec<(&'static str, String)>,
}

impl Archive {
    fn with_texts(count: usize) -> Archive {
        let dir = tempfile::tempdir().unwrap();
        let archive = Archive { cluster: up(dir.path().join("live")), dir, variables: Vec::new() };
        archive.fill(0..count);
        archive
    }

    fn fill(&self, names: std::ops::Range<usize>) {
        let text = || String::from_iter(std::iter::repeat_with(fastrand::alphanumeric).take(TEXT_BYTES));
        for some in Vec::from_iter(names).chunks(8) {
            Client(self.cluster.address)
                .together(some.iter().map(|name| format!(r#"POST /texts/{name} {{"text": "{}"}}"#, text())));
        }
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
        command.args(words.split(' ')).current_dir(&self.dir).env_clear().envs(self.variables.clone());
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// Runs a command, which must succeed or fail as is said, and print these words.
    #[track_caller]
    fn expect(&self, words: &str, succeeds: bool, wanted: &str) -> String {
        let output = self.command(words).output().unwrap();
        let said = printed(&output);
        assert!(output.status.success() == succeeds && said.contains(wanted), "becalm {words}: {said}");
        said
    }

    fn paths(&self, pattern: &str) -> Vec<PathBuf> {
        glob::glob(&format!("{}/{pattern}", self.dir.path().display())).unwrap().flatten().collect()
    }

    /// Starts the cluster that has been restored into a folder, which must have so many texts.
    #[track_caller]
    fn expect_restored(&self, folder: &str, texts: usize) -> Cluster {
        let cluster = up(self.dir.path().join(folder));
        let export = format!("export {folder} texts --program {folder}/program --to {folder}.jsonl");
        self.expect(&export, true, &format!("that were exported: {texts}."));
        fs::remove_file(self.dir.path().join(format!("{folder}.jsonl"))).unwrap();
        cluster
    }

    /// Begins a backup that takes long, and returns once a majority has pinned its images.
    fn slow_backup(&self) -> Child {
        let backup = self.command("backup live --to place --rate 1MiB").spawn().unwrap();
        wait_for(|| (self.paths("live/data/*/images/*/image").len() >= 2).then_some(()));
        backup
    }
}

fn up(dir: PathBuf) -> Cluster {
    Cluster::up_with(PROGRAM.as_ref(), &dir, &[format!("token={TOKEN}")], &["--nodes", "shelf=3"])
}

/// How many MiB a backup has said were new.
fn copied(said: &str) -> f64 {
    said.split(" MiB were new").next().unwrap().rsplit(' ').next().unwrap().parse().unwrap()
}

#[test]
fn a_later_backup_copies_no_table_again_and_outlasts_the_dropping_of_the_first() {
    increments_and_dropping(&Archive::with_texts(900), "place");
}

fn increments_and_dropping(archive: &Archive, place: &str) {
    wait_for(|| {
        (1..=3).all(|n| !archive.paths(&format!("live/data/shelf-{n}/store/tables/*")).is_empty()).then_some(())
    });
    let back_up = || copied(&archive.expect(&format!("backup live --to {place}"), true, "The backup has"));
    let first = back_up();
    archive.fill(900..910);
    let second = back_up();
    assert!(second < 0.9 * first, "{first} MiB, and then {second}");
    assert_eq!(archive.expect(&format!("backups {place}"), true, "archive-").lines().count(), 3);
    archive.expect(&format!("backups {place} --keep 1"), true, "Dropped");
    let listed = archive.expect(&format!("backups {place}"), true, "");
    let last = listed.lines().nth(1).unwrap().split('\t').next().unwrap();
    archive.expect(&format!("backups {place} --drop {last}"), false, "that would leave no backup");
    archive.expect(&format!("backups {place} --verify"), true, "are sound");
    archive.expect(&format!("restore folder --from {place} --dir copy"), true, "which no backup has: token.");
    archive.expect_restored("copy", 910);
}

#[test]
fn a_restored_folder_can_be_resumed_split_backed_up_and_restored_again() {
    let archive = Archive::with_texts(40);
    archive.expect("backup live --to place", true, "");
    archive.expect("restore folder --from place --dir copy", true, "");
    let copy = archive.expect_restored("copy", 40);
    archive.expect("backup copy --to own --wait 0", false, "is held");
    let resume = archive.expect("reconcile list copy", true, "run: becalm ");
    let resume = resume.split_once("run: becalm ").unwrap().1.trim();
    archive.expect(resume, false, "still answers");
    archive.expect(&format!("{resume} --waive old-cluster"), true, "");
    archive.expect("scale copy --shards 2", true, "");
    Client(copy.address).ok(r#"POST /texts/late {"text": "short"}"#);
    archive.expect("backup copy --to place", false, "a place of its own");
    archive.expect("backup copy --to own", true, "");
    archive.expect("backup live --to own", false, "a place of its own");
    drop(copy);
    let _restarted = archive.expect_restored("copy", 41);
    archive.expect("status copy", false, "was restored from still answers");
    let file = archive.dir.path().join("copy/cluster.toml");
    let cluster = becalm_cluster::Cluster::parse(&fs::read_to_string(&file).unwrap()).unwrap();
    fs::write(file, becalm_cluster::Cluster { old_nodes: Vec::new(), ..cluster }.to_toml()).unwrap();
    archive.expect("status copy --wait 60", true, "");
    archive.expect("restore folder --from own --dir second", true, "");
    archive.expect_restored("second", 41);

    fs::write(archive.dir.path().join("machines"), "10.0.0.1\n10.0.0.2\n").unwrap();
    archive.expect("restore plan --from place --machines machines", false, "needs as many machines");
    fs::write(archive.dir.path().join("machines"), "10.0.0.1\n10.0.0.2\n10.0.0.3\n").unwrap();
    archive.expect("restore plan --from own --machines machines", true, "Every machine needs cluster.map");
    archive.expect("restore data . --from own --machine 10.0.0.1 --dir first", true, "The data of 2 replicas");
    fs::remove_file(archive.dir.path().join("cluster.map")).unwrap();
    archive.expect("restore data . --from own --machine 10.0.0.2 --dir next", false, "must lie beside");
    let other = Archive::with_texts(0);
    other.expect(&format!("backup live --to {}/place", archive.dir.path().display()), false, "a place of its own");
}

#[test]
fn a_backup_that_is_killed_is_not_listed_and_its_images_are_released() {
    let archive = Archive::with_texts(200);
    let mut backup = archive.slow_backup();
    archive.expect("backup live --to place --wait 0", false, "another command is writing to place");
    archive.expect("backup live --to elsewhere --wait 0", false, "another backup of this cluster");
    backup.kill().and_then(|()| backup.wait()).unwrap();
    archive.expect("restore folder --from place --dir copy", false, "has no finished backup");
    wait_for(|| archive.paths("live/data/*/images/*").is_empty().then_some(()));
    archive.expect("backup live --to place", true, "");
    wait_for(|| archive.paths("live/data/*/images/*").is_empty().then_some(()));
}

#[test]
fn a_backup_goes_on_without_a_replica_that_dies_but_not_without_a_majority() {
    let archive = Archive::with_texts(100);
    let kill = |name: &str| signal("KILL", &archive.cluster.nodes.iter().find(|it| it["name"] == name).unwrap()["pid"]);
    let backup = archive.slow_backup();
    assert!(kill("shelf-1"));
    let output = backup.wait_with_output().unwrap();
    assert!(output.status.success() && printed(&output).contains("no image of `shelf-1`"), "{}", printed(&output));
    archive.expect("restore folder --from place --dir copy --without shelf-2", false, "leaves no majority");
    archive.expect("restore folder --from place --dir copy", true, "");
    archive.expect_restored("copy", 100);

    assert!(kill("shelf-2"));
    archive.expect("backup live --to place --wait 1", false, "no majority of the shard");
}

#[test]
fn a_damaged_or_partial_backup_is_refused_and_nothing_is_written_over() {
    let archive = Archive::with_texts(20);
    // A replica that is slow to answer may be left out.
    wait_for(|| {
        _ = fs::remove_dir_all(archive.dir.path().join("place"));
        archive.expect("backup live --to place", true, "").contains("of 3 replicas").then_some(())
    });
    let secrets = fs::read_to_string(archive.dir.path().join("live/cluster.secrets")).unwrap();
    for path in archive.paths("place/**/*") {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        let text = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
        assert!(secrets.split('"').skip(1).step_by(2).chain([TOKEN]).all(|secret| !text.contains(secret)), "{path:?}");
    }
    archive.expect("restore folder --from place --dir live", false, "never writes over");

    let (manifest, piece) = (&archive.paths("place/backups/*")[0], &archive.paths("place/files/shelf-2/*")[0]);
    type Damage = fn(&mut Vec<u8>);
    let (flip, cut): (Damage, Damage) = (|bytes| bytes[40] ^= 1, |bytes| bytes.truncate(40));
    for (path, damage, of_verify, of_restore) in [
        (manifest, flip, "manifest is damaged", "manifest is damaged"),
        (manifest, cut, "manifest is damaged", "manifest is damaged"),
        (piece, cut, "its length is wrong", "files of `shelf-2` are missing or cut short"),
        (piece, flip, "its checksum is wrong", "its checksum is wrong"),
    ] {
        let (sound, mut damaged) = (fs::read(path).unwrap(), fs::read(path).unwrap());
        damage(&mut damaged);
        fs::write(path, damaged).unwrap();
        archive.expect("backups place --verify", false, of_verify);
        archive.expect("restore folder --from place --dir copy", false, of_restore);
        fs::write(path, sound).unwrap();
    }
    let half_restored = up_command(PROGRAM.as_ref(), &archive.dir.path().join("copy"), &[]).output().unwrap();
    assert!(printed(&half_restored).contains("was cut short"), "{}", printed(&half_restored));

    fs::remove_file(piece).unwrap();
    archive.expect("backups place --verify", false, "is missing");
    archive.expect("backups place --keep 1", false, "lacks some of its files");
    archive.expect("restore folder --from place --dir copy --without shelf-2", true, "");
    archive.expect_restored("copy", 20);
    archive.expect("restore folder --from place --dir copy --without shelf-2", false, "never writes over");
}

/// With `RECORD_BACKUP=1`, this first adds one in the present format.
#[test]
fn a_backup_of_every_earlier_format_is_restored() {
    const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/backups");
    let archive = Archive::with_texts(0);
    let tar =
        |words: &[&str]| assert!(Command::new("tar").args(words).current_dir(&archive.dir).status().unwrap().success());
    if std::env::var_os("RECORD_BACKUP").is_some() {
        let keep =
            |name| _ = Client(archive.cluster.address).ok(&format!(r#"POST /texts/{name} {{"text": "text {name}"}}"#));
        // A split puts the first texts in tables, and a recut in the map.
        (0..20).for_each(keep);
        archive.expect("scale live --shards 2", true, "");
        (20..30).for_each(keep);
        archive.expect("backup live --to place", true, "");
        tar(&[
            "cJf",
            &format!("{FIXTURES}/{}.tar.xz", becalm_operate::Release::this().disk_format),
            "--remove-files",
            "place",
        ]);
    }
    let fixtures = Vec::from_iter(fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path()));
    assert!(!fixtures.is_empty());
    for (number, fixture) in fixtures.iter().enumerate() {
        tar(&["xf", fixture.to_str().unwrap()]);
        archive.expect(&format!("restore folder --from place --dir copy-{number}"), true, "");
        let cluster = archive.expect_restored(&format!("copy-{number}"), 30);
        let status = printed(&archive.command(&format!("status copy-{number}")).output().unwrap());
        assert!(
            status.contains("shard is held") && !status.contains("rolled a version back"),
            "`up` has every version: {status}"
        );
        drop(cluster);
        fs::remove_dir_all(archive.dir.path().join("place")).unwrap();
    }
}

/// A server that is killed when this is dropped.
struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
#[ignore = "it needs SeaweedFS's `weed` on the PATH"]
fn backups_are_kept_in_s3_as_they_are_in_a_folder() {
    let mut archive = Archive::with_texts(900);
    let dir = archive.dir.path().join("weed");
    let credentials = r#"[{"accessKey": "operator", "secretKey": "test-secret"}]"#;
    let identities =
        format!(r#"{{"identities": [{{"name": "test", "credentials": {credentials}, "actions": ["Admin"]}}]}}"#);
    fs::create_dir(&dir).and_then(|()| fs::write(dir.join("s3.json"), identities)).unwrap();
    let listeners = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let ports = listeners.map(|listener| listener.local_addr().unwrap().port());
    let flags =
        ["s3", "master", "volume", "filer"].into_iter().flat_map(|part| ["port", "port.grpc"].map(|it| (part, it)));
    let mut weed = Command::new("weed");
    weed.args("server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -volume.max=20".split(' '));
    weed.args(
        "-s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock".split(' '),
    );
    weed.args(flags.zip(ports).map(|((part, flag), port)| format!("-{part}.{flag}={port}")));
    let _server = Server(weed.current_dir(&dir).env("TMPDIR", &dir).stderr(Stdio::null()).spawn().unwrap());

    let list = "backups s3://bucket/shop/backups";
    archive.variables.push(("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{}", ports[0])));
    // Should the command ever ask for credentials, it asks only this server.
    archive.variables.push(("AWS_METADATA_ENDPOINT", format!("http://127.0.0.1:{}", ports[0])));
    archive.expect(list, false, "set AWS_ACCESS_KEY_ID");
    archive.variables.extend([("AWS_ACCESS_KEY_ID", "operator".into()), ("AWS_SECRET_ACCESS_KEY", "wrong".into())]);
    archive.expect(list, false, "AWS_ALLOW_HTTP=true");
    archive.variables.push(("AWS_ALLOW_HTTP", "true".into()));
    let filer = format!("127.0.0.1:{}", ports[6]);
    wait_for(|| std::net::TcpStream::connect(("127.0.0.1", ports[0])).and(std::net::TcpStream::connect(&filer)).ok());
    assert!(crate::intruders::exchange(&filer, "POST /buckets/bucket/", "Host: localhost", "").contains(" 201 "));
    archive.expect(list, false, "403");
    archive.variables.push(("AWS_SECRET_ACCESS_KEY", "test-secret".into()));
    increments_and_dropping(&archive, "s3://bucket/shop/backups");
}

#[test]
fn an_export_outlasts_a_split_and_sends_no_control_character() {
    let archive = Archive::with_texts(40);
    Client(archive.cluster.address).ok(r#"POST /texts/odd {"text": "\u009b2J"}"#);
    let mut export = archive.command("export live texts").spawn().unwrap();
    // The rest does not fit in the pipe, so the export waits here.
    std::io::Read::read_exact(export.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    archive.expect("scale live --shards 2", true, "");
    let output = export.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let lines = String::from_utf8(output.stdout).unwrap();
    assert!(lines.lines().count() == 41 && lines.contains(r"\u009b2J"));
}

#[test]
fn an_export_does_not_go_on_from_that_of_a_restored_copy() {
    let archive = Archive::with_texts(1);
    archive.expect("backup live --to place", true, "");
    archive.expect("restore folder --from place --dir copy", true, "");
    let copy = archive.expect_restored("copy", 1);
    let majority = copy.nodes.iter().filter(|it| it["name"] == "shelf-1" || it["name"] == "shelf-2");
    majority.for_each(|node| assert!(signal("KILL", &node["pid"])));
    archive.expect("export copy texts --program copy/program --to texts.jsonl --wait 1", false, "unfinished");
    archive.expect("export live texts --to texts.jsonl", false, "texts.jsonl.partial is an export of");
}
