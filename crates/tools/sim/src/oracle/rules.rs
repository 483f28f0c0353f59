//! What the program's `watch` rules may derive, and what they must have derived in the end.

use std::collections::BTreeMap;

use becalm_interpret::{Facts, derive};

use super::ledger::{Fate, Ledger, StateKey};
use super::wire::FactMap;
use super::{Judge, require};
use crate::Violation;
use crate::history::Moment;

/// For each key, the facts that rules can have put there, with the moment from which they can.
pub type Derivable = BTreeMap<StateKey, Vec<(Moment, FactMap)>>;

/// Rules that take longer than this on a few dozen requests have no fixed point.
const MOST_ROUNDS: usize = 100_000;

/// Runs the rules to their fixed point after each write, as if every write landed the moment that it was sent.
/// Runs the rules to a fixpoint, to find what they can have derived. Only `counted` facts are fed in.
pub fn derivable(
    judge: &Judge,
    ledger: &Ledger,
    counted: impl Fn(&StateKey, &[u8], &[u8]) -> bool,
) -> Result<Derivable, Violation> {
    let rules = &judge.context.program.rules;
    let watched = ledger.lattices.iter().filter(|(state_key, _)| rules.iter().any(|rule| rule.state == state_key.0));
    let mut writes: Vec<_> =
        watched.flat_map(|(state_key, log)| log.writes.iter().map(move |it| (state_key, it))).collect();
    writes.retain(|(_, write)| write.fate != Fate::Refused);
    writes.sort_by_key(|(_, write)| write.span.began);

    let (mut state, mut derivable) = (BTreeMap::<StateKey, Facts>::new(), Derivable::new());
    let mut grow = |state_key: &StateKey, paths: &FactMap| {
        let facts = state.entry(state_key.clone()).or_default();
        facts
            .merge(&judge.wire.decode_facts(state_key.0, paths).expect("the reference made these"))
            .then(|| facts.clone())
    };
    for (state_key, write) in writes {
        let mut facts = write.facts.clone();
        facts.0.retain(|path, value| counted(state_key, path, value));
        let mut grown: BTreeMap<_, _> =
            grow(state_key, &facts).map(|facts| (state_key.clone(), facts)).into_iter().collect();
        for round in 0.. {
            let Some((state_key, facts)) = grown.pop_first() else { break };
            require!(round < MOST_ROUNDS, "rules have a fixed point", "{} keeps growing", judge.name(&state_key));
            for (target, paths) in consequences(judge, &state_key, &facts) {
                grown.extend(grow(&target, &paths).map(|facts| (target.clone(), facts)));
                let known = derivable.entry(target).or_default();
                if !known.iter().any(|(_, known)| known.covers(&paths)) {
                    known.push((write.span.began, paths));
                }
            }
        }
    }
    Ok(derivable)
}

/// The last state must be closed under the rules, and hold nothing that does not follow from the writes that landed.
pub fn check(judge: &Judge, ledger: &Ledger) -> Result<(), Violation> {
    if judge.context.program.rules.is_empty() {
        return Ok(());
    }
    let last =
        |state_key: &StateKey| ledger.lattices.get(state_key).and_then(|log| log.reads.last()).map(|read| &read.facts);
    let landed =
        |state_key: &StateKey, path: &[u8], value: &[u8]| last(state_key).is_some_and(|it| it.covers_fact(path, value));
    let founded = derivable(judge, ledger, landed)?;
    // No rule touches a state that expires, whose keys may have no last value.
    let is_kept = |(state, _): &StateKey| judge.context.program.states[*state].expiry.span().is_none();
    for (state_key, log) in ledger.lattices.iter().filter(|(state_key, _)| is_kept(state_key)) {
        let (name, paths) = (judge.name(state_key), last(state_key).expect("every key was read at the end"));
        let facts = judge.wire.decode_facts(state_key.0, paths).expect("every fact was sent or derived");
        for (target, derived) in consequences(judge, state_key, &facts) {
            let (has, target) = (last(&target), judge.name(&target));
            let reached = has.is_some_and(|has| has.covers(&derived));
            require!(reached, "rules reach their fixed point", "{name} gives {derived:?}, but {target} has {has:?}");
        }
        let sources = log.writes.iter().map(|write| &write.facts);
        let sources: Vec<_> =
            sources.chain(founded.get(state_key).into_iter().flatten().map(|(_, facts)| facts)).collect();
        let follows = |(path, value): (&Vec<u8>, &Vec<u8>)| sources.iter().any(|it| it.covers_fact(path, value));
        require!(paths.0.iter().all(follows), "nothing is derived from a lost fact", "{name} has {paths:?}");
    }
    Ok(())
}

fn consequences(judge: &Judge, (state, key): &StateKey, facts: &Facts) -> Vec<(StateKey, FactMap)> {
    let wire = judge.wire;
    let key = wire.decode(key, wire.key_type(*state)).expect("the reference made this key");
    let mut all = Vec::new();
    for rule in judge.context.program.rules.iter().filter(|rule| rule.state == *state) {
        let target = rule.merge.state;
        for (key, facts) in derive(judge.context, rule, &key, facts).facts {
            all.push(((target, wire.key(target, &key).into()), wire.encode_facts(&rule.merge, &facts)));
        }
    }
    all
}
