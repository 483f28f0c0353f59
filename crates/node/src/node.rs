//! The node: hands each input to the part that it is for, and turns what they have to say into effects.

use crate::bytes::encode;
use crate::client::{Client, Owner, Reply};
use crate::env::Env;
use crate::gateway::Gateway;
use crate::life::LONGEST_REST;
use crate::member::Member;
use crate::wire::{Header, Message, PeerMessage, close_packet, open_packet};
use crate::witness::Witness;
use crate::{Config, Effect, Input, NodeId, Part, Program, Recovered, Status, Time, WorkflowPage};

pub struct Node {
    env: Env,
    client: Client,
    witness: Witness,
    kind: Kind,
    disk_failed: bool,
}

enum Kind {
    Gateway(Gateway),
    Member(Box<Member>),
}

impl Node {
    /// `disk` is `None` for a gateway.
    pub fn start(now: Time, program: &'static Program, config: Config, disk: Option<Recovered>) -> Node {
        assert_eq!(config.settings.len(), program.versions().count(), "each version has settings of its own");
        let mut env = Env::new(now, program.schema, config);
        let placed = env.place_of(env.config.node).map(|(shard, _)| shard.role);
        let kind = match (&program.part, disk) {
            (Part::Gateway { .. }, None) if placed.is_none() => Kind::Gateway(Gateway::new(&env, program)),
            (&Part::Role { role, rules, .. }, Some(disk)) if placed == Some(role) => {
                Kind::Member(Box::new(Member::recover(&mut env, program, rules, disk)))
            }
            _ => panic!("a node's program, its disk and its place in the layout must be for one role"),
        };
        let witness = Witness::new(env.config.layout.nodes);
        Node { client: Client::new(&mut env), witness, env, kind, disk_failed: false }
    }

    /// After an absence a node may be a copy of its earlier self, about to use numbers that the original has used for
    /// other things. Only the time tells the two apart.
    fn set_time(&mut self, now: Time) {
        if now > std::mem::replace(&mut self.env.now, now) + LONGEST_REST {
            self.env.reseed();
            self.client.renumber(&mut self.env);
            if let Kind::Member(member) = &mut self.kind {
                member.wake_from_absence(&mut self.env);
            }
        }
    }

    pub fn handle(&mut self, now: Time, input: Input) {
        self.set_time(now);
        let (env, client) = (&mut self.env, &mut self.client);
        match (input, &mut self.kind) {
            _ if self.disk_failed => {}
            (Input::Packet { from, bytes }, _) => self.hear(from, bytes, true),
            (Input::Fetched { from, bytes }, _) => self.hear(from, bytes, false),
            (Input::Request { id, request, waited }, Kind::Gateway(gateway)) => {
                gateway.request(env, client, id, &request, waited)
            }
            (Input::Synced(position), Kind::Member(member)) => member.disk.on_synced(env, position),
            (Input::Checkpointed, Kind::Member(member)) => member.disk.on_checkpointed(),
            (Input::DiskFailed, _) => {
                env.notice("the disk has failed: this node acknowledges nothing until it is restarted");
                self.disk_failed = true;
            }
            (Input::Called { id, response }, Kind::Member(member)) => {
                member.lead(env, client, |leader, parts| leader.called(parts, id, response));
            }
            (Input::Settle { workflow, idempotency_key: key, status, body }, Kind::Member(member)) => {
                member.lead(env, client, |leader, parts| leader.settle_call(parts, workflow, &key, status, body));
            }
            (Input::Cancel { workflow }, Kind::Member(member)) => {
                member.lead(env, client, |leader, parts| leader.cancel(parts, workflow));
            }
            (Input::DiskSpace { low }, Kind::Member(member)) => member.disk.is_low = low,
            (Input::Found { after_term }, Kind::Member(member)) => member.found(env, client, after_term),
            _ => {}
        }
        self.finish_jobs();
    }

    fn hear(&mut self, node: NodeId, packet: &[u8], may_fetch: bool) {
        let known = (node as usize) < self.env.config.layout.nodes;
        let Some((header, mut messages)) = open_packet(packet).filter(|_| known) else { return };
        if let Kind::Member(member) = &mut self.kind
            && !member.hear_header(&mut self.env, &mut self.client, node, &header)
        {
            return;
        }
        if header.offer.is_none() && !self.witness(node, &header) {
            // Any packet shows it the sighting.
            return self.env.outbox.send(node, &Message::Hello);
        }
        let is_waiting = matches!(&self.kind, Kind::Member(member) if member.is_waiting());
        if is_waiting || header.offer.is_some() {
            let heartbeats = messages.filter(|message| matches!(message, Message::Peer(PeerMessage::Beat(_))));
            return heartbeats.for_each(|heartbeat| self.hear_message(node, &header, heartbeat));
        }
        self.client.peers.hear(&self.env, node, &header);
        let mut some = Vec::with_capacity(32);
        loop {
            some.extend(messages.by_ref().take(32));
            match &self.kind {
                _ if some.is_empty() => return,
                Kind::Member(member) => member.expect(&some),
                Kind::Gateway(_) => {}
            }
            for message in some.drain(..) {
                match &self.kind {
                    Kind::Member(member) if may_fetch && let Some(keys) = member.slow_keys(&message) => {
                        let mut packet = encode(&message);
                        close_packet(&mut packet, &header);
                        self.env.counts.fetches += 1;
                        self.env.effects.push_back(Effect::Fetch { keys, from: node, packet });
                    }
                    _ => self.hear_message(node, &header, message),
                }
            }
        }
    }

    /// Whether to believe a packet, given all that this node has seen of its sender.
    fn witness(&mut self, node: NodeId, header: &Header) -> bool {
        let Some((shard, slot)) = self.env.place_of(node) else { return true };
        // A life that its own shard has not recorded could be lost with a disk, and be followed by a lower one.
        if header.serving || self.env.replicas(shard).contains(&self.env.config.node) {
            self.env.replicas(shard).iter().zip(header.lives).for_each(|(&node, life)| self.witness.learn(node, life));
        }
        self.witness.observe(node, header.lives[slot], &header.progress)
    }

    fn hear_message(&mut self, node: NodeId, header: &Header, message: Message) {
        let (env, client) = (&mut self.env, &mut self.client);
        let replica = env.place_of(node).map(|(_, slot)| Reply { node, slot, header });
        match (message, &replica, &mut self.kind) {
            (Message::FromReplica(tag, reply), Some(from), _) => client.hear_replica(env, from, tag, reply),
            (Message::Outcome(tag, outcome), Some(from), _) => client.hear_outcome(env, from, tag, Some(outcome)),
            (Message::NotLeader(tag), Some(from), _) => client.hear_outcome(env, from, tag, None),
            (message, _, Kind::Member(member)) => member.hear(env, client, node, header, message),
            _ => {}
        }
        self.finish_jobs();
    }

    fn finish_jobs(&mut self) {
        let (env, client) = (&mut self.env, &mut self.client);
        while let Some((owner, outcome)) = client.poll_done() {
            match (&mut self.kind, owner) {
                (Kind::Gateway(gateway), Owner::Request(id)) => gateway.finish_step(env, client, id, outcome),
                (Kind::Gateway(_), _) => {}
                (Kind::Member(member), _) => member.job_done(env, client, owner, outcome),
            }
        }
    }

    /// Ends a batch of inputs: fires timers, and turns what has built up into packets and an `Append`. Call it after
    /// one or more inputs, and at `next_timer`. The more inputs between calls, the cheaper each is.
    pub fn flush(&mut self, now: Time) {
        self.set_time(now);
        if self.disk_failed {
            return;
        }
        loop {
            self.client.fire_timers(&mut self.env);
            match &mut self.kind {
                Kind::Gateway(gateway) => gateway.flush(&mut self.env, &mut self.client),
                Kind::Member(member) => member.advance(&mut self.env, &mut self.client),
            }
            self.finish_jobs();
            if let Kind::Member(member) = &mut self.kind {
                member.end_batch(&mut self.env);
            }
            let to_self = self.send_packets();
            if to_self.is_empty() {
                self.env.clocks.end_turn();
                return;
            }
            to_self.iter().for_each(|packet| self.hear(self.env.config.node, packet, true));
        }
    }

    /// Gives back those that are for this node.
    fn send_packets(&mut self) -> Vec<Vec<u8>> {
        let header = match &self.kind {
            Kind::Gateway(_) => Header::default(),
            Kind::Member(member) if member.may_send() => member.header(&self.env),
            Kind::Member(_) => return Vec::new(),
        };
        let mut to_self = Vec::new();
        for (to, mut packet) in self.env.outbox.take_ready() {
            close_packet(&mut packet, &Header { sighting: self.witness.sighting(to), ..header });
            if to == self.env.config.node {
                to_self.push(packet);
            } else {
                self.env.counts.packets_sent += 1;
                self.env.counts.bytes_sent += packet.len() as u64;
                self.env.effects.push_back(Effect::Send { to, packet });
            }
        }
        to_self
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.env.effects.pop_front()
    }

    /// May be in the past, or `Time::MAX`.
    pub fn next_timer(&self) -> Time {
        match &self.kind {
            _ if self.disk_failed => Time::MAX,
            Kind::Gateway(gateway) => gateway.next_timer().min(self.client.next_timer()),
            Kind::Member(member) => member.next_timer(self.env.now).min(self.client.next_timer()),
        }
    }

    /// Up to `limit` of a leader's workflows, from 0 or from the `next` of the page before. `None` unless it leads.
    pub fn workflows(&mut self, now: Time, from: u64, limit: usize) -> Option<WorkflowPage> {
        self.set_time(now);
        let Kind::Member(member) = &mut self.kind else { return None };
        member.lead(&mut self.env, &mut self.client, |leader, parts| leader.list(parts, from, limit))
    }

    /// For the simulator: how far this member has applied its group's log, and a digest of the group's whole state there.
    /// `None` if there is no group, or while a snapshot is being fetched.
    #[cfg(feature = "sim")]
    pub fn group_digest(&self) -> Option<(u64, u64)> {
        let Kind::Member(member) = &self.kind else { return None };
        member.group.as_ref()?.digest(&member.disk)
    }

    /// Takes some hundred microseconds.
    pub fn status(&self, now: Time) -> Status {
        let mut status =
            Status { counters: self.env.counts.named(), settled: self.client.jobs() == 0, ..Status::default() };
        status.counters.push(("messages_sent".into(), self.env.outbox.messages_sent));
        status.gauges.push(("jobs".into(), self.client.jobs() as u64));
        status.gauges.push(("bytes_gathered".into(), self.client.gathered() as u64));
        match &self.kind {
            Kind::Gateway(gateway) => {
                status.gauges.push(("requests_under_way".into(), gateway.requests() as u64));
                status.ready = gateway.ready();
                status.settled &= gateway.requests() == 0;
            }
            Kind::Member(member) => member.describe(now, &self.env, &mut status),
        }
        status.disk_failed = self.disk_failed;
        status.ready &= !self.disk_failed;
        status
    }
}
