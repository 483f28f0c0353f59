//! Programs that are ready to simulate: a function for each that `build.rs` lists.

use becalm_sim::{Emitted, ProgramUnderTest};

type Make = fn() -> ProgramUnderTest;

include!(concat!(env!("OUT_DIR"), "/programs.rs"));

/// Seeds are independent of each other, so a search can use every core.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
