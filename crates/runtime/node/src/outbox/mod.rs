//! Gathers messages into one packet for each destination, and holds back those that must wait for the disk.

use std::collections::VecDeque;

use crate::bytes::put;
use crate::sim_hooks::{Bug, planted};
use crate::wire::{FromReplica, Message};
use crate::{BULK_BYTES, NodeId, Position};

/// A packet takes no more messages once it is this long.
const FULL_PACKET: usize = 1 << 20;
/// With this much memory taken up for one destination, further messages are lost; the host would drop them anyway. A
/// short request can have a long answer, and a disk can hang, so nothing else bounds it.
const MAX_QUEUED: usize = 16 << 20;

/// A packet's destination, and its encoded messages.
type Packet = (NodeId, Vec<u8>);

pub struct Outbox {
    ready: Packets,
    /// Long answers to reads. Any client can ask for more of them than a link can carry, and they must not take votes
    /// and heartbeats with them when they are dropped.
    bulk: Packets,
    /// The messages that wait for the log batch that is being built.
    held: Packets,
    /// The packets that wait for a log batch to be synced, by the batch's position.
    waiting: VecDeque<(Position, Vec<Packet>)>,
    pub messages_sent: u64,
}

struct Packets {
    list: Vec<Packet>,
    /// The index in `list` of each node's last packet, if it has one.
    latest: Vec<usize>,
    /// The memory taken by each node's messages that were put here, and have not been let go.
    queued: Vec<usize>,
}

impl Outbox {
    pub fn new(nodes: usize) -> Outbox {
        let packets = || Packets { list: Vec::new(), latest: vec![0; nodes], queued: vec![0; nodes] };
        Outbox { ready: packets(), bulk: packets(), held: packets(), waiting: VecDeque::new(), messages_sent: 0 }
    }

    pub fn send(&mut self, to: NodeId, message: &Message) {
        self.messages_sent += 1;
        if is_bulk(message) { self.bulk.put(to, message) } else { self.ready.put(to, message) }
    }

    /// Sends once everything logged so far is durable. Every message that acknowledges this node's state goes this way.
    pub fn send_durably(&mut self, to: NodeId, message: &Message) {
        if planted(Bug::AckBeforeSync) {
            return self.send(to, message);
        }
        self.messages_sent += 1;
        self.held.put(to, message);
    }

    /// Makes the held messages wait for `position`, the batch that completes everything logged so far.
    pub fn end_batch(&mut self, position: Position) {
        if !self.held.list.is_empty() {
            self.waiting.push_back((position, std::mem::take(&mut self.held.list)));
        }
    }

    pub fn release(&mut self, synced: Position) {
        while self.waiting.front().is_some_and(|(position, _)| *position <= synced) {
            for (to, messages) in self.waiting.pop_front().into_iter().flat_map(|(_, packets)| packets) {
                self.held.queued[to as usize] -= messages.capacity();
                self.ready.append(to, messages);
            }
        }
    }

    pub fn take_ready(&mut self) -> Vec<Packet> {
        let mut packets = self.ready.take();
        packets.append(&mut self.bulk.take());
        packets
    }

    /// Takes the packets that are ready for one node, and leaves the others to grow.
    pub fn take_ready_for(&mut self, node: NodeId) -> Vec<Packet> {
        let mut packets = self.ready.take_for(node);
        packets.append(&mut self.bulk.take_for(node));
        packets
    }

    /// Drops every queued message. What an ended incarnation was about to say must not go out under the next one's
    /// header.
    pub fn clear(&mut self) {
        self.take_ready();
        self.held.list.clear();
        self.held.queued.fill(0);
        self.waiting.clear();
    }
}

fn is_bulk(message: &Message) -> bool {
    match message {
        Message::FromReplica(_, FromReplica::Facts(_, facts) | FromReplica::Final(facts, _)) => {
            facts.bytes().len() > BULK_BYTES
        }
        Message::Outcome(_, outcome) => outcome.bytes_read() > BULK_BYTES,
        _ => false,
    }
}

impl Packets {
    fn take(&mut self) -> Vec<Packet> {
        self.list.iter().for_each(|(to, _)| self.queued[*to as usize] = 0);
        std::mem::take(&mut self.list)
    }

    fn take_for(&mut self, node: NodeId) -> Vec<Packet> {
        let taken: Vec<_> = self.list.extract_if(.., |(to, _)| *to == node).collect();
        if !taken.is_empty() {
            self.queued[node as usize] = 0;
            self.list.iter().enumerate().for_each(|(at, (to, _))| self.latest[*to as usize] = at);
        }
        taken
    }

    fn unfilled_packet(&self, to: NodeId) -> Option<usize> {
        let at = self.latest[to as usize];
        self.list.get(at).is_some_and(|(node, packet)| *node == to && packet.len() < FULL_PACKET).then_some(at)
    }

    fn begin(&mut self, to: NodeId, packet: Vec<u8>) -> usize {
        self.latest[to as usize] = self.list.len();
        self.list.push((to, packet));
        self.list.len() - 1
    }

    fn put(&mut self, to: NodeId, message: &Message) {
        if self.queued[to as usize] >= MAX_QUEUED {
            return;
        }
        let (at, before) = match self.unfilled_packet(to) {
            Some(at) => (at, self.list[at].1.capacity()),
            None => (self.begin(to, Vec::with_capacity(1024)), 0),
        };
        put(&mut self.list[at].1, message);
        self.queued[to as usize] += self.list[at].1.capacity() - before;
    }

    fn append(&mut self, to: NodeId, messages: Vec<u8>) {
        match self.unfilled_packet(to) {
            Some(at) => self.list[at].1.extend_from_slice(&messages),
            None => _ = self.begin(to, messages),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{CorrelationId, ToLeader};

    fn memory_for(node: NodeId, packets: &[Packet]) -> usize {
        packets.iter().filter(|packet| packet.0 == node).map(|packet| packet.1.capacity()).sum()
    }

    #[test]
    fn a_flood_for_one_node_is_bounded_and_costs_no_other_a_message() {
        let (mut outbox, long) = (Outbox::new(2), vec![0; 100_000]);
        for _ in 0..2 {
            let message = Message::ToLeader(CorrelationId::new(0, 0), ToLeader { group: 0, request: &long });
            (0..1000).for_each(|_| outbox.send(0, &message));
            outbox.send(1, &Message::Pong);
            let packets = outbox.take_ready();
            assert!((MAX_QUEUED..2 * MAX_QUEUED).contains(&memory_for(0, &packets)));
            assert!(memory_for(1, &packets) > 0);
        }
    }

    #[test]
    fn a_flood_of_long_answers_crowds_out_no_short_message() {
        let (mut outbox, correlation_id) = (Outbox::new(1), CorrelationId::new(0, 0));
        let long = Message::Outcome(correlation_id, crate::Outcome::Values(vec![Some(vec![0; 100_000][..].into())]));
        (0..1000).for_each(|_| outbox.send(0, &long));
        outbox.send(0, &Message::Pong);
        assert_eq!(outbox.take_ready()[0].1, crate::bytes::encode(&Message::Pong));
    }

    #[test]
    fn what_waits_for_a_hung_disk_is_bounded() {
        let mut outbox = Outbox::new(1);
        for position in 1..=2 {
            for _ in 0..50_000 {
                outbox.send_durably(0, &Message::Pong);
                outbox.end_batch(Position(position));
            }
            assert_eq!(outbox.waiting.iter().map(|batch| memory_for(0, &batch.1)).sum::<usize>(), MAX_QUEUED);
            outbox.release(Position(position));
        }
    }
}
