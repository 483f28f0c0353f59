//! The one marker that ends every answer at a role's key, even those of identities that are yet to come.

use super::idle_keys::decision_of;
use crate::bytes::decode_if_any;
use crate::leader::Context;
use crate::leader::workflow::was_sealed;
use crate::sim_hooks::{Bug, planted};
use crate::storage::key::Key;
use crate::stored::{Marker, Name};
use crate::{Bytes, Facts, Micros, Outcome, RoleId, SECOND, TableId, TableKind};

impl Context<'_> {
    /// The answer that is stored under `eraser` is spared. If another request has erased the key first, that takes a marker of
    /// its own; and it is too late if the eraser `has_answered`, since a repeat may have been told that the answer is gone.
    pub fn erase_answers(&mut self, role: RoleId, key: &[u8], eraser: &Key, has_answered: bool) {
        self.elapsed.begin(self.proposer);
        if self.erasure_of(role, key).is_none() {
            self.put_erasure(role, key, self.digest_of(eraser));
        } else if !has_answered {
            self.put_marker(eraser, Marker::Erased(self.digest_of(eraser)));
        }
    }

    fn put_erasure(&mut self, role: RoleId, key: &[u8], eraser: [u8; 8]) {
        let seconds = self.env.clocks.shard_time(self.env.now).0 / SECOND;
        self.put_marker(&Name::Erased(role, key).key(self.disk, 0), Marker::ErasedAt(eraser, seconds));
    }

    /// Whether the key may have been erased for this long. Elapsed time cannot tell, since it may have stood still.
    pub fn may_be_erased_for(&self, role: RoleId, key: &[u8], span: Micros) -> bool {
        let now = || self.env.clocks.shard_time(self.env.now);
        self.erasure_of(role, key).is_some_and(|erasure| erasure.age(now()).is_none_or(|age| age >= span))
    }

    /// Has an erasure of an earlier release reach every state that is or becomes erasable.
    pub fn widen_erasure(&mut self, role: RoleId, key: &[u8]) {
        if let Some(Marker::ErasedInNamedStates(eraser) | Marker::ErasedAndSpared(eraser)) = self.erasure_of(role, key)
        {
            self.put_erasure(role, key, eraser);
        }
    }

    /// The states that an erasure at this role takes its key from, if it begins now.
    pub fn states_erased_at(&self, role: RoleId) -> impl Iterator<Item = TableId> {
        self.env.tables.iter().map(|table| table.id).filter(move |&table| self.env.eraser_of(table) == Some(role))
    }

    /// Ends the key in those of these states that are ordered.
    pub fn erase_values(&mut self, key: &Bytes, tables: &[TableId]) {
        for &table in tables {
            if self.env.known_table(table).kind == TableKind::Ordered && !planted(Bug::ErasureSparesOrderedValues) {
                let value = Name::Value(key).key(self.disk, table);
                self.put_marker(&value, Marker::Gone);
                self.proposer.remove(value);
            }
        }
    }

    /// Whether a committed erasure covers this key of a state. The state may have become erasable only since.
    pub fn is_key_erased(&self, table: TableId, key: &[u8]) -> bool {
        let marker = |role| Name::marker_of(self.disk.keys, &Name::Erased(role, key).key(self.disk, 0));
        let stored =
            self.env.eraser_of(table).and_then(|role| decode_if_any(&self.disk.cache.get_uncached(&marker(role))));
        matches!(stored, Some(Marker::Erased(_) | Marker::ErasedAt(..))) && !planted(Bug::ErasureSparesOrderedValues)
    }

    pub fn erasure_of(&self, role: RoleId, key: &[u8]) -> Option<Marker> {
        self.elapsed.has_begun().then(|| self.marker(&Name::Erased(role, key).key(self.disk, 0)))?
    }

    /// The outcome of a merge that found this key open, and then gone. An erasure waits for the lock of a seal or an expiry,
    /// so either has left its mark by then. With no mark, a forced recovery has forgotten the cause, or a seal has expired.
    pub fn judge_merge(
        &self,
        (role, table, key): (RoleId, TableId, Bytes),
        facts: &Facts,
        is_young: bool,
        may_have_forgotten: bool,
    ) -> Outcome {
        let is_condemned =
            self.marker(&decision_of(self, &(table, key.clone()))).and_then(Marker::condemning_token).is_some();
        if is_condemned || self.has_expired(table, &key) {
            Outcome::after_expiry(is_young)
        } else if self.erasure_of(role, &key).is_none() {
            if may_have_forgotten { Outcome::MaybeMerged } else { Outcome::after_expiry(is_young) }
        } else if was_sealed(self, self.disk.keys.partition(&key), table, &key) {
            self.judge_by_sealed_value(table, &key, facts.view())
        } else {
            Outcome::Done
        }
    }

    /// Whether this group has had a lattice's open key expire. Formats 22 and 23 marked that as `Gone`.
    pub(super) fn has_expired(&self, table: TableId, key: &Bytes) -> bool {
        matches!(self.marker(&decision_of(self, &(table, key.clone()))), Some(Marker::Gone | Marker::Expired(..)))
    }

    fn digest_of(&self, name: &Key) -> [u8; 8] {
        let digest = self.disk.keys.name_digest(name);
        std::array::from_fn(|at| digest[at])
    }

    /// Whether the answer with this name is gone, if its `once` is at this role.
    pub(super) fn is_erased_at(&self, role: RoleId, name: &Key) -> bool {
        let spares_it = |marker: Marker| marker.eraser() == Some(self.digest_of(name));
        self.erasure_of(role, Name::request_of(name).key).is_some_and(|it| !spares_it(it))
            && !self.marker(name).is_some_and(spares_it)
    }

    /// Whether the answer with this name is gone. That outlasts an edit which takes the `erase` away.
    pub fn is_erased(&self, name: &Key) -> bool {
        let role = || self.env.lifetimes.role_of_once(Name::request_of(name).once);
        self.elapsed.has_begun() && role().is_some_and(|role| self.is_erased_at(role, name))
    }
}
