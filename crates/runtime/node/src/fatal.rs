//! Panics that stop the node even within a leader or a flow, whose own are [contained](crate::contain).

use std::cell::Cell;

thread_local! {
    static HAS_HAPPENED: Cell<bool> = const { Cell::new(false) };
}

/// A panic while this is in scope stops the node. It guards changes to what outlives a leader, such as the cache, since
/// the node must not answer from something that is half changed.
pub struct FatalOnPanic;

impl Drop for FatalOnPanic {
    #[inline]
    fn drop(&mut self) {
        if std::thread::panicking() {
            HAS_HAPPENED.set(true);
        }
    }
}

pub fn has_happened() -> bool {
    HAS_HAPPENED.get()
}
