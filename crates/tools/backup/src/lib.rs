//! Backs a running cluster up, and restores it. `journal/backup.md` has the rules.
//!
//! ```text
//! PLACE/backups/ID          a backup's manifest, which is written last
//! PLACE/files/NODE/SUM.N    a piece of a file of some replica's image. Backups share these
//! PLACE/locks/              who is adding a backup, or dropping some
//! PLACE/becalm-notes/       which files are about to be needed, or deleted
//! ```
//!
//! | Step | Where |
//! | --- | --- |
//! | Has a replica open a cut, and chooses the images that count | `cut` |
//! | Copies what the place lacks of those | `take` |
//! | Chooses the files' names, and lists the backup | `upload` |
//! | Verifies backups, and drops them | `tend` |
//! | Says by when each must be dropped, if the program erases | `deadline` |
//! | Places a backup's nodes on other machines | `replan` |
//! | Writes their data folders, and recovers their shards | `restore` |

// Unlike the standard ones, these macros do not panic when a write fails.
#[macro_use(eprint, eprintln)]
extern crate becalm_net;

mod cut;
mod deadline;
mod lock;
mod manifest;
mod notes;
mod pieces;
mod place;
mod progress;
pub mod replan;
pub mod restore;
pub mod take;
pub mod tend;
#[cfg(test)]
mod tests;
mod upload;

use std::sync::Mutex;

pub use deadline::Deadline;
pub use manifest::{Backup, Program};
pub use place::Place;
pub use progress::mebibytes;

/// How many requests are sent to a place at once.
const THREADS: usize = 8;

/// Whether a name is so many hexadecimal digits, as this crate writes them.
fn is_hex(name: &str, digits: usize) -> bool {
    name.len() == digits && name.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

/// Does the work for each item, on up to this many threads. After a failure no other item is begun.
fn in_parallel<T: Send>(
    items: Vec<T>,
    threads: usize,
    work: impl Fn(T) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    let (threads, queue) = (threads.min(items.len()), Mutex::new(items.into_iter()));
    let queue = || queue.lock().expect("no holder panics");
    let drain =
        || std::iter::from_fn(|| queue().next()).try_for_each(&work).inspect_err(|_| queue().by_ref().for_each(drop));
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(drain)));
        threads.into_iter().try_for_each(|thread| thread.join().expect("the work does not panic"))
    })
}

/// Does `work`, and meanwhile calls `tick` at this interval.
fn while_ticking<T>(every: std::time::Duration, mut tick: impl FnMut() + Send, work: impl FnOnce() -> T) -> T {
    let (working, ended) = std::sync::mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            while ended.recv_timeout(every) == Err(std::sync::mpsc::RecvTimeoutError::Timeout) {
                tick();
            }
        });
        let _working = working;
        work()
    })
}
