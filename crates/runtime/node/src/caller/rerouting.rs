//! Sends what was meant for a retired shard to its heirs.
//!
//! Every request is safe to repeat, and an heir knows all that its sources had done. So a sub-request only changes its
//! receiver. A quorum begins a new round, since the votes of two shards must never add up.

use super::leader_exchange::LeaderExchange;
use super::sending::Sending;
use super::work::{Exchange, SubRequest};
use super::{Caller, Owner, RpcId, Work};
use crate::bytes::decode;
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::{CorrelationId, LeaderRequest};
use crate::{Op, Outcome};

impl Caller {
    /// Follows the layout that the node has just been given.
    pub fn follow_layout(&mut self, env: &mut Env) {
        self.peers.follow_layout(env);
        self.windows.follow_layout(env);
        self.switches.follow_layout(env);
        self.hand_over_all(env);
        for id in self.rpcs.select(|it| it.is_stranded(env)) {
            self.reroute(env, id);
        }
    }

    fn reroute(&mut self, env: &mut Env, id: CorrelationId) {
        // The RPC may have ended with an earlier one of its sub-requests.
        if !self.rpcs.sub_request(id).is_some_and(|it| it.is_stranded(env)) {
            return;
        }
        covered("request rerouted to an heir");
        let rpc = self.rpcs.get(id.rpc).expect("it is in flight");
        let sub_request = &mut rpc.work.sub_requests[id.sub_request as usize];
        self.windows.of(sub_request.target).give_back(std::mem::take(&mut sub_request.sending.credits));
        let Some(further) = sub_request.reroute(env, id) else {
            return self.end_early(env, id.rpc, Outcome::Unavailable);
        };
        let first = rpc.work.sub_requests.len() as u32;
        rpc.unfinished += further.len();
        rpc.work.sub_requests.extend(further);
        for sub_request in [id.sub_request].into_iter().chain(first..rpc.work.sub_requests.len() as u32) {
            self.offer(env, CorrelationId::new(id.rpc, sub_request));
        }
    }

    /// Forgets all that this node was doing as a replica. Its heirs do that again.
    pub fn cancel_for_replica(&mut self, env: &mut Env) {
        let is_of_replica =
            |owner| !matches!(owner, Owner::Request(_) | Owner::Reopening | Owner::Operator | Owner::Export);
        let rpcs = self.rpcs.iter().filter(|(_, rpc)| rpc.owner.is_some_and(is_of_replica));
        Vec::<RpcId>::from_iter(rpcs.map(|(id, _)| id)).into_iter().for_each(|rpc| self.cancel(env, rpc));
        self.done.retain(|&(_, owner, _)| !is_of_replica(owner));
    }
}

impl Work {
    /// Reroutes a gateway's work that has yet to begin.
    pub fn follow_layout(&mut self, env: &mut Env) {
        for index in 0..self.sub_requests.len() {
            if self.sub_requests[index].is_stranded(env) {
                let further = self.sub_requests[index].reroute(env, CorrelationId::new(0, 0));
                self.sub_requests.extend(further.expect("all that a gateway asks names its keys"));
            }
        }
    }
}

impl SubRequest {
    fn is_stranded(&self, env: &Env) -> bool {
        env.config.layout.is_retired(self.target.0) && !matches!(self.exchange, Exchange::Done(_))
    }

    /// Turns to the present owner of the keys, and returns the further sub-requests that are needed if there are several.
    /// Returns `None` if the request was about the retired group itself, or is only an attempt.
    fn reroute(&mut self, env: &mut Env, id: CorrelationId) -> Option<Vec<SubRequest>> {
        // What has been sent may have been stored, so its request can never be refused.
        let sending = Sending { sent_at: self.sending.sent_at, ..Sending::NEW };
        let mut further = Vec::new();
        match &mut self.exchange {
            Exchange::Quorum(quorum) => {
                if env.config.layout.has_reordered() {
                    quorum.forget_who_was_asked();
                }
                quorum.turn_to_heir(env, sending.sent_at.map(|_| id));
                self.target.0 = quorum.shard();
            }
            Exchange::Joint(_) => return None,
            Exchange::Watch(watch) => self.target.0 = watch.shard(env),
            Exchange::Leader(exchange) => {
                further.extend(route_again(env, exchange)?.sub_requests);
                *self = further.remove(0);
            }
            Exchange::Done(_) => unreachable!("what is done is not stranded"),
        }
        further.iter_mut().chain([self]).for_each(|it| it.sending = sending);
        Some(further)
    }
}

fn route_again(env: &Env, exchange: &LeaderExchange) -> Option<Work> {
    let (layout, request) = (&env.config.layout, decode::<LeaderRequest>(exchange.request()));
    let of_key = |key: &[u8]| layout.group_in(exchange.group().shard.tier, key);
    let group = match request {
        LeaderRequest::Perform { op: Op::Once { ref key, .. }, .. } | LeaderRequest::Inquire { ref key, .. } => {
            of_key(key)
        }
        LeaderRequest::Perform { step, op, origin, .. } => return Some(Work::of(env, step, op, origin)),
        LeaderRequest::Settle { operation_id, table, keys, commit } => {
            return Some(Work::settle(env, operation_id, table, keys, commit));
        }
        LeaderRequest::UndoInDoubt { operation_id, table, keys } => {
            return Some(Work::undo_in_doubt(env, operation_id, table, keys));
        }
        LeaderRequest::ConfirmIncrement { ref increment, .. } => of_key(&increment.key),
        LeaderRequest::JudgeMerge { ref key, .. } | LeaderRequest::AuditKey { ref key, .. } => of_key(key),
        LeaderRequest::ListRequests { ref key, .. } | LeaderRequest::AuditErasure { ref key, .. } => of_key(key),
        LeaderRequest::Confirm(ref take) => of_key(&take.key),
        LeaderRequest::Reconcile { ref correction, .. } => correction.group(env)?,
        LeaderRequest::AuditLock { home, .. } => layout.group_at(exchange.group().shard.tier, home),
        LeaderRequest::Watermark { of, .. } => of.group(layout),
        LeaderRequest::ListHolds { .. } | LeaderRequest::ListValues { .. } | LeaderRequest::ListVerdicts { .. } => {
            return None;
        }
    };
    Some(Work::for_leaders(env, [(group, request)]))
}
