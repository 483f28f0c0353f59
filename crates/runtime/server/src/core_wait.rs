//! Measures for how much of each second the node's thread is ready to run, and has no core. Only Linux says.

use std::fs::File;
use std::os::unix::fs::FileExt;

use becalm_node::{Micros, SECOND, Time};

pub struct CoreWait {
    schedstat: Option<File>,
    /// When the thread's total wait was last read, and what it was.
    last: (Time, Micros),
}

impl CoreWait {
    pub fn of_this_thread() -> CoreWait {
        CoreWait { schedstat: File::open("/proc/thread-self/schedstat").ok(), last: (Time::MIN, 0) }
    }

    /// Once a second, gives the percentage of the time since the last such answer that was spent waiting.
    pub fn take_due(&mut self, now: Time) -> Option<u8> {
        let (schedstat, mut line) = (self.schedstat.as_ref().filter(|_| now >= self.last.0 + SECOND)?, [0; 80]);
        let elapsed = now - std::mem::replace(&mut self.last.0, now);
        let length = schedstat.read_at(&mut line, 0).ok()?;
        let total = str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?.parse::<u64>().ok()? / 1000;
        let waited = total.saturating_sub(std::mem::replace(&mut self.last.1, total));
        Some((100 * waited / elapsed).min(100) as u8)
    }
}
