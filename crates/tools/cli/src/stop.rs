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
    /// Kill the nodes at once. Otherwise they hand over what they lead, and finish the requests that they have begun
    // This saves the wait for a drain, which is 15 s at most; the time saved was not measured. It is off because a
    // killed node breaks the requests that it has begun, and a drained leader broke none. Turn it on for a node that
    // hangs, or to test a crash. See `journal/failover.md`.
    #[arg(long)]
    kill: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // A rollout's script is run for spares too, whose agents have started nothing.
    if args.dir.join(becalm_agent::LOCK_FILE).exists() && !args.dir.join("pids").exists() {
        return Ok(());
    }
    becalm_operate::machine::stop(&args.dir, &args.node, args.kill)?.iter().for_each(|name| println!("{name} stopped"));
    Ok(())
}
