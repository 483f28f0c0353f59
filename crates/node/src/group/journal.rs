//! A workflow's journal: its event, then each effect before it happens, and each outcome.
//!
//! It is a write-ahead log. What a workflow holds and owes follows from the journal alone, whatever has become of the
//! program. A flow is deterministic, so under the version that admitted it the outcomes also bring it back
//! to where it stood.

use serde::{Deserialize, Serialize};

use super::Change;
use crate::bytes::decode_each;
use crate::clocks::Moment;
use crate::env::Env;
use crate::wire::Admission;
use crate::{Bytes, Delivery, Facts, Outcome, Run, StepId, TableId, Trace, Verdict, WorkflowId};

#[derive(Serialize, Deserialize)]
pub enum Note {
    Admitted(Admission),
    /// Committed before anything of the step leaves the node.
    Began(StepId, Intent),
    /// A step that only looked has no `Began`.
    Ended(StepId, Outcome),
    /// By an operator. The flow goes no further, and what it holds is released.
    Cancelled,
    /// The pending call's age counts from here: it had not been sent yet, or some clock's start has been corrected.
    Retimed(Moment),
}

/// An effect, with whatever the runtime chose for it. Every attempt at it, by any leader, is the same.
#[derive(Clone, Serialize, Deserialize)]
pub enum Intent {
    Merge {
        table: TableId,
        writes: Vec<(Bytes, Facts)>,
    },
    Deliver {
        table: TableId,
        deliveries: Vec<Delivery>,
    },
    Seal(Fence),
    Take {
        ticket: u64,
        table: TableId,
        amounts: Vec<(Bytes, u64)>,
    },
    Fold {
        ticket: u64,
        table: TableId,
        key: Bytes,
        event: Bytes,
    },
    ///  Only the flow can judge a response, so it may as well make the request too.
    Call {
        since: Moment,
    },
    Settle(Vec<(StepId, Verdict)>),
}

/// One round of sealing one key, which the workflow has to itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fence {
    pub table: TableId,
    pub key: Bytes,
    pub round: u64,
}

/// Traces what a committed entry adds to journals. A leader cannot: it may be gone before it learns of the commit.
pub fn trace_notes(env: &mut Env, entry: &[u8]) {
    let Some((shard, _)) = env.place_of(env.config.node).filter(|_| env.config.trace) else { return };
    for change in decode_each(entry) {
        let Change::Notes(WorkflowId(number), notes) = change else { continue };
        let run = Run::Workflow { shard, number };
        for note in decode_each(notes) {
            match note {
                Note::Admitted(Admission { step, version, key, identity, event, .. }) => {
                    env.trace(|| Trace::Admitted { run, step, version, key, identity, event });
                }
                Note::Ended(step, outcome) => env.trace(|| Trace::Logged { run, step, outcome }),
                Note::Cancelled => env.trace(|| Trace::Cancelled { run }),
                Note::Began(..) | Note::Retimed(_) => {}
            }
        }
    }
}
