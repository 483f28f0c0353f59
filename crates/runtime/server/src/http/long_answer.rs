//! One answer at a time may pass the limit on buffers, as one large request may pass the node's.
//!
//! An answer's JSON can be several times as long as its value, and longer than a small gateway's buffers may be. If it
//! were judged like other transfers it would be cut off at every attempt. So it is *spared*: the limit on buffers does not
//! count it, though the node's account of memory does. It keeps that place until it is sent or its time is up. If a later
//! one could take the place, two clients could cut each other off for ever.

use becalm_node::{RequestId, Time};

use super::http2::StreamId;
use super::ids::ConnectionKey;
use super::{Response, Server};

const NO_ROOM: &str = "The answer is long, and another is being sent. Send the request again shortly.";

/// Where the answer that was last spared goes.
#[derive(Clone, Copy)]
pub struct LongAnswer {
    connection: ConnectionKey,
    stream: Option<StreamId>,
}

impl Server {
    pub fn respond(&mut self, now: Time, id: RequestId, response: &Response) {
        let Some(origin) = self.requests.take_origin(id) else { return };
        let (length, limit) = (response.body.len(), self.limits.buffered_bytes);
        // The limit can shrink to a fifth when other work needs memory, so an answer is long well before it is reached.
        if length > limit / 8 && self.spared_bytes() == 0 {
            let connection = self.connections.get(origin.connection_id).map(|it| it.key);
            self.long_answer = connection.map(|connection| LongAnswer { connection, stream: origin.stream });
            self.deliver(now, id, origin, response, true);
        } else if length > limit {
            self.deliver(now, id, origin, &Response::problem(504, "unknown", NO_ROOM), false);
        } else {
            self.deliver(now, id, origin, response, false);
        }
    }

    /// The memory that the spared answer takes, if one is still being sent.
    pub(super) fn spared_bytes(&self) -> usize {
        let Some(LongAnswer { connection, stream }) = self.long_answer else { return 0 };
        self.connection_of(connection).map_or(0, |id| self.connections[id].spared_bytes(stream))
    }
}
