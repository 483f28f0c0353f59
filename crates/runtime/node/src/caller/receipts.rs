//! Receipts, which tell a receiver that is short of room from one that cannot be reached.
//!
//! An answer with much data may be dropped or delayed wherever room is short: at its sender, on its way, or here. So a
//! short receipt goes ahead of it. Unlike the answer to a ping, that shows that the receiver has done what was asked.
//!
//! Where room is short, some long packets still get through. A path that lets none through for long is broken, and the
//! receipts that come over it count for nothing.

use std::collections::BTreeMap;

use super::peers::Need;
use super::work::Exchange;
use super::{Caller, Responder};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::CorrelationId;
use crate::{BULK_BYTES, Micros, NodeId, SECOND, Shard, Time};

/// How long a node's receipts count while no long packet of its arrives. A pause as long in them starts that time anew.
const BROKEN_AFTER: Micros = 30 * SECOND;

/// For each node, the times of the first and the last of its receipts that no long packet has followed.
#[derive(Default)]
pub struct Receipts(BTreeMap<NodeId, (Time, Time)>);

impl Receipts {
    pub fn count_packet(&mut self, from: NodeId, length: usize) {
        if length > BULK_BYTES {
            self.0.remove(&from);
        }
    }

    /// Notes a receipt, and says whether it counts.
    fn note(&mut self, now: Time, from: NodeId) -> bool {
        let (first, last) = self.0.entry(from).or_insert((now, now));
        if now >= std::mem::replace(last, now) + BROKEN_AFTER {
            *first = now;
        }
        now < *first + BROKEN_AFTER
    }
}

impl Caller {
    /// Once the answers that have been made would be enough for a sub-request, its sends so far were not in vain.
    pub fn handle_receipt(&mut self, env: &Env, from: &Responder, id: CorrelationId) {
        if !self.receipts.note(env.now, from.node) {
            return;
        }
        let shard = env.shard_and_index(from.node).map(|(shard, _)| shard);
        let Some(sub_request) = self.rpcs.sub_request(id).filter(|it| Some(it.target.0) == shard) else { return };
        let sending = &mut sub_request.sending;
        let is_enough = match &sub_request.exchange {
            Exchange::Quorum(quorum) if quorum.is_current(id, from) => {
                sending.receipts |= 1 << from.replica_index;
                quorum.has_majority_with(env, sending.receipts)
            }
            Exchange::Leader(_) | Exchange::Joint(_) => true,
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
