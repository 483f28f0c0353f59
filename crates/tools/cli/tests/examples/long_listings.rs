//! An operator lists workflows whose descriptions are longer than the admin port's buffers.

use serde_json::json;

use crate::client::Client;
use crate::cluster::Cluster;
use crate::restored_folders::Desk;

const PROGRAM: &str = r#"
role Desk by id: Text, replicas 3
state units at Desk: Bounded
state shipped at Desk: Flag
request ship(id: Text) = PUT "/orders/{id}/shipment"
request order(id: Text, lines: Set<Int>, note: Text) = POST "/orders/{id}"
ship |> merge true into shipped[id] |> reply {}
order
  |> once id at Desk[id] ordered "the first body counts"
  |> merge 1 into units[id] by { line, note } for line in lines
  |> early reply 202 {}
  |> read shipped[id] as is_shipped until is_shipped
  |> done
"#;

#[test]
fn a_workflow_whose_increments_take_megabytes_of_json_is_listed() {
    let desk = Desk(tempfile::tempdir().unwrap());
    std::fs::write(desk.path("orders.calm"), PROGRAM).unwrap();
    let cluster = Cluster::up(&desk.path("orders.calm"), &desk.path("dir"), &[]);
    let body = json!({ "lines": Vec::from_iter(0..60), "note": "x".repeat(28_000) });
    assert_eq!(Client(cluster.address).send(&format!("POST /orders/large {body}")).0, 202);
    desk.ok("status dir --ready --wait 60");
    let listed = desk.ok("workflows dir");
    assert!(listed.contains("large"), "{listed}");
}
