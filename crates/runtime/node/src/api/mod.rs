//! What the runtime shows to emitted code on one side, and to the server and the simulator on the other.

mod arrival;
mod coroutine;
mod edition;
mod ends;
mod host;
mod last_read;
mod latency;
mod layout;
mod lifetimes;
mod near;
mod numbers;
mod panics;
mod program;
mod recut;
mod release;
mod response;
mod restraints;
mod status;
mod work;

pub use arrival::{Supplied, uuid};
pub use coroutine::*;
pub use edition::*;
pub use ends::*;
pub use host::*;
pub(crate) use last_read::{LastRead, Seen};
pub use latency::*;
pub use layout::*;
pub use lifetimes::*;
pub use near::*;
pub use numbers::*;
pub(crate) use panics::contain;
#[cfg(feature = "sim")]
pub use panics::expect_panics;
pub use program::*;
pub use recut::*;
pub use release::*;
pub use response::*;
pub use restraints::Restraints;
pub use status::*;
pub use work::*;
