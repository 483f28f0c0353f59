//! A service's bare key is overwritten in a cluster that runs, with no change of its address.

use std::fs;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use crate::fleet::{Fleet, MAIL_KEY};

/// Gives the nodes this secret for `mail` from their next start.
fn overwrite(fleet: &Fleet, secret: &str) {
    fs::write(fleet.path("mail_key"), secret).unwrap();
    let file = fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    fs::write(fleet.path("cluster.toml"), file.replace(r#"env = "KEY""#, r#"file = "mail_key""#)).unwrap();
}

fn restart(fleet: &Fleet, machine: usize) {
    fleet.stop(machine);
    assert!(fleet.start(machine).status.success());
}

#[test]
fn a_rolling_restart_with_an_overwritten_bare_key_is_stopped_at_once_in_its_first_zone() {
    let fleet = Fleet::running();
    overwrite(&fleet, "second");
    restart(&fleet, 1);
    let began = Instant::now();
    let refusal = fleet.fails("status . --ready --wait 600");
    assert!(refusal.contains("replaces=OLD_KEY") && began.elapsed() < Duration::from_secs(60), "{refusal}");
    fleet.client(1).ok(r#"POST /desks/front/notes {"number": 1}"#);

    fleet.ok("status . --ready --despite-secrets --wait 60");
    overwrite(&fleet, &format!("account=mail address=http://127.0.0.1:1 key=second replaces={MAIL_KEY}"));
    for machine in [1, 2, 3] {
        restart(&fleet, machine);
        fleet.ok("status . --ready --wait 60");
    }
    fleet.await_health();
}

#[test]
fn a_recovered_shard_is_not_resumed_while_a_replica_disputes_its_bare_key() {
    let fleet = Fleet::running();
    overwrite(&fleet, "of-another-provider");
    [1, 2, 3].into_iter().for_each(|machine| fleet.stop(machine));
    // Only the third replica's file of pairs is left, so the new group records the wrong pair.
    let pairings = fs::read(fleet.path("m3/data/desk-3/pairings")).unwrap();
    for machine in [1, 2, 3] {
        fs::remove_dir_all(fleet.path(&format!("m{machine}/data"))).unwrap();
        fleet.prepare(machine);
    }
    fs::write(fleet.path("m3/data/desk-3/pairings"), pairings).unwrap();
    fleet.start_all();
    let founder =
        crate::operations::wait_for(|| fleet.status()["shards"][0]["recover_from"].as_str().map(String::from));
    fleet.ok(&format!("force-recover . {founder} --accept-loss"));
    fleet.ok("status . --ready --despite-secrets --wait 60");
    let resume = format!("resume . {}", fleet.status()["shards"][0]["held"].as_str().unwrap());
    assert!(fleet.fails(&resume).contains("could so be sent to another provider"));

    overwrite(&fleet, &format!("account=mail address=http://127.0.0.1:1 key={MAIL_KEY}"));
    [1, 2, 3].into_iter().for_each(|machine| restart(&fleet, machine));
    fleet.ok("status . --ready --wait 60");
    fleet.resume_with_waivers(&resume);
    fleet.await_health();
}

#[test]
fn a_replica_with_a_new_disk_sends_no_bare_key_to_the_address_of_another() {
    sends_no_overwritten_key_after(|fleet| {
        fs::remove_dir_all(fleet.path("m1")).unwrap();
        fleet.start_prepared(1);
    });
}

#[test]
fn a_replica_whose_pairings_are_damaged_sends_no_bare_key_to_the_address_of_another() {
    sends_no_overwritten_key_after(|fleet| {
        let path = fleet.path("m1/data/desk-1/pairings");
        let text = fs::read_to_string(&path).unwrap();
        assert!(text.contains("http://"));
        fs::write(path, text.replace("http://", "ittp://")).unwrap();
        assert!(fleet.start(1).status.success());
    });
}

/// `restart` starts machine 1, which has been stopped, so that it has forgotten its pairings.
fn sends_no_overwritten_key_after(restart: impl FnOnce(&Fleet)) {
    let (fleet, provider) = (Fleet::plan_with("--groups 3"), TcpListener::bind("127.0.0.1:0").unwrap());
    let (file, address) = (fs::read_to_string(fleet.path("cluster.toml")).unwrap(), provider.local_addr().unwrap());
    fs::write(fleet.path("cluster.toml"), file.replace("http://127.0.0.1:1", &format!("http://{address}"))).unwrap();
    fleet.launch();
    overwrite(&fleet, "of-another-provider");
    fleet.stop(1);
    restart(&fleet);
    // Each replica comes to lead one of the groups.
    crate::operations::wait_for(|| {
        fleet.status()["shards"][0]["leaders"].as_array()?.contains(&"desk-1".into()).then_some(())
    });
    let client = fleet.client(1);
    std::thread::scope(|scope| {
        for guest in 0..40 {
            let client = &client;
            scope.spawn(move || client.attempt(&format!("PUT /invitations/{guest} {{}}")));
        }
    });
    provider.set_nonblocking(true).unwrap();
    assert!(provider.accept().is_err(), "a call was sent");
    assert!(fleet.fails("status . --ready").contains("has changed without its address"));
}
