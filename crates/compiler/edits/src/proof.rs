//! Shows that a first try under one version, and its repeat under the other, leave what one of the two alone would.
//!
//! Two effects match if they store the same bytes for the very same requests. If only one version has effects that the other
//! does not match, it does all that the other does, and the proof is done. Otherwise each pair of unmatched effects, one of each
//! version, must be one of the [harmless](Proof::is_harmless) kinds. Whatever else differs is a hazard.

use std::collections::BTreeSet;

use becalm_ir::{Op, Program, Step};
use becalm_syntax::Diagnostic;

use crate::counted::counted_states;
use crate::effects::{Effect, Effects};
use crate::identities::{Identity, identities_and_elements};
use crate::meaning::text;
use crate::{once_on, walk};

pub const NEW_REQUEST: &str = "declare a new request, with another name and path";
const ANOTHER_WAY: &str = "a repeat of this request could go another way than its first try";
const COUNTED_TWICE: &str = "a repeat of this request could be counted twice";

/// What the proof for one request needs to know of the rest of both versions, the old one first.
pub struct Versions<'a> {
    programs: [&'a Program; 2],
    identities: [Vec<Identity<'a>>; 2],
    /// The states whose elements are counted.
    counted_states: BTreeSet<u64>,
    /// Each state that any request or rule looks at.
    states_in_use: [BTreeSet<u64>; 2],
}

struct Proof<'p, 'a> {
    versions: &'p Versions<'a>,
    before: &'p Effects,
    after: &'p Effects,
    /// The unmatched effects of each.
    olds: Vec<&'p Effect>,
    news: Vec<&'p Effect>,
}

impl<'a> Versions<'a> {
    pub fn new(old: &'a Program, new: &'a Program) -> Versions<'a> {
        let programs = [old, new];
        let (identities, states_in_use) = (programs.map(identities_and_elements), programs.map(states_in_use));
        Versions { programs, identities, counted_states: counted_states(old), states_in_use }
    }

    /// Takes it that the old version is the one that is served, so that an element which only the new one counts matters too.
    /// Otherwise a new read would need consent for an edit that has served.
    pub fn with_new_counts(mut self) -> Versions<'a> {
        self.counted_states.extend(counted_states(self.programs[1]));
        self
    }

    /// That of an increment or an element, and the side that has it: 0 for the old version, and 1 for the new. The rules that run
    /// are those of the new one.
    fn placed_identity(&self, side: usize, effect: &Effect) -> Option<(usize, &Identity<'a>)> {
        let (side, step) = effect.rules.last().map_or((side, effect.step), |&rule| (1, rule));
        Some((side, self.identities[side].iter().find(|it| it.step == step)?))
    }

    pub fn identity(&self, side: usize, effect: &Effect) -> Option<&Identity<'a>> {
        self.placed_identity(side, effect).map(|it| it.1)
    }

    /// Whether the old version's identity is repeated by another request's merge, or a rule's, which the new version keeps.
    pub fn is_repeated(&self, own: &Identity) -> bool {
        let [olds, news] = &self.identities;
        olds.iter().any(|other| own.is_repeated_by(other) && news.iter().any(|it| it.step == other.step))
    }

    /// Whether this is an increment, or an element that is counted.
    fn adds_to_a_count(&self, effect: &Effect) -> bool {
        let is_counted = effect.is_counted || effect.state.is_some_and(|it| self.counted_states.contains(&it));
        effect.parts.is_some() && effect.level.is_none() && is_counted
    }

    /// Whether two workflows of one version can make the increment or the element of this effect.
    fn is_shared(&self, side: usize, effect: &Effect) -> bool {
        effect.parts.as_ref().zip(self.placed_identity(side, effect)).is_some_and(|(parts, (own_side, own))| {
            !parts.has_all_of_its_once()
                || self.identities[own_side].iter().any(|it| own.is_shared_with(it))
                || self.has_another_source(side, effect)
        })
    }

    /// Whether the rule that derives this effect also runs on a merge that does not follow the same `once`.
    fn has_another_source(&self, side: usize, effect: &Effect) -> bool {
        let (program, new) = (self.programs[side], self.programs[1]);
        let mut pending = Vec::from_iter(new.rules.iter().filter(|it| effect.rules.last() == Some(&it.id)));
        let (mut sources, mut is_found) = (BTreeSet::new(), false);
        while let Some(rule) = pending.pop() {
            if sources.insert(new.first_name_of_state(rule.state)) {
                pending.extend(new.rules.iter().filter(|it| it.merge.state == rule.state));
            }
        }
        for request in program.requests.iter().filter(|_| !sources.is_empty()) {
            walk(&request.flow, &mut |step, way| {
                is_found |= matches!(&step.op, Op::Merge(it) if sources.contains(program.first_name_of_state(it.state)))
                    && once_on(way).map(|it| it.id) != effect.once;
            });
        }
        is_found
    }

    /// What stands in the way of the proof, for a request with these effects.
    pub fn gaps(&self, before: &Effects, after: &Effects) -> Vec<Diagnostic> {
        let (olds, news) = (before.unmatched_in(after), after.unmatched_in(before));
        let proof = Proof { versions: self, before, after, olds, news };
        let pairs = proof.news.iter().flat_map(|&new| proof.olds.iter().map(move |&old| (old, new)));
        let (mut changed, others): (Vec<_>, Vec<_>) = pairs
            .filter(|&(old, new)| !proof.is_harmless(old, new))
            .partition(|&(old, new)| proof.is_changed(old, new));
        changed.dedup_by(|one, other| std::ptr::eq(one.1, other.1));
        if !changed.is_empty() {
            return changed.into_iter().map(|(old, new)| changed_effect(old, new)).collect();
        }
        let closest = others.into_iter().min_by_key(|(old, new)| old.target != new.target);
        closest.map(|(old, new)| proof.other_way(old, new)).or_else(|| proof.new_failure()).into_iter().collect()
    }
}

impl Proof<'_, '_> {
    /// Whether a first try may have one of these effects, and its repeat the other.
    fn is_harmless(&self, old: &Effect, new: &Effect) -> bool {
        if self.after.has_once(old.once) && self.before.has_once(new.once) {
            // A repeat makes neither. But another workflow may have made the same increment.
            return match self.is_changed(old, new) {
                true => self.is_of_one_workflow(old, new),
                false => !self.can_count_both(old, new),
            };
        }
        self.is_one_level(old, new) || self.is_never_seen_with(old, new)
    }

    /// Whether one stores something else in place of the other.
    fn is_changed(&self, old: &Effect, new: &Effect) -> bool {
        old.target == new.target && self.after.lacks(old) && self.before.lacks(new)
    }

    /// Whether two workflows that would make one increment under either version can make these two, which some version looks at.
    fn can_count_both(&self, old: &Effect, new: &Effect) -> bool {
        let also_makes = |version: &Effects, own: &Effect, other: &Effect| {
            version.merges.iter().any(|it| it.is_like(other) && it.way.follows_from(&own.way))
        };
        self.versions.adds_to_a_count(old)
            && self.versions.adds_to_a_count(new)
            && !old.way.parts_from(&new.way)
            && !also_makes(self.before, old, new)
            && !also_makes(self.after, new, old)
            && (old.target == new.target || self.are_seen_together(old, new))
            && self.versions.is_shared(0, old)
            && self.versions.is_shared(1, new)
    }

    /// Whether no workflow, of either version, can add to a count what another one adds with one of these.
    fn is_of_one_workflow(&self, old: &Effect, new: &Effect) -> bool {
        let Some((was, now)) =
            old.parts.as_ref().zip(new.parts.as_ref()).filter(|_| self.versions.adds_to_a_count(old))
        else {
            return true;
        };
        let [one, other] = [(0, old), (1, new)].map(|(side, it)| self.versions.identity(side, it).expect("it has one"));
        (was.has_its_once_where(now) || !one.can_equal(other))
            && !self.versions.is_shared(0, old)
            && !self.versions.is_shared(1, new)
    }

    /// Whether both raise one place of a `Max`, a `Min` or a `Flag`, so that the greater stays.
    fn is_one_level(&self, old: &Effect, new: &Effect) -> bool {
        let is_single = |it: &Effect| it.level.is_some_and(|it| !it.has_loop) && it.rules.is_empty();
        is_single(old) && is_single(new) && old.is_like(new) && old.has_way_of(new)
    }

    /// Whether one state takes the place of another, and no version looks at both.
    fn is_never_seen_with(&self, old: &Effect, new: &Effect) -> bool {
        old.state.is_some()
            && new.state.is_some()
            && !self.has_rival(old, &self.news)
            && !self.has_rival(new, &self.olds)
            && !self.are_seen_together(old, new)
    }

    fn are_seen_together(&self, old: &Effect, new: &Effect) -> bool {
        let is_used = |states: &BTreeSet<u64>, it: &Effect| it.state.is_some_and(|state| states.contains(&state));
        self.versions.states_in_use.iter().any(|states| is_used(states, old) && is_used(states, new))
    }

    /// Whether the other version has an unmatched effect on the same target, which a repeat can meet.
    fn has_rival(&self, own: &Effect, others: &[&Effect]) -> bool {
        let is_shielded = |it: &Effect| self.before.has_once(it.once) && self.after.has_once(it.once);
        others.iter().any(|it| it.target == own.target && !(is_shielded(it) && is_shielded(own)))
    }

    /// If the new version does less, it may not refuse a request for which the old one had an effect.
    fn new_failure(&self) -> Option<Diagnostic> {
        self.olds.iter().find(|old| !self.after.has_once(old.once))?;
        let new = self.after.failures.iter().filter(|it| !self.before.has_once(it.once)).find(|new| {
            !self.before.failures.iter().any(|old| old.digest == new.digest && old.way.follows_from(&new.way))
        })?;
        let error = Diagnostic::new(ANOTHER_WAY, new.span, "the old version does not refuse these requests").explain(
            "It has an effect that this version lacks, so a repeat could be refused after it has taken effect.",
        );
        Some(error.hint(NEW_REQUEST))
    }

    fn other_way(&self, old: &Effect, new: &Effect) -> Diagnostic {
        if self.after.has_once(old.once) && self.before.has_once(new.once) {
            let label = "for the same request, the old version can make another increment";
            let error = Diagnostic::new(COUNTED_TWICE, new.span, label).explain(
                "Several workflows can make each of the two. So one before the edit and one after it could count one thing twice.",
            );
            return error.hint("count in a new state, and retire the old one");
        }
        if old.target == new.target && !old.has_way_of(new) {
            let error = match new.way.guards.iter().find(|(guard, _)| !old.way.passed.contains(guard)) {
                Some((_, &span)) => Diagnostic::new(ANOTHER_WAY, span, "this is not as it was")
                    .also(new.span, "and it decides whether the request comes here"),
                None => Diagnostic::new(ANOTHER_WAY, new.span, "the old version has another test on the way here"),
            };
            let error = error.explain("It could be refused after it has taken effect, or take effect in a second way.");
            return error.hint(format!(
                "change only tests, arms and arithmetic that follow a `once` which the request had; or {NEW_REQUEST}"
            ));
        }
        let error = if self.has_rival(old, &self.news) || self.has_rival(new, &self.olds) {
            Diagnostic::new(ANOTHER_WAY, new.span, "the old version has another test or value here")
                .explain("That is not all that differs, so the first try could set one thing, and its repeat another.")
        } else {
            let title = "a repeat of this request could take effect in a second place";
            Diagnostic::new(title, new.span, "the old version has another effect instead")
                .explain("That one keeps what the first try has put there, and both are in use.")
        };
        error.hint(NEW_REQUEST)
    }
}

fn changed_effect(old: &Effect, new: &Effect) -> Diagnostic {
    if new.target == u64::from(new.step) {
        let label = "the same bytes give this another key or identity";
        let error = Diagnostic::new("a repeat of this request could run a second time", new.span, label).explain(
            "A parameter has another name, type or place, or has become a claim, but a client sends the same bytes again.",
        );
        return error.hint(format!("put the parameter back; or {NEW_REQUEST}"));
    }
    if old.kind != new.kind {
        return Diagnostic::new(COUNTED_TWICE, new.span, "its identity would be stored in another way")
            .explain("Identities are stored with the number of their type, and this state has gained or lost a type of identity.")
            .hint("give each `by` of this state a type that it had, as in `by \"refund/{id}\"` for a text, and keep one of each");
    }
    let (title, why) = match new.is_counted {
        true => {
            (COUNTED_TWICE, "A counter knows a repeat by its key, identity and amount, whichever request makes it.")
        }
        false if new.level.is_some() => (
            "a repeat of this request could leave a second entry",
            "A `Max`, a `Min` or a `Flag` takes a repeat in only under the same key, and the same entries of its maps.",
        ),
        false => (
            "a repeat of this request could leave a second element",
            "A set knows a repeat only by its being the same element, whichever workflow makes it.",
        ),
    };
    Diagnostic::new(title, new.span, "the old version merges something else for the same request")
        .explain(why)
        .hint(NEW_REQUEST)
}

fn states_in_use(program: &Program) -> BTreeSet<u64> {
    let looked_at = |step: &Step| match step.op {
        Op::Read { state, .. } | Op::Close { state, .. } | Op::Seal { state, .. } => Some(state),
        Op::Take { state, .. } | Op::Fold { state, .. } => Some(state),
        _ => None,
    };
    let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
    let states = steps.filter_map(looked_at).chain(program.rules.iter().map(|rule| rule.state));
    states.map(|state| text(program.first_name_of_state(state))).collect()
}
