//! Quillmart seen from outside: shoppers, a payment provider, and a judge of what the shoppers were told.
//!
//! This crate knows only `contract.md` and `workload.md`, so it treats every implementation alike. [`fill`] stores
//! carts and items. [`run`] sends traffic and records a [`history`], which [`check`] holds against the promises and
//! the [`provider`]'s ledger, with or without [`faults`].
//! What each generator found is a [`summary`]; summaries add up to a [`report`].

mod balancer;
mod batch;
pub mod check;
mod clock;
pub mod faults;
pub mod fill;
pub mod history;
mod http;
mod ids;
mod latency;
mod notebook;
mod probes;
pub mod provider;
pub mod replay;
pub mod report;
mod routes;
pub mod run;
pub mod shop;
mod spill;
pub mod summary;
pub mod target;
mod wire;
