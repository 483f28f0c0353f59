//! `becalm metrics`: prints one node's metrics, as Prometheus gets them.

use std::io::Write;

use anyhow::Context;
use becalm_operate::admin::{Admin, TIMEOUT};

use crate::cluster::Existing;
use crate::terminal::printable;

#[derive(clap::Args)]
#[command(after_help = "To have Prometheus read them, see docs/operations/deploy.md.")]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// The node's name, as in the cluster file
    node: String,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let node = &cluster.nodes[cluster.node_id(&args.node)? as usize];
    let page = Admin::new(&cluster, TIMEOUT)?.metrics(node).with_context(|| format!("cannot ask `{}`", node.name))?;
    Ok(std::io::stdout().write_all(printable(&page).as_bytes())?)
}
