//! Each shard numbers its own workflows, so a number alone may name several.

use serde_json::Value;

use crate::fleet::Fleet;
use crate::operations::wait_for;

const DESKS: usize = 48;

#[test]
fn a_number_that_two_shards_have_is_cancelled_only_with_its_partition_and_a_node_of_its_shard() {
    // A number includes the term, so there are enough shards for two of them to be in the same one.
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
    let (meant, other) = all.iter().find_map(|it| Some((it, twin(it)?))).expect("two shards share a number");
    let at = |row: &Value| format!("cancel . {} {}", row["node"].as_str().unwrap(), meant["workflow"]);
    let partition = format!("--partition {}", meant["partition"]);

    assert!(fleet.fails(&at(other)).contains("`--partition`"));
    assert!(fleet.fails(&format!("{} {partition}", at(other))).contains("has no workflow"));
    assert_eq!(fleet.workflows().len(), DESKS);

    fleet.ok(&format!("{} {partition}", at(meant)));
    let left = fleet.workflows();
    assert!(left.len() == DESKS - 1 && left.iter().all(|it| it["key"] != meant["key"]), "{left:?}");
}
