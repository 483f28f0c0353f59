//! Once a gateway has served an edit of a route's `bearer` secret, key set or audience, no gateway serves the former ones.
//! Nor does one serve a request of which it would ignore a field that a later version has read, unless it can tell such requests.
//!
//! Any edit may change a credential, and any restart its value, so no guard has it. A guard only says that one version has
//! changed a request of another. Binaries that know nothing of the later version go by the guards' names alone.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::Version;
use serde::{Deserialize, Serialize};

use super::{BuildTerms, Guards, Pattern, Shortfall, Term, Terms};

/// Gives the value of a setting, by its name.
pub(super) type Settings<'a> = dyn Fn(&str) -> Option<String> + 'a;

/// What a client must show for one request of one version.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credential {
    pub version: Version,
    pub request: String,
    pub first_name: String,
    pub route: String,
    pub pattern: Pattern,
    /// Nothing; or a secret, with the scheme if it is a webhook's; or the keys and the audience of a signed token.
    pub parts: Vec<CredentialPart>,
    pub issuer: Option<CredentialPart>,
    /// The first name of each parameter, and the claim that gives it, if one does.
    pub claims: BTreeMap<String, Option<String>>,
    /// The names that lead to each value which the request reads, joined by dots.
    pub fields: BTreeSet<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CredentialPart {
    pub setting: Option<String>,
    /// The literal, or the setting's default.
    pub text: Option<String>,
}

impl Credential {
    /// Whether a request of an `earlier` version, with this one's name or a route that overlaps, admits other clients or trusts
    /// them further.
    pub fn shuts_out(&self, earlier: &Credential, setting: &Settings) -> bool {
        let value = |part: &CredentialPart| {
            part.setting.as_deref().and_then(setting).or_else(|| part.text.clone()).ok_or_else(|| part.setting.clone())
        };
        let is_same_request = self.route == earlier.route || self.first_name == earlier.first_name;
        if self.parts.is_empty() || !(is_same_request || self.pattern.overlaps(&earlier.pattern)) {
            return false;
        }
        let has_other_users =
            !self.issuer.iter().map(value).eq(earlier.issuer.iter().map(value)) || !earlier.keeps_claims_of(self);
        // Under one name or route, the issuer and the claims have guards of their own, which take consents.
        !self.parts.iter().map(value).eq(earlier.parts.iter().map(value)) || (has_other_users && !is_same_request)
    }

    fn keeps_claims_of(&self, other: &Credential) -> bool {
        other.claims.iter().filter(|(_, claim)| claim.is_some()).all(|(param, claim)| match self.claims.get(param) {
            Some(own) => own == claim,
            None => claim.as_deref() != Some("sub") || self.claims.values().any(|own| own == claim),
        })
    }
}

impl BuildTerms {
    /// The names of the guards that a gateway leaves if it serves the version with this index.
    pub(super) fn changes_of_requests(&self, served: usize, setting: &Settings) -> Vec<String> {
        let of = |version: Version| self.credentials.iter().filter(move |it| it.version == version);
        let (version, mut names) = (self.versions[served].version, Vec::new());
        for other in self.versions[served + 1..].iter().map(|it| it.version) {
            names.push(comparison(version, other));
            for (own, theirs) in of(version).flat_map(|own| of(other).map(move |theirs| (own, theirs))) {
                if own.shuts_out(theirs, setting) {
                    let owners = [&theirs.first_name, &own.route];
                    names.extend(owners.map(|owner| format!("{}{owner}", outdated_by(version, other))));
                }
            }
            let reads_more = |own: &&Credential| {
                let mut met = of(other).filter(|theirs| own.pattern.overlaps(&theirs.pattern));
                match of(other).find(|theirs| theirs.route == own.route) {
                    Some(theirs) => !own.fields.is_subset(&theirs.fields),
                    None => met.any(|theirs| !own.fields.is_subset(&theirs.fields)),
                }
            };
            if served == 0 && self.judgement.follows.contains(&other) {
                names.extend(of(version).filter(reads_more).map(|own| more_fields_in(version) + &own.route));
            }
        }
        names
    }
}

/// The name of the guard which says that a gateway has compared the credentials of these versions.
fn comparison(later: Version, earlier: Version) -> String {
    format!("successor of {earlier:016x}: {later:016x}")
}

/// The start of the name of each guard that ends with the first name or the route of a request whose credential has changed.
fn outdated_by(later: Version, earlier: Version) -> String {
    format!("outdated credential of {earlier:016x}: {later:016x} ")
}

/// The start of the name of each guard that ends with a route from which this version was the first to read some field.
fn more_fields_in(version: Version) -> String {
    format!("more fields in {version:016x}: ")
}

impl Guards {
    /// The requests of the `served` version that later ones have changed. A gateway refuses those with more fields one by one, if
    /// it has `carried` that version.
    pub(super) fn outdated_requests(&self, served: &Terms, carried: &[Version]) -> Vec<Shortfall> {
        let (all_later, mut all) = (self.served_after(served.version), Vec::new());
        let mut close = |request: &str, by_overlap: bool, change: &dyn Fn(&str) -> String| {
            let is_outdated = |owner: &str| {
                owner == Term::owner_of_request(request)
                    || (by_overlap && Pattern::parse(owner).overlaps(&Pattern::parse(request)))
            };
            for term in served.all.iter().filter(|it| it.guard.strip_prefix("user of ").is_some_and(is_outdated)) {
                let cure = "Give this node the present binaries and cluster file; or roll this version out as an edit";
                let difference = change(&term.subject);
                all.push(Shortfall { term: term.clone(), difference, cure: cure.into(), is_up_to_the_build: false });
            }
        };
        for (index, &later) in all_later.iter().enumerate() {
            // A version that was compared with this one, types and all, has named each request that is outdated.
            let is_compared = self.0.contains_key(&comparison(later, served.version));
            for &earlier in if is_compared { std::slice::from_ref(&served.version) } else { &all_later[..index] } {
                for request in self.names_after(&outdated_by(later, earlier)) {
                    close(request, !is_compared, &|name| {
                        format!(
                            "version {later:016x} has given request `{name}` another `bearer` secret, keys or audience"
                        )
                    });
                }
            }
            for route in self.names_after(&more_fields_in(later)).filter(|_| !carried.contains(&later)) {
                close(route, true, &|name| {
                    format!("version {later:016x}, which this build lacks, has read more fields of request `{name}`")
                });
            }
        }
        all.sort_by(|one, other| one.term.subject.cmp(&other.term.subject));
        all.dedup_by(|one, other| one.term.subject == other.term.subject);
        all
    }

    /// Whether a gateway has served the `later` version from a build that had the `earlier` one after it.
    pub(super) fn has_followed(&self, later: Version, earlier: Version) -> bool {
        self.0.contains_key(&comparison(later, earlier))
    }

    /// The versions that [have followed](Guards::has_followed) this one.
    pub fn successors(&self, earlier: Version) -> Vec<Version> {
        let start = format!("successor of {earlier:016x}: ");
        self.names_after(&start).filter_map(|it| Version::from_str_radix(it, 16).ok()).collect()
    }

    /// The versions that have followed this one, and that it has not followed in turn, directly or through others.
    pub(super) fn rolled_back_to(&self, version: Version) -> Vec<Version> {
        let leads_back = |&first: &Version| {
            let (mut seen, mut unseen) = (BTreeSet::new(), vec![first]);
            while let Some(next) = unseen.pop() {
                unseen.extend(self.successors(next).into_iter().filter(|&it| seen.insert(it)));
            }
            seen.contains(&version)
        };
        self.successors(version).into_iter().filter(|it| !leads_back(it)).collect()
    }

    /// Whether 0.5.0 had seen an edit of a credential undone, and not made again. It left a guard at each such turn.
    pub(super) fn had_undone_its_edit(&self, later: Version, earlier: Version) -> bool {
        let edit = format!(" in {later:016x} after {earlier:016x}");
        let mut guards = self.names_after("credential of ").filter(|rest| rest.ends_with(&edit));
        guards.any(|rest| self.names_after(&format!("turn of credential of {rest}: ")).count() % 2 == 1)
    }
}
