//! `becalm resolve`: gives a stuck call the response that its service would have given.

use crate::cluster::Existing;
use becalm_operate::admin::{Admin, TIMEOUT};

#[derive(clap::Args)]
#[command(after_help = "Ask the service what really became of the key first: this cannot be undone.")]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// The call's idempotency key, as `becalm status` shows it
    key: String,
    /// The response's HTTP status
    #[arg(long)]
    status: u16,
    /// The response's body
    #[arg(long, value_name = "JSON")]
    body: String,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let node = Admin::new(&cluster, TIMEOUT)?.resolve(&args.key, args.status, &args.body)?;
    println!("{} has logged your answer.", node.name);
    Ok(())
}
