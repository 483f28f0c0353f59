//! `becalm new`: a folder with a small program that works as it is.

use anyhow::{Context, ensure};
use std::fs;
use std::path::PathBuf;

const PROGRAM: &str = include_str!("new.calm");
const TESTS: &str = include_str!("new.calmtest");

#[derive(clap::Args)]
pub struct Args {
    /// The folder to make, whose last part names the program
    name: PathBuf,
    /// Copy one of the examples into it, in place of the small program
    #[arg(long, value_name = "NAME", value_parser = becalm_launch::example_names())]
    example: Option<String>,
}

pub fn run(Args { name: folder, example }: Args) -> anyhow::Result<()> {
    let name = folder.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    let allowed = |letter: char| letter.is_ascii_lowercase() || letter.is_ascii_digit() || "-_".contains(letter);
    ensure!(
        name.starts_with(|first: char| first.is_ascii_lowercase()) && name.chars().all(allowed),
        "a program's name is a lower-case letter and then letters, digits, `-` or `_`"
    );
    let shown = folder.display();
    fs::create_dir(&folder).with_context(|| format!("cannot make the folder {shown}"))?;
    match &example {
        Some(example) => becalm_launch::write_example(example, &folder)?,
        None => {
            fs::write(folder.join(format!("{name}.calm")), PROGRAM)?;
            fs::write(folder.join(format!("{name}.calmtest")), TESTS)?;
        }
    }
    let name = example.as_deref().unwrap_or(name);
    fs::write(folder.join(".gitignore"), ".becalm/\ntarget/\n")?;
    // Only `up` takes settings from an example's `becalm.toml`.
    let settings = crate::load::load(&folder)?.program.settings;
    let run = match settings.iter().all(|setting| setting.default.is_some()) {
        true => format!("\n  becalm run {shown}        serve it from one process"),
        false => String::new(),
    };
    println!(
        "Made {shown}/{name}.calm. Next:

  becalm check {shown}      find its errors
  becalm test {shown}       run its tests
  becalm explain {shown}    see what runs where, and what is coordinated{run}
  becalm sim {shown}        try the split program against simulated faults
  becalm up {shown}         run the split program on this machine"
    );
    Ok(())
}
