//! Copies batches from a log that is being written into segments of an image's own.
//!
//! The log's files cannot be linked, since it writes over them when it uses them again. Each record that is read is checked
//! against its position and its segment's salt, so a file that was reused meanwhile fails the copy, and cannot spoil it.
//! The copies get new salts. So a later tail is one more file, and no anchor of the node's names any of them.

use std::io::{self, BufWriter, ErrorKind, Read, Write};
use std::path::Path;

use becalm_node::Position;

use super::super::chain::Mark;
use super::super::files::unless_missing;
use super::super::segment::{HEADER, Segment};
use super::files::{STEP_BYTES, Summed, Uncached};
use super::manifest::{ImageFile, Name};

/// How far a copy has got.
#[derive(Clone, Copy)]
pub struct Cursor {
    /// The last position that the image has, and its segment there.
    pub end: Mark,
    /// The node's segment that this was read from, and the offset after it. A tail so takes only as long as its own bytes.
    read_to: Option<(Segment, u64)>,
}

impl Cursor {
    pub fn at(checkpoint: Mark) -> Cursor {
        Cursor { end: checkpoint, read_to: None }
    }

    /// Copies the next batches, up to `last` or the end of their segment, into one new file of the folder `image`.
    /// `segments` are those of the folder `log`, oldest first.
    pub fn copy(&mut self, log: &Path, segments: &[Segment], last: Position, image: &Path) -> io::Result<ImageFile> {
        let first = self.end.position + 1;
        let (begun, later) = segments.split_at(segments.partition_point(|it| it.first <= first));
        let source = *begun.last().ok_or_else(|| gone(first))?;
        let last = later.first().map_or(last, |next| last.min(Position(next.first.0 - 1)));
        let (from, offset) = match self.read_to {
            Some((segment, offset)) if segment == source => (first, offset),
            _ => (source.first, 0),
        };
        let mut reader = unless_missing(Uncached::open(&source.path(log), offset))?.ok_or_else(|| gone(first))?;

        let copy = self.end.segment.successor(self.end.position);
        let name = Name::of_segment(copy);
        let (mut writer, mut record) =
            (BufWriter::with_capacity(STEP_BYTES, Summed::create(&name.path(image))?), Vec::new());
        for position in (from.0..=last.0).map(Position) {
            read_record(&mut reader, &mut record)?;
            let batch = source.record(&record, position).ok_or_else(|| gone(position))?;
            if position >= first {
                let length = (batch.len() as u32).to_le_bytes();
                [&length[..], &copy.checksum(position, batch), batch].iter().try_for_each(|it| writer.write_all(it))?;
            }
        }
        writer.flush()?;
        *self = Cursor { end: Mark { position: last, segment: copy }, read_to: Some((source, reader.offset())) };
        let (bytes, sum) = writer.get_ref().length_and_sum();
        Ok(ImageFile { name, bytes, sum })
    }
}

/// Reads as much of one record as there is. Its length is not yet checked, so no memory is reserved for that.
fn read_record(reader: &mut Uncached, record: &mut Vec<u8>) -> io::Result<()> {
    record.clear();
    reader.take(HEADER as u64).read_to_end(record)?;
    let length = record.first_chunk().map_or(0, |length| u32::from_le_bytes(*length));
    reader.take(length.into()).read_to_end(record).map(drop)
}

fn gone(position: Position) -> io::Error {
    io::Error::new(ErrorKind::NotFound, format!("the log no longer has batch {position}; pin a new image"))
}
