//! Quillmart as real processes, under load, while they fail. Every history is checked against every promise.
//!
//! These tests judge answers and eventual progress, never speed. A fault is `ACTION:NODES@AT+SECONDS`; see
//! `quillmart-load run --help`. A test that fails keeps its folder, with the nodes' logs and disks and the history.

#[cfg(target_os = "linux")]
#[path = "faults/balanced.rs"]
mod balanced;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[path = "faults/disks.rs"]
mod disks;
#[cfg(target_os = "linux")]
#[path = "faults/fitness.rs"]
mod fitness;
#[cfg(target_os = "linux")]
#[path = "faults/haproxy.rs"]
mod haproxy;
#[cfg(target_os = "linux")]
#[path = "examples/health.rs"]
mod health;
#[cfg(target_os = "linux")]
#[path = "faults/inheriting.rs"]
mod inheriting;
#[cfg(target_os = "linux")]
#[path = "faults/machines.rs"]
mod machines;
#[cfg(target_os = "linux")]
#[path = "examples/reaper.rs"]
mod reaper;
#[cfg(target_os = "linux")]
#[path = "faults/scaling.rs"]
mod scaling;
#[cfg(target_os = "linux")]
#[path = "faults/two_tiers.rs"]
mod two_tiers;

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use clap::Parser;
use quillmart_load::provider::Provider;
use quillmart_load::report::Report;
use quillmart_load::target::Cluster;
use quillmart_load::{faults, fill, provider, run};
use tempfile::TempDir;

/// Several devices on each cart and many checkouts, so that a fault finds all kinds of work half done.
const RACING: &str = "--traffic shared --mix 40:35:10:10:4:1 --rate 1000";
const TARGET: &str = "--admin-token token --threads 2 --cluster";

/// Every cluster here has a shared lock on this file, but for one that needs the machine to itself.
fn machine_lock() -> File {
    File::create(Path::new(env!("CARGO_TARGET_TMPDIR")).join("machine.lock")).unwrap()
}

fn share_the_machine() -> File {
    let share = machine_lock();
    share.lock_shared().unwrap();
    share
}

#[test]
fn a_node_of_each_role_is_killed() {
    let faults = "kill:cart.0@2+2,kill:checkout.0@5+2,kill:stock.0@8+2,kill:gateway.0@11+2";
    check(14, &format!("{RACING} --adds-go-on --faults {faults}"));
}

#[test]
fn gateways_are_killed_and_paused_under_impatient_clients_on_http2() {
    let faults = "kill:gateway.0@2+2,pause:gateway.1@6+2,kill:checkout.0@9+2";
    let report = check(12, &format!("{RACING} --http2 4 --impatient --faults {faults}"));
    assert_eq!(report.http2_connections, Some(4));
}

#[test]
fn a_restarted_node_counts_while_a_peer_is_away() {
    let faults = "kill:cart.0/checkout.0/stock.0@2+3,kill:cart.1/checkout.1/stock.1@5";
    check(10, &format!("{RACING} --faults {faults}"));
}

#[test]
fn every_replica_drains_in_turn_and_no_attempt_fails() {
    let faults = (0..3).map(|nth| format!("drain:cart.{nth}/checkout.{nth}/stock.{nth}@{}+1", 1 + 5 * nth));
    check_that_no_attempt_fails(18, &format!("--rate 1000 --faults {}", faults.collect::<Vec<_>>().join(",")));
}

/// The generator takes a refused connection to another gateway, as a balancer does, and counts no attempt.
#[test]
fn every_gateway_drains_in_turn_and_no_attempt_fails() {
    check_that_no_attempt_fails(14, "--rate 1000 --faults drain:gateway.0@1+1,drain:gateway.1@7+1");
}

/// Nodes that are starved of CPU for a second refuse requests, as they should, with or without a fault. So these runs
/// do not share the machine with the other tests' clusters.
fn check_that_no_attempt_fails(seconds: u32, options: &str) {
    let alone = machine_lock();
    alone.lock().unwrap();
    let provider = provider();
    let shop = Shop::start(None, &provider.url(), "128MiB", |_, _| {});
    shop.fill("--carts 5000");
    let report = shop.run(&provider, seconds, options);
    let failed = report.timeline.iter().map(|second| (second.counts.refused, second.counts.unknown));
    assert!(failed.clone().all(|counts| counts == (0, 0)), "{:?}", Vec::from_iter(failed));
}

#[test]
fn all_are_killed_at_once_twice() {
    check(12, &format!("{RACING} --faults kill:all@3+1,kill:all@8+1"));
}

#[test]
fn all_are_killed_and_one_of_each_role_stays_off() {
    check(10, &format!("{RACING} --faults kill:all@4+1,kill:cart.2/checkout.2/stock.2@4"));
}

#[test]
fn every_node_is_paused_in_turn() {
    let faults = (0..3).map(|nth| format!("pause:cart.{nth}/checkout.{nth}/stock.{nth}@{}+4", 1 + 5 * nth));
    let faults = faults.collect::<Vec<_>>().join(",");
    check(20, &format!("{RACING} --adds-go-on --faults {faults},pause:gateway.0@16+3"));
}

#[test]
fn adds_go_on_with_every_checkout_and_stock_node_down() {
    check(12, &format!("{RACING} --adds-go-on --faults kill:checkout/stock@3+6"));
}

#[test]
#[ignore = "needs root and nftables; `.ci/run` runs it"]
fn a_minority_is_cut_off() {
    let faults = "partition:cart.0/checkout.0/stock.0/gateway.0@2+6,partition:cart.1/checkout.2/stock.1@9+5";
    let report = check(16, &format!("{RACING} --adds-go-on --faults {faults}"));
    assert!(report.timeline.iter().any(|second| second.counts.refused > 0), "the partition had no effect");
}

#[test]
#[ignore = "needs root and nftables; `.ci/run` runs it"]
fn a_majority_is_out_of_reach() {
    let report = check(18, &format!("{RACING} --faults partition:cart.0/cart.1@2+8,partition:stock@12+4"));
    assert!(report.timeline.iter().any(|second| second.counts.refused > 0), "the partition had no effect");
}

#[test]
fn nodes_come_back_with_empty_disks() {
    check_disks("empty-disk");
}

#[test]
fn nodes_come_back_with_old_disks() {
    check_disks("old-disk");
}

#[test]
fn nodes_come_back_with_corrupt_disks() {
    check_disks("corrupt-disk");
}

/// While the harmed nodes are away, their peers take writes alone. Then one peer goes, so they have to serve.
fn check_disks(harm: &str) {
    let faults = format!("{harm}:cart.0/checkout.0/stock.0@4+2,retire:cart.1/checkout.1/stock.1@10");
    check(16, &format!("{RACING} --faults {faults}"));
}

#[test]
fn the_provider_is_slow_and_lies_while_its_callers_die() {
    let faults = "slow-provider@1+11,lying-provider@1+11,kill:checkout.0@3+2,kill:checkout.1@6+2,kill:checkout@9+1";
    check(12, &format!("{RACING} --stuck-checkout --faults {faults}"));
}

#[test]
fn impatient_clients_hang_up_on_a_slow_provider_while_a_checkout_node_is_killed() {
    let report = check(8, "--traffic slow-provider --rate 500 --faults kill:checkout.0@3+2");
    assert!(report.timeline.iter().any(|second| second.counts.unknown > 0), "nobody hung up");
}

#[test]
fn a_hot_item_sells_out_while_its_nodes_are_killed() {
    let faults = "kill:stock.0@1+2,kill:stock.1@4+2,kill:stock.2@7+2";
    check(14, &format!("--traffic hot --rate 400 --hot-stock 800 --hot-restock 6:800 --faults {faults}"));
}

/// Fills a new cluster, sends it traffic for `seconds`, and requires a clean history in which something was sold.
fn check(seconds: u32, options: &str) -> Report {
    let provider = provider();
    let shop = Shop::up_with(&provider.url(), "128MiB", |_, _| {});
    shop.fill("--carts 5000");
    shop.run(&provider, seconds, options)
}

fn provider() -> Provider {
    Provider::start(&parse::<provider::Options>("--listen 127.0.0.1:0 --threads 1", [])).unwrap()
}

fn parse<'a, T: Parser>(words: &'a str, paths: impl IntoIterator<Item = &'a Path>) -> T {
    let words = ["quillmart-load"].into_iter().chain(words.split(' ')).map(Path::new);
    T::try_parse_from(words.chain(paths)).unwrap()
}

/// Three nodes of each role and two gateways, for as long as a test holds them.
struct Shop {
    up: Child,
    folder: TempDir,
    _share: Option<File>,
}

impl Shop {
    fn up_with(provider: &str, memory: &str, adjust: impl FnOnce(&mut Command, &Path)) -> Shop {
        Shop::start(Some(share_the_machine()), provider, memory, adjust)
    }

    fn start(share: Option<File>, provider: &str, memory: &str, adjust: impl FnOnce(&mut Command, &Path)) -> Shop {
        let scratch = Path::new(env!("CARGO_TARGET_TMPDIR"));
        let folder = TempDir::with_prefix_in("faults-", scratch).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
        command.env("BECALM_CACHE", scratch.join("cache")).stdout(Stdio::piped()).stderr(Stdio::null());
        adjust(&mut command, folder.path());
        command.args(["up", concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/quillmart")]);
        command.arg("--dir").arg(folder.path()).args(["--listen=127.0.0.1:0", "--memory", memory]);
        command.args(["Cart=3", "Checkout=3", "Stock=3", "Gateway=2"].map(|count| format!("--nodes={count}")));
        command.envs([("TOKEN", "token"), ("KEY", "key")]).arg(format!("--set=payments_url={provider}"));
        command.args(["--set-env=admin_token=TOKEN", "--set-env=payments_key=KEY"]);
        let mut shop = Shop { up: command.spawn().unwrap(), folder, _share: share };
        let mut output = BufReader::new(shop.up.stdout.as_mut().unwrap()).lines().map_while(Result::ok);
        assert!(output.any(|line| line.starts_with("Ctrl-C")), "`becalm up examples/quillmart` failed");
        shop
    }

    fn fill(&self, sizes: &str) {
        fill::fill(&parse(&format!("{sizes} --window 128 {TARGET}"), [&*self.cluster_file()])).unwrap();
    }

    fn run(&self, provider: &Provider, seconds: u32, options: &str) -> Report {
        let url = provider.url();
        let options = format!("{options} --warm-up 0 --seconds {seconds} --provider {url} --patience 120 --quiet");
        let mut options: run::Options = parse(&format!("{options} {TARGET}"), [&*self.cluster_file()]);
        // All the tests share one process, and its limit on open files.
        (options.history, options.connections) = (Some(self.folder.path().join("history")), 600);
        let report = Report::new(&run::run(&options).unwrap(), &Default::default());
        println!("{report}");
        assert_eq!(report.violations, 0, "promises were broken");
        assert!(report.units_sold > 0, "nothing was sold");
        report
    }

    fn cluster_file(&self) -> PathBuf {
        self.folder.path().join("cluster.json")
    }
}

impl Drop for Shop {
    fn drop(&mut self) {
        if let Ok(cluster) = Cluster::read(&self.cluster_file()) {
            faults::kill_all(&cluster);
        }
        let _ = self.up.kill();
        let _ = self.up.wait();
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            println!("logs, disks and history are in {}", self.folder.path().display());
        }
    }
}
