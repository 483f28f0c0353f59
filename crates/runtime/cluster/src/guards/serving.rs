//! What one node's build and settings add to the guards, and what the guards then let it do.

use becalm_node::{NodeId, Version};

use super::credentials::Settings;
use super::{BuildTerms, Consents, Guards, Judgement, Memory, Shortfall, Terms};

#[derive(Default)]
pub struct Serving {
    /// Those of the version that the node serves.
    terms: Terms,
    /// The versions of its build, the newest first.
    carried: Vec<Version>,
    judgement: Judgement,
    /// The names of the guards that say how its requests differ from those of the other versions.
    changes: Vec<String>,
}

#[derive(Default)]
pub struct Verdict {
    pub shortfalls: Vec<Shortfall>,
    /// Why the node's build may not go out.
    pub objection: Option<String>,
    /// The names of the requests that get 503.
    pub closed_requests: Vec<String>,
    /// The versions that have served later than the node's own.
    pub later: Vec<Version>,
    /// Those of them that are only taken to have, until an operator says.
    pub unordered: Vec<Version>,
    /// Whether an earlier release may have rolled back a version of which neither the data nor any build has a trace.
    pub may_lack_a_rollback: bool,
}

impl BuildTerms {
    /// For a node that serves the version with this index, whose `terms` have their settings. Only a node with a public port
    /// has the `settings` of every version.
    pub fn serving(&self, served: usize, mut terms: Terms, settings: Option<&Settings>) -> Serving {
        // A node without a public port checks no token, and so protects no route.
        terms.all.retain(|term| term.is_a_duration() || settings.is_some());
        Serving {
            terms,
            carried: self.versions.iter().map(|it| it.version).collect(),
            judgement: self.judgement.clone(),
            changes: settings.map(|it| self.changes_of_requests(served, it)).unwrap_or_default(),
        }
    }
}

impl Serving {
    /// Whether the node serves an earlier version than its newest, as it does in a rollout or after a rollback.
    pub fn is_of_an_earlier_version(&self) -> bool {
        self.carried.first().is_some_and(|&newest| newest != self.terms.version)
    }

    /// Makes the guards remember what this node serves, unless it may not. See [`Memory::state`].
    pub fn state(&self, memory: &mut Memory, consents: &Consents, gateway: Option<NodeId>) {
        for note in Vec::from_iter(memory.notes_of_old_data()) {
            memory.guards.mark(note.into());
        }
        if !self.carried.is_empty() && self.enlist(&mut memory.guards).is_ok() {
            self.changes.iter().for_each(|name| memory.guards.mark(name.clone()));
            memory.state(&self.terms, consents, gateway);
        }
    }

    /// Holds whether or not the node has stated its terms.
    pub fn verdict(&self, guards: &Guards, consents: &Consents) -> Verdict {
        let (mut guards, mut verdict) = (guards.clone(), Verdict::default());
        if self.carried.is_empty() {
            return verdict;
        }
        let refusal = self.enlist(&mut guards).err();
        let (shortfalls, mut outdated) =
            (guards.shortfalls(&self.terms, consents), guards.outdated_requests(&self.terms, &self.carried));
        outdated.retain(|it| shortfalls.iter().all(|known| known.term.subject != it.term.subject));
        verdict.shortfalls = [shortfalls, outdated].concat();
        let closed = match refusal {
            Some(_) => Vec::from_iter(&self.terms.all),
            None => verdict.shortfalls.iter().map(|it| &it.term).collect(),
        };
        verdict.closed_requests = closed.iter().filter(|it| !it.is_a_duration()).map(|it| it.subject.clone()).collect();
        verdict.closed_requests.sort();
        verdict.closed_requests.dedup();
        verdict.later = guards.served_after(self.terms.version);
        verdict.unordered = guards.unordered_after(self.terms.version);
        verdict.may_lack_a_rollback = guards.may_lack_a_rollback();
        verdict.objection = refusal.or_else(|| self.objection_to_the_next_pass(&guards));
        verdict
    }

    /// Lists the version that the node serves, or says why it may not be served.
    fn enlist(&self, guards: &mut Guards) -> Result<(), String> {
        let (own, newest, listed) = (self.terms.version, self.carried[0], guards.served());
        let is_an_edit = !self.judgement.follows.is_empty();
        if own == newest {
            guards.objection(own, &self.judgement).map_or(Ok(()), Err)?;
            self.judgement.forgotten.iter().for_each(|&it| guards.forget(it));
        }
        guards.take_statements(&self.judgement);
        self.uncarried_rollback(guards).map_or(Ok(()), Err)?;
        // Until the operator's word, a further build may bring a version that the first one lacked.
        let is_open = listed.is_empty() || guards.lacks_the_word_on_rollbacks() && listed.contains(&own);
        if is_open && !is_an_edit {
            guards.list(own);
            let (mut rolled_back, mut unordered) = (self.rolled_back_before_the_list(guards), self.unordered(guards));
            rolled_back.retain(|it| !listed.contains(it));
            unordered.retain(|it| !listed.contains(it) && !rolled_back.contains(it) && *it != newest);
            unordered.into_iter().for_each(|it| guards.list_unordered(it));
            rolled_back.into_iter().for_each(|it| guards.list_rolled_back(it));
        } else if own != newest && !listed.is_empty() && !listed.contains(&own) {
            // It is older than the list, or a restore has forgotten it. Or it is a draft, which nothing has judged.
            let is_older = self.carried.iter().take_while(|&&it| it != own).any(|it| listed.contains(it));
            if !(self.judgement.covers(own) || is_older && !is_an_edit) {
                return Err(format!("this cluster has never served version {own:016x}. Roll it out as an edit"));
            } else if is_older {
                guards.list_first(own);
            }
        }
        if self.judgement.carries_every_rollback && (listed.is_empty() || guards.lacks_the_word_on_rollbacks()) {
            guards.note_every_rollback_is_carried();
        }
        guards.list(own);
        Ok(())
    }

    /// The versions from which a release before 0.6.0 had gone back to the one that the node serves, the oldest first.
    fn rolled_back_before_the_list(&self, guards: &Guards) -> Vec<Version> {
        let (own, newest) = (self.terms.version, self.carried[0]);
        // Once 0.5.0 had built a further edit, its guards said the same of a rollback as of an edit that undid another.
        let recorded = self.judgement.rolled_back_unlisted.iter().rev().filter(|&&it| guards.has_followed(it, own));
        let last = self.carried.iter().filter(|&&it| guards.has_followed(it, own) && !guards.has_followed(own, it));
        let all = recorded.chain(last).chain([&newest]).copied();
        all.filter(|&it| it != own && !guards.had_undone_its_edit(it, own)).collect()
    }

    /// The versions that may have been rolled back to the one that the node serves, for all that the guards of 0.5.0 say.
    fn unordered(&self, guards: &Guards) -> Vec<Version> {
        let own = self.terms.version;
        let is_earlier =
            |it| guards.has_followed(own, it) && !guards.has_followed(it, own) || guards.had_undone_its_edit(it, own);
        self.judgement
            .unordered
            .iter()
            .filter(|&&(served, it)| served == own && !is_earlier(it))
            .map(|it| it.1)
            .collect()
    }

    /// Objects to a version that an earlier release may have rolled back, and whose requests this build cannot tell from others.
    fn uncarried_rollback(&self, guards: &Guards) -> Option<String> {
        let own = self.terms.version;
        let is_missing = |it: &Version| {
            !(self.carried.contains(it) || self.judgement.forgotten.contains(it) || guards.has_forgotten(*it))
        };
        // After a further edit, the guards of 0.5.0 lead back from a rollback just as from an edit that was undone.
        let (known, mut possible) = match guards.served().is_empty() {
            true => (guards.rolled_back_to(own), guards.successors(own)),
            false => (guards.undescribed_after(own), Vec::new()),
        };
        possible.retain(|&it| !guards.is_said_to_be_replaced(it) && !guards.had_undone_its_edit(it, own));
        let missing = known.iter().copied().chain(possible).find(is_missing)?;
        let (was, otherwise) = match known.contains(&missing) && !guards.unordered_after(own).contains(&missing) {
            true => ("was", "that is lost and no client will repeat its requests, give `--forget"),
            false => ("may have been", "the served version replaced it, give `--replaced"),
        };
        Some(format!(
            "version {missing:016x} {was} rolled back, and a repeat that only it understands could take effect twice. Give its text \
             with `--carry`; or, if {otherwise} {missing:016x}`"
        ))
    }

    /// A node that goes on serving a listed version does no harm, but the rollout of its newest must stop.
    fn objection_to_the_next_pass(&self, guards: &Guards) -> Option<String> {
        let (own, newest, listed) = (self.terms.version, self.carried[0], guards.served());
        // A restore may serve a version from well before its binaries.
        let replaced = self.judgement.follows.first().filter(|it| listed.contains(it))?;
        if *replaced != own && !listed.contains(&newest) {
            return Some(format!(
                "version {newest:016x} was built to follow version {replaced:016x}, but {own:016x} is served. Give that to \
                 `--keep` first"
            ));
        }
        guards.objection(newest, &self.judgement)
    }
}

#[test]
fn what_release_0_5_had_rolled_back_is_listed_whichever_carried_version_is_built() {
    // The first version is served. Each pair is a version, and one that a gateway of 0.5.0 served after it.
    let later = |carried: &[Version], successions: &[(Version, Version)], rolled_back: &[Version]| {
        let mut guards = Guards::default();
        successions.iter().for_each(|(old, new)| guards.mark(format!("successor of {old:016x}: {new:016x}")));
        let serving = Serving {
            terms: Terms { version: 1, ..Terms::default() },
            carried: carried.into(),
            judgement: Judgement { rolled_back_unlisted: rolled_back.into(), ..Judgement::default() },
            changes: Vec::new(),
        };
        serving.verdict(&guards, &Consents::default()).later
    };
    for carried in [[2, 1], [1, 2]] {
        assert_eq!(later(&carried, &[(1, 2)], &[]), [2], "one rollback");
    }
    for carried in [[3, 1, 2], [1, 2, 3]] {
        assert_eq!(later(&carried, &[(1, 2), (2, 1), (1, 3), (2, 3)], &[2]), [2, 3], "two rollbacks");
    }
    assert!(later(&[1, 2], &[(2, 1)], &[]).is_empty(), "an edit");
    assert!(later(&[1, 2], &[(1, 2), (2, 1)], &[]).is_empty(), "an edit that was undone");
    assert_eq!(later(&[4, 1, 2, 3], &[(3, 2), (3, 1), (2, 1), (1, 4)], &[2]), [4], "a rollback to an earlier version");
}

#[cfg(test)]
fn with_successions(successions: &[(Version, Version)]) -> Memory {
    let mut memory = Memory::default();
    successions.iter().for_each(|(old, new)| memory.guards.mark(format!("successor of {old:016x}: {new:016x}")));
    memory
}

/// Starts a node that serves the first version.
#[cfg(test)]
fn start(memory: &mut Memory, carried: &[Version], judgement: Judgement) -> Verdict {
    let terms = Terms { version: 1, ..Terms::default() };
    let serving = Serving { terms, carried: carried.into(), judgement, changes: Vec::new() };
    serving.state(memory, &Consents::default(), None);
    serving.verdict(&memory.guards, &Consents::default())
}

#[test]
fn a_version_whose_place_no_guard_shows_counts_as_rolled_back_until_an_operator_says() {
    let said = |replaced: &[Version], rolled_back: &[Version]| Judgement {
        unordered: vec![(1, 2)],
        replaced: replaced.into(),
        rolled_back: rolled_back.into(),
        ..Judgement::default()
    };
    let after = |memory: &mut Memory, judgement| {
        let verdict = start(memory, &[1, 2], judgement);
        (verdict.later, verdict.unordered)
    };
    // Releases before 0.5.0 left no guards, and after two rollbacks its guards go both ways.
    for successions in [&[][..], &[(1, 2), (2, 1)]] {
        let memory = &mut with_successions(successions);
        assert_eq!(after(memory, said(&[], &[])), (vec![2], vec![2]));
        assert_eq!(after(memory, Judgement::default()), (vec![2], vec![2]), "the next build");
        assert_eq!(after(memory, said(&[2], &[])), (vec![], vec![]));
        assert_eq!(after(memory, said(&[], &[])), (vec![], vec![]), "it is said once");
        assert_eq!(after(memory, said(&[], &[2])), (vec![2], vec![]), "the safer word counts");
        assert_eq!(after(&mut with_successions(successions), said(&[2], &[])), (vec![], vec![]));
    }
    assert_eq!(after(&mut with_successions(&[(2, 1)]), said(&[], &[])), (vec![], vec![]), "an edit under 0.5.0");
    assert_eq!(after(&mut with_successions(&[(1, 2)]), said(&[2], &[])), (vec![2], vec![]), "a known rollback");
}

#[test]
fn a_build_that_lacks_what_release_0_5_had_rolled_back_is_not_served() {
    let objection = |successions, forgotten: &[Version]| {
        let judgement = Judgement { forgotten: forgotten.into(), ..Judgement::default() };
        start(&mut with_successions(successions), &[1], judgement).objection
    };
    assert!(objection(&[(1, 2)], &[]).is_some_and(|it| it.contains("--carry")));
    assert_eq!(objection(&[(1, 2)], &[2]), None);
    assert_eq!(objection(&[(2, 1)], &[]), None, "an edit");
}

#[test]
fn a_build_that_lacks_what_release_0_5_may_have_rolled_back_before_a_further_edit_is_not_served() {
    let objection = |successions, replaced: &[Version]| {
        let judgement = Judgement { replaced: replaced.into(), ..Judgement::default() };
        start(&mut with_successions(successions), &[1, 3], judgement).objection
    };
    let (two_rollbacks, text_that_came_back) = ([(1, 1), (1, 2), (2, 1), (1, 3), (2, 3)], [(1, 2), (2, 3), (3, 1)]);
    for successions in [&two_rollbacks[..], &text_that_came_back] {
        assert!(objection(successions, &[]).is_some_and(|it| it.contains("--replaced 0000000000000002")));
        assert_eq!(objection(successions, &[2]), None);
    }
    assert!(objection(&[(1, 2)], &[2]).is_some(), "a known rollback");
}

#[test]
fn a_later_build_that_drops_what_an_earlier_release_had_rolled_back_is_not_served() {
    for (successions, carried) in [(&[(1, 2)][..], [1, 2]), (&[], [2, 1])] {
        let memory = &mut with_successions(successions);
        assert_eq!(start(memory, &carried, Judgement::default()).objection, None);
        assert!(start(memory, &[1], Judgement::default()).objection.is_some_and(|it| it.contains("--carry")));
        assert_eq!(start(memory, &[1], Judgement { forgotten: vec![2], ..Judgement::default() }).objection, None);
    }
}

#[test]
fn data_that_shows_no_rollback_is_reported_until_a_build_is_said_to_carry_every_one() {
    let after = |memory: &mut Memory, carried: &[Version], carries_every_rollback| {
        let verdict = start(memory, carried, Judgement { carries_every_rollback, ..Judgement::default() });
        assert_eq!(verdict.objection, None);
        (verdict.may_lack_a_rollback, verdict.later)
    };
    let mut upgraded = Memory::default();
    upgraded.note_untraced_rollbacks();
    assert_eq!(after(&mut upgraded.clone(), &[1], true), (false, vec![]));
    assert_eq!(after(&mut upgraded, &[1], false), (true, vec![]));

    let peer = &mut Memory { guards: upgraded.guards.clone(), ..Memory::default() };
    assert_eq!(after(peer, &[1], false), (true, vec![]), "another node");
    assert_eq!(after(peer, &[2, 1], true), (false, vec![2]), "the version that was missing");
    upgraded.guards.join(&peer.guards);
    assert_eq!(after(&mut upgraded, &[2, 1], false), (false, vec![2]), "it is said once");

    let of_release_0_5 = &mut Memory::default();
    of_release_0_5.note_partly_traced_rollbacks();
    assert_eq!(after(of_release_0_5, &[1], false), (false, vec![]), "`status` passes");
    assert!(of_release_0_5.guards.lacks_the_word_on_rollbacks(), "and warns");
    assert_eq!(after(of_release_0_5, &[2, 1], true), (false, vec![2]), "the version that 0.4.0 had rolled back");
    assert!(!of_release_0_5.guards.lacks_the_word_on_rollbacks() && of_release_0_5.guards.has_old_data());

    let new = &mut Memory::default();
    assert_eq!(after(new, &[1], false), (false, vec![]));
    let before = new.clone();
    after(new, &[1], true);
    assert_eq!(*new, before, "the word leaves nothing where there is no such data");
}
