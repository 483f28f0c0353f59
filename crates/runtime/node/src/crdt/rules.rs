//! Runs `watch` rules: when a key grows, merges whatever newly follows from it.
//!
//! Every replica does so for itself, since repeats are harmless. A key stays listed, across restarts, until all that
//! follows from it is saved.
//!
//! Evaluation is semi-naive. For each input that a rule distributes over, it runs on that input's new facts and on the
//! whole of its other inputs. If any other input has changed it runs on the whole of them all, and need only be
//! monotone; what is sent is then the difference from what followed before.
//!
//! The backlog and the passes in flight are charged to the node's account of memory, and each has half of what that
//! allows the rules. Passes wait for room. A backlog that is over its half has new writes refused, and if it still
//! grows it forgets *what* has changed, and keeps only the keys.

use std::collections::{BTreeMap, VecDeque};

use hashbrown::hash_map::Entry;

use super::delta::{Delta, ENTRY_BYTES};
use super::large::LargeValues;
use crate::caller::{Caller, Owner, Work};
use crate::env::{Env, HashMap};
use crate::flow_control::Holder;
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::{Space, split};
use crate::storage::{Disk, Meta};
use crate::{Bytes, Derived, Facts, FactsRef, Rule, RuleInput};

/// Roughly the memory that a write takes beside its key and its facts, while it is being sent to each replica.
const WRITE_BYTES: usize = 512;

pub struct RuleEvaluator {
    rules: Vec<(&'static Rule, Vec<RuleInput>)>,
    /// The keys whose rules have yet to be run or saved, each with the facts that no pass has taken up yet.
    listed: HashMap<Bytes, Unseen>,
    /// The listed keys that are not in flight.
    queue: VecDeque<Bytes>,
    in_flight: HashMap<u64, Pass>,
    /// The passes whose causes are saved, and whose consequences have yet to be sent.
    ready: VecDeque<u64>,
    next_pass: u64,
    /// The memory that `listed` takes, and that the passes in flight take.
    backlog_bytes: usize,
    pass_bytes: usize,
    /// What the account of memory last allowed those two together.
    allowance: usize,
}

enum Unseen {
    /// The key is new, or how far its rules had got is forgotten, by a checkpoint or for want of memory.
    WholeValue,
    Delta(Delta),
}

/// One pass over one key. The facts that it used are saved on a majority first: a consequence must not outlive its cause.
struct Pass {
    key: Bytes,
    /// Empty once they have been sent.
    consequences: Vec<Derived>,
    bytes: usize,
}

/// One run of one rule.
struct Run {
    facts: Facts,
    /// Facts whose consequences are all saved already.
    before: Facts,
}

impl RuleEvaluator {
    pub(super) fn recover(env: &Env, disk: &Disk, rules: &'static [Rule]) -> RuleEvaluator {
        let mut evaluator = RuleEvaluator {
            rules: rules.iter().map(|rule| (rule, (rule.inputs)())).collect(),
            listed: env.new_map(),
            queue: VecDeque::new(),
            in_flight: env.new_map(),
            ready: VecDeque::new(),
            next_pass: 0,
            backlog_bytes: 0,
            pass_bytes: 0,
            allowance: env.memory.allowance(Holder::Rules),
        };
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
        let has_room = self.bytes() <= self.allowance || !self.is_overloaded();
        let unseen = self.listed.entry(key.into()).or_insert_with(|| {
            self.queue.push_back(key.into());
            self.backlog_bytes += listing_bytes(key);
            Unseen::Delta(Delta::default())
        });
        self.backlog_bytes -= unseen.bytes();
        match (&mut *unseen, before) {
            (Unseen::Delta(delta), Some(before)) if has_room => delta.record(before, incoming),
            (unseen, _) => *unseen = Unseen::WholeValue,
        }
        self.backlog_bytes += unseen.bytes();
    }

    /// Does about a chunk's worth of work, counted in the bytes that it reads and writes, and leaves the rest for the
    /// next iteration. One pass is never divided: only the rule's own budget bounds that.
    pub(super) fn flush(&mut self, env: &mut Env, disk: &mut Disk, large: &LargeValues, caller: &mut Caller) {
        self.allowance = env.memory.allowance(Holder::Rules);
        let mut work = 0;
        while work < env.config.tuning.chunk_bytes && self.has_work() {
            work += match self.ready.pop_front() {
                Some(number) => self.send_consequences(env, caller, number),
                None => self.begin_pass(env, disk, large, caller),
            };
        }
        env.memory.set(Holder::Rules, self.bytes());
    }

    /// Runs the rules on the next key in the queue, and begins to save the facts that they used. Returns the work done.
    fn begin_pass(&mut self, env: &mut Env, disk: &mut Disk, large: &LargeValues, caller: &mut Caller) -> usize {
        let key = self.queue.pop_front().expect("there is work");
        let unseen = self.listed.insert(key.clone(), Unseen::Delta(Delta::default())).expect("it was queued");
        self.backlog_bytes -= unseen.bytes();
        let (table, name) = split(Space::Lattice, &key).expect("only lattice keys are listed");
        let mut facts_under = |prefix: &[u8]| large.facts_under(&mut disk.cache, &key, prefix);
        let (mut cause, mut consequences, mut work) = (Facts::default(), Vec::new(), listing_bytes(&key));
        for (rule, inputs) in self.rules.iter().filter(|it| it.0.table == table) {
            for run in runs(inputs, &unseen, &mut facts_under) {
                let derived = run.new_consequences(env, rule, name, &mut work);
                if !derived.is_empty() {
                    cause.merge(&run.facts);
                    consequences.extend(derived);
                }
            }
        }
        if consequences.is_empty() {
            self.unlist(&key);
            return work;
        }
        covered("rule fired");
        if let Unseen::Delta(delta) = &unseen
            && planted(Bug::JoinedFactsNotSaved)
        {
            cause = delta.new_under(&[]);
        }
        let (cause, consequences) = (Derived { table, key: name.into(), facts: cause }, by_target(consequences));
        let bytes = consequences.iter().chain([&cause]).map(write_bytes).sum();
        self.next_pass += 1;
        self.pass_bytes += bytes;
        caller.begin(env, Owner::Rule(self.next_pass), Work::merge(env, [cause], true));
        self.in_flight.insert(self.next_pass, Pass { key, consequences, bytes });
        work
    }

    /// Returns the work done.
    fn send_consequences(&mut self, env: &mut Env, caller: &mut Caller, number: u64) -> usize {
        let pass = self.in_flight.get_mut(&number).expect("it was ready");
        caller.begin(env, Owner::Rule(number), Work::merge(env, std::mem::take(&mut pass.consequences), false));
        pass.bytes
    }

    /// Notes that a pass's cause has been saved, or else its consequences.
    pub fn saved(&mut self, env: &mut Env, number: u64) {
        let Entry::Occupied(pass) = self.in_flight.entry(number) else { return };
        if !pass.get().consequences.is_empty() {
            return self.ready.push_back(number);
        }
        let Pass { key, bytes, .. } = pass.remove();
        self.pass_bytes -= bytes;
        if matches!(&self.listed[&key], Unseen::Delta(delta) if delta.is_empty()) {
            self.unlist(&key);
        } else {
            self.queue.push_back(key);
        }
        env.memory.set(Holder::Rules, self.bytes());
    }

    fn unlist(&mut self, key: &Bytes) {
        self.listed.remove(key);
        self.backlog_bytes -= listing_bytes(key);
    }

    pub fn has_work(&self) -> bool {
        !self.ready.is_empty() || !self.queue.is_empty() && self.pass_bytes <= self.allowance / 2
    }

    pub fn backlog(&self) -> usize {
        self.listed.len()
    }

    pub fn bytes(&self) -> usize {
        self.backlog_bytes + self.pass_bytes
    }

    pub fn is_overloaded(&self) -> bool {
        self.backlog_bytes > self.allowance / 2
    }
}

impl Unseen {
    fn bytes(&self) -> usize {
        match self {
            Unseen::WholeValue => 0,
            Unseen::Delta(delta) => delta.bytes(),
        }
    }
}

/// The memory that a key takes in the list and in the queue.
fn listing_bytes(key: &[u8]) -> usize {
    2 * key.len() + ENTRY_BYTES
}

fn write_bytes(write: &Derived) -> usize {
    write.key.len() + write.facts.view().bytes().len() + WRITE_BYTES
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
    fn new_consequences(&self, env: &mut Env, rule: &Rule, key: &[u8], work: &mut usize) -> Vec<Derived> {
        let known = derive(env, rule, key, &self.before, work).into_iter().map(|derived| (derived.key, derived.facts));
        let known = BTreeMap::from_iter(known);
        let mut consequences = derive(env, rule, key, &self.facts, work);
        consequences.retain_mut(|derived| {
            if let Some(known) = known.get(&derived.key) {
                derived.facts = derived.facts.view().minus(known.view());
            }
            !derived.facts.is_empty()
        });
        consequences
    }
}

/// Runs a rule, and adds to `work` the bytes that went in and came out.
fn derive(env: &mut Env, rule: &Rule, key: &[u8], facts: &Facts, work: &mut usize) -> Vec<Derived> {
    let derived = (rule.derive)(&env.settings[0], key, facts).unwrap_or_else(|| {
        *work += env.config.tuning.chunk_bytes;
        env.counts.rules_over_budget += 1;
        if env.counts.rules_over_budget.is_power_of_two() {
            let state = env.known_table(rule.table).name;
            env.notice(format!("a rule is over its budget on a key of `{state}`, so some derived facts are missing"));
        }
        Vec::new()
    });
    *work += facts.view().bytes().len() + derived.iter().map(write_bytes).sum::<usize>();
    derived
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
