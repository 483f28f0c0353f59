//! What a consensus group replicates.
//!
//! Log entries are *changes* that the leader has already worked out, not commands. So followers run no program code
//! and read nothing, a thousand takes from one counter are one write, and applying an entry twice to stored keys does
//! no harm, which is what lets a snapshot be copied while the group goes on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::bytes::decode_each;
use crate::disk::Cache;
use crate::wire::{Floor, Ticket};
use crate::{Bytes, Shard};

#[derive(Serialize, Deserialize)]
pub enum Change<'a> {
    /// A stored key. These are never deleted.
    Put(#[serde(with = "serde_bytes")] &'a [u8], #[serde(with = "serde_bytes")] &'a [u8]),
    /// Adds to a workflow's journal.
    Note(u64, #[serde(with = "serde_bytes")] &'a [u8]),
    End(u64),
    Mark(Ticket, #[serde(with = "serde_bytes")] &'a [u8]),
    Floor(Shard, Floor),
}

/// The part that comes and goes. It is bounded by the work in progress, and lives in memory, so that the store never
/// holds a tombstone.
#[derive(Default, Serialize, Deserialize)]
pub struct Resident {
    pub journals: BTreeMap<u64, Bytes>,
    pub markers: Markers,
}

/// What has been done for other workflows' tickets, kept until their senders say that they have ended.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Markers {
    senders: BTreeMap<Shard, Sender>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Sender {
    floor: Floor,
    /// By workflow and step.
    markers: BTreeMap<(u64, u32), Bytes>,
}

impl Resident {
    pub fn apply(&mut self, cache: &mut Cache, entry: &[u8]) {
        for change in decode_each(entry) {
            match change {
                Change::Put(key, value) => cache.put(key, value),
                Change::Note(workflow, note) => self.journals.entry(workflow).or_default().extend_from_slice(note),
                Change::End(workflow) => _ = self.journals.remove(&workflow),
                Change::Mark(ticket, marker) => self.markers.set(ticket, marker),
                Change::Floor(sender, floor) => self.markers.raise(sender, floor),
            }
        }
    }
}

impl Markers {
    pub fn get(&self, ticket: Ticket) -> Option<&[u8]> {
        Some(self.senders.get(&ticket.sender)?.markers.get(&(ticket.workflow, ticket.step))?)
    }

    pub fn set(&mut self, ticket: Ticket, marker: &[u8]) {
        self.senders.entry(ticket.sender).or_default().markers.insert((ticket.workflow, ticket.step), marker.into());
    }

    /// Whether the ticket's workflow has ended, so that a message which bears it is a late duplicate.
    pub fn is_spent(&self, ticket: Ticket) -> bool {
        self.senders.get(&ticket.sender).is_some_and(|sender| sender.floor.has_ended(ticket.workflow))
    }

    /// A workflow ends only after every shard has acknowledged the end of its holds, so a marker behind the floor has
    /// one use left, to turn duplicates away; and the floor does that from now on.
    pub fn raise(&mut self, sender: Shard, mut floor: Floor) {
        let sender = self.senders.entry(sender).or_default();
        if floor.below >= sender.floor.below {
            floor.live.retain(|&workflow| !sender.floor.has_ended(workflow));
            sender.markers.retain(|&(workflow, _), _| !floor.has_ended(workflow));
            sender.floor = floor;
        }
    }

    /// The shards that have markers here.
    pub fn senders(&self) -> impl Iterator<Item = Shard> {
        self.senders.iter().filter(|(_, sender)| !sender.markers.is_empty()).map(|(&shard, _)| shard)
    }

    /// Whether this floor would free anything.
    pub fn would_free(&self, sender: Shard, floor: &Floor) -> bool {
        self.senders.get(&sender).is_some_and(|sender| sender.markers.keys().any(|key| floor.has_ended(key.0)))
    }

    pub fn all(&self) -> impl Iterator<Item = &Bytes> {
        self.senders.values().flat_map(|sender| sender.markers.values())
    }

    pub fn count(&self) -> usize {
        self.senders.values().map(|sender| sender.markers.len()).sum()
    }
}

impl Floor {
    fn has_ended(&self, workflow: u64) -> bool {
        workflow < self.below && self.live.binary_search(&workflow).is_err()
    }
}
