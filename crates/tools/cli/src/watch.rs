//! `becalm up --watch`: the command lines of the watcher's children.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use becalm_launch::watch::{Stage, Watch};

use crate::build;
use crate::load::{Source, load};

const STAGES: [(&str, Stage); 4] = [
    ("first-start", Stage::FirstStart),
    ("trial", Stage::Trial),
    ("fresh-trial", Stage::FreshTrial),
    ("restart", Stage::Restart),
];

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Serve each edit as it is saved. Without --dir, the data is in .becalm/scratch, and is thrown away as needed
    #[arg(long, conflicts_with_all = ["moved", "restored"])]
    pub watch: bool,
    /// The watcher gives its children its own command line, and this
    #[arg(long, hide = true, requires = "watch", value_parser = stage)]
    pub watcher_stage: Option<Stage>,
}

fn stage(name: &str) -> Result<Stage> {
    STAGES.iter().find(|it| it.0 == name).map(|it| it.1).context("there is no such stage")
}

pub fn run(build: &build::Args) -> Result<()> {
    // Each save becomes a version that has served, and binds its folder for good. So the usual folder is left alone.
    let scratch = Source::read(&build.path)?.path.with_file_name(".becalm").join("scratch");
    let (scratch, becalm) = (build.dir.is_none().then_some(scratch.as_path()), std::env::current_exe()?);
    let command = |stage| {
        let (name, mut command) =
            (STAGES.iter().find(|it| it.1 == stage).expect("it is listed").0, Command::new(&becalm));
        command.args(["up", "--watcher-stage", name]).args(scratch.iter().flat_map(|&dir| [Path::new("--dir"), dir]));
        command.args(std::env::args_os().skip(2));
        command
    };
    let read = || Source::read(&build.path).ok().map(|source| source.text);
    Watch { read: &read, is_valid: &|| load(&build.path).is_ok(), command: &command, scratch }.run()
}
