//! Gathers messages into one packet for each destination, and holds back those that must wait for the disk. Long
//! messages are left to [`lanes`].

mod batches;
mod lanes;
mod pace;

use std::collections::VecDeque;

use batches::Batches;
use lanes::{Lanes, Parcel};
pub use lanes::{Place, RESEND};
pub use pace::{FIRST_WINDOW, MAX_WINDOW, PIECE_IN_SHARD};

use crate::bytes::{encode, put};
use crate::fatal::FatalOnPanic;
use crate::flow_control::{Charge, Holder, Memory, Room};
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::{CorrelationId, FromReplica, KeyRef, Lane, Message, Row, RowAnswer, ToReplica};
use crate::{BULK_BYTES, Layout, NodeId, Position, Time, Tuning};

/// A packet takes no more messages once it is this long.
const FULL_PACKET: usize = 1 << 20;
/// It takes no more entries once it is this long. A follower hears nothing of its leader until a packet has arrived whole.
const FULL_PACKET_OF_ENTRIES: usize = 64 << 10;
/// With this much memory taken up for one destination, further messages are lost; the host would drop them anyway. A disk
/// can hang, so nothing else bounds it.
const MAX_QUEUED: usize = 16 << 20;
/// The most memory that is kept from the encoding of one request for the next.
const MOST_SCRATCH: usize = 256 << 10;

/// A packet's destination, and its encoded messages.
type Packet = (NodeId, Vec<u8>);

pub struct Outbox {
    own: NodeId,
    /// Whether each node is a replica. Only those run workflows, and so have a use for receipts.
    is_replica: Vec<bool>,
    ready: Packets,
    /// Answers with much data, and the room that they have. Any client can ask for more of them than a link can carry,
    /// and they must not take votes and heartbeats with them when they are dropped.
    bulk: Packets,
    bulk_charges: Vec<(NodeId, Charge)>,
    lanes: Lanes,
    /// The messages that wait for the log batch that is being built.
    held: Packets,
    held_parcels: Vec<Parcel>,
    /// The batches that will join `ready`, and those that will join `held`. See [`Tuning::batch_bytes`].
    rows: Batches,
    answers: Batches,
    held_answers: Batches,
    batch_bytes: usize,
    /// What waits for a log batch to be synced, by the batch's position.
    waiting: VecDeque<(Position, Vec<Packet>, Vec<Parcel>)>,
    /// The room for answers with much data. One that finds none is lost, and its caller asks again.
    pub room: Room,
    pub messages_sent: u64,
    scratch: Vec<u8>,
}

struct Packets {
    list: Vec<Packet>,
    /// The index in `list` of each node's last packet, if it has one.
    latest: Vec<usize>,
    /// The memory taken by each node's messages that were put here, and have not been let go.
    queued: Vec<usize>,
}

impl Outbox {
    pub fn new(own: NodeId, layout: &Layout, tuning: &Tuning, seed: u64) -> Outbox {
        assert!(tuning.batch_bytes <= BULK_BYTES, "no batch is a long message");
        let nodes = layout.nodes;
        let shard = layout.shard_and_index(own).map_or(&[][..], |(shard, _)| layout.replicas(shard));
        let packets = || Packets { list: Vec::new(), latest: vec![0; nodes], queued: vec![0; nodes] };
        Outbox {
            own,
            is_replica: (0..nodes).map(|node| layout.shard_and_index(node as NodeId).is_some()).collect(),
            ready: packets(),
            bulk: packets(),
            bulk_charges: Vec::new(),
            lanes: Lanes::new(shard.to_vec(), seed),
            held: packets(),
            held_parcels: Vec::new(),
            rows: Batches::new(|batch| Message::Rows(batch), nodes),
            answers: Batches::new(|batch| Message::Answers(batch), nodes),
            held_answers: Batches::new(|batch| Message::Answers(batch), nodes),
            batch_bytes: tuning.batch_bytes,
            waiting: VecDeque::new(),
            room: Room::new(layout, tuning.flow_bytes),
            messages_sent: 0,
            scratch: Vec::new(),
        }
    }

    pub fn follow_layout(&mut self, layout: &Layout) {
        self.is_replica.resize(layout.nodes, false);
        layout.tiers.iter().flatten().flatten().for_each(|&node| self.is_replica[node as usize] = true);
        for packets in [&mut self.ready, &mut self.bulk, &mut self.held] {
            packets.latest.resize(layout.nodes, 0);
            packets.queued.resize(layout.nodes, 0);
        }
        [&mut self.rows, &mut self.answers, &mut self.held_answers].into_iter().for_each(|it| it.grow(layout.nodes));
        self.room.follow_layout(layout);
    }

    pub fn send(&mut self, to: NodeId, message: &Message) {
        let _fatal = FatalOnPanic;
        if let Some(receipt) = self.receipt_for(to, message) {
            self.send(to, &receipt);
        }
        self.messages_sent += 1;
        if let Some(parcel) = self.ready.put_or_wrap(&self.room, to, message) {
            self.dispatch(parcel, None);
        }
    }

    /// Sends a request to several replicas, in their batches if it can be a row.
    #[inline]
    pub fn ask_each(
        &mut self,
        nodes: impl Iterator<Item = NodeId>,
        id: CorrelationId,
        key: KeyRef,
        request: ToReplica,
    ) {
        let Some(row) = Row::of(id, key, &request).filter(|_| self.batch_bytes > 0) else {
            return self.send_to_each(nodes, &Message::ToReplica(id, key, request));
        };
        for to in nodes {
            self.messages_sent += 1;
            self.rows.add(to, self.batch_bytes, |batch| row.put(batch), |batch| self.ready.put_batch(to, batch));
        }
    }

    /// Sends a replica's reply, in a batch if it can be. Unless what it says `is_durable`, it waits for the next sync.
    #[inline]
    pub fn answer(&mut self, to: NodeId, id: CorrelationId, reply: FromReplica, is_durable: bool) {
        let Some(answer) = RowAnswer::of(id, &reply).filter(|_| self.batch_bytes > 0) else {
            let reply = Message::FromReplica(id, reply);
            return if is_durable { self.send(to, &reply) } else { self.send_durably(to, &reply) };
        };
        let (batches, packets) = match is_durable || planted(Bug::AckBeforeSync) {
            true => (&mut self.answers, &mut self.ready),
            false => (&mut self.held_answers, &mut self.held),
        };
        self.messages_sent += 1;
        batches.add(to, self.batch_bytes, |batch| answer.put(batch), |batch| packets.put_batch(to, batch));
    }

    /// Sends a request to several nodes, and encodes it only once.
    pub fn send_to_each(&mut self, nodes: impl Iterator<Item = NodeId>, request: &Message) {
        debug_assert_eq!(answer_bytes(request), 0, "an answer needs room of its own");
        let mut bytes = std::mem::take(&mut self.scratch);
        put(&mut bytes, request);
        for to in nodes {
            self.messages_sent += 1;
            if let Some(long) = self.ready.write(to, |packet| packet.extend_from_slice(&bytes)) {
                self.dispatch(Parcel::new(to, request, long, None), None);
            }
        }
        if bytes.capacity() <= MOST_SCRATCH {
            bytes.clear();
            self.scratch = bytes;
        }
    }

    /// Sends a message that must not overtake the long ones of its sequence. While any of those is under way, it is
    /// dropped unless it reaches further.
    pub fn send_in_order(&mut self, to: NodeId, place: Place, message: &Message) {
        let parcel = match self.lanes.reach_of(to, place.sequence) {
            Some(reach) if place.reaches <= reach => return,
            Some(_) => Some(Parcel::new(to, message, encode(message), None)),
            None => {
                self.ready.end_packet_beyond(to, FULL_PACKET_OF_ENTRIES);
                self.ready.put_or_wrap(&self.room, to, message)
            }
        };
        self.messages_sent += 1;
        match parcel {
            Some(parcel) if parcel.bytes.len() > FIRST_WINDOW => self.dispatch(parcel, Some(place)),
            Some(parcel) => self.lanes.follow(to, place, parcel.bytes),
            None => {}
        }
    }

    /// Sends once everything logged so far is durable. Every message that acknowledges this node's state goes this way.
    pub fn send_durably(&mut self, to: NodeId, message: &Message) {
        if planted(Bug::AckBeforeSync) {
            return self.send(to, message);
        }
        if let Some(receipt) = self.receipt_for(to, message) {
            self.send_durably(to, &receipt);
        }
        self.messages_sent += 1;
        if let Some(parcel) = self.held.put_or_wrap(&self.room, to, message) {
            self.held.queued[to as usize] += parcel.uncharged_bytes();
            self.held_parcels.push(parcel);
        }
    }

    /// The receipt that goes ahead of a message, if that is an answer which may be dropped for want of room.
    fn receipt_for(&self, to: NodeId, message: &Message) -> Option<Message<'static>> {
        let (&Message::FromReplica(id, _) | &Message::Outcome(id, _)) = message else { return None };
        (answer_bytes(message) > BULK_BYTES && self.is_replica[to as usize]).then_some(Message::Receipt(id))
    }

    fn dispatch(&mut self, parcel: Parcel, place: Option<Place>) {
        if parcel.bytes.len() > FIRST_WINDOW && parcel.to != self.own {
            return self.lanes.push(parcel, place);
        }
        self.bulk.append(parcel.to, parcel.bytes);
        self.bulk_charges.extend(parcel.charge.map(|charge| (parcel.to, charge)));
    }

    pub fn handle_received(&mut self, now: Time, from: NodeId, lane: Lane, id: u64, end: usize) {
        self.lanes
            .acknowledge(now, from, lane, id, end)
            .into_iter()
            .for_each(|message| self.ready.append(from, message));
    }

    /// Makes the held messages wait for `position`, the batch that completes everything logged so far.
    pub fn end_batch(&mut self, position: Position) {
        self.held_answers.close_all(|to, batch| self.held.put_batch(to, batch));
        if !self.held.list.is_empty() || !self.held_parcels.is_empty() {
            let (packets, parcels) = (std::mem::take(&mut self.held.list), std::mem::take(&mut self.held_parcels));
            self.waiting.push_back((position, packets, parcels));
        }
    }

    pub fn awaits_a_sync(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn release(&mut self, synced: Position) {
        while let Some((_, packets, parcels)) = self.waiting.pop_front_if(|batch| batch.0 <= synced) {
            for (to, messages) in packets {
                self.held.queued[to as usize] -= messages.capacity();
                self.ready.append(to, messages);
            }
            for parcel in parcels {
                self.held.queued[parcel.to as usize] -= parcel.uncharged_bytes();
                self.dispatch(parcel, None);
            }
        }
    }

    /// Whether a long message is crossing the link to this node.
    pub fn is_filling_link_to(&self, node: NodeId) -> bool {
        self.lanes.has_any_for(node)
    }

    /// Whether a long copy of stored data has yet to reach this peer. Until it has, the peer will ask for the same again.
    pub fn is_copying_to(&self, peer: NodeId) -> bool {
        let mut parcels = self.waiting.iter().flat_map(|batch| &batch.2).chain(&self.held_parcels);
        self.lanes.is_busy(peer, Lane::Copies) || parcels.any(|it| (it.to, it.lane) == (peer, Lane::Copies))
    }

    /// Whether a copy of this sub-request is still on its way, and so cannot have been answered.
    pub fn is_carrying(&self, id: CorrelationId) -> bool {
        self.lanes.moving_requests().any(|it| (it.rpc, it.sub_request) == (id.rpc, id.sub_request))
    }

    /// Puts what is held here on the node's account, and takes from that the room for further answers.
    pub fn settle_account(&self, memory: &mut Memory) {
        memory.set(Holder::Outbox, self.room.held() + self.lanes.uncharged_bytes());
        self.room.resize(memory.allowance(Holder::Outbox));
    }

    pub fn fire_timers(&mut self, now: Time) {
        self.lanes.fire_timers(now);
    }

    pub fn next_timer(&self) -> Time {
        self.lanes.next_timer()
    }

    pub fn take_ready(&mut self, now: Time) -> Vec<Packet> {
        for batches in [&mut self.answers, &mut self.rows] {
            batches.close_all(|to, batch| self.ready.put_batch(to, batch));
        }
        let mut packets = self.ready.take();
        packets.append(&mut self.bulk.take());
        self.bulk_charges.clear();
        self.lanes.take_pieces(now, &mut packets);
        packets
    }

    /// Takes the packets that this node has addressed to itself, and leaves the others to grow.
    pub fn take_own(&mut self) -> Vec<Packet> {
        for batches in [&mut self.answers, &mut self.rows] {
            batches.close(self.own, |batch| self.ready.put_batch(self.own, batch));
        }
        let mut packets = self.ready.take_for(self.own);
        packets.append(&mut self.bulk.take_for(self.own));
        self.bulk_charges.retain(|(to, _)| *to != self.own);
        packets
    }

    /// Drops every queued message. What an ended incarnation was about to say must not go out under the next one's
    /// header.
    pub fn clear(&mut self) {
        self.lanes.clear();
        self.take_ready(Time::MIN);
        self.held_answers.close_all(|_, _| {});
        self.held.list.clear();
        self.held.queued.fill(0);
        self.held_parcels.clear();
        self.waiting.clear();
    }
}

/// The bytes of data in a message, if it is an answer.
fn answer_bytes(message: &Message) -> usize {
    match message {
        Message::FromReplica(_, FromReplica::Facts(_, facts)) => facts.bytes().len(),
        Message::FromReplica(_, FromReplica::Final(facts, payload)) => facts.bytes().len() + payload.len(),
        Message::Outcome(_, outcome) => outcome.bytes_carried(),
        _ => 0,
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

    fn end_packet_beyond(&mut self, to: NodeId, length: usize) {
        if self.unfilled_packet(to).is_some_and(|at| self.list[at].1.len() > length) {
            self.latest[to as usize] = usize::MAX;
        }
    }

    fn begin(&mut self, to: NodeId, packet: Vec<u8>) -> usize {
        self.latest[to as usize] = self.list.len();
        self.list.push((to, packet));
        self.list.len() - 1
    }

    /// Adds a message to its destination's packet. One that is long, or is an answer with much data, is returned instead.
    fn put_or_wrap(&mut self, room: &Room, to: NodeId, message: &Message) -> Option<Parcel> {
        let data = answer_bytes(message);
        if data > BULK_BYTES {
            let Some(charge) = room.take(to, data) else {
                covered("answer dropped for want of room");
                return None;
            };
            let mut bytes = Vec::with_capacity(data + 1024);
            put(&mut bytes, message);
            return Some(Parcel::new(to, message, bytes, Some(charge)));
        }
        self.write(to, |packet| put(packet, message)).map(|bytes| Parcel::new(to, message, bytes, None))
    }

    fn put_batch(&mut self, to: NodeId, batch: &Message) {
        assert!(self.write(to, |packet| put(packet, batch)).is_none(), "no batch is a long message");
    }

    /// Has `write` add one message to its destination's packet. If that is long, it is taken out again and returned.
    fn write(&mut self, to: NodeId, write: impl FnOnce(&mut Vec<u8>)) -> Option<Vec<u8>> {
        if self.queued[to as usize] >= MAX_QUEUED {
            return None;
        }
        let (at, before) = match self.unfilled_packet(to) {
            Some(at) => (at, self.list[at].1.capacity()),
            None => (self.begin(to, Vec::with_capacity(1024)), 0),
        };
        let (start, packet) = (self.list[at].1.len(), &mut self.list[at].1);
        write(packet);
        let long = (packet.len() - start > FIRST_WINDOW).then(|| {
            // The message stays where it is, and what came before it is moved.
            let earlier = packet.drain(..start).collect();
            std::mem::replace(packet, earlier)
        });
        // The packet may have shrunk, and what was appended to it was never counted.
        self.queued[to as usize] = (self.queued[to as usize] + packet.capacity()).saturating_sub(before);
        if packet.is_empty() {
            self.list.pop();
        }
        long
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

    fn outbox() -> Outbox {
        Outbox::new(
            2,
            &Layout::new(1, 0, Vec::new(), 3, |_| 1),
            &Tuning { flow_bytes: 1 << 30, ..Tuning::default() },
            0,
        )
    }

    fn memory_for(node: NodeId, packets: &[Packet]) -> usize {
        packets.iter().filter(|packet| packet.0 == node).map(|packet| packet.1.capacity()).sum()
    }

    #[test]
    fn a_flood_for_one_node_is_bounded_and_costs_no_other_a_message() {
        let (mut outbox, long) = (outbox(), vec![0; 100_000]);
        for _ in 0..2 {
            let message = Message::ToLeader(CorrelationId::new(0, 0), ToLeader { group: 0, request: &long });
            (0..1000).for_each(|_| outbox.send(0, &message));
            outbox.send(1, &Message::Pong);
            let packets = outbox.take_ready(Time::MIN);
            assert!((MAX_QUEUED..2 * MAX_QUEUED).contains(&memory_for(0, &packets)));
            assert!(memory_for(1, &packets) > 0);
        }
    }

    #[test]
    fn a_flood_of_long_answers_crowds_out_no_short_message() {
        let (mut outbox, correlation_id) = (outbox(), CorrelationId::new(0, 0));
        let long = Message::Outcome(correlation_id, crate::Outcome::Values(vec![Some(vec![0; 100_000][..].into())]));
        (0..1000).for_each(|_| outbox.send(0, &long));
        outbox.send(0, &Message::Pong);
        assert_eq!(outbox.take_ready(Time::MIN)[0].1, crate::bytes::encode(&Message::Pong));
    }

    #[test]
    fn a_long_message_may_follow_those_that_a_sync_has_released() {
        let (mut outbox, long) = (outbox(), vec![0; 2 * FIRST_WINDOW]);
        outbox.send_durably(0, &Message::Pong);
        outbox.end_batch(Position(1));
        outbox.release(Position(1));
        outbox.send(0, &Message::ToLeader(CorrelationId::new(0, 0), ToLeader { group: 0, request: &long }));
        outbox.send(0, &Message::Ping);
        assert_eq!(outbox.take_ready(Time::MIN)[0].1, [encode(&Message::Pong), encode(&Message::Ping)].concat());
    }

    #[test]
    fn a_flood_of_answers_to_rows_takes_no_more_memory_than_other_messages() {
        let (mut outbox, id) = (outbox(), CorrelationId::new(0, 0));
        let [short, long] = [BULK_BYTES - 100, 100_000].map(|bytes| crate::Facts::one(b"", &vec![0; bytes]));
        (0..1000).for_each(|_| outbox.answer(0, id, FromReplica::Facts(Default::default(), long.view()), true));
        outbox.send(0, &Message::Pong);
        assert!(outbox.room.held() > 0, "long answers take room");
        assert_eq!(outbox.take_ready(Time::MIN)[0].1, encode(&Message::Pong));
        (0..5000).for_each(|_| outbox.answer(0, id, FromReplica::Facts(Default::default(), short.view()), true));
        assert!((MAX_QUEUED..2 * MAX_QUEUED).contains(&memory_for(0, &outbox.take_ready(Time::MIN))));
    }

    #[test]
    fn no_answer_in_an_open_batch_outlives_its_incarnation() {
        let (mut outbox, id) = (outbox(), CorrelationId::new(0, 0));
        [true, false].into_iter().for_each(|it| outbox.answer(0, id, FromReplica::Stored(Default::default()), it));
        outbox.clear();
        outbox.end_batch(Position(1));
        outbox.release(Position(1));
        assert_eq!(outbox.take_ready(Time::MIN), []);
    }

    #[test]
    fn what_waits_for_a_hung_disk_is_bounded() {
        let mut outbox = outbox();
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
