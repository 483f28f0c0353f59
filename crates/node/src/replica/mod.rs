//! A replica of lattice state. It has no leader and no order: it merges what it is sent, and says what it has.

mod catch_up;
mod cell;
mod forward;
mod large;
mod repair;

pub use catch_up::CatchUp;
use cell::Cell;
pub use forward::Forwarder;
use large::{Index, Place};
pub use repair::Repair;

use crate::disk::key::{Space, split};
use crate::disk::{Disk, Meta, Record};
use crate::env::{Env, HashMap};
use crate::probe::{Bug, mark, planted};
use crate::wire::{Entries, FromReplica, KeyRef, Message, Phase, Tag, ToReplica};
use crate::{Bytes, FactsRef, NodeId, RuleFn, TableId, TableKind};

pub struct Replica {
    /// By bucket, the sum of its cells' digests.
    digests: Vec<u64>,
    pub repair: Repair,
    pub forwarder: Forwarder,
    /// For large cells that have taken single facts since the last checkpoint, and so are in the cache.
    indexes: HashMap<Vec<u8>, Index>,
    large_bytes: usize,
    scratch: Vec<u8>,
}

/// Where facts come from, which decides what stops them.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Client {
        limit: usize,
    },
    Repair,
    /// The facts may have been acknowledged by this node's last life, so even a frozen key takes them.
    CatchUp,
    Log,
}

const NEW: Source = Source::Client { limit: usize::MAX };

impl Replica {
    pub fn recover(env: &Env, disk: &Disk, rules: &'static [(TableId, RuleFn)]) -> Replica {
        let digests = match disk.meta::<Bytes>(Meta::Digests) {
            Some(saved) => saved.as_chunks().0.iter().map(|&digest| u64::from_le_bytes(digest)).collect(),
            None => vec![0; disk.keys.buckets() as usize],
        };
        assert_eq!(digests.len(), disk.keys.buckets() as usize, "the number of buckets cannot be changed");
        let (repair, forwarder) = (Repair::new(env, &digests), Forwarder::recover(env, disk, rules));
        let (indexes, large_bytes) = (env.new_map(), env.config.tuning.large_bytes);
        Replica { digests, repair, forwarder, indexes, large_bytes, scratch: Vec::new() }
    }

    pub fn replay(&mut self, disk: &mut Disk, key: &[u8], phase: Phase, facts: FactsRef, note: &[u8]) {
        assert!(Cell::stored(disk.cache.get(key)).phase <= phase, "a key's phase only rises");
        self.absorb(disk, key, Cell { phase, note, facts }, Source::Log);
    }

    pub fn checkpoint(&mut self) -> [(Bytes, Bytes); 2] {
        self.indexes.clear();
        let digests = Bytes(self.digests.iter().flat_map(|digest| digest.to_le_bytes()).collect());
        [Meta::Digests.entry(&digests), self.forwarder.checkpoint()]
    }

    /// A replica that is catching up keeps up with new writes, but vouches for none.
    pub fn serve(
        &mut self,
        env: &mut Env,
        disk: &mut Disk,
        catch_up: Option<&CatchUp>,
        (to, tag): (NodeId, Tag),
        key: KeyRef,
        request: ToReplica,
    ) {
        let Some(TableKind::Lattice { limit }) = env.table(key.table).map(|table| table.kind) else { return };
        let key = disk.keys.key(Space::Lattice, key.table, key.key);
        let mut full = false;
        match request {
            ToReplica::Merge { facts, repair } => {
                // The last life may have said that the key was full. If so, any peer's copy of it is full too.
                let knows_room = catch_up.is_none_or(|catch_up| catch_up.has_pulled(disk.keys.bucket(&key)));
                let limit = limit.map(|limit| if knows_room { limit } else { 0 });
                let source = if repair { Source::Repair } else { limit.map_or(NEW, |limit| Source::Client { limit }) };
                let absorbed = self.absorb(disk, &key, Cell { facts, ..Cell::default() }, source);
                full = absorbed == Absorbed::Full;
                env.counts.merges += 1;
                env.counts.duplicate_merges += u64::from(absorbed == Absorbed::Unchanged);
            }
            ToReplica::Read if catch_up.is_none() => env.counts.reads += 1,
            ToReplica::Thaw { slots } if catch_up.is_none() => return repair::pass_on(env, disk, &key, slots),
            ToReplica::Fence { .. } if planted(Bug::NoFence) => {}
            ToReplica::Fence { round: round @ 1..=0x7fff_ffff_ffff_fffe } => {
                self.absorb(disk, &key, Cell { phase: Phase::frozen(round), ..Cell::default() }, Source::Repair);
            }
            ToReplica::Announce { phase, cut, note } => {
                self.absorb(disk, &key, Cell { phase, note, facts: cut }, Source::Repair);
            }
            _ => return,
        }
        if catch_up.is_some() {
            return;
        }
        let is_read = matches!(request, ToReplica::Read);
        let durable = disk.is_durable(env.now, &key) || is_read && planted(Bug::ReadShowsUnsynced);
        let Cell { phase, note, facts } = Cell::stored(disk.cache.get(&key));
        let reply = match request {
            ToReplica::Announce { .. } => FromReplica::Stored(phase),
            _ if phase == Phase::SEALED => FromReplica::Final(facts, note),
            // The facts of a later round are no cut for this one.
            ToReplica::Fence { round } if phase > Phase::frozen(round) => return mark("stale fence"),
            ToReplica::Fence { .. } => FromReplica::Facts(phase, facts),
            ToReplica::Merge { repair: true, .. } if planted(Bug::WriteBackIntoFrozen) => FromReplica::Stored(phase),
            _ if !phase.is_open() => FromReplica::Frozen(phase),
            ToReplica::Read | ToReplica::Thaw { .. } => FromReplica::Facts(phase, facts),
            ToReplica::Merge { .. } if full => FromReplica::Full(phase),
            ToReplica::Merge { .. } => FromReplica::Stored(phase),
        };
        let reply = Message::FromReplica(tag, reply);
        if durable { env.outbox.send(to, &reply) } else { env.outbox.send_durably(to, &reply) }
    }

    fn absorb_entries(&mut self, disk: &mut Disk, entries: &Entries, source: Source) {
        for (key, value) in entries.iter().filter(|(key, _)| split(Space::Lattice, key).is_some()) {
            if let Some(cell) = Cell::received(value)
                && self.absorb(disk, key, cell, source) == Absorbed::Changed
            {
                mark(if source == Source::Repair { "anti-entropy repaired a key" } else { "caught up on a key" });
            }
        }
    }

    /// The one place where a cell changes: its phase moves up to the incoming one, and it takes the incoming facts
    /// unless it is frozen. A duplicate changes nothing, and logs nothing.
    fn absorb(&mut self, disk: &mut Disk, key: &[u8], incoming: Cell, source: Source) -> Absorbed {
        let keys = disk.keys;
        let stored = disk.cache.get(key);
        let cell = Cell::stored(stored);
        if cell.phase == Phase::SEALED {
            return Absorbed::Unchanged;
        }
        let phase = cell.phase.max(incoming.phase);
        let large = large::is_large(stored, self.large_bytes);
        if large && phase == cell.phase && incoming.facts.singly().next() == Some(incoming.facts) {
            return self.absorb_one(disk, key, incoming.facts, source);
        }
        let takes_facts = cell.phase.is_open()
            || phase.is_open()
            || phase == Phase::SEALED
            || matches!(source, Source::CatchUp | Source::Log)
            || source == Source::Repair && planted(Bug::WriteBackIntoFrozen);
        let mut change =
            Cell { phase, facts: if takes_facts { incoming.facts } else { FactsRef::default() }, ..incoming };
        self.scratch.clear();
        let added = cell.write_changed(change, &mut self.scratch);
        // Every fact takes a byte, so small cells need not be counted.
        let full = matches!(source, Source::Client { limit }
            if added > 0 && stored.len() + added > limit && cell.facts.iter().count() + added > limit);
        if full {
            change.facts = FactsRef::default();
            self.scratch.clear();
            cell.write_changed(change, &mut self.scratch);
        }
        let unchanged = phase == cell.phase && Cell::stored(&self.scratch).facts == cell.facts;
        if !unchanged {
            let digests = [stored, &self.scratch].map(|cell| large::digest(keys, key, cell, self.large_bytes));
            self.redigest(keys.bucket(key), digests);
            if large {
                self.indexes.remove(key);
            }
            self.forwarder.changed(key, cell.facts, source == Source::Log);
            disk.cache.put(key, &self.scratch);
            if source != Source::Log {
                disk.log(&Record::Lattice { key, phase, facts: change.facts, note: change.note });
            }
        }
        match (full, unchanged) {
            (true, _) => Absorbed::Full,
            (_, true) => Absorbed::Unchanged,
            _ => Absorbed::Changed,
        }
    }

    /// The same for one fact and a large, open cell, which is changed where it lies.
    fn absorb_one(&mut self, disk: &mut Disk, key: &[u8], fact: FactsRef, source: Source) -> Absorbed {
        let keys = disk.keys;
        let stored = disk.cache.get(key);
        let index = self.indexes.entry_ref(key).or_insert_with(|| Index::of(stored));
        let Some(Place::Instead(replaced)) = fact.iter().next().map(|fact| index.place(stored, fact)) else {
            return Absorbed::Unchanged;
        };
        if replaced.is_empty() && matches!(source, Source::Client { limit } if index.facts() >= limit) {
            return Absorbed::Full;
        }
        mark("merged into a large cell");
        let (part, Cell { phase, facts, .. }) = (index.bytes_of(&replaced), Cell::stored(stored));
        index.replace(replaced, fact.bytes().len());
        self.forwarder.changed(key, facts, source == Source::Log);
        let stays_large = stored.len() - part.len() + fact.bytes().len() >= self.large_bytes;
        let mut digests = match stays_large {
            true => [&stored[part.clone()], fact.bytes()].map(keys.digester(key)),
            false => [large::digest(keys, key, stored, self.large_bytes), 0],
        };
        disk.cache.splice(key, part, fact.bytes());
        if !stays_large {
            digests[1] = keys.digest(key, disk.cache.get(key));
            self.indexes.remove(key);
        }
        self.redigest(keys.bucket(key), digests);
        if source != Source::Log {
            disk.log(&Record::Lattice { key, phase, facts: fact, note: &[] });
        }
        Absorbed::Changed
    }

    fn redigest(&mut self, bucket: u32, [before, after]: [u64; 2]) {
        let digest = &mut self.digests[bucket as usize];
        *digest = digest.wrapping_sub(before).wrapping_add(after);
        self.repair.changed(bucket);
    }

    pub fn digest(&self) -> u64 {
        self.digests.iter().fold(0, |sum, digest| sum.wrapping_add(*digest))
    }
}

#[derive(PartialEq)]
enum Absorbed {
    Changed,
    Unchanged,
    Full,
}
