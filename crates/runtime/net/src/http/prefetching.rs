//! Fetches into the CPU's cache the connections that are about to be answered. There are thousands, and each is
//! used once in several milliseconds, so otherwise every one would be waited for.

use becalm_node::{RequestId, prefetch_each};

use super::Server;

impl Server {
    pub fn prefetch_origins(&self, ids: impl Iterator<Item = RequestId> + Clone) {
        let connections = ids.filter_map(|id| self.connections.get(self.requests.origin(id)?.connection_id));
        prefetch_each(connections.clone());
        prefetch_each(connections.map(|connection| connection.socket.stream()));
    }
}
