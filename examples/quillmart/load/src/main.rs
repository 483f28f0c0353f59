//! The command line.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use quillmart_load::report::{self, Report};
use quillmart_load::summary::Summary;
use quillmart_load::{fill, provider, replay, run};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Load, and a check of every promise, for any service that speaks Quillmart's contract.
///
/// `run` and `merge` exit with 0 for a pass, 3 for a missed limit and 4 for a broken promise.
#[derive(Parser)]
enum Command {
    /// Stand in for the payment provider.
    Provider(provider::Options),
    /// Store carts and items, through the service's own routes.
    Fill(fill::Options),
    /// Send traffic to a filled service, and check what it answered.
    Run {
        #[command(flatten)]
        options: Box<run::Options>,
        /// Write this generator's summary here, for `merge`.
        #[arg(long, value_name = "FILE")]
        summary: Option<PathBuf>,
        #[command(flatten)]
        report: report::Options,
    },
    /// Combine the summaries of all the generators of one run, and check the stock.
    Merge {
        #[arg(required = true)]
        summaries: Vec<PathBuf>,
        #[command(flatten)]
        report: report::Options,
    },
    /// Send the first writes of a finished run again, and print as JSON whether any answer or state differs.
    Replay(replay::Options),
}

fn main() -> Result<ExitCode> {
    let (summary, options) = match Command::parse() {
        Command::Provider(options) => {
            let provider = provider::Provider::start(&options)?;
            println!("payment provider on {}", provider.url());
            loop {
                std::thread::park();
            }
        }
        Command::Fill(options) => return fill::fill(&options).map(|()| ExitCode::SUCCESS),
        Command::Replay(options) => {
            let findings = replay::replay(&options)?;
            println!("{}", serde_json::to_string(&findings)?);
            return Ok(ExitCode::from(if findings.differences == 0 { 0 } else { 4 }));
        }
        Command::Run { options, summary: path, report } => {
            let summary = run::run(&options)?;
            if let Some(path) = path {
                summary.write(&path)?;
            }
            (summary, report)
        }
        Command::Merge { summaries, report } => (Summary::merge(&summaries)?, report),
    };
    let report = Report::new(&summary, &options);
    print!("{report}");
    if let Some(path) = &options.json {
        std::fs::write(path, serde_json::to_string(&report)? + "\n")?;
    }
    Ok(ExitCode::from(match (report.violations, report.passed) {
        (0, true) => 0,
        (0, false) => 3,
        _ => 4,
    }))
}
