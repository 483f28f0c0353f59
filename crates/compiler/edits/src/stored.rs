//! What an edit does to the facts that are stored, though nobody repeats anything. So no consent waives these errors.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Program, Rule, StepId};
use becalm_syntax::Diagnostic;

use crate::effects::{Effect, Effects, effects};
use crate::identities::{PARTED, TAKEN, inherited, misplaced};
use crate::inheritance::{Owner, can_meet, is_taken_over};
use crate::meaning::Meanings;
use crate::parts::Parts;
use crate::proof::Versions;
use crate::requests::{Declared, Pair, compared};

/// How `new` could count again what `old` has stored, or take something new for that. What a version `between` the two has
/// brought about already is left out.
pub fn harms(old: &Program, between: &[&Program], new: &Program) -> Vec<Diagnostic> {
    let mut errors = misplaced(old, between, new);
    let mut moved = reordered(old, new);
    for later in between {
        let settled = if moved.is_empty() { break } else { reordered(old, later) };
        moved.retain(|(step, _)| settled.iter().all(|it| it.0 != *step));
    }
    errors.extend(moved.into_iter().map(|it| it.1).filter(|_| errors.is_empty()).collect::<Vec<_>>());
    errors.extend(derived_again(old, between, new));
    errors.extend(between.is_empty().then(|| changed_rules(old, new)).into_iter().flatten());
    errors
}

/// An error for each old step whose identity now has its parts in another order, as `[y, x]` has those of `[x, y]`, numbers things
/// in another way, or has gone to another arm of its request. And one for each whose amount changes, though another merge repeats it.
fn reordered(old: &Program, new: &Program) -> Vec<(StepId, Diagnostic)> {
    let (versions, mut errors) = (Versions::new(old, new), Vec::new());
    for (_, before, after) in compared(old, new, effects) {
        let owner = |arm: &[Vec<&Effect>; 2]| {
            let [before, after] =
                [0, 1].map(|side| arm[side].iter().filter_map(|it| versions.identity(side, it)).collect());
            Owner { before, after }
        };
        for (was, now) in before.merges.iter().flat_map(|was| after.merges.iter().map(move |now| (was, now))) {
            let both = was.parts.as_ref().zip(now.parts.as_ref()).filter(|_| was.is_counted && now.is_counted);
            let Some((old_parts, parts)) = both.filter(|_| was.target == now.target) else { continue };
            let [one, other] = [(0, was), (1, now)].map(|(side, it)| versions.identity(side, it).expect("it has one"));
            let is_changed = after.lacks(was) && before.lacks(now);
            if is_changed && parts.is_reordered(old_parts) && one.can_equal(other) {
                let error = Diagnostic::new(TAKEN, now.span, "the parts of this identity have changed places")
                    .explain("Identities are stored without names, so `[2, 1]` would now pass for what was `[1, 2]`.");
                errors.push((was.step, error.hint("put them back in their order; or count in a new state")));
            }
            let giver = [arm_of(was, &before), heirs_of(was, &before, &after)];
            let taker = || [heirs_of(now, &after, &before), arm_of(now, &after)];
            let is_heir = giver[1].iter().any(|it| it.step == now.step);
            let are_apart = !was.way.follows_from(&now.way) && !now.way.follows_from(&was.way);
            let is_of_one_workflow = was.once == now.once && old_parts.has_its_once_where(parts);
            if are_apart
                && !is_of_one_workflow
                && can_meet(one, other)
                && is_taken_over((&owner(&giver), one), (&owner(&taker()), other))
            {
                errors.push((was.step, inherited(now.span)));
            }
            let lacks =
                |arm: &[&Effect], own: &Parts| !arm.iter().flat_map(|it| &it.parts).any(|it| it.has_identity_of(own));
            let has_another_identity = lacks(&giver[1], old_parts) && lacks(&giver[0], parts);
            if is_heir && has_another_identity && !is_of_one_workflow && other.renumbers(one) {
                let error = Diagnostic::new(TAKEN, now.span, "this identity has other constants or other arithmetic")
                    .explain(
                        "What is stored stays, so with `id + 1` in place of `id`, 7 would pass for the repeat of 8.",
                    );
                errors.push((was.step, error.hint("keep each constant where it was; or count in a new state")));
            }
            let has_another_amount = is_changed && was.value != now.value && !other.has_amount_of(one);
            if is_heir && has_another_amount && one.can_equal(other) && versions.is_repeated(one) {
                let error = Diagnostic::new(PARTED, now.span, "this has another amount").explain(
                    "Both could make the same increment. A counter knows one by its key, identity and amount.",
                );
                errors.push((was.step, error.hint("count in a new state, and retire the old one")));
            }
        }
    }
    errors
}

/// The merges of one version that are into the same target as this one, and are made for the very same requests.
fn arm_of<'e>(own: &Effect, version: &'e Effects) -> Vec<&'e Effect> {
    version.merges.iter().filter(|it| it.target == own.target && it.has_way_of(own)).collect()
}

/// The merges of the `other` version that stand where this one does in its `own`. If the tests on the way differ, those are the
/// ones that only have more tests or fewer, or else the one that has the same place among the request's merges into that state.
fn heirs_of<'e>(merge: &Effect, own: &Effects, other: &'e Effects) -> Vec<&'e Effect> {
    let unmatched = || other.merges.iter().filter(|it| it.target == merge.target && arm_of(it, own).is_empty());
    let mut heirs = arm_of(merge, other);
    if heirs.is_empty() {
        heirs.extend(unmatched().filter(|it| it.way.follows_from(&merge.way) || merge.way.follows_from(&it.way)));
    }
    if heirs.is_empty() {
        heirs.extend(unmatched().filter(|it| it.step == merge.step));
    }
    heirs
}

/// Each rule, with its digest.
fn digests_of_rules<'a>(program: &'a Program, mut meanings: Meanings<'a>) -> impl Iterator<Item = (&'a Rule, u64)> {
    program.rules.iter().map(move |rule| (rule, meanings.rule(rule)))
}

/// A rule's clause has a digest that two rules can share. A rule that changes runs again on every key, so it must be exactly as it was.
fn changed_rules(old: &Program, new: &Program) -> Vec<Diagnostic> {
    let both = |program| {
        let exact = digests_of_rules(program, Meanings::exact(program)).map(|it| it.1);
        Vec::from_iter(digests_of_rules(program, Meanings::new(program)).zip(exact))
    };
    let (olds, news) = (both(old), both(new));
    let lost = olds.iter().filter(|(_, exact)| news.iter().all(|it| it.1 != *exact));
    let changed = lost.filter_map(|((_, digest), _)| news.iter().find(|it| it.0.1 == *digest));
    let error = |rule: &Rule| {
        let [from, into] = [rule.state, rule.merge.state].map(|it| new.first_name_of_state(it));
        Diagnostic::new(
            format!("a rule from `{from}` into state `{into}` was changed"),
            rule.span,
            "this stores other bytes",
        )
        .explain("What the old rule has derived would stay, and this one would derive it again.")
        .hint(format!(
            "put the rule and its types back; or derive a state with a new name, and write `retired state {into}`"
        ))
    };
    changed.map(|it| error(it.0.0)).collect()
}

/// A new rule runs on all that is stored. If it takes the place of a merge, it must derive the very facts that the merge has left.
fn derived_again(old: &Program, between: &[&Program], new: &Program) -> Vec<Diagnostic> {
    let earlier = [old].into_iter().chain(between.iter().copied());
    let known = BTreeSet::from_iter(earlier.flat_map(|it| digests_of_rules(it, Meanings::new(it))).map(|it| it.1));
    let added =
        Vec::from_iter(digests_of_rules(new, Meanings::new(new)).filter(|it| !known.contains(&it.1)).map(|it| it.0));
    if added.is_empty() {
        return Vec::new();
    }
    let (requests, moved, versions) = (with_new_rules(old, new), moved_merges(old, new), Versions::new(old, new));
    let mut errors = Vec::new();
    for (index, (stored, _)) in requests.iter().enumerate() {
        let added_rule = |it: &Effect| added.iter().find(|rule| it.rules.contains(&rule.id));
        let is_stored =
            |derived: &Effect| stored.merges.iter().any(|it| added_rule(it).is_none() && it.is_like(derived));
        for (derived, rule) in
            stored.merges.iter().filter(|it| !is_stored(it)).filter_map(|it| Some((it, added_rule(it)?)))
        {
            let replaces_a_merge = |(other, (before, after)): (usize, &(Effects, Effects))| {
                let is_own = other == index;
                let (lost, has_fewer) = lost_merges(before, after, derived.target);
                // Against the served version, any merge that has changed counts too.
                let has_changed = |it: &Effect| match between {
                    [] => is_own || it.is_counted && after.lacks(it),
                    _ => it.is_counted && has_stopped_counting(&versions, it, after, derived),
                };
                (is_own || derived.level.is_none())
                    && lost.iter().any(|it| (is_own || !moved.contains(&it.step)) && (has_fewer || has_changed(it)))
            };
            errors.extend(requests.iter().enumerate().any(replaces_a_merge).then(|| {
                Diagnostic::new("what is stored could be counted twice", rule.span, "this new rule also runs on every stored key")
                    .explain("An earlier version has merged into the same state directly, and this rule is not shown to derive the very same facts. So the state would keep both.")
                    .hint("have the rule make the very same fact as that merge, through a set; or derive a state with a new name")
            }));
        }
    }
    errors.dedup();
    errors
}

/// Whether the new version of a request no longer counts under the identity of its `old` merge, or leaves that one's amount to a rule.
fn has_stopped_counting(versions: &Versions, old: &Effect, after: &Effects, derived: &Effect) -> bool {
    let own = versions.identity(0, old).expect("an increment has an identity");
    let is_heir =
        |it: &&Effect| it.rules.is_empty() && versions.identity(1, it).is_some_and(|it| it.is_written_like(own));
    !after.merges.iter().filter(is_heir).any(|heir| heir.value == old.value || derived.value != old.value)
}

/// The merges into a target that the new version of a request lacks, and whose facts no rule derives. Also whether it has fewer.
fn lost_merges<'e>(before: &'e Effects, after: &Effects, target: u64) -> (Vec<&'e Effect>, bool) {
    // The merges whose facts no rule derives too.
    fn direct(effects: &Effects, target: u64) -> Vec<&Effect> {
        let is_derived = |own: &Effect| effects.merges.iter().any(|it| !it.rules.is_empty() && it.is_like(own));
        effects.merges.iter().filter(|it| it.target == target && !is_derived(it)).collect()
    }
    let (olds, news) = (direct(before, target), direct(after, target));
    let is_lost = |old: &&Effect| !after.merges.iter().any(|it| it.is_like(old) && it.way.follows_from(&old.way));
    (olds.iter().copied().filter(is_lost).collect(), news.len() < olds.len())
}

/// The old merges that some request now makes, and did not before, from parameters with the same names.
fn moved_merges(old: &Program, new: &Program) -> BTreeSet<StepId> {
    let [olds, news] = [old, new].map(|program| {
        let mut meanings = Meanings::simplifying(program, old);
        BTreeMap::from_iter(program.requests.iter().map(|request| {
            meanings.request(request);
            (program.first_name_of_request(request), effects(Declared { program, request }, &mut meanings))
        }))
    });
    let gained = Vec::from_iter(news.iter().flat_map(|(name, now)| {
        let was = olds.get(name);
        now.merges.iter().filter(move |it| was.is_none_or(|was| was.lacks(it)))
    }));
    let has_moved = |old: &&Effect| gained.iter().any(|it| it.is_like(old) && it.way.follows_from(&old.way));
    olds.values().flat_map(|it| &it.merges).filter(has_moved).map(|it| it.step).collect()
}

/// The effects of each old request, and those of the new one that takes its place, if any. Both have the rules of `new`.
fn with_new_rules(old: &Program, new: &Program) -> Vec<(Effects, Effects)> {
    let mut pairs = Vec::from_iter(compared(old, new, effects));
    pairs.sort_by_key(|it| !it.0.has_one_name());
    let (mut own, mut rules) = (Meanings::simplifying(old, old), Meanings::simplifying(new, old));
    let both = old.requests.iter().map(|request| {
        let (mut before, mut after) = match pairs.iter().position(|it| std::ptr::eq(it.0.old.request, request)) {
            Some(index) => {
                let (_, before, after) = pairs.remove(index);
                (before, after)
            }
            None => {
                let gone = Declared { program: old, request };
                Pair::of_one(gone).digest_old(&mut own);
                (effects(gone, &mut own), Effects::default())
            }
        };
        before.follow_rules(old, new, &mut rules);
        after.follow_rules(new, new, &mut rules);
        (before, after)
    });
    both.collect()
}
