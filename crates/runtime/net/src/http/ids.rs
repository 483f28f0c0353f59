//! The names of connections and of requests, none of which is ever used twice.
//!
//! A late answer, a late hang-up or a stale entry of a queue must never reach a later client. So each name has a count
//! of 64 bits in it, with nothing else mixed in. At a million requests a second that lasts for 500,000 years.

use becalm_node::RequestId;

use super::http2::StreamId;
use super::origins::Page;
use super::ring::Ring;

/// Names a connection in a queue, where it may be closed while it waits.
#[derive(Clone, Copy, PartialEq)]
pub struct ConnectionKey {
    /// The connection's place in the server's table, which a later connection may take.
    pub id: usize,
    /// How many connections the server had accepted with this one.
    pub serial: u64,
}

/// Where a request came from. Its client may have gone since, so whoever is there now must check the request's id.
#[derive(Clone, Copy)]
pub struct Origin {
    pub connection_id: usize,
    /// `None` over HTTP/1.1.
    pub stream: Option<StreamId>,
    pub page: Page,
}

/// Numbers the requests, and remembers the origin of each that the handler will answer later.
#[derive(Default)]
pub struct Requests {
    last: RequestId,
    unanswered: Ring<Origin, 1>,
}

impl Requests {
    pub fn new_id(&mut self) -> RequestId {
        self.last += 1;
        self.last
    }

    pub fn remember(&mut self, id: RequestId, origin: Origin) {
        self.unanswered.insert(id, origin);
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered.len()
    }

    pub fn origin(&self, id: RequestId) -> Option<&Origin> {
        self.unanswered.get(id)
    }

    pub fn take_origin(&mut self, id: RequestId) -> Option<Origin> {
        self.unanswered.remove(id)
    }
}
