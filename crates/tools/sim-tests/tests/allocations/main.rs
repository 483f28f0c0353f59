//! Pins how often each of Quillmart's requests allocates, summed over all nodes. The count does not depend on the machine.

mod expiry;
mod shop;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use shop::{Ask, Shop};

const CARTS: usize = 640;

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

thread_local! {
    static ALLOCATIONS: Cell<usize> = const { Cell::new(0) };
}

// SAFETY: every call is passed on to the system's allocator. The provided `realloc` calls these two, and so counts once.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

fn allocations_for_each(shop: &mut Shop, asks: impl Iterator<Item = Ask>) -> f64 {
    let asks = Vec::from_iter(asks);
    let before = ALLOCATIONS.get();
    shop.serve(&asks);
    (ALLOCATIONS.get() - before) as f64 / asks.len() as f64
}

/// If a change lowers a count, lower its limit too.
#[test]
fn requests_allocate_no_more_often_than_they_did() {
    let mut shop = Shop::open(becalm_sim_tests::quillmart().emitted());
    let adds = (0..3).flat_map(|line| (0..CARTS).map(move |cart| shop::add(cart, line)));
    let counts = [
        ("an add", allocations_for_each(&mut shop, adds), 12.0),
        ("a view", allocations_for_each(&mut shop, (0..CARTS).map(shop::view)), 8.0),
        ("a checkout", allocations_for_each(&mut shop, (0..CARTS).map(shop::checkout)), 253.0),
    ];
    println!("{counts:.1?}");
    assert!(counts.iter().all(|(_, count, limit)| count <= limit), "each count, and its limit: {counts:.1?}");
}

#[test]
fn a_checkout_sends_and_logs_no_more_bytes_than_it_did() {
    let mut shop = Shop::open(becalm_sim_tests::quillmart().emitted());
    shop.serve(&Vec::from_iter((0..3).flat_map(|line| (0..CARTS).map(move |cart| shop::add(cart, line)))));
    (shop.bytes_sent, shop.bytes_logged) = (0, 0);
    shop.serve(&Vec::from_iter((0..CARTS).map(shop::checkout)));
    let (sent, logged) = (shop.bytes_sent / CARTS, shop.bytes_logged / CARTS);
    println!("{sent} bytes sent, and {logged} logged");
    assert!(sent <= 5900 && logged <= 5680, "{sent} bytes sent, and {logged} logged");
}
