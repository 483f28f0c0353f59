//! A *purge* takes everything that the node has deleted out of its files. Only a node that can have erased keys makes any.
//!
//! 1. The log goes on in a new file, and the anchor is cleared of its copies of earlier writes.
//! 2. The node makes a checkpoint, so the store has every deletion from before that, and the earlier log files are deleted.
//! 3. All tables are merged, which drops each deleted value and its key.
//!
//! Purges come at intervals whether or not a key was erased, so there is no record of erasures that a crash could lose.
//! What they do not reach in time is [reported](super::overdue).

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant, SystemTime};

use becalm_node::Position;

use super::errors::is_full;
use super::overdue::{Age, age_of_file};
use super::{DiskEvent, DiskState};
use becalm_net::os;

/// The sweep for erased answers takes a quarter of the program's time, and the rest is for the purge's own work and for slack.
pub const PURGES_IN_THE_TIME: u32 = 4;
/// How often the compaction thread looks whether a purge is due or can go on.
pub const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A merge that ran out of room is not tried again for so many times as long as it took.
const REST_AFTER_FAILURE: u32 = 4;
/// An empty file, which is dated to when the last whole purge began.
const LAST_PURGE_FILE: &str = "purged";

pub struct Purges {
    /// The share of the longest interval, in percent, after which the next begins. Replicas draw their own, so that they
    /// are seldom slow together.
    due_at_percent: u32,
    stage: Stage,
    /// The last purge and its cut, for as long as an image keeps log files from before that.
    leased: Option<(Age, Position)>,
}

enum Stage {
    Idle,
    Cutting(Age, Receiver<Position>),
    /// The purge goes on once the store is past this position of the log, and there is room for a copy of it.
    Checkpointing(Age, Position),
}

impl Purges {
    pub fn new(disk: &DiskState) -> Option<Purges> {
        let within = disk.options.erased_within?;
        let noted = age_of_file(&disk.options.storage.data.join(LAST_PURGE_FILE));
        let last = Age::of(noted.unwrap_or(within / PURGES_IN_THE_TIME));
        let mut ages = disk.ages();
        (ages.store, ages.log) = (last, last);
        note_last_purge(disk, last);
        Some(Purges { due_at_percent: draw_percent(), stage: Stage::Idle, leased: None })
    }

    pub fn advance(&mut self, disk: &DiskState, merges: &mut FullMerges) -> io::Result<()> {
        match self.stage {
            Stage::Idle if self.is_due(disk) => {
                let (cut, position) = mpsc::channel();
                self.stage = Stage::Cutting(Age::default(), position);
                *disk.cut.lock().expect("no holder panics") = Some(cut);
                disk.post(DiskEvent::Purge);
            }
            Stage::Cutting(began, ref position) if let Ok(position) = position.try_recv() => {
                self.stage = Stage::Checkpointing(began, position)
            }
            Stage::Checkpointing(began, cut) if disk.tree.position() > cut && merges.attempt(disk)? => {
                disk.metrics.purges.fetch_add(1, Relaxed);
                disk.ages().store = began;
                self.leased.get_or_insert((began, cut));
                (self.due_at_percent, self.stage) = (draw_percent(), Stage::Idle);
            }
            _ => {}
        }
        if let Some((began, _)) = self.leased.take_if(|(_, cut)| disk.first_in_log.load(Relaxed) > cut.0) {
            disk.ages().log = began;
            note_last_purge(disk, began);
        }
        Ok(())
    }

    fn is_due(&self, disk: &DiskState) -> bool {
        let ages = disk.ages();
        ages.store.get() >= ages.within / PURGES_IN_THE_TIME / 100 * self.due_at_percent
    }
}

fn draw_percent() -> u32 {
    50 + (os::random() % 51) as u32
}

/// A note that is lost only brings the next process's first purge forward.
fn note_last_purge(disk: &DiskState, age: Age) {
    let file = File::options().append(true).create(true).open(disk.options.storage.data.join(LAST_PURGE_FILE));
    _ = file.and_then(|file| file.set_modified(SystemTime::now() - age.get()));
}

/// Makes the merges of all tables. No write needs one, so one that runs out of room is given up, and writes go on.
#[derive(Default)]
pub struct FullMerges {
    not_before: Option<Instant>,
}

impl FullMerges {
    /// Merges all tables if there is room for that, and returns whether it has.
    pub fn attempt(&mut self, disk: &DiskState) -> io::Result<bool> {
        let began = Instant::now();
        if self.not_before.is_some_and(|time| began < time) || !has_room(disk) {
            return Ok(false);
        }
        match disk.tree.compact_all() {
            Err(error) if is_full(&error) => {
                tracing::warn!("there is no longer room to merge all tables; that is put off");
                // A quota shows only in a write that fails, so the next attempt may well take what room there is again.
                self.not_before =
                    Some(Instant::now() + REST_AFTER_FAILURE * began.elapsed().max(disk.options.look_every));
                Ok(false)
            }
            outcome => outcome.map(|()| true),
        }
    }
}

/// Whether the disk has room for a copy of the store, and for one that another node on it may be making.
fn has_room(disk: &DiskState) -> bool {
    let needed = disk.metrics.margin_bytes.load(Relaxed) + disk.tree.bytes() * disk.options.nodes_on_disk.min(2);
    os::free_space(&disk.options.storage.data).is_none_or(|(free, _)| free >= needed)
}
