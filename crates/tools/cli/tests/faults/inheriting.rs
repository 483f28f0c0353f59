//! Changes that meet moved, restored and lost folders, taken ports and new addresses. Acknowledged data is served, or else stays on the disks.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use super::machines::Fleet;
use super::scaling::{await_map, await_that, becalm, signal, spawn};
use super::{provider, share_the_machine};

const CARTS: usize = 8;

#[test]
fn folders_from_before_two_splits_are_kept_through_a_forced_recovery_and_can_be_served_again() {
    with_carts(|fleet| {
        fleet.list(&[1, 2, 3], &[4]);
        fleet.start(4, "");
        fleet.succeeds("scale . --machines machines");
        stop(fleet, &[1, 2, 3]);
        shell(fleet, "mkdir backup && cp -a m1 m2 m3 backup");
        (1..=3).for_each(|machine| fleet.start(machine, ""));
        fleet.succeeds("scale . --shards 2");
        fleet.succeeds("scale . --shards 1");
        stop(fleet, &[1, 2, 3]);
        shell(fleet, "rm -r m1 m2 m3 && mv backup/* .");
        prepare(fleet, "--restored");
        (1..=3).for_each(|machine| fleet.start(machine, ""));

        // The spare has given them the later map, whose shard has no data.
        (1..=3).for_each(|machine| await_that(|| fleet.log(machine).contains("If a volume is not mounted")));
        prepare(fleet, "");
        await_that(|| said_by(fleet, "status .").contains("should have inherited data"));
        assert!(fleet.fails("init .").contains("is not new"));
        recover(fleet);
        (1..=3).for_each(|machine| await_that(|| fleet.log(machine).contains("keeps the data")));
        await_that(|| said_by(fleet, "scale .").matches(".kept-").count() == 3);

        // These are the steps of the manual.
        stop(fleet, &[1, 2, 3]);
        fleet.cut_power(4);
        shell(
            fleet,
            r#"rm -r m4 cluster.map && for dir in m1 m2 m3; do
                 for kept in $dir/data/*.kept-*; do mv $kept ${kept%.*}; done
                 cp $dir/data/*/earlier.map $dir/machine.map && rm $dir/agent.ledger $dir/anchors/* && rm -f $dir/data/*/map
               done"#,
        );
        prepare(fleet, "--restored");
        (1..=3).for_each(|machine| fleet.start(machine, ""));
        recover(fleet);
        assert_carts(fleet);
    });
}

#[test]
fn folders_can_be_moved_just_after_a_split_has_been_committed() {
    with_carts(|fleet| {
        let command = spawn(fleet.dir.path(), "scale . --shards 2");
        for machine in 1..=3 {
            await_map(&fleet.dir.path().join(format!("m{machine}/machine.map")), |map| !map.recuts.is_empty());
        }
        stop(fleet, &[1, 2, 3]);
        drop(command);
        shell(fleet, "mkdir old && mv m1 m2 m3 old && cp -a old/* . && rm -r old");
        prepare(fleet, "--moved");
        (1..=3).for_each(|machine| fleet.start(machine, ""));
        assert!(fleet.succeeds("scale .").contains("Shards: 2 of"));
        assert_carts(fleet);
    });
}

#[test]
fn heirs_are_not_given_ports_on_which_another_program_listens() {
    with_carts(|fleet| {
        let _others = [(1, 16604), (2, 16604), (2, 16607), (3, 16605)]
            .map(|(machine, port)| TcpListener::bind((fleet.address(machine), port)).unwrap());
        fleet.succeeds("scale . --shards 2");
        assert!(fleet.succeeds("status . --ready --wait 120").contains("9 of 9 nodes"));
        assert_carts(fleet);
    });
}

#[test]
fn a_move_ends_although_its_source_gets_a_new_disk_and_its_destination_then_loses_its_ledger() {
    with_carts(|fleet| {
        fleet.succeeds("scale . --shards 2");
        fleet.list(&[2, 3, 4], &[]);
        fleet.start(4, "");
        // The replicas' images arrive, and no anchor can be made for them.
        shell(fleet, "ln -s nowhere m4/anchors");
        let command = spawn(fleet.dir.path(), "scale . --machines machines");
        await_that(|| fleet.log(1).contains("for its move"));
        stop(fleet, &[1]);
        drop(command);
        shell(fleet, "rm -r m1");
        fleet.start(1, "");
        await_map(&fleet.dir.path().join("m1/machine.map"), |_| true);
        fleet.succeeds(&format!("prepare . --machine {} --dir m1", fleet.address(1)));
        shell(fleet, "rm m4/anchors");
        fleet.succeeds("scale .");

        stop(fleet, &[4]);
        shell(fleet, "rm m4/agent.ledger");
        fleet.start(4, "");
        assert!(fleet.succeeds("status . --ready --wait 120").contains("9 of 9 nodes"));
        assert_carts(fleet);
    });
}

#[test]
fn a_new_machine_can_have_the_address_that_another_has_given_up() {
    with_carts(|fleet| {
        stop(fleet, &[3]);
        shell(fleet, "mv m3 m33");
        let (name, address) = (fleet.address(3).replace('.', "-"), fleet.address(33));
        fleet.start_as(33, &name, &format!("--address {address}"));
        await_map(&fleet.dir.path().join("m1/machine.map"), |map| map.members[2].machine.address == address);
        fleet.succeeds("scale .");
        fleet.list(&[1, 2, 3], &[]);
        fleet.start(3, "");
        fleet.succeeds("scale . --machines machines");
        assert!(fleet.log(3).contains(&format!("the agent of `{name}-n2`")));

        // It has a replica that the cluster file places elsewhere.
        stop(fleet, &[3]);
        shell(fleet, "rm m3/agent.ledger");
        fleet.start(3, "");
        assert!(fleet.succeeds("status . --ready --wait 120").contains("6 of 6 nodes"));
    });
}

#[test]
fn most_machines_and_then_all_come_back_with_new_addresses() {
    with_carts(|fleet| {
        fleet.succeeds("scale . --shards 2");
        let restart_at = |numbers: [usize; 3]| {
            stop(fleet, &[1, 2, 3]);
            // As after a boot, nothing shows that the ledgers are the last that were written.
            shell(fleet, r#"sed -i 's/"stamp":[0-9]*/"stamp":1/' m?/agent.ledger"#);
            let addresses = numbers.map(|number| fleet.address(number));
            (1..).zip(&addresses).for_each(|(machine, address)| fleet.start(machine, &format!("--address {address}")));
            await_map(&fleet.dir.path().join("m3/machine.map"), |map| {
                map.members.iter().map(|it| &it.machine.address).eq(&addresses)
            });
            shell(fleet, "cat m3/machine.map > cluster.map");
            assert!(fleet.succeeds("status . --ready --wait 120").contains("9 of 9 nodes"));
        };
        restart_at([11, 12, 3]);
        let edits = [(1, 21), (3, 23)]
            .map(|(old, new)| format!(r#"/^address/s/"{}"/"{}"/"#, fleet.address(old), fleet.address(new)));
        shell(fleet, &format!("sed -i '{}' cluster.toml", edits.join(";")));
        restart_at([21, 2, 23]);
        assert_carts(fleet);
    });
}

#[test]
fn a_dead_machine_is_replaced_under_its_own_name_while_another_has_a_new_ledger() {
    with_carts(|fleet| {
        fleet.succeeds("scale . --shards 2");
        stop(fleet, &[1, 2]);
        shell(fleet, "rm m2/agent.ledger");
        fleet.start(2, "");
        let name = fleet.address(1).replace('.', "-");
        await_that(|| fleet.fails("scale . --replace-after 99").contains(&format!("--machine {name} --address")));
        fleet.start_as(4, &name, &format!("--address {}", fleet.address(4)));
        await_map(&fleet.dir.path().join("m3/machine.map"), |map| map.members[0].machine.address == fleet.address(4));
        await_map(&fleet.dir.path().join("m4/machine.map"), |_| true);
        fleet.succeeds(&format!("prepare . --machine {name} --dir m4"));
        assert!(fleet.succeeds("scale . --shards 1").contains("Shards: 1 of"));

        // The dead machine comes back after all.
        fleet.start(1, &format!("--address {}", fleet.address(1)));
        await_that(|| fleet.log(1).contains("another agent answers"));
        assert_carts(fleet);
    });
}

#[test]
fn a_gateway_that_is_paused_as_it_is_removed_is_stopped_when_it_wakes() {
    with_carts(|fleet| {
        fleet.list(&[1, 2, 3, 4], &[]);
        fleet.start(4, "");
        fleet.succeeds("scale . --machines machines --shards 1 --gateways 4");
        let pid = std::fs::read_to_string(fleet.dir.path().join("m4/pids/gateway-4")).unwrap();
        signal("STOP", pid.trim());
        fleet.list(&[1, 2, 3], &[]);
        let _command = spawn(fleet.dir.path(), "scale . --machines machines");
        let said = || std::fs::read_to_string(fleet.dir.path().join("command.log")).unwrap();
        await_that(|| said().contains("has yet to finish") || said().contains("Shards:"));
        signal("CONT", pid.trim());
        fleet.succeeds("scale .");
        await_that(|| fleet.log(4).contains("`gateway-4` has ended"));
    });
}

/// A paused process stands for one that a failed disk keeps from hearing of the map.
#[test]
fn a_node_that_never_hears_of_its_removal_is_killed_and_a_wait_for_the_cluster_follows_the_map() {
    with_carts(|fleet| {
        fleet.list(&[1, 2, 3, 4], &[]);
        fleet.start(4, "");
        fleet.succeeds("scale . --machines machines --shards 1 --gateways 4");
        signal("STOP", std::fs::read_to_string(fleet.dir.path().join("m4/pids/gateway-4")).unwrap().trim());
        let mut status = spawn(fleet.dir.path(), "status . --ready --wait 120 --timeout 1");
        fleet.list(&[1, 2, 3], &[]);
        fleet.succeeds("scale . --machines machines");
        await_that(|| fleet.log(4).contains("`gateway-4` has ended"));
        assert!(status.0.wait().unwrap().success());
    });
}

/// Starts three machines with one shard, and adds a line to each of some carts.
pub fn with_carts(test: impl FnOnce(&Fleet)) {
    let (_share, provider) = (share_the_machine(), provider());
    let fleet = Fleet::launch(&provider.url(), "--combine");
    for cart in 0..CARTS {
        served(&fleet, &format!("POST /carts/c{cart}/lines"), r#"{"id": "line", "sku": "pen", "qty": 1}"#);
    }
    test(&fleet);
}

pub fn assert_carts(fleet: &Fleet) {
    for cart in 0..CARTS {
        let answer = served(fleet, &format!("GET /carts/c{cart}"), "");
        assert!(answer.contains(r#""pen""#), "{answer}");
    }
}

/// Repeats a request until it succeeds, and returns that response.
fn served(fleet: &Fleet, request: &str, body: &str) -> String {
    let headers =
        format!("Host: shop\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: {}", body.len());
    let ask = || {
        let mut gateway = TcpStream::connect((fleet.address(2), 16680))?;
        write!(gateway, "{request} HTTP/1.1\r\n{headers}\r\n\r\n{body}")?;
        std::io::read_to_string(gateway)
    };
    let response = std::cell::OnceCell::new();
    await_that(|| ask().is_ok_and(|text| text.starts_with("HTTP/1.1 20") && response.set(text).is_ok()));
    response.into_inner().unwrap()
}

/// Cuts the power of these machines, and returns once their nodes have gone.
pub fn stop(fleet: &Fleet, machines: &[usize]) {
    machines.iter().for_each(|&machine| fleet.cut_power(machine));
    for machine in machines {
        let words = format!("stop --kill --dir m{machine}");
        await_that(|| becalm(fleet.dir.path(), &words).output().unwrap().status.success());
    }
}

fn prepare(fleet: &Fleet, option: &str) {
    for machine in 1..=3 {
        fleet.succeeds(&format!("prepare . --machine {} --dir m{machine} {option}", fleet.address(machine)));
    }
}

/// Forces the recovery of the only shard.
fn recover(fleet: &Fleet) {
    await_that(|| {
        let status: serde_json::Value = serde_json::from_str(&said_by(fleet, "status . --json")).unwrap();
        status["shards"][0]["recover_from"].as_str().is_some_and(|founder| {
            said_by(fleet, &format!("force-recover . {founder} --accept-loss --wait 200")).contains("goes on from")
        })
    });
    fleet.succeeds("status . --ready --wait 120");
}

fn said_by(fleet: &Fleet, words: &str) -> String {
    String::from_utf8(becalm(fleet.dir.path(), words).output().unwrap().stdout).unwrap()
}

pub fn shell(fleet: &Fleet, script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).current_dir(&fleet.dir).status().unwrap().success(), "{script}");
}
