//! The caller's side of a joint read, whose rule is in [`crate::storage_node`].
//!
//! It is only an attempt, and is sent once. Whatever would have it sent again ends it with `Unavailable`, and its owner then makes the
//! two reads in turn. So every hard case keeps its one implementation, and the lattice's read still needs no leader.

use super::debts::{Account, class_of};
use super::peers::Need;
use super::sending::Sending;
use super::work::{Exchange, SubRequest, account};
use super::{Answer, Caller, Owner, Peers, RpcId, SubRequestStatus, Work};
use crate::env::Env;
use crate::wire::{CorrelationId, Forwarded, JointRead, Message};
use crate::{Bytes, GroupId, NodeId, RequestId, TableId};

pub struct JointExchange {
    pub group: GroupId,
    lattice: TableId,
    table: TableId,
    key: Bytes,
    follower: NodeId,
    leader: NodeId,
    is_declined: bool,
}

impl JointExchange {
    pub fn send(&self, env: &mut Env, correlation_id: CorrelationId) {
        let read = JointRead { group: self.group.index, lattice: self.lattice, table: self.table, key: &self.key };
        env.outbox.send(self.follower, &Message::Forward(correlation_id, Forwarded::JointRead(read)));
    }

    pub fn depends_on(&self, node: NodeId) -> bool {
        self.follower == node || self.leader == node
    }

    /// Only an outcome shows the leader's window that its receiver answers, so anything else ends the read as a timeout does.
    pub fn handle_answer(&mut self, answer: Answer) -> SubRequestStatus {
        if let Answer::Outcome(outcome) = answer {
            return SubRequestStatus::Done(outcome);
        }
        self.is_declined = true;
        SubRequestStatus::Woken
    }

    /// Has later reads go around the follower, unless there is other news that explains why this one has had no answer.
    pub fn give_up(&self, env: &Env, peers: &mut Peers) {
        if !self.is_declined && peers.leader(self.group) == Some(self.leader) {
            peers.lagged(env, self.follower);
        }
    }
}

impl Caller {
    /// Begins a request's joint read of `lattice` and then of `table`. Gives the account of the first read too. Gives `None`,
    /// and does nothing, if no follower can pass it on, or if either read would have to queue.
    pub fn begin_joint_read(
        &mut self,
        env: &mut Env,
        request: RequestId,
        [lattice, table]: [TableId; 2],
        key: &Bytes,
    ) -> Option<(RpcId, Account)> {
        let group = env.group_of(table, key);
        let (shard, leader) = (group.shard, self.peers.leader(group).filter(|_| self.peers.relay(group).is_none())?);
        let follower =
            self.peers.nearest_healthy(env, shard, Some(leader)).filter(|_| env.replicas(shard).len() == 3)?;
        let sides =
            [Need::Majority, Need::Leader(group.index)].map(|it| ((shard, it), account(env, shard.tier, it, key)));
        for (target, account) in sides {
            if self.debts.of(account).owed > 0
                || self.must_await_heir(env, target)
                || !self.windows.of(target).admits(class_of(1, 0))
                || self.window_to_pass(env, target, request).is_some()
            {
                return None;
            }
        }
        // It takes its credit from the leader's window, but is as much a part of what is usually asked of the replicas.
        let [(of_replicas, first_account), (target, account)] = sides;
        self.count_demand(env, of_replicas, request);
        env.counts.joint_reads += 1;
        let exchange = Exchange::Joint(JointExchange {
            group,
            lattice,
            table,
            key: key.clone(),
            follower,
            leader,
            is_declined: false,
        });
        let work = Work::new([SubRequest { exchange, target, account, cost: 1, sending: Sending::NEW }]);
        Some((self.begin(env, Owner::Request(request), work), first_account))
    }

    /// Whether this is a joint read that is in flight.
    pub fn is_joint_read(&mut self, id: CorrelationId) -> bool {
        self.rpcs.sub_request(id).is_some_and(|it| matches!(it.exchange, Exchange::Joint(_)))
    }
}
