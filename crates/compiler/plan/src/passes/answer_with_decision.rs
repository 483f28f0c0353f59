//! Stores a workflow's answer in the same commit as its last `commit` or `release`.
//!
//! **The condition.** Only pure operations lie between that step and the end, on every path.
//!
//! **Why it keeps the meaning.** The step has only one outcome, and pure operations see nothing else. So the answer is
//! known as soon as the decision is. Storing it early shows nothing, because the step's messages are awaited as before,
//! and until then nobody is told the answer, not even a repeat of the request.

use crate::{Action, Commit, Operation, Table, any_operation};

pub fn rewrite(operation: &mut Operation, later: &[Operation], _tables: &[Table]) -> bool {
    let is_impure = |it: &Operation| !it.messages.is_empty() || it.commit != Commit::Nothing;
    let applies = matches!(operation.action, Action::Settle { .. }) && !any_operation(later, &is_impure);
    if applies {
        operation.commit = Commit::IntentAndAnswer;
    }
    applies
}
