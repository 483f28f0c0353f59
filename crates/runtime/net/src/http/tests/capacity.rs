//! The limit on open requests, with clients of HTTP/2 that keep to it.

use super::client::*;
use super::http2::{connected, respond, rig, waiting};
use super::*;

const USUAL_LIMIT: usize = 4096;

/// A handler that answers so many requests in each millisecond, the oldest first, and a client that always has more.
struct Surge {
    rig: Rig,
    client: Client,
    open: usize,
    /// The handler's first requests, which it never answers.
    parked: usize,
    answered: usize,
}

impl Surge {
    fn new(parked: usize) -> Surge {
        let mut rig = rig();
        let mut client = connected(&mut rig);
        waiting(&mut rig, &mut client, parked);
        Surge { rig, client, open: parked, parked, answered: 0 }
    }

    fn backlog(&self) -> usize {
        self.rig.later.len() - self.parked
    }

    /// The client sends at most `offered` in each millisecond.
    fn run(&mut self, milliseconds: usize, offered: usize, served: usize) {
        for _ in 0..milliseconds {
            self.rig.now += MILLISECOND;
            let count = offered.min(self.client.limit.saturating_sub(self.open));
            waiting(&mut self.rig, &mut self.client, count);
            let done = Vec::from_iter(self.rig.later.drain(self.parked..self.parked + served.min(self.backlog())));
            done.iter().for_each(|&id| respond(&mut self.rig, id, "done"));
            (self.open, self.answered) = (self.open + count - done.len(), self.answered + done.len());
            let backlog = self.backlog();
            self.rig.server.report_backlog(backlog);
            self.client.catch_up(&mut self.rig);
            self.client.answers.clear();
        }
    }
}

#[test]
fn in_a_surge_a_client_may_keep_open_what_is_parked_and_what_can_be_answered_in_time() {
    for parked in [0, 1500] {
        let mut surge = Surge::new(parked);
        surge.run(700, 30, 10);
        let before = surge.answered;
        for _ in 0..130 {
            surge.run(10, 30, 10);
            assert!(surge.backlog() < 50 * 10, "{} are waiting", surge.backlog());
            assert_eq!(surge.rig.server.most_requests(), Some(parked + 25 * 10));
            assert_eq!(surge.rig.server.most_requests_beside(parked), Some(25 * 10));
        }
        assert_eq!((surge.answered - before, surge.client.resets.len()), (1300 * 10, 0));
        assert_eq!(surge.rig.server.connections[0].http2.as_ref().unwrap().rank(surge.rig.now), 0);

        // The client is told that the shortage is over even if it sends nothing.
        surge.run(50, 0, 10);
        for _ in 0..2 {
            surge.rig.now += 2 * SECOND;
            surge.rig.iterate();
        }
        surge.client.until(&mut surge.rig, |client, _| client.limit == USUAL_LIMIT);
        assert_eq!(surge.rig.server.most_requests(), None);
    }
}

/// A distant client has much of its limit on the network.
#[test]
fn the_limit_rises_for_as_long_as_it_leaves_the_queue_short() {
    let mut surge = Surge::new(0);
    surge.run(700, 30, 10);
    surge.run(15, 0, 10);
    surge.run(400, 10, 10);
    assert!(surge.rig.server.most_requests().is_some_and(|most| most >= 3 * 25 * 10));
    assert!(surge.client.limit > 2 * 25 * 10);
}

#[test]
fn a_burst_that_is_soon_served_lowers_no_limit() {
    let mut surge = Surge::new(0);
    surge.run(1, 1500, 10);
    for _ in 0..30 {
        surge.run(10, 0, 10);
        assert_eq!((surge.client.limit, surge.rig.server.most_requests()), (USUAL_LIMIT, None));
    }
}

#[test]
fn parked_requests_raise_the_limit() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    for _ in 0..5 {
        waiting(&mut rig, &mut client, 2000);
        rig.now += 10 * MILLISECOND;
        client.assert_served(&mut rig);
        assert!(client.limit >= 2 * rig.later.len());
    }
    client.frame(SETTINGS, 0, 0, &[0, 4, 0, 1, 0, 0]);
    client.assert_served(&mut rig);
    assert!(client.resets.is_empty());
}

#[test]
fn requests_that_wait_for_the_thread_begin_a_shortage_and_are_counted_until_their_clients_go() {
    let mut rig = admission::rig();
    let mut multiplexed = connected(&mut rig);
    let clients = admission::pool(&mut rig, 200);
    admission::send(&clients, "GET /costly HTTP/1.1\r\n\r\n");
    (0..100).for_each(|_| _ = multiplexed.get("/costly"));
    multiplexed.until(&mut rig, |_, rig| rig.server.capacity.waiting + rig.handled.len() == 300);
    assert_eq!(rig.server.most_requests(), None);
    rig.now += 200 * MILLISECOND;
    rig.iterate();
    assert_eq!(rig.server.most_requests(), Some(64));
    drop((clients, multiplexed));
    rig.run_until(|rig| rig.server.connections.is_empty());
    assert_eq!(rig.server.capacity.waiting, 0);
}
