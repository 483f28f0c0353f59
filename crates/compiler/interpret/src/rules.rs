//! What a `watch` rule derives.

use std::collections::BTreeMap;

use becalm_ir::{Clause, Expr, Merge, Rule, StateKind};

use crate::facts::by_key;
use crate::{Context, Fact, Facts, Fault, RULE_BUDGET, Scope, Value};

/// What follows from one watched key.
#[derive(Debug, Default)]
pub struct Derivation {
    /// The facts, by key of the rule's target.
    pub facts: BTreeMap<Value, Facts>,
    /// Whether a round went over the budget, so that what follows from that round is missing.
    pub is_over_budget: bool,
}

/// Runs a rule on one key. A key without facts is not watched.
///
/// This starts from the key's whole value every time: it is the naive evaluation that cleverer ones must equal.
pub fn derive(context: Context, rule: &Rule, key: &Value, facts: &Facts) -> Derivation {
    let StateKind::Lattice { lattice, .. } = &context.program.states[rule.state].kind else {
        panic!("only a lattice can be watched")
    };
    if facts.is_empty() {
        return Derivation::default();
    }
    let mut scope = Scope::new(context);
    scope.budget = RULE_BUDGET;
    scope.bind(rule.key, key.clone());
    scope.bind(rule.name, facts.value(lattice));
    let size = Expr::size_of(rule.merge.expressions());
    let mut rounds = Rounds { scope, merge: &rule.merge, size, derived: Vec::new(), is_over_budget: false };
    rounds.is_over_budget |= rounds.steps(&rule.merge.clauses) == Err(Fault::OverBudget);
    Derivation { facts: by_key(rounds.derived), is_over_budget: rounds.is_over_budget }
}

/// Goes every way through a rule's steps.
struct Rounds<'p, 'r> {
    scope: Scope<'p>,
    merge: &'r Merge,
    /// The number of names, literals and operations in the rule.
    size: usize,
    derived: Vec<(Value, Fact)>,
    is_over_budget: bool,
}

impl Rounds<'_, '_> {
    fn steps(&mut self, steps: &[Clause]) -> Result<(), Fault> {
        let Some((step, rest)) = steps.split_first() else {
            return self.scope.fact(self.merge).map(|fact| self.derived.extend(fact));
        };
        let value = self.scope.eval(step.input())?;
        match step {
            Clause::Each(name, _) => {
                for element in value.elements() {
                    self.scope.bind(*name, element.clone());
                    self.turn(rest);
                }
            }
            Clause::EachEntry(key_name, value_name, _) => {
                for (key, value) in value.map() {
                    self.scope.bind(*key_name, key.clone());
                    self.scope.bind(*value_name, value.clone());
                    self.turn(rest);
                }
            }
            Clause::If(_) if value.bool() => self.steps(rest)?,
            Clause::If(_) => {}
            Clause::Let(name, _) => {
                self.scope.bind(*name, value);
                self.steps(rest)?;
            }
        }
        Ok(())
    }

    /// A turn of an `each` takes nothing from the budget of the next, and a fault ends only that turn.
    fn turn(&mut self, rest: &[Clause]) {
        let left = self.scope.budget;
        self.is_over_budget |= self.scope.turn(self.size).and_then(|()| self.steps(rest)) == Err(Fault::OverBudget);
        self.scope.budget = left;
    }
}
