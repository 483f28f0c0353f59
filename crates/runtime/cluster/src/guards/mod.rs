//! *Guards*: what a cluster remembers of the terms that its nodes have served. No node acts on less than a guard, unless an
//! operator has consented to that change. Nodes and commands both judge by this module. See `journal/guards.md`.

mod consents;
mod credentials;
mod routes;
mod served;
mod serving;
mod shortfall;
mod terms;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::{Expiring, Micros, NodeId, SECOND, Version};
use serde::{Deserialize, Serialize};

pub use consents::{Consents, ERASE_SECONDS};
pub use credentials::{Credential, CredentialPart};
pub use routes::{Matcher, Pattern};
pub use served::Judgement;
pub use serving::{Serving, Verdict};
pub use shortfall::Shortfall;
pub use terms::{BuildTerms, FOR_EVER, Promise, Term, Terms};

/// The guards by their names. They are a lattice, so nodes may hand them on in any order. Data folders keep this as JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guards(BTreeMap<String, Guard>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Guard {
    promise: Promise,
    /// See [`Term::setting`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    setting: Option<(String, String)>,
    /// The consents that it has taken. Their number is its epoch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    consents: Vec<String>,
    /// The promises that they have taken back, and those that nodes have had while it promised more.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    withdrawn: BTreeSet<Promise>,
    /// The gateways that have served it since a consent lowered it. A gateway has no disk on which to remember that.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    lowered_at: BTreeSet<NodeId>,
}

/// What one node knows. A replica keeps it in its data folder.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Memory {
    pub guards: Guards,
    /// The durations that this node last stated, and whether it has [upgraded such data](Memory::note_untraced_rollbacks).
    own: BTreeMap<String, Promise>,
}

impl Guard {
    fn of(term: &Term) -> Guard {
        Guard {
            promise: term.promise.clone(),
            setting: term.setting.clone(),
            consents: Vec::new(),
            withdrawn: BTreeSet::new(),
            lowered_at: BTreeSet::new(),
        }
    }

    /// The later epoch wins, and then the safer promise. The rest only breaks ties.
    fn rank(&self) -> impl Ord {
        (self.consents.len(), self.promise.safety(), &self.promise, &self.setting, &self.consents)
    }

    fn join(&mut self, other: &Guard) {
        let mut loser = other.clone();
        if self.rank() < other.rank() {
            std::mem::swap(self, &mut loser);
        }
        self.withdrawn.extend(loser.withdrawn);
        if self.consents.len() == loser.consents.len() {
            self.lowered_at.extend(loser.lowered_at);
        }
    }

    fn set(&mut self, term: &Term) {
        if !term.promise.meets(&self.promise) {
            self.withdrawn.insert(self.promise.clone());
        }
        (self.promise, self.setting) = (term.promise.clone(), term.setting.clone());
    }

    /// Uses these consents up, even if they change nothing, so that none lies in wait. Returns whether any was unused.
    fn take<'a>(&mut self, consents: impl Iterator<Item = &'a String>) -> bool {
        let before = self.consents.len();
        for consent in consents {
            if !self.consents.contains(consent) {
                self.consents.push(consent.clone());
                self.lowered_at.clear();
            }
        }
        self.consents.len() > before
    }
}

impl Guards {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn join(&mut self, other: &Guards) {
        for (name, theirs) in &other.0 {
            self.0.entry(name.clone()).or_insert_with(|| theirs.clone()).join(theirs);
        }
    }

    /// Each duration, with [`Micros::MAX`] for what is kept for ever.
    pub fn durations(&self) -> impl Iterator<Item = (Expiring, Micros)> {
        self.0.values().filter_map(|guard| match guard.promise {
            Promise::Seconds(of, seconds) => Some((of, seconds.saturating_mul(SECOND))),
            Promise::Nothing | Promise::Issuer(_) | Promise::Claim(_) | Promise::Credential => None,
        })
    }

    /// Where a node with these terms and consents would promise less than the guards.
    pub fn shortfalls(&self, terms: &Terms, consents: &Consents) -> Vec<Shortfall> {
        let mut after = Memory { guards: self.clone(), own: BTreeMap::new() };
        after.state(terms, consents, None);
        let judge = |term: &Term| {
            let guard = after.guards.0.get(&term.guard).filter(|guard| !term.promise.meets(&guard.promise))?;
            Some(Shortfall::new(terms.version, term, guard, self))
        };
        terms.all.iter().filter_map(judge).collect()
    }

    /// Adds a guard whose name says all.
    fn mark(&mut self, name: String) {
        let term = Term { guard: name, subject: String::new(), promise: Promise::Credential, setting: None };
        self.0.entry(term.guard.clone()).or_insert_with(|| Guard::of(&term));
    }

    /// The rest of each guard's name that begins with `start`.
    fn names_after<'a>(&'a self, start: &str) -> impl Iterator<Item = &'a str> {
        self.0.range(start.to_owned()..).map_while(move |(name, _)| name.strip_prefix(start))
    }

    /// A consent to the lifetimes of this version that no guard has taken.
    pub fn fresh_consent(&self, version: Version) -> String {
        consents::unused(&consents::name_of(version), self.0.values())
    }
}

impl<'a> FromIterator<&'a Guards> for Guards {
    fn from_iter<I: IntoIterator<Item = &'a Guards>>(all: I) -> Guards {
        let mut joined = Guards::default();
        all.into_iter().for_each(|guards| joined.join(guards));
        joined
    }
}

impl Memory {
    pub fn is_empty(&self) -> bool {
        self.guards.is_empty() && self.notes_of_old_data().next().is_none()
    }

    /// Notes that this node's data is from a release that left no trace of a rollback. That becomes a guard once it is informed.
    pub fn note_untraced_rollbacks(&mut self) {
        self.own.insert(served::UNTRACED.into(), Promise::Credential);
    }

    /// The same for data of a release that left such traces, and that does not show whether an earlier one has had it.
    pub fn note_partly_traced_rollbacks(&mut self) {
        self.own.insert(served::PARTLY_TRACED.into(), Promise::Credential);
    }

    fn notes_of_old_data(&self) -> impl Iterator<Item = &'static str> {
        [served::UNTRACED, served::PARTLY_TRACED].into_iter().filter(|&note| self.own.contains_key(note))
    }

    /// Adds what a source knew to what its heir knows.
    pub fn inherit(&mut self, source: &Memory) {
        self.guards.join(&source.guards);
        self.own.extend(source.own.clone());
    }

    /// Makes the guards remember the terms that this node serves. Doing it again changes nothing. A node that keeps no memory
    /// from one start to the next gives its id as `gateway`.
    pub fn state(&mut self, terms: &Terms, consents: &Consents, gateway: Option<NodeId>) {
        for term in terms.all.iter().filter(|term| term.promise != Promise::Nothing) {
            let guard = self.guards.0.entry(term.guard.clone()).or_insert_with(|| Guard::of(term));
            let before = term.is_a_duration().then(|| self.own.insert(term.guard.clone(), term.promise.clone()));
            let has_risen = before.flatten().is_some_and(|before| term.promise.safety() > before.safety())
                || gateway.is_some_and(|id| guard.lowered_at.contains(&id));
            let of_version = consents.to(term.is_a_lifetime().then(|| consents::name_of(terms.version)));
            let is_version_accepted = guard.take(of_version) && term.is_for_its_version_to_change(guard);
            let is_setting_accepted = guard.take(consents.to(term.change_of_setting()));
            // While a lower value goes out, the nodes that still have the higher one must not bring it back.
            let may_raise = has_risen || !guard.withdrawn.contains(&term.promise);
            let is_raised = may_raise && term.promise.safety() > guard.promise.safety();
            if is_version_accepted || is_setting_accepted || is_raised {
                guard.set(term);
            }
            if term.promise == guard.promise {
                guard.setting = term.setting.clone().max(guard.setting.take());
                let is_lowered = guard.withdrawn.iter().any(|it| it.safety() > term.promise.safety());
                guard.lowered_at.extend(gateway.filter(|_| is_lowered));
            } else if term.promise.safety() < guard.promise.safety() {
                // A consent to go lower still takes this value back too.
                guard.withdrawn.insert(term.promise.clone());
            }
        }
    }
}
