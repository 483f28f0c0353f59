//! Changes that meet machines which could not run their nodes, cannot write, or may have forgotten their votes.

use super::inheriting::{assert_carts, shell, stop, with_carts};
use super::scaling::{await_map, await_that, becalm, spawn};

#[test]
fn no_node_is_placed_on_a_machine_whose_binaries_or_certificates_would_not_start_it() {
    with_carts(|fleet| {
        fleet.list(&[1, 2, 6], &[]);
        fleet.start(6, "");
        shell(fleet, r#"cp cluster.toml sound.toml && sed -i '1i serve = "0000000000000001"' cluster.toml"#);
        assert!(fleet.fails("scale . --machines machines").contains("cannot run `"));
        assert!(fleet.fails("scale . --shards 2").contains("0000000000000001"));
        fleet.list(&[1, 2, 3], &[6]);
        shell(fleet, "mv sound.toml cluster.toml && rm */*-6.machine.key");
        assert!(fleet.fails("scale . --machines machines").contains("-6.machine.key"));
        assert!(!fleet.dir.path().join("m1/machine.map").exists());
    });
}

#[test]
fn a_spare_with_another_secret_than_the_nodes_is_not_called_up() {
    with_carts(|fleet| {
        fleet.list(&[1, 2, 3], &[6]);
        fleet.start(6, "");
        fleet.succeeds("scale . --machines machines --replace-after 5");
        // Only nodes that start from now on read this.
        shell(fleet, r#"sed -i 's/env = "TOKEN"/env = "KEY"/' cluster.toml"#);
        stop(fleet, &[3]);
        let is_refused = || fleet.log(1).contains("has another value of the setting `admin_token`");
        await_that(|| is_refused() || fleet.dir.path().join("m6/data").exists());
        assert!(is_refused(), "{}", fleet.log(1));
    });
}

#[test]
fn a_planner_that_cannot_save_the_map_holds_up_no_cancellation_and_can_be_removed_while_it_runs() {
    with_carts(|fleet| {
        fleet.succeeds("scale . --replace-after 200");
        await_map(&fleet.dir.path().join("m1/machine.map"), |_| true);
        shell(fleet, "until mkdir m1/machine.map; do rm m1/machine.map; done");
        let command = spawn(fleet.dir.path(), "scale . --shards 2");
        let said = || std::fs::read_to_string(fleet.dir.path().join("command.log")).unwrap();
        await_that(|| said().contains("cannot save the map"));
        drop(command);
        assert!(fleet.succeeds("scale . --cancel").contains("Shards: 1 of"));

        fleet.list(&[2, 3, 4], &[]);
        fleet.start(4, "");
        assert!(fleet.succeeds("scale . --machines machines").contains("has left, but may still have its data"));
        assert!(fleet.succeeds("status . --ready --wait 120").contains("6 of 6 nodes"));
        [1, 3].into_iter().for_each(|machine| fleet.cut_power(machine));
        assert_carts(fleet);
    });
}

#[test]
fn an_agent_that_has_lost_its_vote_for_the_first_map_helps_to_choose_no_other() {
    with_carts(|fleet| {
        stop(fleet, &[3]);
        await_that(|| becalm(fleet.dir.path(), "scale . --replace-after 201").status().unwrap().success());
        stop(fleet, &[1, 2]);
        shell(fleet, "rm -rf cluster.map m2/*");
        [2, 3].into_iter().for_each(|machine| fleet.start(machine, ""));
        await_that(|| fleet.fails("scale . --replace-after 202").contains("--trust-disks"));
        fleet.succeeds("scale . --trust-disks");
    });
}

#[test]
fn a_whole_copy_that_was_staged_in_vain_goes_only_if_its_shard_has_its_history() {
    with_carts(|fleet| {
        fleet.list(&[1, 2, 6], &[]);
        fleet.start(6, "");
        fleet.succeeds("scale . --machines machines");
        let has = |name: &str| {
            glob::glob(&format!("{}/m1/data/*.{name}", fleet.dir.path().display())).unwrap().next().is_some()
        };
        let map: becalm_cluster::Map =
            serde_json::from_slice(&std::fs::read(fleet.dir.path().join("cluster.map")).unwrap()).unwrap();
        for (edit, is_kept) in [(":", false), ("echo 1 > copy/founding", true)] {
            let copy = "node=$(ls m1/data); mkdir -p copy/log; echo batch > copy/log/1; cp m1/data/$node/founding copy";
            shell(fleet, &format!("{copy}; {edit}; mv copy m1/data/$node.staged-{}", map.generation.0));
            await_that(|| !has(&format!("staged-{}", map.generation.0)));
            assert_eq!(has("kept-*"), is_kept);
        }
    });
}

#[test]
fn a_ledger_that_was_reverted_in_place_makes_no_majority_but_on_an_operators_word() {
    with_carts(|fleet| {
        fleet.succeeds("scale . --replace-after 200");
        shell(fleet, "cp m2/agent.ledger snapshot");
        stop(fleet, &[3]);
        await_that(|| becalm(fleet.dir.path(), "scale . --replace-after 201").status().unwrap().success());
        stop(fleet, &[2]);
        shell(fleet, "cat snapshot > m2/agent.ledger");
        fleet.start(2, "");
        await_that(|| fleet.fails("scale . --replace-after 202").contains("--trust-disks"));
        fleet.succeeds("scale . --trust-disks");
        fleet.succeeds("scale . --replace-after 202");
    });
}
