//! What a workflow is to do next, and how a journal is replayed to find that out.

use super::ledger::{Ledger, Locks};
use crate::env::Env;
use crate::group::journal::{Intent, Note};
use crate::probe::{Bug, mark, planted};
use crate::{Coroutine, Next, Op, Outcome, PARTING, Reply, Verdict};

pub enum Script {
    Flow(Coroutine),
    /// The flow is over, and this is its answer once what it still holds is released.
    Ending(Reply),
    /// This node lacks the version that admitted the workflow, or the journal is not one that it would write.
    Lost,
    /// The flow met a runtime error after a call that may have taken effect. To answer with that error, or to release
    /// the holds, would pass for a refusal, so it does neither.
    Faulted,
}

/// A journal, replayed.
pub struct Replayed {
    pub script: Script,
    pub ledger: Ledger,
    pub locks: Locks,
    /// What the script asks for, unless it has stopped. If the ledger has a pending effect, it is that one.
    pub next: Option<Next>,
}

impl Script {
    /// There is no outcome the first time.
    pub fn resume(&mut self, ledger: &Ledger, outcome: Option<Outcome>) -> Option<Next> {
        let reply = match self {
            Script::Flow(flow) => match flow.resume(outcome) {
                Next::Fault(_) if !ledger.calls.is_empty() && !planted(Bug::FaultAnsweredAfterCall) => {
                    *self = Script::Faulted;
                    let holds = ledger.holds().map(|step| (step, Verdict::Release));
                    return planted(Bug::FaultReleasesAfterCall)
                        .then(|| Next::Perform(PARTING, Op::Settle { holds: holds.collect() }));
                }
                Next::Reply(reply) | Next::Fault(reply) => reply,
                perform => return Some(perform),
            },
            Script::Ending(reply) => reply.clone(),
            Script::Lost | Script::Faulted => return None,
        };
        let holds: Vec<_> = ledger.holds().map(|step| (step, Verdict::Release)).collect();
        if holds.is_empty() {
            return Some(Next::Reply(reply));
        }
        mark("fault released its holds");
        *self = Script::Ending(reply);
        Some(Next::Perform(PARTING, Op::Settle { holds }))
    }

    /// The script of a workflow that an operator has ended.
    pub fn cancelled(ledger: &Ledger) -> Script {
        Script::Ending(if ledger.calls.is_empty() { Reply::cancelled() } else { Reply::abandoned() })
    }

    /// Runs the script and the ledger through the notes that follow a workflow's admission. A script that is lost leaves
    /// the ledger to go on alone. `None` if no program could have written these notes.
    pub fn replay(mut self, env: &Env, notes: impl Iterator<Item = Note>) -> Option<Replayed> {
        let (mut ledger, mut locks) = (Ledger::default(), env.new_map());
        let mut next = self.resume(&ledger, None);
        for note in notes {
            if next.as_ref().is_some_and(|next| !could_log(next, &ledger, &note)) {
                (self, next) = (Script::Lost, None);
            }
            match note {
                Note::Began(step, intent) => ledger.begin(&mut locks, step, intent)?,
                Note::Ended(_, outcome) => {
                    ledger.end(env, &mut locks, &outcome);
                    next = self.resume(&ledger, Some(outcome));
                }
                Note::Cancelled => {
                    self = Script::cancelled(&ledger);
                    next = self.resume(&ledger, None);
                }
                Note::Retimed(moment) => ledger.retime(moment)?,
                Note::Admitted(..) => return None,
            }
        }
        Some(Replayed { script: self, ledger, locks, next })
    }
}

/// Whether a flow that asks for `next` can have logged this note. Only a faulty peer makes it false, and the flow
/// would then stop the node at each replay.
fn could_log(next: &Next, ledger: &Ledger, note: &Note) -> bool {
    let (Note::Began(step, _) | Note::Ended(step, _)) = note else { return true };
    let Next::Perform(asked, op) = next else { return false };
    let intent = ledger.pending.as_ref().map(|(_, intent)| intent);
    let fits = match (note, op, intent) {
        (Note::Ended(_, Outcome::Response { status, body }), Op::Call { settles, .. }, Some(Intent::Call { .. })) => {
            settles(*status, body)
        }
        // A seal that finds another's lock ends without having begun.
        (Note::Ended(_, Outcome::Busy | Outcome::Unavailable), Op::Seal { .. }, None)
        | (Note::Began(..), ..)
        | (_, Op::Read { .. } | Op::Peek { .. }, None)
        | (_, Op::Merge { .. }, Some(Intent::Merge { .. }))
        | (_, Op::Deliver { .. }, Some(Intent::Deliver { .. }))
        | (_, Op::Seal { .. }, Some(Intent::Seal(_)))
        | (_, Op::Take { .. }, Some(Intent::Take { .. }))
        | (_, Op::Fold { .. }, Some(Intent::Fold { .. }))
        | (_, Op::Settle { .. }, Some(Intent::Settle(_))) => true,
        _ => false,
    };
    fits && asked == step
}
