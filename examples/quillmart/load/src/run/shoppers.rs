//! Turns arrivals into the requests of visits. There is no I/O here, and no request depends on an answer.
//!
//! An arrival goes to the visit that has waited longest, if that has waited its two seconds, and otherwise starts a
//! new one. So arrivals stay exactly Poisson, and the number of visits finds its own level.

use std::collections::VecDeque;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use slab::Slab;

use super::traffic::{Action, Profile};
use crate::clock::Micros;
use crate::history::{Line, Op};
use crate::shop::{CART_ROOM, Cart, Item, Shop};

pub struct Shoppers {
    shop: Shop,
    profile: Profile,
    hot_item: Item,
    random: SmallRng,
    popularity: Zipf<f64>,
    stored_carts: Box<dyn Iterator<Item = Cart> + Send>,
    new_carts: Box<dyn Iterator<Item = Cart> + Send>,
    visits: Slab<Visit>,
    waiting: VecDeque<(Micros, usize)>,
    /// Removals and checkouts that fell to an empty cart. Later visits make them up, so the mix holds.
    owed: Vec<Action>,
    pub touched: Vec<Cart>,
    pub carts_lacking: u64,
    /// For how long a cart that is left open stands in for a stored one; and those carts, each with the end of that time.
    pub return_within: Option<Micros>,
    left_open: VecDeque<(Micros, Visit)>,
}

struct Visit {
    cart: Cart,
    /// The lines that the shopper has added and not removed, in order.
    wanted: Vec<u32>,
    next_line: u32,
    next_id: u32,
    checked_out: bool,
    devices: Vec<Device>,
    sessions: u32,
}

#[derive(Clone, Default)]
struct Device {
    session: u32,
    token: Option<Box<str>>,
    /// In a session, and not waiting for an answer.
    ready: bool,
}

/// Where an answer's token belongs.
#[derive(Clone, Copy)]
pub struct Session {
    visit: usize,
    device: usize,
    pub number: u32,
}

pub struct Wish {
    pub cart: Cart,
    pub op: Op,
    pub token: Option<Box<str>>,
    pub session: Option<Session>,
}

impl Shoppers {
    pub fn new(
        shop: Shop,
        profile: Profile,
        hot_item: Item,
        stored_carts: Box<dyn Iterator<Item = Cart> + Send>,
        first_new_cart: Cart,
    ) -> Shoppers {
        Shoppers {
            shop,
            profile,
            hot_item,
            random: SmallRng::seed_from_u64(shop.seed ^ first_new_cart.0),
            popularity: shop.popularity(),
            stored_carts,
            new_carts: Box::new((1..).map(move |offset| first_new_cart.plus(offset))),
            visits: Slab::new(),
            waiting: VecDeque::new(),
            owed: Vec::new(),
            touched: Vec::new(),
            carts_lacking: 0,
            return_within: None,
            left_open: VecDeque::new(),
        }
    }

    /// Passes over the new carts that are another thread's.
    pub fn keeping_to(self, is_own: impl Fn(&Cart) -> bool + Send + 'static) -> Shoppers {
        Shoppers { new_carts: Box::new(self.new_carts.filter(is_own)), ..self }
    }

    pub fn arrive(&mut self, time: Micros) -> Wish {
        while self.left_open.pop_front_if(|it| it.0 < time).is_some() {}
        let due = self.waiting.front().is_some_and(|&(ready, _)| ready <= time);
        let key = due.then(|| self.waiting.pop_front()).flatten().map_or_else(|| self.begin_visit(), |(_, key)| key);
        let action = self.choose_action(!self.visits[key].wanted.is_empty());
        let op = self.make_op(key, action, time);

        let visit = &mut self.visits[key];
        let place = self.random.random_range(0..visit.devices.len());
        let device = &mut visit.devices[place];
        let session = (!matches!(action, Action::ReadItem | Action::Restock)).then(|| {
            // A session's requests come one after another. A shopper who tires of waiting opens a new one.
            if !std::mem::take(&mut device.ready) {
                visit.sessions += 1;
                (device.session, device.token) = (visit.sessions, None);
            }
            Session { visit: key, device: place, number: device.session }
        });
        let wish = Wish { cart: visit.cart, op, token: session.and_then(|_| device.token.clone()), session };

        let leave = if visit.checked_out { self.profile.leave_after_checkout } else { self.profile.leave };
        if visit.next_line >= CART_ROOM || self.random.random_bool(leave) {
            let left =
                Some(self.visits.remove(key)).filter(|it| !it.checked_out && (1..CART_ROOM).contains(&it.next_line));
            self.left_open.extend(self.return_within.map(|within| time + within).zip(left));
        } else if self.random.random_bool(self.profile.burst) {
            self.waiting.push_front((time, key));
        } else {
            self.waiting.push_back((time + self.profile.gap, key));
        }
        wish
    }

    /// The request has ended, so its session may go on.
    pub fn resume(&mut self, cart: Cart, session: Session, token: Option<Box<str>>) {
        let visit = self.visits.get_mut(session.visit).filter(|visit| visit.cart == cart);
        let device = visit.map(|visit| &mut visit.devices[session.device]);
        if let Some(device) = device.filter(|device| device.session == session.number) {
            device.ready = true;
            device.token = token.or(device.token.take());
        }
    }

    fn begin_visit(&mut self) -> usize {
        let wants_stored = self.profile.own_carts.is_some() || self.random.random_bool(self.profile.stored_share);
        let stored = wants_stored.then(|| self.stored_carts.next()).flatten();
        if let Some((_, visit)) = self.left_open.pop_front_if(|_| wants_stored && stored.is_none()) {
            return self.visits.insert(Visit { devices: vec![Device::default(); self.profile.devices], ..visit });
        }
        let cart = stored.unwrap_or_else(|| {
            self.carts_lacking += u64::from(wants_stored);
            self.new_carts.next().expect("there is no last cart")
        });
        self.touched.push(cart);
        let next_line = self.shop.stored_line_count(cart);
        let (wanted, devices) = ((0..next_line).collect(), vec![Device::default(); self.profile.devices]);
        self.visits.insert(Visit { cart, wanted, next_line, next_id: 0, checked_out: false, devices, sessions: 0 })
    }

    fn choose_action(&mut self, has_lines: bool) -> Action {
        const MOST_OWED: usize = 64;
        if has_lines && let Some(action) = self.owed.pop() {
            return action;
        }
        loop {
            let action = self.profile.mix.pick(self.random.random());
            if has_lines || !matches!(action, Action::Remove | Action::Checkout) || self.owed.len() == MOST_OWED {
                return action;
            }
            self.owed.push(action);
        }
    }

    fn make_op(&mut self, key: usize, action: Action, time: Micros) -> Op {
        let (visit, random) = (&mut self.visits[key], &mut self.random);
        let popular = |random: &mut SmallRng| random.sample(self.popularity) as Item - 1;
        let take = |counter: &mut u32, step| std::mem::replace(counter, *counter + step);
        match action {
            Action::View => Op::View,
            Action::Add => {
                let hot = random.random_bool(self.profile.hot_lines) && time >= self.profile.hot_from;
                let item = if hot { self.hot_item } else { popular(random) };
                visit.wanted.push(visit.next_line);
                Op::Add(Line { id: take(&mut visit.next_line, 1), item, qty: random.random_range(1..=2) })
            }
            Action::Remove if visit.wanted.is_empty() => Op::Remove { line: take(&mut visit.next_line, 1) },
            Action::Remove => Op::Remove { line: visit.wanted.remove(random.random_range(0..visit.wanted.len())) },
            Action::Checkout => {
                visit.checked_out = true;
                let seen = random.random_bool(0.5).then(|| visit.wanted.clone());
                // The id after each is kept for the second try of a declined payment.
                Op::Checkout { id: take(&mut visit.next_id, 2), seen, stuck: false }
            }
            Action::ReadItem if self.profile.has_hot_reads => Op::ReadItem(self.hot_item),
            Action::ReadItem => Op::ReadItem(popular(random)),
            Action::Restock => Op::Restock {
                item: popular(random),
                id: take(&mut visit.next_id, 2),
                qty: random.random_range(1..=100),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;
    use crate::run::Traffic;
    use crate::shop::Contents;

    const SHOP: Shop = Shop { seed: 1, carts: 1_000_000, items: 50_000 };

    /// Five minutes at 1,000 requests a second.
    fn wishes(traffic: Traffic) -> (Vec<Wish>, Shoppers) {
        let profile = traffic.profile();
        let stored = (0..profile.carts_needed(300_000.0, 1000.0)).map(|position| SHOP.shuffled(position));
        let first_new = Cart::first(Contents::Empty, 1, 0, 0);
        let mut shoppers = Shoppers::new(SHOP, profile, SHOP.hot_item(1), Box::new(stored), first_new);
        ((0..300_000).map(|count| shoppers.arrive(count * 1000)).collect(), shoppers)
    }

    #[track_caller]
    fn assert_near(part: usize, whole: usize, expected: f64) {
        let ratio = part as f64 / whole as f64;
        assert!((ratio / expected - 1.0).abs() < 0.07, "{ratio} is not near {expected}");
    }

    #[test]
    fn the_standard_traffic_is_the_workloads() {
        let (wishes, shoppers) = wishes(Traffic::Standard);
        let count = |test: fn(&Op) -> bool| wishes.iter().filter(|wish| test(&wish.op)).count();
        assert_near(count(|op| *op == Op::View), wishes.len(), 0.56);
        assert_near(count(|op| matches!(op, Op::Add(_))), wishes.len(), 0.28);
        assert_near(count(|op| matches!(op, Op::Remove { .. })), wishes.len(), 0.08);
        assert_near(count(Op::is_checkout), wishes.len(), 0.03);
        assert_near(wishes.len(), shoppers.touched.len(), 10.0);
        let stored: Vec<_> = shoppers.touched.iter().filter(|cart| cart.0 < SHOP.carts).collect();
        assert_near(stored.len(), shoppers.touched.len(), 0.4);
        assert_near(stored.iter().map(|&&cart| SHOP.stored_lines(cart).count()).sum(), stored.len(), 3.0);
        assert_eq!(shoppers.carts_lacking, 0);
    }

    #[test]
    fn returning_shoppers_take_the_place_of_stored_carts_that_have_run_out() {
        let carts_made = |return_within| {
            let first = Cart::first(Contents::Empty, 1, 0, 0);
            let mut shoppers = Shoppers::new(SHOP, Traffic::Standard.profile(), 0, Box::new(std::iter::empty()), first);
            shoppers.return_within = return_within;
            (0..200_000).for_each(|arrival| _ = shoppers.arrive(arrival * 10_000));
            shoppers.touched.len()
        };
        assert_near(carts_made(Some(90_000_000)), carts_made(None), 0.6);
    }

    #[test]
    fn four_cold_visits_in_five_have_a_stored_cart() {
        let (_, shoppers) = wishes(Traffic::Cold);
        assert_near(shoppers.touched.iter().filter(|cart| cart.0 < SHOP.carts).count(), shoppers.touched.len(), 0.8);
        assert_eq!(shoppers.carts_lacking, 0);
    }

    #[test]
    fn a_flash_sale_sends_three_decrements_in_ten_to_one_item() {
        let (mut carts, mut bought) = (HashMap::new(), Vec::new());
        for Wish { cart, op, .. } in wishes(Traffic::Flash).0 {
            let lines: &mut Vec<Line> = carts.entry(cart).or_insert_with(|| SHOP.stored_lines(cart).collect());
            match op {
                Op::Add(line) => lines.push(line),
                Op::Remove { line } => lines.retain(|it| it.id != line),
                Op::Checkout { .. } => bought.append(lines),
                _ => {}
            }
        }
        assert_near(bought.iter().filter(|line| SHOP.is_hot(line.item)).count(), bought.len(), 0.3);
    }
}
