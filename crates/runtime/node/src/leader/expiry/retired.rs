//! Deletes what a group has of a retired state, on an operator's word. Only a declaration could say when its keys expire.

use crate::leader::Context;
use crate::storage::key::{Hashes, Space, split};
use crate::stored::{Marker, Name};
use crate::{Finding, TableId};

/// A page reads about this much of the store.
const BYTES_PER_PAGE: usize = 32 << 10;

impl Context<'_> {
    /// Each value leaves a marker, so that a version which still has the state is told that the key is gone. A counter goes
    /// with the first of its increments, since the command may stop between two pages.
    pub fn delete_retired(&mut self, table: TableId, hashes: Hashes) -> Finding {
        let is_wanted = |key: &[u8], _, _: &[u8]| split(Space::Group, key).is_some_and(|it| it.0 == table);
        let ((found, end), mut count) =
            (self.disk.cache.search_hashes(Space::Group, hashes, BYTES_PER_PAGE, is_wanted), 0);
        for key in found {
            let owner = Name::of_value(&key, table).or_else(|| Some(Name::of_increment(&key, table)?.key));
            let value = owner.map(|it| Name::Value(&it).key(self.disk, table));
            if let Some(value) = value.filter(|it| !self.proposer.get_once(self.disk, it).is_empty()) {
                self.elapsed.begin(self.proposer);
                self.put_marker(&value, Marker::Gone);
                self.proposer.remove(value);
                count += 1;
            }
            if !self.proposer.get_once(self.disk, &key).is_empty() {
                self.proposer.remove(key);
            }
        }
        Finding::Swept { count, end }
    }
}
