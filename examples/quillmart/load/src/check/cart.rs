//! One cart's history, indexed by the questions that the promises ask of it.

use std::collections::BTreeMap;

use crate::clock::{Micros, NEVER};
use crate::history::{Answer, Event, Line, Op, Order, Shown};
use crate::provider::Entry;
use crate::shop::{Cart, Shop};

/// An entry of the provider's ledger, and the checkout that its description names, if any.
pub struct Payment {
    pub checkout: Option<u32>,
    pub entry: Entry,
}

pub struct CartHistory<'a> {
    pub shop: Shop,
    pub cart: Cart,
    pub events: &'a [Event],
    pub payments: &'a [Payment],
    /// Some of the contract holds only "while nothing is failing".
    pub faults: bool,
    /// How long carts and answers live, if that is so short that a run can see them go.
    pub lifetime: Option<Micros>,
    pub checkouts: BTreeMap<u32, Checkout<'a>>,
    /// The first answer that told of a confirmed order.
    pub(super) order: Option<(&'a Order, &'a Event)>,
    pub(super) known: Known<'a>,
    /// Every line that was stored beforehand or sent, by id.
    pub(super) lines: BTreeMap<u32, Line>,
    possible: BTreeMap<Fact, Micros>,
}

/// All the attempts under one checkout id.
pub struct Checkout<'a> {
    pub id: u32,
    pub seen: Option<&'a [u32]>,
    pub first: &'a Event,
    /// When the first attempt that was not refused was sent.
    pub began: Micros,
    /// The first final answer.
    pub outcome: Option<&'a Event>,
}

impl Checkout<'_> {
    pub fn ended(&self) -> Micros {
        self.outcome.map_or(NEVER, |event| event.answered)
    }
}

impl<'a> CartHistory<'a> {
    /// `events` are in the order in which they were sent.
    pub fn new(shop: Shop, cart: Cart, events: &'a [Event], payments: &'a [Payment], faults: bool) -> Self {
        let mut lines: BTreeMap<_, _> = shop.stored_lines(cart).map(|line| (line.id, line)).collect();
        let mut possible: BTreeMap<_, _> = lines.keys().map(|&id| (Fact::Line(id), 0)).collect();
        let mut known = Known::from(events);
        known.facts.extend(lines.keys().map(|&id| (Fact::Line(id), None)));
        let mut checkouts = BTreeMap::new();
        for event in events {
            if let Op::Add(line) = event.op {
                lines.insert(line.id, line);
            }
            if let Some(fact) = Fact::written_by(event)
                && !matches!(event.answer, Answer::Refused | Answer::TooLarge | Answer::CartSealed | Answer::Expired)
            {
                possible.entry(fact).or_insert(event.sent);
            }
            if let Op::Checkout { id, ref seen, .. } = event.op {
                let new = Checkout { id, seen: seen.as_deref(), first: event, began: NEVER, outcome: None };
                let checkout = checkouts.entry(id).or_insert(new);
                if event.answer != Answer::Refused {
                    checkout.began = checkout.began.min(event.sent);
                }
                if event.answer.is_final() && event.answered < checkout.ended() {
                    checkout.outcome = Some(event);
                }
            }
        }
        let order = orders(events).min_by_key(|(_, event)| event.answered);
        CartHistory { shop, cart, events, payments, faults, lifetime: None, checkouts, order, known, lines, possible }
    }

    /// Whether any replica could have held this fact at that time.
    pub(super) fn possible_by(&self, fact: Fact, time: Micros) -> bool {
        self.possible.get(&fact).is_some_and(|&sent| sent <= time)
    }

    pub(super) fn attempts_to_write(&self, fact: Fact) -> impl Iterator<Item = &'a Event> {
        self.events.iter().filter(move |event| Fact::written_by(event) == Some(fact))
    }

    pub(super) fn views(&self) -> impl Iterator<Item = &'a Event> {
        self.events.iter().filter(|event| event.op == Op::View)
    }

    pub fn payments_of(&self, checkout: u32) -> impl Iterator<Item = &'a Entry> {
        self.payments.iter().filter(move |payment| payment.checkout == Some(checkout)).map(|payment| &payment.entry)
    }
}

pub(super) fn orders(events: &[Event]) -> impl Iterator<Item = (&Order, &Event)> {
    events.iter().filter_map(|event| match &event.answer {
        Answer::Order(order) => Some((&**order, event)),
        _ => None,
    })
}

/// A cart is a growing set of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fact {
    Line(u32),
    Removal(u32),
}

impl Fact {
    pub fn written_by(event: &Event) -> Option<Fact> {
        match event.op {
            Op::Add(line) => Some(Fact::Line(line.id)),
            Op::Remove { line } => Some(Fact::Removal(line)),
            _ => None,
        }
    }

    pub fn shown_by(event: &Event) -> impl Iterator<Item = Fact> {
        let facts = |it: &Shown| [Some(Fact::Line(it.line.id)), it.removed.then_some(Fact::Removal(it.line.id))];
        event.answer.lines().unwrap_or_default().iter().flat_map(facts).flatten()
    }

    /// A removal whose line is absent is neither shown nor missing.
    pub fn is_missing_from(self, lines: &[Shown]) -> bool {
        let find = |id| lines.binary_search_by_key(&id, |shown| shown.line.id).ok().map(|place| lines[place]);
        match self {
            Fact::Line(id) => find(id).is_none(),
            Fact::Removal(id) => find(id).is_some_and(|shown| !shown.removed),
        }
    }
}

/// What some clients had acknowledged or were shown, each with the first answer that did so.
pub(super) struct Known<'a> {
    /// `None` for a line that was stored before the run.
    pub facts: BTreeMap<Fact, Option<&'a Event>>,
    pub seal: Option<&'a Event>,
}

impl<'a> Known<'a> {
    pub fn from(events: impl IntoIterator<Item = &'a Event>) -> Known<'a> {
        let mut known = Known { facts: BTreeMap::new(), seal: None };
        for event in events {
            let keep_earlier = |source: &mut Option<&'a Event>| {
                if source.is_none_or(|earlier| event.answered < earlier.answered) {
                    *source = Some(event);
                }
            };
            let acknowledged = Fact::written_by(event).filter(|_| event.answer == Answer::Saved);
            for fact in Fact::shown_by(event).chain(acknowledged) {
                keep_earlier(known.facts.entry(fact).or_default());
            }
            if matches!(event.answer, Answer::Order(_) | Answer::CartSealed) {
                keep_earlier(&mut known.seal);
            }
        }
        known
    }

    pub fn before(&self, fact: Fact, time: Micros) -> bool {
        self.facts.get(&fact).is_some_and(|source| source.map_or(0, |event| event.answered) < time)
    }

    /// Something that was known before `time` and that the answer lacks, with the answer that made it known.
    pub fn lacking_in(&self, answer: &Answer, time: Micros) -> Option<(String, Option<&'a Event>)> {
        let lines = answer.lines()?;
        if matches!(answer, Answer::Open(_)) && self.seal.is_some_and(|event| event.answered < time) {
            return Some(("the seal".into(), self.seal));
        }
        let mut facts = self.facts.iter();
        let (fact, source) = facts.find(|(fact, _)| fact.is_missing_from(lines) && self.before(**fact, time))?;
        Some((format!("{fact:?}"), *source))
    }
}
