//! The answers that a forced recovery replaces with 500 `lost`.
//!
//! The founder commits all of its log. Past what it knows to be committed, that may be a deposed leader's, whose successor has told the client
//! something else. So an answer there is kept only if any leader would have given it: all that it follows from is known to be
//! committed, or comes out the same each time.

use std::collections::BTreeMap;

use super::journal::{Intent, JournalEntry};
use super::{Answer, Change, Name, Saved};
use crate::bytes::{decode, decode_all, encode, put};
use crate::sim_hooks::covered;
use crate::storage::Disk;
use crate::storage::key::Key;
use crate::wire::{LogEnd, RaftEntry};
use crate::{Op, Outcome, Reply, Term, Verdict, WorkflowId};

/// What another leader may have seen otherwise.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    #[default]
    Nothing,
    /// Whether the workflow got its holds. A commit of those is confirmed with their shards before its answer is told.
    Holds,
    Anything,
}

/// What one workflow's journal says so far.
#[derive(Default)]
struct Course {
    name: Option<Key>,
    pending: Option<Intent>,
    is_halted: bool,
    doubt: Doubt,
    has_answered_early: bool,
}

impl Course {
    fn follow(&mut self, disk: &Disk, entries: &[u8], is_committed: bool) {
        for entry in decode_all(entries) {
            let doubt = self.note(disk, entry);
            self.doubt = if is_committed { Doubt::Nothing } else { self.doubt.max(doubt) };
        }
    }

    /// Returns what the entry adds to the doubt, unless it is committed.
    fn note(&mut self, disk: &Disk, entry: JournalEntry) -> Doubt {
        match entry {
            JournalEntry::Admitted(it) => {
                let name = Name::Answer { step: it.step, key: &it.key, identity: &it.identity }.key(disk, 0);
                *self = Course { name: Some(name), ..Course::default() };
                return Doubt::Holds;
            }
            JournalEntry::Began(_, intent) => self.pending = Some(intent),
            JournalEntry::Halted => self.is_halted = true,
            JournalEntry::Ended(_, outcome) => return self.end_step(&outcome),
            JournalEntry::Cancelled | JournalEntry::Abandoned => self.doubt = Doubt::Nothing,
            _ => {}
        }
        Doubt::Nothing
    }

    fn end_step(&mut self, outcome: &Outcome) -> Doubt {
        let (Some(intent), was_halted) = (self.pending.take(), std::mem::take(&mut self.is_halted)) else {
            return Doubt::Anything;
        };
        let op = intent.numbered_op().map(|it| it.0);
        // Every effect but a fence waits for the commit of all that led to it.
        if !matches!(op, Some(Op::Seal { .. })) {
            self.doubt = Doubt::Nothing;
        }
        self.has_answered_early |= matches!(op, Some(Op::EarlyAnswer(_)));
        match (op, outcome) {
            // A service gives its response again, and an operator may not.
            (None, _) if !was_halted => Doubt::Nothing,
            (Some(Op::Settle { .. } | Op::Increment { .. } | Op::Erase { .. } | Op::EarlyAnswer(_)), _) => {
                Doubt::Nothing
            }
            (Some(Op::Take { .. }), Outcome::Done) | (_, Outcome::SealedValue(_)) => Doubt::Holds,
            _ => Doubt::Anything,
        }
    }

    fn pending_op(&self) -> Option<&Op> {
        Some(self.pending.as_ref()?.numbered_op()?.0)
    }

    fn is_answer_in_doubt(&self) -> bool {
        let is_committing =
            matches!(self.pending_op(), Some(Op::Settle { holds }) if holds.iter().any(|it| it.1 != Verdict::Release));
        !self.has_answered_early && self.doubt > if is_committing { Doubt::Holds } else { Doubt::Nothing }
    }
}

/// The encoded changes that replace each such answer. The entry `committed` is so, if the log has it.
pub(super) fn replacements(disk: &Disk, saved: &Saved, committed: LogEnd) -> Vec<u8> {
    let is_in_the_log = saved.log.unapplied().any(|it| (Term(it.term), it.index) == committed);
    let commit = saved.log.hard_state.commit.max(if is_in_the_log { committed.1 } else { 0 });
    let (mut courses, mut written) = (BTreeMap::<WorkflowId, Course>::new(), BTreeMap::new());
    for entry in saved.log.unapplied().map(RaftEntry::of).filter(|it| !it.membership) {
        let is_committed = entry.index <= commit;
        for change in decode_all(entry.data) {
            match change {
                Change::Journal(id, entries) => {
                    let applied = || {
                        let mut course = Course::default();
                        course.follow(disk, &saved.resident.journals.get(&id).unwrap_or_default(), true);
                        course
                    };
                    courses.entry(id).or_insert_with(applied).follow(disk, entries, is_committed);
                }
                // Nothing can be added to the journal now. If it has only been suspended, it was committed.
                Change::End(id) if let Some(course) = courses.get_mut(&id) => course.pending = None,
                Change::Put(key, value) if !is_committed => _ = written.insert(key, value),
                _ => {}
            }
        }
    }
    let mut changes = Vec::new();
    for (&id, course) in courses.iter().filter(|it| it.1.is_answer_in_doubt()) {
        let Some(name) = &course.name else { continue };
        if let Some(Op::EarlyAnswer(_)) = course.pending_op() {
            covered("early answer lost in a forced recovery");
            put(&mut changes, &Change::Journal(id, &encode(&JournalEntry::EarlyAnswerLost)));
        } else if let Some(stored) = written.get(&name[..]).filter(|it| !it.is_empty())
            && let Some(stamp) = Answer::stamp_if_given(stored)
            && let Answer::Given(_, fences) | Answer::Stamped(_, _, fences) = decode(stored)
        {
            covered("answer lost in a forced recovery");
            put(&mut changes, &Change::Put(name, &Answer::encode_given(stamp, &Reply::answer_lost(), &fences)));
        }
    }
    changes
}
