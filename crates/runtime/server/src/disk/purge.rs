//! A *purge* takes everything that the node has deleted out of its files. Only a node that can have erased keys makes any.
//!
//! 1. The log goes on in a new file, and the anchor is cleared of its copies of earlier writes.
//! 2. The node makes a checkpoint, so the store has every deletion from before that, and the earlier log files are deleted.
//! 3. All tables are merged, which drops each deleted value and its key.
//!
//! Purges come at intervals whether or not a key was erased, so there is no record of erasures that a crash could lose. The
//! oldest table's age tells a new process when the last one was.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use becalm_node::Position;

use super::{DiskEvent, DiskState};
use crate::os;

/// The sweep for erased answers takes up to half of the program's time, and the last quarter is for the purge's own work.
const PURGES_IN_THE_TIME: u32 = 4;
/// How often the compaction thread looks whether a purge is due or can go on.
pub const LOOK_EVERY: Duration = Duration::from_millis(250);

pub struct Purges {
    within: Duration,
    /// The age of the last whole purge at this instant.
    last: (Duration, Instant),
    /// The age at which the next begins. Replicas draw their own, so that they are seldom slow together.
    due_after: Duration,
    stage: Stage,
}

enum Stage {
    Idle,
    Cutting(Instant, Receiver<Position>),
    /// The purge goes on once the store is past this position of the log, and there is room for a copy of it.
    Checkpointing(Instant, Position),
}

impl Purges {
    pub fn new(disk: &DiskState) -> Option<Purges> {
        let within = disk.options.erased_within?;
        let last = (disk.tree.age_of_oldest_table().unwrap_or(within / PURGES_IN_THE_TIME), Instant::now());
        Some(Purges { within, last, due_after: interval(within), stage: Stage::Idle })
    }

    pub fn advance(&mut self, disk: &DiskState) -> io::Result<()> {
        if let Some(within) = disk.purge_within.lock().expect("no holder panics").take() {
            (self.within, self.due_after) = (within, interval(within));
        }
        let age = self.last.0 + self.last.1.elapsed();
        let is_late = age > self.within / 2;
        if disk.metrics.purge_late.swap(is_late.into(), Relaxed) == 0 && is_late {
            tracing::warn!(
                store_bytes = disk.tree.bytes(),
                "a purge is late; it needs free space for a copy of the store"
            );
        }
        match self.stage {
            Stage::Idle if age >= self.due_after => {
                let (cut, position) = mpsc::channel();
                self.stage = Stage::Cutting(Instant::now(), position);
                *disk.cut.lock().expect("no holder panics") = Some(cut);
                disk.post(DiskEvent::Purge);
            }
            Stage::Cutting(began, ref position) if let Ok(position) = position.try_recv() => {
                self.stage = Stage::Checkpointing(began, position)
            }
            Stage::Checkpointing(began, cut) if disk.tree.position() > cut && has_room(disk) => {
                disk.retry_while_full(|| disk.tree.compact_all())?;
                disk.metrics.purges.fetch_add(1, Relaxed);
                (self.last, self.due_after, self.stage) = ((Duration::ZERO, began), interval(self.within), Stage::Idle);
            }
            _ => {}
        }
        Ok(())
    }
}

fn interval(within: Duration) -> Duration {
    within / PURGES_IN_THE_TIME / 100 * (50 + (os::random() % 51) as u32)
}

/// Whether the disk has room for a copy of the store, and for one that another node on it may be making.
pub fn has_room(disk: &DiskState) -> bool {
    let needed = disk.metrics.margin_bytes.load(Relaxed) + disk.tree.bytes() * disk.options.nodes_on_disk.min(2);
    os::free_space(&disk.options.storage.data).is_none_or(|(free, _)| free >= needed)
}
