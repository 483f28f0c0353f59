//! How large a program's budget is. "The budget" in `docs/language.md` says what is paid from it.

use std::collections::BTreeSet;

use crate::{Expr, Lattice, Op, Pattern, Program, State, StateKind, Step, VarId};

impl Program {
    /// How many times the ordinary budget each event, and each update of a fold, has.
    ///
    /// Each replica of a key takes facts up to its `limit`, so the key can hold that many times the limit. The budget
    /// grows alike, so that what fits at the limit still fits. It grows for the whole program, because one request can
    /// store such a key's contents where another reads them.
    pub fn budget_factor(&self) -> usize {
        let is_limited = |state: &&State| matches!(state.kind, StateKind::Lattice { limit: Some(_), .. });
        self.states.iter().filter(is_limited).map(|state| self.roles[state.role].replicas).max().unwrap_or(1)
    }

    /// The variables by whose sizes this body of a reply is free, so that a key with no `limit` can always be returned.
    ///
    /// Only a request that does nothing but read is given that, since the budget also bounds what is stored and logged.
    pub fn free_in_reply(&self, body: &Expr) -> BTreeSet<VarId> {
        let only_reads = |step: &&Step| step.op.only_reads();
        let of_a_large_key = |step: &Step| {
            let Op::Read { state, clauses, name, .. } = &step.op else { return None };
            let StateKind::Lattice { lattice, limit: None, .. } = &self.states[*state].kind else { return None };
            (clauses.is_empty() && can_grow_large(lattice)).then_some(*name)
        };
        let queries =
            self.requests.iter().map(|request| request.flow.all_steps()).filter(|steps| steps.iter().all(only_reads));
        let (steps, mut used) = (Vec::from_iter(queries.flatten()), BTreeSet::from_iter(body.variables()));
        // A variable is bound before it is used, so one pass backwards finds all that the body comes from.
        for step in steps.iter().rev() {
            if let Op::Let { name, value } | Op::Narrow { pattern: Pattern::Variant(_, Some(name)), value } = &step.op
                && used.contains(name)
            {
                used.extend(value.variables());
            }
        }
        steps.into_iter().filter_map(of_a_large_key).filter(|name| used.contains(name)).collect()
    }
}

fn can_grow_large(lattice: &Lattice) -> bool {
    match lattice {
        Lattice::Set(_) | Lattice::Map(..) => true,
        Lattice::Record(fields) => fields.iter().any(|(_, field)| can_grow_large(field)),
        Lattice::Max(_) | Lattice::Min(_) | Lattice::Flag | Lattice::Counter => false,
    }
}
