//! The short answers of one iteration over HTTP/1.1, which are sent together at its end.
//!
//! Sending them is half of a gateway's work, all of it in the kernel, and the only part that needs none of its state. So when
//! there are many, the *send thread* works through them from the last, while the server's own works from the first. That
//! turns another core's time into time for a gateway that is behind. It is of use only at once, so the thread is as urgent as a node's.
//!
//! The server does not wait for it. It sends whatever the send thread has not begun, and an answer which that is in the middle of
//! holds up only its own connection. Nor does the send thread decide anything: it writes once, and the server deals with
//! whatever is left, as after a write of its own. See `journal/send-thread.md`.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};

use becalm_node::{MILLISECOND, Time, prefetch};
use mio::net::TcpStream;

use super::connection::LONG_READ;
use super::{Response, Server};
use crate::os;

/// A longer answer is written at once, while it is still in the CPU's cache.
pub const LONGEST_BODY: usize = 4 << 10;
/// So many answers take about half of a batch interval, and waking the send thread costs about as much as one of them.
pub const SHARED_FROM: usize = 40;

#[derive(Default)]
pub struct Outgoing {
    open: Batch,
    /// The answers of ended batches that have yet to go back to their connections. Only one that the send thread is writing stays here.
    unsettled: Vec<(Arc<Batch>, usize)>,
    send_thread: Option<SyncSender<Arc<Batch>>>,
}

#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    answers: Vec<Answer>,
}

struct Answer {
    connection_id: usize,
    /// Whoever has the lock may write. The server empties it before anything else writes to the socket, or closes it.
    unsent: Mutex<Option<Unsent>>,
}

struct Unsent {
    stream: Arc<TcpStream>,
    bytes: Range<usize>,
    is_tried: bool,
}

impl Batch {
    /// Writes an answer once, unless the other thread has come to it first. Returns whether it did.
    fn try_to_send(&self, answer: &Answer) -> bool {
        let Ok(mut unsent) = answer.unsent.try_lock() else { return false };
        let Some(unsent) = unsent.as_mut().filter(|it| !it.is_tried) else { return false };
        // A failure is met again by the write of what is left.
        unsent.bytes.start += (&*unsent.stream).write(&self.bytes[unsent.bytes.clone()]).unwrap_or(0);
        unsent.is_tried = true;
        true
    }
}

impl Outgoing {
    fn end_batch(&mut self) -> Arc<Batch> {
        let batch = Arc::new(std::mem::take(&mut self.open));
        self.unsettled.extend((0..batch.answers.len()).map(|index| (batch.clone(), index)));
        batch
    }

    /// Plays a send thread that has written the first `length` bytes of the last answer, and loses its core for as long as `meanwhile` takes.
    #[cfg(test)]
    pub fn stall_in_last_answer(&mut self, length: usize) -> impl FnOnce(&mut dyn FnMut()) + use<> {
        let batch = self.end_batch();
        move |meanwhile| {
            let mut lock = batch.answers.last().unwrap().unsent.lock().unwrap();
            let unsent = lock.as_mut().unwrap();
            unsent.bytes.start += (&*unsent.stream).write(&batch.bytes[unsent.bytes.clone()][..length]).unwrap();
            unsent.is_tried = true;
            meanwhile();
        }
    }

    /// Drops the answer of a connection that is being closed. Only this can wait for the send thread, and only a shortage of memory
    /// closes such a connection.
    pub fn withdraw(&mut self, connection_id: usize) {
        let unsettled = self.unsettled.iter().map(|(batch, index)| &batch.answers[*index]);
        for answer in self.open.answers.iter().chain(unsettled).filter(|it| it.connection_id == connection_id) {
            *answer.unsent.lock().expect("no holder panics") = None;
        }
    }
}

impl Server {
    /// Starts the send thread.
    pub fn with_send_thread(mut self) -> io::Result<Server> {
        let (sender, batches) = mpsc::sync_channel::<Arc<Batch>>(1);
        std::thread::Builder::new().name(becalm_cluster::SEND_THREAD.into()).spawn(move || {
            os::schedule(os::Urgency::Iteration);
            for batch in batches {
                _ = batch.answers.iter().rev().all(|answer| batch.try_to_send(answer));
            }
        })?;
        self.outgoing.send_thread = Some(sender);
        Ok(self)
    }

    /// Adds the answer of a connection that [may defer](super::Connection::may_defer) it to this iteration's.
    pub(super) fn defer(&mut self, now: Time, connection_id: usize, response: Response) {
        let (connection, Batch { bytes, answers }) = (&mut self.connections[connection_id], &mut self.outgoing.open);
        let start = bytes.len();
        match connection.defer(now, bytes, response) {
            Ok(stream) => {
                let unsent = Unsent { stream, bytes: start..bytes.len(), is_tried: false };
                answers.push(Answer { connection_id, unsent: Mutex::new(Some(unsent)) });
            }
            Err(_) => self.close(connection_id),
        }
    }

    pub(super) fn send_deferred(&mut self, now: Time) {
        if self.outgoing.open.answers.is_empty() {
            return;
        }
        let batch = self.outgoing.end_batch();
        if let Some(sender) = self.outgoing.send_thread.as_ref().filter(|_| batch.answers.len() >= SHARED_FROM) {
            // The channel is full if the send thread has had no core since the last batch.
            _ = sender.try_send(batch.clone());
        }
        batch.answers.iter().for_each(|answer| _ = batch.try_to_send(answer));
        self.settle_deferred(now);
        if let Some(mut spare) = Arc::into_inner(batch) {
            spare.answers.clear();
            spare.bytes.clear();
            spare.bytes.shrink_to(4 * LONG_READ);
            self.outgoing.open = spare;
        }
    }

    /// Gives back to their connections the answers that the send thread is not writing.
    pub(super) fn settle_deferred(&mut self, now: Time) {
        let connection_ids = self.outgoing.unsettled.iter().map(|(batch, index)| batch.answers[*index].connection_id);
        connection_ids.filter_map(|id| self.connections.get(id)).for_each(prefetch);
        for at in (0..self.outgoing.unsettled.len()).rev() {
            let (batch, index) = &self.outgoing.unsettled[at];
            let Answer { connection_id, ref unsent } = batch.answers[*index];
            let Ok(unsent) = unsent.try_lock().map(|mut it| it.take()) else { continue };
            let (batch, _) = self.outgoing.unsettled.swap_remove(at);
            let Some(Unsent { bytes, .. }) = unsent else { continue };
            let connection = &mut self.connections[connection_id];
            let outcome = connection.settle(now, &batch.bytes[bytes]);
            if connection.socket.has_hung_up() {
                self.ready.push(connection_id);
            }
            self.review(now, connection_id, outcome);
            self.enqueue(now, connection_id);
        }
    }

    /// When the server must next see whether the send thread has finished.
    pub(super) fn next_settling(&self) -> Time {
        if self.outgoing.unsettled.is_empty() { Time::MAX } else { self.last_iteration + MILLISECOND }
    }
}
