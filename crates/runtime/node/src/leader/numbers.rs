//! The numbers that a leader gives to workflows, operation ids and fencing tokens.
//!
//! A number has the term in its high bits, and the index of the group in its low bits. So numbers grow from leader to
//! leader with nothing stored, as long as each leader counts once from the start of its term, and stops before the end.
//! The low bits only keep the numbers of a shard's groups apart for operators. Nothing finds a group by them.

use crate::sim_hooks::{Bug, planted};
use crate::{GroupId, MAX_GROUPS, TERM_SHIFT, Term};

/// The gap between a leader's numbers, which leaves their low bits for the index of its group.
pub const NUMBER_STEP: u64 = MAX_GROUPS as u64;

pub struct Numbers {
    term: Term,
    last: u64,
}

impl Numbers {
    /// Whether there are numbers for this term. A fencing token must be below 2^63, which leaves 2^27 terms.
    pub fn exist_for(term: Term) -> bool {
        term.0 < (u64::MAX / 2) >> TERM_SHIFT
    }

    pub fn new(group: GroupId, term: Term) -> Numbers {
        assert!(Numbers::exist_for(term), "nobody leads in a term that has no numbers");
        let index = if planted(Bug::NumbersWithoutGroup) { 0 } else { u64::from(group.index) };
        Numbers { term, last: term.0 << TERM_SHIFT | index }
    }

    /// A number above all those of earlier terms, and below all those of this one.
    pub fn start_of(term: Term) -> u64 {
        term.0.saturating_mul(1 << TERM_SHIFT)
    }

    pub fn last(&self) -> u64 {
        self.last
    }

    pub fn next(&mut self) -> u64 {
        self.last += NUMBER_STEP;
        let is_in_term = self.last >> TERM_SHIFT == self.term.0;
        assert!(is_in_term || planted(Bug::NumbersRunIntoTheNextTerm), "a leader resigns long before its numbers end");
        self.last
    }

    /// Whether half of the term's numbers are used, so that the leader must resign. It does so in the same iteration,
    /// which cannot use the other half.
    pub fn are_running_out(&self) -> bool {
        self.last >= self.halfway() && !planted(Bug::NumbersRunIntoTheNextTerm)
    }

    fn halfway(&self) -> u64 {
        self.term.0 << TERM_SHIFT | 1 << (TERM_SHIFT - 1)
    }

    #[cfg(feature = "sim")]
    pub fn reuse(&mut self, count: u64) {
        self.last -= NUMBER_STEP * count;
    }

    /// Skips `count` numbers, but stops `short_by` numbers before they are running out. With the planted bug that is
    /// the end of the term.
    #[cfg(feature = "sim")]
    pub fn spend(&mut self, count: u64, short_by: u64) {
        let end =
            if planted(Bug::NumbersRunIntoTheNextTerm) { (self.term.0 + 1) << TERM_SHIFT } else { self.halfway() };
        let left = end.saturating_sub(self.last).div_ceil(NUMBER_STEP);
        self.last += NUMBER_STEP * count.min(left.saturating_sub(short_by));
    }
}

#[test]
fn only_a_term_whose_numbers_all_fit_in_a_fencing_token_has_any() {
    let last = (1 << 27) - 2;
    assert!(Numbers::start_of(Term(last + 1)) < u64::MAX / 2);
    assert_eq!([1, last, last + 1, u64::MAX].map(|term| Numbers::exist_for(Term(term))), [true, true, false, false]);
}
