//! Requests that are not being timed: as many at once as the service will take, each sent until its answer is final.

use std::collections::VecDeque;
use std::net::SocketAddr;

use anyhow::{Result, bail};

use crate::clock::{Clock, MILLISECOND, Micros, SECOND};
use crate::history::{Event, Op, Part};
use crate::http::{Pool, Reply};
use crate::shop::Cart;
use crate::wire::{Buffers, Wire};

const PAUSE_BEFORE_RETRY: Micros = 100 * MILLISECOND;

#[derive(Clone)]
pub struct Client {
    pub gateways: Vec<SocketAddr>,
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
    /// Reports every attempt to `on_event`, whose error stops the batch. Returns whether all got a final answer.
    pub fn complete(
        &self,
        mut requests: impl Iterator<Item = (Cart, Op)>,
        mut on_event: impl FnMut(&mut Event) -> Result<()>,
    ) -> Result<bool> {
        let clock = self.clock;
        let mut pool = Pool::new(&self.gateways, self.window, clock)?;
        let (mut buffers, mut events) = (Buffers::default(), Vec::new());
        let mut retries = VecDeque::<(Micros, Cart, Op)>::new();
        let (mut unanswered, mut turn, mut last_progress, mut last_expiry) = (0, 0, clock.now(), 0);
        loop {
            let now = clock.now();
            while let Some(gateway) = pool.choose(turn, now) {
                let (cart, op) = if retries.front().is_some_and(|(due, ..)| *due <= now) {
                    retries.pop_front().map(|(_, cart, op)| (cart, op)).expect("there is a front")
                } else if let Some(request) = (unanswered < self.window).then(|| requests.next()).flatten() {
                    unanswered += 1;
                    request
                } else {
                    break;
                };
                let (bytes, deadline) = (self.wire.encode(cart, &op, None, &mut buffers), now + attempt_limit(&op));
                pool.send(gateway, bytes, (cart, op, now), deadline);
                turn = gateway + 1;
            }
            if unanswered == 0 || now > last_progress + self.patience {
                return Ok(unanswered == 0);
            }
            if now > last_expiry + PAUSE_BEFORE_RETRY {
                pool.expire(now);
                last_expiry = now;
            }
            pool.wait(10 * MILLISECOND, |(cart, op, sent), reply| {
                let (answered, answer) = (clock.now(), self.wire.decode(cart, &op, &reply));
                let event = Event { cart, op, sent, answered, answer, with_token: false, part: Part::Extra };
                events.push((event, matches!(reply, Reply::Unsent)));
            })?;
            for (mut event, is_unsent) in events.drain(..) {
                // A balancer passes over a gateway that refuses connections, and the client never hears of it.
                if is_unsent && pool.any_up(event.answered) {
                    retries.push_front((event.answered, event.cart, event.op));
                    continue;
                }
                on_event(&mut event)?;
                if event.answer.is_final() {
                    (unanswered, last_progress) = (unanswered - 1, event.answered);
                } else {
                    retries.push_back((event.answered + PAUSE_BEFORE_RETRY, event.cart, event.op));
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
    use std::net::TcpListener;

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
        let client = Client { gateways: gateways.into(), wire, clock: Clock::start(), window: 1, patience };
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
        assert_eq!(answers(&[down, up], 60 * SECOND), [Answer::Saved]);
    }

    #[test]
    fn an_attempt_is_refused_if_no_gateway_takes_its_connection() {
        assert_eq!(answers(&gateways()[1..], SECOND).first(), Some(&Answer::Refused));
    }
}
