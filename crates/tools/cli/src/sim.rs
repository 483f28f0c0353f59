//! `becalm sim`: builds a program's simulator, and becomes it.

use crate::load::load;
use crate::optimise;
use anyhow::Context;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

#[derive(clap::Args)]
pub struct Args {
    /// A .calm file, or a folder with exactly one
    path: PathBuf,
    /// An edited version of the program, which every seed rolls out node by node
    #[arg(long, value_name = "PATH")]
    edit: Option<PathBuf>,
    #[command(flatten)]
    optimise: optimise::Args,
    /// --seeds N runs that many, and --seed S shows one. `becalm sim PATH -- --help` lists the rest
    #[arg(trailing_var_arg = true, allow_hyphen_values = true, value_name = "OPTIONS")]
    rest: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let loaded = load(&args.path)?;
    let edited = args.edit.as_deref().map(load).transpose()?;
    edited.iter().try_for_each(|edited| crate::versions::allow_edit(&loaded, edited, Default::default()))?;
    if let Some(changes) = edited.as_ref().and_then(|edited| crate::versions::beyond_the_simulator(&loaded, edited)) {
        anyhow::bail!("this edit can be rolled out, but the simulator follows only edits of expressions: {changes}");
    }
    let source = |loaded| args.optimise.apply(loaded);
    let simulated = becalm_launch::Simulated { source: source(&loaded), edit: edited.as_ref().map(source) };
    let edit = args.edit.iter().flat_map(|path| ["--edit".as_ref(), path.as_os_str()]);
    let simulator = becalm_launch::build_simulator(simulated, &loaded.source.path.with_file_name(".becalm"))?;
    // The simulator only quotes its first argument, in the command that replays a failure.
    let program = format!("{}{}", args.path.display(), args.optimise.spelled());
    Err(Command::new(simulator).arg(program).args(edit).args(&args.rest).exec()).context("cannot start the simulator")
}
