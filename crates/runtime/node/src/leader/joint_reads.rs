//! The leader's half of a joint read, whose rule is in [`crate::storage_node`].

use super::read_index::{PendingRead, Wanted};
use super::{Context, Leader, NodeParts, counters};
use crate::sim_hooks::{Bug, planted};
use crate::wire::{CorrelationId, JointRead, Message};
use crate::{Bytes, Facts, NodeId, TableId, TableKind};

impl Leader {
    /// Answers a joint read whose lattice has shown these facts. That waits for a round, unless a majority `is_confirmed` to
    /// have been in this leader's term since it had them.
    pub fn handle_joint_read(
        &mut self,
        parts: NodeParts,
        (from, correlation_id): (NodeId, CorrelationId),
        JointRead { lattice, table, key, .. }: JointRead,
        facts: Facts,
        is_confirmed: bool,
    ) {
        let cx = &mut parts.with(&mut self.links);
        let fits = cx.env.table(table).is_some_and(|it| matches!(it.kind, TableKind::Bounded | TableKind::Ordered));
        if !fits || cx.env.group_of(table, key) != self.group {
            cx.env.outbox.send(from, &Message::NotLeader(correlation_id));
        } else if is_confirmed {
            cx.answer_joint_read((from, correlation_id), [lattice, table], &key.into(), facts);
        } else {
            let wanted = Wanted::KeyAfter(key.into(), lattice, facts);
            cx.read_index.push(PendingRead { from, correlation_id, table, wanted });
        }
    }
}

impl Context<'_> {
    /// Makes the second read, and sends both outcomes once the facts are durable.
    pub(super) fn answer_joint_read(
        &mut self,
        (to, correlation_id): (NodeId, CorrelationId),
        [lattice, table]: [TableId; 2],
        key: &Bytes,
        facts: Facts,
    ) {
        let answer =
            Message::Outcome(correlation_id, JointRead::outcome(facts, &counters::leader_read(self, table, key)));
        let is_durable = self.disk.is_durable(self.env.now, &self.disk.keys.lattice(lattice, key));
        match is_durable || planted(Bug::JointReadShowsUnsynced) {
            true => self.env.outbox.send(to, &answer),
            false => self.env.outbox.send_durably(to, &answer),
        }
    }
}
