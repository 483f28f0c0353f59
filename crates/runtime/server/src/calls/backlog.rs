//! The calls that the calling thread has yet to begin.
//!
//! A new leader starts thousands at once, and has no connection for any, which keeps the thread busy for half a second.
//! They wait in a [`Queue`] like all other excess work, so that the workflows which come later are not late as well. None
//! is refused: one that has waited too long goes first.

use std::sync::{Mutex, MutexGuard};

use becalm_node::Time;
use becalm_node::flow_control::Queue;

/// The queue, and when its newest entry came. Waits are measured up to then, since only a newcomer can overtake.
pub struct Backlog<T>(Mutex<(Queue<T>, Time)>);

impl<T> Default for Backlog<T> {
    fn default() -> Backlog<T> {
        Backlog(Mutex::default())
    }
}

impl<T> Backlog<T> {
    pub fn push(&self, now: Time, call: T) {
        let (queue, newest) = &mut *self.lock();
        queue.push(now, 0, call);
        *newest = now;
    }

    pub fn pop(&self) -> Option<T> {
        let (queue, newest) = &mut *self.lock();
        queue.next_turn(*newest).map(|turn| turn.item)
    }

    fn lock(&self) -> MutexGuard<'_, (Queue<T>, Time)> {
        self.0.lock().expect("no holder panics")
    }
}
