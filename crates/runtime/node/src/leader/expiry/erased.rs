//! The one marker that ends every answer at a role's key, even those of identities that are yet to come.

use crate::RoleId;
use crate::leader::Context;
use crate::storage::key::Key;
use crate::stored::{Marker, Name};

impl Context<'_> {
    /// The answer that is stored under `eraser` is spared. If another request has erased the key first, that takes a marker of
    /// its own; and it is too late if the eraser `has_answered`, since a repeat may have been told that the answer is gone.
    pub fn erase_answers(&mut self, role: RoleId, key: &[u8], eraser: &Key, has_answered: bool) {
        self.elapsed.begin(self.proposer);
        if self.erasure_of(role, key).is_none() {
            self.put_marker(&Name::Erased(role, key).key(self.disk, 0), self.erasure_by(eraser));
        } else if !has_answered {
            self.put_marker(eraser, self.erasure_by(eraser));
        }
    }

    pub(super) fn erasure_of(&self, role: RoleId, key: &[u8]) -> Option<Marker> {
        self.elapsed.has_begun().then(|| self.marker(&Name::Erased(role, key).key(self.disk, 0)))?
    }

    fn erasure_by(&self, name: &Key) -> Marker {
        let digest = self.disk.keys.name_digest(name);
        Marker::Erased(std::array::from_fn(|at| digest[at]))
    }

    /// Whether the answer with this name is gone, if its `once` is at this role.
    pub(super) fn is_erased_at(&self, role: RoleId, name: &Key) -> bool {
        self.erasure_of(role, Name::request_of(name).key).is_some_and(|it| it != self.erasure_by(name))
            && self.marker(name) != Some(self.erasure_by(name))
    }

    /// Whether the answer with this name is gone. That outlasts an edit which takes the `erase` away.
    pub fn is_erased(&self, name: &Key) -> bool {
        let role = || self.env.lifetimes.role_of_once(Name::request_of(name).once);
        self.elapsed.has_begun() && role().is_some_and(|role| self.is_erased_at(role, name))
    }
}
