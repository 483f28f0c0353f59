//! The options that say which roles share their nodes, how many Raft groups a shard has, and which nodes serve HTTP.

use becalm_cluster::Fronts;
use clap::builder::RangedU64ValueParser;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Let all roles that keep the same number of replicas share their nodes. It cannot change later
    // A node then has one log, one sync and one link to each peer for all of its roles. It is off because adds are not yet
    // shielded from an overload of workflows on the same node. Turn it on where CPU matters more than that. The figures are in
    // `journal/tiers.md`.
    #[arg(long)]
    pub combine: bool,
    /// The Raft groups of each shard, from 1 to 8, whose leaders are spread over its nodes. It cannot change later
    // `becalm_cluster::DEFAULT_GROUPS` says what more gain, why there is one, and when to ask for more.
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::new().range(1..=becalm_cluster::MAX_GROUPS as u64))]
    pub groups: Option<usize>,
    /// The roles whose nodes serve HTTP themselves: `all` (if no value is given), `none`, or a list with commas. With
    /// fronts there are no gateways, unless --nodes asks for some
    // `becalm_cluster::DEFAULT_FRONTS` says what they gain, why they are off, and when to ask for them.
    #[arg(long, value_name = "ROLES", num_args = 0..=1, require_equals = true, default_missing_value = "all")]
    pub fronts: Option<Fronts>,
}
