//! The node's time, which never goes back and never stands still.

use std::time::{Duration, Instant, SystemTime};

use becalm_node::{Micros, Time};

/// Runs with the monotonic clock, and follows the wall clock only forwards. A machine that was suspended must see the
/// time that it missed, or it would retry a call whose key has been forgotten.
pub struct Clock {
    started: Instant,
    /// The time at `started`, going by the latest that the wall clock has ever said.
    epoch: Duration,
    /// How far the wall clock was behind at the last reading.
    pub set_back: Micros,
}

impl Clock {
    pub fn new() -> Clock {
        Clock { started: Instant::now(), epoch: Duration::ZERO, set_back: 0 }
    }

    pub fn now(&mut self) -> Time {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let elapsed = self.started.elapsed();
        self.epoch = self.epoch.max(wall.saturating_sub(elapsed));
        self.set_back = (self.epoch + elapsed).saturating_sub(wall).as_micros() as u64;
        Time((self.epoch + elapsed).as_micros() as u64)
    }
}

/// The CPU time that this thread has used.
pub fn thread_cpu_time() -> Micros {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call writes only to `time`.
    let failed = unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) } != 0;
    assert!(!failed, "every supported system has this clock");
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32).as_micros() as Micros
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_follows_the_wall_clock_forwards_and_never_back() {
        const HOUR: Duration = Duration::from_secs(3600);
        let mut clock = Clock::new();
        let began = clock.now();
        // The wall clock gains an hour on the monotonic one, as in a suspension.
        clock.epoch -= HOUR;
        assert!(clock.now() >= began);
        // Now it is set back by an hour.
        clock.epoch += HOUR;
        assert!(clock.now() >= began + HOUR.as_micros() as u64);
        assert!(clock.set_back > HOUR.as_micros() as u64 / 2);
    }
}
