//! Connections that carry many calls at once, because their service chose HTTP/2 in its handshake of TLS.
//!
//! A call that has been given to one counts as sent, unless an orderly `GOAWAY` says that its stream is ignored. Either way
//! a call whose stream fails is reported as having no response, and is not repeated here.

use becalm_node::CallId;

use super::pool::{CONNECT_LIMIT, Connection, IDLE_LIMIT, Usage};
use super::{Attempt, Client};
use crate::calls::Failure;
use crate::calls::http2::{Link, is_a_misunderstanding};

impl Client {
    /// Begins HTTP/2 on a connection whose handshake has just ended, with these `early` bytes.
    pub(super) fn begin_sharing(&mut self, index: usize, early: Vec<u8>) -> Result<(), Failure> {
        let connection = &mut self.connections[index];
        // Otherwise calls would go on joining a connection whose packets are all being lost.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&connection.stream.socket.stream).set_tcp_user_timeout(Some(CONNECT_LIMIT))?;
        connection.usage = Usage::Shared(Link::new(self.now, early)?.into());
        let pool = &mut self.pools[connection.pool];
        pool.shared.push(index);
        pool.calls_per_connection.get_or_insert(100);
        self.unflushed.insert(index);
        self.sweep_by(self.now + CONNECT_LIMIT);
        Ok(())
    }

    pub(super) fn link(&mut self, index: usize) -> &mut Link {
        let Usage::Shared(link) = &mut self.connections[index].usage else { unreachable!("it is a shared one") };
        link
    }

    /// Reads and writes. Each call ends by its own stream, which may have its whole response although the connection has ended.
    pub(super) fn serve_shared(&mut self, index: usize) {
        let Some(Connection { usage: Usage::Shared(link), stream, pool, .. }) = self.connections.get_mut(index) else {
            return;
        };
        let pool = &mut self.pools[*pool];
        if let Err(failure) = link.advance(self.now, stream, &mut self.read_buffer) {
            pool.refuses_http2 |= is_a_misunderstanding(&failure);
            self.close(index);
        } else if link.is_retired && link.calls.is_empty() {
            self.close(index);
        } else {
            pool.has_news |= !pool.waiting.is_empty() && link.has_room() && !stream.socket.has_hung_up();
            self.ready.extend(link.wants_to_read(stream).then_some(index));
            if link.heard_at.is_some() && pool.calls_per_connection.is_some() {
                pool.calls_per_connection = Some(link.most_calls().max(1));
            }
        }
    }

    /// Parts the calls of a connection that is being closed from it, and has each look at what is left of its stream.
    pub(super) fn end_sharing(&mut self, pool: usize, index: usize, link: &Link) {
        self.pools[pool].shared.retain(|&other| other != index);
        if link.heard_at.is_none() {
            self.pools[pool].calls_per_connection = None;
        }
        self.unflushed.remove(&index);
        self.pools[pool].has_news = true;
        for id in &link.calls {
            self.attempts.get_mut(id).expect("a call leaves its connection when it ends").shared = None;
        }
        self.woken.lock().extend(&link.calls);
    }

    /// Reads the responses that have more.
    pub(super) fn receive_from_streams(&mut self) {
        let woken = std::mem::take(&mut *self.woken.lock());
        for id in woken {
            let Some(attempt) = self.attempts.get_mut(&id).filter(|attempt| attempt.exchange.is_some()) else {
                continue;
            };
            self.unflushed.extend(attempt.shared.map(|(index, _)| index));
            let mut outcome = Ok(true);
            while matches!(outcome, Ok(true)) && !attempt.is_in_line() && !attempt.reader.is_whole() {
                outcome = attempt.exchange.as_mut().expect("it has one").read(&mut attempt.reader);
            }
            if let Err(failure) = outcome.and_then(|_| self.review(id, false)) {
                self.fail_on_connection(id, failure);
            }
        }
    }

    pub(super) fn fail_on_connection(&mut self, id: CallId, failure: Failure) {
        let attempt = self.attempts.get_mut(&id).expect("it is in flight");
        self.pools[attempt.pool].refuses_http2 |= is_a_misunderstanding(&failure);
        attempt.may_have_left &= !attempt.exchange.as_ref().is_some_and(|it| it.was_ignored(&failure));
        self.fail(id, failure);
    }

    /// Takes a call that has ended off its connection, on which it was `sent_at`. It `is_over` if the service has
    /// answered it or will ignore it.
    pub(super) fn leave(&mut self, id: CallId, index: usize, sent_at: std::time::Instant, is_over: bool) {
        let is_blocked = self.connections[index].stream.socket.held() > 0;
        let (now, link) = (self.now, self.link(index));
        // The rest of its request may be among the bytes or the streams that wait, and must not be sent once the call has ended.
        if !is_over && (is_blocked || link.is_over_its_limit()) {
            link.must_write_by = Some(now);
        }
        link.calls.remove(&id);
        link.used_at = now;
        // A service may hang on one connection, and answer on a new one.
        link.is_retired |= !is_over && link.heard_at.is_none_or(|heard_at| heard_at <= sent_at);
        self.unflushed.insert(index);
        let pool = &mut self.pools[self.connections[index].pool];
        pool.has_news |= !pool.waiting.is_empty();
        self.sweep_by(now + IDLE_LIMIT);
    }

    /// Gives the waiting calls to the connections that have room, and makes more for the rest.
    pub(super) fn share_out(&mut self) {
        for number in 0..self.pools.len() {
            self.pools[number].has_news = false;
            if self.pools[number].refuses_http2 {
                self.pools[number].calls_per_connection = None;
                for index in self.pools[number].shared.clone() {
                    let was_retired = std::mem::replace(&mut self.link(index).is_retired, true);
                    self.unflushed.extend((!was_retired).then_some(index));
                }
            }
            while let Some(&(_, id)) = self.pools[number].waiting.first()
                && let Some(index) = self.with_room(number)
            {
                self.pools[number].waiting.pop_first();
                self.send(id, index);
            }
            self.pools[number].may_lack_dials &= !self.pools[number].waiting.is_empty();
            if self.pools[number].may_lack_dials {
                self.dial_for(number, self.calls_that_need_a_dial(number));
                // No socket stirs when a dial becomes overdue.
                self.sweep_by(self.now + CONNECT_LIMIT / 4);
            }
        }
    }

    pub(super) fn flush_shared(&mut self) {
        while let Some(index) = self.unflushed.pop_first() {
            self.serve_shared(index);
        }
    }

    /// The first that has room, so that those which are not needed become idle. One that the service has closed has none.
    fn with_room(&self, pool: usize) -> Option<usize> {
        self.pools[pool].shared.iter().copied().find(|&index| {
            let Connection { usage, stream, .. } = &self.connections[index];
            matches!(usage, Usage::Shared(link) if link.has_room()) && !stream.socket.has_hung_up()
        })
    }

    /// The waiting calls for which a connection must now be made. They are the newest, which will still be waiting when it is.
    pub(super) fn calls_that_need_a_dial(&self, number: usize) -> Vec<CallId> {
        let pool = &self.pools[number];
        let waiting = pool.waiting.iter().rev().map(|&(_, id)| id);
        let mut undialed = Vec::from_iter(waiting.filter(|id| self.attempts[id].dialed.is_none()));
        match pool.calls_per_connection {
            Some(calls) => {
                let is_new = |&&index: &&usize| matches!(&self.connections[index].usage, Usage::Shared(link) if link.heard_at.is_none());
                // A handshake may hang, so the others do not wait long for one call's.
                let is_under_way = |it: &Attempt| it.dialed.is_some() && self.now < it.dialed_at + CONNECT_LIMIT;
                let dials = pool.waiting.iter().filter(|(_, id)| is_under_way(&self.attempts[id])).count();
                let coming = dials + pool.shared.iter().filter(is_new).count();
                undialed.truncate(pool.waiting.len().div_ceil(calls).saturating_sub(coming));
            }
            None => undialed.reverse(),
        }
        undialed
    }
}
