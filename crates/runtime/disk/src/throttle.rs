//! Keeps the store's writes from getting in the log's way.
//!
//! Left alone, a table would reach the disk all at once when it is synced, and a sync of the log would wait behind it.
//! And replicas fill up together, so left alone they would all want a core together. They work only as fast as they must.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use becalm_net::os;

/// The lowest rate that writes are held to, in bytes a second.
const SLOWEST: u64 = 32 << 20;
/// Time that is lost within a step is made up, and then what it has written is sent to the disk.
const STEP_BYTES: u64 = 1 << 20;
/// The thread rests after this many bytes, which take about 0.2 ms. A low priority is not enough: once it has a core, the
/// system may leave it there for several milliseconds, and the requests that pile up meanwhile take many times as long to
/// work off. See `journal/cache-misses.md`.
const BURST_BYTES: u64 = 32 << 10;
/// The library does not say which tables it is writing, but they are among the newest.
const NEWEST_TABLES: usize = 6;

/// Limits the rate of the store's writes.
#[derive(Clone)]
pub struct Throttle {
    tables: PathBuf,
    /// The rate that writes are held to, in bytes a second.
    rate: Arc<AtomicU64>,
    step_began: Instant,
    bytes: u64,
}

impl Throttle {
    pub fn new(store: &Path, rate: Arc<AtomicU64>) -> Throttle {
        Throttle { tables: store.join("tables"), rate, step_began: Instant::now(), bytes: 0 }
    }

    pub fn spend(&mut self, bytes: usize) {
        let bursts = self.bytes / BURST_BYTES;
        self.bytes += bytes as u64;
        if self.bytes / BURST_BYTES > bursts {
            let allowed = Duration::from_micros(self.bytes * 1_000_000 / self.rate.load(Relaxed).max(SLOWEST));
            std::thread::sleep(allowed.saturating_sub(self.step_began.elapsed()));
        }
        if self.bytes >= STEP_BYTES {
            (self.step_began, self.bytes) = (Instant::now(), 0);
            self.start_writeback();
        }
    }

    fn start_writeback(&self) {
        let entries = fs::read_dir(&self.tables).into_iter().flatten().flatten();
        let mut ids: Vec<u64> = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
        ids.sort_unstable();
        let newest = ids.iter().rev().take(NEWEST_TABLES);
        newest.flat_map(|id| File::open(self.tables.join(id.to_string()))).for_each(|file| os::start_writeback(&file));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writing_rests_long_before_a_step_is_over() {
        let began = Instant::now();
        let mut throttle = Throttle::new(Path::new("nowhere"), Arc::new(SLOWEST.into()));
        (0..512).for_each(|_| throttle.spend(1 << 10));
        assert!(began.elapsed() >= Duration::from_millis(15));
    }

    /// A busy machine can only make it slower. The numbers are so large that a pause which is far too long never ends.
    #[test]
    fn writing_goes_no_faster_than_its_rate() {
        let began = Instant::now();
        let mut throttle = Throttle::new(Path::new("nowhere"), Arc::new((1 << 40).into()));
        (0..4).for_each(|_| throttle.spend(1 << 37));
        assert!(began.elapsed() >= Duration::from_millis(500));
    }
}
