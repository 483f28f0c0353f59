//! A hub's thread. It has no node: each turn reads every link, and writes what came to the links that it is for.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::Result;
use mio::{Events, Poll};

use crate::admin::Admin;
use crate::clock::Clock;
use crate::net::Source;
use crate::os;
use crate::pace::Pace;
use crate::peers::Peers;
use crate::place::Place;

/// What a forwarded packet counts for, in judging whether the hub is busy.
const PACKET_BYTES: usize = 100;

pub fn run(place: &Place) -> Result<Infallible> {
    os::raise_file_limit();
    os::avoid_huge_pages();
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1024));
    let mut peers = Peers::start(place, poll.registry())?;
    let mut admin = Admin::listen(place, poll.registry())?;
    let (mut clock, mut pace) = (Clock::new(), Pace::new(Some(place.cluster.hub_batch_ms())));
    tracing::info!(node = %place.node().name, role = %place.node().role, address = %place.ip, "started");
    loop {
        let (began, before) = (clock.now(), peers.counts().packets_forwarded);
        peers.receive(began, poll.registry(), &mut |_, _| {});
        peers.flush(began, poll.registry());
        admin.serve(began, poll.registry(), None, &peers, 0, None);

        let mut now = clock.now();
        let earliest = began + pace.period(now, (peers.counts().packets_forwarded - before) as usize * PACKET_BYTES);
        let due = peers.next_turn().min(admin.server.next_turn());
        if now < earliest && due > 0 {
            std::thread::sleep(Duration::from_micros(earliest - now));
            now = clock.now();
        }
        match poll.poll(&mut events, Some(Duration::from_micros(due.saturating_sub(now)))) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            other => other?,
        }
        for event in &events {
            match Source::of(event.token()) {
                (Source::Peers, number) => peers.note(number, event),
                (Source::Admin, number) => admin.server.note(number, event),
                _ => {}
            }
        }
    }
}
