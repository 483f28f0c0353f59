//! `becalm refound`: starts a shard again that has lost most of its replicas' disks or anchors.

use crate::cluster::Existing;
use becalm_operate::admin::{Admin, PATIENCE};

#[derive(clap::Args)]
#[command(
    after_help = "Whatever only the lost replicas had is forgotten, even if it was acknowledged: a request may run \
                        twice, and units may be taken twice or stay held. This cannot be undone. See docs/operations.md."
)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// The shard's last member, as `becalm status` shows it
    node: String,
    /// Accept that acknowledged requests may be forgotten
    #[arg(long, required = true)]
    accept_loss: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let node = &cluster.nodes[cluster.node_id(&args.node)? as usize];
    Admin::new(&cluster, PATIENCE)?.refound(node)?;
    println!(
        "{} has founded its shard's group again. `becalm status --wait` shows when the others have joined.",
        node.name
    );
    Ok(())
}
