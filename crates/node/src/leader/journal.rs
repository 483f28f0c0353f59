//! A workflow's journal: its event, and the outcome of each step so far. A flow is deterministic, so that is all that
//! a new leader needs to bring it back to where it stood.

use serde::{Deserialize, Serialize};

use crate::bytes::{decode, decode_each};
use crate::clocks::Moment;
use crate::env::Env;
use crate::group::Change;
use crate::wire::Admission;
use crate::{Bytes, Op, Outcome, Run, StepId, Trace};

#[derive(Serialize, Deserialize)]
pub enum Note {
    Admitted(Admission),
    Intent(Intent),
    Outcome(StepId, Outcome),
}

/// What the runtime chose for a step before it began, which every later attempt must repeat.
#[derive(Clone, Serialize, Deserialize)]
pub enum Intent {
    /// The workflow has the key to itself, for this round.
    Seal { round: u64 },
    /// The body is kept because the settings, or the program's functions, may differ after a restart.
    Call { body: Bytes, since: Moment },
}

/// Whether a step can have left these in its journal. An edit of the program can make a response fit no answer.
pub fn fits(op: &Op, intent: Option<&Intent>, outcome: Option<&Outcome>) -> bool {
    match (op, intent) {
        (Op::Seal { .. }, Some(Intent::Seal { round })) => (1..u64::MAX / 2).contains(round),
        (Op::Call { settles, .. }, Some(Intent::Call { .. })) => {
            outcome.is_none_or(|it| matches!(it, Outcome::Response { status, body } if settles(*status, body)))
        }
        (_, Some(_)) => false,
        (Op::Seal { .. }, None) => !matches!(outcome, Some(Outcome::Cut(_))),
        (Op::Call { .. }, None) => outcome.is_none(),
        (_, None) => true,
    }
}

/// The encoding of [`Note::Outcome`], without giving the outcome up.
pub fn outcome_note(step: StepId, outcome: &Outcome) -> Vec<u8> {
    const VARIANT: u8 = 2;
    crate::bytes::encode(&(VARIANT, step, outcome))
}

/// Traces what a committed entry adds to journals. A leader cannot: it may be gone before it learns of the commit.
pub fn trace_notes(env: &mut Env, entry: &[u8]) {
    let Some((shard, _)) = env.place_of(env.config.node).filter(|_| env.config.trace) else { return };
    for change in decode_each(entry) {
        let Change::Note(number, note) = change else { continue };
        let run = Run::Workflow { shard, number };
        match decode(note) {
            Note::Admitted(Admission { step, key, identity, event }) => {
                env.trace(|| Trace::Admitted { run, step, key, identity, event });
            }
            Note::Outcome(step, outcome) => env.trace(|| Trace::Logged { run, step, outcome }),
            Note::Intent(_) => {}
        }
    }
}
