//! The rest of the contract: answers are well formed, a checkout's answer is final, and each "no" has its reason.
//!
//! `contended` is not judged here. A history cannot show who held what, so the workload limits how often it is said.

use std::collections::BTreeSet;

use super::cart::Fact;
use super::{CartHistory, Checkout, Findings};
use crate::clock::NEVER;
use crate::history::{Answer, Op, Reason};
use crate::provider::Decision;
use crate::shop::{CART_ROOM, Item};

pub(super) fn check(cart: &CartHistory, findings: &mut Findings) {
    for event in cart.events {
        match (&event.op, &event.answer) {
            (_, Answer::Malformed(_)) => findings.add("the contract has no such answer", [event]),
            (_, Answer::TooLarge) if line_ids(cart).len() <= CART_ROOM as usize => {
                findings.add("the cart is said to be full", [event]);
            }
            (Op::Checkout { id, .. }, answer) if answer.is_final() && *answer != Answer::Expired => {
                if let Some(first) = cart.checkouts[id]
                    .outcome
                    .filter(|first| first.answer != *answer && first.answer != Answer::Expired)
                {
                    findings.add("a checkout's final answer changed", [first, event]);
                }
            }
            _ => {}
        }
    }
    for checkout in cart.checkouts.values() {
        if checkout.began == NEVER && cart.payments_of(checkout.id).next().is_some() {
            findings.add("every attempt was refused, yet the provider was called", [checkout.first]);
        }
        let Some(outcome) = checkout.outcome else { continue };
        let confirmed = cart.order.filter(|(order, _)| order.checkout == checkout.id);
        match (&outcome.answer, confirmed) {
            (Answer::Rejected { .. } | Answer::CartSealed, Some((_, order))) => {
                findings.add("a checkout was both turned down and confirmed", [outcome, order]);
            }
            (Answer::Rejected { reason, items }, None) if !may_reject(cart, checkout, *reason, items) => {
                let writes = cart.events.iter().filter(|event| Fact::written_by(event).is_some());
                findings.add(format!("{reason:?} cannot have been true"), writes.chain([outcome]));
            }
            _ => {}
        }
    }
}

fn line_ids(cart: &CartHistory) -> BTreeSet<u32> {
    let written = cart.events.iter().filter_map(Fact::written_by).map(|(Fact::Line(id) | Fact::Removal(id))| id);
    cart.lines.keys().copied().chain(written).collect()
}

/// The checkout saw everything known before it began, and nothing sent after it ended; of the rest, any part.
fn may_reject(cart: &CartHistory, checkout: &Checkout, reason: Reason, items: &[Item]) -> bool {
    let surely = |fact| cart.known.before(fact, checkout.began);
    let possibly = |fact| cart.possible_by(fact, checkout.ended());
    let may_be_wanted = |id| possibly(Fact::Line(id)) && !surely(Fact::Removal(id));
    let may_be_unwanted = |id| !surely(Fact::Line(id)) || possibly(Fact::Removal(id));
    let mut payments = cart.payments_of(checkout.id);
    match reason {
        Reason::EmptyCart => cart.lines.keys().all(|&id| may_be_unwanted(id)),
        Reason::CartChanged => checkout.seen.is_some_and(|seen| {
            seen.iter().any(|&id| may_be_unwanted(id))
                || cart.lines.keys().any(|&id| may_be_wanted(id) && !seen.contains(&id))
        }),
        // Only a hot item can run out. Whether it had is judged with the stock.
        Reason::OutOfStock => {
            let in_cart = |item| cart.lines.values().any(|line| line.item == item && may_be_wanted(line.id));
            !items.is_empty() && items.iter().all(|&item| cart.shop.is_hot(item) && in_cart(item))
        }
        Reason::PaymentDeclined => {
            payments.any(|entry| matches!(entry.decision, Decision::Declined | Decision::Refused))
        }
        Reason::Unavailable => payments.next().is_none(),
        Reason::Contended => true,
    }
}
