//! A stand-in for a node, whose data at each position the tests of images know.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use becalm_node::{Anchor, Incarnation, PARTITIONS, Partition, Position};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::super::identity::Identity;
use super::super::tests::{options, scratch};
use super::super::writers::Changes;
use super::super::{Disk, DiskEvent, Options};
use super::{Fetched, Heir, Image, Pinned, Receiver, Share};
use crate::mailbox::{Mailbox, Report};

pub type Data = BTreeMap<Vec<u8>, Vec<u8>>;

pub const ALL: Range<Partition> = 0..PARTITIONS as Partition;
/// A key of the node's own, which every batch writes.
pub const META: &[u8] = &[0, 0];
const TIMEOUT: Duration = Duration::from_secs(60);

/// A node that is running. Each of its batches is a list of writes, and an empty value deletes its key.
pub struct Source {
    pub disk: Disk,
    pub options: Options,
    /// The writes of each batch.
    batches: Vec<Data>,
    synced: Position,
    /// The last checkpoint that was asked for, and the last that was written.
    checkpoints: (Position, Position),
    reports: mpsc::Receiver<Report>,
    pub root: TempDir,
}

pub struct Checkpoint(pub Position, pub Data);

/// What a start found.
pub struct Started {
    pub data: Data,
    pub last: Position,
    pub anchor: Option<Anchor>,
}

pub fn identity(id: u32) -> Identity {
    Identity { cluster_identity: Default::default(), node: format!("node-{id}"), id }
}

pub fn share(partitions: Range<Partition>) -> Share {
    Share { partitions, replica_index: 0 }
}

pub fn options_of(root: &Path, id: u32) -> Options {
    Options { identity: identity(id), end: |it| panic!("{it:?}"), ..options(root) }
}

impl Source {
    pub fn new(id: u32, partitions: Range<Partition>) -> Source {
        let root = scratch();
        Source::start(Options { share: share(partitions), ..options_of(root.path(), id) }, root)
    }

    pub fn start(options: Options, root: TempDir) -> Source {
        options.storage.prepare().unwrap();
        let (mailbox, reports) = Mailbox::new(mio::Poll::new().unwrap().registry()).unwrap();
        let disk = Disk::start(&options, &mailbox).unwrap().0;
        Source {
            disk,
            options,
            batches: Vec::new(),
            synced: Position(0),
            checkpoints: Default::default(),
            reports,
            root,
        }
    }

    /// The node must have no pinned image, and no checkpoint under way.
    pub fn restart(self) -> Source {
        let Source { disk, options, batches, synced, checkpoints, root, .. } = self;
        drop(disk);
        await_end(&options);
        Source { batches, synced, checkpoints, ..Source::start(options, root) }
    }

    /// Starts on a folder in which this node's `image` has been installed.
    pub fn as_of(&self, image: &Image, options: Options, root: TempDir) -> Source {
        let (checkpoint, synced) = (image.manifest.checkpoint, image.manifest.position);
        let batches = self.batches[..synced.0 as usize].to_vec();
        Source { batches, synced, checkpoints: (checkpoint, checkpoint), ..Source::start(options, root) }
    }

    /// Starts on an heir's folder, whose checkpoint is at `last`, and has this data.
    pub fn of_heir(last: Position, data: Data, options: Options, root: TempDir) -> Source {
        let mut batches = vec![Data::new(); last.0 as usize];
        batches[0] = data;
        Source { batches, synced: last, checkpoints: (last, last), ..Source::start(options, root) }
    }

    pub fn path(&self, path: &str) -> PathBuf {
        self.root.path().join(path)
    }

    pub fn last(&self) -> Position {
        Position(self.batches.len() as u64)
    }

    /// Appends a batch that writes or deletes a few of 200 keys. Some of those are long, and some are at the very ends of
    /// the node's partitions.
    pub fn append(&mut self) {
        let (Range { start, end }, seed) = (self.options.share.partitions.clone(), self.last().0);
        let random = |what: &str, n: u64| xxh3_64_with_seed(format!("{what} {start} {n}").as_bytes(), 0);
        let hashes = u64::from(start) << 18..u64::from(end) << 18;
        let write = |index| {
            let (number, size) = (random("key", seed * 4 + index) % 200, random("size", seed * 4 + index) % 300);
            let hash = match number % 20 {
                0 => hashes.start,
                1 => hashes.end - 1,
                _ => hashes.start + random("hash", number) % (hashes.end - hashes.start),
            };
            let name = vec![number as u8; if number % 11 == 0 { 600 } else { 3 }];
            let key = [&[[1, 2, 7][number as usize % 3]][..], &(hash as u32).to_be_bytes(), &name].concat();
            (key, seed.to_le_bytes().repeat(size.saturating_sub(100) as usize / 8))
        };
        self.append_writes((0..4).map(write).collect());
    }

    pub fn append_writes(&mut self, mut writes: Data) {
        writes.insert(META.into(), self.last().0.to_le_bytes().into());
        let batch = encode(&writes);
        self.batches.push(writes);
        self.disk.append(vec![(Anchor { incarnation: Incarnation(1), position: self.last() }, batch)]);
    }

    pub fn commit(&mut self, batches: usize) -> &mut Source {
        (0..batches).for_each(|_| self.append());
        self.wait(|it| it.synced == it.last());
        self
    }

    /// Asks for a checkpoint of all that is synced, once the last has been written.
    pub fn begin_checkpoint(&mut self) {
        self.wait(|it| it.checkpoints.0 == it.checkpoints.1);
        let changes = self.batches[self.checkpoints.0.0 as usize..self.synced.0 as usize].iter().flat_map(Data::clone);
        self.disk.checkpoint(Checkpoint(self.synced, changes.collect()));
        self.checkpoints.0 = self.synced;
    }

    /// Each round logs a few batches, writes a checkpoint, and lets compaction finish. Checkpoints that come closer
    /// together may share a round of compaction, so none may have been begun in any other way.
    pub fn work(&mut self, rounds: usize) -> &mut Source {
        for _ in 0..rounds {
            self.commit(3).begin_checkpoint();
            self.wait(|it| {
                let metrics = &it.disk.shared.metrics;
                it.checkpoints.1 == it.last()
                    && metrics.compaction_rounds.load(Relaxed) > metrics.checkpoints.load(Relaxed)
            });
        }
        self
    }

    pub fn pin(&self) -> Pinned {
        self.disk.pin(self.last()).wait().unwrap()
    }

    pub fn pinned_images(&self) -> usize {
        super::super::files::paths_in(&self.path("data/images")).unwrap().len()
    }

    pub fn data_at(&self, position: Position) -> Data {
        apply(Data::new(), self.batches[..position.0 as usize].iter().cloned())
    }

    pub fn wait(&mut self, is_done: impl Fn(&Source) -> bool) {
        let began = Instant::now();
        while !is_done(self) {
            assert!(began.elapsed() < TIMEOUT, "the disk hangs");
            let Ok(Report::Disk(event)) = self.reports.recv_timeout(Duration::from_millis(1)) else { continue };
            match event {
                DiskEvent::Synced(position) => self.synced = position,
                DiskEvent::Checkpointed(position) => self.checkpoints.1 = position,
                _ => panic!("{event:?}"),
            }
            self.disk.handle_event(event);
        }
    }
}

impl Changes for Checkpoint {
    fn position(&self) -> Position {
        self.0
    }

    fn bytes(&self) -> usize {
        usize::MAX
    }

    fn entries(&self) -> Box<dyn Iterator<Item = (&[u8], &[u8])> + '_> {
        Box::new(self.1.iter().map(|(key, value)| (&key[..], &value[..])))
    }
}

pub fn encode(writes: &Data) -> Vec<u8> {
    let parts = writes.iter().flat_map(|(key, value)| [key, value]);
    parts.flat_map(|part| [&(part.len() as u32).to_le_bytes()[..], part].concat()).collect()
}

pub fn decode(mut batch: &[u8]) -> Data {
    let mut part = || {
        let length = u32::from_le_bytes(batch.split_off(..4)?.try_into().unwrap());
        Some(batch.split_off(..length as usize)?.to_vec())
    };
    std::iter::from_fn(|| Some((part()?, part()?))).collect()
}

fn apply(mut data: Data, batches: impl Iterator<Item = Data>) -> Data {
    data.extend(batches.flatten());
    data.retain(|_, value| !value.is_empty());
    data
}

pub fn within(partitions: &Range<Partition>, mut data: Data) -> Data {
    data.retain(|key, _| key != META && partitions.contains(&(u16::from_be_bytes([key[1], key[2]]) >> 2)));
    data
}

pub fn send(image: &Image, receiver: &mut Receiver) -> std::io::Result<Fetched> {
    receiver.receive(image.manifest(), |file| image.read(file))
}

/// Finishes an heir with an entry of its own, and with the writes of its partitions from the sources' logs.
pub fn finish(mut heir: Heir, partitions: &Range<Partition>, anchor: &Path) -> std::io::Result<Position> {
    let own = [(META, &b"the heir's"[..])];
    heir.put(own.into_iter())?;
    let mut batches = Vec::new();
    for source in &heir.sources {
        source.replay(|_, batch| {
            batches.extend(Some(encode(&within(partitions, decode(&batch)))).filter(|it| !it.is_empty()));
            Ok(())
        })?;
    }
    heir.finish(&batches, anchor, None)
}

/// Starts a node on its folder, which must be sound, and stops it again.
pub fn start(options: &Options) -> anyhow::Result<Started> {
    let mailbox = Mailbox::new(mio::Poll::new().unwrap().registry()).unwrap().0;
    let (disk, recovered) = Disk::start(options, &mailbox)?;
    let (mut stored, mut last) = (Data::new(), recovered.checkpoint);
    recovered.store.scan(&[], &[0xff], &mut |key, value| stored.insert(key.into(), value.into()).is_none());
    assert!(stored.iter().all(|(key, value)| recovered.store.get(key).as_ref() == Some(value)));
    let data = apply(stored, recovered.batches.inspect(|_| last += 1).map(|batch| decode(&batch)));
    drop((disk, recovered.store));
    await_end(options);
    assert!(["damaged", "leftovers"].iter().all(|it| !options.storage.data.join(it).exists()), "files were set aside");
    Ok(Started { data, last, anchor: recovered.anchor })
}

/// The last of a disk's threads to end gives up the lock.
pub fn await_end(options: &Options) {
    let lock = File::open(options.storage.data.join("lock")).unwrap();
    lock.lock().and_then(|()| lock.unlock()).unwrap();
}

/// Sends an image to a new folder, installs it, and starts its node there.
pub fn restore(image: &Image) -> Started {
    let root = scratch();
    let options = Options { identity: image.manifest.label.identity().clone(), ..options_of(root.path(), 0) };
    let mut receiver = Receiver::open(&options.storage.data).unwrap();
    send(image, &mut receiver).unwrap();
    receiver.install(&options.storage.anchor).unwrap();
    start(&options).unwrap()
}

impl super::heir::Heir {
    pub fn begin(
        folder: &Path,
        identity: &Identity,
        share: Share,
        memory: usize,
        sources: &[&super::Image],
    ) -> std::io::Result<Self> {
        Self::open(folder, identity, share, memory, sources)?.advance(sources)
    }

    pub fn advance(self, sources: &[&super::Image]) -> std::io::Result<Self> {
        self.copy(sources, None, std::iter::repeat(())).map(|(heir, ..)| heir)
    }
}

/// Has every entry copied as it is.
impl super::heir::Visitor for () {
    fn visit(&mut self, _: &crate::store::Tree, entry: super::heir::Entry) -> std::io::Result<super::heir::Entry> {
        Ok(entry)
    }
}
