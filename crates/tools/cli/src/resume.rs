//! `becalm resume`: ends the hold that follows a forced recovery.

use crate::cluster::Existing;
use crate::reconcile::OpenTakes;
use becalm_operate::admin::{Admin, TIMEOUT};

#[derive(clap::Args)]
#[command(
    after_help = "Whatever the recovery forgot, and you have not told the cluster with `becalm reconcile`, can now be paid \
                  for or sold a second time. It cannot be undone. See docs/operations/recovery.md."
)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// The founding of each held shard, as `becalm reconcile list` named it before you began to reconcile
    #[arg(value_name = "FOUNDING", required = true)]
    foundings: Vec<String>,
    #[command(flatten)]
    takes: OpenTakes,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let resumed = admin.resume(&args.foundings, args.takes.open_takes_are_sold)?;
    resumed.iter().for_each(|shard| println!("The shard of {} is resumed.", admin.names(&shard.replicas)));
    println!("No shard is held.");
    Ok(())
}
