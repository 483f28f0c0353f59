//! Writes the data folder of an *heir*: a new node that takes over some partitions from one replica, or from several.
//!
//! Entries are written again and no table is shared, so keys outside the heir's partitions can never come back. Whatever
//! is not keyed by partition, such as a source's incarnations, is left out. What a record or a value means is for the node
//! to know, so [`Heirs`](super::Heirs) has that add the rest.
//!
//! An heir that is cut short is begun again. Until it is finished, no node starts on its folder.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::ops::{Bound, Range};
use std::path::Path;
use std::rc::Rc;

use becalm_node::{Anchor, Incarnation, PARTITIONS, Partition, Position};
use lsm_tree::Slice;

use super::super::SEGMENT_BYTES;
use super::super::anchor::AnchorFile;
use super::super::chain::{Chain, MARK_KEY, Mark};
use super::super::files::{sync, unless_missing};
use super::super::format::{FORMAT_KEY, TAG};
use super::super::identity::{Identity, Label};
use super::super::log::Log;
use super::super::origin::Origin;
use super::super::store::Tree;
use super::draft::Draft;
use super::entries::Difference;
use super::manifest::{LOG, Share};
use super::pace::{Pace, Pacer};
use super::{Image, MANIFEST_FILE};
use crate::pairings;

/// The first bytes of the keys that go on with a hash. Before them are the node's own entries, and after them the host's.
const PARTITIONED_SPACES: Range<u8> = 1..0xff;
pub const LATTICES: u8 = 1;
/// Nearly all keys are in these: those of the lattices and of the groups.
const LARGE_SPACES: Range<u8> = LATTICES..3;
const OPEN_TABLES: usize = 64;
/// Each write to the store takes seven syncs, for which requests may be waiting. So up to this much is written at once.
const MOST_GATHERED: usize = 32 << 20;
/// An entry that is only read counts for this fraction of one that is copied.
const PASSING_DIVISOR: usize = 2;

pub struct Heir {
    pub(super) tree: Tree,
    label: Label,
    pub(super) share: Share,
    /// The image of each source whose checkpoint the store has, in the order of their partitions.
    pub(super) sources: Vec<Image>,
    /// The position of the store's last change.
    position: Position,
    /// The entries that have been put and are not in the tree yet, and their bytes.
    gathered: (BTreeMap<Vec<u8>, Vec<u8>>, usize),
    draft: Draft,
}

/// A part of a copy that has a thread of its own: ranges of stored keys in ascending order, each with the index of its source.
type Lane = Vec<(usize, Range<Slice>)>;

pub(super) type Entry = Option<(Slice, Slice)>;

/// Decides what is written for each entry of one lane.
pub(super) trait Visitor: Send {
    /// Is shown the heir's store as it was before the copy, with each entry as it is stored, and then with none. It gives what
    /// is to be written in that entry's place, if anything.
    fn visit(&mut self, tree: &Tree, entry: Entry) -> io::Result<Entry>;
}

impl Heir {
    /// Begins in a folder that is missing or empty, or that holds an unfinished heir. The `sources` must be in the order
    /// of their partitions, and cover the heir's. They are to be copied next. `memory` is its node's budget.
    pub(super) fn open(
        folder: &Path,
        identity: &Identity,
        share: Share,
        memory: usize,
        sources: &[&Image],
    ) -> io::Result<Heir> {
        check_sources(identity, &share, sources).map_err(invalid)?;
        let draft = Draft::open(folder)?;
        if fs::metadata(folder.join(MANIFEST_FILE))?.len() > 0 {
            let what = format!("{} holds an image. Nothing was changed", folder.display());
            return Err(io::Error::new(ErrorKind::AlreadyExists, what));
        }
        ["store", LOG].iter().try_for_each(|part| unless_missing(fs::remove_dir_all(folder.join(part))).map(drop))?;
        let tree = Tree::open_within(&folder.join("store"), memory, OPEN_TABLES)?;
        let label = identity.first_label();
        Ok(Heir { tree, label, share, sources: Vec::new(), position: Position(0), gathered: Default::default(), draft })
    }

    /// Applies the checkpoints of images, one of each source. Any images that were given last must still be there.
    /// This reads only the tables that have changed, and so none for an image that merely extends the last.
    /// It also returns how each source has changed, and each lane's visitor. Lane *i* has the lattices of source *i*.
    pub(super) fn copy<V: Visitor>(
        mut self,
        sources: &[&Image],
        pace: Option<&Pace>,
        visitors: impl Iterator<Item = V>,
    ) -> io::Result<(Heir, Vec<Difference>, Vec<V>)> {
        self.flush()?;
        let follows = |(earlier, later): (&Image, &&Image)| {
            let (earlier, later) = (&earlier.manifest, &later.manifest);
            earlier.run == later.run && earlier.checkpoint <= later.checkpoint && earlier.position <= later.position
        };
        if ![0, sources.len()].contains(&self.sources.len()) || !self.sources.iter().zip(sources).all(follows) {
            return Err(invalid(
                "each image must be a later one of the same source, which must not have restarted".into(),
            ));
        }
        let difference = |(index, later): (usize, &&Image)| Difference::between(self.sources.get(index), later);
        let differences = sources.iter().enumerate().map(difference).collect::<io::Result<Vec<_>>>()?;
        let visitors = self.write(self.lanes(sources).into_iter().zip(visitors).collect(), pace, |lane, pacer| {
            let (differences, pass) = (&differences, move |bytes| pacer.spend(bytes / PASSING_DIVISOR));
            let entries = move |(source, keys): (usize, _)| differences[source].within_passing(&keys, pass.clone());
            Box::new(lane.into_iter().flat_map(entries))
        })?;
        // A compaction can take as long as the first copy, and requests may be waiting for this one. The node does it later.
        // The lanes' threads have ended, so this one gives way in their place.
        if let Some(pace) = pace.filter(|_| self.sources.is_empty() || self.tree.compaction_is_behind()) {
            Pacer::new(Some(pace)).yield_if_due();
        }
        while (self.sources.is_empty() || self.tree.compaction_is_behind()) && self.tree.compact_once()? {}
        self.sources = sources.iter().map(|&it| it.clone()).collect();
        Ok((self, differences, visitors))
    }

    /// One thread would take nearly as long to copy the changes of several sources as they take to make them.
    fn lanes(&self, sources: &[&Image]) -> Vec<Lane> {
        let of_space = |space: u8| {
            let partitions = sources.iter().map(|source| self.part_of(source));
            partitions.map(move |partitions| keys_of(space, partitions)).enumerate()
        };
        let apart = if sources.len() > 1 { LARGE_SPACES } else { LARGE_SPACES.start..LARGE_SPACES.start };
        let rest = (apart.end..PARTITIONED_SPACES.end).flat_map(of_space).collect();
        apart.flat_map(of_space).map(|range| vec![range]).chain([rest]).collect()
    }

    /// The partitions that the heir has from this source.
    pub(super) fn part_of(&self, source: &Image) -> Range<Partition> {
        let (ours, theirs) = (&self.share.partitions, &source.manifest.share.partitions);
        ours.start.max(theirs.start)..ours.end.min(theirs.end)
    }

    /// Adds the entries of these lanes to the store, as their visitors say. The keys must ascend from lane to lane.
    pub(super) fn write<'a, L: Send, V: Visitor>(
        &mut self,
        lanes: Vec<(L, V)>,
        pace: Option<&'a Pace>,
        entries_of: impl Fn(L, Rc<Pacer<'a>>) -> Box<dyn Iterator<Item = io::Result<(Slice, Slice)>> + 'a> + Sync,
    ) -> io::Result<Vec<V>> {
        assert!(self.is_flushed(), "what has been put is older");
        self.position += 1;
        self.tree.put_in_parts(self.position, lanes, |(lane, mut visitor), sink| {
            let pacer = Rc::new(Pacer::new(pace));
            let spend = |entry: &(Slice, Slice)| pacer.spend(entry.0.len() + entry.1.len());
            let entries = entries_of(lane, pacer.clone()).map(|entry| entry.inspect(spend).map(Some)).chain([Ok(None)]);
            sink(
                &mut entries.filter_map(|entry| entry.and_then(|entry| visitor.visit(&self.tree, entry)).transpose()),
            )?;
            Ok(visitor)
        })
    }

    /// Adds entries to the checkpoint. An empty value deletes its key.
    pub fn put<'a>(&mut self, entries: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> io::Result<()> {
        let (gathered, bytes) = &mut self.gathered;
        let entries = entries.inspect(|(key, value)| *bytes += key.len() + value.len());
        gathered.append(&mut entries.map(|(key, value)| (key.to_vec(), value.to_vec())).collect());
        if *bytes > MOST_GATHERED { self.flush() } else { Ok(()) }
    }

    /// Writes to the tree what has been put.
    pub(super) fn flush(&mut self) -> io::Result<()> {
        let (gathered, _) = std::mem::take(&mut self.gathered);
        if !gathered.is_empty() {
            self.position += 1;
            self.tree.put(self.position, gathered.iter(), u64::MAX)?;
        }
        Ok(())
    }

    pub(super) fn is_flushed(&self) -> bool {
        self.gathered.0.is_empty()
    }

    pub(super) fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        match self.gathered.0.get(key) {
            Some(value) => Ok((!value.is_empty()).then(|| value.clone())),
            None => self.tree.get(key),
        }
    }

    pub(super) fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        let gathered = &self.gathered.0;
        let newer = gathered.range::<[u8], _>((Bound::Included(from), Bound::Excluded(to.max(from))));
        let (mut newer, mut goes_on) = (newer.filter(|(_, value)| !value.is_empty()).peekable(), true);
        self.tree.scan(from, to, &mut |key, value| {
            goes_on = std::iter::from_fn(|| newer.next_if(|it| it.0[..] < *key)).all(|(key, value)| visit(key, value))
                && (gathered.contains_key(key) || visit(key, value));
            goes_on
        })?;
        _ = goes_on && newer.all(|(key, value)| visit(key, value));
        Ok(())
    }

    /// Makes the folder a node's, with a log of these batches, and returns the end of that. `anchor` must be missing or
    /// blank. It is left blank unless there is an `incarnation` for it to vouch for.
    pub fn finish(self, batches: &[Vec<u8>], anchor: &Path, incarnation: Option<Incarnation>) -> io::Result<Position> {
        let Heir { tree, mut label, sources, position, gathered: (mut gathered, _), draft, .. } = self;
        sources.iter().for_each(|source| label.promised.inherit(&source.manifest.label.promised));
        let mark = Mark { position: position + 1, segment: Mark::origin(label.owner()).segment.successor(Position(0)) };
        gathered.extend([(FORMAT_KEY.to_vec(), vec![TAG]), (MARK_KEY.to_vec(), mark.encode(label.owner()))]);
        tree.put(mark.position, gathered.iter(), u64::MAX)?;
        drop(tree);
        sync(&draft.folder.join("store"))?;

        let folder = draft.folder.join(LOG);
        let mut log = Log::resume(&folder, Chain::follow(&folder, mark)?, SEGMENT_BYTES)?;
        batches.iter().try_for_each(|batch| log.append(log.last() + 1, &[&[TAG], &batch[..]].concat()))?;
        log.write()?;
        log.file().sync()?;
        let pairings = pairings::union(sources.iter().filter_map(|it| it.manifest.pairings.as_deref()))?;
        draft.install(&label, pairings.as_deref(), anchor)?;
        if let Some(incarnation) = incarnation {
            let ((mut file, _), position) =
                (AnchorFile::open(anchor, label.owner(), Some(Origin::of(anchor)?))?, log.last());
            file.commit(&mut log, Anchor { incarnation, position })?;
        }
        Ok(log.last())
    }
}

/// Says why these images cannot be the heir's sources, if they cannot.
fn check_sources(identity: &Identity, share: &Share, sources: &[&Image]) -> Result<(), String> {
    let (cluster, Range { start, end }) = (&identity.cluster_identity, share.partitions.clone());
    let mut next = start;
    for (index, source) in sources.iter().enumerate() {
        let (theirs, Share { partitions, .. }) = (source.manifest.label.identity(), &source.manifest.share);
        let (name, of) = (&theirs.node, &theirs.cluster_identity);
        if (&of.cluster, &of.seed, of.fingerprint) != (&cluster.cluster, &cluster.seed, cluster.fingerprint) {
            return Err(format!("`{name}` is of another cluster or program"));
        } else if theirs.id == identity.id {
            return Err(format!("an heir needs a node id of its own, and `{name}` has {}", identity.id));
        } else if next >= end || !partitions.contains(&next) || index > 0 && partitions.start != next {
            return Err(format!(
                "`{name}` has partitions {partitions:?}, and the heir lacks only {:?}",
                next.min(end)..end
            ));
        }
        next = partitions.end;
    }
    if next < end || sources.is_empty() { Err(format!("no image has partitions {:?}", next..end)) } else { Ok(()) }
}

/// The stored keys of a space that are in these partitions. A key's space is followed by a hash, which begins with its
/// partition.
pub fn keys_of(space: u8, partitions: Range<Partition>) -> Range<Slice> {
    let bound = |partition: Partition| {
        let hash = (u64::from(partition) << 32) / PARTITIONS as u64;
        Slice::from(&((u64::from(space) << 32) + hash).to_be_bytes()[3..])
    };
    bound(partitions.start)..bound(partitions.end)
}

pub(super) fn invalid(what: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, format!("cannot write an heir from these images: {what}"))
}
