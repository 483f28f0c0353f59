//! What a consensus group replicates.
//!
//! Log entries are *changes* that the leader has already worked out, not commands. So followers run no program code
//! and read nothing, a thousand takes from one counter are one write, and applying an entry twice to stored keys does
//! no harm, which is what lets a snapshot be copied while the group goes on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::bytes::decode_all;
use crate::disk::Cache;
use crate::wire::{Floor, Ticket};
use crate::{Bytes, Shard, WorkflowId};

#[derive(Serialize, Deserialize)]
pub enum Change<'a> {
    /// A stored key. An empty value stands for none.
    Put(#[serde(with = "serde_bytes")] &'a [u8], #[serde(with = "serde_bytes")] &'a [u8]),
    /// Adds to a workflow's resident journal.
    Notes(WorkflowId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Drops that journal.
    End(WorkflowId),
    Mark(Ticket, #[serde(with = "serde_bytes")] &'a [u8]),
    Floor(Shard, Floor),
    Shelf(ShelfSize),
}

/// The part that comes and goes. It is bounded by the work in progress, and lives in memory, so that only a
/// workflow that waits for long leaves a tombstone in the store.
#[derive(Default, Serialize, Deserialize)]
pub struct Resident {
    pub journals: BTreeMap<WorkflowId, Bytes>,
    pub markers: Markers,
    pub shelf: ShelfSize,
}

/// Of the workflows that have left memory for the store.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ShelfSize {
    pub slots: u64,
    pub workflows: u64,
}

/// What has been done for other workflows' tickets, kept until their senders say that they have ended.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Markers {
    senders: BTreeMap<Shard, Sender>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Sender {
    floor: Floor,
    /// By the number of the ticket.
    markers: BTreeMap<u64, Bytes>,
}

impl Resident {
    pub fn apply(&mut self, cache: &mut Cache, entry: &[u8]) {
        for change in decode_all(entry) {
            match change {
                Change::Put(key, value) => cache.put(key, value),
                Change::Notes(workflow, notes) => self.journals.entry(workflow).or_default().extend_from_slice(notes),
                Change::End(workflow) => _ = self.journals.remove(&workflow),
                Change::Mark(ticket, marker) => self.markers.set(ticket, marker),
                Change::Floor(sender, floor) => self.markers.raise(sender, floor),
                Change::Shelf(size) => self.shelf = size,
            }
        }
    }
}

impl Markers {
    pub fn get(&self, ticket: Ticket) -> Option<&[u8]> {
        Some(self.senders.get(&ticket.sender)?.markers.get(&ticket.number)?)
    }

    pub fn set(&mut self, ticket: Ticket, marker: &[u8]) {
        self.senders.entry(ticket.sender).or_default().markers.insert(ticket.number, marker.into());
    }

    /// Whether the ticket is behind its sender's floor.
    pub fn is_spent(&self, ticket: Ticket) -> bool {
        self.senders.get(&ticket.sender).is_some_and(|sender| sender.floor.has_passed(ticket.number))
    }

    /// A marker behind the floor has two uses left. It turns duplicates away, which the floor does from now on. And if it
    /// is a hold it has yet to be settled, so the leader has first moved it to the store.
    pub fn raise(&mut self, sender: Shard, mut floor: Floor) {
        let sender = self.senders.entry(sender).or_default();
        if floor.below >= sender.floor.below {
            floor.live.retain(|&number| !sender.floor.has_passed(number));
            sender.markers.retain(|&number, _| !floor.has_passed(number));
            sender.floor = floor;
        }
    }

    /// The shards that have markers here.
    pub fn senders(&self) -> impl Iterator<Item = Shard> {
        self.senders.iter().filter(|(_, sender)| !sender.markers.is_empty()).map(|(&shard, _)| shard)
    }

    /// The markers that raising the floor to this would drop.
    pub fn behind(&self, sender: Shard, floor: &Floor) -> impl Iterator<Item = (Ticket, &[u8])> {
        let known = self.senders.get(&sender).filter(|known| floor.below >= known.floor.below);
        let behind = known.into_iter().flat_map(|known| &known.markers).filter(|marker| floor.has_passed(*marker.0));
        behind.map(move |(&number, marker)| (Ticket { sender, number }, &marker[..]))
    }

    pub fn all(&self) -> impl Iterator<Item = &Bytes> {
        self.senders.values().flat_map(|sender| sender.markers.values())
    }

    pub fn count(&self) -> usize {
        self.senders.values().map(|sender| sender.markers.len()).sum()
    }
}

impl Floor {
    fn has_passed(&self, number: u64) -> bool {
        number < self.below && self.live.binary_search(&number).is_err()
    }
}
