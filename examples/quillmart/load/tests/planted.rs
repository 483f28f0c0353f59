//! The checker on histories written by hand: it must catch each planted fault, and pass each awkward but legal case.
//!
//! Times are in milliseconds. Line `n` is one unit of item `n`; line `HOT` is of the hot item.

use std::ops::Range;

use quillmart_load::check::Promise::{self, *};
use quillmart_load::check::{CartHistory, Payment, Stock, check};
use quillmart_load::history::Answer::{self, CartSealed, Refused, TooLarge, Unknown};
use quillmart_load::history::{Event, Line, Op, Order, Outcome, Part, Reason, Shown};
use quillmart_load::provider::{Decision, Entry};
use quillmart_load::shop::{Cart, Contents, Shop};

const SHOP: Shop = Shop { seed: 1, carts: 10, items: 10 };
const HOT: u32 = 11;
const OK: Answer = Answer::Saved;

#[derive(Default)]
struct Story {
    events: Vec<Event>,
    payments: Vec<Payment>,
    faults: bool,
    lifetime: Option<u64>,
}

fn story() -> Story {
    Story::default()
}

fn line(id: u32) -> Line {
    Line { id, item: id, qty: 1 }
}

/// A negative id is a removed line.
fn shown(ids: &[i32]) -> Vec<Shown> {
    let one = |&id: &i32| {
        let line = line(id.unsigned_abs());
        Shown { line, removed: id < 0, price: (id > 0).then(|| SHOP.price(line.item)) }
    };
    ids.iter().map(one).collect()
}

fn open(ids: &[i32]) -> Answer {
    Answer::Open(shown(ids))
}

fn total(ids: &[i32]) -> u64 {
    shown(ids).iter().filter_map(|it| it.price).map(u64::from).sum()
}

fn order(checkout: u32, ids: &[i32]) -> Answer {
    let charge = Decision::charge_id(checkout.into());
    Answer::Order(Box::new(Order { checkout, lines: shown(ids), total: total(ids), charge }))
}

fn rejected(reason: Reason) -> Answer {
    Answer::Rejected { reason, items: if reason == Reason::OutOfStock { vec![HOT] } else { Vec::new() } }
}

impl Story {
    fn sent(mut self, during: Range<u64>, op: Op, answer: Answer) -> Story {
        let (cart, sent, answered) = (Cart::first(Contents::Empty, 1, 0, 0), during.start * 1000, during.end * 1000);
        self.events.push(Event { cart, op, sent, answered, answer, with_token: false, part: Part::Extra });
        self
    }

    fn add(self, at: u64, id: u32, answer: Answer) -> Story {
        self.sent(at..at + 1, Op::Add(line(id)), answer)
    }

    fn remove(self, at: u64, line: u32, answer: Answer) -> Story {
        self.sent(at..at + 1, Op::Remove { line }, answer)
    }

    fn view(self, at: u64, answer: Answer) -> Story {
        self.sent(at..at + 1, Op::View, answer)
    }

    fn checkout(self, at: u64, id: u32, answer: Answer) -> Story {
        self.sent(at..at + 10, Op::Checkout { id, seen: None, stuck: false }, answer)
    }

    fn naming(self, at: u64, seen: &[u32], answer: Answer) -> Story {
        self.sent(at..at + 10, Op::Checkout { id: 0, seen: Some(seen.into()), stuck: false }, answer)
    }

    /// Puts the last request in a session, with a token.
    fn by(mut self, session: u32) -> Story {
        let event = self.events.last_mut().unwrap();
        (event.with_token, event.part) =
            (true, Part::Outcome(Outcome { session: Some(session), ..Outcome::default() }));
        self
    }

    fn ledger(mut self, checkout: u32, amount: u64, decision: Decision) -> Story {
        let entry = Entry { description: "".into(), amount, decision, misused: false, spent_us: 0, delay_us: 0 };
        self.payments.push(Payment { checkout: Some(checkout), entry });
        self
    }

    fn charged(self, checkout: u32, ids: &[i32]) -> Story {
        self.ledger(checkout, total(ids), Decision::Charged(checkout.into()))
    }

    fn bought(self, at: u64, ids: &[i32]) -> Story {
        self.checkout(at, 0, order(0, ids)).charged(0, ids)
    }

    fn history(&self) -> CartHistory<'_> {
        let mut history = CartHistory::new(SHOP, self.events[0].cart, &self.events, &self.payments, self.faults);
        history.lifetime = self.lifetime;
        history
    }

    /// Ends with a final read, and expects exactly these promises to be broken.
    #[track_caller]
    fn ends(self, answer: Answer, expected: &[Promise]) {
        let mut story = self.view(9000, answer);
        story.events.last_mut().unwrap().part = Part::FinalRead;
        story.events.sort_by_key(|event| event.sent);
        let violations = check(&story.history());
        let mut broken: Vec<_> = violations.iter().map(|violation| violation.promise).collect();
        broken.dedup();
        assert_eq!(broken, expected, "{violations:#?}");
    }
}

fn one_line() -> Story {
    story().add(0, 1, OK)
}

#[test]
fn saved() {
    one_line().ends(open(&[]), &[Saved]);
    one_line().remove(5, 1, OK).ends(open(&[1]), &[Saved]);
    one_line().ends(open(&[-1]), &[Saved]);
    story().add(0, 1, Refused).add(5, 1, Refused).ends(open(&[1]), &[Saved]);
    story().view(0, open(&[1])).add(5, 1, OK).ends(open(&[1]), &[Saved]);
    let other_qty = Shown { line: Line { qty: 2, ..line(1) }, removed: false, price: None };
    one_line().ends(Answer::Open(vec![other_qty]), &[Saved]);

    story().add(0, 1, Refused).add(5, 1, OK).ends(open(&[1]), &[]);
    story().add(0, 1, Unknown).view(5, open(&[])).view(9, open(&[1])).add(20, 1, OK).ends(open(&[1]), &[]);
    story().remove(0, 1, OK).view(5, open(&[])).add(9, 1, OK).ends(open(&[-1]), &[]);
    story().remove(0, 1, OK).ends(open(&[]), &[]);
}

#[test]
fn a_line_stored_before_the_run_counts_as_acknowledged() {
    let mut story = story().view(0, open(&[]));
    (story.events[0].cart, story.events[0].part) = (Cart(3), Part::FinalRead);
    story.events[0].sent = 1;
    assert_eq!(check(&story.history())[0].promise, Saved);
}

#[test]
fn sealed_exactly() {
    let one = || order(0, &[1]);
    one_line().bought(10, &[1]).add(12, 2, OK).ends(one(), &[Saved, SealedExactly]);
    one_line().bought(10, &[1]).remove(12, 1, OK).ends(one(), &[Saved, SealedExactly]);
    let shown_then_dropped = one_line().add(2, 2, Unknown).view(5, open(&[1, 2])).bought(10, &[1]);
    shown_then_dropped.add(30, 2, CartSealed).ends(one(), &[Saved, SealedExactly]);
    one_line().add(5, 2, Unknown).bought(10, &[1, 2]).add(30, 2, CartSealed).ends(order(0, &[1, 2]), &[SealedExactly]);
    one_line().add(5, 2, CartSealed).bought(10, &[1]).ends(one(), &[SealedExactly]);
    one_line()
        .add(5, 2, OK)
        .naming(10, &[1], order(0, &[1, 2]))
        .charged(0, &[1, 2])
        .ends(order(0, &[1, 2]), &[SealedExactly]);
    one_line().remove(5, 1, OK).bought(10, &[-1]).ends(order(0, &[-1]), &[SealedExactly]);
    one_line()
        .bought(10, &[1])
        .checkout(30, 2, order(2, &[1]))
        .charged(2, &[1])
        .ends(one(), &[SealedExactly, ChargedOnce]);

    one_line().add(5, 2, Unknown).bought(10, &[1]).add(30, 2, CartSealed).ends(one(), &[]);
    one_line().bought(10, &[1, 2]).add(12, 2, Unknown).add(30, 2, OK).ends(order(0, &[1, 2]), &[]);
    one_line().bought(10, &[1]).add(12, 2, CartSealed).add(30, 1, OK).checkout(40, 2, CartSealed).ends(one(), &[]);
    one_line().remove(5, 7, OK).bought(10, &[1]).ends(one(), &[]);
}

#[test]
fn charged_once() {
    let (one, confirmed) = (|| order(0, &[1]), || one_line().checkout(10, 0, order(0, &[1])));
    confirmed().ends(one(), &[ChargedOnce]);
    confirmed().charged(0, &[1]).ledger(0, total(&[1]), Decision::Charged(99)).ends(one(), &[ChargedOnce]);
    confirmed().ledger(0, 1, Decision::Charged(0)).ends(one(), &[ChargedOnce]);
    one_line().checkout(10, 0, rejected(Reason::Contended)).charged(0, &[1]).ends(open(&[1]), &[ChargedOnce]);
    let mut misused = confirmed().charged(0, &[1]);
    misused.payments[0].entry.misused = true;
    misused.ends(one(), &[ChargedOnce]);
    let cheap =
        || Answer::Order(Order { checkout: 0, lines: shown(&[1]), total: 1, charge: Decision::charge_id(0) }.into());
    one_line().checkout(10, 0, cheap()).ledger(0, 1, Decision::Charged(0)).ends(cheap(), &[ChargedOnce]);

    let declined = one_line().checkout(10, 0, rejected(Reason::PaymentDeclined)).ledger(0, 5, Decision::Declined);
    declined.checkout(30, 1, Unknown).checkout(50, 1, order(1, &[1])).charged(1, &[1]).ends(order(1, &[1]), &[]);
}

#[test]
fn reads() {
    one_line().by(1).view(5, open(&[])).by(1).ends(open(&[1]), &[ReadsNeverShrink]);
    one_line().view(5, open(&[1])).by(2).view(9, open(&[])).by(2).ends(open(&[1]), &[ReadsNeverShrink]);
    let told = one_line().bought(10, &[1]).add(30, 2, CartSealed).by(1);
    told.view(40, open(&[1])).by(1).ends(order(0, &[1]), &[ReadsNeverShrink]);
    one_line().view(5, open(&[])).ends(open(&[1]), &[ReadsAreCurrent]);
    one_line().bought(10, &[1]).view(30, open(&[1])).ends(order(0, &[1]), &[ReadsAreCurrent]);
    one_line().view(1500, open(&[])).by(2).ends(open(&[1]), &[ReadsAreCurrent]);

    one_line().view(0, open(&[])).view(900, open(&[])).by(2).ends(open(&[1]), &[]);
    Story { faults: true, ..one_line() }.view(1500, open(&[])).by(2).ends(open(&[1]), &[]);
}

#[test]
fn progress() {
    story().add(0, 1, Unknown).add(5, 1, Refused).ends(open(&[]), &[Progress]);
    one_line().checkout(10, 0, Unknown).ends(open(&[1]), &[Progress]);
    one_line().ends(Unknown, &[Progress]);

    story().add(0, 1, Refused).view(5, Unknown).ends(open(&[]), &[]);
}

#[test]
fn answers_are_justified() {
    use Reason::*;
    let wrong = |story: Story| story.ends(open(&[1]), &[AnswersAreJustified]);
    for reason in [EmptyCart, CartChanged, OutOfStock, PaymentDeclined] {
        wrong(one_line().checkout(10, 0, rejected(reason)));
    }
    wrong(one_line().naming(10, &[1], rejected(CartChanged)));
    wrong(one_line().checkout(10, 0, rejected(Unavailable)).ledger(0, 5, Decision::Undecided));
    wrong(one_line().checkout(10, 0, Refused).ledger(0, 5, Decision::Declined));
    wrong(one_line().checkout(10, 0, rejected(Contended)).checkout(30, 0, rejected(Unavailable)));
    wrong(one_line().add(5, 2, TooLarge));
    wrong(one_line().view(5, Answer::Malformed("500".into())));

    one_line().checkout(0, 0, rejected(EmptyCart)).ends(open(&[1]), &[]);
    one_line().checkout(10, 0, rejected(EmptyCart)).remove(15, 1, OK).ends(open(&[-1]), &[]);
    let racing = one_line().add(5, 2, Unknown).naming(10, &[1], rejected(CartChanged));
    racing.add(30, 2, OK).ends(open(&[1, 2]), &[]);
}

/// Each story is another generator's. The hot item starts with one unit, and ends with `left`.
#[track_caller]
fn stock_is(sound: bool, left: i64, stories: &[Story]) {
    let mut stock = Stock::default();
    stock.note_hot_stock(HOT, 1);
    stock.note_after(HOT, left);
    for story in stories {
        let mut sheet = Stock::default();
        sheet.note_cart(&story.history());
        stock.absorb(sheet);
    }
    let violations = stock.violations(SHOP, HOT, 0);
    assert_eq!(violations.is_empty(), sound, "{violations:#?}");
}

#[test]
fn never_oversold() {
    let buyer = |at| story().add(0, HOT, OK).bought(at, &[HOT as i32]);
    let turned_away = |at| story().add(0, HOT, OK).checkout(at, 0, rejected(Reason::OutOfStock));
    let delivery = |at: u64| story().sent(at..at + 1, Op::Restock { item: HOT, id: 0, qty: 1 }, OK);
    stock_is(false, 1, &[buyer(100)]);
    stock_is(false, 0, &[]);
    stock_is(false, 0, &[buyer(100), buyer(200), delivery(300)]);
    stock_is(false, 0, &[turned_away(100), buyer(200)]);
    stock_is(false, 1, &[buyer(100), delivery(200), turned_away(300)]);
    let mut still_paying = buyer(100);
    (still_paying.events[1].answered, still_paying.payments[0].entry.delay_us) = (700_000, 500_000);
    stock_is(false, 0, &[still_paying, turned_away(300)]);
    let negative = Answer::Item { price: SHOP.price(1), available: -1 };
    story().sent(0..1, Op::ReadItem(1), negative).ends(open(&[]), &[NeverOversold]);

    stock_is(true, 0, &[buyer(100), turned_away(105), delivery(200), buyer(200)]);
    stock_is(true, 1, &[buyer(100), turned_away(200), delivery(205)]);
}

#[test]
fn a_cart_or_an_answer_expires_only_after_its_lifetime_and_never_comes_back() {
    use Answer::Expired;
    let (brief, wrong) = (|| Story { lifetime: Some(1_000_000), ..one_line() }, &[Promise::ExpiresLateAndForGood]);
    brief().add(900, 1, OK).view(1000, Expired).ends(Expired, &[]);
    brief().bought(10, &[1]).checkout(1500, 0, Expired).view(1600, order(0, &[1])).ends(Expired, &[]);
    one_line().ends(Expired, wrong);
    brief().view(900, Expired).ends(Expired, wrong);
    brief().add(900, 2, OK).view(1500, Expired).ends(Expired, wrong);
    brief().bought(900, &[1]).view(1500, Expired).ends(Expired, wrong);
    brief().bought(900, &[1]).checkout(1500, 0, Expired).ends(Expired, wrong);
    brief().view(1500, Expired).ends(open(&[1]), wrong);
    brief().view(1500, Expired).add(1600, 1, OK).ends(Expired, wrong);
    brief().bought(10, &[1]).checkout(1500, 0, Expired).checkout(1600, 0, order(0, &[1])).ends(Expired, wrong);
}
