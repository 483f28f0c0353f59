//! `--no-optimise`, for each command that plans a program.

use becalm_emit::{Pass, Passes, Source};
use clap::builder::PossibleValuesParser;

use crate::load::Loaded;

const ALL: &str = "all";

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Turn the optimiser off, or only these passes of it
    // This gives the plain plan, to compare the optimised one with, and gains no speed. It is off because the passes
    // took 4.6 ms, a fifth, off a workflow's median in the one round of three that every build passed. Turn it on to
    // measure a pass, or if you suspect one of a bug. See `journal/rewrites.md`.
    #[arg(long, value_name = "PASS", num_args = 0..=1, require_equals = true, value_delimiter = ',')]
    #[arg(default_missing_value = ALL, value_parser = names())]
    no_optimise: Vec<String>,
}

impl Args {
    /// The program, to be planned with the passes that are left.
    pub fn apply<'a>(&self, loaded: &'a Loaded) -> Source<'a> {
        let is_off = |pass: &Pass| self.no_optimise.iter().any(|name| name == ALL || name == pass.name());
        Source { passes: Pass::ALL.into_iter().filter(is_off).fold(Passes::ALL, Passes::without), ..loaded.to_emit() }
    }

    /// The option as a command line has it, after a space; or nothing if it was not given.
    pub fn spelled(&self) -> String {
        self.no_optimise.iter().map(|name| format!(" --no-optimise={name}")).collect()
    }
}

fn names() -> PossibleValuesParser {
    PossibleValuesParser::new(Pass::ALL.map(Pass::name).into_iter().chain([ALL]))
}
