//! What the server does for connections that speak HTTP/2, and so carry many requests at once.
//!
//! A request cannot wait unread in such a socket, since the fresh requests and the resets behind it would wait too. So
//! these connections are read from a queue of their own, with an allowance of their own in each iteration, and it is
//! their streams that stand in the main queue.

use becalm_node::flow_control::{STANDING, Turn};
use becalm_node::{Time, metered};

use super::admission::{REPORTED_PER_UNIT, WORK_PER_ITERATION, Work, next_turn};
use super::connection::Connection;
use super::http2::StreamId;
use super::ids::{ConnectionKey, Origin};
use super::origins::Page;
use super::{Caller, Handler, Server};

/// The streams that are refused in one iteration, on top of its other work. It is as many as one iteration can read. If
/// they took the place of other work, a few connections with thousands of streams would leave time for nothing else.
/// The limit on streams does not prevent that, since a client may open more connections.
pub const REFUSALS_PER_ITERATION: usize = 4 * WORK_PER_ITERATION;

/// The requests that one read has completed. They share an entry of the queue, since they came together.
pub struct Batch {
    connection: ConnectionKey,
    requests: std::vec::IntoIter<StreamId>,
    /// How far back their connection stood when they came.
    pub rank: usize,
}

impl Server {
    /// Sends the short answers over HTTP/1.1, and writes to each HTTP/2 connection that has been read or answered since the
    /// last time. Call it once in each iteration, after the last [`Server::respond`].
    pub fn flush(&mut self, now: Time) {
        self.send_deferred(now);
        self.capacity.review(now, self.requests.unanswered());
        while let Some(connection_id) = self.unflushed.pop() {
            let Some(connection) = self.connections.get_mut(connection_id) else { continue };
            let outcome = connection.flush_streams(now, self.capacity.shortage, &mut self.abandoned);
            self.review(now, connection_id, outcome);
            self.enqueue(now, connection_id);
        }
    }

    /// Asks every HTTP/2 client, and any that comes later, to take its next requests elsewhere. Each connection ends
    /// once those that it has begun are answered.
    pub fn go_away(&mut self) {
        self.going_away = true;
        let all = self.connections.iter().map(|(connection_id, _)| connection_id);
        all.collect::<Vec<_>>().into_iter().for_each(|connection_id| self.flush_later(connection_id));
    }

    /// When the HTTP/2 connections need the next iteration. While any is busy the server never sleeps for long, so that
    /// a long gap between iterations can only be a stall.
    pub(super) fn next_iteration_for_streams(&self) -> Time {
        if !self.unread.is_empty() || !self.unflushed.is_empty() {
            Time::MIN
        } else if self.last_iteration < self.busy_until {
            self.last_iteration + STANDING / 2
        } else {
            Time::MAX
        }
    }

    /// Reads the HTTP/2 connections that have something, as far as one iteration allows. Those that have been passed
    /// over for too long have an allowance of their own, so that a crowd of them does not keep the others unread.
    pub(super) fn read_frames(&mut self, now: Time) {
        let (mut done, mut overdue) = (0, 0);
        while done < WORK_PER_ITERATION
            && let Some(Turn { since, item: key, expired }) =
                next_turn(&mut self.unread, now, overdue < WORK_PER_ITERATION / 4)
        {
            let Some(connection_id) = self.connection_of(key) else { continue };
            let Connection { socket, http2, queued, .. } = &mut self.connections[connection_id];
            *queued = false;
            let Some(http2) = http2 else {
                // HTTP/2 ended while the connection waited here, and its last bytes may still have to be sent.
                self.enqueue(now, connection_id);
                continue;
            };
            let outcome = http2.receive(now, since, socket, &mut self.buffers.input);
            let has_input = http2.has_input(socket);
            self.busy_until = self.busy_until.max(http2.busy_until());
            let (rank, work) = (http2.rank(now), 1 + outcome.as_ref().map_or(0, |news| news.work));
            *(if expired && overdue < WORK_PER_ITERATION / 4 { &mut overdue } else { &mut done }) += work;
            let outcome = outcome.map(|news| {
                self.abandoned.extend(news.abandoned);
                if !news.requests.is_empty() {
                    let batch = Batch { connection: key, requests: news.requests.into_iter(), rank };
                    self.push(since, Work::Streams(Box::new(batch)));
                }
            });
            self.flush_later(connection_id);
            self.review(now, connection_id, outcome);
            // What is left in the socket may be as old. Once that is too old, it must not go first at every turn.
            // What is left to send waits for the flush, and until then another turn would do nothing.
            if has_input {
                self.enqueue(if expired { now } else { since }, connection_id);
            }
        }
    }

    /// Gives the handler a batch's requests until they have cost `most` units of work, and queues the rest again.
    /// Returns how many units they cost.
    pub(super) fn serve_streams(
        &mut self,
        now: Time,
        Turn { since, item: mut batch, expired }: Turn<Box<Batch>>,
        most: usize,
        handler: &mut Handler,
    ) -> usize {
        let Some(connection_id) = self.connection_of(batch.connection) else { return 0 };
        let Connection { http2: Some(http2), over_limit, socket, .. } = &mut self.connections[connection_id] else {
            return 0;
        };
        let (late, waited, privacy) = (expired || *over_limit, now.since(since), socket.privacy);
        let mut serve = |stream: StreamId| {
            let caller =
                Caller { id: self.requests.new_id(), late, waited, privacy, has_a_bad_host: false, page: Page::Absent };
            http2.streams_mut().serve(now, stream, caller, &mut |caller, request| {
                let response = handler(caller, request);
                if response.is_none() {
                    self.requests
                        .remember(caller.id, Origin { connection_id, stream: Some(stream), page: caller.page });
                }
                response
            })
        };
        let mut done = 0;
        while done < most
            && let Some(stream) = batch.requests.next()
        {
            let (is_served, reported) = metered(|| serve(stream));
            done += usize::from(is_served) + reported / REPORTED_PER_UNIT;
        }
        self.connections[connection_id].count_waiting(&mut self.capacity.waiting);
        self.flush_later(connection_id);
        if batch.requests.len() > 0 {
            self.push(since, Work::Streams(batch));
        }
        done
    }

    /// Takes memory back from a connection. One that speaks HTTP/2 may be a balancer's, so it first loses only its
    /// worst streams.
    pub(super) fn evict(&mut self, now: Time, connection_id: usize) {
        let connection = &mut self.connections[connection_id];
        if connection.http2.as_mut().is_some_and(|http2| http2.streams_mut().shed(now)) {
            self.buffered_bytes = self.buffered_bytes - connection.held + connection.measure(now);
            self.flush_later(connection_id);
        } else {
            self.dismiss(connection_id);
        }
    }

    pub(super) fn flush_later(&mut self, connection_id: usize) {
        if let Connection { http2: Some(http2), over_limit, .. } = &mut self.connections[connection_id] {
            http2.going_away |= self.going_away || *over_limit;
            if !std::mem::replace(&mut http2.listed, true) {
                self.unflushed.push(connection_id);
            }
        }
    }
}
