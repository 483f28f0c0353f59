//! What heartbeats show to be committed, which may be more than any replica's commit index does.
//!
//! An entry is committed once a majority has had it during its own term, whether or not its leader ever heard of that. This is
//! a fact about the past, so it holds even if those replicas have since gone back to old disks. See `journal/lost-answers.md`.

use super::{GroupProgress, Lifecycle};
use crate::Term;
use crate::wire::{LogEnd, MAX_REPLICAS, PerGroup};

impl Lifecycle {
    /// Notes how far the last heartbeats show each log to be committed. A replica that a founder asks to found a group has
    /// forgotten them by then.
    pub fn note_committed(&mut self, own: &GroupProgress) {
        let heard = self.peers.iter().map(|peer| &self.heard[peer.0].heartbeat);
        let heard = heard.filter(|it| it.founding.is(&self.identity.founding)).map(|it| (&it.log_ends, &it.terms));
        let all = heard.chain([(&own.log_ends, &own.terms)]);
        let majority = self.peers.len().div_ceil(2) + 1;
        for (group, committed) in self.committed.iter_mut().enumerate() {
            let logs = all.clone().map(|(ends, terms)| (ends[group], terms[group]));
            *committed = held_by(majority, own.log_ends[group].0, logs).unwrap_or_default().max(*committed);
        }
    }

    /// The last entry of each group that is known to be committed, in the history that is about to end.
    pub fn take_committed(&mut self) -> PerGroup<LogEnd> {
        std::mem::take(&mut self.committed)
    }
}

/// The last entry of this term that so many of the logs have, each of which comes with its replica's own term. One that a replica
/// may have had only from a later leader can still be overwritten.
fn held_by(count: usize, term: Term, logs: impl Iterator<Item = (LogEnd, Term)>) -> Option<LogEnd> {
    let mut indexes = [0; MAX_REPLICAS];
    let of_the_term = logs.filter(|&(end, own_term)| end.0 == term && own_term == term && term > Term(0));
    indexes.iter_mut().zip(of_the_term).for_each(|(index, (end, _))| *index = end.1);
    indexes.sort_unstable();
    Some((term, indexes[MAX_REPLICAS - count])).filter(|end| end.1 > 0)
}

#[test]
fn an_entry_is_committed_only_if_a_majority_has_had_it_in_its_own_term() {
    let committed = |majority, logs: &[(u64, u64, u64)]| {
        let all = logs.iter().map(|&(term, index, own_term)| ((Term(term), index), Term(own_term)));
        held_by(majority, Term(logs[0].0), all).map(|end| end.1)
    };
    assert_eq!(committed(2, &[(2, 9, 2), (2, 7, 2), (2, 5, 2)]), Some(7));
    assert_eq!(committed(3, &[(2, 9, 2), (2, 9, 2), (2, 5, 2), (0, 0, 0), (0, 0, 0)]), Some(5));
    assert_eq!(committed(2, &[(2, 9, 2), (0, 0, 0), (0, 0, 0)]), None, "one log");
    assert_eq!(committed(2, &[(2, 9, 2), (1, 9, 2), (0, 0, 0)]), None, "another entry");
    assert_eq!(committed(2, &[(2, 9, 2), (2, 9, 4), (0, 0, 0)]), None, "a copy from a later leader");
    assert_eq!(committed(2, &[(0, 9, 0), (0, 9, 0), (0, 9, 0)]), None, "parts of snapshots");
}
