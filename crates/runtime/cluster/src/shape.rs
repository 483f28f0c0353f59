//! What the tools choose for a new cluster: how many Raft groups a shard has, and which nodes serve HTTP.

use std::convert::Infallible;
use std::str::FromStr;

use crate::{Error, Tier, has_role};

/// Which roles of a new cluster share their nodes, apart from those that are asked for as `ROLE+ROLE`. Only roles with
/// the same number of replicas can.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Placement {
    /// One tier for the roles that need no coordination, and one for the rest. So merges and reads outlive every crash
    /// and overload of workflows and counters, at the price of two logs. See `journal/two-tiers.md`.
    #[default]
    ByCoordination,
    Combined,
    Separate,
}

impl Placement {
    /// `roles` are the program's, each with its number of replicas, and `coordinated` those that need Raft groups.
    /// `sized` are the names that were given a number of nodes. By default, whoever sizes a role or makes fronts of it
    /// means that role's own nodes.
    pub fn tiers(
        self,
        roles: &[(&str, usize)],
        coordinated: &[&str],
        sized: &[&str],
        fronts: Option<&Fronts>,
    ) -> Result<Vec<Tier>, Error> {
        let fronts = if let Some(Fronts::Of(roles)) = fronts { &roles[..] } else { &[] };
        let is_named =
            |role| sized.iter().copied().chain(fronts.iter().map(String::as_str)).any(|name| has_role(name, role));
        let shared = match self {
            Placement::ByCoordination => {
                let unnamed = roles.iter().copied().filter(|&(role, _)| !is_named(role));
                let (with, without): (Vec<_>, Vec<_>) = unnamed.partition(|(role, _)| coordinated.contains(role));
                [Tier::fewest(&with), Tier::fewest(&without)].concat()
            }
            Placement::Combined => Tier::fewest(roles),
            Placement::Separate => Vec::new(),
        };
        let of_fronts = fronts.iter().map(String::as_str).filter(|_| self == Placement::ByCoordination);
        Tier::all(roles, sized.iter().copied().chain(of_fronts).chain(shared.iter().map(String::as_str)))
    }
}

/// The Raft groups of each shard in a new cluster, unless `--groups` says otherwise.
///
/// Where a `coordinated` role shares its nodes, every replica leads a group, or one thread would do the work of several
/// roles' leaders. Roles with nodes of their own have one group, since more gained the standard traffic nothing there and
/// cost about 1.3 µs a request. Ask for more if workflows will be most of the load. See `journal/groups.md`.
pub fn default_groups(tiers: &[Tier], coordinated: &[&str]) -> usize {
    let needs_several = |tier: &&Tier| tier.is_shared() && coordinated.iter().any(|role| tier.has_role(role));
    tiers.iter().filter(needs_several).map(|tier| tier.replicas).max().unwrap_or(1)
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

    const ROLES: [(&str, usize); 5] = [("Notes", 3), ("Desk", 3), ("Index", 3), ("Ledger", 3), ("Vault", 5)];

    /// The tiers and the number of groups that a new cluster has.
    fn chosen(placement: Placement, coordinated: &[&str], sized: &[&str], fronts: &str) -> (String, usize) {
        let tiers = placement.tiers(&ROLES, coordinated, sized, fronts.parse().ok().as_ref()).unwrap();
        (Vec::from_iter(tiers.iter().map(|tier| &*tier.name)).join(" "), default_groups(&tiers, coordinated))
    }

    #[test]
    fn by_default_roles_share_nodes_only_with_roles_that_coordinate_as_they_do() {
        let chosen = |coordinated| chosen(Placement::default(), coordinated, &["Gateway", "hub"], "all");
        assert_eq!(chosen(&["Desk", "Ledger", "Vault"]), ("notes+index desk+ledger vault".into(), 3));
        assert_eq!(chosen(&["Desk"]), ("notes+index+ledger desk vault".into(), 1));
        assert_eq!(chosen(&[]), ("notes+desk+index+ledger vault".into(), 1));
    }

    #[test]
    fn by_default_a_role_or_tier_that_an_option_names_has_nodes_of_its_own() {
        let chosen = |sized, fronts| chosen(Placement::default(), &["Desk", "Ledger"], sized, fronts);
        assert_eq!(chosen(&["ledger"], "none"), ("notes+index desk ledger vault".into(), 1));
        assert_eq!(chosen(&[], "notes"), ("notes desk+ledger index vault".into(), 3));
        assert_eq!(chosen(&[], "notes+index"), ("notes+index desk+ledger vault".into(), 3));
        assert_eq!(chosen(&["notes+desk"], "none"), ("notes+desk index ledger vault".into(), 3));
    }

    #[test]
    fn combined_and_separate_roles_stay_so_whatever_is_sized() {
        let chosen = |placement| chosen(placement, &["Desk", "Ledger"], &["desk"], "notes");
        assert_eq!(chosen(Placement::Combined), ("notes+desk+index+ledger vault".into(), 3));
        assert_eq!(chosen(Placement::Separate), ("notes desk index ledger vault".into(), 1));
    }
}
