//! What the tools choose for a new cluster: how many Raft groups a shard has, and which nodes serve HTTP.

use std::convert::Infallible;
use std::str::FromStr;

use crate::{Error, Tier};

/// The Raft groups of each shard in a new cluster, unless `--groups` says otherwise.
///
/// More groups let a shard's workflows use every replica's core. In short runs of traffic that was heavy in workflows,
/// three groups carried 40,000 requests a second with a shorter tail than one had at 27,000 (a p99 of 176 ms against
/// 369). They are off because the standard traffic gained nothing, and four cost its two Raft roles about 10 µs a
/// request where one cost 8.7. Turn them on when the cluster is made, if workflows will be most of its load. See
/// `journal/groups.md`.
pub const DEFAULT_GROUPS: usize = 1;
/// The fronts of a new cluster, unless `--fronts` says otherwise or gateways are asked for.
///
/// A front saves a hop for a request to its own shard, and a cluster of them needs no gateways. No gain in speed has
/// been measured. They are off because on one machine they were slower: in single runs at 230,000 requests a second,
/// gateways passed with 21.8 µs of CPU a request, and fronts missed with 27.0. Turn them on when having fewer nodes
/// matters more than that, and clients may reach the machines that have the data. See `journal/groups.md`.
pub const DEFAULT_FRONTS: Fronts = Fronts::None;

/// The roles whose nodes are fronts, and so serve HTTP themselves.
#[derive(Clone, Debug, PartialEq)]
pub enum Fronts {
    None,
    All,
    Of(Vec<String>),
}

impl Fronts {
    /// What a new cluster has if `--fronts` is not given. Whoever asks for gateways gets only those.
    pub fn unless_given(gateways: Option<usize>) -> Fronts {
        match gateways {
            None => DEFAULT_FRONTS,
            Some(0) if DEFAULT_FRONTS == Fronts::None => Fronts::All,
            Some(0) => DEFAULT_FRONTS,
            Some(_) => Fronts::None,
        }
    }

    /// The names of the tiers whose nodes are fronts.
    pub fn among(&self, tiers: &[Tier]) -> Result<Vec<String>, Error> {
        let names: Vec<_> = tiers.iter().map(|tier| tier.name.clone()).collect();
        let tier_of = |role: &String| match tiers.iter().find(|tier| tier.includes(role)) {
            Some(tier) => Ok(tier.name.clone()),
            None => Err(Error::NoSuchRoleForFronts { role: role.clone(), known: names.join(", ") }),
        };
        match self {
            Fronts::None => Ok(Vec::new()),
            Fronts::All => Ok(names.clone()),
            Fronts::Of(named) => named.iter().map(tier_of).collect(),
        }
    }
}

impl FromStr for Fronts {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Fronts, Infallible> {
        Ok(match text {
            "none" => Fronts::None,
            "all" => Fronts::All,
            roles => Fronts::Of(roles.split(',').map(str::to_lowercase).collect()),
        })
    }
}
