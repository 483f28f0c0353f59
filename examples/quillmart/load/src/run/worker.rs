//! One thread's share of the traffic: arrivals on schedule, retries and duplicates, and a record of every attempt.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use slab::Slab;

use super::live::{Live, Window};
use super::patience::Patience;
use super::shoppers::{Shoppers, Wish};
use super::traffic::Surge;
use crate::balancer::Balancer;
use crate::batch::{Client, attempt_limit};
use crate::clock::{MILLISECOND, Micros, NEVER, SECOND};
use crate::history::{Answer, Event, Op, Outcome, Part, Reason};
use crate::http::{Pool, Reply};
use crate::shop::Cart;
use crate::spill::Recorder;
use crate::summary::Tally;
use crate::wire::Buffers;

const DUPLICATED: f64 = 0.05;
/// Timeouts are found by looking through the connections this often, which is cheaper than a timer for each request.
const SWEEP_EVERY: Micros = 20 * MILLISECOND;
/// So that a generator that has fallen behind still reads its answers, and keeps to its schedule.
const SENDS_AT_ONCE: usize = 64;
/// The most that one turn of the loop sends without queueing: that many arrivals, and as many retries.
const DIRECT_SENDS: usize = 2 * SENDS_AT_ONCE;
/// Sleeping for less costs more CPU than it is worth.
const SHORTEST_SLEEP: Micros = 50;
/// The tries of a request that only gathers evidence. No shopper has as many.
const INQUIRY_TRIES: u8 = 200;

#[derive(Clone)]
pub struct Schedule {
    pub rate: f64,
    pub surges: Vec<Surge>,
    pub patience: Patience,
    /// Whether a refused client waits as long as it is told to.
    pub obedient: bool,
    /// How long carts and answers live, if they can expire during the run.
    pub lifetime: Option<Micros>,
    pub measured: Range<Micros>,
    pub end: Micros,
}

impl Schedule {
    pub fn rate_at(&self, time: Micros) -> f64 {
        let surging = self.surges.iter().filter(|surge| (surge.from..surge.from + surge.length).contains(&time));
        self.rate * surging.map(|surge| surge.factor).product::<f64>()
    }
}

pub struct Worker<'a> {
    client: &'a Client,
    live: &'a Live,
    schedule: Schedule,
    shoppers: Shoppers,
    recorder: Recorder,
    pool: Pool<Attempt>,
    balancer: Balancer,
    random: SmallRng,
    buffers: Buffers,
    requests: Slab<Request>,
    /// Requests whose next attempt is due later, and those that wait for a connection.
    delayed: BTreeSet<(Micros, usize)>,
    queue: VecDeque<(Micros, usize)>,
    /// Since when the queue has been waiting for this thread, and not for a connection.
    behind_since: Option<Micros>,
    /// What this turn has left of [`DIRECT_SENDS`]. A connection that is refused is free again at once, so the size of
    /// the pool does not bound a turn.
    direct_sends: usize,
    window: Window,
    leftovers: Leftovers,
}

/// What remains to be done, or told, when the traffic has stopped.
#[derive(Default)]
pub struct Leftovers {
    pub unsettled: Vec<(Cart, Op)>,
    pub touched: Vec<Cart>,
    pub tally: Tally,
}

struct Request {
    wish: Wish,
    /// `None` if nobody is timing it.
    outcome: Option<Outcome>,
    tries: u8,
    most_tries: u8,
    /// Attempts that are in flight, delayed or queued.
    pending: u8,
    last_gateway: usize,
    ended: bool,
    maybe_stored: bool,
}

#[derive(Clone, Copy)]
pub struct Attempt {
    request: usize,
    number: u8,
    sent: Micros,
    retry_at: Micros,
}

struct Answered {
    attempt: Attempt,
    time: Micros,
    answer: Answer,
    token: Option<Box<str>>,
    silent: bool,
    /// Before the next attempt, if there is one.
    pause: Micros,
}

impl<'a> Worker<'a> {
    pub fn new(
        client: &'a Client,
        live: &'a Live,
        schedule: Schedule,
        shoppers: Shoppers,
        recorder: Recorder,
        mut pool: Pool<Attempt>,
        seed: u64,
    ) -> Worker<'a> {
        Worker {
            client,
            live,
            schedule,
            shoppers,
            recorder,
            balancer: Balancer::new(&client.gateways, client.wire.shop, &mut pool),
            pool,
            random: SmallRng::seed_from_u64(seed),
            buffers: Buffers::default(),
            requests: Slab::new(),
            delayed: BTreeSet::new(),
            queue: VecDeque::new(),
            behind_since: None,
            direct_sends: DIRECT_SENDS,
            window: Window::default(),
            leftovers: Leftovers::default(),
        }
    }

    /// Adds a request that is no shopper's.
    pub fn script(&mut self, time: Micros, cart: Cart, op: Op) {
        self.shoppers.touched.push(cart);
        let key = self.admit(Wish { cart, op, token: None, session: None }, None, self.schedule.patience.most_tries);
        self.delay(key, time);
    }

    /// `spare` connections are opened early on: opening them in the middle of a stall would prolong it. They go
    /// where the requests of these carts would.
    pub fn run(mut self, spare: impl Iterator<Item = Cart>) -> Result<Leftovers> {
        let (clock, end) = (self.client.clock, self.schedule.end);
        let (mut next_arrival, mut next_sweep, mut answers) = (clock.now() as f64, 0, Vec::new());
        let (mut arriving, mut spare) = (true, spare.enumerate());
        loop {
            let now = clock.now();
            self.direct_sends = DIRECT_SENDS;
            if arriving && (next_arrival as Micros >= end || self.live.gave_up()) {
                arriving = false;
                self.hurry(now);
            }
            // Joining a queue costs next to nothing. If arrivals waited instead, a surge would outlast its time.
            let most = if self.queue.is_empty() { SENDS_AT_ONCE } else { usize::MAX };
            for _ in 0..if arriving { most } else { 0 } {
                let scheduled = next_arrival as Micros;
                if scheduled > now || scheduled >= end {
                    break;
                }
                self.arrive(scheduled, now);
                next_arrival += self.random.sample::<f64, _>(Exp1) * SECOND as f64 / self.schedule.rate_at(scheduled);
            }
            self.send_due(now);
            if now >= next_sweep {
                self.sweep(now);
                for (turn, cart) in spare.by_ref().take(16) {
                    let gateways = self.balancer.usual(cart);
                    gateways.get(turn % gateways.len().max(1)).inspect(|&&gateway| self.pool.grow(gateway));
                }
                next_sweep = now + SWEEP_EVERY;
            }
            if !arriving && self.requests.is_empty() {
                let Shoppers { touched, carts_lacking, .. } = self.shoppers;
                let (Leftovers { unsettled, tally, .. }, starved) = (self.leftovers, self.pool.starved());
                return Ok(Leftovers { unsettled, touched, tally: Tally { carts_lacking, starved, ..tally } });
            }
            let next_delayed = self.behind_since.or(self.delayed.first().map(|&(due, _)| due)).unwrap_or(NEVER);
            let wake = next_sweep.min(next_delayed).min(if arriving { next_arrival as Micros } else { NEVER });
            self.receive(wake.saturating_sub(clock.now()), &mut answers)?;
            answers.drain(..).for_each(|answered| self.conclude(answered));
        }
    }

    fn arrive(&mut self, scheduled: Micros, now: Micros) {
        let lag = now - scheduled.min(self.behind_since.unwrap_or(NEVER));
        self.leftovers.tally.note_lag(scheduled, lag, &self.schedule.measured);
        let wish = self.shoppers.arrive(scheduled);
        if self.random.random_bool(DUPLICATED) {
            let copy = Wish { cart: wish.cart, op: wish.op.clone(), token: wish.token.clone(), session: None };
            let key = self.admit(copy, None, 1);
            // From 1 ms to 10 s, each decade as likely as the next.
            let delay = MILLISECOND as f64 * 10f64.powf(self.random.random_range(0.0..4.0));
            self.delay(key, scheduled + delay as Micros);
        }
        let outcome = Outcome { scheduled, session: wish.session.map(|it| it.number), ..Outcome::default() };
        let key = self.admit(wish, Some(outcome), self.schedule.patience.most_tries);
        self.try_now(key, now);
    }

    fn admit(&mut self, wish: Wish, outcome: Option<Outcome>, most_tries: u8) -> usize {
        let (tries, pending, last_gateway, ended, maybe_stored) = Default::default();
        self.requests.insert(Request { wish, outcome, tries, most_tries, pending, last_gateway, ended, maybe_stored })
    }

    fn delay(&mut self, key: usize, due: Micros) {
        self.requests[key].tries += 1;
        self.requests[key].pending += 1;
        self.delayed.insert((due, key));
    }

    fn try_now(&mut self, key: usize, now: Micros) {
        self.requests[key].tries += 1;
        self.requests[key].pending += 1;
        self.send_or_queue(key, now);
    }

    fn send_or_queue(&mut self, key: usize, now: Micros) {
        if self.direct_sends == 0 {
            self.behind_since.get_or_insert(now);
            self.queue.push_back((now, key));
        } else if self.queue.is_empty() && self.send(key, now) {
            self.direct_sends -= 1;
        } else {
            self.leftovers.tally.queued += 1;
            self.queue.push_back((now, key));
        }
    }

    fn send_due(&mut self, now: Micros) {
        let mut sent = 0;
        while let Some(&(since, key)) = self.queue.front().filter(|_| sent < SENDS_AT_ONCE) {
            let timed_out = now > since + self.schedule.patience.quick;
            if !timed_out && !self.send(key, now) {
                break;
            }
            self.queue.pop_front();
            sent += usize::from(!timed_out);
            if timed_out {
                let attempt = Attempt { request: key, number: self.requests[key].tries, sent: now, retry_at: now };
                let (answer, token) = (Answer::Refused, None);
                self.conclude(Answered { attempt, time: now, answer, token, silent: false, pause: 0 });
            }
        }
        self.behind_since = (sent == SENDS_AT_ONCE).then(|| self.behind_since.unwrap_or(now));
        while let Some(&(_, key)) = self.delayed.first().filter(|(due, _)| *due <= now) {
            self.delayed.pop_first();
            self.send_or_queue(key, now);
        }
    }

    /// Once arrivals have stopped, there is no reason to wait ten seconds for the last duplicates.
    fn hurry(&mut self, now: Micros) {
        let hurried = |(due, key): (Micros, usize)| match self.requests[key].outcome {
            None => (now + due.saturating_sub(now) / 10, key),
            Some(_) => (due, key),
        };
        self.delayed = std::mem::take(&mut self.delayed).into_iter().map(hurried).collect();
    }

    /// Returns whether a connection was free.
    fn send(&mut self, key: usize, now: Micros) -> bool {
        let request = &mut self.requests[key];
        let (Wish { cart, op, token, .. }, last) = (&request.wish, (request.tries > 1).then_some(request.last_gateway));
        let Some(gateway) = self.balancer.choose(&mut self.pool, *cart, op, last, now) else { return false };
        request.last_gateway = gateway;
        if let (1, Some(outcome)) = (request.tries, &mut request.outcome) {
            (outcome.gateway, outcome.gateway_silent) = (gateway as u16, true);
        }
        let bytes = self.client.wire.encode(*cart, op, token.as_deref(), &mut self.buffers);
        let sent = self.client.clock.now();
        let retry_at = sent + self.schedule.patience.with(op);
        let hangs_up = self.schedule.patience.hangs_up && request.tries < request.most_tries;
        let attempt = Attempt { request: key, number: request.tries, sent, retry_at };
        self.pool.send(gateway, bytes, attempt, if hangs_up { retry_at } else { sent + attempt_limit(op) });
        true
    }

    /// A patient client's slow attempt stays open beside its retry: its answer is evidence, and may still come first.
    fn sweep(&mut self, now: Micros) {
        self.balancer.refresh(&mut self.pool);
        self.pool.expire(now);
        let overdue: Vec<Attempt> = self.pool.in_flight().filter(|it| it.retry_at <= now).copied().collect();
        for attempt in overdue {
            let request = &self.requests[attempt.request];
            if request.wants_retry_after(attempt) {
                if !request.wish.op.is_checkout() {
                    self.pool.suspect(request.last_gateway, attempt.sent);
                }
                self.try_now(attempt.request, now);
            }
        }
        self.leftovers.tally.note_dials(now, std::mem::take(&mut self.pool.dialed));
        self.live.report(&mut self.window);
    }

    fn receive(&mut self, timeout: Micros, answers: &mut Vec<Answered>) -> Result<()> {
        let timeout = if timeout == 0 { 0 } else { timeout.max(SHORTEST_SLEEP) };
        self.pool.wait(timeout, |attempt, reply| {
            let (time, wish) = (self.client.clock.now(), &self.requests[attempt.request].wish);
            let answer = self.client.wire.decode(wish.cart, &wish.op, &reply);
            // An attempt that merely failed is sent elsewhere at once.
            let pause = match &reply {
                Reply::Http(response) if answer == Answer::Refused => {
                    let told = response.retry_after.filter(|_| self.schedule.obedient);
                    told.map_or(self.schedule.patience.quick, |seconds| seconds * SECOND)
                }
                _ => 0,
            };
            let (token, silent) = match reply {
                Reply::Http(response) => (response.token.map(|token| String::from_utf8_lossy(token).into()), false),
                Reply::Unsent | Reply::Lost => (None, true),
            };
            answers.push(Answered { attempt, time, answer, token, silent, pause });
        })?;
        Ok(())
    }

    fn conclude(&mut self, Answered { attempt, time, answer, token, silent, pause }: Answered) {
        // A balancer passes over a gateway that refuses connections, and the client never hears of it.
        if silent && answer == Answer::Refused && time < attempt.retry_at && self.pool.any_up(time) {
            return self.send_or_queue(attempt.request, time);
        }
        let (key, request) = (attempt.request, &mut self.requests[attempt.request]);
        if silent && attempt.number == request.tries && !request.wish.op.is_checkout() {
            self.pool.suspect(request.last_gateway, attempt.sent);
        }
        request.pending -= 1;
        request.maybe_stored |= answer == Answer::Unknown && !request.wish.op.is_read();
        if let (1, false, Some(outcome)) = (attempt.number, silent, &mut request.outcome) {
            outcome.gateway_silent = false;
        }
        let retry = !answer.is_final() && request.wants_retry_after(attempt);
        let ends = !request.ended && (answer.is_final() || !retry && request.pending == 0);
        request.ended |= ends;
        let part = request.outcome.filter(|_| ends).map_or(Part::Extra, Part::Outcome);
        let Wish { cart, ref op, token: ref sent_token, session } = request.wish;
        let (op, with_token) = (op.clone(), sent_token.is_some());
        let event = Event { cart, op, sent: attempt.sent, answered: time, answer, with_token, part };
        if event.never_left() && !ends {
            // It is evidence of nothing, and in a surge there can be millions each second.
            self.leftovers.tally.note_failure(&event);
        } else {
            self.recorder.record(&event);
        }
        self.window.note(&event, &self.schedule.measured);

        let is_abandoned =
            ends && request.maybe_stored && !event.answer.is_final() && request.most_tries != INQUIRY_TRIES;
        if is_abandoned {
            self.leftovers.unsettled.push((cart, event.op.clone()));
        }
        if let Some(session) = session.filter(|_| ends) {
            self.shoppers.resume(cart, session, token.clone());
        }
        if retry {
            self.delay(key, time + pause);
        } else if request.pending == 0 {
            self.requests.remove(key);
        }
        if is_abandoned {
            self.inquire_before_expiry(&event);
        }
        self.try_another_card(event, token);
    }

    /// By the run's end, the evidence of an abandoned write's outcome may have expired. So its cart is read in time, which
    /// shows what the service did unasked. Only later is the write sent again.
    fn inquire_before_expiry(&mut self, abandoned: &Event) {
        let Some(lifetime) = self.schedule.lifetime else { return };
        for (op, wait) in [(Op::View, lifetime / 4), (abandoned.op.clone(), lifetime / 2)] {
            let key = self.admit(Wish { cart: abandoned.cart, op, token: None, session: None }, None, INQUIRY_TRIES);
            self.delay(key, abandoned.answered + wait);
        }
    }

    fn try_another_card(&mut self, event: Event, token: Option<Box<str>>) {
        if let Answer::Rejected { reason: Reason::PaymentDeclined, .. } = event.answer
            && let Part::Outcome(Outcome { second_try: false, .. }) = event.part
            && let Op::Checkout { id, seen, stuck } = event.op
        {
            let wish = Wish { cart: event.cart, op: Op::Checkout { id: id + 1, seen, stuck }, token, session: None };
            let outcome = Outcome { scheduled: event.answered, second_try: true, ..Outcome::default() };
            let key = self.admit(wish, Some(outcome), self.schedule.patience.most_tries);
            self.try_now(key, event.answered);
        }
    }
}

impl Request {
    fn wants_retry_after(&self, attempt: Attempt) -> bool {
        !self.ended && attempt.number == self.tries && self.tries < self.most_tries
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::Clock;
    use crate::run::traffic::Traffic;
    use crate::shop::{Contents, Shop};
    use crate::spill::Spill;
    use crate::wire::Wire;

    /// Arrivals are paced by the turns of the loop only while the queue is empty, so its turns must then be short.
    #[test]
    fn retries_that_one_turn_has_no_time_for_are_queued_even_if_every_connection_is_refused() {
        let (shop, clock, live) = (Shop { seed: 1, carts: 10, items: 10 }, Clock::start(), Live::default());
        let gateways = crate::routes::Gateways::fixed(vec![([127, 0, 0, 1], 1).into()]);
        let wire = Wire { shop, admin_token: String::new(), tag: 0 };
        let client = Client { gateways, http2: false, wire, clock, window: 1, patience: SECOND };
        let patience = Patience::IMPATIENT;
        let schedule = Schedule {
            rate: 1.0,
            surges: Vec::new(),
            patience,
            obedient: false,
            lifetime: None,
            measured: 0..0,
            end: 0,
        };
        let first = Cart::first(Contents::Empty, 1, 0, 0);
        let shoppers = Shoppers::new(shop, Traffic::Standard.profile(), 0, Box::new(std::iter::empty()), first);
        let folder = tempfile::tempdir().unwrap();
        let recorder = Spill::create(folder.path(), 0).unwrap().recorder();
        let pool = client.pool(500).unwrap();
        let mut worker = Worker::new(&client, &live, schedule, shoppers, recorder, pool, 1);

        (0..1000).for_each(|offset| worker.script(0, first.plus(offset), Op::View));
        worker.send_due(0);
        let sent = 1000 - worker.queue.len();
        assert!((1..=DIRECT_SENDS).contains(&sent), "{sent} were sent in one turn");
    }
}
