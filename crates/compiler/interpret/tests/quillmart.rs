//! A schedule that no test of the running shop is likely to come upon, and under which its contract must still hold.

mod support;

use becalm_interpret::{Action, Context, Next, Resumed};
use support::{Machine, TOKEN, load};

/// `out_of_stock` says that all of its items were out at one moment, and a `take` asks each at a different one.
#[test]
fn out_of_stock_does_not_name_two_items_that_were_never_out_together() {
    let program = load(include_str!("../../../../examples/quillmart/quillmart.calm")).program;
    let given = [("admin_token", TOKEN), ("payments_url", "http://pay.test"), ("payments_key", "k")];
    let settings = becalm_interpret::settings(program, &given.map(|(name, text)| (name.into(), text.into())));
    let context = Context { program, settings: settings.unwrap().leak() };
    let mut shop = Machine::new(context);
    for request in [
        r#"PUT /items/ink {"price_cents": 1, "version": 0}"#,
        r#"PUT /items/pen {"price_cents": 1, "version": 0}"#,
        r#"POST /items/pen/restocks {"id": "r", "qty": 1}"#,
        r#"POST /carts/slow/lines {"id": "a", "sku": "ink", "qty": 1}"#,
        r#"POST /carts/slow/lines {"id": "b", "sku": "pen", "qty": 1}"#,
        r#"POST /carts/quick/lines {"id": "a", "sku": "pen", "qty": 1}"#,
    ] {
        assert_eq!(shop.ask(request), "200 {}");
    }

    // The slow checkout finds no ink.
    let slow = shop.start(r#"POST /carts/slow/checkouts {"id": "c", "payment_method": "m"}"#).unwrap();
    while !matches!(shop.events[slow].next(), Next::Action { action: Action::Take { .. }, .. }) {
        assert!(shop.step(slow));
    }
    assert!(shop.step(slow));

    // Ink comes in, and only then is the last pen sold.
    let restock = shop.start(r#"POST /items/ink/restocks {"id": "r", "qty": 1}"#).unwrap();
    let quick = shop.start(r#"POST /carts/quick/checkouts {"id": "c", "payment_method": "m"}"#).unwrap();
    while shop.step(restock) || shop.step(quick) {}
    let Next::Action { action: Action::Call(call), .. } = shop.events[quick].next() else { panic!("no call") };
    let paid = call.outcome(context, 200, br#"{"id": "pi_1", "status": "succeeded"}"#).unwrap();
    assert_eq!(shop.events[quick].resume(paid), Resumed::Moved);
    while shop.step(quick) || shop.world.work_in_background(&mut support::InOrder) {}

    shop.settle();
    assert_eq!(shop.answer(slow), r#"200 {"id":"c","reason":"out_of_stock","skus":["pen"],"status":"rejected"}"#);
}
