//! One run of one rule on a copy of some of a key's facts, a slice at a time.
//!
//! Evaluation is semi-naive. For each input that a rule distributes over, it runs on that input's new facts and on the
//! whole of its other inputs. If any other input has changed it runs on the whole of them all, and need only be
//! monotone; what is sent is then the difference from what followed before.

use std::collections::BTreeMap;

use super::delta::{Delta, ENTRY_BYTES};
use crate::env::Env;
use crate::sim_hooks::{Bug, covered, planted};
use crate::{Bytes, Derived, Facts, Micros, RULE_BUDGET, Rule, RuleInput, RuleSlice};

/// Roughly the memory that a write takes beside its key and its facts, while it is being sent to each replica.
const WRITE_BYTES: usize = 512;
/// The language's costs count this much for the smallest value, which takes about a byte of a chunk.
const COST_OF_A_BYTE: usize = 32;
/// A round holds up its node, so however much memory that has, a round may not take more than a second or two.
const GREATEST_BUDGET: usize = 8 * RULE_BUDGET;
/// The cost that earns a microsecond of rest. A node does several times as much in that time.
const COST_FOR_A_MICROSECOND: usize = 128;

/// What some slices have taken.
#[derive(Default)]
pub struct Effort {
    /// The bytes that went in and came out, and a whole chunk for each slice that was full.
    pub bytes: usize,
    /// How long the node should leave for its other work, because single rounds made slices far too long.
    pub rest: Micros,
}

pub struct Run {
    now: Evaluation,
    /// Facts whose consequences are all saved already. Any of those may be left out, so the two evaluations need not
    /// keep exactly in step.
    before: Evaluation,
    /// What earlier slices have derived. A join can derive one fact in every slice, and each would wait for it to be saved.
    earlier: BTreeMap<Bytes, Facts>,
    earlier_bytes: usize,
    /// Whether the run is on the whole of all the rule's inputs.
    pub is_whole: bool,
    /// Whether the facts have been saved on a majority, or are about to be.
    pub has_saved_its_facts: bool,
}

struct Evaluation {
    facts: Facts,
    /// The position in the rule's loops of the next slice, or `None` after the last.
    next: Option<Vec<usize>>,
    is_over_budget: bool,
    /// The runtime errors that have yet to be reported.
    errors: u64,
}

impl Run {
    /// A run on all of a key's facts, and not only on the inputs: a rule may derive something from a key that has facts
    /// in none of them.
    pub fn on_whole_value(facts: Facts) -> Run {
        Run::new(facts, Facts::default(), true)
    }

    /// The runs of a rule with these inputs that between them derive all that newly follows from a delta.
    /// `is_stalled` says that some of what followed before is missing.
    pub fn on_delta(
        inputs: &[RuleInput],
        delta: &Delta,
        is_stalled: bool,
        facts_under: &mut impl FnMut(&[u8]) -> Facts,
    ) -> Vec<Run> {
        let mut changed: Vec<_> = inputs.iter().filter(|input| delta.touches(&input.prefix)).collect();
        if changed.iter().any(|input| !input.distributes) {
            let facts = union(inputs.iter().map(|input| facts_under(&input.prefix)));
            let before = if is_stalled { Facts::default() } else { delta.undo(&facts) };
            return vec![Run::new(facts, before, true)];
        }
        if planted(Bug::ProductRuleLacksATerm) {
            changed.retain(|input| **input == inputs[0]);
        }
        let term = |new: &RuleInput| {
            covered("rule ran on a delta");
            let others = inputs.iter().filter(|input| *input != new).map(|input| facts_under(&input.prefix));
            Run::new(union(others.chain([delta.new_under(&new.prefix)])), Facts::default(), false)
        };
        changed.into_iter().map(term).collect()
    }

    fn new(facts: Facts, before: Facts, is_whole: bool) -> Run {
        let [now, before] =
            [facts, before].map(|facts| Evaluation { facts, next: Some(Vec::new()), is_over_budget: false, errors: 0 });
        Run { now, before, earlier: BTreeMap::new(), earlier_bytes: 0, is_whole, has_saved_its_facts: false }
    }

    /// Runs the next slice, and returns what is new in it.
    pub fn advance(&mut self, env: &mut Env, rule: &Rule, key: &[u8], effort: &mut Effort) -> Vec<Derived> {
        let known = self.before.advance(env, rule, key, effort).into_iter().map(|derived| (derived.key, derived.facts));
        let known = BTreeMap::from_iter(known);
        let mut consequences = self.now.advance(env, rule, key, effort);
        report_errors(env, rule, std::mem::take(&mut self.now.errors));
        consequences.retain_mut(|derived| {
            for known in [&known, &self.earlier].into_iter().filter_map(|it| it.get(&derived.key)) {
                derived.facts = derived.facts.view().minus(known.view(), crate::ValueOrder::OF_BYTES);
            }
            !derived.facts.is_empty()
        });
        if !self.is_finished() && planted(Bug::LargeRunIsDropped) {
            self.now.next = None;
            consequences.clear();
        }
        if !self.is_finished() {
            self.remember(&consequences);
        }
        consequences
    }

    /// Keeps consequences until they take twice as much as the run's input, which a recursive rule derives again.
    fn remember(&mut self, consequences: &[Derived]) {
        let room = 2 * (self.facts().view().bytes().len() + ENTRY_BYTES);
        for Derived { key, facts, .. } in consequences {
            let entry_bytes = if self.earlier.contains_key(key) { 0 } else { key.len() + ENTRY_BYTES };
            let bytes = entry_bytes + facts.view().bytes().len();
            if self.earlier_bytes + bytes <= room {
                self.earlier.entry(key.clone()).or_default().merge(facts);
                self.earlier_bytes += bytes;
            }
        }
    }

    pub fn facts(&self) -> &Facts {
        &self.now.facts
    }

    pub fn is_finished(&self) -> bool {
        self.now.next.is_none()
    }

    /// Whether some round so far was over the budget, and so was skipped.
    pub fn is_over_budget(&self) -> bool {
        self.now.is_over_budget
    }

    pub fn bytes(&self) -> usize {
        self.now.facts.view().bytes().len() + self.before.facts.view().bytes().len() + self.earlier_bytes
    }
}

impl Evaluation {
    fn advance(&mut self, env: &Env, rule: &Rule, key: &[u8], effort: &mut Effort) -> Vec<Derived> {
        let Some(from) = self.next.take() else { return Vec::new() };
        let tuning = &env.config.tuning;
        // A rule cannot be edited once there is data, so more memory is the operator's way to let a stalled one go on.
        let budget = (tuning.flow_bytes / 2).clamp(RULE_BUDGET, GREATEST_BUDGET);
        let slice = RuleSlice { from: &from, work: COST_OF_A_BYTE * tuning.chunk_bytes, budget };
        let (derived, progress) = (rule.derive)(&env.settings[env.served], key, &self.facts, slice);
        effort.bytes += self.facts.view().bytes().len() + derived.iter().map(write_bytes).sum::<usize>();
        if progress.rest.is_some() || progress.is_over_budget {
            effort.bytes += tuning.chunk_bytes;
        }
        effort.rest += (progress.cost.saturating_sub(2 * slice.work) / COST_FOR_A_MICROSECOND) as Micros;
        self.next = progress.rest;
        self.errors += progress.errors;
        self.is_over_budget |= progress.is_over_budget;
        derived
    }
}

/// Any client may be able to cause these, so they are logged only as their number doubles.
fn report_errors(env: &mut Env, rule: &Rule, errors: u64) {
    let before = env.counts.rule_errors;
    env.counts.rule_errors += errors;
    if env.counts.rule_errors.checked_ilog2() > before.checked_ilog2() {
        let state = env.known_table(rule.table).name;
        env.notice(format!(
            "a rule has met a runtime error on a key of `{state}`, and has dropped what it was deriving"
        ));
    }
}

pub fn write_bytes(write: &Derived) -> usize {
    // A write that is to be retagged also has each fact in both of its forms.
    let copies = if write.retag.is_some() { 3 } else { 1 };
    write.key.len() + copies * write.facts.view().bytes().len() + WRITE_BYTES
}

/// The parts are of one value, so they agree wherever they overlap.
fn union(all: impl Iterator<Item = Facts>) -> Facts {
    all.reduce(|so_far, next| so_far.view().union(next.view(), crate::ValueOrder::OF_BYTES)).unwrap_or_default()
}
