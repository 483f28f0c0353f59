//! The three threads that write: the log's, the checkpoints' and compaction's.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, SyncSender};
use std::time::{Duration, Instant};

use becalm_node::{Anchor, Checkpoint, Position};

use super::anchor::AnchorFile;
use super::log::Log;
use super::{News, Shared};

/// A checkpoint takes a third as long as it took to gather, up to this.
const LONGEST_CHECKPOINT: Duration = Duration::from_secs(3);

pub enum LogJob {
    Append(Anchor, Vec<u8>),
    Release(Position),
}

/// What the store needs of a [`Checkpoint`], which only a node can make.
pub trait Changes: Send + 'static {
    fn position(&self) -> Position;
    fn bytes(&self) -> usize;
    fn entries(&self) -> Box<dyn Iterator<Item = (&[u8], &[u8])> + '_>;
}

impl Changes for Checkpoint {
    fn position(&self) -> Position {
        self.position
    }

    fn bytes(&self) -> usize {
        Checkpoint::bytes(self)
    }

    fn entries(&self) -> Box<dyn Iterator<Item = (&[u8], &[u8])> + '_> {
        Box::new(Checkpoint::entries(self))
    }
}

impl Shared {
    /// Commits whatever has come while the last sync was under way as one group.
    pub fn write_log(&self, mut log: Log, mut anchors: AnchorFile, jobs: &Receiver<LogJob>) -> io::Result<()> {
        while let Ok(first) = jobs.recv() {
            let mut latest = None;
            for job in std::iter::once(first).chain(jobs.try_iter()) {
                match job {
                    LogJob::Append(anchor, batch) => {
                        self.with_room(|| log.append(anchor.position, &batch))?;
                        latest = Some(anchor);
                    }
                    LogJob::Release(position) => self.with_room(|| log.release(position))?,
                }
            }
            if let Some(anchor) = latest {
                self.with_room(|| anchors.commit(&mut log, anchor))?;
                self.post(News::Synced(anchor.position));
            }
        }
        Ok(())
    }

    pub fn write_checkpoints(&self, checkpoints: Receiver<Box<dyn Changes>>, nudge: &SyncSender<()>) -> io::Result<()> {
        let mut last = Instant::now();
        for checkpoint in checkpoints {
            let span = (std::mem::replace(&mut last, Instant::now()).elapsed() / 3).min(LONGEST_CHECKPOINT);
            let rate = (checkpoint.bytes() as f64 / span.as_secs_f64()) as u64;
            while self.tree.compaction_is_behind() {
                std::thread::sleep(Duration::from_millis(20));
            }
            self.with_room(|| self.tree.put(checkpoint.position(), checkpoint.entries(), rate))?;
            self.metrics.checkpoints.fetch_add(1, Relaxed);
            self.post(News::Checkpointed(self.tree.position()));
            // If the channel is full, compaction is due anyway.
            let _ = nudge.try_send(());
        }
        Ok(())
    }

    /// At the start, and after each checkpoint.
    pub fn compact(&self, nudges: &Receiver<()>) -> io::Result<()> {
        for () in std::iter::once(()).chain(nudges) {
            while self.with_room(|| self.tree.compact_once())? {}
            self.metrics.compaction_rounds.fetch_add(1, Relaxed);
        }
        Ok(())
    }
}
