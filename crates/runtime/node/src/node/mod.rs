//! The node: hands each input to the part that it is for, and turns what they have to say into effects.

mod admin;
mod echoes;
#[cfg(feature = "sim")]
mod inspect;
mod key_sets;
mod layouts;
mod live;
mod packets;
mod prefetching;
mod restraints;

use std::cell::Cell;

use crate::assembly::Assembly;
use crate::caller::{Caller, Owner};
use crate::calls::credentials::Credentials;
use crate::env::Env;
use crate::flow_control::Memory;
use crate::gateway::Gateway;
use crate::gateway::Isolation;
use crate::incarnation::PAUSE_THRESHOLD;
use crate::last_seen::RollbackDetector;
use crate::storage_node::StorageNode;
use crate::{Config, Decision, Effect, Incarnation, Input, Micros, Part, Program, Recovered, Time};

pub struct Node {
    env: Env,
    caller: Caller,
    assembly: Assembly,
    rollback_detector: RollbackDetector,
    /// A node has one of these two, or both if it is a front.
    gateway: Option<Gateway>,
    storage_node: Option<Box<StorageNode>>,
    isolation: Isolation,
    corrections: admin::reconcile::Batches,
    exports: admin::export::Exports,
    lookups: admin::lookups::Lookups,
    cuts: admin::cuts::Cuts,
    disk_failed: bool,
    is_draining: bool,
    /// How often [`Node::status`] has been called, which takes time from all other work.
    statuses: Cell<u64>,
}

impl Node {
    /// Starts a node from what it found on its `disk`, which is `None` for a gateway.
    pub fn start(now: Time, program: &'static Program, config: Config, disk: Option<Recovered>) -> Node {
        assert_eq!(config.settings.len(), program.versions().count(), "each version has settings of its own");
        let mut env = Env::new(now, program.schema, config);
        let served = env.serve(program);
        env.credentials = Credentials::new(&env.config, program);
        env.settings = env.credentials.settings_of_flows(&env.config, program);
        env.lifetimes = crate::Lifetimes::new(program, env.config.version, &env.config.settings);
        let placed = env.shard_and_index(env.config.node).map(|(shard, _)| shard.tier);
        let mut rollback_detector = RollbackDetector::new(env.config.node, env.config.layout.nodes);
        let storage_node = match (&served.part, placed, disk) {
            (Part::Gateway { .. }, None, None) => None,
            (part, Some(tier), Some(disk)) => {
                let rules_of = |role| part.rules_of(role).expect("a node's program has every role of its tier");
                let rules = &Vec::from_iter(
                    (0..served.schema.roles.len() as crate::RoleId)
                        .filter(|&role| env.config.layout.tier_with(role) == tier)
                        .flat_map(rules_of),
                );
                Some(Box::new(StorageNode::recover(&mut env, program, rules, disk, &mut rollback_detector)))
            }
            _ => panic!("a node has a disk and a role's program exactly if the layout puts it in a shard"),
        };
        let gateway = (storage_node.is_none() || env.config.front).then(|| Gateway::new(&env, program));
        let mut node = Node {
            caller: Caller::new(&mut env),
            assembly: Assembly::new(&env),
            rollback_detector,
            env,
            gateway,
            storage_node,
            isolation: Isolation::default(),
            corrections: Default::default(),
            exports: Default::default(),
            lookups: Default::default(),
            cuts: Default::default(),
            disk_failed: false,
            is_draining: false,
            statuses: Cell::new(0),
        };
        node.recover_cut();
        node
    }

    /// Advances the clock, and after a long pause renews the node's randomness, RPC ids and boot id. The node may have
    /// been restored from a VM image, and be about to use numbers that the original has used for other things. Only the
    /// time tells the two apart.
    fn set_time(&mut self, host_time: Time) {
        self.env.clocks.standstill.handle_host_time(host_time);
        let now = self.time_at(host_time);
        if now > std::mem::replace(&mut self.env.now, now) + PAUSE_THRESHOLD {
            self.env.reseed();
            self.caller.renumber(&mut self.env);
            if let Some(storage_node) = &mut self.storage_node {
                storage_node.wake_from_absence(&mut self.env);
            }
        }
    }

    /// The node's time, which is ahead of its host's if that clock has ever stopped.
    fn time_at(&self, host_time: Time) -> Time {
        host_time + self.env.clocks.standstill.offset()
    }

    fn host_time_at(&self, time: Time) -> Time {
        Time(time.0.saturating_sub(self.env.clocks.standstill.offset()))
    }

    pub fn handle(&mut self, now: Time, input: Input) {
        self.set_time(now);
        match input {
            Input::Request { id, request, waited } => {
                self.isolation.asked(&self.env);
                let is_out_of_service = self.disk_failed || self.is_waiting();
                let gateway = self.gateway.as_mut().expect("only a gateway or a front is given requests");
                gateway.take_back_id(&mut self.env, &mut self.caller, id);
                let earlier_effects = self.env.effects.len();
                match is_out_of_service {
                    true => gateway.refuse(&mut self.env, id, &request),
                    false => gateway.request(&mut self.env, &mut self.caller, id, &request, waited),
                }
                // What is answered at once, as an invalid request is, has read nothing.
                self.cuts.exempt(&mut self.env.effects, earlier_effects);
            }
            Input::Drain => {
                self.is_draining = true;
                self.storage_node.iter_mut().for_each(|storage_node| storage_node.drain(&self.env));
            }
            Input::Layout(layout) => self.follow_layout(layout),
            _ if self.disk_failed => {}
            Input::Packet { from, bytes } => self.handle_packet(from, bytes),
            Input::Fetched { key, value } => self.handle_fetched(key, value),
            Input::HungUp { id } => {
                self.gateway.iter_mut().for_each(|it| it.hang_up(&mut self.env, &mut self.caller, id))
            }
            Input::Disconnected { peer } => {
                self.storage_node.iter_mut().for_each(|storage_node| storage_node.suspect(&mut self.env, peer));
                self.caller.handle_disconnected(&mut self.env, peer);
            }
            Input::DiskFailed => {
                self.env.notice("the disk has failed: this node acknowledges nothing until it is restarted");
                self.gateway.iter_mut().for_each(|gateway| gateway.abandon(&mut self.env));
                self.disk_failed = true;
            }
            input => self.handle_storage_input(input),
        }
        self.finish_rpcs();
    }

    fn handle_storage_input(&mut self, input: Input) {
        let (env, caller, Some(node)) = (&mut self.env, &mut self.caller, &mut self.storage_node) else { return };
        match input {
            Input::Synced(position) => node.disk.on_synced(env, position),
            Input::Checkpointed => node.disk.on_checkpointed(),
            Input::Checkpoint => node.disk.wants_checkpoint = true,
            Input::Close { attempt } => node.close(env, caller, attempt),
            Input::Reopen { attempt } => node.reopen(env, attempt),
            Input::DiskSpace { low } => node.disk.is_low = low,
            Input::DiskUnreadable(is_unreadable) => node.disk.is_unreadable = is_unreadable,
            Input::Found { after_term, kind } => node.intend_to_found(env, after_term, kind),
            Input::TrustDisk => node.trust_disk(env),
            Input::Resume { founding } => node.resume(env, founding),
            Input::CommitForgottenTake { take } => {
                node.lead_for(env, caller, take, |leader, parts| leader.commit_forgotten_take(parts, take));
            }
            Input::Called { id, response } => {
                if let Some(ticket) = env.services.end(env.now, id, response.is_ok()) {
                    env.effects.extend(ticket.warning_of_lateness().map(Effect::Notice));
                    node.lead_at(env, caller, ticket.workflow.partition, |leader, parts| {
                        leader.called(parts, ticket, response)
                    });
                }
            }
            Input::HaltCall { workflow, idempotency_key: key } => {
                node.lead_for(env, caller, workflow, |leader, parts| leader.halt_call(parts, workflow, &key));
            }
            Input::Resolve { workflow, idempotency_key: key, status, body } => {
                node.decide(env, caller, workflow, Decision::Resolve { key, status, body })
            }
            Input::Cancel { workflow } => node.decide(env, caller, workflow, Decision::Cancel),
            Input::Abandon { workflow, abandonment } => {
                node.decide(env, caller, workflow, Decision::Abandon(abandonment))
            }
            _ => {}
        }
    }

    fn is_waiting(&self) -> bool {
        self.storage_node.as_ref().is_some_and(|storage_node| storage_node.is_waiting())
    }

    fn finish_rpcs(&mut self) {
        let (env, caller) = (&mut self.env, &mut self.caller);
        while let Some((rpc, owner, outcome)) = caller.poll_done() {
            match (owner, &mut self.gateway, &mut self.storage_node) {
                (Owner::Request(id), Some(gateway), _) => gateway.finish_step(env, caller, id, rpc, outcome),
                (Owner::Live(id), Some(gateway), _) => gateway.live.wake(id, rpc),
                (Owner::Reopening, Some(gateway), _) => gateway.reopenings.finish(env, caller, rpc),
                (Owner::Export, ..) if self.lookups.awaits(rpc) => self.lookups.finish(rpc, outcome),
                (Owner::Export, ..) => self.exports.finish(env, caller, rpc, outcome),
                (Owner::Operator, ..) => self.corrections.finish(env, caller, rpc, outcome),
                (_, _, Some(storage_node)) => storage_node.rpc_done(env, caller, owner, outcome),
                _ => {}
            }
        }
    }

    /// Ends a batch of inputs: fires timers, and turns what has built up into packets and an `Append`. Call it after
    /// one or more inputs, and at `next_timer`. The more inputs between calls, the cheaper each is.
    pub fn flush(&mut self, now: Time) {
        self.set_time(now);
        self.advance_cuts();
        if self.disk_failed {
            return;
        }
        self.isolation.fire_timers(&mut self.env, &mut self.caller);
        self.env.outbox.fire_timers(self.env.now);
        self.send_echoes();
        self.exports.forget_unwanted(&mut self.env, &mut self.caller);
        self.lookups.forget_unwanted(&mut self.env, &mut self.caller);
        loop {
            self.caller.fire_timers(&mut self.env);
            self.gateway.iter_mut().for_each(|gateway| gateway.flush(&mut self.env, &mut self.caller));
            self.storage_node
                .iter_mut()
                .for_each(|it| it.advance(&mut self.env, &mut self.caller, &self.rollback_detector));
            self.finish_rpcs();
            // What this node asks of itself goes into the same log batch as the rest.
            while self.deliver_to_self() {}
            self.storage_node
                .iter_mut()
                .for_each(|storage_node| storage_node.end_batch(&mut self.env, &mut self.rollback_detector));
            if !self.deliver_to_self() {
                break;
            }
        }
        self.assembly.flush(&mut self.env);
        self.send_packets();
        self.env.outbox.settle_account(&mut self.env.memory);
        self.env.clocks.end_iteration();
        self.env.epochs.end_iteration(self.env.now);
        self.env.iteration += 1;
    }

    /// Sets the least time between two entries that a group's leader proposes. An entry costs every replica a packet and
    /// a sync, whatever it carries, and only the host knows how busy the machine is. It is zero at first.
    pub fn space_proposals(&mut self, interval: Micros) {
        self.env.proposal_interval = interval;
    }

    /// Has leaders admit workflows and propose entries only when the clock reaches a multiple of `length`, which replaces
    /// the spacing of proposals. Zero, as at first, ends that.
    pub fn keep_epochs(&mut self, length: Micros) {
        self.env.epochs.length = length;
    }

    /// When the next epoch begins, or `Time::MAX`. A host that flushes the node just then keeps it in step with its peers.
    pub fn next_epoch(&self) -> Time {
        self.env.epochs.awaited(self.env.now).map_or(Time::MAX, |at| self.host_time_at(at))
    }

    /// Whether the host should put off a sync until the next iteration. An epoch has just begun, so the other leaders' entries
    /// are about to come. No reply waits for the sync, and no entry is committed before a follower has synced it too.
    pub fn expects_entries(&self) -> bool {
        self.env.epochs.has_just_begun() && !self.env.outbox.awaits_a_sync()
    }

    /// Tells the node how long the host's last iteration took, which is how long an input waits before it is handled.
    pub fn report_delay(&mut self, delay: Micros) {
        self.report_iteration(delay, delay);
    }

    /// The same, for an iteration in which the node's thread `worked` for only this much of that time.
    pub fn report_iteration(&mut self, delay: Micros, worked: Micros) {
        self.env.host_delay = delay;
        self.env.grant.report_delay(self.env.now + delay, delay, worked);
        self.env.verdict.report_work(delay, worked);
    }

    /// Tells the node for how long the host had nothing to do between two iterations.
    pub fn report_rest(&mut self, rest: Micros) {
        self.env.grant.report_rest(rest);
    }

    /// Tells the node how far the wall clock is behind the times that it is given, which never go back.
    pub fn report_clock_set_back(&mut self, by: Micros) {
        self.env.clocks.set_back = by;
    }

    /// The node's account of memory, to which the host adds what its clients' connections hold.
    pub fn memory(&mut self) -> &mut Memory {
        &mut self.env.memory
    }

    /// Offers the cache some lattices' entries, as the store had them at this checkpoint. None may be empty.
    pub fn preload(&mut self, checkpoint: crate::Position, entries: Vec<(crate::Bytes, crate::Bytes)>) {
        self.storage_node.iter_mut().for_each(|it| it.disk.preload(checkpoint, &entries));
    }

    /// Whether this node is a replica of a shard that has Raft groups.
    pub fn has_groups(&self) -> bool {
        self.env.groups > 0
    }

    /// Whether the host must hold back no dial, because the replica is about to serve without having heard every witness.
    pub fn needs_every_link(&self) -> bool {
        self.storage_node.as_ref().is_some_and(|it| it.needs_every_link())
    }

    pub fn has_several_groups(&self) -> bool {
        self.env.groups > 1
    }

    /// Whether this node leads its shard's only group.
    pub fn leads_alone(&self) -> bool {
        self.storage_node.as_ref().is_some_and(|it| matches!(&it.members[..], [member] if member.leader.is_some()))
    }

    /// Whether the node has had [`Input::Drain`], has answered every request, and is not needed as a leader.
    pub fn is_drained(&self) -> bool {
        self.is_draining
            && self.cuts.withholds_nothing()
            && self.gateway.as_ref().is_none_or(|gateway| gateway.requests() == 0)
            && (self.disk_failed || self.storage_node.as_ref().is_none_or(|it| it.has_handed_over(self.env.now)))
    }

    /// An earlier incarnation of this replica's whose data the host may delete, if it has set that aside. Peers that are
    /// a majority of the shard have, at this moment, all that it acknowledged.
    pub fn dispensable_incarnation(&self, now: Time) -> Option<Incarnation> {
        self.storage_node.as_ref()?.dispensable_incarnation(self.time_at(now))
    }

    /// The nonce of the last founding in the past of this replica's data, unless that is blank.
    pub fn founding(&self) -> Option<u64> {
        self.storage_node.as_ref()?.founding()
    }

    /// The same, while peers that are a majority of the shard have all that any replica has acknowledged since that founding.
    pub fn dispensable_founding(&self, now: Time) -> Option<u64> {
        self.storage_node.as_ref()?.dispensable_founding(self.time_at(now))
    }

    /// The time by the clocks of this node's shard, which one wrong clock cannot set back.
    pub fn shard_time(&self) -> Time {
        self.env.clocks.shard_time(self.env.now)
    }

    /// A time that has surely come, unless two of the shard's clocks are wrong.
    pub fn earliest_time(&self) -> Time {
        self.env.clocks.earliest_time(self.env.now)
    }

    /// Whether the host should read more long responses to calls. If it reads on regardless, some may be dropped.
    pub fn has_room_for_long_responses(&self) -> bool {
        let waiting = self.storage_node.as_ref().map_or(0, |node| node.bytes_of_long_responses());
        waiting <= self.env.config.tuning.max_calls * crate::BYTES_PER_PLACE / 4
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.cuts.next_effect(&mut self.env.effects)
    }

    /// When [`Node::flush`] is next due. The time may be in the past, or `Time::MAX`.
    pub fn next_timer(&self) -> Time {
        let due = self.next_timer_by_own_time();
        if due == Time::MAX { due } else { self.host_time_at(due) }
    }

    fn next_timer_by_own_time(&self) -> Time {
        if self.disk_failed {
            return self.cuts.next_timer();
        }
        let storage = self.storage_node.as_ref().map(|storage_node| storage_node.next_timer(&self.env));
        let own = self.caller.next_timer().min(self.isolation.next_timer()).min(self.cuts.next_timer());
        let own = own.min(self.env.outbox.next_timer()).min(self.assembly.next_timer());
        self.gateway.iter().map(Gateway::next_timer).chain(storage).fold(own, Time::min)
    }
}
