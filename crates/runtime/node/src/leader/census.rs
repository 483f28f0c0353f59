//! A leader's count of its suspended workflows, by version.
//!
//! The first count reads the suspended set a page at a time, while workflows enter and leave it. Each move in the part that
//! has been read changes the count at once, and the rest is counted as it is found. So the count is exact when the last page
//! has been read, and stays so for the term. A leader that nobody asks counts nothing.

use std::collections::BTreeMap;

use crate::Version;
use crate::bytes::decode_all;
use crate::consensus::journal::JournalEntry;

#[derive(Default)]
pub struct Census {
    /// The workflows before this position in the set's directory are counted.
    read_up_to: u64,
    /// No count is 0.
    counts: BTreeMap<Version, u64>,
}

impl Census {
    const END: u64 = u64::MAX;

    /// The position from which the set has yet to be read, unless all of it is counted.
    pub fn unread(&self) -> Option<u64> {
        (self.read_up_to != Census::END).then_some(self.read_up_to)
    }

    pub fn has_begun(&self) -> bool {
        self.read_up_to > 0
    }

    /// Adds the versions of the workflows from [`Census::unread`] up to the position `next`, or to the end.
    pub fn add_page(&mut self, versions: impl IntoIterator<Item = Version>, next: Option<u64>) {
        versions.into_iter().for_each(|version| *self.counts.entry(version).or_default() += 1);
        self.read_up_to = next.unwrap_or(Census::END);
    }

    /// Notes that a workflow enters the set at this position, for a `change` of 1, or leaves it, for -1.
    pub fn note_move(&mut self, position: u64, version: Version, change: i64) {
        if position < self.read_up_to {
            let count = self.counts.remove(&version).unwrap_or(0).saturating_add_signed(change);
            self.counts.extend((count > 0).then_some((version, count)));
        }
    }

    pub fn counts(&self) -> Option<&BTreeMap<Version, u64>> {
        self.unread().is_none().then_some(&self.counts)
    }
}

/// The version that admitted a journal's workflow. A journal without an admission cannot be run by any.
pub fn version_of(journal: &[u8]) -> Option<Version> {
    match decode_all(journal).next()? {
        JournalEntry::Admitted(admission) => Some(admission.version),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// A step either reads the next two positions, or moves the workflow at one position in or out.
        #[test]
        fn the_count_is_exact_however_workflows_move_between_its_pages(
            mut is_suspended: [bool; 8],
            steps in proptest::collection::vec(proptest::option::of(0..8usize), 0..40),
        ) {
            let (mut census, version) = (Census::default(), |position: usize| position as Version % 3);
            for step in steps {
                match (step, census.unread()) {
                    (Some(at), _) => {
                        is_suspended[at] ^= true;
                        census.note_move(at as u64, version(at), if is_suspended[at] { 1 } else { -1 });
                    }
                    (None, Some(from)) => {
                        let found = (from as usize..).take(2).filter(|&at| is_suspended[at]);
                        census.add_page(found.map(version), Some(from + 2).filter(|&next| next < 8));
                    }
                    (None, None) => {}
                }
                let mut expected = BTreeMap::new();
                (0..8).filter(|&at| is_suspended[at]).for_each(|at| *expected.entry(version(at)).or_default() += 1);
                assert!(census.counts().is_none_or(|counts| *counts == expected));
            }
        }
    }
}
