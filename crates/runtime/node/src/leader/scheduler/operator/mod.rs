//! An operator's listings of workflows, and decisions about them.

pub mod decisions;
pub mod erased_copies;
pub mod listing;
pub mod requests;
