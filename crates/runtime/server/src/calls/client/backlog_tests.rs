//! A service whose queue of connections is full. These tests give the client its time.

use std::io::Write;
use std::net::TcpListener;
use std::sync::mpsc::Receiver;

use socket2::{SockFilter, SockRef};

use super::*;
use crate::calls::Calls;
use crate::calls::pool_tests::{ANSWER, calls, read_request};
use crate::calls::tests::call_to;

/// Call 1 is on the only connection that the service takes.
struct Scene {
    calls: Calls,
    client: Client,
    reports: Receiver<Report>,
    listener: TcpListener,
}

/// Makes the system drop every packet that comes for this socket, as it does for a full queue.
fn deafen(socket: SockRef) {
    socket.attach_filter(&[SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)]).unwrap();
}

impl Scene {
    fn new() -> (Scene, std::net::TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (mut calls, reports) = calls(100, Default::default());
        let mut scene = Scene { client: calls.open_client().unwrap(), calls, reports, listener };
        // No pause of this thread can then bring a call to its time limit.
        scene.client.now += Duration::from_secs(3600);
        scene.begin(1);
        let (mut service, _) = scene.listener.accept().unwrap();
        deafen((&scene.listener).into());
        scene.serve_until(|client| client.attempts[&1].carrier.is_some());
        read_request(&mut service);
        scene.serve_until(|client| !client.attempts[&1].is_unsent(&client.connections));
        (scene, service)
    }

    fn begin(&mut self, id: CallId) {
        let call = call_to(format!("http://{}/", self.listener.local_addr().unwrap()));
        self.calls.start(id, id.to_string(), call, &[]).unwrap();
        self.client.now += Duration::from_millis(1);
        assert!(self.client.begin_next());
    }

    fn serve_until(&mut self, is_done: impl Fn(&Client) -> bool) {
        while !is_done(&self.client) {
            std::thread::sleep(Duration::from_millis(1));
            self.client.connections[0].stream.socket.assume_readable();
            self.client.serve(0);
        }
    }

    /// The calls that have ended with no response, and whether each was unsent.
    fn failures(&self) -> Vec<(CallId, bool)> {
        let failure = |report| if let Report::Called(id, Err(it)) = report { Some((id, it.is_unsent)) } else { None };
        self.reports.try_iter().filter_map(failure).collect()
    }
}

#[test]
fn a_call_that_gets_no_connection_in_time_is_unsent_and_one_that_has_arrived_goes_on() {
    let (mut scene, _service) = Scene::new();
    scene.begin(2);
    scene.client.sweep(scene.client.now + CONNECT_LIMIT);
    assert_eq!(scene.failures(), [(2, true)]);
    scene.client.sweep(scene.client.now + TIME_LIMIT);
    assert_eq!(scene.failures(), [(1, false)]);
}

#[test]
fn a_freed_connection_goes_to_the_oldest_call_which_is_unsent_if_the_service_takes_none_of_it() {
    let (mut scene, mut service) = Scene::new();
    [3, 2].into_iter().for_each(|id| scene.begin(id));
    deafen((&service).into());
    service.write_all(ANSWER).unwrap();
    scene.serve_until(|client| !client.attempts.contains_key(&1));
    assert_eq!([3, 2].map(|id| scene.client.attempts[&id].carrier), [Some(0), None]);
    scene.client.sweep(scene.client.now + CONNECT_LIMIT);
    assert_eq!(scene.failures(), [(3, true), (2, true)]);
}

#[test]
fn one_call_that_is_stuck_without_a_connection_is_reported_when_others_are_abandoned() {
    let (mut scene, _service) = Scene::new();
    (2..=6).for_each(|id| scene.begin(id));
    scene.client.abandon(6);
    assert_eq!(scene.failures(), [(6, true)]);
    scene.client.now += Duration::from_millis(600);
    [1, 5].into_iter().for_each(|id| scene.client.abandon(id));
    assert_eq!(scene.failures(), [(1, false), (2, true), (5, true)]);
}

/// Such a failure comes at once, as a refusal does, and says nothing of the service's queue.
#[test]
fn a_call_that_cannot_be_made_is_not_unsent() {
    let (mut scene, _service) = Scene::new();
    scene.calls.start(2, "2".into(), call_to("http://a b/".into()), &[]).unwrap();
    assert!(scene.client.begin_next());
    assert_eq!(scene.failures(), [(2, false)]);
}
