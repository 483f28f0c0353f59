//! Keeps the store's writes from getting in the log's way.
//!
//! Left alone, a table would reach the disk all at once when it is synced, and a sync of the log would wait behind it.
//! And replicas fill up together, so left alone they would all want a core together. They work only as fast as they must.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use becalm_net::os;
use becalm_node::Pressure;

/// The lowest rate that writes are held to, in bytes a second.
const SLOWEST: u64 = 16 << 20;
/// A checkpoint takes this share of the time that it took to gather, so that those of three replicas need not overlap.
const SHARE_OF_TIME: f64 = 0.3;
/// It is also to be written by the time that the node is this far towards its next one. That is further, because the keys that are
/// in use all change again at once, and so a node covers the first part of the way much faster than the rest.
const SHARE_OF_ROOM: f64 = 0.5;
/// It takes no longer than the first of these, or than the second once something waits for it.
const LONGEST_CHECKPOINT: [Duration; 2] = [Duration::from_secs(15), Duration::from_secs(3)];
/// Time that is lost within a step is made up, and then what it has written is sent to the disk.
const STEP_BYTES: u64 = 1 << 20;
/// The thread rests after this many bytes, which take about 0.2 ms. A low priority is not enough: once it has a core, the
/// system may leave it there for several milliseconds, and the requests that pile up meanwhile take many times as long to
/// work off. See `journal/cache-misses.md`.
const BURST_BYTES: u64 = 32 << 10;
/// The library does not say which tables it is writing, but they are among the newest.
const NEWEST_TABLES: usize = 6;

/// The bytes a second at which to go on with a checkpoint that has taken `elapsed` so far. The time that the node took to
/// gather it foretells how long it may take, and the pressure corrects that if the node's writes have sped up since.
pub fn checkpoint_rate(bytes: usize, gathered_in: Duration, elapsed: Duration, pressure: &Pressure) -> u64 {
    let longest = LONGEST_CHECKPOINT[usize::from(pressure.is_awaited())];
    let foretold = gathered_in.mul_f64(SHARE_OF_TIME).min(longest).as_secs_f64();
    let seconds = match pressure.used_share() / SHARE_OF_ROOM {
        1.0.. => 0.0,
        0.0 => foretold,
        due => foretold.min(elapsed.as_secs_f64() / due),
    };
    (bytes as f64 / seconds) as u64
}

/// Limits the rate of the store's writes.
#[derive(Clone)]
pub struct Throttle {
    tables: PathBuf,
    step_began: Instant,
    bytes: u64,
}

impl Throttle {
    pub fn new(store: &Path) -> Throttle {
        Throttle { tables: store.join("tables"), step_began: Instant::now(), bytes: 0 }
    }

    /// `rate` gives the bytes a second that writes are now held to.
    pub fn spend(&mut self, bytes: usize, rate: impl FnOnce() -> u64) {
        let bursts = self.bytes / BURST_BYTES;
        self.bytes += bytes as u64;
        if self.bytes / BURST_BYTES > bursts {
            let allowed = Duration::from_micros(self.bytes * 1_000_000 / rate().max(SLOWEST));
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
        let mut throttle = Throttle::new(Path::new("nowhere"));
        (0..512).for_each(|_| throttle.spend(1 << 10, || 32 << 20));
        assert!(began.elapsed() >= Duration::from_millis(15));
    }

    /// A busy machine can only make it slower. The numbers are so large that a pause which is far too long never ends.
    #[test]
    fn writing_goes_no_faster_than_its_rate() {
        let began = Instant::now();
        let mut throttle = Throttle::new(Path::new("nowhere"));
        (0..4).for_each(|_| throttle.spend(1 << 37, || 1 << 40));
        assert!(began.elapsed() >= Duration::from_millis(500));
    }

    #[test]
    fn a_checkpoint_is_slow_until_the_node_fills_up_or_something_waits_for_it() {
        let seconds = |gathered_in, elapsed, used_per_mille, is_awaited| {
            let pressure = Pressure::default();
            pressure.set_used(used_per_mille);
            if is_awaited {
                pressure.mark_awaited();
            }
            let [gathered_in, elapsed] = [gathered_in, elapsed].map(Duration::from_secs);
            (1e9 / checkpoint_rate(1_000_000_000, gathered_in, elapsed, &pressure) as f64).round() as u64
        };
        assert_eq!([seconds(40, 0, 0, false), seconds(40, 4, 100, false), seconds(3600, 4, 0, false)], [12, 12, 15]);
        assert_eq!([seconds(3600, 1, 250, false), seconds(3600, 9, 500, false), seconds(40, 1, 0, true)], [2, 0, 3]);
        assert_eq!(seconds(40, 4, 160, false), 12, "the keys in use have changed again, which is no surge");
    }
}
