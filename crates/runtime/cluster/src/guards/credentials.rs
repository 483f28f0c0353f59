//! Once a gateway has served an edit of a route's `bearer` secret, key set or audience, no gateway serves the former ones.
//!
//! Any edit may change those, and any restart their values, so no guard has them. A guard only says that one version of a build
//! has been served in place of another. Binaries that know nothing of the later version go by the guards' names alone.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::Version;
use serde::{Deserialize, Serialize};

use super::{BuildTerms, Guards, Pattern, Promise, Shortfall, Term, Terms};

/// What a client must show for one request of one version.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credential {
    pub version: Version,
    pub request: String,
    pub first_name: String,
    pub route: String,
    pub pattern: Pattern,
    /// Nothing; or a secret; or the keys and the audience of a signed token.
    pub parts: Vec<CredentialPart>,
    pub issuer: Option<CredentialPart>,
    /// The first name of each parameter, and the claim that gives it, if one does.
    pub claims: BTreeMap<String, Option<String>>,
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
    pub fn shuts_out(&self, earlier: &Credential, setting: &impl Fn(&str) -> Option<String>) -> bool {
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
    /// The further terms of a gateway that serves the version with this index.
    pub fn of_credentials(&self, served: usize, setting: impl Fn(&str) -> Option<String>) -> Vec<Term> {
        let of = |index: usize| self.credentials.iter().filter(move |it| it.version == self.versions[index].version);
        let term = |guard, subject: &str, promise| Term { guard, subject: subject.into(), promise, setting: None };
        let (name, mut terms) = (format!("{:016x}", self.versions[served].version), Vec::new());
        for other in (0..self.versions.len()).filter(|&other| other != served) {
            let (is_later, their_name) = (served < other, format!("{:016x}", self.versions[other].version));
            // This version is no way back from an edit of a credential that has failed, and may go out again.
            let may_follow =
                !is_later || (their_name != name && self.is_a_failed_edit(self.versions[other].version, &setting));
            terms.extend(is_later.then(|| term(successors_of(&their_name) + &name, "", Promise::Credential)));
            for (own, theirs) in of(served).flat_map(|own| of(other).map(move |theirs| (own, theirs))) {
                if is_later && own.shuts_out(theirs, &setting) {
                    terms.push(term(guard_of_edit(own, theirs), &own.request, Promise::Credential));
                    for owner in [&theirs.first_name, &own.route] {
                        let outdated = format!("{}{name} {owner}", outdated_in(&their_name));
                        terms.push(term(outdated, &own.request, Promise::Credential));
                    }
                }
                if may_follow && theirs.shuts_out(own, &setting) {
                    terms.push(term(guard_of_edit(theirs, own), &own.request, Promise::Nothing));
                }
            }
        }
        terms
    }

    /// Whether this version was rolled back to one that it shuts out. No rollback does that once it has been served.
    ///
    /// A build lists the version that a rollback returned to on both sides of those that it undid.
    fn is_a_failed_edit(&self, version: Version, setting: &impl Fn(&str) -> Option<String>) -> bool {
        let of = |version: Version| self.credentials.iter().filter(move |it| it.version == version);
        let at = self.versions.iter().position(|it| it.version == version).expect("it is carried");
        let (later, earlier) = self.versions.split_at(at);
        let returned_to = later.iter().filter(|one| earlier.iter().any(|other| one.version == other.version));
        returned_to.flat_map(|it| of(it.version)).any(|kept| of(version).any(|own| own.shuts_out(kept, setting)))
    }
}

fn guard_of_edit(later: &Credential, earlier: &Credential) -> String {
    format!("credential of {} in {:016x} after {:016x}", later.route, later.version, earlier.version)
}

/// The later and the earlier version, if this is the guard of an edit of a credential.
pub(super) fn versions_of_edit(guard: &str) -> Option<(&str, &str)> {
    guard.strip_prefix("credential of ")?.rsplit_once(" in ")?.1.split_once(" after ")
}

/// The start of the name of each guard that ends with a version which has been served after this one.
fn successors_of(version: &str) -> String {
    format!("successor of {version}: ")
}

/// The start of the name of each guard that ends with a later version, and the first name or the route of a request whose
/// credential that has changed.
fn outdated_in(version: &str) -> String {
    format!("outdated credential of {version}: ")
}

impl Guards {
    /// The requests whose credentials have changed since the `served` version, unless later edits have led back to it.
    pub(super) fn outdated_credentials(&self, served: &Terms) -> Vec<Shortfall> {
        let (name, mut all) = (format!("{:016x}", served.version), Vec::new());
        let successors = BTreeSet::from_iter(self.names_after(&successors_of(&name)));
        for version in self.descendants(&name) {
            for (later, request) in self.names_after(&outdated_in(version)).filter_map(|rest| rest.split_once(' ')) {
                // A successor has compared its routes with these, types and all, and has named each request that is outdated.
                let is_indirect = version != name;
                let is_undone = self.descendants(later).contains(&*name)
                    && (is_indirect || later == name || !self.has_been_made_again(later, served));
                if (is_indirect && successors.contains(later)) || is_undone {
                    continue;
                }
                let is_outdated = |owner: &str| {
                    owner == Term::owner_of_request(request)
                        || (is_indirect && Pattern::parse(owner).overlaps(&Pattern::parse(request)))
                };
                let terms =
                    served.all.iter().filter(|term| term.guard.strip_prefix("user of ").is_some_and(is_outdated));
                all.extend(terms.map(|term| {
                    Shortfall {
                        term: term.clone(),
                        difference: format!(
                            "version {later} has given request `{}` another `bearer` secret, keys or audience",
                            term.subject
                        ),
                        cure:
                            "Give this node the present binaries and cluster file; or roll this version out as an edit"
                                .into(),
                        is_up_to_the_build: false,
                    }
                }));
            }
        }
        all.sort_by(|one, other| one.term.subject.cmp(&other.term.subject));
        all.dedup_by(|one, other| one.term.subject == other.term.subject);
        all
    }

    /// Whether an edit from the `served` version to a `later` one stands, although edits have led back. A gateway that is
    /// built to follow the later version may be undoing it now, so for that one it does not.
    fn has_been_made_again(&self, later: &str, served: &Terms) -> bool {
        let name = format!("{:016x}", served.version);
        let way_back = successors_of(later) + &name;
        served.all.iter().all(|term| term.guard != way_back)
            && self.0.keys().any(|guard| versions_of_edit(guard) == Some((later, &name)) && !self.is_lifted(guard))
    }

    /// This version, and each to which a chain of edits has led from it.
    pub(super) fn descendants<'a>(&'a self, version: &'a str) -> BTreeSet<&'a str> {
        let (mut seen, mut unvisited) = (BTreeSet::from([version]), vec![version]);
        while let Some(version) = unvisited.pop() {
            unvisited.extend(self.names_after(&successors_of(version)).filter(|&next| seen.insert(next)));
        }
        seen
    }

    /// The rest of each guard's name that begins with `start`.
    pub(super) fn names_after<'a>(&'a self, start: &str) -> impl Iterator<Item = &'a str> {
        self.0.range(start.to_owned()..).map_while(move |(name, _)| name.strip_prefix(start))
    }
}
