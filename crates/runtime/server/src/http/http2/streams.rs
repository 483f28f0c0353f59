//! The streams of one connection: their slots, their memory and their time limits.

use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};

use becalm_node::{MILLISECOND, RequestId, Time};
use slab::Slab;

use super::stream::{Progress, Stage, Stream, Unsent};
use crate::http::{Caller, Handler, Response};

/// What a stream takes here and in `h2`, apart from its request and its response. Neither gives that back before the
/// connection ends.
const BYTES_PER_SLOT: usize = 1 << 10;

#[derive(Default)]
pub struct Streams {
    open: Slab<Stream>,
    /// For each slot, the waker with which `h2` puts it in `woken` when its stream gets data or is reset.
    wakers: Vec<Waker>,
    woken: Arc<Mutex<Vec<usize>>>,
    unsent: Vec<Unsent>,
    /// The memory that the requests in `open` and the responses in `unsent` take.
    bytes: usize,
    queued: usize,
}

/// What a connection's turn has brought.
#[derive(Default)]
pub struct News {
    /// The slots of the requests that are now complete, and must be queued.
    pub requests: Vec<usize>,
    /// The requests that the handler has, and whose streams were reset.
    pub abandoned: Vec<RequestId>,
    /// How many complete requests were reset, those that were still queued included.
    pub cancelled: usize,
    /// What the turn cost, in the units of `admission`.
    pub work: usize,
}

struct SlotWaker {
    slot: usize,
    woken: Arc<Mutex<Vec<usize>>>,
}

impl Wake for SlotWaker {
    fn wake(self: Arc<Self>) {
        self.woken.lock().expect("only one thread has it").push(self.slot);
    }
}

impl Streams {
    /// Adds a stream whose head reached the machine at `arrived`.
    pub fn insert(&mut self, arrived: Time, stream: Stream, news: &mut News) {
        self.bytes += stream.held();
        let slot = self.open.insert(stream);
        if slot == self.wakers.len() {
            self.wakers.push(Arc::new(SlotWaker { slot, woken: self.woken.clone() }).into());
        }
        self.poll(arrived, slot, news);
    }

    /// Looks at the streams to which something has happened since the last time.
    pub fn poll_woken(&mut self, arrived: Time, news: &mut News) {
        let woken = std::mem::take(&mut *self.woken.lock().expect("only one thread has it"));
        woken.into_iter().for_each(|slot| self.poll(arrived, slot, news));
    }

    /// Gives the handler a request that has been queued `since`, unless its stream has been reset meanwhile.
    pub fn serve(&mut self, now: Time, slot: usize, caller: Caller, since: Time, handler: &mut Handler) -> bool {
        // By now the slot may hold a later stream, which has its own place in the queue.
        let stream = self.open.get_mut(slot);
        let Some(stream) = stream.filter(|it| matches!(it.stage, Stage::Queued) && it.since == since) else {
            return false;
        };
        (self.bytes, self.queued) = (self.bytes - stream.held(), self.queued - 1);
        let response = stream.hand_over(caller.id, |request| handler(caller, request));
        self.bytes += stream.held();
        response.iter().for_each(|response| self.respond(now, slot, caller.id, response));
        true
    }

    pub fn respond(&mut self, now: Time, slot: usize, id: RequestId, response: &Response) {
        let is_awaited = |stream: &Stream| matches!(stream.stage, Stage::Handling(awaited) if awaited == id);
        if self.open.get(slot).is_some_and(is_awaited)
            && let Some(unsent) = self.remove(slot).respond(now, response)
        {
            self.bytes += unsent.held();
            self.unsent.push(unsent);
        }
    }

    /// Lets go of the responses that `h2` has finished with.
    pub fn forget_sent(&mut self) {
        self.bytes -= self.unsent.extract_if(.., |it| it.is_gone()).map(|it| it.held()).sum::<usize>();
    }

    /// Resets the transfers that `is_doomed` picks by their start and their size, and returns whether there were any.
    pub fn reset_transfers(&mut self, is_doomed: impl Fn(Time, usize) -> bool) -> bool {
        let doomed = self.incoming().filter(|(_, stream)| is_doomed(stream.since, stream.held()));
        let slots: Vec<_> = doomed.map(|(slot, _)| slot).collect();
        slots.iter().for_each(|&slot| self.remove(slot).refuse());
        let responses = self.unsent.len();
        for mut unsent in self.unsent.extract_if(.., |it| is_doomed(it.since, it.held())) {
            unsent.cancel();
            self.bytes -= unsent.held();
        }
        !slots.is_empty() || self.unsent.len() < responses
    }

    /// Resets the transfers that have held the most memory for the longest, by the rule that `eviction` applies to
    /// connections. Behind a balancer, each stream is another client's. Returns whether there were any.
    pub fn shed(&mut self, now: Time) -> bool {
        let blame = |since, bytes| (now.since(since) + MILLISECOND) * (BYTES_PER_SLOT + bytes) as u64;
        let worst = self.transfers().map(|(since, bytes)| blame(since, bytes)).max().unwrap_or(0);
        self.reset_transfers(|since, bytes| blame(since, bytes) > worst / 2)
    }

    /// The start and the size of each request that the handler does not have yet, and of each unsent response.
    pub fn transfers(&self) -> impl Iterator<Item = (Time, usize)> {
        let requests = self.incoming().map(|(_, stream)| (stream.since, stream.held()));
        requests.chain(self.unsent.iter().map(|unsent| (unsent.since, unsent.held())))
    }

    /// How many of the streams wait in the server's queue.
    pub fn queued(&self) -> usize {
        self.queued
    }

    /// Whether any complete request has yet to be answered.
    pub fn owes_an_answer(&self) -> bool {
        self.open.iter().any(|(_, stream)| matches!(stream.stage, Stage::Queued | Stage::Handling(_)))
    }

    /// The requests that the handler has been given, and has yet to answer.
    pub fn unanswered(&self) -> impl Iterator<Item = RequestId> {
        self.open.iter().filter_map(|(_, stream)| if let Stage::Handling(id) = stream.stage { Some(id) } else { None })
    }

    pub fn held(&self) -> usize {
        self.bytes + self.wakers.len().max(self.unsent.capacity()) * BYTES_PER_SLOT
    }

    fn poll(&mut self, arrived: Time, slot: usize, news: &mut News) {
        let Some(stream) = self.open.get_mut(slot) else { return };
        self.bytes -= stream.held();
        let progress = stream.poll(&mut Context::from_waker(&self.wakers[slot]));
        self.bytes += stream.held();
        match (progress, &stream.stage) {
            (Progress::None, _) => {}
            (Progress::Complete, _) => {
                (stream.stage, stream.since) = (Stage::Queued, arrived);
                news.requests.push(slot);
                self.queued += 1;
            }
            (Progress::Reset, &Stage::Handling(id)) => {
                self.remove(slot);
                news.abandoned.push(id);
                news.cancelled += 1;
            }
            (Progress::Reset, stage) => {
                news.cancelled += usize::from(matches!(stage, Stage::Queued));
                self.remove(slot);
            }
        }
    }

    fn incoming(&self) -> impl Iterator<Item = (usize, &Stream)> {
        self.open.iter().filter(|(_, stream)| matches!(stream.stage, Stage::Receiving(_) | Stage::Queued))
    }

    fn remove(&mut self, slot: usize) -> Stream {
        let stream = self.open.remove(slot);
        self.bytes -= stream.held();
        self.queued -= usize::from(matches!(stream.stage, Stage::Queued));
        stream
    }
}
