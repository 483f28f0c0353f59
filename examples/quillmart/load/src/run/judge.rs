//! Reads the history back one part at a time, and tallies each cart beside the provider's entries for it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::Result;

use crate::batch::in_parallel;
use crate::check::{CartHistory, Payment, Promise, Violation};
use crate::clock::SECOND;
use crate::http;
use crate::provider::{Decision, Entry, PAGES};
use crate::shop::Cart;
use crate::spill::Parts;
use crate::summary::{Conditions, Tally};
use crate::target::cores;
use crate::wire::Wire;

pub fn judge(parts: &Parts, providers: &[SocketAddr], wire: &Wire, conditions: &Conditions) -> Result<Tally> {
    let mut whole = Tally::default();
    let payments = payments(parts, providers, wire, &mut whole)?;
    let next_part = AtomicUsize::new(0);
    let tallies = in_parallel(0..cores().min(16), |_| {
        let mut tally = Tally::default();
        while let Some(part) = Some(next_part.fetch_add(1, Relaxed)).filter(|&part| part < parts.count) {
            let (events, payments) = (parts.read(part)?, &payments[part]);
            for events in events.chunk_by(|a, b| a.cart == b.cart) {
                let cart = events[0].cart;
                let payments = payments.get(&cart).map_or(&[][..], Vec::as_slice);
                let faults = events.iter().any(|event| !conditions.faults_at(event.sent).is_empty());
                let mut history = CartHistory::new(wire.shop, cart, events, payments, faults);
                history.lifetime = conditions.lifetime;
                tally.note_cart(&history, conditions);
            }
            let unvisited =
                payments.iter().filter(|(cart, _)| events.binary_search_by_key(*cart, |it| it.cart).is_err());
            unvisited.flat_map(|(_, payments)| payments).for_each(|payment| note_stray(&payment.entry, &mut tally));
        }
        Ok(tally)
    })?;
    tallies.into_iter().for_each(|tally| whole.absorb(tally));
    Ok(whole)
}

/// This generator's entries of every ledger, by part and cart.
fn payments(
    parts: &Parts,
    providers: &[SocketAddr],
    wire: &Wire,
    tally: &mut Tally,
) -> Result<Vec<HashMap<Cart, Vec<Payment>>>> {
    let mut payments: Vec<HashMap<Cart, Vec<Payment>>> = (0..parts.count).map(|_| HashMap::new()).collect();
    for (&provider, page) in providers.iter().flat_map(|provider| (0..PAGES).map(move |page| (provider, page))) {
        let body = http::call(provider, "GET", &format!("/ledger/{:08x}/{page}", wire.tag), "", 60 * SECOND)?;
        for entry in serde_json::from_slice::<Vec<Entry>>(&body)? {
            let (cart, checkout) = entry.description.split_once('/').unwrap_or_default();
            match wire.shop.cart_ids().decode(cart).map(Cart) {
                Some(cart) => {
                    let payment = Payment { checkout: wire.checkout_id(cart, checkout), entry };
                    payments[parts.of(cart)].entry(cart).or_default().push(payment);
                }
                None => note_stray(&entry, tally),
            }
        }
    }
    Ok(payments)
}

fn note_stray(entry: &Entry, tally: &mut Tally) {
    if matches!(entry.decision, Decision::Charged(_)) {
        tally.note_violation(Violation {
            promise: Promise::ChargedOnce,
            subject: entry.description.to_string(),
            what: "a charge for a cart that nobody visited".into(),
            evidence: vec![format!("{entry:?}")],
        });
    }
}
