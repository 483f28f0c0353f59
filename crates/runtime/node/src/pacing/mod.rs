//! How a host paces its node: when it begins an iteration, when it syncs the log, and whether leaders keep epochs.
//!
//! These read no clock, so the server and the simulator share them.

mod batch_interval;
mod epoch_length;
mod sync_interval;

pub use batch_interval::{BatchInterval, Intake};
pub use epoch_length::EpochLength;
pub use sync_interval::SyncInterval;
