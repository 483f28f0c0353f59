//! A node never guesses that it is new: volumes that are not mounted, machines that are replaced, and shards that are
//! founded, for the first time or again.

use std::fs;

use becalm_cluster::{Cluster, Node};
use serde_json::json;

use crate::fleet::{Fleet, MACHINES, printed};
use crate::operations::{send, wait_for};

const NOTES: &str = "GET /desks/front/notes";

fn note(fleet: &Fleet, number: u64) {
    send(fleet, &format!(r#"POST /desks/front/notes {{"number": {number}}}"#));
}

fn draw(fleet: &Fleet, id: u64) -> bool {
    send(fleet, &format!(r#"POST /desks/front/draws {{"id": {id}}}"#)) == true
}

/// A cluster that has note 1 and has given out its only ticket. It is stopped, and machine 3 has missed both.
fn stopped_with_one_behind() -> Fleet {
    let fleet = Fleet::running();
    send(&fleet, r#"PUT /desks/front/tickets {"count": 1}"#);
    fleet.stop(3);
    note(&fleet, 1);
    assert!(draw(&fleet, 1));
    [1, 2].into_iter().for_each(|machine| fleet.stop(machine));
    fleet
}

#[track_caller]
fn assert_nothing_was_lost(fleet: &Fleet) {
    fleet.await_health();
    assert_eq!(send(fleet, NOTES), json!([1]));
    assert_eq!([2, 1].map(|id| draw(fleet, id)), [false, true]);
}

/// Leaves an empty mount point in place of a folder.
fn unmount(fleet: &Fleet, folder: &str) {
    fs::rename(fleet.path(folder), fleet.path(&format!("{folder}.volume"))).unwrap();
    fs::create_dir(fleet.path(folder)).unwrap();
}

fn mount(fleet: &Fleet, folder: &str) {
    fs::remove_dir_all(fleet.path(folder)).unwrap();
    fs::rename(fleet.path(&format!("{folder}.volume")), fleet.path(folder)).unwrap();
}

/// Waits until `status` finds the shard stalled, and sees that it serves nothing and that `init` leaves it alone.
#[track_caller]
fn assert_stalls(fleet: &Fleet) {
    wait_for(|| fleet.status()["shards"][0]["recover_from"].as_str().map(drop));
    assert!(printed(&fleet.becalm("status .")).contains("First mount any missing volume"));
    assert!(fleet.fails("init .").contains("is not new"));
    assert!(matches!(fleet.client(3).attempt(NOTES).0, 503 | 504));
}

#[test]
fn a_new_cluster_serves_nothing_until_init_which_is_safe_to_run_again() {
    let fleet = Fleet::plan();
    assert!(printed(&fleet.start(1)).contains("becalm prepare") && !fleet.path("m1").exists());
    [1, 2].into_iter().for_each(|machine| fleet.start_prepared(machine));
    assert!(fleet.fails("init . --wait 1").contains("gave up waiting"));
    fleet.start_prepared(3);
    wait_for(|| (fleet.status()["shards"][0]["needs_init"] == true).then_some(()));
    assert!(fleet.fails("status .").contains("`becalm init`"));
    assert!(fleet.fails("force-recover . desk-1 --accept-loss").contains("nothing to recover"));
    assert_eq!(fleet.client(1).attempt(NOTES).0, 503);

    assert!(fleet.ok("init .").contains("desk-1 was told to found"));
    note(&fleet, 1);
    assert!(fleet.ok("prepare . --node desk-1 --dir m1").contains("were there already"));
    assert!(fleet.ok("init .").contains("founded already"));
    assert_eq!(send(&fleet, NOTES), json!([1]));
}

#[test]
fn no_node_starts_on_a_bare_mount_point() {
    let fleet = stopped_with_one_behind();
    for volume in ["", "/data", "/anchors"] {
        for machine in MACHINES {
            let folder = format!("m{machine}{volume}");
            unmount(&fleet, &folder);
            let refusal = fleet.start(machine);
            assert!(!refusal.status.success() && printed(&refusal).contains("mount it"), "{}", printed(&refusal));
            assert_eq!(fleet.path(&folder).read_dir().unwrap().count(), 0, "something was written in {folder}");
            mount(&fleet, &folder);
        }
    }
    let advice = fleet.fails("status .");
    assert!(advice.contains("mount it") && !advice.contains("force-recover") && !advice.contains("init"), "{advice}");
    fleet.start_all();
    assert_nothing_was_lost(&fleet);
}

/// As if an operator, or a service manager that was not told of the mounts, prepared whatever it found.
#[test]
fn mount_points_that_are_prepared_by_mistake_harm_nothing() {
    for (volume, machines) in [("", &[1, 2][..]), ("/anchors", &MACHINES), ("/data", &MACHINES), ("", &MACHINES)] {
        let (fleet, folder) = (stopped_with_one_behind(), |machine| format!("m{machine}{volume}"));
        machines.iter().for_each(|machine| unmount(&fleet, &folder(machine)));
        MACHINES.into_iter().for_each(|machine| fleet.start_prepared(machine));
        if volume.is_empty() && machines == MACHINES {
            wait_for(|| fleet.fails("status .").contains("If they have had data, mount").then_some(()));
            assert_eq!(fleet.client(3).attempt(NOTES).0, 503);
        } else {
            assert_stalls(&fleet);
        }
        for machine in machines {
            fleet.stop(*machine);
            mount(&fleet, &folder(machine));
        }
        fleet.start_all();
        assert_nothing_was_lost(&fleet);
    }
}

#[test]
fn a_replaced_machine_does_not_count_as_one_that_has_its_data() {
    let fleet = stopped_with_one_behind();
    fs::remove_dir_all(fleet.path("m1")).unwrap();
    unmount(&fleet, "m2/data");
    MACHINES.into_iter().for_each(|machine| fleet.start_prepared(machine));
    assert_stalls(&fleet);
    fleet.stop(2);
    mount(&fleet, "m2/data");
    fleet.start_all();
    assert_nothing_was_lost(&fleet);
}

fn copy(fleet: &Fleet, from: &str, to: &str) {
    assert!(
        std::process::Command::new("cp").arg("-a").args([from, to]).current_dir(&fleet.dir).status().unwrap().success()
    );
}

#[test]
fn a_machine_that_is_restored_from_a_backup_with_its_anchor_waits_for_the_peer_that_knows_better() {
    let fleet = Fleet::running();
    send(&fleet, r#"PUT /desks/front/tickets {"count": 1}"#);
    fleet.stop(1);
    copy(&fleet, "m1", "backup");
    fleet.start_all();
    fleet.await_health();
    fleet.stop(3);
    note(&fleet, 1);
    assert!(draw(&fleet, 1));
    [1, 2].into_iter().for_each(|machine| fleet.stop(machine));
    fs::remove_dir_all(fleet.path("m1")).unwrap();
    copy(&fleet, "backup", "m1");

    [1, 3].into_iter().for_each(|machine| fleet.start_prepared(machine));
    wait_for(|| (fleet.status()["nodes"][2]["state"] != "down").then_some(()));
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(matches!(fleet.client(3).attempt(NOTES).0, 503 | 504), "the backup was believed");
    assert!(fleet.log(1, "desk").contains("is a copy"));
    fleet.start_all();
    assert_nothing_was_lost(&fleet);
}

/// Does to a stopped machine what a boot does.
fn lose_memory_anchors(fleet: &Fleet, machine: usize) {
    let own = format!("{}/m{machine}/anchors/", fleet.dir.path().file_name().unwrap().display());
    let paths = fs::read_dir("/dev/shm").unwrap().map(|entry| entry.unwrap().path());
    let anchors = paths.filter(|path| path.to_string_lossy().starts_with("/dev/shm/becalm-anchor-"));
    let ours = anchors.filter(|path| fs::read(path).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains(&own)));
    assert!(ours.inspect(|path| fs::remove_file(path).unwrap()).count() > 0);
}

#[test]
fn a_disk_that_is_reverted_in_place_waits_for_its_silent_peer_whether_or_not_its_machine_has_booted() {
    for (has_booted, advice) in [(false, "blank, old or damaged"), (true, "becalm trust-disk")] {
        let fleet = Fleet::running();
        send(&fleet, r#"PUT /desks/front/tickets {"count": 1}"#);
        [3, 1].into_iter().for_each(|machine| fleet.stop(machine));
        copy(&fleet, "m1", "snapshot");
        fleet.start_prepared(1);
        note(&fleet, 1);
        assert!(draw(&fleet, 1));
        [1, 2].into_iter().for_each(|machine| fleet.stop(machine));
        fs::remove_dir_all(fleet.path("m1/data")).unwrap();
        copy(&fleet, "snapshot/.", "m1");
        if has_booted {
            lose_memory_anchors(&fleet, 1);
        }
        [1, 3].into_iter().for_each(|machine| fleet.start_prepared(machine));
        wait_for(|| fleet.fails("status .").contains(advice).then_some(()));
        std::thread::sleep(std::time::Duration::from_secs(2));
        assert!(matches!(fleet.client(3).attempt(NOTES).0, 503 | 504), "the snapshot was believed");
        fleet.start_all();
        assert_nothing_was_lost(&fleet);
    }
}

#[test]
fn machines_that_boot_beside_a_dead_one_go_on_at_an_operators_word() {
    let fleet = stopped_with_one_behind();
    for machine in [1, 3] {
        lose_memory_anchors(&fleet, machine);
        fleet.start_prepared(machine);
    }
    let waits = |name| {
        let problems = fleet.status()["problems"].as_array().cloned().unwrap_or_default();
        problems.iter().any(|it| it["name"] == "disk_unconfirmed" && it["nodes"].to_string().contains(name))
    };
    wait_for(|| ["desk-1", "desk-3"].into_iter().all(waits).then_some(()));
    assert!(matches!(fleet.client(3).attempt(NOTES).0, 503 | 504));
    assert_eq!(fleet.ok("trust-disk . desk-1 desk-3").matches("takes your word").count(), 2);
    assert_eq!(fleet.client(3).ok(NOTES), json!([1]));
}

#[test]
fn a_disk_that_is_reverted_in_place_and_serves_is_reported_when_its_witness_returns() {
    let fleet = Fleet::running();
    fleet.stop(1);
    copy(&fleet, "m1", "snapshot");
    fleet.start_all();
    fleet.await_health();
    fleet.stop(3);
    for number in 1..=100 {
        note(&fleet, number);
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    [1, 2].into_iter().for_each(|machine| fleet.stop(machine));
    fs::remove_dir_all(fleet.path("m1/data")).unwrap();
    copy(&fleet, "snapshot/data", "m1/data");
    fs::copy(fleet.path("snapshot/anchors/desk-1"), fleet.path("m1/anchors/desk-1")).unwrap();
    fleet.ok("prepare . --node desk-1 --dir m1 --moved");
    [1, 3].into_iter().for_each(|machine| fleet.start_prepared(machine));
    assert_eq!(fleet.client(3).ok(NOTES), json!([]), "nobody can know better yet");

    fleet.start_all();
    fleet.ok("status . --ready --wait 60");
    assert_eq!(send(&fleet, NOTES).as_array().unwrap().len(), 100);
    fleet.stop(1);
    fleet.start_all();
    fleet.ok("status . --ready --wait 60");
    assert!(fleet.fails("status .").contains("served with data that was rolled back"));
    assert!(fleet.ok("acknowledge-rollback . desk-2").contains("does not report"));
    assert!(fleet.ok("acknowledge-rollback . desk-1").contains("no longer reports"));
    fleet.await_health();
}

#[test]
fn no_data_folder_has_the_seed_and_no_node_starts_without_it() {
    let fleet = stopped_with_one_behind();
    let (file, data) = (fleet.path("cluster.secrets"), fleet.path("m1/data/desk-1"));
    let secrets = fs::read_to_string(&file).unwrap();
    let seed = Cluster::load(&fleet.path("cluster.toml")).unwrap().load_secrets().unwrap().hash_seed.to_string();
    for path in fs::read_dir(data).unwrap().map(|entry| entry.unwrap().path()).filter(|path| path.is_file()) {
        assert!(!String::from_utf8_lossy(&fs::read(&path).unwrap()).contains(&seed), "{path:?} has the seed");
    }
    fs::remove_file(&file).unwrap();
    let said = printed(&fleet.start(1));
    assert!(said.contains("cluster.secrets") && !file.exists(), "{said}");
    fs::write(file, secrets).unwrap();
    fleet.start_all();
    assert_nothing_was_lost(&fleet);
}

#[test]
fn data_is_served_again_although_the_file_of_secrets_is_lost() {
    let fleet = stopped_with_one_behind();
    let two = "recover-secrets . m1/data/desk-1 m3/data/desk-3/seed-share";
    assert!(fleet.fails(two).contains("File exists"));
    fs::remove_file(fleet.path("cluster.secrets")).unwrap();
    assert!(fleet.fails("recover-secrets . m1/data/desk-1 m1/data/desk-1").contains("no two of these shares fit"));
    assert!(fleet.fails("recover-secrets . m1/data/desk-1 m3/data").contains("cannot read a share"));
    assert!(!fleet.path("cluster.secrets").exists());
    fleet.ok(two);
    assert!(
        MACHINES.map(|machine| fleet.start(machine)).iter().all(|it| it.status.success()),
        "intact data is of no use"
    );
    assert_nothing_was_lost(&fleet);
}

#[test]
fn a_whole_cluster_that_has_moved_to_new_disks_goes_on_when_it_is_told_so() {
    let fleet = stopped_with_one_behind();
    for machine in MACHINES {
        fs::rename(fleet.path(&format!("m{machine}")), fleet.path(&format!("old{machine}"))).unwrap();
        copy(&fleet, &format!("old{machine}"), &format!("m{machine}"));
    }
    fleet.start_all();
    assert_stalls(&fleet);
    assert!(fleet.fails("status .").contains("`--moved`"));
    for machine in MACHINES {
        fleet.stop(machine);
        fleet.ok(&format!("prepare . --node desk-{machine} --dir m{machine} --moved"));
    }
    fleet.start_all();
    assert_nothing_was_lost(&fleet);
}

/// Only the gateways run throughout, so only they know that the volumes are out of date.
#[test]
fn old_volumes_are_not_believed_after_each_replica_was_rebuilt_without_its_own() {
    let fleet = Fleet::running();
    let volumes = |machine| ["data", "anchors"].map(|name| format!("m{machine}/{name}"));
    let stop = |machine| fleet.ok(&format!("stop --kill --dir m{machine} --node desk-{machine}"));
    note(&fleet, 1);
    for machine in MACHINES {
        stop(machine);
        volumes(machine).iter().for_each(|folder| unmount(&fleet, folder));
        fleet.start_prepared(machine);
        fleet.await_health();
    }
    note(&fleet, 2);
    MACHINES.into_iter().for_each(|machine| assert_eq!(fleet.client(machine).ok(NOTES), json!([1, 2])));

    for machine in MACHINES {
        stop(machine);
        for folder in volumes(machine) {
            fs::rename(fleet.path(&folder), fleet.path(&format!("{folder}.hidden"))).unwrap();
            fs::rename(fleet.path(&format!("{folder}.volume")), fleet.path(&folder)).unwrap();
        }
    }
    fleet.start_all();
    for machine in MACHINES {
        assert!(matches!(fleet.client(machine).attempt(NOTES).0, 503 | 504), "an old volume was believed");
    }
    assert_stalls(&fleet);

    // The way out is to go back to the newer data, which the mounts hide.
    for machine in MACHINES {
        stop(machine);
        for folder in volumes(machine) {
            fs::remove_dir_all(fleet.path(&folder)).unwrap();
            fs::rename(fleet.path(&format!("{folder}.hidden")), fleet.path(&folder)).unwrap();
        }
    }
    fleet.start_all();
    fleet.await_health();
    assert_eq!(send(&fleet, NOTES), json!([1, 2]));
}

#[test]
fn a_shard_of_workflows_that_starts_again_empty_works() {
    shard_starts_again("desk");
}

#[test]
fn a_shard_of_counters_that_starts_again_empty_works() {
    shard_starts_again("vault");
}

/// The other shard and the gateways remember a later term, and another leader, than a new shard would begin with.
fn shard_starts_again(role: &str) {
    let fleet = Fleet::plan_two_roles();
    fleet.launch();
    let stop = |machine| fleet.ok(&format!("stop --kill --dir m{machine} --node {role}-{machine}"));
    let leader = || {
        let nodes = fleet.status()["nodes"].take();
        let leads = |machine: &usize| {
            let name = format!("{role}-{machine}");
            nodes.as_array().unwrap().iter().any(|node| node["name"] == name && node["leader"] == true)
        };
        MACHINES.into_iter().find(leads)
    };
    // A draw may be turned down while a leader is being found, so each gateway tries new ones until it wins.
    let mut ids = 0..;
    let mut draw_at_every_gateway = |vault: &str| {
        send(&fleet, &format!(r#"PUT /vaults/{vault} {{"count": 100}}"#));
        for client in MACHINES.map(|machine| fleet.client(machine)) {
            let mut draw = || client.ok(&format!("POST /vaults/{vault}/draws/{}", ids.next().unwrap()));
            wait_for(|| (draw() == true).then_some(()));
        }
        fleet.client(1).eventually(&format!("GET /vaults/{vault}"), json!(97));
    };
    let mut elections = 0;
    while elections < 3 || wait_for(leader) == 1 {
        stop(wait_for(leader));
        wait_for(leader);
        fleet.start_all();
        fleet.await_health();
        elections += 1;
    }
    draw_at_every_gateway("old");

    for machine in MACHINES {
        stop(machine);
        fs::remove_dir_all(fleet.path(&format!("m{machine}/data/{role}-{machine}"))).unwrap();
        fs::remove_file(fleet.path(&format!("m{machine}/anchors/{role}-{machine}"))).unwrap();
    }
    MACHINES.into_iter().for_each(|machine| fleet.start_prepared(machine));
    let refusal = fleet.fails("init .");
    assert!(refusal.contains("is not new") && !refusal.contains("was told to found"), "{refusal}");
    fleet.ok(&format!("force-recover . {role}-1 --accept-loss"));
    fleet.resume();
    fleet.await_health();
    draw_at_every_gateway("new");
}

#[test]
fn a_rolling_restart_goes_on_while_a_call_is_stuck() {
    let fleet = Fleet::running();
    fleet.client(1).assert_waits("PUT /invitations/ann {}");
    for machine in MACHINES {
        wait_for(|| fleet.status()["stuck_calls"].get(0).map(drop));
        fleet.fails("status .");
        assert!(fleet.ok("status . --ready --wait 60").contains("It is safe to stop"));
        fleet.stop(machine);
        fleet.fails("status . --ready");
        fleet.start_all();
        fleet.ok("status . --ready --wait 60");
    }
}

#[test]
fn init_does_not_found_a_shard_that_was_added_to_the_cluster_file() {
    let fleet = Fleet::running();
    let mut cluster = Cluster::parse(&fs::read_to_string(fleet.path("cluster.toml")).unwrap()).unwrap();
    let added = cluster.nodes.iter().filter(|node| node.keeps_data()).zip(4..).map(|(node, number)| {
        let (peer_port, admin_port) = (node.peer_port + 50, node.admin_port + 50);
        Node { name: format!("desk-{number}"), peer_port, admin_port, ..node.clone() }
    });
    cluster.nodes.extend(added.collect::<Vec<_>>());
    fs::write(fleet.path("cluster.toml"), cluster.to_toml()).unwrap();
    fleet.ok("certs .");
    MACHINES.into_iter().for_each(|machine| fleet.start_prepared(machine));
    wait_for(|| (fleet.status()["shards"][1]["needs_init"] == true).then_some(()));

    assert!(fleet.fails("init .").contains("desk-4, desk-5, desk-6 and the other nodes differ"));
    assert!(fleet.fails("status . --ready").contains("another program, layout or seed"));
    // With the edited file the old replicas would refuse their data, and not start.
    MACHINES.into_iter().for_each(|n| drop(fleet.ok(&format!("stop --dir m{n} --node desk-{n} --node gateway-{n}"))));
    assert!(!fleet.fails("init . --wait 1").contains("was told to found"));
}
