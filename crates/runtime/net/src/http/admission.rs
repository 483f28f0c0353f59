//! Admission: what the server does next, when it has more to do than time to do it in.
//!
//! The excess waits in the kernel, unread in its sockets, where it costs this thread nothing. Their connections stand in
//! one [`Queue`], which decides their order. `accepting` says how new connections get there.

use becalm_node::flow_control::{LONGEST_WAIT, Queue, STANDING, Turn};
use becalm_node::{Micros, Time, metered};

use super::connection::{Connection, LONG_READ, SHORT_READ};
use super::ids::{ConnectionKey, Origin};
use super::multiplexing::{Batch, REFUSALS_PER_ITERATION};
use super::{Handler, Server};
use crate::os::tcp;

/// The most work between two looks at the answers that have come. A request and a short read are each one unit.
pub const WORK_PER_ITERATION: usize = 256;
/// So are this many frames of HTTP/2, or small records of TLS.
pub const FRAMES_PER_UNIT: usize = 4;
/// And so is this much of what the handler [reports](becalm_node::count_work), for decoding a request and running its flow.
pub const REPORTED_PER_UNIT: usize = 16 << 10;

/// In a short queue, ordinary work goes first this long before it would expire. See [`Server::next_in_queue`].
pub const LAST_CALL: Micros = 2 * STANDING;

/// An entry of the queue.
pub enum Work {
    /// A connection has a request to read, or room for more of a response.
    Serve(ConnectionKey),
    /// A connection has more of a request that did not fit in one read.
    Upload(ConnectionKey),
    /// One read of an HTTP/2 connection has completed these requests.
    Streams(Box<Batch>),
}

impl Work {
    fn class(&self) -> usize {
        match self {
            Work::Streams(batch) if batch.rank > 0 => batch.rank,
            Work::Serve(_) | Work::Streams(_) => 0,
            Work::Upload(_) => 1,
        }
    }
}

impl Server {
    /// Queues what the system has reported, and closes the connections whose clients have hung up, without reading them.
    pub(super) fn queue_arrivals(&mut self, now: Time) {
        let previous = std::mem::replace(&mut self.last_iteration, now);
        // Whatever is reported now came after the previous iteration. Only if that was long ago is it worth a system
        // call to learn when.
        let was_away = now >= previous + STANDING;
        let mut ready = std::mem::take(&mut self.ready);
        for connection_id in ready.drain(..) {
            // One whose answer is deferred is looked at again when that is settled.
            let connection = self.connections.get(connection_id).filter(|it| !it.is_deferred());
            let Some(Connection { socket, http2, .. }) = connection else { continue };
            becalm_node::prefetch(socket.stream());
            if socket.has_hung_up() {
                self.refund_if_served(connection_id);
                self.close(connection_id);
            } else if was_away && http2.as_ref().is_some_and(|http2| previous < http2.busy_until()) {
                // The kernel knows only when the last of many requests came, and the first may have waited all along.
                self.enqueue(previous, connection_id);
            } else {
                let unread_for = if was_away { tcp::state(socket.stream()).silent_for } else { 0 };
                self.enqueue(before(now, unread_for).max(previous), connection_id);
            }
        }
        self.ready = ready;
    }

    /// Queues a connection that has had something to do `since`, unless it has nothing, or is queued already.
    pub(super) fn enqueue(&mut self, since: Time, connection_id: usize) {
        if let Some(connection) = self.connections.get_mut(connection_id)
            && connection.has_work()
            && !std::mem::replace(&mut connection.queued, true)
        {
            let key = connection.key;
            connection.count_waiting(&mut self.capacity.waiting);
            if let Some(http2) = &connection.http2 {
                self.unread.push(since, http2.rank(self.last_iteration), key);
            } else if connection.socket.is_handshaking() {
                self.handshakes.push(since, 0, key);
            } else {
                let work = if connection.is_uploading() { Work::Upload(key) } else { Work::Serve(key) };
                self.push(since, work);
            }
        }
    }

    pub(super) fn push(&mut self, since: Time, work: Work) {
        self.queue.push(since, work.class(), work);
    }

    /// Whether anything waits for its turn.
    pub(super) fn has_queued_work(&self) -> bool {
        !self.queue.is_empty() || !self.handshakes.is_empty()
    }

    /// Handshakes and all other work each have half of an iteration, and whatever the other leaves. In one queue, a crowd
    /// of newcomers would take nearly all of it, since each costs as much as dozens of requests.
    pub(super) fn serve_queues(&mut self, now: Time, handler: &mut Handler) {
        let most = self.limits.work_per_iteration;
        let mut done = self.serve_handshakes(now, most / 2, handler).min(most / 2);
        done += self.serve_queue(now, most - done, handler);
        self.serve_handshakes(now, most.saturating_sub(done), handler);
    }

    /// Like [`Server::serve_queue`], for the connections that have yet to finish a handshake.
    fn serve_handshakes(&mut self, now: Time, most: usize, handler: &mut Handler) -> usize {
        let mut done = 0;
        while done < most
            && let Some(turn) = self.handshakes.next_turn(now)
        {
            done += self.serve(now, turn, SHORT_READ, handler);
        }
        done
    }

    /// Gives turns until they have cost at least `most` units of work, and returns how many they cost.
    fn serve_queue(&mut self, now: Time, most: usize, handler: &mut Handler) -> usize {
        let (mut done, mut refused) = (0, 0);
        while done < most
            && let Some(Turn { since, item, expired }) = self.next_in_queue(now, refused < REFUSALS_PER_ITERATION)
        {
            done += match item {
                Work::Serve(item) => self.serve(now, Turn { since, item, expired }, SHORT_READ, handler),
                Work::Upload(item) => self.serve(now, Turn { since, item, expired }, LONG_READ, handler),
                Work::Streams(item) if expired && refused < REFUSALS_PER_ITERATION => {
                    refused += self.serve_streams(now, Turn { since, item, expired }, usize::MAX, handler);
                    0
                }
                Work::Streams(item) => self.serve_streams(now, Turn { since, item, expired }, most - done, handler),
            };
        }
        done
    }

    /// A refusal costs two thirds of what an answer does, and its client comes back. A server with little to spare would spend that
    /// on the old end of its queue, and never catch up. So a queue that is short has its oldest served just before they expire.
    fn next_in_queue(&mut self, now: Time, expired_first: bool) -> Option<Turn<Work>> {
        let is_due = |since: Time| (LONGEST_WAIT - LAST_CALL..LONGEST_WAIT).contains(&now.since(since));
        if self.queue.oldest_of(0).is_some_and(is_due) && self.capacity.has_a_short_queue(now) {
            return self.queue.pop_expired(now + LAST_CALL).map(|(since, item)| Turn { since, item, expired: false });
        }
        next_turn(&mut self.queue, now, expired_first)
    }

    /// Gives a connection its turn, in which it may read `limit` bytes. Returns how much work that was: a TLS
    /// handshake takes two turns, and up to a millisecond, so four of them fill an iteration.
    fn serve(&mut self, now: Time, turn: Turn<ConnectionKey>, limit: usize, handler: &mut Handler) -> usize {
        let Some(connection_id) = self.connection_of(turn.item) else { return 0 };
        let connection = &mut self.connections[connection_id];
        let is_handshaking = connection.socket.is_handshaking();
        if turn.expired && is_handshaking {
            // To refuse this client in words would take the very work that there is no time for.
            self.close(connection_id);
            return 1;
        }
        connection.begin_turn(self.requests.new_id(), now.since(turn.since), turn.expired);
        let mut work = 0;
        let outcome = connection.advance(now, limit, &mut self.buffers, &mut |caller, request| {
            let (response, reported) = metered(|| handler(caller, request));
            work += 1 + reported / REPORTED_PER_UNIT;
            if response.is_none() {
                self.requests.remember(caller.id, Origin { connection_id, stream: None, page: caller.page });
            }
            response
        });
        let (is_uploading, is_http2) = (connection.is_uploading(), connection.http2.is_some());
        let decrypting = connection.socket.take_records() / FRAMES_PER_UNIT;
        if !is_uploading && !is_http2 && connection.has_work() {
            // The next request of a pipeline waits for the next iteration, so that one client cannot fill this one.
            self.ready.push(connection_id);
        }
        self.review(now, connection_id, outcome);
        self.admit_session(now, connection_id);
        if is_http2 {
            self.enqueue(turn.since, connection_id);
        } else if is_uploading {
            // The rest of an upload has waited as long as its start. Once it is late, it must not go first at every turn.
            self.enqueue(if turn.expired { now } else { turn.since }, connection_id);
        }
        decrypting.max(work.max(limit / SHORT_READ) + if is_handshaking { WORK_PER_ITERATION / 8 } else { 0 })
    }
}

/// The next turn. Expired entries go first only while there is an allowance for them.
pub fn next_turn<T>(queue: &mut Queue<T>, now: Time, expired_first: bool) -> Option<Turn<T>> {
    if expired_first {
        return queue.next_turn(now);
    }
    queue.pop(now).map(|(since, item)| Turn { since, item, expired: now >= since + LONGEST_WAIT })
}

pub fn before(now: Time, by: Micros) -> Time {
    Time(now.0.saturating_sub(by))
}
