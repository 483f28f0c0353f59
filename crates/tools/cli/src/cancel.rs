//! `becalm cancel`: ends workflows that are waiting and have made no external call, or that have errored after one.

use crate::cluster::Existing;
use becalm_operate::admin::{Admin, TIMEOUT};

#[derive(clap::Args)]
#[command(
    after_help = "Its holds are released, and what it has already stored stays. Its request is answered with 409 \
                        `cancelled`, now and at every retry. A workflow that has errored after an external call, or \
                        that may have made one in what a forced recovery forgot, is answered with 500 `abandoned`: \
                        first undo or accept that call with its service. A cancellation \
                        cannot be undone."
)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// The node that `becalm workflows` shows, or any other replica of its shard
    node: String,
    /// The numbers that it shows
    #[arg(required = true)]
    workflows: Vec<u64>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let node = &cluster.nodes[cluster.node_id(&args.node)? as usize];
    Admin::new(&cluster, TIMEOUT)?.cancel(node, &args.workflows)?;
    println!("All have ended.");
    Ok(())
}
