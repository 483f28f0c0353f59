//! What the runtime is told of steps and states does not depend on where they are in the program.

use becalm_node::Op;
use serde_json::json;

use crate::twins;
use crate::twins::Twins;

/// The operations of a sale, from the price to the payment.
fn sale(mut twins: Twins) -> Vec<String> {
    twins.send("PUT", "/items/pen", Some("Bearer open sesame"), br#"{"price_cents": 5, "version": 1}"#);
    twins.post("/carts/a/lines", json!({ "id": "b", "sku": "pen", "qty": 1 }));
    twins.post("/carts/a/checkouts", json!({ "id": "c", "payment_method": "card" }));
    assert_eq!(twins.emitted.calls, 1);
    let describe = |(step, op): &(_, Op)| match op {
        // The rest of a call is the address of a function, which differs between the two modules.
        Op::Call { call, retry_seconds, .. } => format!("{step} {call:?} {retry_seconds}"),
        _ => format!("{step} {op:?}"),
    };
    twins.emitted.performed.iter().map(describe).collect()
}

/// An idempotency key is made of the cluster's name, the step of the call, and the step, key and identity of the `once`.
/// All but the first are compared here, and so is the table of every stored key.
#[test]
fn a_new_state_and_request_change_no_stored_key_and_no_idempotency_key() {
    assert_eq!(sale(twins!(extended)), sale(twins!(quillmart)));
}

#[test]
fn todays_quillmart_can_take_over_the_data_of_the_first_release() {
    use becalm_emit_tests::{frozen_quillmart, quillmart};
    let [first, today] = [frozen_quillmart::GATEWAY, quillmart::GATEWAY].map(|program| program.schema);
    assert_eq!(first.fingerprint, today.fingerprint);
    assert_ne!(first.version, today.version, "calls in flight must keep their bodies");
}
