//! Serves operators' commands: backups, exports, decisions and reconciliations.

pub mod cuts;
pub mod export;
pub mod keys;
pub mod operator;
pub mod reconcile;
