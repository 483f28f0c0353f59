//! `becalm scale`: changes a running cluster's machines or its number of shards.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use becalm_agent::plan::{Wish, parse_list};
use becalm_agent::scale::Scaler;
use becalm_cluster::{Cluster, Duty, Machine, Size};

use crate::cluster::Existing;

#[derive(clap::Args)]
#[command(after_help = "The cluster's agents do the work, so it goes on if this command is stopped. With no options, \
                        the command follows the change that is in progress, and shows the cluster's shape.")]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// A file with `ADDRESS [ZONE] [cores=N] [spare]` on each line, for every machine that the cluster is to have
    #[arg(long, value_name = "FILE")]
    machines: Option<PathBuf>,
    /// The number of shards of a role, or of every role. May be repeated [default: as many as suit the machines]
    #[arg(long, value_name = "[ROLE=]N", value_parser = shards)]
    shards: Vec<(Option<String>, usize)>,
    /// The number of gateways [default: as the cores suit, or else in proportion to the machines]
    #[arg(long, value_name = "N")]
    gateways: Option<usize>,
    /// The number of hubs [default: as the cores suit, or else as many as there are]
    #[arg(long, value_name = "N")]
    hubs: Option<usize>,
    /// How much each machine may copy in a second. It can be given during a change [default: 64MiB at first]
    #[arg(long, value_name = "SIZE", value_parser = copy_rate)]
    copy_rate: Option<u64>,
    /// How long a machine must be dead before a spare takes its place [default: 300 at first]
    #[arg(long, value_name = "SECONDS")]
    replace_after: Option<std::num::NonZeroU64>,
    /// Only show the plan
    #[arg(long)]
    plan: bool,
    /// End the change that is in progress, and keep the steps that are done
    #[arg(long, conflicts_with_all = ["machines", "shards", "gateways", "hubs", "copy_rate", "replace_after", "plan"])]
    cancel: bool,
    /// Vouch that no machine's disk has been reverted, so that agents which have booted need not wait for a dead one
    #[arg(long, conflicts_with = "plan")]
    trust_disks: bool,
}

pub fn run(args: Args) -> Result<()> {
    let machines = args.machines.as_deref().map(read_list).transpose()?;
    let replace_after = args.replace_after.map(u64::from);
    let Args { shards, gateways, hubs, copy_rate, .. } = args;
    let wish = Wish { machines, shards, gateways, hubs, replace_after, copy_rate };
    let mut scaler = Scaler::new(args.cluster.load()?, Cluster::map_beside(&args.cluster.file()?))?;
    if args.trust_disks {
        scaler.trust_disks()?;
    }
    if args.cancel {
        scaler.cancel()?;
    } else if wish != Wish::default() {
        scaler.begin(&wish, args.plan)?;
    }
    if args.plan {
        println!("Nothing was changed.");
        return Ok(());
    }
    scaler.watch()?;
    scaler.summarise()
}

pub fn read_list(path: &Path) -> Result<Vec<(Machine, Duty)>> {
    let text = becalm_cluster::read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse_list(&text).with_context(|| format!("cannot use {}", path.display()))
}

fn copy_rate(text: &str) -> Result<u64, String> {
    let rate = text.parse::<Size>().ok().filter(|size| size.0 >= 1 << 20);
    rate.map(|size| size.0).ok_or("write it like `64MiB`, and give at least 1MiB".into())
}

fn shards(text: &str) -> Result<(Option<String>, usize), String> {
    let (role, count) = text.split_once('=').map_or((None, text), |(role, count)| (Some(role.to_owned()), count));
    Ok((role, count.parse().map_err(|_| "write it like `4` or `ROLE=4`")?))
}
