//! More new connections than the server has time for, for longer than one burst.

use std::thread::sleep;

use becalm_node::flow_control::LONGEST_WAIT;

use super::admission::{self, REAL_WAIT, pool, send};
use super::*;
use crate::os::tcp::backlog;

/// Its clock is at the beginning of time, so no request can be late for having waited in the kernel of a slow machine.
fn rig() -> Rig {
    Rig { now: Time::MIN, ..admission::rig() }
}

/// Opens connections that leave work undone in each of the next 400 iterations, for as long as they are kept.
fn keep_behind(rig: &mut Rig) -> Vec<TcpStream> {
    rig.server.limits.buffered_bytes = 16 << 20;
    let clients = pool(rig, 2 * WORK_PER_ITERATION);
    send(&clients, &"GET /busy HTTP/1.1\r\n\r\n".repeat(200));
    sleep(REAL_WAIT);
    clients
}

/// Opens connections and closes them at once. Some may be refused.
fn connect_and_hang_up(rig: &Rig, count: usize) {
    let address = rig.server.listener.local_addr().unwrap();
    (0..count).for_each(|_| _ = TcpStream::connect(address));
}

/// Offers 12,000 connections, of which each iteration gets fewer than it may accept. The server's clock stands still.
fn offer_a_stream(rig: &mut Rig) {
    for _ in 0..120 {
        connect_and_hang_up(rig, 100);
        rig.iterate();
    }
}

/// Waits until the kernel has finished so many handshakes, without letting the server accept them.
fn await_backlog(rig: &Rig, length: usize) {
    for _ in 0..30_000 {
        if backlog(&rig.server.listener).0 >= length {
            return;
        }
        sleep(Duration::from_millis(1));
    }
    panic!("they never came");
}

fn is_refusing(rig: &Rig) -> bool {
    let attempt = TcpStream::connect(rig.server.listener.local_addr().unwrap());
    attempt.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}

#[test]
fn a_server_that_stays_behind_refuses_a_stream_of_connections_and_one_with_time_to_spare_does_not() {
    for is_behind in [true, false] {
        let mut rig = rig();
        let _busy = is_behind.then(|| keep_behind(&mut rig));
        offer_a_stream(&mut rig);
        assert_eq!(is_refusing(&rig), is_behind);
    }
}

#[test]
fn a_server_that_stays_behind_goes_on_admitting_some_newcomers() {
    let mut rig = rig();
    let _busy = keep_behind(&mut rig);
    offer_a_stream(&mut rig);
    rig.now += LONGEST_WAIT;
    rig.iterate();
    let (before, _newcomers) = (rig.server.accepted, [(); 100].map(|()| rig.client("")));
    await_backlog(&rig, 100);
    rig.iterate();
    assert!(rig.server.has_queued_work());
    assert_eq!(rig.server.accepted - before, 100);
}

#[test]
fn clients_that_hang_up_once_they_are_answered_are_not_rationed() {
    let mut rig = rig();
    let busy = keep_behind(&mut rig);
    for _ in 0..120 {
        send(&busy, &"GET /busy HTTP/1.1\r\n\r\n".repeat(4));
        let clients = [(); 100].map(|()| rig.client("GET /once HTTP/1.1\r\n\r\n"));
        let before = rig.server.accepted;
        await_backlog(&rig, clients.len());
        rig.iterate();
        assert_eq!(rig.server.accepted - before, 100, "they wait for tokens");
        clients.iter().for_each(|client| assert!(rig.read(client, "GET /once ").starts_with("HTTP/1.1 200")));
    }
    assert!(rig.server.has_queued_work());
}

/// The queue of a thread that is fully used is often empty for a moment.
#[test]
fn an_overdrawn_server_listens_again_when_its_thread_has_been_idle_and_not_as_soon_as_its_queue_is_empty() {
    let mut rig = rig();
    let busy = keep_behind(&mut rig);
    offer_a_stream(&mut rig);
    drop(busy);
    rig.run_until(|rig| rig.server.connections.is_empty() && !rig.server.has_queued_work());
    rig.iterate();
    assert!(is_refusing(&rig));
    rig.server.take_abandoned().for_each(drop);
    assert!((rig.now + 1..=rig.now + MILLISECOND).contains(&rig.server.next_iteration()));
    rig.server.report_idle(10 * MILLISECOND);
    rig.iterate();
    assert!(!is_refusing(&rig));
}

/// Such connections leave no work in the queue, but on a front they take the shard's time.
#[test]
fn one_long_backlog_of_clients_that_hung_up_after_another_gets_further_attempts_refused() {
    let mut rig = rig();
    let count = backlog(&rig.server.listener).1.min(2000);
    for _ in 0..12_000 / count {
        connect_and_hang_up(&rig, count);
        rig.iterate();
    }
    assert!(is_refusing(&rig));
}

/// Overdraws the bucket by several seconds' worth, with long backlogs that are each followed by a spell of refusing.
fn run_up_a_debt(rig: &mut Rig) {
    let count = backlog(&rig.server.listener).1.min(4000);
    for _ in 0..28_000 / count {
        connect_and_hang_up(rig, count);
        rig.iterate();
        rig.now += LONGEST_WAIT;
        rig.iterate();
    }
}

#[test]
fn a_server_that_listens_again_leaves_no_newcomer_waiting_for_its_debt_to_be_paid() {
    let mut rig = rig();
    let _busy = keep_behind(&mut rig);
    run_up_a_debt(&mut rig);
    let (before, _newcomer) = (rig.server.accepted, rig.client("GET / HTTP/1.1\r\n\r\n"));
    await_backlog(&rig, 1);
    for _ in 0..9 {
        rig.now += 100 * MILLISECOND;
        rig.iterate();
    }
    assert!(rig.server.has_queued_work());
    assert!(rig.server.accepted > before, "it has been neither accepted nor refused");
}

#[test]
fn a_drain_serves_a_backlog_that_was_waiting_for_tokens() {
    let mut rig = rig();
    let _busy = keep_behind(&mut rig);
    rig.iterate();
    rig.server.newcomers.take_many(rig.now, rig.server.newcomers.available(rig.now));
    let newcomers = [(); 50].map(|()| rig.client("GET /new HTTP/1.1\r\n\r\n"));
    await_backlog(&rig, newcomers.len());
    rig.iterate();
    assert_eq!(backlog(&rig.server.listener).0, newcomers.len());
    rig.server.drain(false);
    newcomers.iter().for_each(|client| assert!(rig.read(client, "GET /new ").starts_with("HTTP/1.1 200")));
    assert!(is_refusing(&rig));
}

#[test]
fn connections_that_wait_to_be_accepted_begin_a_shortage() {
    let mut rig = rig();
    rig.server.limits.connections = 1;
    let _served = rig.client("GET /later HTTP/1.1\r\n\r\n");
    rig.run_until(|rig| !rig.later.is_empty());
    let _waiting = [(); 100].map(|()| rig.client("GET /later HTTP/1.1\r\n\r\n"));
    await_backlog(&rig, 100);
    rig.iterate();
    assert_eq!(rig.server.most_requests(), None);
    rig.now += 200 * MILLISECOND;
    rig.iterate();
    assert_eq!(rig.server.most_requests(), Some(1 + 64));
}
