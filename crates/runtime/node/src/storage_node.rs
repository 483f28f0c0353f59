//! A node with a disk: one replica of a shard's lattices and, if the role needs one, a member of its Raft group.

use crate::bytes::decode_all;
use crate::caller::{Caller, Owner, Responder, Work};
use crate::clocks::Reading;
use crate::consensus::{Group, Saved};
use crate::crdt::{CatchUp, Replica};
use crate::env::Env;
use crate::incarnation::{GroupProgress, Lifecycle};
use crate::leader::{Leader, NodeParts, keys_read_by};
use crate::sim_hooks::covered;
use crate::storage::key::Space;
use crate::storage::{Disk, GroupRecord, Identity, Meta, Record, Stage};
use crate::wire::{Header, Message, PeerMessage};
use crate::{Bytes, Incarnation, NodeId, Outcome, Program, Recovered, RuleFn, Status, TableId, Term, Time};

pub struct StorageNode {
    program: &'static Program,
    pub disk: Disk,
    lifecycle: Lifecycle,
    replica: Replica,
    catch_up: Option<CatchUp>,
    pub group: Option<Group>,
    leader: Option<Leader>,
}

impl StorageNode {
    pub fn recover(
        env: &mut Env,
        program: &'static Program,
        rules: &'static [(TableId, RuleFn)],
        found: Recovered,
    ) -> StorageNode {
        let mut disk = Disk::new(env, found.store, found.checkpoint);
        let mut identity: Identity = disk.meta(Meta::Identity).unwrap_or_default();
        let mut replica = Replica::recover(env, &disk, rules);
        let mut saved = Saved::recover(&mut disk);
        for batch in found.batches {
            for record in decode_all(&batch) {
                match record {
                    Record::Nothing => {}
                    Record::Identity(logged) => {
                        assert!(
                            logged.incarnations.iter().zip(identity.incarnations).all(|(&now, before)| now >= before),
                            "incarnations only rise"
                        );
                        identity = logged
                    }
                    Record::Lattice { key, phase, facts, payload } => {
                        replica.replay(&mut disk, key, phase, facts, payload)
                    }
                    Record::Group(record) => saved.replay(&mut disk, record),
                }
            }
            disk.replayed(&batch);
        }
        let lifecycle = Lifecycle::recover(env, &disk, identity, found.anchor);
        let catch_up = (identity.stage != Stage::CaughtUp).then(CatchUp::default);
        let mut storage_node = StorageNode { program, disk, lifecycle, replica, catch_up, group: None, leader: None };
        if !storage_node.is_waiting() {
            // The data may be ahead of the anchor. Nothing is acknowledged until a new batch has moved the anchor up.
            // That batch also saves the clock's lead, which may have grown, so that no later start takes it back.
            storage_node.lifecycle.save(&mut storage_node.disk);
        } else if storage_node.lifecycle.is_blank() {
            env.notice("the data is blank; it waits for its peers, or for `becalm init` if they are blank too");
        } else {
            covered("started with a bad disk");
            env.notice(
                "the data is not known to be all that this node had; it will catch up, if its peers have theirs",
            );
        }
        storage_node.start_group(env, saved);
        storage_node
    }

    fn is_coordinated(&self, env: &Env) -> bool {
        env.schema.roles[self.lifecycle.shard.role as usize].coordinated
    }

    /// Builds this replica's Raft member, if it has one. A replica that waits does not run it, but may be asked to
    /// found the shard from it.
    fn start_group(&mut self, env: &Env, saved: Saved) {
        let is_member = self.is_coordinated(env) && self.lifecycle.own() != Incarnation::NONE;
        self.group = is_member.then(|| Group::start(env, &self.lifecycle, saved));
    }

    fn begin_new_incarnation(&mut self, env: &mut Env) {
        self.lifecycle.begin(env, &mut self.disk);
        self.disk.log(&Record::Group(GroupRecord::Reset));
        self.catch_up = Some(CatchUp::default());
        self.start_group(env, Saved::default());
    }

    pub fn found(&mut self, env: &mut Env, caller: &mut Caller, after_term: Term) {
        if !self.lifecycle.needs_founding(env.now, self.group_progress()) {
            return;
        }
        covered("shard founded");
        env.notice("founds its shard, from its own data alone");
        self.lifecycle.handle_term(&mut self.disk, after_term);
        self.lifecycle.found(env, &mut self.disk);
        self.catch_up = None;
        if self.is_coordinated(env) {
            let mut group = Group::found(env, &mut self.disk, &self.lifecycle, self.group.take());
            group.pump(env, &mut self.disk, &self.lifecycle);
            group.campaign();
            self.group = Some(group);
        }
        self.follow_leadership(env, caller);
    }

    fn group_progress(&self) -> GroupProgress {
        let group = self.group.as_ref();
        GroupProgress {
            is_member: group.is_none_or(Group::is_member),
            log_end: group.map_or(Default::default(), Group::log_end),
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.lifecycle.is_waiting()
    }

    pub fn may_send(&self) -> bool {
        self.lifecycle.may_send(&self.disk)
    }

    pub fn wake_from_absence(&mut self, env: &mut Env) {
        self.lifecycle.renew_boot_id(env, &self.disk);
    }

    pub fn header(&self, env: &Env) -> Header {
        Header {
            incarnations: self.lifecycle.identity.incarnations,
            serving: self.lifecycle.is_serving(),
            overloaded: self.disk.is_overloaded()
                || self.lifecycle.most_are_low_on_space(&self.disk)
                || self.replica.evaluator.is_overloaded()
                || self.leader.as_ref().is_some_and(Leader::is_overloaded),
            workflow_backpressure: self.leader.as_ref().is_some_and(|leader| leader.has_workflow_backpressure(env)),
            leader: self.group.as_ref().filter(|_| !self.is_waiting()).and_then(Group::leader),
            offer: self.lifecycle.offer(),
            progress: self.lifecycle.progress(&self.disk),
            clock: env.clocks.own(env.now),
            last_seen: Default::default(),
        }
    }

    /// Learns what a packet's header says, and returns whether to read the packet's messages.
    pub fn handle_header(&mut self, env: &mut Env, caller: &mut Caller, from: NodeId, header: &Header) -> bool {
        let peer = env.shard_and_index(from).filter(|place| place.0 == self.lifecycle.shard).map(|place| place.1);
        if self.lifecycle.check_for_rollback(env, &mut self.disk, header, peer.is_some()) {
            covered("a peer remembered a later position");
            env.notice(
                "another node knows more of this node than its data does; it will catch up, if its peers have theirs",
            );
            env.outbox.clear();
            self.follow_leadership(env, caller);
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
            // A node sends packets to itself too.
            if replica_index != self.lifecycle.replica_index {
                env.clocks.handle_reading(
                    env.now,
                    replica_index,
                    header.progress.boot_id,
                    Reading { incarnation, time: header.clock },
                );
            }
        }
        self.lifecycle.handle_term(&mut self.disk, header.leader.map_or(Term(0), |(term, _)| term));
        !self.disk.has_input_backpressure()
    }

    /// Readies the cache for messages that are about to be handled.
    pub fn expect(&self, messages: &[Message]) {
        self.disk.cache.warm(messages.iter().filter_map(|message| match message {
            Message::ToReplica(_, key, _) => Some(self.disk.keys.hash(key.key)),
            _ => None,
        }));
    }

    /// The keys that this message would have to wait for the disk to read, if any.
    pub fn slow_keys(&self, message: &Message) -> Option<Vec<Bytes>> {
        let keys = match message {
            _ if !self.disk.cache.store().is_slow() => return None,
            Message::ToReplica(_, key, _) => vec![self.disk.keys.key(Space::Lattice, key.table, key.key)],
            Message::ToLeader { request, .. } if self.leader.is_some() => {
                keys_read_by(&self.disk, &postcard::from_bytes(request).ok()?)
            }
            _ => return None,
        };
        let lacking: Vec<Bytes> =
            keys.iter().filter(|key| !self.disk.cache.has(key)).map(|key| key[..].into()).collect();
        (!lacking.is_empty()).then_some(lacking)
    }

    pub fn handle_message(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        node: NodeId,
        header: &Header,
        message: Message,
    ) {
        let sender = env.shard_and_index(node);
        let peer = sender.filter(|&(shard, replica_index)| {
            shard == self.lifecycle.shard && replica_index != self.lifecycle.replica_index
        });
        if let (Message::Peer(PeerMessage::Heartbeat(heartbeat)), Some((_, replica_index))) = (&message, peer) {
            self.lifecycle.handle_heartbeat(env, &mut self.disk, replica_index, header, *heartbeat);
            if self.lifecycle.is_admitted(env.now, replica_index, header) {
                return self.begin_new_incarnation(env);
            }
        }
        if !self.lifecycle.is_trusted() {
            return;
        }
        let parts = NodeParts { env, disk: &mut self.disk, caller };
        match (message, &mut self.leader) {
            (Message::Ping, _) => env.outbox.send_durably(node, &Message::Pong),
            (Message::ToReplica(correlation_id, key, request), _) => {
                self.replica.serve(env, &mut self.disk, self.catch_up.as_ref(), (node, correlation_id), key, request);
            }
            (Message::Coordinate(correlation_id, key, request), _) => {
                caller.coordinate(env, node, correlation_id, key, request)
            }
            (Message::ToLeader { correlation_id, request, .. }, Some(leader)) => {
                if let Ok(request) = postcard::from_bytes(request) {
                    leader.handle_request(parts, node, correlation_id, request);
                }
            }
            (Message::ToLeader { correlation_id, request, forward }, None) => {
                env.outbox.send(node, &Message::NotLeader(correlation_id));
                if forward
                    && self.group.as_ref().is_some_and(|group| group.leader().is_some())
                    && let Ok(request) = postcard::from_bytes(request)
                {
                    covered("follower forwarded a request");
                    caller.begin(
                        env,
                        Owner::Coordinator(node, correlation_id),
                        Work::for_leaders([(self.lifecycle.shard, request)]),
                    );
                }
            }
            (Message::GetWatermark, Some(leader)) => leader.handle_get_watermark(node),
            (Message::Watermark(watermark), Some(leader)) => {
                if let Some((shard, _)) = sender {
                    leader.handle_watermark(parts, shard, watermark);
                }
            }
            (Message::Peer(message), _) => {
                if let Some((_, replica_index)) = peer {
                    self.handle_peer(env, &Responder { node, replica_index, header }, message);
                }
            }
            _ => {}
        }
    }

    fn handle_peer(&mut self, env: &mut Env, from: &Responder, message: PeerMessage) {
        let StorageNode { disk, lifecycle, replica, .. } = self;
        let their_incarnation = from.header.incarnations[from.replica_index];
        match (message, &mut self.group) {
            (PeerMessage::Pull { incarnation, first, digests }, _) if incarnation == their_incarnation => {
                let (end, entries) = replica.pull(env, disk, first, &digests);
                let pulled = PeerMessage::Pulled { incarnation, first, end, entries };
                env.outbox.send_durably(from.node, &Message::Peer(pulled));
            }
            (PeerMessage::Pulled { incarnation: mine, first, end, entries }, _) if mine == lifecycle.own() => {
                let Some(catch_up) =
                    self.catch_up.as_mut().filter(|it| it.awaits(lifecycle, from.replica_index, first))
                else {
                    return;
                };
                catch_up.handle_pulled(env, disk, replica, end, &entries);
                if catch_up.is_finished(lifecycle) {
                    env.notice("caught up with its peers");
                    (self.catch_up, lifecycle.identity.stage) = (None, Stage::CaughtUp);
                    lifecycle.save(disk);
                }
            }
            (PeerMessage::Offer { number, digests }, _) => replica.handle_offer(env, from.node, number, &digests),
            (PeerMessage::Differ { number, buckets }, _) => {
                replica.repair.handle_differences(env, from.replica_index, number, &buckets)
            }
            (PeerMessage::Compare { number, buckets }, _) => {
                replica.handle_compare(env, disk, from.node, number, &buckets)
            }
            (PeerMessage::Compared { number, fingerprints }, _) => {
                replica.repair.handle_fingerprints(env, disk, from, number, &fingerprints)
            }
            (PeerMessage::Repair { number, entries }, _) => {
                replica.handle_repair(env, disk, from.node, number, &entries)
            }
            (PeerMessage::Repaired { number }, _) => replica.repair.handle_receipt(env, from.replica_index, number),
            (PeerMessage::Raft(message), Some(group)) => group.handle_raft_message(env, their_incarnation, &message),
            // This says only that no vote has been cast in a later term, which no crash can make untrue.
            (PeerMessage::Confirm { term, round }, Some(group)) if term == group.term() => {
                env.outbox.send(from.node, &Message::Peer(PeerMessage::Confirmed { term, round }));
            }
            (PeerMessage::Confirmed { term, round }, Some(group)) => {
                if let Some(leader) = self.leader.as_mut().filter(|leader| leader.term == term) {
                    leader.handle_confirmed(lifecycle, group, their_incarnation, round, from.header.clock);
                }
            }
            (PeerMessage::Fetch { request, copied }, Some(group)) => {
                group.handle_fetch(env, disk, (from.replica_index, from.node), request, copied)
            }
            (PeerMessage::Fetched { request, chunk }, Some(group)) => {
                group.handle_chunk(env, disk, their_incarnation, request, chunk);
                // The last chunk must be installed before any entry is applied.
                group.pump(env, disk, lifecycle);
            }
            _ => {}
        }
    }

    pub fn rpc_done(&mut self, env: &mut Env, caller: &mut Caller, owner: Owner, outcome: Outcome) {
        match owner {
            Owner::Coordinator(to, correlation_id) => env.outbox.send(to, &Message::Outcome(correlation_id, outcome)),
            Owner::Rule(pass) => self.replica.evaluator.saved(env, &mut self.disk, caller, pass),
            _ => _ = self.lead(env, caller, |leader, parts| leader.rpc_done(parts, owner, outcome)),
        }
    }

    /// Runs `act` on this node's leader state. Returns `None`, and does nothing, unless this node leads.
    pub fn lead<T>(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        act: impl FnOnce(&mut Leader, NodeParts) -> T,
    ) -> Option<T> {
        Some(act(self.leader.as_mut()?, NodeParts { env, disk: &mut self.disk, caller }))
    }

    /// The first half of a flush: timers, and whatever has been committed.
    pub fn advance(&mut self, env: &mut Env, caller: &mut Caller) {
        self.lifecycle.send_heartbeats(env, &self.disk, self.group_progress());
        if !self.lifecycle.is_trusted() {
            return;
        }
        match &mut self.catch_up {
            Some(catch_up) => catch_up.flush(env, &self.lifecycle, &self.replica),
            None => self.replica.repair_peers(env, &self.lifecycle),
        }
        self.replica.evaluator.flush(env, &mut self.disk, caller);
        let Some(group) = &mut self.group else { return };
        group.fire_timers(env, &self.disk, &self.lifecycle);
        group.pump(env, &mut self.disk, &self.lifecycle);

        let has_workflows = !group.resident.journals.is_empty() || group.resident.suspended.workflows > 0;
        if has_workflows && env.clocks.save(env.now, &mut self.lifecycle.identity.clock) {
            self.lifecycle.save(&mut self.disk);
        }
        self.follow_leadership(env, caller);
        if let (Some(leader), Some(group)) = (&mut self.leader, &self.group) {
            leader.advance(NodeParts { env, disk: &mut self.disk, caller }, group);
        }
    }

    fn follow_leadership(&mut self, env: &mut Env, caller: &mut Caller) {
        // A founder leads alone at first, and must not acknowledge what is on one disk. A leader also needs a second
        // clock to time its calls by.
        let group = self
            .group
            .as_ref()
            .filter(|it| self.lifecycle.is_trusted() && self.lifecycle.is_majority(it.voters().len()));
        let term = group.and_then(Group::leading_term).filter(|_| env.clocks.knows_a_peer());
        if self.leader.take_if(|leader| Some(leader.term) != term).is_some() {
            env.notice("no longer leads its shard");
            caller.cancel_workflows();
        }
        if let (None, Some(term), Some(group)) = (&self.leader, term, &self.group) {
            env.notice(format!("leads its shard in term {term:?}"));
            let parts = NodeParts { env, disk: &mut self.disk, caller };
            self.leader = Some(Leader::begin(parts, self.lifecycle.shard, term, self.program, group));
        }
    }

    /// The second half of a flush: makes one Raft entry and one log batch of all that has built up.
    pub fn end_batch(&mut self, env: &mut Env) {
        if let Some(group) = self.group.as_mut().filter(|_| self.lifecycle.is_trusted()) {
            if let Some(leader) = &mut self.leader {
                leader.end_batch(env, &self.lifecycle, group);
            }
            group.pump(env, &mut self.disk, &self.lifecycle);
        }
        if self.disk.checkpoint_is_due() && !self.is_waiting() {
            let mut meta = vec![Meta::Identity.entry(&self.lifecycle.identity)];
            meta.extend(self.replica.checkpoint());
            meta.extend(self.group.as_ref().map(Group::checkpoint));
            self.disk.begin_checkpoint(env, self.lifecycle.own(), meta);
        }
        self.disk.end_batch(env, self.lifecycle.own());
    }

    pub fn next_timer(&self, now: Time) -> Time {
        if !self.lifecycle.is_trusted() {
            return self.lifecycle.next_timer();
        }
        let repair = match &self.catch_up {
            Some(catch_up) => catch_up.send_at,
            None => self.replica.repair.next_timer(now, &self.lifecycle),
        };
        let evaluate = self.replica.evaluator.has_work().then_some(now);
        let timers =
            [evaluate, self.group.as_ref().map(Group::next_timer), self.leader.as_ref().map(Leader::next_timer)];
        timers.into_iter().flatten().fold(repair.min(self.lifecycle.next_timer()), Time::min)
    }

    pub fn describe(&self, now: Time, env: &Env, status: &mut Status) {
        let (group, replica) = (self.group.as_ref(), &self.replica);
        let of_group = |size: fn(&Group) -> usize| group.map_or(0, size);
        let gauges = [
            ("cache_bytes", self.disk.cache.bytes()),
            ("unconfirmed_buckets", replica.repair.backlog()),
            ("rule_backlog", replica.evaluator.backlog()),
            (
                "workflows_in_flight",
                of_group(|group| group.resident.journals.len() + group.resident.suspended.workflows as usize),
            ),
            ("dedup_records", of_group(|group| group.resident.dedup_records.count())),
            ("workflows_suspended", of_group(|group| group.resident.suspended.workflows as usize)),
            ("log_entries", of_group(Group::entries_in_memory)),
        ];
        status.gauges.extend(gauges.map(|(name, size)| (name.to_string(), size as u64)));
        status.gauges.push(("index_bytes".into(), self.disk.cache.store().index_bytes() as u64));
        status.ready = self.lifecycle.is_caught_up(self.group_progress());
        status.shard =
            env.shard_and_index(env.config.node).map_or(Vec::new(), |(shard, _)| env.replicas(shard).to_vec());
        status.rules_stopped = env.counts.rules_over_budget > 0;
        status.disk_low = self.disk.is_low;
        status.clock_is_slow = env.clocks.is_slow(now);
        status.coordinated = self.is_coordinated(env);
        status.leader = self.leader.is_some();
        status.needs_founding = self.lifecycle.needs_founding(now, self.group_progress());
        status.blank = self.lifecycle.is_blank();
        status.highest_term = self.lifecycle.identity.highest_term;
        status.log_end = self.group_progress().log_end;
        status.data_missing = self.is_waiting();
        status.digest = replica.digest();
        status.quiescent &= status.ready
            && self.disk.is_idle()
            && gauges[1..5].iter().all(|(_, size)| *size == 0)
            && group.is_none_or(|group| group.is_quiescent(&self.lifecycle))
            && self.leader.as_ref().is_none_or(Leader::is_idle);
        let lagging = |replica_index| {
            self.lifecycle.is_silent(now, replica_index) || group.is_some_and(|group| group.is_lagging(replica_index))
        };
        status.lagging = self.lifecycle.peers.iter().filter(|peer| lagging(peer.0)).map(|peer| peer.1).collect();
        if let Some(leader) = &self.leader {
            leader.describe(now, env, status);
        }
    }
}
