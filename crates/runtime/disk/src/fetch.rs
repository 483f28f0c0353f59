//! Reads that must go to the disk, made on other threads.
//!
//! The node probes its store on its own thread, which is far the cheapest way while the system has the pages. The keys for
//! which it does not are read here, and their values go back through the mailbox. The node bounds how many can wait.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use becalm_node::{Bytes, FETCHES_AT_ONCE};

use super::DiskState;
use crate::mailbox::Report;
use becalm_net::os;

/// Once a key has waited this long the disk is overloaded, and the newest goes first, since its client is still there.
const STANDING_QUEUE: Duration = Duration::from_millis(200);
/// The node reads a longer value again for itself, if it has room for that.
const LONGEST_VALUE: usize = 64 << 10;
/// The node scans about this much at a time.
pub const SHORT_SCAN: usize = 256 << 10;
/// A probe that misses the page cache makes the system begin the read, and would wait if the device's queue were full. So
/// no page is tried while about this many such reads are under way.
const MOST_MISSES: usize = 32;

/// Counts the probes that have missed the page cache, less the fetches that have ended since.
#[derive(Default)]
pub struct Misses(AtomicUsize);

impl Misses {
    pub fn allow_another(&self) -> bool {
        self.0.load(Relaxed) < MOST_MISSES
    }

    pub fn add(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    fn subtract(&self) {
        _ = self.0.fetch_update(Relaxed, Relaxed, |misses| misses.checked_sub(1));
    }
}

/// A key; or the name of a range, with that range.
type Job = (Bytes, Option<Range<Bytes>>);

pub struct Fetcher {
    disk: Arc<DiskState>,
    queue: Arc<Queue>,
    /// The first fetch starts the threads, because most nodes never need them.
    threads: usize,
}

#[derive(Default)]
struct Queue {
    jobs: Mutex<Jobs>,
    filled: Condvar,
}

#[derive(Default)]
struct Jobs {
    /// Each key with the time at which it came, oldest first.
    keys: VecDeque<(Instant, Job)>,
    is_closed: bool,
}

impl Fetcher {
    pub(crate) fn new(disk: Arc<DiskState>) -> Fetcher {
        Fetcher { disk, queue: Arc::default(), threads: 0 }
    }

    pub fn fetch(&mut self, keys: Vec<Bytes>) -> io::Result<()> {
        self.add(keys.into_iter().map(|key| (key, None)))
    }

    pub fn warm(&mut self, name: Bytes, range: Range<Bytes>) -> io::Result<()> {
        self.add([(name, Some(range))].into_iter())
    }

    fn add(&mut self, jobs: impl Iterator<Item = Job>) -> io::Result<()> {
        while self.threads < FETCHES_AT_ONCE {
            let (disk, queue) = (self.disk.clone(), self.queue.clone());
            os::spawn("fetch", move || std::iter::from_fn(|| queue.next()).for_each(|job| disk.fetch(job)))?;
            self.threads += 1;
        }
        let now = Instant::now();
        self.queue.jobs().keys.extend(jobs.map(|job| (now, job)));
        self.queue.filled.notify_one();
        Ok(())
    }
}

impl Drop for Fetcher {
    fn drop(&mut self) {
        self.queue.jobs().is_closed = true;
        self.queue.filled.notify_all();
    }
}

impl Queue {
    /// Waits for a key. Each thread wakes the next, which spares the node's thread a system call for each.
    fn next(&self) -> Option<Job> {
        let is_idle = |jobs: &mut Jobs| jobs.keys.is_empty() && !jobs.is_closed;
        let mut jobs = self.filled.wait_while(self.jobs(), is_idle).expect("no holder panics");
        let (key, has_more) = (jobs.take(Instant::now()), !jobs.keys.is_empty());
        drop(jobs);
        if has_more {
            self.filled.notify_one();
        }
        key
    }

    fn jobs(&self) -> MutexGuard<'_, Jobs> {
        self.jobs.lock().expect("no holder panics")
    }
}

impl Jobs {
    fn take(&mut self, now: Instant) -> Option<Job> {
        let is_standing = now - self.keys.front().filter(|_| !self.is_closed)?.0 >= STANDING_QUEUE;
        if is_standing { self.keys.pop_back() } else { self.keys.pop_front() }.map(|(_, key)| key)
    }
}

impl DiskState {
    fn fetch(&self, (key, range): Job) {
        let value = match range {
            None => self.tree.get(&key).ok().map(Option::unwrap_or_default).filter(|it| it.len() <= LONGEST_VALUE),
            Some(Range { start, end }) => {
                let mut bytes = 0;
                _ = self.tree.scan_with_deleted(&start, &end, &mut |key, value| {
                    bytes += key.len() + value.len();
                    bytes < SHORT_SCAN
                });
                None
            }
        };
        self.metrics.store_hits.fetch_add(value.as_ref().is_some_and(|it| !it.is_empty()).into(), Relaxed);
        self.tree.misses.subtract();
        self.mailbox.post(Report::Fetched(key, value));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_key_goes_first_until_the_queue_stands() {
        let began = Instant::now();
        let mut jobs = Jobs { keys: (0..4).map(|key| (began, (vec![key].into(), None))).collect(), is_closed: false };
        let order = [0, 0, 1, 1].map(|waits| jobs.take(began + waits * STANDING_QUEUE).unwrap().0[0]);
        assert_eq!(order, [0, 1, 3, 2]);
    }

    #[test]
    fn pages_are_tried_again_as_soon_as_any_fetch_has_ended() {
        let misses = Misses::default();
        misses.subtract();
        (0..MOST_MISSES).for_each(|_| misses.add());
        assert!(!misses.allow_another());
        misses.subtract();
        assert!(misses.allow_another());
    }
}
