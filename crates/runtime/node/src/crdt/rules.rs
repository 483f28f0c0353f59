//! Runs `watch` rules: when a key grows, merges whatever newly follows from it.
//!
//! Every replica does so for itself, since repeats are harmless. A key stays listed, across restarts, until all that
//! follows from it is saved.
//!
//! Evaluation is semi-naive. For each input that a rule distributes over, it runs on that input's new facts and on the
//! whole of its other inputs. If any other input has changed it runs on the whole of them all, and need only be
//! monotone; what is sent is then the difference from what followed before.

use std::collections::{BTreeMap, VecDeque};

use super::delta::Delta;
use super::large::LargeValues;
use crate::caller::{Caller, Owner, Work};
use crate::env::{Env, HashMap};
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::{Space, split};
use crate::storage::{Disk, Meta};
use crate::{Bytes, Derived, Facts, FactsRef, Rule, RuleInput};

const MAX_IN_FLIGHT: usize = 1024;
/// The number of listed keys beyond which the node is overloaded.
const MAX_BACKLOG: usize = 200_000;

pub struct RuleEvaluator {
    rules: Vec<(&'static Rule, Vec<RuleInput>)>,
    /// The keys whose rules have yet to be run or saved, each with the facts that no pass has taken up yet.
    listed: HashMap<Bytes, Unseen>,
    /// The listed keys that are not in flight.
    queue: VecDeque<Bytes>,
    in_flight: HashMap<u64, Pass>,
    next_pass: u64,
}

enum Unseen {
    /// The key is new, or was listed by the checkpoint, which does not say how far its rules had got.
    WholeValue,
    Delta(Delta),
}

/// One pass over one key. The facts that it used are saved on a majority first: a consequence must not outlive its cause.
struct Pass {
    key: Bytes,
    consequences: Option<Vec<Derived>>,
}

/// One run of one rule.
struct Run {
    facts: Facts,
    /// Facts whose consequences are all saved already.
    before: Facts,
}

impl RuleEvaluator {
    pub(super) fn recover(env: &Env, disk: &Disk, rules: &'static [Rule]) -> RuleEvaluator {
        let rules = rules.iter().map(|rule| (rule, (rule.inputs)())).collect();
        let (listed, in_flight) = (env.new_map(), env.new_map());
        let mut evaluator = RuleEvaluator { rules, listed, queue: VecDeque::new(), in_flight, next_pass: 0 };
        for key in disk.meta::<Vec<Bytes>>(Meta::RuleBacklog).unwrap_or_default() {
            evaluator.changed(&key, None, FactsRef::default(), true);
        }
        evaluator
    }

    pub(super) fn checkpoint(&self) -> (Bytes, Bytes) {
        Meta::RuleBacklog.entry(&self.listed.keys().collect::<Vec<_>>())
    }

    /// Notes that a key has taken `incoming`. `before` has at least the facts that the key had on their paths, and is
    /// `None` if it had no facts at all.
    pub(super) fn changed(&mut self, key: &[u8], before: Option<FactsRef>, incoming: FactsRef, recovering: bool) {
        if self.rules.is_empty() || recovering && planted(Bug::RuleBacklogNotDurable) {
            return;
        }
        if !split(Space::Lattice, key).is_some_and(|(table, _)| self.rules.iter().any(|it| it.0.table == table)) {
            return;
        }
        let unseen = self.listed.entry(key.into()).or_insert_with(|| {
            self.queue.push_back(key.into());
            Unseen::Delta(Delta::default())
        });
        match (unseen, before) {
            (Unseen::Delta(delta), Some(before)) => delta.record(before, incoming),
            (unseen, _) => *unseen = Unseen::WholeValue,
        }
    }

    pub(super) fn flush(&mut self, env: &mut Env, disk: &mut Disk, large: &LargeValues, caller: &mut Caller) {
        while self.has_work()
            && let Some(key) = self.queue.pop_front()
        {
            let unseen = self.listed.insert(key.clone(), Unseen::Delta(Delta::default())).expect("it was queued");
            let (table, name) = split(Space::Lattice, &key).expect("only lattice keys are listed");
            let mut facts_under = |prefix: &[u8]| large.facts_under(&mut disk.cache, &key, prefix);
            let (mut cause, mut consequences) = (Facts::default(), Vec::new());
            for (rule, inputs) in self.rules.iter().filter(|it| it.0.table == table) {
                for run in runs(inputs, &unseen, &mut facts_under) {
                    let derived = run.new_consequences(env, rule, name);
                    if !derived.is_empty() {
                        cause.merge(&run.facts);
                        consequences.extend(derived);
                    }
                }
            }
            if consequences.is_empty() {
                self.listed.remove(&key);
                continue;
            }
            covered("rule fired");
            if let Unseen::Delta(delta) = &unseen
                && planted(Bug::JoinedFactsNotSaved)
            {
                cause = delta.new_under(&[]);
            }
            self.next_pass += 1;
            let cause = Derived { table, key: name.into(), facts: cause };
            caller.begin(env, Owner::Rule(self.next_pass), Work::merge(env, [cause], true));
            self.in_flight.insert(self.next_pass, Pass { key, consequences: Some(by_target(consequences)) });
        }
    }

    pub fn saved(&mut self, env: &mut Env, caller: &mut Caller, number: u64) {
        let Some(mut pass) = self.in_flight.remove(&number) else { return };
        if let Some(consequences) = pass.consequences.take() {
            caller.begin(env, Owner::Rule(number), Work::merge(env, consequences, false));
            self.in_flight.insert(number, pass);
        } else if matches!(&self.listed[&pass.key], Unseen::Delta(delta) if delta.is_empty()) {
            self.listed.remove(&pass.key);
        } else {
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

/// The runs of a rule with these inputs that between them derive all that newly follows from a key.
fn runs(inputs: &[RuleInput], unseen: &Unseen, facts_under: &mut impl FnMut(&[u8]) -> Facts) -> Vec<Run> {
    let Unseen::Delta(delta) = unseen else {
        // Not only the inputs: a rule may derive something from a key that has facts in none of them.
        return vec![Run { facts: facts_under(&[]), before: Facts::default() }];
    };
    let mut changed: Vec<_> = inputs.iter().filter(|input| delta.touches(&input.prefix)).collect();
    if changed.iter().any(|input| !input.distributes) {
        let facts = union(inputs.iter().map(|input| facts_under(&input.prefix)));
        return vec![Run { before: delta.undo(&facts), facts }];
    }
    if planted(Bug::ProductRuleLacksATerm) {
        changed.retain(|input| **input == inputs[0]);
    }
    let term = |new: &RuleInput| {
        covered("rule ran on a delta");
        let others = inputs.iter().filter(|input| *input != new).map(|input| facts_under(&input.prefix));
        Run { facts: union(others.chain([delta.new_under(&new.prefix)])), before: Facts::default() }
    };
    changed.into_iter().map(term).collect()
}

impl Run {
    fn new_consequences(&self, env: &mut Env, rule: &Rule, key: &[u8]) -> Vec<Derived> {
        let known = derive(env, rule, key, &self.before).into_iter().map(|derived| (derived.key, derived.facts));
        let known = BTreeMap::from_iter(known);
        let mut consequences = derive(env, rule, key, &self.facts);
        consequences.retain_mut(|derived| {
            if let Some(known) = known.get(&derived.key) {
                derived.facts = derived.facts.view().minus(known.view());
            }
            !derived.facts.is_empty()
        });
        consequences
    }
}

fn derive(env: &mut Env, rule: &Rule, key: &[u8], facts: &Facts) -> Vec<Derived> {
    (rule.derive)(&env.settings[0], key, facts).unwrap_or_else(|| {
        env.counts.rules_over_budget += 1;
        if env.counts.rules_over_budget.is_power_of_two() {
            let state = env.known_table(rule.table).name;
            env.notice(format!("a rule is over its budget on a key of `{state}`, so some derived facts are missing"));
        }
        Vec::new()
    })
}

/// Makes one write of all that goes to the same key.
fn by_target(consequences: Vec<Derived>) -> Vec<Derived> {
    let mut targets = BTreeMap::<_, Facts>::new();
    for Derived { table, key, facts } in consequences {
        targets.entry((table, key)).or_default().merge(&facts);
    }
    targets.into_iter().map(|((table, key), facts)| Derived { table, key, facts }).collect()
}

fn union(all: impl Iterator<Item = Facts>) -> Facts {
    all.reduce(|so_far, next| so_far.view().union(next.view())).unwrap_or_default()
}
