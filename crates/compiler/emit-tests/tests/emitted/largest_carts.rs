//! Quillmart's routes on the most that a cart can hold: its limit, once for each replica.
//!
//! Each line and each removal adds a cost of its own, so the dearest cart is one of the extremes here.

use serde_json::{Value as Json, json};

use crate::twins;
use crate::twins::Twins;

const LIMIT: usize = 1024;
/// A body of 64 KiB has room for about this many of the longest ids.
const MOST_SEEN: usize = 960;

/// The longest id, a different one for each number.
fn id(number: usize) -> String {
    format!("{number:064}")
}

struct Cart {
    twins: Twins,
    path: String,
    lines: usize,
}

/// Runs `test` with three replicas and with five, on an empty cart and the number of facts that it can hold.
fn at_the_bound(test: impl Fn(Cart, usize)) {
    for (mut twins, replicas) in [(twins!(quillmart), 3), (twins!(five_replicas), 5)] {
        // The provider's response is the largest that a server accepts, and nearly all of it goes into the order.
        let response = |id: &str| format!(r#"{{"id":"{id}","status":"succeeded"}}"#);
        twins.emitted.response = response(&"i".repeat((256 << 10) - response("").len())).into_bytes();
        twins.reference.response = twins.emitted.response.clone();
        twins.keep_seals();
        test(Cart { twins, path: format!("/carts/{}", id(0)), lines: 0 }, replicas * LIMIT);
    }
}

impl Cart {
    #[track_caller]
    fn send(&mut self, method: &str, target: &str, body: Json) -> Json {
        let passage = self.twins.send(method, target, Some("Bearer open sesame"), body.to_string().as_bytes());
        assert_eq!(passage.status, 200, "{method} {target} with {} lines", self.lines);
        passage.body
    }

    fn add_unpriced(&mut self, line: usize, sku: usize) {
        self.send("POST", &format!("{}/lines", self.path), json!({ "id": id(line), "sku": id(sku), "qty": 999 }));
        self.lines += 1;
    }

    fn add(&mut self, line: usize, sku: usize) {
        self.send("PUT", &format!("/items/{}", id(sku)), json!({ "price_cents": 1_000_000_000, "version": 0 }));
        self.add_unpriced(line, sku);
    }

    fn remove(&mut self, line: usize) {
        self.send("DELETE", &format!("{}/lines/{}", self.path, id(line)), json!({}));
    }

    fn view(&mut self, state: &str) -> Json {
        let view = self.send("GET", &self.path.clone(), json!({}));
        assert_eq!((&view["state"], view["lines"].as_array().unwrap().len()), (&json!(state), self.lines));
        view
    }

    fn check_out(&mut self, seen: Option<usize>) -> Json {
        let seen = seen.map(|count| Vec::from_iter((0..count).map(id)));
        let body = json!({ "id": id(0), "payment_method": "\"".repeat(255), "seen": seen });
        self.send("POST", &format!("{}/checkouts", self.path), body)
    }

    fn is_bought_and_read(&mut self, seen: Option<usize>) {
        self.view("open");
        let order = self.check_out(seen);
        assert_eq!(order["status"], "confirmed");
        assert!(self.view("sealed")["order"] == order);
    }

    fn is_rejected_and_read(&mut self, seen: Option<usize>, reason: &str) {
        assert_eq!(self.check_out(seen)["reason"], reason);
        self.view("open");
    }
}

#[test]
fn with_another_item_on_every_line() {
    at_the_bound(|mut cart, facts| {
        (0..facts).for_each(|line| cart.add(line, line));
        cart.is_rejected_and_read(Some(MOST_SEEN), "cart_changed");
        cart.is_bought_and_read(None);
    });
}

#[test]
fn with_a_removal_for_nearly_every_line() {
    at_the_bound(|mut cart, facts| {
        (0..=facts / 2).for_each(|line| cart.add(line, line));
        (2..=facts / 2).for_each(|line| cart.remove(line));
        cart.is_bought_and_read(Some(2));
    });
}

#[test]
fn with_as_many_lines_as_can_be_named_and_the_others_removed_at_once() {
    at_the_bound(|mut cart, facts| {
        (0..facts - 1).for_each(|line| cart.add(line.min(MOST_SEEN), line));
        cart.remove(MOST_SEEN);
        cart.is_bought_and_read(Some(MOST_SEEN));
    });
}

#[test]
fn with_one_line_and_removals_that_match_none() {
    at_the_bound(|mut cart, facts| {
        cart.add(0, 0);
        (1..facts).for_each(|line| cart.remove(line));
        cart.is_bought_and_read(None);
    });
}

#[test]
fn with_no_item_that_has_a_price() {
    at_the_bound(|mut cart, facts| {
        (0..facts).for_each(|line| cart.add_unpriced(line, line));
        cart.is_rejected_and_read(None, "out_of_stock");
    });
}
