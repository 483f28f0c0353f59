//! Paces the reading of long responses to what the node's thread takes.
//!
//! Services can send faster than a leader can parse and log. What has to wait stays in the kernel, as a call that is
//! still in flight. Only a finished response uses up the allowance, so those that stall keep no other waiting.

use tokio::sync::{Mutex, watch};

/// How much may be read for one iteration of the node's loop.
const BYTES_PER_ITERATION: usize = 4 << 20;

pub struct Pace {
    allowance: watch::Sender<usize>,
    /// Lets responses begin one at a time, in order. If all began at once, they would exceed the budget for those
    /// that have come in part.
    line: Mutex<()>,
}

impl Pace {
    pub fn new() -> Pace {
        Pace { allowance: watch::Sender::new(BYTES_PER_ITERATION), line: Mutex::new(()) }
    }

    /// The node's thread calls this in each iteration, once it has taken the responses that were read.
    pub fn renew(&self, has_room: bool) {
        let renewed = if has_room { BYTES_PER_ITERATION } else { 0 };
        self.allowance.send_if_modified(|allowance| std::mem::replace(allowance, renewed) < renewed);
    }

    /// Waits until a long response may be read.
    pub async fn wait_for_turn(&self) {
        let _first_in_line = self.line.lock().await;
        let _ = self.allowance.subscribe().wait_for(|&allowance| allowance > 0).await;
        tokio::task::yield_now().await;
    }

    pub fn spend(&self, bytes: usize) {
        self.allowance.send_modify(|allowance| *allowance = allowance.saturating_sub(bytes));
    }
}
