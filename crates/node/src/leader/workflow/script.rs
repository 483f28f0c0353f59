//! What a workflow is to do next, and how a journal is replayed to find that out.

use super::ledger::{Ledger, Locks};
use crate::env::Env;
use crate::group::journal::{Note, Step};
use crate::probe::{Bug, mark, planted};
use crate::{Coroutine, Next, Op, Outcome, PARTING, Reply, Verdict};

pub enum Script {
    Flow(Coroutine),
    /// The flow is over, and this is its answer once what it still holds is released.
    Ending(Reply),
    /// No program here would have written the journal.
    Lost,
}

/// A journal, replayed.
pub struct Replayed {
    pub script: Script,
    pub ledger: Ledger,
    pub locks: Locks,
    /// What the script asks for, unless it is lost. If the ledger has a pending effect, it is that one.
    pub next: Option<Next>,
}

impl Script {
    /// There is no outcome the first time.
    pub fn resume(&mut self, ledger: &Ledger, outcome: Option<Outcome>) -> Option<Next> {
        let reply = match self {
            Script::Flow(flow) => match flow.resume(outcome) {
                Next::Reply(reply) => reply,
                perform => return Some(perform),
            },
            Script::Ending(reply) => reply.clone(),
            Script::Lost => return None,
        };
        let holds: Vec<_> = ledger.holds().map(|step| (step, Verdict::Release)).collect();
        if holds.is_empty() {
            return Some(Next::Reply(reply));
        }
        mark("fault released its holds");
        *self = Script::Ending(reply);
        Some(Next::Perform(PARTING, Op::Settle { holds }))
    }

    /// Runs the script through the notes that follow a workflow's admission. It is lost at the first note that it would
    /// not have written; the ledger goes on to the last. `None` if no program could have written them.
    pub fn replay(mut self, env: &Env, notes: impl Iterator<Item = Note>) -> Option<Replayed> {
        let (mut ledger, mut locks) = (Ledger::default(), env.new_map());
        let mut next = self.resume(&ledger, None);
        for note in notes {
            if !matches!(note, Note::Retimed(_)) && !next.as_ref().is_some_and(|next| would_write(next, &note)) {
                (self, next) = (Script::Lost, None);
            }
            match note {
                Note::Began(step, intent) => ledger.begin(&mut locks, step, intent)?,
                Note::Ended(_, outcome) => {
                    ledger.end(env, &mut locks, &outcome);
                    next = self.resume(&ledger, Some(outcome));
                }
                Note::Cancelled => {
                    self = Script::Ending(Reply::cancelled());
                    next = self.resume(&ledger, None);
                }
                Note::Retimed(moment) => ledger.retime(moment)?,
                Note::Admitted(..) => return None,
            }
        }
        Some(Replayed { script: self, ledger, locks, next })
    }
}

fn would_write(next: &Next, note: &Note) -> bool {
    let (Next::Perform(id, op), Note::Began(step, _) | Note::Ended(step, _)) = (next, note) else { return false };
    let is_answer = |outcome: &Outcome| match (op, outcome) {
        // An edit can make a response fit no answer.
        (Op::Call { settles, .. }, Outcome::Response { status, body }) => settles(*status, body),
        (Op::Call { .. }, _) => false,
        _ => true,
    };
    (Step::of(*id, op) == *step || *id == step.id && planted(Bug::ReplayUnchecked))
        && !matches!(note, Note::Ended(_, outcome) if !is_answer(outcome))
}
