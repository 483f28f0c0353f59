//! Clients that hang up, and more clients than one iteration can serve.

use std::net::Shutdown;
use std::thread::sleep;

use becalm_node::flow_control::{LONGEST_WAIT, STANDING, Throughput};

use super::*;
use crate::http::admission::{LAST_CALL, WORK_PER_ITERATION, before};

const LATER: &str = "GET /later HTTP/1.1\r\n\r\n";
/// Tests of what the kernel knows must really wait. It then reports at least `KERNEL_WAIT`, however coarse its clock.
pub const REAL_WAIT: Duration = Duration::from_millis(100);
const KERNEL_WAIT: Micros = 80 * MILLISECOND;

pub fn rig() -> Rig {
    crate::os::raise_file_limit();
    Rig { now: Time(100 * SECOND), ..Rig::new(1000, 1 << 20) }
}

/// Opens connections that have yet to send anything.
pub fn pool(rig: &mut Rig, size: usize) -> Vec<TcpStream> {
    let open = |_| {
        let (client, before) = (rig.client(""), rig.server.accepted);
        rig.run_until(|rig| rig.server.accepted > before);
        client
    };
    (0..size).map(open).collect()
}

pub fn send(clients: &[TcpStream], wire: &str) {
    clients.iter().for_each(|mut client| client.write_all(wire.as_bytes()).unwrap());
}

/// Opens connections with enough requests to fill this many iterations, for as long as they are kept.
fn keep_busy(rig: &mut Rig, iterations: usize) -> Vec<TcpStream> {
    let clients = pool(rig, WORK_PER_ITERATION);
    send(&clients, &"GET /busy HTTP/1.1\r\n\r\n".repeat(iterations));
    clients
}

#[test]
fn a_client_that_hangs_up_or_half_closes_frees_its_connection_and_its_request() {
    for how in [Shutdown::Both, Shutdown::Write] {
        let mut rig = rig();
        let client = rig.client(LATER);
        rig.run_until(|rig| !rig.later.is_empty());
        client.shutdown(how).unwrap();
        rig.run_until(|rig| rig.server.connections.is_empty());
        assert_eq!(rig.server.take_abandoned().collect::<Vec<_>>(), rig.later);
        assert_eq!(rig.read(&client, CLOSED), "");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_request_whose_client_has_already_gone_is_not_read() {
    let mut rig = rig();
    let accepted = pool(&mut rig, 1);
    send(&accepted, LATER);
    let in_the_backlog = rig.client(LATER);
    [&accepted[0], &in_the_backlog].iter().for_each(|client| client.shutdown(Shutdown::Write).unwrap());
    sleep(REAL_WAIT);
    assert_eq!([rig.read(&accepted[0], CLOSED), rig.read(&in_the_backlog, CLOSED)], ["", ""]);
    assert_eq!((rig.handled.len(), rig.server.take_abandoned().count()), (0, 0));
}

#[test]
fn a_handler_is_told_how_long_a_request_was_queued() {
    let mut rig = rig();
    let clients = pool(&mut rig, WORK_PER_ITERATION + 1);
    send(&clients, LATER);
    sleep(REAL_WAIT);
    rig.iterate();
    rig.now += 300 * MILLISECOND;
    rig.iterate();
    let waits: Vec<_> = rig.handled.iter().map(|(caller, _)| caller.waited).collect();
    assert_eq!(waits, [vec![0; WORK_PER_ITERATION], vec![300 * MILLISECOND]].concat());
}

#[test]
#[cfg(target_os = "linux")]
fn a_wait_includes_the_time_in_the_kernels_backlog_and_buffers() {
    let mut rig = rig();
    let accepted = pool(&mut rig, 1);
    send(&accepted, LATER);
    let _in_the_backlog = rig.client(LATER);
    sleep(REAL_WAIT);
    rig.now += SECOND;
    rig.run_until(|rig| rig.handled.len() == 2);
    assert!(rig.handled.iter().all(|(caller, _)| caller.waited >= KERNEL_WAIT));
}

#[test]
fn a_standing_queue_is_served_newest_first_and_the_rest_is_refused_in_time() {
    let mut rig = rig();
    let (old, new) = (pool(&mut rig, WORK_PER_ITERATION + 1), pool(&mut rig, WORK_PER_ITERATION));
    let arrived = rig.now;
    for (clients, now) in [(&old, arrived), (&new, arrived + STANDING)] {
        send(clients, LATER);
        sleep(REAL_WAIT);
        rig.now = now;
        rig.server.last_iteration = now;
        rig.iterate();
    }
    assert_eq!(rig.later.len(), 2 * WORK_PER_ITERATION);
    rig.now = arrived + LONGEST_WAIT;
    rig.iterate();
    let (last, _) = rig.handled[2 * WORK_PER_ITERATION];
    assert_eq!((last.late, last.waited), (true, LONGEST_WAIT));
}

#[test]
fn the_oldest_of_a_short_queue_are_served_just_before_they_would_be_refused() {
    for (backlog, is_rescued) in [(0, true), (2 * WORK_PER_ITERATION, false)] {
        let mut rig = rig();
        let (old, new) = (pool(&mut rig, WORK_PER_ITERATION + 1), pool(&mut rig, WORK_PER_ITERATION));
        let (arrived, last_call) = (rig.now, rig.now + (LONGEST_WAIT - LAST_CALL));
        rig.server.report_backlog(backlog);
        (0..WORK_PER_ITERATION).for_each(|_| rig.server.capacity.answers.count(before(last_call, Throughput::PERIOD)));
        for (clients, now) in [(&old, arrived), (&new, last_call)] {
            send(clients, LATER);
            sleep(REAL_WAIT);
            (rig.now, rig.server.last_iteration) = (now, now);
            rig.iterate();
        }
        rig.now = arrived + LONGEST_WAIT;
        rig.iterate();
        let refused = rig.handled.iter().filter(|(caller, _)| caller.late).count();
        assert_eq!((rig.handled.len(), refused), (old.len() + new.len(), usize::from(!is_rescued)));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_busy_server_accepts_newcomers_at_once_and_answers_them_in_time() {
    let mut rig = rig();
    let _busy = keep_busy(&mut rig, 20);
    let newcomers = [(); 100].map(|()| rig.client("GET /new HTTP/1.1\r\n\r\n"));
    sleep(REAL_WAIT);
    rig.iterate();
    assert_eq!(rig.server.connections.len(), WORK_PER_ITERATION + newcomers.len());

    rig.now += LONGEST_WAIT;
    (0..2).for_each(|_| rig.iterate());
    assert_eq!(rig.handled.iter().filter(|(_, target)| target == "/new").count(), newcomers.len());
    sleep(REAL_WAIT);
    assert!(newcomers.iter().all(|client| client.peek(&mut [0]).is_ok_and(|length| length == 1)));
}

fn was_reset(mut client: &TcpStream) -> bool {
    client.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::ConnectionReset)
}

#[test]
#[cfg(target_os = "linux")]
fn a_busy_server_serves_a_half_full_backlog_and_refuses_further_attempts_until_it_has_caught_up() {
    for (busy_iterations, error) in [(3, Some(ErrorKind::ConnectionRefused)), (0, None)] {
        let mut rig = rig();
        let _busy = (busy_iterations > 0).then(|| keep_busy(&mut rig, busy_iterations));
        socket2::SockRef::from(&rig.server.listener).listen(300).unwrap();
        let waiting = Vec::from_iter((0..300).map(|_| rig.client(LATER)));
        sleep(REAL_WAIT);
        rig.iterate();
        let address = rig.server.listener.local_addr().unwrap();
        let attempt = TcpStream::connect_timeout(&address, Duration::from_millis(900));
        assert_eq!(attempt.err().map(|error| error.kind()), error);

        rig.run_until(|rig| rig.later.len() == waiting.len() && rig.server.next_iteration() > rig.now);
        let newcomer = rig.client("GET /new HTTP/1.1\r\n\r\n");
        assert!(rig.read(&newcomer, "GET /new ").starts_with("HTTP/1.1 200"));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_connection_for_which_there_is_no_room_is_reset_in_time() {
    let mut rig = Rig { now: Time(100 * SECOND), ..Rig::new(2, 1 << 20) };
    let _busy = [(); 2].map(|()| rig.client(LATER));
    rig.run_until(|rig| rig.later.len() == 2);
    let newcomer = rig.client(LATER);
    sleep(Duration::from_micros(LONGEST_WAIT) + REAL_WAIT);
    rig.iterate();
    rig.now += LONGEST_WAIT;
    rig.iterate();
    sleep(REAL_WAIT);
    assert!(was_reset(&newcomer), "the newcomer is still waiting");
    rig.run_until(|rig| rig.server.next_iteration() > rig.now);
    rig.client("");
}

#[test]
fn one_long_pipeline_keeps_no_newcomer_waiting() {
    let mut rig = rig();
    let greedy = pool(&mut rig, 1);
    send(&greedy, &"GET /busy HTTP/1.1\r\n\r\n".repeat(1000));
    let _newcomers = [(); 10].map(|()| rig.client(LATER));
    sleep(REAL_WAIT);
    rig.iterate();
    assert_eq!((rig.later.len(), rig.handled.len()), (10, 11));
}

#[test]
fn a_smaller_allowance_of_memory_takes_effect_without_any_traffic() {
    let mut rig = rig();
    let _stalled = [(); 10].map(|()| rig.client(&format!("GET /{}", "x".repeat(995))));
    rig.run_until(|rig| rig.server.buffered_bytes() == 10_000);
    rig.server.limits.buffered_bytes = 4000;
    rig.iterate();
    assert_eq!((rig.server.buffered_bytes(), rig.server.connections.len()), (4000, 4));
}

/// The admin port answers everything at once, and so never takes the abandoned requests.
#[test]
#[cfg(target_os = "linux")]
fn an_answer_that_cannot_be_written_leaves_nothing_to_do() {
    let mut rig = rig();
    let mut client = Some(rig.client("GET / HTTP/1.1\r\n\r\n"));
    sleep(REAL_WAIT);
    rig.server.next_accept = rig.now;
    rig.server.receive(rig.now, rig.poll.registry(), &mut |_, _| {
        socket2::SockRef::from(&client.take().unwrap()).set_linger(Some(Duration::ZERO)).unwrap();
        sleep(REAL_WAIT);
        Some(Response::readiness(true))
    });
    assert!(client.is_none() && rig.server.connections.is_empty());
    assert!(rig.server.next_iteration() > rig.now, "the server does not spin");
}

#[test]
#[cfg(target_os = "linux")]
fn draining_serves_a_connection_that_came_since_the_last_iteration_and_then_refuses_others() {
    let mut rig = rig();
    let address = rig.server.listener.local_addr().unwrap();
    rig.iterate();
    let client = rig.client("GET /just HTTP/1.1\r\n\r\n");
    sleep(REAL_WAIT);
    rig.server.drain(false);
    assert!(rig.read(&client, "GET /just ").starts_with("HTTP/1.1 200"));
    assert_eq!(TcpStream::connect(address).unwrap_err().kind(), ErrorKind::ConnectionRefused);
    (0..3).for_each(|_| rig.iterate());
    assert!(rig.server.next_iteration() > rig.now, "the server does not spin");
    assert!(rig.server.drain(true));
}

#[test]
#[cfg(target_os = "linux")]
fn draining_reads_a_request_that_has_come_since_the_last_iteration_and_closes_only_the_quiet() {
    let mut rig = rig();
    let clients = pool(&mut rig, 2);
    rig.iterate();
    send(&clients[..1], "GET /just HTTP/1.1\r\n\r\n");
    sleep(REAL_WAIT);
    assert!(!rig.server.drain(true), "the request was dropped");
    assert!(rig.read(&clients[0], CLOSED).starts_with("HTTP/1.1 200"));
    assert_eq!(rig.read(&clients[1], CLOSED), "");
}

#[test]
fn a_server_with_a_small_part_of_each_iteration_keeps_to_it() {
    let mut rig = rig();
    let _busy = keep_busy(&mut rig, 2);
    rig.server.limits.work_per_iteration = 16;
    sleep(REAL_WAIT);
    rig.iterate();
    assert_eq!(rig.handled.len(), 16);
}
