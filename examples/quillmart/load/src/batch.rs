//! Requests that are not being timed: as many at once as the service will take, each sent until its answer is final.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use anyhow::{Result, bail};

use crate::balancer::Balancer;
use crate::clock::{Clock, MILLISECOND, Micros, SECOND};
use crate::history::{Event, Op, Part};
use crate::http::{Pool, Reply};
use crate::routes::Gateways;
use crate::shop::Cart;
use crate::target::Share;
use crate::wire::{Buffers, Wire};

const PAUSE_BEFORE_RETRY: Micros = 100 * MILLISECOND;

#[derive(Clone)]
pub struct Client {
    pub gateways: Gateways,
    pub http2: bool,
    pub wire: Wire,
    pub clock: Clock,
    /// Requests in flight on each thread.
    pub window: usize,
    /// How long to go on without a single final answer.
    pub patience: Micros,
}

/// How long to wait on a connection: a little more than the contract gives a gateway.
pub fn attempt_limit(op: &Op) -> Micros {
    if op.is_checkout() { 12 * SECOND } else { 4 * SECOND }
}

impl Client {
    /// A pool of at most this many connections of HTTP/1.1, of which no gateway can take all.
    pub fn pool<T>(&self, connections: usize) -> io::Result<Pool<T>> {
        const GATEWAYS_OF_A_CELL: usize = 3;
        let all = self.gateways.table().present.len();
        let in_use = if self.gateways.misrouted.is_some() { all.min(GATEWAYS_OF_A_CELL) } else { all };
        let each = connections.div_ceil(in_use);
        // A routed thread also keeps a connection to every other gateway, for items.
        Pool::new(&[], each * in_use + (all - in_use), each, self.clock)
    }

    /// One thread's share of the carts at these positions.
    pub fn own_carts(
        &self,
        generator: Share,
        thread: Share,
        positions: Range<u64>,
        cart_at: impl Fn(u64) -> Cart + Send + 'static,
    ) -> Box<dyn Iterator<Item = Cart> + Send> {
        match self.gateways.slice(self.wire.shop, generator, thread) {
            Some(is_own) => Box::new(positions.map(cart_at).filter(is_own)),
            None => Box::new(generator.split(thread.index, thread.count).of(positions).map(cart_at)),
        }
    }

    /// Reports every attempt to `on_event`, whose error stops the batch. Returns whether all got a final answer.
    pub fn complete(
        &self,
        mut requests: impl Iterator<Item = (Cart, Op)>,
        mut on_event: impl FnMut(&mut Event) -> Result<()>,
    ) -> Result<bool> {
        let clock = self.clock;
        let mut pool = if self.http2 { Pool::http2_to_each(1, clock)? } else { self.pool(self.window)? };
        let mut balancer = Balancer::new(&self.gateways, self.wire.shop, &mut pool);
        let (mut buffers, mut events) = (Buffers::default(), Vec::new());
        // Each is due at some time, and has the gateway of its last attempt.
        let mut unsent = VecDeque::<(Micros, Cart, Op, Option<usize>)>::new();
        let (mut unanswered, mut last_progress, mut last_expiry) = (0, clock.now(), 0);
        loop {
            let now = clock.now();
            loop {
                let (cart, op, last) = if let Some((_, cart, op, last)) = unsent.pop_front_if(|(due, ..)| *due <= now) {
                    (cart, op, last)
                } else if let Some((cart, op)) = (unanswered < self.window).then(|| requests.next()).flatten() {
                    unanswered += 1;
                    (cart, op, None)
                } else {
                    break;
                };
                let Some(gateway) = balancer.choose(&mut pool, cart, &op, last, now) else {
                    unsent.push_front((now, cart, op, last));
                    break;
                };
                let (bytes, deadline) = (self.wire.encode(cart, &op, None, &mut buffers), now + attempt_limit(&op));
                pool.send(gateway, bytes, (cart, op, now, gateway), deadline);
            }
            if unanswered == 0 || now > last_progress + self.patience {
                return Ok(unanswered == 0);
            }
            if now > last_expiry + PAUSE_BEFORE_RETRY {
                pool.expire(now);
                let overdue = pool.in_flight().filter(|(_, op, sent, _)| !op.is_checkout() && sent + SECOND <= now);
                Vec::from_iter(overdue.map(|it| (it.2, it.3)))
                    .into_iter()
                    .for_each(|(sent, to)| pool.suspect(to, sent));
                balancer.refresh(&mut pool);
                last_expiry = now;
            }
            pool.wait(10 * MILLISECOND, |(cart, op, sent, gateway), reply| {
                let (answered, answer) = (clock.now(), self.wire.decode(cart, &op, &reply));
                let event = Event { cart, op, sent, answered, answer, with_token: false, part: Part::Extra };
                events.push((event, gateway, matches!(reply, Reply::Unsent)));
            })?;
            for (mut event, gateway, is_unsent) in events.drain(..) {
                // A balancer passes over a gateway that refuses connections, and the client never hears of it.
                if is_unsent && pool.any_up(event.answered) {
                    unsent.push_front((event.answered, event.cart, event.op, Some(gateway)));
                    continue;
                }
                on_event(&mut event)?;
                if event.answer.is_final() {
                    (unanswered, last_progress) = (unanswered - 1, event.answered);
                } else {
                    unsent.push_back((event.answered + PAUSE_BEFORE_RETRY, event.cart, event.op, Some(gateway)));
                }
            }
        }
    }

    /// Like `complete`, where a service that stops answering is an error and not a finding.
    pub fn require(
        &self,
        requests: impl Iterator<Item = (Cart, Op)>,
        on_event: impl FnMut(&mut Event) -> Result<()>,
    ) -> Result<()> {
        if !self.complete(requests, on_event)? {
            bail!("the service gave no final answer for {} s", self.patience / SECOND);
        }
        Ok(())
    }
}

/// Runs `work` once for each input, each on a thread of its own.
pub fn in_parallel<I: Send, T: Send>(
    inputs: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = inputs.into_iter().map(|input| scope.spawn(|| work(input))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap_or_else(|why| std::panic::resume_unwind(why))).collect()
    })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{SocketAddr, TcpListener};

    use super::*;
    use crate::history::Answer;
    use crate::shop::Shop;

    /// A gateway that acknowledges every request, and the address of one that has stopped listening.
    fn gateways() -> [SocketAddr; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || {
            let mut stream = listener.accept().unwrap().0;
            while stream.read(&mut [0; 4096]).is_ok_and(|bytes| bytes > 0) {
                stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{}").unwrap();
            }
        });
        [address, SocketAddr::from(([127, 0, 0, 1], 1))]
    }

    fn answers(gateways: &[SocketAddr], patience: Micros) -> Vec<Answer> {
        let wire = Wire { shop: Shop { seed: 0, carts: 1, items: 1 }, admin_token: String::new(), tag: 0 };
        let gateways = Gateways::fixed(gateways.into());
        let client = Client { gateways, http2: false, wire, clock: Clock::start(), window: 1, patience };
        let (requests, mut answers) = ([(Cart(0), Op::Remove { line: 0 })].into_iter(), Vec::new());
        let note = |event: &mut Event| {
            answers.push(event.answer.clone());
            Ok(())
        };
        client.complete(requests, note).unwrap();
        answers
    }

    #[test]
    fn a_gateway_that_refuses_connections_is_passed_over_and_no_attempt_is_counted() {
        let [up, down] = gateways();
        assert_eq!(answers(&[&[down; 99][..], &[up]].concat(), 60 * SECOND), [Answer::Saved]);
    }

    #[test]
    fn an_attempt_is_refused_if_no_gateway_takes_its_connection() {
        assert_eq!(answers(&gateways()[1..], SECOND).first(), Some(&Answer::Refused));
    }
}
