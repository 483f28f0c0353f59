//! Holds a history against the contract. There is one file for each promise, and each returns evidence.
//!
//! Carts are independent, and a cart only grows until it is sealed, so nothing here searches for an order of events:
//! every rule compares what an answer shows with what was surely known before its request was sent, or with what could
//! possibly have been stored before it was answered. Only stock spans carts; it is added up in a [`Stock`].

mod answers;
mod cart;
mod charged;
mod current;
mod expiry;
mod progress;
mod saved;
mod sealed;
mod sessions;
mod stock;

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::history::Event;
pub use cart::{CartHistory, Checkout, Payment};
pub use stock::Stock;

/// Everything that one cart's history can show to be wrong.
pub fn check(cart: &CartHistory) -> Vec<Violation> {
    let mut found = Vec::new();
    for (promise, check) in [
        (Promise::Saved, saved::check as fn(&CartHistory, &mut Findings)),
        (Promise::SealedExactly, sealed::check),
        (Promise::ChargedOnce, charged::check),
        (Promise::NeverOversold, stock::check),
        (Promise::ReadsNeverShrink, sessions::check),
        (Promise::Progress, progress::check),
        (Promise::ReadsAreCurrent, current::check),
        (Promise::AnswersAreJustified, answers::check),
        (Promise::ExpiresLateAndForGood, expiry::check),
    ] {
        check(cart, &mut Findings { promise, cart, found: &mut found });
    }
    found
}

/// The contract's six promises in order, then three names for the rest of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    Saved,
    SealedExactly,
    ChargedOnce,
    NeverOversold,
    ReadsNeverShrink,
    Progress,
    ReadsAreCurrent,
    AnswersAreJustified,
    ExpiresLateAndForGood,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    /// The cart or item, as the service knows it.
    pub subject: String,
    pub what: String,
    pub evidence: Vec<String>,
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:?}, {}: {}", self.promise, self.subject, self.what)?;
        self.evidence.iter().try_for_each(|line| write!(out, "\n    {line}"))
    }
}

struct Findings<'a> {
    promise: Promise,
    cart: &'a CartHistory<'a>,
    found: &'a mut Vec<Violation>,
}

impl Findings<'_> {
    fn add<'e>(&mut self, what: impl Into<String>, evidence: impl IntoIterator<Item = &'e Event>) {
        self.found.push(Violation {
            promise: self.promise,
            subject: format!("cart {}", self.cart.shop.cart_ids().encode(self.cart.cart.0)),
            what: what.into(),
            evidence: evidence.into_iter().map(Event::to_string).collect(),
        });
    }
}
