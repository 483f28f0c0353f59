//! Where and when the node's threads run, on a machine that they share with other nodes. Only Linux is told.
//!
//! Most of what a request costs is cache misses, and a thread that wakes on another core each time finds nothing there.
//! So a busy node keeps to the cores that it was given. A quiet one runs anywhere, since it has nothing to keep warm
//! and those cores may be taken.

use becalm_node::{MILLISECOND, Time};

use crate::os;

const WINDOW: Time = 250 * MILLISECOND;
/// In bytes received in a window.
const BUSY: usize = 256 << 10;

pub struct CpuAffinity {
    own: Vec<usize>,
    taken: bool,
    window_began: Time,
    bytes: usize,
}

impl CpuAffinity {
    /// With no cores of its own, the node is left to the system.
    pub fn new(own: Vec<usize>) -> CpuAffinity {
        CpuAffinity { own, taken: false, window_began: 0, bytes: 0 }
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
