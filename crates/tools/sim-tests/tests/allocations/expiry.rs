//! What expiry adds to the messages, bytes and allocations of Quillmart's requests.

use becalm_node::{Lifetime, Program, Schema};
use becalm_sim::Emitted;

use crate::ALLOCATIONS;
use crate::shop::{self, Shop};

#[derive(Clone, Copy)]
struct Traffic {
    carts: usize,
    adds: usize,
    views: usize,
    checkouts: usize,
}

/// The standard traffic's requests for each new cart; and those if every visit makes one.
const STANDARD: Traffic = Traffic { carts: 2000, adds: 6, views: 10, checkouts: 1000 };
const ALL_NEW: Traffic = Traffic { carts: 3000, adds: 4, views: 6, checkouts: 900 };

/// Quillmart with this for each of its lifetimes, or with none.
fn quillmart(seconds: Option<fn(&[String]) -> u64>) -> Emitted<'static> {
    let emitted = Box::leak(Box::new(becalm_sim_tests::quillmart())).emitted();
    let lifetimes =
        emitted.gateway.schema.lifetimes.iter().filter_map(|it| Some(Lifetime { seconds: seconds?, ..*it }));
    let schema =
        &*Box::leak(Box::new(Schema { lifetimes: Vec::from_iter(lifetimes).leak(), ..*emitted.gateway.schema }));
    let copy = |it: &Program| &*Box::leak(Box::new(Program { schema, ..*it }));
    Emitted { gateway: copy(emitted.gateway), roles: Vec::from_iter(emitted.roles.iter().map(|it| copy(it))).leak() }
}

/// The messages, bytes sent, bytes logged and allocations of the traffic and the next 40 s; and how many keys went.
fn costs(
    seconds: Option<fn(&[String]) -> u64>,
    Traffic { carts, adds, views, checkouts }: Traffic,
) -> ([usize; 4], u64) {
    let mut shop = Shop::open(quillmart(seconds));
    let before = ALLOCATIONS.get();
    (0..adds).for_each(|line| shop.serve(&Vec::from_iter((0..carts).map(|cart| shop::add(cart, line)))));
    (0..views).for_each(|_| shop.serve(&Vec::from_iter((0..carts).map(shop::view))));
    shop.serve(&Vec::from_iter((0..checkouts).map(shop::checkout)));
    shop.idle(40);
    let counts = [shop.total("messages_sent") as usize, shop.bytes_sent, shop.bytes_logged, ALLOCATIONS.get() - before];
    (counts, shop.total("expired_keys"))
}

/// What an idle cluster with no lifetimes costs is left out of the whole.
#[track_caller]
fn assert_adds_at_most(percent: f64, seconds: fn(&[String]) -> u64, traffic: Traffic) -> u64 {
    let ((idle, _), (without, _)) = (costs(None, Traffic { carts: 0, checkouts: 0, ..traffic }), costs(None, traffic));
    let (with, expired) = costs(Some(seconds), traffic);
    let added = [0, 1, 2, 3].map(|at| 100.0 * (with[at] - idle[at]) as f64 / (without[at] - idle[at]) as f64 - 100.0);
    println!("{added:.1?} of {percent}");
    assert!(added.iter().all(|&it| it < percent), "{added:.1?}");
    expired
}

#[test]
fn expiry_adds_under_two_percent_while_nothing_is_due() {
    assert_eq!(assert_adds_at_most(2.0, |_| 30 * 86_400, STANDARD), 0);
}

#[test]
fn expiry_adds_under_a_tenth_to_the_standard_traffic_when_every_key_goes() {
    assert!(assert_adds_at_most(10.0, |_| 16, STANDARD) >= STANDARD.carts as u64);
}

#[test]
fn expiry_adds_under_18_percent_when_every_visit_makes_a_key_that_goes() {
    assert!(assert_adds_at_most(18.0, |_| 16, ALL_NEW) >= ALL_NEW.carts as u64);
}
