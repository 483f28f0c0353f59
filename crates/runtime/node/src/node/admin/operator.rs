//! What a node tells operators: its status, its workflows, and what became of their decisions.

use crate::bytes::decode_if_any;
use crate::flow_control::Holder;
use crate::node::Node;
use crate::storage_node::StorageNode;
use crate::stored::{Name, Pairing};
use crate::{Decision, Input, Partition, ResolveRefusal, Shard, Status, Time, WorkflowPage};

impl Node {
    /// Up to `limit` workflows of the groups that this node leads, from 0 or from the `next` of the page before. `None`
    /// unless it leads one.
    pub fn workflows(&mut self, now: Time, from: u64, limit: usize) -> Option<WorkflowPage> {
        self.set_time(now);
        self.storage_node.as_mut()?.workflows(&mut self.env, &mut self.caller, from, limit)
    }

    /// Handles an operator's command about a number that is listed with this partition. A merge can leave a shard with equal
    /// numbers, and a command with no partition then means none of them.
    pub fn handle_in(&mut self, now: Time, partition: Option<Partition>, command: Input) {
        self.env.meant_partition = partition;
        self.handle(now, command);
        self.env.meant_partition = None;
    }

    /// Whether a group that this node leads has carried out this very decision, and committed that.
    pub fn confirms(&self, workflow: u64, partition: Option<Partition>, decision: &Decision) -> bool {
        self.storage_node.as_ref().is_some_and(|node| node.confirms(workflow, partition, decision))
    }

    /// Why the [`Input::Resolve`] that was just handled for this workflow was refused, if it was.
    pub fn last_refusal(&self, workflow: u64) -> Option<ResolveRefusal> {
        self.storage_node.as_ref()?.last_refusal(workflow)
    }

    /// Whether the node is ready, as [`Status::ready`] defines it. This is cheap enough for anyone to ask.
    pub fn is_ready(&self, now: Time) -> bool {
        !self.disk_failed
            && !self.is_draining
            && self.storage_node.as_ref().is_none_or(|storage_node| storage_node.is_ready())
            && self
                .gateway
                .as_ref()
                .is_none_or(|gateway| gateway.ready() && !self.isolation.is_cut_off(self.time_at(now)))
    }

    /// How many of a gateway's requests wait for credits at the shards that most of them need.
    pub fn backlog(&self) -> usize {
        self.caller.backlog(self.env.now)
    }

    /// Makes a replica find out anew which nodes it can reach. [`Status::unheard`] has those that have not answered yet.
    pub fn call_the_roll(&mut self, now: Time) {
        self.set_time(now);
        self.storage_node.iter_mut().for_each(|storage_node| storage_node.call_the_roll(&self.env));
    }

    /// Ends the reports of [`Status::served_after_rollback`] and [`Status::old_recovery`]. Returns false if the replica must catch up first.
    pub fn acknowledge_rollback(&mut self) -> bool {
        self.storage_node.as_mut().is_none_or(|storage_node| storage_node.acknowledge_rollback(&self.env))
    }

    pub fn latencies(&self, program: &crate::Program) -> crate::Latencies {
        self.env.timings.named(program)
    }

    /// Whether each of this node's groups has recorded the pairing, which overrules what its host remembers.
    fn has_recorded(&self, pairing: &Pairing) -> bool {
        let Some(StorageNode { disk, members, .. }) = self.storage_node.as_deref() else { return false };
        members.iter().all(|member| {
            let stored = disk.cache.get_uncached(&Name::Pairings(member.group.partitions.start).key(disk, 0));
            decode_if_any::<Vec<Pairing>>(&stored).is_some_and(|known| known.contains(pairing))
        })
    }

    /// Describes the node for operators and metrics. This takes some hundred microseconds.
    pub fn status(&self, now: Time) -> Status {
        let mut status =
            Status { counters: self.env.counts.named(), quiescent: self.caller.rpcs() == 0, ..Status::default() };
        status.counters.push(("messages_sent".into(), self.env.outbox.messages_sent));
        status.gauges.push(("rpcs_in_flight".into(), self.caller.rpcs() as u64));
        status.gauges.push(("flow_bytes".into(), self.env.memory.total() as u64));
        status.gauges.push(("buffered_bytes".into(), self.env.memory.held(Holder::Reads) as u64));
        status.gauges.push(("lags".into(), self.env.verdict.is_spared.into()));
        status.gauges.push(("credits_granted".into(), self.env.grant.credits.into()));
        status.remembers = self.rollback_detector.remembered().collect();
        status.counters.push(("statuses".into(), self.statuses.replace(self.statuses.get() + 1)));
        status.ready = self.is_ready(now);
        let now = self.time_at(now);
        let is_out_of_reach = |&shard: &Shard| self.caller.peers.is_out_of_reach(&self.env, now, shard);
        status.unreachable_shards = self.env.config.layout.shards().filter(is_out_of_reach).count() as u64;
        self.storage_node.iter().for_each(|storage_node| storage_node.describe(now, &self.env, &mut status));
        if let Some(gateway) = &self.gateway {
            status.gauges.push(("requests_in_flight".into(), gateway.requests() as u64));
            status.serves = Some(gateway.version);
            status.unusable_key_sets = gateway.unusable_key_sets;
            status.shared_secrets = gateway.shared_secrets.clone();
            status.quiescent &= gateway.requests() == 0;
        }
        // A held shard may have forgotten its record, and have taken a new one from a leader whose disk knew no better.
        let is_overruled = |pairing| self.env.held.is_none() && self.has_recorded(pairing);
        let unpaired = self.env.credentials.unvouched().filter(|(_, pairing)| !is_overruled(pairing));
        status.unpaired_secrets.extend(unpaired.map(|(setting, _)| setting.into()));
        status.unpaired_secrets.sort();
        status.unpaired_secrets.dedup();
        if self.env.may_have_lost_pairings() {
            let unrecorded = self.env.credentials.first_pairings(&[]).filter(|it| !self.has_recorded(it.1));
            status.unrecorded_secrets = unrecorded.map(|(setting, _)| setting.into()).collect();
        }
        status.bare_secrets = self.env.credentials.bare_pairings();
        status.disk_failed = self.disk_failed;
        status.draining = self.is_draining;
        status
    }
}
