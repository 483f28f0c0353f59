//! `becalm trust-disk`: lets replicas count again that cannot tell whether their disks went back, and whose peers cannot tell them.

use crate::cluster::Existing;
use becalm_operate::admin::{Admin, TIMEOUT};

#[derive(clap::Args)]
#[command(
    after_help = "Never vouch for a disk that was reverted or restored: its shard would lose acknowledged writes. \
                        See docs/operations/disks.md."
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
    let ids = args.nodes.iter().map(|name| cluster.node_id(name)).collect::<Result<Vec<_>, _>>()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    for node in ids.into_iter().map(|id| &cluster.nodes[id as usize]) {
        let was_unconfirmed = admin.trust_disk(node)?;
        println!("{} {}.", node.name, if was_unconfirmed { "takes your word" } else { "needs nobody's word" });
    }
    Ok(())
}
