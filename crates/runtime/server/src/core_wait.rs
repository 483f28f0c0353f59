//! Measures the time for which the node's thread is ready to run, and has no core. Only Linux says.
//!
//! The scheduler counts the wait behind other threads. What a hypervisor takes is counted only for the whole machine.
//! Within one iteration, both show as time in which the thread neither ran nor blocked. If it did block, only the
//! scheduler's count tells any of that time from the blocking.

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
    stat: Option<File>,
    ticks: Ticks,
    at_start: Option<Usage>,
}

/// What the machine's cores have spent their time on, in the order of `/proc/stat`.
type Ticks = [u64; 8];

/// A thread's CPU time, its time in the scheduler's queue, and how often it has blocked.
#[derive(Clone, Copy)]
struct Usage {
    ran: Micros,
    queued: Micros,
    blocked: libc::c_long,
}

impl Usage {
    /// How much of the time since `start`, which `took` so long, was spent without a core.
    fn lost_since(&self, start: &Usage, took: Micros) -> Micros {
        let not_running = took.saturating_sub(self.ran - start.ran);
        if self.blocked == start.blocked { not_running } else { not_running.min(self.queued - start.queued) }
    }
}

impl CoreWait {
    /// The default measures nothing.
    pub fn of_this_thread() -> CoreWait {
        let [schedstat, stat] = ["/proc/thread-self/schedstat", "/proc/stat"].map(|path| File::open(path).ok());
        CoreWait { schedstat, stat, ..CoreWait::default() }
    }

    pub fn begin_iteration(&mut self) {
        self.at_start = self.schedstat.as_ref().and_then(usage);
    }

    /// How much of an iteration, which `took` so long, was spent without a core.
    pub fn end_iteration(&self, took: Micros) -> Micros {
        let at_end = self.schedstat.as_ref().filter(|_| took >= WORTH_A_LOOK).and_then(usage);
        self.at_start.zip(at_end).map_or(0, |(start, end)| end.lost_since(&start, took))
    }

    /// Once a second, gives the percentage of the time since the last such answer that was spent without a core.
    pub fn take_due(&mut self, now: Time) -> Option<u8> {
        let schedstat = self.schedstat.as_ref().filter(|_| now >= self.last.0 + SECOND)?;
        let elapsed = now - std::mem::replace(&mut self.last.0, now);
        let total = time_queued(schedstat)?;
        let queued = total.saturating_sub(std::mem::replace(&mut self.last.1, total));
        let ticks = self.stat.as_ref().and_then(first_numbers).unwrap_or_default();
        let before = std::mem::replace(&mut self.ticks, ticks);
        let stolen = percent_stolen(std::array::from_fn(|at| ticks[at].saturating_sub(before[at])));
        Some((100 * queued / elapsed).clamp(stolen, 100) as u8)
    }
}

fn time_queued(schedstat: &File) -> Option<Micros> {
    first_numbers(schedstat).map(|[_, nanoseconds]| nanoseconds / 1000)
}

fn first_numbers<const N: usize>(file: &File) -> Option<[u64; N]> {
    let mut start = [0; 256];
    let length = file.read_at(&mut start, 0).ok()?;
    let numbers = str::from_utf8(&start[..length]).ok()?.split_whitespace().filter_map(|word| word.parse().ok());
    Vec::from_iter(numbers.take(N)).try_into().ok()
}

/// The share of the time that the machine wanted, which its hypervisor withheld. On a quiet machine that is only noise.
fn percent_stolen(ticks: Ticks) -> u64 {
    let ([_, _, _, idle, awaiting_disk, _, _, stolen], all) = (ticks, ticks.iter().sum::<u64>());
    let wanted = all - idle - awaiting_disk;
    if 2 * wanted > all { 100 * stolen / wanted } else { 0 }
}

#[cfg(target_os = "linux")]
fn usage(schedstat: &File) -> Option<Usage> {
    // SAFETY: both structures are all numbers, so zeros are valid, and each call writes only to its own.
    let (time, usage, failed) = unsafe {
        let (mut time, mut usage): (libc::timespec, libc::rusage) = std::mem::zeroed();
        let failed = libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) != 0
            || libc::getrusage(libc::RUSAGE_THREAD, &mut usage) != 0;
        (time, usage, failed)
    };
    let ran = time.tv_sec as Micros * SECOND + time.tv_nsec as Micros / 1000;
    (!failed).then_some(Usage { ran, queued: time_queued(schedstat)?, blocked: usage.ru_nvcsw })
}

#[cfg(not(target_os = "linux"))]
fn usage(_: &File) -> Option<Usage> {
    None
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_counts_only_on_a_machine_that_wanted_half_of_its_cores() {
        assert_eq!(percent_stolen([200, 0, 100, 200, 0, 0, 0, 300]), 50);
        assert_eq!(percent_stolen([2, 0, 1, 790, 0, 0, 0, 7]), 0);
        assert_eq!(percent_stolen([0; 8]), 0);
    }

    #[test]
    fn time_that_a_thread_spent_blocked_is_not_lost() {
        let (mut core_wait, began) = (CoreWait::of_this_thread(), std::time::Instant::now());
        let queued = |it: &CoreWait| it.schedstat.as_ref().and_then(time_queued).unwrap_or(0);
        let queued_before = queued(&core_wait);
        core_wait.begin_iteration();
        std::thread::sleep(std::time::Duration::from_millis(20));
        let lost = core_wait.end_iteration(began.elapsed().as_micros() as Micros);
        assert!(lost <= queued(&core_wait) - queued_before);
    }

    #[test]
    fn the_wait_for_a_core_is_lost_even_in_an_iteration_that_blocked() {
        let start = Usage { ran: 0, queued: 0, blocked: 0 };
        let lost = |blocked| Usage { ran: 4, queued: 15, blocked }.lost_since(&start, 24);
        assert_eq!([0, 1].map(lost), [20, 15]);
    }
}
