//! The runtime: each node of a cluster as a state machine without I/O.
//!
//! Packets, requests, finished disk writes and the time go in; packets, answers and writes come out. The server and
//! the simulator drive the very same [`Node`]. It is not generic in the program: values are bytes, lattices are
//! [`Facts`], and the program's own code is a table of functions.
//!
//! - `gateway` runs requests' flows; `member` is a node with a disk.
//! - `client` is the calling side of every protocol; `replica` and `leader` are the two answering sides.
//! - `group` is consensus, `disk` is the log and the cache, and `life` is how a node with a bad disk comes back.
//! - `witness` exposes a node that has been rolled back, and `clocks` times outside calls.

mod api;
mod bytes;
mod client;
mod clocks;
mod disk;
mod env;
mod facts;
mod gateway;
mod group;
mod lanes;
mod leader;
mod life;
mod member;
mod node;
mod outbox;
pub mod probe;
mod replica;
mod wire;
mod witness;

pub use api::*;
pub use bytes::Bytes;
pub use disk::Checkpoint;
pub use facts::{Fact, Facts, FactsRef};
pub use node::Node;
