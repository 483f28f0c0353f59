//! The library's Bloom filters, asked many at a time.
//!
//! Each bit that is tested is a wait for memory, and a new key is looked for in every run. The library tests one filter's
//! bits in turn. This tests the first bit of every question, then the second of those that are left, and so on. No branch
//! depends on a bit, so the waits overlap.

use lsm_tree::Slice;
use lsm_tree::table::filter::standard_bloom::Builder;

/// A filter begins with a magic number, its type, that of its hash, and its numbers of bits and of bits for a key.
const STANDARD_BLOOM: &[u8] = b"LSM\x03\0\0";
const HEADER: usize = 22;

#[derive(Clone)]
pub struct Filter {
    block: Slice,
    bits_per_key: u64,
}

/// Whether a filter may have a key. `asker` is the caller's own.
#[derive(Clone, Copy)]
pub struct Question<'a, T> {
    pub asker: T,
    bits: &'a [u8],
    bits_per_key: u64,
    hash: u64,
    stride: u64,
    /// The bit to test next, which takes a division to find.
    bit: usize,
}

impl Filter {
    /// `None` if it is not of the one kind that the library writes.
    pub fn parse(block: &Slice) -> Option<Filter> {
        let &[bits, bits_per_key, ..] = block.strip_prefix(STANDARD_BLOOM)?.as_chunks().0 else { return None };
        let [bits, bits_per_key] = [bits, bits_per_key].map(u64::from_le_bytes);
        (bits > 0 && bits == 8 * (block.len() - HEADER) as u64).then(|| Filter { block: block.clone(), bits_per_key })
    }
}

pub fn hash_of(key: &[u8]) -> u64 {
    Builder::get_hash(key)
}

impl<'a, T> Question<'a, T> {
    /// With no filter, any key may be there.
    pub fn new(asker: T, filter: Option<&'a Filter>, hash: u64) -> Question<'a, T> {
        let (bits, bits_per_key) = filter.map_or((&[0][..], 0), |it| (&it.block[HEADER..], it.bits_per_key));
        Question { asker, bits, bits_per_key, hash, stride: (hash >> 32).wrapping_mul(0x517c_c1b7_2722_0a95), bit: 0 }
    }
}

/// Keeps the questions whose answer is yes, in their order.
pub fn ask<T: Copy>(questions: &mut Vec<Question<T>>) {
    for round in 1..=questions.iter().map(|it| it.bits_per_key).max().unwrap_or(0) {
        for question in questions.iter_mut() {
            question.bit = (question.hash % (8 * question.bits.len() as u64)) as usize;
            becalm_node::prefetch(&question.bits[question.bit / 8]);
        }
        let mut kept = 0;
        for at in 0..questions.len() {
            let question @ Question { hash, stride, bits, bit, .. } = questions[at];
            let (byte, mask) = (bits[bit / 8], 0x80 >> (bit % 8));
            questions[kept] =
                Question { hash: hash.wrapping_add(stride), stride: stride.wrapping_mul(round), ..question };
            kept += usize::from((byte & mask != 0) | (round > question.bits_per_key));
        }
        questions.truncate(kept);
    }
}

#[cfg(test)]
mod tests {
    use lsm_tree::table::filter::standard_bloom::StandardBloomFilterReader;

    use super::*;

    #[test]
    fn each_answer_is_the_librarys() {
        let hash = |key: usize| hash_of(&key.to_le_bytes());
        let blocks = [(1, 10.0), (100, 2.0), (1000, 10.0), (777, 20.0)].map(|(keys, bits)| {
            let mut builder = Builder::with_bpk(keys, bits);
            (0..keys).for_each(|key| builder.set_with_hash(hash(key)));
            Slice::from(builder.build())
        });
        let filters = Vec::from_iter(blocks.iter().map(|it| Some(Filter::parse(it).unwrap())).chain([None]));
        let pairs = || (0..20_000).flat_map(|key| (0..filters.len()).map(move |at| (key, at)));
        let mut questions = Vec::from_iter(pairs().map(|it| Question::new(it, filters[it.1].as_ref(), hash(it.0))));
        ask(&mut questions);
        let may_have = |&(key, at): &(usize, usize)| {
            blocks.get(at).is_none_or(|it| StandardBloomFilterReader::new(it).unwrap().contains_hash(hash(key)))
        };
        assert!(questions.iter().map(|it| it.asker).eq(pairs().filter(may_have)));
    }
}
