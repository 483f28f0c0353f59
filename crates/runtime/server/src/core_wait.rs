//! Measures the time for which the node's thread is ready to run, and has no core. Only Linux says.
//!
//! The scheduler counts the wait behind other threads. What a hypervisor takes shows only as an iteration that lasted
//! longer than it ran, although the thread never blocked.

use std::fs::File;
use std::os::unix::fs::FileExt;

use becalm_node::{MILLISECOND, Micros, SECOND, Time};

/// A shorter iteration has lost too little to be worth a system call.
const WORTH_A_LOOK: Micros = MILLISECOND;

#[derive(Default)]
pub struct CoreWait {
    schedstat: Option<File>,
    /// When the scheduler's total was last read, and what it was.
    last: (Time, Micros),
    /// What iterations have lost since then.
    lost: Micros,
    at_start: Option<Usage>,
}

/// A thread's CPU time, and how often it has blocked.
#[derive(Clone, Copy)]
struct Usage {
    ran: Micros,
    blocked: libc::c_long,
}

impl CoreWait {
    /// The default measures nothing.
    pub fn of_this_thread() -> CoreWait {
        CoreWait { schedstat: File::open("/proc/thread-self/schedstat").ok(), ..CoreWait::default() }
    }

    pub fn begin_iteration(&mut self) {
        self.at_start = self.schedstat.as_ref().and_then(|_| usage());
    }

    /// How much of an iteration, which `took` so long, was spent without a core.
    pub fn end_iteration(&mut self, took: Micros) -> Micros {
        let ends = self.at_start.filter(|_| took >= WORTH_A_LOOK).and_then(|start| Some((start, usage()?)));
        let unbroken = ends.filter(|(start, end)| start.blocked == end.blocked);
        let lost = unbroken.map_or(0, |(start, end)| took.saturating_sub(end.ran - start.ran));
        self.lost += lost;
        lost
    }

    /// Once a second, gives the percentage of the time since the last such answer that was spent without a core.
    pub fn take_due(&mut self, now: Time) -> Option<u8> {
        let (schedstat, mut line) = (self.schedstat.as_ref().filter(|_| now >= self.last.0 + SECOND)?, [0; 80]);
        let elapsed = now - std::mem::replace(&mut self.last.0, now);
        let length = schedstat.read_at(&mut line, 0).ok()?;
        let total = str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?.parse::<u64>().ok()? / 1000;
        let queued = total.saturating_sub(std::mem::replace(&mut self.last.1, total));
        // The two overlap, by an amount that is not known.
        Some((100 * queued.max(std::mem::take(&mut self.lost)) / elapsed).min(100) as u8)
    }
}

#[cfg(target_os = "linux")]
fn usage() -> Option<Usage> {
    // SAFETY: both structures are all numbers, so zeros are valid, and each call writes only to its own.
    let (time, usage, failed) = unsafe {
        let (mut time, mut usage): (libc::timespec, libc::rusage) = std::mem::zeroed();
        let failed = libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) != 0
            || libc::getrusage(libc::RUSAGE_THREAD, &mut usage) != 0;
        (time, usage, failed)
    };
    let ran = time.tv_sec as Micros * SECOND + time.tv_nsec as Micros / 1000;
    (!failed).then_some(Usage { ran, blocked: usage.ru_nvcsw })
}

#[cfg(not(target_os = "linux"))]
fn usage() -> Option<Usage> {
    None
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    #[test]
    fn time_that_a_thread_spent_blocked_is_not_lost() {
        let mut core_wait = CoreWait::of_this_thread();
        core_wait.begin_iteration();
        std::thread::sleep(std::time::Duration::from_millis(20));
        assert_eq!(core_wait.end_iteration(20 * MILLISECOND), 0);
    }
}
