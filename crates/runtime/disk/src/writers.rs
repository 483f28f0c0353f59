//! The three threads that write: the log's, the checkpoints' and compaction's.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::time::{Duration, Instant};

use becalm_net::os::{self, Urgency};
use becalm_node::{Anchor, Checkpoint, Position, Pressure};

use super::anchor::AnchorFile;
use super::chain::{MARK_KEY, Mark};
use super::format::{FORMAT_KEY, TAG};
use super::image::{self, Leased, Request};
use super::log::Log;
use super::purge::{FullMerges, LOOK_EVERY, Purges};
use super::throttle::checkpoint_rate;
use super::{DiskEvent, DiskState, long_keys};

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

    /// An ordinary checkpoint is passed on to a thread of low priority, since no thread can raise its own again.
    pub fn write_checkpoints(&self, jobs: Receiver<StoreJob>, wake: &SyncSender<()>) -> io::Result<()> {
        std::thread::scope(|scope| {
            let ((pass_on, passed_on), (report, outcomes)) = (mpsc::channel(), mpsc::channel());
            std::thread::Builder::new().name("checkpoint".into()).spawn_scoped(scope, move || {
                os::schedule(Urgency::Background);
                for (mark, checkpoint, gathered_in) in passed_on {
                    _ = report.send(self.write_checkpoint(mark, checkpoint, gathered_in));
                }
            })?;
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
                let is_urgent = self.is_urgent(&checkpoint.pressure());
                if is_urgent {
                    self.write_checkpoint(mark, checkpoint, gathered_in)?;
                } else {
                    _ = pass_on.send((mark, checkpoint, gathered_in));
                    outcomes.recv().expect("the writer does not panic")?;
                }
                // The copy would have to read all that a compaction rewrites. If the channel is full, one is due anyway.
                if !is_urgent || !self.tree.compaction_can_wait() {
                    let _ = wake.try_send(());
                }
            }
            Ok(())
        })
    }

    /// Whether a copy that is catching up waits for a checkpoint. What is logged meanwhile may be copied while requests wait.
    fn is_urgent(&self, pressure: &Pressure) -> bool {
        pressure.is_awaited() && self.is_being_copied.load(Relaxed)
    }

    fn write_checkpoint(&self, mark: Mark, checkpoint: Box<dyn Changes>, gathered_in: Duration) -> io::Result<()> {
        let (began, bytes, pressure) = (Instant::now(), checkpoint.bytes(), checkpoint.pressure());
        let rate = || match self.is_urgent(&pressure) {
            true => u64::MAX,
            false => checkpoint_rate(bytes, gathered_in, began.elapsed(), &pressure),
        };
        while self.tree.compaction_is_behind() {
            std::thread::sleep(Duration::from_millis(20));
        }
        let encoded = mark.encode(self.folder.owner());
        let entries = || checkpoint.entries().chain([(FORMAT_KEY, &[TAG][..]), (MARK_KEY, &encoded[..])]);
        self.retry_while_full(|| self.tree.put_paced(mark.position, long_keys::fold(entries()).map(Ok), rate))?;
        drop(checkpoint);
        self.metrics.checkpoints.fetch_add(1, Relaxed);
        self.post(DiskEvent::Checkpointed(self.tree.position()));
        Ok(())
    }

    /// Compacts the store until nothing is left to do: once at the start, and again after each checkpoint. In between, it
    /// makes the purges.
    pub fn compact(&self, wakeups: &Receiver<()>) -> io::Result<()> {
        let (mut purges, mut merges) = (Purges::new(self), FullMerges::default());
        let pause = if purges.is_some() { LOOK_EVERY } else { Duration::MAX };
        loop {
            if self.options.has_lifetimes && self.tree.has_many_deletions() {
                merges.attempt(self)?;
            }
            while self.retry_while_full(|| self.tree.compact_once())? {}
            self.metrics.compaction_rounds.fetch_add(1, Relaxed);
            loop {
                purges.iter_mut().try_for_each(|purges| purges.advance(self, &mut merges))?;
                match wakeups.recv_timeout(pause) {
                    Ok(()) => break,
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::image::fixture::{ALL, Checkpoint, META, Source};

    struct Awaited(Checkpoint);

    impl Changes for Awaited {
        fn position(&self) -> Position {
            self.0.position()
        }

        fn bytes(&self) -> usize {
            self.0.bytes()
        }

        fn entries(&self) -> Box<dyn Iterator<Item = (&[u8], &[u8])> + '_> {
            self.0.entries()
        }

        fn pressure(&self) -> Arc<Pressure> {
            let pressure = Arc::<Pressure>::default();
            pressure.mark_awaited();
            pressure
        }
    }

    #[test]
    fn an_agents_image_makes_an_awaited_checkpoint_urgent_and_a_backups_does_not() {
        let (mut node, pressure) = (Source::new(0, ALL), Pressure::default());
        pressure.mark_awaited();
        let position = node.work(1).last();
        let _of_a_backup = node.disk.pin_final(position).wait().unwrap();
        assert!(!node.disk.shared.is_urgent(&pressure));
        let _of_an_agent = node.pin();
        assert!(node.disk.shared.is_urgent(&pressure));
    }

    #[test]
    fn the_checkpoints_of_a_copy_put_off_compaction_but_never_until_it_is_behind() {
        let mut node = Source::new(0, ALL);
        let _image = node.work(1).pin();
        let rounds = |node: &Source| node.disk.shared.metrics.compaction_rounds.load(Relaxed);
        let before = rounds(&node);
        for nth in 1..=60 {
            let position = node.commit(1).last();
            node.disk.checkpoint(Awaited(Checkpoint(position, [(META.into(), vec![1])].into())));
            node.wait(|it| it.disk.shared.metrics.checkpoints.load(Relaxed) > nth);
            assert!(nth > 12 || rounds(&node) == before, "compaction ran after {nth} checkpoints");
        }
        assert!(rounds(&node) > before);
    }
}
