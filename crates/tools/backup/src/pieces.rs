//! A file of an image is kept in pieces, which are named by its checksum.
//!
//! So backups share whatever has not changed, memory does not grow with a file, and no upload is ever left half done.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Cursor, ErrorKind, Read};

use becalm_disk::image::ImageFile;
use object_store::ObjectMeta;
use xxhash_rust::xxh3::Xxh3Default;

use crate::notes::Names;
use crate::progress::Progress;
use crate::{Place, is_hex};

/// Backups are stored data, so this must never change.
const PIECE_BYTES: u64 = 8 << 20;

/// The folder of a place that has the pieces of a node's files.
pub fn folder_of(node: &str) -> String {
    format!("files/{node}")
}

/// The name of a piece without its number, if this is one. A place may have other files, which are nobody's to delete.
pub fn stem_of(name: &str) -> Option<&str> {
    let is_number = |text: &str| text.parse::<u64>().is_ok_and(|number| number.to_string() == text);
    let (stem, piece) = name.split_once('.')?;
    let (sum, copy) = stem.split_once('-').unwrap_or((stem, "0"));
    (is_hex(sum, 32) && is_number(copy) && is_number(piece)).then_some(stem)
}

/// One of a node's files, in a place.
#[derive(Clone, Copy)]
pub struct StoredFile<'a> {
    pub node: &'a str,
    pub file: ImageFile,
    /// Gives the same contents another name, where the first is [doomed](crate::notes).
    pub copy: u64,
}

impl<'a> StoredFile<'a> {
    /// The first copy of a file that is not doomed.
    pub fn avoiding(doomed: &Names, node: &'a str, file: &ImageFile) -> StoredFile<'a> {
        let mut copies = (0..).map(|copy| StoredFile { node, file: *file, copy });
        copies.find(|it| !doomed.contains(&it.stem())).expect("there is always another number")
    }

    /// What the whole names of its pieces begin with.
    pub fn stem(&self) -> String {
        let copy = if self.copy == 0 { String::new() } else { format!("-{}", self.copy) };
        format!("{}/{:032x}{copy}", folder_of(self.node), self.file.sum)
    }

    /// The whole name and the length of each piece.
    pub fn pieces(&self) -> impl Iterator<Item = (String, u64)> + use<> {
        let (stem, bytes) = (self.stem(), self.file.bytes);
        (0..bytes.div_ceil(PIECE_BYTES))
            .map(move |n| (format!("{stem}.{n}"), (bytes - n * PIECE_BYTES).min(PIECE_BYTES)))
    }

    /// Whether a listing of its node's folder has each piece, at its full length.
    pub fn is_in(&self, listing: &BTreeMap<String, ObjectMeta>) -> bool {
        let size = |name: &str| Some(listing.get(name.rsplit_once('/')?.1)?.size);
        self.pieces().all(|(name, bytes)| size(&name) == Some(bytes))
    }

    /// The caller must check the file's sum.
    pub fn reader<'b>(&self, place: &'b Place, progress: &'b Progress) -> impl Read + use<'b> {
        Reader { place, progress, rest: self.pieces(), piece: Cursor::default() }
    }

    /// Reads the file, and compares it with its sum. Only an error of the kind `InvalidData` shows that it is not sound.
    pub fn check(&self, place: &Place, progress: &Progress) -> io::Result<()> {
        let (mut reader, mut sum) =
            (BufReader::with_capacity(256 << 10, self.reader(place, progress)), Xxh3Default::new());
        while let bytes @ [_, ..] = reader.fill_buf()? {
            let length = bytes.len();
            sum.update(bytes);
            reader.consume(length);
        }
        self.file.check(&format_args!("{place}/{}.*", self.stem()), self.file.bytes, sum.digest128())
    }
}

struct Reader<'a, Rest> {
    place: &'a Place,
    progress: &'a Progress,
    rest: Rest,
    piece: Cursor<Vec<u8>>,
}

impl<Rest: Iterator<Item = (String, u64)>> Read for Reader<'_, Rest> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.piece.position() == self.piece.get_ref().len() as u64
            && let Some((name, bytes)) = self.rest.next()
        {
            self.piece = Cursor::default();
            let fault = |what| io::Error::new(ErrorKind::InvalidData, format!("{}/{name} {what}", self.place));
            let piece = self.place.get(&name, bytes).map_err(|error| io::Error::other(format!("{error:#}")))?;
            let piece = Some(piece.ok_or_else(|| fault("is missing"))?).filter(|it| it.len() as u64 == bytes);
            self.piece = Cursor::new(piece.ok_or_else(|| fault("is damaged: its length is wrong"))?);
            self.progress.advance(bytes);
        }
        self.piece.read(out)
    }
}
