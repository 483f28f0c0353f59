//! `becalm sim`: builds a program's simulator, and becomes it.

use crate::load::load;
use crate::optimise;
use crate::versions::{allow_edit, terms_in_simulation};
use anyhow::Context;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

#[derive(clap::Args)]
pub struct Args {
    /// A .calm file, or a folder with exactly one
    path: PathBuf,
    /// An edited version of the program, which every seed rolls out node by node. Give it again for a further edit
    #[arg(long, value_name = "PATH")]
    edit: Vec<PathBuf>,
    #[command(flatten)]
    optimise: optimise::Args,
    /// --seeds N runs that many, and --seed S shows one. `becalm sim PATH -- --help` lists the rest
    #[arg(trailing_var_arg = true, allow_hyphen_values = true, value_name = "OPTIONS")]
    rest: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let loaded = load(&args.path)?;
    let edited = args.edit.iter().map(|path| load(path)).collect::<anyhow::Result<Vec<_>>>()?;
    for (index, version) in edited.iter().enumerate() {
        let earlier = edited[..index].iter().rev().chain([&loaded]);
        earlier.zip(terms_in_simulation()).try_for_each(|(before, terms)| allow_edit(before, version, terms))?;
    }
    let source = |loaded| args.optimise.apply(loaded);
    let edits = &Vec::from_iter(edited.iter().map(source));
    let simulated = becalm_launch::Simulated { source: source(&loaded), edits };
    let edit = args.edit.iter().flat_map(|path| ["--edit".as_ref(), path.as_os_str()]);
    let simulator = becalm_launch::build_simulator(simulated, &loaded.source.path.with_file_name(".becalm"))?;
    // The simulator only quotes its first argument, in the command that replays a failure.
    let program = format!("{}{}", args.path.display(), args.optimise.spelled());
    Err(Command::new(simulator).arg(program).args(edit).args(&args.rest).exec()).context("cannot start the simulator")
}
