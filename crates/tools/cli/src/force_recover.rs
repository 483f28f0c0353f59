//! `becalm force-recover`: makes a shard go on from one replica, after a majority has lost its disks or anchors.

use crate::cluster::Existing;
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::founding::{Cause, force_recovery};
use std::time::Duration;

#[derive(clap::Args)]
#[command(
    after_help = "If volumes are only unmounted, mount them instead: then nothing is lost. This command forgets \
                        whatever only the missing data had, even if it was acknowledged, and cannot be undone. The \
                        shard is then held: it starts no `once` request and gives no take or seal, until you have \
                        reconciled it and run `becalm resume`. See docs/operations/recovery.md."
)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// The replica that has the most, as `becalm status` names it
    node: String,
    /// Accept that acknowledged requests may be forgotten
    // This lets a shard serve again without a majority of its data. It is off, and required, so that nobody loses
    // acknowledged writes by a slip. Give it only when the other disks cannot be had back. There is no gain to measure.
    // See `journal/starting.md`.
    #[arg(long, required = true)]
    accept_loss: bool,
    /// Accept that this replica's part of a snapshot is overwritten, although it may be newer than what is kept
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    overwrite: Vec<String>,
    /// Give up after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let (admin, id) = (Admin::new(&cluster, TIMEOUT)?, cluster.node_id(&args.node)?);
    let overwrite = args.overwrite.iter().map(|name| cluster.node_id(name)).collect::<Result<Vec<_>, _>>()?;
    force_recovery(&admin, id, Cause::Loss { overwrite: &overwrite }, Duration::from_secs(args.wait.into()))?;
    println!(
        "The shard goes on from {}, and is held until you run `becalm resume`.\n\
         `becalm status --ready --wait 600` shows when the others have caught up. Then reconcile it by the steps in \
         docs/operations/recovery.md, beginning with `becalm reconcile calls`, since no call in flight is retried.",
        args.node
    );
    Ok(())
}
