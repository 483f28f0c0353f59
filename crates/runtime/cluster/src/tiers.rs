//! Tiers: which roles share their nodes. A tier is named by its roles, joined with `+`.

use std::collections::BTreeMap;

use crate::{Error, GATEWAY, HUB};

/// The binary that has the code of every role. No role can have this name.
pub const ALL_ROLES: &str = "all-roles";

/// One role, or several that share their nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tier {
    /// In lower case, with the roles in the program's order.
    pub name: String,
    pub replicas: usize,
}

impl Tier {
    /// The tiers of a program, in the order of their first roles. `roles` are the program's, each with its number of
    /// replicas. Those of the `names` that have several roles are tiers, and every other role is a tier by itself.
    pub fn all<'a>(roles: &[(&str, usize)], names: impl IntoIterator<Item = &'a str>) -> Result<Vec<Tier>, Error> {
        let mut tier_of = BTreeMap::new();
        for name in names.into_iter().filter(|name| name.contains('+')) {
            let tier = Tier::named(roles, name)?;
            for role in roles_in(&tier.name) {
                if let Some(other) = tier_of.insert(role.to_owned(), tier.clone()).filter(|other| *other != tier) {
                    return Err(Error::TwoTiers { role: role.into(), first: other.name, second: tier.name.clone() });
                }
            }
        }
        let mut tiers = Vec::new();
        for (name, replicas) in roles.iter().map(|&(name, replicas)| (name.to_lowercase(), replicas)) {
            let tier = tier_of.remove(&name).unwrap_or(Tier { name, replicas });
            if !tiers.contains(&tier) {
                tiers.push(tier);
            }
        }
        Ok(tiers)
    }

    /// The names of the fewest tiers that can hold these roles: one for each number of replicas.
    pub fn fewest(roles: &[(&str, usize)]) -> Vec<String> {
        let mut by_replicas: BTreeMap<_, Vec<_>> = BTreeMap::new();
        roles.iter().for_each(|&(name, replicas)| by_replicas.entry(replicas).or_default().push(name));
        by_replicas.values().map(|names| names.join("+")).collect()
    }

    fn named(roles: &[(&str, usize)], name: &str) -> Result<Tier, Error> {
        if let Some(role) = roles_in(name).find(|role| !roles.iter().any(|it| it.0.eq_ignore_ascii_case(role))) {
            let known = roles.iter().map(|it| it.0.to_lowercase()).collect::<Vec<_>>().join(", ");
            return Err(Error::NoSuchRoleInTier { tier: name.into(), role: role.into(), known });
        }
        let (names, replicas): (Vec<_>, Vec<_>) = roles.iter().copied().filter(|it| has_role(name, it.0)).unzip();
        if replicas.iter().any(|&count| count != replicas[0]) {
            return Err(Error::UnequalReplicas(name.into()));
        }
        Ok(Tier { name: names.join("+").to_lowercase(), replicas: replicas[0] })
    }

    /// Whether it has several roles.
    pub fn is_shared(&self) -> bool {
        self.name.contains('+')
    }

    pub fn has_role(&self, role: &str) -> bool {
        has_role(&self.name, role)
    }

    /// Whether every role that `name` has is one of this tier's.
    pub fn includes(&self, name: &str) -> bool {
        roles_in(name).all(|role| self.has_role(role))
    }

    /// Takes this tier's number of nodes out of those that were asked for, under its name or that of one of its roles.
    pub fn take_count(&self, counts: &mut BTreeMap<String, usize>) -> Result<Option<usize>, Error> {
        let asked: Vec<_> = counts.extract_if(.., |name, _| self.includes(name)).map(|(_, count)| count).collect();
        match asked.iter().all(|&count| count == asked[0]) {
            true => Ok(asked.first().copied()),
            false => Err(Error::TwoCounts(self.name.clone())),
        }
    }
}

pub(crate) fn roles_in(tier: &str) -> impl Iterator<Item = &str> {
    tier.split('+').map(str::trim)
}

/// Whether the tier with this name has this role.
pub fn has_role(tier: &str, role: &str) -> bool {
    roles_in(tier).any(|own| own.eq_ignore_ascii_case(role))
}

/// Gateways and hubs are no roles of a program, and so share their nodes with none.
pub(crate) fn is_mixed(tier: &str) -> bool {
    tier.contains('+') && (has_role(tier, GATEWAY) || has_role(tier, HUB))
}

/// What a new cluster's nodes of this tier are called, before their numbers. It leaves room for those in a name's 63 letters.
pub fn node_stem(tier: &str) -> String {
    tier.replace('+', "-").chars().take(56).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROLES: [(&str, usize); 4] = [("Front", 3), ("Vault", 5), ("Ledger", 3), ("Index", 3)];

    fn tiers(names: &[&str]) -> Result<Vec<String>, String> {
        let tiers = Tier::all(&ROLES, names.iter().copied()).map_err(|error| error.to_string())?;
        Ok(tiers.into_iter().map(|tier| tier.name).collect())
    }

    #[test]
    fn a_tier_has_one_name_however_it_is_written() {
        let names = tiers(&["LEDGER + front", "front+ledger", "vault", "gateway"]);
        assert_eq!(names.unwrap(), ["front+ledger", "vault", "index"]);
    }

    #[test]
    fn the_fewest_tiers_keep_apart_only_roles_with_other_numbers_of_replicas() {
        let fewest = Tier::fewest(&ROLES);
        assert_eq!(tiers(&Vec::from_iter(fewest.iter().map(String::as_str))).unwrap(), ["front+ledger+index", "vault"]);
    }

    #[test]
    fn tiers_that_cannot_be_are_refused_by_name() {
        assert!(tiers(&["front+vault"]).unwrap_err().contains("same number of replicas"));
        assert!(tiers(&["front+ledger", "ledger+index"]).unwrap_err().contains("`ledger` is in two tiers"));
        assert!(tiers(&["front+legder"]).unwrap_err().contains("no role `legder`"));
        assert!(tiers(&["front+"]).unwrap_err().contains("no role ``"));
    }
}
