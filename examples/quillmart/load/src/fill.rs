//! Stores the shop's items and carts, through the same routes as any client.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};

use crate::batch::{Client, in_parallel};
use crate::clock::{Clock, SECOND, seconds};
use crate::history::{Answer, Op};
use crate::http::allow_many_connections;
use crate::notebook::Notebook;
use crate::shop::{AMPLE_STOCK, Cart, Item, Shop};
use crate::target::{Share, Target};
use crate::wire::Wire;

#[derive(clap::Parser)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    pub target: Target,
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    pub carts: u64,
    /// [default: one for every 20 carts]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..1 << 31))]
    pub items: Option<u32>,
    /// Shops with different seeds share no cart and no item.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Requests in flight, over all threads. [default: 2048, or 8192 over HTTP/2]
    #[arg(long)]
    pub window: Option<usize>,
}

pub fn fill(options: &Options) -> Result<()> {
    let (target, files) = (&options.target, allow_many_connections());
    let items = options.items.unwrap_or(options.carts.div_ceil(20) as u32);
    let shop = Shop { seed: options.seed, carts: options.carts, items };
    let window = match target.http2 {
        Some(_) => options.window.unwrap_or(8192),
        None => options.window.unwrap_or(2048).min(files / 2),
    };
    let client = Client {
        gateways: target.gateways()?,
        http2: target.http2.is_some(),
        wire: Wire { shop, admin_token: target.admin_token.clone(), tag: 0 },
        clock: Clock::start(),
        window: window.div_ceil(target.threads() as usize),
        patience: 60 * SECOND,
    };
    let notebook = Notebook { gateways: &client.gateways, seed: shop.seed, patience: client.patience };
    if let Some(filled) = notebook.shop()? {
        ensure!(filled == shop, "seed {} is already filled with other sizes; choose another --seed", shop.seed);
        eprintln!("already filled");
        return Ok(());
    }
    let share = |thread: Share| target.generator.split(thread.index, thread.count);
    // Items go to few nodes, and a closed loop piles its whole window on the slowest of them.
    let item_threads = target.threads().div_ceil(4);
    let gentle = Client { window: window.div_ceil(12 * item_threads as usize), ..client.clone() };
    let items = |thread| share(thread).of(0..items.into()).flat_map(|item| item_writes(item as Item, AMPLE_STOCK));
    let carts = |thread| {
        client.own_carts(target.generator, thread, 0..shop.carts, Cart).flat_map(move |cart| cart_writes(shop, cart))
    };
    // The two keep different nodes busy.
    in_parallel([true, false], |of_items| match of_items {
        true => store(&gentle, item_threads, items),
        false => store(&client, target.threads(), carts),
    })?;
    notebook.note_filled(shop, target.generator)
}

pub(crate) fn item_writes(item: Item, qty: u32) -> [(Cart, Op); 2] {
    [(Cart(0), Op::SetPrice(item)), (Cart(0), Op::Restock { item, id: 0, qty })]
}

pub(crate) fn cart_writes(shop: Shop, cart: Cart) -> impl Iterator<Item = (Cart, Op)> {
    shop.stored_lines(cart).map(move |line| (cart, Op::Add(line)))
}

/// The writes of many carts in turn. A whole window of writes to one big cart would queue for it, in a service that locks.
pub(crate) fn interleaved_writes(
    shop: Shop,
    mut carts: impl Iterator<Item = Cart>,
) -> impl Iterator<Item = (Cart, Op)> {
    const AT_ONCE: usize = 256;
    let mut begun = VecDeque::new();
    std::iter::from_fn(move || {
        loop {
            begun.extend(carts.by_ref().take(AT_ONCE - begun.len()).map(|cart| cart_writes(shop, cart)));
            let mut writes = begun.pop_front()?;
            if let Some(write) = writes.next() {
                begun.push_back(writes);
                return Some(write);
            }
        }
    })
}

/// Sends each thread's share of some writes, all of which must be acknowledged.
pub(crate) fn store<W>(client: &Client, threads: u32, writes: impl Fn(Share) -> W + Sync) -> Result<()>
where
    W: Iterator<Item = (Cart, Op)>,
{
    const REPORT_EVERY: u64 = 1_000_000;
    let (saved, started) = (AtomicU64::new(0), client.clock.now());
    let report = |count: u64| {
        let elapsed = seconds(client.clock.now() - started);
        eprintln!("stored {count} writes in {elapsed:.1} s, {:.0}/s", count as f64 / elapsed);
    };
    in_parallel(0..threads, |index| {
        client.require(writes(Share { index, count: threads }), |event| {
            if event.answer.is_final() {
                ensure!(event.answer == Answer::Saved, "a write was not saved: {event}");
                let count = saved.fetch_add(1, Relaxed) + 1;
                if count.is_multiple_of(REPORT_EVERY) {
                    report(count);
                }
            }
            Ok(())
        })
    })?;
    report(saved.into_inner());
    Ok(())
}
