//! Holds all of a machine's copying to one rate, so that its disk and its network go on serving requests.

use std::io::{self, Read};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A copy that has fallen behind its rate may make up for this much.
const BURST: Duration = Duration::from_millis(50);

pub struct Throttle {
    bytes_per_second: AtomicU64,
    /// When all that has been copied would have been done, at that rate.
    due: Mutex<Instant>,
}

pub struct Throttled<'a, R> {
    pub reader: R,
    pub throttle: Option<&'a Throttle>,
}

impl Throttle {
    pub fn new() -> Throttle {
        Throttle { bytes_per_second: u64::MAX.into(), due: Mutex::new(Instant::now()) }
    }

    pub fn set_rate(&self, bytes_per_second: u64) {
        self.bytes_per_second.store(bytes_per_second.max(1), Relaxed);
    }

    pub fn spend(&self, bytes: usize) {
        let (mut due, now) = (self.due.lock().expect("no holder panics"), Instant::now());
        let takes = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second.load(Relaxed) as f64);
        *due = now.max(*due) + takes;
        let pause = (*due - now).saturating_sub(BURST);
        drop(due);
        std::thread::sleep(pause);
    }
}

impl<R: Read> Read for Throttled<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.reader.read(buffer).inspect(|&bytes| self.throttle.iter().for_each(|it| it.spend(bytes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A busy machine can only make it slower.
    #[test]
    fn copies_that_run_side_by_side_share_one_rate() {
        let (throttle, began) = (Throttle::new(), Instant::now());
        throttle.set_rate(8 << 20);
        let copy = || {
            let mut source = Throttled { reader: io::repeat(0).take(1 << 20), throttle: Some(&throttle) };
            assert_eq!(io::copy(&mut source, &mut io::sink()).unwrap(), 1 << 20);
        };
        std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(copy)));
        assert!(began.elapsed() + 2 * BURST >= Duration::from_millis(500));
    }
}
