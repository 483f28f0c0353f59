//! Flow control: what a node does when it is given more than it can do.
//!
//! Work waits where it has not begun, in a [`Queue`]: unread in a client's socket, or unsent at a caller that has used up
//! a shard's credits. Whatever has begun is charged to one account of [`Memory`]. Both serve the smallest share first,
//! and drop from the largest.

mod admission;
mod grant;
mod memory;
mod queue;
mod room;
mod throughput;

pub(crate) use admission::AdmissionLimit;
pub(crate) use grant::{Grant, credits_for};
pub use memory::{Holder, Memory};
pub use queue::{LONGEST_WAIT, Queue, STANDING, Turn};
pub(crate) use room::{Charge, Room};
pub use throughput::Throughput;
