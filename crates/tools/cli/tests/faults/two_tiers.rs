//! Faults of the layout that a new cluster has by default: carts on their own nodes, and checkouts with stock on others.

use crate::{RACING, Shop, provider};

pub const SECOND_TIER: &str = "--nodes=checkout+stock=3";

fn check(seconds: u32, faults: &str) {
    let provider = provider();
    let shop = Shop::placed(&provider.url(), &[SECOND_TIER]);
    shop.fill("--carts 5000");
    shop.run(&provider, seconds, &format!("{RACING} --adds-go-on --faults {faults}"));
}

#[test]
fn a_node_of_each_tier_is_killed_and_another_is_paused() {
    check(14, "kill:cart.0/checkout.0@2+2,pause:cart.1/checkout.1@8+3");
}

#[test]
fn adds_go_on_with_the_whole_second_tier_down() {
    check(12, "kill:checkout@3+6");
}
