//! The host's contract with a node (`api/host.rs` there), as a record of what was asked and promised, and its check.

use std::collections::BTreeMap;

use becalm_node::{Anchor, Incarnation, Position, Recovered, Store};
use xxhash_rust::xxh3::xxh3_64;

use super::super::DiskEvent;
use super::super::writers::Changes;

const KEYS: u64 = 7;

#[derive(Clone, Debug, Default)]
pub struct Contract {
    /// For each position that may be in the log, the number of the run that wrote it. A batch's contents follow from
    /// those two numbers.
    runs: Vec<u64>,
    /// The positions at which the store may be; it must be at the first at least.
    checkpoints: Vec<Position>,
    synced: Position,
    anchor: Option<Anchor>,
    /// Something was damaged, so the data may be set aside, though the anchor must still show that.
    pub is_damaged: bool,
    /// A start has succeeded, so the data folder and the anchor must never need preparing again.
    pub has_started: bool,
}

pub struct Checkpoint(Position, BTreeMap<Vec<u8>, Vec<u8>>);

impl Contract {
    pub fn new() -> Contract {
        Contract { checkpoints: vec![Position(0)], ..Contract::default() }
    }

    pub fn last(&self) -> Position {
        Position(self.runs.len() as u64)
    }

    pub fn is_synced(&self) -> bool {
        self.synced == self.last()
    }

    pub fn is_checkpointed(&self) -> bool {
        self.checkpoints.len() == 1
    }

    /// Whether the data is sound, and has an anchor to show that.
    pub fn is_vouched_for(&self) -> bool {
        self.anchor.is_some() && !self.is_damaged
    }

    pub fn lose_anchor(&mut self) {
        self.anchor = None;
    }

    /// What a start must find on a folder that was made from an image with these positions.
    pub fn of_image(&self, checkpoint: Position, position: Position) -> Contract {
        let runs = self.runs[..position.0 as usize].to_vec();
        Contract { runs, checkpoints: vec![checkpoint], synced: position, ..Contract::default() }
    }

    pub fn append(&mut self, run: u64) -> (Anchor, Vec<u8>) {
        self.runs.push(run);
        (self.anchor_at(self.last()), self.batch(self.last()))
    }

    pub fn checkpoint(&mut self) -> Checkpoint {
        self.checkpoints.push(self.synced);
        Checkpoint(
            self.synced,
            self.checkpoints[0].after_through(self.synced).flat_map(|at| self.entries(at)).collect(),
        )
    }

    /// What the disk says is a promise from the moment that it is said.
    pub fn handle_event(&mut self, event: &DiskEvent) {
        match *event {
            DiskEvent::Synced(position) => (self.synced, self.anchor) = (position, Some(self.anchor_at(position))),
            DiskEvent::Checkpointed(_) => _ = self.checkpoints.remove(0),
            DiskEvent::Purge | DiskEvent::LogIsOld => unreachable!("these tests take the steps of a purge themselves"),
            DiskEvent::Space { .. } | DiskEvent::Unreadable(_) | DiskEvent::Failed | DiskEvent::Damaged(_) => {}
        }
    }

    /// Checks what a start has found. All of that must be durable, and nothing beyond it may ever come back.
    pub fn after(&self, recovered: &mut Recovered, was_set_aside: bool) -> Contract {
        let (checkpoint, anchor) = (recovered.checkpoint, recovered.anchor);
        let mut last = checkpoint;
        for batch in &mut recovered.batches {
            last += 1;
            assert!(last <= self.last() && batch == self.batch(last), "batch {last} is not what was last written");
        }
        assert!(self.is_damaged || !was_set_aside, "sound data was set aside");
        assert!(anchor >= self.anchor, "the anchor is {anchor:?}, and not {:?}", self.anchor);
        if !(self.is_damaged && last == Position(0)) {
            assert!(self.checkpoints.contains(&checkpoint), "checkpoint {checkpoint}, not {:?}", self.checkpoints);
            assert!(last >= self.synced, "the log ends at {last}, but {} was synced", self.synced);
            let is_covered = |it: Anchor| it.position <= last && it == self.anchor_at(it.position);
            assert!(self.is_damaged || anchor.is_none_or(is_covered), "the log ends at {last}, before {anchor:?}");
        }
        let runs = self.runs[..last.0 as usize].to_vec();
        Contract {
            runs,
            checkpoints: vec![checkpoint],
            synced: last,
            anchor,
            is_damaged: self.is_damaged,
            has_started: true,
        }
    }

    /// While no checkpoint is being written.
    pub fn check_store(&self, store: &dyn Store) {
        let mut expected: BTreeMap<_, _> =
            Position(0).after_through(self.checkpoints[0]).flat_map(|at| self.entries(at)).collect();
        expected.retain(|_, value| !value.is_empty());
        for key in (0..=KEYS as u8).map(|key| vec![key]) {
            assert!(store.get(&key).as_ref() == expected.get(&key), "the store is wrong about {key:?}");
        }
        let mut scanned = Vec::new();
        store.scan(&[], &[255], &mut |key, value| {
            scanned.push((key.to_vec(), value.to_vec()));
            true
        });
        assert!(scanned.into_iter().eq(expected), "a scan of the store is wrong");
    }

    fn anchor_at(&self, position: Position) -> Anchor {
        Anchor { incarnation: Incarnation(self.runs[position.0 as usize - 1]), position }
    }

    /// Some share a sector, some span blocks, and one is too large for the anchor to carry.
    fn batch(&self, position: Position) -> Vec<u8> {
        self.noise(
            position,
            if position == Position(7) { 140_000 } else { [9, 2500, 100, 5000, 700][position.0 as usize % 5] },
        )
    }

    /// As with a node, every checkpoint writes the least and the greatest key, so that tables overlap. One value is
    /// larger than the library's buffer. Each position also deletes the key that was written three positions before,
    /// which a later position writes again.
    fn entries(&self, position: Position) -> [(Vec<u8>, Vec<u8>); 4] {
        let size = if position == Position(3) { 70_000 } else { 40 };
        let entry = |key: u64, size| (vec![key as u8], self.noise(position, size));
        let middle = |ahead: u64| 1 + (position.0 + ahead) % (KEYS - 2);
        [entry(0, 8), entry(middle(0), size), entry(middle(2), 0), entry(KEYS - 1, 8)]
    }

    fn noise(&self, position: Position, size: usize) -> Vec<u8> {
        let word = xxh3_64(format!("{:?}", self.anchor_at(position)).as_bytes()).to_le_bytes();
        word.repeat(size.div_ceil(8))[..size].to_vec()
    }
}

impl Changes for Checkpoint {
    fn position(&self) -> Position {
        self.0
    }

    fn bytes(&self) -> usize {
        0
    }

    fn entries(&self) -> Box<dyn Iterator<Item = (&[u8], &[u8])> + '_> {
        Box::new(self.1.iter().map(|(key, value)| (&key[..], &value[..])))
    }
}
