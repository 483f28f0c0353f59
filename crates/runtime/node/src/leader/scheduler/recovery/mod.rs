//! What a group finds and reconciles after a forced recovery or a restore.

pub mod findings;
pub mod forgotten_takes;
pub mod locks;
pub mod reconcile;
