//! What other threads ask of the calling thread.
//!
//! A new leader starts thousands of calls at once, and has no connection for any, which keeps the thread busy for a while.
//! They wait in a [`Queue`] like all other excess work, so that the workflows which come later are not late as well. None
//! is refused: one that has waited too long goes first.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use becalm_node::flow_control::Queue;
use becalm_node::{CallId, Time};
use mio::Waker;

use super::request::Request;
use super::resolver::Lookup;

/// How much of long responses may be read for one iteration of the node's loop. Services can send faster than a leader
/// can parse and log. What has to wait stays in the kernel, as a call that is still in flight.
const BYTES_PER_ITERATION: usize = 4 << 20;

pub struct Inbox {
    waker: Waker,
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
}

#[derive(Default)]
pub struct News {
    pub abandoned: Vec<CallId>,
    pub lookups: Vec<Lookup>,
}

impl Inbox {
    pub fn new(waker: Waker) -> Inbox {
        Inbox { waker, contents: Mutex::new(Contents { allowance: BYTES_PER_ITERATION, ..Contents::default() }) }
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
        drop(contents);
        if !was_woken {
            self.waker.wake().expect("the waker's file is open");
        }
    }

    fn lock(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("no holder panics")
    }
}
