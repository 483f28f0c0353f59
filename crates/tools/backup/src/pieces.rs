//! A file of an image is kept in pieces, which are named by its checksum.
//!
//! So backups share whatever has not changed, memory does not grow with a file, and no upload is ever left half done.

use std::collections::BTreeMap;
use std::io::{self, Cursor, Read};

use anyhow::Result;
use becalm_server::image::{ImageFile, Manifest};
use object_store::ObjectMeta;

use crate::Place;
use crate::progress::Progress;

pub const FILES: &str = "files";
/// Backups are stored data, so this must never change.
const PIECE_BYTES: u64 = 8 << 20;

/// The name and the length of each piece of one of a node's files.
pub fn pieces(node: &str, file: &ImageFile) -> impl Iterator<Item = (String, u64)> + use<> {
    let (stem, bytes) = (format!("{FILES}/{node}/{:032x}", file.sum), file.bytes);
    (0..bytes.div_ceil(PIECE_BYTES)).map(move |n| (format!("{stem}.{n}"), (bytes - n * PIECE_BYTES).min(PIECE_BYTES)))
}

/// Whether this is the name of a piece. A place may have other files, which are nobody's to delete.
pub fn is_piece(name: &str) -> bool {
    let parts = name.rsplit_once('/').and_then(|(_, last)| last.split_once('.'));
    parts.is_some_and(|(sum, n)| sum.len() == 32 && u128::from_str_radix(sum, 16).is_ok() && n.parse::<u64>().is_ok())
}

/// The files of an image of which the place lacks any piece, each with its number in the image, from 1.
pub fn lacking<'a>(place: &Place, image: &'a Manifest) -> Result<Vec<(&'a ImageFile, usize)>> {
    let held: BTreeMap<String, ObjectMeta> = place.list(&format!("{FILES}/{}", image.node()))?;
    let is_held = |(name, bytes)| held.get(&name).is_some_and(|object| object.size == bytes);
    Ok(image.files().zip(1..).filter(|(file, _)| !pieces(image.node(), file).all(is_held)).collect())
}

/// Reads a file from the place. The caller must check its sum.
pub fn reader<'a>(place: &'a Place, node: &str, file: &ImageFile, progress: &'a Progress) -> impl Read + use<'a> {
    Reader { place, progress, rest: pieces(node, file), piece: Cursor::default() }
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
            let fault = |what| io::Error::other(format!("{}/{name} {what}", self.place));
            let piece = self.place.get(&name).map_err(|error| io::Error::other(format!("{error:#}")))?;
            let piece = Some(piece.ok_or_else(|| fault("is missing"))?).filter(|it| it.len() as u64 == bytes);
            self.piece = Cursor::new(piece.ok_or_else(|| fault("is damaged: its length is wrong"))?);
            self.progress.advance(bytes);
        }
        self.piece.read(out)
    }
}
