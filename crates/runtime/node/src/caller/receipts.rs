//! Receipts, which tell a receiver that is short of room from one that cannot be reached.
//!
//! An answer with much data may be dropped or delayed wherever room is short: at its sender, on its way, or here. So a
//! short receipt goes ahead of it. Unlike the answer to a ping, that shows that the receiver has done what was asked.

use super::peers::Need;
use super::work::Exchange;
use super::{Caller, Responder};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::CorrelationId;
use crate::{Micros, Shard, Time};

impl Caller {
    /// Once the answers that have been made would be enough for a sub-request, its sends so far were not in vain.
    pub fn handle_receipt(&mut self, env: &Env, from: &Responder, id: CorrelationId) {
        let shard = env.shard_and_index(from.node).map(|(shard, _)| shard);
        let Some(sub_request) = self.rpcs.sub_request(id).filter(|it| Some(it.target.0) == shard) else { return };
        let sending = &mut sub_request.sending;
        let is_enough = match &sub_request.exchange {
            Exchange::Quorum(quorum) if quorum.is_current(id, from) => {
                sending.receipts |= 1 << from.replica_index;
                quorum.has_majority_with(env, sending.receipts)
            }
            Exchange::Leader(_) => true,
            Exchange::Quorum(_) | Exchange::Watch(_) | Exchange::Done(_) => false,
        };
        if is_enough {
            (sending.vain_tries, sending.receipts) = (0, 0);
            let window = self.windows.of(sub_request.target);
            window.end_timeouts();
            if sending.tries > 1 {
                covered("answer made again");
                window.answered_again_at = Some(env.now);
            }
        }
    }

    /// Whether a shard's replicas have had to make some long answer again in this span of time, up to `now`.
    pub fn has_answered_again_within(&mut self, shard: Shard, span: Micros, now: Time) -> bool {
        self.windows.of((shard, Need::Majority)).answered_again_at.is_some_and(|at| now < at + span)
    }
}
