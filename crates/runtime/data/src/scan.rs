//! Looks through short runs of bytes, eight at a time.
//!
//! Most texts are ids of a few dozen bytes, for which a byte loop and a call to `memchr` are both mostly overhead.

const ONES: u64 = u64::from_le_bytes([1; 8]);

/// Marks the first of the bytes in `word` that are below `limit`, which is at most 128, and perhaps later ones.
#[inline]
pub fn below(word: u64, limit: u8) -> u64 {
    word.wrapping_sub(ONES * u64::from(limit)) & !word & (ONES << 7)
}

#[inline]
pub fn equal(word: u64, byte: u8) -> u64 {
    below(word ^ (ONES * u64::from(byte)), 1)
}

/// The place of the first byte that `marks` marks.
#[inline]
pub fn find(bytes: &[u8], marks: impl Fn(u64) -> u64) -> Option<usize> {
    let first = |start: usize, word: [u8; 8]| match marks(u64::from_le_bytes(word)) {
        0 => None,
        marked => Some(start + marked.trailing_zeros() as usize / 8),
    };
    let Some(last) = bytes.last_chunk() else { return bytes.iter().position(|&byte| first(0, [byte; 8]).is_some()) };
    let mut words = bytes.as_chunks().0.iter().enumerate();
    // The last word overlaps the one before it.
    words.find_map(|(index, word)| first(8 * index, *word)).or_else(|| first(bytes.len() - 8, *last))
}

/// Splits a text before the first `byte`, which is ASCII, or else at its end.
#[inline]
pub fn split_before(text: &str, byte: u8) -> (&str, &str) {
    text.split_at(find(text.as_bytes(), |word| equal(word, byte)).unwrap_or(text.len()))
}
