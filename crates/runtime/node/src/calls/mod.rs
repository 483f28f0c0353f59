//! Calls to external services: how many may be open, which may still be, and which secrets they may carry.

mod congestion;
pub mod credentials;
pub mod failures;
pub mod quiet;
pub mod secret;
pub mod services;
mod slow_start;
