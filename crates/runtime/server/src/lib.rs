//! The real host: drives one node with sockets, disks and clocks. Each role's binary is a call to [`main`].
//!
//! One thread owns the node and all sockets to peers and clients (`driver`), so a request crosses no thread. What may
//! block is done elsewhere, and reports through the `mailbox`: syncing the log, writing the store, and making external
//! calls. Lines for the log go through a queue.
//!
//! SIGTERM makes a node finish its work before it exits (`drain`). Any other signal ends it at once, which is as safe.

mod admin;

mod args;
pub mod backup;
mod calls;
mod check;
mod clock;
mod drain;
mod driver;
mod gateway;
mod guards;
mod hub;
mod key_sets;
mod live;
mod peers;
mod prefault;
mod setting_digests;
mod setup;

use std::process::ExitCode;

use becalm_net::output::{self, Output};
use becalm_net::{allocator, os};
use becalm_node::{Program, Release};
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::args::Args;
pub use crate::calls::{certificates::tls_for_calls, content, proxy};
use crate::driver::Driver;
use crate::setup::NodeSetup;

#[cfg(feature = "fuzz")]
pub mod fuzz {
    pub use crate::peers::frame;
}

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// Runs the node that the command line names, until the process is told to stop. There is an `openapi` document
/// for each of [`Program::versions`], and a gateway or a front gives that of the version which it serves at `/openapi.json`.
/// `terms` is the JSON of the build's [`BuildTerms`](becalm_cluster::guards::BuildTerms).
pub fn main(program: &'static Program, openapi: &[&'static str], terms: &str) -> ExitCode {
    let args = match Args::from_env() {
        Ok(args) => args,
        Err(error) => {
            eprintln!("error: {error}\n\n{}", args::USAGE);
            return ExitCode::from(2);
        }
    };
    let terms = serde_json::from_str(terms).expect("the compiler wrote them");
    if args.only_checks {
        let checked = NodeSetup::find(program, terms, &args).and_then(|setup| setup.check());
        match &checked {
            Ok(build) => println!("{}", serde_json::to_string(build).expect("plain data")),
            Err(error) => eprintln!("{error:#}"),
        }
        return ExitCode::from(u8::from(checked.is_err()));
    }
    // This is quick only while there is one thread, and requests may be waiting for this node to start.
    os::reserve_file_table(os::raise_file_limit() - 1);
    if let Err(error) = start_logging() {
        eprintln!("error: cannot start the log: {error}");
        return ExitCode::FAILURE;
    }
    tracing::info!("becalm {}", Release::this());
    os::exit_on_signals();
    allocator::reuse_freed_blocks();
    let setup = NodeSetup::find(program, terms, &args).map(|setup| &*Box::leak(Box::new(setup)));
    let Err(error) = setup.inspect(|setup| check_memory(setup.memory)).and_then(|setup| match setup.node().is_hub() {
        true => hub::run(setup),
        false => Driver::start(setup, &args, openapi.get(setup.served).copied())?.run(),
    });
    tracing::error!(node = %args.name, "{error:#}");
    output::flush(output::EXIT_LIMIT);
    ExitCode::FAILURE
}

fn check_memory(budget: usize) {
    if let Some(limit) = os::memory::limit().filter(|&limit| limit < budget as u64) {
        tracing::warn!(budget, limit, "this node's `memory` is more than its machine or container has: lower it");
    }
}

fn start_logging() -> std::io::Result<()> {
    output::never_wait(|lines| tracing::warn!(lines, "dropped lines that standard error did not take"))?;
    let logs = tracing_subscriber::fmt().with_writer(|| Output::Stderr).with_target(false).log_internal_errors(false);
    // The filter that is added below decides what is logged.
    let logs = logs.with_max_level(LevelFilter::DEBUG);
    let wishes = std::env::var("BECALM_LOG").unwrap_or_default();
    let is_wished = |wish| wishes.split(',').any(|it| it == wish);
    // A line for each stall shows which thread is behind a bad p99. It is off because a starved machine would write a
    // hundred a second. Turn it on to trace slow requests, as in `journal/slow-seconds.md`.
    let stalls = if is_wished("stalls") { LevelFilter::DEBUG } else { LevelFilter::OFF };
    let heard = Targets::new().with_default(LevelFilter::INFO).with_target(output::STALLS, stalls);
    // JSON lets a collector of logs read each field. It is off because people read plain lines more easily. Turn it on
    // when a program reads the logs. Nothing was measured, and the journal has no entry on it.
    if is_wished("json") {
        logs.json().flatten_event(true).finish().with(heard).init();
    } else {
        logs.finish().with(heard).init();
    }
    Ok(())
}
