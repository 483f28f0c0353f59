//! One machine's part in a recut: the folders of its heirs, written from images of its sources.
//!
//! Nearly all is copied while the sources serve. Once they have retired, only their tails are left. Each heir has a thread,
//! and its memory is that of a store and of the tails.
//!
//! **A finished heir has an anchor.** None may start until all are finished, and every source's anchor has been erased.
//! Until then they may be deleted, and written again.

use std::borrow::Cow;
use std::cell::Cell;
use std::io;
use std::ops::Range;

use becalm_cluster::{Secrets, Storage};
use becalm_node::{Bytes, HeirBuilder, HeirSource, HeirStore, Layout, Partition, Store, Tail, Tuning};
use lsm_tree::Slice;

use super::super::identity::Identity;
use super::super::long_keys;
use super::super::store::Tree;
use super::entries::Difference;
use super::heir::{Heir, invalid};
use super::pace::{Pace, Pacer};
use super::{Image, Share};

/// An heir reads the old values of changed keys on up to this many threads, since that of a merge does the work of several
/// sources. Each thread has at least so many keys.
const READERS: usize = 4;
const KEYS_FOR_A_READER: usize = 2048;

pub struct HeirFolder {
    pub storage: Storage,
    pub identity: Identity,
}

pub struct Heirs(Vec<Unfinished>);

struct Unfinished {
    heir: Heir,
    builder: HeirBuilder,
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
            Unfinished { heir, builder, storage }.advance(images, &pace)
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
        let sources = side_by_side(images.to_vec(), |image| Ok((Difference::between(None, image)?, tail_of(image)?)))?;
        let finish = |unfinished: Unfinished| {
            let Unfinished { heir, builder, storage } = unfinished.advance(images, &None)?;
            let stores = Vec::from_iter(sources.iter().map(|(inner, _)| Checked { inner, error: Cell::new(None) }));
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
        let Unfinished { heir, mut builder, storage } = self;
        let images = overlapping(images, &heir.share.partitions);
        // Compaction may have replaced many tables, although no key has changed.
        let is_same = |(old, new): (&Image, &&Image)| {
            (old.manifest.run, old.manifest.checkpoint) == (new.manifest.run, new.manifest.checkpoint)
        };
        if heir.sources.len() == images.len() && heir.sources.iter().zip(&images).all(is_same) {
            return Ok(Unfinished { heir, builder, storage });
        }
        // A compaction makes the difference as long to read as the tables that it rewrote, so that is read only once.
        let (is_first, mut replaced, mut heads) = (heir.sources.is_empty(), Vec::new(), Vec::new());
        let pacer = Pacer::new(pace.as_ref());
        let (heir, differences) = heir.copy(&images, &pacer, &mut |tree, entry| {
            if entry.is_none() || replaced.len() == 4 * READERS * KEYS_FOR_A_READER {
                uncount(tree, &mut builder, &std::mem::take(&mut replaced))?;
            }
            let Some((stored_key, stored)) = entry else { return Ok(None) };
            let (key, value) = long_keys::unfold(&stored_key, &stored);
            pacer.spend(key.len() + value.len());
            replaced.extend((!is_first).then(|| key.to_vec()));
            if !builder.count_if_whole(key, value) {
                heads.push((key.to_vec(), value.to_vec()));
            }
            Ok(match builder.copy_of(key, value) {
                None => None,
                Some(Cow::Borrowed(_)) => Some((stored_key, stored)),
                Some(Cow::Owned(rewritten)) => {
                    assert!(key == &*stored_key, "only the values of short keys are rewritten");
                    Some((stored_key, rewritten.into()))
                }
            })
        })?;
        let mut heir = follow_homes(heir, &mut builder, &differences)?;
        heir.flush()?;
        Checked::run(&heir.tree, |store| heads.iter().for_each(|(key, value)| builder.count(store, key, value)))?;
        Ok(Unfinished { heir, builder, storage })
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

/// Takes what the store has under these keys out of the builder's digests.
fn uncount(tree: &Tree, builder: &mut HeirBuilder, keys: &[impl AsRef<[u8]> + Sync]) -> io::Result<()> {
    let digest = |store: &Checked<&Tree>, key: &[u8]| builder.digest_at(store, &store.whole(key));
    let shares = keys.chunks(keys.len().div_ceil(READERS).max(KEYS_FOR_A_READER)).collect();
    let digests = side_by_side(shares, |share| {
        Checked::run(tree, |store| Vec::from_iter(share.iter().map(|key| digest(store, key.as_ref()))))
    })?;
    let digests = digests.into_iter().flat_map(|(_, digests)| digests);
    keys.iter().zip(digests).for_each(|(key, digest)| builder.subtract(key.as_ref(), digest));
    Ok(())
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

/// A store as the builder takes it, which is one that cannot fail. The first error is kept, and fails the whole step.
struct Checked<T> {
    inner: T,
    error: Cell<Option<io::Error>>,
}

impl<T> Checked<T> {
    fn run<U>(inner: T, step: impl FnOnce(&mut Checked<T>) -> U) -> io::Result<(T, U)> {
        let mut checked = Checked { inner, error: Cell::new(None) };
        let result = step(&mut checked);
        Ok((checked.into_inner()?, result))
    }

    fn into_inner(self) -> io::Result<T> {
        self.error.into_inner().map_or(Ok(self.inner), Err)
    }

    fn check<U: Default>(&self, result: io::Result<U>) -> U {
        result.map_err(|error| self.error.set(self.error.take().or(Some(error)))).unwrap_or_default()
    }
}

impl Checked<&Tree> {
    /// The node's key, given that or the form in which it is stored. The tombstone of a long key has only the second.
    fn whole(&self, key: &[u8]) -> Vec<u8> {
        let mut whole = key.to_vec();
        if long_keys::stored(key) != key {
            self.scan(key, &[key, &[0]].concat(), &mut |found, _| {
                whole = found.into();
                false
            });
        }
        whole
    }
}

impl Store for Checked<&Tree> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.check(self.inner.get(key))
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.check(self.inner.scan(from, to, visit))
    }
}

impl Store for Checked<Heir> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.check(self.inner.get(key))
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.check(self.inner.scan(from, to, visit))
    }
}

impl HeirStore for Checked<Heir> {
    fn uncount(&self, builder: &mut HeirBuilder, keys: &[&[u8]]) {
        assert!(self.inner.is_flushed(), "old values are read before any new one is put");
        self.check(uncount(&self.inner.tree, builder, keys))
    }

    fn put(&mut self, entries: &[(Bytes, Bytes)]) {
        let result = self.inner.put(entries.iter().map(|(key, value)| (&key[..], &value[..])));
        self.check(result)
    }
}

impl Store for Checked<&Difference> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let (stored, mut found) = (long_keys::stored(key), None);
        self.scan(&stored, &[&stored, &[0][..]].concat(), &mut |_, value| found.replace(value.into()).is_some());
        found
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let entries = self.inner.within(&(Slice::from(from)..Slice::from(to)));
        entries.map_while(|entry| self.check(entry.map(Some))).all(|(key, value)| {
            let (key, value) = long_keys::unfold(&key, &value);
            visit(key, value)
        });
    }
}
