//! How a copy gives way to the requests that its machine serves.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Instant;

use becalm_net::os;

/// The thread rests after this many bytes. See the store's [throttle](crate::throttle) for why a low priority is not enough.
const BURST_BYTES: usize = 32 << 10;

/// A copy runs at full speed at first, since a short one is soon over. It then takes a low priority, and keeps to a rate.
#[derive(Clone)]
pub struct Pace {
    pub yields_at: Instant,
    /// Is told of the bytes that have been copied since then, and sleeps for as long as the copy must wait.
    pub wait: Arc<dyn Fn(usize) + Send + Sync>,
}

/// Holds one thread to a pace. The thread must end with its copy, since a priority cannot be raised again.
#[derive(Default)]
pub(super) struct Pacer<'a> {
    pace: Option<&'a Pace>,
    bytes: Cell<usize>,
    has_yielded: Cell<bool>,
}

impl Pacer<'_> {
    pub fn new(pace: Option<&Pace>) -> Pacer<'_> {
        Pacer { pace, ..Pacer::default() }
    }

    pub fn spend(&self, bytes: usize) {
        self.bytes.set(self.bytes.get() + bytes);
        if let Some(pace) = self.pace.filter(|_| self.bytes.get() >= BURST_BYTES) {
            let bytes = self.bytes.take();
            if self.yield_if_due() {
                (pace.wait)(bytes);
            }
        }
    }

    /// Takes a low priority if the head start is over, and returns whether it is.
    pub fn yield_if_due(&self) -> bool {
        let is_due = self.pace.is_some_and(|pace| Instant::now() >= pace.yields_at);
        if is_due && !self.has_yielded.replace(true) {
            os::schedule(os::Urgency::Background);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_copy_is_held_back_only_once_its_head_start_is_over() {
        let held_back = |head_start| {
            let total = Arc::new(AtomicUsize::new(0));
            let counter = total.clone();
            let wait = Arc::new(move |bytes| _ = counter.fetch_add(bytes, Relaxed));
            let pace = Pace { yields_at: Instant::now() + head_start, wait };
            let pacer = Pacer::new(Some(&pace));
            (0..1024).for_each(|_| pacer.spend(1 << 10));
            total.load(Relaxed)
        };
        assert_eq!([Duration::from_secs(3600), Duration::ZERO].map(held_back), [0, 1 << 20]);
    }
}
