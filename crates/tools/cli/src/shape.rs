//! The options that say which roles share their nodes, how many Raft groups a shard has, and which nodes serve HTTP.

use becalm_cluster::{Fronts, Placement};
use clap::builder::RangedU64ValueParser;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Let all roles that keep the same number of replicas share their nodes, and so fail together. It cannot change later [default for machines with `cores=N`, unless --nodes or --fronts names a role]
    // Storage nodes then take a third less CPU (`journal/tiers.md`). It is off in `up` because a role's requests must outlive a crash
    // or an overload of another role (`journal/bugs/1722-default-layout-shares-faults.md`). Turn it on where CPU matters more.
    #[arg(long, overrides_with = "separate")]
    combine: bool,
    /// Give each role nodes and a program of its own. It cannot change later [default for `up`, and for machines without `cores=N`]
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
