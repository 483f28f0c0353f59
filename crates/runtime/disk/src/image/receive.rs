//! Receiving a node's images, one after another, into one folder; and making that folder the node's.
//!
//! A file gets its name only once it is whole, checked and synced, and the manifest is replaced last. So from the first
//! image on, the folder always holds a whole one, and an attempt that is cut short need not fetch its files again.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io::{self, BufReader, ErrorKind, Read};
use std::path::Path;

use becalm_node::{Anchor, Incarnation, Position};

use super::super::anchor::AnchorFile;
use super::super::errors::is_damage;
use super::super::files::{create_folder, paths_in, sync, unless_missing, write_durably};
use super::super::origin::Origin;
use super::super::segment::Patch;
use super::super::{manifest, sums};
use super::draft::Draft;
use super::files::{self, STEP_BYTES, Summed};
use super::manifest::{ImageFile, LOG, Manifest, Name, TABLES};
use super::{Image, MANIFEST_FILE};

/// The name under which each file is written.
const UNFINISHED: &str = "unfinished";

pub struct Receiver {
    draft: Draft,
    /// The files that this process has found sound and durable. Any other is read before it is relied on.
    verified: HashMap<Name, ImageFile>,
}

/// What a receiver lacked of an image.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Fetched {
    pub files: usize,
    pub bytes: u64,
}

impl Receiver {
    /// Locks a folder that is missing or empty, or that a receiver has had before.
    pub fn open(folder: &Path) -> io::Result<Receiver> {
        let draft = Draft::open(folder)?;
        [TABLES, LOG].iter().try_for_each(|part| create_folder(&folder.join(part)))?;
        Ok(Receiver { draft, verified: HashMap::new() })
    }

    /// The last image that was received whole.
    pub fn image(&self) -> io::Result<Image> {
        Image::open(&self.draft.folder)
    }

    /// Makes the folder hold the image that has this manifest, in place of any other of the same node. `fetch` is asked for
    /// each file that the folder lacks, or has damaged.
    pub fn receive<R: Read>(
        &mut self,
        manifest: &Manifest,
        mut fetch: impl FnMut(&ImageFile) -> io::Result<R>,
    ) -> io::Result<Fetched> {
        let folder = self.draft.folder.clone();
        // An earlier attempt may have replaced the manifest and not synced that, and the old one's files are about to go.
        sync(&folder)?;
        match self.image() {
            Ok(held) if held.manifest.label.owner() != manifest.label.owner() => {
                let (name, node) = (folder.display(), held.manifest.node());
                let what = format!("{name} holds an image of another node or cluster (`{node}`). Nothing was changed");
                return Err(io::Error::new(ErrorKind::AlreadyExists, what));
            }
            Ok(held) => self.keep_only(held.manifest.files().chain(manifest.files()))?,
            Err(error) if is_damage(&error) => self.keep_only(manifest.files())?,
            Err(error) => return Err(error),
        }
        let mut fetched = Fetched::default();
        for file in manifest.files() {
            match self.verify(file) {
                Err(error) if is_damage(&error) => self.write(file, fetch(file)?, manifest.node())?,
                other => {
                    other?;
                    continue;
                }
            }
            fetched = Fetched { files: fetched.files + 1, bytes: fetched.bytes + file.bytes };
        }
        self.sync_names()?;
        write_durably(&folder.join(UNFINISHED), &manifest.encode())?;
        fs::rename(folder.join(UNFINISHED), folder.join(MANIFEST_FILE))?;
        sync(&folder)?;
        self.keep_only(manifest.files())?;
        Ok(fetched)
    }

    /// Makes the folder the data folder of the node that the image was taken from, and makes `anchor`, which must be missing
    /// or blank. No data is copied. The node will catch up in a new incarnation before it counts.
    pub fn install(mut self, anchor: &Path) -> io::Result<()> {
        let Image { folder, manifest } = self.image()?;
        manifest.files().try_for_each(|file| self.verify(file))?;
        self.keep_only(manifest.files())?;
        self.sync_names()?;
        let (store, (version, bytes)) = (folder.join("store"), manifest.store.clone());
        manifest::Manifest { version, bytes }.write(&store)?;
        sums::save(&store, manifest.files().filter_map(|file| Some((file.name.table()?, file.sum))))?;
        sync(&store)?;
        manifest
            .lifetimes
            .iter()
            .try_for_each(|bytes| write_durably(&folder.join(crate::migrate::LIFETIMES_FILE), bytes))?;
        self.draft.install(&manifest.label, manifest.pairings.as_deref(), anchor)
    }

    /// Installs the image that a replica left when it stopped for a move, with an anchor that vouches for it. No node may
    /// start on the two until that replica's own anchor can never be used again.
    pub fn install_for_a_move(self, anchor: &Path, incarnation: Incarnation) -> io::Result<()> {
        let manifest = self.image()?.manifest;
        self.install(anchor)?;
        // An anchor names the segment of its position. An image with no log has none to name, and an anchor from before
        // its checkpoint needs none.
        let (position, patch) = match manifest.segments().next_back() {
            Some((_, segment)) => (manifest.position, Patch { segment, ..Patch::default() }),
            None => (Position(manifest.checkpoint.0.saturating_sub(1)), Patch::default()),
        };
        let (mut file, _) = AnchorFile::open(anchor, manifest.label.owner(), Some(Origin::of(anchor)?))?;
        file.write(Anchor { incarnation, position }, &patch)?;
        sync(anchor)?;
        file.note_synced(Anchor { incarnation, position })
    }

    /// Deletes all that has been received.
    pub fn discard(self) -> io::Result<()> {
        self.draft.discard()
    }

    fn verify(&mut self, file: &ImageFile) -> io::Result<()> {
        if self.verified.get(&file.name) != Some(file) {
            files::verify(file, &self.draft.folder)?;
            // Something other than a receiver may have copied the folder here.
            sync(&file.path(&self.draft.folder))?;
            self.verified.insert(file.name, *file);
        }
        Ok(())
    }

    fn write(&mut self, file: &ImageFile, source: impl Read, node: &str) -> io::Result<()> {
        let unfinished = self.draft.folder.join(UNFINISHED);
        let mut copy = Summed::create(&unfinished)?;
        // One byte more shows that the source is too long, and it cannot fill the disk.
        io::copy(&mut BufReader::with_capacity(STEP_BYTES, source.take(file.bytes.saturating_add(1))), &mut copy)?;
        let (bytes, sum) = copy.length_and_sum();
        file.check(&format_args!("{} of the image of `{node}`", file.path(Path::new("")).display()), bytes, sum)?;
        copy.sync()?;
        fs::rename(unfinished, file.path(&self.draft.folder))?;
        self.verified.insert(file.name, *file);
        Ok(())
    }

    fn keep_only<'a>(&mut self, files: impl Iterator<Item = &'a ImageFile>) -> io::Result<()> {
        let folder = &self.draft.folder;
        let wanted: HashSet<_> = files.map(|file| file.path(folder)).collect();
        self.verified.retain(|_, file| wanted.contains(&file.path(folder)));
        for path in [paths_in(&folder.join(TABLES))?, paths_in(&folder.join(LOG))?].concat() {
            if !wanted.contains(&path) {
                fs::remove_file(path)?;
            }
        }
        unless_missing(fs::remove_file(folder.join(UNFINISHED))).map(drop)
    }

    fn sync_names(&self) -> io::Result<()> {
        [TABLES, LOG].iter().try_for_each(|part| sync(&self.draft.folder.join(part)))
    }
}
