//! Closing an idle connection of HTTP/2, which its client may be about to use.

use super::client::*;
use super::http2::{connected, rig};
use super::*;

#[test]
fn a_request_that_begins_just_before_the_idle_limit_has_its_full_time() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    rig.now += 299 * SECOND;
    rig.iterate();
    let stream = client.begin_post("{");
    client.until(&mut rig, |_, rig| rig.server.buffered_bytes() > 0);
    rig.now += 2 * SECOND;
    rig.iterate();
    client.frame(DATA, END, stream, b"}");
    assert_eq!(client.answer(&mut rig, stream), "POST /p {}");
}

#[test]
fn requests_that_are_never_finished_do_not_keep_a_connection_for_ever() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    for _ in 0..64 {
        client.begin_post("{");
        client.send();
        (0..3).for_each(|_| rig.iterate());
        rig.now += 5 * SECOND;
    }
    client.until(&mut rig, |client, _| client.is_closed);
}

/// A request may cross the close. Its client can safely repeat it only if it knows that it was not read.
#[test]
fn an_idle_connection_is_told_which_request_was_its_last_whatever_it_is_closed_for() {
    let for_time = |rig: &mut Rig| rig.now += 300 * SECOND;
    let for_a_connection = |rig: &mut Rig| {
        rig.server.limits.connections = 1;
        connected(rig);
    };
    let for_a_session = |rig: &mut Rig| {
        rig.server.limits.session_bytes = rig.server.session_bytes();
        connected(rig);
    };
    let for_a_drain = |rig: &mut Rig| {
        rig.server.drain(false);
        rig.iterate();
        rig.server.drain(true);
    };
    for close in [for_time, for_a_connection, for_a_session, for_a_drain] {
        let mut rig = rig();
        let mut client = connected(&mut rig);
        client.assert_served(&mut rig);
        rig.now += SECOND;
        close(&mut rig);
        client.until(&mut rig, |client, _| client.is_closed);
        assert_eq!(client.goodbyes.last(), Some(&(3, 0)));
    }
}
