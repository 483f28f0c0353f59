//! Fetches into the CPU's cache the connections that are about to be answered. There are thousands, and each is
//! used once in several milliseconds, so otherwise every one would be waited for.

use becalm_node::{RequestId, prefetch};

use super::Server;

impl Server {
    pub fn prefetch_origin(&self, id: RequestId) {
        self.requests
            .origin(id)
            .and_then(|origin| self.connections.get(origin.connection_id))
            .into_iter()
            .for_each(prefetch);
    }
}
