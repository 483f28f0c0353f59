//! Two answers at a time may pass the limit on buffers, as one large request may pass the node's.
//!
//! An answer's JSON can be several times as long as its value, and longer than a small gateway's buffers may be. If it
//! were judged like other transfers it would be cut off at every attempt. So it is *spared*: the limit on buffers does not
//! count it, though the node's account of memory does.
//!
//! A long answer always begins at once, so nobody can keep a quick reader out. If it is a third, one of the other two is
//! cut off: one whose client has fallen behind, or else the one that drew the lower lot. The highest lot is never cut off,
//! so clients cannot do that to each other for ever. Any order of arrival would do as much, but a client could then time
//! its requests so as to be first every time.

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
    lot: u64,
}

impl Server {
    pub fn respond(&mut self, now: Time, id: RequestId, response: Response) {
        let Some(origin) = self.requests.take_origin(id) else { return };
        let (length, limit) = (response.body.len(), self.limits.buffered_bytes);
        // The limit can shrink to a fifth when other work needs memory, so an answer is long well before it is reached.
        if length <= limit / 8 || length <= limit && self.spared().count() == MOST_SPARED {
            _ = self.deliver(now, id, origin, response, false);
        } else if let Some(connection) = self.deliver(now, id, origin, response, true) {
            self.spare(now, LongAnswer { connection, stream: origin.stream, since: now, lot: os::random() });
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
        let mut others = Vec::from_iter(self.spared().map(|(it, body)| (self.keeps_pace(now, &it, body), it)));
        others.sort_by_key(|&(keeps_pace, it)| (keeps_pace, it.lot));
        if others.len() == MOST_SPARED {
            self.cut_off(others.remove(0).1);
        }
        self.long_answers = others.into_iter().map(|(_, it)| it).chain([newcomer]).collect();
    }

    /// Whether the client has read enough of this `body` to finish within the time limit, if it goes on in the same way.
    fn keeps_pace(&self, now: Time, answer: &LongAnswer, body: &UnsentBody) -> bool {
        let on_their_way = tcp::unacknowledged(self.connections[answer.connection.id].socket.stream());
        let earned = (TRANSFER_LIMIT - HEAD_START) as f64 * body.part_taken(on_their_way);
        now <= answer.since + HEAD_START + earned as Micros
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
