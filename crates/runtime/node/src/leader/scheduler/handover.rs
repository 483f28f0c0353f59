//! What a leader does about its calls before it hands its group over, so that its successor need doubt none of them.

use super::Scheduler;
use crate::Micros;
use crate::env::Env;
use crate::leader::Context;

impl Scheduler {
    pub(super) fn inherit_unsent_calls(&mut self, cx: &mut Context) {
        for (id, unsent) in self.shared.inherit_unsent_calls(cx) {
            if let Some(workflow) = self.running.get_mut(&id) {
                workflow.believe_unsent(&self.shared, unsent);
            }
        }
    }

    pub fn hold_back_calls(&mut self, are_held_back: bool) {
        self.shared.unsent_calls.are_held_back = are_held_back;
    }

    /// For how long the oldest attempt has been in flight whose call is in no doubt, or 0 if only a response has yet to be
    /// logged. `None` if a handover would lose nothing.
    pub fn oldest_open_attempt(&self, env: &Env) -> Option<Micros> {
        let has_a_response =
            || !self.shared.responses.is_empty() || self.running.values().any(|it| it.has_an_unlogged_response());
        let sent_at = env.services.first_sent_in_no_doubt(&self.shared.partitions);
        sent_at.map(|at| env.now.since(at)).or_else(|| has_a_response().then_some(0))
    }

    /// Ends this leader's calls. Returns whether its successor needs what it has yet to propose.
    pub fn leave_calls(&mut self, cx: &mut Context) -> bool {
        if self.shared.unsent_calls.has_calls {
            let resident = self.running.values().filter(|it| !it.journal.suspended);
            self.shared.leave_unsent_calls(cx, resident.filter_map(|it| Some((it.id, it.unsent?))).collect());
        }
        self.shared.unsent_calls.has_calls
    }
}
