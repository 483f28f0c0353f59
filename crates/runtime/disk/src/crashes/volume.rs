//! A model of a file system that promises no more than POSIX does.
//!
//! A change to a file is safe once that file is synced, and a change to a folder once that folder is. Until then a
//! power cut may keep or lose each change whatever becomes of the others, and may keep any of a write's sectors.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

const SECTOR: usize = 512;

pub type Inode = usize;
pub const ROOT: Inode = 0;

#[derive(Clone)]
enum Node {
    File(Vec<u8>),
    Folder(BTreeMap<OsString, Inode>),
}

pub enum Change {
    /// A write to a file. If it is direct (`O_DIRECT`) and does not extend the file, `in_device` is the device in whose
    /// cache it waits. A sync of any file on that device then makes it durable.
    Write {
        file: Inode,
        offset: usize,
        bytes: Vec<u8>,
        in_device: Option<u32>,
    },
    Resize {
        file: Inode,
        size: usize,
    },
    /// All at once, each name in its folder comes to mean this, or nothing.
    Names(Vec<(Inode, OsString, Option<Inode>)>),
}

#[derive(Clone, Copy, Debug)]
pub enum Fate {
    Lost,
    Kept,
    /// The seed picks the sectors that are kept.
    Torn(u64),
}

#[derive(Clone)]
pub struct Volume {
    /// What a process reads.
    seen: Nodes,
    durable: Nodes,
    pub unsynced: Vec<Arc<Change>>,
}

#[derive(Clone)]
struct Nodes(Vec<Arc<Node>>);

impl Volume {
    pub fn new() -> Volume {
        let root = Nodes(vec![Arc::new(Node::Folder(BTreeMap::new()))]);
        Volume { seen: root.clone(), durable: root, unsynced: Vec::new() }
    }

    /// Creates a file or a folder that has no name yet.
    pub fn create(&mut self, is_folder: bool) -> Inode {
        let node = Arc::new(if is_folder { Node::Folder(BTreeMap::new()) } else { Node::File(Vec::new()) });
        self.seen.0.push(node.clone());
        self.durable.0.push(node);
        self.durable.0.len() - 1
    }

    pub fn change(&mut self, mut change: Change) {
        if let Change::Write { file, offset, bytes, in_device } = &mut change {
            in_device.take_if(|_| *offset + bytes.len() > self.durable.0[*file].bytes().len());
        }
        self.seen.apply(&change, Fate::Kept);
        self.unsynced.push(Arc::new(change));
    }

    pub fn sync(&mut self, inode: Inode, device: u32) {
        let is_flushed = |it: &Change| matches!(it, Change::Write { in_device, .. } if *in_device == Some(device));
        let saved = self.unsynced.extract_if(.., |it| it.concerns(inode) || is_flushed(it));
        saved.for_each(|change| self.durable.apply(&change, Fate::Kept));
    }

    /// As on Linux, reads show the file's writes for as long as they are cached, but no later sync saves them.
    pub fn fail_sync(&mut self, inode: Inode) {
        self.unsynced.retain(|it| !matches!(**it, Change::Write { file, in_device: None, .. } if file == inode));
    }

    /// If the file now reads differently, returns how.
    pub fn evict(&mut self, file: Inode) -> Option<Vec<u8>> {
        let uncached = self.after_power_cut(|_| Fate::Kept).seen.0[file].clone();
        let cached = std::mem::replace(&mut self.seen.0[file], uncached.clone());
        (cached.bytes() != uncached.bytes()).then(|| uncached.bytes().to_vec())
    }

    /// `fate` is given the index of each unsynced change.
    pub fn after_power_cut(&self, fate: impl Fn(usize) -> Fate) -> Volume {
        let mut durable = self.durable.clone();
        self.unsynced.iter().enumerate().for_each(|(index, change)| durable.apply(change, fate(index)));
        Volume { seen: durable.clone(), durable, unsynced: Vec::new() }
    }

    /// Every path below the root as a process sees it, parents first, with what it names and a file's bytes.
    pub fn list(&self) -> Vec<(PathBuf, Inode, Option<Vec<u8>>)> {
        let (mut all, mut folders) = (Vec::new(), vec![(PathBuf::new(), ROOT)]);
        while let Some((path, inode)) = folders.pop() {
            match &*self.seen.0[inode] {
                Node::File(bytes) => all.push((path, inode, Some(bytes.clone()))),
                Node::Folder(names) => {
                    folders.extend(names.iter().map(|(name, inode)| (path.join(name), *inode)));
                    all.push((path, inode, None));
                }
            }
        }
        all.split_off(1)
    }

    /// Makes real files of it, and returns their paths.
    pub fn write_out(&self, root: &Path) -> Vec<(PathBuf, Inode)> {
        let write = |(path, inode, bytes): (PathBuf, Inode, Option<Vec<u8>>)| {
            let path = root.join(path);
            bytes.map_or_else(|| fs::create_dir(&path), |bytes| fs::write(&path, bytes)).unwrap();
            (path, inode)
        };
        self.list().into_iter().map(write).chain([(root.into(), ROOT)]).collect()
    }
}

impl Nodes {
    fn apply(&mut self, change: &Change, fate: Fate) {
        match (change, fate) {
            (_, Fate::Lost) => {}
            (Change::Write { file, offset, bytes, .. }, _) => {
                let (file, end) = (self.file(*file), offset + bytes.len());
                file.resize(file.len().max(end), 0);
                for sector in offset / SECTOR..end.div_ceil(SECTOR) {
                    let (from, to) = ((sector * SECTOR).max(*offset), ((sector + 1) * SECTOR).min(end));
                    if !matches!(fate, Fate::Torn(seed) if xxh3_64_with_seed(&sector.to_le_bytes(), seed) & 1 == 0) {
                        file[from..to].copy_from_slice(&bytes[from - offset..to - offset]);
                    }
                }
            }
            (Change::Resize { file, size }, _) => self.file(*file).resize(*size, 0),
            (Change::Names(names), _) => {
                for (folder, name, inode) in names {
                    let Node::Folder(names) = Arc::make_mut(&mut self.0[*folder]) else { panic!("no folder") };
                    match inode {
                        Some(inode) => names.insert(name.clone(), *inode),
                        None => names.remove(name),
                    };
                }
            }
        }
    }

    fn file(&mut self, inode: Inode) -> &mut Vec<u8> {
        let Node::File(bytes) = Arc::make_mut(&mut self.0[inode]) else { panic!("no file") };
        bytes
    }
}

impl Node {
    fn bytes(&self) -> &[u8] {
        if let Node::File(bytes) = self { bytes } else { &[] }
    }
}

impl Change {
    fn concerns(&self, inode: Inode) -> bool {
        match self {
            Change::Write { file, .. } | Change::Resize { file, .. } => *file == inode,
            Change::Names(names) => names.iter().any(|(folder, ..)| *folder == inode),
        }
    }
}

impl fmt::Debug for Change {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Change::Write { file, offset, bytes, .. } => write!(f, "write {} at {offset} of {file}", bytes.len()),
            Change::Resize { file, size } => write!(f, "resize {file} to {size}"),
            Change::Names(names) => write!(f, "name {names:?}"),
        }
    }
}
