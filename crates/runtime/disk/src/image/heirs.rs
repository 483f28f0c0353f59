//! One machine's part in a recut: the folders of its heirs, written from images of its sources.
//!
//! Nearly all is copied while the sources serve. Once they have retired, only their tails are left. Each heir has a thread
//! for each of its sources. Its memory is that of a store, of the tails and of the [recent digests](super::recent_digests).
//!
//! **A finished heir has an anchor.** None may start until all are finished, and every source's anchor has been erased.
//! Until then they may be deleted, and written again.

use std::io;
use std::ops::Range;

use becalm_cluster::{Secrets, Storage};
use becalm_node::{Bytes, HeirBuilder, HeirSource, Layout, Partition, Tail, Tuning};
use lsm_tree::Slice;

use super::super::identity::Identity;
use super::super::long_keys;
use super::checked::Checked;
use super::copier::Copier;
use super::entries::Difference;
use super::heir::{Heir, LATTICES, invalid, keys_of};
use super::pace::Pace;
use super::recent_digests::RecentDigests;
use super::{Image, Share};

pub struct HeirFolder {
    pub storage: Storage,
    pub identity: Identity,
}

pub struct Heirs(Vec<Unfinished>);

struct Unfinished {
    heir: Heir,
    builder: HeirBuilder,
    /// One for each of its sources.
    recent: Vec<RecentDigests>,
    storage: Storage,
}

impl Heirs {
    /// Copies the sources' checkpoints. `layout` is the one after the recut, and `images` are always in the order of its
    /// sources. `memory` is each heir's budget.
    pub fn begin(
        layout: &Layout,
        folders: Vec<HeirFolder>,
        memory: usize,
        images: &[&Image],
        pace: Option<Pace>,
    ) -> io::Result<Heirs> {
        check_seed(layout, images)?;
        let begin = |HeirFolder { storage, identity }| {
            let builder = HeirBuilder::new(layout, identity.id, &Tuning::default()).map_err(invalid)?;
            let (shard, replica_index) = layout.shard_and_index(identity.id).expect("it is an heir");
            let sources = layout.recut_that_made(shard).expect("it is an heir").sources_at(layout, replica_index);
            if !images.iter().map(|image| image.manifest.label.identity().id).eq(sources) {
                return Err(invalid(format!("they are not of the replicas that `{}` inherits from", identity.node)));
            }
            let share = Share { partitions: layout.span(shard), replica_index };
            let sources = overlapping(images, &share.partitions);
            let heir = Heir::open(&storage.data, &identity, share, memory, &sources)?;
            let recent =
                sources.iter().map(|it| RecentDigests::new(&heir.part_of(it), memory, sources.len())).collect();
            Unfinished { heir, builder, recent, storage }.advance(images, &pace)
        };
        side_by_side(folders, begin).map(Heirs)
    }

    /// Applies the checkpoints of later images. The images that were given last must still be there.
    pub fn advance(self, images: &[&Image], pace: Option<Pace>) -> io::Result<Heirs> {
        side_by_side(self.0, |heir| heir.advance(images, &pace)).map(Heirs)
    }

    /// Makes each folder a node's, with an anchor. The images must have the tails of the retired sources, and `layout` the
    /// votes by which the recut was decided.
    pub fn finish(self, layout: &Layout, images: &[&Image]) -> io::Result<()> {
        check_seed(layout, images)?;
        let read = |image| {
            let mut tail = tail_of(image)?;
            let lattices = tail.take_whole_lattices(|key| !long_keys::is_long(key));
            Ok(((Difference::between(None, image)?, tail), lattices))
        };
        let (sources, lattices): (Vec<_>, Vec<_>) = side_by_side(images.to_vec(), read)?.into_iter().unzip();
        let finish = |unfinished: Unfinished| {
            let mut unfinished = unfinished.advance(images, &None)?;
            unfinished.copy_tails(images, &lattices)?;
            let Unfinished { heir, builder, storage, .. } = unfinished;
            let stores = Vec::from_iter(sources.iter().map(|(inner, _)| Checked::new(inner)));
            let sources = stores.iter().zip(&sources).map(|(store, (_, tail))| HeirSource { store, tail });
            let sources = Vec::from_iter(sources);
            let (heir, built) = Checked::run(heir, |store| builder.finish(layout, store, &sources))?;
            stores.into_iter().try_for_each(|store| store.into_inner().map(drop))?;
            // An anchor names a batch.
            heir.finish(&[Vec::new()], &storage.anchor, Some(built.map_err(invalid)?))
        };
        side_by_side(self.0, finish).map(drop)
    }
}

impl Unfinished {
    fn advance(self, images: &[&Image], pace: &Option<Pace>) -> io::Result<Unfinished> {
        let Unfinished { heir, mut builder, mut recent, storage } = self;
        let images = overlapping(images, &heir.share.partitions);
        // Compaction may have replaced many tables, although no key has changed.
        let is_same = |(old, new): (&Image, &&Image)| {
            (old.manifest.run, old.manifest.checkpoint) == (new.manifest.run, new.manifest.checkpoint)
        };
        if heir.sources.len() == images.len() && heir.sources.iter().zip(&images).all(is_same) {
            return Ok(Unfinished { heir, builder, recent, storage });
        }
        let mut of_lanes = recent.iter_mut().take(heir.sources.len());
        let copiers = std::iter::repeat_with(|| Copier::new(&builder, of_lanes.next()));
        let (heir, differences, copiers) = heir.copy(&images, pace.as_ref(), copiers)?;
        let heads = Vec::from_iter(copiers.into_iter().flat_map(|copier| copier.heads));
        let mut heir = follow_homes(heir, &mut builder, &differences)?;
        heir.flush()?;
        Checked::run(&heir.tree, |store| heads.iter().for_each(|(key, value)| builder.count(store, key, value)))?;
        Ok(Unfinished { heir, builder, recent, storage })
    }

    /// Copies the heir's part of what has been taken from each source's tail. The builder would do that on one thread.
    fn copy_tails(&mut self, images: &[&Image], lattices: &[Vec<(Bytes, Bytes)>]) -> io::Result<()> {
        let parts = images.iter().map(|image| self.heir.part_of(image)).zip(lattices).filter(|it| !it.0.is_empty());
        let lanes = parts.map(|(partitions, all)| {
            let Range { start, end } = keys_of(LATTICES, partitions);
            let [start, end] = [start, end].map(|bound| all.partition_point(|(key, _)| key[..] < bound[..]));
            &all[start..end]
        });
        let copiers = self.recent.iter_mut().map(|recent| Copier::new(&self.builder, Some(recent)));
        let lanes = lanes.zip(copiers).collect();
        let copiers = self.heir.write(lanes, None, |entries: &[(Bytes, Bytes)], _| {
            Box::new(entries.iter().map(|(key, value)| Ok((key[..].into(), value[..].into()))))
        })?;
        assert!(copiers.iter().all(|copier| copier.heads.is_empty()), "values with parts stay in the tails");
        Ok(())
    }
}

fn follow_homes(heir: Heir, builder: &mut HeirBuilder, differences: &[Difference]) -> io::Result<Heir> {
    let homes = builder.homes().into_iter().map(|keys| Slice::from(keys.start)..Slice::from(keys.end));
    let changes = homes.flat_map(|keys| differences.iter().flat_map(move |it| it.within(&keys)));
    let mut error = None;
    let changes = changes.map_while(|change| change.map_err(|it| error = Some(it)).ok());
    let (heir, ()) = Checked::run(heir, |store| builder.follow_homes(store, changes))?;
    error.map_or(Ok(heir), Err)
}

/// Under another seed, an heir would take the holds of keys that are not its own.
fn check_seed(layout: &Layout, images: &[&Image]) -> io::Result<()> {
    let seed = Secrets::fingerprint_of(layout.seed);
    match images.iter().all(|image| image.manifest.label.identity().cluster_identity.seed == seed) {
        true => Ok(()),
        false => Err(invalid("they place keys under another `hash_seed`".into())),
    }
}

fn overlapping<'a>(images: &[&'a Image], heir: &Range<Partition>) -> Vec<&'a Image> {
    let overlaps = |source: &Range<Partition>| source.start < heir.end && heir.start < source.end;
    images.iter().copied().filter(|image| overlaps(&image.manifest.share.partitions)).collect()
}

fn tail_of(image: &Image) -> io::Result<Tail> {
    let mut tail = Tail::default();
    image.replay(|_, batch| {
        tail.read(&batch);
        Ok(())
    })?;
    match tail.checkpoint() == Some(image.manifest.checkpoint) {
        true => Ok(tail),
        false => Err(invalid(format!("that of `{}` lacks its last checkpoint or its tail", image.manifest.node()))),
    }
}

/// Does the work for each item on a thread of its own.
fn side_by_side<T: Send, U: Send>(items: Vec<T>, work: impl Fn(T) -> io::Result<U> + Sync) -> io::Result<Vec<U>> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| work(item))));
        let results = Vec::from_iter(threads.into_iter().map(|thread| thread.join()));
        let panicked = |_| Err(invalid("their data cannot be read".into()));
        results.into_iter().map(|result| result.unwrap_or_else(panicked)).collect()
    })
}
