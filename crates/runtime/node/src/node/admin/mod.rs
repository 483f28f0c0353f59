//! Serves operators' commands: backups, exports, lookups, decisions and reconciliations.

pub mod cuts;
pub mod export;
pub mod keys;
pub mod lookups;
pub mod operator;
pub mod reconcile;
