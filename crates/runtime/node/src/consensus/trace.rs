//! Shows the simulator's oracle what a group has committed to its workflows' journals.

use crate::bytes::decode_all;
use crate::env::Env;
use crate::stored::Change;
use crate::stored::journal::{Admission, Intent, JournalEntry};
use crate::{CLEANUP_STEP, Op, Run, Trace, Verdict, WorkflowId};

/// Traces what a committed entry adds to journals. A leader cannot: it may be gone before it learns of the commit.
pub fn trace_journal_entries(env: &mut Env, raft_entry: &[u8]) {
    let Some((shard, _)) = env.shard_and_index(env.config.node).filter(|_| env.config.trace) else { return };
    for change in decode_all(raft_entry) {
        let Change::Journal(id @ WorkflowId { number, .. }, entries) = change else { continue };
        let run = Run::Workflow { shard: crate::lineage::birthplace(&env.config.layout, shard, id), number: number.0 };
        for entry in decode_all(entries) {
            match entry {
                JournalEntry::Admitted(Admission { step, version, key, identity, event, .. }) => {
                    env.trace(|| Trace::Admitted { run, step, version, key, identity, event });
                }
                JournalEntry::Ended(step, outcome) => env.trace(|| Trace::Logged { run, step, outcome }),
                JournalEntry::Cancelled => env.trace(|| Trace::Cancelled { run, is_abandoned: false }),
                JournalEntry::Abandoned => env.trace(|| Trace::Cancelled { run, is_abandoned: true }),
                JournalEntry::Began(CLEANUP_STEP, Intent::Op { op: Op::Settle { holds }, .. }) => {
                    for (take, _) in holds.into_iter().filter(|hold| hold.1 != Verdict::Release) {
                        env.trace(|| Trace::CommittedByOperator { run, take });
                    }
                }
                JournalEntry::Began(step, Intent::Op { op: Op::Merge { .. }, .. }) => {
                    env.trace(|| Trace::MergeIntended { run, step })
                }
                JournalEntry::Deadline(step, _) => env.trace(|| Trace::DeadlineSet { run, step }),
                JournalEntry::Began(..)
                | JournalEntry::TimerRestarted(_)
                | JournalEntry::Postponed(..)
                | JournalEntry::Halted
                | JournalEntry::FoundDoubt
                | JournalEntry::Checked(_)
                | JournalEntry::Limit(_)
                | JournalEntry::Budget(_)
                | JournalEntry::ReadsOldTags
                | JournalEntry::EarlyAnswerLost
                | JournalEntry::FoundRoom(_)
                | JournalEntry::Reserved { .. }
                | JournalEntry::Readmitted => {}
            }
        }
    }
}
