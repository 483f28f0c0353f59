//! Gives the space of dead tables and segments back a little at a time.
//!
//! A compaction ends by deleting hundreds of megabytes. A file system that tells its device about freed blocks then
//! keeps it busy for a good part of a second, and the log's syncs wait. A deleted file keeps its blocks for as long as it
//! is open, so this holds them open and shortens them in steps.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use becalm_net::os;

const STEP_EVERY: Duration = Duration::from_millis(20);
/// A step frees this much, or a hundredth of all that is waiting if that is more.
const LEAST_STEP: u64 = 1 << 20;
/// The most files that are held open. A merge of all tables can end with thousands, and the process may not have so many.
const MOST_HELD: usize = 64;

/// A file, with a clone of its reaper's counter.
type Held = (File, Arc<()>);

pub struct Reaper {
    files: Sender<Held>,
    counter: Arc<()>,
}

impl Reaper {
    pub fn start() -> io::Result<Reaper> {
        let (sender, files) = mpsc::channel();
        os::spawn("reaper", move || {
            os::schedule(os::Urgency::Background);
            reap(&files);
        })?;
        Ok(Reaper { files: sender, counter: Arc::default() })
    }

    /// Holds open a file that is about to be deleted, in order to free its space in steps. If this fails, or too many are
    /// held, the space is only freed sooner.
    pub fn adopt(&self, path: &Path) {
        if Arc::strong_count(&self.counter) <= MOST_HELD
            && let Ok(file) = File::options().write(true).open(path)
        {
            _ = self.files.send((file, self.counter.clone()));
        }
    }
}

fn reap(files: &Receiver<Held>) {
    let length = |file: &File| file.metadata().map_or(0, |it| it.len());
    let mut waiting = VecDeque::new();
    while let Some((file, counter)) = waiting.pop_front().or_else(|| files.recv().ok()) {
        std::thread::sleep(STEP_EVERY);
        waiting.extend(files.try_iter());
        let step = LEAST_STEP.max(waiting.iter().map(|(file, _)| length(file)).sum::<u64>() / 100);
        // One that still has a name may still be read, and is left alone.
        let is_dead = file.metadata().is_ok_and(|it| it.nlink() == 0);
        if is_dead && length(&file) > step && file.set_len(length(&file) - step).is_ok() {
            waiting.push_front((file, counter));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_so_many_files_are_held_at_once() {
        let ((sender, files), file) = (mpsc::channel(), tempfile::NamedTempFile::new().unwrap());
        let reaper = Reaper { files: sender, counter: Arc::default() };
        for _ in 0..2 {
            (0..500).for_each(|_| reaper.adopt(file.path()));
            assert_eq!(files.try_iter().count(), MOST_HELD);
        }
    }

    #[test]
    fn only_a_deleted_file_is_shortened() {
        let folder = tempfile::tempdir().unwrap();
        let (sender, files) = mpsc::channel();
        let [named, deleted] = ["named", "deleted"].map(|name| {
            let file = File::create(folder.path().join(name)).unwrap();
            file.set_len(3 * LEAST_STEP).unwrap();
            sender.send((file.try_clone().unwrap(), Arc::default())).unwrap();
            file
        });
        std::fs::remove_file(folder.path().join("deleted")).unwrap();
        drop(sender);
        reap(&files);
        assert_eq!([named, deleted].map(|file| file.metadata().unwrap().len()), [3 * LEAST_STEP, LEAST_STEP]);
    }
}
