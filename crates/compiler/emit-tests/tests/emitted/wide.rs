//! The budget and a node's account of memory both go by a value's size, so a value must not take up much more than that.

use becalm_data::Value;
use becalm_emit_tests::wide::shared::{Leg, Trip};
use serde_json::json;

use crate::twins;

#[test]
fn a_variant_without_a_payload_does_not_take_the_room_of_a_wide_one() {
    fn assert_is_small<T: Value>(value: &T) {
        assert!(
            size_of::<T>() <= 5 * value.size(),
            "it takes {} bytes, and counts for {}",
            size_of::<T>(),
            value.size()
        );
    }
    let trip = Trip { outbound: Leg::Skipped, inbound: None };
    assert_is_small(&trip.outbound);
    assert_is_small(&trip.inbound);
    assert_is_small(&trip);
}

#[test]
fn wide_records_mean_what_they_do_to_the_reference() {
    let address = |city| json!({ "name": "n", "street": "s", "city": city, "code": "c", "country": "x" });
    let parcel = |from, to| json!({ "sender": address(from), "recipient": address(to), "payer": address(from) });
    let trips = json!([
        { "outbound": { "shipped": parcel("Oslo", "Lima") }, "inbound": parcel("Pune", "Oslo") },
        { "outbound": "skipped", "inbound": parcel("Lima", "Oslo") },
        { "outbound": "skipped" },
    ]);
    assert_eq!(twins!(wide).post("/plans", json!({ "trips": trips })).status, 200);
}
