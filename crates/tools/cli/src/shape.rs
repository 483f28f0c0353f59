//! The options that say which roles share their nodes, how many Raft groups a shard has, and which nodes serve HTTP.

use becalm_cluster::{Fronts, Placement};
use clap::builder::RangedU64ValueParser;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Let all roles that keep the same number of replicas share their nodes, and so fail together. It cannot change later [default: the roles that need no coordination share nodes, and the rest share others]
    // That saves 3.5 to 5 µs a request over HTTP/1.1 (`journal/two-tiers.md`). It is off because merges must outlive a crash
    // or an overload of workflows (`journal/bugs/1722-default-layout-shares-faults.md`). Turn it on where CPU matters more.
    #[arg(long, overrides_with = "separate")]
    combine: bool,
    /// Give each role nodes and a program of its own. It cannot change later
    // No role then fails with another. It is off because each tier has a log, which costs 2 to 3 µs a request
    // (`journal/two-tiers.md`). Turn it on where one coordinated role must outlive another.
    #[arg(long)]
    separate: bool,
    /// The Raft groups of each shard, from 1 to 8, whose leaders are spread over its nodes. It cannot change later
    // `becalm_cluster::default_groups` says how many there are otherwise, and when to ask for more.
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::new().range(1..=becalm_cluster::MAX_GROUPS as u64))]
    pub groups: Option<usize>,
    /// The roles whose nodes serve HTTP themselves: `all` (if no value is given), `none`, or a list with commas. With
    /// fronts there are no gateways, unless --nodes asks for some
    // `becalm_cluster::DEFAULT_FRONTS` says what they gain, why they are off, and when to ask for them.
    #[arg(long, value_name = "ROLES", num_args = 0..=1, require_equals = true, default_missing_value = "all")]
    pub fronts: Option<Fronts>,
}

impl Args {
    pub fn placement(&self) -> Option<Placement> {
        self.combine.then_some(Placement::Combined).or(self.separate.then_some(Placement::Separate))
    }
}
