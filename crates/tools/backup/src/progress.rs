//! Says on standard error how far a copy has got.

use std::io::IsTerminal;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::while_ticking;

#[derive(Default)]
pub struct Progress {
    done: AtomicU64,
    total: AtomicU64,
}

impl Progress {
    /// A terminal has one line that changes, and a log gets a line every ten seconds.
    pub fn show<T>(verb: &str, work: impl FnOnce(&Progress) -> T) -> T {
        let (progress, is_terminal) = (Progress::default(), std::io::stderr().is_terminal());
        let (seconds, end) = if is_terminal { (1, "\x1b[K\r") } else { (10, "\n") };
        let say =
            || eprint!("{verb} {} of {}{end}", mebibytes(progress.done()), mebibytes(progress.total.load(Relaxed)));
        let outcome = while_ticking(Duration::from_secs(seconds), say, || work(&progress));
        if is_terminal {
            eprint!("\x1b[K");
        }
        outcome
    }

    pub fn expect(&self, bytes: u64) {
        self.total.fetch_add(bytes, Relaxed);
    }

    pub fn advance(&self, bytes: u64) {
        self.done.fetch_add(bytes, Relaxed);
    }

    pub fn done(&self) -> u64 {
        self.done.load(Relaxed)
    }
}

pub fn mebibytes(bytes: u64) -> String {
    format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20))
}
