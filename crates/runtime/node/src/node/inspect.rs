//! What only the simulator and the tests may ask of a node.

use super::Node;
use crate::storage::Disk;
use crate::storage::key::{Key, Space, split};
use crate::stored::{Answer, Name, Phase, StoredValue};
use crate::{Bytes, Expiring, GroupId, NodeId, TableId, Term};

impl Node {
    /// Tells the simulator how far this node has applied a group's log, and a digest of the group's whole state
    /// there. `None` if there is no such group, or while a snapshot is being fetched.
    pub fn group_digest(&self, group: u8) -> Option<(u64, u64)> {
        let storage_node = self.storage_node.as_ref()?;
        storage_node.members.get(usize::from(group))?.group.digest(&storage_node.disk)
    }

    /// Lets a test skip a long stretch of work, as if this node had given out `count` more numbers as the leader of a
    /// group. A term has 2^33, and the skip ends where its leader must resign, after half of them.
    pub fn spend_numbers(&mut self, group: u8, count: u64) {
        let Some(storage_node) = &mut self.storage_node else { return };
        storage_node.lead(&mut self.env, &mut self.caller, group, |leader, _| leader.numbers_mut().spend(count, 0));
    }

    /// Lets the simulator skip ahead in each group that this node leads, until at most `left` numbers remain before it
    /// must resign.
    pub fn leave_numbers(&mut self, left: u64) {
        let members = self.storage_node.iter_mut().flat_map(|storage_node| &mut storage_node.members);
        members.flat_map(|member| &mut member.leader).for_each(|leader| leader.numbers_mut().spend(u64::MAX, left));
    }

    /// Makes each group that this node leads give out its last `count` numbers again, as two groups that have merged may have.
    pub fn reuse_numbers(&mut self, count: u64) {
        let members = self.storage_node.iter_mut().flat_map(|storage_node| &mut storage_node.members);
        members.flat_map(|member| &mut member.leader).for_each(|leader| leader.numbers_mut().reuse(count));
    }

    /// Has this node ping every replica, whose answers name their leaders. An idle node would never hear of those.
    pub fn ask_for_leaders(&mut self) {
        let shards = Vec::from_iter(self.env.config.layout.shards());
        shards.into_iter().for_each(|shard| self.caller.peers.ping(&mut self.env, shard));
    }

    /// Tells the simulator which node this one takes for a group's leader.
    pub fn presumed_leader(&self, group: GroupId) -> Option<NodeId> {
        self.caller.peers.leader(group)
    }

    /// Tells the simulator whether this node has a key frozen.
    pub fn is_frozen(&self, table: TableId, key: &[u8]) -> bool {
        self.storage_node
            .as_ref()
            .is_some_and(|it| it.replica.frozen.contains(&it.disk, &it.disk.keys.lattice(table, key)))
    }

    /// Tells the simulator whether this replica has yet to end the probation with which it starts.
    pub fn is_on_probation(&self) -> bool {
        self.storage_node.as_ref().is_some_and(|it| it.is_on_probation())
    }

    /// Tells the simulator under which token this node has a key frozen.
    pub fn token_of_freeze(&self, table: TableId, key: &[u8]) -> Option<crate::FencingToken> {
        let disk = &self.storage_node.as_ref().filter(|_| self.is_frozen(table, key))?.disk;
        let stored = disk.cache.get_uncached(&disk.keys.lattice(table, key));
        StoredValue::decode(&stored).phase.freezing_token()
    }

    /// Tells the simulator whether this replica has all of its data, as far as its own disk shows.
    pub fn has_its_data(&self) -> bool {
        self.storage_node.as_ref().is_some_and(|it| it.has_its_data())
    }

    /// Tells the simulator in which term the token was given under which this node has a key frozen.
    pub fn term_of_freeze(&self, table: TableId, key: &[u8]) -> Option<Term> {
        let token = self.token_of_freeze(table, key)?;
        Some(Term(token.0 / crate::leader::Numbers::start_of(Term(1))))
    }

    /// Tells the simulator whether this node's member of a group has applied an entry since it was started.
    pub fn has_applied_an_entry(&self, group: u8) -> bool {
        let member = self.storage_node.as_ref().and_then(|it| it.members.get(usize::from(group)));
        member.is_some_and(|member| member.group.has_applied_an_entry)
    }

    /// Shows the simulator a stored key that is to expire, or that should have gone with one that has, if this node has any.
    pub fn first_expiring_key(&self) -> Option<Bytes> {
        let (storage_node, lifetimes) = (self.storage_node.as_ref()?, &self.env.lifetimes);
        let Disk { cache, keys, .. } = &storage_node.disk;
        let lattices =
            cache.scan_hashes(Space::Lattice, keys.hashes(), usize::MAX).0.into_iter().filter(|(key, value)| {
                let owner = storage_node.replica.reservations.owner_of(key);
                let is_sealed = StoredValue::decode(value).phase == Phase::SEALED;
                let things = if is_sealed { Expiring::SealedKeys } else { Expiring::IdleKeys };
                split(Space::Lattice, key).is_some_and(|(table, _)| lifetimes.of(things(table)).is_some())
                    || owner.is_some_and(|it| !cache.get_uncached(&keys.tombstone(&it)).is_empty())
            });
        let marker = |of: Key| Some(cache.get_uncached(&Name::marker_of(*keys, &of))).filter(|it| !it.is_empty());
        let is_erased = |answer: &[u8]| {
            let name = Key::from_slice(answer);
            let request = Name::request_of(&name);
            lifetimes
                .role_of_once(request.once)
                .and_then(|role| marker(Name::Erased(role, request.key).key(keys, 0)))
                .is_some()
        };
        let others = cache.scan_groups(keys.hashes(), usize::MAX).0.into_iter().filter(|(key, value)| {
            let things = match split(Space::Group, key) {
                Some((table, [Name::VALUE, ..])) => Expiring::IdleKeys(table),
                Some((table, [Name::SEALED, ..])) => Expiring::SealedKeys(table),
                Some((table, _)) if let Some((_, key)) = Name::of_fold_outcome(key) => {
                    return marker(Name::Value(&key).key(keys, table)).is_some();
                }
                Some((_, [Name::ANSWER, ..])) if Answer::stamp_if_given(value).is_some() && is_erased(key) => {
                    return true;
                }
                Some((_, [Name::ANSWER, ..])) if Answer::stamp_if_given(value).is_some() => {
                    Expiring::Answers(Name::request_of(&key[..].into()).once)
                }
                _ => return false,
            };
            lifetimes.of(things).is_some()
        });
        lattices.chain(others).map(|(key, _)| key).next()
    }
}
