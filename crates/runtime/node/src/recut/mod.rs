//! Splitting and merging shards. A *recut* retires some adjacent shards, and builds *heirs* from their data.
//!
//! 1. **Copy.** On each machine, the host copies the stored keys of its sources' checkpoints to its heirs' stores.
//! 2. **Close.** Each replica stops leading. Once all of a source's logs are at rest in one place, it logs that as its *vote*.
//!    From then on its groups stand still, and it admits no new incarnation. Its lattices go on serving.
//! 3. **Decide.** The host commits the recut if every replica has voted, and those of each source alike. Otherwise they reopen.
//! 4. **Switch.** Given the new layout, a source stops serving for good, and logs its [`Tail`]. A [`HeirBuilder`] finishes each
//!    heir from that. The host erases the sources' anchors, and only then starts the heirs.
//!
//! Each replica of an heir has all that the sources on its machine ever acknowledged, so old and new majorities intersect.
//! `storage_node/recut.rs` has a source's part, and `journal/recuts.md` the reasons.

mod groups;
mod homes;
mod lists;
mod meta;
mod reordering;
mod stores;

pub use stores::{HeirStore, Source, Tail};

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::bytes::{Bytes, decode, encode};
use crate::crdt::digest_of_value;
use crate::sim_hooks::{Bug, planted};
use crate::stored::key::{Hashes, Keys, Space, bound, hashes, partition_of, split};
use crate::stored::parts::Head;
use crate::stored::recut::RecutRecord;
use crate::stored::{Entries, Meta, Name, Stamp};
use crate::{Incarnation, Layout, NodeId, Partition, Recut, Shard, Store, Tuning, lineage};
use homes::{Fate, fate_of};
use lists::Lists;
use reordering::Reordering;
use stores::Writer;

/// Builds one replica of an heir. It is a pure function of its sources' data, and needs no program.
///
/// The host first copies every key of the heir's partitions, in every space but the first, as [`HeirBuilder::copy_of`] says,
/// and has the builder count them. With each copy it also has the builder [follow](HeirBuilder::follow_homes) the sources' homes.
pub struct HeirBuilder {
    node: NodeId,
    keys: Keys,
    large_bytes: usize,
    /// The digest of each of the heir's buckets. A host may count on several threads.
    digests: Vec<AtomicU64>,
    lists: Lists,
    /// Each source's, with its partitions.
    reorderings: Vec<(Range<Partition>, Reordering)>,
}

/// What an heir is made from.
struct Estate<'a> {
    layout: &'a Layout,
    recut: &'a Recut,
    heir: Shard,
    keys: Keys,
    lists: &'a Lists,
    /// The sources that had any of the heir's partitions.
    sources: Vec<(Shard, Source<'a>)>,
}

impl HeirBuilder {
    /// `layout` is the one after the recut, which need not be decided yet.
    pub fn new(layout: &Layout, node: NodeId, tuning: &Tuning) -> Result<HeirBuilder, String> {
        let (heir, _) = heir_of(layout, node)?;
        let (keys, recut) =
            (Keys::of(layout, heir, tuning.bucket_bits), layout.recut_that_made(heir).expect("it is an heir"));
        Ok(HeirBuilder {
            node,
            keys,
            large_bytes: tuning.large_bytes,
            digests: (0..keys.buckets()).map(|_| 0.into()).collect(),
            lists: Lists::new(layout, heir, keys),
            reorderings: recut.sources.iter().map(|&it| (layout.span(it), Reordering::of(recut, it))).collect(),
        })
    }

    /// What the host must write under a key of the heir's partitions, for which a source has this, unless it is not copied.
    pub fn copy_of<'a>(&self, key: &[u8], stored: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        let reordered = || {
            split(Space::Group, key).filter(|(_, name)| name[0] == Name::JOURNAL && !stored.is_empty())?;
            let (_, reordering) = self.reorderings.iter().find(|it| it.0.contains(&partition_of(key)))?;
            Some(encode(&reordering.of_journal(decode(stored))?).into())
        };
        (fate_of(key) == Fate::FollowsItsPartition).then(|| reordered().unwrap_or(stored.into()))
    }

    /// The keys in the homes of the sources' groups from which the heir inherits. Those need not be among its partitions.
    pub fn homes(&self) -> Vec<Range<[u8; 5]>> {
        self.hashes_of_homes().map(|it| bound(Space::Group, it.start)..bound(Space::Group, it.end)).collect()
    }

    fn hashes_of_homes(&self) -> impl Iterator<Item = Hashes> + use<> {
        let homes = BTreeSet::from_iter(self.lists.parts.iter().map(|part| part.from));
        homes.into_iter().map(|home| hashes(&(home..home + 1)))
    }

    /// Must be given each of those keys that has changed since the last copy. A deleted one has an empty value.
    pub fn follow_homes<B: AsRef<[u8]>>(&mut self, store: &mut dyn HeirStore, changes: impl Iterator<Item = (B, B)>) {
        let mut writer = Writer::new(store);
        changes.for_each(|(key, value)| self.lists.follow(&mut writer, key.as_ref(), value.as_ref()));
        writer.flush();
    }

    /// Counts all that the first copy has put in the heir's store.
    pub fn count_all(&self, store: &dyn Store) {
        store.scan(&bound(Space::Lattice, 0), &bound(Space::Lattice, 1 << 32), &mut |key, stored| {
            self.count(store, key, stored);
            true
        });
    }

    /// Must be called before a later copy deletes this key or writes it, even with the same bytes: its parts may differ.
    pub fn uncount(&self, store: &dyn Store, key: &[u8]) {
        if let Some(stored) = HeirBuilder::is_counted(key).then(|| store.get(key)).flatten() {
            self.subtract(key, self.digest(store, key, &stored));
        }
    }

    /// Must be called once a later copy is whole, with each key that it has written.
    pub fn count(&self, store: &dyn Store, key: &[u8], stored: &[u8]) {
        if HeirBuilder::is_counted(key) && !stored.is_empty() {
            self.add(key, self.digest(store, key, stored));
        }
    }

    /// Whether a key's value has a digest.
    pub fn is_counted(key: &[u8]) -> bool {
        key[0] == Space::Lattice as u8
    }

    /// The digest of such a value, unless it is empty or has parts. With this a host can count while a copy is under way.
    pub fn digest_if_whole(&self, key: &[u8], stored: &[u8]) -> Option<u64> {
        (!stored.is_empty() && !has_parts(key, stored))
            .then(|| digest_of_value(self.keys, key, Stamp::split(key, stored).1, self.large_bytes))
    }

    pub fn add(&self, key: &[u8], digest: u64) {
        self.digests[self.keys.bucket(key) as usize].fetch_add(digest, Relaxed);
    }

    pub fn subtract(&self, key: &[u8], digest: u64) {
        self.add(key, digest.wrapping_neg());
    }

    fn digest(&self, store: &dyn Store, key: &[u8], stored: &[u8]) -> u64 {
        let (mut whole, (_, stored)) = (Vec::new(), Stamp::split(key, stored));
        let head = Head::decode(key, stored).inspect(|head| head.read(store, key, &mut whole));
        digest_of_value(self.keys, key, if head.is_some() { &whole } else { stored }, self.large_bytes)
    }

    /// Makes the store a whole checkpoint, and returns the incarnation for the heir's anchor. The store must have the
    /// checkpoints that the tails follow. `sources` are all of the recut's, in its order, and `layout` must have its votes.
    pub fn finish(
        mut self,
        layout: &Layout,
        store: &mut dyn HeirStore,
        sources: &[Source],
    ) -> Result<Incarnation, String> {
        let (heir, replica_index) = heir_of(layout, self.node)?;
        let recut = layout.recut_that_made(heir).expect("it is an heir");
        let has_voted = |(source, vote): (&Source, _)| {
            source.meta::<RecutRecord>(Meta::Recut).is_some_and(|it| it.is_retired && it.vote.as_ref() == Some(vote))
        };
        if recut.votes.is_empty()
            || sources.len() != recut.votes.len()
            || !sources.iter().zip(&recut.votes).all(has_voted)
        {
            return Err("each source needs a whole tail, from the very vote by which the recut was decided".into());
        } else if Keys::of(layout, heir, self.keys.bucket_bits()).hashes() != self.keys.hashes()
            || Lists::new(layout, heir, self.keys).parts != self.lists.parts
        {
            return Err("the heir was begun for other partitions".into());
        }
        let mut sources = Vec::from_iter(recut.sources.iter().copied().zip(sources.iter().copied()));
        sources.retain(|&(shard, _)| lineage::overlap(&layout.span(shard), &layout.span(heir)));
        self.apply_tails(&sources, store);
        let estate = Estate { layout, recut, heir, keys: self.keys, lists: &self.lists, sources };
        let mut writer = Writer::new(store);
        let digests = Vec::from_iter(self.digests.iter().map(|digest| digest.load(Relaxed)));
        let incarnation = meta::build(&estate, replica_index, &digests, &mut writer);
        writer.flush();
        Ok(incarnation)
    }

    fn apply_tails(&mut self, sources: &[(Shard, Source)], store: &mut dyn HeirStore) {
        let mut entries = Entries::new();
        for space in SPACES.into_iter().filter(|&space| follows_its_partition(space)) {
            let is_lost = space == Space::Lattice && planted(Bug::HeirLacksTheTail);
            let changes = sources.iter().flat_map(|(_, source)| source.tail.within(space, self.keys.hashes()));
            let copy = |(key, stored): &(Bytes, Bytes)| Some((key.clone(), self.copy_of(key, stored)?[..].into()));
            entries.extend(changes.filter(|_| !is_lost).filter_map(copy));
        }
        entries.iter().for_each(|(key, _)| self.uncount(store, key));
        store.put(&entries);
        entries.iter().for_each(|(key, stored): &(Bytes, Bytes)| self.count(store, key, stored));
        let homes = self.hashes_of_homes();
        let changes =
            homes.flat_map(|home| sources.iter().flat_map(move |it| it.1.tail.within(Space::Group, home.clone())));
        self.follow_homes(store, changes.map(|(key, value)| (&key[..], &value[..])));
    }
}

fn has_parts(key: &[u8], stored: &[u8]) -> bool {
    Head::decode(key, Stamp::split(key, stored).1).is_some()
}

fn heir_of(layout: &Layout, node: NodeId) -> Result<(Shard, usize), String> {
    let place = layout.shard_and_index(node).filter(|&(shard, _)| layout.recut_that_made(shard).is_some());
    place.ok_or_else(|| format!("node {node} is no heir"))
}

macro_rules! spaces {
    ($($space:ident => $follows:expr,)*) => {
        const SPACES: [Space; [$(Space::$space),*].len()] = [$(Space::$space),*];

        fn follows_its_partition(space: Space) -> bool {
            match space { $(Space::$space => $follows,)* }
        }
    };
}

// Every space, in its order. Hosts copy all but the first by partition, so a new one must begin its keys with a hash. If
// some `Meta` entry counts its keys, `meta.rs` must count them again.
spaces! {
    Meta => false,
    Lattice => true,
    // `homes.rs` says which of those in each group's first partition do not.
    Group => true,
    // `Meta::Unmuted` says which of its entries still count.
    Frozen => true,
    RuleBacklog => true,
    RulesOwed => true,
    Parts => true,
    // A source votes only when none of these counts. The heir has a later generation, and deletes them.
    Undo => true,
}
