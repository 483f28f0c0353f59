//! Looks up services' host names, so that a name whose lookups hang keeps no other waiting.
//!
//! A lookup blocks a thread, and cannot be cancelled. So each origin has at most one under way, on a thread of its own, and
//! all the calls that need it wait for that one. No request can choose a host, so there are only a few names.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use super::inbox::Inbox;
use becalm_net::os;

pub type Resolver = fn(&str, u16) -> io::Result<Vec<SocketAddr>>;

pub const SYSTEM: Resolver = |host, port| (host, port).to_socket_addrs().map(Vec::from_iter);

pub struct Lookup {
    pub pool: usize,
    pub addresses: io::Result<Vec<SocketAddr>>,
}

pub fn begin(resolver: Resolver, pool: usize, (host, port): (&str, u16), inbox: Arc<Inbox>) -> io::Result<()> {
    let host = host.to_owned();
    os::spawn("lookup", move || inbox.post_lookup(Lookup { pool, addresses: resolver(&host, port) }))
}
