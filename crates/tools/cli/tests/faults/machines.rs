//! Machines join, leave, die and change their addresses, under load. Each is a loopback address, a folder and an agent, with TLS.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Child;
use std::sync::Mutex;
use std::time::Duration;

use becalm_cluster::{Duty, Map};
use quillmart_load::report::Report;
use quillmart_load::{fill, run};
use tempfile::TempDir;

use super::scaling::{FLASH, PROGRAM, await_map, await_that, becalm, fails, signal, spawn, succeeds, under_load};
use super::{parse, provider, share_the_machine};

#[test]
fn three_machines_grow_to_six_and_shrink_again_while_sources_and_destinations_lose_power() {
    with_fleet("--separate", |fleet| {
        fleet.list(&[1, 2, 3, 4, 5, 6], &[]);
        assert!(fleet.fails("scale . --machines machines").contains("Start `becalm agent` there"));
        (4..=6).for_each(|machine| fleet.start(machine, ""));
        let command = spawn(fleet.dir.path(), "scale . --machines machines");
        // The first loses power as its replica stops, and the second when one has just arrived.
        for (witness, words, victim) in [(1, "for its move", 1), (2, "has moved", 5)] {
            await_that(|| fleet.log(witness).contains(words));
            fleet.cut_power(victim);
            std::thread::sleep(Duration::from_secs(2));
            fleet.start(victim, "");
        }
        drop(command);
        assert!(fleet.succeeds("scale . --machines machines").contains("2 of cart, 2 of checkout, 2 of stock"));
        assert!((1..=6).all(|machine| fleet.folders(machine) == 3));
        assert!(fleet.succeeds("status . --ready --wait 60").contains("24 of 24 nodes"));

        fleet.list(&[1, 2, 4, 5], &[]);
        assert!(fleet.fails("scale . --machines machines").contains("fewer zones"));
        fleet.list(&[1, 2, 6], &[]);
        assert!(fleet.succeeds("scale . --machines machines").contains("1 of cart, 1 of checkout, 1 of stock"));
        assert_eq!([1, 2, 3, 4, 5, 6].map(|machine| fleet.folders(machine)), [3, 3, 0, 0, 0, 3]);
        (3..=5).for_each(|machine| fleet.cut_power(machine));
        assert!(fleet.succeeds("status . --ready --wait 60").contains("12 of 12 nodes"));
    });
}

#[test]
fn a_moved_replica_serves_with_its_own_data_and_need_not_catch_up() {
    with_fleet("--combine --groups 3", |fleet| {
        fleet.list(&[1, 2, 6], &[]);
        fleet.start(6, "");
        fleet.succeeds("scale . --machines machines");
        let logs = fleet.dir.path().join("m6/logs").read_dir().unwrap();
        let logs = String::from_iter(logs.map(|log| fs::read_to_string(log.unwrap().path()).unwrap()));
        assert!(
            logs.contains("anchor=Some(") && !logs.contains("waits for its peers") && !logs.contains("caught up"),
            "{logs}"
        );
    });
}

#[test]
fn a_spare_replaces_a_dead_machine_which_is_kept_out_when_it_returns() {
    with_fleet("--separate", |fleet| {
        fleet.list(&[1, 2, 3], &[4]);
        fleet.start(4, "");
        fleet.succeeds("scale . --machines machines --replace-after 3");
        // Its nodes still run, so it is not replaced.
        let agent = fleet.agents.lock().unwrap()[&1].id();
        signal("STOP", &agent.to_string());
        await_that(|| fleet.log(2).contains("only its agent is silent"));
        signal("STOP", &children_of(agent));
        await_map(&fleet.dir.path().join("m2/machine.map"), |map| map.members[0].duty == Duty::Gone);
        assert!(fleet.succeeds("status . --ready --wait 120").contains("12 of 12 nodes"));
        signal("CONT", &format!("{agent} {}", children_of(agent)));
        // Until its agent has the new map, that starts again each node that its peers have sent away.
        let have_all_ended = |log: String| log.matches("has ended").count() == log.matches("started `").count();
        await_that(|| fleet.folders(1) == 0 && have_all_ended(fleet.log(1)));
        await_map(&fleet.dir.path().join("m1/machine.map"), |map| map.members[0].duty == Duty::Gone);
        let starts = fleet.log(1).matches("started `").count();
        std::thread::sleep(Duration::from_secs(5));
        assert_eq!(fleet.log(1).matches("started `").count(), starts, "the agent has the map:\n{}", fleet.log(1));
        // The spare's replicas now have to serve.
        fleet.cut_power(3);
    });
}

#[test]
fn a_machine_is_not_replaced_while_its_gateway_answers() {
    let (_share, provider) = (share_the_machine(), provider());
    let fleet = Fleet::launch(&provider.url(), "--combine");
    fleet.list(&[1, 2, 3, 4], &[7]);
    [4, 7].into_iter().for_each(|machine| fleet.start(machine, ""));
    fleet.succeeds("scale . --machines machines --shards 1 --gateways 4 --replace-after 60");
    assert!(!fleet.dir.path().join("m4/data").exists());
    signal("STOP", &fleet.agent(4));
    let logs = || String::from_iter((1..=3).map(|machine| fleet.log(machine)));
    await_that(|| logs().contains("`gateway-4` was just heard") || logs().contains(" replaces "));
    assert!(!logs().contains(" replaces "));
}

#[test]
fn an_operator_can_remove_a_dead_machine_as_a_clusters_first_change() {
    with_fleet("--separate", |fleet| {
        fleet.cut_power(3);
        fleet.list(&[1, 2, 6], &[]);
        fleet.start(6, "");
        let warning = format!("{} has left, but may still have its data", fleet.address(3));
        assert!(fleet.succeeds("scale . --machines machines").contains(&warning));
        assert!(fleet.succeeds("status . --ready --wait 60").contains("12 of 12 nodes"));
        fleet.cut_power(1);
    });
}

#[test]
fn a_scaled_machine_that_has_lost_its_disk_gets_the_map_again_and_makes_no_data_until_it_is_prepared() {
    with_fleet("--separate", |fleet| {
        fleet.succeeds("scale . --shards 2");
        fleet.cut_power(3);
        await_that(|| fs::remove_dir_all(fleet.dir.path().join("m3")).is_ok());
        fleet.start(3, "");
        await_that(|| fleet.log(3).contains("If a volume is not mounted"));
        assert!(!fleet.dir.path().join("m3/data").exists());
        fleet.succeeds(&format!("prepare . --machine {} --dir m3", fleet.address(3)));
        assert!(fleet.succeeds("scale . --shards 1").contains("1 of cart, 1 of checkout, 1 of stock"));
        fleet.cut_power(1);
    });
}

#[test]
fn another_planner_takes_over_when_the_first_loses_power_during_a_vote_and_after_a_commit() {
    with_fleet("--separate --groups 3", |fleet| {
        let _command = spawn(fleet.dir.path(), "scale . --shards 3");
        let moments: [fn(&Map) -> bool; 2] = [
            |map| map.recuts.len() + usize::from(map.recut.as_ref().is_some_and(|open| open.is_closing)) >= 2,
            |map| map.recuts.len() >= 3,
        ];
        for moment in moments {
            await_map(&fleet.dir.path().join("m1/machine.map"), moment);
            fleet.cut_power(1);
            // No group stays closed for want of it.
            await_map(&fleet.dir.path().join("m3/machine.map"), |map| {
                map.recut.as_ref().is_none_or(|it| !it.is_closing)
            });
            std::thread::sleep(Duration::from_secs(3));
            fleet.start(1, "");
        }
        assert!(fleet.succeeds("scale .").contains("3 of cart, 3 of checkout, 3 of stock"));
        fleet.cut_power(3);
    });
}

#[test]
fn a_gateway_finds_the_heirs_although_its_machines_agent_is_paused() {
    with_fleet("--combine --groups 3", |fleet| {
        // The fourth machine has only a gateway, so the vote does not need its agent.
        fleet.list(&[1, 2, 3, 4], &[]);
        fleet.start(4, "");
        fleet.succeeds("scale . --machines machines --shards 1 --gateways 4");
        assert!(!fleet.dir.path().join("m4/data").exists());
        fleet.split_while_paused(4, "2");
        fleet.await_answer(4, "/carts/any", "200");
        signal("CONT", &fleet.agent(4));
        fleet.succeeds("scale .");
    });
}

#[test]
fn a_front_finds_the_heirs_although_its_machines_agent_is_paused_and_keeps_their_map_through_a_restart() {
    // The second machine has a front of the carts. The recut is of the stock, on other machines.
    with_fleet_of(
        &[1, 2, 3, 4, 5, 6],
        "--nodes cart+checkout=3 --fronts=cart --nodes gateway=0",
        str::to_owned,
        |fleet| {
            fleet.split_while_paused(2, "stock=2");
            fleet.await_answer(2, "/items/any", "404");
            fleet.succeeds("stop --kill --dir m2");
            fleet.succeeds("start . --node cart-checkout-2 --bin bin --dir m2");
            await_that(|| TcpStream::connect((fleet.address(2), 16680)).is_ok());
            fleet.await_answer(2, "/items/any", "404");
            let copy = Map::load(&fleet.dir.path().join("m2/data/cart-checkout-2").join(Map::REPLICAS_COPY));
            assert_eq!(copy.unwrap().unwrap().recuts.len(), 1);
            fleet.succeeds("stop --kill --dir m2");
            signal("CONT", &fleet.agent(2));
            fleet.succeeds("scale .");
        },
    );
}

#[test]
fn machines_with_cores_and_hubs_grow_and_then_merge_the_shards_that_they_were_founded_with() {
    with_fleet("--nodes cart=6 --combine --nodes hub=3", |fleet| {
        let list_with_cores = |machines: &[usize], cores: usize| {
            fleet.list(machines, &[]);
            let path = fleet.dir.path().join("machines");
            fs::write(&path, fs::read_to_string(&path).unwrap().replace('\n', &format!("cores={cores}\r\n"))).unwrap();
        };
        list_with_cores(&[1, 2, 3, 4, 5, 6], 4);
        (4..=6).for_each(|machine| fleet.start(machine, ""));
        assert!(fleet.succeeds("scale . --machines machines").contains("Shards: 4 of"));
        assert!(fleet.succeeds("status . --ready --wait 60").contains("30 of 30 nodes"));
        list_with_cores(&[1, 2, 6], 4);
        assert!(fleet.succeeds("scale . --machines machines --shards 1").contains("Shards: 1 of"));
        let map = Map::load(&fleet.dir.path().join("cluster.map")).unwrap().unwrap();
        assert!(!map.recuts.last().unwrap().orders.is_empty());
        let has_drained = |log: fs::DirEntry| fs::read_to_string(log.path()).unwrap().contains("drained");
        let logs = (3..=5).flat_map(|it| fleet.dir.path().join(format!("m{it}/logs")).read_dir().unwrap()).flatten();
        assert!(logs.filter(|log| log.file_name().to_string_lossy().starts_with("gateway")).all(has_drained));
        (3..=5).for_each(|machine| fleet.cut_power(machine));
        assert!(fleet.succeeds("status . --ready --wait 60").contains("12 of 12 nodes"));
        fleet.cut_power(6);
    });
}

#[test]
fn shards_of_five_replicas_are_split_moved_and_merged() {
    let with_five = |source: &str| source.replacen("replicas 3", "replicas 5", 2);
    with_fleet_of(&[1, 2, 3, 4, 5], "--separate --nodes gateway=5", with_five, |fleet| {
        fleet.list(&[1, 2, 3, 4], &[]);
        assert!(fleet.fails("scale . --machines machines").contains("keeps 5 replicas"));
        fleet.list(&[1, 2, 4, 5, 6], &[]);
        fleet.start(6, "");
        assert!(fleet.succeeds("scale . --machines machines --shards cart=2").contains("2 of cart"));
        assert!(fleet.succeeds("scale . --shards 1").contains("1 of cart"));
        [3, 5].into_iter().for_each(|machine| fleet.cut_power(machine));
    });
}

#[test]
fn a_machine_changes_its_address_and_no_other_restarts() {
    with_fleet("--separate", |fleet| {
        fleet.cut_power(3);
        fleet.start(3, &format!("--address {}", fleet.address(33)));
        let has_it = |map: &Map| map.members[2].machine.address == fleet.address(33);
        await_map(&fleet.dir.path().join("m1/machine.map"), has_it);
        fleet.succeeds("scale .");
        assert!(fleet.succeeds("status . --ready --wait 60").contains("12 of 12 nodes"));
        assert!(!(fleet.log(1) + &fleet.log(2)).contains("has ended"));
        fleet.cut_power(1);
    });
}

/// Starts three machines, and makes the change under load.
fn with_fleet(placement: &str, change: impl FnOnce(&Fleet) + Send) {
    with_fleet_of(&[1, 2, 3], &format!("--nodes gateway=3 {placement}"), str::to_owned, change);
}

fn with_fleet_of(machines: &[usize], placement: &str, edit: fn(&str) -> String, change: impl FnOnce(&Fleet) + Send) {
    let (_share, provider) = (share_the_machine(), provider());
    let fleet = Fleet::of(&provider.url(), machines, placement, edit);
    let urls = [1, 2].map(|machine| format!("http://{}:16680", fleet.address(machine))).join(",");
    let target = format!("--admin-token token --threads 2 --url {urls}");
    fill::fill(&parse(&format!("--carts 50000 --window 128 {target}"), [])).unwrap();
    let run = || {
        let options = format!("{FLASH} --warm-up 0 --seconds 10 --patience 120 --quiet --connections 600 {target}");
        let options: run::Options = parse(&format!("{options} --provider {}", provider.url()), []);
        let report = Report::new(&run::run(&options).unwrap(), &Default::default());
        println!("{report}");
        assert!(report.violations == 0 && report.units_sold > 0);
    };
    under_load(run, || change(&fleet));
}

pub struct Fleet {
    /// It comes first, so that it is dropped before the folder.
    _reaper: crate::reaper::Reaper,
    pub dir: TempDir,
    /// The first three numbers of each address. No other test has them while `_claim` listens.
    network: String,
    _claim: TcpListener,
    agents: Mutex<BTreeMap<usize, Child>>,
}

impl Fleet {
    pub fn launch(provider: &str, placement: &str) -> Fleet {
        Fleet::of(provider, &[1, 2, 3], &format!("--nodes gateway=3 {placement}"), str::to_owned)
    }

    fn of(provider: &str, machines: &[usize], placement: &str, edit: fn(&str) -> String) -> Fleet {
        let claim = |network: String| Some((TcpListener::bind(format!("{network}.254:16500")).ok()?, network));
        let networks = (0..=255).map(|third| format!("127.{}.{third}", 1 + std::process::id() % 250));
        let (_claim, network) = networks.filter_map(claim).next().expect("a free loopback network");
        let dir = TempDir::with_prefix_in("machines-", env!("CARGO_TARGET_TMPDIR")).unwrap();
        let fleet =
            Fleet { _reaper: crate::reaper::Reaper::of(dir.path()), dir, network, _claim, agents: Mutex::default() };
        std::os::unix::fs::symlink("built/bin", fleet.dir.path().join("bin")).unwrap();
        let source = fs::read_to_string(format!("{PROGRAM}/quillmart.calm")).unwrap();
        // Programs of one name share their build.
        let name = if edit(&source) == source { "quillmart" } else { "edited_shop" };
        fs::create_dir(fleet.dir.path().join("program")).unwrap();
        fs::write(fleet.dir.path().join(format!("program/{name}.calm")), edit(&source)).unwrap();
        assert!(becalm(fleet.dir.path(), "build program --dir built").status().unwrap().success());
        fleet.write_list(machines, &[]);
        fleet.succeeds(&format!(
            "cluster program --machines machines {placement} --memory 128MiB --first-port 16600 --http-port \
             16680 --set payments_url={} --set-env admin_token=TOKEN --set-env payments_key=KEY",
            provider
        ));
        fleet.succeeds("certs .");
        for &machine in machines {
            fleet.succeeds(&format!("prepare . --machine {} --dir m{machine}", fleet.address(machine)));
        }
        // An agent also takes over nodes that are running already.
        fleet.succeeds(&format!("start . --machine {} --bin bin --dir m2", fleet.address(2)));
        machines.iter().for_each(|&machine| fleet.start(machine, ""));
        fleet.succeeds("init .");
        crate::health::await_health(becalm(fleet.dir.path(), ""), fleet.dir.path());
        fleet
    }

    pub fn address(&self, machine: usize) -> String {
        format!("{}.{machine}", self.network)
    }

    /// Machine N is in the zone N mod 3.
    fn write_list(&self, serving: &[usize], spares: &[usize]) {
        let line = |machine: &usize, duty| format!("{} zone-{} {duty}\n", self.address(*machine), machine % 3);
        let lines = serving.iter().map(|it| line(it, "")).chain(spares.iter().map(|it| line(it, "spare")));
        fs::write(self.dir.path().join("machines"), String::from_iter(lines)).unwrap();
    }

    pub fn list(&self, serving: &[usize], spares: &[usize]) {
        self.write_list(serving, spares);
        self.succeeds("certs . --machines machines");
    }

    pub fn start(&self, machine: usize, options: &str) {
        self.start_as(machine, &self.address(machine), options)
    }

    pub fn start_as(&self, machine: usize, name: &str, options: &str) {
        let (dir, starts) = (self.dir.path(), self.log(machine).matches("has started").count());
        fs::create_dir_all(dir.join(format!("m{machine}"))).unwrap();
        let log = File::options().create(true).append(true).open(dir.join(format!("agent-{machine}.log"))).unwrap();
        let mut agent = becalm(dir, &format!("agent . --machine {name} --bin bin --dir m{machine} {options}"));
        self.agents.lock().unwrap().insert(machine, agent.stderr(log).spawn().unwrap());
        await_that(|| self.log(machine).matches("has started").count() > starts);
    }

    /// The id of a machine's agent.
    fn agent(&self, machine: usize) -> String {
        self.agents.lock().unwrap()[&machine].id().to_string()
    }

    /// Pauses an agent whose machine has none of the sources during their vote, and returns once the heirs serve.
    fn split_while_paused(&self, machine: usize, shards: &str) {
        let (agent, map) = (self.agent(machine), self.dir.path().join("m1/machine.map"));
        let _command = spawn(self.dir.path(), &format!("scale . --shards {shards}"));
        let is_voting = |map: &Map| map.recut.as_ref().is_some_and(|open| open.is_closing);
        // An attempt may be aborted, and the next waits for every agent.
        while Map::load(&map).unwrap().is_none_or(|map| map.recuts.is_empty()) {
            signal("CONT", &agent);
            await_map(&map, |map| is_voting(map) || !map.recuts.is_empty());
            signal("STOP", &agent);
            await_map(&map, |map| !is_voting(map));
        }
        await_that(|| (1..=6).any(|machine| self.log(machine).contains("deleted the data")));
    }

    fn await_answer(&self, machine: usize, path: &str, status: &str) {
        await_that(|| {
            let mut gateway = TcpStream::connect((self.address(machine), 16680)).unwrap();
            write!(gateway, "GET {path} HTTP/1.1\r\nHost: shop\r\n\r\n").unwrap();
            BufReader::new(gateway).lines().next().unwrap().unwrap().contains(status)
        });
    }

    pub fn cut_power(&self, machine: usize) {
        let mut agent = self.agents.lock().unwrap().remove(&machine).unwrap();
        signal("STOP", &agent.id().to_string());
        signal("KILL", &format!("{} {}", children_of(agent.id()), agent.id()));
        agent.wait().unwrap();
    }

    pub fn log(&self, machine: usize) -> String {
        fs::read_to_string(self.dir.path().join(format!("agent-{machine}.log"))).unwrap_or_default()
    }

    /// How many data folders a machine has.
    fn folders(&self, machine: usize) -> usize {
        self.dir.path().join(format!("m{machine}/data")).read_dir().unwrap().count()
    }

    #[track_caller]
    pub fn succeeds(&self, words: &str) -> String {
        succeeds(self.dir.path(), words)
    }

    #[track_caller]
    pub fn fails(&self, words: &str) -> String {
        fails(self.dir.path(), words)
    }
}

/// The nodes that an agent has started, each of which is in a session of its own.
fn children_of(agent: u32) -> String {
    fs::read_to_string(format!("/proc/{agent}/task/{agent}/children")).unwrap()
}

impl Drop for Fleet {
    fn drop(&mut self) {
        let machines = Vec::from_iter(self.agents.lock().unwrap().keys().copied());
        machines.into_iter().for_each(|machine| self.cut_power(machine));
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            println!("logs and disks are in {}", self.dir.path().display());
        }
    }
}
