//! `becalm acknowledge-rollback`: ends a replica's report that it has served with data that was rolled back, or that
//! a forced recovery under 0.1.0 may have rolled its shard back.

use crate::cluster::Existing;
use becalm_operate::admin::{Admin, TIMEOUT};

#[derive(clap::Args)]
#[command(
    after_help = "This changes no data. First check what was answered meanwhile, as docs/operations/disks.md says."
)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// The replicas that `becalm status` names
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    for name in &args.nodes {
        let was_reported = admin.acknowledge_rollback(&cluster.nodes[cluster.node_id(name)? as usize])?;
        println!("{name} {} a rollback.", if was_reported { "no longer reports" } else { "does not report" });
    }
    Ok(())
}
