//! Hands each message that a node with a disk receives to its lattices, or to one of its groups.

use super::member::Gate;
use super::{StorageNode, low_space};
use crate::caller::{Caller, Responder};
use crate::clocks::Reading;
use crate::env::Env;
use crate::prefetch::{Group, in_groups};
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::Key;
use crate::wire::{
    CorrelationId, Forwarded, FromReplica, GroupMessage, Header, Message, PeerMessage, Pulled, Row, Scope, ToLeader,
    ToReplica,
};
use crate::{GroupId, Incarnation, NodeId, TableId};

impl StorageNode {
    /// Learns what a packet's header says, and returns whether to read the packet's messages.
    pub fn handle_header(&mut self, env: &mut Env, caller: &mut Caller, from: NodeId, header: &Header) -> bool {
        let peer = env.shard_and_index(from).filter(|place| place.0 == self.lifecycle.shard).map(|place| place.1);
        if self.lifecycle.check_for_rollback(env, &mut self.disk, header, peer.is_some()) {
            covered("a peer remembered a later position");
            env.notice(
                "another node knows more of this node than its data does; it will catch up, if its peers have theirs",
            );
            self.fall_silent(env, caller);
        }
        if peer.is_some() && self.is_barred_by_vote(header) {
            covered("incarnation kept out by a vote");
            return false;
        }
        if header.offer.is_some() {
            return peer.is_some();
        }
        if let Some(replica_index) = peer {
            self.lifecycle.learn(env, &mut self.disk, header);
            let incarnation = header.incarnations[replica_index];
            if incarnation != self.lifecycle.identity.incarnations[replica_index] || incarnation == Incarnation::NONE {
                return false;
            }
            self.lifecycle.cadences[replica_index].hear(env.now);
            if header.troubles.disk_is_late {
                self.lifecycle.note_late_disk(replica_index);
            }
            // A node sends packets to itself too.
            if replica_index != self.lifecycle.replica_index || planted(Bug::CallStartNotedLate) {
                // Its facts must not age while no majority that it is part of can acknowledge or show them.
                if !self.lifecycle.is_serving() {
                    env.clocks.sure.forget_peer(replica_index);
                }
                env.clocks.handle_reading(
                    env.now,
                    replica_index,
                    header.progress.boot_id,
                    Reading::of(incarnation, header.clock),
                );
                self.disk.sure_time = env.clocks.sure.passed();
            }
        }
        let terms = header.leaders.iter().flatten().map(|&(term, _)| term);
        self.lifecycle.handle_term(&mut self.disk, terms.max().unwrap_or_default());
        !self.disk.has_input_backpressure()
    }

    pub fn prefetch_workflows(&self, ids: impl Iterator<Item = crate::WorkflowId> + Clone) {
        self.members.iter().flat_map(|it| &it.leader).for_each(|leader| leader.prefetch_workflows(ids.clone()));
    }

    pub fn handle_message(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        node: NodeId,
        header: &Header,
        message: Message,
    ) {
        if self.recut.is_retired() && !planted(Bug::RetiredSourceServes) {
            return;
        }
        let sender = env.shard_and_index(node);
        let peer = sender.filter(|&(shard, replica_index)| {
            shard == self.lifecycle.shard && replica_index != self.lifecycle.replica_index
        });
        if let (Message::Peer(message), Some((_, replica_index))) = (&message, peer)
            && let PeerMessage::Heartbeat(heartbeat) = &**message
        {
            return self.handle_heartbeat(env, caller, replica_index, header, heartbeat);
        }
        if let Message::Ping = message {
            self.recut.note_ping(node);
        }
        if !self.lifecycle.is_trusted() {
            return;
        }
        match message {
            Message::Ping => env.outbox.send_durably(node, &Message::Pong),
            Message::ToReplica(correlation_id, _, request)
                if request.is_outdated(&self.lifecycle.identity.incarnations, self.lifecycle.era) =>
            {
                covered("forced write from an ended incarnation");
                env.outbox.send_durably(node, &Message::FromReplica(correlation_id, FromReplica::Outdated));
            }
            // Old facts and new ones together could be more than a key may hold.
            Message::ToReplica(..) | Message::Rows(_) if self.lifecycle.identity.is_unvetted => {}
            Message::ToReplica(..) | Message::Rows(_) if self.lifecycle.is_unconfirmed() && self.catch_up.is_none() => {
            }
            Message::ToReplica(correlation_id, key, request) => {
                self.prepare_to_serve(env, caller);
                let stored = self.disk.keys.lattice(key.table, key.key);
                self.serve(env, caller, (node, correlation_id), (key.table, &stored), request);
            }
            Message::Rows(batch) => {
                self.prepare_to_serve(env, caller);
                in_groups(Row::all_in(batch), |rows| self.serve_rows(env, caller, node, header, rows));
            }
            Message::List { nonce, table, from }
                if self.lifecycle.is_serving() && !self.lifecycle.identity.is_unvetted =>
            {
                let listing = self.replica.list(&self.disk, table, from, env.config.tuning.listed_bytes());
                listing.into_iter().for_each(|listing| env.outbox.send_durably(node, &Message::Listed(nonce, listing)));
            }
            Message::Forward(_, Forwarded::Quorum(_, request, _))
                if request.is_outdated(&self.lifecycle.identity.incarnations, self.lifecycle.era) => {}
            Message::Forward(correlation_id, Forwarded::Quorum(key, request, allowed)) => {
                caller.coordinate(env, node, correlation_id, key, request, allowed)
            }
            Message::Forward(correlation_id, Forwarded::Leader(request)) if self.follows(request.group) => {
                let group = GroupId { shard: self.lifecycle.shard, index: request.group };
                caller.forward(env, node, correlation_id, group, request.request)
            }
            Message::Forward(correlation_id, Forwarded::Read(read)) => {
                self.pass_read_on(env, caller, node, correlation_id, read)
            }
            Message::ToLeader(correlation_id, request)
            | Message::Forward(correlation_id, Forwarded::Leader(request)) => {
                self.handle_leader_request(env, caller, node, correlation_id, request)
            }
            Message::StillFrozen(group, key) => {
                _ = self.lead(env, caller, group, |leader, parts| leader.handle_still_frozen(parts, key))
            }
            Message::Idle(group, keys) => {
                _ = self.lead(env, caller, group, |leader, parts| leader.handle_idle(parts.env, keys))
            }
            Message::Expired(keys) if self.lifecycle.is_serving() => self.replica.let_go(env, &mut self.disk, keys),
            Message::Wake(workflows) => {
                for workflow in workflows {
                    self.lead_at(env, caller, workflow.partition, |leader, parts| leader.wake(parts.env, workflow));
                }
            }
            Message::Recovered(route, term) if let Some((shard, _)) = sender => {
                let group = GroupId { shard, index: route.from };
                self.lead(env, caller, route.to, |leader, parts| leader.handle_recovered(parts.env, group, term));
            }
            Message::Recut { aborted, offer } if let Some((_, replica_index)) = peer => {
                self.handle_recut(env, (replica_index, node), aborted, offer)
            }
            Message::Peer(message) => {
                if let Some((_, replica_index)) = peer {
                    self.handle_peer(env, caller, &Responder { node, replica_index, header }, *message);
                }
            }
            _ => {}
        }
    }

    pub(super) fn prepare_to_serve(&mut self, env: &mut Env, caller: &mut Caller) {
        self.replica.follow_incarnations(&self.lifecycle.identity.incarnations);
        self.replica.reservations.founding = self.lifecycle.identity.founding.nonce;
        self.replica.audit.follow(env, &mut self.disk, caller, self.lifecycle.identity.founding.nonce);
    }

    #[inline]
    fn serve(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        to: (NodeId, CorrelationId),
        key: (TableId, &Key),
        request: ToReplica,
    ) {
        if self.disk.is_low && low_space::adds_facts(&request) {
            return self.put_off_for_space(env, to);
        }
        self.replica.serve(env, &mut self.disk, self.catch_up.is_some(), to, key, request);
        self.replica.reservations.promote(env, caller);
    }

    /// Serves a group of a batch's rows. One that would wait for the disk comes back later, as a message of its own.
    fn serve_rows(&mut self, env: &mut Env, caller: &mut Caller, from: NodeId, header: &Header, rows: &[Row]) {
        let mut stored = Group::new();
        rows.iter().for_each(|row| stored.push(self.disk.keys.lattice(row.key.table, row.key.key)));
        let cold = self.load_rows(rows, &stored);
        let mut cold = cold.chunk_by(|a, b| a.0 == b.0).peekable();
        for (at, row) in rows.iter().enumerate() {
            if let Some(keys) = cold.next_if(|keys| keys[0].0 == at) {
                self.defer(env, from, header, &row.message(), keys);
                continue;
            }
            self.serve(env, caller, (from, row.id), (row.key.table, &stored[at]), row.request());
        }
    }

    pub(super) fn handle_leader_request(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        node: NodeId,
        correlation_id: CorrelationId,
        ToLeader { group, request }: ToLeader,
    ) {
        if !self.leads(group) {
            env.outbox.send(node, &Message::NotLeader(correlation_id));
        } else if let Ok(request) = postcard::from_bytes(request) {
            if low_space::adds_data(&request) && self.lifecycle.most_are_low_on_space(&self.disk) {
                return self.put_off_for_space(env, (node, correlation_id));
            }
            self.lead(env, caller, group, |leader, parts| leader.handle_request(parts, node, correlation_id, request));
            // The outcome waits for a commit. A caller that heard nothing until then would take this node for dead, and
            // keep all but a few of its requests back.
            if self.members[usize::from(group)].group.is_slow_to_commit() && !self.disk.is_stalled(env.now) {
                env.outbox.send(node, &Message::Hello);
            }
        }
    }

    /// Whether this node knows of another that leads the group.
    pub(super) fn follows(&self, group: u8) -> bool {
        let leader = self.members.get(usize::from(group)).and_then(|member| member.group.leader());
        leader.is_some_and(|(_, replica_index)| usize::from(replica_index) != self.lifecycle.replica_index)
    }

    fn handle_group_message(&mut self, env: &mut Env, from: &Responder, index: u8, message: GroupMessage) {
        let Some(member) = self.members.get(usize::from(index)).filter(|it| it.gate != Gate::Stopped) else { return };
        if !member.is_running(&self.lifecycle) {
            // Every peer has begun a new incarnation since this group was delegated, so it speaks for the new group.
            self.join_delegated_group(env, index);
        }
        self.members[usize::from(index)].handle_message(env, &mut self.disk, &self.lifecycle, from, message);
    }

    fn handle_peer(&mut self, env: &mut Env, caller: &mut Caller, from: &Responder, message: PeerMessage) {
        let StorageNode { disk, lifecycle, replica, catch_up, .. } = self;
        let their_incarnation = from.header.incarnations[from.replica_index];
        match message {
            PeerMessage::Pull { .. }
            | PeerMessage::Compared { .. }
            | PeerMessage::Group(_, GroupMessage::Fetch { .. })
                if env.outbox.is_copying_to(from.node) => {}
            PeerMessage::Pull { .. } if !lifecycle.may_be_pulled_by(their_incarnation) => {}
            PeerMessage::Group(index, _) if lifecycle.least_log_end(index).is_none() => {}
            // This answers an earlier incarnation, whose facts may not be spread before they are vetted.
            PeerMessage::Compared { .. } if catch_up.is_some() => {}
            PeerMessage::Pull { number, first, scope: Scope::Rest, .. }
                if lifecycle.is_skimming(their_incarnation, disk.keys.buckets()) =>
            {
                let pulled = Pulled { end: first, ..Pulled::default() };
                env.outbox.send_durably(from.node, &Message::from(PeerMessage::Pulled { number, pulled }));
            }
            PeerMessage::Pull { incarnation, number, first, digests, scope } if incarnation == their_incarnation => {
                lifecycle.note_puller(from.replica_index, from.header.progress.boot_id);
                let pulled = replica.pull(env, disk, lifecycle, first, &digests, scope);
                env.outbox.send_durably(from.node, &Message::from(PeerMessage::Pulled { number, pulled }));
            }
            PeerMessage::Pulled { number, pulled }
                if let Some(it) = catch_up.as_mut().filter(|it| it.awaits(lifecycle, number)) =>
            {
                it.handle_pulled(env, disk, lifecycle, replica, &pulled);
                self.finish_catching_up(env);
            }
            PeerMessage::Pulled { number, pulled } => replica.take_confirming(env, disk, lifecycle, number, &pulled),
            PeerMessage::Hand { receiver, number, entries, is_last } if receiver == lifecycle.own() => {
                replica.take_handed(disk, &entries);
                if is_last {
                    lifecycle.note_stand_in(disk, their_incarnation);
                }
                env.outbox.send_durably(from.node, &Message::from(PeerMessage::Handed { number }));
            }
            PeerMessage::Handed { number }
                if let Some(it) = catch_up.as_mut().filter(|it| it.awaits(lifecycle, number)) =>
            {
                it.handle_handed(env, disk, lifecycle);
                self.finish_catching_up(env);
            }
            PeerMessage::Offer { number, digests } => replica.handle_offer(env, from.node, number, &digests),
            PeerMessage::Differ { number, buckets } => {
                replica.repair.handle_differences(env, from.replica_index, number, &buckets)
            }
            PeerMessage::Compare { number, buckets } => replica.handle_compare(env, disk, from.node, number, &buckets),
            PeerMessage::Compared { number, fingerprints } => {
                replica.handle_fingerprints(env, disk, from, number, &fingerprints)
            }
            PeerMessage::Repair { number, entries } => replica.handle_repair(env, disk, from.node, number, &entries),
            PeerMessage::Second { supporters, keys } if lifecycle.is_serving() => {
                replica.second(env, disk, supporters, keys)
            }
            PeerMessage::Repaired { number } => replica.repair.handle_receipt(env, from.replica_index, number),
            PeerMessage::Group(group, GroupMessage::Read { term, caller: reader, correlation_id, request }) => {
                let read = ToLeader { group, request };
                self.handle_passed_read(env, caller, (their_incarnation, term), (reader, correlation_id), read)
            }
            PeerMessage::Group(_, GroupMessage::JointRead { caller: reader, correlation_id, read, testimony }) => {
                self.handle_joint_read(env, caller, (their_incarnation, testimony), (reader, correlation_id), read)
            }
            PeerMessage::Group(index, message) => self.handle_group_message(env, from, index, message),
            _ => {}
        }
    }
}
