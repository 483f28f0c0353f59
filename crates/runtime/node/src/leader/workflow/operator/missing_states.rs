//! What a workflow does about a *missing state*: one that its journal names, and that no version in this build has.
//!
//! Such a state has been retired. The build knows neither its role nor its kind, so it can send nothing about it. Nor may it
//! invent an outcome, since a later build may carry the workflow's version again, and go on from the journal.

use crate::caller::Work;
use crate::env::Env;
use crate::leader::workflow::{PendingSettlement, State, Workflow};
use crate::{Op, TableId};

impl Workflow {
    /// Has a replayed workflow await its version, and returns true, if its pending step changes a missing state.
    pub(in crate::leader::workflow) fn block_at_a_missing_state(&mut self, env: &Env) -> bool {
        let is_blocked = self.states_being_changed().into_iter().any(|table| env.lacks_table(table));
        if is_blocked {
            self.state = State::Blocked;
        }
        is_blocked
    }

    /// Such a workflow is not suspended, unless it was before. A watermark would then pass its pending take or fold, which
    /// could happen again.
    pub(in crate::leader::workflow) fn awaits_a_missing_state(&self) -> bool {
        matches!(self.state, State::Blocked) && self.obligations.pending.is_some() && !self.is_at_a_call()
    }

    fn states_being_changed(&self) -> Vec<TableId> {
        let obligations = &self.obligations;
        match obligations.pending.as_ref().and_then(|(_, intent)| intent.numbered_op()) {
            Some((Op::Settle { .. }, _)) => {
                obligations.sealing().map(|key| key.0).chain(obligations.committing().map(|take| take.1)).collect()
            }
            Some((Op::Erase { tables, .. }, _)) => tables.to_vec(),
            pending => pending.and_then(|(op, _)| op.table()).into_iter().collect(),
        }
    }
}

impl PendingSettlement {
    /// The commit of a seal stays owed, or the key could be sealed again once its state is back. Any other settlement counts
    /// as sent: units that stay held are not sold, and a key that stays frozen is thawed when its replicas report it.
    pub(in crate::leader::workflow) fn work_at_a_missing_state(&self, env: &Env) -> Option<Work> {
        let (table, work): (_, fn() -> Work) = match self {
            PendingSettlement::SealDecision { fence, payload: Some(_), .. } => (fence.table, Work::endless),
            PendingSettlement::SealDecision { fence, .. } | PendingSettlement::Reopen(fence) => {
                (fence.table, Work::none)
            }
            PendingSettlement::Settle { reservation, .. } | PendingSettlement::Undo(reservation) => {
                (reservation.table, Work::none)
            }
        };
        env.lacks_table(table).then(work)
    }
}
