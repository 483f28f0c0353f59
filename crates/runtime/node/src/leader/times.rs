//! How a leader judges the time that a gateway has given to a `once`.
//!
//! A machine that was frozen with its clocks has only old readings of its peers, and cannot tell. So the leader asks them in a
//! [round](super::read_index) after the request has come.

use super::read_index::{PendingRead, Wanted};
use super::{Leader, NodeParts};
use crate::clocks::Opinion;
use crate::sim_hooks::covered;
use crate::wire::{CorrelationId, LeaderRequest, Message};
use crate::{NodeId, Op, Outcome, Time};

/// A request that waits for the clocks, from which its time has been taken.
pub struct TimedRequest {
    request: LeaderRequest,
    time: Time,
    first_round: u64,
    has_asked_again: bool,
}

impl TimedRequest {
    pub fn size(&self) -> usize {
        size_of::<TimedRequest>()
            + match &self.request {
                LeaderRequest::Perform { op: Op::Once { key, identity, event, .. }, .. } => {
                    key.len() + identity.len() + event.len()
                }
                _ => 0,
            }
    }
}

impl Leader {
    pub(super) fn ask_the_clocks(&mut self, caller: (NodeId, CorrelationId), request: LeaderRequest, time: Time) {
        let first_round = self.links.read_index.request();
        self.await_round(caller, Box::new(TimedRequest { request, time, first_round, has_asked_again: false }));
    }

    fn await_round(&mut self, (from, correlation_id): (NodeId, CorrelationId), timed: Box<TimedRequest>) {
        self.links.read_index.push(PendingRead { from, correlation_id, table: 0, wanted: Wanted::Clocks(timed) });
    }

    /// Takes the request up, unless its time is disputed. A majority has answered its round.
    pub(super) fn judge_time(
        &mut self,
        parts: NodeParts,
        caller: (NodeId, CorrelationId),
        mut timed: Box<TimedRequest>,
    ) {
        let (env, readings) = (&*parts.env, self.links.read_index.readings_since(timed.first_round));
        let (replicas, tolerance) = (env.replicas(self.group.shard).len(), env.config.tuning.clock_tolerance);
        match env.clocks.opinion(env.now, (timed.time, tolerance), readings, replicas) {
            Opinion::Accepted => self.handle_request(parts, caller.0, caller.1, timed.request),
            // A slower peer may yet outvote the one that differs.
            Opinion::Doubted if !std::mem::replace(&mut timed.has_asked_again, true) => self.await_round(caller, timed),
            // This is no refusal, because another leader may have admitted another copy.
            Opinion::Doubted | Opinion::Disputed => {
                covered("time of a request disputed");
                parts.env.outbox.send(caller.0, &Message::Outcome(caller.1, Outcome::MaybeMerged))
            }
        }
    }
}
