//! A hub's thread. It has no node: each iteration of its loop reads every link, and writes each packet to the link that
//! it is for.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::Result;
use becalm_cluster::Order;
use mio::{Events, Poll};

use crate::admin::Admin;
use crate::clock::Clock;
use crate::peers::Peers;
use crate::setup::NodeSetup;
use becalm_net::net::Source;
use becalm_net::os;
use becalm_node::Time;
use becalm_node::pacing::{BatchInterval, Intake};

pub fn run(setup: &NodeSetup) -> Result<Infallible> {
    os::raise_file_limit();
    os::use_huge_pages(false);
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1024));
    let mut peers = Peers::start(setup, None, Default::default(), poll.registry())?;
    let mut admin = Admin::listen(setup, poll.registry())?;
    // A hub beside its leaves spaces its writes to other machines, and so need not keep what arrives from them waiting.
    let longest_ms = match setup.cluster.has_leaves_beside(setup.node()) {
        true => setup.cluster.batch_ms,
        false => u8::try_from(setup.cluster.hub_batch() / becalm_node::MILLISECOND).ok(),
    };
    let (mut clock, mut batch_interval) = (Clock::new(), BatchInterval::new(longest_ms, false));
    tracing::info!(node = %setup.node().name, role = %setup.node().role, address = %setup.ip, "started");
    loop {
        let (began, before) = (clock.now(), peers.counts().packets_forwarded);
        peers.receive(began, poll.registry(), &mut |_, _| {});
        peers.flush(began, poll.registry());
        admin.serve(began, poll.registry(), None, &peers, None, None);
        admin.orders.follow_peers(&mut peers, None);
        for order in std::mem::take(&mut admin.orders.queue) {
            match order {
                Order::Follow(path) => _ = admin.orders.follow(&path, &mut peers),
                Order::Stop => os::exit(),
                _ => {}
            }
        }

        let mut now = clock.now();
        let mut intake = Intake::default();
        intake.small((peers.counts().packets_forwarded - before) as usize);
        let earliest = batch_interval.next_iteration(began, now, intake, false);
        let due = peers.next_iteration().min(admin.server.next_iteration());
        if now < earliest && due > Time::MIN {
            std::thread::sleep(Duration::from_micros(earliest - now));
            now = clock.now();
        }
        match poll.poll(&mut events, Some(Duration::from_micros(due.since(now)))) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            other => other?,
        }
        for event in &events {
            match Source::of(event.token()) {
                (Source::Peers, number) => peers.handle_event(number, event),
                (Source::Admin, number) => admin.server.handle_event(number, event),
                _ => {}
            }
        }
    }
}
