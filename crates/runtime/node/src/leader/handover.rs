//! A leader's part in a [planned handover](crate::consensus) of its group.

use super::{Leader, NodeParts};
use crate::Micros;
use crate::consensus::Group;
use crate::env::Env;

impl Leader {
    /// While this is set, no attempt is begun at a call that is unsent.
    pub fn hold_back_calls(&mut self, are_held_back: bool) {
        self.scheduler.hold_back_calls(are_held_back);
    }

    /// The age of the oldest attempt whose outcome a handover would lose, if there is any.
    pub fn oldest_open_attempt(&self, env: &Env) -> Option<Micros> {
        self.scheduler.oldest_open_attempt(env)
    }

    /// Proposes the responses that this leader has, and then which calls are unsent. Raft gives its successor the whole log.
    pub fn end_term(mut self, parts: NodeParts, group: &mut Group) {
        let cx = &mut parts.with(&mut self.links);
        if self.scheduler.leave_calls(cx) {
            cx.proposer.propose_all(cx.env, group);
        }
    }
}
