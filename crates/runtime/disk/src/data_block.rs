//! Finds a key in the bytes of one of the library's data blocks.
//!
//! The library reads each block into memory of its own, which has long left the CPU's cache, and allocates again for the
//! entry. This works in the caller's buffer. It reports no damage: a block that it cannot vouch for is left to the library.

use std::cmp::Ordering;

use xxhash_rust::xxh3::xxh3_128;

/// A block's header has a magic number and a type, the checksum of the rest, two lengths, and a checksum of its own.
const HEADER: usize = 33;
const DATA_BLOCK: [u8; 5] = *b"LSM\x03\0";
/// The block ends with a trailer, whose first byte says how many entries in a row share a prefix with the first of them.
const TRAILER: usize = 31;
/// How an entry begins, and what follows the last.
const VALUE: u8 = 0;
const TOMBSTONE: u8 = 1;
const END: u8 = 255;

#[derive(Debug, PartialEq)]
pub enum Entry<'a> {
    /// The key's newest value in the block, which is empty for a tombstone.
    Present(&'a [u8]),
    Absent,
}

/// `None` if the block is not sound.
pub fn find<'a>(block: &'a [u8], wanted: &[u8]) -> Option<Entry<'a>> {
    let (header, mut rest) = block.split_first_chunk::<HEADER>()?;
    let is_sound = header.starts_with(&DATA_BLOCK)
        && header[5..21] == xxh3_128(rest).to_le_bytes()
        && header[29..] == xxh3_128(&header[..29]).to_le_bytes()[..4];
    let restart_interval = rest.last_chunk::<TRAILER>().filter(|_| is_sound)?[0];
    loop {
        let mut base: &[u8] = &[];
        for at in 0..restart_interval.max(1) {
            let kind = *rest.split_off_first()?;
            if kind == END {
                return Some(Entry::Absent);
            }
            let _sequence_number = number(&mut rest)?;
            let shared = base.get(..if at == 0 { 0 } else { number(&mut rest)? })?;
            let own = bytes(&mut rest)?;
            let value = match kind {
                VALUE => bytes(&mut rest)?,
                TOMBSTONE => &[],
                _ => return None,
            };
            base = if at == 0 { own } else { base };
            match shared.iter().chain(own).cmp(wanted) {
                Ordering::Less => {}
                Ordering::Equal => return Some(Entry::Present(value)),
                Ordering::Greater => return Some(Entry::Absent),
            }
        }
    }
}

fn number(rest: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *rest.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number as usize);
        }
    }
    None
}

fn bytes<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = number(rest)?;
    rest.split_off(..length)
}

#[cfg(test)]
mod tests {
    use lsm_tree::table::block::BlockType;
    use lsm_tree::table::{Block, DataBlock};
    use lsm_tree::{CompressionType, InternalValue, ValueType};

    use super::*;

    fn key(n: usize) -> Vec<u8> {
        [&[7, (n / 10) as u8][..], &vec![1; n % 10 * 20]].concat()
    }

    fn value(n: usize) -> Vec<u8> {
        vec![n as u8; n % 7 * 40]
    }

    /// Every third key is absent, and the others have an older version too.
    fn block(restart_interval: u8) -> Vec<u8> {
        let versions = |n: usize| {
            let kind = if value(n).is_empty() { ValueType::Tombstone } else { ValueType::Value };
            let older = InternalValue::from_components(key(n), "older", 1, ValueType::Value);
            [InternalValue::from_components(key(n), value(n), 2 << (n % 60), kind), older]
        };
        let entries = Vec::from_iter((1..50).filter(|n| n % 3 != 0).flat_map(versions));
        let (data, mut block) = (DataBlock::encode_into_vec(&entries, restart_interval, 0.0).unwrap(), Vec::new());
        Block::write_into(&mut block, &data, BlockType::Data, CompressionType::None).unwrap();
        block
    }

    #[test]
    fn the_newest_version_of_each_key_that_the_library_wrote_is_found() {
        for block in [1, 3, 16].map(block) {
            for n in 0..60 {
                let value = value(n);
                let expected = if n < 50 && n % 3 != 0 { Entry::Present(&value) } else { Entry::Absent };
                assert_eq!(find(&block, &key(n)), Some(expected), "{n}");
            }
        }
    }

    #[test]
    fn a_block_that_has_rotted_or_is_cut_short_gives_no_answer() {
        let mut block = block(16);
        for at in 0..block.len() {
            assert_eq!(find(&block[..at], &key(1)), None);
            block[at] ^= 4;
            assert_eq!(find(&block, &key(1)), None, "{at}");
            block[at] ^= 4;
        }
    }
}
