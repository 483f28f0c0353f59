//! A [memory anchor](super::memory_anchor) for a file that is no replica's, such as an agent's ledger.

use std::io;
use std::path::Path;

use becalm_node::{Anchor, Incarnation, Position};

use super::memory_anchor::MemoryAnchor;
use super::origin::Origin;

/// Remembers, until the machine boots, a random number that was written with a file's last contents.
pub struct WriteStamp(MemoryAnchor);

impl WriteStamp {
    /// `beside` is a file on the same disk that is never replaced.
    pub fn open(beside: &Path) -> io::Result<WriteStamp> {
        MemoryAnchor::open(beside, 0, &Origin::of(beside)?).map(WriteStamp)
    }

    /// Whether the contents that have this stamp are proven to be the last.
    pub fn is_last(&self, stamp: u64) -> bool {
        self.0.progress.is_some_and(|it| [it.synced, it.writing].contains(&anchor(stamp)))
    }

    pub fn note_writing(&mut self, stamp: u64) -> io::Result<()> {
        self.0.note_writing(anchor(stamp))
    }

    pub fn note_written(&mut self, stamp: u64) -> io::Result<()> {
        self.0.note_synced(anchor(stamp))
    }
}

fn anchor(stamp: u64) -> Anchor {
    Anchor { incarnation: Incarnation::NONE, position: Position(stamp) }
}
