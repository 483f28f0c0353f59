//! The two lists in a group's home that can be of any length: the directory of suspended workflows, and the stored holds.
//!
//! An heir's are kept up to date with each copy, change by change, so that no request waits while they are written.

use std::ops::Range;

use super::homes::{Fate, fate_of};
use super::stores::Writer;
use crate::bytes::{decode_all, decode_if_any, encode};
use crate::leader::weight_of;
use crate::sim_hooks::covered;
use crate::stored::Name;
use crate::stored::key::{Keys, partition_of};
use crate::stored::suspended::DirectoryEntry;
use crate::{HeldUnits, Layout, Partition, Shard, lineage};

pub struct Lists {
    keys: Keys,
    pub parts: Vec<Part>,
    /// For each part, how many suspended workflows it has, and their weight.
    sizes: Vec<(u64, u64)>,
}

/// The partitions that pass from one group of a source to one group of the heir, and the homes of those two.
#[derive(PartialEq)]
pub struct Part {
    partitions: Range<Partition>,
    pub from: Partition,
    to: Partition,
}

impl Lists {
    pub fn new(layout: &Layout, heir: Shard, keys: Keys) -> Lists {
        let sources = &layout.recut_that_made(heir).expect("it is an heir").sources;
        let mut parts = Vec::new();
        for (_, from) in sources.iter().flat_map(|&source| layout.groups(source)) {
            for (_, to) in layout.groups(heir).filter(|(_, to)| lineage::overlap(&from, to)) {
                let partitions = from.start.max(to.start)..from.end.min(to.end);
                parts.push(Part { partitions, from: from.start, to: to.start });
            }
        }
        Lists { keys, sizes: vec![(0, 0); parts.len()], parts }
    }

    /// The size and the weight of the directory in this home of the heir's.
    pub fn suspended_at(&self, home: Partition) -> (u64, u64) {
        let own = self.parts.iter().zip(&self.sizes).filter(|(part, _)| part.to == home);
        own.fold((0, 0), |(count, weight), (_, size)| (count + size.0, weight + size.1))
    }

    /// Replaces what the heir has of one key of a source's home. The `value` is empty if the key has been deleted.
    pub fn follow(&mut self, writer: &mut Writer, key: &[u8], value: &[u8]) {
        let (keys, fate) = (self.keys, fate_of(key));
        for (part, size) in self.parts.iter().zip(&mut self.sizes).filter(|(part, _)| part.from == partition_of(key)) {
            let name = match fate {
                Fate::Directory => Name::of_suspended(key).map(|number| Name::Suspended(part.to, number)),
                Fate::StoredHold => Name::of_stored_hold(key).map(|take| Name::StoredHold(part.to, take)),
                _ => return,
            };
            let own_key = name.expect("that is the key of this fate").key(&keys, 0);
            let before = writer.get(&own_key);
            let after = match fate {
                Fate::Directory => part.replace_workflows(size, &before, value),
                _ => part.replace_units(keys, &before, value),
            };
            if after != before {
                writer.put(&own_key, after);
            }
        }
    }
}

impl Part {
    fn replace_workflows(&self, (count, weight): &mut (u64, u64), heirs: &[u8], sources: &[u8]) -> Vec<u8> {
        let is_own = |entry: &DirectoryEntry| self.partitions.contains(&entry.partition);
        let (replaced, mut entries): (Vec<_>, Vec<_>) = decode_all(heirs).partition(is_own);
        for entry in replaced {
            (*count, *weight) = (*count - 1, *weight - weight_of(entry.work));
        }
        for entry in decode_all(sources).filter(is_own) {
            covered("suspended workflow given to an heir");
            (*count, *weight) = (*count + 1, *weight + weight_of(entry.work));
            entries.push(entry);
        }
        // Every replica must have the same bytes, in whatever order it has copied its sources' changes.
        entries.sort_by_key(|entry| entry.partition);
        entries.iter().flat_map(encode).collect()
    }

    fn replace_units(&self, keys: Keys, heirs: &[u8], sources: &[u8]) -> Vec<u8> {
        let part_of = |bytes, is_own| {
            let mut hold: HeldUnits = decode_if_any(bytes)?;
            hold.amounts.retain(|(key, _)| self.partitions.contains(&keys.partition(key)) == is_own);
            (!hold.amounts.is_empty()).then_some(hold)
        };
        let mut parts = part_of(heirs, false).into_iter().chain(part_of(sources, true));
        let Some(mut hold) = parts.next() else { return Vec::new() };
        hold.amounts.extend(parts.flat_map(|rest| rest.amounts));
        hold.amounts.sort();
        encode(&hold)
    }
}
