//! `becalm init`: founds the shards whose replicas are all blank, which in a new cluster is all of them.

use crate::cluster::Existing;
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::founding::Init;
use std::time::Duration;

#[derive(clap::Args)]
#[command(after_help = "Run it once the nodes of a new cluster are started. It changes no shard that has any data or \
                        anchor, so it is safe to run again. Never put it in a script that runs at every boot.")]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// Give up after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let mut init = Init::new(&admin);
    let outcome = init.run(Duration::from_secs(args.wait.into()));
    init.founders().for_each(|name| println!("{name} was told to found its shard, which starts empty"));
    outcome?;
    println!(
        "{}",
        if init.founders().next().is_some() { "Every shard serves." } else { "Every shard was founded already." }
    );
    Ok(())
}
