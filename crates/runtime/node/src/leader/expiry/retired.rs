//! Deletes what a group has of a retired state, on an operator's word. Only a declaration could say when its keys expire.

use crate::leader::Context;
use crate::storage::key::{Hashes, Space, split};
use crate::stored::{Marker, Name};
use crate::{Finding, TableId};

/// A page reads about this much of the store.
const BYTES_PER_PAGE: usize = 32 << 10;

impl Context<'_> {
    /// Each value leaves a marker, so that a version which still has the state is told that the key is gone.
    pub fn delete_retired(&mut self, table: TableId, hashes: Hashes) -> Finding {
        let is_wanted = |key: &[u8], _, _: &[u8]| split(Space::Group, key).is_some_and(|it| it.0 == table);
        let ((found, end), mut count) =
            (self.disk.cache.search_hashes(Space::Group, hashes, BYTES_PER_PAGE, is_wanted), 0);
        for key in found {
            if self.proposer.get_once(self.disk, &key).is_empty() {
                continue;
            } else if Name::of_value(&key, table).is_some() {
                self.elapsed.begin(self.proposer);
                self.put_marker(&key, Marker::Gone);
                count += 1;
            }
            self.proposer.remove(key);
        }
        Finding::Swept { count, end }
    }
}
