//! New connections: how many are accepted, how room is made for them, and what becomes of the excess.
//!
//! A client's time runs from when it begins to connect, so no attempt is ever ignored. Each iteration accepts as many
//! connections as half of its work could serve, and their requests wait in the same queue as all others. If they
//! come faster than that, the server takes in its backlog and stops listening until it has caught up. The kernel then
//! refuses further attempts at once, at no cost to this thread, and their clients know that nothing was sent.
//!
//! Opening and closing a connection costs more than answering a request, and in an overload the client of a new one is
//! likely to give up and dial again. So a token bucket limits the connections that displace other work. One crowd is
//! served whole, and a lasting flood gets the thread's idle time and only a small part of the rest.

use std::io::ErrorKind;

use becalm_node::flow_control::LONGEST_WAIT;
use becalm_node::{MILLISECOND, Micros, Time};
use mio::Registry;
use mio::net::TcpStream;
use socket2::SockRef;

use super::Server;
use super::admission::{WORK_PER_ITERATION, before};
use super::connection::Connection;
use super::ids::ConnectionKey;
use super::parse::Parser;
use super::transport::Transport;
use crate::net::Socket;
use crate::os::tcp;

/// The time in which the token bucket earns one connection. It is some twenty times what a connection costs.
pub const NEWCOMER_GAP: Micros = 500;
/// Tokens are earned this many times as fast while the thread is idle, which is faster than it could use them.
const IDLE_FACTOR: u64 = 100;
/// A backlog of this length may wait for tokens, since they are earned long before its time is up.
const SHORT_BACKLOG: usize = 2 * WORK_PER_ITERATION;

impl Server {
    /// Accepts one iteration's share of connections. They need tokens only if the last iteration left work undone.
    pub(super) fn accept_newcomers(&mut self, now: Time, is_behind: bool, registry: &Registry) {
        let share = self.limits.work_per_iteration / 2;
        if is_behind && !self.going_away {
            let accepted = self.accept_connections(now, share.min(self.newcomers.available(now)), registry);
            self.newcomers.take_many(now, accepted);
        } else {
            self.accept_connections(now, share, registry);
        }
    }

    /// Accepts at `most` so many connections, and returns how many it did.
    fn accept_connections(&mut self, now: Time, most: usize, registry: &Registry) -> usize {
        if now >= self.next_accept {
            self.backlog_since = self.backlog_since.min(now);
        }
        let mut accepted = 0;
        for _ in 0..most {
            if now < self.next_accept || self.refusing_since.is_some() {
                break;
            } else if self.make_room(now) {
                self.accept(now, registry);
                accepted += usize::from(now >= self.next_accept);
            } else {
                self.next_accept = self.eviction.for_connections.next_search;
            }
        }
        accepted
    }

    /// Tells the server that its thread has had nothing to do for so long.
    pub fn report_idle(&mut self, time: Micros) {
        self.newcomers.earn(time * IDLE_FACTOR);
    }

    /// Gives a token back for a connection whose client has hung up, if it has had all that it asked for. So clients that
    /// open a connection for each request are not rationed, unless they leave before their answers.
    pub(super) fn refund_if_served(&mut self, connection_id: usize) {
        if self.connections[connection_id].is_served() {
            self.newcomers.earn(NEWCOMER_GAP);
        }
    }

    /// When the server must next see whether it can listen again.
    pub(super) fn next_resumption(&self) -> Time {
        self.refusing_since.map_or(Time::MAX, |_| self.last_iteration + MILLISECOND)
    }

    /// Keeps the backlog from overflowing, whereupon the kernel would ignore attempts to connect, and keeps connections
    /// from waiting there for room that does not come.
    pub(super) fn limit_backlog(&mut self, now: Time, registry: &Registry) {
        if let Some(since) = self.refusing_since {
            return self.resume_listening(now, since);
        } else if self.next_accept == Time::MAX {
            self.capacity.unaccepted = 0;
            return;
        }
        let ((length, most), has_time) = (tcp::backlog(&self.listener), !self.has_queued_work());
        self.capacity.unaccepted = length;
        if length == 0 {
            self.backlog_since = Time::MAX;
        }
        let is_stuck = now < self.next_accept && now.since(self.backlog_since) >= LONGEST_WAIT;
        let longest = self.newcomers.available(now).max(SHORT_BACKLOG).min(most / 2);
        if length > longest || is_stuck {
            self.take_in_backlog(now, length, registry);
            if !has_time || self.newcomers.available(now) == 0 || self.next_accept != Time::MAX {
                // This also resets whatever is left in the backlog, which costs this thread too.
                self.newcomers.take_many(now, tcp::backlog(&self.listener).0);
                self.stop_listening();
                (self.refusing_since, self.next_accept) = (Some(now), Time::MIN);
            }
        }
    }

    /// Accepts a backlog of this `length`, and at most as many more that come meanwhile. It gives up if they come as fast
    /// as it accepts them, since the backlog would otherwise overflow.
    fn take_in_backlog(&mut self, now: Time, mut length: usize, registry: &Registry) {
        let mut most = 2 * length.max(WORK_PER_ITERATION);
        loop {
            let accepted = self.accept_connections(now, most.min(WORK_PER_ITERATION), registry);
            self.newcomers.take_many(now, accepted);
            most -= accepted;
            let (left, _) = tcp::backlog(&self.listener);
            if accepted == 0 || left >= std::mem::replace(&mut length, left) {
                return;
            }
        }
    }

    /// Listens again once all that was accepted has been served or refused, and paid for, or when its time is up.
    fn resume_listening(&mut self, now: Time, refusing_since: Time) {
        (self.next_accept, self.backlog_since) = (Time::MAX, Time::MAX);
        let has_caught_up = !self.has_queued_work() && self.newcomers.available(now) > 0;
        let is_due = has_caught_up || now >= refusing_since + LONGEST_WAIT;
        if is_due && !self.going_away && SockRef::from(&self.listener).listen(self.limits.backlog()).is_ok() {
            self.refusing_since = None;
            // A short backlog would otherwise wait, unanswered, for as long as the debt took to pay.
            self.newcomers.forgive(now);
        }
    }

    /// Has the kernel refuse attempts to connect. The port stays this server's.
    pub(super) fn stop_listening(&self) {
        _ = SockRef::from(&self.listener).shutdown(std::net::Shutdown::Read);
    }

    /// Returns whether there is room for another connection, if need be by closing an idle one.
    fn make_room(&mut self, now: Time) -> bool {
        self.connections.len() < self.limits.connections || self.close_an_idle_connection(now)
    }

    /// Accepts one connection. If there is none to be had, `next_accept` says when to try again.
    fn accept(&mut self, now: Time, registry: &Registry) {
        match self.listener.accept() {
            Ok((stream, _)) => {
                let state = tcp::state(&stream);
                // The backlog is in order of arrival, so the next connection has waited no longer than this one.
                self.backlog_since = before(now, state.open_for);
                if !state.has_hung_up {
                    self.open(now, stream, before(now, state.silent_for), registry);
                }
            }
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                if self.going_away {
                    self.stop_listening();
                }
                (self.next_accept, self.backlog_since) = (Time::MAX, Time::MAX);
            }
            // The process or the machine has run out of something, such as files.
            Err(_) => self.next_accept = self.next_sweep,
        }
    }

    fn open(&mut self, now: Time, stream: TcpStream, arrived: Time, registry: &Registry) {
        let most = self.limits.connections;
        let over_limit = self.connections.len() >= most - most / 8 && !self.close_an_idle_connection(now);
        let connection_id = self.connections.vacant_key();
        self.accepted += 1;
        let key = ConnectionKey { id: connection_id, serial: self.accepted };
        let Ok(mut socket) = Socket::new(stream, registry, self.source.token(connection_id)) else { return };
        socket.assume_readable();
        let socket = Transport::new(socket, self.tls.clone());
        self.connections.insert(Connection::new(
            now,
            socket,
            key,
            over_limit,
            Parser::new(self.own_name.clone(), self.origins),
        ));
        self.enqueue(arrived, connection_id);
    }

    /// Closes an idle connection, and returns whether there was one.
    fn close_an_idle_connection(&mut self, now: Time) -> bool {
        let idle = self.eviction.for_connections.candidate(now, &self.connections, |_| true);
        idle.map(|connection_id| self.dismiss(connection_id)).is_some()
    }

    /// Accounts for a session that a connection has just begun, and finds room for it or turns it away.
    pub(super) fn admit_session(&mut self, now: Time, connection_id: usize) {
        let Some(connection) = self.connections.get_mut(connection_id) else { return };
        let more = connection.session_bytes().saturating_sub(connection.charged_for_session);
        if more == 0 {
            return;
        }
        connection.charged_for_session += more;
        self.session_bytes += more;
        let newcomer = connection.key;
        while self.session_bytes > self.limits.session_bytes {
            let may_go = |it: &Connection| it.charged_for_session > 0 && it.key != newcomer;
            let Some(idle) = self.eviction.for_sessions.candidate(now, &self.connections, may_go) else {
                return self.dismiss(connection_id);
            };
            self.dismiss(idle);
        }
    }
}
