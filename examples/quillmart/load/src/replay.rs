//! Sends the first writes of a finished run again. Each must get the answer that it got then, and change nothing.
//!
//! If the run had a `--lifetime`, wait until all has expired: then whatever concerns a cart must get 410.

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::batch::{Client, in_parallel};
use crate::clock::{Clock, Micros, SECOND};
use crate::history::{Answer, Event, Op, Part};
use crate::shop::Cart;
use crate::spill::Parts;
use crate::summary::Summary;
use crate::target::{Share, Target};
use crate::wire::Wire;

const MOST_EXAMPLES: usize = 5;

#[derive(clap::Parser)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    pub target: Target,
    /// What the run was given as `--history`. Nothing else may have been sent since.
    #[arg(long, value_name = "DIR")]
    pub history: PathBuf,
    /// What the run was given as `--summary`.
    #[arg(long, value_name = "FILE")]
    pub summary: PathBuf,
    /// Replay the carts that were first visited this early in the run.
    #[arg(long, default_value_t = 10, value_name = "SECONDS")]
    pub first: u64,
}

#[derive(Default, Serialize)]
pub struct Findings {
    pub writes: usize,
    pub checkouts: usize,
    pub carts: usize,
    pub items: usize,
    pub differences: usize,
    pub examples: Vec<String>,
}

pub fn replay(options: &Options) -> Result<Findings> {
    let Summary { plan, generators, .. } = Summary::read(&options.summary)?;
    let (target, tag) = (&options.target, Wire::tag_of(plan.started_unix, generators[0]));
    let wire = Wire { shop: plan.shop, admin_token: target.admin_token.clone(), tag };
    let (gateways, http2) = (target.gateways()?, target.http2.is_some());
    let client = Client { gateways, http2, wire, clock: Clock::start(), window: 256, patience: 60 * SECOND };
    let mut events = early_events(&Parts::open(&options.history)?, options.first * SECOND, target.threads())?;
    if plan.lifetime.is_some() {
        events.chunk_by_mut(|a, b| a.cart == b.cart).for_each(expect_expiry);
    }
    let (carts, writes): (Vec<_>, Vec<_>) = events.into_iter().partition(|event| event.op.is_read());

    let mut items = Vec::new();
    client.require((0..plan.shop.items).map(|item| (Cart(0), Op::ReadItem(item))), |event| {
        items.extend(event.answer.is_final().then(|| event.clone()));
        Ok(())
    })?;
    let checkouts = writes.iter().filter(|event| event.op.is_checkout()).count();
    let mut findings =
        Findings { writes: writes.len(), checkouts, carts: carts.len(), items: items.len(), ..Findings::default() };
    repeat(&client, &writes, &mut findings)?;
    // The contract makes `available` exact only after this long.
    client.clock.sleep_until(client.clock.now() + 5 * SECOND);
    repeat(&client, &carts, &mut findings)?;
    repeat(&client, &items, &mut findings)?;
    Ok(findings)
}

/// Makes 410 the answer of each of a cart's events. A cart that was only read does not exist, and so never expires.
fn expect_expiry(events: &mut [Event]) {
    let is_write = |event: &Event| matches!(event.op, Op::Add(_) | Op::Remove { .. } | Op::Checkout { .. });
    let exists = events.iter().any(is_write);
    let expired = events.iter_mut().filter(|event| is_write(event) || exists && event.op == Op::View);
    expired.for_each(|event| event.answer = Answer::Expired);
}

/// Returns the writes that got a final answer, and the last read, of each cart that was visited before `until`.
fn early_events(parts: &Parts, until: Micros, threads: u32) -> Result<Vec<Event>> {
    let wanted = |event: &&Event| event.answer.is_final() && (!event.op.is_read() || event.part == Part::FinalRead);
    let found = in_parallel(0..threads, |index| {
        let mut found = Vec::new();
        for part in (Share { index, count: threads }).of(0..parts.count as u64) {
            let events = parts.read(part as usize)?;
            let carts = events.chunk_by(|a, b| a.cart == b.cart).filter(|events| events[0].sent < until);
            found.extend(carts.flatten().filter(wanted).cloned());
        }
        Ok(found)
    })?;
    Ok(found.concat())
}

fn repeat(client: &Client, events: &[Event], findings: &mut Findings) -> Result<()> {
    let mut originals: HashMap<(Cart, String), &Answer> = HashMap::new();
    let name = |event: &Event| (event.cart, format!("{:?}", event.op));
    for event in events {
        originals.entry(name(event)).or_insert(&event.answer);
    }
    client.require(events.iter().map(|event| (event.cart, event.op.clone())), |event| {
        let original = *originals.get(&name(event)).context("an answer to what was not sent")?;
        if event.answer.is_final() && event.answer != *original {
            findings.differences += 1;
            findings.examples.push(format!("{:?}: {event}, and at first {original:?}", event.cart));
            findings.examples.truncate(MOST_EXAMPLES);
        }
        Ok(())
    })
}
