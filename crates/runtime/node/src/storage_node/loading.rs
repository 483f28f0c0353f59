//! Finds the keys that messages will read, loads them together, and defers the messages whose keys are cold.

use super::StorageNode;
use crate::NodeId;
use crate::consensus::Name;
use crate::env::Env;
use crate::prefetch::Group;
use crate::storage::ColdKeys;
use crate::storage::key::{Key, Space, hash_of, split};
use crate::wire::{
    CorrelationId, Forwarded, FromReplica, GroupMessage, Header, Message, PeerMessage, Pulled, Row, ToLeader, ToReplica,
};

impl StorageNode {
    /// Brings what these messages will need into the cache, and into the CPU's. Returns the cold keys, in the order of the
    /// indexes of the messages that need them.
    pub fn load_for(&mut self, env: &Env, messages: &[Message]) -> ColdKeys {
        if self.recut.is_retired() || !self.lifecycle.is_trusted() {
            return ColdKeys::new();
        }
        let (mut keys, mut owners) = (Group::<Key>::new(), Group::new());
        for (at, message) in messages.iter().enumerate() {
            self.add_keys_of(message, &mut keys);
            owners.resize(keys.len(), at);
        }
        let mut cold = self.replica.load(&mut self.disk, &keys, |key| needs_room(&messages[owners[key]]));
        cold.iter_mut().for_each(|(at, _)| *at = owners[*at]);
        for (at, message) in messages.iter().enumerate() {
            if let Message::Peer(message) = message {
                cold.extend(self.replica.cold_ranges(env, &self.disk, message).into_iter().map(|range| (at, range)));
            }
        }
        cold.sort_by_key(|(at, _)| *at);
        cold
    }

    /// The same for a group of a batch's rows, which have these stored keys.
    pub(super) fn load_rows(&mut self, rows: &[Row], keys: &[Key]) -> ColdKeys {
        for (_, key) in rows.iter().zip(keys).filter(|(row, _)| row.is_merge()) {
            self.replica.prefetch_bucket(self.disk.keys.bucket(key));
        }
        self.replica.load(&mut self.disk, keys, |at| rows[at].is_merge())
    }

    fn add_keys_of(&self, message: &Message, keys: &mut Group<Key>) {
        if let Message::ToReplica(_, key, request) = message {
            let key = self.disk.keys.lattice(key.table, key.key);
            if !matches!(request, ToReplica::Read | ToReplica::Check { .. }) {
                self.replica.prefetch_bucket(self.disk.keys.bucket_of_hash(hash_of(&key)));
            }
            keys.push(key);
        } else if let Some(ToLeader { group, request }) = request_for_leader(message) {
            if let Some(leader) = self.members.get(usize::from(group)).and_then(|it| it.leader.as_ref())
                && let Ok(request) = postcard::from_bytes(request)
            {
                leader.prefetch_for(&self.disk, &request, keys);
            }
        } else if let Message::Forward(_, Forwarded::JointRead(read)) = message {
            keys.push(self.disk.keys.lattice(read.lattice, read.key));
        } else if let Message::Peer(message) = message
            && let PeerMessage::Group(_, GroupMessage::JointRead { read, .. }) = &**message
        {
            keys.push(self.disk.keys.lattice(read.lattice, read.key));
            keys.push(Name::Value(&read.key.into()).key(&self.disk, read.table));
        } else if let Message::Peer(message) = message
            && let PeerMessage::Repair { entries, .. }
            | PeerMessage::Hand { entries, .. }
            | PeerMessage::Pulled { pulled: Pulled { entries, .. }, .. } = &**message
        {
            let is_lattices = |key: &&[u8]| split(Space::Lattice, key).is_some();
            keys.extend(entries.iter().map(|(key, _)| &key[..]).filter(is_lattices).map(Key::from));
        }
    }

    /// Puts a message off until its cold keys have been fetched, and tells whoever awaits its answer.
    pub fn defer(&mut self, env: &mut Env, from: NodeId, header: &Header, message: &Message, cold: &[(usize, Key)]) {
        self.disk.defer(from, header, message, cold);
        if let Some((caller, id)) = caller_of(from, message)
            && (caller as usize) < env.config.layout.nodes
            && self.lifecycle.is_serving()
            && self.disk.cache.fetches.round == 0
        {
            env.outbox.send(caller, &Message::FromReplica(id, FromReplica::Fetching));
        }
    }
}

fn needs_room(message: &Message) -> bool {
    use ToReplica::{Claim, HasReserved, Merge, MergeIfHeld, Reserve};
    matches!(
        message,
        Message::ToReplica(.., Merge { .. } | MergeIfHeld { .. } | Reserve { .. } | Claim { .. } | HasReserved { .. })
    )
}

fn request_for_leader<'a>(message: &Message<'a>) -> Option<ToLeader<'a>> {
    match *message {
        Message::ToLeader(_, request) | Message::Forward(_, Forwarded::Leader(request) | Forwarded::Read(request)) => {
            Some(request)
        }
        Message::Peer(ref message) if let PeerMessage::Group(group, GroupMessage::Read { request, .. }) = **message => {
            Some(ToLeader { group, request })
        }
        _ => None,
    }
}

/// The node and the sub-request that await the answer to a message.
fn caller_of(from: NodeId, message: &Message) -> Option<(NodeId, CorrelationId)> {
    match *message {
        Message::ToReplica(id, ..) | Message::ToLeader(id, _) | Message::Forward(id, _) => Some((from, id)),
        Message::Peer(ref message)
            if let PeerMessage::Group(
                _,
                GroupMessage::Read { caller, correlation_id, .. }
                | GroupMessage::JointRead { caller, correlation_id, .. },
            ) = **message =>
        {
            Some((caller, correlation_id))
        }
        _ => None,
    }
}
