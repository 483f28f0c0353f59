//! What a node needs of its machine but for the disk: sockets, an HTTP server, system calls and an allocator.

pub mod allocator;
pub mod http;
pub mod names;
pub mod net;
pub mod os;
pub mod output;
pub mod token_bucket;

#[cfg(test)]
#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;
