//! Where a lattice's key stands in its sealing.

use serde::{Deserialize, Serialize};

use crate::{Bytes, FencingToken};

/// Where a key stands in `open(0) < frozen(1) < open(1) < frozen(2) < … < sealed`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Phase(pub u64);

impl Phase {
    pub const SEALED: Phase = Phase(u64::MAX);

    pub fn frozen(token: FencingToken) -> Phase {
        Phase(2 * token.0 - 1)
    }

    /// The phase that ends the freeze under this fencing token without a seal.
    pub fn reopened(token: FencingToken) -> Phase {
        Phase(2 * token.0)
    }

    /// The token under which the key is frozen, if it is.
    pub fn freezing_token(self) -> Option<FencingToken> {
        (!self.is_open() && self != Phase::SEALED).then(|| FencingToken(self.0.div_ceil(2)))
    }

    pub fn is_open(self) -> bool {
        self.0.is_multiple_of(2)
    }
}

/// The payload of a seal, as replicas keep it: the hold and the decision that committed it, and then the program's note.
pub struct SealPayload<'a> {
    pub token: FencingToken,
    /// The digest of that commit, with all of its holds and notes.
    pub decision: u64,
    pub note: &'a [u8],
}

impl SealPayload<'_> {
    /// The payload of a *seal with no note*, which takes the place of one that a forced recovery has forgotten. Its copies
    /// are joined, so it keeps each acknowledged fact. The true seal replaces it, if some replica has that after all.
    pub const WITHOUT_NOTE: &'static [u8] = &[0; size_of::<FencingToken>() + 1];

    /// Whether a seal with this payload says that its key is gone. Such a one has at most a token.
    pub fn is_gone(bytes: &[u8]) -> bool {
        bytes.len() <= size_of::<FencingToken>()
    }

    pub fn encode(&self) -> Bytes {
        [&self.token.0.to_be_bytes(), &self.decision.to_be_bytes(), self.note].concat().into()
    }

    pub fn decode(bytes: &[u8]) -> SealPayload<'_> {
        let (token, rest) = bytes.split_first_chunk().unwrap_or((&[0; 8], &[]));
        let (decision, note) = rest.split_first_chunk().unwrap_or((&[0; 8], &[]));
        SealPayload { token: FencingToken(u64::from_be_bytes(*token)), decision: u64::from_be_bytes(*decision), note }
    }
}
