//! `becalm scale --shards` on a running `becalm up`, under load, while nodes and the command are killed.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use becalm_cluster::Map;
use serde_json::Value;

use super::{RACING, Shop, provider, share_the_machine};

pub const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/quillmart");
pub const FLASH: &str = "--traffic flash --rate 1000 --outside-fault scaling";
const PATIENCE: Duration = Duration::from_secs(240);

#[test]
fn one_shard_grows_to_four_and_shrinks_to_one_in_a_flash_sale() {
    grow_and_shrink(&[], FLASH);
}

#[test]
fn two_tiers_grow_and_shrink_in_a_flash_sale() {
    grow_and_shrink(&[crate::two_tiers::SECOND_TIER], FLASH);
}

#[test]
fn fronts_that_have_every_role_grow_and_shrink_and_keep_their_ports() {
    grow_and_shrink(&["--combine", "--fronts", "--groups=3"], &format!("{RACING} --outside-fault scaling"));
}

fn grow_and_shrink(placement: &[&str], traffic: &str) {
    let provider = provider();
    let shop = Shop::placed(&provider.url(), placement);
    shop.fill("--carts 50000");
    let (dir, nodes) = (shop.folder.path(), listing(shop.folder.path()).len());
    under_load(
        || _ = shop.run(&provider, 10, traffic),
        || {
            for shards in [4, 3, 1] {
                succeeds(dir, &format!("scale . --shards {shards}"));
                assert_eq!(listing(dir).len() - 2, shards * (nodes - 2));
                assert_eq!(dir.join("data").read_dir().unwrap().count(), shards * (nodes - 2));
                succeeds(dir, "status . --ready --wait 60");
            }
        },
    );
}

#[test]
fn a_split_goes_on_although_the_command_and_a_source_are_killed() {
    let provider = provider();
    let shop = Shop::placed(&provider.url(), &[]);
    shop.fill("--carts 50000");
    let dir = shop.folder.path();
    under_load(
        || _ = shop.run(&provider, 10, FLASH),
        || {
            let (nodes, command) = (listing(dir), spawn(dir, "scale . --shards 4"));
            await_map(&dir.join("cluster.map"), |map| map.goal.is_some());
            drop(command);
            let moments: [fn(&Map) -> bool; 3] = [
                |map| map.recut.is_some() || !map.recuts.is_empty(),
                |map| map.recuts.len() + usize::from(map.recut.as_ref().is_some_and(|open| open.is_closing)) >= 2,
                |map| map.recuts.len() >= 3,
            ];
            let mut restarted = Vec::new();
            for (name, moment) in ["cart-2", "checkout-1", "stock-3"].into_iter().zip(moments) {
                await_map(&dir.join("cluster.map"), moment);
                let node = nodes.iter().find(|node| node["name"] == name).unwrap();
                signal("KILL", &node["pid"].to_string());
                std::thread::sleep(Duration::from_secs(2));
                let mut argv = node["argv"].as_array().unwrap().iter().map(|word| word.as_str().unwrap());
                restarted
                    .push(Guard(Command::new(argv.next().unwrap()).args(argv).stderr(Stdio::null()).spawn().unwrap()));
            }
            assert!(succeeds(dir, "scale . --shards 4").contains("4 of cart, 4 of checkout, 4 of stock"));
            succeeds(dir, "status . --ready --wait 60");
        },
    );
}

#[test]
fn a_change_outlasts_the_death_of_every_process_at_each_of_its_stages() {
    let provider = provider();
    let mut shop = Shop::placed(&provider.url(), &[]);
    shop.fill("--carts 20000");
    shop.run(&provider, 3, FLASH);
    let dir = &shop.folder.path().to_owned();
    let _command = spawn(dir, "scale . --shards 2");
    let moments: [fn(&Map) -> bool; 3] = [
        |map| map.recut.as_ref().is_some_and(|open| open.is_closing) || !map.recuts.is_empty(),
        |map| !map.recuts.is_empty(),
        |map| map.recuts.len() >= 3,
    ];
    for (moment, gateways) in moments.into_iter().zip([2, 4, 3]) {
        await_map(&dir.join("cluster.map"), moment);
        shop.up.kill().and_then(|()| shop.up.wait()).unwrap();
        shop.up = up(dir, &format!("--nodes=cart=3 --nodes=gateway={gateways}"));
    }
    assert!(succeeds(dir, "scale .").contains("2 of cart, 2 of checkout, 2 of stock"));
    assert_eq!(listing(dir).len(), 18 + 3);
    succeeds(dir, "status . --ready --wait 60");
    shop.run(&provider, 5, "--traffic cold --rate 1000");
}

#[test]
fn a_folder_whose_only_fronts_were_killed_as_they_were_split_starts_again() {
    let (provider, placement) = (provider(), ["--combine", "--fronts", "--nodes=gateway=0"]);
    let mut shop = Shop::placed(&provider.url(), &placement);
    let dir = &shop.folder.path().to_owned();
    let _command = spawn(dir, "scale . --shards 2");
    await_map(&dir.join("cluster.map"), |map| !map.recuts.is_empty());
    shop.up.kill().and_then(|()| shop.up.wait()).unwrap();
    shop.up = up(dir, "--listen=127.0.0.1:0");
    assert!(succeeds(dir, "scale .").contains("Shards: 2 of"));
    succeeds(dir, "status . --ready --wait 60");
}

#[test]
fn a_change_that_waits_for_a_paused_replica_says_so_refuses_another_and_can_be_cancelled() {
    let provider = provider();
    let shop = Shop::placed(&provider.url(), &[]);
    shop.fill("--carts 5000");
    let dir = shop.folder.path();
    assert!(succeeds(dir, "scale . --shards 2 --plan").contains("3. split a shard of stock into 2"));
    assert!(!dir.join("cluster.map").exists());
    let pid = listing(dir).iter().find(|node| node["name"] == "checkout-2").unwrap()["pid"].to_string();
    signal("STOP", &pid);
    let mut command = spawn(dir, "scale . --shards 2");
    await_that(|| std::fs::read_to_string(dir.join("command.log")).unwrap().contains("waiting: checkout-"));
    assert!(fails(dir, "scale . --shards 3").contains("another change is in progress"));
    assert!(succeeds(dir, "scale . --cancel").contains("2 of cart, 1 of checkout, 1 of stock"));
    assert!(!command.0.wait().unwrap().success());
    signal("CONT", &pid);
    succeeds(dir, "status . --ready --wait 60");
    shop.run(&provider, 3, RACING);
}

#[test]
fn a_change_that_is_cancelled_after_a_commit_shows_the_new_shape_only_once_the_heirs_serve() {
    let provider = provider();
    let shop = Shop::placed(&provider.url(), &["--combine"]);
    let (dir, _command) = (shop.folder.path(), spawn(shop.folder.path(), "scale . --shards 4"));
    await_map(&dir.join("cluster.map"), |map| !map.recuts.is_empty());
    assert!(succeeds(dir, "scale . --cancel").contains("4 of cart"));
    assert_eq!((listing(dir).len(), dir.join("data").read_dir().unwrap().count()), (12 + 2, 12));
    succeeds(dir, "status . --ready");
}

#[test]
fn a_split_ends_although_a_source_loses_its_disk_after_the_vote_and_is_started_blank() {
    let provider = provider();
    let shop = Shop::placed(&provider.url(), &["--combine"]);
    shop.fill("--carts 5000");
    let dir = shop.folder.path();
    let (source, _command) = (listing(dir).remove(0), spawn(dir, "scale . --shards 2"));
    let [mut prepare, mut start] = ["prepare", "argv"].map(|field| {
        let mut argv = source[field].as_array().unwrap().iter().map(|word| word.as_str().unwrap());
        let mut command = Command::new(argv.next().unwrap());
        command.args(argv).stderr(Stdio::null());
        command
    });
    await_map(&dir.join("cluster.map"), |map| !map.recuts.is_empty());
    signal("KILL", &source["pid"].to_string());
    std::fs::rename(source["data"].as_str().unwrap(), dir.join("lost")).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    // The source is running again before the agent can take its new anchor.
    signal("STOP", &shop.up.id().to_string());
    let (prepared, _source) = (prepare.status().unwrap(), Guard(start.spawn().unwrap()));
    std::thread::sleep(Duration::from_secs(2));
    signal("CONT", &shop.up.id().to_string());
    assert!(prepared.success() && succeeds(dir, "scale .").contains("2 of cart"));
    assert_eq!(dir.join("data").read_dir().unwrap().count(), 6);
    shop.run(&provider, 3, RACING);
}

impl Shop {
    /// With one shard of each tier.
    pub fn placed(provider: &str, placement: &[&str]) -> Shop {
        let _share = Some(share_the_machine());
        let folder = tempfile::TempDir::with_prefix_in("scaling-", env!("CARGO_TARGET_TMPDIR")).unwrap();
        let options = format!(
            "--nodes=cart=3 --nodes=checkout=3 --nodes=stock=3 --nodes=gateway=2 --listen=127.0.0.1:0 --memory=128MiB \
             --set=payments_url={provider} --set-env=admin_token=TOKEN --set-env=payments_key=KEY {}",
            placement.join(" ")
        );
        Shop { up: up(folder.path(), &options), folder, _share }
    }
}

fn up(dir: &Path, options: &str) -> Child {
    let mut command = becalm(dir, &format!("up {options} --dir"));
    let mut up = command.args([dir, Path::new(PROGRAM)]).stdout(Stdio::piped()).spawn().unwrap();
    let mut output = BufReader::new(up.stdout.as_mut().unwrap()).lines().map_while(Result::ok);
    assert!(output.any(|line| line.starts_with("Ctrl-C")), "`becalm up` failed");
    up
}

/// Repeats `run` while `change` lasts, and once more afterwards.
pub fn under_load(run: impl Fn(), change: impl FnOnce() + Send) {
    std::thread::scope(|scope| {
        let change = scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(3));
            change()
        });
        while !change.is_finished() {
            run();
        }
        change.join().unwrap();
        run();
    });
}

/// Kills its process when it is dropped.
pub struct Guard(pub Child);

impl Drop for Guard {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn becalm(dir: &Path, words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
    command.env("BECALM_CACHE", Path::new(env!("CARGO_TARGET_TMPDIR")).join("cache"));
    command.envs([("TOKEN", "token"), ("KEY", "key")]).current_dir(dir).args(words.split_whitespace());
    command
}

/// Its output goes to `command.log`.
pub fn spawn(dir: &Path, words: &str) -> Guard {
    let log = std::fs::File::create(dir.join("command.log")).unwrap();
    Guard(becalm(dir, words).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap())
}

#[track_caller]
pub fn succeeds(dir: &Path, words: &str) -> String {
    ends(dir, words, true)
}

#[track_caller]
pub fn fails(dir: &Path, words: &str) -> String {
    ends(dir, words, false)
}

#[track_caller]
fn ends(dir: &Path, words: &str, is_to_succeed: bool) -> String {
    let mut child = becalm(dir, words).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let deadline = Instant::now() + PATIENCE;
    while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
    let Output { status, stdout, stderr } = child.kill().and_then(|()| child.wait_with_output()).unwrap();
    let printed = String::from_utf8([stdout, stderr].concat()).unwrap();
    println!("$ becalm {words}\n{printed}");
    assert_eq!(status.success(), is_to_succeed, "becalm {words}");
    printed
}

#[track_caller]
pub fn await_map(file: &Path, is_reached: impl Fn(&Map) -> bool) {
    await_that(|| Map::load(file).unwrap().is_some_and(|map| is_reached(&map)));
}

#[track_caller]
pub fn await_that(is_so: impl Fn() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !is_so() {
        assert!(Instant::now() < deadline, "it never came about");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// `target` is the id of a process, or that of a group after a minus sign.
pub fn signal(name: &str, target: &str) {
    Command::new("bash").args(["-c", &format!("kill -{name} -- {target}")]).status().unwrap();
}

fn listing(dir: &Path) -> Vec<Value> {
    let listing: Value = serde_json::from_slice(&std::fs::read(dir.join("cluster.json")).unwrap()).unwrap();
    listing["nodes"].as_array().unwrap().clone()
}
