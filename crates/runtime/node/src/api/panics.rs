//! Panics that must not stop the node.
//!
//! A flow and a leader are both built again from their group's state, so what makes one panic makes each successor panic
//! too. If that ended the process, it would end every replica of the shard in turn, and their lattices with them. Neither
//! changes stored data except by proposing a whole Raft entry, so either can be dropped at any point. That is not so
//! of what a leader shares with the rest of the node, where a panic is [fatal](crate::fatal).

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// Runs a flow or a leader. After `None`, whatever `code` was changing must be dropped. The panic's hook has logged it.
pub(crate) fn contain<T>(code: impl FnOnce() -> T) -> Option<T> {
    match catch_unwind(AssertUnwindSafe(code)) {
        Ok(result) => Some(result),
        Err(panic) if crate::fatal::has_happened() => resume_unwind(panic),
        #[cfg(feature = "sim")]
        Err(panic) if !ARE_EXPECTED.get() => resume_unwind(panic),
        Err(_) => None,
    }
}

#[cfg(feature = "sim")]
thread_local! {
    static ARE_EXPECTED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Has this thread's nodes survive panics as a real node does. Otherwise a test or a simulation fails at the first.
#[cfg(feature = "sim")]
pub fn expect_panics() {
    ARE_EXPECTED.set(true);
}
