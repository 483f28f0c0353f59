//! `becalm resume`: ends the hold that follows a forced recovery.

use crate::cluster::Existing;
use crate::reconcile::{OpenTakes, needed};
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::reconcile::Waivers;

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
    /// Go on although places that are reserved in frozen keys have yet to become facts
    // This lets a recovery end when a key's workflow can neither finish nor be ended while a shard is held. It is off because
    // the facts of forgotten requests then appear after the reconciliation. There is no gain to measure. See `journal/the-hold.md`.
    #[arg(long)]
    keys_stay_frozen: bool,
    /// State that the cluster that was backed up can never run again, or that its services have revoked its keys
    // This lets a restore serve where nothing can show that its original is gone. It is off because an original that is only
    // silent would charge beside it. There is no gain to measure. See `journal/copies.md`.
    #[arg(long)]
    old_cluster_is_stopped: bool,
    /// Go on without a reconciliation, as `becalm reconcile list` names it, since it would have no lines or you accept the loss
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    waive: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let waivers =
        Waivers { open_takes: args.takes.open_takes_are_sold, unpromoted_reservations: args.keys_stay_frozen };
    let needed = needed::by_cluster(&args.cluster, &admin)?;
    let resumed = admin.resume(&args.foundings, waivers, &needed, &args.waive, args.old_cluster_is_stopped)?;
    resumed.iter().for_each(|shard| println!("The shard of {} is resumed.", admin.names(&shard.replicas)));
    if resumed.iter().any(|shard| shard.is_drill) {
        println!("{}", becalm_launch::restored::DRILL);
    }
    println!("No shard is held.");
    Ok(())
}
