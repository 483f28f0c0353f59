//! Reads that must go to the disk, made on other threads.
//!
//! The node reads its store on its own thread, which is far the cheapest way while the system has the pages. When it
//! does not, that is one disk read at a time, with every other request waiting. So when reads have recently been slow,
//! the node hands back each message whose keys it lacks. They are read here, and the message then arrives a second
//! time.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use becalm_node::{Bytes, NodeId};

use super::store::Tree;
use crate::mailbox::{Mailbox, Report};
use becalm_net::os;

const THREADS: usize = 16;
/// A read that takes this long has waited for the disk.
const SLOW_READ: Duration = Duration::from_micros(80);
/// The store is slow while about one read in this many is.
const ONE_IN: usize = 32;
/// While the messages that were handed back take this many bytes, the node reads for itself again, and so takes in no
/// more than it can serve.
const MAX_HELD: usize = 4 << 20;

/// Tracks whether recent reads of the store have been slow.
#[derive(Default)]
pub struct Slowness {
    debt: AtomicUsize,
    held: AtomicUsize,
}

impl Slowness {
    pub fn time<T>(&self, read: impl FnOnce() -> T) -> T {
        let (began, result) = (Instant::now(), read());
        self.record(began.elapsed());
        result
    }

    /// Records how long a read took. Threads may overwrite each other's updates, which does no harm.
    fn record(&self, took: Duration) {
        let debt = self.debt.load(Relaxed) + if took > SLOW_READ { ONE_IN } else { 0 };
        self.debt.store(debt.saturating_sub(1).min(32 * ONE_IN), Relaxed);
    }

    pub fn is_slow(&self) -> bool {
        self.debt.load(Relaxed) > 8 * ONE_IN && self.held.load(Relaxed) < MAX_HELD
    }
}

/// The keys to read, the sender of the packet that needs them, and that packet.
type Job = (Vec<Bytes>, NodeId, Vec<u8>);

pub struct Fetcher {
    tree: Arc<Tree>,
    mailbox: Mailbox,
    /// The queue of the reading threads. The first fetch starts them, because most nodes never need them.
    jobs: Option<Sender<Job>>,
}

impl Fetcher {
    pub fn new(tree: Arc<Tree>, mailbox: Mailbox) -> Fetcher {
        Fetcher { tree, mailbox, jobs: None }
    }

    pub fn fetch(&mut self, keys: Vec<Bytes>, from: NodeId, packet: Vec<u8>) -> io::Result<()> {
        let jobs = match &self.jobs {
            Some(jobs) => jobs,
            None => self.jobs.insert(start(&self.tree, &self.mailbox)?),
        };
        self.tree.slowness.held.fetch_add(packet.capacity(), Relaxed);
        _ = jobs.send((keys, from, packet));
        Ok(())
    }
}

fn start(tree: &Arc<Tree>, mailbox: &Mailbox) -> io::Result<Sender<Job>> {
    let (sender, jobs) = mpsc::channel::<Job>();
    let jobs = Arc::new(Mutex::new(jobs));
    for _ in 0..THREADS {
        let (tree, mailbox, jobs) = (tree.clone(), mailbox.clone(), jobs.clone());
        os::spawn("fetch", move || {
            let next = || jobs.lock().expect("no holder panics").recv();
            while let Ok((keys, from, packet)) = next() {
                // Only the pages are wanted. The value may be stale by the time that the node sees the message, and
                // the node will meet any error for itself.
                keys.iter().for_each(|key| _ = tree.slowness.time(|| tree.get(key)));
                tree.slowness.held.fetch_sub(packet.capacity(), Relaxed);
                mailbox.post(Report::Fetched(from, packet));
            }
        })?;
    }
    Ok(sender)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_is_slow_only_while_slow_reads_are_common() {
        let slowness = Slowness::default();
        let after = |one_in: usize| {
            (0..4000).for_each(|read| slowness.record(if read % one_in == 0 { 2 * SLOW_READ } else { Duration::ZERO }));
            slowness.is_slow()
        };
        assert_eq!([after(100), after(10), after(100)], [false, true, false]);
    }

    #[test]
    fn a_few_slow_reads_in_a_row_do_not_make_a_store_slow() {
        let slowness = Slowness::default();
        let mut after_each = (0..20).map(|_| slowness.record(2 * SLOW_READ)).map(|()| slowness.is_slow());
        assert_eq!(after_each.position(|is_slow| is_slow), Some(8));
    }
}
