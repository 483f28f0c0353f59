//! How large a program's budget is. "The budget" in `docs/language.md` says what is paid from it.

use crate::{Lattice, Op, Program, State, StateKind, Step, VarId};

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

    /// The variable by whose size this step raises its event's budget, so that a key with no `limit` can always be returned.
    ///
    /// Only a request that does nothing but read is given that, since the budget also bounds what is stored and logged.
    pub fn raises_budget(&self, step: &Step) -> Option<VarId> {
        let Op::Read { state, clauses, name, .. } = &step.op else { return None };
        let StateKind::Lattice { lattice, limit: None, .. } = &self.states[*state].kind else { return None };
        let only_reads =
            |step: &&Step| matches!(step.op, Op::Let { .. } | Op::Narrow { .. } | Op::If { .. } | Op::Read { .. });
        let is_in_a_query = |steps: Vec<&Step>| {
            steps.iter().any(|it| matches!(it.op, Op::Read { name: other, .. } if other == *name))
                && steps.iter().all(only_reads)
        };
        let mut flows = self.requests.iter().map(|request| request.flow.all_steps());
        (clauses.is_empty() && can_grow_large(lattice) && flows.any(is_in_a_query)).then_some(*name)
    }
}

fn can_grow_large(lattice: &Lattice) -> bool {
    match lattice {
        Lattice::Set(_) | Lattice::Map(..) => true,
        Lattice::Record(fields) => fields.iter().any(|(_, field)| can_grow_large(field)),
        Lattice::Max(_) | Lattice::Min(_) | Lattice::Flag | Lattice::Counter => false,
    }
}
