//! Each shard numbers its own workflows, so a number alone may name several.

use serde_json::Value;

use crate::fleet::Fleet;
use crate::operations::wait_for;

const DESKS: usize = 48;

/// A cluster in which a workflow waits at each desk, and two of those that have one number in different shards. A number
/// includes the term, which no test can choose, so there are none if every shard happens to be in another.
fn fleet_with_twins() -> Option<(Fleet, Value, Value)> {
    let fleet = Fleet::plan_with("--nodes desk=18");
    fleet.launch();
    std::thread::scope(|scope| {
        for desk in 0..DESKS {
            let client = fleet.client(1);
            scope.spawn(move || client.assert_waits(&format!(r#"POST /desks/d{desk}/queue {{"id": 1}}"#)));
        }
    });
    let all = wait_for(|| Some(fleet.workflows()).filter(|all| all.len() == DESKS));
    let twin = |one: &Value| all.iter().find(|it| it["workflow"] == one["workflow"] && it["node"] != one["node"]);
    let (one, other) = all.iter().find_map(|it| Some((it, twin(it)?)))?;
    Some((fleet, one.clone(), other.clone()))
}

#[test]
fn a_number_that_two_shards_have_is_cancelled_only_with_its_partition_and_a_node_of_its_shard() {
    let (fleet, meant, other) = &(0..10).find_map(|_| fleet_with_twins()).expect("two shards share a number");
    let at = |row: &Value| format!("cancel . {} {}", row["node"].as_str().unwrap(), meant["workflow"]);
    let partition = format!("--partition {}", meant["partition"]);

    assert!(fleet.fails(&at(other)).contains("`--partition`"));
    assert!(fleet.fails(&format!("{} {partition}", at(other))).contains("has no workflow"));
    assert_eq!(fleet.workflows().len(), DESKS);

    fleet.ok(&format!("{} {partition}", at(meant)));
    let left = fleet.workflows();
    assert!(left.len() == DESKS - 1 && left.iter().all(|it| it["key"] != meant["key"]), "{left:?}");
}

#[test]
fn after_a_merge_a_number_needs_its_partition_although_it_is_unique_now() {
    let desk = crate::restored_folders::Desk(tempfile::tempdir().unwrap());
    let settings = ["mail_url=http://127.0.0.1:1", "admin_token=test-token", "mail_key=key"].map(String::from);
    let cluster = crate::cluster::Cluster::up(crate::fleet::PROGRAM.as_ref(), &desk.path("live"), &settings);
    ["2", "1"].into_iter().for_each(|shards| _ = desk.ok(&format!("scale live --shards {shards}")));
    crate::client::Client(cluster.address).assert_waits(r#"POST /desks/front/queue {"id": 0}"#);
    let listed = || serde_json::from_str::<Value>(&desk.ok("workflows live --json")).ok();
    let row = wait_for(|| listed().filter(|it| it["may_be_cancelled"] == true));
    let cancel = format!("cancel live {} {}", row["node"].as_str().unwrap(), row["workflow"]);
    let mut becalm = std::process::Command::new(env!("CARGO_BIN_EXE_becalm"));
    let refusal = becalm.args(cancel.split(' ')).current_dir(&desk.0).output().unwrap();
    assert!(crate::fleet::printed(&refusal).contains("since a merge"));
    desk.ok(&format!("{cancel} --partition {}", row["partition"]));
}
