//! `becalm explain`: shows where a program runs, what is coordinated and why, and how long each request waits.

use crate::load::load;
use crate::optimise;
use crate::terminal::printable;
use becalm_plan::explain::{diagram, explain, page};
use std::io::{ErrorKind, Write};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// A .calm file, or a folder with exactly one
    path: PathBuf,
    /// Print the plan as JSON
    #[arg(long, group = "format")]
    json: bool,
    /// Print one self-contained page, with the dataflow drawn by role and linked to the source
    #[arg(long, group = "format")]
    html: bool,
    /// Print only the drawing
    #[arg(long, group = "format")]
    svg: bool,
    #[command(flatten)]
    optimise: optimise::Args,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let loaded = load(&args.path)?;
    let source = &loaded.source;
    let plan = explain(&args.optimise.apply(&loaded).plan(), &source.text);
    let output = match args {
        Args { json: true, .. } => serde_json::to_string_pretty(&plan)? + "\n",
        Args { html: true, .. } => {
            page(&plan, &source.path.file_name().unwrap_or_default().to_string_lossy(), &source.text)
        }
        Args { svg: true, .. } => diagram(&plan),
        _ => plan.to_string(),
    };
    match std::io::stdout().write_all(printable(&output).as_bytes()) {
        // A reader such as `head` has seen enough.
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        written => Ok(written?),
    }
}
