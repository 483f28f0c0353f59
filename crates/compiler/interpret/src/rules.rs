//! What a `watch` rule derives.

use std::collections::BTreeMap;

use becalm_ir::{Expr, Rule, StateKind};

use crate::facts::by_key;
use crate::{Context, Facts, Fault, RULE_BUDGET, Scope, Value};

/// The facts, by key of the rule's target, that follow from one watched key. A key without facts is not watched.
///
/// This starts from the key's whole value every time: it is the naive evaluation that cleverer ones must equal.
/// Nothing follows from a value on which the rule goes over its budget.
pub fn derive(context: Context, rule: &Rule, key: &Value, facts: &Facts) -> BTreeMap<Value, Facts> {
    let StateKind::Lattice { lattice, .. } = &context.program.states[rule.state].kind else {
        panic!("only a lattice can be watched")
    };
    if facts.is_empty() {
        return BTreeMap::new();
    }
    let mut scope = Scope::new(context);
    scope.budget = RULE_BUDGET;
    scope.bind(rule.key, key.clone());
    scope.bind(rule.name, facts.value(lattice));
    let mut derived = Vec::new();
    let visited = scope.visit(&rule.merge.clauses, Expr::size_of(rule.merge.expressions()), &mut |scope| {
        match scope.and_then(|scope| scope.fact(&rule.merge)) {
            Ok(fact) => derived.extend(fact),
            Err(Fault::OverBudget) => return Err(Fault::OverBudget),
            // Any other fault drops the one fact that was being derived.
            Err(_) => {}
        }
        Ok(())
    });
    visited.map_or_else(|_| BTreeMap::new(), |()| by_key(derived))
}
