//! The streams of one connection, and the memory that they take. Nothing of a stream is kept once it has ended.

use std::collections::BTreeMap;

use becalm_node::{RequestId, Time};

use super::frame::StreamId;
use super::request::Incoming;
use crate::http::response::UnsentBody;
use crate::http::ring::Ring;

/// What a stream takes in the maps, which may be mostly empty.
const BYTES_PER_STREAM: usize = 4 * size_of::<(u64, Stream)>() + 64;

pub struct Stream {
    /// When the stream's stage began. For one that is queued, that is when the end of its request reached the machine.
    pub since: Time,
    pub stage: Stage,
    /// The client's window for this stream, less the size at which the settings have every window begin.
    pub credit: i64,
}

pub enum Stage {
    Receiving(Box<Incoming>),
    /// The request is complete, and waits in the server's queue.
    Queued(Box<Incoming>),
    /// The handler has the request.
    Handling {
        id: RequestId,
        head_only: bool,
    },
    /// The response's body waits for the client to make room for it.
    Sending {
        body: UnsentBody,
        /// The body is one that `long_answer` spares, and is not counted here.
        is_spared: bool,
    },
}

/// A stream is changed by taking it out and putting it back, or by [`Table::hand_over`], so that only these keep the totals.
#[derive(Default)]
pub struct Table {
    /// The streams that wait for the server. Nearly all do, and they need no order.
    owed: Ring<Stream, 2>,
    /// The stream that last received part of its request. Nearly always the next frame completes that, so it joins no map.
    receiving: Option<(StreamId, Stream)>,
    /// The other streams that wait for the client. Each has a ticket, which is the greater the later it was last put here.
    transferring: BTreeMap<StreamId, (u64, Stream)>,
    last_ticket: u64,
    /// The streams that have something to send, and room for it in their own windows, by their tickets.
    sendable: BTreeMap<u64, StreamId>,
    /// The client's setting for the size at which each stream's window begins.
    initial_window: i64,
    held: usize,
    /// The sum over the streams of each one's bytes times its start, so that their blame can be had without a visit.
    weighted_starts: u128,
    queued: usize,
}

impl Stream {
    /// The memory that the stream takes. While the handler has the request, it is the handler that counts it.
    pub fn held(&self) -> usize {
        match &self.stage {
            Stage::Receiving(request) | Stage::Queued(request) => BYTES_PER_STREAM + request.held(),
            Stage::Handling { .. } => 0,
            Stage::Sending { is_spared: true, .. } => BYTES_PER_STREAM,
            Stage::Sending { body, .. } => BYTES_PER_STREAM + body.held(),
        }
    }

    fn weighted_start(&self) -> u128 {
        u128::from(self.since.0) * self.held() as u128
    }
}

impl Table {
    #[inline]
    pub fn put(&mut self, id: StreamId, stream: Stream) {
        debug_assert!(!self.contains(id), "a stream is in the table once");
        self.held += stream.held();
        self.weighted_starts += stream.weighted_start();
        self.queued += usize::from(matches!(stream.stage, Stage::Queued(_)));
        match stream.stage {
            Stage::Queued(_) | Stage::Handling { .. } => self.owed.insert(id.into(), stream),
            Stage::Receiving(_) => {
                if let Some((id, earlier)) = self.receiving.replace((id, stream)) {
                    self.put_transferring(id, earlier);
                }
            }
            Stage::Sending { .. } => self.put_transferring(id, stream),
        }
    }

    fn put_transferring(&mut self, id: StreamId, stream: Stream) {
        self.last_ticket += 1;
        if matches!(stream.stage, Stage::Sending { .. }) && self.window_of(&stream) > 0 {
            self.sendable.insert(self.last_ticket, id);
        }
        assert!(self.transferring.insert(id, (self.last_ticket, stream)).is_none(), "a stream is in the table once");
    }

    #[inline]
    pub fn take(&mut self, id: StreamId) -> Option<Stream> {
        let stream = match self.receiving.take_if(|(found, _)| *found == id) {
            Some((_, stream)) => stream,
            None => self.take_from_maps(id)?,
        };
        self.discount(&stream);
        Some(stream)
    }

    fn take_from_maps(&mut self, id: StreamId) -> Option<Stream> {
        self.owed.remove(id.into()).or_else(|| {
            let (ticket, stream) = self.transferring.remove(&id)?;
            self.sendable.remove(&ticket);
            Some(stream)
        })
    }

    fn discount(&mut self, stream: &Stream) {
        self.held -= stream.held();
        self.weighted_starts -= stream.weighted_start();
        self.queued -= usize::from(matches!(stream.stage, Stage::Queued(_)));
    }

    /// If this stream is queued, takes its request, and notes that the handler has it under the id `request`.
    pub fn hand_over(&mut self, now: Time, id: StreamId, request: RequestId) -> Option<Box<Incoming>> {
        let stream = self.owed.get_mut(id.into())?;
        let Stage::Queued(incoming) = &stream.stage else { return None };
        let stage = Stage::Handling { id: request, head_only: incoming.wants_head_only() };
        let before = std::mem::replace(stream, Stream { since: now, stage, credit: stream.credit });
        self.discount(&before);
        if let Stage::Queued(incoming) = before.stage { Some(incoming) } else { None }
    }

    /// Takes a stream if it waits for the answer to this request. Returns whether it wants only the head, and its credit.
    pub fn take_handled(&mut self, id: StreamId, request: RequestId) -> Option<(bool, i64)> {
        let &Stream { stage: Stage::Handling { id: handled, head_only }, credit, .. } = self.owed.get(id.into())?
        else {
            return None;
        };
        (handled == request).then(|| self.owed.remove(id.into())).map(|_| (head_only, credit))
    }

    pub fn iter(&self) -> impl Iterator<Item = (StreamId, &Stream)> {
        let owed = self.owed.iter().map(|(id, stream)| (id as StreamId, stream));
        let receiving = self.receiving.iter().map(|(id, stream)| (*id, stream));
        self.transferring.iter().map(|(&id, (_, stream))| (id, stream)).chain(receiving).chain(owed)
    }

    pub fn initial_window(&self) -> i64 {
        self.initial_window
    }

    pub fn window_of(&self, stream: &Stream) -> i64 {
        self.initial_window + stream.credit
    }

    /// Changes the size at which windows begin, which moves the window of every open stream too.
    pub fn set_initial_window(&mut self, size: u32) {
        self.initial_window = size.into();
        let can_send = |stream: &Stream| matches!(stream.stage, Stage::Sending { .. }) && self.window_of(stream) > 0;
        let sendable = self.transferring.iter().filter(|(_, (_, stream))| can_send(stream));
        self.sendable = sendable.map(|(&id, &(ticket, _))| (ticket, id)).collect();
    }

    /// The stream whose turn it is to send.
    pub fn first_sendable(&self) -> Option<StreamId> {
        self.sendable.values().next().copied()
    }

    pub fn contains(&self, id: StreamId) -> bool {
        self.receiving.as_ref().is_some_and(|(found, _)| *found == id)
            || self.owed.get(id.into()).is_some()
            || self.transferring.contains_key(&id)
    }

    pub fn len(&self) -> usize {
        self.owed.len() + usize::from(self.receiving.is_some()) + self.transferring.len()
    }

    pub fn held(&self) -> usize {
        self.held
    }

    pub fn end_sparing(&mut self, id: StreamId) {
        if let Some(Stream { since, stage: Stage::Sending { body, .. }, credit }) = self.take(id) {
            self.put(id, Stream { since, stage: Stage::Sending { body, is_spared: false }, credit });
        }
    }

    /// The body that this stream is sending, if it is spared.
    pub fn spared_body(&self, id: StreamId) -> Option<&UnsentBody> {
        match &self.transferring.get(&id)?.1.stage {
            Stage::Sending { body, is_spared: true } => Some(body),
            _ => None,
        }
    }

    /// Since when the streams have held their bytes, on average. `None` if they hold none.
    pub fn mean_start(&self) -> Option<Time> {
        self.weighted_starts.checked_div(self.held as u128).map(|mean| Time(mean as u64))
    }

    /// When the stage of the earliest stream that waits for the client began.
    pub fn first_start(&self) -> Option<Time> {
        let receiving = self.receiving.iter().map(|(_, stream)| stream.since);
        self.transferring.values().next().map(|(_, stream)| stream.since).into_iter().chain(receiving).min()
    }

    /// How many of the streams wait in the server's queue.
    pub fn queued(&self) -> usize {
        self.queued
    }

    /// How many of their requests the handler has.
    pub fn handled(&self) -> usize {
        self.owed.len() - self.queued
    }

    /// Whether any complete request has yet to be answered.
    pub fn owes_an_answer(&self) -> bool {
        self.owed.len() > 0
    }
}
