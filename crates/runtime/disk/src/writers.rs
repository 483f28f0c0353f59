//! The three threads that write: the log's, the checkpoints' and compaction's.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, SyncSender};
use std::time::{Duration, Instant};

use becalm_node::{Anchor, Checkpoint, Position, Pressure};

use super::anchor::AnchorFile;
use super::chain::{MARK_KEY, Mark};
use super::format::{FORMAT_KEY, TAG};
use super::image::{self, Leased, Request};
use super::log::Log;
use super::purge::{LOOK_EVERY, Purges, has_room};
use super::throttle::checkpoint_rate;
use super::{DiskEvent, DiskState, long_keys};

/// A checkpoint that follows another this soon, beside a pinned image, is for the last rounds of a recut. It is written at once,
/// since what is logged meanwhile is copied while requests wait.
const BRIEF_GAP: Duration = Duration::from_millis(1500);

pub enum LogJob {
    Append(Vec<(Anchor, Vec<u8>)>),
    /// A checkpoint passes through the log's thread, which knows the segment that it belongs to.
    Checkpoint(Box<dyn Changes>),
    Release(Position),
    /// Begins a [purge](super::purge), and tells it the last position before that.
    Cut(Sender<Position>),
    Image(Request),
    /// See [`AnchorFile::writes_jointly`].
    WriteJointly,
}

pub enum StoreJob {
    Checkpoint(Mark, Box<dyn Changes>),
    /// An image takes its tables in turn, so it has each checkpoint that was asked for before it, and no other.
    Image(Leased),
}

/// What the store needs of a [`Checkpoint`], which only a node can make.
pub trait Changes: Send + 'static {
    fn position(&self) -> Position;
    fn bytes(&self) -> usize;
    fn entries(&self) -> Box<dyn Iterator<Item = (&[u8], &[u8])> + '_>;

    fn pressure(&self) -> Arc<Pressure> {
        Arc::default()
    }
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

    fn pressure(&self) -> Arc<Pressure> {
        self.pressure.clone()
    }
}

impl DiskState {
    /// Group commit: all the batches that arrived during the previous sync share the next one.
    pub fn write_log(
        &self,
        mut log: Log,
        mut anchors: AnchorFile,
        jobs: &Receiver<LogJob>,
        store: &Sender<StoreJob>,
    ) -> io::Result<()> {
        let commit = |log: &mut Log, anchors: &mut AnchorFile, latest: Option<Anchor>| {
            let Some(anchor) = latest else { return Ok(()) };
            self.retry_while_full(|| anchors.commit(log, anchor))?;
            self.post(DiskEvent::Synced(anchor.position));
            io::Result::Ok(())
        };
        let mut last_checkpoint = Arc::<Pressure>::default();
        loop {
            // Another thread can end a surplus at any time, by bringing a lapsed lease back.
            let Ok(first) = (!log.has_surplus()).then(|| jobs.recv()).transpose() else { return Ok(()) };
            let (began, mut latest) = (Instant::now(), None);
            for job in first.into_iter().chain(jobs.try_iter()) {
                match job {
                    LogJob::Append(batches) => {
                        for (anchor, batch) in batches {
                            self.retry_while_full(|| log.append_parts(anchor.position, [&[TAG], &batch]))?;
                            latest = Some(anchor);
                        }
                    }
                    LogJob::Checkpoint(changes) => {
                        last_checkpoint = changes.pressure();
                        _ = store.send(StoreJob::Checkpoint(log.mark(changes.position()), changes))
                    }
                    LogJob::Release(position) => log.release(position),
                    LogJob::WriteJointly => anchors.writes_jointly = true,
                    LogJob::Cut(purge) => {
                        commit(&mut log, &mut anchors, latest.take())?;
                        log.cut();
                        anchors.clear_old_copies();
                        _ = purge.send(log.last());
                    }
                    LogJob::Image(request) => {
                        // An image must have no batch that a power cut could take from the node itself.
                        commit(&mut log, &mut anchors, latest.take())?;
                        last_checkpoint.mark_awaited();
                        image::lease(request, &mut log, store);
                    }
                }
            }
            commit(&mut log, &mut anchors, latest)?;
            // Each deletion takes a sync, so a commit waits for one at most.
            if log.has_surplus() {
                self.retry_while_full(|| log.delete_surplus_segment(|path| self.tree.reaper.adopt(path)))?;
            }
            self.first_in_log.store(log.first().0, Relaxed);
            becalm_net::output::log_if_stall("sync", began.elapsed());
        }
    }

    pub fn write_checkpoints(&self, jobs: Receiver<StoreJob>, wake: &SyncSender<()>) -> io::Result<()> {
        let mut last = Instant::now();
        for job in jobs {
            let (mark, checkpoint) = match job {
                StoreJob::Checkpoint(mark, checkpoint) => (mark, checkpoint),
                StoreJob::Image(leased) => {
                    image::take_tables(leased, &self.tree, self.folder.owner());
                    continue;
                }
            };
            let gathered_in = std::mem::replace(&mut last, Instant::now()).elapsed();
            let (bytes, pressure) = (checkpoint.bytes(), checkpoint.pressure());
            let is_urgent = gathered_in < BRIEF_GAP && self.metrics.images.load(Relaxed) > 0;
            let rate =
                || if is_urgent { u64::MAX } else { checkpoint_rate(bytes, gathered_in, last.elapsed(), &pressure) };
            while self.tree.compaction_is_behind() {
                std::thread::sleep(Duration::from_millis(20));
            }
            let encoded = mark.encode(self.folder.owner());
            let entries = || checkpoint.entries().chain([(FORMAT_KEY, &[TAG][..]), (MARK_KEY, &encoded[..])]);
            self.retry_while_full(|| self.tree.put_paced(mark.position, long_keys::fold(entries()).map(Ok), rate))?;
            drop(checkpoint);
            self.metrics.checkpoints.fetch_add(1, Relaxed);
            self.post(DiskEvent::Checkpointed(self.tree.position()));
            // If the channel is full, compaction is due anyway.
            let _ = wake.try_send(());
        }
        Ok(())
    }

    /// Compacts the store until nothing is left to do: once at the start, and again after each checkpoint. In between, it
    /// makes the purges.
    pub fn compact(&self, wakeups: &Receiver<()>) -> io::Result<()> {
        let mut purges = Purges::new(self);
        let pause = if purges.is_some() { LOOK_EVERY } else { Duration::MAX };
        loop {
            if self.options.has_lifetimes && self.tree.has_many_deletions() && has_room(self) {
                self.retry_while_full(|| self.tree.compact_all())?;
            }
            while self.retry_while_full(|| self.tree.compact_once())? {}
            self.metrics.compaction_rounds.fetch_add(1, Relaxed);
            loop {
                purges.iter_mut().try_for_each(|purges| purges.advance(self))?;
                match wakeups.recv_timeout(pause) {
                    Ok(()) => break,
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                }
            }
        }
    }
}
