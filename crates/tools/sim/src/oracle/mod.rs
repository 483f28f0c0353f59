//! Judges a history, in two parts.
//!
//! **Code.** Each attempt and each workflow is [`replay`]ed in the reference interpreter with the outcomes that it
//! had. It must ask for the same operations and give the same answer.
//!
//! **State.** Those outcomes, gathered by key in a [`ledger`], must be ones that the single program could have given,
//! in an order that respects real time: see [`lattices`], [`rules`], [`counters`], [`folds`] and [`calls`].
//! A key with a `limit` must also keep within its [`bounds`], and one with a lifetime to the rules of [`expiry`].
//! Each key is judged by itself, since in the language a step on several keys is one small step for each.

mod bounds;
mod calls;
mod counters;
mod coverage;
mod deadlines;
pub mod ends;
mod expiry;
mod folds;
mod former_tags;
mod joint_reads;
mod lattices;
mod ledger;
pub mod overload;
mod overtaken;
mod replay;
mod rules;
mod runs;
mod tally;
mod translate;
mod versions;
mod wire;

use std::collections::BTreeMap;
use std::sync::Arc;

use becalm_interpret::{Context, Scope, Value};
use becalm_ir::{End, StateId, StateKind};
use becalm_node::{Bytes, Layout, Micros, Outcome, Run, TableId};

use crate::history::History;
use crate::scenario::Scenario;
use crate::under_test::Variant;
use crate::{Counts, ProgramUnderTest, Violation};
use ledger::{Ledger, StateKey};
use replay::Replayed;
use wire::Wire;

/// Returns a [`Violation`] of the promise unless the condition holds.
macro_rules! require {
    ($condition:expr, $promise:expr, $($detail:tt)*) => {
        if !$condition {
            return Err($crate::Violation::new($promise, format!($($detail)*)));
        }
    };
}
use require;

/// What every check needs to know of the program. The ledger is kept in the terms of its newest [version](versions).
#[derive(Clone)]
struct Judge<'s> {
    under_test: &'s ProgramUnderTest,
    variant: &'s Variant,
    context: Context<'s>,
    wire: Wire<'s>,
    layout: Arc<Layout>,
    timeline: Arc<expiry::Timeline>,
    /// When the last reads had ended.
    end: Micros,
    /// The status and the body of each response that a service has saved.
    responses: Arc<[(u16, Vec<u8>)]>,
}

/// A history whose code has been found right, and whose last state is still to be read.
pub struct Case<'s> {
    judge: Judge<'s>,
    replayed: Replayed<'s>,
    derivable: rules::Derivable,
    /// Whether to take [`coverage`], which compares every two keys and so is too slow for an overload scenario.
    takes_coverage: bool,
}

impl<'s> Case<'s> {
    pub fn open(
        under_test: &'s ProgramUnderTest,
        scenario: &Scenario<'s>,
        history: &History,
        counts: &mut Counts,
    ) -> Result<Case<'s>, Violation> {
        let (variant, layout) = (scenario.variant, scenario.layout.clone());
        let context = variant.context(variant.last_release());
        let judge = Judge {
            under_test,
            variant,
            context,
            wire: Wire(context.program),
            layout,
            timeline: Arc::new(expiry::Timeline::of(history)),
            end: Micros::MAX,
            responses: calls::responses(history).into(),
        };
        let mut runs = runs::Runs::of(history, &scenario.fenced_at_once())?;
        runs.attempts.values_mut().for_each(|attempt| former_tags::drop_looks(&judge, attempt));
        let mut replayed = replay::replay(&judge, &runs, counts)?;
        calls::check(&replayed.ledger, history)?;
        let derivable = rules::derivable(&judge, &replayed.ledger, |_, _, _| true)?;
        for state_key in derivable.keys() {
            replayed.ledger.lattices.entry(state_key.clone()).or_default();
        }
        Ok(Case { judge, replayed, derivable, takes_coverage: scenario.overload.is_none() })
    }

    /// The end of the program at which this run answered. An attempt that reached a `once` has none of its own.
    pub fn end_of(&self, run: Run) -> Option<&'s End> {
        self.replayed.ends.get(&run).copied()
    }

    /// Every key that anything touched.
    pub fn keys(&self) -> Vec<(TableId, Bytes)> {
        let Ledger { lattices, counters, folds, .. } = &self.replayed.ledger;
        let state_keys = lattices.keys().chain(counters.keys()).chain(folds.keys());
        state_keys.map(|(state, key)| (self.judge.context.program.states[*state].table, key.clone())).collect()
    }

    /// `largest_keys` has, for each lattice, the most facts that any replica ever held under one key, and that key.
    pub fn check_replicas(
        &self,
        largest_keys: BTreeMap<TableId, (usize, Bytes)>,
        counts: &mut Counts,
    ) -> Result<(), Violation> {
        largest_keys.into_iter().try_for_each(|(table, (facts, key))| {
            // A key's reservations have the same bound. They are stored under the table 0, and their name is its table, its
            // name and the nonce of a founding.
            // Only facts count as having reached it.
            let (table, key, counts) = match key.split_first_chunk() {
                Some((&table_of_key, name)) if table == 0 => {
                    (TableId::from_be_bytes(table_of_key), name[..name.len() - 8].into(), &mut Counts::default())
                }
                _ => (table, key, &mut *counts),
            };
            let (judge, state) = self.judge.newest_with(table);
            bounds::check_replica(&judge, &(state, key), facts, counts)
        })
    }

    /// `last` is the outcome of a read of each of [`Case::keys`], made when all else was over, and before `now`.
    pub fn close(&mut self, last: Vec<Outcome>, now: Micros, counts: &mut Counts) -> Result<(), Violation> {
        self.judge.end = now;
        let last = self.keys().into_iter().map(|(table, key)| (self.judge.state(table), key)).zip(last).collect();
        let Case { judge, replayed, derivable, takes_coverage } = self;
        replayed.finish(judge, last)?;
        if *takes_coverage {
            coverage::take(&replayed.ledger, counts);
        }
        bounds::check_outcomes(judge, &replayed.ledger)?;
        lattices::attribute_rejections(judge, &mut replayed.ledger, derivable)?;
        lattices::check(judge, &replayed.ledger, derivable)?;
        versions::check_retired(judge, &mut replayed.ledger, counts)?;
        rules::check(judge, &replayed.ledger)?;
        counters::check(judge, &replayed.ledger)?;
        folds::check(judge, &replayed.ledger)?;
        overtaken::check(judge, &replayed.ledger, counts)?;
        expiry::check(judge, &replayed.ledger)
    }

    /// Compares the `last` reads with `later` ones, by when every lifetime had passed.
    pub fn check_end_of_lifetimes(&self, last: &[Outcome], later: &[Outcome]) -> Result<(), Violation> {
        self.keys().into_iter().zip(last.iter().zip(later)).try_for_each(|((table, key), (last, later))| {
            expiry::check_end(&self.judge, &(self.judge.state(table), key), last, later)
        })
    }
}

impl Judge<'_> {
    fn name(&self, (state, key): &StateKey) -> String {
        let (program, ty) = (self.context.program, self.wire.key_type(*state));
        let key =
            self.wire.decode(key, ty).map_or_else(|| format!("{key:?}"), |key| key.to_json(ty, program).to_string());
        format!("{}[{key}]", program.states[*state].name)
    }

    fn initial(&self, state: StateId) -> Value {
        let StateKind::Ordered { initial, .. } = &self.context.program.states[state].kind else {
            panic!("only an ordered state has an initial value")
        };
        Scope::new(self.context).eval(initial).expect("an initial value has no fault")
    }
}
