//! Prefaulting: a background thread touches fresh memory before the node needs it.
//!
//! The first touch of a huge page can take 4 ms in a virtual machine whose host backs memory lazily. A node whose cache
//! is growing would stop for that long several times a second.

use std::io;
use std::sync::mpsc::{self, SyncSender};

use becalm_net::os;

const AHEAD: usize = 64 << 20;
/// Memory is prefaulted each time that this many bytes have been received, so that a quiet node stays small.
const EVERY: usize = 4 << 20;
const HUGE_PAGE: usize = 2 << 20;

pub struct Prefaulter {
    wake: SyncSender<()>,
    received: usize,
}

impl Prefaulter {
    pub fn start() -> io::Result<Prefaulter> {
        let (wake, wakeups) = mpsc::sync_channel(0);
        os::spawn("prefault", move || {
            os::schedule(os::Urgency::Background);
            for () in wakeups {
                // The allocator keeps this, and hands it out next. If it has as much to spare already, this is quick.
                let mut block = Vec::<u8>::with_capacity(AHEAD);
                block.spare_capacity_mut().iter_mut().step_by(HUGE_PAGE).for_each(|byte| _ = byte.write(1));
                std::hint::black_box(&mut block);
            }
        })?;
        Ok(Prefaulter { wake, received: 0 })
    }

    pub fn received(&mut self, bytes: usize) {
        self.received += bytes;
        if self.received >= EVERY {
            self.received = 0;
            _ = self.wake.try_send(());
        }
    }
}
