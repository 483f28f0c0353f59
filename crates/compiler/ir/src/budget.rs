//! How large a program's budget is. "The budget" in `docs/language.md` says what is paid from it.

use crate::{Program, State, StateKind};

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
}
