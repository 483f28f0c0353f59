//! Standard output and standard error, which may be full, closed or failing without stopping the process.
//!
//! No write panics. After [`never_wait`] none waits either: a thread writes the lines from a bounded queue, and those
//! that do not fit are dropped and counted. See `journal/output-and-signals.md`.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use crate::os;

const QUEUE_BYTES: usize = 256 << 10;
/// How long a process that is ending waits for its last lines to be taken.
pub const EXIT_LIMIT: Duration = Duration::from_secs(1);

/// By [`Output`]. They are one queue if both lead to one place, which keeps the lines in order.
static QUEUES: OnceLock<[Arc<Queue>; 2]> = OnceLock::new();
static HAS_FAILED: AtomicBool = AtomicBool::new(false);

/// Like the standard macro, but it writes to [`Output::Stdout`].
#[macro_export]
macro_rules! println {
    () => { $crate::output::Output::Stdout.print("\n") };
    ($($words:tt)*) => { $crate::output::Output::Stdout.print(&(format!($($words)*) + "\n")) };
}

/// Like the standard macro, but it writes to [`Output::Stderr`].
#[macro_export]
macro_rules! eprintln {
    () => { $crate::output::Output::Stderr.print("\n") };
    ($($words:tt)*) => { $crate::output::Output::Stderr.print(&(format!($($words)*) + "\n")) };
}

/// Like the standard macro, but it writes to [`Output::Stderr`].
#[macro_export]
macro_rules! eprint {
    ($($words:tt)*) => { $crate::output::Output::Stderr.print(&format!($($words)*)) };
}

#[derive(Clone, Copy)]
pub enum Output {
    Stdout,
    Stderr,
}

impl Output {
    pub fn print(self, text: &str) {
        self.put(text.as_bytes());
    }

    fn put(self, bytes: &[u8]) {
        match (QUEUES.get(), self) {
            (Some(queues), _) => queues[self as usize].push(bytes),
            (None, Output::Stderr) => _ = io::stderr().write_all(bytes),
            (None, Output::Stdout) => {
                let has_failed = io::stdout().write_all(bytes).is_err_and(|it| it.kind() != ErrorKind::BrokenPipe);
                HAS_FAILED.fetch_or(has_failed, Ordering::Relaxed);
            }
        }
    }
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.put(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Whether something that was printed without a queue is missing from standard output, although its reader had not left.
pub fn has_failed() -> bool {
    HAS_FAILED.load(Ordering::Relaxed)
}

/// From now on nothing that is printed, nor a panic, waits for its reader. Once lines are taken again, `report` is given the
/// number that were dropped. Call [`flush`] before the process ends.
pub fn never_wait(report: fn(usize)) -> io::Result<()> {
    let out = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let error = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    let place = |file: &File| file.metadata().ok().map(|it| (it.dev(), it.ino()));
    let are_one = place(&out) == place(&error);
    let of_errors = Queue::start(error, report)?;
    let of_output = if are_one { of_errors.clone() } else { Queue::start(out, report)? };
    assert!(QUEUES.set([of_output, of_errors]).is_ok(), "the queues are started once");
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let trace = if trace.status() == BacktraceStatus::Captured { trace.to_string() } else { String::new() };
        Output::Stderr.print(&format!("thread '{}' {panic}\n{trace}", thread.name().unwrap_or("<unnamed>")));
        flush(EXIT_LIMIT);
    }));
    Ok(())
}

/// Waits for each queue to be written, for at most `limit`.
pub fn flush(limit: Duration) {
    let Some([out, error]) = QUEUES.get() else { return };
    error.flush(limit);
    if !Arc::ptr_eq(out, error) {
        out.flush(limit);
    }
}

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    waiting: Vec<u8>,
    is_writing: bool,
    dropped: usize,
}

impl Queue {
    fn start(mut sink: impl Write + Send + 'static, report: fn(usize)) -> io::Result<Arc<Queue>> {
        let queue = Arc::new(Queue::default());
        let own = queue.clone();
        std::thread::Builder::new().name("output".into()).spawn(move || own.write_for_ever(&mut sink, report))?;
        Ok(queue)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn push(&self, bytes: &[u8]) {
        let mut state = self.state();
        if state.waiting.len() < QUEUE_BYTES {
            state.waiting.extend_from_slice(bytes);
            self.changed.notify_all();
        } else {
            state.dropped += lines(bytes).count();
        }
    }

    fn flush(&self, limit: Duration) {
        drop(self.changed.wait_timeout_while(self.state(), limit, |it| it.is_writing || !it.waiting.is_empty()));
    }

    fn write_for_ever(&self, sink: &mut impl Write, report: fn(usize)) {
        os::block_signals_of_writing();
        let mut taken = Vec::new();
        loop {
            let waited = self.changed.wait_while(self.state(), |state| state.waiting.is_empty());
            let mut state = waited.unwrap_or_else(PoisonError::into_inner);
            std::mem::swap(&mut state.waiting, &mut taken);
            state.is_writing = true;
            drop(state);
            // A line at a time, so that those of processes which share a pipe do not mix.
            let failed = lines(&taken).filter(|line| write_line(sink, line).is_err()).count();
            taken.clear();
            let mut state = self.state();
            state.dropped += failed;
            let dropped = if failed == 0 { std::mem::take(&mut state.dropped) } else { 0 };
            drop(state);
            if dropped > 0 {
                report(dropped);
            }
            self.state().is_writing = false;
            self.changed.notify_all();
        }
    }
}

fn lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|&byte| byte == b'\n')
}

/// Waits for room even if another process has made the pipe or the terminal non-blocking.
fn write_line(sink: &mut impl Write, mut line: &[u8]) -> io::Result<()> {
    while !line.is_empty() {
        match sink.write(line) {
            Ok(0) => return Err(ErrorKind::WriteZero.into()),
            Ok(length) => line = &line[length..],
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                std::thread::sleep(Duration::from_millis(10));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// The target of the lines that [`log_if_stall`] writes.
pub const STALLS: &str = "stalls";

/// Logs a step that requests wait for, if it has taken long enough to show in their p99.
pub fn log_if_stall(step: &str, took: Duration) {
    if took > Duration::from_millis(10) {
        tracing::debug!(target: STALLS, step, ms = took.as_millis() as u64, "stalled");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    #[test]
    fn lines_that_nobody_reads_are_dropped_whole_and_counted() {
        static DROPPED: AtomicUsize = AtomicUsize::new(0);
        let (reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer, |count| _ = DROPPED.fetch_add(count, Ordering::Relaxed)).unwrap();
        let (line, count) = ("x".repeat(99), 20_000);
        (0..count).for_each(|_| queue.push(format!("{line}\n").as_bytes()));
        queue.flush(Duration::from_millis(1));
        assert!(queue.state().waiting.len() < QUEUE_BYTES + 100);

        let lines = io::BufRead::lines(io::BufReader::new(reader)).map(Result::unwrap);
        let reading = std::thread::spawn(|| Vec::from_iter(lines.take_while(|line| line != "end")));
        queue.flush(Duration::MAX);
        queue.push(b"end\n");
        let (read, dropped) = (reading.join().unwrap(), DROPPED.load(Ordering::Relaxed));
        assert!(dropped > 0 && read.len() + dropped == count && read.iter().all(|it| *it == line));
    }

    #[test]
    fn lines_that_cannot_be_written_are_counted_and_not_reported_in_a_loop() {
        let queue = Queue::start(io::pipe().unwrap().1, |_| unreachable!("nothing was written")).unwrap();
        queue.push(b"one\ntwo\n");
        queue.flush(Duration::from_secs(60));
        assert_eq!(queue.state().dropped, 2);
    }
}
