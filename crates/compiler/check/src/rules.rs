//! `watch` rules: each is monotone, in its runtime errors too, and every cycle of them reaches a fixpoint.
//!
//! Why a cycle rests. The growth analysis lets only *fixed* values be keys, set elements, identities and amounts, and
//! nothing that is read out of a `Max`, a `Min` or a counter is fixed. [`FinitenessAnalysis`] lets a cycle merge only
//! values that were there already, constants, and records, variants and written-out collections of those. No type is
//! recursive, so there are finitely many such values, and sets, counters and flags run out of new facts. They have then
//! been through finitely many states, which leaves maxima and minima finitely many candidates.
//!
//! The one exception is `x + n` into a `Min<Int>`, for a fixed `n` that is not negative, as in shortest paths. A number
//! that has gone all round a cycle comes back no smaller, and so changes nothing. Each fall of a minimum therefore
//! comes by a path that visits no minimum twice: the rounds are bounded by the number of minima, not by the numbers in
//! them.

use std::collections::BTreeSet;

use becalm_ir::{BinaryOp, Expr, ExprKind, Lattice, Program, Rule, StateId, StateKind, StepId, Type};
use becalm_syntax::Diagnostic;

use crate::Checker;
use crate::finiteness::{Finiteness, FinitenessAnalysis};
use crate::growth::{Failure, Failures, Shape};
use crate::merge::{address, target};
use crate::misuse::{Origin, OriginKind};
use crate::values::Inputs;

/// For each state, the states that its rules merge into.
pub struct Feeds(Vec<BTreeSet<StateId>>);

impl Feeds {
    pub fn new(program: &Program) -> Self {
        let mut targets = vec![BTreeSet::new(); program.states.len()];
        for rule in &program.rules {
            targets[rule.state].insert(rule.merge.state);
        }
        Feeds(targets)
    }

    /// The states that a fact in `from` can change: itself, and those that any number of rules lead to.
    pub fn reached_from(&self, from: StateId) -> BTreeSet<StateId> {
        let (mut seen, mut pending) = (BTreeSet::from([from]), vec![from]);
        while let Some(state) = pending.pop() {
            pending.extend(self.0[state].iter().filter(|next| seen.insert(**next)));
        }
        seen
    }
}

impl<'a> Checker<'a> {
    /// Checks every rule, and gives those that are recursive.
    pub(crate) fn rules(&mut self) -> BTreeSet<StepId> {
        let mut analysis = FinitenessAnalysis::new(self.program);
        let mut failures = Failures::new(self.program);
        let mut recursive = BTreeSet::new();
        for rule in &self.program.rules {
            let StateKind::Lattice { lattice, .. } = &self.program.states[rule.state].kind else { continue };
            let errors = self.errors.len();
            self.values.bind(rule.key, Shape::FIXED, &Inputs::EVENT);
            self.values.bind(rule.name, Shape::of_lattice(lattice, rule.name), &Inputs::EVENT);
            let span = self.program.variables[rule.name].span;
            self.origins.insert(rule.name, Origin { span, state: rule.state, kind: OriginKind::Watch, blamed: false });
            self.monotone(&rule.merge, rule.merge.value.span, (span, "every replica forwards this, and may repeat it"));
            if *target(self.program, &rule.merge) == Lattice::Counter {
                self.same_increment_on_retry(&rule.merge);
            }
            if self.feeds.reached_from(rule.merge.state).contains(&rule.state) {
                recursive.insert(rule.id);
                self.reaches_a_fixpoint(rule, &mut analysis);
            }
            self.values.end_step();
            // Any other error is the more telling, and its remedy often removes this one.
            if self.errors.len() == errors
                && let Err(failure) = failures.in_rule(rule, Shape::of_lattice(lattice, rule.name))
            {
                self.errors.push(self.fails_on_more_facts(rule, failure));
            }
        }
        recursive
    }

    fn fails_on_more_facts(&self, rule: &Rule, Failure { at, gate }: Failure) -> Diagnostic {
        let error = Diagnostic::new("a rule can fail because more has arrived", at, "this can be a runtime error")
            .explain("The rule would then derive less from more facts, so what is stored would depend on their order.");
        match gate {
            Some(gate) => error.also(gate, "more facts can lead to it here, and it would fail this whole step").hint(
                "put it in a step of its own, after an `each` or a `filter`, so that an error drops only one fact",
            ),
            None => {
                let growing = format!("`{}` is still growing", self.variable_name(rule.name));
                error.also(self.program.variables[rule.name].span, growing).hint(
                    "do the arithmetic on each fact before it is merged; for a total, merge the amounts into a `Counter`",
                )
            }
        }
    }

    fn reaches_a_fixpoint(&mut self, rule: &'a Rule, analysis: &mut FinitenessAnalysis) {
        let merge = &rule.merge;
        analysis.clauses(&merge.clauses);
        let value = match target(self.program, merge) {
            Lattice::Min(Type::Int(_)) => self.without_lengthening(&merge.value),
            _ => &merge.value,
        };
        let (culprit, label) = match address(merge).chain([value]).map(|expr| analysis.of(expr)).max() {
            Some(Finiteness::New(at)) => (at, "this makes a new value"),
            Some(Finiteness::Gathered(at)) => (at, "this can make a collection that is larger than any before"),
            Some(Finiteness::Few | Finiteness::Old) | None => return,
        };
        let (from, to) = (self.state_name(rule.state), self.state_name(merge.state));
        let cycle = if rule.state == merge.state {
            format!("what this derives from `{from}` goes back into it")
        } else {
            format!("what this merges into `{to}` comes back to `{from}`")
        };
        let error = Diagnostic::new("a recursive rule may never reach a fixpoint", culprit, label)
            .also(self.program.variables[rule.name].span, cycle)
            .explain("Each new value could give rise to another, for ever.")
            .hint("in a cycle, pass on only values that exist; compute others in a rule whose target is outside it");
        self.errors.push(error);
    }

    /// Strips `+ n` where `n` is fixed and not negative. One that moved could carry a countdown of its own.
    fn without_lengthening(&mut self, mut value: &'a Expr) -> &'a Expr {
        while let ExprKind::Binary(BinaryOp::Add, left, right) = &self.values.definition(value).kind {
            let shapes = [left, right].map(|side| self.values.growth.shape(side));
            value = match shapes.map(|shape| shape.is_fixed() && shape.non_negative()) {
                [_, true] => left,
                [true, _] => right,
                _ => break,
            };
        }
        value
    }
}
