//! Nothing expires early, and what has expired never comes back.

use super::cart::Fact;
use super::{CartHistory, Findings};
use crate::clock::Micros;
use crate::history::{Answer, Event, Op};

pub(super) fn check(cart: &CartHistory, findings: &mut Findings) {
    for expired in cart.events.iter().filter(|event| event.answer == Answer::Expired) {
        let has_outlived = |since: Micros| cart.lifetime.is_some_and(|it| since.saturating_add(it) <= expired.answered);
        let may_be_the_answer = began(cart, expired).is_some_and(has_outlived);
        // A cart that was stored before the run, and has not changed since, may be of any age.
        let may_be_the_cart = last_change(cart).map_or(cart.lifetime.is_some(), has_outlived);
        if !may_be_the_answer && !may_be_the_cart {
            findings.add("it expired early", cart.events.iter().filter(|it| !it.op.is_read()).chain([expired]));
        }
        let must_follow = |later: &Event| match began(cart, later) {
            _ if may_be_the_answer => later.op == expired.op,
            Some(began) => began > expired.answered,
            None => later.op == Op::View || Fact::written_by(later).is_some(),
        };
        let mut later = cart.events.iter().filter(|it| it.sent > expired.answered && it.answer.is_final());
        if let Some(revived) = later.find(|it| it.answer != Answer::Expired && must_follow(it)) {
            findings.add("it came back after it had expired", [expired, revived]);
        }
    }
}

/// When the checkout began at which this is an attempt, if it is one.
fn began(cart: &CartHistory, event: &Event) -> Option<Micros> {
    if let Op::Checkout { id, .. } = event.op { Some(cart.checkouts[&id].began) } else { None }
}

/// The earliest time at which the cart can have become what it is known to have been, unless that was before the run.
fn last_change(cart: &CartHistory) -> Option<Micros> {
    let first_sent = |fact| cart.attempts_to_write(fact).map(|event| event.sent).min();
    let sealed = cart.order.and_then(|(order, _)| cart.checkouts.get(&order.checkout)).map(|checkout| checkout.began);
    let is_write = |event: &&Event| event.op.is_checkout() || Fact::written_by(event).is_some();
    let first_write = cart.events.iter().find(is_write).map_or(Micros::MAX, |event| event.sent);
    let created = cart.shop.stored_lines(cart.cart).next().is_none().then_some(first_write);
    cart.known.facts.keys().filter_map(|&fact| first_sent(fact)).chain(sealed).chain(created).max()
}
