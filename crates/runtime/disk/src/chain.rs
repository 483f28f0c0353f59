//! What ties the store and the log's segments into one history.
//!
//! Positions are used again, after a disk is replaced or a write is undone, so they cannot tell whether two files belong
//! together. Salts can. Each checkpoint names the segment that holds its position, and each segment names the one before.

use std::fs;
use std::io;
use std::path::Path;

use becalm_node::Position;

use super::errors::damage;
use super::files::create_folder;
use super::segment::Segment;
use super::store::Tree;

/// The key under which each checkpoint stores its [`Mark`]. It sorts after every key of the node's.
pub const MARK_KEY: &[u8] = b"\xffmark";

/// A position in one history of the log.
#[derive(Clone, Copy)]
pub struct Mark {
    pub position: Position,
    /// The segment that holds the position, or once did.
    pub segment: Segment,
}

impl Mark {
    /// Where a log begins. `owner` is the folder's, so that another node's log does not follow it.
    pub const fn origin(owner: u64) -> Mark {
        Mark { position: Position(0), segment: Segment { first: Position(0), salt: owner, previous: 0 } }
    }

    pub fn encode(&self, owner: u64) -> Vec<u8> {
        let Segment { first, salt, previous } = self.segment;
        [owner, self.position.0, first.0, salt, previous].map(u64::to_le_bytes).concat()
    }

    /// The mark of a store's last checkpoint.
    pub fn of_store(tree: &Tree, owner: u64) -> io::Result<Mark> {
        let position = tree.position();
        if position == Position(0) {
            return Ok(Mark::origin(owner));
        }
        let bytes = tree.get(MARK_KEY)?.unwrap_or_default();
        match <[_; 5]>::try_from(bytes.as_chunks().0).map(|numbers| numbers.map(u64::from_le_bytes)) {
            Ok([whose, at, first, salt, previous]) if (whose, at) == (owner, position.0) => {
                Ok(Mark { position, segment: Segment { first: Position(first), salt, previous } })
            }
            _ => Err(damage("the store is not this node's")),
        }
    }
}

/// The segments in a log's folder, sorted by whether they go on from a checkpoint.
pub struct Chain {
    /// The spare segments, and then those of the chain, oldest first.
    pub kept: Vec<Segment>,
    /// The segments after the checkpoint's that do not start with a good record.
    pub empty: Vec<Segment>,
    /// The first segment that has a record and cannot be reached, and all after it.
    pub severed: Vec<Segment>,
    /// The last position that the chain reaches.
    pub end: Mark,
    /// Where the good records end in the file of `end`, if that is there.
    pub end_offset: Option<u64>,
    pub checkpoint: Mark,
}

impl Chain {
    /// Follows the chain from `checkpoint`, as far as it goes.
    pub fn follow(folder: &Path, checkpoint: Mark) -> io::Result<Chain> {
        create_folder(folder)?;
        let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
        let mut kept: Vec<_> = names.iter().filter_map(|name| Segment::parse(name.to_str()?)).collect();
        kept.sort();
        let rest = kept.split_off(kept.partition_point(|segment| segment.first < checkpoint.segment.first));

        let mut chain =
            Chain { kept, empty: Vec::new(), severed: Vec::new(), end: checkpoint, end_offset: None, checkpoint };
        for (at, &segment) in rest.iter().enumerate() {
            let (records, offset) = segment.survey(folder)?;
            if segment != checkpoint.segment {
                if records == 0 {
                    chain.empty.push(segment);
                    continue;
                } else if segment.first <= checkpoint.position || !chain.goes_on_with(segment) {
                    chain.severed = rest[at..].to_vec();
                    break;
                }
            }
            let position = Position(segment.first.0 + records - 1).max(checkpoint.position);
            (chain.end, chain.end_offset) = (Mark { position, segment }, Some(offset));
            chain.kept.push(segment);
        }
        Ok(chain)
    }

    /// A power cut can tear only the newest segment, so one that is severed proves damage, or a mixture of two histories.
    pub fn check_whole(&self, folder: &Path) -> io::Result<()> {
        let Some(path) = self.severed.first().map(|segment| segment.path(folder)) else { return Ok(()) };
        Err(damage(format!("{} does not follow the store and the log before it", path.display())))
    }

    /// Whether each segment beyond the chain goes on from the chain or from another such, as after a crash or rot.
    pub fn has_one_history(&self) -> bool {
        let beyond = || self.empty.iter().chain(&self.severed);
        let is_known = |salt| beyond().chain([&self.end.segment]).any(|it| it.salt == salt);
        beyond().all(|segment| is_known(segment.previous))
    }

    /// The segment that holds a position, if that is on the chain.
    pub fn segment_at(&self, position: Position) -> Option<Segment> {
        if position <= self.checkpoint.position || position > self.end.position {
            return (position == self.checkpoint.position).then_some(self.checkpoint.segment);
        }
        self.kept.iter().rfind(|segment| segment.first <= position).copied()
    }

    /// Takes out the spare segments that do not lead to the checkpoint's. They may be of another history, which the store
    /// does not cover.
    pub fn take_strays(&mut self) -> Vec<Segment> {
        let (mut next, mut strays) = (self.checkpoint.segment, Vec::new());
        for at in (0..self.kept.partition_point(|segment| segment.first < next.first)).rev() {
            if self.kept[at].salt == next.previous {
                next = self.kept[at];
            } else {
                strays.push(self.kept.remove(at));
            }
        }
        strays
    }

    /// A segment may begin before the one that it names ends. The records that it overlaps were once cut off, and have
    /// come back from a backup, so they do not count.
    fn goes_on_with(&self, segment: Segment) -> bool {
        segment.previous == self.end.segment.salt && segment.first <= self.end.position + 1
    }
}
