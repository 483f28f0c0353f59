//! Two answers at a time may pass the limit on buffers, as one large request may pass the node's.
//!
//! An answer's JSON can be several times as long as its value, and longer than a small gateway's buffers may be. If it
//! were judged like other transfers it would be cut off at every attempt. So it is *spared*: the limit on buffers does not
//! count it, though the node's account of memory does.
//!
//! A long answer always begins at once. If it is a third, one of the other two loses its place: that of the lower
//! [`Standing`], or else the loser of a draw that is weighted by what each client has read. So a client that reads little
//! can take little from others. Each answer keeps its luck, so one that wins goes on winning, and clients cannot cut each
//! other off for ever. Any order of arrival would do that too, but a client could then time its requests so as to be first
//! every time.

use becalm_node::{Micros, RequestId, SECOND, Time};

use super::connection::TRANSFER_LIMIT;
use super::http2::StreamId;
use super::ids::ConnectionKey;
use super::response::UnsentBody;
use super::{Response, Server};
use crate::os::{self, tcp};

const MOST_SPARED: usize = 2;
/// The time that a client has to begin reading, before its pace is judged.
const HEAD_START: Micros = SECOND;

/// An answer that was spared. It may have been sent since.
#[derive(Clone, Copy)]
pub struct LongAnswer {
    connection: ConnectionKey,
    stream: Option<StreamId>,
    since: Time,
    luck: f64,
}

/// How strong an answer's claim to its place is, from the weakest to the strongest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    /// The answer is no longer than the buffers may be, so it can go on as an ordinary transfer.
    Fits,
    /// The client is reading too slowly to finish within the time limit.
    Behind,
    /// The client is behind by no more than its head start.
    Starting,
    Ahead,
}

impl Server {
    pub fn respond(&mut self, now: Time, id: RequestId, response: Response) {
        let Some(origin) = self.requests.take_origin(id) else { return };
        if !matches!(response.status, 503 | 504) {
            self.capacity.answers.count(now);
        }
        let (length, limit) = (response.body.len(), self.limits.buffered_bytes);
        // The limit can shrink to a fifth when other work needs memory, so an answer is long well before it is reached.
        if length <= limit / 8 || length <= limit && self.spared().count() == MOST_SPARED {
            _ = self.deliver(now, id, origin, response, false);
        } else if let Some(connection) = self.deliver(now, id, origin, response, true) {
            self.spare(now, LongAnswer { connection, stream: origin.stream, since: now, luck: draw() });
        }
    }

    /// The memory that the spared answers take.
    pub(super) fn spared_bytes(&self) -> usize {
        self.spared().map(|(_, body)| body.held()).sum()
    }

    /// Makes room for an answer that has just begun, unless all of it has been sent.
    fn spare(&mut self, now: Time, newcomer: LongAnswer) {
        // Over HTTP/1.1, an earlier answer on this connection has ended, and must not be mistaken for this one.
        self.long_answers.retain(|it| (it.connection, it.stream) != (newcomer.connection, newcomer.stream));
        if self.unsent_body(&newcomer).is_none() {
            return;
        }
        let mut others = Vec::from_iter(self.spared().map(|(it, body)| (self.claim(now, &it, body), it)));
        others.sort_by_key(|&(claim, _)| claim);
        match (others.len() == MOST_SPARED).then(|| others.remove(0)) {
            Some(((Standing::Fits, _), fitting)) => self.count_again(now, fitting),
            Some((_, loser)) => self.cut_off(loser),
            None => {}
        }
        self.long_answers = others.into_iter().map(|(_, it)| it).chain([newcomer]).collect();
    }

    /// An answer's standing, and its score in a draw where each byte that its client has read is one more ticket.
    fn claim(&self, now: Time, answer: &LongAnswer, body: &UnsentBody) -> (Standing, u64) {
        let on_their_way = tcp::unacknowledged(self.connections[answer.connection.id].socket.stream());
        let read = body.sent().saturating_sub(on_their_way) as f64;
        let due = answer.since + ((TRANSFER_LIMIT - HEAD_START) as f64 * read / body.held() as f64) as Micros;
        let standing = match () {
            () if body.held() <= self.limits.buffered_bytes => Standing::Fits,
            () if now < due => Standing::Ahead,
            () if now <= due + HEAD_START => Standing::Starting,
            () => Standing::Behind,
        };
        // Positive numbers have the same order as their bits.
        (standing, ((1.0 + read) * answer.luck).to_bits())
    }

    fn count_again(&mut self, now: Time, LongAnswer { connection, stream, .. }: LongAnswer) {
        let outcome = self.connections[connection.id].end_sparing(stream);
        self.review(now, connection.id, outcome);
        self.enqueue(now, connection.id);
    }

    fn spared(&self) -> impl Iterator<Item = (LongAnswer, &UnsentBody)> {
        self.long_answers.iter().filter_map(|answer| Some((*answer, self.unsent_body(answer)?)))
    }

    fn unsent_body(&self, answer: &LongAnswer) -> Option<&UnsentBody> {
        self.connections[self.connection_of(answer.connection)?].spared_body(answer.stream)
    }

    fn cut_off(&mut self, LongAnswer { connection, stream, .. }: LongAnswer) {
        let Some((http2, stream)) = self.connections[connection.id].http2.as_mut().zip(stream) else {
            return self.close(connection.id);
        };
        http2.streams_mut().reset_transfer(stream);
        self.flush_later(connection.id);
    }
}

/// One over an exponential variate. If each weight is multiplied by its own, it comes out highest in proportion to its size.
fn draw() -> f64 {
    let uniform = (f64::from(os::random() as u32) + 0.5) / 2f64.powi(32);
    -1.0 / uniform.ln()
}
