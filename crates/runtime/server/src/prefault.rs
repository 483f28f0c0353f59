//! Prefaulting: a background thread touches fresh memory before the node needs it.
//!
//! The first touch of a huge page can take 4 ms in a virtual machine whose host backs memory lazily. A node whose cache
//! is growing would stop for that long several times a second.

use std::io;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use becalm_net::os;
use becalm_node::Time;

const AHEAD: usize = 64 << 20;
/// Memory is prefaulted each time that this many bytes have been received, so that a quiet node stays small.
const EVERY: usize = 4 << 20;
const HUGE_PAGE: usize = 2 << 20;
/// After a touch that takes longer than the first of these, the thread rests for as long, up to the second.
const LEAST_FAULT: Duration = Duration::from_micros(200);
const LONGEST_REST: Duration = Duration::from_millis(5);

pub struct Prefaulter {
    wake: SyncSender<()>,
    received: usize,
    /// When the process is to begin to use huge pages, until it has.
    from: Option<Time>,
}

impl Prefaulter {
    pub fn start(from: Time) -> io::Result<Prefaulter> {
        let (wake, wakeups) = mpsc::sync_channel(0);
        os::spawn("prefault", move || {
            os::schedule(os::Urgency::Background);
            for () in wakeups {
                // The allocator keeps this, and hands it out next. If it has as much to spare already, this is quick.
                let mut block = Vec::<u8>::with_capacity(AHEAD);
                for byte in block.spare_capacity_mut().iter_mut().step_by(HUGE_PAGE) {
                    let began = Instant::now();
                    std::hint::black_box(byte.write(1));
                    // A node's loop may be waiting for this core.
                    if began.elapsed() > LEAST_FAULT {
                        std::thread::sleep(began.elapsed().min(LONGEST_REST));
                    }
                }
            }
        })?;
        Ok(Prefaulter { wake, received: 0, from: Some(from) })
    }

    pub fn received(&mut self, now: Time, bytes: usize) {
        if self.from.take_if(|from| *from <= now).is_some() {
            os::use_huge_pages(true);
        }
        self.received += bytes;
        if self.received >= EVERY && self.from.is_none() {
            self.received = 0;
            _ = self.wake.try_send(());
        }
    }
}
