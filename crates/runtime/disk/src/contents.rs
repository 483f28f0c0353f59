//! A check of a table's list of contents, made before the library reads it.
//!
//! The library reserves memory for as many sections as the list claims, and only then looks at its checksum. One flipped
//! bit can so ask for 80 GiB, which ends the process at every start, and is never known for damage.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// More sections than this mean damage. A real table has fewer than ten.
const MAX_SECTIONS: u32 = 1000;
/// A table ends with 16 bytes that say where its list is, and how long. The list begins with `MARK`, and then the
/// number of sections.
const TAIL: u64 = 16;
const MARK: [u8; 4] = *b"TOC!";

/// Whether the table's list claims more than [`MAX_SECTIONS`]. Any other damage is left for the library to find.
pub fn claims_too_much(table: &Path) -> io::Result<bool> {
    let file = File::open(table)?;
    let Some(tail) = file.metadata()?.len().checked_sub(TAIL) else { return Ok(false) };
    let read = |offset| {
        let mut bytes = [0; 8];
        file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    };
    let start = u64::from_le_bytes(read(tail)?);
    if start > tail {
        return Ok(false);
    }
    let [mark @ .., a, b, c, d] = read(start)?;
    Ok(mark == MARK && u32::from_le_bytes([a, b, c, d]) > MAX_SECTIONS)
}
