//! CPU affinity: which cores the node's thread runs on, on a machine that it shares with other nodes. It has an effect
//! only on Linux.
//!
//! Most of what a request costs is cache misses, and a thread that wakes on another core each time finds nothing there.
//! So a busy node keeps to the cores that it was given. A quiet one runs anywhere, since it has nothing to keep warm
//! and those cores may be taken.

use becalm_node::{MILLISECOND, Micros, Time};

use crate::os;

const WINDOW: Micros = 250 * MILLISECOND;
/// The node counts as busy if it receives this many bytes in one [`WINDOW`].
const BUSY: usize = 256 << 10;

pub struct CpuAffinity {
    own: Vec<usize>,
    taken: bool,
    window_began: Time,
    bytes: usize,
}

impl CpuAffinity {
    /// `own` lists the cores to keep to while busy. If it is empty, the system schedules the thread as it likes.
    pub fn new(own: Vec<usize>) -> CpuAffinity {
        CpuAffinity { own, taken: false, window_began: Time::MIN, bytes: 0 }
    }

    pub fn received(&mut self, now: Time, bytes: usize) {
        self.bytes += bytes;
        if now < self.window_began + WINDOW || self.own.is_empty() {
            return;
        }
        let busy = std::mem::take(&mut self.bytes) >= BUSY;
        self.window_began = now;
        if std::mem::replace(&mut self.taken, busy) != busy {
            os::keep_to(busy.then_some(&self.own));
        }
    }
}
