//! The streams of one connection, and the memory that they take. Nothing of a stream is kept once it has ended.

use std::collections::{BTreeMap, HashMap};

use becalm_node::{RequestId, Time};
use foldhash::fast::RandomState;

use super::frame::StreamId;
use super::request::Incoming;
use crate::http::response::UnsentBody;

/// What a stream takes in the maps, which may be mostly empty.
const BYTES_PER_STREAM: usize = 3 * size_of::<(u64, Stream)>() + 64;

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

/// A stream is changed by taking it out and putting it back, so that the totals are kept in these two places only.
#[derive(Default)]
pub struct Table {
    /// The streams that wait for the server. Nearly all do, and they need no order.
    owed: HashMap<StreamId, Stream, RandomState>,
    /// The most that there have been since that map last shrank.
    most_owed: usize,
    /// The streams that wait for the client. Each has a ticket, which is the greater the later it was last put here.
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
    pub fn put(&mut self, id: StreamId, stream: Stream) {
        self.held += stream.held();
        self.weighted_starts += stream.weighted_start();
        self.last_ticket += 1;
        match stream.stage {
            Stage::Queued(_) => self.queued += 1,
            Stage::Sending { .. } if self.window_of(&stream) > 0 => _ = self.sendable.insert(self.last_ticket, id),
            _ => {}
        }
        let is_new = match stream.stage {
            Stage::Queued(_) | Stage::Handling { .. } => self.owed.insert(id, stream).is_none(),
            _ => self.transferring.insert(id, (self.last_ticket, stream)).is_none(),
        };
        self.most_owed = self.most_owed.max(self.owed.len());
        assert!(is_new, "a stream is in the table once");
    }

    pub fn take(&mut self, id: StreamId) -> Option<Stream> {
        let stream = self.owed.remove(&id).or_else(|| {
            let (ticket, stream) = self.transferring.remove(&id)?;
            self.sendable.remove(&ticket);
            Some(stream)
        })?;
        if self.owed.len() < self.most_owed / 4 {
            self.owed.shrink_to_fit();
            self.most_owed = self.owed.len();
        }
        self.held -= stream.held();
        self.weighted_starts -= stream.weighted_start();
        self.queued -= usize::from(matches!(stream.stage, Stage::Queued(_)));
        Some(stream)
    }

    /// Takes a stream that waits for the server, if its stage `is_wanted`.
    pub fn take_if(&mut self, id: StreamId, is_wanted: impl FnOnce(&Stage) -> bool) -> Option<Stream> {
        is_wanted(&self.owed.get(&id)?.stage).then(|| self.take(id))?
    }

    pub fn iter(&self) -> impl Iterator<Item = (StreamId, &Stream)> {
        let owed = self.owed.iter().map(|(&id, stream)| (id, stream));
        self.transferring.iter().map(|(&id, (_, stream))| (id, stream)).chain(owed)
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
        self.owed.contains_key(&id) || self.transferring.contains_key(&id)
    }

    pub fn len(&self) -> usize {
        self.owed.len() + self.transferring.len()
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
        self.transferring.values().next().map(|(_, stream)| stream.since)
    }

    /// How many of the streams wait in the server's queue.
    pub fn queued(&self) -> usize {
        self.queued
    }

    /// Whether any complete request has yet to be answered.
    pub fn owes_an_answer(&self) -> bool {
        !self.owed.is_empty()
    }
}
