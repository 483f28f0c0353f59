//! A probe asks a key's replicas for its phase, before something is done that the phase may forbid.
//!
//! One use is to find a key sealed. A replica that missed a commit must stay frozen, or it could give a late merge its
//! second acknowledgement. A workflow keeps its lock until a majority has its commit, and one that commits after the
//! probe's token was chosen has a greater one.
//!
//! The other is to find a key *in doubt*: frozen under a token from before a forced recovery, whose workflow may be
//! forgotten, and may have paid for it. Such a hold was frozen at a majority, so every probe sees it.

use crate::FencingToken;
use crate::wire::Phase;

#[derive(Clone, Copy)]
pub struct Probe {
    pub purpose: Purpose,
    pub token: FencingToken,
    /// The tokens below this are from before the last forced recovery of their group.
    pub doubted_below: FencingToken,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// To reopen the key under the token, unless it is sealed or in doubt.
    Reopen,
    /// To reopen a key in doubt for an operator, unless it is sealed. A forgotten commit may have reached any one replica,
    /// so all must answer.
    EndDoubt,
    /// To fence the key under the token, unless it is in doubt. That would erase the evidence. If any replica is sealed, its
    /// seal is written back instead, since the workflow that was to spread it may be forgotten.
    Fence,
    /// To confirm that the token still holds the key. A release may have reached any one replica, so all must answer.
    /// The outcome is `Sealed` if this very hold has been committed, and `HoldLost` if it is lost.
    /// A commit that is about to be made gives the digest of its `decision`, since the hold may have been committed by another.
    Confirm { decision: Option<u64> },
}

impl Probe {
    /// The token of the freeze that is in doubt, if the `greatest` phase that the probe has found is one, and the probe's
    /// own token would end it.
    pub fn doubt(self, greatest: Phase) -> Option<FencingToken> {
        // A fence that finds its own token was inherited, and ends nothing.
        let is_ended = |frozen| frozen < self.token || frozen == self.token && self.purpose != Purpose::Fence;
        greatest.freezing_token().filter(|&frozen| frozen < self.doubted_below && is_ended(frozen))
    }
}
