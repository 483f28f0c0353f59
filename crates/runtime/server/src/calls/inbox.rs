//! What other threads ask of the calling thread.
//!
//! A new leader starts thousands of calls at once, and has no connection for any, which keeps the thread busy for a while.
//! They wait in a [`Queue`] like all other excess work, so that the workflows which come later are not late as well. None
//! is refused: one that has waited too long goes first.

use std::collections::BTreeMap;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

use becalm_node::flow_control::Queue;
use becalm_node::{CallId, Time};
use mio::Waker;

use super::request::Request;
use super::resolver::Lookup;

/// How much of long responses may be read for one iteration of the node's loop. Services can send faster than a leader
/// can parse and log. What has to wait stays in the kernel, as a call that is still in flight.
const BYTES_PER_ITERATION: usize = 4 << 20;

pub struct Inbox {
    /// These end the calling thread's poll, and its rest.
    waker: Waker,
    told: Condvar,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    is_woken: bool,
    unbegun: BTreeMap<CallId, Request>,
    backlog: Queue<CallId>,
    /// When the newest call came. Waits are measured up to then, since only a newcomer can overtake.
    newest: Time,
    news: News,
    allowance: usize,
    /// The length of the node's epochs, or zero.
    epoch: Duration,
    is_awaiting_an_epoch: bool,
}

#[derive(Default)]
pub struct News {
    pub abandoned: Vec<CallId>,
    pub lookups: Vec<Lookup>,
}

impl Inbox {
    pub fn new(waker: Waker) -> Inbox {
        let contents = Mutex::new(Contents { allowance: BYTES_PER_ITERATION, ..Contents::default() });
        Inbox { waker, told: Condvar::new(), contents }
    }

    pub fn push(&self, now: Time, id: CallId, request: Request) {
        self.tell(|contents| {
            contents.unbegun.insert(id, request);
            contents.backlog.push(now, 0, id);
            contents.newest = now;
        });
    }

    pub fn pop(&self) -> Option<(CallId, Request)> {
        let Contents { backlog, newest, unbegun, .. } = &mut *self.lock();
        std::iter::from_fn(|| backlog.next_turn(*newest)).find_map(|turn| unbegun.remove_entry(&turn.item))
    }

    /// Returns whether the call had yet to begin, in which case the calling thread will never hear of it.
    pub fn abandon(&self, id: CallId) -> bool {
        let was_unbegun = self.lock().unbegun.remove(&id).is_some();
        if !was_unbegun {
            self.tell(|contents| contents.news.abandoned.push(id));
        }
        was_unbegun
    }

    pub fn post_lookup(&self, lookup: Lookup) {
        self.tell(|contents| contents.news.lookups.push(lookup));
    }

    /// Whatever comes after this wakes the calling thread again.
    pub fn take_news(&self) -> News {
        let mut contents = self.lock();
        contents.is_woken = false;
        std::mem::take(&mut contents.news)
    }

    pub fn keep_epochs(&self, length: Duration) {
        self.lock().epoch = length;
    }

    /// Waits out the rest of a turn of this `length`, of which so much has been `spent`. While the node keeps epochs, a turn
    /// lasts instead until the calls of the next epoch come, or for a little over an epoch if none does.
    pub fn rest(&self, length: Duration, spent: Duration) {
        let mut contents = self.lock();
        if contents.epoch.is_zero() {
            drop(contents);
            std::thread::sleep(length.saturating_sub(spent));
        } else if !contents.is_woken {
            contents.is_awaiting_an_epoch = true;
            let limit = (contents.epoch * 5 / 4).saturating_sub(spent);
            self.told.wait_timeout(contents, limit).expect("no holder panics").0.is_awaiting_an_epoch = false;
        }
    }

    pub fn renew_allowance(&self, has_room: bool) {
        let before = std::mem::replace(&mut self.lock().allowance, if has_room { BYTES_PER_ITERATION } else { 0 });
        if has_room && before == 0 {
            self.tell(|_| ());
        }
    }

    pub fn has_allowance(&self) -> bool {
        self.lock().allowance > 0
    }

    /// Only a finished response uses up the allowance, so those that stall keep no other waiting.
    pub fn spend(&self, bytes: usize) {
        let allowance = &mut self.lock().allowance;
        *allowance = allowance.saturating_sub(bytes);
    }

    fn tell(&self, change: impl FnOnce(&mut Contents)) {
        let mut contents = self.lock();
        change(&mut contents);
        let was_woken = std::mem::replace(&mut contents.is_woken, true);
        let is_awaiting_an_epoch = std::mem::take(&mut contents.is_awaiting_an_epoch);
        drop(contents);
        if !was_woken {
            self.waker.wake().expect("the waker's file is open");
        }
        if is_awaiting_an_epoch {
            self.told.notify_one();
        }
    }

    fn lock(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("no holder panics")
    }
}

#[test]
fn a_rest_for_an_epoch_ends_when_the_thread_is_told_anything() {
    let poll = mio::Poll::new().unwrap();
    let inbox = Inbox::new(Waker::new(poll.registry(), mio::Token(0)).unwrap());
    inbox.keep_epochs(Duration::from_secs(3600));
    std::thread::scope(|scope| {
        scope.spawn(|| inbox.abandon(7));
        inbox.rest(Duration::ZERO, Duration::ZERO);
    });
    assert_eq!(inbox.take_news().abandoned, [7]);
}
