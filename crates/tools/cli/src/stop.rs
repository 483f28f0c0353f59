//! `becalm stop`: stops nodes that `becalm start` started on this machine.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `start` was given
    #[arg(long)]
    dir: PathBuf,
    /// Stop only this node. May be repeated
    #[arg(long)]
    node: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    becalm_operate::machine::stop(&args.dir, &args.node)?.iter().for_each(|name| println!("{name} stopped"));
    Ok(())
}
