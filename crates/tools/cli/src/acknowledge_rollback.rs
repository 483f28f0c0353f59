//! `becalm acknowledge-rollback`: ends a replica's report that it has served with data that was rolled back.

use crate::cluster::Existing;
use becalm_operate::admin::{Admin, TIMEOUT};

#[derive(clap::Args)]
#[command(
    after_help = "This changes no data. First check what was answered meanwhile, as docs/operations/disks.md says."
)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// The replica that `becalm status` names
    node: String,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let node = &cluster.nodes[cluster.node_id(&args.node)? as usize];
    let was_reported = Admin::new(&cluster, TIMEOUT)?.acknowledge_rollback(node)?;
    println!("{} {} a rollback.", node.name, if was_reported { "no longer reports" } else { "does not report" });
    Ok(())
}
