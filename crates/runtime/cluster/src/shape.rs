//! What the tools choose for a new cluster: how many Raft groups a shard has, and which nodes serve HTTP.

use std::convert::Infallible;
use std::str::FromStr;

use crate::{Error, GATEWAY, HUB, Tier};

/// Whether the roles of a new cluster share their nodes, apart from those that are asked for as `ROLE+ROLE`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Placement {
    Combined,
    Separate,
}

impl Placement {
    /// What machines with `cores=N` get if neither is asked for. `sized` are the names that were given a number of nodes.
    /// Whoever sizes a role, or makes fronts of it, means that role's own nodes.
    pub fn unless_given(sized: &[&str], fronts: Option<&Fronts>) -> Placement {
        let is_role = |name: &&str| ![GATEWAY, HUB].iter().any(|other| name.eq_ignore_ascii_case(other));
        let names_a_role = sized.iter().any(is_role) || matches!(fronts, Some(Fronts::Of(_)));
        if names_a_role { Placement::Separate } else { Placement::Combined }
    }

    /// `roles` are the program's, each with its number of replicas.
    pub fn tiers(self, roles: &[(&str, usize)], sized: &[&str]) -> Result<Vec<Tier>, Error> {
        let fewest = if self == Placement::Combined { Tier::fewest(roles) } else { Vec::new() };
        Tier::all(roles, sized.iter().copied().chain(fewest.iter().map(String::as_str)))
    }
}

/// The Raft groups of each shard in a new cluster, unless `--groups` says otherwise.
///
/// Where roles share nodes, every replica leads a group, or one thread would do all of their leaders' work beside its
/// lattices. Roles with nodes of their own have one group, since more gained the standard traffic nothing there and cost
/// about 1.3 µs a request. Ask for more if workflows will be most of the load. See `journal/groups.md`.
pub fn default_groups(tiers: &[Tier]) -> usize {
    tiers.iter().filter(|tier| tier.name.contains('+')).map(|tier| tier.replicas).max().unwrap_or(1)
}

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
    /// What `up` makes if `--fronts` is not given. Whoever asks for gateways gets only those.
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The number of tiers and of groups that a new cluster has.
    fn chosen(sized: &[&str], fronts: Option<Fronts>) -> (usize, usize) {
        let placement = Placement::unless_given(sized, fronts.as_ref());
        let tiers = placement.tiers(&[("Desk", 3), ("Ledger", 3), ("Index", 3)], sized).unwrap();
        (tiers.len(), default_groups(&tiers))
    }

    #[test]
    fn roles_share_their_nodes_unless_an_option_names_one() {
        assert_eq!(chosen(&["Gateway", "hub"], Some(Fronts::All)), (1, 3));
        assert_eq!(chosen(&["ledger"], None), (3, 1));
        assert_eq!(chosen(&[], Some(Fronts::Of(vec!["desk".into()]))), (3, 1));
        assert_eq!(chosen(&["desk+ledger"], None), (2, 3));
    }
}
