//! Point reads of one of the store's tables.
//!
//! The library finds a key's block by a binary search that decodes an entry at each step, and misses the CPU's cache
//! twice for each. It then puts the block in a cache, where it is of no use: keys are hashed, and the node keeps what it
//! has read. With data far beyond memory, those two were a quarter of a replica's work. So this module keeps a plain array
//! of where the blocks end, and reads the block itself. The rare cases are left to the library, and so are the
//! tables for whose array and filter there is no memory.

use std::fs::File;
use std::sync::{Arc, OnceLock, Weak};

use becalm_node::prefetch;
use lsm_tree::table::{Block, BlockHandle, BlockOffset, DataBlock, IndexBlock};
use lsm_tree::{CompressionType, InternalValue, SeqNo, Slice, Table};

use crate::filter::Filter;

/// About what the library and the store keep for any open table, such as its path and its first and last keys.
const TABLE_BYTES: usize = 1 << 10;
/// How many blocks around its guess a search looks through.
const NEAR: usize = 32;

#[derive(Clone)]
pub struct TableReader {
    pub table: Table,
    pub is_resident: bool,
    /// The [`prefix`] of the first key and of the last, which spare nearly every read a look at the keys themselves.
    bounds: [u64; 2],
    /// `None` if it is not resident, or could not be read. Any key may then be in the table.
    pub filter: Option<Filter>,
    /// `None` in the same cases. The library then tries for itself, and reports any damage.
    blocks: Option<Arc<Blocks>>,
    /// The first file that the library was found to have open for the table, until it closes that.
    pub file: OnceLock<Weak<File>>,
}

struct Blocks {
    /// The [`prefix`] of each block's last key.
    ends: Vec<u64>,
    /// The offset of each block in the file, and then that of the last one's end.
    offsets: Vec<u64>,
    /// The two longest runs of blocks whose keys have the same first byte. The hash follows that byte, so keys are evenly
    /// spread only within such a run.
    spaces: [Space; 2],
}

#[derive(Clone, Copy, Default)]
struct Space {
    first_block: usize,
    blocks: usize,
    /// The first and the last of their ends.
    ends: [u64; 2],
}

impl TableReader {
    /// A reader that keeps nothing in memory, and goes through the library's index for every key.
    pub fn paged(table: &Table) -> TableReader {
        let bounds = [table.metadata.key_range.min(), table.metadata.key_range.max()].map(|key| prefix(key));
        TableReader {
            table: table.clone(),
            is_resident: false,
            bounds,
            filter: None,
            blocks: None,
            file: OnceLock::new(),
        }
    }

    /// A reader that keeps the table's filter, and where its blocks end, in memory.
    pub fn resident(table: &Table) -> TableReader {
        let (filter, blocks) = (read_filter(table), Blocks::read(table).map(Arc::new));
        TableReader { is_resident: true, filter, blocks, ..TableReader::paged(table) }
    }

    /// The memory that a resident reader of the table takes.
    pub fn resident_bytes(table: &Table) -> usize {
        let filter = table.regions.filter.map_or(0, |handle| handle.size() as usize);
        filter + table.metadata.data_block_count as usize * 2 * size_of::<u64>()
    }

    /// The memory that a table takes even if its reader is paged, most of which is the top level of its index.
    pub fn least_bytes(table: &Table) -> usize {
        TABLE_BYTES + table.pinned_block_index_size()
    }

    /// All the memory that the table takes.
    pub fn index_bytes(&self) -> usize {
        let own = if self.is_resident { TableReader::resident_bytes(&self.table) } else { 0 };
        own + TableReader::least_bytes(&self.table)
    }

    pub fn begins_after(&self, key: &[u8]) -> bool {
        self.bounds[0].cmp(&prefix(key)).then_with(|| self.table.metadata.key_range.min()[..].cmp(key)).is_gt()
    }

    pub fn ends_before(&self, key: &[u8]) -> bool {
        self.bounds[1].cmp(&prefix(key)).then_with(|| self.table.metadata.key_range.max()[..].cmp(key)).is_lt()
    }

    /// Prefetches what [`TableReader::places_for`] will need.
    pub fn prefetch_place(&self, key: &[u8]) {
        self.blocks.iter().for_each(|blocks| blocks.prefetch(prefix(key)));
    }

    /// The blocks that may hold `key`, unless only the library's index can tell.
    pub fn places_for(&self, key: &[u8]) -> Option<impl Iterator<Item = BlockHandle>> {
        self.blocks.as_ref()?.places_for(key)
    }

    /// The bytes of the blocks that may have keys of this range, unless only the library's index can tell. There are some.
    pub fn bytes_between(&self, from: &[u8], to: &[u8]) -> Option<std::ops::Range<u64>> {
        let Blocks { ends, offsets, .. } = self.blocks.as_deref()?;
        let last = ends.len().checked_sub(1)?;
        let [first, last] = [from, to].map(|key| ends[..last].partition_point(|&end| end < prefix(key)));
        Some(offsets[first]..offsets[last.max(first) + 1])
    }

    /// Reads a key, whatever the filter says. `file` gives the table's file, if the library has it open.
    pub fn get(&self, key: &[u8], file: impl FnOnce() -> Option<Arc<File>>) -> lsm_tree::Result<Option<InternalValue>> {
        let Some((places, file)) = self.places_for(key).zip(file()) else {
            // The library's point read would load the whole of a filter that it has not pinned.
            return self.table.range(Slice::from(key)..=Slice::from(key)).next().transpose();
        };
        for handle in places {
            let block = Block::from_file(&file, handle, self.table.metadata.data_block_compression)?;
            if let Some(entry) = DataBlock::new(block).point_read(key, SeqNo::MAX) {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }
}

impl Blocks {
    fn read(table: &Table) -> Option<Blocks> {
        let (mut ends, mut offsets) = (Vec::new(), vec![0]);
        for index in read_index(table).ok()? {
            for entry in index.iter() {
                if entry.prefix.is_some() || offsets.last() != Some(&entry.offset.0) {
                    return None;
                }
                ends.push(prefix(&index.as_slice()[entry.end_key.0..entry.end_key.1]));
                offsets.push(entry.offset.0 + u64::from(entry.size));
            }
        }
        ends.shrink_to_fit();
        offsets.shrink_to_fit();
        Some(Blocks::new(ends, offsets))
    }

    fn new(ends: Vec<u64>, offsets: Vec<u64>) -> Blocks {
        let (mut spaces, mut first_block) = (Vec::new(), 0);
        for run in ends.chunk_by(|a, b| a.to_be_bytes()[0] == b.to_be_bytes()[0]) {
            spaces.push(Space { first_block, blocks: run.len(), ends: [run[0], run[run.len() - 1]] });
            first_block += run.len();
        }
        spaces.sort_by_key(|space| space.blocks);
        Blocks { ends, offsets, spaces: [(); 2].map(|()| spaces.pop().unwrap_or_default()) }
    }

    /// The blocks that may hold `key`, unless its prefix leaves more than two. There are two if a block's last key has
    /// that prefix, and then `key` is nearly always that very key.
    fn places_for(&self, key: &[u8]) -> Option<impl Iterator<Item = BlockHandle>> {
        let wanted = prefix(key);
        let first = self.interpolate(wanted).unwrap_or_else(|| self.ends.partition_point(|&end| end < wanted));
        let last = (first..first + 2).find(|&at| self.ends.get(at).is_none_or(|&end| end > wanted))?;
        let bounds = self.offsets[first..].windows(2).take(last + 1 - first);
        Some(bounds.map(|it| BlockHandle::new(BlockOffset(it[0]), (it[1] - it[0]) as u32)))
    }

    /// The first block that does not end before `wanted`, if it is near where evenly spread keys would put it. Keys
    /// begin with a hash, so it usually is, and this waits for memory once where a binary search waits at each step.
    fn interpolate(&self, wanted: u64) -> Option<usize> {
        let from = self.guess(wanted)?;
        let before = self.ends[from..from + NEAR].iter().filter(|&&end| end < wanted).count();
        (1..NEAR).contains(&before).then_some(from + before)
    }

    /// The first of the [`NEAR`] blocks around that place.
    fn guess(&self, wanted: u64) -> Option<usize> {
        let space = self.spaces.iter().find(|space| (space.ends[0]..=space.ends[1]).contains(&wanted))?;
        let [lowest, highest] = space.ends;
        let guess =
            space.first_block + ((wanted - lowest) as f64 / (highest - lowest) as f64 * space.blocks as f64) as usize;
        Some(guess.saturating_sub(NEAR / 2).min(self.ends.len().checked_sub(NEAR)?))
    }

    fn prefetch(&self, wanted: u64) {
        if let Some(from) = self.guess(wanted) {
            prefetch(&self.ends[from..from + NEAR]);
            prefetch(&self.offsets[from..from + NEAR]);
        }
    }
}

fn read_filter(table: &Table) -> Option<Filter> {
    let file = File::open(&*table.path).ok()?;
    Block::from_file(&file, table.regions.filter?, CompressionType::None)
        .ok()
        .and_then(|block| Filter::parse(&block.data))
}

/// Reads the partitions of a table's index from its file.
pub fn read_index(table: &Table) -> lsm_tree::Result<Vec<IndexBlock>> {
    let file = File::open(&*table.path)?;
    let read = |handle| Block::from_file(&file, handle, table.metadata.index_block_compression).map(IndexBlock::new);
    let top = read(table.regions.tli)?;
    match table.regions.index {
        Some(_) => top.iter().map(|it| read(BlockHandle::new(it.offset, it.size))).collect(),
        // Earlier releases wrote the index in one piece.
        None => Ok(vec![top]),
    }
}

/// A key's first eight bytes as a number. If two keys' numbers differ, the keys are in the same order as the numbers.
fn prefix(key: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|at| key.get(at).copied().unwrap_or(0));
    u64::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::FileExt;

    use becalm_node::Position;
    use lsm_tree::{AbstractTree, Config};

    use super::*;
    use crate::errors::is_damage;
    use crate::store::Tree;
    use crate::tests::scratch;

    /// Half of the keys are spread out, and the rest share one prefix across many blocks.
    #[test]
    fn every_key_is_found_and_no_other() {
        let key = |n: u32| match n % 4 < 2 {
            true => [&n.to_be_bytes()[..], &vec![0; n as usize % 9]].concat(),
            false => [&[0, 0, 7, 0, 1, 1, 1, 1][..], &n.to_be_bytes()].concat(),
        };
        let mut stored: Vec<_> = (0..8000).step_by(2).map(|n| (key(n), n.to_le_bytes().repeat(30))).collect();
        stored.sort();
        let folder = scratch();
        let tree = Tree::open(folder.path(), 1 << 24).unwrap();
        tree.put(Position(1), stored.into_iter(), u64::MAX).unwrap();
        let blocks = Blocks::read(&tree.table(tree.table_ids()[0]).unwrap()).unwrap();
        assert!(blocks.places_for(&key(4)).is_some() && blocks.places_for(&key(6)).is_none());
        for n in 0..8100 {
            let expected = (n < 8000 && n % 2 == 0).then(|| u32::to_le_bytes(n).repeat(30));
            assert_eq!(tree.get(&key(n)).unwrap(), expected, "{n}");
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_probe_gives_what_a_read_gives_or_says_that_the_key_is_cold() {
        let key = |n: u32| [&n.wrapping_mul(0x9e37_79b9).to_be_bytes()[..], &vec![0; n as usize % 3 * 300]].concat();
        // Memory files cannot be asked whether a read would wait.
        let folder = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let tree = Tree::open(folder.path(), 1 << 24).unwrap();
        for (step, length) in [(2, 100), (3, 0), (5, 3000)] {
            let stored =
                std::collections::BTreeMap::from_iter((0..3000).step_by(step).map(|n| (key(n), vec![7; length])));
            tree.put(Position(step as u64), stored.into_iter(), u64::MAX).unwrap();
        }
        let keys = Vec::from_iter((0..4000).map(key));
        let values = Vec::from_iter(keys.iter().map(|key| tree.get(key).unwrap().unwrap_or_default()));
        let cold = |keys: &[Vec<u8>], values: &[Vec<u8>]| {
            let (mut visited, mut cold) = (0, 0);
            tree.probe(&Vec::from_iter(keys.iter().map(Vec::as_slice)), false, &mut Vec::new(), &mut |at, value| {
                assert!(at == visited && value.is_none_or(|it| it == values[at]), "{at}");
                (visited, cold) = (visited + 1, cold + usize::from(value.is_none()));
            });
            assert_eq!(visited, keys.len());
            cold
        };
        assert!(cold(&keys, &values) < keys.len());
        (0..100).for_each(|_| tree.misses.add());
        assert!(tree.is_cold(&[1], &[2]) && !tree.is_cold(&[255; 9], &[255; 10]));
        assert_eq!(cold(&keys[..1], &values), 1, "no page is tried while the disk has many reads");
        assert!(cold(&keys[3000..], &values[3000..]) < 100, "the filters tell that a key is new");
    }

    /// Each of these values fills a block, so each key is the last of its block. Pairs of keys share a prefix.
    #[test]
    fn the_last_key_of_a_block_is_found_without_the_librarys_index() {
        let key = |n: u64| [&(n / 2).to_be_bytes()[..], &[n as u8 % 2]].concat();
        let is_stored = |n: &u64| n % 4 != 1;
        let folder = scratch();
        let tree = Tree::open(folder.path(), 1 << 24).unwrap();
        tree.put(Position(1), (0..400).filter(is_stored).map(|n| (key(n), [n as u8; 5000])), u64::MAX).unwrap();
        let blocks = Blocks::read(&tree.table(tree.table_ids()[0]).unwrap()).unwrap();
        for n in 0..400 {
            assert_eq!(blocks.places_for(&key(n)).is_some(), n % 4 < 2, "{n}");
            assert_eq!(tree.get(&key(n)).unwrap(), is_stored(&n).then(|| vec![n as u8; 5000]), "{n}");
        }
    }

    #[test]
    fn interpolation_finds_what_a_binary_search_finds_or_gives_up() {
        let found = |end: fn(u64) -> u64| {
            let blocks = Blocks::new((0..200).map(end).collect(), vec![0; 201]);
            let places = (0..=end(200)).filter_map(|wanted| Some((wanted, blocks.interpolate(wanted)?)));
            places.inspect(|&(wanted, at)| assert_eq!(at, blocks.ends.partition_point(|&end| end < wanted))).count()
        };
        assert_eq!([found(|n| 5 + n * 10), found(|n| n / 2), found(|_| 7)], [1990, 99, 0]);
        assert!((1..10_000).contains(&found(|n| n * n)));
    }

    /// Every checkpoint has a few keys before and after those of the program.
    #[test]
    fn interpolation_finds_the_blocks_of_each_of_two_spaces() {
        let space =
            |first_byte: u64, blocks: u64| (0..blocks).map(move |n| (first_byte << 56) + n * ((1 << 50) / blocks));
        let ends = Vec::from_iter(space(0, 3).chain(space(1, 5000)).chain(space(2, 700)).chain(space(255, 1)));
        let blocks = Blocks::new(ends.clone(), vec![0; ends.len() + 1]);
        assert!((3..ends.len() - 1).all(|at| blocks.interpolate(ends[at]) == Some(at)));
    }

    /// The keys are long, so that the index has several partitions.
    #[test]
    fn a_paged_table_gives_every_key_or_reports_damage_wherever_it_has_rotted() {
        let key = |n: u16| n.to_be_bytes().repeat(150);
        let folder = scratch();
        let open = || Tree::open(folder.path(), 0).unwrap();
        open().put(Position(1), (0..300).step_by(2).map(|n| (key(n), [n as u8; 1500])), u64::MAX).unwrap();
        let table = open().table(open().table_ids()[0]).unwrap();
        assert!(read_index(&table).unwrap().len() > 1);
        let (sound, index) = (fs::read(&*table.path).unwrap(), table.regions.index.unwrap());
        for offset in (0..index.size() as usize).step_by(211).map(|at| index.offset().0 as usize + at) {
            fs::write(&*table.path, &sound).unwrap();
            let (tree, file) = (open(), File::options().write(true).open(&*table.path).unwrap());
            file.write_all_at(&[!sound[offset]], offset as u64).unwrap();
            for n in 0..301 {
                match tree.get(&key(n)) {
                    Ok(value) => assert_eq!(value, (n < 300 && n % 2 == 0).then(|| vec![n as u8; 1500]), "{offset}"),
                    Err(error) => assert!(is_damage(&error), "{error}"),
                }
            }
        }
    }

    /// The library's defaults write the first level's indexes in one piece.
    #[test]
    fn a_table_whose_index_is_not_partitioned_is_read_too() {
        let folder = scratch();
        let earlier = Config::new(folder.path(), Default::default(), Default::default()).open().unwrap();
        (0..100).for_each(|n| _ = earlier.insert([n], [n; 200], 1));
        earlier.flush_active_memtable(0).unwrap();
        drop(earlier);
        let tree = Tree::open(folder.path(), 1 << 24).unwrap();
        let table = tree.table(tree.table_ids()[0]).unwrap();
        assert!(table.regions.index.is_none() && Blocks::read(&table).is_some());
        assert!((0..100).all(|n| tree.get(&[n]).unwrap() == Some(vec![n; 200])));
    }
}
