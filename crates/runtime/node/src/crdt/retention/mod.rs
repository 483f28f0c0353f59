//! Ends keys that have expired or been erased, and keeps them from coming back.

pub mod audit;
pub mod expiry;
mod locked_keys;
pub mod tombstones;
pub mod verdicts;
