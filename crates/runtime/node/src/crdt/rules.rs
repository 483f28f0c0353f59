//! Runs `watch` rules: when a key grows, merges whatever newly follows from it.
//!
//! Every replica does so for itself, since repeats are harmless. A key stays listed, across restarts, until all that
//! follows from it is saved. A rule runs on the whole value and need only be monotone; what is sent is the difference
//! from what followed before.

use std::collections::{BTreeMap, VecDeque};

use super::stored_value::StoredValue;
use crate::caller::{Caller, Owner, Work};
use crate::env::{Env, HashMap};
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::{Space, split};
use crate::storage::{Disk, Meta};
use crate::{Bytes, Derived, Facts, FactsRef, RuleFn, TableId};

const MAX_IN_FLIGHT: usize = 1024;
/// The number of listed keys beyond which the node is overloaded.
const MAX_BACKLOG: usize = 200_000;

pub struct RuleEvaluator {
    rules: &'static [(TableId, RuleFn)],
    /// The keys whose rules have yet to be run or saved, each with the facts whose consequences are all saved already.
    listed: HashMap<Bytes, Facts>,
    /// The listed keys that are not in flight.
    queue: VecDeque<Bytes>,
    in_flight: HashMap<u64, Pass>,
    next_pass: u64,
}

/// One pass over one key. Its facts are saved on a majority first: a consequence must not outlive its cause.
struct Pass {
    key: Bytes,
    facts: Facts,
    consequences: Option<Vec<Derived>>,
}

impl RuleEvaluator {
    pub(super) fn recover(env: &Env, disk: &Disk, rules: &'static [(TableId, RuleFn)]) -> RuleEvaluator {
        let (listed, in_flight) = (env.new_map(), env.new_map());
        let mut evaluator = RuleEvaluator { rules, listed, queue: VecDeque::new(), in_flight, next_pass: 0 };
        for key in disk.meta::<Vec<Bytes>>(Meta::RuleBacklog).unwrap_or_default() {
            evaluator.changed(&key, FactsRef::default(), true);
        }
        evaluator
    }

    pub(super) fn checkpoint(&self) -> (Bytes, Bytes) {
        Meta::RuleBacklog.entry(&self.listed.keys().collect::<Vec<_>>())
    }

    pub(super) fn changed(&mut self, key: &[u8], before: FactsRef, recovering: bool) {
        if self.rules.is_empty() || recovering && planted(Bug::RuleBacklogNotDurable) {
            return;
        }
        let watched =
            split(Space::Lattice, key).is_some_and(|(table, _)| self.rules.iter().any(|rule| rule.0 == table));
        if watched && !self.listed.contains_key(&Bytes::from(key)) {
            self.listed.insert(key.into(), before.to_facts());
            self.queue.push_back(key.into());
        }
    }

    pub fn flush(&mut self, env: &mut Env, disk: &mut Disk, caller: &mut Caller) {
        while self.has_work()
            && let Some(key) = self.queue.pop_front()
        {
            let (table, name) = split(Space::Lattice, &key).expect("only lattice keys are listed");
            let (before, facts) = (&self.listed[&key], StoredValue::decode(disk.cache.get(&key)).facts.to_facts());
            let known = if before.is_empty() { BTreeMap::new() } else { self.derive(env, table, name, before) };
            let new = self.derive(env, table, name, &facts).into_iter().filter_map(|(target, facts)| {
                let facts = facts.view().minus(known.get(&target).map(Facts::view).unwrap_or_default());
                (!facts.is_empty()).then_some(Derived { table: target.0, key: target.1, facts })
            });
            let consequences: Vec<_> = new.collect();
            if consequences.is_empty() {
                self.listed.remove(&key);
                continue;
            }
            covered("rule fired");
            self.next_pass += 1;
            let cause = Derived { table, key: name.into(), facts: facts.clone() };
            caller.begin(env, Owner::Rule(self.next_pass), Work::merge(env, [cause], true));
            self.in_flight.insert(self.next_pass, Pass { key, facts, consequences: Some(consequences) });
        }
    }

    fn derive(&self, env: &mut Env, table: TableId, key: &[u8], facts: &Facts) -> BTreeMap<(TableId, Bytes), Facts> {
        let mut targets = BTreeMap::<_, Vec<Facts>>::new();
        for (_, rule) in self.rules.iter().filter(|rule| rule.0 == table) {
            let Some(consequences) = rule(&env.settings[0], key, facts) else {
                env.counts.rules_over_budget += 1;
                if env.counts.rules_over_budget.is_power_of_two() {
                    let state = env.known_table(table).name;
                    env.notice(format!("a rule is over its budget on a key of `{state}`, and derives no more from it"));
                }
                continue;
            };
            for derived in consequences {
                targets.entry((derived.table, derived.key)).or_default().push(derived.facts);
            }
        }
        targets.into_iter().map(|(target, all)| (target, Facts::of(all.iter().flat_map(Facts::iter)))).collect()
    }

    pub fn saved(&mut self, env: &mut Env, disk: &mut Disk, caller: &mut Caller, number: u64) {
        let Some(mut pass) = self.in_flight.remove(&number) else { return };
        if let Some(consequences) = pass.consequences.take() {
            caller.begin(env, Owner::Rule(number), Work::merge(env, consequences, false));
            self.in_flight.insert(number, pass);
        } else if StoredValue::decode(disk.cache.get(&pass.key)).facts == pass.facts.view() {
            self.listed.remove(&pass.key);
        } else {
            self.listed.insert(pass.key.clone(), pass.facts);
            self.queue.push_back(pass.key);
        }
    }

    pub fn has_work(&self) -> bool {
        !self.queue.is_empty() && self.in_flight.len() < MAX_IN_FLIGHT
    }

    pub fn backlog(&self) -> usize {
        self.listed.len()
    }

    pub fn is_overloaded(&self) -> bool {
        self.backlog() > MAX_BACKLOG
    }
}
