//! `becalm check`: says whether a program is well formed, and safe to split.

use crate::load::load;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// A .calm file, or a folder with exactly one
    path: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let loaded = load(&args.path)?;
    loaded.source.warn(&becalm_check::warnings(&loaded.program));
    let (requests, roles) = (loaded.program.requests.len(), loaded.program.roles.len());
    println!("{}: ok (requests: {requests}, roles: {roles})", loaded.source.path.display());
    Ok(())
}
