//! The pages of an export: what a replica lists of one lattice, and what the operator is given of any state.

use serde::{Deserialize, Serialize};

use crate::bytes::try_decode;
use crate::{Bytes, Outcome};

/// The hash after the last. An export goes through the hashes in order, so its position means the same in any layout.
pub const END_OF_EXPORT: u64 = 1 << 32;

/// Every key of one lattice that a replica has in a run of hashes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    /// Each key, with its stored value unless only a read can tell what that is.
    pub keys: Vec<(Bytes, Option<Bytes>)>,
    /// The hash after the run.
    pub end: u64,
}

/// Every key of one state in a run of hashes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ExportPage {
    /// Each key, with what a read of it alone gives: `Facts`, `Final`, `Units` or `Values`.
    pub keys: Vec<(Bytes, Outcome)>,
    /// The hash after the run.
    pub end: u64,
}

impl ExportPage {
    pub fn decode(bytes: &[u8]) -> Option<ExportPage> {
        try_decode(bytes)
    }

    /// Adds an entry that says that some of the keys are a held shard's, and may have been erased.
    pub(crate) fn mark_as_held(&mut self) {
        self.keys.push((Bytes::default(), Outcome::Unavailable));
    }

    /// Removes those entries, and says whether there were any. If so, the keys may be counted, but not shown.
    pub fn take_held_mark(&mut self) -> bool {
        self.keys.extract_if(.., |(_, outcome)| *outcome == Outcome::Unavailable).count() > 0
    }
}
