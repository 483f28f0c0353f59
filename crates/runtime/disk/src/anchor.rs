//! The anchor's file. It holds two copies, which are written alternately, so a torn write leaves the previous anchor
//! intact.
//!
//! An anchor must not be durable before its batches are, which seems to need two syncs, one after the other. But it
//! can carry a copy of the log's last write. Then one sync does for both: if a power cut keeps the anchor and loses
//! that write, the copy puts it back. An older data folder still falls short of the anchor, as it should.
//!
//! After the two copies comes the file's [`Origin`]. A file from before origins has none, and is given one.
//! Each anchor is also noted in a [`MemoryAnchor`].

use std::fs;
use std::io;
use std::path::Path;

use becalm_cluster::ANCHOR_BYTES;
use becalm_net::os::aio::Write;
use becalm_node::{Anchor, Continuity, Incarnation, Position};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::adoption::{self, WordEraser};
use super::blocks::{BlockFile, write_both, write_one};
use super::files::{make_private, sync_parents};
use super::log::Log;
use super::memory_anchor::{MemoryAnchor, Progress, forget_originals};
use super::origin::Origin;
use super::segment::{Patch, Segment};

const COPY_BYTES: usize = ANCHOR_BYTES as usize / 2;
/// The length of a copy's header, which is a checksum and then eight numbers.
const HEADER: usize = 9 * 8;

pub struct AnchorFile {
    file: BlockFile,
    /// Identifies this node. It seeds the checksum, so that another node's anchor fails the check.
    owner: u64,
    writes: u64,
    /// The origin that the file has yet to be given.
    unwritten: Option<Origin>,
    /// Up to this many writes, each fills the rest of its copy with zeros.
    clears_until: u64,
    memory: Option<MemoryAnchor>,
    word: Option<WordEraser>,
    /// Whether the log's write and the anchor's go to the device in one call. That saves a seventh of a commit's CPU, but a
    /// process that has made such a call takes 0.1 s longer to die, with its sockets open. So it is for nodes whose death
    /// starts no election. See `journal/store-costs.md`.
    pub writes_jointly: bool,
    /// What was known of the anchor when the file was opened.
    pub continuity: Continuity,
}

pub struct Found {
    writes: u64,
    pub anchor: Anchor,
    /// The copy of the log's last write, which must be applied before the log is recovered. Even when it is empty,
    /// it names the segment that holds the anchor's position.
    pub patch: Patch,
    /// The later anchor that this file has had since the machine booted, if its disk has gone back.
    pub lost: Option<Anchor>,
}

impl Found {
    /// The anchor to hold a recovered log to. A log that reaches the anchor's position in another segment has other
    /// batches than the anchor speaks of, so it is made to fall short.
    pub fn anchor_for(&self, log: &Log, checkpoint: Position) -> Anchor {
        let position = self.anchor.position;
        let differs = (checkpoint..=log.last()).contains(&position) && log.mark(position).segment != self.patch.segment;
        Anchor { position: if differs { log.last() + 1 } else { position }, ..self.anchor }
            .max(self.lost.unwrap_or(self.anchor))
    }
}

impl AnchorFile {
    /// Opens a file that must exist. It holds no anchor if it is blank, damaged or another node's, or if it was written
    /// elsewhere than `here`. It is then left as it is until the first commit.
    pub fn open(path: &Path, owner: u64, here: Option<Origin>) -> io::Result<(AnchorFile, Option<Found>)> {
        AnchorFile::open_as(path, [owner; 2], here)
    }

    /// The same for a node that writes its anchors as `owner`, and has written them as `former`.
    pub fn open_as(
        path: &Path,
        [owner, former]: [u64; 2],
        here: Option<Origin>,
    ) -> io::Result<(AnchorFile, Option<Found>)> {
        let mut bytes = fs::read(path)?;
        let tail = bytes.split_off(bytes.len().min(2 * COPY_BYTES));
        let origin = Origin::decode(&tail);
        let is_copy = origin.zip(here).is_some_and(|(origin, here)| origin.differs_from(&here));
        let mut found = bytes
            .chunks(COPY_BYTES)
            .filter_map(|copy| decode(copy, owner).or_else(|| decode(copy, former)))
            .max_by_key(|it| it.writes);
        if found.take_if(|_| is_copy).is_some() {
            tracing::warn!(
                "the anchor {} is a copy, as from a backup, so it counts as blank; only if it and the data were moved \
                 while the node was stopped, and it has not run elsewhere since, run `becalm prepare --moved`",
                path.display()
            );
        }
        let unwritten = here.filter(|_| origin.is_none() || is_copy);
        let writes = found.as_ref().map_or(0, |found| found.writes);
        let (file, continuity) = (BlockFile::open(path)?, Continuity::Unknown);
        let mut anchors = AnchorFile {
            file,
            owner,
            writes,
            unwritten,
            clears_until: 0,
            memory: None,
            word: None,
            writes_jointly: false,
            continuity,
        };
        if let Some(here) = here {
            let warn = |error: &io::Error| tracing::warn!(%error, "cannot keep an anchor in /dev/shm, so each start will wait for the node's peers");
            anchors.memory = MemoryAnchor::open(path, former, &here).inspect_err(warn).ok();
            anchors.word = WordEraser::new(&here).ok().filter(|_| anchors.memory.is_some());
            let is_vouched = anchors.word.is_some() && adoption::is_vouched(&here, &bytes);
            anchors.compare_with_memory(former, found.as_mut(), is_vouched)?;
        }
        make_private(path)?;
        if found.is_some() {
            anchors.fill(&bytes)?;
        }
        sync_parents(path)?;
        Ok((anchors, found))
    }

    fn compare_with_memory(&mut self, owner: u64, found: Option<&mut Found>, is_vouched: bool) -> io::Result<()> {
        let remembered = self.memory.as_ref().and_then(|memory| memory.progress);
        match (found, remembered) {
            (Some(found), _) if is_vouched => {
                self.continuity = Continuity::Vouched;
                if let Some(memory) = &mut self.memory {
                    memory.forget().and_then(|()| forget_originals(owner, found.anchor))?;
                }
            }
            (Some(found), Some(Progress { synced, .. })) if found.anchor < synced => {
                tracing::warn!(
                    ?synced,
                    "the anchor has gone back since the node last ran, as from a snapshot of its disk; only if nothing since then counts, run `becalm prepare --moved`"
                );
                found.lost = Some(synced);
            }
            (Some(found), Some(Progress { writing, .. })) if found.anchor <= writing => {
                self.continuity = Continuity::Proven
            }
            // An anchor that is ahead has been used on another machine, where it may have got further still.
            _ => {}
        }
        Ok(())
    }

    /// Writes the whole file, which leaves no holes. Filling one would need a sync of this file's own.
    fn fill(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write(0, &[bytes], 2 * COPY_BYTES as u64)?;
        self.file.sync()?;
        // A copied anchor has been erased by now, so no crash can leave it with this origin.
        if let Some(origin) = self.unwritten {
            self.file.write(ANCHOR_BYTES, &[&origin.encode()], 0)?;
            self.file.sync()?;
            self.unwritten = None;
        }
        Ok(())
    }

    /// Makes durable what has been appended to `log`, and with it `anchor`. That takes one sync if the log's sync also
    /// covers the anchor's file, and the anchor can carry a copy of the log's last write. Otherwise the log is synced
    /// first, and then the anchor. If the disk is full, this may be called again.
    pub fn commit(&mut self, log: &mut Log, anchor: Anchor) -> io::Result<()> {
        self.memory.iter_mut().try_for_each(|memory| memory.note_writing(anchor))?;
        self.commit_to_one_copy(log, anchor)?;
        // An idle node might not write the other copy for a long time.
        if self.writes < self.clears_until {
            self.commit_to_one_copy(log, anchor)?;
        }
        self.word.iter_mut().try_for_each(WordEraser::after_write)?;
        self.note_synced(anchor)
    }

    pub(super) fn note_synced(&mut self, anchor: Anchor) -> io::Result<()> {
        self.memory.iter_mut().try_for_each(|memory| memory.note_synced(anchor))
    }

    fn commit_to_one_copy(&mut self, log: &mut Log, anchor: Anchor) -> io::Result<()> {
        // The patch is empty if an earlier attempt wrote the log, and then there is no copy to carry.
        let is_one_sync = self.file.is_synced_by(log.file());
        let can_carry = |bytes: &[u8]| is_one_sync && (1..=COPY_BYTES - HEADER).contains(&bytes.len());
        // A power cut may keep either write without the other, so they need no order. One that makes a file grow goes first,
        // since it may find the disk full.
        let is_joint = self.writes_jointly && self.writes > 0;
        if let Some((segment, offset, bytes)) = log.next_overwrite().filter(|it| is_joint && can_carry(it.2)) {
            let copy = self.prepare(anchor, segment, offset, bytes);
            log.write_by(|records| write_both([copy, records]))?;
            self.writes += 1;
            return log.file().sync();
        }
        let patch = log.write()?;
        if can_carry(&patch.bytes) {
            self.write(anchor, &patch)?;
            log.file().sync()
        } else {
            log.file().sync()?;
            self.write(anchor, &Patch { segment: patch.segment, ..Patch::default() })?;
            self.file.sync()
        }
    }

    /// Has the next commit write both copies, and clear what longer ones have left behind them.
    pub fn clear_old_copies(&mut self) {
        self.clears_until = self.writes + 2;
    }

    pub(super) fn write(&mut self, anchor: Anchor, Patch { segment, offset, bytes }: &Patch) -> io::Result<()> {
        if self.writes == 0 {
            self.fill(&[])?;
        }
        write_one(self.prepare(anchor, *segment, *offset, bytes))?;
        // The write is counted only once it has succeeded. Otherwise a retry would overwrite the copy that is still
        // good.
        self.writes += 1;
        Ok(())
    }

    /// The write of the next copy, which carries this write of the log.
    fn prepare(&mut self, anchor: Anchor, segment: Segment, offset: u64, bytes: &[u8]) -> Write<'_> {
        let writes = self.writes + 1;
        let numbers = [
            writes,
            anchor.incarnation.0,
            anchor.position.0,
            segment.first.0,
            segment.salt,
            segment.previous,
            offset,
            bytes.len() as u64,
        ];
        let numbers = numbers.map(u64::to_le_bytes);
        let checksum = checksum(self.owner, numbers.as_flattened(), bytes);
        let start = writes % 2 * COPY_BYTES as u64;
        let end = if writes <= self.clears_until { start + COPY_BYTES as u64 } else { 0 };
        self.file.prepare(start, &[&checksum, numbers.as_flattened(), bytes], end)
    }
}

fn decode(copy: &[u8], owner: u64) -> Option<Found> {
    let (header, rest) = copy.split_at_checked(HEADER)?;
    let (expected, numbers) = header.as_chunks::<8>().0.split_first()?;
    let [writes, incarnation, position, first, salt, previous, offset, length] =
        <[_; 8]>::try_from(numbers).ok()?.map(u64::from_le_bytes);
    let bytes = rest.get(..length as usize)?;
    let patch = Patch { segment: Segment { first: Position(first), salt, previous }, offset, bytes: bytes.into() };
    let intact = checksum(owner, numbers.as_flattened(), bytes) == *expected;
    intact.then_some(Found {
        writes,
        anchor: Anchor { incarnation: Incarnation(incarnation), position: Position(position) },
        patch,
        lost: None,
    })
}

fn checksum(owner: u64, numbers: &[u8], bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, xxh3_64_with_seed(numbers, owner)).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::Mark;

    #[test]
    fn the_anchor_is_found_after_a_commit_that_only_just_fits_its_half_of_the_file_or_does_not() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("anchor"), "").unwrap();
        let open = || AnchorFile::open(&folder.path().join("anchor"), 1, None).unwrap();
        let mut log = Log::recover(&folder.path().join("log"), Mark::origin(1), 64 << 20).unwrap();
        // The first commit begins the segment. The log adds a few bytes to each batch, so the rest start well short.
        for (size, position) in [1].into_iter().chain(COPY_BYTES - HEADER - 32..=COPY_BYTES).zip(1..) {
            log.append(Position(position), &vec![1; size]).unwrap();
            open().0.commit(&mut log, Anchor { incarnation: Incarnation(1), position: Position(position) }).unwrap();
            assert_eq!(open().1.map(|found| found.anchor.position), Some(Position(position)), "after {size} bytes");
        }
    }
}
