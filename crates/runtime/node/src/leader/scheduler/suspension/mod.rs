//! Keeps workflows that wait for long in the store, and wakes them.

pub mod looks;
pub mod paging;
pub mod survey;
pub mod turns;
pub mod watches;
